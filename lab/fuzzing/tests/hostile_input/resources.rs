//! A node is no amplifier, and no client can make it use memory or peer bandwidth without bound.

use framelog_fuzzing::*;
use framelog_protocol::{HELLO_BYTES, Upstream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::send_each_tick;

/// Returns a cluster whose match has a history that is much larger than a request for it.
fn start_long_match() -> TestCluster {
    let mut cluster = TestCluster::start();
    cluster.run_for_us(15_000_000);
    cluster
}

fn encode_request_from_start(_: &RawClient) -> Vec<u8> {
    encode_upstream(&Upstream { wants_entries: true, ..Upstream::default() })
}

/// Sends requests with the source address of a victim who never answers. Returns the bytes sent and reflected.
fn forge_requests(cluster: &mut TestCluster, node_index: usize, client: &mut RawClient) -> (usize, usize) {
    let request_bytes = client.seal_message(&encode_request_from_start(client)).len();
    let reflected_bytes =
        send_each_tick(cluster, (get_client_address(11), node_index), client, 50, encode_request_from_start);
    (50 * request_bytes, reflected_bytes)
}

#[test]
fn a_forged_source_gets_no_more_bytes_than_it_sent_until_it_is_validated() {
    let mut cluster = start_long_match();
    let leader_index = cluster.find_leader().unwrap();
    let mut client =
        cluster.connect_client(get_client_address(10), leader_index, &cluster.tokens[HOSTILE_SEAT].clone(), 1);
    let (sent_bytes, reflected_bytes) = forge_requests(&mut cluster, leader_index, &mut client);
    assert!((1..=sent_bytes).contains(&reflected_bytes), "{sent_bytes} bytes drew {reflected_bytes}");

    let answer_challenge = |client: &RawClient| {
        encode_upstream(&Upstream { path_response: client.path_challenge, wants_entries: true, ..Upstream::default() })
    };
    let received_bytes =
        send_each_tick(&mut cluster, (get_client_address(11), leader_index), &mut client, 50, answer_challenge);
    assert!(received_bytes > 2 * sent_bytes, "a validated address got only {received_bytes} bytes");
}

#[test]
fn repeating_a_hello_from_another_address_does_not_validate_the_first() {
    let mut cluster = start_long_match();
    let leader_index = cluster.find_leader().unwrap();
    let mut client = RawClient::new(&cluster.tokens[HOSTILE_SEAT], 1, 1);
    for address in [11, 10, 11].map(get_client_address) {
        cluster.send_to_client_port(address, leader_index, client.seal_hello());
    }
    cluster.run_for_us(10_000);
    assert!(cluster.inbox.iter().all(|reply| reply.bytes.len() <= HELLO_BYTES));
    cluster.receive_datagrams(get_client_address(10), &mut client);
    cluster.inbox.clear();
    let (sent_bytes, reflected_bytes) = forge_requests(&mut cluster, leader_index, &mut client);
    assert!(reflected_bytes <= sent_bytes, "{sent_bytes} bytes drew {reflected_bytes}");
}

#[test]
fn a_flood_through_a_follower_does_not_reach_the_peer_socket() {
    let mut cluster = TestCluster::start();
    let (address, follower_index) = (get_client_address(10), (cluster.find_leader().unwrap() + 1) % 3);
    let mut client = cluster.connect_client(address, follower_index, &cluster.tokens[HOSTILE_SEAT].clone(), 1);
    let message = encode_upstream(&Upstream { wants_relay: true, wants_entries: true, ..Upstream::default() });
    for _ in 0..500 {
        (0..100).for_each(|_| cluster.send_to_client_port(address, follower_index, client.seal_message(&message)));
        cluster.run_for_us(2_000);
    }
    let relayed_count = cluster.get_node(follower_index).get_metrics().room_counters.relayed_message_total;
    assert!((60..=1_200).contains(&relayed_count), "{relayed_count} of 50,000 messages in 1 s were relayed");
    cluster.assert_undisturbed(200_000);
}

#[test]
fn replies_to_hellos_do_not_starve_a_running_match() {
    let mut cluster = TestCluster::start();
    let hello = RawClient::new(&cluster.tokens[HOSTILE_SEAT], 1, 1).seal_hello();
    let earlier_frame_count = cluster.players[0].confirmed_frame_count;
    for _ in 0..250 {
        // In each turn, the replies alone exceed the length of the send queue at which deliveries are deferred.
        for node_index in (0..3).flat_map(|node_index| [node_index; 300]) {
            cluster.send_to_client_port(get_client_address(10), node_index, hello.clone());
        }
        cluster.run_for_us(2_000);
        cluster.inbox.clear();
    }
    let frame_count = cluster.players[0].confirmed_frame_count - earlier_frame_count;
    assert!(frame_count >= 29, "a player got {frame_count} frames in 0.5 s");
}

#[test]
fn memory_stays_bounded_under_floods() {
    let mut cluster = TestCluster::start();
    let mut unknown_room = cluster.tokens[0].clone();
    let tokens = [cluster.tokens[HOSTILE_SEAT].clone(), cluster.create_spectator_token()];
    let mut random = SmallRng::seed_from_u64(1);
    let mut send_flood = |cluster: &mut TestCluster| {
        for _ in 0..3_000 {
            let (address, node_index) =
                (get_client_address(random.random_range(10..60_000)), cluster.find_leader().unwrap());
            for token in &tokens {
                let mut client = cluster.connect_client(address, node_index, token, random.random());
                cluster.send_to_client_port(
                    address,
                    node_index,
                    client.seal_message(&client.encode_inputs(&[9; INPUT_BYTES])),
                );
                cluster.send_to_client_port(
                    address,
                    node_index,
                    RawClient::new(token, random.random(), 1).seal_hello(),
                );
            }
            unknown_room.room_id.0 = random.random();
            cluster.send_to_client_port(address, node_index, RawClient::new(&unknown_room, 1, 1).seal_hello());
            let noise: Vec<u8> = (0..random.random_range(0..1500)).map(|_| random.random_range(0..6)).collect();
            cluster.send_to_client_port(address, node_index, noise.clone());
            cluster.send_to_peer_port(address, node_index, noise);
            cluster.inbox.clear();
        }
        cluster.disks = Default::default();
    };
    let first_growth_bytes = allocation_counter::measure(|| send_flood(&mut cluster)).bytes_current;
    let second_growth_bytes = allocation_counter::measure(|| send_flood(&mut cluster)).bytes_current;
    assert!(first_growth_bytes < 4 << 20, "the first flood took {first_growth_bytes} bytes");
    assert!(second_growth_bytes < 64 << 10, "the second flood took {second_growth_bytes} more bytes");
    cluster.assert_undisturbed(200_000);
}
