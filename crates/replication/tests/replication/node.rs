//! One simulated node: a `Host` with an in-memory WAL, and what it holds of the room.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::sync::Arc;

use framelog_protocol::{BootId, Member, MemberId, NodeId, ServerId, Zone};
use framelog_replication::{
    AcknowledgementQueue, AppendBatch, BatchSender, DISK_BOOT_COUNT, DeletionWatermark, Envelope, HandleIssuer, Host,
    MAX_MESSAGE_BYTES, ReceivedAppend, Replica, Restorer, RoomState, ShortAppend, Tombstone,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const MAX_NODE_COUNT: usize = 6;
/// The logical time of each known boot when the room is created.
pub const CREATION_TIME: u64 = 100;

/// The first bytes of the packets that are no room's messages. No message of a replica has these tags.
pub const APPEND_BATCH_TAG: u8 = 0x7e;
pub const BATCH_ACKNOWLEDGEMENT_TAG: u8 = 0x7f;

pub fn create_member(node_index: usize, boot: u64) -> Member {
    let node_id = NodeId { server_id: ServerId(node_index as u32), thread_index: 0 };
    let address = SocketAddr::from(([127, 0, 0, 1], 7000 + node_index as u16));
    let id = MemberId { node_id, boot_id: BootId(boot) };
    Member { id, zone: Zone::new(), peer_address: address, client_address: address.into() }
}

pub fn get_node_index(member_id: MemberId) -> usize {
    member_id.node_id.server_id.0 as usize
}

type Outbox = Vec<(MemberId, Arc<[u8]>)>;

fn create_tagged_sender(outbox: &mut Outbox, tag: u8) -> impl FnMut(&Member, &[u8]) {
    move |recipient, bytes| outbox.push((recipient.id, [&[tag], bytes].concat().into()))
}

/// What a host's memory says about a WAL. The marker's sequence is the WAL's `synced_count`.
#[derive(Clone, Copy, Debug, Default, Hash)]
struct Marker {
    /// 0 if the host has no marker for the WAL.
    verified_boot_count: usize,
    is_outdated: bool,
    is_diverged: bool,
}

/// The WAL and the marker of a host that a node has left.
#[derive(Clone, Debug, Hash)]
struct FormerDisk {
    records: Vec<Arc<[u8]>>,
    deleted_count: usize,
    disk_boots: (Vec<BootId>, Vec<usize>),
    marker: Marker,
}

#[derive(Clone, Debug, Hash)]
pub struct TestHost {
    pub local: Member,
    /// Every record ever written, one in each batch.
    pub records: Vec<Arc<[u8]>>,
    pub synced_count: usize,
    /// The number of records at the start of `records` that have been deleted.
    pub deleted_count: usize,
    /// The boots that have used the disk, each with the record count at its start.
    pub disk_boots: (Vec<BootId>, Vec<usize>),
    marker: Marker,
    former_disk: Option<Box<FormerDisk>>,
    pub has_discovered_cluster: bool,
    pub deletion_watermark: Option<DeletionWatermark>,
    /// The watermark from before each deletion, with the record count at that deletion.
    earlier_watermarks: Vec<(usize, Option<DeletionWatermark>)>,
    /// What this host has heard of every running peer's logical clock.
    pub logical_time: u64,
    pub is_silent: [bool; MAX_NODE_COUNT],
    pub is_forgotten: [bool; MAX_NODE_COUNT],
    /// Whether those nodes have left by a drain.
    pub have_forgotten_nodes_left: bool,
    /// The newest boot of each node that the failure detector has noticed.
    pub known_boots: [u64; MAX_NODE_COUNT],
    pub round_trips_us: [u64; MAX_NODE_COUNT],
    pub has_link_queue: bool,
    pub sync_duration_us: u64,
    pub catch_up_budget_bytes: Option<usize>,
    pub requested_index: Option<u32>,
    pub outbox: Outbox,
    handles: HandleIssuer,
    batches: BatchSender,
    acknowledgements: AcknowledgementQueue,
    /// Without a seed, `get_random` returns a constant, which makes every backoff of a boot equally long.
    pub random_seed: Option<u64>,
}

impl TestHost {
    pub fn new(local: Member) -> Self {
        Self {
            local,
            records: Vec::new(),
            synced_count: 0,
            deleted_count: 0,
            disk_boots: (vec![local.id.boot_id], vec![0]),
            marker: Marker { verified_boot_count: 1, ..Marker::default() },
            former_disk: None,
            has_discovered_cluster: true,
            deletion_watermark: None,
            earlier_watermarks: Vec::new(),
            logical_time: CREATION_TIME,
            is_silent: [false; MAX_NODE_COUNT],
            is_forgotten: [false; MAX_NODE_COUNT],
            have_forgotten_nodes_left: false,
            known_boots: [1; MAX_NODE_COUNT],
            round_trips_us: [0; MAX_NODE_COUNT],
            has_link_queue: false,
            sync_duration_us: 0,
            catch_up_budget_bytes: None,
            requested_index: None,
            outbox: Vec::new(),
            handles: HandleIssuer::default(),
            batches: BatchSender::default(),
            acknowledgements: AcknowledgementQueue::default(),
            random_seed: None,
        }
    }

    /// Sends the acknowledgements of the durable batches, as a node does at the end of a turn.
    pub fn flush_batches(&mut self) {
        let send = create_tagged_sender(&mut self.outbox, BATCH_ACKNOWLEDGEMENT_TAG);
        self.acknowledgements.send_durable(self.synced_count as u64, send);
    }

    pub fn has_unsynced_records(&self) -> bool {
        self.synced_count < self.records.len()
    }

    pub fn has_former_disk(&self) -> bool {
        self.former_disk.is_some()
    }

    /// Keeps the synced records and the marker as the former disk, and returns the previous one.
    fn save_disk(&mut self) -> Option<Box<FormerDisk>> {
        let (records, disk_boots) = (self.records[..self.synced_count].to_vec(), self.disk_boots.clone());
        let disk = FormerDisk { records, deleted_count: self.deleted_count, disk_boots, marker: self.marker };
        self.former_disk.replace(Box::new(disk))
    }
}

impl Host for TestHost {
    fn get_local(&self) -> &Member {
        &self.local
    }

    fn send(&mut self, recipient: &Member, bytes: &[u8]) {
        assert!(bytes.len() <= MAX_MESSAGE_BYTES);
        self.outbox.push((recipient.id, bytes.into()));
    }

    fn send_short_append(&mut self, recipient: &Member, append: &ShortAppend) -> bool {
        self.batches.add_append(recipient, 0, append, |_, _| unreachable!("a batch of one room is not full"));
        self.batches.flush_peer(recipient.id, create_tagged_sender(&mut self.outbox, APPEND_BATCH_TAG));
        true
    }

    fn write_record(&mut self, bytes: &[u8]) -> u64 {
        self.records.push(bytes.into());
        self.records.len() as u64
    }

    fn get_synced_sequence(&self) -> u64 {
        self.synced_count as u64
    }

    fn get_disk_boots(&self) -> &[BootId] {
        let boot_ids = &self.disk_boots.0;
        &boot_ids[boot_ids.len().saturating_sub(DISK_BOOT_COUNT.max(self.marker.verified_boot_count))..]
    }

    fn get_verified_boot_count(&self) -> usize {
        self.marker.verified_boot_count
    }

    fn is_disk_outdated(&self) -> bool {
        self.marker.is_outdated
    }

    fn is_disk_diverged(&self) -> bool {
        self.marker.is_diverged
    }

    fn has_left(&self, node_id: NodeId) -> bool {
        self.have_forgotten_nodes_left && self.is_forgotten(node_id)
    }

    fn is_forgotten(&self, node_id: NodeId) -> bool {
        self.is_forgotten.get(node_id.server_id.0 as usize) == Some(&true)
    }

    fn has_discovered_cluster(&self) -> bool {
        self.has_discovered_cluster
    }

    fn get_logical_time(&self, member: &Member) -> u64 {
        if member.id.boot_id == BootId::UNKNOWN || self.is_silent[get_node_index(member.id)] {
            0
        } else {
            self.logical_time
        }
    }

    fn get_deletion_watermark(&self) -> Option<DeletionWatermark> {
        self.deletion_watermark
    }

    fn is_suspected(&self, member_id: MemberId) -> bool {
        let index = get_node_index(member_id);
        index >= MAX_NODE_COUNT || self.is_silent[index] || member_id.boot_id.0 < self.known_boots[index]
    }

    fn get_round_trip_us(&self, member_id: MemberId) -> u64 {
        self.round_trips_us[get_node_index(member_id)]
    }

    fn has_link_queue(&self, _: MemberId) -> bool {
        self.has_link_queue
    }

    fn get_sync_duration_us(&self) -> u64 {
        self.sync_duration_us
    }

    fn take_catch_up_budget(&mut self, _: &Member, byte_count: usize) -> bool {
        let Some(budget) = &mut self.catch_up_budget_bytes else { return true };
        budget.checked_sub(byte_count).map(|remaining| *budget = remaining).is_some()
    }

    fn request_entries(&mut self, index: u32) {
        self.requested_index = Some(index);
    }

    /// The constant is unique to the boot, and lower for later boots, so that no epoch is higher than a forgotten one by
    /// luck.
    fn get_random(&mut self) -> u64 {
        if let Some(seed) = &mut self.random_seed {
            *seed = SmallRng::seed_from_u64(*seed).random();
            return *seed;
        }
        u64::from(u32::MAX) - (self.local.id.boot_id.0 * 8 + get_node_index(self.local.id) as u64) * 1_000_003
    }
}

/// Passes `append` to `replica`, and checks that a buffer which takes it has the same effects.
fn handle_short_append(
    now_us: u64,
    sender_id: MemberId,
    append: &ReceivedAppend,
    replica: &mut Replica,
    host: &mut TestHost,
) -> bool {
    let is_before_deadline = replica.get_next_deadline_us().is_none_or(|deadline_us| now_us < deadline_us);
    let buffered = replica.create_buffer().filter(|_| is_before_deadline).and_then(|mut buffer| {
        buffer.push_append(sender_id, append, |_| true, host).then(|| {
            let mut copy = replica.clone();
            copy.apply_buffer(&buffer);
            (true, compute_hash(&copy), host.records.pop(), host.outbox.len())
        })
    });
    let is_accepted = replica.handle_short_append(now_us, sender_id, append, host);
    if let Some(buffered) = buffered {
        let expected = (is_accepted, compute_hash(replica), host.records.last().cloned(), host.outbox.len());
        assert_eq!(buffered, expected, "a buffer differs from its replica");
    }
    is_accepted
}

fn compute_hash(replica: &Replica) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(replica)
}

