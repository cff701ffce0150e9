//! Asks the registry whether the room of a replica without a leader still exists, or is lost.

use std::collections::{BTreeMap, BTreeSet};

use framelog_metadata::{Request, RequestResult, Response, RoomStatus};
use framelog_protocol::RoomId;

use super::Requester;
use crate::message::Context;

/// The time between two requests for one room, and the deadline of each.
const CHECK_INTERVAL_US: u64 = 10_000_000;

#[derive(Default)]
pub(crate) struct ClosedRooms {
    next_checks_us: BTreeMap<RoomId, u64>,
    unsent_room_ids: Vec<RoomId>,
    closed_room_ids: Vec<RoomId>,
    lost_room_ids: BTreeSet<RoomId>,
}

impl ClosedRooms {
    /// Does nothing if the room was checked recently.
    pub fn check_room(&mut self, now_us: u64, room_id: RoomId) {
        self.next_checks_us.entry(room_id).or_insert_with(|| {
            self.unsent_room_ids.push(room_id);
            now_us + CHECK_INTERVAL_US
        });
    }

    pub fn send_requests(&mut self, context: &mut Context) {
        self.next_checks_us.retain(|_, check_us| context.now_us < *check_us);
        for room_id in self.unsent_room_ids.drain(..) {
            let deadline_us = Some(context.now_us + CHECK_INTERVAL_US);
            context.submit_registry_request(Requester::ClosedRoom(room_id), Request::GetRoom { room_id }, deadline_us);
        }
    }

    pub(super) fn handle_result(&mut self, room_id: RoomId, result: RequestResult) {
        self.closed_room_ids.extend((result == Ok(Response::Room(RoomStatus::Closed))).then_some(room_id));
        match result {
            Ok(Response::Room(RoomStatus::Lost)) => _ = self.lost_room_ids.insert(room_id),
            Ok(_) => self.forget_room(room_id),
            Err(_) => {}
        }
    }

    /// Returns whether the latest answer for the room was that it is lost.
    pub fn is_listed_as_lost(&self, room_id: RoomId) -> bool {
        self.lost_room_ids.contains(&room_id)
    }

    pub fn forget_room(&mut self, room_id: RoomId) {
        self.lost_room_ids.remove(&room_id);
    }

    pub fn poll_closed_room(&mut self) -> Option<RoomId> {
        self.closed_room_ids.pop()
    }
}
