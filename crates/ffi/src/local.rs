//! The exported functions of local sessions. Each `unsafe` block here passes the caller's pointers on under the crate's
//! contract.

use std::ffi::c_char;

use framelog_client::{Feature, RoomSettings, Session, SessionConfig};

use crate::boundary::{Error, Result, guard_session_call, read_text, write_output};
use crate::functions::write_session;
use crate::session::{Core, ManualSession};
use crate::{FramelogBytes, FramelogConfig, FramelogSession, FramelogStatus};

unsafe fn read_optional_text<'a>(name: &str, text: *const c_char) -> Result<&'a str> {
    if text.is_null() { Ok("") } else { unsafe { read_text(name, text) } }
}

/// Creates a session that plays all seats without a server or a socket, with the calls of a live session.
/// `frame_limit` may be 0 for four hours. `features` has names of the room API separated by commas, such as
/// `commands,outcomes`. It, `metadata` and `config` may be null. With `has_manual_clock` = 1, and always in
/// WebAssembly, `framelog_session_set_time` is the clock.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_create_local(
    seat_count: u32,
    tick_hz: u32,
    input_bytes: u32,
    frame_limit: u32,
    features: *const c_char,
    metadata: *const c_char,
    config: *const FramelogConfig,
    has_manual_clock: u32,
    session: *mut *mut FramelogSession,
) -> FramelogStatus {
    let create = || {
        let names = unsafe { read_optional_text("features", features) }?.split(',').map(str::trim);
        let features: std::result::Result<Vec<Feature>, _> =
            names.filter(|name| !name.is_empty()).map(str::parse).collect();
        let mut settings = RoomSettings::new(seat_count as usize, tick_hz, input_bytes as usize)
            .with_features(features.map_err(Error::from_argument)?.into());
        if frame_limit > 0 {
            settings.frame_limit = frame_limit;
        }
        let metadata = unsafe { read_optional_text("metadata", metadata) }?;
        let config = unsafe { config.as_ref() }.map_or_else(SessionConfig::default, |config| (*config).into());
        match has_manual_clock {
            #[cfg(feature = "udp")]
            0 => framelog_client::UdpSession::new_local(settings, metadata, config)
                .map(|session| Core::Udp(Box::new(session))),
            _ => Session::new_local(settings, metadata, config)
                .map(|session| Core::Manual(Box::new(ManualSession::new(session)))),
        }
        .map_err(Error::from_argument)
    };
    unsafe { write_session(session, create) }
}

/// Stops the clock of a local session if `is_paused` is 1, and continues it if that is 0. Keep running the loop meanwhile.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_set_paused(session: *mut FramelogSession, is_paused: u32) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_live_session()?.set_paused(is_paused != 0)?;
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Returns the replay file of a local session's frames so far. The match continues.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_export_replay(
    session: *mut FramelogSession,
    file: *mut FramelogBytes,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            write_output("file", file, || {
                session.replay = session.core.get_live_session()?.export_replay()?;
                Ok(Some(session.replay.as_slice().into()))
            })
        })
    }
}
