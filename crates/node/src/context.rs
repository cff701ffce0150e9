//! The services that all rooms of a node share, and their presentation to one room.

mod append_batches;
mod client_queue;

use framelog_file_queue::FileQueue;
use framelog_peer::{FailureDetector, Health, Peer, PeerMessage, PeerTransport};
use framelog_protocol::{
    BootId, BootstrapAddress, DatagramQueue, GatewayHeader, GatewayPorts, KeyRing, Member, MemberId, NodeId, Receipt,
    RoomId,
};
use framelog_replica_manager::{NodeView, RepairMessage};
use framelog_replication::{MACHINE_PAUSE_TIMEOUT_US, Replica, ShortAppend};
use framelog_room::{RoomCounters, SnapshotMemory, TrafficClass, TrafficContent};
use framelog_room_store::{HistoryStore, ShortIdProof, WalBatches};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::append_batches::AppendBatches;
use self::client_queue::ClientQueue;
use crate::degradation::{Degradation, LinkCongestion, WindowLoad};
use crate::fair_budget::FairBudget;
use crate::outage_detector::OutageDetector;
use crate::room_table::{RoomTable, SlotIndex};
use crate::tick_phases::TickPhases;
use crate::token_bucket::TokenBucket;
use crate::{NodeConfig, NodeCounters};

// Background traffic is limited in proportion to the node's capacity, each kind to about a tenth of its CPU.
const REPLICA_CATCH_UP_BYTES_PER_ROOM_S: u64 = 50_000;
const BACKGROUND_DATAGRAMS_PER_ROOM_S: u64 = 50;
/// Under 3% of the datagrams of a led room.
const PINGS_PER_ROOM_S: u64 = 10;
const MIN_BUDGET_ROOM_COUNT: u64 = 100;
/// A restart voids every connection at once. This covers a full node's: three replicas of four players per led room.
const NOTICE_BURST_US: u64 = 250_000;
/// A peer that is suspected for this long has failed, and is not just paused.
const LASTING_SUSPICION_US: u64 = 500_000;

pub(crate) struct Context {
    /// The time of the call in progress.
    pub now_us: u64,
    /// See [`framelog_replication::Host::has_discovered_cluster`].
    pub has_rejoined_cluster: bool,
    /// See [`framelog_replication::Host::is_forgotten`].
    pub departed_nodes: framelog_cluster::DepartedNodes,
    /// The wall clock at a `now_us` of 0.
    pub clock_origin_unix_ms: i64,
    pub key_ring: KeyRing,
    pub bootstrap_address: Option<BootstrapAddress>,
    pub gateway_ports: Option<GatewayPorts>,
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
    /// The datagrams that this turn will send, if so many are queued.
    pub delivery_quota: usize,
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
    /// Apart from the notices, which reconnects need after a restart.
    ping_budget: TokenBucket,
    handshake_budget: FairBudget<RoomId>,
    pub degradation: Degradation,
    has_lasting_suspicion: bool,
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
            departed_nodes: Default::default(),
            clock_origin_unix_ms: config.cluster.clock_origin_unix_ms,
            key_ring: config.key_ring.clone(),
            bootstrap_address: config.cluster.bootstrap_address.clone(),
            gateway_ports: config.cluster.gateway_ports,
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
            delivery_quota: 0,
            client_queue: ClientQueue::default(),
            gateway_header: None,
            counters: NodeCounters::default(),
            room_counters: RoomCounters::default(),
            replica_catch_up_budget: TokenBucket::new(room_count * REPLICA_CATCH_UP_BYTES_PER_ROOM_S),
            prefix_budget: TokenBucket::new(room_count * REPLICA_CATCH_UP_BYTES_PER_ROOM_S),
            snapshot_memory: SnapshotMemory::default(),
            client_catch_up_budget: FairBudget::new(room_count * BACKGROUND_DATAGRAMS_PER_ROOM_S),
            notice_budget: TokenBucket::with_burst(room_count * BACKGROUND_DATAGRAMS_PER_ROOM_S, NOTICE_BURST_US),
            ping_budget: TokenBucket::with_burst(room_count * PINGS_PER_ROOM_S, NOTICE_BURST_US),
            handshake_budget: FairBudget::new(room_count * BACKGROUND_DATAGRAMS_PER_ROOM_S),
            degradation: Degradation::default(),
            has_lasting_suspicion: false,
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
        self.notice_budget.take(self.now_us, self.degradation.get_token_cost())
    }

    pub fn take_ping_budget(&mut self) -> bool {
        self.ping_budget.take(self.now_us, self.degradation.get_token_cost())
    }

    /// Returns whether one more hello for `room_id` may be welcomed now. Unless the node is overloaded all are, because a
    /// restart needs thousands of handshakes at once.
    pub fn take_handshake_budget(&mut self, room_id: RoomId) -> bool {
        !self.degradation.is_severe()
            || self.handshake_budget.take_tokens(self.now_us, room_id, self.degradation.get_token_cost())
    }

    /// Takes in the `load` of the event loop's latest window.
    pub fn record_window(&mut self, load: WindowLoad) {
        let peers = self.detector.get_peers().filter(|peer| peer.is_monitored(self.now_us));
        let local_server_id = self.get_local().id.node_id.server_id;
        let is_live_and_remote = |peer: &&Peer| {
            peer.has_echoed && peer.suspected_since_us.is_none() && peer.member.id.node_id.server_id != local_server_id
        };
        let get_congestion = |peer: &Peer| match self.transport.is_lossy(peer.member.peer_address) {
            true => LinkCongestion::Loss,
            false if peer.has_link_queue() => LinkCongestion::Queue,
            false => LinkCongestion::None,
        };
        let congestion = peers.clone().filter(is_live_and_remote).map(get_congestion).min().unwrap_or_default();
        let first_suspicion_us = peers.filter_map(|peer| peer.suspected_since_us).min();
        self.has_lasting_suspicion =
            first_suspicion_us.is_some_and(|since_us| self.now_us >= since_us + LASTING_SUSPICION_US);
        self.degradation.record_window(load, self.client_queue.get_delay_us(self.now_us), congestion);
        if self.health.is_pausing_with_local_players(self.now_us) {
            self.degradation.apply_pause_level();
        }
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
        RoomHost { context: self, room_id, slot_index: None, short_id_proof: None }
    }
}

