//! The simulated sockets, WAL queue, file thread and command channel of one node.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;

use framelog_cluster::{ApiRequest, RegistryCommand, RegistryEvent};
use framelog_file_queue::FileJob;
use framelog_node::{Driver, Io, Node, Step};
use framelog_protocol::{DatagramQueue, NodeId, prefetch};
use framelog_wal::{Batch, BatchGroup};
use rustc_hash::FxHashMap;

use crate::address::{Owner, SocketKind, expect_ipv4, get_node_address};
use crate::clock::Clock;
use crate::cpu::{Throttle, Work};
use crate::network::{ApiCaller, Datagram, Message, Network};
use crate::server::{ServerLink, ServerSettings};
use crate::usage::ServerUsage;
use crate::wal_writer::WalWriter;

/// What a queued datagram costs the kernel besides its payload.
const DATAGRAM_OVERHEAD_BYTES: usize = 700;
/// The datagrams of one `recvmmsg` call.
const RECEIVE_BATCH_COUNT: usize = 64;
/// The bandwidth of a basic cloud volume.
const DISK_BYTES_PER_US: u64 = 125;

/// A socket's receive buffer.
#[derive(Debug, Default)]
pub(crate) struct SocketQueue {
    datagrams: VecDeque<Datagram>,
    used_bytes: usize,
    max_datagram_count: Option<usize>,
}

impl SocketQueue {
    /// Returns false if the buffer of `buffer_bytes` is full.
    pub fn push_datagram(&mut self, datagram: Datagram, buffer_bytes: usize) -> bool {
        let has_space =
            self.used_bytes < buffer_bytes && self.max_datagram_count.is_none_or(|count| self.datagrams.len() < count);
        if has_space {
            self.used_bytes += datagram.payload.len() + DATAGRAM_OVERHEAD_BYTES;
            self.datagrams.push_back(datagram);
        }
        has_space
    }

    /// Returns whether datagrams are left.
    fn receive_batch(&mut self, work: &mut Work, mut handle_datagram: impl FnMut(SocketAddr, &mut [u8])) -> bool {
        self.datagrams.iter().take(RECEIVE_BATCH_COUNT).for_each(|datagram| prefetch(&*datagram.payload));
        for mut datagram in self.datagrams.drain(..self.datagrams.len().min(RECEIVE_BATCH_COUNT)) {
            self.used_bytes -= datagram.payload.len() + DATAGRAM_OVERHEAD_BYTES;
            work.received_datagram_count += 1;
            work.byte_count += datagram.payload.len() as u64;
            handle_datagram(datagram.source.into(), &mut datagram.payload);
        }
        !self.datagrams.is_empty()
    }
}

/// The queues between one thread and the rest of its machine.
#[derive(Default)]
pub(crate) struct ThreadIo {
    pub submitted_batches: BatchGroup,
    /// The newest durable batch of this boot, or 0.
    pub synced_sequence: u64,
    pub api_requests: VecDeque<(u64, ApiRequest)>,
    pub registry_events: VecDeque<RegistryEvent>,
    pub registry_commands: Vec<RegistryCommand>,
    pub(super) api_callers: FxHashMap<u64, ApiCaller>,
    /// The file job in progress, and when it completes.
    pub(super) file_job: Option<(u64, FileJob)>,
    peer_socket: SocketQueue,
    client_socket: SocketQueue,
    /// The first batch of this boot.
    first_sequence: Option<u64>,
    has_unreported_sync: bool,
    /// The latest reading of the node's clock.
    local_us: u64,
    batch: Vec<u8>,
}

impl ThreadIo {
    /// A fault may act at a virtual time that the thread's work has passed already, so `now_us` alone is not monotonic.
    pub(super) fn read_clock(&mut self, clock: Clock, now_us: u64) -> u64 {
        self.local_us = self.local_us.max(clock.get_local_time_us(now_us));
        self.local_us
    }

    pub(super) fn get_socket_mut(&mut self, kind: SocketKind) -> &mut SocketQueue {
        if kind == SocketKind::Peer { &mut self.peer_socket } else { &mut self.client_socket }
    }

