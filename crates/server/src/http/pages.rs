//! The handlers that return pages: the room listing and the result feed.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{RawQuery, State};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use framelog_cluster::{ApiRequest, ApiResponse, FeedCursor};

use super::ApiState;
use super::error::HttpError;
use super::request::{decode_body_with_limit, decode_query};
use super::rooms::convert_to_error;
use crate::api::{ListRoomsRequest, ListRoomsResponse, ListedRoom, ReadResultsRequest, ReadResultsResponse};

/// A cursor has up to about 32 bytes for each node.
pub(super) const MAX_FEED_BODY_BYTES: usize = 512 << 10;
const DEFAULT_PAGE_LIMIT: usize = 1000;

fn parse_cursor<T>(text: Option<String>, parse_text: impl Fn(&str) -> Option<T>) -> Result<Option<T>, HttpError> {
    let build_error =
        || HttpError::from_invalid_field("cursor", "cursor must be the unchanged next_cursor of a page of this path");
    text.map(|text| parse_text(&text).ok_or_else(build_error)).transpose()
}

pub(super) async fn list_rooms(
    State(state): State<Arc<ApiState>>,
    RawQuery(query): RawQuery,
) -> Result<Json<ListRoomsResponse>, HttpError> {
    let query: ListRoomsRequest = decode_query(&query.unwrap_or_default())?;
    let previous_room_id = parse_cursor(query.cursor, |text| text.parse().ok())?;
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_LIMIT);
    match state.choose_thread().call_api(ApiRequest::ListRooms { previous_room_id, phase: query.state, limit }).await {
        ApiResponse::Rooms(page) if page.is_complete || query.allow_partial => {
            let rooms =
                page.rooms.into_iter().map(|(room_id, state)| ListedRoom { room_id: room_id.to_string(), state });
            let next_cursor = page.last_room_id.map(|room_id| room_id.to_string());
            Ok(Json(ListRoomsResponse { rooms: rooms.collect(), next_cursor, is_complete: page.is_complete }))
        }
        ApiResponse::Rooms(_) => {
            let message = "a server that is starting, has failed or is unreachable may have rooms of this page; \
                           repeat the request, or set allow_partial=true";
            Err(HttpError::from_unavailable("unreachable_server", message, 1))
        }
        response => Err(convert_to_error(response)),
    }
}

pub(super) async fn read_results(
    State(state): State<Arc<ApiState>>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<ReadResultsResponse>, HttpError> {
    let request: ReadResultsRequest = decode_body_with_limit(body, MAX_FEED_BODY_BYTES)?;
    let cursor = parse_cursor(request.cursor, |text| FeedCursor::decode(&URL_SAFE_NO_PAD.decode(text).ok()?))?;
    let limit = request.limit.unwrap_or(DEFAULT_PAGE_LIMIT);
    match state.choose_thread().call_api(ApiRequest::ReadResults { cursor, limit }).await {
        ApiResponse::Results(page) => Ok(Json(ReadResultsResponse {
            rooms: page.rooms.into_iter().map(Into::into).collect(),
            next_cursor: URL_SAFE_NO_PAD.encode(page.cursor.encode()),
            has_more: page.has_more,
            is_complete: page.is_complete,
            has_gap: page.has_gap,
        })),
        response => Err(convert_to_error(response)),
    }
}
