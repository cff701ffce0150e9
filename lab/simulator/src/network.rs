//! Messages in flight between actors: the servers and the load shards.
//!
//! Every message takes at least `lookahead_us`, so within a window of that length no actor can affect another, and the
//! actors may run in any order or in parallel. A mailbox orders its messages by arrival time, sender and the sender's
//! own count, none of which depends on the thread schedule.

use std::cmp::Ordering;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddrV4;
use std::ops::{Deref, DerefMut};
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_scenario::{
    IP_UDP_HEADER_BYTES, Infrastructure, RandomStream, Scenario, SimulatedMachines, Size, convert_ms_to_us,
};
use smallvec::SmallVec;

use crate::address::{Owner, get_owner};

/// The shortest delay between two machines, whatever the scenario says.
const MIN_LOOKAHEAD_US: u64 = 50;
/// The lookahead is also the delay between a server and a client's emulated link, so it has to stay small.
const MAX_LOOKAHEAD_US: u64 = 250;
const SENDER_SHIFT: u32 = 44;

/// Most payloads are inline, so that the receiving thread need not free the sender's memory.
#[derive(Clone, Debug)]
pub(crate) struct Payload(SmallVec<[u8; 96]>);

impl From<&[u8]> for Payload {
    fn from(bytes: &[u8]) -> Self {
        // `SmallVec::from` would copy one byte at a time.
        Self(SmallVec::from_slice(bytes))
    }
}

impl Deref for Payload {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for Payload {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Datagram {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    pub payload: Payload,
}

impl Datagram {
    pub fn get_wire_bytes(&self) -> usize {
        self.payload.len() + IP_UDP_HEADER_BYTES
    }
}

/// Identifies an API request: the shard that sent it, and that shard's id for it.
pub(crate) type ApiCaller = (usize, u64);

#[derive(Debug)]
pub(crate) enum Message {
    Datagram(Datagram),
    /// A datagram that has passed the recipient's inbound impairments.
    FilteredDatagram(Datagram),
    /// A datagram that crosses the recipient's link on its way to or from a player on that machine.
    ForwardedDatagram(Datagram),
    ApiRequest(Box<(ApiCaller, ApiRequest)>),
    /// `None` is a refused connection.
    ApiResponse(Box<(u64, Option<ApiResponse>)>),
}

#[derive(Debug)]
pub(crate) struct Envelope {
    pub arrival_us: u64,
    tie_breaker: u64,
    pub message: Message,
}

impl Ord for Envelope {
    /// The earliest envelope is the greatest, so that it is the top of a `BinaryHeap`.
    fn cmp(&self, other: &Self) -> Ordering {
        (other.arrival_us, other.tie_breaker).cmp(&(self.arrival_us, self.tie_breaker))
    }
}

impl PartialOrd for Envelope {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Envelope {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other) == Ordering::Equal
    }
}

impl Eq for Envelope {}

#[derive(Debug)]
#[repr(align(64))] // Mailboxes that share a cache line would contend.
struct Mailbox {
    envelopes: Mutex<BinaryHeap<Envelope>>,
    /// The arrival time of the top of `envelopes`. It changes only under that lock.
    earliest_us: AtomicU64,
}

#[derive(Debug)]
pub(crate) struct Network {
    /// Those of the servers, then those of the shards.
    mailboxes: Vec<Mailbox>,
    pub server_count: usize,
    pub lookahead_us: u64,
    pub infrastructure: Infrastructure,
    pub machines: SimulatedMachines,
    path_stream: RandomStream,
    /// The servers whose machines run the shards in turn, or 0 if the players are remote.
    player_machine_count: usize,
}

impl Network {
    pub fn new(scenario: &Scenario, size: &Size, server_count: usize, shard_count: usize) -> Self {
        let (infrastructure, machines) = (&scenario.infrastructure, &scenario.simulated_machines);
        let round_trips_ms = [
            (server_count > infrastructure.zones).then_some(&infrastructure.intra_zone_rtt_ms),
            (infrastructure.zones > 1).then_some(&infrastructure.inter_zone_rtt_ms),
        ];
        let shortest_us = round_trips_ms.iter().flatten().map(|rtt_ms| convert_ms_to_us(rtt_ms.get_bounds().0 / 2.0));
        let create_mailbox = |_| Mailbox { envelopes: Mutex::default(), earliest_us: AtomicU64::new(u64::MAX) };
        Self {
            mailboxes: (0..server_count + shard_count).map(create_mailbox).collect(),
            server_count,
            lookahead_us: shortest_us.min().unwrap_or(0).clamp(MIN_LOOKAHEAD_US, MAX_LOOKAHEAD_US),
            infrastructure: infrastructure.clone(),
            machines: machines.clone(),
            path_stream: scenario.derive_stream("server_paths", 0),
            player_machine_count: if machines.colocated_players { size.servers } else { 0 },
        }
    }

    /// Returns the server on whose machine `owner` runs.
    pub fn find_machine(&self, owner: Owner) -> Option<usize> {
        match owner {
            Owner::Server(server) => Some(server),
            Owner::Shard(shard) => shard.checked_rem(self.player_machine_count),
        }
    }

