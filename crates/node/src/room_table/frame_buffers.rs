//! The followers' appends. Those of a steady room go to its [`FrameBuffer`], in an array apart from the rooms.
//!
//! Every mutable access to a room applies its buffer first. A shared reference may lack the newest frames of a follower,
//! as if their appends had not arrived yet. See journal/performance/dense-path.md.

use framelog_protocol::{MemberId, RoomId, prefetch};
use framelog_replication::{AppendBuffer, ReceivedAppend};
use framelog_room::{FrameBuffer, Stage};
use framelog_room_store::ShortIdProof;
use smallvec::SmallVec;

use super::{RoomTable, Slot, SlotIndex};
use crate::context::Context;

#[repr(align(64))]
struct BufferSlot {
    room_id: RoomId,
    short_id_proof: ShortIdProof,
    buffer: FrameBuffer,
}

const _: () = assert!(size_of::<Option<BufferSlot>>() <= 192, "each append loads the whole buffer");

#[derive(Default)]
pub(super) struct FrameBuffers {
    /// Indexed as the rooms are. An element is present if and only if its room's `has_buffer` is set.
    slots: Vec<Option<BufferSlot>>,
}

impl FrameBuffers {
    /// Brings the room in `slot`, which has `index`, up to date, and removes its buffer.
    #[inline]
    pub fn apply_buffer(&mut self, index: SlotIndex, slot: &mut Slot) {
        if slot.has_buffer {
            slot.has_buffer = false;
            let element = &mut self.slots[index as usize];
            slot.room.apply_buffer(&element.as_ref().expect("has_buffer is set").buffer);
            *element = None;
        }
    }

    #[inline]
    fn find_slot(&self, append: &ReceivedAppend) -> Option<&Option<BufferSlot>> {
        self.slots.get(append.handle.get_slot_index() as usize)
    }
}

impl RoomTable {
    /// Iterates over the rooms, each with the entries that it has acknowledged and not yet applied.
    pub fn iter_with_buffers(&self) -> impl Iterator<Item = (&Slot, Option<&AppendBuffer>)> {
        self.slots.iter().enumerate().filter_map(|(index, slot)| {
            let buffer_slot = self.buffers.slots.get(index).and_then(Option::as_ref);
            Some((slot.as_deref()?, buffer_slot.map(|buffer_slot| buffer_slot.buffer.get_appends())))
        })
    }

    /// Starts to load what [`Self::handle_append`] uses for `appends`, so that their cache misses overlap.
    #[inline]
    pub fn prefetch_appends(&self, appends: &[ReceivedAppend]) {
        appends.iter().filter_map(|append| self.buffers.find_slot(append)).for_each(prefetch);
        let find_buffer = |append: &ReceivedAppend| {
            self.buffers.find_slot(append)?.as_ref().filter(|slot| slot.buffer.has_capacity(append))
        };
        let indices = appends.iter().filter(|append| find_buffer(append).is_none());
        let indices: SmallVec<[SlotIndex; 32]> = indices.map(|append| append.handle.get_slot_index()).collect();
        self.prefetch_rooms(indices.iter().copied(), Stage::Replicate);
    }

    /// Returns whether a follower has accepted `append`.
    #[inline]
    pub fn handle_append(&mut self, sender_id: MemberId, append: &ReceivedAppend, context: &mut Context) -> bool {
        if let Some(Some(slot)) = self.buffers.slots.get_mut(append.handle.get_slot_index() as usize)
            && slot.buffer.push_append(
                context.now_us,
                sender_id,
                append,
                &mut context.get_host(slot.room_id).with_short_id_proof(&mut slot.short_id_proof),
            )
        {
            context.counters.buffered_append_total += 1;
            return true;
        }
        self.handle_append_in_room(sender_id, append, context)
    }

    #[inline(never)]
    fn handle_append_in_room(&mut self, sender_id: MemberId, append: &ReceivedAppend, context: &mut Context) -> bool {
        let (now_us, index, mut is_accepted) = (context.now_us, append.handle.get_slot_index(), false);
        self.update_room(index, context, |room, host| {
            is_accepted = room.update_replica(now_us, host, |replica, host| {
                replica.handle_short_append(now_us, sender_id, append, host)
            });
        });
        if is_accepted
            && self.is_dense()
            && !self.scheduler.is_background(index)
            && let Some(slot) = &mut self.slots[index as usize]
            && let Some(buffer) = slot.room.create_buffer()
        {
            let buffer_slots = &mut self.buffers.slots;
            buffer_slots.resize_with(buffer_slots.len().max(index as usize + 1), || None);
            (buffer_slots[index as usize], slot.has_buffer) =
                (Some(BufferSlot { room_id: slot.room_id, short_id_proof: slot.short_id_proof, buffer }), true);
        }
        is_accepted
    }
}
