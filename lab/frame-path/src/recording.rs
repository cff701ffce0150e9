//! Runs nodes and real client sessions on virtual time, and records what each node gets in each turn.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use framelog_cluster::{ApiRequest, ClusterConfig, InlineRegistry, RegistryEvent};
use framelog_fs::MemoryFileSystem;
use framelog_marker::HostMemory;
use framelog_node::NextTurn;
use framelog_population::{Population, PopulationConfig, PopulationIo, SocketId};
use framelog_protocol::DatagramQueue;
use framelog_record::Recorder;
use framelog_scenario::Scenario;
use rustc_hash::FxHashMap;

use crate::measured_node::{CLIENT_PORT, MeasuredNode, PEER_PORT, TurnInput, build_member, get_node_address};

/// The resolution of virtual time.
const STEP_US: u64 = 50;
/// The time for the cluster to form before the first room.
const BOOT_DURATION_US: u64 = 3_000_000;
/// The time after the warm-up in which the last rooms start, and their followers stop serving the joining players.
const SETTLE_DURATION_S: u8 = 3;
/// The time until the next turn of a node that waits for an event, and of one that has datagrams left to send.
const IDLE_TURN_INTERVAL_US: u64 = 1000;
const BACKLOG_TURN_INTERVAL_US: u64 = 250;
const SYNC_DURATION_US: u64 = 300;
const PEER_LATENCY_US: u64 = 250;
const CLIENT_NETWORK: u32 = 1 << 30;

#[derive(Clone, Copy, Default)]
pub struct Volume {
    /// Datagrams, or batches of the WAL.
    pub message_count: u64,
    pub byte_count: u64,
}

impl Volume {
    fn add_message(&mut self, bytes: &[u8]) {
        self.message_count += 1;
        self.byte_count += bytes.len() as u64;
    }

    fn add_datagrams(&mut self, datagrams: &DatagramQueue) {
        datagrams.iter().for_each(|(_, datagram)| self.add_message(datagram));
    }
}

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub from_players: Volume,
    pub to_players: Volume,
    pub between_peers: Volume,
    pub wal: Volume,
}

#[derive(Default)]
pub struct NodeRecording {
    pub node_index: usize,
    pub room_capacity: u32,
    pub warmup_turns: Vec<TurnInput>,
    pub measured_turns: Vec<TurnInput>,
    pub output_hash: u64,
    /// The frames that the node sequenced in the measured turns, and the inputs that it marked late in them.
    pub frame_count: u64,
    pub late_input_count: u64,
    /// The appends that it took as a follower in those turns without a visit to their rooms.
    pub buffered_append_count: u64,
}

pub struct Recording {
    pub nodes: Vec<NodeRecording>,
    /// The traffic of the measured turns of all nodes.
    pub traffic: Traffic,
}

/// A node with its socket buffers and its disk.
struct Server {
    node: MeasuredNode,
    /// It has a thread of its own on a real server, so it is neither measured nor replayed.
    registry: InlineRegistry,
    host_memory: HostMemory,
    registry_events: Vec<RegistryEvent>,
    turns: Vec<TurnInput>,
    /// Each with its arrival time and source.
    peer_datagrams: VecDeque<(u64, SocketAddr, Vec<u8>)>,
    client_datagrams: DatagramQueue,
    api_requests: Vec<(u64, ApiRequest)>,
    /// The completion time and the sequence of the sync in progress.
    pending_sync: Option<(u64, u64)>,
    next_turn_us: u64,
}

