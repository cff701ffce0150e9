//! Answers from the bucket for the rooms that the cluster no longer has.

use axum::body::Body;
use framelog_cluster::{ApiError, ApiRequest, ApiResponse, RoomInfo};
use framelog_protocol::RoomId;
use futures_util::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::{Duration, Instant, timeout_at};

use super::ApiState;
use super::error::HttpError;
use super::rooms::convert_to_error;
use crate::api::{RoomResponse, TimelineResponse};
use crate::bucket::Bucket;

/// A node answers within 4 s, and every request within 5 s.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_millis(4900);

/// The lost rooms of one page of the feed, which are all read from the bucket at once.
pub(super) const MAX_BUCKET_READ_COUNT: usize = 64;

#[derive(Clone, Copy)]
pub(super) enum RoomPart {
    Room,
    Result,
    Timeline,
}

impl RoomPart {
    fn convert_room(self, room: RoomInfo) -> Result<Value, HttpError> {
        Ok(match self {
            Self::Room => json!(RoomResponse::from(room)),
            Self::Result => json!(RoomResponse::from(room).result.ok_or(ApiError::RoomNotEnded)?),
            Self::Timeline => json!(room.report.as_ref().map(TimelineResponse::from).unwrap_or_default()),
        })
    }

    fn select_from_document(self, mut document: Value) -> Value {
        match self {
            Self::Room => document["room"].take(),
            Self::Result => document["room"]["result"].take(),
            Self::Timeline => document["timeline"].take(),
        }
    }
}

/// Returns what `read` finds in the bucket, in place of the cluster's `error`. A result is final, so that is always right.
async fn read_from_bucket<T>(
    state: &ApiState,
    start: Instant,
    error: HttpError,
    read: impl AsyncFnOnce(&Bucket) -> anyhow::Result<Option<T>>,
) -> Result<T, HttpError> {
    let Some(bucket) = state.bucket.as_ref().filter(|_| error.may_hide_result()) else { return Err(error) };
    match timeout_at(start + REQUEST_TIMEOUT, read(bucket)).await {
        Ok(Ok(value)) => value.ok_or(error),
        _ if !error.denies_result() => Err(error),
        _ => Err(create_outage_error()),
    }
}

fn create_outage_error() -> HttpError {
    let message = "no server has the room, and the object store of --archive-url, which may have it, does not answer";
    HttpError::from_unavailable("archive_unavailable", message, 1)
}

/// Removes the rooms that the bucket has from `lost_room_ids`, and returns them. It is for a request from `start`.
pub(super) async fn take_exported_rooms(
    state: &ApiState,
    start: Instant,
    lost_room_ids: &mut Vec<RoomId>,
) -> Result<Vec<RoomResponse>, HttpError> {
    let Some(bucket) = &state.bucket else { return Ok(Vec::new()) };
    let read_room = async |room_id| -> anyhow::Result<Option<RoomResponse>> {
        let room = bucket.read_room(room_id).await?.map(|document| RoomPart::Room.select_from_document(document));
        Ok(room.map(serde_json::from_value).transpose()?)
    };
    let reads = try_join_all(lost_room_ids.iter().copied().map(read_room));
    let Ok(Ok(rooms)) = timeout_at(start + REQUEST_TIMEOUT, reads).await else { return Err(create_outage_error()) };
    let mut results = rooms.iter();
    lost_room_ids.retain(|_| results.next().is_some_and(Option::is_none));
    Ok(rooms.into_iter().flatten().collect())
}

/// Returns `part` of the room with which a node answers `request`.
pub(super) async fn find_room_part(
    state: &ApiState,
    room_id: RoomId,
    request: ApiRequest,
    part: RoomPart,
) -> Result<Value, HttpError> {
    let start = Instant::now();
    match state.choose_thread().call_api(request).await {
        ApiResponse::Room(room) => part.convert_room(*room),
        response => {
            let read_room = async |bucket: &Bucket| bucket.read_room(room_id).await;
            Ok(part.select_from_document(read_from_bucket(state, start, convert_to_error(response), read_room).await?))
        }
    }
}

/// Returns the size and the content of the replay, for a request from `start` that the cluster has answered with `error`.
pub(super) async fn open_exported_replay(
    state: &ApiState,
    start: Instant,
    room_id: RoomId,
    error: HttpError,
) -> Result<(u64, Body), HttpError> {
    let object = read_from_bucket(state, start, error, async |bucket| bucket.open_replay(room_id).await).await?;
    Ok((object.meta.size, Body::from_stream(object.into_stream())))
}
