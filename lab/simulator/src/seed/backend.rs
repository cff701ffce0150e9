//! A game's backend: it creates and ends rooms, asks for results and replays, and judges every answer of the room API.
//!
//! "Unavailable" is a valid answer during faults. A denial of an existing room, any other answer for an unknown one, a
//! second room for one key, and a result
//! or replay that differs from the committed log never are (P20, P31).

use std::collections::{BTreeMap, BTreeSet};

use framelog_cluster::{ApiError, ApiRequest, ApiResponse, RoomInfo, RoomState, SeatStatus, UnavailableReason};
use framelog_protocol::{EndReason, Feature, MAX_JOIN_TIMEOUT_MS, Replay, RoomId, RoomSettings};
use framelog_scenario::RandomStream;

use super::page_reader::PageReader;
use super::random::DrawExt;
use super::registry_history::RegistryHistory;
use crate::invariants::Invariants;
use crate::server::Server;

/// The mean time between two requests that no phase of the run has asked for.
const MEAN_REQUEST_GAP_US: f64 = 200_000.0;
/// A server answers within 4 s, so a request that is older was lost with its server.
const RESPONSE_TIMEOUT_US: u64 = 4_500_000;
/// A room that is still open uses the capacity that a drain waits for. A 503 for a paused room takes 3 s.
const MAX_END_RETRY_COUNT: u8 = 10;
const MAX_PENDING_COUNT: usize = 16;
/// The limit of P35, for servers with negligible round trips.
const CREATION_TIMEOUT_US: u64 = 1_000_000;
/// The limit between distant zones, where one second holds too few round trips.
const MAX_CREATION_ROUND_TRIP_COUNT: u64 = 20;

#[derive(Debug)]
enum Operation {
    Create {
        key_index: Option<usize>,
    },
    /// A creation with the key of that index, which has a room, and other settings.
    Conflict(usize),
    /// Of an id that no room has.
    InspectUnknown(RoomId),
    Inspect(RoomId),
    End(RoomId),
    /// With the bytes that have arrived.
    Download(RoomId, Vec<u8>),
    /// A page of the result feed or of the room listing. At most one is queued or pending.
    ReadPage,
}

#[derive(Debug)]
struct PendingOperation {
    operation: Operation,
    server: usize,
    sent_us: u64,
    /// Only the registry and healthy servers are needed, so "unavailable" is wrong.
    must_succeed: bool,
}

#[derive(Debug)]
pub(crate) struct Backend {
    random: RandomStream,
    creation_timeout_us: u64,
    next_request_us: u64,
    request_count: u64,
    queued_operations: Vec<Operation>,
    pending_operations: BTreeMap<u64, PendingOperation>,
    /// For each idempotency key, the room of its first successful request.
    keyed_rooms: Vec<Option<RoomId>>,
    created_rooms: BTreeSet<RoomId>,
    /// The history hash of each served result, and when it was first served.
    results: BTreeMap<RoomId, (u64, u64)>,
    downloaded_rooms: BTreeSet<RoomId>,
    /// The rooms of which no log or result was left when two disks were wiped together.
    pub erased_rooms: BTreeSet<RoomId>,
    pub(super) registry_history: RegistryHistory,
    /// While it is not empty, one server is sick, and creation must succeed on these (P35).
    healthy_servers: Vec<usize>,
    /// Whether a created room is left open, where it uses capacity.
    pub keeps_rooms_open: bool,
    pub was_refused_for_capacity: bool,
    /// How often the end of each room that was left open is still repeated after a 503.
    end_retry_counts: BTreeMap<RoomId, u8>,
    pub(super) page_reader: PageReader,
}

