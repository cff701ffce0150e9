//! Seeded random fault schedules. Safety is checked at every step, and liveness after each round of faults.
//!
//! `FRAMELOG_SEEDS=A..B` replaces the default range.

use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering};

use framelog_replication::{DISK_BOOT_COUNT, Loss, MAX_PAYLOAD_BYTES};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::node::{MAX_NODE_COUNT, Node, Slot};
use crate::simulation::Simulation;

macro_rules! define_events {
    ($($name:ident),*) => {
        #[derive(Clone, Copy, Debug)]
        enum Event { $($name),* }

        const EVENTS: &[Event] = &[$(Event::$name),*];
    };
}

define_events! {
    Isolate, CutLink, CutOneWay, SwapIsolated, Heal, Pause, Restart, RestartAll, RestartWithFaultyDisk, SlowDisk,
    Replace, AbortReplacement, Transfer, TogglePlayer, Snapshot, Relocate, ReturnToFormerDisk
}

struct Schedule {
    simulation: Simulation,
    /// The node whose disk has lost records. The fault model allows one until that node is a voter again.
    faulty_node: Option<usize>,
    /// For each node, the first record of a finished snapshot and the record count at its end.
    snapshots: [Option<(usize, usize)>; MAX_NODE_COUNT],
    /// Separate, so that flushes do not change the draws of the other events.
    flush_random: SmallRng,
    /// The probability that a restart keeps the marker.
    marker_probability: f64,
    /// The first verdict of any replica that the room is lost.
    loss: Option<Loss>,
    is_traced: bool,
}

impl Schedule {
    fn choose_node(&mut self) -> usize {
        self.simulation.random.random_range(0..self.simulation.world.get_node_count())
    }

    fn restart(&mut self, index: usize, record_counts: Range<usize>) {
        let record_count = self.simulation.random.random_range(record_counts);
        self.snapshots[index] = None;
        let keeps_marker = self.simulation.random.random_bool(self.marker_probability);
        let restart_node = if keeps_marker { Node::restart_process } else { Node::restart };
        self.simulation.restart_with(index, |node| restart_node(node, record_count));
    }

    fn restart_intact(&mut self, index: usize) {
        let host = &self.simulation.world.get_node(index).host;
        self.restart(index, host.synced_count..host.records.len() + 1);
    }

    fn apply(&mut self, event: Event) {
        let (mut index, other) = (self.choose_node(), self.choose_node());
        let simulation = &mut self.simulation;
        let leaders: Vec<usize> =
            simulation.world.get_leaders().filter(|&index| !simulation.is_paused[index]).collect();
        let leader = leaders.choose(&mut simulation.random).copied().unwrap_or(index);
        if simulation.random.random_bool(0.3) {
            index = leader;
        }
        if self.is_traced {
            eprintln!("{}{} ms: {event:?} {index} {other}", simulation.world.describe(), simulation.now_ms);
        }
        match event {
            Event::Isolate => simulation.isolate(index),
            Event::CutLink => simulation.set_link_down(index, other, true),
            Event::CutOneWay => simulation.is_link_down[index][other] = true,
            Event::SwapIsolated => {
                simulation.is_link_down = Default::default();
                simulation.isolate(index);
            }
            Event::Heal => self.heal(),
            Event::Pause => simulation.is_paused[index] ^= true,
            Event::Restart => self.restart_intact(index),
            Event::RestartAll => (0..simulation.world.get_node_count()).for_each(|index| self.restart_intact(index)),
            Event::RestartWithFaultyDisk => {
                let index = *self.faulty_node.get_or_insert(index);
                let synced_count = simulation.world.get_node(index).host.synced_count;
                let (recent, all) = (synced_count.saturating_sub(8)..synced_count + 1, 0..synced_count + 1);
                let record_counts = [0..1, recent, all].choose(&mut simulation.random).cloned();
                self.restart(index, record_counts.expect("there are three choices"));
            }
            Event::Relocate => {
                self.snapshots[index] = None;
                simulation.restart_with(index, |node| node.relocate(node.host.synced_count));
            }
            Event::ReturnToFormerDisk => {
                let index = self.faulty_node.unwrap_or(index);
                if simulation.world.get_node(index).host.has_former_disk() {
                    (self.faulty_node, self.snapshots[index]) = (Some(index), None);
                    simulation.restart_with(index, Node::return_to_former_disk);
                }
            }
            Event::SlowDisk => simulation.sync_duration_ms[index] = 1 << simulation.random.random_range(0..9),
            Event::Replace => drop(simulation.world.replace_member(leader, index, other)),
            Event::AbortReplacement => drop(simulation.world.call(leader, |replica, _, _| replica.abort_replacement())),
            Event::Transfer => {
                simulation.world.call(leader, |replica, now_us, host| replica.transfer_leadership(now_us, None, host));
            }
            Event::TogglePlayer => simulation.is_player_connected ^= true,
            Event::Snapshot => self.advance_snapshot(index),
        }
    }

