//! One node under the server's [`Driver`], with recorded input and each stage measured.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use framelog_cluster::{ApiRequest, ApiResponse, ClusterConfig, RegistryCommand, RegistryEvent};
use framelog_fs::MemoryFileSystem;
use framelog_node::{Driver, HistoryConfig, Io, NextTurn, Node, NodeConfig, Stage as RoomStage, Step};
use framelog_protocol::{BootId, DatagramQueue, KeyRing, Member, MemberId, NodeId, ServerId, Zone};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::stages::{Stage, StageDurations, measure_stage};

const SERVER_NETWORK: u32 = 10 << 24;
pub const CLIENT_PORT: u16 = 7000;
pub const PEER_PORT: u16 = 8000;
const ZONE_COUNT: usize = 3;
/// The datagrams of one `recvmmsg` call.
const RECEIVE_BATCH_COUNT: usize = 64;

/// Returns an address of the node at `node_index`. No socket is opened.
pub fn get_node_address(node_index: usize, port: u16) -> SocketAddr {
    (Ipv4Addr::from(SERVER_NETWORK + node_index as u32), port).into()
}

pub fn build_member(node_index: usize) -> Member {
    let node_id = NodeId { server_id: ServerId(node_index as u32), thread_index: 0 };
    Member {
        id: MemberId { node_id, boot_id: BootId(xxh3_64_with_seed(&[], node_index as u64)) },
        zone: Zone::from(&format!("zone-{}", node_index % ZONE_COUNT)).expect("the zone name is short"),
        peer_address: get_node_address(node_index, PEER_PORT),
        client_address: get_node_address(node_index, CLIENT_PORT).into(),
    }
}

/// Everything that has arrived at a node since its previous turn.
#[derive(Default)]
pub struct TurnInput {
    pub now_us: u64,
    pub peer_datagrams: DatagramQueue,
    pub client_datagrams: DatagramQueue,
    pub api_requests: Vec<(u64, ApiRequest)>,
    pub registry_events: Vec<RegistryEvent>,
    pub synced_sequence: Option<u64>,
    pub is_disk_idle: bool,
}

#[derive(Default)]
pub struct TurnOutput {
    pub peer_datagrams: DatagramQueue,
    pub client_datagrams: DatagramQueue,
    pub api_responses: Vec<(u64, ApiResponse)>,
    pub registry_commands: Vec<RegistryCommand>,
    pub wal_sequence: Option<u64>,
    pub wal_batch: Vec<u8>,
}

pub struct MeasuredNode {
    pub node: Node,
    /// A hash of all datagrams and WAL batches so far.
    pub output_hash: u64,
    driver: Driver,
    io: MeasuredIo,
}

impl MeasuredNode {
    pub fn new(node_index: usize, room_capacity: u32) -> Self {
        let config = NodeConfig {
            local: build_member(node_index),
            key_ring: KeyRing::new(["the secret of a cluster without I/O"]).expect("the secret is long enough"),
            random_seed: [node_index as u8; 32],
            cluster: ClusterConfig {
                seed_addresses: (0..ZONE_COUNT).map(|index| get_node_address(index, PEER_PORT)).collect(),
                room_capacity,
                ..ClusterConfig::default()
            },
            history: HistoryConfig::new("/history"),
        };
        let (mut node, file_system) = (Node::new(config, 0), MemoryFileSystem::default());
        node.get_cluster().open_files(0, &file_system, "/replays".as_ref()).expect("an empty archive opens");
        Self {
            node,
            driver: Driver::default(),
            io: MeasuredIo { file_system, ..MeasuredIo::default() },
            output_hash: 0,
        }
    }

    /// Returns when the next turn is due, and the durations of this one's stages.
    pub fn run_turn(&mut self, input: &TurnInput) -> (NextTurn, StageDurations) {
        self.io.load_input(input);
        let next_turn = self.driver.run_turn(&mut self.node, &mut self.io).expect("no socket is open");
        let output = &self.io.output;
        let datagrams = output.peer_datagrams.iter().chain(output.client_datagrams.iter());
        for bytes in datagrams.map(|(_, datagram)| datagram).chain([output.wal_batch.as_slice()]) {
            self.output_hash = xxh3_64_with_seed(bytes, self.output_hash);
        }
        (next_turn, std::mem::take(&mut self.io.durations))
    }

    /// Returns the output of the latest turn.
    pub fn get_output_mut(&mut self) -> &mut TurnOutput {
        &mut self.io.output
    }
}

#[derive(Default)]
struct MeasuredIo {
    now_us: u64,
    peer_socket: DatagramQueue,
    client_socket: DatagramQueue,
    client_batch: DatagramQueue,
    api_requests: VecDeque<(u64, ApiRequest)>,
    registry_events: VecDeque<RegistryEvent>,
    synced_sequence: Option<u64>,
    is_disk_idle: bool,
    sync_start_us: u64,
    file_system: MemoryFileSystem,
    output: TurnOutput,
    durations: StageDurations,
}

