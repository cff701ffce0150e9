//! A replica that learns of the end late, as on an empty disk, must not start the retention again. A node that has archived
//! a room therefore sends the age of its record ahead of the log.

use framelog_protocol::{Member, RoomId};

use super::Node;
use crate::room_table::SlotIndex;

impl Node {
    /// Call it before the room in slot `index` answers `peer`, or with `None` before it may contact any replica.
    #[inline]
    pub(super) fn send_record_age(&mut self, index: SlotIndex, peer: Option<&Member>) {
        let is_background = self.rooms.scheduler.is_background(index);
        // After a restart, only the archive may know of the end.
        if let Some(slot) = self.rooms.get_slot(index)
            && (is_background || slot.room.get_end_length().is_some() || slot.room.get_leaderless_since_us().is_some())
            && let Some(age_s @ 1..) = self.cluster.get_record_age_s(slot.room_id)
        {
            slot.room.send_record_age(age_s, peer, &mut self.context.get_host(slot.room_id));
        }
    }

    #[cold]
    pub(super) fn handle_record_age(&mut self, room_id: RoomId, age_s: u32) {
        if self.cluster.has_result(room_id) {
            return;
        }
        self.cluster.set_reported_record_age(self.context.now_us, room_id, age_s);
        if let Some(index) = self.rooms.find_index(room_id) {
            self.rooms.update_room(index, &mut self.context, |room, host| room.store_reported_record_age(age_s, host));
        }
    }

    /// Tells the archive the age that an earlier run was told for the room in slot `index`. Call it before that is archived.
    pub(super) fn apply_reported_record_age(&mut self, index: SlotIndex) {
        if let Some(slot) = self.rooms.get_slot(index)
            && let age_s @ 1.. = slot.room.get_reported_record_age_s()
        {
            self.cluster.set_reported_record_age(self.context.now_us, slot.room_id, age_s);
        }
    }
}
