//! Which servers the session knows, the name lookups that find more, and why none of them answers.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use framelog_protocol::{AddressList, NamedAddress, ServerAddress};

use super::{ASSUMED_RTT_US, Connections, INTERRUPTION_TIMEOUT_US, MAX_LINK_COUNT};
use crate::link::Link;
use crate::nat64::{DISCOVERY_HOST, Nat64Prefix};
use crate::route::Route;
use crate::{SessionError, UnreachableCause};

/// The primary's silence after which the network may be one with NAT64.
const NAT64_LOOKUP_DELAY_US: u64 = 250_000;
const LOOKUP_INTERVAL_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct Discovery {
    /// The latest authoritative replica list, or that of the checkpoint.
    pub replica_addresses: AddressList,
    pub has_authentic_answer: bool,
    /// The time of the first round since any server has shown that it receives this client.
    pub silent_since_us: Option<u64>,
    nat64_prefix: Option<Nat64Prefix>,
    /// The links that the latest lookup of the bootstrap name has added.
    bootstrap_addresses: Vec<SocketAddr>,
    bootstrap_result_count: u64,
    /// Whether the transport has accepted any datagram, if it reports that.
    has_sent_datagram: Option<bool>,
    next_nat64_lookup_us: u64,
    next_bootstrap_lookup_us: u64,
}

impl Connections {
    pub fn get_replica_addresses(&self) -> &AddressList {
        &self.discovery.replica_addresses
    }

    pub fn restore_replica_addresses(&mut self, addresses: &AddressList) {
        self.discovery.replica_addresses = addresses.clone();
        self.add_links(addresses);
    }

    /// Returns the link of the server that has the address `source`.
    #[inline]
    pub(super) fn find_source_link(&self, source: SocketAddr) -> Option<usize> {
        self.find_link(source).or_else(|| self.links.iter().position(|link| link.route.has_candidate(source)))
    }

    /// Returns the primary address of the server that has the address `source`.
    #[inline]
    pub fn find_server(&self, source: SocketAddr) -> Option<SocketAddr> {
        self.find_source_link(source).map(|index| self.links[index].address)
    }

    /// Returns by how much the answer of the server with the address `destination` was late at the latest round.
    pub fn find_silence_us(&self, destination: SocketAddr, rtt_us: Option<u64>) -> Option<u64> {
        let destination = SocketAddr::new(destination.ip().to_canonical(), destination.port());
        let link = &self.links[self.find_source_link(destination)?];
        let Some((since_us, (_, round_us))) = link.silent_since_us.zip(self.round_times_us) else { return Some(0) };
        // The primary's answers to earlier messages are in flight.
        let expected_us = if Some(link.address) == self.get_primary() { 0 } else { rtt_us.unwrap_or(ASSUMED_RTT_US) };
        Some(round_us.saturating_sub(since_us + expected_us))
    }

    /// Returns for how long no server had shown that it receives this client, at the latest round.
    pub fn get_silence_us(&self) -> u64 {
        let Some((_, round_us)) = self.round_times_us else { return 0 };
        let since_us = self.links.iter().filter_map(|link| link.silent_since_us).min();
        since_us.map_or(0, |since_us| {
            round_us.saturating_sub(since_us.max(self.discovery.silent_since_us.unwrap_or(round_us)))
        })
    }

    #[cfg(feature = "udp")]
    pub fn find_family_address(&self, destination: SocketAddr, is_ipv6: bool) -> Option<SocketAddr> {
        let route = self.links[self.find_source_link(destination)?].route;
        std::iter::once(destination).chain(route.iter_candidates()).find(|address| address.is_ipv6() == is_ipv6)
    }

    /// Adds links for the new `addresses`. At the limit they replace the links that were heard longest ago.
    pub(super) fn add_links(&mut self, addresses: &[ServerAddress]) {
        let prefix = self.discovery.nat64_prefix;
        for &address in addresses {
            match self.find_source_link(address.get_primary()) {
                Some(_) if address.get_secondary().is_none() => continue,
                Some(index) => self.links[index].route.set_candidates(address, prefix),
                None => self.links.push(Link::new(Route::new(address, prefix))),
            }
            self.remove_aliases();
            if self.links.len() > MAX_LINK_COUNT {
                let is_unlisted = |link: &&Link| addresses.iter().all(|listed| listed.get_primary() != link.address);
                let oldest = self.links.iter().filter(is_unlisted).min_by_key(|link| link.last_received_us);
                let oldest_address = oldest.map(|link| link.address);
                self.links.retain(|link| Some(link.address) != oldest_address);
            }
        }
    }

    /// Adds the token's addresses that have no link, if they fit.
    pub(super) fn restore_token_links(&mut self) {
        if self.links.len() + self.token.addresses.len() <= MAX_LINK_COUNT {
            let is_missing = |address: &ServerAddress| self.find_link(address.get_primary()).is_none();
            self.add_links(&self.token.addresses.iter().copied().filter(is_missing).collect::<AddressList>());
        }
    }

