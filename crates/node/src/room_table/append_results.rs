//! The followers' answers to a leader's appends. The second answer for a frame commits nothing, and reads only three cache
//! lines of its room. See journal/performance/dense-path.md.

use framelog_protocol::MemberId;
use framelog_replication::SentAppend;
use framelog_room::Stage;
use smallvec::SmallVec;

use super::{RoomTable, SlotIndex};
use crate::context::Context;

impl RoomTable {
    /// Passes each of `appends`, which `sender_id` has answered, to its room.
    #[inline]
    pub fn handle_append_results(&mut self, sender_id: MemberId, appends: &[SentAppend], context: &mut Context) {
        let (now_us, is_dense) = (context.now_us, self.is_dense());
        let iter_rooms = || appends.iter().filter_map(|append| Some((append, self.get_room(append.slot_index)?)));
        iter_rooms().for_each(|(append, room)| {
            self.scheduler.prefetch_slot(append.slot_index);
            room.get_replica().prefetch_fields();
        });
        let mut committing_indices = SmallVec::<[SlotIndex; 32]>::new();
        for (append, room) in iter_rooms() {
            if is_dense && room.get_replica().has_committed(append) {
                room.get_replica().prefetch_peers();
            } else {
                committing_indices.push(append.slot_index);
            }
        }
        self.prefetch_rooms(committing_indices.iter().copied(), Stage::Replicate);
        for append in appends {
            let is_handled = is_dense
                && self.scheduler.is_waiting(now_us, append.slot_index)
                && (self.get_slot(append.slot_index))
                    .is_some_and(|slot| slot.room.record_redundant_result(sender_id, append));
            if !is_handled {
                self.update_room(append.slot_index, context, |room, host| {
                    room.update_replica(now_us, host, |replica, host| {
                        replica.handle_append_result(now_us, sender_id, append, host)
                    })
                });
            }
        }
    }
}
