//! The services that all rooms of a node share, and their presentation to one room.

mod append_batches;
mod client_queue;

use framelog_file_queue::FileQueue;
use framelog_peer::{FailureDetector, Health, PeerMessage, PeerTransport};
use framelog_protocol::{
    BootId, BootstrapAddress, DatagramQueue, GatewayHeader, KeyRing, Member, MemberId, Receipt, RoomId,
};
use framelog_replica_manager::{NodeView, RepairMessage};
use framelog_replication::{Replica, ShortAppend};
use framelog_room::{RoomCounters, SnapshotMemory, TrafficClass, TrafficContent};
use framelog_room_store::{HistoryStore, WalBatches};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::append_batches::AppendBatches;
use self::client_queue::ClientQueue;
use crate::fair_budget::FairBudget;
use crate::outage_detector::OutageDetector;
use crate::room_table::{RoomTable, SlotIndex};
use crate::tick_phases::TickPhases;
use crate::token_bucket::TokenBucket;
use crate::{NodeConfig, NodeCounters};

// Background traffic is limited in proportion to the node's capacity, each kind to about a tenth of its CPU.
const REPLICA_CATCH_UP_BYTES_PER_ROOM_S: u64 = 50_000;
const BACKGROUND_DATAGRAMS_PER_ROOM_S: u64 = 50;
const MIN_BUDGET_ROOM_COUNT: u64 = 100;
/// A restart voids every connection at once. This covers a full node's: three replicas of four players per led room.
const NOTICE_BURST_US: u64 = 250_000;

pub(crate) struct Context {
    /// The time of the call in progress.
    pub now_us: u64,
    /// See [`framelog_replication::Host::has_heard_of_cluster`].
    pub has_rejoined_cluster: bool,
    pub key_ring: KeyRing,
    pub bootstrap_address: Option<BootstrapAddress>,
    /// A cryptographic generator: it draws handshake nonces.
    pub random: StdRng,
    pub transport: PeerTransport,
    pub batches: AppendBatches,
    pub detector: FailureDetector,
    pub health: Health,
    pub wal: WalBatches,
    pub file_queue: FileQueue,
    /// The indices of flushed entries that rooms have asked for in this turn.
    pub entry_requests: Vec<(RoomId, u32)>,
    pub tick_phases: TickPhases,
    pub client_datagrams: DatagramQueue,
    pub client_queue: ClientQueue,
    /// See [`framelog_room::Host::get_gateway_header`].
    pub gateway_header: Option<GatewayHeader>,
    pub counters: NodeCounters,
    pub room_counters: RoomCounters,
    replica_catch_up_budget: TokenBucket,
    /// Separate, so that a long prefix cannot starve the catch-up that lets a replacement vote.
    prefix_budget: TokenBucket,
    client_catch_up_budget: FairBudget<(RoomId, TrafficContent)>,
    snapshot_memory: SnapshotMemory,
    spectator_budget: FairBudget<(RoomId, TrafficContent)>,
    notice_budget: TokenBucket,
    outage_detector: OutageDetector,
}

impl Context {
    pub fn new(config: &NodeConfig, now_us: u64) -> Self {
        let mut random = StdRng::from_seed(config.random_seed);
        let room_count = u64::from(config.cluster.room_capacity).max(MIN_BUDGET_ROOM_COUNT);
        let transport = PeerTransport::new(
            config.local,
            config.key_ring.clone(),
            random.random(),
            config.cluster.has_colocated_players,
        );
        Self {
            now_us,
            has_rejoined_cluster: false,
            key_ring: config.key_ring.clone(),
            bootstrap_address: config.cluster.bootstrap_address.clone(),
            transport,
            random,
            batches: AppendBatches::default(),
            detector: FailureDetector::default(),
            health: Health::default(),
            wal: WalBatches::default(),
            file_queue: FileQueue::default(),
            entry_requests: Vec::new(),
            tick_phases: TickPhases::default(),
            client_datagrams: DatagramQueue::default(),
            client_queue: ClientQueue::default(),
            gateway_header: None,
            counters: NodeCounters::default(),
            room_counters: RoomCounters::default(),
            replica_catch_up_budget: TokenBucket::new(room_count * REPLICA_CATCH_UP_BYTES_PER_ROOM_S),
            prefix_budget: TokenBucket::new(room_count * REPLICA_CATCH_UP_BYTES_PER_ROOM_S),
            snapshot_memory: SnapshotMemory::default(),
            client_catch_up_budget: FairBudget::new(room_count * BACKGROUND_DATAGRAMS_PER_ROOM_S),
            notice_budget: TokenBucket::with_burst(room_count * BACKGROUND_DATAGRAMS_PER_ROOM_S, NOTICE_BURST_US),
            outage_detector: OutageDetector::default(),
            spectator_budget: FairBudget::new(room_count * BACKGROUND_DATAGRAMS_PER_ROOM_S),
        }
    }

