//! The handlers that return pages: the room listing and the result feed. Also the early expiry of results.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{RawQuery, State};
use axum::{Extension, Json};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use framelog_cluster::{ApiRequest, ApiResponse, FeedCursor};
use tokio::time::Instant;

use super::ApiState;
use super::archived::{MAX_BUCKET_READ_COUNT, take_exported_rooms};
use super::error::HttpError;
use super::namespaces::KeyNamespace;
use super::request::{decode_body, decode_body_with_limit, decode_query};
use super::rooms::convert_to_error;
use crate::api::{
    ExpireResultsRequest, ListRoomsRequest, ListRoomsResponse, ListedRoom, ReadResultsRequest, ReadResultsResponse,
};

/// A cursor has up to 110 KiB, and one of an earlier release about 32 bytes for each node.
pub(super) const MAX_FEED_BODY_BYTES: usize = 512 << 10;
const DEFAULT_PAGE_LIMIT: usize = 1000;

fn parse_cursor<T>(text: Option<String>, parse_text: impl Fn(&str) -> Option<T>) -> Result<Option<T>, HttpError> {
    let build_error =
        || HttpError::from_invalid_field("cursor", "cursor must be the unchanged next_cursor of a page of this path");
    text.map(|text| parse_text(&text).ok_or_else(build_error)).transpose()
}

pub(super) async fn list_rooms(
    State(state): State<Arc<ApiState>>,
    Extension(namespace): Extension<KeyNamespace>,
    RawQuery(query): RawQuery,
) -> Result<Json<ListRoomsResponse>, HttpError> {
    let query: ListRoomsRequest = decode_query(&query.unwrap_or_default())?;
    let previous_room_id = parse_cursor(query.cursor, |text| text.parse().ok())?;
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_LIMIT);
    let request = namespace.wrap_request(ApiRequest::ListRooms { previous_room_id, phase: query.state, limit });
    match state.choose_thread().call_api(request).await {
        ApiResponse::Rooms(page) if page.is_complete || query.allow_partial => {
            let rooms =
                page.rooms.into_iter().map(|(room_id, state)| ListedRoom { room_id: room_id.to_string(), state });
            let next_cursor = page.last_room_id.map(|room_id| room_id.to_string());
            Ok(Json(ListRoomsResponse { rooms: rooms.collect(), next_cursor, is_complete: page.is_complete }))
        }
        ApiResponse::Rooms(_) => {
            let message = "the registry is being rebuilt, and waits for servers that may have rooms of this page; start \
                           those that `framelog status` lists as down, or if they are gone for good run \
                           `framelog recover --lost-servers` with their ids; allow_partial=true lists the known rooms";
            Err(HttpError::from_unavailable("unreachable_server", message, 1))
        }
        response => Err(convert_to_error(response)),
    }
}

pub(super) async fn read_results(
    State(state): State<Arc<ApiState>>,
    Extension(namespace): Extension<KeyNamespace>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<ReadResultsResponse>, HttpError> {
    let request: ReadResultsRequest = decode_body_with_limit(body, MAX_FEED_BODY_BYTES)?;
    #[allow(clippy::disallowed_methods, reason = "a cursor of an earlier release is dated by the wall clock")]
    let now_unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
    let cursor =
        parse_cursor(request.cursor, |text| FeedCursor::decode(&URL_SAFE_NO_PAD.decode(text).ok()?, now_unix_ms))?;
    let limit = request.limit.unwrap_or(DEFAULT_PAGE_LIMIT);
    let start = Instant::now();
    let read_page = async |limit| {
        let request = namespace.clone().wrap_request(ApiRequest::ReadResults { cursor: cursor.clone(), limit });
        match state.choose_thread().call_api(request).await {
            ApiResponse::Results(page) => Ok(page),
            response => Err(convert_to_error(response)),
        }
    };
    let mut page = read_page(limit).await?;
    if state.bucket.is_some() && page.lost_room_ids.len() > MAX_BUCKET_READ_COUNT {
        page = read_page(MAX_BUCKET_READ_COUNT).await?;
    }
    let exported_rooms = take_exported_rooms(&state, start, &mut page.lost_room_ids).await?;
    // A cursor can name rooms, and its caller can forge it.
    let rooms = page.rooms.into_iter().filter(|room| namespace.can_access(&room.namespace));
    Ok(Json(ReadResultsResponse {
        rooms: rooms.map(Into::into).chain(exported_rooms).collect(),
        lost_rooms: page.lost_room_ids.iter().map(ToString::to_string).collect(),
        next_cursor: URL_SAFE_NO_PAD.encode(page.cursor.encode()),
        has_more: page.has_more,
        is_complete: page.is_complete,
        has_gap: page.has_missed_results || !page.lost_room_ids.is_empty(),
    }))
}

pub(super) async fn expire_results(
    State(state): State<Arc<ApiState>>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<ExpireResultsRequest>, HttpError> {
    let request @ ExpireResultsRequest { older_than_s } = decode_body(body)?;
    match state.choose_thread().call_api(ApiRequest::ExpireResults { min_age_s: older_than_s }).await {
        ApiResponse::ResultsExpired => Ok(Json(request)),
        response => Err(convert_to_error(response)),
    }
}