    /// Returns whether the batch `sequence` is of this boot, and was not known to be durable.
    pub(super) fn record_sync(&mut self, sequence: u64) -> bool {
        let is_new = sequence > self.synced_sequence && self.first_sequence.is_some_and(|first| sequence >= first);
        if is_new {
            (self.synced_sequence, self.has_unreported_sync) = (sequence, true);
        }
        is_new
    }

    /// Returns `now_us` if input is waiting, or else when the file job completes.
    pub(super) fn get_next_event_us(&self, now_us: u64) -> u64 {
        let has_datagrams = !(self.peer_socket.datagrams.is_empty() && self.client_socket.datagrams.is_empty());
        if has_datagrams || !self.api_requests.is_empty() || !self.registry_events.is_empty() {
            return now_us;
        }
        self.file_job.as_ref().map_or(u64::MAX, |(completion_us, _)| *completion_us)
    }
}

/// What the threads of a server share.
pub(crate) struct Machine<'a> {
    pub network: &'a Network,
    pub settings: &'a ServerSettings,
    pub clock: Clock,
    pub link: &'a mut ServerLink,
    pub usage: &'a mut ServerUsage,
    pub throttle: &'a mut Throttle,
    /// No thread runs before this time.
    pub runnable_us: &'a mut u64,
    pub wal_writer: &'a mut WalWriter,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct SubmittedBatch {
    pub time_us: u64,
    pub sequence: u64,
}

/// The I/O of one half of a turn. Output leaves once the work before it is done, and cannot be recalled.
pub(super) struct TurnIo<'a> {
    node_id: NodeId,
    file_job_latency_us: u64,
    thread: &'a mut ThreadIo,
    machine: Machine<'a>,
    /// The virtual time before `work`.
    charged_until_us: u64,
    work: Work,
    submitted_batch: Option<SubmittedBatch>,
}

impl<'a> TurnIo<'a> {
    pub fn new(
        now_us: u64,
        node_id: NodeId,
        file_job_latency_us: u64,
        thread: &'a mut ThreadIo,
        machine: Machine<'a>,
    ) -> Self {
        Self {
            node_id,
            file_job_latency_us,
            thread,
            machine,
            charged_until_us: now_us,
            work: Work::default(),
            submitted_batch: None,
        }
    }

    /// Returns the virtual time at which the half ends, and its latest WAL batch.
    pub fn finish(mut self, is_first_half: bool) -> (u64, Option<SubmittedBatch>) {
        self.work.turn_count += u64::from(is_first_half);
        (self.charge_work(), self.submitted_batch)
    }

    fn get_virtual_time_us(&self) -> u64 {
        self.charged_until_us + self.work.get_cost_us(self.machine.network.machines.cpu_cost_factor)
    }

    /// Charges the work so far to the CPU quota, and returns the virtual time at which the thread goes on.
    fn charge_work(&mut self) -> u64 {
        let machine = &mut self.machine;
        let cost_us = std::mem::take(&mut self.work).get_cost_us(machine.network.machines.cpu_cost_factor);
        if let Some(quota) = machine.link.impairments.get_cpu_quota().filter(|_| cost_us > 0) {
            *machine.runnable_us =
                machine.throttle.charge_time(quota, self.charged_until_us, cost_us).max(*machine.runnable_us);
        }
        machine.usage.model_cpu_time_us += cost_us;
        self.charged_until_us = (self.charged_until_us + cost_us).max(*machine.runnable_us);
        self.charged_until_us
    }

    fn send_datagrams(&mut self, kind: SocketKind, datagrams: &mut DatagramQueue) {
        let server = self.node_id.server_id.0 as usize;
        let source = get_node_address(server, self.node_id.thread_index.into(), kind);
        for (destination, payload) in datagrams.iter() {
            self.work.sent_datagram_count += 1;
            self.work.byte_count += payload.len() as u64;
            let sent_us = self.get_virtual_time_us();
            let Machine { network, settings, link, usage, .. } = &mut self.machine;
            let datagram = Datagram { source, destination: expect_ipv4(destination), payload: payload.into() };
            usage.get_traffic(kind).record_sent(datagram.get_wire_bytes());
            if kind == SocketKind::Peer && link.stream.draw_bool(settings.duplicate_probability) {
                link.send_datagram(network, sent_us, datagram.clone());
            }
            link.send_datagram(network, sent_us, datagram);
        }
        datagrams.clear();
    }
}

