//! Makes a population's API requests over HTTP, off the thread that ticks its clients.

use std::sync::mpsc::{Receiver, Sender, channel};

use framelog_cluster::{
    ApiError, ApiRequest, ApiResponse, CreatedRoom, RoomInfo, RoomState, SeatToken, UnavailableReason,
};
use framelog_protocol::{ControlError, LeaderPreference, RoomSettings, SeatSet};
use framelog_server::api::{CreateRoomRequest, CreateRoomResponse, RoomResponse};

use crate::api_client::{ApiCallError, ApiClient};

/// Each request has its own thread, so a silent server delays only the requests that went to it.
pub struct ApiCaller {
    requests: Sender<(u64, ApiRequest)>,
    responses: Receiver<(u64, Option<ApiResponse>)>,
}

impl ApiCaller {
    /// Requests go to `clients` in rotation.
    pub fn start(clients: Vec<ApiClient>) -> Self {
        let (request_sender, requests) = channel();
        let (response_sender, responses) = channel();
        std::thread::spawn(move || {
            for ((request_id, request), client) in requests.into_iter().zip(clients.into_iter().cycle()) {
                let response_sender = response_sender.clone();
                std::thread::spawn(move || _ = response_sender.send((request_id, call_api(&client, request))));
            }
        });
        Self { requests: request_sender, responses }
    }

    pub fn send_request(&self, request_id: u64, request: ApiRequest) {
        self.requests.send((request_id, request)).expect("the dispatcher runs until its channel closes");
    }

    /// A response of `None` is a transport failure.
    pub fn poll_response(&self) -> Option<(u64, Option<ApiResponse>)> {
        self.responses.try_recv().ok()
    }
}

fn call_api(client: &ApiClient, request: ApiRequest) -> Option<ApiResponse> {
    let result = match request {
        ApiRequest::CreateRoom { settings, seat_groups, idempotency_key, leader_preference, metadata, players } => {
            let (preferred_zone, preferred_server_id) = match leader_preference {
                Some(LeaderPreference::Zone(zone)) => (Some(zone.to_string()), None),
                Some(LeaderPreference::Server(server_id)) => (None, Some(server_id.0)),
                None => (None, None),
            };
            let body = CreateRoomRequest {
                seat_count: settings.seat_count,
                tick_hz: settings.tick_hz,
                input_bytes: settings.input_bytes,
                join_timeout_ms: Some(settings.join_timeout_ms),
                max_wait_ms: Some(settings.max_wait_ms),
                frames_per_datagram: Some(settings.frames_per_datagram).filter(|count| *count != 1),
                frame_limit: Some(settings.frame_limit),
                seat_groups: seat_groups.iter().map(|seats| seats.iter().collect()).collect(),
                preferred_zone,
                preferred_server_id,
                reconnect_window_ms: Some(settings.reconnect_window_ms),
                features: settings.features.into(),
                metadata,
                players,
            };
            client.create_room(&body, idempotency_key.as_deref()).map(|room| convert_created_room(settings, room))
        }
        ApiRequest::CreateSpectatorToken { room_id, delay_ms } => {
            client.create_spectator_token(room_id, delay_ms).map(|token| Some(ApiResponse::SpectatorToken(token)))
        }
        // Without an answer, the population repeats this idempotent request until its clients see the end.
        ApiRequest::EndRoom { room_id } => client.end_room(&room_id.to_string()).map(|_| None),
        ApiRequest::SendCommand { room_id, payload, idempotency_key: Some(key) } => {
            client.send_command(room_id, &payload, &key).map(|frame| Some(ApiResponse::CommandConfirmed { frame }))
        }
        ApiRequest::KickSeat { room_id, seat, generation } => {
            client.kick_seat(room_id, seat, generation).map(convert_kick_response)
        }
        ApiRequest::CreateSeatToken { room_id, seat, is_backfill, .. } => client
            .create_seat_token(room_id, seat, is_backfill)
            .map(|response| Some(ApiResponse::SeatToken { token: response.token, generation: response.generation })),
        request => unreachable!("a population does not send {request:?}"),
    };
    result.unwrap_or_else(|error| convert_error(error).map(ApiResponse::Error))
}

fn convert_created_room(settings: RoomSettings, room: CreateRoomResponse) -> Option<ApiResponse> {
    let mut tokens: Vec<SeatToken> = Vec::new();
    for (seat, token) in room.tokens.into_iter().enumerate() {
        match tokens.iter_mut().find(|seat_token| seat_token.token == token) {
            Some(seat_token) => seat_token.seats.insert(seat),
            None => tokens.push(SeatToken { seats: SeatSet::from_seat(seat), token }),
        }
    }
    Some(ApiResponse::Created(CreatedRoom { room_id: room.room_id.parse().ok()?, settings, tokens }))
}

/// Keeps only the settings and the seats, because a population reads no more of it.
fn convert_kick_response(room: RoomResponse) -> Option<ApiResponse> {
    let RoomResponse { settings, seats, seat_generations: generations, frame_count, .. } = room;
    let (room_id, state) = (room.room_id.parse().ok()?, RoomState::Running);
    let (leader, replicas, desync, seat_groups, outcomes, metadata, report) = Default::default();
    let info = RoomInfo {
        room_id,
        settings,
        state,
        seats,
        frame_count,
        leader,
        replicas,
        desync,
        generations,
        seat_groups,
        outcomes,
        metadata,
        report,
        namespace: Box::default(),
        supervision: None,
    };
    Some(ApiResponse::Room(Box::new(info)))
}

fn convert_error(error: ApiCallError) -> Option<ApiError> {
    let ApiCallError::Refused { status, detail, retry_after_s } = error else { return None };
    let reason = match detail.code.as_str() {
        "at_capacity" => UnavailableReason::AtCapacity,
        "too_few_servers" => UnavailableReason::TooFewServers,
        "too_many_requests" => UnavailableReason::TooManyRequests,
        _ => UnavailableReason::Timeout,
    };
    Some(match status {
        404 => ApiError::RoomNotFound,
        409 if detail.code == "room_ended" => ControlError::RoomEnded.into(),
        409 => ApiError::IdempotencyConflict,
        429 => ControlError::RateLimited.into(),
        500.. => ApiError::Unavailable { reason, retry_after_s: retry_after_s.unwrap_or(1) },
        _ => ApiError::InvalidRequest { field: "request", message: detail.message },
    })
}
