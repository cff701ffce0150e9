//! Measures the CPU time and bytes of one entry over all three replicas, with no sockets, disks or encryption.
//!
//! `cargo run --release -p framelog-replication --example replication_cost`

use std::net::SocketAddr;
use std::time::Instant;

use framelog_protocol::{BootId, Member, MemberId, NodeId, Reader, ServerId, Writer, Zone};
use framelog_replication::{Envelope, Host, Replica, Restorer, RoomState};

const TICK_US: u64 = 16_667;

struct MemoryHost {
    local: Member,
    room_index: u32,
    /// The messages for each node, each prefixed with its room index and length.
    outboxes: [Vec<u8>; 3],
    /// The records of room 0.
    sample_wal: Vec<u8>,
    batch: Vec<u8>,
    synced_sequence: u64,
    message_bytes: usize,
    record_bytes: usize,
}

impl Host for MemoryHost {
    fn get_local(&self) -> &Member {
        &self.local
    }

    fn send(&mut self, recipient: &Member, bytes: &[u8]) {
        let outbox = &mut self.outboxes[recipient.id.node_id.server_id.0 as usize];
        outbox.write_u32(self.room_index);
        outbox.write_prefixed(bytes);
        self.message_bytes += bytes.len();
    }

    fn write_record(&mut self, bytes: &[u8]) -> u64 {
        if self.room_index == 0 { &mut self.sample_wal } else { &mut self.batch }.write_prefixed(bytes);
        self.record_bytes += bytes.len();
        self.synced_sequence + 1
    }

    fn get_synced_sequence(&self) -> u64 {
        self.synced_sequence
    }

    fn get_disk_boots(&self) -> &[BootId] {
        &[]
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

    fn get_round_trip_us(&self, _: MemberId) -> u64 {
        0
    }

    fn get_sync_duration_us(&self) -> u64 {
        0
    }

    fn take_catch_up_budget(&mut self, _: &Member, _: usize) -> bool {
        true
    }

    fn request_entries(&mut self, _: u32) {}

    fn get_random(&mut self) -> u64 {
        0
    }
}

struct Node {
    host: MemoryHost,
    replicas: Vec<Replica>,
}

impl Node {
    fn new(local: Member) -> Self {
        let (outboxes, sample_wal, batch) = Default::default();
        let host = MemoryHost {
            local,
            room_index: 0,
            outboxes,
            sample_wal,
            batch,
            synced_sequence: 0,
            message_bytes: 0,
            record_bytes: 0,
        };
        Self { host, replicas: Vec::new() }
    }

    fn visit_replicas(&mut self, visit: impl Fn(&mut Replica, &mut MemoryHost)) {
        for (room_index, replica) in self.replicas.iter_mut().enumerate() {
            self.host.room_index = room_index as u32;
            visit(replica, &mut self.host);
        }
    }

    fn sync(&mut self, now_us: u64) {
        self.host.batch.clear();
        self.host.synced_sequence += 1;
        self.visit_replicas(|replica, host| replica.advance(now_us, host));
    }
}

fn deliver(nodes: &mut [Node; 3], now_us: u64, sender_index: usize, recipient_index: usize) {
    let [sender, recipient] = nodes.get_disjoint_mut([sender_index, recipient_index]).expect("two nodes");
    let mut reader = Reader::new(&sender.host.outboxes[recipient_index]);
    while let (Ok(room_index), Ok(bytes)) = (reader.read_u32(), reader.read_prefixed()) {
        let (envelope, host) =
            (Envelope { sender: &sender.host.local, is_for_this_boot: true, bytes }, &mut recipient.host);
        host.room_index = room_index;
        match recipient.replicas.get_mut(room_index as usize) {
            Some(replica) => replica.handle_message(now_us, envelope, host),
            None => {
                if let Some(RoomState::Replica(replica)) = Replica::handle_unknown_room(now_us, envelope, host) {
                    recipient.replicas.push(*replica);
                }
            }
        }
    }
    sender.host.outboxes[recipient_index].clear();
}

fn measure(room_count: usize, tick_count: usize, payload_bytes: usize) {
    let members = [0, 1, 2].map(|index| {
        let id = MemberId { node_id: NodeId { server_id: ServerId(index), thread_index: 0 }, boot_id: BootId(1) };
        let address = SocketAddr::from(([127, 0, 0, 1], 7000));
        Member { id, zone: Zone::new(), peer_address: address, client_address: address.into() }
    });
    let mut nodes = members.map(Node::new);
    for room_index in 0..room_count {
        nodes[0].host.room_index = room_index as u32;
        let replica = Replica::create(0, members, b"room", &mut nodes[0].host).expect("the members are valid");
        nodes[0].replicas.push(replica);
    }
    let (payload, start) = (vec![1; payload_bytes], Instant::now());
    for now_us in (0..tick_count as u64).map(|tick| tick * TICK_US) {
        nodes[0].visit_replicas(|replica, host| {
            replica.propose(&payload, host).expect("node 0 leads");
            replica.advance(now_us, host);
        });
        (1..3).for_each(|follower| deliver(&mut nodes, now_us, 0, follower));
        nodes.iter_mut().for_each(|node| node.sync(now_us));
        (1..3).for_each(|follower| deliver(&mut nodes, now_us, follower, 0));
    }
    let (elapsed, entry_count) = (start.elapsed(), (room_count * tick_count) as f64);
    assert!(nodes[0].replicas.iter().all(|replica| replica.get_commit_length() as usize == tick_count + 1));

    let (mut restorer, mut reader, start) =
        (Restorer::default(), Reader::new(&nodes[1].host.sample_wal), Instant::now());
    while let Ok(record) = reader.read_prefixed() {
        restorer.apply_record(record).expect("the record is valid");
    }
    println!(
        "{room_count:>6} rooms, {payload_bytes:>4}-byte entries: {:>5.0} ns, {:.1} message bytes, {:.1} WAL bytes; replay {:.0} ns",
        elapsed.as_nanos() as f64 / entry_count,
        nodes.iter().map(|node| node.host.message_bytes).sum::<usize>() as f64 / entry_count,
        nodes.iter().map(|node| node.host.record_bytes).sum::<usize>() as f64 / entry_count,
        start.elapsed().as_nanos() as f64 / tick_count as f64,
    );
}

fn main() {
    println!("A replica takes {} bytes besides its entries. Cost of one entry:", size_of::<Replica>());
    for (room_count, tick_count, payload_bytes) in
        [(10, 100_000, 7), (500, 11_000, 7), (10_000, 1000, 7), (100, 2000, 1024)]
    {
        measure(room_count, tick_count, payload_bytes);
    }
}
