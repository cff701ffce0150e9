//! Seeded schedules of drains, crashes, reboots and partitions. No server that has completed its drain is needed again,
//! unless another reboots afterwards while the first is still listed as a voter. An empty disk under its id then suffices.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::{is_api_complete, must_exit_with_disk, poll_drain};
use crate::harness::Network;

const ACTION_COUNT: usize = 16;
/// A drain can end this long after the other voters' last acknowledgement: two passes of the leader, and two commits.
const EXIT_DELAY_US: u64 = 250_000;

struct Schedule {
    network: Network,
    draining_indices: BTreeSet<usize>,
    /// The servers that have completed a drain, and have not started since.
    drained_indices: BTreeSet<usize>,
    /// Those that were listed as voters at their exit.
    drained_voter_indices: BTreeSet<usize>,
    /// Those that were listed at a later reboot too.
    awaited_indices: BTreeSet<usize>,
    reboot_us: u64,
}

impl Schedule {
    fn choose_server(&mut self, is_running: bool) -> Option<usize> {
        let nodes = self.network.nodes.iter().enumerate();
        let indices = nodes.filter(|(_, node)| node.cluster.is_some() == is_running).map(|(index, _)| index);
        indices.choose(&mut self.network.rng)
    }

    fn list_voters(&self, index: usize) -> BTreeSet<usize> {
        let status = self.network.nodes[index].registry.as_ref().unwrap().driver.get_status();
        status.voter_ids.iter().map(|voter_id| voter_id.0 as usize).collect()
    }

    fn update_seeds(&mut self) {
        let nodes = self.network.nodes.iter().enumerate().filter(|(index, _)| !self.drained_indices.contains(index));
        self.network.config.seed_addresses = nodes.map(|(_, node)| node.member.peer_address).collect();
    }

    fn start_server(&mut self, index: usize) {
        self.update_seeds();
        self.drained_voter_indices.remove(&index);
        if self.drained_indices.remove(&index) && (self.network.rng.random() || self.awaited_indices.contains(&index)) {
            self.network.start_node_with_empty_disk(index);
        } else {
            self.network.start_node(index);
        }
    }

    fn add_server(&mut self) {
        self.update_seeds();
        self.network.add_server(self.network.nodes.len() % 3, 1);
    }

    fn stop_server(&mut self, index: usize) {
        self.draining_indices.remove(&index);
        self.network.stop_node(index);
    }

    /// A draining server exits once it is drained, or with its disk once too few servers stay.
    fn run_for_ms(&mut self, duration_ms: u64) {
        for step_index in 1..=duration_ms / 10 {
            self.network.run_for_ms(10);
            for index in self.draining_indices.clone() {
                let is_drained = poll_drain(&mut self.network, index);
                let is_last = must_exit_with_disk(&mut self.network, index);
                if is_drained || is_last && step_index.is_multiple_of(100) {
                    println!("{} us: server {index} exits, drained: {is_drained}", self.network.now_us);
                    if is_drained && self.list_voters(index).contains(&index) {
                        self.drained_voter_indices.insert(index);
                        self.awaited_indices
                            .extend((self.network.now_us < self.reboot_us + EXIT_DELAY_US).then_some(index));
                    }
                    self.network.call_node(index, |cluster, now_us, host| cluster.leave(now_us, host, is_drained));
                    self.drained_indices.extend(is_drained.then_some(index));
                    self.stop_server(index);
                }
            }
        }
    }

    fn run_action(&mut self) -> Option<(&'static str, usize)> {
        let kind = self.network.rng.random_range(0..20);
        let index = self.choose_server(kind < 13)?;
        let name = match kind {
            0..7 => {
                self.network.call_node(index, |cluster, _, _| cluster.begin_drain());
                self.draining_indices.insert(index);
                "drain"
            }
            7 => {
                self.stop_server(index);
                "kill"
            }
            8..11 => {
                self.awaited_indices.extend(&self.drained_voter_indices & &self.list_voters(index));
                self.reboot_us = self.network.now_us;
                self.stop_server(index);
                self.network.nodes[index].host_memory = Default::default();
                "power loss"
            }
            11 => {
                self.network.nodes[index].side = 1;
                "partition"
            }
            12 => {
                self.network.nodes.iter_mut().for_each(|node| node.side = 0);
                "heal"
            }
            13..15 => {
                self.add_server();
                "addition"
            }
            _ => {
                self.start_server(index);
                "start"
            }
        };
        Some((name, index))
    }
}

fn run_schedule(seed: u64) {
    let network = Network::new(seed).with_servers([3, 3, 3, 4, 5, 6, 9][seed as usize % 7]);
    let [draining_indices, drained_indices, drained_voter_indices, awaited_indices] = Default::default();
    let mut schedule =
        Schedule { network, draining_indices, drained_indices, drained_voter_indices, awaited_indices, reboot_us: 0 };
    for _ in 0..schedule.network.rng.random_range(2..=ACTION_COUNT) {
        let action = schedule.run_action();
        println!("{} us: {action:?}", schedule.network.now_us);
        let max_delay_ms =
            [50, 500, 500, 2000, 2000, 2000, 6000, 6000, 90_000][schedule.network.rng.random_range(0..9)];
        let delay_ms = schedule.network.rng.random_range(0..max_delay_ms);
        schedule.run_for_ms(delay_ms);
    }
    schedule.network.nodes.iter_mut().for_each(|node| node.side = 0);
    for _ in 0..3 {
        (&schedule.awaited_indices & &schedule.drained_indices)
            .into_iter()
            .for_each(|index| schedule.start_server(index));
        let indices = (0..schedule.network.nodes.len()).filter(|index| !schedule.drained_indices.contains(index));
        let (running_indices, stopped_indices): (Vec<_>, Vec<_>) =
            indices.partition(|index| schedule.network.nodes[*index].cluster.is_some());
        let staying_count = running_indices.len() + stopped_indices.len() - schedule.draining_indices.len();
        stopped_indices.into_iter().for_each(|index| schedule.start_server(index));
        (staying_count..3).for_each(|_| schedule.add_server());
        schedule.run_for_ms(8000);
    }
    assert_eq!(schedule.draining_indices, BTreeSet::new(), "these drains do not end");
    let index = schedule.choose_server(true).unwrap();
    let status = schedule.network.call_node(index, |cluster, _, _| cluster.get_registry_status().cloned());
    assert!(is_api_complete(&mut schedule.network, index), "server {index} refuses requests: {status:?}");
}

fn list_failing_seeds(seeds: Range<u64>) -> Vec<u64> {
    let has_failed = |seed: &u64| {
        println!("seed {seed}");
        std::panic::catch_unwind(|| run_schedule(*seed)).is_err()
    };
    seeds.filter(has_failed).collect()
}

#[test]
fn no_drained_server_is_needed_again() {
    assert_eq!(list_failing_seeds(0..42), []);
}

/// A zone with most voters loses power just after a drain, before the others have applied that.
#[test]
fn a_sweep_awaits_no_server_that_has_just_drained() {
    run_schedule(1152);
}

/// `FRAMELOG_SEEDS=FIRST..END` selects other seeds.
#[test]
#[ignore = "takes minutes"]
fn deep_random_drains() {
    let text = std::env::var("FRAMELOG_SEEDS").unwrap_or("42..2000".to_owned());
    let (first, end) = text.split_once("..").expect("FRAMELOG_SEEDS has the form FIRST..END");
    assert_eq!(list_failing_seeds(first.parse().unwrap()..end.parse().unwrap()), []);
}