impl Backend {
    /// `round_trip_us` is the longest one between two servers.
    pub fn new(random: RandomStream, page_random: RandomStream, round_trip_us: u64) -> Self {
        Self {
            random,
            creation_timeout_us: CREATION_TIMEOUT_US.max(MAX_CREATION_ROUND_TRIP_COUNT * round_trip_us),
            next_request_us: 0,
            request_count: 0,
            queued_operations: Vec::new(),
            pending_operations: BTreeMap::new(),
            keyed_rooms: Vec::new(),
            created_rooms: BTreeSet::new(),
            results: BTreeMap::new(),
            downloaded_rooms: BTreeSet::new(),
            erased_rooms: BTreeSet::new(),
            registry_history: RegistryHistory::default(),
            healthy_servers: Vec::new(),
            keeps_rooms_open: false,
            was_refused_for_capacity: false,
            end_retry_counts: BTreeMap::new(),
            page_reader: PageReader::new(page_random),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.queued_operations.is_empty() && self.pending_operations.is_empty()
    }

    pub fn has_queued_operations(&self) -> bool {
        !self.queued_operations.is_empty()
    }

    pub fn set_healthy_servers(&mut self, servers: Vec<usize>) {
        // A request in progress may be hit by the fault that follows.
        for pending in self.pending_operations.values_mut() {
            pending.must_succeed = false;
        }
        self.healthy_servers = servers;
    }

    /// Ends the rooms that were left open, and all later ones.
    pub fn release_capacity(&mut self) {
        self.keeps_rooms_open = false;
        self.end_retry_counts.extend(self.created_rooms.iter().map(|room_id| (*room_id, MAX_END_RETRY_COUNT)));
        self.queued_operations.extend(self.created_rooms.iter().copied().map(Operation::End));
    }

    pub fn queue_creation(&mut self) {
        let key_index = self.random.draw_bool(0.5).then(|| {
            self.keyed_rooms.push(None);
            self.keyed_rooms.len() - 1
        });
        self.queued_operations.insert(0, Operation::Create { key_index });
    }

    /// Iterates over the rooms whose tokens were handed out.
    pub fn get_known_rooms(&self, invariants: &Invariants) -> impl Iterator<Item = RoomId> {
        let rooms = invariants.rooms.iter();
        rooms.filter(|(id, room)| room.has_had_client || self.created_rooms.contains(id)).map(|(room_id, _)| *room_id)
    }

    /// Forgets which replays have been served, and returns the ended rooms.
    pub fn begin_audit(&mut self, invariants: &Invariants) -> Vec<RoomId> {
        self.downloaded_rooms.clear();
        self.next_request_us = u64::MAX;
        self.get_ended_rooms(invariants)
    }

    pub fn get_ended_rooms(&self, invariants: &Invariants) -> Vec<RoomId> {
        self.get_known_rooms(invariants).filter(|room_id| invariants.rooms[room_id].has_ended).collect()
    }

    /// Asks for the result and replay of each of `room_ids` that has not been served, and returns the first of those.
    pub fn queue_audit(&mut self, room_ids: &[RoomId]) -> Option<RoomId> {
        let mut missing_room = None;
        for &room_id in room_ids.iter().rev() {
            let operation = match (self.results.contains_key(&room_id), self.downloaded_rooms.contains(&room_id)) {
                (false, _) => Operation::End(room_id),
                (true, false) => Operation::Download(room_id, Vec::new()),
                (true, true) => continue,
            };
            self.queued_operations.push(operation);
            missing_room = Some(room_id);
        }
        missing_room
    }

    fn queue_random_operation(&mut self, invariants: &Invariants) {
        let room_ids: Vec<_> = self.get_known_rooms(invariants).collect();
        let creation_probability = if self.healthy_servers.is_empty() { 0.03 } else { 0.2 };
        if self.random.draw_bool(creation_probability) {
            self.queue_creation();
        } else if !self.keyed_rooms.is_empty() && self.random.draw_bool(0.2) {
            let index = self.random.draw_index(self.keyed_rooms.len());
            self.queued_operations.push(match self.keyed_rooms[index].is_some() && self.random.draw_bool(0.2) {
                true => Operation::Conflict(index),
                false => Operation::Create { key_index: Some(index) },
            });
        } else if self.random.draw_bool(0.1) {
            self.queued_operations.push(Operation::InspectUnknown(RoomId(self.random.draw_index(usize::MAX) as u64)));
        } else if !room_ids.is_empty() {
            let room_id = self.random.choose(&room_ids);
            self.queued_operations.push(match self.results.contains_key(&room_id) && self.random.draw_bool(0.3) {
                true => Operation::Download(room_id, Vec::new()),
                false => Operation::Inspect(room_id),
            });
        }
    }

    /// Returns the next request, its id, and which of `api_servers` gets it.
    pub fn poll_request(
        &mut self,
        now_us: u64,
        api_servers: &[usize],
        invariants: &Invariants,
    ) -> Option<(usize, u64, ApiRequest)> {
        if api_servers.is_empty() || self.pending_operations.len() >= MAX_PENDING_COUNT {
            return None;
        }
        let mut operation = self.queued_operations.pop()?;
        let server =
            self.random.choose(if self.healthy_servers.is_empty() { api_servers } else { &self.healthy_servers });
        let request = match &mut operation {
            Operation::Create { key_index } => build_creation_request(*key_index, 60),
            Operation::Conflict(key_index) => build_creation_request(Some(*key_index), 61),
            Operation::ReadPage => {
                let rooms = self.get_known_rooms(invariants).map(|id| (id, self.results.contains_key(&id)));
                let known_rooms = Vec::from_iter(rooms);
                self.page_reader.build_request(now_us, &known_rooms)
            }
            Operation::Inspect(room_id) | Operation::InspectUnknown(room_id) => {
                ApiRequest::InspectRoom { room_id: *room_id }
            }
            Operation::End(room_id) => ApiRequest::EndRoom { room_id: *room_id },
            Operation::Download(room_id, file) => {
                ApiRequest::ReadReplay { room_id: *room_id, offset: file.len() as u64 }
            }
        };
        self.request_count += 1;
        tracing::debug!("BACKEND request {} to server {server}: {request:?}", self.request_count);
        let must_succeed = !self.healthy_servers.is_empty()
            && matches!(operation, Operation::Create { .. } | Operation::Conflict(_) | Operation::InspectUnknown(_));
        let pending = PendingOperation { operation, server, sent_us: now_us, must_succeed };
        self.pending_operations.insert(self.request_count, pending);
        Some((server, self.request_count, request))
    }

    /// Starts the random requests that are due, and gives up those that have timed out.
    pub fn advance(&mut self, now_us: u64, invariants: &Invariants) -> Result<(), String> {
        if now_us >= self.next_request_us {
            self.next_request_us = now_us + self.random.draw_exponential(MEAN_REQUEST_GAP_US) as u64;
            self.queue_random_operation(invariants);
        }
        let pending_operations = self.pending_operations.values().map(|pending| &pending.operation);
        let mut operations = pending_operations.chain(&self.queued_operations);
        if self.page_reader.is_request_due(now_us)
            && !operations.any(|operation| matches!(operation, Operation::ReadPage))
        {
            self.queued_operations.push(Operation::ReadPage);
        }
        let late_creation = self
            .pending_operations
            .iter()
            .find(|(_, pending)| pending.must_succeed && now_us > pending.sent_us + self.creation_timeout_us);
        if let Some((request_id, pending)) = late_creation {
            return Err(
                pending.describe_failure(*request_id, "a creation or denial on a healthy server takes too long")
            );
        }
        self.pending_operations.retain(|_, pending| now_us < pending.sent_us + RESPONSE_TIMEOUT_US);
        Ok(())
    }

    /// `response` is `None` for a refused connection.
    pub fn handle_response(
        &mut self,
        now_us: u64,
        request_id: u64,
        response: Option<ApiResponse>,
        servers: &mut [Server],
        invariants: &mut Invariants,
    ) -> Result<(), String> {
        let (Some(mut pending), Some(response)) = (self.pending_operations.remove(&request_id), response) else {
            return Ok(());
        };
        if let Some(name) = self.find_exemption(&pending.operation, &response, &servers[pending.server], invariants) {
            invariants.coverage.add_count(name, 1);
            return Ok(());
        }
        let result = self.check_response(now_us, &mut pending, response, invariants);
        tracing::debug!("BACKEND response {request_id}: {result:?}");
        invariants.coverage.add_count(result.map_err(|problem| pending.describe_failure(request_id, &problem))?, 1);
        Ok(())
    }

    /// Returns the coverage name of a wrong answer that is outside the guarantees. Seeds with empty disks cannot tell that
    /// they are not a new cluster, and a rebuilt registry cannot know what was erased everywhere.
    fn find_exemption(
        &mut self,
        operation: &Operation,
        response: &ApiResponse,
        server: &Server,
        invariants: &Invariants,
    ) -> Option<&'static str> {
        if self.registry_history.is_in_second_cluster(server) {
            return Some("api.answers_of_a_second_cluster");
        }
        let rebuilt_us = self.registry_history.rebuilt_us?;
        match (operation, response) {
            (
                Operation::Inspect(room_id) | Operation::End(room_id) | Operation::Download(room_id, _),
                ApiResponse::Error(ApiError::RoomNotFound),
            ) => self.erased_rooms.contains(room_id).then_some("api.denials_of_erased_rooms"),
            (
                &(Operation::Create { key_index: Some(index) } | Operation::Conflict(index)),
                ApiResponse::Created(room),
            ) => {
                let first_room_id = self.keyed_rooms[index].filter(|room_id| *room_id != room.room_id)?;
                if self.erased_rooms.contains(&first_room_id) {
                    return Some("api.second_rooms_of_erased_keys");
                }
                // No player joins the backend's rooms, so a sweep cannot tell the winner from an abandoned room.
                (invariants.rooms[&room.room_id].created_us < rebuilt_us).then_some("api.competitors_chosen_by_a_sweep")
            }
            (&Operation::Create { key_index: Some(index) }, ApiResponse::Error(ApiError::IdempotencyConflict)) => {
                self.erased_rooms.contains(&self.keyed_rooms[index]?).then_some("api.second_rooms_of_erased_keys")
            }
            _ => None,
        }
    }

