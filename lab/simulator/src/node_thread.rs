//! One running node under the server's [`Driver`]. The two halves of a turn are separate events, so datagrams arrive, and
//! a pause or a CPU quota can stop the thread, between its reads and its timers.

mod io;

use std::sync::Arc;

use framelog_cluster::ApiRequest;
use framelog_fs::{FileSystem, MemoryFileSystem, UnreservedSpace};
use framelog_node::{Driver, Exit, NextTurn, Node, NodeConfig};
use framelog_protocol::Member;

pub(crate) use self::io::Machine;
use self::io::{SubmittedBatch, ThreadIo, TurnIo};
use crate::address::SocketKind;
use crate::clock::Clock;
use crate::network::{ApiCaller, Datagram};

const ARCHIVE_DIRECTORY: &str = "/replays";
/// The latency of a basic cloud volume.
const FILE_JOB_LATENCY_US: u64 = 1000;

pub(crate) struct HalfTurn {
    pub has_ended_turn: bool,
    pub submitted_batch: Option<SubmittedBatch>,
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
    pub io: ThreadIo,
    pub file_system: MemoryFileSystem,
    pub file_job_latency_us: u64,
    /// When the thread next has work. It may be in the past.
    pub wake_us: u64,
    /// The earliest start of the next half of a turn.
    pub busy_until_us: u64,
    /// `wake_us` is the end of a sleep that no datagram or request shortens.
    is_waiting_for_sync: bool,
    /// Set once the node's loop has ended. Other threads of the process may still run.
    pub exit: Option<Exit>,
    driver: Driver,
    /// The turn has read its input, and has yet to run the node's timers and rooms.
    is_in_turn: bool,
    turn_start_local_us: u64,
}

impl NodeThread {
    /// Returns a thread whose node is still to be restored.
    pub fn new(config: NodeConfig, files: NodeFiles, local_us: u64) -> Self {
        tracing::info!(boot_id = format_args!("{:x}", config.local.id.boot_id.0), "started");
        Self {
            member: config.local,
            node: Node::new(config, local_us),
            io: ThreadIo::default(),
            file_system: files.file_system,
            file_job_latency_us: FILE_JOB_LATENCY_US,
            wake_us: 0,
            busy_until_us: 0,
            is_waiting_for_sync: false,
            exit: None,
            driver: Driver::default(),
            is_in_turn: false,
            turn_start_local_us: local_us,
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

    pub fn wake_for_input(&mut self, now_us: u64) {
        if !self.is_waiting_for_sync {
            self.wake_us = self.wake_us.min(now_us);
        }
    }

    /// Queues a datagram on a socket. Returns false if the socket's buffer of `buffer_bytes` is full.
    pub fn queue_datagram(&mut self, now_us: u64, kind: SocketKind, datagram: Datagram, buffer_bytes: usize) -> bool {
        let is_queued = self.io.get_socket_mut(kind).push_datagram(datagram, buffer_bytes);
        if is_queued {
            self.wake_for_input(now_us);
        }
        is_queued
    }

    pub fn queue_api_request(&mut self, now_us: u64, request_id: u64, caller: ApiCaller, request: ApiRequest) {
        self.io.api_callers.insert(request_id, caller);
        self.io.api_requests.push_back((request_id, request));
        self.wake_for_input(now_us);
    }

    /// The drain has no timeout, because the fault plan kills a process that takes too long.
    pub fn begin_drain(&mut self, clock: Clock, now_us: u64) {
        self.driver.begin_drain(self.io.read_clock(clock, now_us), &mut self.node, u64::MAX);
        self.wake_for_input(now_us);
    }

    /// Notes that the thread's batches up to `sequence` are durable.
    pub fn handle_sync(&mut self, now_us: u64, sequence: u64) {
        if self.io.record_sync(sequence) {
            self.wake_us = self.wake_us.min(now_us);
        }
    }

    /// Runs the next half of a turn, which starts at `now_us`, and schedules the one after it.
    pub fn run_half_turn(&mut self, now_us: u64, machine: Machine) -> HalfTurn {
        let (clock, min_turn_interval_us) = (machine.clock, machine.settings.min_turn_interval_us);
        let is_first_half = !self.is_in_turn;
        self.is_in_turn = is_first_half;
        if is_first_half {
            self.prepare_turn(now_us);
            self.turn_start_local_us = clock.get_local_time_us(now_us);
        }
        let Self { node, driver, io, member, file_job_latency_us, .. } = self;
        let mut io = TurnIo::new(now_us, member.id.node_id, *file_job_latency_us, io, machine);
        let next_turn = match is_first_half {
            true => driver.begin_turn(node, &mut io).map(|()| None),
            false => driver.finish_turn(node, &mut io).map(Some),
        };
        let (end_us, submitted_batch) = io.finish(is_first_half);
        let next_turn = next_turn.expect("a simulated socket does not fail");
        let earliest_local_us = self.turn_start_local_us + min_turn_interval_us;
        let get_start_us = |local_us: u64| end_us.max(clock.get_virtual_time_us(local_us.max(earliest_local_us)));
        self.is_waiting_for_sync = matches!(next_turn, Some(NextTurn::OnSync { .. }));
        (self.wake_us, self.busy_until_us) = match next_turn {
            None | Some(NextTurn::Now) => (now_us, end_us),
            Some(NextTurn::At(local_us)) => (now_us, get_start_us(local_us)),
            Some(NextTurn::OnSync { deadline_us }) => (get_start_us(deadline_us), get_start_us(0)),
            Some(NextTurn::OnEvent { deadline_us }) => {
                (self.io.get_next_event_us(now_us).min(clock.get_virtual_time_us(deadline_us)), get_start_us(0))
            }
            Some(NextTurn::Never(exit)) => {
                self.exit = Some(exit);
                (u64::MAX, end_us)
            }
        };
        HalfTurn { has_ended_turn: !is_first_half, submitted_batch }
    }

    /// Does the work of the server's file thread and of its disk monitor.
    fn prepare_turn(&mut self, now_us: u64) {
        if let Some((_, job)) = self.io.file_job.take_if(|(completion_us, _)| *completion_us <= now_us) {
            job.run(&UnreservedSpace(Arc::new(self.file_system.clone())));
        }
        self.node.set_disk_space(self.file_system.get_disk_space("/".as_ref()).expect("the root exists"));
    }
}
