//! WebSockets to the servers' gateways, for a network that blocks UDP. See `journal/browsers/native-websocket.md`.
//!
//! They open when no server answers or the stream falls behind, and carry a copy of each datagram. UDP is never stopped, so the session's own
//! traffic shows when it works again. The WebSockets then close, after a delay that grows with each failure of UDP.

use std::net::SocketAddr;

use framelog_protocol::DatagramQueue;

use super::web_socket::{Endpoint, Handshake, WebSocket};
use crate::{Session, Transport};

/// The silence of all servers after which the WebSockets open.
const OPEN_DELAY_US: u64 = 250_000;
/// The least time between two attempts for one server.
const RETRY_INTERVAL_US: u64 = 500_000;
/// A WebSocket is replaced after this much silence of its server, because TCP's backoff would delay a return.
const SILENCE_TIMEOUT_US: u64 = 2_000_000;
/// A WebSocket to an address that the session has not used for this long is closed. Keepalives are more frequent.
const IDLE_TIMEOUT_US: u64 = 10_000_000;
/// UDP must first be answered for this long. It exceeds the time for which a server streams to a path that it does not receive.
const MIN_RETURN_DELAY_US: u64 = 2_000_000;
const MAX_RETURN_DELAY_US: u64 = 64_000_000;
/// UDP counts as failed while the WebSockets have been answered this much later than it.
const MAX_UDP_LAG_US: u64 = 500_000;
/// While UDP fails, its sockets are replaced this often, because only their flows may be blocked.
const SOCKET_RENEWAL_INTERVAL_US: u64 = 5_000_000;

#[derive(Debug)]
struct Connection {
    destination: SocketAddr,
    handshake: Option<Handshake>,
    socket: Option<WebSocket>,
    retry_us: u64,
    /// When the socket opened or last received.
    active_us: u64,
    /// The latest round, which is sent as soon as the socket opens.
    sent_us: u64,
    early_datagrams: Vec<Vec<u8>>,
}

impl Connection {
    fn send_datagram(&mut self, now_us: u64, datagram: &[u8], session: &Session) {
        let is_silent = session.find_silence_us(self.destination) >= Some(SILENCE_TIMEOUT_US);
        let is_dead = is_silent && now_us >= self.active_us + SILENCE_TIMEOUT_US;
        self.socket.take_if(|socket| is_dead || !socket.send_datagram(datagram));
        if std::mem::replace(&mut self.sent_us, now_us) != now_us {
            self.early_datagrams.clear();
        }
        if self.socket.is_none() {
            self.early_datagrams.push(datagram.to_vec());
            if self.handshake.is_none() && now_us >= self.retry_us {
                self.retry_us = now_us + RETRY_INTERVAL_US;
                self.handshake = find_endpoint(session, self.destination).map(Handshake::start);
            }
        }
    }

    /// Returns the bytes that have arrived.
    fn receive_datagrams(&mut self, now_us: u64, session: &mut Session) -> usize {
        if let Some(handshake) = self.handshake.take_if(|handshake| handshake.is_finished()) {
            (self.socket, self.active_us) = (handshake.finish(), now_us);
            self.socket.take_if(|socket| !self.early_datagrams.drain(..).all(|bytes| socket.send_datagram(&bytes)));
        }
        let mut byte_count = 0;
        self.socket.take_if(|socket| {
            !socket.receive_datagrams(|datagram| {
                (byte_count, self.active_us) = (byte_count + datagram.len(), now_us);
                session.handle_datagram(now_us, self.destination, datagram);
            })
        });
        byte_count
    }
}

fn find_endpoint(session: &Session, destination: SocketAddr) -> Option<Endpoint> {
    let token = session.get_token();
    Some(Endpoint {
        gateway_address: (destination.ip(), token.gateway_ports?.find_port(destination.port())?).into(),
        client_port: destination.port(),
        host_name: token.bootstrap_name.as_ref().map(|name| name.get_host().trim_end_matches('.').to_owned()),
    })
}

/// Compares UDP with the WebSockets, to which the servers send the same datagrams.
#[derive(Debug, Default)]
struct UdpTrial {
    /// The time from which UDP has been answered about as recently as the WebSockets.
    start_us: Option<u64>,
    received_us: u64,
    udp_byte_count: usize,
    web_socket_byte_count: usize,
}