    /// Returns whether `byte_count` of a room's prefix may be sent to a peer now.
    pub fn take_prefix_budget(&mut self, byte_count: usize) -> bool {
        self.prefix_budget.take(self.now_us, byte_count as u64)
    }

    /// Returns whether one more unauthenticated datagram may be answered now.
    pub fn take_notice_budget(&mut self) -> bool {
        self.notice_budget.take(self.now_us, 1)
    }

    #[inline]
    pub fn get_local(&self) -> &Member {
        self.transport.get_local()
    }

    pub fn send_message(&mut self, recipient: &Member, message: PeerMessage) {
        self.transport.send(self.now_us, recipient.peer_address, Some(recipient.id), message);
    }

    pub fn send_repair_message(&mut self, recipient: &Member, message: RepairMessage) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        self.send_message(recipient, PeerMessage::Repair(&bytes));
    }

    pub fn monitor_contacts(&mut self, replica: &Replica) {
        let local_id = self.get_local().id;
        for member in replica.get_contacts().filter(|member| member.id != local_id) {
            self.detector.monitor(self.now_us, member);
        }
    }

    pub fn create_view<'a>(&'a self, rooms: &'a RoomTable, history: &'a HistoryStore) -> NodeView<'a> {
        let Self { now_us, transport, detector, health, wal, .. } = self;
        NodeView { now_us: *now_us, rooms, transport, detector, health, wal, history }
    }

    #[inline]
    pub fn get_host(&mut self, room_id: RoomId) -> RoomHost<'_> {
        RoomHost { context: self, room_id, slot_index: None }
    }
}

pub(crate) struct RoomHost<'a> {
    pub context: &'a mut Context,
    room_id: RoomId,
    /// Without it, the room sends only full appends.
    pub slot_index: Option<SlotIndex>,
}

