//! A network of [`Cluster`]s in steps of one millisecond. A message takes one step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use framelog_cluster::{
    ApiError, ApiRequest, ApiResponse, Cluster, ClusterConfig, ClusterMetrics, CreatedRoom, Host, InlineRegistry,
    LocalRoom, LossVerdict, MAX_MESSAGE_BYTES, PlacementHost, RegistryCommand, StuckReplica,
};
use framelog_file_queue::{ChunkStream, FileQueue};
use framelog_fs::{MemoryFileSystem, UnreservedSpace};
use framelog_marker::HostMemory;
use framelog_protocol::{
    BootId, Control, ControlError, Creation, End, EndReason, Entry, Grant, History, Member, MemberId, NodeId, Replay,
    RoomId, RoomSettings, ServerAddress, ServerId, Zone,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const SETTINGS: RoomSettings = RoomSettings::new(4, 60, 8).with_join_timeout_ms(30_000).with_frame_limit(10_000);
const STEP_US: u64 = 1000;
const REPAIR_INTERVAL_US: u64 = 200_000;
const SURVEY_INTERVAL_US: u64 = 50_000;
const MAX_UNREAD_MESSAGE_COUNT: usize = 8192;
const FIRST_PORT: u16 = 10_000;

pub fn build_create_request(idempotency_key: Option<&str>) -> ApiRequest {
    let idempotency_key = idempotency_key.map(str::to_owned);
    ApiRequest::CreateRoom {
        players: Vec::new(),
        metadata: String::new(),
        settings: SETTINGS,
        seat_groups: Vec::new(),
        idempotency_key,
        leader_preference: None,
    }
}

fn build_entries(room_id: RoomId) -> Vec<u8> {
    (0..75_001u64).map(|index| (index.wrapping_mul(room_id.0 | 1) >> 20) as u8).collect()
}

pub fn build_replay(room_id: RoomId) -> Vec<u8> {
    Replay::encode(room_id, &build_entries(room_id))
}

pub fn get_node_index(member: &Member) -> usize {
    usize::from(member.peer_address.port() - FIRST_PORT)
}

/// A room commits its next entry in the next step in which its leader and one follower run.
pub struct ModelRoom {
    pub members: [Member; 3],
    pub history: History,
    pub is_committed: bool,
    /// The nodes that restarted with this room on their disk. They do not know its state until they reach another holder.
    pub restored_nodes: BTreeMap<NodeId, bool>,
    /// The members that never received the room.
    pub absent_members: Vec<Member>,
}

impl ModelRoom {
    pub fn is_held_by(&self, member: &Member) -> bool {
        self.members.contains(member) && !self.absent_members.contains(member)
            || self.restored_nodes.contains_key(&member.id.node_id)
    }

    fn is_committed_at(&self, member: &Member) -> bool {
        self.is_committed && self.is_held_by(member) && self.restored_nodes.get(&member.id.node_id) != Some(&false)
    }
}

/// The sender, the destination, the bytes, and whether it is a handshake message.
type SentMessage = (Member, SocketAddr, Vec<u8>, bool);

#[derive(Default)]
pub struct World {
    pub rooms: BTreeMap<RoomId, ModelRoom>,
    /// The rooms with an entry to commit: the creation, or else the end.
    pub uncommitted_rooms: BTreeSet<RoomId>,
    /// The first that was proposed for each room.
    end_reasons: BTreeMap<RoomId, EndReason>,
    pub messages: Vec<SentMessage>,
    /// The members that every node's failure detector suspects.
    pub suspected_members: BTreeSet<MemberId>,
    /// The nodes whose replica of a room has no leader, and finds that room lost.
    pub loss_verdicts: BTreeMap<(RoomId, NodeId), LossVerdict>,
    /// Pairs of a member and one that it suspects.
    pub suspected_pairs: BTreeSet<(MemberId, MemberId)>,
    /// The members that cannot store another room.
    pub unusable_members: BTreeSet<MemberId>,
}

pub struct TestNode {
    pub member: Member,
    pub cluster: Option<Cluster>,
    pub disk: MemoryFileSystem,
    /// Only thread 0 has one. Its files are on that thread's disk.
    pub registry: Option<InlineRegistry>,
    /// That of the server, on thread 0. A restart keeps it, unless the test replaces it.
    pub host_memory: HostMemory,
    file_queue: FileQueue,
    pub has_hung_disk: bool,
    /// A paused node runs no timers and receives nothing.
    pub is_paused: bool,
    /// Messages pass only between nodes on the same side.
    pub side: usize,
    /// Longer messages from this node are lost.
    pub max_message_bytes: usize,
    /// The node runs no timer and reads nothing until it has paid [`Network::message_cost_us`] for its messages so far.
    busy_until_us: u64,
    unread_messages: VecDeque<SentMessage>,
    /// The registry handles no command until it has paid [`Network::registry_byte_cost_ns`] for its datagrams so far.
    registry_busy_until_us: u64,
    unread_commands: Vec<(u16, RegistryCommand)>,
}

impl TestNode {
    /// Queues `commands`. Unless the registry is busy, it returns all queued ones, as its thread reads them.
    fn delay_registry_commands(
        &mut self,
        now_us: u64,
        commands: Vec<(u16, RegistryCommand)>,
        byte_cost_ns: u64,
    ) -> Vec<(u16, RegistryCommand)> {
        self.unread_commands.extend(commands);
        if self.registry_busy_until_us >= now_us {
            return Vec::new();
        }
        let count_bytes = |(_, command): &(u16, RegistryCommand)| match command {
            RegistryCommand::Datagram { datagram, .. } => datagram.len() as u64,
            _ => 0,
        };
        let cost_us = self.unread_commands.iter().map(count_bytes).sum::<u64>() * byte_cost_ns / 1000;
        self.registry_busy_until_us = self.registry_busy_until_us.max(now_us - STEP_US) + cost_us;
        std::mem::take(&mut self.unread_commands)
    }

    pub fn list_packs(&self) -> Vec<PathBuf> {
        let paths = self.disk.list_files().into_iter().map(|(path, _)| path);
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "pack")).collect()
    }
}

