//! Which copies of a live room count. Repair, drains, readiness and the metrics all use this one predicate:
//!
//! **A copy counts while it syncs recent entries and could form a majority with each of the other two.**
//!
//! The leader decides. It has each voter's acknowledgements, its own links, and the followers' reports on the link
//! between them. See journal/copies-that-count.md.

use std::collections::BTreeSet;

use framelog_protocol::{DecodeError, Member, MemberId, Reader, RoomId};
use framelog_replication::Replica;
use rustc_hash::FxHashMap;

use super::Node;
use crate::failure_detector::Peer;
use crate::repair_message::RepairMessage;
use crate::room_table::Slot;

const REPORT_INTERVAL_US: u64 = 100_000;
/// A report holds until this many have been lost in a row.
const REPORT_LIFETIME_US: u64 = 5 * REPORT_INTERVAL_US;
/// A silence of this length counts against a node's stability. A shorter one may be a false alarm.
const MIN_OUTAGE_US: u64 = 500_000;
/// Any one replica serves an ended room, and deaths 30 s apart leave two for this long. It exceeds the default reconnect
/// window, so that the many ordinary rooms that have just ended take no part of the repair budget.
const MAX_UNREPAIRED_DURATION_US: u64 = 25_000_000;

/// Why a voter's copy does not count, the most severe last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CopyDefect {
    /// It has not synced an entry that is over a second old.
    Lagging,
    /// It has no link to the other follower.
    Disconnected,
    /// It has no link to the leader, or its disk hangs.
    Suspected,
}

/// The length of a log at the two latest maintenance cycles.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LengthSamples {
    older: u32,
    newer: u32,
}

impl LengthSamples {
    pub fn add_sample(&mut self, length: u32) {
        *self = Self { older: self.newer, newer: length };
    }

    pub fn has_older_sample(&self) -> bool {
        self.older > 0
    }

    pub fn has_grown(&self) -> bool {
        (1..self.newer).contains(&self.older)
    }

    /// Returns the length that includes entry 0 and the entries that every copy has had a second to sync.
    fn get_due_length(&self, replica: &Replica) -> u32 {
        self.older.max(1).min(replica.get_log().get_length())
    }
}

/// What peers have reported, each with its expiry.
#[derive(Debug, Default)]
pub(super) struct PeerReports {
    /// Keyed by the reporter and the member that it suspects.
    suspicions: FxHashMap<(MemberId, MemberId), u64>,
    /// Keyed by the leader and a room that it led when it confirmed.
    drain_confirmations: FxHashMap<(MemberId, RoomId), u64>,
    /// When this node last sent its own reports.
    sent_us: u64,
}

impl PeerReports {
    fn is_link_down(&self, first: MemberId, second: MemberId) -> bool {
        self.suspicions.contains_key(&(first, second)) || self.suspicions.contains_key(&(second, first))
    }

    /// Returns how many reports name a link of `member_id`.
    pub fn count_suspicions(&self, member_id: MemberId) -> usize {
        self.suspicions.keys().filter(|(reporter, suspect)| [*reporter, *suspect].contains(&member_id)).count()
    }
}

impl Node {
    /// Returns why the copy of `voter_id` does not count. This node must lead the room.
    pub(super) fn find_defect(&self, slot: &Slot, voter_id: MemberId) -> Option<CopyDefect> {
        self.find_defect_without(slot, voter_id, None)
    }

    fn find_defect_without(&self, slot: &Slot, voter_id: MemberId, ignored_id: Option<MemberId>) -> Option<CopyDefect> {
        let (detector, replica) = (&self.context.detector, slot.room.get_replica());
        let Some(lag) = replica.get_peer_lag(voter_id) else {
            return self.context.health.is_sync_overdue().then_some(CopyDefect::Lagging);
        };
        // A link to a suspected voter is that voter's defect.
        let is_disconnected_from = |other: &Member| {
            self.peer_reports.is_link_down(voter_id, other.id)
                && Some(other.id) != ignored_id
                && !detector.is_suspected(other.id)
        };
        if detector.is_suspected(voter_id) {
            Some(CopyDefect::Suspected)
        } else if replica.get_members().any(is_disconnected_from) {
            Some(CopyDefect::Disconnected)
        } else {
            let synced_length = replica.get_log().get_length() - lag;
            (synced_length < slot.length_samples.get_due_length(replica)).then_some(CopyDefect::Lagging)
        }
    }

