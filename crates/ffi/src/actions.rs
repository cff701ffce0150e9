//! The exported functions for commands, readiness, outcomes, metadata and seat statistics. Each `unsafe` block here
//! passes the caller's pointers on under the crate's contract.

use std::ffi::c_char;

use framelog_client::ActionError;

use crate::boundary::{Error, guard_session_call, read_bytes, read_text, write_output};
use crate::session::Core;
use crate::{FramelogBytes, FramelogSession, FramelogStatus};

/// The `seat` of a command from the backend.
pub const FRAMELOG_BACKEND_SEAT: u32 = 255;

/// A message from a player or the backend, which every client gets once, with the same frame and in the same order.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct FramelogCommand {
    pub seat: u32,
    /// Valid until the next request is polled.
    pub payload: FramelogBytes,
}

/// A player's measurements of its own connection.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct FramelogSeatStats {
    pub rtt_ms: u32,
    pub loss_percent: u32,
}

impl From<ActionError> for Error {
    fn from(error: ActionError) -> Self {
        let status = match error {
            ActionError::FeatureDisabled(_) => FramelogStatus::Unsupported,
            ActionError::QueueFull => FramelogStatus::QueueFull,
            ActionError::NotPlaying => FramelogStatus::NotPlaying,
            _ => FramelogStatus::InvalidArgument,
        };
        Self::new(status, error)
    }
}

/// Tells the room that the game can play. A room with the `ready_signal` feature waits for this until its join timeout.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_set_ready(session: *mut FramelogSession) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_live_session()?.set_ready();
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Queues a command of at most 512 bytes for a local seat. Unless the session or the match ends first, one confirmed
/// frame carries it, after this session's earlier commands.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_send_command(
    session: *mut FramelogSession,
    seat: u32,
    payload: *const u8,
    byte_count: usize,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session
                .core
                .get_live_session()?
                .send_command(seat as usize, read_bytes("payload", payload, byte_count)?)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Returns command `index` of the frame of the request last polled, or `FRAMELOG_STATUS_EMPTY` after its last one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_get_command(
    session: *mut FramelogSession,
    index: u32,
    command: *mut FramelogCommand,
) -> FramelogStatus {
    let convert_command = |(seat, payload): &(Option<usize>, Box<[u8]>)| FramelogCommand {
        seat: seat.map_or(FRAMELOG_BACKEND_SEAT, |seat| seat as u32),
        payload: payload[..].into(),
    };
    unsafe {
        guard_session_call(session, |session| {
            write_output("command", command, || Ok(session.commands.get(index as usize).map(convert_command)))
        })
    }
}

/// Reports that the confirmed `frame` decided the match, with an `outcome` of at most 256 bytes of UTF-8. The match
/// ends once more than half of the players have.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_submit_outcome(
    session: *mut FramelogSession,
    frame: u32,
    outcome: *const c_char,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.submit_outcome(frame, read_text("outcome", outcome)?)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Returns the room's metadata as UTF-8 without a terminator, or `FRAMELOG_STATUS_EMPTY` until it has arrived, which
/// is before the first frame. It is valid until the session is destroyed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_get_metadata(
    session: *mut FramelogSession,
    metadata: *mut FramelogBytes,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            let text = match &mut session.core {
                Core::Replay(replay) => Some(replay.get_metadata()),
                core => core.get_live_session()?.get_metadata(),
            };
            write_output("metadata", metadata, || Ok(text.map(|text| text.as_bytes().into())))
        })
    }
}

/// Returns the latest report of the player who holds `seat`, or `FRAMELOG_STATUS_EMPTY`. It needs a room with the
/// `seat_stats` feature.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_get_seat_stats(
    session: *mut FramelogSession,
    seat: u32,
    stats: *mut FramelogSeatStats,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            let report = session.core.get_live_session()?.get_seat_stats(seat as usize).map(|report| {
                FramelogSeatStats { rtt_ms: report.rtt_ms.into(), loss_percent: report.loss_percent.into() }
            });
            write_output("stats", stats, || Ok(report))
        })
    }
}
