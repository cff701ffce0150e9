//! The tombstones of one node. At a thousand ends a second there are millions, so nothing visits them all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use framelog_protocol::RoomId;
use framelog_replication::Tombstone;

pub(crate) struct TombstoneSlot {
    pub tombstone: Tombstone,
    pub wal_base_sequence: u64,
    /// It may be raised.
    pub expiry_us: u64,
    /// The local node's logical time when this boot made or restored the tombstone.
    pub logical_time: u64,
}

#[derive(Default)]
pub(crate) struct Tombstones {
    slots: BTreeMap<RoomId, TombstoneSlot>,
    /// Has each room of `slots` that has not expired, at its expiry or earlier.
    expiries: BinaryHeap<Reverse<(u64, RoomId)>>,
    /// The rooms of `slots` whose tombstones have expired, and stay because the deletion watermark cannot replace them.
    permanent_room_ids: BTreeSet<RoomId>,
    /// The rooms of `slots` whose tombstones know of former members.
    notifying_room_ids: BTreeSet<RoomId>,
    /// No tombstone expires before then.
    min_expiry_us: u64,
    /// Where the pass over `notifying_room_ids` continues.
    next_notifying_id: Option<RoomId>,
}

impl Tombstones {
    pub fn get(&self, room_id: &RoomId) -> Option<&TombstoneSlot> {
        self.slots.get(room_id)
    }

    pub fn get_unexpired(&self, room_id: &RoomId) -> Option<&TombstoneSlot> {
        self.slots.get(room_id).filter(|_| !self.permanent_room_ids.contains(room_id))
    }

    pub fn get_mut(&mut self, room_id: &RoomId) -> Option<&mut TombstoneSlot> {
        self.slots.get_mut(room_id)
    }

    pub fn contains_key(&self, room_id: &RoomId) -> bool {
        self.slots.contains_key(room_id)
    }

    pub fn keys(&self) -> impl Iterator<Item = &RoomId> {
        self.slots.keys()
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn insert(&mut self, room_id: RoomId, slot: TombstoneSlot) {
        self.expiries.push(Reverse((slot.expiry_us, room_id)));
        self.slots.insert(room_id, slot);
        self.index_former_members(room_id);
    }

    pub fn remove(&mut self, room_id: &RoomId) -> Option<TombstoneSlot> {
        self.notifying_room_ids.remove(room_id);
        self.permanent_room_ids.remove(room_id);
        self.slots.remove(room_id)
    }

    /// Call it after the tombstone has handled a message.
    pub fn index_former_members(&mut self, room_id: RoomId) {
        if self.get_unexpired(&room_id).is_some_and(|slot| slot.tombstone.has_former_members()) {
            self.notifying_room_ids.insert(room_id);
        }
    }

    /// Returns the next tombstone that knows of former members, or `None` at the end of a pass.
    pub fn poll_notifying_tombstone(&mut self) -> Option<(RoomId, &Tombstone)> {
        let first_id = self.next_notifying_id.take().unwrap_or(RoomId(0));
        let room_id = *self.notifying_room_ids.range(first_id..).next()?;
        self.next_notifying_id = Some(RoomId(room_id.0.wrapping_add(1)));
        Some((room_id, &self.slots[&room_id].tombstone))
    }

    pub fn postpone_all_expiries(&mut self, min_expiry_us: u64) {
        self.min_expiry_us = min_expiry_us;
    }

    /// Removes and returns a deletable tombstone that has expired by `now_us`.
    pub fn pop_expired(&mut self, now_us: u64) -> Option<(RoomId, TombstoneSlot)> {
        while let Some(&Reverse((due_us, room_id))) = self.expiries.peek()
            && due_us.max(self.min_expiry_us) <= now_us
        {
            self.expiries.pop();
            match self.slots.get(&room_id) {
                Some(slot) if slot.expiry_us > now_us => self.expiries.push(Reverse((slot.expiry_us, room_id))),
                Some(slot) if slot.tombstone.is_deletable() => return Some((room_id, self.remove(&room_id)?)),
                Some(_) => {
                    self.notifying_room_ids.remove(&room_id);
                    self.permanent_room_ids.insert(room_id);
                }
                None => {}
            }
        }
        None
    }
}
