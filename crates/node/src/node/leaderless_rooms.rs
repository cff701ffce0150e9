//! What a replica without a leader waits for, and how it learns that its room has ended elsewhere.

use std::collections::BTreeSet;

use framelog_protocol::{NodeId, RoomId};
use framelog_replication::{Recoverability, Replica};
use framelog_room::Room;

use super::Node;

/// How long a replica has no leader before it asks the directory, and how often it asks again.
const SEARCH_INTERVAL_US: u64 = 3_000_000;
/// The searches that are started at a time, so that clients' searches do not wait behind those of many paused rooms.
const MAX_SEARCH_COUNT: usize = 64;
const BATCH_INTERVAL_US: u64 = 500_000;

#[derive(Debug, Default)]
pub(super) struct LeaderlessSearches {
    next_search_us: u64,
    batch_index: usize,
    /// The restored replicas that a complete drain left on the disk, until they have a leader again.
    drained_room_ids: BTreeSet<RoomId>,
}

impl Node {
    /// Returns the node of a member that has not answered `replica`.
    pub(super) fn find_silent_member(&self, replica: &Replica) -> Option<NodeId> {
        replica.get_members().map(|member| member.id.node_id).find(|&node_id| {
            node_id != self.context.get_local().id.node_id
                && !self.cluster.get_member(node_id).is_some_and(|member| replica.has_answer(member.id))
                && !self.has_left_for_good(node_id)
        })
    }

    /// Fewer than three servers cannot have gone on without a node that has departed.
    pub(super) fn has_left_for_good(&self, node_id: NodeId) -> bool {
        self.cluster.has_node_departed(node_id) && self.cluster.count_staying_servers() >= 3
    }

    /// Takes in that the run which wrote the restored WAL completed its drain, so that no room needs one of its logs.
    pub fn mark_restored_rooms_drained(&mut self) {
        self.leaderless_searches.drained_room_ids =
            self.rooms.iter().map(|slot| slot.room_id).chain(self.restorers.keys().copied()).collect();
    }

    /// Returns the drained replicas that no member is left to recover with. Their records may have expired.
    fn take_obsolete_drained_rooms(&mut self) -> Vec<RoomId> {
        let (mut room_ids, mut obsolete_ids) =
            (std::mem::take(&mut self.leaderless_searches.drained_room_ids), Vec::new());
        room_ids.retain(|room_id| {
            let Some(room) = self.rooms.find_room(*room_id) else { return false };
            let replica = room.get_replica();
            let is_obsolete = self.is_stuck_without_leader(room) && self.is_beyond_recovery(replica);
            obsolete_ids.extend(is_obsolete.then_some(*room_id));
            replica.get_leader().is_none() && room.get_ended_us().is_none()
        });
        self.leaderless_searches.drained_room_ids = room_ids;
        obsolete_ids
    }

    /// Returns whether a replica that is stuck without a leader awaits neither a member nor a client.
    fn is_beyond_recovery(&self, replica: &Replica) -> bool {
        replica.get_recoverability() != Some(Recoverability::NeedsClient) && self.find_silent_member(replica).is_none()
    }

    /// Retires the replicas that have missed the end of their room. No tombstone tells them after a deploy with empty disks.
    pub(super) fn retire_finished_rooms(&mut self) {
        let mut obsolete_ids = self.take_obsolete_drained_rooms();
        while let Some(room_id) = obsolete_ids.pop().or_else(|| self.cluster.poll_archived_room()) {
            self.discard_stuck_replica(room_id);
        }
        if self.context.now_us < self.leaderless_searches.next_search_us {
            return;
        }
        let slots = self.rooms.iter().filter(|slot| self.is_stuck_without_leader(&slot.room));
        let (mut room_ids, local_id) = (Vec::new(), self.context.get_local().id.node_id);
        for slot in slots {
            let replica = slot.room.get_replica();
            // No search finds an expired record, but the local archive remembers it while the replica exists.
            let is_obsolete = replica.is_log_obsolete(local_id)
                || self.cluster.has_record_expired(slot.room_id)
                    && slot.room.lacks_leader_and_end()
                    && self.is_beyond_recovery(replica);
            if is_obsolete { &mut obsolete_ids } else { &mut room_ids }.push(slot.room_id);
        }
        obsolete_ids.into_iter().for_each(|room_id| self.discard_stuck_replica(room_id));
        let searches = &mut self.leaderless_searches;
        let batch = room_ids.chunks(MAX_SEARCH_COUNT).nth(searches.batch_index).unwrap_or_default();
        batch.iter().for_each(|room_id| self.cluster.locate_room(*room_id));
        let has_more = (searches.batch_index + 1) * MAX_SEARCH_COUNT < room_ids.len();
        searches.batch_index = if has_more { searches.batch_index + 1 } else { 0 };
        searches.next_search_us = self.context.now_us + if has_more { BATCH_INTERVAL_US } else { SEARCH_INTERVAL_US };
    }

    fn discard_stuck_replica(&mut self, room_id: RoomId) {
        if let Some(index) = self.rooms.find_index(room_id)
            && self.rooms.get_room(index).is_some_and(|room| self.is_stuck_without_leader(room))
        {
            tracing::debug!(room = %room_id, "discarding a replica of a room that has gone on without it");
            self.history.retain_entries(room_id, &mut self.context, &mut self.rooms);
            self.cluster.mark_room_changed(room_id);
            self.rooms.retire(&mut self.context, index);
        }
    }

    fn is_stuck_without_leader(&self, room: &Room) -> bool {
        let replica = room.get_replica();
        room.get_leaderless_since_us().is_some_and(|since_us| self.context.now_us >= since_us + SEARCH_INTERVAL_US)
            && room.get_ended_us().is_none()
            && (replica.get_recoverability() != Some(Recoverability::Recoverable) || replica.is_log_ruled_out())
    }
}
