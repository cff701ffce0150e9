//! The handlers that act on a live room: commands, kicks and seat tokens.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, PathRejection};
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_protocol::RoomId;

use super::ApiState;
use super::error::HttpError;
use super::request::{decode_body, parse_idempotency_key};
use super::rooms::{RoomPath, convert_to_error, parse_room_id, request_room};
use crate::api::{CommandRequest, CommandResponse, KickRequest, SeatTokenRequest, SeatTokenResponse};

type SeatPath = Result<Path<(String, String)>, PathRejection>;

fn parse_seat_path(path: SeatPath) -> Result<(RoomId, usize), HttpError> {
    let (room_id, seat) = path.map(|Path(parts)| parts).unwrap_or_default();
    let seat = seat.parse().map_err(|_| HttpError::from_invalid_field("seat", "seat must be a seat's index"));
    Ok((parse_room_id(Ok(Path(room_id)))?, seat?))
}

pub(super) async fn send_command(
    State(state): State<Arc<ApiState>>,
    path: RoomPath,
    headers: HeaderMap,
    body: Result<Bytes, BytesRejection>,
) -> Result<impl IntoResponse, HttpError> {
    let (room_id, idempotency_key) = (parse_room_id(path)?, parse_idempotency_key(&headers)?);
    let payload = match decode_body(body)? {
        CommandRequest { payload: Some(text), payload_base64: None } => text.into_bytes(),
        CommandRequest { payload: None, payload_base64: Some(text) } => STANDARD
            .decode(text)
            .map_err(|error| HttpError::from_invalid_field("payload_base64", format!("payload_base64: {error}")))?,
        _ => Err(HttpError::from_invalid_field("payload", "exactly one of payload and payload_base64 is required"))?,
    };
    match state.choose_thread().call_api(ApiRequest::SendCommand { room_id, payload, idempotency_key }).await {
        ApiResponse::CommandConfirmed { frame } => Ok((StatusCode::CREATED, Json(CommandResponse { frame }))),
        response => Err(convert_to_error(response)),
    }
}

pub(super) async fn kick_seat(
    State(state): State<Arc<ApiState>>,
    path: SeatPath,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, HttpError> {
    let ((room_id, seat), KickRequest { generation }) = (parse_seat_path(path)?, decode_body(body)?);
    let response = request_room(&state, ApiRequest::KickSeat { room_id, seat, generation }).await.into_response();
    Ok(response)
}

pub(super) async fn create_seat_token(
    State(state): State<Arc<ApiState>>,
    path: SeatPath,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, HttpError> {
    let ((room_id, seat), SeatTokenRequest { backfill: is_backfill, players }) =
        (parse_seat_path(path)?, decode_body(body)?);
    if !is_backfill && !players.is_empty() {
        return Err(HttpError::from_invalid_field("players", "players needs backfill to be true"));
    }
    let response =
        match state.choose_thread().call_api(ApiRequest::CreateSeatToken { room_id, seat, is_backfill, players }).await
        {
            ApiResponse::SeatToken { token, generation } => {
                (StatusCode::CREATED, Json(SeatTokenResponse { token, generation })).into_response()
            }
            response => convert_to_error(response).into_response(),
        };
    Ok(response)
}
