//! Plays a replay file through the same requests as a live session.

use framelog_protocol::{DecodeError, Replay, RoomId, RoomSettings, SeatSet};

use crate::local_inputs::LocalInputs;
use crate::log::FrameQueue;
use crate::presses::PressLatch;
use crate::rollback::{Rollback, StepLimits};
use crate::{AdvanceReport, Request, RequestSource};

/// The most frames that one `advance` call queues.
const MAX_STEP_FRAME_COUNT: u32 = 10_000;

/// A finished match. It never rolls back, and uses only state slot 0.
#[derive(Debug)]
pub struct ReplaySession {
    room_id: RoomId,
    settings: RoomSettings,
    frame_count: u32,
    metadata: Box<str>,
    frames: FrameQueue,
    rollback: Rollback,
}

impl ReplaySession {
    /// Verifies the digest and every entry of a replay file.
    pub fn new(file: &[u8]) -> Result<Self, DecodeError> {
        Replay::decode(file).map(Self::from_replay)
    }

    /// Like [`Self::new`], but also accepts the partial replay of a lost match, whose last frame is not the match's end.
    pub fn from_partial_file(file: &[u8]) -> Result<Self, DecodeError> {
        Replay::decode_partial(file).map(Self::from_replay)
    }

    fn from_replay(replay: Replay) -> Self {
        let settings = *replay.history.get_settings();
        Self {
            room_id: replay.room_id,
            settings,
            frame_count: replay.history.get_frame_count(),
            metadata: replay.history.get_creation().metadata.clone(),
            frames: FrameQueue::new(None, replay.stream.to_vec()),
            rollback: Rollback::new(&settings, 0, 0, false),
        }
    }

    pub fn get_room_id(&self) -> RoomId {
        self.room_id
    }

    pub fn get_settings(&self) -> &RoomSettings {
        &self.settings
    }

    /// Returns the `metadata` of the room's creation.
    pub fn get_metadata(&self) -> &str {
        &self.metadata
    }

    /// Returns the number of frames in the match.
    pub fn get_frame_count(&self) -> u32 {
        self.frame_count
    }

    pub fn has_ended(&self) -> bool {
        self.rollback.get_frame() == self.frame_count
    }

    /// Queues the requests for the next `frame_count` frames, at most 10,000. The caller sets the pace.
    pub fn advance(&mut self, frame_count: u32) -> AdvanceReport {
        let confirmed_end = self.rollback.get_frame() + frame_count.min(MAX_STEP_FRAME_COUNT);
        let limits = StepLimits { confirmed_end, predicted_end: 0, match_end: self.frame_count, unsaved_end: 0 };
        let local_inputs = LocalInputs::new(SeatSet::EMPTY, self.settings.input_bytes, 0);
        self.rollback.step(&mut self.frames, &local_inputs, &mut PressLatch::default(), limits)
    }
}

impl RequestSource for ReplaySession {
    fn poll_request(&mut self) -> Option<Request<'_>> {
        self.rollback.requests.poll()
    }

    fn report_checksum(&mut self, _frame: u32, _checksum: u64) {}
}
