//! The server's [`Driver`] on a machine whose CPU and disk take no time.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;

use framelog_cluster::{RegistryCommand, RegistryEvent};
use framelog_fs::MemoryFileSystem;
use framelog_node::{Driver, Io, NextTurn, Node};
use framelog_protocol::DatagramQueue;

/// The datagrams that have arrived since the latest read, each with its source. They may have any length.
type Socket = Vec<(SocketAddr, Vec<u8>)>;

/// The faults of a node's machine during one step.
#[derive(Clone, Copy, Default)]
pub struct StepConditions<'a> {
    /// The files besides the WAL. With `None`, no file job runs.
    pub file_system: Option<&'a MemoryFileSystem>,
    /// No WAL batch is written.
    pub is_disk_stalled: bool,
    /// Each read of the client socket reports that it has left datagrams there.
    pub has_client_backlog: bool,
}

#[derive(Default)]
pub struct StepOutput {
    pub peer_datagrams: DatagramQueue,
    pub client_datagrams: DatagramQueue,
    /// The batches that have become durable, each with its sequence.
    pub wal_batches: Vec<(u64, Vec<u8>)>,
    /// Each with the thread index 0.
    pub registry_commands: Vec<(u16, RegistryCommand)>,
}

/// Runs one boot of a node. A test passes API requests to the node itself, and polls the responses there.
#[derive(Default)]
pub struct InstantDriver {
    pub peer_socket: Socket,
    pub client_socket: Socket,
    pub registry_events: VecDeque<(u16, RegistryEvent)>,
    driver: Driver,
}

impl InstantDriver {
    /// Runs turns at `now_us` until `node` has sent all its datagrams, and knows that its batches are durable.
    pub fn run_step(&mut self, now_us: u64, node: &mut Node, conditions: StepConditions) -> StepOutput {
        let Self { peer_socket, client_socket, registry_events, driver } = self;
        let mut io = StepIo {
            now_us,
            conditions,
            peer_socket,
            client_socket,
            registry_events,
            unreported_sequence: None,
            output: StepOutput::default(),
        };
        loop {
            let next_turn = driver.run_turn(node, &mut io).expect("a socket in memory does not fail");
            if io.unreported_sequence.is_none()
                && (next_turn != NextTurn::Now || node.get_client_datagrams().is_empty())
            {
                return io.output;
            }
        }
    }
}

struct StepIo<'a> {
    now_us: u64,
    conditions: StepConditions<'a>,
    peer_socket: &'a mut Socket,
    client_socket: &'a mut Socket,
    registry_events: &'a mut VecDeque<(u16, RegistryEvent)>,
    unreported_sequence: Option<u64>,
    output: StepOutput,
}

fn append_datagrams(source: &mut DatagramQueue, destination: &mut DatagramQueue) {
    source.iter().for_each(|(address, datagram)| destination.push(address, datagram));
    source.clear();
}

impl Io for StepIo<'_> {
    fn get_time_us(&mut self) -> u64 {
        self.now_us
    }

    fn receive_peer_datagrams(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<bool> {
        self.peer_socket.drain(..).for_each(|(source, mut datagram)| handle_datagram(source, &mut datagram));
        Ok(false)
    }

    fn receive_client_datagrams(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &[u8])) -> io::Result<bool> {
        self.client_socket.drain(..).for_each(|(source, datagram)| handle_datagram(source, &datagram));
        Ok(self.conditions.has_client_backlog)
    }

    fn handle_command(&mut self, _: u64, _: &mut Node, _: &mut Driver) -> bool {
        false
    }

    fn exchange_wal_progress(&mut self, now_us: u64, node: &mut Node) {
        self.unreported_sequence.take().into_iter().for_each(|sequence| node.handle_wal_synced(now_us, sequence));
    }

    fn poll_registry_event(&mut self) -> Option<RegistryEvent> {
        self.registry_events.pop_front().map(|(_, event)| event)
    }

    fn send_registry_commands(&mut self, node: &mut Node) {
        self.output.registry_commands.extend(node.take_registry_commands().into_iter().map(|command| (0, command)));
    }

    fn send_peer_datagrams(&mut self, datagrams: &mut DatagramQueue) {
        append_datagrams(datagrams, &mut self.output.peer_datagrams);
    }

    fn send_client_datagrams(&mut self, datagrams: &mut DatagramQueue) {
        append_datagrams(datagrams, &mut self.output.client_datagrams);
    }

    fn submit_wal_batch(&mut self, _: u64, _: u64, node: &mut Node) {
        let mut batch = Vec::new();
        if !self.conditions.is_disk_stalled
            && let Some(sequence) = node.poll_wal_batch(&mut batch)
        {
            self.output.wal_batches.push((sequence, batch));
            self.unreported_sequence = Some(sequence);
        }
    }

    fn start_file_job(&mut self, node: &mut Node) {
        if let Some(file_system) = self.conditions.file_system {
            node.poll_file_job().into_iter().for_each(|job| job.run(file_system));
        }
    }

    fn send_api_responses(&mut self, _: &mut Node) {}
}