#[derive(Clone, Debug, Hash)]
pub enum Slot {
    Empty,
    Replica(Box<Replica>),
    Tombstone(Tombstone),
}

impl From<Option<RoomState>> for Slot {
    fn from(state: Option<RoomState>) -> Self {
        match state {
            None => Self::Empty,
            Some(RoomState::Replica(replica)) => Self::Replica(replica),
            Some(RoomState::Tombstone(tombstone)) => Self::Tombstone(tombstone),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Node {
    pub host: TestHost,
    pub slot: Slot,
    pub now_us: u64,
}

impl Hash for Node {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.host, &self.slot).hash(hasher);
    }
}

impl Node {
    pub fn new(node_index: usize) -> Self {
        Self { host: TestHost::new(create_member(node_index, 1)), slot: Slot::Empty, now_us: 0 }
    }

    pub fn get_replica(&self) -> Option<&Replica> {
        if let Slot::Replica(replica) = &self.slot { Some(replica) } else { None }
    }

    pub fn describe(&self) -> String {
        let format_id = |id: MemberId| format!("{}/{}", get_node_index(id), id.boot_id.0);
        let content = match &self.slot {
            Slot::Replica(replica) => format!(
                "{:?}, {:x?}, commit {} of {} ending in {:x?}, voters {:?}",
                replica.get_role(),
                replica.get_ballot(),
                replica.get_commit_length(),
                replica.get_log().get_length(),
                replica.get_log().get_ballot(replica.get_log().get_length()),
                replica.get_members().map(|member| format_id(member.id)).collect::<Vec<_>>(),
            ),
            other => format!("{other:x?}"),
        };
        format!("  {}: {content}", format_id(self.host.local.id))
    }

