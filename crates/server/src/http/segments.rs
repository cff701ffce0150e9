//! Serves a room's segments to a CDN. The path has a token, so no request needs an API key.

mod replay_index;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use framelog_cluster::{ApiError, ApiRequest, ApiResponse, SegmentStatus, UnavailableReason};
use framelog_protocol::{HttpGrant, RoomId, Segment};
use tokio::sync::Semaphore;
use tokio::time::{Duration, Instant, sleep, timeout};

use self::replay_index::ReplayIndex;
use super::archived::REQUEST_TIMEOUT;
use super::error::HttpError;
use super::rooms::convert_to_error;
use super::{ApiState, MAX_CONNECTION_COUNT};

/// A request waits this long for its segment, which exceeds the segment's duration. A viewer who asks for the next one
/// at once therefore causes one fetch.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// Covers the jitter of frames, and limits the lookups of a request in a paused room.
const WAIT_MARGIN: Duration = Duration::from_millis(100);
/// Viewers leave most of the connections, and of the nodes' queues, to the backend.
const MAX_REQUEST_COUNT: usize = MAX_CONNECTION_COUNT / 2;

type SharedIndex = Arc<tokio::sync::Mutex<ReplayIndex>>;

pub(super) struct SegmentService {
    request_permits: Semaphore,
    /// The indices of ended rooms, from the most to the least recently used.
    replay_indices: Mutex<VecDeque<(RoomId, SharedIndex)>>,
}

impl Default for SegmentService {
    fn default() -> Self {
        Self { request_permits: Semaphore::new(MAX_REQUEST_COUNT), replay_indices: Mutex::default() }
    }
}

impl SegmentService {
    fn get_replay_index(&self, room_id: RoomId) -> SharedIndex {
        let mut indices = self.replay_indices.lock().expect("no holder of the lock panics");
        let position = indices.iter().position(|(other_id, _)| *other_id == room_id);
        let known = position.and_then(|position| indices.remove(position));
        let index = known.map_or_else(|| Arc::new(ReplayIndex::new(room_id).into()), |(_, index)| index);
        indices.truncate(MAX_REQUEST_COUNT - 1);
        indices.push_front((room_id, index.clone()));
        index
    }
}

/// Returns the path that a segment's index follows. It is the same for all viewers with one delay, so they share a cache.
pub(super) fn issue_segment_path(state: &ApiState, room_id: RoomId, delay_ms: u32) -> String {
    let token = state.credentials.get_current().key_ring.issue_http_token(room_id, HttpGrant::Viewer { delay_ms });
    format_segment_path(room_id, delay_ms, &token)
}

fn format_segment_path(room_id: RoomId, delay_ms: u32, token: &str) -> String {
    format!("/segments/{room_id}/{delay_ms}/{token}/")
}

type SegmentPath = Result<Path<(String, u32, String, u32)>, PathRejection>;

/// Returns the room, the delay and the index. Each segment has one spelling, so no other can bypass the cache.
fn verify_path(state: &ApiState, uri: &Uri, path: SegmentPath) -> Option<(RoomId, u32, u32)> {
    let Path((room_id, delay_ms, token, index)) = path.ok()?;
    let (room_id, token) = (room_id.parse().ok()?, token.to_ascii_lowercase());
    let is_canonical =
        uri.path_and_query()?.as_str() == format!("{}{index}", format_segment_path(room_id, delay_ms, &token));
    let key_ring = &state.credentials.get_current().key_ring;
    (is_canonical && key_ring.verify_http_token(room_id, HttpGrant::Viewer { delay_ms }, token.as_bytes()))
        .then_some((room_id, delay_ms, index))
}

pub(super) async fn download_segment(State(state): State<Arc<ApiState>>, uri: Uri, path: SegmentPath) -> Response {
    let read_file = async {
        let (room_id, delay_ms, index) = verify_path(&state, &uri, path).ok_or_else(|| {
            let message = "the path must be a spectator token's segment_path and a segment's index, without a query";
            HttpError::new(StatusCode::NOT_FOUND, "unknown_path", message)
        })?;
        let _permit = state
            .segments
            .request_permits
            .try_acquire()
            .map_err(|_| ApiError::from(UnavailableReason::TooManyRequests))?;
        let stream = timeout(REQUEST_TIMEOUT, wait_for_segment(&state, room_id, delay_ms, index)).await;
        let stream = stream.map_err(|_| ApiError::from(UnavailableReason::Timeout))??;
        Ok::<_, HttpError>(Segment { room_id, index, stream: &stream }.encode())
    };
    let result = read_file.await;
    // A cached error keeps the viewers' retries away from the servers.
    let cache_control = if result.is_ok() { "public, max-age=31536000, immutable" } else { "public, max-age=1" };
    let headers = [(header::CACHE_CONTROL, cache_control), (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")];
    let response = (headers, result).into_response();
    state.metrics.count_response(response.status().as_u16());
    response
}

/// Returns the entries of the segment.
async fn wait_for_segment(state: &ApiState, room_id: RoomId, delay_ms: u32, index: u32) -> Result<Vec<u8>, HttpError> {
    let deadline = Instant::now() + MAX_WAIT;
    loop {
        let status = match state.choose_thread().call_api(ApiRequest::ReadSegment { room_id, index, delay_ms }).await {
            ApiResponse::Segment(SegmentStatus::Archived) => {
                state.segments.get_replay_index(room_id).lock().await.read_segment(state, index, delay_ms).await?
            }
            ApiResponse::Segment(status) => status,
            response => return Err(convert_to_error(response)),
        };
        match status {
            SegmentStatus::Ready(stream) => return Ok(stream),
            SegmentStatus::Pending { wait_us } if Duration::from_micros(wait_us) < deadline - Instant::now() => {
                sleep(Duration::from_micros(wait_us) + WAIT_MARGIN).await;
            }
            _ => {
                let message =
                    format!("segment {index} is not complete, or is within delay_ms = {delay_ms}; retry in 1 s");
                return Err(HttpError::new(StatusCode::NOT_FOUND, "segment_not_ready", message));
            }
        }
    }
}
