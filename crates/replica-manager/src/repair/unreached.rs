//! Moves replicas that their players do not reach, where the evidence is too little to mark a node as unreachable.
//!
//! A follower that none of its players reaches says so to the other voters. If players reach no replica, a node that
//! forwards their hellos is known to be reachable. See journal/placement/rooms-on-unproven-addresses.md.

use framelog_cluster::{ReplicaPriority, get_room_cost};
use framelog_protocol::{Member, MemberId, RoomId};
use rustc_hash::FxHashMap;

use super::replacements::Replacements;
use super::{Environment, MAX_REPLACEMENT_COUNT};
use crate::NodeView;
use crate::message::ReservationRequest;

/// A room makes one such move of each kind in this time, so that a client cannot send it through the cluster.
const RECORD_LIFETIME_US: u64 = 60_000_000;
/// Reports and forwarded hellos count as continuous until none has arrived for this long.
const MAX_EVIDENCE_GAP_US: u64 = 2_500_000;
/// A player that can follow a redirect has done so within this time.
const MIN_FORWARDING_DURATION_US: u64 = 1_500_000;

#[derive(Clone, Copy, Debug)]
struct UnreachedVoter {
    member_id: MemberId,
    reported_us: u64,
}

#[derive(Clone, Copy, Debug)]
struct ForwardedHellos {
    first_us: u64,
    latest_us: u64,
    /// The forwarding node that was last asked to take a replica.
    target_id: Option<MemberId>,
}

#[derive(Debug, Default)]
pub(crate) struct UnreachedRooms {
    voters: FxHashMap<RoomId, UnreachedVoter>,
    hellos: FxHashMap<RoomId, ForwardedHellos>,
}

impl UnreachedRooms {
    pub fn is_reporting(&self, now_us: u64, room_id: RoomId, member_id: MemberId) -> bool {
        let voter = self.voters.get(&room_id);
        voter.is_some_and(|voter| voter.member_id == member_id && now_us < voter.reported_us + MAX_EVIDENCE_GAP_US)
    }

    /// Returns the member that the players of `room_id` have recently failed to reach, whether or not it is still a voter.
    pub fn get_unreached_id(&self, room_id: RoomId) -> Option<MemberId> {
        self.voters.get(&room_id).map(|voter| voter.member_id)
    }

    pub fn remove_expired(&mut self, now_us: u64) {
        self.voters.retain(|_, voter| now_us < voter.reported_us + RECORD_LIFETIME_US);
        self.hellos.retain(|_, hellos| now_us < hellos.latest_us + RECORD_LIFETIME_US);
    }

    /// Ignores the report while another member reports, or has been replaced for it: the players may reach only one server.
    pub fn handle_report(&mut self, view: NodeView, room_id: RoomId, member_id: MemberId) {
        let now_us = view.now_us;
        let Some(replica) = view.rooms.find_summary(room_id).map(|summary| summary.get_replica()) else { return };
        let has_recovered = |id| replica.is_voter(id) && !self.is_reporting(now_us, room_id, id);
        if self.get_unreached_id(room_id).is_none_or(|id| id == member_id || has_recovered(id)) {
            self.voters.insert(room_id, UnreachedVoter { member_id, reported_us: now_us });
        }
    }

    /// Moves a replica to `forwarder` if a player of the room keeps reaching that node, and none reaches a replica.
    pub fn handle_forwarded_hello(
        &mut self,
        environment: &mut Environment,
        replacements: &mut Replacements,
        room_id: RoomId,
        forwarder: &Member,
    ) -> Option<()> {
        let view = environment.view;
        let (now_us, local_id) = (view.now_us, view.get_local().id);
        let summary = view.rooms.find_summary(room_id)?;
        let replica = summary.get_replica();
        if !summary.room.get_seats_in_contact(now_us.saturating_sub(MIN_FORWARDING_DURATION_US)).is_empty()
            || summary.iter_playing_players().next().is_some()
            || replica.get_members().any(|voter| voter.id.node_id.server_id == forwarder.id.node_id.server_id)
        {
            return None;
        }
        let initial = ForwardedHellos { first_us: now_us, latest_us: now_us, target_id: None };
        let hellos = self.hellos.entry(room_id).or_insert(initial);
        if now_us >= std::mem::replace(&mut hellos.latest_us, now_us) + MAX_EVIDENCE_GAP_US {
            hellos.first_us = now_us;
        }
        if now_us < hellos.first_us + MIN_FORWARDING_DURATION_US
            || hellos.target_id.is_some_and(|target_id| replica.is_voter(target_id))
            || !(summary.is_live_and_led()
                && replacements.can_start_move(environment, summary, MAX_REPLACEMENT_COUNT, false))
        {
            return None;
        }
        let leaving = *replica.get_members().max_by_key(|voter| {
            (
                environment.redundancy.find_defect(view, summary, voter.id),
                voter.zone == forwarder.zone,
                voter.id != local_id,
            )
        })?;
        if leaving.id == local_id {
            // The other voters get the same hellos.
            return environment.transfer_leadership(summary).then_some(());
        }
        let follower = *replica.get_members().find(|voter| ![local_id, leaving.id].contains(&voter.id))?;
        let (cost, priority) = (get_room_cost(summary.room.get_history()?.get_settings()), ReplicaPriority::Repair);
        self.hellos.get_mut(&room_id)?.target_id = Some(forwarder.id);
        let request = ReservationRequest { room_id, cost, priority, follower };
        replacements.begin_replacement(now_us, request, leaving.id, *forwarder, false);
        Some(())
    }
}
