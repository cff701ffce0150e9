//! The handlers under `/v1`. Each validates its request and passes it to one of the server's nodes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes};
use axum::extract::rejection::{BytesRejection, PathRejection};
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use framelog_cluster::{ApiError, ApiRequest, ApiResponse};
use framelog_protocol::{LeaderPreference, RoomId, RoomSettings, SeatSet, ServerId, Zone};
use serde_json::Value;

use super::ApiState;
use super::archived::{RoomPart, find_room_part, open_exported_replay};
use super::error::HttpError;
use super::namespaces::KeyNamespace;
use super::request::{NoFields, decode_body, parse_idempotency_key};
use super::segments::issue_segment_path;
use super::servers::describe_servers;
use crate::api::{
    CreateRoomRequest, CreateRoomResponse, RoomResponse, SpectatorTokenRequest, SpectatorTokenResponse, StatusResponse,
};

pub(super) type RoomPath = Result<Path<String>, PathRejection>;

pub(super) fn parse_room_id(path: RoomPath) -> Result<RoomId, HttpError> {
    let room_id = path.ok().and_then(|Path(text)| text.parse().ok());
    room_id.ok_or_else(|| HttpError::from_invalid_field("room_id", "room_id must be 16 hexadecimal digits"))
}

pub(super) fn convert_to_error(response: ApiResponse) -> HttpError {
    match response {
        ApiResponse::Error(error) => error.into(),
        _ => HttpError::new(
            StatusCode::INTERNAL_SERVER_ERROR,
            "internal",
            "the node's response does not match the request",
        ),
    }
}

fn parse_seat_groups(groups: &[Vec<usize>], seat_count: usize) -> Result<Vec<SeatSet>, String> {
    let mut grouped_seats = SeatSet::EMPTY;
    for &seat in groups.iter().flatten() {
        if seat >= seat_count {
            return Err(format!("seat_groups has seat {seat}, but seat_count is {seat_count}"));
        }
        if grouped_seats.contains(seat) {
            return Err(format!("seat_groups has seat {seat} more than once"));
        }
        grouped_seats.insert(seat);
    }
    if groups.iter().any(Vec::is_empty) {
        return Err("seat_groups has an empty group".to_owned());
    }
    Ok(groups.iter().map(|group| group.iter().copied().collect()).collect())
}

fn parse_leader_preference(request: &CreateRoomRequest) -> Result<Option<LeaderPreference>, String> {
    match (&request.preferred_zone, request.preferred_server_id) {
        (Some(_), Some(_)) => Err("preferred_zone and preferred_server_id exclude each other".to_owned()),
        (Some(name), None) => match Zone::from(name.trim()) {
            Ok(zone) if !zone.is_empty() => Ok(Some(LeaderPreference::Zone(zone))),
            _ => Err(format!("preferred_zone must have 1 to 32 bytes, but has {}", name.trim().len())),
        },
        (None, server_id) => Ok(server_id.map(|id| LeaderPreference::Server(ServerId(id)))),
    }
}

pub(super) async fn create_room(
    State(state): State<Arc<ApiState>>,
    Extension(namespace): Extension<KeyNamespace>,
    headers: HeaderMap,
    body: Result<Bytes, BytesRejection>,
) -> Result<impl IntoResponse, HttpError> {
    let request: CreateRoomRequest = decode_body(body)?;
    let defaults = RoomSettings::new(request.seat_count, request.tick_hz, request.input_bytes);
    let settings = defaults
        .with_join_timeout_ms(request.join_timeout_ms.unwrap_or(defaults.join_timeout_ms))
        .with_frame_limit(request.frame_limit.unwrap_or(defaults.frame_limit))
        .with_frames_per_datagram(request.frames_per_datagram.unwrap_or(defaults.frames_per_datagram))
        .with_max_wait_ms(request.max_wait_ms.unwrap_or(defaults.max_wait_ms))
        .with_reconnect_window_ms(request.reconnect_window_ms.unwrap_or(defaults.reconnect_window_ms))
        .with_features(request.features.iter().copied().into());
    settings.validate().map_err(|error| HttpError::from_invalid_field(error.field, error))?;
    let seat_groups = parse_seat_groups(&request.seat_groups, settings.seat_count)
        .map_err(|message| HttpError::from_invalid_field("seat_groups", message))?;
    let idempotency_key = parse_idempotency_key(&headers)?;
    let leader_preference = parse_leader_preference(&request)
        .map_err(|message| HttpError::from_invalid_field("preferred_zone", message))?;
    let request = ApiRequest::CreateRoom {
        settings,
        seat_groups,
        idempotency_key,
        leader_preference,
        metadata: request.metadata,
        players: request.players,
    };
    match state.choose_thread().call_api(namespace.wrap_request(request)).await {
        ApiResponse::Created(room) => {
            let location = [(header::LOCATION, format!("/v1/rooms/{}", room.room_id))];
            Ok((StatusCode::CREATED, location, Json(CreateRoomResponse::from(room))))
        }
        response => Err(convert_to_error(response)),
    }
}

pub(super) async fn request_room(state: &ApiState, request: ApiRequest) -> Result<Json<RoomResponse>, HttpError> {
    match state.choose_thread().call_api(request).await {
        ApiResponse::Room(room) => Ok(Json((*room).into())),
        response => Err(convert_to_error(response)),
    }
}

async fn inspect_room_part(state: &ApiState, path: RoomPath, part: RoomPart) -> Result<Json<Value>, HttpError> {
    let room_id = parse_room_id(path)?;
    find_room_part(state, room_id, ApiRequest::InspectRoom { room_id }, part).await.map(Json)
}

