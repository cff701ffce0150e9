//! What a transport does for a session besides moving datagrams. `UdpSession` does all of it by itself.

use std::net::{IpAddr, SocketAddr};

use super::{Lifecycle, Session};
use crate::{SessionError, Transport, UnreachableCause};

/// Covers the fallback to WebSocket at a round trip of 400 ms.
const UNREACHABLE_DELAY_US: u64 = 2_000_000;

impl Session {
    /// Returns a host name whose addresses the session needs, which happens only while no server answers. Resolve it
    /// off the game's thread, and pass the result to [`Self::handle_lookup_result`]. A lookup may be skipped.
    pub fn poll_lookup(&mut self) -> Option<&str> {
        if self.is_closed() { None } else { self.connections.poll_lookup(self.now_us) }
    }

    /// Takes the addresses of both families that the system's resolver has for `host`.
    pub fn handle_lookup_result(&mut self, host: &str, addresses: &[IpAddr]) {
        self.connections.handle_lookup_result(host, addresses);
    }

    /// Optionally reports whether the system accepted a datagram, so that a failed join can name a missing route.
    pub fn handle_send_result(&mut self, is_sent: bool) {
        if !self.is_seated {
            self.connections.handle_send_result(is_sent);
        }
    }

    /// Returns for how long the server at `destination` has owed an answer, or `None` if the session no longer uses that
    /// server. A transport that has another socket or protocol should also send on that after a few hundred milliseconds.
    pub fn find_silence_us(&self, destination: SocketAddr) -> Option<u64> {
        self.connections.find_silence_us(destination, self.link_quality.get_rtt_us())
    }

    /// Returns for how long all servers have owed an answer.
    pub(crate) fn get_silence_us(&self) -> u64 {
        self.connections.get_silence_us()
    }

    pub(super) fn find_unreachable_cause(&self) -> Option<UnreachableCause> {
        if self.lifecycle != Lifecycle::Active || self.is_seated || self.get_silence_us() < UNREACHABLE_DELAY_US {
            return None;
        }
        match self.connections.explain_timeout(0) {
            SessionError::Unreachable(cause) => Some(cause),
            _ => None,
        }
    }

    /// Returns the transport that a `UdpSession` has chosen.
    pub fn get_transport(&self) -> Transport {
        self.transport
    }

    /// Makes the session send only to each server's primary address, for a transport to which that is just a name.
    pub fn disable_address_racing(&mut self) {
        self.connections.allows_racing = false;
    }
}

#[cfg(feature = "udp")]
impl Session {
    pub(crate) fn get_token(&self) -> &framelog_protocol::Token {
        self.connections.get_token()
    }

    pub(crate) fn is_stream_falling_behind(&self) -> bool {
        self.downlink_monitor.is_falling_behind(self.log.get_backlog_count(), self.settings.tick_hz)
    }

    pub(crate) fn set_transport(&mut self, transport: Transport) {
        self.transport = transport;
    }

    /// Returns an address of the server at `destination` that is of IPv6, or else of IPv4.
    pub(crate) fn find_family_address(&self, destination: SocketAddr, is_ipv6: bool) -> Option<SocketAddr> {
        self.connections.find_family_address(destination, is_ipv6)
    }
}
