//! Targets that attack a running cluster: as a player, as a peer, and through a node's disk.

use framelog_cluster::ApiRequest;
use framelog_protocol::{
    ChecksumBatch, InputRuns, MAX_MESSAGE_BYTES, MAX_PEER_MESSAGE_BYTES, PeerHeader, PeerOpener, PeerSealer,
    PrefixReport, Upstream,
};

use super::script::{read_steps, write_step};
use crate::test_cluster::{NODE_COUNT, create_key_ring};
use crate::{HOSTILE_SEAT, TestCluster, encode_upstream, get_client_address};

/// A player and a spectator who send anything disturb no other seat, and cannot amplify traffic to another address.
pub fn fuzz_client_messages(input: &[u8]) {
    let mut cluster = TestCluster::start();
    let (home_address, victim_address) = (get_client_address(10), get_client_address(11));
    let tokens = [cluster.tokens[HOSTILE_SEAT].clone(), cluster.create_spectator_token()];
    // Each node gets two sessions of the player, and one of the spectator.
    let mut clients: Vec<_> = (0..3 * NODE_COUNT)
        .map(|index| {
            cluster.connect_client(home_address, index % NODE_COUNT, &tokens[index / 6], (index / NODE_COUNT) as u64)
        })
        .collect();
    let mut forged_byte_count = 0;
    for step in read_steps(input, MAX_MESSAGE_BYTES) {
        let (is_source_forged, index) = (step.get_selector() >= 16, step.get_selector() % 16);
        let datagram =
            clients.get_mut(index).map_or_else(|| step.message.into(), |client| client.seal_message(step.message));
        forged_byte_count += if is_source_forged { datagram.len() } else { 0 };
        cluster.send_to_client_port(
            if is_source_forged { victim_address } else { home_address },
            index % NODE_COUNT,
            datagram,
        );
        cluster.run_for_us(step.get_delay_us());
    }
    cluster.run_for_us(150_000);
    cluster.assert_undisturbed(200_000);
    let reflected = cluster.inbox.iter().filter(|datagram| datagram.destination == victim_address);
    assert!(
        reflected.map(|datagram| datagram.bytes.len()).sum::<usize>() <= forged_byte_count,
        "traffic was amplified"
    );
}

/// Returns messages that use every field.
pub(super) fn build_upstream_messages() -> Vec<Vec<u8>> {
    let request = Upstream { wants_entries: true, ..Upstream::default() };
    let inputs = Some(InputRuns { first_frame: 4, bytes: &[41, 1, 2, 3, 4, 6, 41, 5, 6, 7, 8] });
    let checksums = Some(ChecksumBatch {
        first_frame: 1,
        skipped_mask: 2,
        checksums: &[[1; 4]; 5],
        high_halves: Some(&[[2; 4]; 3]),
        is_final: false,
    });
    let messages = [
        request,
        Upstream { is_playing: true, acknowledged_length: 8, wait_tolerance_2ms: 20, inputs, checksums, ..request },
        Upstream { wants_relay: true, replica_list_version: 3, inputs, checksums, ..request },
        Upstream {
            prefix_report: Some(PrefixReport { nonce: 1 << 32, length: 1, hash: 1 }),
            path_response: Some(1),
            ..request
        },
        Upstream { is_leaving: true, ..request },
    ];
    messages.iter().map(encode_upstream).collect()
}

pub fn build_client_message_corpus() -> Vec<Vec<u8>> {
    let messages = build_upstream_messages();
    let build_input = |first_selector: usize| {
        let mut input = Vec::new();
        for (message, selector) in
            messages.iter().flat_map(|message| (0..NODE_COUNT).map(move |node| (message, first_selector + node)))
        {
            write_step(&mut input, selector, 16_000, message);
        }
        input
    };
    [0, 3, 6, 9, 16, 22].map(build_input).into()
}

