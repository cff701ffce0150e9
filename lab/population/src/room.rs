//! One room from the matchmaker's side: its API requests and the joins that are still to come.

use framelog_cluster::{ApiError, ApiRequest, ApiResponse, CreatedRoom, UnavailableReason};
use framelog_protocol::{LeaderPreference, RoomId, Token};
use framelog_record::{CreationReply, Recorder, RoomHandle};
use framelog_scenario::{ClientRole, Direction, Link, RoomPlan};

use crate::backend::Backend;

/// An unanswered request is repeated after this long, and then at doubling intervals.
const MIN_RETRY_INTERVAL_US: u64 = 250_000;
const MAX_RETRY_INTERVAL_US: u64 = 2_000_000;
/// A request that failed in transport, or timed out inside the cluster, is repeated this many times sooner.
const FAILURE_RETRY_DIVISOR: u64 = 10;
/// After this long, a timeout inside the cluster counts as a refusal.
const CREATION_TIMEOUT_US: u64 = 8_000_000;

/// The request that the room needs an answer to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Need {
    Creation,
    SpectatorToken(RoomId),
    End(RoomId),
}

#[derive(Clone, Copy, Debug)]
struct PendingRequest {
    need: Need,
    send_us: u64,
    retry_interval_us: u64,
}

/// Lower bounds of the delays on the links of all clients that a room has had. `None` before its first client.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MinDelays(Option<[u64; 2]>);

impl MinDelays {
    pub fn include_link(&mut self, link: &Link) {
        let delays_us = self.0.get_or_insert([u64::MAX; 2]);
        for direction in [Direction::Uplink, Direction::Downlink] {
            delays_us[direction as usize] = delays_us[direction as usize].min(link.get_min_delay_us(direction));
        }
    }

    pub fn get_delay_us(&self, direction: Direction) -> u64 {
        self.0.map_or(0, |delays_us| delays_us[direction as usize])
    }
}

pub(crate) struct Room {
    pub plan: RoomPlan,
    pub handle: RoomHandle,
    /// The deadline of the one timer that counts; other timers for this room are stale.
    pub wake_us: u64,
    pub client_count: u32,
    pub min_delays: MinDelays,
    pub is_refused: bool,
    /// Set once a client has been handed the last frame.
    pub knockout_count: Option<u32>,
    /// The time before which no further intruder starts.
    pub next_intrusion_us: u64,
    /// The ids of all requests sent, answered or not.
    pub request_ids: Vec<u64>,
    pending_request: Option<PendingRequest>,
    room_id: Option<RoomId>,
    seat_tokens: Vec<Token>,
    spectator_token: Option<Token>,
    /// Pairs of time and index in `plan.clients`, the earliest last.
    pending_joins: Vec<(u64, usize)>,
    /// When the match is ended through the API if it is still running.
    pub forced_end_us: u64,
    pub leader_preference: Option<LeaderPreference>,
    /// Present from the creation until the end is requested.
    pub backend: Option<Backend>,
    /// The seat and the token of a new player who has yet to start.
    pub backfill: Option<(usize, String)>,
}

impl Room {
    pub fn new(now_us: u64, plan: RoomPlan, handle: RoomHandle, forced_end_us: u64) -> Self {
        let mut room = Self {
            plan,
            handle,
            wake_us: u64::MAX,
            client_count: 0,
            min_delays: MinDelays::default(),
            is_refused: false,
            knockout_count: None,
            next_intrusion_us: 0,
            request_ids: Vec::new(),
            pending_request: None,
            room_id: None,
            seat_tokens: Vec::new(),
            spectator_token: None,
            pending_joins: Vec::new(),
            forced_end_us,
            leader_preference: None,
            backend: None,
            backfill: None,
        };
        room.begin_request(now_us, Need::Creation);
        room
    }

    fn begin_request(&mut self, now_us: u64, need: Need) {
        self.pending_request = Some(PendingRequest { need, send_us: now_us, retry_interval_us: MIN_RETRY_INTERVAL_US });
    }

    /// Returns the request that is due, if any.
    pub fn poll_request(&mut self, now_us: u64, run_id: u64, recorder: &mut Recorder) -> Option<ApiRequest> {
        if let Some(room_id) = self.room_id.filter(|_| now_us >= self.forced_end_us) {
            self.forced_end_us = u64::MAX;
            self.backend = None;
            self.pending_joins.clear();
            if self.knockout_count.is_none() && self.client_count > 0 {
                recorder.record_end_request(now_us, self.handle);
                self.begin_request(now_us, Need::End(room_id));
            }
        }
        let request = self.pending_request.as_mut().filter(|request| request.send_us <= now_us)?;
        request.send_us = now_us + request.retry_interval_us;
        request.retry_interval_us = (request.retry_interval_us * 2).min(MAX_RETRY_INTERVAL_US);
        Some(match request.need {
            Need::Creation => ApiRequest::CreateRoom {
                players: Vec::new(),
                metadata: String::new(),
                settings: self.plan.settings,
                seat_groups: Vec::new(),
                idempotency_key: Some(format!("load-{run_id:x}-{:x}", self.plan.arrival.room_index)),
                leader_preference: self.leader_preference,
            },
            Need::SpectatorToken(room_id) => ApiRequest::CreateSpectatorToken { room_id, delay_ms: 0 },
            Need::End(room_id) => ApiRequest::EndRoom { room_id },
        })
    }

