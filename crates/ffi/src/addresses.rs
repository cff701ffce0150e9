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

/// Returns for how long the server at `destination` has owed an answer to a session from `framelog_session_create`, or
/// `FRAMELOG_STATUS_EMPTY` if the session no longer uses that server. A transport that has another socket or protocol
/// should also send on that after a few hundred milliseconds.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_get_silence(
    session: *mut FramelogSession,
    destination: *const c_char,
    silence_ms: *mut u32,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            let destination = read_text("destination", destination)?.parse();
            let destination = destination.map_err(|_| Error::from_argument("`destination` is not IP:PORT"))?;
            let silence_us = session.core.get_manual_session()?.session.find_silence_us(destination);
            let narrow = |silence_us: u64| u32::try_from(silence_us / 1000).unwrap_or(u32::MAX);
            write_output("silence_ms", silence_ms, || Ok(silence_us.map(narrow)))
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

/// Returns a duplicate of the system's socket `handle`.
#[cfg(feature = "udp")]
unsafe fn duplicate_socket(handle: i64) -> std::io::Result<std::net::UdpSocket> {
    let handle = handle.try_into().map_err(|_| std::io::ErrorKind::InvalidInput)?;
    #[cfg(unix)]
    let socket = unsafe { std::os::fd::BorrowedFd::borrow_raw(handle) };
    #[cfg(windows)]
    let socket = unsafe { std::os::windows::io::BorrowedSocket::borrow_raw(handle) };
    socket.try_clone_to_owned().map(Into::into)
}

/// Makes a session from `framelog_session_connect` also send each datagram from `socket`: the descriptor or handle of a
/// UDP socket that the game has bound to another network, such as cellular beside Wi-Fi. The session keeps a duplicate
/// and makes it non-blocking, so close yours. -1 removes the second path.
#[cfg(feature = "udp")]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_session_set_second_path(
    session: *mut FramelogSession,
    socket: i64,
) -> FramelogStatus {
    unsafe {
        guard_session_call(session, |session| {
            let session = session.core.get_udp_session()?;
            let duplicate = (socket != -1).then(|| duplicate_socket(socket)).transpose();
            duplicate
                .and_then(|duplicate| session.set_second_path(duplicate))
                .map_err(|error| Error::from_argument(format_args!("`socket` = {socket} is no UDP socket: {error}")))?;
            Ok(FramelogStatus::Ok)
        })
    }
}
