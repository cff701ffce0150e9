//! The timers and failovers of ended rooms that serve no client. Nobody waits for them, so they share a fixed budget,
//! however many there are. Messages are still handled at once: a replica that lacks the end gets it without delay. See
//! journal/ended-rooms.md.

use framelog_room::Room;

use super::Node;
use crate::room_table::SlotIndex;

/// The rooms that one maintenance step wakes: 1,000 a second. Each may start an election.
const WAKEUPS_PER_STEP: usize = 20;

/// Returns whether a connected client may be waiting for the room's frames.
pub(crate) fn is_serving_clients(now_us: u64, room: &Room) -> bool {
    room.get_connection_count() > 0 && (room.get_ended_us().is_none() || room.has_undelivered_frames(now_us))
}

impl Node {
    /// Moves the room to the background if its match is over. After a restart, only the archive may know that.
    pub(super) fn update_room_priority(&mut self, index: SlotIndex) {
        let Some(slot) = self.rooms.get_slot(index) else { return };
        let has_ended = slot.room.get_ended_us().is_some() || self.cluster.has_result(slot.room_id);
        let is_background = has_ended && !is_serving_clients(self.context.now_us, &slot.room);
        self.rooms.scheduler.set_background(index, is_background);
    }

    pub(super) fn wake_background_rooms(&mut self) {
        for _ in 0..WAKEUPS_PER_STEP {
            let Some(index) = self.rooms.scheduler.pop_deferred_room() else { return };
            self.notify_liveness_change(index);
        }
    }
}
