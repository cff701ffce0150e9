//! Three nodes and one running match with two well-behaved players, in memory and on virtual time.
//! The same calls always give the same bytes, so captured traffic is valid input for a later run.

use std::net::{Ipv4Addr, SocketAddr};

use framelog_client::{Request, RequestSource, Session, SessionConfig};
use framelog_cluster::{ApiRequest, ApiResponse, ClusterConfig, InlineRegistry};
use framelog_fs::MemoryFileSystem;
use framelog_marker::HostMemory;
use framelog_node::{HistoryConfig, Node, NodeConfig};
use framelog_protocol::{
    BootId, DatagramQueue, DecodeError, KeyRing, Member, MemberId, NodeId, RoomId, RoomSettings, ServerId, Slot, Token,
    Zone,
};
use framelog_testkit::{InstantDriver, StepConditions};

use crate::RawClient;

pub const INPUT_BYTES: usize = 4;
/// The seat that tests and fuzz targets control. The seats below it have well-behaved players.
pub const HOSTILE_SEAT: usize = 2;
pub(crate) const NODE_COUNT: usize = 3;
pub(crate) const SETTINGS: RoomSettings =
    RoomSettings::new(3, 60, INPUT_BYTES).with_join_timeout_ms(20).with_frame_limit(36_000);
/// The length of one step, which is also the delay of every datagram.
const STEP_US: u64 = 2_000;
const CLIENT_PORT: u16 = 7000;
const PEER_PORT: u16 = 8000;

pub(crate) fn create_key_ring() -> KeyRing {
    KeyRing::new(["the secret of the test cluster"]).expect("the secret is long enough")
}

/// Returns an address that no node has. The well-behaved players have those of their seats.
pub fn get_client_address(index: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(0x7f01_0000 + index as u32), 50_000).into()
}

fn get_node_address(node_index: usize, port: u16) -> SocketAddr {
    (Ipv4Addr::new(127, 0, 0, 1 + node_index as u8), port).into()
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub bytes: Vec<u8>,
}

impl Datagram {
    /// Returns the index of the receiving node if this is a datagram between nodes.
    pub fn get_peer_index(&self) -> Option<usize> {
        (0..NODE_COUNT).find(|&index| get_node_address(index, PEER_PORT) == self.destination)
    }
}

fn drain_queue(queue: &mut DatagramQueue, source: SocketAddr, datagrams: &mut Vec<Datagram>) {
    datagrams.extend(queue.iter().map(|(destination, bytes)| Datagram { source, destination, bytes: bytes.into() }));
    queue.clear();
}

/// A player on the real client library, whose input is its seat number plus one in every byte.
pub struct Player {
    pub session: Session,
    seat: usize,
    pub confirmed_frame_count: u32,
    /// The frames in which this player's own input was missed.
    pub missed_frame_count: u32,
    /// The frames in which this player's seat holds bytes that the player did not send.
    pub altered_frame_count: u32,
    /// The input of `HOSTILE_SEAT` in the newest confirmed frame that has one.
    pub hostile_input: Option<Vec<u8>>,
}

impl Player {
    pub fn new(token: &Token, random_seed: u8, now_us: u64) -> Self {
        let seat = token.grant.get_seats().iter().next().expect("the token is a player's");
        let session = Session::new(&token.to_string(), SessionConfig::default(), [random_seed; 32], now_us);
        let mut session = session.expect("the token is valid");
        session.add_local_input(seat, &[seat as u8 + 1; INPUT_BYTES]).expect("the input is valid");
        Self {
            session,
            seat,
            confirmed_frame_count: 0,
            missed_frame_count: 0,
            altered_frame_count: 0,
            hostile_input: None,
        }
    }

