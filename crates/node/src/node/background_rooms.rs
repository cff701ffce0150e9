//! The timers and failovers of ended rooms that serve no client. Nobody waits for them, so they share a fixed budget,
//! however many there are. Messages are still handled at once: a replica that lacks the end gets it without delay. See
//! journal/performance/ended-rooms.md.

use framelog_room::Room;

use super::Node;
use super::maintenance::ENDED_ROOM_LIFETIME_US;
use crate::room_activity::has_pending_work;
use crate::room_table::{Slot, SlotIndex};

/// The rooms that one maintenance step wakes: 1,000 a second. Each may start an election.
const WAKEUPS_PER_STEP: usize = 20;

/// Returns whether a connected client may be waiting for the room's frames.
pub(crate) fn is_serving_clients(now_us: u64, room: &Room) -> bool {
    room.get_connection_count() > 0 && (room.get_ended_us().is_none() || room.has_undelivered_frames(now_us))
}

impl Node {
    /// Moves the room to the background if its match is over, and makes it idle if it has no work left either.
    pub(super) fn update_room_priority(&mut self, index: SlotIndex) {
        let now_us = self.context.now_us;
        let Some(Slot { room_id, room, .. }) = self.rooms.get_slot(index) else { return };
        let (ended_us, has_result) = (room.get_ended_us(), self.cluster.has_result(*room_id));
        let is_background = (ended_us.is_some() || has_result) && !is_serving_clients(now_us, room);
        let is_idle =
            is_background && has_result && !self.cluster.needs_entries(*room_id) && !has_pending_work(now_us, room);
        self.rooms.scheduler.set_background(index, is_background);
        if let Some(ended_us) = ended_us.filter(|_| is_idle) {
            self.rooms.deactivate_room(now_us, index, ended_us + ENDED_ROOM_LIFETIME_US + 1);
        }
    }

    /// Makes the restored rooms that have a result idle until their first visit. They have not read their logs yet.
    pub(super) fn defer_restored_rooms(&mut self) {
        for index in self.rooms.list_active_indices() {
            if self.rooms.get_slot(index).is_some_and(|slot| self.cluster.has_result(slot.room_id)) {
                self.rooms.scheduler.set_background(index, true);
                self.rooms.deactivate_room(self.context.now_us, index, u64::MAX);
            } else {
                self.update_room_priority(index);
            }
        }
        self.rooms.scheduler.defer_queued_background_rooms();
    }

    pub(super) fn wake_background_rooms(&mut self) {
        for _ in 0..WAKEUPS_PER_STEP {
            let Some(index) = self.rooms.scheduler.pop_deferred_room() else { return };
            self.notify_liveness_change(index);
        }
    }
}