    /// Returns the coverage name of a valid response.
    fn check_response(
        &mut self,
        now_us: u64,
        pending: &mut PendingOperation,
        response: ApiResponse,
        invariants: &Invariants,
    ) -> Result<&'static str, String> {
        match (&mut pending.operation, response) {
            (_, ApiResponse::Error(ApiError::Unavailable { reason: UnavailableReason::AtCapacity, .. }))
                if self.keeps_rooms_open =>
            {
                self.was_refused_for_capacity = true;
                Ok("api.at_capacity")
            }
            (_, ApiResponse::Error(error @ ApiError::Unavailable { .. })) if pending.must_succeed => {
                Err(format!("a creation or denial on a healthy server fails: {error}"))
            }
            (Operation::Conflict(_), ApiResponse::Error(ApiError::IdempotencyConflict)) => Ok("api.key_conflicts"),
            (Operation::Create { key_index: Some(index) }, ApiResponse::Error(ApiError::RoomLost { room_id }))
                if self.page_reader.may_lose_rooms && self.keyed_rooms[*index].is_none_or(|id| id == room_id) =>
            {
                Ok("api.repeated_creations")
            }
            (Operation::InspectUnknown(_), ApiResponse::Error(ApiError::RoomNotFound)) => Ok("api.denials"),
            (operation, ApiResponse::Error(ApiError::Unavailable { .. })) => {
                if let Operation::End(room_id) = operation
                    && let Some(retry_count @ 1..) = self.end_retry_counts.get_mut(room_id)
                {
                    *retry_count -= 1;
                    self.queued_operations.push(Operation::End(*room_id));
                }
                Ok("api.unavailable")
            }
            (Operation::Create { key_index }, ApiResponse::Created(room)) => {
                let first_room_id = key_index.map(|index| *self.keyed_rooms[index].get_or_insert(room.room_id));
                if let Some(first_room_id) = first_room_id.filter(|room_id| *room_id != room.room_id) {
                    return Err(format!("one key has two rooms, {first_room_id} and {}", room.room_id));
                }
                let is_new = self.created_rooms.insert(room.room_id);
                if is_new && !self.keeps_rooms_open {
                    self.queued_operations.push(Operation::End(room.room_id));
                }
                Ok(if is_new { "api.creations" } else { "api.repeated_creations" })
            }
            (Operation::Inspect(room_id) | Operation::End(room_id), ApiResponse::Room(room)) => match room.state {
                RoomState::Ended(result) => {
                    self.check_result(now_us, *room_id, result.history_hash, invariants).map(|()| "api.results")
                }
                _ if self.results.get(room_id).is_some_and(|(_, served_us)| *served_us <= pending.sent_us) => {
                    Err("a room is open after its result was served".into())
                }
                _ => Ok("api.open_rooms"),
            },
            (Operation::Download(room_id, file), ApiResponse::ReplayChunk { bytes, total_bytes }) => {
                file.extend_from_slice(&bytes);
                if (file.len() as u64) < total_bytes {
                    self.queued_operations.push(Operation::Download(*room_id, std::mem::take(file)));
                    return Ok("api.replay_chunks");
                }
                let replay = Replay::decode(file).map_err(|error| format!("the replay is invalid: {error}"))?;
                self.downloaded_rooms.insert(*room_id);
                self.check_result(now_us, *room_id, replay.history.get_hash(), invariants).map(|()| "api.replays")
            }
            (Operation::ReadPage, ApiResponse::Rooms(page)) => {
                self.page_reader.check_room_page(page, &self.erased_rooms)
            }
            (Operation::ReadPage, ApiResponse::Results(page)) => {
                for room in &page.rooms {
                    let RoomState::Ended(result) = room.state else {
                        return Err(format!("the result feed has room {}, which has not ended", room.room_id));
                    };
                    self.check_result(now_us, room.room_id, result.history_hash, invariants)?;
                    if result.reason == EndReason::FrameLimit && room.settings.features.contains(Feature::Outcomes) {
                        check_outcomes(room)?;
                    }
                }
                self.page_reader.check_result_page(page, self.registry_history.rebuilt_us.is_some())
            }
            (_, response) => Err(format!("the API's answer is wrong: {response:?}")),
        }
    }

    fn check_result(&mut self, now_us: u64, room_id: RoomId, hash: u64, invariants: &Invariants) -> Result<(), String> {
        if self.results.entry(room_id).or_insert((hash, now_us)).0 != hash {
            return Err("the result or replay differs from one that was served before".into());
        }
        check_committed(room_id, hash, invariants)
    }

    /// Checks that no recovery has discarded a served result.
    pub fn check_served_results(&self, invariants: &Invariants) -> Result<(), String> {
        self.results.iter().try_for_each(|(room_id, (hash, _))| check_committed(*room_id, *hash, invariants))
    }
}

