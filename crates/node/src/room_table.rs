//! The rooms and tombstones of one node.

mod append_results;
mod frame_buffers;

use framelog_protocol::RoomId;
use framelog_replica_manager::{LengthSamples, RoomSummary};
use framelog_replication::{Replica, RoomState, Tombstone};
use framelog_room::{CONNECTION_SERIAL_BITS, Room, Stage, StageSet};
use framelog_room_store::ShortIdProof;
use rustc_hash::FxHashMap;
use tracing::level_filters::LevelFilter;

use self::frame_buffers::FrameBuffers;
use crate::context::{Context, RoomHost};
use crate::node::is_serving_clients;
use crate::room_activity::{RoomActivity, has_pending_work};
use crate::scheduler::Scheduler;
use crate::tombstones::{TombstoneSlot, Tombstones};

/// A connection id has this many values for the slot of its room.
const MAX_SLOT_COUNT: usize = 1 << (u32::BITS - CONNECTION_SERIAL_BITS);
/// How long a removed or ended replica vetoes recoveries and answers its players.
const TOMBSTONE_LIFETIME_US: u64 = 1_800_000_000;

/// The rooms of a node with fewer replicas stay in the cache, so the dense path would gain little.
const MIN_DENSE_REPLICA_COUNT: usize = 300;

pub(crate) type SlotIndex = u32;

#[repr(C, align(64))] // Puts `room_id` in the first cache line of the room.
pub(crate) struct Slot {
    pub room_id: RoomId,
    /// Whether the room's newest frames are in [`FrameBuffers`].
    has_buffer: bool,
    short_id_proof: ShortIdProof,
    pub room: Room,
    /// The room's status version that the cluster was last told of.
    pub reported_status_version: Option<u32>,
    pub length_samples: LengthSamples,
    /// When a room without a leader was last not known to be lost, or an ended one last lacked a replica's report.
    pub silent_member_us: u64,
    /// The maintenance cycles in which players have played since this replica last heard one.
    pub unreached_cycle_count: u8,
    pub wal_base_sequence: u64,
}

impl Slot {
    pub fn get_summary(&self) -> RoomSummary<'_> {
        RoomSummary { room_id: self.room_id, room: &self.room, length_samples: self.length_samples }
    }
}

#[derive(Default)]
pub(crate) struct RoomTable {
    slots: Vec<Option<Box<Slot>>>,
    buffers: FrameBuffers,
    free_indices: Vec<SlotIndex>,
    indices: FxHashMap<RoomId, SlotIndex>,
    /// Includes every room whose entry 0 is not committed here, so that no request of a peer needs a pass over all rooms.
    uncommitted_room_ids: Vec<RoomId>,
    pub tombstones: Tombstones,
    pub activity: RoomActivity,
    pub scheduler: Scheduler,
    /// See [`Node::force_dense_path`](crate::Node::force_dense_path).
    pub forced_dense_path: Option<bool>,
}

impl RoomTable {
    /// Returns whether steady rooms take their peers' messages on the dense path.
    #[inline]
    pub fn is_dense(&self) -> bool {
        self.forced_dense_path.unwrap_or(self.indices.len() >= MIN_DENSE_REPLICA_COUNT)
    }

    #[inline]
    pub fn find_index(&self, room_id: RoomId) -> Option<SlotIndex> {
        self.indices.get(&room_id).copied()
    }

    pub fn find_slot(&self, room_id: RoomId) -> Option<&Slot> {
        self.slots[self.find_index(room_id)? as usize].as_deref()
    }

    pub fn find_room(&self, room_id: RoomId) -> Option<&Room> {
        self.get_room(self.find_index(room_id)?)
    }

    #[inline]
    pub fn get_slot(&mut self, index: SlotIndex) -> Option<&mut Slot> {
        let slot = self.slots.get_mut(index as usize)?.as_deref_mut()?;
        self.buffers.apply_buffer(index, slot);
        Some(slot)
    }

    #[inline]
    pub fn get_room(&self, index: SlotIndex) -> Option<&Room> {
        Some(&self.slots.get(index as usize)?.as_ref()?.room)
    }

    /// Starts to load what `stage` uses of the rooms in the slots `indices`, so that their cache misses overlap.
    #[inline(always)]
    pub fn prefetch_rooms(&self, indices: impl Iterator<Item = SlotIndex> + Clone, stage: Stage) {
        for index in indices.clone() {
            self.prefetch_slot(index, stage);
        }
        indices.for_each(|index| self.prefetch_heap(index, stage));
    }

