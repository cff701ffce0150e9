//! The handlers for ranked and tournament play: pauses, referee tokens and verdicts.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::extract::rejection::BytesRejection;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use framelog_cluster::ApiRequest;
use framelog_protocol::{HttpGrant, Outcome, Verdict, VerdictSource};

use super::ApiState;
use super::error::HttpError;
use super::request::{NoFields, decode_body};
use super::rooms::{RoomPath, parse_room_id, request_room};
use crate::api::{RefereeTokenResponse, RoomResponse, VerdictRequest};

/// The only route that accepts a referee token.
pub(super) const VERDICT_ROUTE: &str = "/v1/rooms/{room_id}/verdict";

type Body = Result<Bytes, BytesRejection>;

pub(super) async fn pause_room(
    State(state): State<Arc<ApiState>>,
    path: RoomPath,
    body: Body,
) -> Result<Json<RoomResponse>, HttpError> {
    let (room_id, NoFields {}) = (parse_room_id(path)?, decode_body(body)?);
    request_room(&state, ApiRequest::SetPaused { room_id, is_paused: true }).await
}

pub(super) async fn resume_room(
    State(state): State<Arc<ApiState>>,
    path: RoomPath,
    body: Body,
) -> Result<Json<RoomResponse>, HttpError> {
    let (room_id, NoFields {}) = (parse_room_id(path)?, decode_body(body)?);
    request_room(&state, ApiRequest::SetPaused { room_id, is_paused: false }).await
}

pub(super) async fn create_referee_token(
    State(state): State<Arc<ApiState>>,
    path: RoomPath,
    body: Body,
) -> Result<impl IntoResponse, HttpError> {
    let (room_id, NoFields {}) = (parse_room_id(path)?, decode_body(body)?);
    _ = request_room(&state, ApiRequest::AddReferee { room_id }).await?;
    let token = state.credentials.get_current().key_ring.issue_http_token(room_id, HttpGrant::Referee);
    Ok((StatusCode::CREATED, Json(RefereeTokenResponse { token })))
}

/// The response has only the outcome, because a referee token does not permit reading the room.
pub(super) async fn record_verdict(
    State(state): State<Arc<ApiState>>,
    Extension(source): Extension<VerdictSource>,
    path: RoomPath,
    body: Body,
) -> Result<impl IntoResponse, HttpError> {
    let (room_id, VerdictRequest { frame, text }) = (parse_room_id(path)?, decode_body(body)?);
    let verdict = Verdict { outcome: Outcome { frame, text }, source };
    let Json(room) = request_room(&state, ApiRequest::RecordVerdict { room_id, verdict }).await?;
    Ok(Json(room.outcome))
}
