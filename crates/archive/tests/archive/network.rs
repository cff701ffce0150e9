//! Archives on in-memory disks, in steps of one millisecond of virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};

use framelog_archive::{Archive, ArchiveFiles, ArchiveMetrics, Host, Membership, Message, ReadError};
use framelog_file_queue::{ChunkStream, FileQueue};
use framelog_fs::MemoryFileSystem;
use framelog_protocol::{BootId, Member, MemberId, NodeId, Replay, RoomId, ServerId, Zone};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

pub const DIRECTORY: &str = "/replays";
pub const RETENTION_MS: u64 = 100_000;
const STEP_US: u64 = 1000;

fn build_entries(room_id: RoomId, byte_count: usize) -> Vec<u8> {
    let mut entries = vec![0; byte_count];
    SmallRng::seed_from_u64(room_id.0).fill_bytes(&mut entries);
    entries
}

pub fn build_result(room_id: RoomId) -> Vec<u8> {
    room_id.to_string().into_bytes()
}

/// The members that every node believes to be neither down nor draining.
#[derive(Default)]
pub struct View(pub Vec<Member>);

impl Membership for View {
    fn find_member(&self, node_id: NodeId) -> Option<&Member> {
        self.0.iter().find(|member| member.id.node_id == node_id)
    }

    fn iter_members(&self) -> Box<dyn Iterator<Item = &Member> + '_> {
        Box::new(self.0.iter())
    }
}

#[derive(Default)]
pub struct TestHost {
    messages: Vec<(usize, Message)>,
    file_queue: FileQueue,
    /// The size of the entries of each local replica.
    pub entry_bytes: BTreeMap<RoomId, usize>,
    /// The replicas that outlive the retention.
    pub replica_room_ids: Vec<RoomId>,
    pub is_low_on_disk_space: bool,
    pub is_busy: bool,
}

impl Host for TestHost {
    fn send_message(&mut self, receiver: &Member, message: Message) {
        self.messages.push((receiver.id.node_id.server_id.0 as usize, message));
    }

    fn get_file_queue(&mut self) -> &mut FileQueue {
        &mut self.file_queue
    }

    fn open_entry_stream(&self, room_id: RoomId) -> Option<(RoomId, ChunkStream)> {
        Some((room_id, ChunkStream::from_bytes(build_entries(room_id, *self.entry_bytes.get(&room_id)?))))
    }

    fn has_replica(&self, room_id: RoomId) -> bool {
        self.replica_room_ids.contains(&room_id)
    }

    fn has_spare_capacity(&self) -> bool {
        !self.is_low_on_disk_space
    }

    fn is_busy(&self) -> bool {
        self.is_busy
    }
}

pub struct TestNode {
    pub member: Member,
    pub archive: Option<Archive>,
    pub host: TestHost,
    pub disk: MemoryFileSystem,
    pub has_hung_disk: bool,
    /// It applies from the next start.
    pub retention_ms: u64,
}

pub struct Network {
    pub now_us: u64,
    pub nodes: Vec<TestNode>,
    pub view: View,
    pub loss_probability: f64,
    pub delay_us: u64,
    pub random: SmallRng,
    pub largest_job_bytes: usize,
    entry_bytes: BTreeMap<RoomId, usize>,
    /// The arrival time, the sender and the receiver's index of each message.
    messages: VecDeque<(u64, Member, usize, Message)>,
}