pub(super) async fn inspect_room(State(state): State<Arc<ApiState>>, path: RoomPath) -> Result<Json<Value>, HttpError> {
    inspect_room_part(&state, path, RoomPart::Room).await
}

pub(super) async fn end_room(
    State(state): State<Arc<ApiState>>,
    path: RoomPath,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, HttpError> {
    let (room_id, NoFields {}) = (parse_room_id(path)?, decode_body(body)?);
    let response = find_room_part(&state, room_id, ApiRequest::EndRoom { room_id }, RoomPart::Room)
        .await
        .map(Json)
        .into_response();
    Ok(response)
}

pub(super) async fn get_result(State(state): State<Arc<ApiState>>, path: RoomPath) -> Result<Json<Value>, HttpError> {
    inspect_room_part(&state, path, RoomPart::Result).await
}

pub(super) async fn get_timeline(State(state): State<Arc<ApiState>>, path: RoomPath) -> Result<Json<Value>, HttpError> {
    inspect_room_part(&state, path, RoomPart::Timeline).await
}

pub(super) async fn create_spectator_token(
    State(state): State<Arc<ApiState>>,
    path: RoomPath,
    body: Result<Bytes, BytesRejection>,
) -> Result<impl IntoResponse, HttpError> {
    let (room_id, SpectatorTokenRequest { delay_ms }) = (parse_room_id(path)?, decode_body(body)?);
    match state.choose_thread().call_api(ApiRequest::CreateSpectatorToken { room_id, delay_ms }).await {
        ApiResponse::SpectatorToken(token) => {
            let segment_path = issue_segment_path(&state, room_id, delay_ms);
            Ok((StatusCode::CREATED, Json(SpectatorTokenResponse { token, segment_path })))
        }
        response => Err(convert_to_error(response)),
    }
}

/// Once the status is sent, an error can only cut the download short, so a later chunk is awaited this long.
const REPLAY_STALL_TIMEOUT: Duration = Duration::from_secs(30);
const REPLAY_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) async fn download_replay(State(state): State<Arc<ApiState>>, path: RoomPath) -> Result<Response, HttpError> {
    let (room_id, start) = (parse_room_id(path)?, tokio::time::Instant::now());
    let replay =
        match stream_replay(state.clone(), room_id, |room_id, offset| ApiRequest::ReadReplay { room_id, offset }).await
        {
            Err(error) => open_exported_replay(&state, start, room_id, error).await?,
            Ok(replay) => replay,
        };
    Ok(build_download(format!("{room_id}.replay"), replay))
}

pub(super) async fn download_partial_replay(
    State(state): State<Arc<ApiState>>,
    path: RoomPath,
) -> Result<Response, HttpError> {
    let room_id = parse_room_id(path)?;
    let replay =
        stream_replay(state, room_id, |room_id, offset| ApiRequest::ReadPartialReplay { room_id, offset }).await?;
    Ok(build_download(format!("{room_id}.partial.replay"), replay))
}

fn build_download(file_name: String, (total_bytes, body): (u64, Body)) -> Response {
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_LENGTH, total_bytes.to_string()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename=\"{file_name}\"")),
    ];
    (headers, body).into_response()
}

/// Streams a replay chunk by chunk, so that a download holds little memory and goes at the caller's pace.
async fn stream_replay(
    state: Arc<ApiState>,
    room_id: RoomId,
    build_request: fn(RoomId, u64) -> ApiRequest,
) -> Result<(u64, Body), HttpError> {
    let thread = state.choose_thread().clone();
    let read_chunk = move |offset| {
        let (state, thread) = (state.clone(), thread.clone());
        async move {
            let start = Instant::now();
            loop {
                let thread = if thread.has_ended() { state.choose_thread() } else { &thread };
                match thread.call_api(build_request(room_id, offset)).await {
                    ApiResponse::ReplayChunk { bytes, total_bytes } => return Ok((bytes, total_bytes)),
                    ApiResponse::Error(ApiError::Unavailable { .. })
                        if offset > 0 && start.elapsed() < REPLAY_STALL_TIMEOUT =>
                    {
                        tokio::time::sleep(REPLAY_RETRY_DELAY).await
                    }
                    response => return Err(convert_to_error(response)),
                }
            }
        }
    };
    let (first_chunk, total_bytes) = read_chunk(0).await?;
    let chunks = futures_util::stream::try_unfold((0, Some(first_chunk)), move |(offset, chunk)| {
        let next_chunk = read_chunk(offset);
        async move {
            let chunk = match chunk {
                Some(chunk) => chunk,
                None if offset < total_bytes => next_chunk.await?.0,
                None => Vec::new(),
            };
            let next_offset = offset + chunk.len() as u64;
            Ok::<_, HttpError>((!chunk.is_empty()).then_some((chunk, (next_offset, None))))
        }
    });
    Ok((total_bytes, Body::from_stream(chunks)))
}

pub(super) async fn get_status(State(state): State<Arc<ApiState>>) -> Result<Json<StatusResponse>, HttpError> {
    match tokio::join!(state.find_running_thread(0).call_api(ApiRequest::GetStatus), describe_servers(&state)) {
        (ApiResponse::Status(status), servers) => {
            let (servers, is_ready) = (servers?.servers, state.check_readiness().await.is_ok());
            Ok(Json(StatusResponse { is_ready, servers, ..(*status).into() }))
        }
        (response, _) => Err(convert_to_error(response)),
    }
}
