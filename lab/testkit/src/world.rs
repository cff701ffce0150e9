//! Three nodes with instant disks, one room, its clients, and the links between them.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use framelog_client::{DatagramQueue, RoomSettings, SeatSet, SessionConfig};
use framelog_cluster::{ApiRequest, ApiResponse, ClusterConfig, CreatedRoom, InlineRegistry};
use framelog_fs::MemoryFileSystem;
use framelog_marker::{HostMemory, LogId};
use framelog_node::{HistoryConfig, Node, NodeConfig};
use framelog_protocol::{BootId, GatewayHeader, KeyRing, Member, MemberId, NodeId, PacketKind, ServerId, Zone};

use crate::{ExtraPath, InstantDriver, Player, StepConditions, StepOutput};

const STEP_US: u64 = 250;
const PEER_DELAY_US: u64 = 500;
const CLIENT_PORT: u16 = 7000;
const PEER_PORT: u16 = 7100;

pub const SETTINGS: RoomSettings = RoomSettings::new(2, 60, 8).with_join_timeout_ms(5000).with_frame_limit(100_000);

/// What a node's host keeps while the node is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restart {
    /// The marker in the host's memory shows whether the disk is complete.
    Process,
    /// The marker is lost.
    Reboot,
}

impl Restart {
    pub const ALL: [Self; 2] = [Self::Process, Self::Reboot];
}

struct Datagram {
    source: SocketAddr,
    destination: SocketAddr,
    bytes: Vec<u8>,
}

pub struct World {
    /// The files of each node besides its WAL. A restart empties them.
    pub file_systems: [MemoryFileSystem; 3],
    /// Whether each node runs its file jobs.
    pub is_file_worker_running: [bool; 3],
    /// While this is set, the node's WAL batches are not written.
    pub is_disk_stalled: [bool; 3],
    pub now_us: u64,
    pub players: Vec<Player>,
    /// If present, it collects the source, destination and bytes of each datagram to a client that is not in `players`.
    pub external_datagrams: Option<Vec<(SocketAddr, SocketAddr, Vec<u8>)>>,
    /// A node that is not running receives nothing and sends nothing.
    pub is_running: [bool; 3],
    /// Like SIGSTOP: the node runs no step, and its sockets keep the datagrams that arrive.
    pub is_suspended: [bool; 3],
    /// A node without it exchanges datagrams with clients only.
    pub has_peer_link: [bool; 3],
    /// Whether the datagrams from the node of the first index to that of the second are dropped.
    pub is_peer_link_blocked: [[bool; 3]; 3],
    /// What the driver tells each node about its client socket.
    pub has_client_backlog: [bool; 3],
    /// It applies from a node's next restart.
    pub replay_retention_s: u32,
    /// By how much each node's clock runs too fast.
    pub clock_drift_percent: [u64; 3],
    /// How far each node's clock is ahead of `now_us`.
    clock_offsets_us: [u64; 3],
    nodes: Vec<Node>,
    drivers: [InstantDriver; 3],
    host_memories: [HostMemory; 3],
    /// `None` only before the first start.
    registries: [Option<InlineRegistry>; 3],
    /// Tests replace the rooms' batches alone, so these files have markers of their own.
    registry_disks: [(MemoryFileSystem, HostMemory); 3],
    room: Option<CreatedRoom>,
    /// Keyed by arrival time and send order.
    in_flight: BTreeMap<(u64, u64), Datagram>,
    sent_count: u64,
    restart_counts: [u8; 3],
    /// Each node's WAL batches, with their sequences.
    pub disks: [Vec<(u64, Vec<u8>)>; 3],
    client_datagrams: DatagramQueue,
}

fn get_node_address(index: usize, port: u16) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, index as u8], port))
}

fn find_node(address: SocketAddr) -> Option<usize> {
    (0..3).find(|&index| get_node_address(index, address.port()) == address)
}

fn create_key_ring() -> KeyRing {
    KeyRing::new([[7; 32]]).unwrap()
}

fn build_member(index: usize, now_us: u64) -> Member {
    let node_id = NodeId { server_id: ServerId(index as u32), thread_index: 0 };
    Member {
        id: MemberId { node_id, boot_id: BootId(now_us + index as u64 + 1) },
        zone: Zone::from(&index.to_string()).unwrap(),
        peer_address: get_node_address(index, PEER_PORT),
        client_address: get_node_address(index, CLIENT_PORT).into(),
    }
}