struct TestHost<'a> {
    file_queue: &'a mut FileQueue,
    local: Member,
    world: &'a mut World,
}

impl Host for TestHost<'_> {
    fn send_message(&mut self, peer_address: SocketAddr, _: BootId, message: &[u8]) {
        assert!(message.len() <= MAX_MESSAGE_BYTES);
        self.world.messages.push((self.local, peer_address, message.to_vec(), false));
    }

    fn send_handshake(&mut self, peer_address: SocketAddr, message: &[u8]) {
        assert!(message.len() <= MAX_MESSAGE_BYTES);
        self.world.messages.push((self.local, peer_address, message.to_vec(), true));
    }

    fn create_room(&mut self, room_id: RoomId, members: [Member; 3], creation: &Creation) {
        assert_eq!(members[0], self.local);
        assert_eq!(BTreeSet::from(members.map(|member| member.id.node_id.server_id)).len(), 3);
        let history = History::from_first_entry(&encode_entry(Entry::Created(creation.clone()))).unwrap();
        let previous = self.world.rooms.insert(
            room_id,
            ModelRoom {
                members,
                history,
                is_committed: false,
                restored_nodes: BTreeMap::new(),
                absent_members: members[1..].to_vec(),
            },
        );
        assert!(previous.is_none(), "room {room_id} was created twice");
        self.world.uncommitted_rooms.insert(room_id);
    }

    fn get_room(&self, room_id: RoomId) -> Option<LocalRoom<'_>> {
        let room = self.world.rooms.get(&room_id).filter(|room| room.is_committed_at(&self.local))?;
        let leader_id = self.get_stuck_replica(room_id).is_none().then_some(room.members[0].id);
        Some(LocalRoom {
            history: &room.history,
            replicas: room.members.to_vec(),
            leader: leader_id,
            is_current: leader_id.is_some() && room.members[0] == self.local,
        })
    }

    fn list_replicas(&self) -> Vec<RoomId> {
        self.world.rooms.keys().copied().filter(|room_id| self.has_replica(*room_id)).collect()
    }

    fn get_first_entry(&self, room_id: RoomId) -> Option<(Creation, Vec<Member>)> {
        let room = self.world.rooms.get(&room_id).filter(|room| room.is_held_by(&self.local))?;
        Some((room.history.get_creation().clone(), room.members.to_vec()))
    }

    fn has_replica(&self, room_id: RoomId) -> bool {
        self.world.rooms.get(&room_id).is_some_and(|room| room.is_held_by(&self.local))
    }

    fn lacks_leader_and_end(&self, room_id: RoomId) -> bool {
        self.get_room(room_id).is_some_and(|room| room.leader.is_none() && !room.history.has_ended())
    }

    fn has_uncommitted_discard(&self, room_id: RoomId) -> bool {
        let room = self.world.rooms.get(&room_id).filter(|room| room.is_held_by(&self.local));
        room.is_some_and(|room| room.members[0].id.node_id == self.local.id.node_id && !room.history.has_ended())
            && self.world.end_reasons.get(&room_id) == Some(&EndReason::Discarded)
    }

    fn list_uncommitted_rooms(&self) -> Vec<RoomId> {
        let is_uncommitted = |room: &ModelRoom| room.is_held_by(&self.local) && !room.is_committed_at(&self.local);
        self.world.rooms.iter().filter(|(_, room)| is_uncommitted(room)).map(|(room_id, _)| *room_id).collect()
    }

    fn end_room(&mut self, room_id: RoomId, reason: EndReason) {
        self.world.end_reasons.entry(room_id).or_insert(reason);
        self.world.uncommitted_rooms.insert(room_id);
    }

    fn control_room(&mut self, _: RoomId, _: &Control) -> Result<Option<u32>, ControlError> {
        unreachable!("the client's tests cover controls, on real rooms")
    }

    fn read_visible_entries(&mut self, _: RoomId, _: std::ops::Range<u32>, _: u32) -> Option<(u32, Vec<u8>)> {
        None
    }

    fn open_entry_stream(&self, room_id: RoomId) -> Option<ChunkStream> {
        Some(ChunkStream::from_bytes(build_entries(room_id)))
    }

    fn open_committed_stream(&self, room_id: RoomId) -> Option<ChunkStream> {
        self.open_entry_stream(room_id)
    }

    fn get_stuck_replica(&self, room_id: RoomId) -> Option<StuckReplica> {
        let verdict = *self.world.loss_verdicts.get(&(room_id, self.local.id.node_id))?;
        Some(StuckReplica { commit_length: 1, is_unreadable: false, verdict: Some(verdict) })
    }

    fn get_file_queue(&mut self) -> &mut FileQueue {
        self.file_queue
    }

    fn issue_token(&self, room_id: RoomId, grant: Grant, _: &RoomSettings, addresses: &[ServerAddress]) -> String {
        format!("{room_id} {grant:?} {addresses:?}")
    }
}