impl Network {
    /// Starts `node_count` servers of one thread, in three zones.
    pub fn new(node_count: usize, seed: u64) -> Self {
        let build_node = |index: usize| {
            let node_id = NodeId { server_id: ServerId(index as u32), thread_index: 0 };
            let (zone, address) = (Zone::from(&format!("zone-{}", index % 3)).unwrap(), ([127, 0, 0, 1], 1).into());
            let id = MemberId { node_id, boot_id: BootId::UNKNOWN };
            let member = Member { id, zone, peer_address: address, client_address: address.into() };
            TestNode {
                member,
                archive: None,
                host: TestHost::default(),
                disk: MemoryFileSystem::default(),
                has_hung_disk: false,
                retention_ms: RETENTION_MS,
            }
        };
        let mut network = Self {
            now_us: 0,
            nodes: (0..node_count).map(build_node).collect(),
            view: View::default(),
            loss_probability: 0.0,
            delay_us: 0,
            random: SmallRng::seed_from_u64(seed),
            largest_job_bytes: 0,
            entry_bytes: BTreeMap::new(),
            messages: VecDeque::new(),
        };
        (0..node_count).for_each(|index| network.start_node(index));
        network
    }

    /// Starts or restarts a node. It keeps its files and loses its replicas.
    pub fn start_node(&mut self, index: usize) {
        self.stop_node(index);
        let node = &mut self.nodes[index];
        node.member.id.boot_id = BootId(self.random.random());
        let files = ArchiveFiles::open(&node.disk, Path::new(DIRECTORY)).unwrap();
        node.archive = Some(Archive::new(self.now_us, node.member, node.retention_ms * 1000, files));
        self.view.0.push(node.member);
    }

    pub fn start_node_with_empty_disk(&mut self, index: usize) {
        self.nodes[index].disk = MemoryFileSystem::default();
        self.start_node(index);
    }

    pub fn stop_node(&mut self, index: usize) {
        (self.nodes[index].archive, self.nodes[index].host) = (None, TestHost::default());
        self.remove_from_view(index);
    }

    pub fn remove_from_view(&mut self, index: usize) {
        self.view.0.retain(|member| member.id.node_id != self.nodes[index].member.id.node_id);
    }

    pub fn get_archive(&self, index: usize) -> &Archive {
        self.nodes[index].archive.as_ref().expect("the node is running")
    }

    /// Returns whether the peers of node `index` let a deploy count it as restored.
    pub fn is_restored(&self, index: usize) -> bool {
        let peers = self.nodes.iter().enumerate().filter(|(peer_index, _)| *peer_index != index);
        let mut archives = peers.filter_map(|(_, node)| node.archive.as_ref());
        archives.all(|archive| archive.count_records_awaiting(self.nodes[index].member.id, &self.view) == 0)
    }

    pub fn expire_rooms(&mut self, index: usize, room_ids: &[RoomId]) {
        room_ids.iter().for_each(|room_id| self.nodes[index].archive.as_mut().unwrap().expire_room(*room_id));
    }

    pub fn begin_drain(&mut self, index: usize) {
        self.nodes[index].archive.as_mut().unwrap().begin_drain();
    }

    pub fn is_handed_over(&self, index: usize) -> bool {
        self.get_archive(index).count_records_to_hand_over(&self.view) == 0
    }

    /// Drains the nodes `indices` together, and stops them.
    #[track_caller]
    pub fn drain_nodes(&mut self, indices: &[usize]) {
        for &index in indices {
            self.begin_drain(index);
            self.remove_from_view(index);
        }
        self.wait_until(5000, |network| indices.iter().all(|index| network.is_handed_over(*index)));
        indices.iter().for_each(|index| self.stop_node(*index));
    }

    pub fn get_metrics(&self, index: usize) -> ArchiveMetrics {
        self.get_archive(index).get_metrics(&self.view)
    }

    pub fn list_files(&self, index: usize, extension: &str) -> Vec<PathBuf> {
        let paths = self.nodes[index].disk.list_files().into_iter().map(|(path, _)| path);
        paths.filter(|path| path.extension().unwrap() == extension).collect()
    }

    /// Ends rooms whose entries have `byte_count` bytes, each with one random replica in every zone.
    pub fn end_rooms(&mut self, room_count: usize, byte_count: usize) -> Vec<RoomId> {
        let end_room = |_| {
            let room_id = RoomId(self.random.random());
            let indices = [0, 1, 2].map(|zone| zone + 3 * self.random.random_range(0..self.nodes.len() / 3));
            self.end_room(room_id, indices, byte_count);
            room_id
        };
        (0..room_count).map(end_room).collect()
    }

