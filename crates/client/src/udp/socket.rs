//! One non-blocking UDP socket.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use framelog_protocol::MAX_DATAGRAM_BYTES;

use super::{receive_buffer, timestamps};
use crate::Session;

/// The most datagrams that one call reads from a socket, which bounds its duration under a flood.
pub(super) const MAX_RECEIVE_COUNT: usize = 1024;

/// A socket that is opened when it first sends.
#[derive(Debug, Default)]
pub(super) struct Socket(Option<UdpSocket>);

/// Returns a socket of the family of `destination`.
pub(super) fn bind_socket(destination: SocketAddr) -> io::Result<UdpSocket> {
    let ip = if destination.is_ipv6() { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    UdpSocket::bind(SocketAddr::new(ip, 0))
}

fn configure_socket(socket: UdpSocket) -> io::Result<UdpSocket> {
    socket.set_nonblocking(true)?;
    receive_buffer::enlarge_receive_buffer(&socket);
    timestamps::enable_timestamps(&socket)?;
    Ok(socket)
}

impl Socket {
    pub fn from_std(socket: UdpSocket) -> io::Result<Self> {
        configure_socket(socket).map(|socket| Self(Some(socket)))
    }

    pub fn is_open(&self) -> bool {
        self.0.is_some()
    }

    pub fn send_datagram(&mut self, destination: SocketAddr, datagram: &[u8]) -> io::Result<()> {
        let socket = match &self.0 {
            Some(socket) => socket,
            None => self.0.insert(configure_socket(bind_socket(destination)?)?),
        };
        socket.send_to(datagram, destination).map(drop).inspect_err(|error| {
            // A mobile system invalidates the sockets of a suspended app. The next send opens a new one.
            self.0.take_if(|_| matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::NotConnected));
        })
    }

    /// Passes the queued datagrams to `session`, and the source of each to `handle_source`. Returns the bytes from servers.
    pub fn receive_datagrams(
        &self,
        now_us: u64,
        session: &mut Session,
        mut handle_source: impl FnMut(SocketAddr),
    ) -> usize {
        let Some(socket) = &self.0 else { return 0 };
        let (mut buffer, mut server_byte_count) = ([0; MAX_DATAGRAM_BYTES], 0);
        for _ in 0..MAX_RECEIVE_COUNT {
            match timestamps::receive_datagram(socket, &mut buffer) {
                Ok((byte_count, source, queue_delay)) => {
                    let queue_delay_us = queue_delay.as_micros() as u64;
                    session.handle_queued_datagram(now_us, queue_delay_us, source, &mut buffer[..byte_count]);
                    handle_source(source);
                    server_byte_count += session.find_silence_us(source).map_or(0, |_| byte_count);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                // Some systems report an ICMP error for an earlier datagram here.
                Err(_) => {}
            }
        }
        server_byte_count
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn socket_holds_the_largest_send_window() {
        const DATAGRAM_COUNT: usize = 128;
        let (server, mut socket) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Socket::default());
        socket.send_datagram(server.local_addr().unwrap(), &[0]).unwrap();
        let (socket, (_, client_address)) = (socket.0.unwrap(), server.recv_from(&mut [0]).unwrap());
        (0..DATAGRAM_COUNT).for_each(|_| _ = server.send_to(&[0; 1000], client_address).unwrap());
        socket.set_nonblocking(false).unwrap();
        socket.set_read_timeout(Some(std::time::Duration::from_secs(5))).unwrap();
        let received_count = (0..DATAGRAM_COUNT).take_while(|_| socket.recv(&mut [0; 1000]).is_ok()).count();
        assert_eq!(received_count, DATAGRAM_COUNT);
    }
}