impl PlacementHost for TestHost<'_> {
    fn is_suspected(&self, member_id: MemberId) -> bool {
        self.world.suspected_members.contains(&member_id)
            || self.world.suspected_pairs.contains(&(self.local.id, member_id))
    }

    fn can_accept_rooms(&self) -> bool {
        !self.world.unusable_members.contains(&self.local.id)
    }
}

fn handle_message(cluster: &mut Cluster, now_us: u64, host: &mut dyn Host, message: SentMessage) {
    match message {
        (_, _, bytes, true) => _ = cluster.handle_handshake(now_us, &bytes),
        (sender, _, bytes, false) => cluster.handle_message(now_us, host, &sender, &bytes),
    }
}

pub fn encode_entry(entry: Entry) -> Vec<u8> {
    let mut payload = Vec::new();
    entry.encode(&mut payload);
    payload
}

pub struct Network {
    pub now_us: u64,
    pub nodes: Vec<TestNode>,
    pub world: World,
    pub config: ClusterConfig,
    pub loss_probability: f64,
    /// Added to the step that each message takes.
    pub delay_us: u64,
    /// The cost of the messages that all nodes together handle in a step: 1 each, and 1 for each 256 bytes. The rest wait.
    pub max_step_cost: usize,
    /// The time for which each message occupies its sender, and then its receiver.
    pub message_cost_us: u64,
    /// The time for which each byte of a datagram occupies the registry that receives it.
    pub registry_byte_cost_ns: u64,
    /// Each with its time of arrival.
    delayed_messages: VecDeque<(u64, SentMessage)>,
    /// The pairs of sender and receiver between which all messages are lost.
    pub blocked_links: BTreeSet<(usize, usize)>,
    /// This node's messages arrive after the others of their step.
    pub slowest_sender_index: Option<usize>,
    /// While it is set, no room commits an entry.
    pub is_commit_suspended: bool,
    /// By the two bytes that name the kind of a message. A handshake has none.
    pub sent_message_counts: BTreeMap<Option<[u8; 2]>, i64>,
    pub rng: StdRng,
    pub responses: BTreeMap<u64, ApiResponse>,
    next_request_id: u64,
}

