//! One running node with its sockets: the counterpart of a server's event loop.

use std::collections::VecDeque;
use std::sync::Arc;

use framelog_cluster::ApiRequest;
use framelog_file_queue::FileJob;
use framelog_fs::{FileSystem, MemoryFileSystem, UnreservedSpace};
use framelog_node::{Node, NodeConfig, Pacing};
use framelog_protocol::{DatagramQueue, Member, prefetch};
use framelog_wal::{Batch, BatchGroup};
use rustc_hash::FxHashMap;

use crate::address::SocketKind;
use crate::cpu::Work;
use crate::network::{ApiCaller, Datagram};

const ARCHIVE_DIRECTORY: &str = "/replays";
/// What a queued datagram costs the kernel besides its payload.
const DATAGRAM_OVERHEAD_BYTES: usize = 700;
const MAX_CLIENT_DATAGRAMS_PER_TURN: usize = 1024;
/// The latency and the bandwidth of a basic cloud volume.
const FILE_JOB_LATENCY_US: u64 = 1000;
const DISK_BYTES_PER_US: u64 = 125;

/// A socket's receive buffer.
#[derive(Debug, Default)]
struct SocketQueue {
    datagrams: VecDeque<Datagram>,
    used_bytes: usize,
}

impl SocketQueue {
    fn pop_datagram(&mut self, work: &mut Work) -> Option<Datagram> {
        let datagram = self.datagrams.pop_front()?;
        self.used_bytes -= datagram.payload.len() + DATAGRAM_OVERHEAD_BYTES;
        work.received_datagram_count += 1;
        work.byte_count += datagram.payload.len() as u64;
        Some(datagram)
    }
}

/// The files of one node.
#[derive(Debug, Default)]
pub(crate) struct NodeFiles {
    pub file_system: MemoryFileSystem,
}

impl Clone for NodeFiles {
    fn clone(&self) -> Self {
        Self { file_system: self.file_system.copy_files() }
    }
}

pub(crate) struct NodeThread {
    pub node: Node,
    pub member: Member,
    pub submitted_batches: BatchGroup,
    /// The newest durable batch of this boot, or 0.
    pub synced_sequence: u64,
    pub file_system: MemoryFileSystem,
    /// The file job in progress, and when it completes.
    file_job: Option<(u64, FileJob)>,
    pub file_job_latency_us: u64,
    /// When the thread next has work. It may be in the past.
    pub wake_us: u64,
    /// The earliest start of the next turn.
    pub busy_until_us: u64,
    pub pacing: Pacing,
    /// The node is drained and its loop has ended, while other threads of the process may still run.
    pub has_left: bool,
    pub api_requests: Vec<(u64, ApiRequest)>,
    pub api_callers: FxHashMap<u64, ApiCaller>,
    peer_socket: SocketQueue,
    client_socket: SocketQueue,
    client_datagrams: DatagramQueue,
    /// The first batch of this boot.
    first_sequence: Option<u64>,
    has_unreported_sync: bool,
    /// The node's clock at its latest turn.
    local_us: u64,
    batch: Vec<u8>,
}

impl NodeThread {
    /// Returns a thread whose node is still to be restored.
    pub fn new(config: NodeConfig, files: NodeFiles, local_us: u64) -> Self {
        tracing::info!(boot_id = format_args!("{:x}", config.local.id.boot_id.0), "started");
        Self {
            member: config.local,
            node: Node::new(config, local_us),
            submitted_batches: BatchGroup::default(),
            synced_sequence: 0,
            file_system: files.file_system,
            file_job: None,
            file_job_latency_us: FILE_JOB_LATENCY_US,
            wake_us: 0,
            busy_until_us: 0,
            pacing: Pacing::default(),
            has_left: false,
            api_requests: Vec::new(),
            api_callers: FxHashMap::default(),
            peer_socket: SocketQueue::default(),
            client_socket: SocketQueue::default(),
            client_datagrams: DatagramQueue::default(),
            first_sequence: None,
            has_unreported_sync: false,
            local_us,
            batch: Vec::new(),
        }
    }

    /// Panics if the archive cannot be opened, because no fault may have that effect.
    pub fn open_archive(&mut self, local_us: u64) {
        (self.node.get_cluster().open_files(local_us, &self.file_system, ARCHIVE_DIRECTORY.as_ref()))
            .unwrap_or_else(|error| panic!("node {} cannot open its archive: {error}", self.member.id.node_id));
    }

    pub fn into_files(self) -> NodeFiles {
        NodeFiles { file_system: self.file_system }
    }

