//! When a replica's log, or a tombstone's history files, may be discarded by age. See journal/storage/deletions.md.

use framelog_protocol::NodeId;
use framelog_replica_manager::is_room_lost;

use crate::node::Node;
use crate::room_table::{Slot, SlotIndex};

/// How long an ended room keeps serving its players.
pub(in crate::node) const ENDED_ROOM_LIFETIME_US: u64 = 60_000_000;
/// Delayed spectators and returning players keep an ended room for at most this long. It outlasts the longest delay.
const MAX_ENDED_ROOM_LIFETIME_US: u64 = 3_720_000_000;
/// The time that the other replicas get to report their clients, once an ended replica is restored or hears one again.
const READER_REPORT_TIMEOUT_US: u64 = 5_000_000;
/// The log of a lost room stays for the retention and at least this long, in which the right disks may return.
const MIN_LOST_LOG_LIFETIME_US: u64 = 900_000_000;
/// A replica that has voted and got no entries polls nobody, and so cannot learn that the room has gone on without it.
const EMPTY_REPLICA_LIFETIME_US: u64 = 60_000_000;
/// The time that a member which has returned gets to answer the offers of retired files.
const OFFER_REPLY_TIMEOUT_US: u64 = 60_000_000;
/// The time that paused rooms get to recover once the registry has a leader again.
const OUTAGE_RECOVERY_TIMEOUT_US: u64 = 30_000_000;

impl Node {
    /// Keeps each tombstone, and so its retired files, while a successor needs those or may be unable to say so.
    ///
    /// It keeps all of them during an outage of the registry, in which no room is created. A deletion would bar this node
    /// from the recovery of each paused room that it has not received yet.
    pub(super) fn postpone_tombstone_expiries(&mut self) {
        if self.cluster.get_registry_status().is_none_or(|status| status.leader_id.is_none()) {
            self.rooms.tombstones.postpone_all_expiries(self.context.now_us + OUTAGE_RECOVERY_TIMEOUT_US);
        }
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
            let lifetime_us = self.cluster.get_retention_us().max(MIN_LOST_LOG_LIFETIME_US);
            if !is_room_lost(now_us, &self.cluster, room_id, &slot.room) {
                return self.rooms.get_slot(index).expect("the slot has a room").silent_member_us = now_us;
            } else if now_us <= since_us.max(slot.silent_member_us) + lifetime_us {
                return;
            }
            tracing::warn!(room = %room_id, "discarding the log of a lost match, whose retention has ended");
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
}
