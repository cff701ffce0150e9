//! Makes a socket hold all that a server sends between two calls of a slow game loop.
//! See `journal/clients-receive-buffer-overflows.md`.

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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::udp::send_datagram;

    #[test]
    fn socket_holds_the_largest_send_window() {
        const DATAGRAM_COUNT: usize = 128;
        let (server, mut socket) = (UdpSocket::bind("127.0.0.1:0").unwrap(), None);
        send_datagram(&mut socket, server.local_addr().unwrap(), &[0]).unwrap();
        let (socket, (_, client_address)) = (socket.unwrap(), server.recv_from(&mut [0]).unwrap());
        (0..DATAGRAM_COUNT).for_each(|_| _ = server.send_to(&[0; 1000], client_address).unwrap());
        socket.set_nonblocking(false).unwrap();
        socket.set_read_timeout(Some(std::time::Duration::from_secs(5))).unwrap();
        let received_count = (0..DATAGRAM_COUNT).take_while(|_| socket.recv(&mut [0; 1000]).is_ok()).count();
        assert_eq!(received_count, DATAGRAM_COUNT);
    }
}