    pub fn receive(&mut self, sender: &Member, recipient_id: MemberId, bytes: &[u8]) {
        let is_for_this_boot = recipient_id == self.host.local.id;
        match bytes {
            [APPEND_BATCH_TAG, batch @ ..] if is_for_this_boot => self.receive_batch(sender, batch),
            [BATCH_ACKNOWLEDGEMENT_TAG, bytes @ ..] if is_for_this_boot => {
                for append in self.host.batches.handle_acknowledgement(sender.id, bytes).unwrap_or_default() {
                    if let Slot::Replica(replica) = &mut self.slot {
                        replica.handle_append_result(self.now_us, sender.id, &append, &mut self.host);
                    }
                }
            }
            _ => self.receive_message(Envelope { sender, is_for_this_boot, bytes }),
        }
        if let Slot::Replica(replica) = &mut self.slot {
            replica.assign_handle(&mut self.host.handles, 0);
        }
    }

    fn receive_batch(&mut self, sender: &Member, bytes: &[u8]) {
        let (Self { host, slot, now_us }, Ok(batch)) = (self, AppendBatch::decode(bytes)) else { return };
        let acknowledgement = batch.apply(|append| match slot {
            Slot::Replica(replica) => handle_short_append(*now_us, sender.id, append, replica, host),
            _ => false,
        });
        host.acknowledgements.push(host.records.len() as u64, sender, acknowledgement);
    }

