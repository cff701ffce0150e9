//! Seeded schedules of faults under concurrent requests.

use std::ops::Range;

use framelog_metadata::{MemberState, Request};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::checker::Checker;
use crate::harness::{Harness, MS, SECOND, get_id};
use crate::server::Disk;

const FAULT_DURATION_US: u64 = 60 * SECOND;
const STEP_US: u64 = 10 * MS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Damage {
    /// One server at a time has an empty, old, earlier or forgotten disk. No commit may be lost, and only a zone with most
    /// voters may cause a sweep.
    OneDisk,
    /// Any servers have old disks that the marker exposes, and any but one empty disks. Their rooms survive, so sweeps
    /// lose nothing. With only empty disks they would see a first start.
    ExposedDisks,
    /// The same, but a disk takes its rooms with it unless it has the last copy. Servers also stay away until they are lost,
    /// and an operator discards the logs.
    LastCopies,
    /// A planted bug: the marker verifies old disks.
    FalseMarker,
}

struct Schedule {
    harness: Harness,
    damage: Damage,
    /// Each server's earlier disk, and whether it was left as a whole, with its marker.
    backups: Vec<Option<(Disk, bool)>>,
    damaged_index: Option<usize>,
    /// An operator's `forget` may be in progress until then.
    forgetting_until_us: u64,
    draining_indices: Vec<usize>,
    has_had_long_outage: bool,
    /// One zone has had most voters since all servers were last ready. Its reboot then looks like its old disks.
    has_had_majority_zone: bool,
}

impl Schedule {
    fn damage_disk(&mut self, index: usize) {
        if self.damage == Damage::OneDisk && *self.damaged_index.get_or_insert(index) != index {
            return;
        }
        let disk = match (self.backups[index].take().filter(|_| self.harness.random.random_bool(0.8)), self.damage) {
            (None, Damage::ExposedDisks | Damage::LastCopies) if index == 0 => return,
            (None, _) => Disk::default(),
            (Some((backup, _)), Damage::FalseMarker) | (Some((backup, true)), Damage::OneDisk) => backup,
            (Some((backup, _)), Damage::OneDisk) if self.harness.random.random_bool(0.7) => backup.without_marker(),
            (Some((backup, _)), _) => backup.as_outdated(),
        };
        if self.damage == Damage::LastCopies {
            let mut rooms = std::mem::take(&mut self.harness.servers[index].rooms);
            rooms.retain(|room_id, _| self.harness.servers.iter().all(|server| !server.rooms.contains_key(room_id)));
            self.harness.servers[index].rooms = rooms;
        }
        self.harness.restart_with_disk(index, disk);
    }

    /// There is one long outage at most, so that no key expires.
    fn provoke_sweep(&mut self, index: usize) {
        let harness = &mut self.harness;
        if harness.random.random_bool(0.5) && !std::mem::replace(&mut self.has_had_long_outage, true) {
            harness.cut_power(index..harness.servers.len().min(index + 3));
            harness.run_for(70 * SECOND);
        }
        if let Some(&origin) = harness.list_running().choose(&mut harness.random) {
            harness.start_call(origin, |metadata| metadata.recover_group(&[], true));
        }
    }

    /// The server keeps running behind a partition, or returns later with the forgotten disk.
    fn forget_server(&mut self, index: usize) {
        let harness = &mut self.harness;
        let Some(&origin) = harness.list_running().choose(&mut harness.random) else { return };
        if self.damage == Damage::OneDisk && *self.damaged_index.get_or_insert(index) == index {
            harness.servers[index].side = 3;
            harness.start_call(origin, |metadata| metadata.forget_server(get_id(index)));
            self.forgetting_until_us = harness.now_us + 12 * SECOND;
        }
    }

    fn replace_forgotten_disks(&mut self) {
        for index in self.harness.list_running() {
            if self.harness.get_status(index).is_disk_forgotten {
                self.harness.restart_with_disk(index, Disk::default());
            }
        }
    }

    fn heal_network(&mut self) {
        self.harness.servers.iter_mut().for_each(|server| (server.side, server.sync_us) = (0, MS));
        self.harness.cut_links.clear();
        self.harness.loss_ratio = 0.0;
    }

    fn start_stopped_servers(&mut self, probability: f64) {
        for index in 0..self.harness.servers.len() {
            if self.harness.servers[index].process.is_none() && self.harness.random.random_bool(probability) {
                self.harness.start_servers([index]);
            }
        }
    }