fn create_node(index: usize, restart_count: u8, now_us: u64, replay_retention_s: u32) -> Node {
    let local = build_member(index, now_us);
    let seed_addresses = (0..3).map(|index| get_node_address(index, PEER_PORT)).collect();
    let cluster = ClusterConfig { seed_addresses, replay_retention_s, ..ClusterConfig::default() };
    let key_ring = create_key_ring();
    let random_seed = [index as u8 + 3 * restart_count; 32];
    Node::new(NodeConfig { local, history: HistoryConfig::new("/history"), key_ring, random_seed, cluster }, now_us)
}

impl World {
    /// Returns a cluster with one room that nobody has joined.
    pub fn with_room(settings: RoomSettings, seat_groups: Vec<SeatSet>) -> Self {
        let replay_retention_s = ClusterConfig::default().replay_retention_s;
        let mut world = Self {
            replay_retention_s,
            now_us: 0,
            clock_drift_percent: [0; 3],
            clock_offsets_us: [0; 3],
            restart_counts: [0; 3],
            players: Vec::new(),
            external_datagrams: None,
            is_running: [true; 3],
            is_suspended: [false; 3],
            file_systems: Default::default(),
            is_file_worker_running: [true; 3],
            is_disk_stalled: [false; 3],
            has_peer_link: [true; 3],
            is_peer_link_blocked: Default::default(),
            nodes: (0..3).map(|index| create_node(index, 0, 0, replay_retention_s)).collect(),
            host_memories: Default::default(),
            registries: Default::default(),
            registry_disks: Default::default(),
            drivers: Default::default(),
            has_client_backlog: [false; 3],
            room: None,
            in_flight: BTreeMap::new(),
            sent_count: 0,
            disks: Default::default(),
            client_datagrams: DatagramQueue::default(),
        };
        (0..3).for_each(|index| world.verify_disk(index));
        world.run_for_ms(3000);
        match world.call_api(ApiRequest::CreateRoom {
            players: (0..settings.seat_count).map(|seat| format!("player-{seat}").into()).collect(),
            metadata: String::new(),
            settings,
            seat_groups,
            idempotency_key: None,
            leader_preference: None,
        }) {
            ApiResponse::Created(room) => world.room = Some(room),
            response => panic!("the room was not created: {response:?}"),
        }
        world
    }

    /// Returns a match with one player per seat at 20 ms RTT. No datagram has been sent yet.
    pub fn with_players(settings: RoomSettings, config: SessionConfig) -> Self {
        let mut world = Self::with_room(settings, Vec::new());
        for seat in 0..settings.seat_count {
            world.add_player(&world.get_token(seat), config);
        }
        world
    }

    /// Returns a two-seat match with default settings that has run for about a second.
    pub fn start_match() -> Self {
        let mut world = Self::with_players(SETTINGS, SessionConfig::default());
        world.run_for_ms(1500);
        world
    }

    /// Restarts a node with an empty disk.
    pub fn wipe_node(&mut self, index: usize) {
        self.disks[index].clear();
        self.registry_disks[index].0 = MemoryFileSystem::default();
        self.restart_node(index);
    }

    pub fn get_batch_count(&self, index: usize) -> usize {
        self.disks[index].len()
    }

    /// Restarts the process of a node, with its disk and its marker.
    pub fn restart_node(&mut self, index: usize) {
        self.file_systems[index] = MemoryFileSystem::default();
        self.drivers[index] = InstantDriver::default();
        self.restart_counts[index] += 1;
        self.clock_offsets_us[index] = 0;
        self.nodes[index] = create_node(index, self.restart_counts[index], self.now_us, self.replay_retention_s);
        for (sequence, batch) in &self.disks[index] {
            self.nodes[index].restore_batch(*sequence, batch).unwrap();
        }
        self.verify_disk(index);
    }

    /// Restarts the nodes of `indices` with their disks, whether they were running or not.
    pub fn start_nodes(&mut self, indices: impl IntoIterator<Item = usize>, restart: Restart) {
        for index in indices {
            if restart == Restart::Reboot {
                (self.host_memories[index], self.registry_disks[index].1) = Default::default();
            }
            self.restart_node(index);
            self.is_running[index] = true;
        }
    }

