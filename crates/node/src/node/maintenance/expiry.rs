//! When a replica's log, or a tombstone's history files, may be discarded by age. See journal/storage/deletions.md.

use framelog_protocol::NodeId;
use framelog_replica_manager::find_silent_member;
use framelog_replication::Recoverability;

use crate::node::Node;
use crate::room_table::{Slot, SlotIndex};

/// How long an ended room keeps serving its players.
pub(in crate::node) const ENDED_ROOM_LIFETIME_US: u64 = 60_000_000;
/// Delayed spectators and returning players keep an ended room for at most this long. It outlasts the longest delay.
const MAX_ENDED_ROOM_LIFETIME_US: u64 = 3_720_000_000;
/// The time that the other replicas get to report their clients, once an ended replica is restored or hears one again.
const READER_REPORT_TIMEOUT_US: u64 = 5_000_000;
/// A replica without a leader is given up once all members have answered it for this long.
const LEADERLESS_LIFETIME_US: u64 = 900_000_000;
/// A replica that has voted and got no entries polls nobody, and so cannot learn that the room has gone on without it.
const EMPTY_REPLICA_LIFETIME_US: u64 = 60_000_000;
/// The time that a member which has returned gets to answer the offers of retired files.
const OFFER_REPLY_TIMEOUT_US: u64 = 60_000_000;

impl Node {
    /// Keeps each tombstone, and so its retired files, while a successor needs those or may be unable to say so.
    pub(super) fn postpone_tombstone_expiries(&mut self) {
        let is_down =
            |node_id: &NodeId| self.cluster.get_member(*node_id).is_none() && !self.cluster.has_node_departed(*node_id);
        for (room_id, is_dependent) in self.history.iter_retired_rooms() {
            if let Some(slot) = self.rooms.tombstones.get_mut(&room_id)
                && (is_dependent || slot.tombstone.get_successor_ids().iter().any(is_down))
            {
                slot.expiry_us = slot.expiry_us.max(self.context.now_us + OFFER_REPLY_TIMEOUT_US);
            }
        }
    }

    /// Replaces the room in slot `index` by its tombstone if its log is no longer needed. Call it once a second.
    pub(super) fn retire_expired_room(&mut self, index: SlotIndex) {
        let now_us = self.context.now_us;
        let Some(room_id) = self.rooms.get_slot(index).map(|slot| slot.room_id) else { return };
        let may_have_readers = self.update_readers(index);
        let slot = self.rooms.find_slot(room_id).expect("the slot has a room");
        if let Some(ended_us) = slot.room.get_ended_us() {
            if !self.is_ended_room_expired(slot, ended_us, may_have_readers) {
                return;
            }
        } else if slot.room.get_replica().get_log().get_length() == 0 {
            if slot.room.get_leaderless_since_us().is_none_or(|since_us| now_us <= since_us + EMPTY_REPLICA_LIFETIME_US)
            {
                return;
            }
        } else {
            let Some(since_us) = slot.room.get_leaderless_since_us() else { return };
            if self.is_awaiting_silent_member(slot) {
                return self.rooms.get_slot(index).expect("the slot has a room").silent_member_us = now_us;
            } else if now_us <= since_us.max(slot.silent_member_us) + LEADERLESS_LIFETIME_US {
                return;
            }
            tracing::warn!(room = %room_id, "giving up a replica that has had no leader for 15 minutes");
            self.context.counters.abandoned_replica_total += 1;
            return self.abandon_replica(index, room_id);
        }
        self.cluster.mark_room_changed(room_id);
        self.rooms.retire(&mut self.context, index);
    }

    /// Returns whether the room in slot `index` has ended, and a client of any replica may still read it.
    fn update_readers(&mut self, index: SlotIndex) -> bool {
        let now_us = self.context.now_us;
        let Some(slot) = self.rooms.get_slot(index).filter(|slot| slot.room.get_ended_us().is_some()) else {
            return false;
        };
        if slot.room.may_lack_reports(now_us) {
            slot.silent_member_us = now_us;
        }
        slot.room.report_spectator_deadline(now_us, &mut self.context.get_host(slot.room_id))
            || slot.room.has_unfinished_players(now_us)
            || (slot.silent_member_us > 0 && now_us < slot.silent_member_us + READER_REPORT_TIMEOUT_US)
    }

    /// The tombstone of an ended room removes the other replicas, including those that have not learned of the end. The
    /// record must therefore be on a second disk first.
    fn is_ended_room_expired(&self, slot: &Slot, ended_us: u64, has_readers: bool) -> bool {
        let (now_us, room) = (self.context.now_us, &slot.room);
        let lifetime_us = if has_readers { MAX_ENDED_ROOM_LIFETIME_US } else { ENDED_ROOM_LIFETIME_US };
        let is_removed = room.get_replica().is_removed()
            && (self.cluster.has_result(slot.room_id) || self.cluster.has_record_expired(slot.room_id));
        // A restart resets `ended_us`. A replica that outlives its record would be archived again on an empty disk.
        let has_outlived_record = !has_readers
            && !room.has_had_delayed_spectator()
            && now_us > ended_us + READER_REPORT_TIMEOUT_US
            && self.cluster.has_record_expired(slot.room_id);
        (is_removed || has_outlived_record || now_us > ended_us + lifetime_us)
            && !self.cluster.needs_entries(slot.room_id)
            && !self.cluster.has_only_record(slot.room_id)
    }

    /// Returns whether a member that has not answered may return with a log, and so recover the room with this one.
    fn is_awaiting_silent_member(&self, slot: &Slot) -> bool {
        let (cluster, replica) = (&self.cluster, slot.room.get_replica());
        replica.get_commit_length() > 0
            && !cluster.has_result(slot.room_id)
            && replica.get_recoverability() != Some(Recoverability::Unrecoverable)
            && find_silent_member(cluster, self.context.get_local().id.node_id, replica).is_some()
    }
}
