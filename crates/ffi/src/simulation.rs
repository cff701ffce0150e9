//! The exported functions for snapshots, predictions, sparse saving and the catch-up budget. Each `unsafe` block here
//! passes the caller's pointers on under the crate's contract.

use crate::boundary::{Error, guard_session_call, read_bytes, write_output};
use crate::session::Core;
use crate::{FramelogBytes, FramelogSession, FramelogStatus};

/// Declares that the game performs the requests to serialize a state and to restore a snapshot, which only a room with
/// the `snapshots` feature causes. A replay then keeps keyframes for `framelog_session_seek`. Call it before the first
/// advance.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_enable_snapshots(session: *mut FramelogSession) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            match &mut session.core {
                Core::Replay(replay) => replay.enable_snapshots(),
                core => core.get_live_session()?.enable_snapshots(),
            }
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Answers a request to serialize the state at `frame`, with at most 512 KiB.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_supply_snapshot(
    session: *mut FramelogSession,
    frame: u32,
    state: *const u8,
    byte_count: usize,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_request_source().supply_snapshot(frame, read_bytes("state", state, byte_count)?)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Returns the serialized state of the request last polled, or `FRAMELOG_STATUS_EMPTY` if that restores no snapshot. It is
/// valid until the next request is polled.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_get_snapshot(
    session: *mut FramelogSession,
    state: *mut FramelogBytes,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            write_output("state", state, || Ok(session.snapshot.as_deref().map(FramelogBytes::from)))
        })
    }
}

/// Makes a request to predict inputs precede each predicted frame.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_enable_custom_prediction(session: *mut FramelogSession) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_live_session()?.enable_custom_prediction();
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Replaces the prediction for `seat`. The request last polled must be one to predict inputs.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_set_predicted_input(
    session: *mut FramelogSession,
    seat: u32,
    input: *const u8,
    byte_count: usize,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session
                .core
                .get_live_session()?
                .set_predicted_input(seat as usize, read_bytes("input", input, byte_count)?)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Sets bit `n` of `seats` if the input or marker of seat `n` in the request last polled is a prediction.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_get_predicted_seats(
    session: *mut FramelogSession,
    seats: *mut u32,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            write_output("seats", seats, || Ok(Some(session.predicted_seats.0.into())))
        })
    }
}

/// Saves only one state in `interval_frames`, from 1 to 60. The slot of a confirmed frame then holds the newest saved
/// state up to its result. Call it before the first advance.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_set_save_interval(
    session: *mut FramelogSession,
    interval_frames: u32,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_live_session()?.set_save_interval(interval_frames)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Sizes each advance so that its requests take about `budget_us`, from 1 to 100,000. A catch-up then saves only the last
/// state of each advance, so only the slot of its last confirmed frame is valid.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_set_catch_up_budget(
    session: *mut FramelogSession,
    budget_us: u32,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_live_session()?.set_catch_up_budget(budget_us).map_err(Error::from_argument)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Reports how long the game took for the requests of the latest advance. A session from `framelog_session_create` needs
/// this for its catch-up budget.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_report_request_time(
    session: *mut FramelogSession,
    duration_us: u32,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_live_session()?.report_request_time(duration_us);
            Ok(FramelogStatus::Ok)
        })
    }
}