impl UdpTrial {
    /// Takes in the bytes of one read, and returns whether UDP has carried at least half of the stream for `duration_us`.
    fn record_bytes(
        &mut self,
        now_us: u64,
        udp_byte_count: usize,
        web_socket_byte_count: usize,
        duration_us: u64,
    ) -> bool {
        if udp_byte_count > 0 && self.start_us.is_none() {
            *self = Self { start_us: Some(now_us), ..Self::default() };
        }
        self.udp_byte_count += udp_byte_count;
        self.web_socket_byte_count += web_socket_byte_count;
        if udp_byte_count == 0 {
            self.start_us.take_if(|_| web_socket_byte_count > 0 && now_us >= self.received_us + MAX_UDP_LAG_US);
            return false;
        }
        self.received_us = now_us;
        self.start_us.take_if(|start_us| now_us >= *start_us + duration_us).is_some()
            && 2 * self.udp_byte_count >= self.web_socket_byte_count
    }
}

fn has_udp_failed(session: &Session) -> bool {
    session.get_silence_us() >= OPEN_DELAY_US || session.is_stream_falling_behind()
}

#[derive(Debug, Default)]
pub(super) struct Fallback {
    /// Empty while UDP works.
    connections: Vec<Connection>,
    return_delay_us: u64,
    udp_trial: UdpTrial,
    renewal_us: u64,
}

impl Fallback {
    pub fn send_datagrams(&mut self, now_us: u64, datagrams: &DatagramQueue, session: &Session) {
        let is_needed = session.get_transport() == Transport::WebSocket || has_udp_failed(session);
        if !is_needed || session.get_token().gateway_ports.is_none() {
            return self.connections.clear();
        }
        self.connections.retain(|connection| now_us < connection.sent_us + IDLE_TIMEOUT_US);
        for (destination, datagram) in datagrams.iter() {
            let index = self.connections.iter().position(|connection| connection.destination == destination);
            let index = index.unwrap_or_else(|| {
                let (handshake, socket, early_datagrams) = (None, None, Vec::new());
                let (retry_us, active_us, sent_us) = (now_us, now_us, now_us);
                let connection =
                    Connection { destination, handshake, socket, retry_us, active_us, sent_us, early_datagrams };
                self.connections.push(connection);
                self.connections.len() - 1
            });
            self.connections[index].send_datagram(now_us, datagram, session);
        }
    }

    /// Reads the WebSockets after the UDP sockets, and chooses the session's transport.
    pub fn receive_datagrams(&mut self, now_us: u64, udp_byte_count: usize, session: &mut Session) {
        // UDP has ended the silence first, as after an outage.
        if session.get_transport() == Transport::Udp && !has_udp_failed(session) {
            return self.connections.clear();
        }
        let byte_count =
            self.connections.iter_mut().map(|connection| connection.receive_datagrams(now_us, session)).sum();
        if session.get_transport() == Transport::Udp {
            if byte_count > 0 && session.get_silence_us() < OPEN_DELAY_US {
                session.set_transport(Transport::WebSocket);
                self.return_delay_us = (2 * self.return_delay_us).clamp(MIN_RETURN_DELAY_US, MAX_RETURN_DELAY_US);
                (self.udp_trial, self.renewal_us) = (UdpTrial::default(), now_us + SOCKET_RENEWAL_INTERVAL_US);
            }
            return;
        }
        if udp_byte_count > 0 {
            self.renewal_us = now_us + SOCKET_RENEWAL_INTERVAL_US;
        }
        if self.udp_trial.record_bytes(now_us, udp_byte_count, byte_count, self.return_delay_us) {
            session.set_transport(Transport::Udp);
        }
    }

    /// Returns whether the UDP sockets are to be replaced now.
    pub fn take_socket_renewal(&mut self, now_us: u64, session: &Session) -> bool {
        let is_due = session.get_transport() == Transport::WebSocket && now_us >= self.renewal_us;
        if is_due {
            self.renewal_us = now_us + SOCKET_RENEWAL_INTERVAL_US;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn udp_passes_its_trial_only_if_it_carries_half_of_the_stream() {
        let find_return_ms = |get_udp_byte_count: fn(u64) -> usize| {
            let mut trial = UdpTrial::default();
            let mut times_ms = (0..20_000).step_by(20);
            times_ms.find(|&time_ms| {
                trial.record_bytes(time_ms * 1000, get_udp_byte_count(time_ms), 100, MIN_RETURN_DELAY_US)
            })
        };
        assert_eq!(find_return_ms(|time_ms| if time_ms % 100 == 20 { 0 } else { 100 }), Some(2000));
        assert_eq!(find_return_ms(|time_ms| if time_ms % 100 == 0 { 100 } else { 0 }), None);
        assert_eq!(find_return_ms(|_| 30), None);
        assert_eq!(find_return_ms(|time_ms| if time_ms < 10_000 { 10 } else { 100 }), Some(12_100));
    }
}