    /// Returns whether the copy of `voter_id` does not count, or its node keeps failing. This node must lead the room.
    pub(super) fn is_voter_failing(&self, slot: &Slot, voter_id: MemberId) -> bool {
        self.find_defect(slot, voter_id).is_some() || self.cluster.is_unstable(voter_id.node_id)
    }

    /// Returns whether this leader suspects a follower that the other one does not. Its own sync is then part of each commit,
    /// and would not be under that follower.
    pub(super) fn has_better_connected_follower(&self, slot: &Slot) -> bool {
        let voters = || slot.room.get_replica().get_members().map(|voter| voter.id);
        let mut suspects = voters().filter(|id| self.context.detector.is_suspected(*id));
        suspects.any(|suspect_id| !voters().any(|id| self.peer_reports.suspicions.contains_key(&(id, suspect_id))))
    }

    /// Returns whether a room that this node leads has three copies that count.
    pub(super) fn is_fully_replicated(&self, slot: &Slot) -> bool {
        let replica = slot.room.get_replica();
        !replica.is_changing_membership()
            && replica.is_prefix_replicated()
            && replica.get_members().all(|voter| self.find_defect(slot, voter.id).is_none())
    }

    /// Returns whether a room that this node leads goes on if the voter `leaving_id` exits, and is moving no replica.
    fn is_dispensable(&self, slot: &Slot, leaving_id: MemberId) -> bool {
        let replica = slot.room.get_replica();
        let is_staying = |voter: &Member| {
            let peer = self.context.detector.get_peer(voter.id);
            !peer.map_or(self.context.transport.condition, |peer| peer.condition).is_draining
                && self.find_defect_without(slot, voter.id, Some(leaving_id)).is_none()
        };
        !replica.is_changing_membership()
            && replica.is_prefix_replicated()
            && !self.replacements.contains_room(slot.room_id)
            // Both postpone a move.
            && !slot.room.has_connecting_spectators(self.context.now_us)
            && !slot.room.is_taking_over(self.context.now_us)
            && replica.get_members().all(|voter| voter.id == leaving_id || is_staying(voter))
    }

    /// Returns whether this draining node has no vote, or another leader has confirmed that the other two copies count.
    pub(super) fn is_replica_handed_over(&self, room_id: RoomId, replica: &Replica) -> bool {
        let is_confirmed = |leader: &Member| self.peer_reports.drain_confirmations.contains_key(&(leader.id, room_id));
        !replica.is_voter(self.context.get_local().id)
            || !replica.is_changing_membership() && replica.get_leader().is_some_and(is_confirmed)
    }

    pub(super) fn iter_live_rooms(&self) -> impl Iterator<Item = &Slot> {
        self.rooms.iter().filter(|slot| slot.room.get_ended_us().is_none())
    }

    /// Returns a room that this node leads and repairs.
    pub(super) fn find_led_room(&self, room_id: RoomId) -> Option<&Slot> {
        self.rooms.find_slot(room_id).filter(|slot| {
            slot.is_live_and_led()
                || slot.room.get_replica().is_leader() && slot.needs_repair_after_end(self.context.now_us)
        })
    }

