//! A host, a replica and logs for the components' unit tests.

use std::net::SocketAddr;

use framelog_protocol::{
    BootId, Creation, DatagramQueue, Entry, Feature, FrameDelta, GatewayHeader, Member, MemberId, NodeId, Receipt,
    RoomSettings, SeatSet, ServerId, SessionId, SlotKind, SlotKinds, Zone,
};
use framelog_replication::{Envelope, Replica, RoomState};

use crate::committed::{CommittedLog, LogChanges};
use crate::message::Sender;
use crate::{RoomCounters, TrafficClass, TrafficContent};

pub const SECOND_US: u64 = 1_000_000;
pub const TICK_US: u64 = 20_000;
pub const SETTINGS: RoomSettings =
    RoomSettings::new(4, 50, 1).with_join_timeout_ms(5000).with_frame_limit(10_000).with_max_wait_ms(100);

pub fn create_member(index: u8) -> Member {
    let node_id = NodeId { server_id: ServerId(index.into()), thread_index: 0 };
    Member {
        id: MemberId { node_id, boot_id: BootId(1) },
        zone: Zone::default(),
        peer_address: SocketAddr::from(([192, 0, 2, index], 7100)),
        client_address: SocketAddr::from(([192, 0, 2, index], 7000)).into(),
    }
}

/// Records what a room sends. Its budgets never run out.
pub struct TestHost {
    local: Member,
    random_state: u64,
    replication_messages: Vec<(MemberId, Vec<u8>)>,
    pub room_messages: Vec<Vec<u8>>,
    pub client_datagrams: DatagramQueue,
    pub counters: RoomCounters,
    snapshot_memory: crate::SnapshotMemory,
    pub has_player_outage: bool,
    pub has_colocated_players: bool,
    pub client_queue_delay_us: u64,
    pub budgeted_datagram_count: u32,
}

impl framelog_replication::Host for TestHost {
    fn get_local(&self) -> &Member {
        &self.local
    }

    fn send(&mut self, recipient: &Member, bytes: &[u8]) {
        self.replication_messages.push((recipient.id, bytes.to_vec()));
    }

    fn write_record(&mut self, _: &[u8]) -> u64 {
        1
    }

    fn get_synced_sequence(&self) -> u64 {
        1
    }

    fn get_disk_boots(&self) -> &[BootId] {
        &[BootId(1)]
    }

    fn get_verified_boot_count(&self) -> usize {
        1
    }

    fn is_disk_outdated(&self) -> bool {
        false
    }

    fn has_discovered_cluster(&self) -> bool {
        true
    }

    fn is_suspected(&self, _: MemberId) -> bool {
        false
    }

    fn has_colocated_players(&self, _: MemberId) -> bool {
        self.has_colocated_players
    }

    fn get_round_trip_us(&self, _: MemberId) -> u64 {
        1000
    }

    fn get_sync_duration_us(&self) -> u64 {
        0
    }

    fn take_catch_up_budget(&mut self, _: &Member, _: usize) -> bool {
        true
    }

    fn request_entries(&mut self, _: u32) {}

    fn get_random(&mut self) -> u64 {
        self.random_state += 1;
        self.random_state
    }
}

impl crate::Host for TestHost {
    fn send_room_message(&mut self, _: &Member, bytes: &[u8]) {
        self.room_messages.push(bytes.to_vec());
    }

    fn get_client_datagrams(&mut self) -> &mut DatagramQueue {
        &mut self.client_datagrams
    }

    fn get_client_queue_delay_us(&self) -> u64 {
        self.client_queue_delay_us
    }

    fn get_gateway_header(&self) -> Option<GatewayHeader> {
        None
    }

    fn take_datagram_budget(&mut self, _: TrafficClass, _: TrafficContent, datagram_count: u32) -> bool {
        self.budgeted_datagram_count += datagram_count;
        true
    }

    fn is_draining(&self, _: MemberId) -> bool {
        false
    }

    fn estimate_failover_us(&self) -> u64 {
        0
    }

    fn get_unix_time_ms(&self) -> u64 {
        0
    }

    fn record_player_silence(&mut self) {}

    fn has_player_outage(&self) -> bool {
        self.has_player_outage
    }

    fn choose_tick_phase(&mut self, _: &[Member]) -> u32 {
        0
    }

    fn get_peer_clock_us(&self, _: MemberId) -> Option<u32> {
        None
    }

    fn sign_receipt(&self, length: u32, hash: u64, epoch: u64) -> u32 {
        length ^ (hash ^ epoch) as u32
    }

