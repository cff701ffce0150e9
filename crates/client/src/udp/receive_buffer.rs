//! Makes a socket hold all that a server sends between two calls of a slow game loop.
//! See `journal/clients/clients-receive-buffer-overflows.md`.

use std::net::UdpSocket;

/// Enlarges the buffer as far as the system permits. Linux charges about twice a datagram's size for it.
#[cfg(unix)]
pub(super) fn enlarge_receive_buffer(socket: &UdpSocket) {
    use nix::sys::socket::{getsockopt, setsockopt, sockopt};

    /// Twice the server's largest send window.
    const BUFFER_BYTES: usize = 256_000;
    if getsockopt(socket, sockopt::RcvBuf).is_ok_and(|byte_count| byte_count < BUFFER_BYTES) {
        _ = setsockopt(socket, sockopt::RcvBuf, &BUFFER_BYTES);
    }
}

#[cfg(not(unix))]
pub(super) fn enlarge_receive_buffer(_: &UdpSocket) {}