    fn verify_disk(&mut self, index: usize) {
        let (local, (disk, memory)) = (build_member(index, self.now_us), &mut self.registry_disks[index]);
        let config = ClusterConfig::default().build_registry_config(&local, local.id.boot_id.0);
        self.registries[index] = Some(InlineRegistry::start(self.now_us, config, 1, disk, memory, Vec::new()).0);
        let proofs = self.host_memories[index].start_server(&[self.nodes[index].get_restored_log()]);
        self.nodes[index].set_disk_proof(proofs[0]);
    }

    /// Returns a running node whose replica leads the room.
    pub fn find_leading_node(&self) -> Option<usize> {
        let is_leader =
            |node: &Node| node.get_room(self.get_room().room_id).is_some_and(|room| room.get_replica().is_leader());
        (0..3).find(|&index| self.is_running[index] && is_leader(&self.nodes[index]))
    }

    /// Runs until a running node leads the room, and returns false if none does within `timeout_ms`.
    pub fn wait_for_leader(&mut self, timeout_ms: u64) -> bool {
        (0..timeout_ms * 1000 / STEP_US).any(|_| {
            self.run_step(STEP_US);
            self.find_leading_node().is_some()
        })
    }

    pub fn get_node(&mut self, index: usize) -> &mut Node {
        &mut self.nodes[index]
    }

    pub fn get_room(&self) -> &CreatedRoom {
        self.room.as_ref().unwrap()
    }

    pub fn get_token(&self, token_index: usize) -> String {
        self.get_room().tokens[token_index].token.clone()
    }

    pub fn add_player(&mut self, token: &str, config: SessionConfig) -> usize {
        self.players.push(Player::new(self.players.len(), token, config, None, self.now_us));
        self.players.len() - 1
    }

    pub fn add_spectator(&mut self, delay_ms: u32) -> usize {
        match self.call_api(ApiRequest::CreateSpectatorToken { room_id: self.get_room().room_id, delay_ms }) {
            ApiResponse::SpectatorToken(token) => self.add_player(&token, SessionConfig::default()),
            response => panic!("no spectator token: {response:?}"),
        }
    }

    /// Returns the index of the node that the last player takes for the leader.
    pub fn get_leader(&self) -> usize {
        let leader = self.players.iter().rev().find_map(|player| player.session.get_network_stats().leader);
        find_node(leader.expect("a player knows the leader")).unwrap()
    }

    /// Returns the index of the node that has received `request`.
    pub fn send_api_request(&mut self, request: ApiRequest) -> usize {
        let index = self.is_running.iter().position(|is_running| *is_running).unwrap();
        self.nodes[index].handle_api_request(self.now_us + self.clock_offsets_us[index], self.now_us, request);
        index
    }

    pub fn call_api(&mut self, request: ApiRequest) -> ApiResponse {
        let index = self.send_api_request(request);
        for _ in 0..5000 {
            self.run_for_ms(1);
            if let Some((_, response)) = self.nodes[index].poll_api_response() {
                return response;
            }
        }
        panic!("the API did not answer within 5 s");
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        (0..duration_ms * 1000 / STEP_US).for_each(|_| self.run_step(STEP_US));
    }

    pub fn run_step(&mut self, duration_us: u64) {
        self.now_us += duration_us;
        (0..3).for_each(|index| self.clock_offsets_us[index] += duration_us * self.clock_drift_percent[index] / 100);
        self.deliver_datagrams();
        (0..3).for_each(|index| self.run_node(index));
        (0..self.players.len()).for_each(|index| self.run_player(index, duration_us.max(STEP_US)));
    }

    /// Clears every player's statistics, and runs.
    pub fn measure_for_ms(&mut self, duration_ms: u64) {
        self.players.iter_mut().for_each(|player| player.stats = Default::default());
        self.run_for_ms(duration_ms);
    }

    /// Asserts that all players have the same state hash for every frame that they both confirmed.
    pub fn assert_histories_agree(&self) {
        let mut hashes = BTreeMap::new();
        for (frame, hash) in self.players.iter().flat_map(|player| &player.confirmed_hashes) {
            assert_eq!(hashes.entry(frame).or_insert(hash), &hash, "the state hashes of frame {frame} differ");
        }
        assert!(!hashes.is_empty(), "no frame was confirmed");
    }

