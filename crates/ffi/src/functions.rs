//! The exported functions. Each `unsafe` block here passes the caller's pointers on under the crate's contract.

use std::ffi::c_char;

use framelog_client::{Checkpoint, MAX_DATAGRAM_BYTES, ReplaySession, Session, SessionConfig, SyncTestSession};

use crate::boundary::{
    Error, Result, get_last_error, guard_call, guard_session_call, read_bytes, read_text, write_output,
};
use crate::session::{Core, ManualSession};
use crate::{
    FRAMELOG_ABI_VERSION, FramelogAdvanceReport, FramelogBytes, FramelogConfig, FramelogDatagram, FramelogEvent,
    FramelogInfo, FramelogRequest, FramelogSession, FramelogStats, FramelogStatus,
};

/// Returns the `FRAMELOG_ABI_VERSION` of the loaded library.
#[unsafe(no_mangle)]
pub extern "C" fn framelog_get_abi_version() -> u32 {
    FRAMELOG_ABI_VERSION
}

/// Returns the message of this thread's last error. It is never null, and valid until this thread's next error.
#[unsafe(no_mangle)]
pub extern "C" fn framelog_get_last_error() -> *const c_char {
    get_last_error()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_get_default_config(config: *mut FramelogConfig) -> FramelogStatus {
    guard_call(|| unsafe { write_output("config", config, || Ok(Some(SessionConfig::default().into()))) })
}

pub(crate) unsafe fn write_session(
    session: *mut *mut FramelogSession,
    create_core: impl FnOnce() -> Result<Core>,
) -> FramelogStatus {
    guard_call(|| unsafe {
        write_output("session", session, || Ok(Some(std::ptr::null_mut())))?;
        write_output("session", session, || Ok(Some(Box::into_raw(Box::new(FramelogSession::new(create_core()?))))))
    })
}

unsafe fn read_join_arguments<'a>(
    token: *const c_char,
    config: *const FramelogConfig,
    checkpoint: *const u8,
    checkpoint_byte_count: usize,
) -> Result<(&'a str, SessionConfig, Option<Checkpoint>)> {
    let token = unsafe { read_text("token", token) }?;
    let config = unsafe { config.as_ref() }.map_or_else(SessionConfig::default, |config| (*config).into());
    let checkpoint = unsafe { read_bytes("checkpoint", checkpoint, checkpoint_byte_count) }?;
    let checkpoint = (!checkpoint.is_empty()).then(|| Checkpoint::from_bytes(checkpoint)).transpose();
    Ok((token, config, checkpoint.map_err(|error| Error::from_argument(format_args!("`checkpoint`: {error}")))?))
}

/// Starts joining a room over UDP, or else WebSocket, without blocking. `config` may be null for the defaults.
/// `checkpoint` may be null to start at frame 0; otherwise the game's state must be the one saved with it.
#[cfg(feature = "udp")]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_connect(
    token: *const c_char,
    config: *const FramelogConfig,
    checkpoint: *const u8,
    checkpoint_byte_count: usize,
    session: *mut *mut FramelogSession,
) -> FramelogStatus {
    use framelog_client::{ConnectError, UdpSession};
    let connect = || {
        let result = match unsafe { read_join_arguments(token, config, checkpoint, checkpoint_byte_count) }? {
            (token, config, Some(checkpoint)) => UdpSession::resume(token, &checkpoint, config),
            (token, config, None) => UdpSession::connect(token, config),
        };
        result.map(|session| Core::Udp(Box::new(session))).map_err(|error| match error {
            ConnectError::Join(_) => Error::from_argument(error),
            _ => Error::new(FramelogStatus::SystemError, error),
        })
    };
    unsafe { write_session(session, connect) }
}