    /// Removes the links of bootstrap addresses that have turned out to be further addresses of known servers.
    fn remove_aliases(&mut self) {
        for index in (0..self.links.len()).rev() {
            let address = self.links[index].address;
            if self.links.iter().any(|link| link.address != address && link.route.has_candidate(address)) {
                self.links.remove(index);
                self.leader.take_if(|leader| *leader == address);
                self.serving_follower.take_if(|follower| *follower == address);
            }
        }
    }

    pub fn poll_lookup(&mut self, now_us: u64) -> Option<&str> {
        let (silence_us, discovery) = (now_us.saturating_sub(self.primary_contact_time_us), &mut self.discovery);
        let is_translatable = |link: &Link| link.address.is_ipv4() && !link.address.ip().is_loopback();
        if silence_us >= NAT64_LOOKUP_DELAY_US
            && now_us >= discovery.next_nat64_lookup_us
            && self.allows_racing
            && self.links.iter().any(is_translatable)
        {
            discovery.next_nat64_lookup_us = now_us + LOOKUP_INTERVAL_US;
            return Some(DISCOVERY_HOST);
        }
        if silence_us < INTERRUPTION_TIMEOUT_US || now_us < discovery.next_bootstrap_lookup_us {
            return None;
        }
        discovery.next_bootstrap_lookup_us = now_us + LOOKUP_INTERVAL_US;
        self.token.bootstrap_name.as_ref().map(NamedAddress::get_host)
    }

    pub fn handle_lookup_result(&mut self, host: &str, ips: &[IpAddr]) {
        if host == DISCOVERY_HOST {
            // An outdated prefix costs only copies during races, and a late result may be from the previous network.
            let Some(prefix) = ips.iter().copied().find_map(Nat64Prefix::from_discovered_ip) else { return };
            self.discovery.nat64_prefix = Some(prefix);
            self.links.iter_mut().for_each(|link| link.route.set_candidates(link.route.get_server(), Some(prefix)));
            self.remove_aliases();
        } else if let Some(name) = self.token.bootstrap_name.as_ref().filter(|name| name.get_host() == host)
            && !ips.is_empty()
        {
            self.replace_bootstrap_links(ips, name.get_port());
        }
    }

    /// Tries the next address of each family, so that a name may list a whole fleet, dead servers included.
    fn replace_bootstrap_links(&mut self, ips: &[IpAddr], port: u16) {
        self.discovery.bootstrap_result_count += 1;
        let previous_addresses = std::mem::take(&mut self.discovery.bootstrap_addresses);
        let replicas = &self.discovery.replica_addresses;
        self.links.retain(|link| {
            let is_replica = link.is_open() || replicas.iter().any(|replica| replica.get_primary() == link.address);
            is_replica || !previous_addresses.contains(&link.address)
        });
        let position = self.session_id.0.wrapping_add(self.discovery.bootstrap_result_count);
        for is_ipv6 in [false, true] {
            let family_ips =
                BTreeSet::from_iter(ips.iter().map(IpAddr::to_canonical).filter(|ip| ip.is_ipv6() == is_ipv6));
            let index = position % family_ips.len().max(1) as u64;
            if let Some(address) = family_ips.iter().nth(index as usize).map(|ip| SocketAddr::new(*ip, port))
                && self.find_source_link(address).is_none()
            {
                self.discovery.bootstrap_addresses.push(address);
                self.add_links(&[address.into()]);
            }
        }
    }

    pub fn handle_send_result(&mut self, is_sent: bool) {
        *self.discovery.has_sent_datagram.get_or_insert_default() |= is_sent;
    }

    /// Returns whether at least half of the known servers say, without authentication, that they lack the secret.
    fn has_unknown_secret(&self) -> bool {
        2 * self.links.iter().filter(|link| link.is_secret_unknown).count() >= self.links.len()
    }

    /// Returns the error of a session that has made no progress for `timeout_ms`. Notices are not authenticated, so they
    /// only name its cause.
    pub fn explain_timeout(&self, timeout_ms: u32) -> SessionError {
        if let Some(server_version) = self.get_mismatched_version() {
            return SessionError::VersionMismatch { server_version };
        }
        let discovery = &self.discovery;
        let cause = match discovery.has_authentic_answer {
            true if self.has_unknown_secret() => return SessionError::UnknownSecret,
            true => return SessionError::TimedOut { timeout_ms },
            false if self.links.iter().any(|link| link.is_secret_unknown) => return SessionError::UnknownSecret,
            false if discovery.has_sent_datagram == Some(false) => UnreachableCause::NoRoute,
            false if self.token.bootstrap_name.is_some() && discovery.bootstrap_result_count == 0 => {
                UnreachableCause::NameNotResolved
            }
            false => UnreachableCause::NoAnswer,
        };
        SessionError::Unreachable(cause)
    }
}
