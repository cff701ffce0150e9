//! A machine's network interface: its faults, and a queue in each direction that the server shares with colocated players.

use std::net::SocketAddrV4;

use framelog_scenario::{FaultDirection, Impairments, RandomStream, Remote};

use crate::address::{Owner, get_owner};
use crate::network::{Datagram, Endpoint, Message, Network};
use crate::pauses::Pauses;

/// The sync latency of a scenario without `fsync_ms`.
const DEFAULT_FSYNC_US: u64 = 200;

pub(crate) struct ServerLink {
    pub endpoint: Endpoint,
    pub impairments: Impairments,
    pub stream: RandomStream,
    pub pauses: Pauses,
    /// The packets that have entered a queue, and those that found it full.
    pub queued_count: u64,
    pub dropped_count: u64,
    server: usize,
    /// When the outbound and the inbound queue are empty.
    idle_from_ns: [u64; 2],
}

fn get_remote(address: SocketAddrV4) -> Remote {
    match get_owner(address) {
        Owner::Server(server) => Remote::Server(server),
        Owner::Shard(_) => Remote::Client { key: address.ip().to_bits().into() },
    }
}

impl ServerLink {
    pub fn new(network: &Network, server: usize, stream: RandomStream) -> Self {
        Self {
            endpoint: Endpoint::new(network, Owner::Server(server)),
            impairments: Impairments::default(),
            stream,
            pauses: Pauses::default(),
            queued_count: 0,
            dropped_count: 0,
            server,
            idle_from_ns: [0; 2],
        }
    }

    /// Renumbers virtual time so that `origin_us` becomes 0.
    pub fn move_origin(&mut self, origin_us: u64) {
        self.idle_from_ns = self.idle_from_ns.map(|time_ns| time_ns.saturating_sub(origin_us * 1000));
    }

    pub fn sample_sync_us(&mut self, network: &Network) -> u64 {
        let fsync_ms = self.impairments.get_fsync_ms().or(network.infrastructure.fsync_ms.as_ref());
        fsync_ms.map_or(DEFAULT_FSYNC_US, |fsync_ms| fsync_ms.sample_ms_as_us(&mut self.stream))
    }

    /// Sends a datagram of the server.
    pub fn send_datagram(&mut self, network: &Network, now_us: u64, datagram: Datagram) {
        let (recipient, wire_bytes) = (get_owner(datagram.destination), datagram.get_wire_bytes());
        let added_delay_us = self.find_delay_us(network, now_us, FaultDirection::Outbound, &datagram);
        let path_delay_us = match recipient {
            Owner::Server(peer) => network.sample_server_delay_us((self.server, peer), wire_bytes, &mut self.stream),
            Owner::Shard(_) => Some(0),
        };
        if let Some((added_delay_us, path_delay_us)) = added_delay_us.zip(path_delay_us) {
            self.endpoint.send_datagram(network, now_us, added_delay_us + path_delay_us, datagram);
        }
    }

    /// Returns a datagram for the server if it has no further delay. Otherwise it is lost, or arrives again.
    pub fn receive_datagram(&mut self, network: &Network, now_us: u64, datagram: Datagram) -> Option<Datagram> {
        let delay_us = self.find_delay_us(network, now_us, FaultDirection::Inbound, &datagram)?;
        if delay_us == 0 {
            return Some(datagram);
        }
        let message = Message::FilteredDatagram(datagram);
        self.endpoint.send_message(network, now_us, delay_us, Owner::Server(self.server), message);
        None
    }

    /// Passes on a datagram between a colocated player and another machine. The server's faults do not affect it.
    pub fn forward_datagram(&mut self, network: &Network, now_us: u64, datagram: Datagram) {
        let recipient = get_owner(datagram.destination);
        let direction =
            if matches!(recipient, Owner::Shard(_)) { FaultDirection::Inbound } else { FaultDirection::Outbound };
        if let Some(delay_us) = self.queue_packet(network, now_us, direction, datagram.get_wire_bytes()) {
            self.endpoint.send_message(network, now_us, delay_us, recipient, Message::Datagram(datagram));
        }
    }

    /// Returns the delay that the faults and the queue add to a datagram of the server, or `None` if they drop it.
    fn find_delay_us(
        &mut self,
        network: &Network,
        now_us: u64,
        direction: FaultDirection,
        datagram: &Datagram,
    ) -> Option<u64> {
        let address = if direction == FaultDirection::Inbound { datagram.source } else { datagram.destination };
        let wire_bytes = datagram.get_wire_bytes();
        let delay_us = self.impairments.filter_packet(direction, get_remote(address), wire_bytes, &mut self.stream)?;
        let is_local = network.find_machine(get_owner(address)) == Some(self.server);
        Some(delay_us + if is_local { 0 } else { self.queue_packet(network, now_us, direction, wire_bytes)? })
    }

    /// Returns how long the packet waits for the link, or `None` if the queue is full.
    fn queue_packet(
        &mut self,
        network: &Network,
        now_us: u64,
        direction: FaultDirection,
        wire_bytes: usize,
    ) -> Option<u64> {
        self.queued_count += 1;
        let Some(limit) = self.impairments.get_link_limit().or(network.machines.link) else {
            return Some(self.pauses.skip_pause(now_us) - now_us);
        };
        let idle_from_ns = &mut self.idle_from_ns[usize::from(direction == FaultDirection::Inbound)];
        let due_ns = (*idle_from_ns).max(now_us * 1000);
        let start_ns = due_ns.max(self.pauses.skip_pause(due_ns / 1000) * 1000);
        if start_ns - now_us * 1000 > limit.get_max_wait_ns() {
            self.dropped_count += 1;
            return None;
        }
        *idle_from_ns = start_ns + limit.get_packet_time_ns(wire_bytes);
        Some(start_ns / 1000 - now_us)
    }
}