    /// Handles the answer to any of the room's requests, including one that has been repeated since.
    pub fn handle_response(&mut self, now_us: u64, response: Option<ApiResponse>, recorder: &mut Recorder) {
        let need = self.pending_request.map(|request| request.need);
        match (response, need) {
            (Some(ApiResponse::Created(created)), _) => {
                recorder.record_creation_reply(
                    now_us,
                    self.handle,
                    CreationReply::Admitted { room_id: created.room_id.0 },
                );
                if need == Some(Need::Creation) {
                    self.admit(now_us, created);
                }
            }
            (Some(ApiResponse::SpectatorToken(token)), Some(Need::SpectatorToken(_))) => {
                self.pending_request = None;
                self.spectator_token = Some(parse_token(&token));
                self.schedule_joins(now_us, true);
            }
            (Some(ApiResponse::Room(_)), Some(Need::End(_))) => self.pending_request = None,
            (Some(ApiResponse::Error(error)), Some(Need::Creation)) if self.is_final(now_us, &error) => {
                recorder.record_creation_reply(now_us, self.handle, CreationReply::Refused);
                self.pending_request = None;
                self.is_refused = true;
            }
            (None | Some(ApiResponse::Error(_)), _) => {
                if let Some(request) = &mut self.pending_request {
                    request.send_us = request.send_us.min(now_us + request.retry_interval_us / FAILURE_RETRY_DIVISOR);
                }
            }
            (Some(_), _) => {}
        }
    }

    fn is_final(&self, now_us: u64, error: &ApiError) -> bool {
        !matches!(error, ApiError::Unavailable { reason: UnavailableReason::Timeout, .. })
            || now_us >= self.plan.arrival.time_us + CREATION_TIMEOUT_US
    }

    fn admit(&mut self, now_us: u64, created: CreatedRoom) {
        self.room_id = Some(created.room_id);
        self.backend = Some(Backend::new(now_us, created.room_id, &self.plan));
        self.seat_tokens = created.tokens.iter().map(|seat| parse_token(&seat.token)).collect();
        self.pending_request = None;
        self.schedule_joins(now_us, false);
        if self.plan.arrival.spectator_count > 0 {
            self.begin_request(now_us, Need::SpectatorToken(created.room_id));
        }
    }

    fn schedule_joins(&mut self, now_us: u64, is_for_spectators: bool) {
        for (plan_index, client) in self.plan.clients.iter().enumerate() {
            if (client.role == ClientRole::Spectator) == is_for_spectators {
                self.pending_joins.extend(client.join_delay_us.map(|delay_us| (now_us + delay_us, plan_index)));
            }
        }
        self.pending_joins.sort_unstable_by(|left, right| right.cmp(left));
    }

    /// Returns the plan index of a client whose join is due. Nobody joins a match that is known to have ended.
    pub fn poll_join(&mut self, now_us: u64) -> Option<usize> {
        if self.knockout_count.is_some() {
            self.pending_joins.clear();
        }
        self.pending_joins.pop_if(|join| join.0 <= now_us).map(|join| join.1)
    }

    /// Returns the token of `plan.clients[plan_index]`, once the room has been created.
    pub fn find_token(&self, plan_index: usize) -> Option<&Token> {
        self.seat_tokens.get(plan_index).or(self.spectator_token.as_ref())
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        let request_us = self.pending_request.map_or(u64::MAX, |request| request.send_us);
        let join_us = self.pending_joins.last().map_or(u64::MAX, |join| join.0);
        let backend_us = self.backend.as_ref().map_or(u64::MAX, Backend::get_next_deadline_us);
        request_us.min(join_us).min(backend_us).min(self.room_id.map_or(u64::MAX, |_| self.forced_end_us))
    }

    pub fn is_finished(&self) -> bool {
        let is_creating = self.pending_request.is_some_and(|request| request.need == Need::Creation);
        !is_creating && self.client_count == 0 && self.pending_joins.is_empty()
    }
}

pub(crate) fn parse_token(text: &str) -> Token {
    text.parse().unwrap_or_else(|error| panic!("the room API returned an invalid token: {error}"))
}
