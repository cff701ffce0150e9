//! Which rooms keep a starting node unready.

use framelog_cluster::get_room_cost;
use framelog_protocol::{Member, MemberId};
use framelog_replication::Recoverability;

use crate::node::Node;
use crate::node::redundancy::CopyDefect;
use crate::readiness_error::ReadinessBlocker;
use crate::room_table::Slot;

/// The default pause timeout of clients.
const MAX_AWAITED_PAUSE_US: u64 = 60_000_000;
/// A recovery that is possible without a client takes less.
const MAX_AWAITED_RECOVERY_US: u64 = 5_000_000;

impl Node {
    /// Returns a room that keeps `member` unready.
    pub(super) fn find_awaited_room(&self, member: &Member, spare_cost: u32) -> Option<ReadinessBlocker> {
        // Two servers cannot hold a third copy, and must still get API requests.
        let can_repair = self.cluster.count_staying_servers() >= 3;
        let is_awaited = |slot: &&Slot| {
            self.is_awaiting_copy(slot, member.id)
                || can_repair && (self.is_missing_any_copy(slot) || self.is_awaiting_zone(slot, member, spare_cost))
        };
        let slot @ Slot { room_id, room, .. } = self.rooms.iter().find(is_awaited)?;
        Some(match room.get_leaderless_since_us() {
            None if self.is_awaiting_zone(slot, member, spare_cost) => ReadinessBlocker::MissingZone(*room_id),
            _ if room.get_ended_us().is_some() => ReadinessBlocker::EndedRoom(*room_id),
            None => ReadinessBlocker::LiveRoom(*room_id),
            Some(_) => match self.find_silent_member(room.get_replica()) {
                Some(node_id) => ReadinessBlocker::SilentMember(*room_id, node_id),
                None => ReadinessBlocker::LeaderlessRoom(*room_id),
            },
        })
    }

    /// Returns whether the room has two replicas in one zone, which a deploy may wipe next, and none in that of `member`.
    /// Only a cost above `spare_cost` exempts it. See journal/ops-ready-while-rooms-share-a-zone.md.
    fn is_awaiting_zone(&self, slot: &Slot, member: &Member, spare_cost: u32) -> bool {
        let (now_us, room, replica) = (self.context.now_us, &slot.room, slot.room.get_replica());
        (room.get_ended_us().is_none() || room.has_undelivered_frames(now_us) || slot.needs_repair_after_end(now_us))
            && room.get_leaderless_since_us().is_none_or(|since_us| now_us <= since_us + MAX_AWAITED_RECOVERY_US)
            && replica.is_voter(self.context.get_local().id)
            && room.get_history().is_some_and(|history| get_room_cost(history.get_settings()) <= spare_cost)
            && replica.get_members().all(|voter| voter.zone != member.zone)
            && slot.has_doubled_zone()
    }

    /// Returns whether some voter lacks its copy or its prefix. Followers check what they can see, because leadership
    /// may move to a node that has confirmed already.
    fn is_missing_any_copy(&self, slot: &Slot) -> bool {
        let (room, replica) = (&slot.room, slot.room.get_replica());
        let has_stopped =
            |voter: &Member| self.cluster.get_member(voter.id.node_id).is_none_or(|member| member.id != voter.id);
        if room.get_ended_us().is_some() {
            // No repair is possible without a majority of the voters' nodes.
            let is_running = |voter: &&Member| self.cluster.get_member(voter.id.node_id).is_some();
            return room.has_undelivered_frames(self.context.now_us)
                && replica.get_members().filter(is_running).count() >= 2
                && replica.get_members().any(has_stopped)
                || self.cluster.needs_entries(slot.room_id) && !replica.is_prefix_replicated();
        }
        let is_defective = |voter: &Member| match replica.is_leader() {
            // A busy leader always has a new room whose entry 0 is in flight.
            true => self
                .find_defect(slot, voter.id)
                .is_some_and(|defect| defect != CopyDefect::Lagging || slot.length_samples.has_older_sample()),
            false => self.context.detector.is_suspected(voter.id),
        };
        replica.get_leader().is_some()
            && replica.is_voter(self.context.get_local().id)
            && (!replica.is_prefix_replicated()
                || replica.get_members().any(|voter| has_stopped(voter) || is_defective(voter)))
    }

    /// Returns false if the room has no leader, and either cannot get one or has lost nothing at `member_id`. The
    /// timeouts only prolong the wait, for a recovery that may be about to succeed.
    fn is_recovery_awaited(&self, slot: &Slot, member_id: MemberId) -> bool {
        let (room, replica, local_id) = (&slot.room, slot.room.get_replica(), self.context.get_local().id);
        let Some(since_us) = room.get_leaderless_since_us() else { return true };
        let has_answered = member_id == local_id || replica.has_answer(member_id);
        let has_kept_log = member_id == local_id || replica.has_kept_log(member_id);
        let min_wait_us = match replica.get_recoverability().filter(|_| !self.cluster.has_result(slot.room_id)) {
            Some(Recoverability::Unknown) if !has_answered => return true,
            None | Some(Recoverability::Unrecoverable) => MAX_AWAITED_RECOVERY_US,
            _ if replica.is_log_ruled_out() => MAX_AWAITED_RECOVERY_US,
            _ if replica.is_last_log(local_id.node_id, |node_id| self.has_left_for_good(node_id)) => {
                MAX_AWAITED_RECOVERY_US
            }
            // Otherwise one absent player would stop the whole cluster's room creation after a power loss.
            _ if room.is_checking_history(self.context.now_us) && replica.are_peer_logs_intact() => {
                MAX_AWAITED_RECOVERY_US
            }
            Some(Recoverability::Recoverable) => return true,
            _ if !has_kept_log => return true,
            Some(Recoverability::Unknown) if room.get_connection_count() == 0 => MAX_AWAITED_RECOVERY_US,
            _ => MAX_AWAITED_PAUSE_US,
        };
        self.context.now_us <= since_us + min_wait_us
    }

    /// Returns whether the room counts on a copy at the node of `member_id` that this run of it does not have yet.
    fn is_awaiting_copy(&self, slot: &Slot, member_id: MemberId) -> bool {
        let (now_us, room, replica) = (self.context.now_us, &slot.room, slot.room.get_replica());
        let has_earlier_run =
            replica.get_members().any(|voter| voter.id.node_id == member_id.node_id && voter.id != member_id);
        if room.get_ended_us().is_some() {
            return has_earlier_run && room.has_undelivered_frames(now_us);
        }
        if !self.is_recovery_awaited(slot, member_id) {
            return false;
        }
        let is_defective = || replica.is_leader() && self.find_defect(slot, member_id).is_some();
        has_earlier_run
            || replica.is_voter(member_id)
                && (replica.is_changing_membership() || !replica.is_prefix_replicated() || is_defective())
    }
}
