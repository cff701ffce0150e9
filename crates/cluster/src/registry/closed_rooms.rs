//! Asks the registry whether the room of a replica without a leader still exists, or is lost.

use std::collections::BTreeMap;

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
    /// The latest answer for each room that is live or lost.
    statuses: BTreeMap<RoomId, RoomStatus>,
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
            context.submit_registry_request(
                Requester::ClosedRoom(room_id),
                Request::GetRooms { room_ids: vec![room_id] },
                deadline_us,
            );
        }
    }

    pub(super) fn handle_result(&mut self, room_id: RoomId, result: RequestResult) {
        let Ok(Response::RoomStatuses(statuses)) = result else { return };
        let Some(&(status, _)) = statuses.first() else { return };
        self.closed_room_ids.extend((status == RoomStatus::Closed).then_some(room_id));
        match status {
            RoomStatus::Live | RoomStatus::Lost => _ = self.statuses.insert(room_id, status),
            _ => self.forget_room(room_id),
        }
    }

    /// Returns whether the latest answer for the room was that it is lost.
    pub fn is_listed_as_lost(&self, room_id: RoomId) -> bool {
        self.statuses.get(&room_id) == Some(&RoomStatus::Lost)
    }

    /// Returns whether the latest answer for the room was that it is live or lost.
    pub fn is_listed_without_end(&self, room_id: RoomId) -> bool {
        self.statuses.contains_key(&room_id)
    }

    pub fn forget_room(&mut self, room_id: RoomId) {
        self.statuses.remove(&room_id);
    }

    pub fn poll_closed_room(&mut self) -> Option<RoomId> {
        self.closed_room_ids.pop()
    }
}