    /// It follows [`Self::prefetch_slot`].
    #[inline(always)]
    pub fn prefetch_heap(&self, index: SlotIndex, stage: Stage) {
        if let Some(room) = self.get_room(index) {
            room.prefetch_heap(stage);
        }
    }

    #[inline(always)]
    pub fn prefetch_slot(&self, index: SlotIndex, stage: Stage) {
        if let Some(room) = self.get_room(index) {
            self.scheduler.prefetch_slot(index);
            room.prefetch_fields(stage);
        }
    }

    /// Returns one more than the highest index in use.
    pub fn get_index_limit(&self) -> SlotIndex {
        self.slots.len() as SlotIndex
    }

    pub fn iter(&self) -> impl Iterator<Item = &Slot> {
        self.slots.iter().flatten().map(Box::as_ref)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        (0..self.get_index_limit()).for_each(|index| _ = self.get_slot(index));
        self.slots.iter_mut().flatten().map(Box::as_mut)
    }

    /// Iterates over the rooms that are not [idle](crate::room_activity).
    pub fn iter_active(&self) -> impl Iterator<Item = &Slot> {
        self.activity.iter_active(0).filter_map(|index| self.slots[index as usize].as_deref())
    }

    pub fn list_active_indices(&self) -> Vec<SlotIndex> {
        self.activity.iter_active(0).collect()
    }

    /// Returns an idle room to the passes, and has it learn of the changes of liveness that it has missed.
    pub fn activate_room(&mut self, index: SlotIndex) {
        if self.activity.activate_room(index) {
            self.scheduler.defer_wakeup(index);
        }
    }

    /// See [`RoomActivity::deactivate_room`].
    pub fn deactivate_room(&mut self, now_us: u64, index: SlotIndex, retirement_us: u64) {
        if let Some(slot) = &self.slots[index as usize] {
            self.activity.deactivate_room(now_us, index, &slot.room, retirement_us);
        }
    }

    pub fn list_uncommitted_rooms(&self) -> Vec<RoomId> {
        let is_uncommitted =
            |room_id: &RoomId| self.find_room(*room_id).is_some_and(|room| room.get_history().is_none());
        self.uncommitted_room_ids.iter().copied().filter(is_uncommitted).collect()
    }

    pub fn update_uncommitted_rooms(&mut self) {
        self.uncommitted_room_ids = self.list_uncommitted_rooms();
    }

    pub fn is_empty(&self) -> bool {
        self.indices.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.indices.len() >= MAX_SLOT_COUNT
    }

