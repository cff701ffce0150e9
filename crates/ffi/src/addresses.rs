//! The exported functions with which an engine's own transport resolves names and chooses addresses. Each `unsafe`
//! block here passes the caller's pointers on under the crate's contract.

use std::ffi::c_char;

use crate::boundary::{Error, guard_session_call, read_text, write_output};
use crate::{FramelogSession, FramelogStatus};

/// Returns a host name whose addresses a session from `framelog_session_create` needs, or `FRAMELOG_STATUS_EMPTY`.
/// Resolve it off the game's thread. Without that, NAT64 and a bootstrap name are not used.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_poll_lookup(
    session: *mut FramelogSession,
    host: *mut *const c_char,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            write_output("host", host, || Ok(session.core.get_manual_session()?.poll_lookup()))
        })
    }
}

/// Answers `framelog_session_poll_lookup`. `addresses` has the IPv4 and IPv6 addresses of `host`, separated by spaces.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_handle_lookup_result(
    session: *mut FramelogSession,
    host: *const c_char,
    addresses: *const c_char,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            let ips: Result<Vec<_>, _> =
                read_text("addresses", addresses)?.split_whitespace().map(str::parse).collect();
            let ips = ips.map_err(|_| Error::from_argument("`addresses` is not IP addresses separated by spaces"))?;
            session.core.get_manual_session()?.session.handle_lookup_result(read_text("host", host)?, &ips);
            Ok(FramelogStatus::Ok)
        })
    }
}

/// Makes a session from `framelog_session_create` send only to each server's primary address, which is that of IPv4 if
/// it has one. It is for a transport that uses the address only to choose a gateway.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_disable_address_racing(session: *mut FramelogSession) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            session.core.get_manual_session()?.session.disable_address_racing();
            Ok(FramelogStatus::Ok)
        })
    }
}