    pub fn advance(&mut self, now_us: u64, datagrams: &mut DatagramQueue) {
        self.session.advance(now_us);
        while let Some(request) = self.session.poll_request() {
            let Request::ConfirmFrame { frame, inputs, .. } = request else { continue };
            assert_eq!(frame, self.confirmed_frame_count, "the game gets frames in order");
            self.confirmed_frame_count += 1;
            match inputs.get_input(self.seat) {
                Slot::Input(input) => {
                    self.altered_frame_count += u32::from(input != [self.seat as u8 + 1; INPUT_BYTES])
                }
                Slot::Missed(_) => self.missed_frame_count += 1,
            }
            if let Slot::Input(input) = inputs.get_input(HOSTILE_SEAT) {
                self.hostile_input = Some(input.into());
            }
        }
        while self.session.poll_event().is_some() {}
        self.session.transmit(now_us, datagrams);
    }
}

pub struct TestCluster {
    pub now_us: u64,
    /// `None` while a node is down.
    pub nodes: [Option<Node>; NODE_COUNT],
    drivers: [InstantDriver; NODE_COUNT],
    /// The files of each node besides its WAL. A restart empties them.
    file_systems: [MemoryFileSystem; NODE_COUNT],
    /// Each start is a reboot, with a new memory.
    registries: [Option<(InlineRegistry, HostMemory)>; NODE_COUNT],
    registry_disks: [MemoryFileSystem; NODE_COUNT],
    /// The WAL batches of each node.
    pub disks: [Vec<Vec<u8>>; NODE_COUNT],
    pub room_id: RoomId,
    /// One token for each seat of the match.
    pub tokens: Vec<Token>,
    pub players: Vec<Player>,
    /// The datagrams for addresses other than those of nodes and `players`.
    pub inbox: Vec<Datagram>,
    /// If present, every delivered datagram is appended.
    pub capture: Option<Vec<Datagram>>,
    in_flight: Vec<Datagram>,
    boot_count: u8,
}

impl TestCluster {
    /// Returns a cluster whose match has confirmed its first frames.
    pub fn start() -> Self {
        let mut cluster = Self {
            now_us: 1_000_000,
            nodes: Default::default(),
            drivers: Default::default(),
            disks: Default::default(),
            registries: Default::default(),
            registry_disks: Default::default(),
            file_systems: Default::default(),
            room_id: RoomId(0),
            tokens: Vec::new(),
            players: Vec::new(),
            inbox: Vec::new(),
            capture: None,
            in_flight: Vec::new(),
            boot_count: 0,
        };
        (0..NODE_COUNT).for_each(|index| cluster.start_node(index).expect("an empty disk is valid"));
        cluster.run_until(|cluster| cluster.nodes.iter_mut().flatten().all(|node| node.get_cluster().is_ready()));
        cluster.tokens = cluster.create_room();
        cluster.room_id = cluster.tokens[0].room_id;
        cluster.players =
            (0..HOSTILE_SEAT).map(|seat| Player::new(&cluster.tokens[seat], seat as u8, cluster.now_us)).collect();
        cluster.run_until(|cluster| cluster.players.iter().all(|player| player.confirmed_frame_count >= 3));
        cluster
    }

    /// Starts a node on its disk, with a new boot id.
    pub fn start_node(&mut self, index: usize) -> Result<(), DecodeError> {
        self.boot_count += 1;
        let node_id = NodeId { server_id: ServerId(index as u32), thread_index: 0 };
        let local = Member {
            id: MemberId { node_id, boot_id: BootId(self.boot_count.into()) },
            zone: Zone::from(["a", "b", "c"][index]).expect("the name is short"),
            peer_address: get_node_address(index, PEER_PORT),
            client_address: get_node_address(index, CLIENT_PORT).into(),
        };
        let seed_addresses = (0..NODE_COUNT).map(|index| get_node_address(index, PEER_PORT)).collect();
        let cluster = ClusterConfig { seed_addresses, ..ClusterConfig::default() };
        let (config, mut memory) =
            (cluster.build_registry_config(&local, self.boot_count.into()), HostMemory::default());
        let (registry, _) =
            InlineRegistry::start(self.now_us, config, 1, &self.registry_disks[index], &mut memory, Vec::new());
        self.registries[index] = Some((registry, memory));
        let config = NodeConfig {
            local,
            history: HistoryConfig::new("/history"),
            key_ring: create_key_ring(),
            random_seed: [self.boot_count; 32],
            cluster,
        };
        self.file_systems[index] = MemoryFileSystem::default();
        let mut node = Node::new(config, self.now_us);
        (1..).zip(&self.disks[index]).try_for_each(|(sequence, batch)| node.restore_batch(sequence, batch))?;
        (self.nodes[index], self.drivers[index]) = (Some(node), InstantDriver::default());
        Ok(())
    }