/// Like `framelog_session_connect`, for a caller that provides the clock and the transport through
/// `framelog_session_set_time`, `framelog_session_handle_datagram` and `framelog_session_poll_datagram`.
/// `random_seed` is 32 bytes from a cryptographic generator, never reused.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_create(
    token: *const c_char,
    config: *const FramelogConfig,
    checkpoint: *const u8,
    checkpoint_byte_count: usize,
    random_seed: *const u8,
    session: *mut *mut FramelogSession,
) -> FramelogStatus {
    let create = || {
        let mut seed = [0; 32];
        seed.copy_from_slice(unsafe { read_bytes("random_seed", random_seed, 32) }?);
        let result = match unsafe { read_join_arguments(token, config, checkpoint, checkpoint_byte_count) }? {
            (token, config, Some(checkpoint)) => Session::resume(token, &checkpoint, config, seed, 0),
            (token, config, None) => Session::new(token, config, seed, 0),
        };
        Ok(Core::Manual(Box::new(ManualSession::new(result.map_err(Error::from_argument)?))))
    };
    unsafe { write_session(session, create) }
}

/// Verifies and opens the bytes of a replay file, which are copied. Each advance plays one frame.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_open_replay(
    file: *const u8,
    byte_count: usize,
    session: *mut *mut FramelogSession,
) -> FramelogStatus {
    let open = || {
        let replay = ReplaySession::new(unsafe { read_bytes("file", file, byte_count) }?);
        Ok(Core::Replay(Box::new(replay.map_err(|error| Error::from_argument(format_args!("`file`: {error}")))?)))
    };
    unsafe { write_session(session, open) }
}

/// Creates an offline session that plays all seats. Each advance simulates one new frame after rolling back
/// `check_distance_frames`, and fails if a checksum differs from that of the first simulation.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_create_sync_test(
    seat_count: u32,
    input_bytes: u32,
    check_distance_frames: u32,
    session: *mut *mut FramelogSession,
) -> FramelogStatus {
    let create = || {
        let sync_test = SyncTestSession::new(seat_count as usize, input_bytes as usize, check_distance_frames);
        let session = Box::new(sync_test.map_err(Error::from_argument)?);
        Ok(Core::SyncTest { session, seat_count, input_bytes, frame_count: 0 })
    };
    unsafe { write_session(session, create) }
}

/// Frees a session without giving up its seats. `session` may be null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_destroy(session: *mut FramelogSession) {
    guard_call(|| {
        drop((!session.is_null()).then(|| unsafe { Box::from_raw(session) }));
        Ok(FramelogStatus::Ok)
    });
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_get_info(
    session: *mut FramelogSession,
    info: *mut FramelogInfo,
) -> FramelogStatus {
    unsafe { guard_session_call(session, |session| write_output("info", info, || Ok(Some(session.core.get_info())))) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_get_stats(
    session: *mut FramelogSession,
    stats: *mut FramelogStats,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| write_output("stats", stats, || Ok(Some(session.core.get_stats()))))
    }
}

/// Sets the input of a local seat for all following ticks, until the next call. Each set bit of the press mask is
/// one press instead.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_add_local_input(
    session: *mut FramelogSession,
    seat: u32,
    input: *const u8,
    byte_count: usize,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.add_local_input(seat as usize, read_bytes("input", input, byte_count)?)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Marks the set bits of `mask`, which has `input_bytes` bytes, as presses for all seats. Set such a bit in one
/// `framelog_session_add_local_input` call, when its button goes down. It is then in exactly one confirmed frame, or in
/// none if no frame can take it for a second.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_set_press_mask(
    session: *mut FramelogSession,
    mask: *const u8,
    byte_count: usize,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.set_press_mask(read_bytes("mask", mask, byte_count)?)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Moves the input delay of a live session to `delay_frames`, by one frame in 8 ticks, and ends the automatic delay.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_set_input_delay(
    session: *mut FramelogSession,
    delay_frames: u32,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_live_session()?.set_input_delay(delay_frames).map_err(Error::from_argument)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Lets a live session choose the least input delay, up to `max_delay_frames`, at which about 99% of confirmations
/// roll back at most `rollback_budget_frames`. Each tick after the first of one advance uses a frame of that budget.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_set_automatic_input_delay(
    session: *mut FramelogSession,
    rollback_budget_frames: u32,
    max_delay_frames: u32,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            let session = session.core.get_live_session()?;
            session
                .set_automatic_input_delay(rollback_budget_frames, max_delay_frames)
                .map_err(Error::from_argument)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Returns the current input delay of a live session.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_get_input_delay(
    session: *mut FramelogSession,
    delay_frames: *mut u32,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            write_output("delay_frames", delay_frames, || Ok(Some(session.core.get_live_session()?.get_input_delay())))
        })
    }
}

