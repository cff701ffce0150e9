//! Which rooms keep a starting node unready.

use framelog_cluster::{Cluster, get_room_cost, unite_waits};
use framelog_metadata::Waits;
use framelog_protocol::{Member, MemberId, Zone};
use framelog_replication::Recoverability;

use crate::leaderless_rooms::{find_silent_member, has_left_for_good, is_loss_recorded};
use crate::redundancy::{CopyDefect, Redundancy};
use crate::{NodeView, ReadinessBlocker, RoomSummary};

/// The default pause timeout of clients.
const MAX_AWAITED_PAUSE_US: u64 = 60_000_000;
/// A recovery that is possible without a client takes less.
const MAX_AWAITED_RECOVERY_US: u64 = 5_000_000;

/// Finds what starting servers lack among the local rooms and replays.
#[derive(Clone, Copy)]
pub(crate) struct CopyCheck<'a> {
    pub view: NodeView<'a>,
    pub cluster: &'a Cluster,
    pub redundancy: &'a Redundancy,
}

impl CopyCheck<'_> {
    /// Returns the servers that must not become ready yet, and one of the causes.
    pub fn find_waits(&self) -> Waits {
        let (cluster, local_id) = (self.cluster, self.view.get_local().id);
        let (all_servers, zones) =
            (Waits { includes_all_servers: true, ..Waits::default() }, cluster.list_running_zones());
        let add_cause =
            |waits, blocker: ReadinessBlocker| Waits { cause: blocker.encode_cause(local_id.node_id), ..waits };
        if cluster.is_in_minority() {
            return add_cause(all_servers, ReadinessBlocker::Minority);
        }
        // Two servers cannot hold a third copy, and must still get API requests.
        let can_repair = cluster.count_staying_servers() >= 3;
        let mut parts = Vec::new();
        for summary in self.view.iter_rooms() {
            if can_repair && self.is_missing_any_copy(summary) {
                return add_cause(all_servers, self.describe_room(summary));
            }
            let node_ids = summary.get_replica().get_members().map(|voter| voter.id.node_id);
            let member_ids = node_ids.filter_map(|node_id| cluster.find_registered_run(node_id));
            let member_ids = member_ids.filter(|member_id| self.is_awaiting_copy(summary, *member_id));
            let server_ids = Vec::from_iter(member_ids.map(|member_id| member_id.node_id.server_id));
            let zones = Vec::from_iter(
                zones.iter().copied().filter(|zone| can_repair && self.is_awaiting_zone(summary, *zone)),
            );
            let blocker = match (server_ids.is_empty(), zones.is_empty()) {
                (true, true) => continue,
                (true, false) => {
                    let cost = summary.room.get_history().map_or(0, |history| get_room_cost(history.get_settings()));
                    ReadinessBlocker::MissingZone { room_id: summary.room_id, cost }
                }
                (false, _) => self.describe_room(summary),
            };
            parts.push(add_cause(Waits { server_ids, zones, ..Waits::default() }, blocker));
        }
        let find_replays = |member_id| {
            let replay_count = cluster.count_replays_awaiting(member_id) as u32;
            (replay_count > 0).then_some(ReadinessBlocker::Replays { replay_count })
        };
        if let Some(blocker) = find_replays(local_id) {
            return add_cause(all_servers, blocker);
        }
        for member_id in cluster.list_unconfirmed_replay_holders() {
            let waits = Waits { server_ids: vec![member_id.node_id.server_id], ..Waits::default() };
            parts.extend(find_replays(member_id).map(|blocker| add_cause(waits, blocker)));
        }
        let zones = zones.into_iter().filter(|zone| cluster.is_seeking_copyset_in(*zone)).collect();
        parts.push(add_cause(Waits { zones, ..Waits::default() }, ReadinessBlocker::Copyset));
        parts.push(add_cause(cluster.survey_member_list(), ReadinessBlocker::MemberList));
        unite_waits(&parts)
    }

    /// Returns how a room that lacks a copy is named.
    fn describe_room(&self, RoomSummary { room_id, room, .. }: RoomSummary) -> ReadinessBlocker {
        match room.get_leaderless_since_us() {
            _ if room.get_ended_us().is_some() => ReadinessBlocker::EndedRoom(room_id),
            None => ReadinessBlocker::LiveRoom(room_id),
            Some(_) => match find_silent_member(self.cluster, self.view.get_local().id.node_id, room.get_replica()) {
                Some(node_id) => ReadinessBlocker::SilentMember(room_id, node_id),
                None => ReadinessBlocker::LeaderlessRoom(room_id),
            },
        }
    }

    /// Returns whether the room has two replicas in one zone, which a deploy may wipe next, and none in `zone`.
    /// A server that is full exempts itself. See journal/operations/ops-ready-while-rooms-share-a-zone.md.
    fn is_awaiting_zone(&self, summary: RoomSummary, zone: Zone) -> bool {
        let (now_us, room, replica) = (self.view.now_us, summary.room, summary.get_replica());
        (room.get_ended_us().is_none() || room.has_undelivered_frames(now_us) || summary.needs_repair_after_end(now_us))
            && room.get_leaderless_since_us().is_none_or(|since_us| now_us <= since_us + MAX_AWAITED_RECOVERY_US)
            && replica.is_voter(self.view.get_local().id)
            && replica.get_members().all(|voter| voter.zone != zone)
            && summary.has_doubled_zone()
            && room.get_history().is_some()
    }

    /// Returns whether some voter lacks its copy or its prefix. Followers check what they can see, because leadership
    /// may move to a node that has confirmed already.
    fn is_missing_any_copy(&self, summary: RoomSummary) -> bool {
        let (room, replica) = (summary.room, summary.get_replica());
        let has_stopped =
            |voter: &Member| self.cluster.get_member(voter.id.node_id).is_none_or(|member| member.id != voter.id);
        if room.get_ended_us().is_some() {
            // No repair is possible without a majority of the voters' nodes.
            let is_running = |voter: &&Member| self.cluster.get_member(voter.id.node_id).is_some();
            return room.has_undelivered_frames(self.view.now_us)
                && replica.get_members().filter(is_running).count() >= 2
                && replica.get_members().any(has_stopped)
                || self.cluster.needs_entries(summary.room_id) && !replica.is_prefix_replicated();
        }
        let is_defective = |voter: &Member| match replica.is_leader() {
            // A busy leader always has a new room whose entry 0 is in flight.
            true => self
                .redundancy
                .find_defect(self.view, summary, voter.id)
                .is_some_and(|defect| defect != CopyDefect::Lagging || summary.length_samples.has_older_sample()),
            false => self.view.detector.is_suspected(voter.id),
        };
        replica.get_leader().is_some()
            && replica.is_voter(self.view.get_local().id)
            && (!replica.is_prefix_replicated()
                || replica.get_members().any(|voter| has_stopped(voter) || is_defective(voter)))
    }

    /// Returns false if the room has no leader, and either cannot get one or has lost nothing at `member_id`. The
    /// timeouts only prolong the wait, for a recovery that may be about to succeed.
    fn is_recovery_awaited(&self, summary: RoomSummary, member_id: MemberId) -> bool {
        let (room, replica, local_id) = (summary.room, summary.get_replica(), self.view.get_local().id);
        let Some(since_us) = room.get_leaderless_since_us() else { return true };
        let has_answered = member_id == local_id || replica.has_answer(member_id);
        let has_kept_log = member_id == local_id || replica.has_kept_log(member_id);
        let min_wait_us = match replica.get_recoverability().filter(|_| !self.cluster.has_result(summary.room_id)) {
            _ if replica.get_loss().is_some()
                || is_loss_recorded(self.view.now_us, self.cluster, summary.room_id, room) =>
            {
                MAX_AWAITED_RECOVERY_US
            }
            Some(Recoverability::Unknown) if !has_answered => return true,
            None | Some(Recoverability::Unrecoverable) => MAX_AWAITED_RECOVERY_US,
            _ if replica.is_log_ruled_out() => MAX_AWAITED_RECOVERY_US,
            _ if replica.is_last_log(local_id.node_id, |node_id| has_left_for_good(self.cluster, node_id)) => {
                MAX_AWAITED_RECOVERY_US
            }
            Some(Recoverability::Recoverable) => return true,
            _ if !has_kept_log => return true,
            Some(Recoverability::Unknown) if room.get_connection_count() == 0 => MAX_AWAITED_RECOVERY_US,
            _ => MAX_AWAITED_PAUSE_US,
        };
        self.view.now_us <= since_us + min_wait_us
    }

    /// Returns whether the room counts on a copy at the node of `member_id` that this run of it does not have yet.
    fn is_awaiting_copy(&self, summary: RoomSummary, member_id: MemberId) -> bool {
        let (now_us, room, replica) = (self.view.now_us, summary.room, summary.get_replica());
        let has_earlier_run =
            replica.get_members().any(|voter| voter.id.node_id == member_id.node_id && voter.id != member_id);
        if room.get_ended_us().is_some() {
            return has_earlier_run && room.has_undelivered_frames(now_us);
        }
        if !self.is_recovery_awaited(summary, member_id) {
            return false;
        }
        let is_defective =
            || replica.is_leader() && self.redundancy.find_defect(self.view, summary, member_id).is_some();
        has_earlier_run
            || replica.is_voter(member_id)
                && (replica.is_changing_membership() || !replica.is_prefix_replicated() || is_defective())
    }
}
