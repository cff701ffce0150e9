//! Every set of two or three servers goes missing for a long time, while the others run on, restart or are redeployed.
//! No key may get a second room, and bound and new keys must work once the servers are back.

mod lost_servers;
mod partitions;
mod random_sides;

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::RoomId;

use crate::harness::{Network, build_create_request, unwrap_creation};

const KEY_COUNT: usize = 96;

#[derive(Clone, Copy, Debug)]
enum Event {
    None,
    PowerLossAtOnce,
    PowerLossLater,
    DeployWithEmptyDisks,
}

struct Execution {
    network: Network,
    room_ids: BTreeMap<usize, RoomId>,
    description: String,
    request_interval_ms: u64,
}

impl Execution {
    fn new(network: Network, description: String) -> Self {
        Self { network, room_ids: BTreeMap::new(), description, request_interval_ms: 0 }
    }

    fn apply_event(&mut self, indices: &[usize], event: Event) {
        for &index in indices {
            match event {
                Event::None => {}
                Event::PowerLossAtOnce | Event::PowerLossLater => self.network.restore_node(index),
                // The model does not copy rooms again, so the replicas stay and only the node's files are lost.
                Event::DeployWithEmptyDisks => {
                    self.network.nodes[index].disk = Default::default();
                    self.network.restore_node(index);
                    self.network.run_for_ms(3000);
                }
            }
        }
    }

    /// Returns the running nodes of each side.
    fn list_sides(&self) -> [Vec<usize>; 2] {
        let nodes = &self.network.nodes;
        let running_indices = || (0..nodes.len()).filter(|index| nodes[*index].cluster.is_some());
        [0, 1].map(|side| running_indices().filter(|index| nodes[*index].side == side).collect())
    }

    /// Sends the first `key_count` keys to the nodes at `indices`, and returns those that succeed.
    fn request_keys(&mut self, indices: &[usize], key_count: usize) -> BTreeSet<usize> {
        self.request_listed_keys(indices, Vec::from_iter(0..key_count))
    }

    fn request_listed_keys(&mut self, indices: &[usize], key_indices: Vec<usize>) -> BTreeSet<usize> {
        let send_request = |key_index: usize| {
            let request = build_create_request(Some(&format!("key {key_index}")));
            self.network.run_for_ms(self.request_interval_ms);
            (key_index, self.network.send_request(indices[key_index % indices.len()], request))
        };
        let mut successful_keys = BTreeSet::new();
        for (key_index, request_id) in Vec::from_iter(key_indices.into_iter().map(send_request)) {
            if let Ok(room) = unwrap_creation(self.network.wait_for_response(request_id)) {
                let first_room_id = *self.room_ids.entry(key_index).or_insert(room.room_id);
                assert_eq!(room.room_id, first_room_id, "key {key_index} has a second room: {}", self.description);
                successful_keys.insert(key_index);
            }
        }
        successful_keys
    }

    /// Advances the clocks in steps that no node takes for a stall of its own.
    fn skip_seconds(&mut self, duration_s: u64) {
        for _ in 0..duration_s {
            self.network.now_us += 990_000;
            self.network.run_for_ms(10);
        }
    }
}

fn check_outage(server_count: usize, missing_mask: u32, event: Event) {
    let (missing, others): (Vec<_>, Vec<_>) = (0..server_count).partition(|index| missing_mask >> index & 1 == 1);
    let description = format!("{missing:?} of {server_count} servers are missing, {event:?}");
    let execution = &mut Execution::new(Network::new(missing_mask.into()).with_servers(server_count), description);
    execution.skip_seconds(20);
    assert_eq!(execution.request_keys(&others, KEY_COUNT / 2).len(), KEY_COUNT / 2);
    missing.iter().for_each(|index| execution.network.nodes[*index].side = 1);
    execution.request_keys(&missing, KEY_COUNT);
    if !matches!(event, Event::PowerLossAtOnce) {
        execution.skip_seconds(80);
    }
    execution.apply_event(&others, event);
    for duration_s in [80, 700] {
        execution.skip_seconds(duration_s);
        execution.request_keys(&others, KEY_COUNT);
    }
    missing.iter().for_each(|index| execution.network.nodes[*index].side = 0);
    execution.network.run_for_ms(12_000);
    assert_eq!(execution.request_keys(&others, 2 * KEY_COUNT).len(), 2 * KEY_COUNT, "{}", execution.description);
}

fn check_outages(server_counts: &[usize], event: Event) {
    for &server_count in server_counts {
        let is_outage = |mask: &u32| (2..server_count.min(4)).contains(&(mask.count_ones() as usize));
        (0..1 << server_count).filter(is_outage).for_each(|mask| check_outage(server_count, mask, event));
    }
}

#[test]
fn no_outage_makes_a_second_room() {
    check_outages(&[4, 6], Event::None);
}

#[test]
fn no_outage_with_a_power_loss_makes_a_second_room() {
    check_outages(&[4, 5], Event::PowerLossAtOnce);
}

#[test]
fn no_outage_before_a_power_loss_makes_a_second_room() {
    check_outages(&[4, 5], Event::PowerLossLater);
}

#[test]
fn no_outage_before_a_deploy_makes_a_second_room() {
    check_outages(&[7], Event::DeployWithEmptyDisks);
}

#[test]
fn the_loss_of_the_smaller_of_two_zones_makes_no_second_room_and_no_lasting_refusal() {
    for seed in 0..4 {
        let mut network = Network::new(seed);
        (0..7).for_each(|index| network.add_server(index % 2, 1));
        let execution = &mut Execution::new(network, format!("seed {seed}"));
        execution.network.run_for_ms(25_000);
        [1, 3, 5].into_iter().for_each(|index| execution.network.nodes[index].side = 1);
        execution.request_keys(&[1, 3, 5], KEY_COUNT);
        execution.network.run_for_ms(80_000);
        assert_eq!(execution.request_keys(&[0, 2], KEY_COUNT).len(), KEY_COUNT, "seed {seed}");
    }
}
