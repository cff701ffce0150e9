//! Where the segments of an ended room lie in its replay, and when the players got them.

use std::time::{SystemTime, UNIX_EPOCH};

use axum::http::StatusCode;
use framelog_cluster::{ApiRequest, ApiResponse, SegmentStatus};
use framelog_protocol::{DecodeError, History, Reader, Replay, RoomId, Segment};

use crate::http::ApiState;
use crate::http::error::HttpError;
use crate::http::rooms::convert_to_error;

#[derive(Clone, Copy)]
struct SegmentEnd {
    offset: u64,
    /// The time of the last entry, from the room's creation.
    time_ms: u32,
}

/// It grows as far as requests need it, and a request that times out leaves its progress to the next.
pub(super) struct ReplayIndex {
    room_id: RoomId,
    /// The state after the entries before `offset`.
    history: Option<History>,
    offset: u64,
    segment_ends: Vec<SegmentEnd>,
}

#[expect(clippy::disallowed_methods, reason = "an archived room has no clock but the times in its log")]
fn read_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |duration| duration.as_millis() as u64)
}

fn build_decode_error(error: DecodeError) -> HttpError {
    HttpError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", format!("the room's replay cannot be read: {error}"))
}

impl ReplayIndex {
    pub fn new(room_id: RoomId) -> Self {
        Self { room_id, history: None, offset: Replay::HEADER_BYTES as u64, segment_ends: Vec::new() }
    }

    pub async fn read_segment(
        &mut self,
        state: &ApiState,
        index: u32,
        delay_ms: u32,
    ) -> Result<SegmentStatus, HttpError> {
        let index = index as usize;
        while self.segment_ends.len() <= index {
            if self.history.as_ref().is_some_and(History::has_ended) {
                let message =
                    format!("the room has {} segments, so it has no segment {index}", self.segment_ends.len());
                return Err(HttpError::new(StatusCode::NOT_FOUND, "segment_not_found", message));
            }
            let chunk = self.read_chunk(state, self.offset).await?;
            self.index_chunk(&chunk).map_err(build_decode_error)?;
        }
        let end = self.segment_ends[index];
        // A match that began before version 0.3 has no times, so no delay is known to have passed.
        let created_unix_ms = self.history.as_ref().and_then(History::get_created_unix_ms).unwrap_or(u64::MAX);
        let due_unix_ms = created_unix_ms.saturating_add(u64::from(end.time_ms) + u64::from(delay_ms));
        if let wait_ms @ 1.. = due_unix_ms.saturating_sub(read_unix_time_ms())
            && delay_ms > 0
        {
            return Ok(SegmentStatus::Pending { wait_us: wait_ms.saturating_mul(1000) });
        }
        let start =
            index.checked_sub(1).map_or(Replay::HEADER_BYTES as u64, |previous| self.segment_ends[previous].offset);
        let (byte_count, mut stream) = ((end.offset - start) as usize, Vec::new());
        while stream.len() < byte_count {
            stream.extend(self.read_chunk(state, start + stream.len() as u64).await?);
        }
        stream.truncate(byte_count);
        Ok(SegmentStatus::Ready(stream))
    }

    /// Returns at least one byte of the replay from `offset` on.
    async fn read_chunk(&self, state: &ApiState, offset: u64) -> Result<Vec<u8>, HttpError> {
        match state.choose_thread().call_api(ApiRequest::ReadReplay { room_id: self.room_id, offset }).await {
            ApiResponse::ReplayChunk { bytes, .. } if bytes.is_empty() => {
                Err(build_decode_error(DecodeError::Truncated))
            }
            ApiResponse::ReplayChunk { bytes, .. } => Ok(bytes),
            response => Err(convert_to_error(response)),
        }
    }

    /// Takes in the whole entries of `chunk`, which starts at `offset` and is larger than any entry.
    fn index_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        let (mut reader, chunk_end) = (Reader::new(chunk), self.offset + chunk.len() as u64);
        let mut payload = reader.read_prefixed()?;
        loop {
            let history = match &mut self.history {
                Some(history) => history.apply(payload).map(|_| history)?,
                absent => absent.insert(History::from_first_entry_with_report(payload)?),
            };
            self.offset = chunk_end - reader.get_remaining().len() as u64;
            let indices = Segment::get_entry_range(history.get_settings(), self.segment_ends.len() as u32);
            if history.get_length() == indices.end || history.has_ended() {
                self.segment_ends.push(SegmentEnd { offset: self.offset, time_ms: history.get_report_time_ms() });
            }
            match reader.read_prefixed() {
                Ok(next_payload) if !history.has_ended() => payload = next_payload,
                _ => return Ok(()),
            }
        }
    }
}
