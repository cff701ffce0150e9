//! Runs the turns of one node as a server's event loop does, with each stage inside a [`StageMeter`].

use std::net::{Ipv4Addr, SocketAddr};

use framelog_cluster::{ApiRequest, ApiResponse, ClusterConfig};
use framelog_fs::MemoryFileSystem;
use framelog_node::{HistoryConfig, Node, NodeConfig, Stage as RoomStage};
use framelog_protocol::{BootId, DatagramQueue, KeyRing, Member, MemberId, NodeId, ServerId, Zone};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::stages::{Stage, StageMeter};

const SERVER_NETWORK: u32 = 10 << 24;
pub const CLIENT_PORT: u16 = 7000;
pub const PEER_PORT: u16 = 8000;
const ZONE_COUNT: usize = 3;
/// The datagrams of one `recvmmsg` call.
const RECEIVE_BATCH_COUNT: usize = 64;
/// A turn sends this many client datagrams, or a third of the queue if that is more.
const MIN_CLIENT_SEND_COUNT: usize = 48;

/// Returns an address of the node at `node_index`. No socket is opened.
pub fn get_node_address(node_index: usize, port: u16) -> SocketAddr {
    (Ipv4Addr::from(SERVER_NETWORK + node_index as u32), port).into()
}

/// Everything that a node gets in one turn.
#[derive(Default)]
pub struct TurnInput {
    pub now_us: u64,
    pub peer_datagrams: DatagramQueue,
    /// `None` if the turn does not read the client socket.
    pub client_datagrams: Option<DatagramQueue>,
    pub api_requests: Vec<(u64, ApiRequest)>,
    pub synced_sequence: Option<u64>,
    pub is_wal_batch_due: bool,
}

#[derive(Default)]
pub struct TurnOutput {
    pub peer_datagrams: DatagramQueue,
    pub client_datagrams: DatagramQueue,
    pub api_responses: Vec<(u64, ApiResponse)>,
    pub wal_sequence: Option<u64>,
    pub wal_batch: Vec<u8>,
}

pub struct Driver {
    pub node: Node,
    /// The output of the latest turn.
    pub output: TurnOutput,
    /// A hash of all datagrams and WAL batches so far.
    pub output_hash: u64,
    file_system: MemoryFileSystem,
    received_datagrams: DatagramQueue,
}

impl Driver {
    pub fn new(node_index: usize, room_capacity: u32) -> Self {
        let node_id = NodeId { server_id: ServerId(node_index as u32), thread_index: 0 };
        let config = NodeConfig {
            local: Member {
                id: MemberId { node_id, boot_id: BootId(xxh3_64_with_seed(&[], node_index as u64)) },
                zone: Zone::from(&format!("zone-{}", node_index % ZONE_COUNT)).expect("the zone name is short"),
                peer_address: get_node_address(node_index, PEER_PORT),
                client_address: get_node_address(node_index, CLIENT_PORT).into(),
            },
            key_ring: KeyRing::new(["the secret of a cluster without I/O"]).expect("the secret is long enough"),
            random_seed: [node_index as u8; 32],
            cluster: ClusterConfig {
                seed_addresses: (0..ZONE_COUNT).map(|index| get_node_address(index, PEER_PORT)).collect(),
                room_capacity,
                ..ClusterConfig::default()
            },
            history: HistoryConfig::new("/history"),
        };
        let (mut node, file_system) = (Node::new(config, 0), MemoryFileSystem::default());
        node.get_cluster().open_files(0, &file_system, "/replays".as_ref()).expect("an empty archive opens");
        Self {
            node,
            output: TurnOutput::default(),
            output_hash: 0,
            file_system,
            received_datagrams: Default::default(),
        }
    }

    pub fn run_turn(&mut self, input: &TurnInput, meter: &mut StageMeter) {
        let (Self { node, received_datagrams: batch, .. }, now_us) = (&mut *self, input.now_us);
        input.peer_datagrams.iter().for_each(|(source, datagram)| batch.push(source, datagram));
        meter.measure_stage(Stage::PeerInput, |_| {
            for index in 0..batch.len() {
                let (source, datagram) = batch.get_mut(index).expect("index is below the length");
                node.handle_peer_datagram(now_us, source, datagram);
            }
        });
        batch.clear();
        if let Some(datagrams) = &input.client_datagrams {
            for (index, (source, datagram)) in datagrams.iter().enumerate() {
                batch.push(source, datagram);
                if batch.len() == RECEIVE_BATCH_COUNT || index + 1 == datagrams.len() {
                    meter.measure_stage(Stage::ClientInput, |_| node.handle_client_datagrams(now_us, batch));
                }
            }
            node.set_client_backlog(now_us, false);
        }
        for (request_id, request) in &input.api_requests {
            node.handle_api_request(now_us, *request_id, request.clone());
        }
        meter.measure_stage(Stage::Advance, |meter| {
            input.synced_sequence.into_iter().for_each(|sequence| node.handle_wal_synced(now_us, sequence));
            node.advance_with(now_us, |stage, run_stage| match stage {
                RoomStage::Sequence => meter.measure_stage(Stage::Sequence, |_| run_stage()),
                RoomStage::Replicate => meter.measure_stage(Stage::Replicate, |_| run_stage()),
                RoomStage::Deliver => meter.measure_stage(Stage::Deliver, |_| run_stage()),
                RoomStage::Timeout | RoomStage::Report => run_stage(),
            });
        });
        self.collect_output(input.is_wal_batch_due);
    }

    fn collect_output(&mut self, is_wal_batch_due: bool) {
        let Self { node, output, .. } = self;
        output.peer_datagrams.clear();
        node.get_peer_datagrams().move_front(usize::MAX, &mut output.peer_datagrams);
        output.client_datagrams.clear();
        let queue = node.get_client_datagrams();
        queue.move_front(MIN_CLIENT_SEND_COUNT.max(queue.len() / 3), &mut output.client_datagrams);
        output.wal_batch.clear();
        output.wal_sequence = is_wal_batch_due.then(|| node.poll_wal_batch(&mut output.wal_batch)).flatten();
        output.api_responses = std::iter::from_fn(|| node.poll_api_response()).collect();
        if let Some(job) = node.poll_file_job() {
            job.run(&self.file_system);
        }
        let datagrams = output.peer_datagrams.iter().chain(output.client_datagrams.iter());
        for bytes in datagrams.map(|(_, datagram)| datagram).chain([output.wal_batch.as_slice()]) {
            self.output_hash = xxh3_64_with_seed(bytes, self.output_hash);
        }
    }
}
