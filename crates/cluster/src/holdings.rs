//! The rooms that the local node holds, live or archived: their load, and when each must be published again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use framelog_protocol::{MemberId, RoomId};

use crate::directory::{KeyBinding, PUBLICATION_LIFETIME_S};
use crate::message::Request;
use crate::placement::get_room_cost;
use crate::view::{Owners, Shard, View, hash_members};
use crate::{LocalRoom, NodeLoad};

/// How many rooms one call of [`Holdings::scan_owners`] checks.
const SCAN_BATCH_SIZE: usize = 32;
const RETRY_DELAY_US: u64 = 1_000_000;

struct LiveRoom {
    binding: KeyBinding,
    is_leader: bool,
}

enum HoldingState {
    Live(Box<LiveRoom>),
    /// The binding is kept while the node still has the replica.
    Ended {
        expiry_us: u64,
        binding: Option<Box<KeyBinding>>,
    },
}

struct Holding {
    state: HoldingState,
    /// The hash of the owners to which the room was last published.
    owners_hash: u64,
    /// The time of the next publication or of the expiry; the key in [`Holdings::schedule`].
    due_us: u64,
}

pub(crate) enum DueWork {
    Publish(RoomId),
    Expire(RoomId),
}

#[derive(Default)]
pub(crate) struct Holdings {
    rooms: BTreeMap<RoomId, Holding>,
    schedule: BTreeSet<(u64, RoomId)>,
    /// Only the counts and costs are set.
    pub load: NodeLoad,
    view_fingerprint: u64,
    /// The last room checked since the view changed, and how many remain.
    scan_cursor: Option<RoomId>,
    unscanned_count: usize,
    /// When the last publication that failed is repeated.
    last_retry_us: u64,
    pending_publication_count: usize,
}

impl Holdings {
    pub fn get_binding(&self, room_id: RoomId) -> Option<&KeyBinding> {
        match &self.rooms.get(&room_id)?.state {
            HoldingState::Live(room) => Some(&room.binding),
            HoldingState::Ended { binding, .. } => binding.as_deref(),
        }
    }

    pub fn has_ended(&self, room_id: RoomId) -> bool {
        self.rooms.get(&room_id).is_some_and(|holding| matches!(holding.state, HoldingState::Ended { .. }))
    }

    pub fn get_expiry_us(&self, room_id: RoomId) -> Option<u64> {
        match self.rooms.get(&room_id)?.state {
            HoldingState::Live(_) => None,
            HoldingState::Ended { expiry_us, .. } => Some(expiry_us),
        }
    }

    /// Records the state of a live replica. Returns whether it is new.
    pub fn update_live_room(&mut self, room_id: RoomId, room: &LocalRoom, local_id: MemberId) -> bool {
        let is_leader = room.leader == Some(local_id);
        match self.rooms.get_mut(&room_id).map(|holding| &mut holding.state) {
            Some(HoldingState::Live(live_room)) => {
                adjust_load(&mut self.load, live_room, -1);
                live_room.is_leader = is_leader;
                adjust_load(&mut self.load, live_room, 1);
                false
            }
            Some(HoldingState::Ended { .. }) => false,
            None => {
                let live_room = LiveRoom { binding: KeyBinding::new(room_id, room), is_leader };
                adjust_load(&mut self.load, &live_room, 1);
                self.insert_room(room_id, HoldingState::Live(Box::new(live_room)));
                true
            }
        }
    }

    /// Notes whether the node has a replica of an ended room. Returns whether that gives it a binding to publish.
    pub fn update_ended_room(&mut self, room_id: RoomId, room: Option<&LocalRoom>) -> bool {
        let Some(HoldingState::Ended { binding, .. }) = self.rooms.get_mut(&room_id).map(|holding| &mut holding.state)
        else {
            return false;
        };
        let is_new = room.is_some() && binding.is_none();
        *binding = room.map(|room| binding.take().unwrap_or_else(|| Box::new(KeyBinding::new(room_id, room))));
        is_new
    }

    pub fn insert_ended_room(&mut self, room_id: RoomId, expiry_us: u64, binding: Option<KeyBinding>) {
        self.remove_room(room_id);
        self.insert_room(room_id, HoldingState::Ended { expiry_us, binding: binding.map(Box::new) });
    }

    fn insert_room(&mut self, room_id: RoomId, state: HoldingState) {
        self.rooms.insert(room_id, Holding { state, owners_hash: 0, due_us: 0 });
        self.schedule.insert((0, room_id));
    }

