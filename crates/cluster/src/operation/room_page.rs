//! A page of the room listing. The registry has the ids, and the holders have the phases of the live rooms.

use framelog_metadata::{Request, RequestError, Response, RoomFilter};
use framelog_protocol::RoomId;

use super::batch_lookup::{BatchLookup, FoundRoom, LookupGoal};
use super::{Operation, Outcome, Round};
use crate::message::Context;
use crate::room_batches::RoomEvidence;
use crate::view::View;
use crate::{ApiError, ApiResponse, RoomPage, RoomPhase, UnavailableReason};

/// The fewest ids that one request asks for if some may not pass the filter.
const MIN_FILTERED_ROOM_COUNT: usize = 256;

/// The limits of the steps of one page.
pub(super) struct PageDeadlines {
    /// No further rooms are read from the registry after this time, and the page is returned short.
    pub fill_us: u64,
    pub lookup_us: u64,
    pub registry_us: u64,
    /// The registry answers by its deadline, unless its thread has stopped.
    timeout_us: u64,
}

impl PageDeadlines {
    pub fn new(now_us: u64) -> Self {
        let [fill_us, lookup_us, registry_us, timeout_us] = [1000, 2500, 3000, 3200].map(|ms| now_us + ms * 1000);
        Self { fill_us, lookup_us, registry_us, timeout_us }
    }

    pub fn poll_registry(&self, round: &mut Round, context: &Context) -> Option<Result<Response, ApiError>> {
        let timeout = (context.now_us >= self.timeout_us).then_some(Err(RequestError::Timeout));
        Some(round.take_registry_result().or(timeout)?.map_err(|error| UnavailableReason::from(error).into()))
    }
}

enum Step {
    Start,
    ListRooms,
    Lookup(framelog_metadata::RoomPage),
}

pub(crate) struct RoomPageQuery {
    request_id: u64,
    deadlines: PageDeadlines,
    phase: Option<RoomPhase>,
    limit: usize,
    step: Step,
    lookup: BatchLookup,
    page: RoomPage,
    has_listed_rooms: bool,
}

impl RoomPageQuery {
    pub fn new(
        now_us: u64,
        request_id: u64,
        previous_room_id: Option<RoomId>,
        phase: Option<RoomPhase>,
        limit: usize,
    ) -> Self {
        let deadlines = PageDeadlines::new(now_us);
        let lookup = BatchLookup::new(LookupGoal::Phase, deadlines.lookup_us);
        let page = RoomPage { rooms: Vec::new(), last_room_id: previous_room_id, is_complete: true };
        Self { request_id, deadlines, phase, limit, step: Step::Start, lookup, page, has_listed_rooms: false }
    }

    fn request_rooms(&mut self, round: &mut Round, context: &mut Context) -> Option<Outcome> {
        // A room has ended before the registry hears of it, so the filter for ended rooms reads the live ones too.
        let filter =
            if self.phase.is_some_and(|phase| phase != RoomPhase::Ended) { RoomFilter::Live } else { RoomFilter::All };
        let limit = (self.limit - self.page.rooms.len()).max(self.phase.map_or(0, |_| MIN_FILTERED_ROOM_COUNT));
        let request = Request::ListRooms { previous_room_id: self.page.last_room_id, filter, limit };
        round.ask_registry(context, request, self.deadlines.registry_us);
        self.step = Step::ListRooms;
        None
    }

    /// `live_rooms` are those of `listed` that have not ended.
    fn add_rooms(&mut self, listed: framelog_metadata::RoomPage, live_rooms: Vec<FoundRoom>) {
        let mut live_phases = live_rooms.into_iter().map(|room| match room.evidence {
            RoomEvidence::Phase(phase) => Some(phase),
            _ => None,
        });
        self.page.is_complete &= listed.is_complete;
        self.has_listed_rooms = true;
        for (room_id, has_ended) in listed.rooms {
            if self.page.rooms.len() == self.limit {
                return;
            }
            let phase = if has_ended { Some(RoomPhase::Ended) } else { live_phases.next().flatten() };
            if phase.zip(self.phase).is_none_or(|(phase, expected_phase)| phase == expected_phase) {
                self.page.rooms.push((room_id, phase));
            }
            self.page.last_room_id = Some(room_id);
        }
        self.page.last_room_id = listed.last_room_id;
    }

    fn respond(&mut self, error: Option<ApiError>) -> Option<Outcome> {
        let page = RoomPage { rooms: std::mem::take(&mut self.page.rooms), ..self.page };
        let response = error.filter(|_| !self.has_listed_rooms).map_or(ApiResponse::Rooms(page), ApiResponse::Error);
        Some(Outcome::Response { request_id: self.request_id, response })
    }
}

impl Operation for RoomPageQuery {
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        match self.step {
            Step::Start => return self.request_rooms(round, context),
            Step::ListRooms => match self.deadlines.poll_registry(round, context)? {
                Ok(Response::Rooms(listed)) => {
                    self.lookup.add_rooms(listed.rooms.iter().filter(|(_, has_ended)| !has_ended).map(|room| room.0));
                    self.step = Step::Lookup(listed);
                }
                Ok(response) => unreachable!("{response:?} does not answer `ListRooms`"),
                Err(error) => return self.respond(Some(error)),
            },
            Step::Lookup(_) => {}
        }
        let live_rooms = self.lookup.poll(round, context, view)?;
        if let Step::Lookup(listed) = std::mem::replace(&mut self.step, Step::Start) {
            self.add_rooms(listed, live_rooms);
        }
        let is_short = self.page.last_room_id.is_some() && self.page.rooms.len() < self.limit;
        if is_short && context.now_us < self.deadlines.fill_us {
            self.request_rooms(round, context)
        } else {
            self.respond(None)
        }
    }
}