impl Network {
    /// Returns a network without nodes. The first three that are added are the seeds.
    pub fn new(seed: u64) -> Self {
        let seed_addresses = (0..3).map(|index| SocketAddr::from(([127, 0, 0, 1], FIRST_PORT + index))).collect();
        Self {
            now_us: 0,
            nodes: Vec::new(),
            world: World::default(),
            config: ClusterConfig { seed_addresses, ..ClusterConfig::default() },
            loss_probability: 0.0,
            delay_us: 0,
            max_step_cost: usize::MAX,
            message_cost_us: 0,
            registry_byte_cost_ns: 0,
            delayed_messages: VecDeque::new(),
            blocked_links: BTreeSet::new(),
            slowest_sender_index: None,
            is_commit_suspended: false,
            sent_message_counts: BTreeMap::new(),
            rng: StdRng::seed_from_u64(seed),
            responses: BTreeMap::new(),
            next_request_id: 0,
        }
    }

    /// Adds single-thread servers in three zones, and runs until they have settled.
    pub fn with_servers(mut self, server_count: usize) -> Self {
        for _ in 0..server_count {
            self.add_server(self.nodes.len() % 3, 1);
        }
        self.run_for_ms(5000);
        self
    }

    pub fn add_server(&mut self, zone_index: usize, thread_count: u16) {
        let (first_index, server_id) = (self.nodes.len(), ServerId(self.nodes.len() as u32));
        for thread_index in 0..thread_count {
            let port = FIRST_PORT + self.nodes.len() as u16;
            let member = Member {
                id: MemberId { node_id: NodeId { server_id, thread_index }, boot_id: BootId(0) },
                zone: Zone::from(&format!("zone-{zone_index}")).unwrap(),
                peer_address: ([127, 0, 0, 1], port).into(),
                client_address: SocketAddr::from(([127, 0, 0, 2], port)).into(),
            };
            self.nodes.push(TestNode {
                member,
                cluster: None,
                disk: MemoryFileSystem::default(),
                registry: None,
                host_memory: HostMemory::default(),
                file_queue: FileQueue::default(),
                has_hung_disk: false,
                is_paused: false,
                side: 0,
                max_message_bytes: usize::MAX,
                busy_until_us: 0,
                unread_messages: VecDeque::new(),
                registry_busy_until_us: 0,
                unread_commands: Vec::new(),
            });
        }
        (first_index..self.nodes.len()).for_each(|index| self.start_node(index));
    }

    /// Starts or restarts a node. It keeps its files and loses its replicas.
    pub fn start_node(&mut self, index: usize) {
        let thread_indices = self.list_threads(index);
        let first_boot_id = self.nodes[thread_indices.start].member.id.boot_id;
        let derived_boot_id = first_boot_id.derive_thread_boot((index - thread_indices.start) as u16);
        let node = &mut self.nodes[index];
        node.is_paused = false;
        self.world.rooms.values_mut().for_each(|room| _ = room.restored_nodes.remove(&node.member.id.node_id));
        // Unlike on a real server, a thread may restart alone.
        let is_boot_used = node.member.id.boot_id == derived_boot_id || index == thread_indices.start;
        node.member.id.boot_id = if is_boot_used { BootId(self.rng.random()) } else { derived_boot_id };
        let cluster =
            node.cluster.insert(Cluster::new(self.config.clone(), node.member, self.rng.random(), self.now_us));
        node.file_queue = FileQueue::default();
        cluster.open_files(self.now_us, &node.disk, "/replays".as_ref()).unwrap();
        if index == thread_indices.start {
            let config = self.config.build_registry_config(&node.member, self.rng.random());
            let thread_count = (thread_indices.len() as u16).min(self.config.thread_count);
            let memory = &mut node.host_memory;
            node.registry =
                Some(InlineRegistry::start(self.now_us, config, thread_count, &node.disk, memory, Vec::new()).0);
        } else if let Some(registry) = &mut self.nodes[thread_indices.start].registry {
            registry.driver.handle_thread_restart((index - thread_indices.start) as u16);
        }
    }

