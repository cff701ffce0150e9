//! Creation while the requests exceed what the registry can handle, and the backend repeats those without an answer.

use std::collections::{BTreeMap, BTreeSet};

use framelog_cluster::{ApiError, UnavailableReason};
use rand::RngExt;

use crate::harness::{Network, build_create_request, unwrap_creation};
use crate::members::find_leader;

const FIRST_TIMEOUT_US: u64 = 250_000;
const MAX_TIMEOUT_US: u64 = 2_000_000;
const KEY_LIFETIME_US: u64 = 6_000_000;

/// Sends each key to random servers, with doubling timeouts, until it has a room or [`KEY_LIFETIME_US`] has passed.
#[derive(Default)]
struct Backend {
    /// The time of each key's first request.
    start_times_us: Vec<u64>,
    /// The time of the next attempt, the key's index and that attempt's timeout.
    attempts: BTreeSet<(u64, usize, u64)>,
    key_indices_by_request: BTreeMap<u64, usize>,
    created_key_indices: BTreeSet<usize>,
}

#[derive(Debug, Default)]
struct Figures {
    /// The keys that have got their first answer with a room.
    created_count: usize,
    /// The rooms that leaders have started.
    started_count: usize,
    max_latency_us: u64,
    error_count: usize,
}

impl Backend {
    fn run_load(&mut self, network: &mut Network, keys_per_s: usize, duration_ms: usize) -> Figures {
        let (mut figures, room_count) = (Figures::default(), network.world.rooms.len());
        for step in 0..duration_ms {
            for _ in step * keys_per_s / 1000..(step + 1) * keys_per_s / 1000 {
                self.attempts.insert((network.now_us, self.start_times_us.len(), FIRST_TIMEOUT_US));
                self.start_times_us.push(network.now_us);
            }
            self.send_due_attempts(network);
            network.run_for_ms(1);
            for (request_id, response) in std::mem::take(&mut network.responses) {
                let key_index = self.key_indices_by_request.remove(&request_id).unwrap();
                if unwrap_creation(response).is_err() {
                    figures.error_count += 1;
                } else if self.created_key_indices.insert(key_index) {
                    figures.created_count += 1;
                    figures.max_latency_us =
                        figures.max_latency_us.max(network.now_us - self.start_times_us[key_index]);
                }
            }
        }
        Figures { started_count: network.world.rooms.len() - room_count, ..figures }
    }

    fn send_due_attempts(&mut self, network: &mut Network) {
        while let Some(&(_, key_index, timeout_us)) =
            self.attempts.first().filter(|attempt| attempt.0 <= network.now_us)
        {
            self.attempts.pop_first();
            if !self.created_key_indices.contains(&key_index)
                && network.now_us < self.start_times_us[key_index] + KEY_LIFETIME_US
            {
                let node_index = network.rng.random_range(0..network.nodes.len());
                let request_id =
                    network.send_request(node_index, build_create_request(Some(&format!("key {key_index}"))));
                self.key_indices_by_request.insert(request_id, key_index);
                self.attempts.insert((network.now_us + timeout_us, key_index, MAX_TIMEOUT_US.min(2 * timeout_us)));
            }
        }
    }
}

fn start_network(server_count: usize) -> Network {
    let mut network = Network::new(server_count as u64);
    network.config.room_capacity = 100_000;
    network.with_servers(server_count)
}

/// `capacity_per_s` is a rate that the registry carries at `byte_cost_ns` without an error.
#[track_caller]
fn assert_goodput(server_count: usize, byte_cost_ns: u64, capacity_per_s: usize, load_factor: usize) {
    let (mut network, mut backend) = (start_network(server_count), Backend::default());
    network.registry_byte_cost_ns = byte_cost_ns;
    let figures = backend.run_load(&mut network, capacity_per_s, 2000);
    assert_eq!(figures.error_count, 0, "{figures:?}");
    backend.run_load(&mut network, load_factor * capacity_per_s, 2000);
    let figures = backend.run_load(&mut network, load_factor * capacity_per_s, 3000);
    println!("{server_count} servers at {load_factor} times {capacity_per_s} a second: {figures:?}");
    assert!(figures.created_count >= 3 * capacity_per_s * 8 / 10, "{figures:?}");
    assert!(figures.started_count <= figures.created_count * 12 / 10, "{figures:?}");
    backend.attempts.clear();
    backend.run_load(&mut network, capacity_per_s / 10, 4000);
    let figures = backend.run_load(&mut network, capacity_per_s / 10, 1000);
    assert!(figures.created_count >= capacity_per_s / 11, "{figures:?}");
    assert!(figures.error_count == 0 && figures.max_latency_us < FIRST_TIMEOUT_US, "{figures:?}");
}

#[test]
fn goodput_of_three_servers_stays_near_capacity_at_two_and_four_times_that_load() {
    [2, 4].into_iter().for_each(|load_factor| assert_goodput(3, 12_000, 900, load_factor));
}

#[test]
fn goodput_of_30_servers_stays_near_capacity_at_three_times_that_load() {
    assert_goodput(30, 3000, 2000, 3);
}

/// Returns the results of `request_count` requests that one node gets at once. `after_ms` later it calls `run_action`.
fn send_burst(
    network: &mut Network,
    (node_index, request_count): (usize, usize),
    after_ms: u64,
    run_action: impl FnOnce(&mut Network),
) -> Vec<Result<(), ApiError>> {
    let requests = (0..request_count).map(|_| network.send_request(node_index, build_create_request(None)));
    let request_ids = Vec::from_iter(requests);
    network.run_for_ms(after_ms);
    run_action(network);
    network.run_for_ms(3600 - after_ms);
    Vec::from_iter(request_ids.iter().map(|id| unwrap_creation(network.responses.remove(id).unwrap()).map(drop)))
}

#[test]
fn a_burst_on_one_server_is_not_refused_at_any_round_trip() {
    for (server_count, delay_us) in [(60, 0), (6, 15_000), (6, 50_000)] {
        let mut network = start_network(server_count);
        network.delay_us = delay_us;
        network.run_for_ms(20_000);
        let node_index = (find_leader(&network, 0) + 1) % server_count;
        let results = send_burst(&mut network, (node_index, 440), 0, |_| {});
        assert_eq!(results.iter().find(|result| result.is_err()), None, "delay_us = {delay_us}");
    }
}

#[test]
fn queued_requests_outlast_a_short_outage_of_the_registry_and_report_a_long_one() {
    for is_outage_short in [true, false] {
        let mut network = start_network(3);
        let set_paused =
            |network: &mut Network, is_paused| (1..3).for_each(|index| network.nodes[index].is_paused = is_paused);
        set_paused(&mut network, true);
        network.run_for_ms(1000);
        for result in send_burst(&mut network, (0, 440), 1500, |network| set_paused(network, !is_outage_short)) {
            let is_reported =
                matches!(result, Err(ApiError::Unavailable { reason: UnavailableReason::Registry(_), .. }));
            assert!(if is_outage_short { result.is_ok() } else { is_reported }, "{result:?}");
        }
    }
}