impl Server {
    fn take_turn_input(&mut self, now_us: u64) -> TurnInput {
        let mut input =
            TurnInput { now_us, api_requests: std::mem::take(&mut self.api_requests), ..Default::default() };
        let arrived_count = self.peer_datagrams.partition_point(|(arrival_us, ..)| *arrival_us <= now_us);
        for (_, source, datagram) in self.peer_datagrams.drain(..arrived_count) {
            input.peer_datagrams.push(source, &datagram);
        }
        input.registry_events = std::mem::take(&mut self.registry_events);
        input.client_datagrams = std::mem::take(&mut self.client_datagrams);
        input.synced_sequence = self.pending_sync.take_if(|sync| sync.0 <= now_us).map(|(_, sequence)| sequence);
        input.is_disk_idle = self.pending_sync.is_none();
        input
    }
}

#[derive(Default)]
struct Network {
    servers: Vec<Server>,
    server_indices: FxHashMap<SocketAddr, usize>,
    socket_addresses: FxHashMap<SocketId, SocketAddr>,
    socket_ids: FxHashMap<SocketAddr, SocketId>,
    opened_socket_count: u32,
    traffic: Traffic,
}

impl Network {
    fn new(server_count: usize, room_capacity: u32) -> Self {
        let mut network = Self::default();
        for index in 0..server_count {
            network.server_indices.extend([CLIENT_PORT, PEER_PORT].map(|port| (get_node_address(index, port), index)));
            let config = ClusterConfig::default().build_registry_config(&build_member(index), index as u64);
            let (disk, mut host_memory) = (MemoryFileSystem::default(), HostMemory::default());
            network.servers.push(Server {
                registry: InlineRegistry::start(0, config, 1, &disk, &mut host_memory, Vec::new()).0,
                host_memory,
                registry_events: Vec::new(),
                node: MeasuredNode::new(index, room_capacity),
                turns: Vec::new(),
                peer_datagrams: VecDeque::new(),
                client_datagrams: DatagramQueue::default(),
                api_requests: Vec::new(),
                pending_sync: None,
                next_turn_us: IDLE_TURN_INTERVAL_US * index as u64 / server_count as u64,
            });
        }
        network
    }

    fn run_steps(&mut self, population: &mut Population, times_us: std::ops::Range<u64>) {
        for now_us in times_us.step_by(STEP_US as usize) {
            if let Some(scenario_us) = now_us.checked_sub(BOOT_DURATION_US) {
                population.advance(scenario_us, self);
            }
            for index in 0..self.servers.len() {
                if now_us >= self.servers[index].next_turn_us {
                    self.run_turn(now_us, index, population);
                }
            }
        }
    }

    fn run_turn(&mut self, now_us: u64, index: usize, population: &mut Population) {
        let (server, scenario_us) = (&mut self.servers[index], now_us.saturating_sub(BOOT_DURATION_US));
        let input = server.take_turn_input(now_us);
        server.next_turn_us = match server.node.run_turn(&input).0 {
            NextTurn::Now => now_us + BACKLOG_TURN_INTERVAL_US,
            NextTurn::At(deadline_us) | NextTurn::OnSync { deadline_us } => deadline_us,
            NextTurn::OnEvent { .. } => now_us + IDLE_TURN_INTERVAL_US,
            NextTurn::Never(exit) => panic!("node {index} has ended: {exit:?}"),
        };
        self.traffic.from_players.add_datagrams(&input.client_datagrams);
        server.turns.push(input);
        let output = std::mem::take(server.node.get_output_mut());
        let commands = output.registry_commands.into_iter().map(|command| (0, command));
        let events = server.registry.run_step(now_us, commands, Some(&mut server.host_memory));
        server.registry_events.extend(events.into_iter().map(|(_, event)| event));
        if let Some(sequence) = output.wal_sequence {
            server.pending_sync = Some((now_us + SYNC_DURATION_US, sequence));
            self.traffic.wal.add_message(&output.wal_batch);
        }
        self.traffic.between_peers.add_datagrams(&output.peer_datagrams);
        for (destination, datagram) in output.peer_datagrams.iter() {
            let arrival = (now_us + PEER_LATENCY_US, get_node_address(index, PEER_PORT), datagram.to_vec());
            self.servers[self.server_indices[&destination]].peer_datagrams.push_back(arrival);
        }
        self.traffic.to_players.add_datagrams(&output.client_datagrams);
        let source = get_node_address(index, CLIENT_PORT);
        for (destination, datagram) in output.client_datagrams.iter() {
            if let Some(socket_id) = self.socket_ids.get(&destination) {
                population.handle_datagram(scenario_us, *socket_id, source, datagram);
            } else if let Some(probed_index) = self.server_indices.get(&destination) {
                self.servers[*probed_index].client_datagrams.push(source, datagram);
            }
        }
        for (request_id, response) in output.api_responses {
            population.handle_api_response(scenario_us, request_id, Some(response));
        }
    }
}

