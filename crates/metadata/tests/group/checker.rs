//! Concurrent clients, and a check of their record.
//!
//! A room only goes from unregistered to live to ended, and nothing expires within a run. For such a state the record is
//! linearizable if each read shows at least what any answer had shown before the read began, and at most what was requested.

use std::collections::{BTreeMap, BTreeSet};

use framelog_metadata::{
    AdoptedRoom, FeedCursor, FeedPage, LineageId, Request, Response, RoomFilter, RoomPage, RoomStatus,
};
use framelog_protocol::RoomId;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::backend::{RETENTION, build_key, build_room};
use crate::harness::{Harness, Ticket};

#[derive(Default)]
struct Room {
    key_index: u64,
    /// When an answer first showed the room registered, and ended.
    registered_us: Option<u64>,
    ended_us: Option<u64>,
    is_end_requested: bool,
}

struct Call {
    started_us: u64,
    request: Request,
    key_index: u64,
}

#[derive(Default)]
pub struct Checker {
    /// Commits may be lost, and the rooms on the servers must make up for them.
    pub allows_sweeps: bool,
    /// Half of the creations use any earlier key.
    pub repeats_old_keys: bool,
    /// The number of answers that were checked.
    pub answer_count: u64,
    calls: BTreeMap<Ticket, Call>,
    rooms: BTreeMap<RoomId, Room>,
    registered_room_ids: Vec<RoomId>,
    winners: BTreeMap<u64, RoomId>,
    key_count: u64,
    cursors: Vec<FeedCursor>,
    /// The room at each sequence of each lineage's feed.
    feeds: BTreeMap<LineageId, BTreeMap<u64, RoomId>>,
}

fn is_before(time_us: Option<u64>, started_us: u64) -> bool {
    time_us.is_some_and(|time_us| time_us < started_us)
}

impl Checker {
    fn start_call(&mut self, harness: &mut Harness, index: usize, request: Request, key_index: u64) {
        let ticket = harness.submit_request(index, request.clone());
        self.calls.insert(ticket, Call { started_us: harness.now_us, request, key_index });
    }

    pub fn start_random_call(&mut self, harness: &mut Harness) {
        let Some(&index) = harness.list_running().choose(&mut harness.random) else { return };
        let recent_room_ids = &self.registered_room_ids[self.registered_room_ids.len().saturating_sub(8)..];
        let room_id = recent_room_ids.choose(&mut harness.random).copied().unwrap_or(RoomId(1));
        self.key_count += u64::from(harness.random.random_bool(0.2));
        let key_span = if self.repeats_old_keys && harness.random.random() { self.key_count + 1 } else { 4 };
        let key_index = self.key_count.saturating_sub(harness.random.random_range(0..key_span));
        let request = match harness.random.random_range(0..20) {
            0..8 => Request::BeginCreation { key_hash: Some(build_key(key_index).key_hash) },
            8..11 if self.rooms.contains_key(&room_id) => {
                self.rooms.get_mut(&room_id).unwrap().is_end_requested = true;
                harness.store_room(AdoptedRoom {
                    retention: Some(RETENTION),
                    ..build_room(room_id, self.rooms[&room_id].key_index)
                });
                Request::EndRoom { room_id, retention: RETENTION }
            }
            11..13 => Request::ReadFeed { cursor: self.cursors.last().copied(), limit: 5 },
            13 => Request::ListRooms {
                previous_room_id: Some(RoomId(harness.random.random())),
                filter: RoomFilter::All,
                limit: 200,
            },
            _ => Request::GetRoom { room_id },
        };
        self.start_call(harness, index, request, key_index);
    }

    fn record_status(&mut self, answered_us: u64, started_us: u64, room_id: RoomId, has_ended: bool) {
        let room = self.rooms.get_mut(&room_id).unwrap_or_else(|| panic!("room {room_id} was never created"));
        assert!(room.is_end_requested || !has_ended, "room {room_id} has ended by itself");
        // A sweep may adopt a room before its end.
        assert!(
            has_ended || !is_before(room.ended_us, started_us) || self.allows_sweeps,
            "room {room_id} is live again"
        );
        room.ended_us = room.ended_us.or(has_ended.then_some(answered_us));
        if !self.allows_sweeps {
            let key_index = room.key_index;
            self.record_winner(answered_us, key_index, room_id);
        }
    }

    fn record_winner(&mut self, answered_us: u64, key_index: u64, room_id: RoomId) {
        assert_eq!(*self.winners.entry(key_index).or_insert(room_id), room_id, "key {key_index} has two rooms");
        let room = self.rooms.get_mut(&room_id).unwrap_or_else(|| panic!("room {room_id} was never created"));
        assert_eq!(room.key_index, key_index);
        if room.registered_us.is_none() {
            room.registered_us = Some(answered_us);
            self.registered_room_ids.push(room_id);
        }
    }

    fn check_listing(&mut self, answered_us: u64, started_us: u64, previous_room_id: RoomId, page: RoomPage) {
        let listed_room_ids = BTreeSet::from_iter(page.rooms.iter().map(|(room_id, _)| *room_id));
        for (room_id, room) in
            self.rooms.range(RoomId(previous_room_id.0 + 1)..=page.last_room_id.unwrap_or(RoomId(u64::MAX)))
        {
            let is_due = is_before(room.registered_us, started_us) && page.is_complete;
            assert!(!is_due || listed_room_ids.contains(room_id), "the listing lacks room {room_id}");
        }
        page.rooms
            .into_iter()
            .for_each(|(room_id, has_ended)| self.record_status(answered_us, started_us, room_id, has_ended));
    }

