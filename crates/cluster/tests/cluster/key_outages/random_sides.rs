//! Servers move between the sides of a partition, restart, drain, join and lose a disk, at intervals that range from one
//! phase of a change of the voters to the removal of a failed one. `FRAMELOG_SEED_COUNT` sets the number of seeds.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Execution;
use crate::harness::Network;
use crate::lifecycle::exit_nodes;

const DEFAULT_SEED_COUNT: u64 = 40;
const EVENT_COUNT: usize = 12;
const KEYS_PER_EVENT: usize = 4;
const DELAYS_MS: [u64; 10] = [50, 150, 250, 400, 2000, 4500, 15_000, 30_000, 64_000, 80_000];

impl Execution {
    fn apply_random_event(&mut self, zone_count: usize, has_wiped_disk: &mut bool) {
        let network = &mut self.network;
        let (index, side) = (network.rng.random_range(0..network.nodes.len()), network.rng.random_range(0..2));
        let event = match network.rng.random_range(0..8) {
            0 => {
                network.add_server(index % zone_count, 1);
                network.nodes.last_mut().unwrap().side = side;
                "a server joins the zone of"
            }
            1 if network.nodes[index].cluster.is_some() => {
                network.call_node(index, |cluster, _, _| cluster.begin_drain());
                network.run_for_ms(DELAYS_MS[index % 5]);
                exit_nodes(network, &[index]);
                "drain"
            }
            2 if !std::mem::replace(has_wiped_disk, true) => {
                network.nodes[index].side = side;
                network.start_node_with_empty_disk(index);
                "wipe"
            }
            3 => {
                network.nodes[index].side = side;
                let indices =
                    Vec::from_iter((0..network.nodes.len()).filter(|other| network.nodes[*other].side == side));
                indices.into_iter().for_each(|index| network.restore_node(index));
                "restart the side with"
            }
            _ => {
                network.nodes[index].side = side;
                network.nodes[index].cluster.is_none().then(|| network.restore_node(index));
                "move"
            }
        };
        self.description += &format!("; {} ms: {event} {index} on side {side}", network.now_us / 1000);
    }
}

fn check_seed(seed: u64) {
    let mut network = Network::new(seed);
    let (server_count, zone_count) = (network.rng.random_range(3..=7), network.rng.random_range(1..=3));
    (0..server_count).for_each(|index| network.add_server(index % zone_count, 1));
    network.config.seed_addresses = network.nodes.iter().map(|node| node.member.peer_address).collect();
    network.run_for_ms(15_000);
    let sides = Vec::from_iter((0..server_count).map(|_| network.rng.random_range(0..2)));
    network.nodes.iter_mut().zip(&sides).for_each(|(node, side)| node.side = *side);
    let execution = &mut Execution::new(network, format!("seed {seed}, {zone_count} zones, sides {sides:?}"));
    let (mut has_wiped_disk, mut key_count) = (false, 2 * KEYS_PER_EVENT);
    for _ in 0..EVENT_COUNT {
        let delay_ms = *DELAYS_MS.choose(&mut execution.network.rng).unwrap();
        execution.network.run_for_ms(delay_ms);
        if delay_ms >= 4500 {
            key_count += KEYS_PER_EVENT;
            for side in execution.list_sides().iter().filter(|side| !side.is_empty()) {
                execution.request_listed_keys(side, Vec::from_iter(key_count - 3 * KEYS_PER_EVENT..key_count));
            }
        }
        execution.apply_random_event(zone_count, &mut has_wiped_disk);
    }
    let network = &mut execution.network;
    for index in 0..network.nodes.len() {
        network.nodes[index].side = 0;
        network.nodes[index].cluster.is_none().then(|| network.restore_node(index));
    }
    network.run_for_ms(20_000);
    let new_keys = Vec::from_iter(key_count..key_count + KEYS_PER_EVENT);
    let bound_count = execution.request_listed_keys(&[0, 1, 2], new_keys).len();
    assert_eq!(bound_count, KEYS_PER_EVENT, "keys do not resume: {}", execution.description);
}

#[test]
fn no_random_sequence_of_side_changes_makes_a_second_room() {
    let seed_count = std::env::var("FRAMELOG_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let has_failed = |seed: &u64| std::panic::catch_unwind(|| check_seed(*seed)).is_err();
    assert_eq!(Vec::from_iter((0..seed_count).filter(has_failed)), [0; 0], "failed seeds");
}