    /// Asks the first running node.
    pub fn call_api(&mut self, request: ApiRequest) -> ApiResponse {
        let index = self.nodes.iter().position(Option::is_some).expect("a node runs");
        let (now_us, mut response) = (self.now_us, None);
        self.get_node(index).handle_api_request(now_us, now_us, request);
        self.run_until(|cluster| {
            response = cluster.get_node(index).poll_api_response();
            response.is_some()
        });
        response.expect("run_until returned").1
    }

    /// Returns the tokens of a new room.
    pub fn create_room(&mut self) -> Vec<Token> {
        match self.call_api(ApiRequest::CreateRoom {
            players: Vec::new(),
            metadata: String::new(),
            settings: SETTINGS,
            seat_groups: Vec::new(),
            idempotency_key: None,
            leader_preference: None,
        }) {
            ApiResponse::Created(room) => {
                room.tokens.iter().map(|seat| seat.token.parse().expect("the token is valid")).collect()
            }
            response => panic!("the room was not created: {response:?}"),
        }
    }

    pub fn create_spectator_token(&mut self) -> Token {
        match self.call_api(ApiRequest::CreateSpectatorToken { room_id: self.room_id, delay_ms: 0 }) {
            ApiResponse::SpectatorToken(text) => text.parse().expect("the token is valid"),
            response => panic!("the token was not created: {response:?}"),
        }
    }

    /// Panics if the node is down.
    pub fn get_node(&mut self, index: usize) -> &mut Node {
        self.nodes[index].as_mut().expect("the node runs")
    }

    /// Returns the index of a running node that leads the match.
    pub fn find_leader(&self) -> Option<usize> {
        let is_leader = |node: &Node| node.get_room(self.room_id).is_some_and(|room| room.get_replica().is_leader());
        self.nodes.iter().position(|node| node.as_ref().is_some_and(is_leader))
    }

    pub fn send_datagram(&mut self, datagram: Datagram) {
        self.in_flight.push(datagram);
    }

    pub fn send_to_client_port(&mut self, source: SocketAddr, node_index: usize, bytes: Vec<u8>) {
        self.send_datagram(Datagram { source, destination: get_node_address(node_index, CLIENT_PORT), bytes });
    }

    pub fn send_to_peer_port(&mut self, source: SocketAddr, node_index: usize, bytes: Vec<u8>) {
        self.send_datagram(Datagram { source, destination: get_node_address(node_index, PEER_PORT), bytes });
    }

    /// Hands `client` the datagrams in the inbox for `address`, and returns their total size.
    pub fn receive_datagrams(&mut self, address: SocketAddr, client: &mut RawClient) -> usize {
        let mut byte_count = 0;
        for mut datagram in self.inbox.extract_if(.., |datagram| datagram.destination == address) {
            byte_count += datagram.bytes.len();
            client.handle_datagram(&mut datagram.bytes);
        }
        byte_count
    }