    pub fn copy_files(&mut self) -> NodeFiles {
        NodeFiles { file_system: self.file_system.copy_files() }
    }

    /// Queues a datagram on a socket. Returns false if the socket's buffer of `buffer_bytes` is full.
    pub fn queue_datagram(&mut self, now_us: u64, kind: SocketKind, datagram: Datagram, buffer_bytes: usize) -> bool {
        let socket = if kind == SocketKind::Peer { &mut self.peer_socket } else { &mut self.client_socket };
        if socket.used_bytes >= buffer_bytes {
            return false;
        }
        socket.used_bytes += datagram.payload.len() + DATAGRAM_OVERHEAD_BYTES;
        socket.datagrams.push_back(datagram);
        self.wake_us = self.wake_us.min(now_us);
        true
    }

    /// Passes the queued input to the node and runs its timers. Returns whether input is left for the next turn.
    pub fn handle_input(&mut self, local_us: u64, work: &mut Work) -> bool {
        let previous_us = std::mem::replace(&mut self.local_us, local_us);
        assert!(local_us >= previous_us, "the node's clock ran backwards, from {previous_us} to {local_us} µs");
        let queued_datagrams = self.peer_socket.datagrams.iter().chain(&self.client_socket.datagrams);
        queued_datagrams.take(MAX_CLIENT_DATAGRAMS_PER_TURN).for_each(|datagram| prefetch(&*datagram.payload));
        while let Some(mut datagram) = self.peer_socket.pop_datagram(work) {
            self.node.handle_peer_datagram(local_us, datagram.source.into(), &mut datagram.payload);
        }
        for _ in 0..MAX_CLIENT_DATAGRAMS_PER_TURN {
            let Some(datagram) = self.client_socket.pop_datagram(work) else { break };
            self.client_datagrams.push(datagram.source.into(), &datagram.payload);
        }
        self.node.handle_client_datagrams(local_us, &mut self.client_datagrams);
        self.node.set_client_backlog(local_us, !self.client_socket.datagrams.is_empty());
        for (request_id, request) in self.api_requests.drain(..) {
            self.node.handle_api_request(local_us, request_id, request);
        }
        if std::mem::take(&mut self.has_unreported_sync) {
            self.node.handle_wal_synced(local_us, self.synced_sequence);
        }
        let space = self.file_system.get_disk_space("/".as_ref()).expect("the root exists");
        self.node.set_disk_space(space);
        self.node.advance(local_us);
        !self.client_socket.datagrams.is_empty()
    }

    /// Submits the node's open batch to the WAL writer, and returns its sequence and its size.
    pub fn submit_batch(&mut self) -> Option<(u64, usize)> {
        if self.submitted_batches.is_full() {
            return None;
        }
        let (sequence, thread_index) =
            (self.node.poll_wal_batch(&mut self.batch)?, self.member.id.node_id.thread_index);
        self.submitted_batches.push(Batch { thread_index, sequence, bytes: &self.batch });
        self.first_sequence.get_or_insert(sequence);
        Some((sequence, self.batch.len()))
    }

    /// Notes that the thread's batches up to `sequence` are durable.
    pub fn handle_sync(&mut self, now_us: u64, sequence: u64) {
        if sequence > self.synced_sequence && self.first_sequence.is_some_and(|first| sequence >= first) {
            (self.synced_sequence, self.has_unreported_sync, self.wake_us) = (sequence, true, self.wake_us.min(now_us));
        }
    }

    /// Starts the node's next file job, and wakes the thread when the job in progress completes.
    pub fn start_file_job(&mut self, now_us: u64, mut sample_sync_us: impl FnMut() -> u64) {
        if let Some(job) = self.node.poll_file_job() {
            let cost = job.get_cost();
            let sync_us: u64 = (0..cost.sync_count).map(|_| sample_sync_us()).sum();
            let duration_us = self.file_job_latency_us + cost.byte_count as u64 / DISK_BYTES_PER_US + sync_us;
            self.file_job = Some((now_us + duration_us, job));
        }
        self.wake_us = self.wake_us.min(self.file_job.as_ref().map_or(u64::MAX, |(completion_us, _)| *completion_us));
    }

    /// Runs the file job in progress if its duration has passed.
    pub fn complete_file_job(&mut self, now_us: u64) {
        if let Some((_, job)) = self.file_job.take_if(|(completion_us, _)| *completion_us <= now_us) {
            job.run(&UnreservedSpace(Arc::new(self.file_system.clone())));
        }
    }
}