    /// Returns the indices of the nodes on the server of node `index`.
    fn list_threads(&self, index: usize) -> std::ops::Range<usize> {
        let first_index = index - usize::from(self.nodes[index].member.id.node_id.thread_index);
        let later_nodes = self.nodes[first_index + 1..].iter();
        first_index..first_index + 1 + later_nodes.take_while(|node| node.member.id.node_id.thread_index > 0).count()
    }

    /// Runs the registry of each server whose thread 0 runs.
    fn run_registries(&mut self) {
        for index in 0..self.nodes.len() {
            if self.nodes[index].registry.is_none() || self.nodes[index].is_paused {
                continue;
            }
            let (thread_indices, mut commands) = (self.list_threads(index), Vec::new());
            for (thread_index, node) in (0..).zip(&mut self.nodes[thread_indices]) {
                let node_commands = node.cluster.iter_mut().flat_map(Cluster::take_registry_commands);
                commands.extend(node_commands.map(|command| (thread_index, command)));
            }
            if self.registry_byte_cost_ns > 0 {
                commands = self.nodes[index].delay_registry_commands(self.now_us, commands, self.registry_byte_cost_ns);
            }
            let TestNode { registry, host_memory, has_hung_disk, .. } = &mut self.nodes[index];
            let memory = (!*has_hung_disk).then_some(host_memory);
            for (thread_index, event) in registry.as_mut().unwrap().run_step(self.now_us, commands, memory) {
                let index = index + usize::from(thread_index);
                if self.nodes[index].cluster.is_some() {
                    self.call_node(index, |cluster, now_us, host| cluster.handle_registry_event(now_us, host, event));
                }
            }
        }
    }

    /// Restarts a node with its replicas.
    pub fn restore_node(&mut self, index: usize) {
        let member = self.nodes[index].member;
        let rooms = self.world.rooms.iter().filter(|(_, room)| room.is_held_by(&member));
        let room_ids = Vec::from_iter(rooms.map(|(room_id, _)| *room_id));
        self.start_node(index);
        for room_id in room_ids {
            self.world.rooms.get_mut(&room_id).unwrap().restored_nodes.insert(member.id.node_id, false);
        }
    }

    pub fn start_node_with_empty_disk(&mut self, index: usize) {
        self.nodes[index].disk = MemoryFileSystem::default();
        self.start_node(index);
    }

    fn is_reachable(&self, sender: usize, receiver: usize) -> bool {
        self.nodes
            .get(receiver)
            .is_some_and(|node| node.cluster.is_some() && !node.is_paused && node.side == self.nodes[sender].side)
            && !self.blocked_links.contains(&(sender, receiver))
    }

    fn is_connected(&self, left: usize, right: usize) -> bool {
        self.is_reachable(left, right) && self.is_reachable(right, left)
    }

    pub fn stop_node(&mut self, index: usize) {
        (self.nodes[index].cluster, self.nodes[index].registry) = (None, None);
    }

    pub fn call_node<T>(&mut self, index: usize, call: impl FnOnce(&mut Cluster, u64, &mut dyn Host) -> T) -> T {
        let node = &mut self.nodes[index];
        let host = &mut TestHost { local: node.member, world: &mut self.world, file_queue: &mut node.file_queue };
        call(node.cluster.as_mut().expect("the node is running"), self.now_us, host)
    }

    /// Begins or ends an overload of a node by its own traffic.
    pub fn set_overloaded(&mut self, index: usize, is_overloaded: bool) {
        self.call_node(index, |cluster, _, _| {
            cluster.get_node_report().cpu_load.datagrams_per_s = if is_overloaded { 200_000.0 } else { 0.0 };
            cluster.set_overloaded(is_overloaded);
        });
    }

