//! The answers to new keys, repeated keys and unknown rooms in the two minutes after a fault. `--nocapture` prints them.

use framelog_cluster::{ApiError, ApiRequest, ApiResponse};
use framelog_protocol::RoomId;

use crate::harness::{Network, build_create_request};
use crate::lifecycle::drain_nodes;

const OLD_KEY_COUNT: usize = 50;
const STEP_COUNT: usize = 480;
const STEP_MS: u64 = 250;
const KINDS: [&str; 4] = ["new key", "no key", "old key", "unknown room"];

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    refusal_count: usize,
    /// From the fault until the last request that was refused.
    last_refusal_ms: u64,
    max_success_latency_ms: u64,
}

/// Applies a fault, and returns the nodes that then get the requests.
type Fault = fn(&mut Network) -> Vec<usize>;

fn stop_nodes(network: &mut Network, indices: &[usize]) -> Vec<usize> {
    indices.iter().for_each(|index| network.stop_node(*index));
    (0..network.nodes.len()).filter(|index| network.nodes[*index].cluster.is_some()).collect()
}

/// Returns a tally for each of [`KINDS`]. Panics at a wrong answer.
fn tally_answers(name: &str, server_count: usize, apply_fault: impl FnOnce(&mut Network) -> Vec<usize>) -> [Tally; 4] {
    let mut network = Network::new(server_count as u64);
    network.config.room_capacity = 2000;
    let mut network = network.with_servers(server_count);
    network.run_for_ms(20_000);
    let create_room = |index| network.create_room(0, Some(&format!("old {index}"))).unwrap().room_id;
    let old_room_ids = Vec::from_iter((0..OLD_KEY_COUNT).map(create_room));
    network.run_for_ms(1000);
    let indices = apply_fault(&mut network);
    let (mut tallies, mut pending, fault_us) = ([Tally::default(); 4], Vec::new(), network.now_us);
    for step in 0..STEP_COUNT + 16 {
        let requests = [
            build_create_request(Some(&format!("new {step}"))),
            build_create_request(None),
            build_create_request(Some(&format!("old {}", step % OLD_KEY_COUNT))),
            ApiRequest::InspectRoom { room_id: RoomId((step as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)) },
        ];
        for (kind, request) in requests.into_iter().enumerate().filter(|_| step < STEP_COUNT) {
            pending.push((network.send_request(indices[step % indices.len()], request), kind, step, network.now_us));
        }
        for _ in 0..STEP_MS {
            network.run_for_ms(1);
            pending.retain(|&(request_id, kind, step, sent_us)| {
                let tally: &mut Tally = &mut tallies[kind];
                match (kind, network.responses.remove(&request_id)) {
                    (_, None) => return true,
                    (_, Some(ApiResponse::Error(ApiError::Unavailable { .. }))) => {
                        tally.refusal_count += 1;
                        tally.last_refusal_ms = tally.last_refusal_ms.max((sent_us - fault_us) / 1000);
                        return false;
                    }
                    (0 | 1, Some(ApiResponse::Created(_))) | (3, Some(ApiResponse::Error(ApiError::RoomNotFound))) => {}
                    (2, Some(ApiResponse::Created(room))) if room.room_id == old_room_ids[step % OLD_KEY_COUNT] => {}
                    (_, response) => panic!("{name}: {} at step {step} gives {response:?}", KINDS[kind]),
                }
                tally.max_success_latency_ms = tally.max_success_latency_ms.max((network.now_us - sent_us) / 1000);
                false
            });
        }
    }
    assert!(pending.is_empty(), "{name}: requests without a response: {pending:?}");
    let format_tally = |tally: Tally| {
        format!(
            "{} (until {} s), {} ms",
            tally.refusal_count,
            tally.last_refusal_ms / 1000,
            tally.max_success_latency_ms
        )
    };
    println!("| {name} | {} |", tallies.map(format_tally).join(" | "));
    tallies
}

#[test]
fn after_the_death_of_any_one_of_twelve_servers_nothing_is_refused_or_takes_over_a_second() {
    for victim in 0..12 {
        let tallies =
            tally_answers(&format!("server {victim} of 12 dies"), 12, |network| stop_nodes(network, &[victim]));
        let is_served = |tally: &Tally| tally.refusal_count == 0 && tally.max_success_latency_ms <= 1000;
        assert!(tallies.iter().all(is_served), "victim = {victim}: {tallies:?}");
    }
}

#[test]
fn answers_resume_within_10_s_of_a_fault_that_needs_no_operator() {
    let cases: [(&str, usize, Fault); 6] = [
        ("no fault", 12, |network| stop_nodes(network, &[])),
        ("a zone of 12 dies", 12, |network| stop_nodes(network, &[0, 3, 6, 9])),
        ("3 of 9 in three zones get new ids", 9, |network| {
            (0..3).for_each(|zone_index| network.add_server(zone_index, 1));
            stop_nodes(network, &[3, 4, 5])
        }),
        ("all 12 restart", 12, |network| {
            (0..12).for_each(|index| network.restore_node(index));
            stop_nodes(network, &[])
        }),
        ("11 of 12 restart, and one dies", 12, |network| {
            (0..11).for_each(|index| network.restore_node(index));
            stop_nodes(network, &[11])
        }),
        ("1 of 3 dies", 3, |network| stop_nodes(network, &[0])),
    ];
    let results = cases.map(|(name, server_count, fault)| (name, tally_answers(name, server_count, fault)));
    for (name, tallies) in results {
        assert!(tallies.iter().all(|tally| tally.last_refusal_ms < 10_000), "{name}: {tallies:?}");
    }
}

#[test]
fn servers_without_a_majority_refuse_every_request() {
    let cases: [(&str, usize, Fault); 2] = [
        ("4 of 12 are cut off, and are asked", 12, |network| {
            let indices = vec![0, 3, 6, 9];
            indices.iter().for_each(|index| network.nodes[*index].side = 1);
            indices
        }),
        ("1 of 3 drains and returns empty as another dies", 3, |network| {
            drain_nodes(network, &[1]);
            network.start_node_with_empty_disk(1);
            stop_nodes(network, &[0])
        }),
    ];
    let results = cases.map(|(name, server_count, fault)| (name, tally_answers(name, server_count, fault)));
    for (name, [new_keys, keyless, _, unknown_rooms]) in results {
        let refusal_counts = [new_keys, keyless, unknown_rooms].map(|tally| tally.refusal_count);
        assert_eq!(refusal_counts, [STEP_COUNT; 3], "{name}");
    }
}
