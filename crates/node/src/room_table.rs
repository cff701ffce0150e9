//! The rooms and tombstones of one node, and which rooms have work to do.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use framelog_protocol::{RoomId, prefetch};
use framelog_replication::{Replica, RoomState, Tombstone};
use framelog_room::{CONNECTION_SERIAL_BITS, Room};
use rustc_hash::FxHashMap;

use crate::context::{Context, Delivery};
use crate::node::{LengthSamples, is_serving_clients};

/// A connection id has this many values for the slot of its room.
const MAX_SLOT_COUNT: usize = 1 << (u32::BITS - CONNECTION_SERIAL_BITS);
/// How long a removed or ended replica vetoes recoveries and answers its players.
const TOMBSTONE_LIFETIME_US: u64 = 1_800_000_000;

/// While this many datagrams wait for the client socket, about 2 ms of work, rooms are queued instead of adding more.
/// An overloaded node so sends several frames in one datagram, and keeps reading inputs. See journal/overload-cliff.md.
const MAX_QUEUED_CLIENT_DATAGRAM_COUNT: usize = 256;
/// One turn's deliveries may always make up the queue's length divided by this, because replies to hellos and spectators
/// can fill the queue by themselves. A driver sends a larger share in each turn, so the queue stays bounded.
const MIN_DELIVERY_SHARE_DIVISOR: usize = 5;

pub(crate) type SlotIndex = u32;

pub(crate) struct Slot {
    pub room_id: RoomId,
    pub room: Room,
    /// The room's status version that the cluster was last told of.
    pub reported_status_version: Option<u32>,
    pub length_samples: LengthSamples,
    pub wal_base_sequence: u64,
}

/// When a room must be advanced. It is apart from the room, so that scheduling does not load the room into the cache.
#[derive(Clone, Copy)]
struct Wakeup {
    /// The deadline that the room's latest step returned.
    deadline_us: u64,
    /// The earliest time for which the timer heap holds this room. It is at most `deadline_us`.
    timer_us: u64,
    is_pending: bool,
    is_waiting_for_sync: bool,
    is_waiting_for_delivery: bool,
    /// Timers and changes of liveness reach the room only through [`RoomTable::pop_deferred_room`].
    is_background: bool,
    is_deferred: bool,
}

impl Wakeup {
    const NONE: Self = Self {
        deadline_us: u64::MAX,
        timer_us: u64::MAX,
        is_pending: false,
        is_waiting_for_sync: false,
        is_waiting_for_delivery: false,
        is_background: false,
        is_deferred: false,
    };
}

pub(crate) struct TombstoneSlot {
    pub tombstone: Tombstone,
    pub wal_base_sequence: u64,
    pub expiry_us: u64,
    /// The local node's logical time when this boot made or restored the tombstone.
    pub logical_time: u64,
}

#[derive(Default)]
pub(crate) struct RoomTable {
    slots: Vec<Option<Box<Slot>>>,
    /// One for each of `slots`.
    wakeups: Vec<Wakeup>,
    free_indices: Vec<SlotIndex>,
    indices: FxHashMap<RoomId, SlotIndex>,
    pub tombstones: BTreeMap<RoomId, TombstoneSlot>,
    /// Entries that a room has outlived stay until they fire, and then do nothing.
    timers: BinaryHeap<Reverse<(u64, SlotIndex)>>,
    pending: Vec<SlotIndex>,
    waiting_for_sync: Vec<SlotIndex>,
    /// The rooms that have datagrams for their players, longest waiting first.
    waiting_for_delivery: VecDeque<SlotIndex>,
    /// The background rooms that are due, longest waiting first.
    deferred: VecDeque<SlotIndex>,
}