    fn receive_message(&mut self, envelope: Envelope) {
        let created = match &mut self.slot {
            Slot::Empty => {
                return self.slot = Replica::handle_unknown_room(self.now_us, envelope, &mut self.host).into();
            }
            Slot::Tombstone(tombstone) => tombstone.handle_message(self.now_us, envelope, &mut self.host),
            Slot::Replica(replica) => return replica.handle_message(self.now_us, envelope, &mut self.host),
        };
        if let Some(replica) = created {
            self.slot = Slot::Replica(Box::new(replica));
        }
    }

    /// Notifies the former members and polls the unlisted ones that this node hears, under the boots that it knows.
    pub fn notify_former_members(&mut self) {
        let (is_silent, known_boots) = (self.host.is_silent, self.host.known_boots);
        let find_member = |node_id: NodeId| {
            let index = node_id.server_id.0 as usize;
            (!is_silent[index]).then(|| create_member(index, known_boots[index]))
        };
        match &mut self.slot {
            Slot::Empty => {}
            Slot::Replica(replica) => {
                replica.notify_former_members(find_member, &mut self.host);
                replica.poll_readdressed_members(find_member, &mut self.host);
            }
            Slot::Tombstone(tombstone) => _ = tombstone.notify_former_members(find_member, &mut self.host),
        }
    }

    pub fn retire(&mut self, is_ended: bool) {
        self.slot = match std::mem::replace(&mut self.slot, Slot::Empty) {
            Slot::Replica(replica) => Slot::Tombstone(replica.retire(is_ended, &mut self.host)),
            other => other,
        };
    }

    /// Records the deletion of any room's tombstone, which this boot has made at `logical_time`.
    pub fn raise_watermark(&mut self, logical_time: u64) {
        let host = &mut self.host;
        let watermark = DeletionWatermark { boot_id: host.local.id.boot_id, logical_time };
        host.earlier_watermarks.push((host.records.len(), host.deletion_watermark.replace(watermark)));
        host.synced_count = host.records.len();
    }

    /// Deletes all records of the room, whose tombstone this boot has made at `logical_time`.
    pub fn delete_room(&mut self, logical_time: u64) {
        self.raise_watermark(logical_time);
        (self.slot, self.host.deleted_count) = (Slot::Empty, self.host.records.len());
    }

