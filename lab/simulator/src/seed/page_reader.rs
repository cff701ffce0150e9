//! The part of a game's backend that reads the result feed and lists rooms, and checks that neither omits a room.

use std::collections::BTreeSet;

use framelog_cluster::{ApiRequest, FeedCursor, ResultPage, RoomPage, RoomPhase};
use framelog_protocol::{MemberId, NodeId, RoomId, ServerId};
use framelog_scenario::RandomStream;

use super::random::DrawExt;
use crate::server::Server;
use crate::simulation::Simulation;

const MEAN_REQUEST_GAP_US: f64 = 400_000.0;
const MEAN_OUTAGE_US: f64 = 8_000_000.0;
const OUTAGE_PROBABILITY: f64 = 0.03;
/// That the backend crashes before it has stored a page.
const PAGE_LOSS_PROBABILITY: f64 = 0.1;
const PAGE_LIMITS: [usize; 4] = [1, 3, 20, 1000];
const AUDIT_TIMEOUT_US: u64 = 60_000_000;
const AUDIT_INTERVAL_US: u64 = 50_000;

#[derive(Debug)]
pub(super) struct PageReader {
    random: RandomStream,
    next_request_us: u64,
    cursor: Option<FeedCursor>,
    reported_rooms: BTreeSet<RoomId>,
    /// The unreported results that each node had at the previous page of the feed.
    unreported_copies: BTreeSet<(MemberId, RoomId)>,
    /// The position and the filter of the current listing.
    previous_room_id: Option<RoomId>,
    phase: Option<RoomPhase>,
    /// The rooms that passed the filter when the listing began.
    expected_rooms: BTreeSet<RoomId>,
}

impl PageReader {
    pub fn new(random: RandomStream) -> Self {
        Self {
            random,
            next_request_us: 0,
            cursor: None,
            reported_rooms: BTreeSet::new(),
            unreported_copies: BTreeSet::new(),
            previous_room_id: None,
            phase: None,
            expected_rooms: BTreeSet::new(),
        }
    }

    pub fn is_request_due(&self, now_us: u64) -> bool {
        now_us >= self.next_request_us
    }

    /// `known_rooms` has each room whose tokens were handed out, and whether its result has been served.
    pub fn build_request(&mut self, now_us: u64, known_rooms: &[(RoomId, bool)]) -> ApiRequest {
        let mean_gap_us = if self.random.draw_bool(OUTAGE_PROBABILITY) { MEAN_OUTAGE_US } else { MEAN_REQUEST_GAP_US };
        self.next_request_us = now_us + self.random.draw_exponential(mean_gap_us) as u64;
        let limit = self.random.choose(&PAGE_LIMITS);
        if self.random.draw_bool(0.6) {
            return ApiRequest::ReadResults { cursor: self.cursor.clone(), limit };
        }
        if self.previous_room_id.is_none() {
            self.phase = self.random.draw_bool(0.3).then_some(RoomPhase::Ended);
            let rooms = known_rooms.iter().filter(|(_, has_result)| *has_result || self.phase.is_none());
            self.expected_rooms = rooms.map(|(room_id, _)| *room_id).collect();
        }
        ApiRequest::ListRooms { previous_room_id: self.previous_room_id, phase: self.phase, limit }
    }

    /// Returns the coverage name of a valid page.
    pub fn check_result_page(
        &mut self,
        page: ResultPage,
        room_ids: impl Iterator<Item = RoomId>,
        servers: &mut [Server],
    ) -> Result<&'static str, String> {
        if page.has_gap {
            return Err("the result feed reports a gap, although no retention has ended".into());
        }
        if self.random.draw_bool(PAGE_LOSS_PROBABILITY) {
            return Ok("api.lost_result_pages");
        }
        self.reported_rooms.extend(page.rooms.iter().map(|room| room.room_id));
        self.cursor = Some(page.cursor);
        let earlier_copies = std::mem::take(&mut self.unreported_copies);
        for room_id in room_ids.filter(|room_id| !self.reported_rooms.contains(room_id)) {
            self.unreported_copies.extend(iter_result_holders(servers, room_id).map(|holder_id| (holder_id, room_id)));
        }
        match earlier_copies.intersection(&self.unreported_copies).next() {
            _ if !page.is_complete => Ok("api.incomplete_result_pages"),
            Some((holder_id, room_id)) => {
                Err(format!("the result feed is complete without room {room_id}, which {} has", holder_id.node_id))
            }
            None => Ok("api.complete_result_pages"),
        }
    }

    /// Returns the coverage name of a valid page. An incomplete one is HTTP 503, and is requested again.
    pub fn check_room_page(&mut self, page: RoomPage, erased_rooms: &BTreeSet<RoomId>) -> Result<&'static str, String> {
        if !page.is_complete {
            return Ok("api.incomplete_room_pages");
        }
        for (room_id, _) in page.rooms {
            if self.previous_room_id.replace(room_id) >= Some(room_id) {
                return Err(format!("a listing has room {room_id} twice or out of order"));
            }
            self.expected_rooms.remove(&room_id);
        }
        self.previous_room_id = page.last_room_id;
        match self.expected_rooms.difference(erased_rooms).next() {
            Some(room_id) if page.last_room_id.is_none_or(|last_room_id| *room_id <= last_room_id) => {
                Err(format!("a listing omits room {room_id}"))
            }
            _ => Ok("api.complete_room_pages"),
        }
    }
}

fn iter_result_holders(servers: &mut [Server], room_id: RoomId) -> impl Iterator<Item = MemberId> {
    servers.iter_mut().zip(0..).flat_map(move |(server, server_index)| {
        server.threads.iter_mut().zip(0..).filter_map(move |(thread, thread_index)| {
            let cluster = thread.node.get_cluster();
            let member = cluster.get_member(NodeId { server_id: ServerId(server_index), thread_index })?;
            cluster.has_result(room_id).then_some(member.id)
        })
    })
}

impl Simulation {
    /// Requires that the result feed reports every ended room.
    pub(super) fn audit_result_feed(&mut self) -> Result<(), String> {
        let Some(backend) = &self.backend else { return Ok(()) };
        let (room_ids, start_us) = (backend.get_ended_rooms(self.get_invariants()), self.now_us);
        while let Some(reader) = self.backend.as_mut().map(|backend| &mut backend.page_reader)
            && let Some(&room_id) = room_ids.iter().find(|room_id| !reader.reported_rooms.contains(room_id))
        {
            reader.next_request_us = 0;
            if self.now_us > start_us + AUDIT_TIMEOUT_US {
                return Err(format!("the result feed never reports room {room_id}{}", self.describe_room(room_id)));
            }
            self.run_checked(self.now_us + AUDIT_INTERVAL_US)?;
        }
        Ok(())
    }
}
