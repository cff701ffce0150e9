//! The ordered requests through which every kind of session drives a game.

use crate::FrameInputs;

/// A step that the game must perform, in order.
///
/// "The state at frame f" is the state before the inputs of frame f are applied. The game holds
/// [`SessionConfig::get_slot_count`](crate::SessionConfig::get_slot_count) saved states, indexed by `slot`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request<'a> {
    /// Copy the current state, which is at `frame`, into `slot`.
    SaveState { frame: u32, slot: usize },
    /// Replace the current state with the one in `slot`, which is at `frame`.
    LoadState { frame: u32, slot: usize },
    /// Apply `inputs` to the current state, which is at `frame`. They may be predictions.
    AdvanceFrame { frame: u32, inputs: FrameInputs<'a> },
    /// `inputs` are final for `frame`, and so is the resulting state, which is in `slot`. Every frame is confirmed
    /// exactly once, in order. This is the time for effects that cannot be undone, such as announcing a knockout.
    ConfirmFrame { frame: u32, inputs: FrameInputs<'a>, slot: usize },
    /// Hash the state in `slot`, the final result of `frame`, and pass the hash to `report_checksum`.
    /// A game that ignores this request has no desync detection.
    ReportChecksum { frame: u32, slot: usize },
}

/// A live session, a replay or a synctest: one game loop serves all of them.
pub trait RequestSource {
    /// Returns the next request. The game must perform all of them, in order, after each `advance`.
    fn poll_request(&mut self) -> Option<Request<'_>>;

    /// Answers [`Request::ReportChecksum`].
    fn report_checksum(&mut self, frame: u32, checksum: u64);
}

/// What one `advance` call did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AdvanceReport {
    /// The frame that the game's state is at after the requests: the number of frames simulated.
    pub frame: u32,
    /// The number of frames confirmed to the game so far.
    pub confirmed_frame_count: u32,
    /// The ticks of the session's clock that elapsed since the previous call.
    pub tick_count: u32,
    /// The frames simulated for the first time.
    pub new_frame_count: u32,
    /// The frames simulated again after a misprediction.
    pub rollback_depth_frames: u32,
    /// The frames for which no local input will be sent, because the session was too far behind the room.
    pub skipped_frame_count: u32,
    /// A new frame was due, but the prediction window is full.
    pub is_frozen: bool,
}
