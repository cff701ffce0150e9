//! The choice among one server's addresses: IPv4, IPv6, and IPv4 through NAT64.
//!
//! A route uses one address for as long as the server answers. In a race each datagram goes to all of them. The server
//! takes the first copy, rejects the others as replays, and answers on the path of that copy, which ends the race.

use std::net::{Ipv6Addr, SocketAddr};

use framelog_protocol::{DatagramQueue, ServerAddress};

use crate::nat64::Nat64Prefix;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    destination: SocketAddr,
    is_racing: bool,
    server: ServerAddress,
    nat64_ip: Option<Ipv6Addr>,
}

impl Route {
    pub fn new(server: ServerAddress, prefix: Option<Nat64Prefix>) -> Self {
        let mut route = Self { destination: server.get_primary(), is_racing: false, server, nat64_ip: None };
        route.set_candidates(server, prefix);
        route
    }

    pub fn get_server(&self) -> ServerAddress {
        self.server
    }

    pub fn set_candidates(&mut self, server: ServerAddress, prefix: Option<Nat64Prefix>) {
        self.server = server;
        self.nat64_ip = match server.get_primary() {
            SocketAddr::V4(address) => prefix.map(|prefix| prefix.synthesize_ip(*address.ip())),
            SocketAddr::V6(_) => None,
        };
        if !self.has_candidate(self.destination) {
            (self.destination, self.is_racing) = (server.get_primary(), true);
        }
    }

    pub fn iter_candidates(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        let primary = self.server.get_primary();
        let translated = self.nat64_ip.map(|ip| (ip, primary.port()).into());
        [Some(primary), self.server.get_secondary(), translated].into_iter().flatten()
    }

    pub fn has_candidate(&self, address: SocketAddr) -> bool {
        self.iter_candidates().any(|candidate| candidate == address)
    }

    pub fn start_race(&mut self) {
        self.is_racing = true;
    }

    /// Notes an authentic datagram. Outside a race it changes nothing: the server follows the client, so a client that
    /// followed the server would alternate between two paths forever.
    #[inline]
    pub fn handle_answer(&mut self, source: SocketAddr) {
        if std::mem::take(&mut self.is_racing) {
            self.destination = source;
        }
    }

    pub fn has_several_candidates(&self) -> bool {
        self.iter_candidates().count() > 1
    }

    /// Like [`Self::send`] in a race, without starting one.
    pub fn send_to_all(&self, datagrams: &mut DatagramQueue, encode: impl FnOnce(&mut Vec<u8>)) {
        Self { is_racing: true, ..*self }.send(datagrams, encode);
    }

    /// Queues the datagram that `encode` appends.
    #[inline]
    pub fn send(&self, datagrams: &mut DatagramQueue, encode: impl FnOnce(&mut Vec<u8>)) {
        datagrams.push_with(self.destination, encode);
        if self.is_racing {
            let others = self.iter_candidates().filter(|candidate| *candidate != self.destination);
            others.for_each(|destination| datagrams.repeat_last(destination));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_answer_of_a_race_chooses_the_address() {
        let [ipv4, ipv6, translated]: [SocketAddr; 3] =
            ["192.0.2.1:7", "[2001:db8::1]:7", "[64:ff9b::192.0.2.1]:7"].map(|text| text.parse().unwrap());
        let server = ServerAddress::DualStack("192.0.2.1:7".parse().unwrap(), "2001:db8::1".parse().unwrap());
        let mut route = Route::new(server, Nat64Prefix::from_discovered_ip("64:ff9b::c000:aa".parse().unwrap()));
        let list_destinations = |route: &Route| {
            let mut datagrams = DatagramQueue::default();
            route.send(&mut datagrams, |buffer| buffer.extend([1, 2]));
            assert!(datagrams.iter().all(|(_, bytes)| bytes == [1, 2]));
            Vec::from_iter(datagrams.iter().map(|(destination, _)| destination))
        };
        assert_eq!(list_destinations(&route), [ipv4]);
        route.start_race();
        assert_eq!(list_destinations(&route), [ipv4, ipv6, translated]);
        [translated, ipv6].into_iter().for_each(|source| route.handle_answer(source));
        assert_eq!(list_destinations(&route), [translated]);
        route.set_candidates(server, None);
        assert_eq!(list_destinations(&route), [ipv4, ipv6]);
    }
}