    fn inject_fault(&mut self) {
        let harness = &mut self.harness;
        let server_count = harness.servers.len();
        let leader_id =
            harness.list_running().choose(&mut harness.random).and_then(|index| harness.get_status(*index).leader_id);
        let leader_id = leader_id.filter(|_| harness.random.random_bool(0.4));
        let index = leader_id.map_or_else(|| harness.random.random_range(0..server_count), |id| id.0 as usize);
        match harness.random.random_range(0..100) {
            0..10 => harness.kill_servers([index]),
            10..18 => harness.cut_power([index]),
            18..21 => harness.cut_power((index % 3..server_count).step_by(3)),
            21..24 => harness.cut_power(0..server_count),
            24..26 => harness.kill_servers(0..server_count),
            26..32 => {
                (0..server_count).for_each(|index| harness.servers[index].side = harness.random.random_range(0..2))
            }
            32..36 => harness.servers[index].side = 2,
            36..41 => _ = harness.cut_links.insert((index, harness.random.random_range(0..server_count))),
            41..45 => harness.loss_ratio = harness.random.random_range(0.0..0.3),
            45..50 => {
                harness.servers[index].paused_until_us = harness.now_us + harness.random.random_range(0..6 * SECOND)
            }
            50..54 => harness.servers[index].sync_us = harness.random.random_range(0..2 * SECOND),
            54..58 if harness.servers[index].process.is_some() => {
                harness.call_server(index, |metadata| metadata.start_drain());
                self.draining_indices.push(index);
            }
            58..68 => self.backups[index] = Some((harness.servers[index].disk.clone(), false)),
            68..72 => {
                harness.kill_servers([index]);
                let original = harness.servers[index].disk.clone();
                harness.restart_with_disk(index, original.without_marker());
                self.backups[index] = Some((original, true));
            }
            72..82 => self.damage_disk(index),
            // A server that leaves has no rooms, and these would keep theirs.
            82..88 if self.damage == Damage::LastCopies => self.provoke_sweep(index),
            82..85 => self.forget_server(index),
            85..88 => {
                for index in harness.list_running() {
                    if harness.get_status(index).is_vote_released {
                        harness.submit_request(index, Request::Leave);
                    }
                }
                self.replace_forgotten_disks();
            }
            _ => self.heal_network(),
        }
    }

    /// Another disk may be damaged once every server is ready, and knows the current voters.
    fn check_repair(&mut self) {
        let statuses =
            Vec::from_iter(self.harness.list_running().into_iter().map(|index| self.harness.get_status(index)));
        let has_same_voters = statuses
            .windows(2)
            .all(|pair| (&pair[0].voter_ids, pair[0].epoch_number) == (&pair[1].voter_ids, pair[1].epoch_number));
        let has_forgotten_disk =
            |index| self.harness.get_metadata(index).iter_members().any(|info| info.state == MemberState::Forgotten);
        if self.harness.now_us < self.forgetting_until_us
            || self.harness.list_running().into_iter().any(has_forgotten_disk)
        {
            return;
        }
        if statuses.len() == self.harness.servers.len() && self.harness.is_every_server_ready() && has_same_voters {
            (self.damaged_index, self.has_had_majority_zone) = (None, false);
        }
    }

    fn has_justified_sweep(&mut self) -> bool {
        let statuses =
            Vec::from_iter(self.harness.list_running().into_iter().map(|index| self.harness.get_status(index)));
        self.has_had_majority_zone |= statuses.iter().any(|status| status.has_majority_zone);
        // The first lineage has the cluster's id.
        self.has_had_majority_zone
            && statuses.iter().any(|status| status.lineage_id.map(|id| id.0) != status.cluster_id.map(|id| id.0))
    }
}

