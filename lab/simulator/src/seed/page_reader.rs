//! The part of a game's backend that reads the result feed and lists rooms, and checks that neither omits a room.

use std::collections::BTreeSet;

use framelog_cluster::{ApiRequest, FeedCursor, ResultPage, RoomPage, RoomPhase};
use framelog_metadata::LineageId;
use framelog_protocol::RoomId;
use framelog_scenario::{RandomStream, RestartDisk, ServerAction};

use super::random::DrawExt;
use crate::simulation::Simulation;

const MEAN_REQUEST_GAP_US: f64 = 400_000.0;
const MEAN_OUTAGE_US: f64 = 8_000_000.0;
const OUTAGE_PROBABILITY: f64 = 0.03;
/// That the backend crashes before it has stored a page.
const PAGE_LOSS_PROBABILITY: f64 = 0.1;
/// That a page is for a second reader, which starts at the oldest result.
const NEW_READER_PROBABILITY: f64 = 0.2;
const PAGE_LIMITS: [usize; 4] = [1, 3, 20, 1000];
const AUDIT_TIMEOUT_US: u64 = 60_000_000;
const AUDIT_INTERVAL_US: u64 = 50_000;

#[derive(Debug)]
pub(super) struct PageReader {
    random: RandomStream,
    next_request_us: u64,
    cursor: Option<FeedCursor>,
    reported_rooms: BTreeSet<RoomId>,
    is_new_reader: bool,
    /// The rooms that any page has shown to be in the feed. Every later complete page must cover them.
    seen_rooms: BTreeSet<RoomId>,
    /// That of the latest page.
    lineage_id: Option<LineageId>,
    /// More disks of a room have been wiped than the fault model allows.
    pub may_lose_rooms: bool,
    /// A server that has died while another had not regained its vote. The registry may need its return.
    pub awaited_server: Option<usize>,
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
            is_new_reader: false,
            seen_rooms: BTreeSet::new(),
            lineage_id: None,
            may_lose_rooms: false,
            awaited_server: None,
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
            self.is_new_reader = self.random.draw_bool(NEW_READER_PROBABILITY);
            return ApiRequest::ReadResults { cursor: self.cursor.clone().filter(|_| !self.is_new_reader), limit };
        }
        if self.previous_room_id.is_none() {
            self.phase = self.random.draw_bool(0.3).then_some(RoomPhase::Ended);
            let rooms = known_rooms.iter().filter(|(_, has_result)| *has_result || self.phase.is_none());
            self.expected_rooms = rooms.map(|(room_id, _)| *room_id).collect();
        }
        ApiRequest::ListRooms { previous_room_id: self.previous_room_id, phase: self.phase, limit }
    }

    /// Returns the coverage name of a valid page.
    pub fn check_result_page(&mut self, page: ResultPage, is_registry_rebuilt: bool) -> Result<&'static str, String> {
        // A sweep excuses one gap of each cursor, and the rooms that the pages before it had.
        let lineage_id = page.cursor.get_lineage_id();
        let request_cursor = self.cursor.as_ref().filter(|_| !self.is_new_reader);
        let is_gap_excused = is_registry_rebuilt && request_cursor.and_then(FeedCursor::get_lineage_id) != lineage_id;
        if std::mem::replace(&mut self.lineage_id, lineage_id) != lineage_id && is_registry_rebuilt {
            self.seen_rooms.clear();
        }
        match page.lost_room_ids.first() {
            Some(room_id) if !self.may_lose_rooms => return Err(format!("the result feed calls room {room_id} lost")),
            Some(room_id) if !page.has_gap => return Err(format!("the loss of room {room_id} is no gap")),
            None if page.has_gap && !is_gap_excused => {
                return Err("the result feed reports a gap, although no retention has ended".into());
            }
            _ => {}
        }
        let room_ids = page.rooms.iter().map(|room| room.room_id).chain(page.lost_room_ids.iter().copied());
        self.seen_rooms.extend(room_ids.clone());
        if self.is_new_reader || self.random.draw_bool(PAGE_LOSS_PROBABILITY) {
            return Ok("api.lost_result_pages");
        }
        self.reported_rooms.extend(room_ids);
        self.cursor = Some(page.cursor);
        match self.seen_rooms.difference(&self.reported_rooms).next() {
            _ if !page.is_complete => Ok("api.incomplete_result_pages"),
            Some(room_id) => {
                Err(format!("the result feed is complete without room {room_id}, which an earlier page had"))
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

impl Simulation {
    /// Ends the rooms that are left, and requires that the result feed reports every created room.
    pub(super) fn audit_result_feed(&mut self) -> Result<(), String> {
        let Some(backend) = &self.backend else { return Ok(()) };
        let (room_ids, start_us) = (Vec::from_iter(backend.get_known_rooms(self.get_invariants())), self.now_us);
        if let Some(server) = backend.page_reader.awaited_server {
            self.execute_action(server, ServerAction::Start { disk: RestartDisk::default() });
        }
        while let Some(reader) = self.backend.as_mut().map(|backend| &mut backend.page_reader)
            && let Some(&room_id) = room_ids.iter().find(|room_id| !reader.reported_rooms.contains(room_id))
        {
            reader.next_request_us = 0;
            let has_ended = |room_id: &RoomId| self.get_invariants().rooms[room_id].has_ended;
            let live_room_ids = Vec::from_iter(room_ids.iter().copied().filter(|room_id| !has_ended(room_id)));
            if let Some(backend) = self.backend.as_mut().filter(|backend| !backend.has_queued_operations()) {
                backend.queue_audit(&live_room_ids);
            }
            if self.now_us > start_us + AUDIT_TIMEOUT_US {
                return Err(format!("the result feed never reports room {room_id}{}", self.describe_room(room_id)));
            }
            self.run_checked(self.now_us + AUDIT_INTERVAL_US)?;
        }
        Ok(())
    }
}