    /// Ends a room whose replicas are on the nodes `indices`.
    pub fn end_room(&mut self, room_id: RoomId, indices: [usize; 3], byte_count: usize) {
        let replica_ids = indices.map(|index| self.nodes[index].member.id);
        self.entry_bytes.insert(room_id, byte_count);
        for index in indices {
            let node = &mut self.nodes[index];
            node.host.entry_bytes.insert(room_id, byte_count);
            node.archive.as_mut().unwrap().insert_room(self.now_us, room_id, build_result(room_id), &replica_ids);
        }
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_step());
    }

    /// Returns the time taken, in milliseconds.
    #[track_caller]
    pub fn wait_until(&mut self, timeout_ms: u64, is_done: impl Fn(&Self) -> bool) -> u64 {
        for elapsed_ms in (0..=timeout_ms).step_by(10) {
            if is_done(self) {
                return elapsed_ms;
            }
            self.run_for_ms(10);
        }
        panic!("the condition is false after {timeout_ms} ms");
    }

    fn run_step(&mut self) {
        self.now_us += STEP_US;
        while self.messages.front().is_some_and(|(arrival_us, ..)| *arrival_us <= self.now_us) {
            let (_, sender, index, message) = self.messages.pop_front().unwrap();
            let TestNode { archive, host, .. } = &mut self.nodes[index];
            if let Some(archive) = archive.as_mut().filter(|_| !self.random.random_bool(self.loss_probability)) {
                archive.handle_message(self.now_us, host, &self.view, &sender, message);
            }
        }
        for node in &mut self.nodes {
            let Some(archive) = &mut node.archive else { continue };
            while !node.has_hung_disk
                && let Some(job) = node.host.file_queue.poll_job(self.now_us)
            {
                self.largest_job_bytes = self.largest_job_bytes.max(job.get_cost().byte_count);
                job.run(&node.disk);
            }
            if archive.needs_advance(self.now_us) {
                archive.advance(self.now_us, &mut node.host, &self.view);
            }
            let (arrival_us, sender) = (self.now_us + self.delay_us, node.member);
            self.messages
                .extend(node.host.messages.drain(..).map(|(index, message)| (arrival_us, sender, index, message)));
        }
    }

    /// Returns the number of running nodes that have the room's record on their disks, and know of no damage to it.
    pub fn count_copies(&self, room_id: RoomId) -> usize {
        let archives = self.nodes.iter().filter_map(|node| node.archive.as_ref());
        archives.filter(|archive| archive.get_replay_size(&TestHost::default(), room_id).is_some()).count()
    }

    pub fn has_copies(&self, room_ids: &[RoomId], copy_count: usize) -> bool {
        room_ids.iter().all(|room_id| self.count_copies(*room_id) >= copy_count)
    }

    pub fn read_replay(&mut self, index: usize, room_id: RoomId) -> Result<Vec<u8>, ReadError> {
        let mut replay = Vec::new();
        loop {
            let TestNode { archive, host, .. } = &mut self.nodes[index];
            match archive.as_mut().unwrap().read_replay(self.now_us, host, room_id, replay.len() as u64) {
                Ok([]) => return Ok(replay),
                Ok(bytes) => replay.extend_from_slice(bytes),
                Err(ReadError::Pending) => self.run_step(),
                Err(error) => return Err(error),
            }
        }
    }

    /// Asserts that node `index` serves the result and the replay of each room.
    #[track_caller]
    pub fn assert_served(&mut self, index: usize, room_ids: &[RoomId]) {
        for &room_id in room_ids {
            let expected = Replay::encode(room_id, &build_entries(room_id, self.entry_bytes[&room_id]));
            assert_eq!(self.read_replay(index, room_id).map(|replay| replay == expected), Ok(true), "room {room_id}");
            assert_eq!(self.get_archive(index).get_result(room_id), Some(&build_result(room_id)[..]));
        }
    }
}