    /// Delivers a datagram in the first step that reaches `arrival_us`.
    pub fn send(&mut self, arrival_us: u64, source: SocketAddr, destination: SocketAddr, bytes: &[u8]) {
        self.sent_count += 1;
        self.in_flight.insert((arrival_us, self.sent_count), Datagram { source, destination, bytes: bytes.to_vec() });
    }

    fn deliver_datagrams(&mut self) {
        while let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= self.now_us) {
            let Datagram { source, destination, bytes } = entry.remove();
            if let Some(index) = find_node(destination).filter(|index| self.is_running[*index]) {
                match destination.port() {
                    PEER_PORT => self.drivers[index].peer_socket.push((source, bytes)),
                    _ => self.drivers[index].client_socket.push((source, bytes)),
                }
            } else if let Some(index) =
                self.players.iter_mut().position(|player| player.find_downlink(destination).is_some())
            {
                self.players[index].socket_buffer.push((source, bytes));
            }
        }
    }

    fn run_node(&mut self, index: usize) {
        if !self.is_running[index] || self.is_suspended[index] {
            return;
        }
        let conditions = StepConditions {
            file_system: self.is_file_worker_running[index].then_some(&self.file_systems[index]),
            is_disk_stalled: self.is_disk_stalled[index],
            has_client_backlog: self.has_client_backlog[index],
        };
        let now_us = self.now_us + self.clock_offsets_us[index];
        let StepOutput { peer_datagrams, client_datagrams, wal_batches, registry_commands } =
            self.drivers[index].run_step(now_us, &mut self.nodes[index], conditions);
        for (sequence, batch) in wal_batches {
            self.disks[index].push((sequence, batch));
            self.host_memories[index].record_sync(LogId(0), sequence, 0);
        }
        let registry = self.registries[index].as_mut().expect("the node has started");
        let memory = (!self.is_disk_stalled[index]).then_some(&mut self.registry_disks[index].1);
        self.drivers[index].registry_events.extend(registry.run_step(now_us, registry_commands, memory));
        for (destination, bytes) in peer_datagrams.iter() {
            let is_reached = |peer: usize| self.has_peer_link[peer] && !self.is_peer_link_blocked[index][peer];
            if self.has_peer_link[index] && find_node(destination).is_some_and(is_reached) {
                self.send(self.now_us + PEER_DELAY_US, get_node_address(index, PEER_PORT), destination, bytes);
            }
        }
        for (destination, bytes) in client_datagrams.iter() {
            let downlink = self.players.iter_mut().find_map(|player| player.find_downlink(destination));
            if let (None, Some(datagrams)) = (&downlink, &mut self.external_datagrams) {
                datagrams.push((get_node_address(index, CLIENT_PORT), destination, bytes.to_vec()));
            }
            if let Some(arrival_us) = downlink.and_then(|link| link.transmit(self.now_us, index, bytes)) {
                self.send(arrival_us, get_node_address(index, CLIENT_PORT), destination, bytes);
            }
        }
    }

    fn run_player(&mut self, index: usize, duration_us: u64) {
        let mut datagrams = std::mem::take(&mut self.client_datagrams);
        self.players[index].run(self.now_us, duration_us, &mut datagrams);
        for (destination, bytes) in datagrams.iter() {
            let player = &mut self.players[index];
            // A probe carries the first datagram of a round, which is a hello while the session is interrupted.
            if player.gateway_header == Some(GatewayHeader::Probe)
                && PacketKind::from_datagram(bytes) != Some(PacketKind::Hello)
            {
                continue;
            }
            if let Some(arrival_us) = player.uplink.transmit(self.now_us, find_node(destination).unwrap(), bytes) {
                let bytes = player.gateway_header.map_or(bytes.to_vec(), |header| header.encode(bytes));
                let source = player.address;
                self.send(arrival_us, source, destination, &bytes);
            }
            for path_index in 0..self.players[index].extra_paths.len() {
                let ExtraPath { address, ref mut uplink, .. } = self.players[index].extra_paths[path_index];
                if let Some(arrival_us) = uplink.transmit(self.now_us, find_node(destination).unwrap(), bytes) {
                    self.send(arrival_us, address, destination, bytes);
                }
            }
        }
        datagrams.clear();
        self.client_datagrams = datagrams;
    }
}
