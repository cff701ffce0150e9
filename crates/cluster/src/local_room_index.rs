//! The rooms that the local node holds, live or archived: their load, and when each must be published again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use framelog_protocol::{MemberId, RoomId};

use crate::directory::PUBLICATION_LIFETIME_S;
use crate::load::get_room_cost;
use crate::owner_scan::OwnerScan;
use crate::publisher::RecordId;
use crate::{LocalRoom, NodeLoad};

const RENEWAL_INTERVAL_US: u64 = PUBLICATION_LIFETIME_S as u64 * 500_000;

/// The default is that of a room that has not been published.
#[derive(Default)]
struct PublicationState {
    /// The hash of the owners to which the room was last published.
    owners_hash: u64,
    /// The time of the next publication or of the expiry; the key in [`LocalRoomIndex::schedule`].
    due_us: u64,
}

struct LiveRoom {
    cost: u32,
    is_leader: bool,
    publication: PublicationState,
}

struct EndedRoom {
    expiry_us: u64,
    publication: PublicationState,
}

pub(crate) enum DueWork {
    Publish(RoomId),
    Expire(RoomId),
}

#[derive(Default)]
pub(crate) struct LocalRoomIndex {
    live_rooms: BTreeMap<RoomId, LiveRoom>,
    ended_rooms: BTreeMap<RoomId, EndedRoom>,
    schedule: BTreeSet<(u64, RoomId)>,
    /// Only the counts and costs are set.
    pub load: NodeLoad,
    live_scan: OwnerScan<RoomId>,
    ended_scan: OwnerScan<RoomId>,
}

impl LocalRoomIndex {
    pub fn contains_room(&self, room_id: RoomId) -> bool {
        self.live_rooms.contains_key(&room_id) || self.has_ended(room_id)
    }

    pub fn has_ended(&self, room_id: RoomId) -> bool {
        self.ended_rooms.contains_key(&room_id)
    }

    fn get_expiry_us(&self, room_id: RoomId) -> Option<u64> {
        Some(self.ended_rooms.get(&room_id)?.expiry_us)
    }

    /// Records the state of a live replica. Returns whether it is new.
    pub fn update_live_room(&mut self, room_id: RoomId, room: &LocalRoom, local_id: MemberId) -> bool {
        let is_leader = room.leader == Some(local_id);
        let is_new = !self.contains_room(room_id);
        if is_new {
            let (cost, publication) = (get_room_cost(room.history.get_settings()), PublicationState::default());
            let live_room = LiveRoom { cost, is_leader, publication };
            adjust_load(&mut self.load, &live_room, 1);
            self.live_rooms.insert(room_id, live_room);
            self.schedule.insert((0, room_id));
        } else if let Some(live_room) = self.live_rooms.get_mut(&room_id) {
            adjust_load(&mut self.load, live_room, -1);
            live_room.is_leader = is_leader;
            adjust_load(&mut self.load, live_room, 1);
        }
        is_new
    }

    pub fn iter_ended_rooms(&self, range: impl RangeBounds<RoomId>) -> impl Iterator<Item = RoomId> {
        self.ended_rooms.range(range).map(|(room_id, _)| *room_id)
    }

    pub fn insert_ended_room(&mut self, room_id: RoomId, expiry_us: u64) {
        self.remove_room(room_id);
        let room = EndedRoom { expiry_us, publication: PublicationState::default() };
        self.ended_rooms.insert(room_id, room);
        self.schedule.insert((0, room_id));
    }

    pub fn remove_room(&mut self, room_id: RoomId) {
        if let Some(room) = self.live_rooms.remove(&room_id) {
            self.schedule.remove(&(room.publication.due_us, room_id));
            adjust_load(&mut self.load, &room, -1);
        } else if let Some(room) = self.ended_rooms.remove(&room_id) {
            self.schedule.remove(&(room.publication.due_us, room_id));
        }
    }

    /// Notes that the room, or its withdrawal, is being published, and schedules its renewal or expiry.
    pub fn mark_published(&mut self, now_us: u64, room_id: RoomId, owners_hash: u64) -> RecordId {
        let (publication, due_us, record_id) =
            match (self.live_rooms.get_mut(&room_id), self.ended_rooms.get_mut(&room_id)) {
                (Some(room), _) => (&mut room.publication, now_us + RENEWAL_INTERVAL_US, RecordId::LiveRoom(room_id)),
                (_, Some(room)) => (&mut room.publication, room.expiry_us, RecordId::EndedRoom(room_id)),
                (None, None) => return RecordId::EndedRoom(room_id),
            };
        self.schedule.remove(&(publication.due_us, room_id));
        self.schedule.insert((due_us, room_id));
        *publication = PublicationState { owners_hash, due_us };
        record_id
    }

    pub fn get_publication_lifetime_s(&self, now_us: u64, room_id: RoomId) -> u32 {
        match self.get_expiry_us(room_id) {
            Some(expiry_us) => {
                let lifetime_s = expiry_us.saturating_sub(now_us).div_ceil(1_000_000).min(u32::MAX.into()) as u32;
                // The owners recognize a live room by its lifetime.
                lifetime_s + u32::from(lifetime_s == PUBLICATION_LIFETIME_S)
            }
            None if self.live_rooms.contains_key(&room_id) => PUBLICATION_LIFETIME_S,
            None => 0,
        }
    }

    pub fn get_due_work(&self, now_us: u64) -> Option<DueWork> {
        let &(_, room_id) = self.schedule.first().filter(|(due_us, _)| *due_us <= now_us)?;
        Some(match self.get_expiry_us(room_id) {
            Some(expiry_us) if expiry_us <= now_us => DueWork::Expire(room_id),
            _ => DueWork::Publish(room_id),
        })
    }

    /// Returns whether a room may not have been enqueued for its current owners.
    pub fn has_unqueued_rooms(&self) -> bool {
        self.live_scan.is_active() || self.ended_scan.is_active() || self.get_due_work(0).is_some()
    }

    pub fn restart_owner_scans(&mut self) {
        self.live_scan.restart();
        self.ended_scan.restart();
    }

    /// Returns the next live room to check, with the hash of the owners to which it was published.
    pub fn poll_scanned_live_room(&mut self) -> Option<(RecordId, u64)> {
        let room_id = self.live_scan.poll_key(&self.live_rooms)?;
        Some((RecordId::LiveRoom(room_id), self.live_rooms[&room_id].publication.owners_hash))
    }

    pub fn poll_scanned_ended_room(&mut self) -> Option<(RecordId, u64)> {
        let room_id = self.ended_scan.poll_key(&self.ended_rooms)?;
        Some((RecordId::EndedRoom(room_id), self.ended_rooms[&room_id].publication.owners_hash))
    }
}

fn adjust_load(load: &mut NodeLoad, room: &LiveRoom, sign: i32) {
    let (room_count, cost) = match room.is_leader {
        true => (&mut load.led_room_count, &mut load.led_cost),
        false => (&mut load.followed_room_count, &mut load.followed_cost),
    };
    *room_count = room_count.saturating_add_signed(sign);
    *cost = cost.saturating_add_signed(sign * room.cost as i32);
}