impl PopulationIo for Network {
    fn open_socket(&mut self, socket_id: SocketId, _public_ip_key: u64) {
        self.opened_socket_count += 1;
        let address = (Ipv4Addr::from(CLIENT_NETWORK + self.opened_socket_count), CLIENT_PORT).into();
        self.socket_addresses.insert(socket_id, address);
        self.socket_ids.insert(address, socket_id);
    }

    fn close_socket(&mut self, socket_id: SocketId) {
        self.socket_ids.remove(&self.socket_addresses[&socket_id]);
    }

    fn send_datagram(&mut self, socket_id: SocketId, destination: SocketAddr, payload: &[u8]) {
        let server = &mut self.servers[self.server_indices[&destination]];
        server.client_datagrams.push(self.socket_addresses[&socket_id], payload);
    }

    fn send_api_request(&mut self, request_id: u64, request: ApiRequest) {
        let index = request_id as usize % self.servers.len();
        self.servers[index].api_requests.push((request_id, request));
    }
}

/// Runs the rooms and the players' links of `scenario` at its single-machine size. Its server faults are ignored.
pub fn record_scenario(mut scenario: Scenario) -> Recording {
    scenario.duration_s += f64::from(SETTLE_DURATION_S);
    let (size, scenario) = (scenario.size.single_machine, Arc::new(scenario));
    let room_capacity = (2 * size.rooms.div_ceil(size.servers)).max(100) as u32;
    let config = PopulationConfig {
        scenario: scenario.clone(),
        size,
        shard_index: 0,
        shard_count: 1,
        run_id: 0,
        server_addresses: (0..size.servers).map(|index| vec![get_node_address(index, CLIENT_PORT)]).collect(),
    };
    let mut population = Population::new(config, Recorder::new(&scenario));
    let mut network = Network::new(size.servers, room_capacity);
    let warmup_end_us = BOOT_DURATION_US + scenario.get_warmup_end_us() + u64::from(SETTLE_DURATION_S) * 1_000_000;
    network.run_steps(&mut population, 0..warmup_end_us);
    let finish_phase = |server: &mut Server| (std::mem::take(&mut server.turns), server.node.node.get_metrics());
    let warmups: Vec<_> = network.servers.iter_mut().map(finish_phase).collect();
    network.traffic = Traffic::default();
    network.run_steps(&mut population, warmup_end_us..BOOT_DURATION_US + scenario.get_measurement_end_us());
    let mut nodes = Vec::new();
    for (server, (warmup_turns, start_metrics)) in network.servers.iter_mut().zip(warmups) {
        let (measured_turns, metrics) = finish_phase(server);
        let (counters, start_counters) = (metrics.room_counters, start_metrics.room_counters);
        nodes.push(NodeRecording {
            node_index: nodes.len(),
            room_capacity,
            warmup_turns,
            measured_turns,
            output_hash: server.node.output_hash,
            frame_count: counters.sequenced_frame_total - start_counters.sequenced_frame_total,
            late_input_count: counters.late_input_total - start_counters.late_input_total,
            buffered_append_count: metrics.counters.buffered_append_total
                - start_metrics.counters.buffered_append_total,
        });
    }
    Recording { nodes, traffic: network.traffic }
}