    pub fn remove_room(&mut self, room_id: RoomId) {
        if let Some(holding) = self.rooms.remove(&room_id) {
            self.schedule.remove(&(holding.due_us, room_id));
            if let HoldingState::Live(live_room) = holding.state {
                adjust_load(&mut self.load, &live_room, -1);
            }
        }
    }

    fn reschedule_room(&mut self, room_id: RoomId, due_us: u64) {
        if let Some(holding) = self.rooms.get_mut(&room_id) {
            self.schedule.remove(&(holding.due_us, room_id));
            holding.due_us = due_us;
            self.schedule.insert((due_us, room_id));
        }
    }

    pub fn finish_publication(&mut self, now_us: u64, room_id: RoomId, is_acknowledged: bool) {
        self.pending_publication_count -= 1;
        if !is_acknowledged {
            self.last_retry_us = now_us + RETRY_DELAY_US;
            self.reschedule_room(room_id, self.last_retry_us);
        }
    }

    /// Returns whether the owners in `view` have acknowledged every room.
    pub fn is_published(&self, now_us: u64, view: &View) -> bool {
        self.view_fingerprint == view.fingerprint
            && self.pending_publication_count == 0
            && now_us >= self.last_retry_us
            && !self.has_backlog(now_us)
    }

    /// Returns the owners and the request that tell the directory the room's state, and schedules the next publication.
    pub fn prepare_publication(&mut self, now_us: u64, view: &View, room_id: RoomId) -> (Owners, Request) {
        self.pending_publication_count += 1;
        let owners = view.get_owners(Shard::from_room_id(room_id));
        let Some(holding) = self.rooms.get_mut(&room_id) else {
            return (owners, Request::Publish { room_id, lifetime_s: 0, binding: None });
        };
        holding.owners_hash = hash_members(&owners);
        let (lifetime_s, binding, due_us) = match &holding.state {
            HoldingState::Live(room) => (
                PUBLICATION_LIFETIME_S,
                Some(room.binding.clone()),
                now_us + u64::from(PUBLICATION_LIFETIME_S) * 500_000,
            ),
            HoldingState::Ended { expiry_us, binding } => {
                (expiry_us.saturating_sub(now_us).div_ceil(1_000_000) as u32, binding.as_deref().cloned(), *expiry_us)
            }
        };
        self.reschedule_room(room_id, due_us);
        (owners, Request::Publish { room_id, lifetime_s, binding })
    }

    pub fn get_due_work(&self, now_us: u64) -> Option<DueWork> {
        let &(_, room_id) = self.schedule.first().filter(|(due_us, _)| *due_us <= now_us)?;
        Some(match self.rooms[&room_id].state {
            HoldingState::Ended { expiry_us, .. } if expiry_us <= now_us => DueWork::Expire(room_id),
            _ => DueWork::Publish(room_id),
        })
    }

    pub fn has_backlog(&self, now_us: u64) -> bool {
        self.unscanned_count > 0 || self.get_due_work(now_us).is_some()
    }

    /// After a membership change, checks a few rooms per call and schedules those whose owners differ.
    pub fn scan_owners(&mut self, now_us: u64, view: &View) {
        if std::mem::replace(&mut self.view_fingerprint, view.fingerprint) != view.fingerprint {
            // Rooms added during the scan take up steps, hence the margin.
            self.unscanned_count = self.rooms.len() + self.rooms.len() / 8 + 1;
        }
        for _ in 0..self.unscanned_count.min(SCAN_BATCH_SIZE) {
            self.unscanned_count -= 1;
            let start = self.scan_cursor.map_or(Bound::Unbounded, Bound::Excluded);
            let next = self.rooms.range((start, Bound::Unbounded)).next().or_else(|| self.rooms.first_key_value());
            let Some((&room_id, holding)) = next else { continue };
            self.scan_cursor = Some(room_id);
            if holding.owners_hash != hash_members(&view.get_owners(Shard::from_room_id(room_id))) {
                self.reschedule_room(room_id, now_us.min(holding.due_us));
            }
        }
    }
}

fn adjust_load(load: &mut NodeLoad, room: &LiveRoom, sign: i32) {
    let (room_count, cost) = match room.is_leader {
        true => (&mut load.led_room_count, &mut load.led_cost),
        false => (&mut load.followed_room_count, &mut load.followed_cost),
    };
    *room_count = room_count.saturating_add_signed(sign);
    *cost = cost.saturating_add_signed(sign * get_room_cost(&room.binding.creation.settings) as i32);
}
