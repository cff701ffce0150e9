//! The exported functions for seeks and segments. Each `unsafe` block here passes the caller's pointers on under the
//! crate's contract.

use framelog_client::ReplaySession;

use crate::boundary::{Error, guard_session_call, read_bytes, write_output};
use crate::functions::write_session;
use crate::session::Core;
use crate::{FramelogReplayPosition, FramelogSession, FramelogStatus};

/// Verifies and opens segment 0 of a room, whose bytes are copied. The session is a replay that later segments extend.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_open_segment(
    file: *const u8,
    byte_count: usize,
    session: *mut *mut FramelogSession,
) -> FramelogStatus {
    let open = || {
        let replay = ReplaySession::from_first_segment(unsafe { read_bytes("file", file, byte_count) }?);
        Ok(Core::Replay(Box::new(replay.map_err(|error| Error::from_argument(format_args!("`file`: {error}")))?)))
    };
    unsafe { write_session(session, open) }
}

/// Verifies the next segment, and adds its frames. After an error the session is unchanged.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_append_segment(
    session: *mut FramelogSession,
    file: *const u8,
    byte_count: usize,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            let result = session.core.get_replay_session()?.append_segment(read_bytes("file", file, byte_count)?);
            result.map_err(|error| Error::from_argument(format_args!("`file`: {error}")))?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Makes the next advances take a replay to the state at `frame`, by up to 10,000 frames each. An earlier frame needs
/// `framelog_session_enable_snapshots`. The frames on the way are not confirmed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_seek(session: *mut FramelogSession, frame: u32) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_replay_session()?.seek(frame).map_err(Error::from_argument)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Returns the progress of a session from a replay or a segment.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_get_replay_position(
    session: *mut FramelogSession,
    position: *mut FramelogReplayPosition,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            write_output("position", position, || {
                let replay = session.core.get_replay_session()?;
                Ok(Some(FramelogReplayPosition {
                    frame: replay.get_frame(),
                    frame_count: replay.get_frame_count(),
                    next_segment_index: replay.get_next_segment_index().unwrap_or(0),
                    is_seeking: replay.is_seeking().into(),
                }))
            })
        })
    }
}