impl MeasuredIo {
    fn load_input(&mut self, input: &TurnInput) {
        (self.now_us, self.synced_sequence, self.is_disk_idle) =
            (input.now_us, input.synced_sequence, input.is_disk_idle);
        input.peer_datagrams.iter().for_each(|(source, datagram)| self.peer_socket.push(source, datagram));
        input.client_datagrams.iter().for_each(|(source, datagram)| self.client_socket.push(source, datagram));
        self.api_requests.extend(input.api_requests.iter().cloned());
        self.registry_events.extend(input.registry_events.iter().cloned());
        let TurnOutput { peer_datagrams, client_datagrams, api_responses, registry_commands, wal_sequence, wal_batch } =
            &mut self.output;
        [peer_datagrams, client_datagrams].into_iter().for_each(DatagramQueue::clear);
        api_responses.clear();
        registry_commands.clear();
        wal_batch.clear();
        *wal_sequence = None;
    }

    fn measure_stage(&mut self, stage: Stage, mut run: impl FnMut(&mut Self)) {
        let duration = measure_stage(stage, &mut || run(self));
        self.durations[stage as usize] += duration;
    }
}

impl Io for MeasuredIo {
    fn get_time_us(&mut self) -> u64 {
        self.now_us
    }

    fn receive_peer_datagrams(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<bool> {
        self.measure_stage(Stage::PeerInput, |io| {
            for index in 0..io.peer_socket.len() {
                let (source, datagram) = io.peer_socket.get_mut(index).expect("index is below the length");
                handle_datagram(source, datagram);
            }
        });
        self.peer_socket.clear();
        Ok(false)
    }

    fn receive_client_datagrams(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &[u8])) -> io::Result<bool> {
        self.client_socket.move_front(RECEIVE_BATCH_COUNT, &mut self.client_batch);
        self.client_batch.iter().for_each(|(source, datagram)| handle_datagram(source, datagram));
        self.client_batch.clear();
        Ok(!self.client_socket.is_empty())
    }

    fn handle_command(&mut self, now_us: u64, node: &mut Node, _: &mut Driver) -> bool {
        let request = self.api_requests.pop_front();
        request.map(|(request_id, request)| node.handle_api_request(now_us, request_id, request)).is_some()
    }

    fn exchange_wal_progress(&mut self, now_us: u64, node: &mut Node) {
        self.synced_sequence.into_iter().for_each(|sequence| node.handle_wal_synced(now_us, sequence));
    }

    fn poll_registry_event(&mut self) -> Option<RegistryEvent> {
        self.registry_events.pop_front()
    }

    fn send_registry_commands(&mut self, node: &mut Node) {
        self.output.registry_commands.extend(node.take_registry_commands());
    }

    fn send_peer_datagrams(&mut self, datagrams: &mut DatagramQueue) {
        datagrams.move_front(usize::MAX, &mut self.output.peer_datagrams);
    }

    fn send_client_datagrams(&mut self, datagrams: &mut DatagramQueue) {
        datagrams.move_front(usize::MAX, &mut self.output.client_datagrams);
    }

    fn submit_wal_batch(&mut self, now_us: u64, sync_interval_us: u64, node: &mut Node) {
        if self.is_disk_idle && now_us >= self.sync_start_us + sync_interval_us {
            self.output.wal_sequence =
                node.poll_wal_batch(&mut self.output.wal_batch).inspect(|_| self.sync_start_us = now_us);
        }
    }

    fn start_file_job(&mut self, node: &mut Node) {
        node.poll_file_job().into_iter().for_each(|job| job.run(&self.file_system));
    }

    fn send_api_responses(&mut self, node: &mut Node) {
        self.output.api_responses.extend(std::iter::from_fn(|| node.poll_api_response()));
    }

    fn run_step(&mut self, step: Step, mut run: impl FnMut(&mut Self) -> usize) {
        let mut run = |io: &mut Self| _ = run(io);
        match step {
            Step::ClientInput => self.measure_stage(Stage::ClientInput, run),
            Step::Advance => self.measure_stage(Stage::Advance, run),
            Step::Rooms(RoomStage::Sequence) => self.measure_stage(Stage::Sequence, run),
            Step::Rooms(RoomStage::Replicate) => self.measure_stage(Stage::Replicate, run),
            Step::Rooms(RoomStage::Deliver) => self.measure_stage(Stage::Deliver, run),
            Step::Rooms(RoomStage::Timeout | RoomStage::Report) => run(self),
        }
    }
}