impl framelog_replication::Host for RoomHost<'_> {
    fn send(&mut self, to: &Member, bytes: &[u8]) {
        self.context.send_in_order(to, PeerMessage::Log(self.room_id, bytes));
    }

    #[inline]
    fn send_short_append(&mut self, to: &Member, append: &ShortAppend) -> bool {
        let Some(slot_index) = self.slot_index else { return false };
        self.context.send_short_append(to, slot_index, append);
        true
    }

    #[inline]
    fn write_record(&mut self, record: &[u8]) -> u64 {
        self.context.wal.write_record(self.room_id, record)
    }

    #[inline]
    fn get_synced_sequence(&self) -> u64 {
        self.context.wal.get_synced_sequence()
    }

    fn get_disk_boots(&self) -> &[BootId] {
        self.context.wal.get_boot_ids()
    }

    fn get_verified_boot_count(&self) -> usize {
        self.context.wal.get_proof().verified_boot_count
    }

    fn is_disk_outdated(&self) -> bool {
        self.context.wal.get_proof().is_outdated
    }

    fn has_heard_of_cluster(&self) -> bool {
        self.context.has_rejoined_cluster
    }

    fn get_logical_time(&self, member: &Member) -> u64 {
        self.context.transport.get_heartbeat_sequence(member)
    }

    fn get_deletion_watermark(&self) -> Option<framelog_replication::DeletionWatermark> {
        self.context.wal.get_deletion_watermark()
    }

    fn is_suspected(&self, member_id: MemberId) -> bool {
        self.context.detector.is_suspected(member_id)
    }

    fn is_link_lossy(&self, member_id: MemberId) -> bool {
        let peer =
            self.context.detector.get_peer(member_id).filter(|peer| !peer.has_recent_outage(self.context.now_us));
        self.is_link_unreliable(member_id)
            || peer.is_some_and(|peer| self.context.transport.is_lossy(peer.member.peer_address))
    }

    fn is_link_unreliable(&self, member_id: MemberId) -> bool {
        self.context.detector.is_link_unreliable(self.context.now_us, member_id)
    }

    fn get_round_trip_us(&self, member_id: MemberId) -> u64 {
        self.context.detector.get_peer(member_id).map_or(0, |peer| peer.round_trip_us)
    }

    fn has_link_queue(&self, member_id: MemberId) -> bool {
        self.context.detector.get_peer(member_id).is_some_and(|peer| peer.has_link_queue())
    }

    fn get_sync_duration_us(&self) -> u64 {
        self.context.health.get_sync_duration_us()
    }

    fn take_catch_up_budget(&mut self, to: &Member, byte_count: usize) -> bool {
        let Context { now_us, transport, replica_catch_up_budget, .. } = &mut *self.context;
        transport.take_catch_up_credit(to.peer_address, byte_count, || {
            replica_catch_up_budget.take(*now_us, byte_count as u64)
        })
    }

    fn request_entries(&mut self, index: u32) {
        self.context.entry_requests.push((self.room_id, index));
    }

    fn handle_append_timeout(&mut self, peer: &Member) {
        self.context.transport.request_path_probe(self.context.now_us, peer.peer_address);
    }

    fn get_random(&mut self) -> u64 {
        self.context.random.random()
    }

    #[inline]
    fn get_local(&self) -> &Member {
        self.context.get_local()
    }
}

impl framelog_room::Host for RoomHost<'_> {
    fn send_room_message(&mut self, to: &Member, bytes: &[u8]) {
        self.context.send_in_order(to, PeerMessage::Room(self.room_id, bytes));
    }

    #[inline]
    fn get_client_datagrams(&mut self) -> &mut DatagramQueue {
        &mut self.context.client_datagrams
    }

    #[inline]
    fn get_client_queue_delay_us(&self) -> u64 {
        self.context.client_queue.get_delay_us(self.context.now_us)
    }

    fn get_gateway_header(&self) -> Option<GatewayHeader> {
        self.context.gateway_header
    }

    fn take_datagram_budget(&mut self, class: TrafficClass, content: TrafficContent, datagram_count: u32) -> bool {
        let budget = match class {
            TrafficClass::CatchUp => &mut self.context.client_catch_up_budget,
            TrafficClass::Spectator => &mut self.context.spectator_budget,
        };
        budget.take_tokens(self.context.now_us, (self.room_id, content), datagram_count.into())
    }

    #[inline]
    fn sign_receipt(&self, length: u32, hash: u64, epoch: u64) -> u32 {
        self.context.key_ring.sign_receipt(self.room_id, length, hash, epoch)
    }

    fn verify_receipt(&self, receipt: Receipt) -> bool {
        self.context.key_ring.verify_receipt(self.room_id, receipt)
    }

    fn get_snapshot_memory(&mut self) -> &mut SnapshotMemory {
        &mut self.context.snapshot_memory
    }

    fn estimate_failover_us(&self) -> u64 {
        self.context.detector.estimate_failover_us()
    }

    fn get_peer_clock_us(&self, peer_id: MemberId) -> Option<u32> {
        self.context.detector.get_remote_clock_us(self.context.get_local().id, peer_id)
    }

    fn get_clock_jump_us(&self) -> Option<u64> {
        self.context.detector.get_clock_jump_us()
    }

    fn record_player_silence(&mut self) {
        self.context.outage_detector.record_silence(self.context.now_us);
    }

    fn has_player_outage(&self) -> bool {
        self.context.outage_detector.has_outage(self.context.now_us)
    }

    fn choose_tick_phase(&mut self, members: &[Member]) -> u32 {
        self.context.tick_phases.choose_phase(self.context.now_us, members)
    }

    #[inline]
    fn get_counters(&mut self) -> &mut RoomCounters {
        &mut self.context.room_counters
    }
}