pub(crate) struct RoomHost<'a> {
    pub context: &'a mut Context,
    room_id: RoomId,
    /// Without it, the room sends only full appends.
    pub slot_index: Option<SlotIndex>,
    short_id_proof: Option<&'a mut ShortIdProof>,
}

impl<'a> RoomHost<'a> {
    #[inline]
    pub fn with_short_id_proof(self, proof: &'a mut ShortIdProof) -> Self {
        Self { short_id_proof: Some(proof), ..self }
    }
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
        let mut empty_proof = ShortIdProof::default();
        let proof = self.short_id_proof.as_deref_mut().unwrap_or(&mut empty_proof);
        self.context.wal.write_record_with_proof(self.room_id, proof, record)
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

    fn is_disk_diverged(&self) -> bool {
        self.context.wal.get_proof().is_diverged
    }

    fn has_discovered_cluster(&self) -> bool {
        self.context.has_rejoined_cluster
    }

    fn is_forgotten(&self, node_id: NodeId) -> bool {
        self.context.departed_nodes.contains_node(node_id)
    }

    fn has_left(&self, node_id: NodeId) -> bool {
        self.context.departed_nodes.has_node_left(node_id)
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

    fn is_suspicion_mutual(&self) -> bool {
        // A heartbeat counts only if it echoes a recent one of its receiver.
        true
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

    fn has_colocated_players(&self, member_id: MemberId) -> bool {
        match member_id == self.context.get_local().id {
            true => self.context.transport.has_colocated_players(),
            false => self.context.detector.get_peer(member_id).is_some_and(|peer| peer.has_colocated_players),
        }
    }

    fn has_machine_failed(&self, member_id: MemberId) -> bool {
        let since_us = self.context.detector.get_peer(member_id).and_then(|peer| peer.suspected_since_us);
        since_us.is_some_and(|since_us| self.context.now_us >= since_us + MACHINE_PAUSE_TIMEOUT_US)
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
        let token_count = u64::from(datagram_count) * self.context.degradation.get_token_cost();
        let budget = match class {
            TrafficClass::CatchUp => &mut self.context.client_catch_up_budget,
            TrafficClass::Spectator => &mut self.context.spectator_budget,
        };
        budget.take_tokens(self.context.now_us, (self.room_id, content), token_count)
    }

    #[inline]
    fn get_group_duration_us(&self) -> u64 {
        self.context.degradation.get_group_duration_us(self.room_id)
    }

    #[inline]
    fn has_lasting_suspicion(&self) -> bool {
        self.context.has_lasting_suspicion
    }

    fn is_link_full(&self) -> bool {
        self.context.degradation.is_link_full()
    }

    fn refuses_spectators(&self) -> bool {
        self.context.degradation.refuses_spectators()
    }

    #[inline]
    fn sign_receipt(&self, length: u32, hash: u64, epoch: u64) -> u32 {
        self.context.key_ring.sign_receipt(self.room_id, length, hash, epoch)
    }

    fn verify_receipt(&self, receipt: Receipt) -> bool {
        self.context.key_ring.verify_receipt(self.room_id, receipt)
    }

    fn get_unix_time_ms(&self) -> u64 {
        (self.context.now_us / 1000).saturating_add_signed(self.context.clock_origin_unix_ms)
    }

    fn get_snapshot_memory(&mut self) -> &mut SnapshotMemory {
        &mut self.context.snapshot_memory
    }

    fn estimate_failover_us(&self) -> u64 {
        self.context.detector.estimate_failover_us()
    }

    fn is_draining(&self, member_id: MemberId) -> bool {
        self.context.detector.get_peer(member_id).is_some_and(|peer| peer.condition.is_draining)
    }

    fn is_pausing_often(&self, peer_id: MemberId) -> bool {
        self.context.detector.get_peer(peer_id).is_some_and(|peer| peer.is_pausing_often(self.context.now_us))
    }

    fn get_last_contact_time_us(&self, peer_id: MemberId) -> u64 {
        self.context.detector.get_peer(peer_id).map_or(0, |peer| peer.last_contact_time_us)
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
