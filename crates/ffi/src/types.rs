//! The plain data that crosses the ABI. `web/src/abi.ts` mirrors these layouts for wasm32.

use std::ffi::c_char;

use framelog_client::{AdvanceReport, Refusal, SessionConfig, SessionError, SessionState};

/// Changes whenever a layout or a signature changes. Compare it with `framelog_get_abi_version`.
pub const FRAMELOG_ABI_VERSION: u32 = 1;

/// The result of a call. Errors are negative.
#[repr(i32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FramelogStatus {
    Ok = 0,
    /// A `poll` function has nothing to return.
    Empty = 1,
    InvalidArgument = -1,
    /// The function does not apply to this kind of session.
    Unsupported = -2,
    /// The operating system refused a socket or random bytes.
    SystemError = -3,
    /// A synctest found that the game is not deterministic.
    SyncTestFailed = -4,
    /// A defect in framelog. Only `framelog_session_destroy` may follow.
    InternalError = -5,
    /// Too many commands are waiting to be confirmed. Try again later.
    QueueFull = -6,
    /// The session holds no seat, or its match is over.
    NotPlaying = -7,
}

/// Start from `framelog_get_default_config`.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct FramelogConfig {
    /// How many frames the game may simulate past the last confirmed frame.
    pub prediction_window_frames: u32,
    /// How many frames after it was sampled a local input takes effect.
    pub input_delay_frames: u32,
    /// The most new frames that one advance simulates while the game works through a backlog.
    pub catch_up_frames_per_advance: u32,
    /// How long the session runs without progress from the room before it fails.
    pub pause_timeout_ms: u32,
}

impl From<SessionConfig> for FramelogConfig {
    fn from(config: SessionConfig) -> Self {
        Self {
            prediction_window_frames: config.prediction_window_frames,
            input_delay_frames: config.input_delay_frames,
            catch_up_frames_per_advance: config.catch_up_frames_per_advance,
            pause_timeout_ms: config.pause_timeout_ms,
        }
    }
}

impl From<FramelogConfig> for SessionConfig {
    fn from(config: FramelogConfig) -> Self {
        Self {
            prediction_window_frames: config.prediction_window_frames,
            input_delay_frames: config.input_delay_frames,
            catch_up_frames_per_advance: config.catch_up_frames_per_advance,
            pause_timeout_ms: config.pause_timeout_ms,
        }
    }
}

/// The constant properties of a session.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct FramelogInfo {
    /// 0 in a synctest.
    pub room_id: u64,
    pub seat_count: u32,
    /// 0 in a synctest.
    pub tick_hz: u32,
    pub input_bytes: u32,
    /// Bit `n` is set if this session plays seat `n`.
    pub local_seats: u32,
    /// The number of states that the game must be able to hold.
    pub slot_count: u32,
}

#[repr(u32)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FramelogState {
    /// No server has admitted the session yet.
    #[default]
    Joining,
    /// The match has not started.
    Waiting,
    CatchingUp,
    Playing,
    /// No server has been heard recently. The session reconnects by itself.
    Interrupted,
    Ended,
    Left,
    Failed,
}

impl From<SessionState> for FramelogState {
    fn from(state: SessionState) -> Self {
        match state {
            SessionState::Joining => Self::Joining,
            SessionState::Waiting => Self::Waiting,
            SessionState::CatchingUp => Self::CatchingUp,
            SessionState::Playing => Self::Playing,
            SessionState::Interrupted => Self::Interrupted,
            SessionState::Ended => Self::Ended,
            SessionState::Left => Self::Left,
            SessionState::Failed(_) => Self::Failed,
        }
    }
}

/// The current condition of a session.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct FramelogStats {
    pub state: FramelogState,
    /// 1 if the session is over and has nothing more to send, otherwise 0.
    pub is_closed: u32,
    /// The smoothed round-trip time, or 0 if it is not known yet.
    pub rtt_us: u32,
    /// How much earlier than necessary inputs are sent, to cover jitter.
    pub margin_us: u32,
    /// The time until an advance next has work to do.
    pub next_tick_delay_us: u32,
}

/// The progress of a session from a replay or a segment.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct FramelogReplayPosition {
    /// The frame that the game's state is at after the requests.
    pub frame: u32,
    /// The number of frames in the match, or in its segments so far.
    pub frame_count: u32,
    /// The index of the segment to fetch, or 0 if the session has all frames.
    pub next_segment_index: u32,
    /// 1 if the game needs another advance to reach the frame of a seek, otherwise 0.
    pub is_seeking: u32,
}

/// What one advance did.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct FramelogAdvanceReport {
    /// The frame that the game's state is at after the requests.
    pub frame: u32,
    pub confirmed_frame_count: u32,
    /// The frames simulated for the first time.
    pub new_frame_count: u32,
    /// The frames simulated again after a misprediction.
    pub rollback_depth_frames: u32,
    /// The frames for which no local input will be sent, because the session was too far behind.
    pub skipped_frame_count: u32,
    /// 1 if a new frame was due but the prediction window is full, otherwise 0.
    pub is_frozen: u32,
}

impl From<AdvanceReport> for FramelogAdvanceReport {
    fn from(report: AdvanceReport) -> Self {
        Self {
            frame: report.frame,
            confirmed_frame_count: report.confirmed_frame_count,
            new_frame_count: report.new_frame_count,
            rollback_depth_frames: report.rollback_depth_frames,
            skipped_frame_count: report.skipped_frame_count,
            is_frozen: report.is_frozen.into(),
        }
    }
}