    /// Adds a replica whose records start at `wal_base_sequence`, in the stead of its tombstone if there is one.
    pub fn insert_room(&mut self, context: &mut Context, room_id: RoomId, replica: Replica, wal_base_sequence: u64) {
        // The old base stays: the replica may rest on what the tombstone recorded.
        let old_base = self.tombstones.remove(&room_id).map(|slot| slot.wal_base_sequence);
        let wal_base_sequence = old_base.unwrap_or(wal_base_sequence);
        context.wal.move_base(room_id, None, Some(wal_base_sequence));
        let index = self.free_indices.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.get_index_limit() - 1
        });
        self.slots[index as usize] = Some(Box::new(Slot {
            room_id,
            has_buffer: false,
            short_id_proof: ShortIdProof::default(),
            room: Room::new(context.now_us, replica),
            reported_status_version: None,
            length_samples: LengthSamples::default(),
            silent_member_us: 0,
            unreached_cycle_count: 0,
            wal_base_sequence,
        }));
        assert!(self.indices.insert(room_id, index).is_none(), "room {room_id} already has a replica on this node");
        self.uncommitted_room_ids.push(room_id);
        context.tick_phases.replica_count = self.indices.len();
        self.scheduler.reset_slot(index);
        self.activity.activate_room(index);
        self.mark_pending(index);
    }

    pub fn insert_state(&mut self, context: &mut Context, room_id: RoomId, state: RoomState, wal_base_sequence: u64) {
        match state {
            RoomState::Replica(replica) => self.insert_room(context, room_id, *replica, wal_base_sequence),
            RoomState::Tombstone(tombstone) => self.insert_tombstone(context, room_id, tombstone, wal_base_sequence),
        }
    }

    fn insert_tombstone(
        &mut self,
        context: &mut Context,
        room_id: RoomId,
        tombstone: Tombstone,
        wal_base_sequence: u64,
    ) {
        context.wal.move_base(room_id, None, Some(wal_base_sequence));
        let expiry_us = context.now_us + TOMBSTONE_LIFETIME_US;
        let logical_time = context.transport.get_heartbeat_sequence(context.get_local());
        self.tombstones.insert(room_id, TombstoneSlot { tombstone, wal_base_sequence, expiry_us, logical_time });
    }

    /// Replaces the room in slot `index` by its tombstone.
    pub fn retire(&mut self, context: &mut Context, index: SlotIndex) {
        self.replace_by_tombstone(context, index, false);
    }

    /// With `may_have_readers`, the other replicas of an ended room keep their logs.
    pub fn replace_by_tombstone(&mut self, context: &mut Context, index: SlotIndex, may_have_readers: bool) {
        let Some(mut slot) = self.slots[index as usize].take() else { return };
        self.buffers.apply_buffer(index, &mut slot);
        let Slot { room_id, room, wal_base_sequence, .. } = *slot;
        self.indices.remove(&room_id);
        self.scheduler.reset_slot(index);
        self.activity.remove_room(index);
        self.free_indices.push(index);
        // An ended tombstone refuses players and makes the other replicas retire. They may still owe the last frames
        // when this one is merely removed.
        let is_ended = room.get_ended_us().is_some() && !room.get_replica().is_removed() && !may_have_readers;
        tracing::debug!(room = %room_id, is_ended, "retiring the replica");
        let tombstone = room.into_replica().retire(is_ended, &mut context.get_host(room_id));
        self.insert_tombstone(context, room_id, tombstone, wal_base_sequence);
    }

    /// Queues the room for all its stages, as any rare event does.
    pub fn mark_pending(&mut self, index: SlotIndex) {
        self.scheduler.queue_stages(index, StageSet::ALL_WORK);
    }

    /// Calls `update` for a rare event, if the room has a local replica, and queues the room for all its stages.
    pub fn apply_event<T>(
        &mut self,
        room_id: RoomId,
        context: &mut Context,
        update: impl FnOnce(&mut Room, &mut RoomHost) -> T,
    ) -> Option<T> {
        let index = self.find_index(room_id)?;
        let result = update(&mut self.get_slot(index)?.room, &mut context.get_host(room_id));
        self.mark_pending(index);
        Some(result)
    }

    /// Calls `update` on the room in slot `index`, if there is one, and schedules what the room then waits for.
    #[inline(always)]
    pub fn update_room(
        &mut self,
        index: SlotIndex,
        context: &mut Context,
        update: impl FnOnce(&mut Room, &mut RoomHost),
    ) {
        let (Some(Some(slot)), scheduler) = (self.slots.get_mut(index as usize), &mut self.scheduler) else { return };
        let _span = (LevelFilter::current() >= LevelFilter::DEBUG)
            .then(|| tracing::debug_span!("room", id = %slot.room_id).entered());
        self.buffers.apply_buffer(index, slot);
        let room = &mut slot.room;
        let mut host = context.get_host(slot.room_id).with_short_id_proof(&mut slot.short_id_proof);
        host.slot_index = Some(index);
        update(room, &mut host);
        // That stage runs in this turn, and changes the deadline again.
        if scheduler.queue_stages(index, room.take_due_stages()).contains(Stage::Replicate) {
            return;
        }
        scheduler.set_deadline(index, room.get_next_deadline_us().max(context.now_us + 1));
        if room.get_replica().is_waiting_for_sync() {
            scheduler.wait_for_sync(index, room.get_replica().get_awaited_sequence());
        }
        if scheduler.is_background(index) {
            scheduler.set_background(index, !is_serving_clients(context.now_us, room));
            if self.activity.is_idle(index) && has_pending_work(context.now_us, room) {
                self.activate_room(index);
            }
        }
    }
}

impl framelog_replica_manager::Rooms for RoomTable {
    fn iter_active_indices(&self, first_index: SlotIndex) -> Box<dyn Iterator<Item = SlotIndex> + '_> {
        Box::new(self.activity.iter_active(first_index))
    }

    fn get_room_count(&self) -> usize {
        self.activity.count_active()
    }

    fn get_summary(&self, index: SlotIndex) -> Option<RoomSummary<'_>> {
        Some(self.slots.get(index as usize)?.as_ref()?.get_summary())
    }

    fn find_summary(&self, room_id: RoomId) -> Option<RoomSummary<'_>> {
        self.find_slot(room_id).map(Slot::get_summary)
    }
}
