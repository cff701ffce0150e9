//! One running node with its sockets and WAL: the counterpart of a server's event loop and WAL writer.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use framelog_cluster::ApiRequest;
use framelog_file_queue::FileJob;
use framelog_fs::{FileSystem, MemoryFileSystem, UnreservedSpace, is_disk_full};
use framelog_node::{Node, NodeConfig, Pacing};
use framelog_protocol::{DatagramQueue, Member, prefetch};
use framelog_wal::{FULL_DISK_RETRY_INTERVAL, Wal};
use rustc_hash::FxHashMap;

use crate::address::SocketKind;
use crate::cpu::Work;
use crate::disk::WAL_DIRECTORY;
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

/// A batch that is written and not yet synchronized.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PendingSync {
    pub completion_us: u64,
    sequence: u64,
    release_sequence: u64,
}

pub(crate) struct NodeThread {
    pub node: Node,
    pub member: Member,
    pub wal: Wal,
    pub pending_sync: Option<PendingSync>,
    pub file_system: MemoryFileSystem,
    /// The file job in progress, and when it completes.
    file_job: Option<(u64, FileJob)>,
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
    synced_sequence: Option<u64>,
    batch: Vec<u8>,
}

impl NodeThread {
    /// Starts a node from `files`. It panics if they cannot be opened, because no fault may have that effect.
    pub fn start(config: NodeConfig, files: NodeFiles, segment_bytes: usize, local_us: u64) -> Self {
        let member = config.local;
        let mut node = Node::new(config, local_us);
        let file_system = Arc::new(files.file_system.clone());
        let (wal, report) = Wal::open(file_system, WAL_DIRECTORY.as_ref(), segment_bytes, |sequence, bytes| {
            node.restore_batch(sequence, bytes)
        })
        .unwrap_or_else(|error| panic!("node {} cannot open its WAL: {error}", member.id.node_id));
        tracing::info!(boot_id = format_args!("{:x}", member.id.boot_id.0), ?report, "started");
        node.get_cluster()
            .open_files(local_us, &files.file_system, ARCHIVE_DIRECTORY.as_ref())
            .unwrap_or_else(|error| panic!("node {} cannot open its archive: {error}", member.id.node_id));
        Self {
            node,
            member,
            wal,
            pending_sync: None,
            file_system: files.file_system,
            file_job: None,
            wake_us: 0,
            busy_until_us: 0,
            pacing: Pacing::default(),
            has_left: false,
            api_requests: Vec::new(),
            api_callers: FxHashMap::default(),
            peer_socket: SocketQueue::default(),
            client_socket: SocketQueue::default(),
            client_datagrams: DatagramQueue::default(),
            synced_sequence: None,
            batch: Vec::new(),
        }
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
        if let Some(sequence) = self.synced_sequence.take() {
            self.node.handle_wal_synced(local_us, sequence);
        }
        let space = self.file_system.get_disk_space("/".as_ref()).expect("the root exists");
        self.node.set_disk_space(space);
        self.node.advance(local_us);
        !self.client_socket.datagrams.is_empty()
    }

    /// If the disk is idle, writes the node's open batch, whose sync then completes at `get_completion_us()`.
    /// Returns the size of the batch.
    pub fn write_batch(&mut self, get_completion_us: impl FnOnce() -> u64) -> io::Result<Option<usize>> {
        if self.pending_sync.is_some() {
            return Ok(None);
        }
        self.batch.clear();
        let Some(sequence) = self.node.poll_wal_batch(&mut self.batch) else { return Ok(None) };
        let release_sequence = self.node.get_wal_release_sequence();
        self.wal
            .append(sequence, &self.batch)
            .or_else(|error| if is_disk_full(&error) { Ok(()) } else { Err(error) })?;
        self.pending_sync = Some(PendingSync { completion_us: get_completion_us(), sequence, release_sequence });
        Ok(Some(self.batch.len()))
    }

    /// Returns false if the disk is full. The batch is then written again later.
    pub fn complete_sync(&mut self) -> io::Result<bool> {
        let sync = self.pending_sync.take().expect("a sync is pending");
        let is_withdrawn = self.wal.get_next_sequence() == sync.sequence;
        let append_result = if is_withdrawn { self.wal.append(sync.sequence, &self.batch) } else { Ok(()) };
        match append_result.and_then(|()| self.wal.sync()) {
            Err(error) if is_disk_full(&error) => {
                let completion_us = sync.completion_us + FULL_DISK_RETRY_INTERVAL.as_micros() as u64;
                self.pending_sync = Some(PendingSync { completion_us, ..sync });
                return Ok(false);
            }
            result => result?,
        }
        self.synced_sequence = Some(sync.sequence);
        self.wake_us = self.wake_us.min(sync.completion_us);
        self.wal.release(sync.release_sequence).map(|()| true)
    }

    /// Starts the node's next file job, and wakes the thread when the job in progress completes.
    pub fn start_file_job(&mut self, now_us: u64, mut sample_sync_us: impl FnMut() -> u64) {
        if let Some(job) = self.node.poll_file_job() {
            let cost = job.get_cost();
            let sync_us: u64 = (0..cost.sync_count).map(|_| sample_sync_us()).sum();
            let duration_us = FILE_JOB_LATENCY_US + cost.byte_count as u64 / DISK_BYTES_PER_US + sync_us;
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