    /// Writes part of a snapshot, or deletes what precedes a durable one.
    fn advance_snapshot(&mut self, index: usize) {
        let max_bytes = 1 << self.simulation.random.random_range(8..20);
        let snapshot = &mut self.snapshots[index];
        self.simulation.world.update_node(index, |node| {
            if let Some((first_index, _)) = snapshot.take_if(|(_, end_count)| *end_count <= node.host.synced_count) {
                node.host.deleted_count = first_index;
                return;
            }
            let first_sequence = match &mut node.slot {
                Slot::Empty => None,
                Slot::Replica(replica) => replica.write_snapshot(max_bytes, &mut node.host),
                Slot::Tombstone(tombstone) => Some(tombstone.write_snapshot(&mut node.host)),
            };
            *snapshot = first_sequence.map(|sequence| (sequence as usize - 1, node.host.records.len()));
        });
    }

    fn heal(&mut self) {
        self.simulation.is_link_down = Default::default();
        self.simulation.is_paused = Default::default();
        self.simulation.sync_duration_ms = [1; MAX_NODE_COUNT];
    }

    /// Applies a random mix of events at a random rate.
    fn run_faults(&mut self) {
        let simulation = &mut self.simulation;
        let random = &mut simulation.random;
        let weights: Vec<_> = EVENTS.iter().map(|event| (*event, [0, 0, 1, 1, 4][random.random_range(0..5)])).collect();
        let event_probability = 1.0 / f64::from(4 << random.random_range(0..7));
        let frame_probability = [0.005, 0.06, 0.06, 0.3][random.random_range(0..4)];
        let max_payload_bytes = [7, 7, 100, MAX_PAYLOAD_BYTES][random.random_range(0..4)];
        let budget_bytes = [None, Some(MAX_PAYLOAD_BYTES + 2)][random.random_range(0..2)];
        simulation.max_latency_ms = [1, 1, 3, 10, 60][random.random_range(0..5)];
        simulation.loss_probability = [0.0, 0.0, 0.05, 0.3][random.random_range(0..4)];
        simulation.duplicate_probability = [0.0, 0.02, 0.3][random.random_range(0..3)];
        self.marker_probability = [0.0, 0.7, 0.9, 1.0][random.random_range(0..4)];
        let flush_probability = [0.0, 0.01, 0.2][self.flush_random.random_range(0..3)];
        for _ in 0..random.random_range(100..2000) {
            if self.flush_random.random_bool(flush_probability) {
                let index = self.flush_random.random_range(0..self.simulation.world.get_node_count());
                self.simulation.world.flush(index);
            }
            if self.simulation.random.random_bool(event_probability) {
                let choice = weights.choose_weighted(&mut self.simulation.random, |(_, weight)| *weight);
                self.apply(choice.map_or(Event::Heal, |(event, _)| *event));
            }
            if self.simulation.random.random_bool(frame_probability) {
                let (byte_count, index) =
                    (self.simulation.random.random_range(4..=max_payload_bytes), self.choose_node());
                self.simulation.propose_frame(byte_count);
                self.simulation.world.update_node(index, |node| node.host.catch_up_budget_bytes = budget_bytes);
            }
            self.simulation.run_for(1);
            self.loss = self.loss.or_else(|| self.simulation.world.find_loss());
        }
    }