/// Returns the numbers of checked answers, of datagrams and of epochs.
fn run_schedule(seed: u64, damage: Damage) -> [u64; 3] {
    let server_count = [3, 3, 4, 5, 6, 9, 12][seed as usize % 7];
    let mut harness = Harness::new(server_count, seed);
    harness.servers.iter_mut().for_each(|server| server.config.min_log_bytes = [1000, 20_000][seed as usize % 2]);
    (harness.latency_us, harness.duplicate_ratio) = (100..[MS, 5 * MS, 40 * MS][seed as usize % 3], 0.02);
    harness.start_servers(0..server_count);
    harness.wait_until_ready(10 * SECOND);
    let fault_probability = [0.005, 0.01, 0.03, 0.1, 0.01][seed as usize % 5];
    let mut schedule = Schedule {
        harness,
        damage,
        backups: vec![None; server_count],
        damaged_index: None,
        forgetting_until_us: 0,
        draining_indices: Vec::new(),
        has_had_long_outage: false,
        has_had_majority_zone: false,
    };
    let mut checker = Checker::default();
    checker.allows_sweeps = matches!(damage, Damage::ExposedDisks | Damage::LastCopies);
    checker.repeats_old_keys = damage == Damage::LastCopies;
    for step in 0..(FAULT_DURATION_US + 20 * SECOND) / STEP_US {
        let has_faults = step < FAULT_DURATION_US / STEP_US;
        if !has_faults {
            schedule.heal_network();
            schedule.replace_forgotten_disks();
            schedule.harness.kill_servers(schedule.draining_indices.drain(..));
        } else if schedule.harness.random.random_bool(fault_probability) {
            schedule.check_repair();
            schedule.inject_fault();
        }
        schedule.start_stopped_servers(if has_faults { 1.5 * fault_probability } else { 1.0 });
        if schedule.harness.random.random_bool(0.5) {
            checker.start_random_call(&mut schedule.harness);
        }
        schedule.harness.run_for(STEP_US);
        checker.allows_sweeps |= schedule.has_justified_sweep();
        checker.check_answers(&mut schedule.harness);
    }
    let harness = &mut schedule.harness;
    harness.wait_until_ready(0);
    assert_eq!(
        harness.list_voters().len(),
        [3, 3, 5, 5, 5, 5, 9][server_count.min(9) - 3],
        "{}",
        harness.describe_servers()
    );
    checker.check_final_state(harness, 0);
    let epoch_count = harness.get_status(0).epoch_number.into();
    harness.kill_servers(0..server_count);
    [checker.answer_count, harness.sent_count, epoch_count]
}

fn list_failing_seeds(seeds: Range<u64>, damage: Damage) -> Vec<u64> {
    let mut totals = [0; 3];
    let has_failed = |seed: &u64| {
        let counts = std::panic::catch_unwind(|| run_schedule(*seed, damage));
        counts
            .inspect_err(|_| println!("seed {seed} failed"))
            .map(|counts| totals = std::array::from_fn(|index| totals[index] + counts[index]))
            .is_err()
    };
    let failing_seeds = Vec::from_iter(seeds.clone().filter(has_failed));
    println!("{damage:?}, seeds {seeds:?}: {} failed; answers, datagrams and epochs {totals:?}", failing_seeds.len());
    failing_seeds
}

#[test]
fn one_damaged_disk_at_a_time_loses_no_commit() {
    assert_eq!(list_failing_seeds(0..42, Damage::OneDisk), []);
}

#[test]
fn sweeps_make_up_for_any_exposed_disks() {
    assert_eq!(list_failing_seeds(0..42, Damage::ExposedDisks), []);
}

#[test]
fn sweeps_find_the_last_copy_of_every_room() {
    assert_eq!(list_failing_seeds(0..42, Damage::LastCopies), []);
}

#[test]
fn a_false_marker_is_found() {
    assert_ne!(list_failing_seeds(0..14, Damage::FalseMarker), []);
}

#[test]
fn a_seed_repeats_its_schedule() {
    assert_eq!(run_schedule(5, Damage::OneDisk), run_schedule(5, Damage::OneDisk));
}

/// `FRAMELOG_SEEDS=FIRST..END` selects other seeds.
fn get_deep_seeds() -> Range<u64> {
    let text = std::env::var("FRAMELOG_SEEDS").unwrap_or("42..2000".to_owned());
    let (first, end) = text.split_once("..").expect("FRAMELOG_SEEDS has the form FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
#[ignore = "takes minutes"]
fn deep_one_damaged_disk() {
    assert_eq!(list_failing_seeds(get_deep_seeds(), Damage::OneDisk), []);
}

#[test]
#[ignore = "takes minutes"]
fn deep_exposed_disks() {
    assert_eq!(list_failing_seeds(get_deep_seeds(), Damage::ExposedDisks), []);
}

#[test]
#[ignore = "takes minutes"]
fn deep_last_copies() {
    assert_eq!(list_failing_seeds(get_deep_seeds(), Damage::LastCopies), []);
}
