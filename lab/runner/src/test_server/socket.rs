//! A server socket behind the scenario's data centre network and the current network faults.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use framelog_net::DatagramSocket;
use framelog_protocol::DatagramQueue;
use framelog_scenario::{FaultDirection, IP_UDP_HEADER_BYTES, Impairments, RandomStream, Remote};
use framelog_server::SocketRole;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::FaultState;

pub struct FaultySocket {
    socket: Box<dyn DatagramSocket>,
    filter: PacketFilter,
    inbound: DelayQueue,
    outbound: DelayQueue,
    /// The datagrams to send now.
    due_datagrams: DatagramQueue,
}

impl FaultySocket {
    pub(super) fn new(
        socket: Box<dyn DatagramSocket>,
        role: SocketRole,
        state: Arc<FaultState>,
        stream: RandomStream,
    ) -> Self {
        let filter = PacketFilter::new(role, state, stream);
        let (inbound, outbound, due_datagrams) = Default::default();
        Self { socket, filter, inbound, outbound, due_datagrams }
    }

    fn send_due_datagrams(&mut self, now: Instant) -> usize {
        self.outbound.drain_due(now, |destination, payload| self.due_datagrams.push(destination, payload));
        let dropped_count = if self.due_datagrams.is_empty() { 0 } else { self.socket.send(&self.due_datagrams) };
        self.due_datagrams.clear();
        dropped_count
    }
}

impl DatagramSocket for FaultySocket {
    fn receive(&mut self, handle_datagram: &mut dyn FnMut(SocketAddr, &mut [u8])) -> io::Result<bool> {
        let (now, impairments) = (Instant::now(), self.filter.state.get_impairments());
        self.send_due_datagrams(now);
        self.inbound.drain_due(now, &mut *handle_datagram);
        if impairments.0.is_empty() {
            return self.socket.receive(handle_datagram);
        }
        self.socket.receive(&mut |source, payload| match self.filter.decide_delay_us(
            &impairments,
            FaultDirection::Inbound,
            source,
            payload.len(),
        ) {
            Some(0) => handle_datagram(source, payload),
            Some(delay_us) => self.inbound.push(now + Duration::from_micros(delay_us), source, payload),
            None => {}
        })
    }

    fn send(&mut self, datagrams: &DatagramQueue) -> usize {
        let (now, impairments) = (Instant::now(), self.filter.state.get_impairments());
        if self.filter.role == SocketRole::Client {
            self.filter.state.client_packet_count.fetch_add(datagrams.len() as u64, Ordering::Relaxed);
            if impairments.0.is_empty() {
                return self.socket.send(datagrams);
            }
        }
        for (destination, payload) in datagrams.iter() {
            match self.filter.decide_delay_us(&impairments, FaultDirection::Outbound, destination, payload.len()) {
                Some(0) => self.due_datagrams.push(destination, payload),
                Some(delay_us) => self.outbound.push(now + Duration::from_micros(delay_us), destination, payload),
                None => {}
            }
        }
        self.send_due_datagrams(now)
    }

    fn poll_receive_queue(&mut self) {
        self.socket.poll_receive_queue();
    }

    fn limit_receive_queue(&mut self, datagram_count: Option<usize>) {
        self.socket.limit_receive_queue(datagram_count);
    }

    fn get_local_address(&self) -> SocketAddr {
        self.socket.get_local_address()
    }

    fn get_poll_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        self.socket.get_poll_descriptors()
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        [self.socket.get_next_deadline(), self.inbound.get_deadline(), self.outbound.get_deadline()]
            .into_iter()
            .flatten()
            .min()
    }
}

struct PacketFilter {
    role: SocketRole,
    state: Arc<FaultState>,
    /// The server index and the one-way base delay of each peer address.
    peers: FxHashMap<SocketAddr, (usize, u64)>,
    stream: RandomStream,
}

impl PacketFilter {
    fn new(role: SocketRole, state: Arc<FaultState>, stream: RandomStream) -> Self {
        let (setup, local) = (&state.setup, state.setup.server_index);
        let describe_peer = |&(address, remote): &(SocketAddr, usize)| {
            let rtt_ms = match local % setup.infrastructure.zones == remote % setup.infrastructure.zones {
                true => &setup.infrastructure.intra_zone_rtt_ms,
                false => &setup.infrastructure.inter_zone_rtt_ms,
            };
            // Both ends of a pair draw the same round trip.
            let pair_stream = RandomStream::new(setup.seed).derive("server link", local.min(remote) as u64);
            (address, (remote, rtt_ms.sample_ms_as_us(&mut pair_stream.derive_index(local.max(remote) as u64)) / 2))
        };
        Self { role, peers: setup.peer_addresses.iter().map(describe_peer).collect(), state, stream }
    }

    /// Returns the delay of a packet, or `None` if it is dropped. The sender applies the data centre network.
    fn decide_delay_us(
        &mut self,
        impairments: &Impairments,
        direction: FaultDirection,
        address: SocketAddr,
        payload_bytes: usize,
    ) -> Option<u64> {
        let (wire_bytes, stream) = (payload_bytes + IP_UDP_HEADER_BYTES, &mut self.stream);
        let Some(&(server_index, base_delay_us)) = self.peers.get(&address) else {
            let remote = Remote::Client { key: FxBuildHasher.hash_one(address) };
            return impairments.filter_packet(direction, remote, wire_bytes, stream);
        };
        if server_index == self.state.setup.server_index {
            return Some(0);
        }
        let fault_delay_us = impairments.filter_packet(direction, Remote::Server(server_index), wire_bytes, stream)?;
        if direction == FaultDirection::Inbound {
            return Some(fault_delay_us);
        }
        let network = &self.state.setup.infrastructure;
        let is_lost = stream.draw_bool(network.server_loss_probability)
            || network.server_mtu_bytes.is_some_and(|mtu_bytes| wire_bytes > mtu_bytes);
        (!is_lost).then(|| fault_delay_us + base_delay_us + network.server_jitter_ms.sample_ms_as_us(stream))
    }
}

/// Datagrams in order of their due time.
#[derive(Default)]
struct DelayQueue {
    datagrams: BTreeMap<(Instant, u64), (SocketAddr, Vec<u8>)>,
    pushed_count: u64,
}

impl DelayQueue {
    fn push(&mut self, due: Instant, address: SocketAddr, payload: &[u8]) {
        self.pushed_count += 1;
        self.datagrams.insert((due, self.pushed_count), (address, payload.to_vec()));
    }

    fn drain_due(&mut self, now: Instant, mut handle_datagram: impl FnMut(SocketAddr, &mut [u8])) {
        while let Some(entry) = self.datagrams.first_entry().filter(|entry| entry.key().0 <= now) {
            let (address, mut payload) = entry.remove();
            handle_datagram(address, &mut payload);
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        self.datagrams.first_key_value().map(|((due, _), _)| *due)
    }
}