    /// Sends a hello, and returns the client once it has had the time to get a reply.
    pub fn connect_client(
        &mut self,
        address: SocketAddr,
        node_index: usize,
        token: &Token,
        session_id: u64,
    ) -> RawClient {
        let mut client = RawClient::new(token, session_id, self.now_us.into());
        self.send_to_client_port(address, node_index, client.seal_hello());
        self.run_for_us(2 * STEP_US);
        self.receive_datagrams(address, &mut client);
        client
    }

    pub fn run_for_us(&mut self, duration_us: u64) {
        (0..duration_us.div_ceil(STEP_US)).for_each(|_| self.run_step());
    }

    /// Panics if `is_done` does not hold within 20 s.
    pub fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline_us = self.now_us + 20_000_000;
        while !is_done(self) {
            assert!(self.now_us < deadline_us, "the condition did not hold within 20 s");
            self.run_step();
        }
    }

    fn run_step(&mut self) {
        self.now_us += STEP_US;
        let now_us = self.now_us;
        std::mem::take(&mut self.in_flight).into_iter().for_each(|datagram| self.deliver_datagram(datagram));
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let Some(node) = node else { continue };
            let conditions = StepConditions { file_system: Some(&self.file_systems[index]), ..Default::default() };
            let mut output = self.drivers[index].run_step(now_us, node, conditions);
            let (registry, memory) = self.registries[index].as_mut().expect("the node has started");
            let events = registry.run_step(now_us, output.registry_commands, Some(memory));
            self.drivers[index].registry_events.extend(events);
            self.disks[index].extend(output.wal_batches.into_iter().map(|(_, batch)| batch));
            drain_queue(&mut output.peer_datagrams, get_node_address(index, PEER_PORT), &mut self.in_flight);
            drain_queue(&mut output.client_datagrams, get_node_address(index, CLIENT_PORT), &mut self.in_flight);
        }
        let mut queue = DatagramQueue::default();
        for (seat, player) in self.players.iter_mut().enumerate() {
            player.advance(now_us, &mut queue);
            drain_queue(&mut queue, get_client_address(seat), &mut self.in_flight);
        }
    }

    fn deliver_datagram(&mut self, mut datagram: Datagram) {
        if let Some(capture) = &mut self.capture {
            capture.push(datagram.clone());
        }
        let Datagram { source, destination, ref mut bytes } = datagram;
        if let Some(index) = (0..NODE_COUNT).find(|&index| get_node_address(index, destination.port()) == destination) {
            match (&self.nodes[index], destination.port()) {
                (Some(_), PEER_PORT) => self.drivers[index].peer_socket.push((source, std::mem::take(bytes))),
                (Some(_), CLIENT_PORT) => self.drivers[index].client_socket.push((source, std::mem::take(bytes))),
                _ => {}
            }
        } else if let Some(seat) = (0..self.players.len()).find(|&seat| get_client_address(seat) == destination) {
            self.players[seat].session.handle_datagram(self.now_us, source, bytes);
        } else {
            self.inbox.push(datagram);
        }
    }

    /// Panics unless every well-behaved player gets at least 80% of the frames of the next `duration_us`, with its own
    /// input in each, and has never seen its seat altered.
    pub fn assert_undisturbed(&mut self, duration_us: u64) {
        let get_counts = |player: &Player| (player.confirmed_frame_count, player.missed_frame_count);
        let earlier_counts: Vec<_> = self.players.iter().map(get_counts).collect();
        self.run_for_us(duration_us);
        for (player, (confirmed_count, missed_count)) in self.players.iter().zip(earlier_counts) {
            let (seat, frame_count) = (player.seat, player.confirmed_frame_count - confirmed_count);
            assert!(
                frame_count >= SETTINGS.count_frames(duration_us) * 4 / 5,
                "seat {seat} got {frame_count} frames in {duration_us} us"
            );
            assert_eq!(player.missed_frame_count, missed_count, "inputs of seat {seat} were missed");
            assert_eq!(player.altered_frame_count, 0, "inputs of seat {seat} were altered");
        }
    }
}