    /// Returns whether the node has a tombstone that it deletes once that expires.
    pub fn has_deletable_tombstone(&self) -> bool {
        matches!(&self.slot, Slot::Tombstone(tombstone) if tombstone.is_deletable())
    }

    /// Like [`Self::restart_process`], but the host has lost its marker, so nothing shows whether the disk is old.
    pub fn restart(&mut self, record_count: usize) {
        self.host.marker = Marker::default();
        self.restart_process(record_count);
    }

    /// Restarts on another host with a copy of the first `record_count` records. This host keeps its disk and marker.
    pub fn relocate(&mut self, record_count: usize) {
        self.host.save_disk();
        self.restart(record_count);
    }

    /// Restarts on the host that the node has last left, whose marker verifies its old disk.
    pub fn return_to_former_disk(&mut self) {
        let host = &mut self.host;
        let FormerDisk { records, deleted_count, disk_boots, marker } =
            *host.save_disk().expect("the node has relocated");
        host.synced_count = records.len();
        (host.records, host.deleted_count, host.disk_boots, host.marker) = (records, deleted_count, disk_boots, marker);
        self.restart_process(self.host.synced_count);
    }

    /// Restarts with the disk that the node has last left, on the host whose marker shows that its copy was shorter.
    pub fn mount_former_disk(&mut self) {
        self.host.former_disk.as_mut().expect("the node has relocated").marker =
            Marker { is_diverged: true, ..Marker::default() };
        self.return_to_former_disk();
    }

    /// Restarts under a new boot id, with the disk as it was after `record_count` records. A disk that loses all of
    /// its records is a new one, which no marker lists.
    pub fn restart_process(&mut self, record_count: usize) {
        let host = &mut self.host;
        if record_count < host.synced_count {
            let is_outdated = host.marker.verified_boot_count > 0 && record_count > 0;
            host.marker = Marker { is_outdated, ..Marker::default() };
        }
        host.marker.verified_boot_count += 1;
        host.local.id.boot_id.0 += 1;
        (host.handles, host.batches, host.acknowledgements) = Default::default();
        if record_count < host.synced_count {
            let boot_count = host.disk_boots.1.partition_point(|&start_count| start_count < record_count);
            host.disk_boots.0.truncate(boot_count);
            host.disk_boots.1.truncate(boot_count);
            while let Some((_, watermark)) = host.earlier_watermarks.pop_if(|(count, _)| *count > record_count) {
                host.deletion_watermark = watermark;
            }
            host.deletion_watermark.take_if(|_| record_count == 0);
        }
        host.disk_boots.0.push(host.local.id.boot_id);
        host.disk_boots.1.push(record_count);
        host.records.truncate(record_count);
        host.synced_count = record_count;
        if record_count < host.deleted_count {
            host.deleted_count = 0;
        }
        let restorer = self.replay_records(self.host.deleted_count);
        let base_index = restorer.get_base_sequence().map(|sequence| sequence as usize - 1);
        self.slot = restorer.finish(self.now_us).into();
        // After a restart, a node releases the records before the base.
        if let Some(base_index) = base_index {
            let describe_slot = |slot: &Slot| match slot {
                Slot::Replica(replica) => {
                    let log = replica.get_log();
                    Some((log.get_tail_start(), log.get_length(), log.get_hash(log.get_length()), replica.get_ballot()))
                }
                _ => None,
            };
            let slot_from_base = self.replay_records(base_index).finish(self.now_us).into();
            assert_eq!(describe_slot(&slot_from_base), describe_slot(&self.slot), "base index {base_index}");
        }
    }

    pub fn replay_records(&self, first_index: usize) -> Restorer {
        let mut restorer = Restorer::default();
        for (sequence, record) in (1..).zip(&self.host.records).skip(first_index) {
            restorer.set_sequence(sequence);
            restorer.apply_record(record).expect("the replica wrote a valid record");
        }
        restorer
    }
}