    pub fn get_metrics(&self) -> Vec<ClusterMetrics> {
        self.nodes.iter().filter_map(|node| Some(node.cluster.as_ref()?.get_metrics())).collect()
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_step());
    }

    /// Runs until every running node lists exactly the running nodes as alive. Returns the time taken.
    #[track_caller]
    pub fn wait_until_converged(&mut self, timeout_ms: u64) -> u64 {
        for elapsed_ms in (0..=timeout_ms).step_by(100) {
            let running: Vec<_> = self.nodes.iter().filter_map(|node| Some((node, node.cluster.as_ref()?))).collect();
            let is_current = |cluster: &Cluster| {
                cluster.get_metrics().alive_node_count == running.len()
                    && running.iter().all(|(node, _)| cluster.get_member(node.member.id.node_id) == Some(node.member))
            };
            if running.iter().all(|(_, cluster)| is_current(cluster)) {
                return elapsed_ms;
            }
            self.run_for_ms(100);
        }
        panic!("the membership did not converge within {timeout_ms} ms");
    }

    fn run_step(&mut self) {
        self.now_us += STEP_US;
        if !self.is_commit_suspended {
            self.commit_entries();
        }
        if self.now_us.is_multiple_of(REPAIR_INTERVAL_US) {
            self.repair_rooms();
        }
        for (_, _, bytes, is_handshake) in &self.world.messages {
            let kind = [bytes[0], if bytes[0] < 2 { bytes[1] } else { 0 }];
            *self.sent_message_counts.entry((!is_handshake).then_some(kind)).or_default() += 1;
        }
        if let Some(index) = self.slowest_sender_index {
            self.world.messages.sort_by_key(|(sender, ..)| get_node_index(sender) == index);
        }
        let messages = self.world.messages.drain(..);
        let messages = messages
            .filter(|(sender, _, bytes, _)| bytes.len() <= self.nodes[get_node_index(sender)].max_message_bytes);
        self.delayed_messages.extend(messages.map(|message| (self.now_us + self.delay_us, message)));
        let mut step_cost = 0;
        while step_cost < self.max_step_cost
            && self.delayed_messages.front().is_some_and(|(arrival_us, _)| *arrival_us <= self.now_us)
        {
            let (_, message) = self.delayed_messages.pop_front().unwrap();
            let (sender, destination, bytes, _) = &message;
            step_cost += 1 + bytes.len() / 256;
            let index = usize::from(destination.port() - FIRST_PORT);
            if self.is_reachable(get_node_index(sender), index) && !self.rng.random_bool(self.loss_probability) {
                self.deliver_message(index, message);
            }
        }
        self.run_registries();
        for node in &mut self.nodes {
            let Some(cluster) = node.cluster.as_mut().filter(|_| !node.is_paused) else { continue };
            if node.busy_until_us > self.now_us {
                continue;
            }
            let (sent_count, read_count) = (self.world.messages.len(), node.unread_messages.len());
            let host = &mut TestHost { local: node.member, world: &mut self.world, file_queue: &mut node.file_queue };
            node.unread_messages.drain(..).for_each(|message| handle_message(cluster, self.now_us, host, message));
            cluster.advance(self.now_us, host);
            if self.now_us.is_multiple_of(SURVEY_INTERVAL_US) && cluster.is_survey_open(self.now_us) {
                cluster.answer_survey(cluster.survey_member_list());
            }
            let message_count = read_count + self.world.messages.len() - sent_count;
            node.busy_until_us =
                node.busy_until_us.max(self.now_us - STEP_US) + message_count as u64 * self.message_cost_us;
            while let Some((request_id, response)) = cluster.poll_api_response() {
                assert!(
                    self.responses.insert(request_id, response).is_none(),
                    "request {request_id} has two responses"
                );
            }
            while !node.has_hung_disk
                && let Some(job) = node.file_queue.poll_job(self.now_us)
            {
                job.run(&UnreservedSpace(Arc::new(node.disk.clone())));
            }
        }
    }

    fn deliver_message(&mut self, index: usize, message: SentMessage) {
        if self.message_cost_us == 0 {
            self.call_node(index, |cluster, now_us, host| handle_message(cluster, now_us, host, message));
        } else if self.nodes[index].unread_messages.len() < MAX_UNREAD_MESSAGE_COUNT {
            self.nodes[index].unread_messages.push_back(message);
        }
    }

    fn commit_entries(&mut self) {
        for room_id in std::mem::take(&mut self.world.uncommitted_rooms) {
            let members = self.world.rooms[&room_id].members;
            let is_running = members.map(|member| {
                self.nodes[get_node_index(&member)].member == member
                    && self.is_connected(get_node_index(&members[0]), get_node_index(&member))
            });
            let room = self.world.rooms.get_mut(&room_id).unwrap();
            if !(is_running[0] && (is_running[1] || is_running[2])) {
                self.world.uncommitted_rooms.insert(room_id);
                continue;
            }
            room.absent_members.retain(|absent| !members.iter().zip(is_running).any(|pair| pair == (absent, true)));
            if std::mem::replace(&mut room.is_committed, true) {
                let reason = self.world.end_reasons.get(&room_id).copied().unwrap_or(EndReason::Requested);
                let end = End { reason, last_agreed_frame: None, reporting_seats: Default::default() };
                room.history.apply(&encode_entry(Entry::Ended(end))).unwrap();
            }
            self.mark_room_changed(room_id);
        }
    }

    /// Brings each absent or restored replica of a committed room up to date if it reaches another holder.
    fn repair_rooms(&mut self) {
        let mut repairs = Vec::new();
        let needs_repair = |room: &ModelRoom| !room.absent_members.is_empty() || !room.restored_nodes.is_empty();
        for (room_id, room) in self.world.rooms.iter().filter(|(_, room)| room.is_committed && needs_repair(room)) {
            let indices = room.members.map(|member| get_node_index(&member));
            for index in indices {
                let member = self.nodes[index].member;
                let is_source = |other: &usize| {
                    *other != index && room.is_held_by(&self.nodes[*other].member) && self.is_connected(index, *other)
                };
                let is_behind = room.absent_members.contains(&member)
                    || room.restored_nodes.get(&member.id.node_id) == Some(&false);
                if is_behind && indices.iter().any(is_source) {
                    repairs.push((*room_id, member));
                }
            }
        }
        for (room_id, member) in repairs {
            let room = self.world.rooms.get_mut(&room_id).unwrap();
            room.absent_members.retain(|absent| *absent != member);
            room.restored_nodes.entry(member.id.node_id).and_modify(|is_current| *is_current = true);
            self.mark_room_changed(room_id);
        }
    }

    pub fn mark_room_changed(&mut self, room_id: RoomId) {
        for member in self.world.rooms[&room_id].members {
            self.nodes[get_node_index(&member)]
                .cluster
                .iter_mut()
                .for_each(|cluster| cluster.mark_room_changed(room_id));
        }
    }

    pub fn send_request(&mut self, index: usize, request: ApiRequest) -> u64 {
        self.next_request_id += 1;
        let request_id = self.next_request_id;
        self.call_node(index, |cluster, now_us, host| cluster.handle_api_request(now_us, host, request_id, request));
        request_id
    }

    #[track_caller]
    pub fn wait_for_response(&mut self, request_id: u64) -> ApiResponse {
        for _ in 0..4000 {
            if let Some(response) = self.responses.remove(&request_id) {
                return response;
            }
            self.run_step();
        }
        panic!("request {request_id} got no response within 4 s");
    }

    #[track_caller]
    pub fn call_api(&mut self, index: usize, request: ApiRequest) -> ApiResponse {
        let request_id = self.send_request(index, request);
        self.wait_for_response(request_id)
    }

    #[track_caller]
    pub fn create_room(&mut self, index: usize, idempotency_key: Option<&str>) -> Result<CreatedRoom, ApiError> {
        unwrap_creation(self.call_api(index, build_create_request(idempotency_key)))
    }

    /// Requests `room_count` rooms from node `index`, `rooms_per_s` a second, and returns how many were created.
    pub fn create_rooms(&mut self, index: usize, room_count: usize, rooms_per_s: usize) -> usize {
        let mut request_ids = Vec::new();
        for room_index in 0..room_count {
            request_ids.push(self.send_request(index, build_create_request(None)));
            self.run_for_ms(((room_index + 1) * 1000 / rooms_per_s - room_index * 1000 / rooms_per_s) as u64);
        }
        request_ids.into_iter().filter(|id| unwrap_creation(self.wait_for_response(*id)).is_ok()).count()
    }

    /// Returns how many live rooms each node leads.
    pub fn count_led_rooms(&self) -> Vec<usize> {
        let mut room_counts = vec![0; self.nodes.len()];
        for room in self.world.rooms.values().filter(|room| room.is_committed && !room.history.has_ended()) {
            room_counts[get_node_index(&room.members[0])] += 1;
        }
        room_counts
    }
}

#[track_caller]
pub fn unwrap_creation(response: ApiResponse) -> Result<CreatedRoom, ApiError> {
    match response {
        ApiResponse::Created(room) => Ok(room),
        ApiResponse::Error(error) => Err(error),
        other => panic!("unexpected response {other:?}"),
    }
}
