//! Repeated creation requests under overlapping random faults. `FRAMELOG_SEED_COUNT` sets the number of seeds.

use std::collections::BTreeMap;
use std::ops::Range;

use framelog_cluster::ApiResponse;
use rand::RngExt;

use crate::harness::{Network, build_create_request};

const DEFAULT_SEED_COUNT: u64 = 64;
const THREAD_COUNT: u64 = 8;
const MAX_SERVER_COUNT: usize = 9;
/// Each key is requested over this long.
const RETRY_DURATION_MS: usize = 6000;
const REQUEST_INTERVAL_MS: usize = 20;
const REQUESTS_PER_KEY: usize = 5;

struct Run {
    network: Network,
    /// The node indices of each server.
    servers: Vec<Vec<usize>>,
    zone_count: usize,
    /// The only server that may lose its disk, because the model does not copy rooms again.
    damaged_server: usize,
    /// The kinds of fault that this seed draws from.
    fault_kinds: Vec<u32>,
}

impl Run {
    fn add_server(&mut self) {
        let (first_index, thread_count) = (self.network.nodes.len(), 1 + u16::from(self.network.rng.random_bool(0.2)));
        self.network.add_server(self.servers.len() % self.zone_count, thread_count);
        self.servers.push((first_index..self.network.nodes.len()).collect());
    }

    fn restart_server(&mut self, server: usize) {
        let is_damaged = server == self.damaged_server && self.network.rng.random_bool(0.5);
        for index in self.servers[server].clone() {
            if is_damaged { self.network.start_node_with_empty_disk(index) } else { self.network.restore_node(index) }
        }
    }

    fn start_stopped_servers(&mut self, probability: f64) {
        for server in 0..self.servers.len() {
            if self.network.nodes[self.servers[server][0]].cluster.is_none()
                && self.network.rng.random_bool(probability)
            {
                self.restart_server(server);
            }
        }
    }

    fn heal_network(&mut self) {
        self.network.blocked_links.clear();
        self.network.nodes.iter_mut().for_each(|node| (node.side, node.is_paused) = (0, false));
    }

    fn inject_fault(&mut self) {
        let Self { network, servers, .. } = self;
        let server = network.rng.random_range(0..servers.len());
        match self.fault_kinds[network.rng.random_range(0..self.fault_kinds.len())] {
            0 => servers[server].iter().for_each(|index| network.stop_node(*index)),
            1 => self.restart_server(server),
            2 => (0..network.nodes.len()).for_each(|index| network.stop_node(index)),
            3 => servers[server].iter().for_each(|index| network.nodes[*index].is_paused = true),
            4 => {
                for indices in servers {
                    let side = network.rng.random_range(0..2);
                    indices.iter().for_each(|index| network.nodes[*index].side = side);
                }
            }
            5 => {
                let zone = network.nodes[servers[server][0]].member.zone;
                network.nodes.iter_mut().for_each(|node| node.side = usize::from(node.member.zone == zone));
            }
            6 => {
                for _ in 0..servers.len() {
                    let [senders, receivers] = [(); 2].map(|()| &servers[network.rng.random_range(0..servers.len())]);
                    for sender in senders.iter().filter(|_| senders != receivers) {
                        network.blocked_links.extend(receivers.iter().map(|receiver| (*sender, *receiver)));
                    }
                }
            }
            // Servers that join one side of a partition can give it a majority, which is outside the guarantees.
            7 if servers.len() < MAX_SERVER_COUNT && network.nodes.iter().all(|node| node.side == 0) => {
                self.add_server()
            }
            _ => self.heal_network(),
        }
    }
}

/// Returns the numbers of successful repetitions and of second rooms.
fn run_seed(seed: u64) -> (usize, usize) {
    let mut network = Network::new(seed);
    let rng = &mut network.rng;
    let (server_count, zone_count) = (rng.random_range(3..=7), rng.random_range(1..=4).min(3));
    let fault_kinds = (0..8).filter(|_| rng.random_bool(0.5)).chain([8]).collect();
    let damaged_server = rng.random_range(0..server_count);
    let fault_probability = [0.005, 0.02, 0.1][rng.random_range(0..3)];
    let warmup_ms = [2000, 12_000][rng.random_range(0..2)];
    let loss_probability = [0.0, 0.02, 0.1][rng.random_range(0..3)];
    let mut run = Run { network, servers: Vec::new(), zone_count, damaged_server, fault_kinds };
    (0..server_count).for_each(|_| run.add_server());
    run.network.run_for_ms(warmup_ms);
    run.network.loss_probability = loss_probability;
    let mut keys = BTreeMap::new();
    for step in 0..1000 {
        if run.network.rng.random_bool(fault_probability) {
            run.inject_fault();
        }
        run.start_stopped_servers(0.02);
        let network = &mut run.network;
        let age =
            network.rng.random_range(0..RETRY_DURATION_MS / REQUEST_INTERVAL_MS) >> network.rng.random_range(0..6);
        let key = format!("key {}", (step + RETRY_DURATION_MS - age) / REQUESTS_PER_KEY);
        let index = network.rng.random_range(0..network.nodes.len());
        if network.nodes[index].cluster.is_some() && !network.nodes[index].is_paused {
            keys.insert(network.send_request(index, build_create_request(Some(&key))), key);
        }
        network.run_for_ms(REQUEST_INTERVAL_MS as u64);
    }
    run.heal_network();
    run.start_stopped_servers(1.0);
    run.network.loss_probability = 0.0;
    run.network.run_for_ms(20_000);
    assert!(run.network.create_room(0, Some("after the faults")).is_ok(), "seed {seed}: creation does not resume");
    let mut room_ids = BTreeMap::new();
    let (mut repetition_count, mut second_room_count) = (0, 0);
    for (request_id, key) in keys {
        if let Some(ApiResponse::Created(room)) = run.network.responses.get(&request_id)
            && let Some(earlier_room_id) = room_ids.insert(key, room.room_id)
        {
            repetition_count += 1;
            second_room_count += usize::from(earlier_room_id != room.room_id);
        }
    }
    (repetition_count, second_room_count)
}

#[test]
fn repeated_requests_make_one_room_under_random_faults() {
    let seed_count = std::env::var("FRAMELOG_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let results: Vec<_> = std::thread::scope(|scope| {
        let get_seeds = |index| index * seed_count / THREAD_COUNT..(index + 1) * seed_count / THREAD_COUNT;
        let spawn_thread = |seeds: Range<u64>| scope.spawn(move || Vec::from_iter(seeds.map(run_seed)));
        let threads = Vec::from_iter((0..THREAD_COUNT).map(get_seeds).map(spawn_thread));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let failed_seeds = Vec::from_iter((0..).zip(&results).filter(|(_, result)| result.1 > 0).map(|(seed, _)| seed));
    let repetition_count: usize = results.iter().map(|result| result.0).sum();
    println!("{seed_count} seeds, {repetition_count} successful repetitions, {} failed seeds", failed_seeds.len());
    assert_eq!(failed_seeds, [0; 0], "seeds with a second room");
    assert!(repetition_count as u64 >= 300 * seed_count, "only {repetition_count} repetitions succeeded");
}