/// Runs the ticks that are due; a UDP session also receives and sends. Call it on each rendered frame, at any rate, and
/// then perform all requests. `report` may be null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_advance(
    session: *mut FramelogSession,
    report: *mut FramelogAdvanceReport,
) -> FramelogStatus {
    let mut unused_report = FramelogAdvanceReport::default();
    let report = if report.is_null() { &raw mut unused_report } else { report };
    unsafe {
        guard_session_call(session, |session| write_output("report", report, || session.core.advance().map(Some)))
    }
}

/// Returns the next request, or `FRAMELOG_STATUS_EMPTY`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_poll_request(
    session: *mut FramelogSession,
    request: *mut FramelogRequest,
) -> FramelogStatus {
    unsafe { guard_session_call(session, |session| write_output("request", request, || Ok(session.poll_request()))) }
}

/// Answers `FRAMELOG_REQUEST_KIND_REPORT_CHECKSUM`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_report_checksum(
    session: *mut FramelogSession,
    frame: u32,
    checksum: u64,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_request_source().report_checksum(frame, checksum);
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Returns the next event, or `FRAMELOG_STATUS_EMPTY`. Only live sessions have events.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_poll_event(
    session: *mut FramelogSession,
    event: *mut FramelogEvent,
) -> FramelogStatus {
    unsafe { guard_session_call(session, |session| write_output("event", event, || Ok(session.poll_event()))) }
}

/// Sleeps until an advance of a UDP session has work to do, and returns at once for other sessions. A game with its
/// own render loop does not need it.
#[cfg(feature = "udp")]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_wait_for_tick(session: *mut FramelogSession) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            if let Core::Udp(session) = &mut session.core {
                session.wait_for_tick();
            }
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Returns the position after the last confirmed frame. Call it when no request is pending, and store it with the
/// state of the last `FRAMELOG_REQUEST_KIND_CONFIRM_FRAME`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_create_checkpoint(
    session: *mut FramelogSession,
    checkpoint: *mut FramelogBytes,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            write_output("checkpoint", checkpoint, || session.create_checkpoint().map(Some))
        })
    }
}

/// Gives up the local seats for good, without blocking. Keep running the loop until `is_closed`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_leave(session: *mut FramelogSession) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_live_session()?.leave();
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Sets the clock of a session from `framelog_session_create` to `now_us` microseconds after its creation.
/// An earlier time than the last is ignored.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_set_time(session: *mut FramelogSession, now_us: u64) -> FramelogStatus {
    /// About 35 years, far from any overflow in the core.
    const MAX_TIME_US: u64 = 1 << 50;
    unsafe {
        guard_session_call(session, |session| {
            if now_us > MAX_TIME_US {
                return Err(Error::from_argument(format_args!(
                    "`now_us` must count from the session's creation, but is {now_us}"
                )));
            }
            let manual = session.core.get_manual_session()?;
            manual.now_us = manual.now_us.max(now_us);
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Gives a session from `framelog_session_create` a datagram that came from `source`, written as `IP:PORT`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_handle_datagram(
    session: *mut FramelogSession,
    source: *const c_char,
    payload: *const u8,
    byte_count: usize,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            let source =
                read_text("source", source)?.parse().map_err(|_| Error::from_argument("`source` is not IP:PORT"))?;
            let (manual, payload) = (session.core.get_manual_session()?, read_bytes("payload", payload, byte_count)?);
            if byte_count <= MAX_DATAGRAM_BYTES {
                manual.handle_datagram(source, payload);
            }
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Returns the next datagram that a session from `framelog_session_create` sends, or `FRAMELOG_STATUS_EMPTY`.
/// Poll all of them after each advance.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_poll_datagram(
    session: *mut FramelogSession,
    datagram: *mut FramelogDatagram,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            write_output("datagram", datagram, || Ok(session.core.get_manual_session()?.poll_datagram()))
        })
    }
}
