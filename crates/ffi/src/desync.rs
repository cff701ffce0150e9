//! The exported functions that keep the evidence of a desync. Each `unsafe` block here passes the caller's pointers on
//! under the crate's contract.

use crate::boundary::{guard_session_call, read_bytes, write_output};
use crate::{FramelogBytes, FramelogSession, FramelogStatus};

/// Keeps a copy of the serialized `state` after `frame` for as long as a desync can name that frame. Call it with each
/// `framelog_session_report_checksum`. In a replay or a synctest it does nothing.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_retain_state(
    session: *mut FramelogSession,
    frame: u32,
    state: *const u8,
    byte_count: usize,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            let state = read_bytes("state", state, byte_count)?;
            session.core.find_live_session().map(|session| session.retain_state(frame, state)).transpose()?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Returns the file for `framelog desync diff` after `FRAMELOG_EVENT_KIND_DESYNC`, or `FRAMELOG_STATUS_EMPTY` while the
/// game has not retained the state of that frame.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_create_desync_dump(
    session: *mut FramelogSession,
    file: *mut FramelogBytes,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            write_output("file", file, || {
                let dump = session.core.get_live_session()?.create_desync_dump();
                session.desync_dump = dump.map(|dump| dump.to_bytes());
                Ok(session.desync_dump.as_deref().map(Into::into))
            })
        })
    }
}