    fn check_feed(&mut self, answered_us: u64, started_us: u64, cursor: Option<FeedCursor>, page: FeedPage) {
        let has_new_lineage = cursor.is_some_and(|cursor| cursor.lineage_id != page.cursor.lineage_id);
        assert_eq!((page.has_gap, page.lost_rooms.len()), (has_new_lineage, 0));
        let feed = self.feeds.entry(page.cursor.lineage_id).or_default();
        for (sequence, room_id) in (page.cursor.next_sequence - page.ended_rooms.len() as u64..).zip(&page.ended_rooms)
        {
            assert_eq!(
                feed.entry(sequence).or_insert(*room_id),
                room_id,
                "two rooms at sequence {sequence} of the feed"
            );
        }
        if !self.allows_sweeps {
            assert!(page.is_complete && !has_new_lineage, "commits were lost within the fault model");
            let due_count = self.rooms.values().filter(|room| is_before(room.ended_us, started_us)).count() as u64;
            assert!(page.has_more || page.cursor.next_sequence >= due_count, "the feed lacks an ended room");
        }
        page.ended_rooms.iter().for_each(|room_id| self.record_status(answered_us, started_us, *room_id, true));
        self.cursors.push(page.cursor);
    }

    pub fn check_answers(&mut self, harness: &mut Harness) {
        let mut results = Vec::from_iter(std::mem::take(&mut harness.results));
        results.sort_by_key(|(_, (answered_us, _))| *answered_us);
        for (ticket, (answered_us, result)) in results {
            let (Some(Call { started_us, request, key_index }), Ok(response)) = (self.calls.remove(&ticket), result)
            else {
                continue;
            };
            self.answer_count += 1;
            let mut winner = None;
            match (request, response) {
                (Request::BeginCreation { .. }, Response::NewRoomId(room_id)) => {
                    assert!(
                        self.rooms.insert(room_id, Room { key_index, ..Room::default() }).is_none(),
                        "two rooms got id {room_id}"
                    );
                    harness.store_room(AdoptedRoom { has_players: false, ..build_room(room_id, key_index) });
                    if harness.servers[ticket.0].process.is_some() {
                        self.start_call(
                            harness,
                            ticket.0,
                            Request::RegisterRoom { room_id, key: Some(build_key(key_index)) },
                            key_index,
                        );
                    }
                }
                (Request::RegisterRoom { room_id, .. }, Response::Registered) => winner = Some(room_id),
                (Request::RegisterRoom { .. }, Response::RoomIdClosed) => {}
                (Request::BeginCreation { .. } | Request::RegisterRoom { .. }, Response::Bound(binding)) => {
                    assert_eq!(binding.request_digest, build_key(key_index).request_digest);
                    winner = Some(binding.room_id);
                }
                (Request::EndRoom { room_id, .. }, Response::Done) => {
                    self.record_status(answered_us, started_us, room_id, true)
                }
                (Request::GetRoom { room_id }, Response::Room(RoomStatus::Unregistered | RoomStatus::Closed)) => {
                    let registered_us = self.rooms.get(&room_id).and_then(|room| room.registered_us);
                    assert!(!is_before(registered_us, started_us), "room {room_id} is denied");
                }
                (
                    Request::GetRoom { room_id },
                    Response::Room(status @ (RoomStatus::Live | RoomStatus::Ended { .. })),
                ) => {
                    self.record_status(answered_us, started_us, room_id, status != RoomStatus::Live);
                }
                (Request::ListRooms { previous_room_id, .. }, Response::Rooms(page)) => {
                    self.check_listing(answered_us, started_us, previous_room_id.unwrap(), page);
                }
                (Request::ReadFeed { cursor, .. }, Response::Feed(page)) => {
                    self.check_feed(answered_us, started_us, cursor, page)
                }
                (request, response) => panic!("{request:?} was answered with {response:?}"),
            }
            if let Some(room_id) = winner {
                self.record_winner(answered_us, key_index, room_id);
                let retention = self.rooms[&room_id].is_end_requested.then_some(RETENTION);
                harness.store_room(AdoptedRoom { retention, ..build_room(room_id, key_index) });
            }
        }
    }

    /// Reads every key and the whole feed from a group that has recovered.
    pub fn check_final_state(&self, harness: &mut Harness, index: usize) {
        for (key_index, room_id) in &self.winners {
            assert_eq!(harness.create_room(index, *key_index), Ok(*room_id), "key {key_index}");
        }
        let page = harness.read_feed(index, None);
        assert!(page.is_complete && !page.has_more);
        assert_eq!(BTreeSet::from_iter(&page.ended_rooms).len(), page.ended_rooms.len(), "a room is in the feed twice");
        for (room_id, _) in self.rooms.iter().filter(|(_, room)| room.ended_us.is_some()) {
            assert!(page.ended_rooms.contains(room_id), "the feed lacks room {room_id}");
        }
    }
}
