//! A session's UDP sockets, and the choice of one for each server.
//!
//! A NAT or a firewall can drop one flow for good while a new one would pass, and the session's own datagrams keep that
//! flow's state alive. So a silent server also gets copies from a candidate socket. The old socket stays in use until
//! only the candidate is answered. See `journal/netcode/validated-paths.md`.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use framelog_protocol::DatagramQueue;

use super::socket::Socket;
use crate::Session;

/// A server that is silent for this long gets a candidate socket.
const SILENCE_TIMEOUT_US: u64 = 500_000;
/// A candidate is replaced after this time and a round trip, because its own flow may have begun in the fault.
const CANDIDATE_TIMEOUT_US: u64 = 750_000;
/// An overloaded server is silent too, so a candidate copies only one round in this interval.
const COPY_INTERVAL_US: u64 = 200_000;

#[derive(Debug, Default)]
struct Candidate {
    socket: Socket,
    opened_us: u64,
    sent_us: u64,
    received_us: Option<u64>,
}

/// A server address that is silent, or has a socket of its own.
#[derive(Debug)]
struct Flow {
    destination: SocketAddr,
    /// The replacement of the shared socket.
    socket: Option<Socket>,
    received_us: Option<u64>,
    candidate: Option<Candidate>,
}

impl Flow {
    fn send_copy(&mut self, now_us: u64, rtt_us: u64, datagram: &[u8]) {
        self.candidate.take_if(|candidate| now_us >= candidate.opened_us + CANDIDATE_TIMEOUT_US + rtt_us);
        let candidate = self.candidate.get_or_insert_with(|| Candidate {
            opened_us: now_us,
            sent_us: now_us,
            ..Default::default()
        });
        if now_us == candidate.sent_us || now_us >= candidate.sent_us + COPY_INTERVAL_US {
            candidate.sent_us = now_us;
            _ = candidate.socket.send_datagram(self.destination, datagram);
        }
    }

    /// Returns the bytes that the flow's own socket has had.
    fn receive_datagrams(&mut self, now_us: u64, session: &mut Session) -> usize {
        let byte_count = (self.socket.as_ref())
            .map_or(0, |socket| socket.receive_datagrams(now_us, session, |_| self.received_us = Some(now_us)));
        if let Some(candidate) = &mut self.candidate {
            candidate.socket.receive_datagrams(now_us, session, |_| candidate.received_us = Some(now_us));
        }
        if let Some(candidate) = self.candidate.take_if(|_| !is_silent(session, self.destination))
            && candidate.received_us > self.received_us
        {
            self.socket = Some(candidate.socket);
        }
        byte_count
    }
}

fn is_silent(session: &Session, destination: SocketAddr) -> bool {
    session.find_silence_us(destination) >= Some(SILENCE_TIMEOUT_US)
}

/// A socket of the game's, which is never replaced.
#[derive(Debug)]
struct SecondPath {
    socket: Socket,
    is_ipv6: bool,
}

impl SecondPath {
    fn send_copy(&mut self, destination: SocketAddr, datagram: &[u8], session: &Session) -> bool {
        // A socket of both families reaches an IPv4 server at its mapped address.
        let address = session.find_family_address(destination, self.is_ipv6).unwrap_or(match destination {
            SocketAddr::V4(address) if self.is_ipv6 => (address.ip().to_ipv6_mapped(), address.port()).into(),
            _ => destination,
        });
        self.socket.is_open() && self.socket.send_datagram(address, datagram).is_ok()
    }
}

#[derive(Debug, Default)]
pub(super) struct SocketSet {
    /// The IPv4 and the IPv6 socket.
    shared_sockets: [Socket; 2],
    flows: Vec<Flow>,
    second_path: Option<SecondPath>,
}

impl SocketSet {
    pub fn is_empty(&self) -> bool {
        !self.shared_sockets.iter().any(Socket::is_open)
    }

    pub fn set_second_path(&mut self, socket: Option<UdpSocket>) -> io::Result<()> {
        let create_path = |socket: UdpSocket| {
            io::Result::Ok(SecondPath { is_ipv6: socket.local_addr()?.is_ipv6(), socket: Socket::from_std(socket)? })
        };
        self.second_path = socket.map(create_path).transpose()?;
        Ok(())
    }

    /// Makes the next datagrams go from new sockets.
    pub fn close_own_sockets(&mut self) {
        (self.shared_sockets, self.flows) = Default::default();
    }

    /// Returns the bytes that have arrived from the servers.
    pub fn receive_datagrams(&mut self, now_us: u64, session: &mut Session) -> usize {
        let mut byte_count = 0;
        for socket in &self.shared_sockets {
            byte_count += socket.receive_datagrams(now_us, session, |source| {
                let flows = self.flows.iter_mut().filter(|flow| flow.destination == source && flow.socket.is_none());
                flows.for_each(|flow| flow.received_us = Some(now_us));
            });
        }
        if let Some(path) = &self.second_path {
            byte_count += path.socket.receive_datagrams(now_us, session, drop);
        }
        self.flows.retain_mut(|flow| {
            byte_count += flow.receive_datagrams(now_us, session);
            (flow.socket.is_some() || flow.candidate.is_some()) && session.find_silence_us(flow.destination).is_some()
        });
        byte_count
    }

    /// Sends `datagrams`, and returns the last error.
    pub fn send_datagrams(&mut self, now_us: u64, datagrams: &DatagramQueue, session: &mut Session) -> io::Result<()> {
        let mut result = Ok(());
        for (destination, datagram) in datagrams.iter() {
            let is_silent = is_silent(session, destination);
            if is_silent && self.flows.iter().all(|flow| flow.destination != destination) {
                self.flows.push(Flow { destination, socket: None, received_us: None, candidate: None });
            }
            let mut flow = self.flows.iter_mut().find(|flow| flow.destination == destination);
            let shared_socket = &mut self.shared_sockets[usize::from(destination.is_ipv6())];
            let socket = flow.as_mut().and_then(|flow| flow.socket.as_mut()).unwrap_or(shared_socket);
            let send_result = socket.send_datagram(destination, datagram);
            let is_copied =
                self.second_path.as_mut().is_some_and(|path| path.send_copy(destination, datagram, session));
            session.handle_send_result(send_result.is_ok() || is_copied);
            result = send_result.and(result);
            if let Some(flow) = flow.filter(|_| is_silent) {
                flow.send_copy(now_us, session.get_network_stats().rtt_us.unwrap_or(0), datagram);
            }
        }
        result
    }
}