/// A node survives any messages from a peer that knows the cluster secret. Such a peer can corrupt rooms.
pub fn fuzz_peer_messages(input: &[u8]) {
    let mut cluster = TestCluster::start();
    let mut sealer = PeerSealer::new(&create_key_ring(), [0; _]);
    for step in read_steps(input, MAX_PEER_MESSAGE_BYTES) {
        let (mut datagram, index) = (Vec::new(), step.get_selector() % 4);
        sealer.seal(step.message, &mut datagram);
        if index < NODE_COUNT {
            cluster.send_to_peer_port(get_client_address(10), index, datagram);
        } else {
            cluster.nodes[step.get_selector() / 4 % NODE_COUNT] = None;
        }
        cluster.run_for_us(step.get_delay_us());
    }
    cluster.run_for_us(200_000);
}

/// Returns the peer traffic of ordinary operation, of API calls, of a failover, of a restart and of a recovery.
pub fn build_peer_message_corpus() -> Vec<Vec<u8>> {
    let actions: [fn(&mut TestCluster); 5] = [
        |_| {},
        |cluster| {
            let room_id = cluster.room_id;
            cluster.create_room();
            for request in [
                ApiRequest::GetStatus,
                ApiRequest::InspectRoom { room_id },
                ApiRequest::EndRoom { room_id },
                ApiRequest::ReadReplay { room_id, offset: 0 },
            ] {
                cluster.call_api(request);
            }
        },
        |cluster| cluster.nodes[cluster.find_leader().expect("a node leads")] = None,
        |cluster| cluster.start_node(1).expect("the disk is valid"),
        |cluster| (0..NODE_COUNT).for_each(|index| cluster.start_node(index).expect("the disk is valid")),
    ];
    let mut corpus = Vec::new();
    for action in actions {
        let mut cluster = TestCluster::start();
        cluster.capture = Some(Vec::new());
        action(&mut cluster);
        cluster.run_for_us(150_000);
        let mut datagrams = cluster.capture.unwrap_or_default();
        datagrams.retain(|datagram| datagram.get_peer_index().is_some());
        for chunk in datagrams.chunks_mut(8) {
            let mut input = Vec::new();
            for datagram in chunk {
                let (index, header) =
                    (datagram.get_peer_index(), PeerHeader::decode(&datagram.bytes).expect("it is valid"));
                let opened = PeerOpener::new(&create_key_ring(), &header)
                    .and_then(|mut opener| opener.open(&header, &mut datagram.bytes));
                write_step(&mut input, index.unwrap_or(0), 0, opened.expect("the datagram is authentic"));
            }
            corpus.push(input);
        }
    }
    corpus
}

/// A node refuses WAL batches with valid checksums and any content, or runs on them.
pub fn fuzz_wal_batches(input: &[u8]) {
    let mut cluster = TestCluster::start();
    let batches: Vec<Vec<u8>> = read_steps(input, usize::MAX).map(|step| step.message.into()).collect();
    // With one restarted node the room repairs it; with more, it must recover from these batches.
    for index in 0..=read_steps(input, usize::MAX).next().map_or(0, |step| step.get_selector() % NODE_COUNT) {
        cluster.disks[index].clone_from(&batches);
        if cluster.start_node(index).is_err() {
            return;
        }
    }
    cluster.run_for_us(600_000);
}

pub fn build_wal_batch_corpus() -> Vec<Vec<u8>> {
    let mut cluster = TestCluster::start();
    let mut corpus = Vec::new();
    for _ in 0..2 {
        for (selector, disk) in cluster.disks.iter().enumerate() {
            let mut input = Vec::new();
            disk.iter().for_each(|batch| write_step(&mut input, selector, 0, batch));
            corpus.push(input);
        }
        (0..NODE_COUNT).for_each(|index| cluster.start_node(index).expect("the disk is valid"));
        cluster.run_for_us(300_000);
    }
    corpus
}