    /// Tells the peers whom this node suspects, and each draining peer whether it may exit.
    pub(super) fn exchange_reports(&mut self) {
        let (now_us, reports) = (self.context.now_us, &mut self.peer_reports);
        if now_us < reports.sent_us + REPORT_INTERVAL_US {
            return;
        }
        let previous_us = std::mem::replace(&mut reports.sent_us, now_us);
        reports.suspicions.retain(|_, expiry_us| now_us < *expiry_us);
        reports.drain_confirmations.retain(|_, expiry_us| now_us < *expiry_us);
        let peers = self.context.detector.get_peers().filter(|peer| peer.is_monitored(now_us));
        let (suspects, live_peers): (Vec<_>, Vec<_>) = peers.partition(|peer| peer.suspected_since_us.is_some());
        let mut messages = Vec::new();
        for peer in &live_peers {
            messages.extend(suspects.iter().map(|suspect| (peer.member, RepairMessage::Suspicion(suspect.member.id))));
            let is_voter = |slot: &&Slot| slot.is_live_and_led() && slot.room.get_replica().is_voter(peer.member.id);
            let slots = || self.rooms.iter().filter(is_voter);
            // While some rooms move, the others may be queued for a move.
            if peer.condition.is_draining && !slots().any(|slot| self.replacements.contains_room(slot.room_id)) {
                let room_ids =
                    slots().filter(|slot| self.is_dispensable(slot, peer.member.id)).map(|slot| slot.room_id);
                messages.extend(room_ids.map(|room_id| (peer.member, RepairMessage::DrainConfirmation { room_id })));
            }
        }
        // If most servers are silent, the fault is probably this node's. A live server may have silent earlier boots.
        let collect_servers =
            |peers: &[&Peer]| BTreeSet::from_iter(peers.iter().map(|peer| peer.member.id.node_id.server_id));
        let live_servers = collect_servers(&live_peers);
        let is_remote_fault = collect_servers(&suspects).difference(&live_servers).count() <= live_servers.len();
        // A failover congests the link of colocated players, so one silence of their server causes the next ones.
        let is_counted = |peer: &&&Peer| is_remote_fault && !peer.condition.is_draining && !peer.has_colocated_players;
        for suspect in suspects.iter().filter(is_counted) {
            let outage_us = suspect.suspected_since_us.map(|since_us| since_us + MIN_OUTAGE_US);
            if suspect.has_echoed && outage_us.is_some_and(|outage_us| (previous_us..now_us).contains(&outage_us)) {
                self.cluster.record_outage(now_us, suspect.member.id.node_id);
            }
        }
        messages.into_iter().for_each(|(recipient, message)| self.context.send_repair_message(&recipient, message));
    }

    pub(super) fn handle_repair_message(&mut self, sender: &Member, bytes: &[u8]) -> Result<(), DecodeError> {
        let (reports, expiry_us) = (&mut self.peer_reports, self.context.now_us + REPORT_LIFETIME_US);
        match RepairMessage::decode(&mut Reader::new(bytes))? {
            RepairMessage::Suspicion(suspect_id) => _ = reports.suspicions.insert((sender.id, suspect_id), expiry_us),
            RepairMessage::DrainConfirmation { room_id } => {
                reports.drain_confirmations.insert((sender.id, room_id), expiry_us);
            }
            RepairMessage::ReservationRequest(request) => self.handle_reservation_request(sender, &request),
            RepairMessage::ReservationReply { room_id, is_granted } => {
                self.handle_reservation_reply(sender, room_id, is_granted)
            }
            RepairMessage::PrefixProgress { room_id, missing_count } => {
                self.replacements.handle_prefix_progress(self.context.now_us, room_id, sender.id, missing_count)
            }
            RepairMessage::UnreachedReplica { room_id } => self.handle_unreached_replica(room_id, sender.id),
            RepairMessage::ReadinessRequest(request) => self.handle_readiness_request(sender, request),
            RepairMessage::ReadinessReply { probe, blocker } => self.handle_readiness_reply(sender, probe, blocker),
            RepairMessage::ReadinessConfirmation { is_complete } => {
                self.readiness.add_confirmation(sender.id, is_complete)
            }
        }
        Ok(())
    }
}

impl Slot {
    pub fn is_live_and_led(&self) -> bool {
        self.room.get_replica().is_leader() && self.room.get_ended_us().is_none()
    }

    /// Returns whether the voters are in fewer than three zones.
    pub fn has_doubled_zone(&self) -> bool {
        BTreeSet::from_iter(self.room.get_replica().get_members().map(|voter| voter.zone)).len() < 3
    }

    /// Returns whether the match has ended, and its clients may need its frames for over [`MAX_UNREPAIRED_DURATION_US`].
    pub fn needs_repair_after_end(&self, now_us: u64) -> bool {
        let ended_us = self.room.get_ended_us();
        ended_us.is_some_and(|ended_us| {
            self.room.may_have_undelivered_frames(now_us.max(ended_us + MAX_UNREPAIRED_DURATION_US))
        })
    }

    /// Returns whether this replica knows no leader, or has an entry that has not committed within a second. A replica
    /// that has only voted knows nothing of the room, which may be running without it.
    pub fn is_paused(&self) -> bool {
        let replica = self.room.get_replica();
        replica.get_leader().is_none() && replica.get_log().get_length() > 0
            || replica.get_commit_length() < self.length_samples.older.min(replica.get_log().get_length())
    }
}