    /// Heals everything. The room must settle on three running voters and commit a new frame.
    fn check_liveness(&mut self) {
        self.heal();
        let simulation = &mut self.simulation;
        simulation.loss_probability = 0.0;
        for index in 0..simulation.world.get_node_count() {
            simulation.world.update_node(index, |node| node.host.catch_up_budget_bytes = None);
        }
        // With all nodes back, no player is needed.
        simulation.is_player_connected = false;
        simulation.wait_until(|simulation| simulation.world.get_leaders().next().is_some());
        let length = simulation.world.checker.get_commit_length();
        for _ in 0..20 {
            simulation.wait_until_settled();
            simulation.play_frames(3);
            let leader = simulation.wait_until_settled();
            let replica = simulation.get_replica(leader);
            if replica.get_commit_length() > length
                && simulation.world.checker.get_commit_length() == replica.get_commit_length()
            {
                self.faulty_node.take_if(|index| replica.is_voter(simulation.world.get_member(*index).id));
                return;
            }
        }
        panic!("no new frame was committed:\n{}", simulation.world.describe());
    }
}

fn run_seed(seed: u64, is_traced: bool) {
    let simulation = Simulation::new(3 + seed as usize % 3, seed);
    let flush_random = SmallRng::seed_from_u64(!seed);
    let mut schedule = Schedule {
        simulation,
        faulty_node: None,
        snapshots: Default::default(),
        flush_random,
        marker_probability: 0.0,
        loss: None,
        is_traced,
    };
    // Until entry 0 is committed the room does not exist, and may be lost.
    schedule.simulation.is_link_down[0][2] = seed.is_multiple_of(4);
    schedule.simulation.wait_until(|simulation| simulation.get_replica(0).get_commit_length() > 0);
    for _ in 0..4 {
        let get_boots = |schedule: &Schedule| {
            let world = &schedule.simulation.world;
            (0..world.get_node_count()).map(|index| world.get_member(index).id.boot_id.0).collect::<Vec<_>>()
        };
        let boots = get_boots(&schedule);
        schedule.run_faults();
        // After that many restarts a voter that never received the log cannot be told from a second lost disk.
        let has_forgotten_boot =
            boots.iter().zip(get_boots(&schedule)).any(|(old, new)| new - old >= DISK_BOOT_COUNT as u64);
        if has_forgotten_boot && schedule.faulty_node.is_some() {
            schedule.heal();
            return schedule.simulation.play_frames(100);
        }
        assert_eq!(schedule.loss, None, "a room with at most one damaged disk was reported as lost");
        schedule.check_liveness();
    }
}

#[test]
fn random_faults_never_fork_or_block_the_log() {
    let parse_range = |text: String| {
        let (start, end) = text.split_once("..")?;
        Some(start.parse().ok()?..end.parse().ok()?)
    };
    let seeds: Range<u64> =
        std::env::var("FRAMELOG_SEEDS").map_or(0..3000, |text| parse_range(text).expect("FRAMELOG_SEEDS is A..B"));
    let (next_seed, failed_seed) = (AtomicU64::new(seeds.start), AtomicU64::new(u64::MAX));
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from).min(8) {
            scope.spawn(|| {
                let remaining = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
                for seed in remaining.take_while(|&seed| seed < seeds.end.min(failed_seed.load(Ordering::Relaxed))) {
                    if catch_unwind(|| run_seed(seed, seeds.end == seeds.start + 1)).is_err() {
                        failed_seed.fetch_min(seed, Ordering::Relaxed);
                    }
                }
            });
        }
    });
    let failed_seed = failed_seed.into_inner();
    assert!(failed_seed == u64::MAX, "first failing seed: {failed_seed}");
}