impl Io for TurnIo<'_> {
    fn get_time_us(&mut self) -> u64 {
        let now_us = self.charge_work();
        self.thread.read_clock(self.machine.clock, now_us)
    }

    fn receive_peer_datagrams(&mut self, handle_datagram: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<bool> {
        let earlier_byte_count = self.work.byte_count;
        let has_more = self.thread.peer_socket.receive_batch(&mut self.work, handle_datagram);
        self.work.peer_message_byte_count += self.work.byte_count - earlier_byte_count;
        Ok(has_more)
    }

    fn receive_client_datagrams(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &[u8])) -> io::Result<bool> {
        Ok(self
            .thread
            .client_socket
            .receive_batch(&mut self.work, |source, datagram| handle_datagram(source, datagram)))
    }

    fn limit_client_queue(&mut self, datagram_count: Option<usize>) {
        self.thread.client_socket.max_datagram_count = datagram_count;
    }

    fn handle_command(&mut self, now_us: u64, node: &mut Node, _: &mut Driver) -> bool {
        let request = self.thread.api_requests.pop_front();
        request.map(|(request_id, request)| node.handle_api_request(now_us, request_id, request)).is_some()
    }

    fn exchange_wal_progress(&mut self, now_us: u64, node: &mut Node) {
        if std::mem::take(&mut self.thread.has_unreported_sync) {
            node.handle_wal_synced(now_us, self.thread.synced_sequence);
        }
    }

    fn poll_registry_event(&mut self) -> Option<RegistryEvent> {
        self.thread.registry_events.pop_front()
    }

    fn send_registry_commands(&mut self, node: &mut Node) {
        self.thread.registry_commands.extend(node.take_registry_commands());
    }

    fn send_peer_datagrams(&mut self, datagrams: &mut DatagramQueue) {
        self.send_datagrams(SocketKind::Peer, datagrams);
    }

    fn send_client_datagrams(&mut self, datagrams: &mut DatagramQueue) {
        self.send_datagrams(SocketKind::Client, datagrams);
    }

    fn submit_wal_batch(&mut self, now_us: u64, sync_interval_us: u64, node: &mut Node) {
        let time_us = self.get_virtual_time_us();
        let ThreadIo { submitted_batches, batch, first_sequence, .. } = self.thread;
        if !submitted_batches.is_full()
            && let Some(sequence) = node.poll_wal_batch(batch)
        {
            submitted_batches.push(Batch { thread_index: self.node_id.thread_index, sequence, bytes: batch });
            first_sequence.get_or_insert(sequence);
            self.submitted_batch = Some(SubmittedBatch { time_us, sequence });
            self.work.byte_count += batch.len() as u64;
            self.machine.usage.wal_byte_count += batch.len() as u64;
        }
        if !submitted_batches.is_empty() {
            self.work.wal_batch_count += u64::from(self.machine.wal_writer.request_sync(now_us, sync_interval_us));
        }
    }

    fn run_step(&mut self, step: Step, mut run: impl FnMut(&mut Self) -> usize) {
        let count = run(self) as u64;
        self.work.room_visit_count += if matches!(step, Step::Rooms(_)) { count } else { 0 };
    }

    fn start_file_job(&mut self, node: &mut Node) {
        let Some(job) = node.poll_file_job() else { return };
        let cost = job.get_cost();
        let sync_us: u64 = (0..cost.sync_count).map(|_| self.machine.link.sample_sync_us(self.machine.network)).sum();
        let duration_us = self.file_job_latency_us + cost.byte_count as u64 / DISK_BYTES_PER_US + sync_us;
        self.thread.file_job = Some((self.get_virtual_time_us() + duration_us, job));
    }

    fn send_api_responses(&mut self, node: &mut Node) {
        while let Some((request_id, response)) = node.poll_api_response() {
            let (shard, request_id) = self.thread.api_callers.remove(&request_id).expect("a request has one response");
            let (sent_us, message) =
                (self.get_virtual_time_us(), Message::ApiResponse(Box::new((request_id, Some(response)))));
            self.machine.link.endpoint.send_message(self.machine.network, sent_us, 0, Owner::Shard(shard), message);
        }
    }
}