fn build_creation_request(key_index: Option<usize>, frame_limit: u32) -> ApiRequest {
    ApiRequest::CreateRoom {
        players: (0..4).map(|seat| format!("{seat:064}").into()).collect(),
        metadata: "m".repeat(256),
        settings: RoomSettings::new(4, 60, 8).with_join_timeout_ms(MAX_JOIN_TIMEOUT_MS).with_frame_limit(frame_limit),
        seat_groups: Vec::new(),
        idempotency_key: key_index.map(|index| format!("backend-{index}")),
        leader_preference: None,
    }
}

/// Each game submits its knockouts as the outcome of the last frame, before it reports that frame's checksum.
fn check_outcomes(room: &RoomInfo) -> Result<(), String> {
    let Some(verdict) = room.get_checksum_verdict().filter(|_| room.desync.is_none()) else { return Ok(()) };
    let agreeing_seats = room.outcomes.as_ref().map(|tally| tally.agreeing_seats).unwrap_or_default();
    let has_reported = |seat: &usize| room.seats[*seat] == SeatStatus::Claimed && !verdict.silent_seats.contains(*seat);
    match (0..room.seats.len()).filter(has_reported).find(|seat| !agreeing_seats.contains(*seat)) {
        Some(seat) => Err(format!("room {} lacks the outcome of seat {seat}: {:?}", room.room_id, room.outcomes)),
        None => Ok(()),
    }
}

fn check_committed(room_id: RoomId, history_hash: u64, invariants: &Invariants) -> Result<(), String> {
    match invariants.rooms[&room_id].get_committed_hashes().contains(&history_hash) {
        true => Ok(()),
        false => Err(format!("a served result is not in the committed log of room {room_id}")),
    }
}

impl PendingOperation {
    fn describe_failure(&self, request_id: u64, problem: &str) -> String {
        let subject = match &self.operation {
            Operation::Create { key_index } => format!("key {key_index:?}"),
            Operation::Conflict(key_index) => format!("key {key_index} with other settings"),
            Operation::Inspect(room_id) | Operation::InspectUnknown(room_id) | Operation::End(room_id) => {
                format!("room {room_id}")
            }
            Operation::Download(room_id, _) => format!("the replay of room {room_id}"),
            Operation::ReadPage => "a page".to_owned(),
        };
        let (server, sent_s) = (self.server, self.sent_us as f64 / 1e6);
        format!("{problem}; backend request {request_id} for {subject}, sent to server {server} at {sent_s:.3}")
    }
}