impl RoomTable {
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
        self.slots.get_mut(index as usize)?.as_deref_mut()
    }

    /// Starts to load the room in slot `index` into the cache, without reading it.
    #[inline]
    pub fn prefetch_slot(&self, index: SlotIndex) {
        self.slots.get(index as usize).into_iter().flatten().for_each(|slot| prefetch(slot.as_ref()));
    }

    #[inline]
    pub fn get_room(&self, index: SlotIndex) -> Option<&Room> {
        Some(&self.slots.get(index as usize)?.as_ref()?.room)
    }

    /// Returns one more than the highest index in use.
    pub fn get_index_limit(&self) -> SlotIndex {
        self.slots.len() as SlotIndex
    }

    pub fn iter(&self) -> impl Iterator<Item = &Slot> {
        self.slots.iter().flatten().map(Box::as_ref)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.slots.iter_mut().flatten().map(Box::as_mut)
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
            self.wakeups.push(Wakeup::NONE);
            self.get_index_limit() - 1
        });
        self.slots[index as usize] = Some(Box::new(Slot {
            room_id,
            room: Room::new(context.now_us, replica),
            reported_status_version: None,
            length_samples: LengthSamples::default(),
            wal_base_sequence,
        }));
        assert!(self.indices.insert(room_id, index).is_none(), "room {room_id} already has a replica on this node");
        context.tick_phases.replica_count = self.indices.len();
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
        let Some(slot) = self.slots[index as usize].take() else { return };
        let Slot { room_id, room, wal_base_sequence, .. } = *slot;
        self.indices.remove(&room_id);
        self.wakeups[index as usize] = Wakeup::NONE;
        self.free_indices.push(index);
        // An ended tombstone refuses players and makes the other replicas retire. They may still owe the last frames
        // when this one is merely removed.
        let is_ended = room.get_ended_us().is_some() && !room.get_replica().is_removed();
        tracing::debug!(room = %room_id, is_ended, "retiring the replica");
        let tombstone = room.into_replica().retire(is_ended, &mut context.get_host(room_id));
        self.insert_tombstone(context, room_id, tombstone, wal_base_sequence);
    }

    /// Schedules the room's next step for the node's next `advance`.
    #[inline]
    pub fn mark_pending(&mut self, index: SlotIndex) {
        if !std::mem::replace(&mut self.wakeups[index as usize].is_pending, true) {
            self.pending.push(index);
        }
    }

    pub fn is_background(&self, index: SlotIndex) -> bool {
        self.wakeups[index as usize].is_background
    }

    pub fn set_background(&mut self, index: SlotIndex, is_background: bool) {
        self.wakeups[index as usize].is_background = is_background;
    }

    pub fn defer_wakeup(&mut self, index: SlotIndex) {
        if !std::mem::replace(&mut self.wakeups[index as usize].is_deferred, true) {
            self.deferred.push_back(index);
        }
    }

    pub fn defer_pending_background_rooms(&mut self) {
        for index in std::mem::take(&mut self.pending) {
            self.wakeups[index as usize].is_pending = false;
            if self.is_background(index) { self.defer_wakeup(index) } else { self.mark_pending(index) }
        }
    }

    pub fn pop_deferred_room(&mut self) -> Option<SlotIndex> {
        self.deferred.pop_front().inspect(|index| self.wakeups[*index as usize].is_deferred = false)
    }

    pub fn handle_wal_synced(&mut self) {
        while let Some(index) = self.waiting_for_sync.pop() {
            if std::mem::take(&mut self.wakeups[index as usize].is_waiting_for_sync) {
                self.mark_pending(index);
            }
        }
    }

    pub fn fire_timers(&mut self, now_us: u64) {
        while let Some(&Reverse((timer_us, index))) = self.timers.peek().filter(|timer| timer.0.0 <= now_us) {
            self.timers.pop();
            let wakeup = &mut self.wakeups[index as usize];
            if wakeup.timer_us == timer_us {
                wakeup.timer_us = u64::MAX;
                // A frame that closed early has moved the deadline on, and the room has nothing to do yet.
                if wakeup.deadline_us > now_us {
                    self.arm_timer(index);
                } else if wakeup.is_background {
                    self.defer_wakeup(index);
                } else {
                    self.mark_pending(index);
                }
            }
        }
    }

    #[inline]
    fn arm_timer(&mut self, index: SlotIndex) {
        let wakeup = &mut self.wakeups[index as usize];
        if wakeup.deadline_us < wakeup.timer_us {
            wakeup.timer_us = wakeup.deadline_us;
            self.timers.push(Reverse((wakeup.timer_us, index)));
        }
    }

    /// Advances one room that is pending, or else one whose delivery is next, and returns its index. `delivered_count`
    /// accumulates the datagrams that this turn's deliveries have queued.
    #[inline]
    pub fn advance_next_room(&mut self, context: &mut Context, delivered_count: &mut usize) -> Option<SlotIndex> {
        let queued_count = context.client_datagrams.len();
        let has_queue_space = queued_count < MAX_QUEUED_CLIENT_DATAGRAM_COUNT
            || *delivered_count * MIN_DELIVERY_SHARE_DIVISOR < queued_count;
        let (index, may_deliver) = match self.pending.pop() {
            Some(index) => {
                self.prefetch_upcoming(self.pending.iter().rev());
                self.wakeups[index as usize].is_pending = false;
                (index, has_queue_space && self.waiting_for_delivery.is_empty())
            }
            None if has_queue_space => {
                let index = self.waiting_for_delivery.pop_front()?;
                self.prefetch_upcoming(self.waiting_for_delivery.iter());
                self.wakeups[index as usize].is_waiting_for_delivery = false;
                (index, true)
            }
            None => return None,
        };
        let (wakeup, now_us) = (&mut self.wakeups[index as usize], context.now_us);
        let Some(slot) = &mut self.slots[index as usize] else { return Some(index) };
        let _span = tracing::debug_span!("room", id = %slot.room_id).entered();
        context.delivery = if may_deliver { Delivery::Allowed } else { Delivery::Blocked };
        wakeup.deadline_us = slot.room.advance(now_us, &mut context.get_host(slot.room_id)).max(now_us + 1);
        wakeup.is_background = wakeup.is_background && !is_serving_clients(now_us, &slot.room);
        if may_deliver {
            *delivered_count += context.client_datagrams.len() - queued_count;
        }
        if slot.room.get_replica().is_waiting_for_sync() && !std::mem::replace(&mut wakeup.is_waiting_for_sync, true) {
            self.waiting_for_sync.push(index);
        }
        if context.delivery == Delivery::Deferred && !std::mem::replace(&mut wakeup.is_waiting_for_delivery, true) {
            self.waiting_for_delivery.push_back(index);
            context.counters.deferred_delivery_total += 1;
        }
        self.arm_timer(index);
        Some(index)
    }

    #[inline]
    fn prefetch_upcoming<'a>(&self, mut indices: impl Iterator<Item = &'a SlotIndex>) {
        let (second_index, fourth_index) = (indices.nth(1), indices.nth(1));
        fourth_index.into_iter().for_each(|index| self.prefetch_slot(*index));
        if let Some(room) = second_index.and_then(|index| self.get_room(*index)) {
            room.prefetch_state();
            room.prefetch_players();
        }
    }

    /// Returns whether rooms wait for the driver to send the queued client datagrams.
    pub fn has_deferred_deliveries(&self) -> bool {
        !self.waiting_for_delivery.is_empty()
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        if self.pending.is_empty() { self.timers.peek().map_or(u64::MAX, |timer| timer.0.0) } else { 0 }
    }
}