    /// Returns the delay of one datagram between two servers, or `None` if it is lost.
    pub fn sample_server_delay_us(
        &self,
        (source, destination): (usize, usize),
        wire_bytes: usize,
        stream: &mut RandomStream,
    ) -> Option<u64> {
        let infrastructure = &self.infrastructure;
        if source == destination {
            return Some(0);
        }
        let is_oversized = infrastructure.server_mtu_bytes.is_some_and(|mtu_bytes| wire_bytes > mtu_bytes);
        if is_oversized || stream.draw_bool(infrastructure.server_loss_probability) {
            return None;
        }
        let is_same_zone = source % infrastructure.zones == destination % infrastructure.zones;
        let rtt_ms = if is_same_zone { &infrastructure.intra_zone_rtt_ms } else { &infrastructure.inter_zone_rtt_ms };
        // A pair of servers keeps its round-trip time for the whole run.
        let pair_index = source.min(destination) * self.server_count + source.max(destination);
        let rtt_us = rtt_ms.sample_ms_as_us(&mut self.path_stream.derive_index(pair_index as u64));
        Some(rtt_us / 2 + infrastructure.server_jitter_ms.sample_ms_as_us(stream))
    }

    /// Returns the end of the window that starts at the earliest of `event_times_us`, but at most `limit_us`.
    pub fn get_window_end_us(&self, event_times_us: impl Iterator<Item = u64>, limit_us: u64) -> u64 {
        limit_us.min(event_times_us.fold(limit_us, u64::min) + self.lookahead_us)
    }

    pub fn get_next_arrival_us(&self, mailbox_index: usize) -> u64 {
        self.mailboxes[mailbox_index].earliest_us.load(Relaxed)
    }

    /// Renumbers virtual time so that `origin_us` becomes 0.
    pub fn move_origin(&mut self, origin_us: u64) {
        for mailbox in &mut self.mailboxes {
            let envelopes = mailbox.envelopes.get_mut().expect("no code panics while it holds a mailbox");
            let shift = |envelope: Envelope| Envelope { arrival_us: envelope.arrival_us - origin_us, ..envelope };
            *envelopes = envelopes.drain().map(shift).collect();
            *mailbox.earliest_us.get_mut() = envelopes.peek().map_or(u64::MAX, |envelope| envelope.arrival_us);
        }
    }

    fn get_mailbox_index(&self, owner: Owner) -> usize {
        match owner {
            Owner::Server(server) => server,
            Owner::Shard(shard) => self.server_count + shard,
        }
    }
}

/// One actor's access to the network.
#[derive(Debug)]
pub(crate) struct Endpoint {
    mailbox_index: usize,
    next_tie_breaker: u64,
    /// The messages of the current window, in order.
    pub arrivals: VecDeque<Envelope>,
}

impl Endpoint {
    pub fn new(network: &Network, owner: Owner) -> Self {
        let mailbox_index = network.get_mailbox_index(owner);
        Self { mailbox_index, next_tie_breaker: (mailbox_index as u64) << SENDER_SHIFT, arrivals: VecDeque::new() }
    }

    /// Sends `message`, which takes `delay_us` or the lookahead, whichever is longer.
    pub fn send_message(&mut self, network: &Network, now_us: u64, delay_us: u64, recipient: Owner, message: Message) {
        let mailbox = &network.mailboxes[network.get_mailbox_index(recipient)];
        let arrival_us = now_us + delay_us.max(network.lookahead_us);
        self.next_tie_breaker += 1;
        let mut envelopes = mailbox.envelopes.lock().expect("no code panics while it holds a mailbox");
        envelopes.push(Envelope { arrival_us, tie_breaker: self.next_tie_breaker, message });
        if arrival_us < mailbox.earliest_us.load(Relaxed) {
            mailbox.earliest_us.store(arrival_us, Relaxed);
        }
    }

    /// Sends `datagram` to its destination, or to the machine of a colocated player if it has to cross that one's link.
    pub fn send_datagram(&mut self, network: &Network, now_us: u64, delay_us: u64, datagram: Datagram) {
        let (sender, recipient) = (get_owner(datagram.source), get_owner(datagram.destination));
        let (player, server) =
            if matches!(sender, Owner::Shard(_)) { (sender, recipient) } else { (recipient, sender) };
        let (recipient, message) = match (player, network.find_machine(player).map(Owner::Server)) {
            (Owner::Shard(_), Some(machine)) if machine != server => (machine, Message::ForwardedDatagram(datagram)),
            _ => (recipient, Message::Datagram(datagram)),
        };
        self.send_message(network, now_us, delay_us, recipient, message);
    }

    pub fn get_next_arrival_us(&self, network: &Network) -> u64 {
        network.get_next_arrival_us(self.mailbox_index)
    }

    /// Moves the messages that arrive before `end_us` to `arrivals`.
    pub fn fetch_arrivals(&mut self, network: &Network, end_us: u64) {
        if self.get_next_arrival_us(network) >= end_us {
            return;
        }
        let mailbox = &network.mailboxes[self.mailbox_index];
        let mut envelopes = mailbox.envelopes.lock().expect("no code panics while it holds a mailbox");
        while envelopes.peek().is_some_and(|envelope| envelope.arrival_us < end_us) {
            self.arrivals.extend(envelopes.pop());
        }
        mailbox.earliest_us.store(envelopes.peek().map_or(u64::MAX, |envelope| envelope.arrival_us), Relaxed);
    }

    /// Returns the next message of the window if it arrives at or before `time_us`.
    pub fn pop_arrival(&mut self, time_us: u64) -> Option<Envelope> {
        self.arrivals.front().filter(|envelope| envelope.arrival_us <= time_us)?;
        self.arrivals.pop_front()
    }
}
