//! What the node must know of the archive before it discards a log, and the archive's work without peers.

use std::iter;

use framelog_archive::Membership;
use framelog_protocol::{Member, NodeId, RoomId};

use super::Cluster;
use crate::Host;

struct EmptyMembership;

impl Membership for EmptyMembership {
    fn find_member(&self, _: NodeId) -> Option<&Member> {
        None
    }

    fn iter_members(&self) -> Box<dyn Iterator<Item = &Member> + '_> {
        Box::new(iter::empty())
    }
}

impl Cluster {
    /// Returns whether the local archive has the room's record, and no other node has acknowledged a copy.
    pub fn has_only_record(&self, room_id: RoomId) -> bool {
        self.state.archive.is_only_copy(room_id)
    }

    /// Returns `None` unless a search has found the room lost, or the archive has a partial replay of it. Otherwise it
    /// returns how many of the room's entries no local replica needs to keep for a partial replay.
    pub fn find_kept_length(&self, room_id: RoomId) -> Option<u32> {
        self.state.find_kept_length(room_id)
    }

    /// Returns how long a new result or partial replay is kept.
    pub fn get_retention_us(&self) -> u64 {
        self.state.config.get_retention_us()
    }

    /// Returns whether a write of the archive has just failed for lack of space.
    pub fn is_archive_disk_full(&self) -> bool {
        self.state.archive.is_disk_full()
    }

    /// Returns whether the retention of a local replica's record has ended.
    pub fn has_record_expired(&self, room_id: RoomId) -> bool {
        self.state.archive.has_expired(room_id)
    }

    /// Returns the retention that has passed for the room's record, or `u32::MAX` once that has expired.
    pub fn get_record_age_s(&self, room_id: RoomId) -> Option<u32> {
        let age_s = self.state.archive.get_age_us(room_id).map(|age_us| (age_us / 1_000_000) as u32);
        age_s.or_else(|| self.has_record_expired(room_id).then_some(u32::MAX))
    }

    /// Takes in the age of another node's record of a room that has a local replica.
    pub fn set_reported_record_age(&mut self, now_us: u64, room_id: RoomId, age_s: u32) {
        self.state.archive.set_reported_age(now_us, room_id, age_s);
    }

    /// Limits the optional copies that all threads of this server take until the next call to `byte_count` bytes.
    pub fn set_optional_copy_budget(&mut self, byte_count: u64) {
        self.state.archive.set_optional_copy_budget(byte_count / u64::from(self.state.config.thread_count.max(1)));
    }

    /// Deletes the records of earlier runs whose retention has passed, without the registry. Call it only while the node
    /// cannot start before its disk has space.
    pub fn delete_overdue_records(&mut self, now_us: u64) {
        self.state.now_us = now_us;
        self.state.delete_overdue_records();
    }

    /// Stores the records of the changed rooms and deletes unused packs, in place of [`Self::advance`]. It sends nothing.
    pub fn advance_archive_offline(&mut self, now_us: u64, host: &mut dyn Host) {
        self.run_action(now_us, host, |state, context| {
            while let Some(room_id) = state.changed_rooms.pop_first() {
                state.synchronize_room(context, room_id);
            }
            state.archive.advance(now_us, context, &EmptyMembership);
        });
    }
}
