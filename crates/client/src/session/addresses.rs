//! What a transport does for a session besides moving datagrams. `UdpSession` does all of it by itself.

use std::net::IpAddr;

use super::Session;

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

    /// Makes the session send only to each server's primary address, for a transport to which that is just a name.
    pub fn disable_address_racing(&mut self) {
        self.connections.allows_racing = false;
    }
}