    fn verify_receipt(&self, receipt: Receipt) -> bool {
        receipt.tag == self.sign_receipt(receipt.length, receipt.hash, receipt.epoch)
    }

    fn get_snapshot_memory(&mut self) -> &mut crate::SnapshotMemory {
        &mut self.snapshot_memory
    }

    fn get_counters(&mut self) -> &mut RoomCounters {
        &mut self.counters
    }
}

fn encode_entry(entry: &Entry) -> Vec<u8> {
    let mut payload = Vec::new();
    entry.encode(&mut payload);
    payload
}

pub fn encode_first_entry() -> Vec<u8> {
    encode_entry(&Entry::Created(Creation::new(
        SETTINGS.with_features([Feature::Backfill, Feature::Outcomes].into()),
        0,
    )))
}

fn create_host(member_index: u8) -> TestHost {
    let (room_messages, client_datagrams, counters) = Default::default();
    TestHost {
        snapshot_memory: Default::default(),
        local: create_member(member_index),
        replication_messages: Vec::new(),
        random_state: 0,
        room_messages,
        client_datagrams,
        counters,
        has_player_outage: false,
        has_colocated_players: false,
        client_queue_delay_us: 0,
        budgeted_datagram_count: 0,
    }
}

/// Returns the leader of a new log, whose followers answer only in [`acknowledge_log`].
pub fn create_leader() -> (Replica, TestHost) {
    let mut host = create_host(0);
    (Replica::create(0, [0, 1, 2].map(create_member), &encode_first_entry(), &mut host).unwrap(), host)
}

/// Exchanges messages between `leader` and a new replica on member 1, until none is pending.
pub fn acknowledge_log(leader: &mut Replica, now_us: u64, host: &mut TestHost) {
    exchange_messages(leader, &mut None, now_us, host);
}

/// Exchanges messages between `leader` and `follower`, which is created on member 1 if it is `None`.
pub fn exchange_messages(leader: &mut Replica, follower: &mut Option<Box<Replica>>, now_us: u64, host: &mut TestHost) {
    let mut follower_host = create_host(1);
    leader.advance(now_us, host);
    while !host.replication_messages.is_empty() {
        let messages = std::mem::take(&mut host.replication_messages);
        for (_, bytes) in messages.iter().filter(|(recipient_id, _)| *recipient_id == create_member(1).id) {
            let envelope = Envelope { sender: &create_member(0), is_for_this_boot: true, bytes };
            if let Some(follower) = follower {
                follower.handle_message(now_us, envelope, &mut follower_host);
            } else if let Some(RoomState::Replica(replica)) =
                Replica::handle_unknown_room(now_us, envelope, &mut follower_host)
            {
                *follower = Some(replica);
            }
        }
        for (_, bytes) in &std::mem::take(&mut follower_host.replication_messages) {
            leader.handle_message(now_us, Envelope { sender: &create_member(1), is_for_this_boot: true, bytes }, host);
        }
    }
}

/// Returns the session that [`start_match`] seats.
pub fn create_sender(seat: usize) -> Sender {
    Sender { seats: SeatSet::from_seat(seat), generation: 0, session_id: SessionId(seat as u64 + 1), claim_count: 0 }
}

pub fn commit_entry(committed: &mut CommittedLog, now_us: u64, entry: Entry) -> LogChanges {
    let mut changes = LogChanges::default();
    committed.apply_entries(now_us, [encode_entry(&entry).as_slice()].into_iter(), &mut changes).unwrap();
    changes
}

/// Returns a log in which every seat is claimed and the match has started, at time 0.
pub fn start_match() -> CommittedLog {
    let mut committed = CommittedLog::new(0);
    commit_entry(&mut committed, 0, Entry::Created(Creation::new(SETTINGS, 0)));
    for Sender { seats, session_id, .. } in (0..SETTINGS.seat_count).map(create_sender) {
        commit_entry(&mut committed, 0, Entry::Claimed { seats, session_id });
    }
    commit_entry(&mut committed, 0, Entry::Started);
    committed
}

/// Commits `duration_us` of frames in which seat 0 has `kind`, the last of them at `now_us`.
pub fn commit_frames(committed: &mut CommittedLog, now_us: u64, duration_us: u64, kind: SlotKind) {
    let mut kinds = SlotKinds::default();
    kinds.set(0, kind);
    let delta = FrameDelta { kinds: Some(kinds), changed_seats: SeatSet::EMPTY, changed_inputs: &[] };
    (0..duration_us / TICK_US).for_each(|_| _ = commit_entry(committed, now_us, Entry::Frame(delta)));
}