#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FramelogRequestKind {
    /// Copy the current state into `slot`.
    SaveState,
    /// Replace the current state with the one in `slot`.
    LoadState,
    /// Apply the inputs, which may be predictions, to the current state.
    AdvanceFrame,
    /// The inputs are final for `frame`, and so is the resulting state in `slot`. This happens once per frame, in order.
    ConfirmFrame,
    /// Hash the state in `slot` and pass the hash to `framelog_session_report_checksum`.
    ReportChecksum,
    /// Serialize the state in `slot` and pass the bytes to `framelog_session_supply_snapshot`.
    SerializeState,
    /// Replace the current state with the serialized one from `framelog_session_get_snapshot`.
    RestoreSnapshot,
    /// The next request advances with these inputs, unless `framelog_session_set_predicted_input` replaces some now.
    PredictInputs,
}

/// A step that the game must perform.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct FramelogRequest {
    pub kind: FramelogRequestKind,
    pub frame: u32,
    pub slot: u32,
    /// Bit `n` is set if the input of seat `n` arrived after the frame's deadline.
    pub late_seats: u32,
    /// Bit `n` is set if the player of seat `n` has not joined or is disconnected.
    pub absent_seats: u32,
    /// Bit `n` is set if the player of seat `n` has left for good.
    pub left_seats: u32,
    /// `input_bytes` for each seat in order, zero for a seat without an input; null if the request has no inputs.
    /// Valid until the next request is polled.
    pub inputs: *const u8,
}

#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FramelogEventKind {
    Joined,
    Started,
    /// `text` is the new leader's address.
    LeaderChanged,
    Interrupted,
    Resumed,
    /// `frame` is the number of frames in the match.
    Ended,
    /// The players' checksums first differ at `frame`, and `seats` are in the minority.
    Desync,
    /// The session is over. `failure` is the reason and `text` describes it.
    Failed,
    /// A player has taken the seat whose bit is set in `seats`. The following kinds name their seat likewise.
    SeatJoined,
    /// The seat's game has called `framelog_session_set_ready`.
    SeatReady,
    /// The seat's player is not heard, and may return.
    SeatDropped,
    SeatReturned,
    /// The seat's player left, expired or was kicked.
    SeatLeft,
    /// In a room with snapshots: a new session holds the seat, and its game does not play yet.
    SeatCatchingUp,
    SeatCaughtUp,
    /// A session from `framelog_session_connect` has left UDP or returned to it. `text` is `WebSocket` or `UDP`.
    TransportChanged,
    /// No server has answered the join for 2 s, and `text` is the cause. The session keeps trying.
    Unreachable,
    /// The backend has paused the match. The game gets no new frame, and must keep running its loop.
    Paused,
    /// The match continues in about 200 ms.
    Unpaused,
}

#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FramelogFailure {
    None,
    SeatExpired,
    SeatLeft,
    Superseded,
    RoomEnded,
    TooManySessions,
    TimedOut,
    VersionMismatch,
    DownlinkTooSlow,
    Kicked,
    /// The seat was given to another player.
    Replaced,
    UnsupportedFeature,
    /// The token's cluster secret was retired, or belongs to another cluster.
    UnknownSecret,
    /// No server has answered the join. The event's text has the cause.
    Unreachable,
    /// The disks of the room's servers lack the frames that the match needs to continue. It has no result.
    RoomLost,
}

impl From<SessionError> for FramelogFailure {
    fn from(error: SessionError) -> Self {
        match error {
            SessionError::Refused(Refusal::SeatExpired) => Self::SeatExpired,
            SessionError::Refused(Refusal::SeatLeft) => Self::SeatLeft,
            SessionError::Refused(Refusal::Superseded) => Self::Superseded,
            SessionError::Refused(Refusal::RoomEnded) => Self::RoomEnded,
            SessionError::Refused(Refusal::TooManySessions) => Self::TooManySessions,
            SessionError::Refused(Refusal::Kicked) => Self::Kicked,
            SessionError::Refused(Refusal::Replaced) => Self::Replaced,
            SessionError::Refused(Refusal::UnsupportedFeature) => Self::UnsupportedFeature,
            SessionError::Refused(Refusal::RoomLost) => Self::RoomLost,
            SessionError::TimedOut { .. } => Self::TimedOut,
            SessionError::VersionMismatch { .. } => Self::VersionMismatch,
            SessionError::DownlinkTooSlow { .. } => Self::DownlinkTooSlow,
            SessionError::UnknownSecret => Self::UnknownSecret,
            SessionError::Unreachable(_) => Self::Unreachable,
        }
    }
}

/// An advisory notification.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct FramelogEvent {
    pub kind: FramelogEventKind,
    pub frame: u32,
    pub seats: u32,
    pub failure: FramelogFailure,
    /// Never null. Valid until the next event is polled.
    pub text: *const c_char,
}

/// Bytes that the session owns, valid until the next call of the function that returned them.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct FramelogBytes {
    pub bytes: *const u8,
    pub byte_count: usize,
}

impl From<&[u8]> for FramelogBytes {
    fn from(bytes: &[u8]) -> Self {
        Self { bytes: bytes.as_ptr(), byte_count: bytes.len() }
    }
}

/// A datagram to send, valid until the next one is polled.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct FramelogDatagram {
    /// `IP:PORT`, or `[IP]:PORT` for IPv6.
    pub destination: *const c_char,
    pub payload: FramelogBytes,
}
