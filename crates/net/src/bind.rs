//! The options that all listening sockets of a server share.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};

use socket2::{Domain, Socket, Type};

use crate::udp::set_socket_option;

/// About 50 ms of traffic at full load, counted with the kernel's overhead per datagram.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
/// The kernel doubles the requested size, and charges a small datagram about twice this.
const BUFFER_BYTES_PER_DATAGRAM: usize = 512;

/// The socket does not block, and on the unspecified IPv6 address accepts IPv4 whatever `net.ipv6.bindv6only` says.
fn create_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), socket_type.nonblocking(), None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

/// Sizes the receive buffer for `datagram_count` small datagrams, or fully with `None`.
pub(crate) fn set_receive_buffer(socket: &Socket, datagram_count: Option<usize>) -> io::Result<()> {
    let byte_count =
        datagram_count.map_or(usize::MAX, |count| count * BUFFER_BYTES_PER_DATAGRAM).min(SOCKET_BUFFER_BYTES);
    // The forcing options exceed net.core.rmem_max and wmem_max, but need CAP_NET_ADMIN.
    set_socket_option(socket, libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, &(byte_count as i32))
        .or_else(|_| socket.set_recv_buffer_size(byte_count))
}

pub fn bind_udp_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = create_socket(address, Type::DGRAM)?;
    set_receive_buffer(&socket, None)?;
    if set_socket_option(&socket, libc::SOL_SOCKET, libc::SO_SNDBUFFORCE, &(SOCKET_BUFFER_BYTES as i32)).is_err() {
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    }
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// The backlog is `net.core.somaxconn`, to which the kernel reduces any larger request.
pub fn bind_tcp_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address, Type::STREAM)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(i32::MAX)?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_burst_of_connections_waits_in_the_backlog() {
        let listener = bind_tcp_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let limit: usize = std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap().trim().parse().unwrap();
        let connect = |_| TcpStream::connect_timeout(&listener.local_addr().unwrap(), Duration::from_secs(5));
        (0..limit.min(300)).map(connect).collect::<io::Result<Vec<_>>>().unwrap();
    }
}
