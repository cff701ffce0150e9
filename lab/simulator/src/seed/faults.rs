//! The faults of one seed: at random times, and right after elections, recoveries and membership changes.

use std::collections::BTreeMap;

use framelog_protocol::RoomId;
use framelog_scenario::{
    DiskState, Errno, Expectation, Fault, FaultDirection, FaultKind, FaultPeer, FaultTarget, RandomStream, RestartDisk,
    ServerAction, convert_s_to_us,
};

use super::damage::DamageTracker;
use super::random::{DrawExt, uniform};
use crate::invariants::Transition;
use crate::simulation::Simulation;

const MAX_FAULT_COUNT: usize = 150;
const SNAPSHOT_INTERVAL_S: f64 = 1.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FaultClass {
    Crash,
    DiskDamage,
    Pause,
    Partition,
    FlappingLink,
    DegradedLink,
    ClientPath,
    SlowDisk,
    DiskError,
    CpuThrottle,
    ClockJump,
    Restart,
    Resize,
}

/// Each class, its name, and the probability that a seed uses it.
const FAULT_CLASSES: [(FaultClass, &str, f64); 13] = [
    (FaultClass::Crash, "fault.crash", 0.8),
    (FaultClass::DiskDamage, "fault.disk_damage", 0.6),
    (FaultClass::Pause, "fault.pause", 0.4),
    (FaultClass::Partition, "fault.partition", 0.55),
    (FaultClass::FlappingLink, "fault.flapping_link", 0.2),
    (FaultClass::DegradedLink, "fault.degraded_link", 0.35),
    (FaultClass::ClientPath, "fault.client_path", 0.25),
    (FaultClass::SlowDisk, "fault.slow_disk", 0.35),
    (FaultClass::DiskError, "fault.disk_error", 0.15),
    (FaultClass::CpuThrottle, "fault.cpu_throttle", 0.15),
    (FaultClass::ClockJump, "fault.clock_jump", 0.15),
    (FaultClass::Restart, "fault.drain_and_restart", 0.3),
    (FaultClass::Resize, "fault.add_or_retire_server", 0.25),
];

enum Step {
    RandomFault,
    Reaction(Transition),
    Snapshot,
    Inject { fault: Box<Fault>, targets: Vec<usize>, peers: Option<Vec<usize>> },
    Damage { server: usize },
}

pub(super) struct FaultGenerator {
    random: RandomStream,
    heal_us: u64,
    weights: [f64; FAULT_CLASSES.len()],
    mean_gap_s: f64,
    max_duration_s: f64,
    reaction_probability: f64,
    /// The probability that a fault hits several of a room's servers at once.
    correlation_probability: f64,
    steps: BTreeMap<(u64, u64), Step>,
    step_count: u64,
    fault_count: usize,
    snapshot_count: usize,
    damage: DamageTracker,
    absent_spares: Vec<usize>,
    /// The servers that are not absent spares.
    pub members: Vec<usize>,
}

pub(super) fn create_fault(kind: FaultKind, duration_s: Option<f64>) -> Fault {
    let (duration_s, target, expect) = (duration_s.map(Into::into), FaultTarget::All, Expectation::Pause);
    Fault { at_s: 0.0, kind, target, expect, duration_s, repeat_count: None, repeat_interval_s: None }
}

impl FaultGenerator {
    pub fn new(simulation: &Simulation, heal_us: u64) -> Self {
        let mut random = simulation.scenario.derive_stream("fault_generator", 0);
        let mut weights =
            FAULT_CLASSES.map(|(_, _, share)| if random.draw_bool(share) { random.draw_unit() } else { 0.0 });
        weights[0] += if weights.iter().all(|weight| *weight == 0.0) { 1.0 } else { 0.0 };
        let span_s = (heal_us - simulation.scenario.get_warmup_end_us()) as f64 / 1e6;
        let mut generator = Self {
            heal_us,
            weights,
            mean_gap_s: span_s / random.draw_log_uniform(2.0, 40.0),
            max_duration_s: random.choose(&[0.2, 1.0, 1.0, 4.0, span_s]),
            reaction_probability: random.choose(&[0.0, 0.02, 0.1, 0.3]),
            correlation_probability: random.choose(&[0.0, 0.2, 0.6]),
            random,
            steps: BTreeMap::new(),
            step_count: 0,
            fault_count: 0,
            snapshot_count: 0,
            damage: DamageTracker::default(),
            absent_spares: (simulation.size.servers..simulation.servers.len()).collect(),
            members: (0..simulation.size.servers).collect(),
        };
        let first_fault_us = convert_s_to_us(generator.random.draw_between(0.1, 2.0));
        generator.schedule_step(first_fault_us, Step::RandomFault);
        generator.schedule_step(first_fault_us / 2, Step::Snapshot);
        generator
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        self.steps.keys().next().map_or(u64::MAX, |(time_us, _)| *time_us)
    }

    /// Reacts to the transitions since the last call, and injects the faults that are due.
    pub fn advance(&mut self, simulation: &mut Simulation) {
        let now_us = simulation.now_us;
        for transition in simulation.get_invariants_mut().transitions.replace(Vec::new()).unwrap_or_default() {
            if self.fault_count > 0 && self.random.draw_bool(self.reaction_probability) {
                let delay_us = convert_s_to_us(self.random.draw_log_uniform(1e-5, 0.03));
                self.schedule_step(now_us + delay_us, Step::Reaction(transition));
            }
        }
        while let Some(entry) = self.steps.first_entry().filter(|entry| entry.key().0 <= now_us) {
            match entry.remove() {
                Step::RandomFault => {
                    let gap_us = convert_s_to_us(self.random.draw_exponential(self.mean_gap_s));
                    self.schedule_step(now_us + gap_us, Step::RandomFault);
                    let room_ids: Vec<_> = simulation.get_live_rooms().map(|(room_id, _)| room_id).collect();
                    let room_id = (!room_ids.is_empty()).then(|| self.random.choose(&room_ids));
                    let leader = room_id.and_then(|room_id| simulation.find_leader(room_id));
                    self.draw_fault(simulation, room_id, leader.map(|(id, _)| id.node_id.server_id.0 as usize));
                }
                Step::Reaction(Transition { room_id, server }) => {
                    self.draw_fault(simulation, Some(room_id), Some(server))
                }
                Step::Snapshot => {
                    let snapshot_id = self.snapshot_count;
                    self.snapshot_count += 1;
                    for server in 0..simulation.servers.len() {
                        simulation.execute_action(server, ServerAction::SnapshotDisk { snapshot_id });
                    }
                    let gap_us = convert_s_to_us(self.random.draw_exponential(SNAPSHOT_INTERVAL_S));
                    self.schedule_step(now_us + gap_us, Step::Snapshot);
                }
                Step::Inject { fault, targets, peers } => simulation.plan.inject_fault(now_us, &fault, targets, peers),
                Step::Damage { server } => self.damage_disk(simulation, server),
            }
        }
        self.damage.update_repairs(simulation);
    }

    fn schedule_step(&mut self, time_us: u64, step: Step) {
        self.step_count += 1;
        if time_us < self.heal_us {
            self.steps.insert((time_us, self.step_count), step);
        }
    }

    /// Returns some servers of `room_id`, often including `focus_server`.
    fn draw_targets(
        &mut self,
        simulation: &Simulation,
        room_id: Option<RoomId>,
        focus_server: Option<usize>,
    ) -> Vec<usize> {
        let random = &mut self.random;
        let room_servers = room_id.map(|room_id| &simulation.get_invariants().rooms[&room_id].servers);
        let room_servers = room_servers.filter(|servers| !servers.is_empty() && random.draw_bool(0.85));
        let mut candidates = room_servers.unwrap_or(&self.members).clone();
        let count =
            if random.draw_bool(self.correlation_probability) { random.choose(&[2, 2, 3, usize::MAX]) } else { 1 };
        if count == usize::MAX {
            return self.members.clone();
        }
        let mut targets = Vec::from_iter(focus_server.filter(|_| random.draw_bool(0.5)));
        candidates.retain(|server| !targets.contains(server));
        while targets.len() < count && !candidates.is_empty() {
            let server = random.choose(&candidates);
            candidates.retain(|candidate| *candidate != server);
            targets.push(server);
        }
        targets
    }

    /// Returns a duration that ends by the time of the heal if it starts at `start_us`.
    fn draw_duration_s(&mut self, start_us: u64) -> f64 {
        let duration_s = match self.random.draw_bool(0.5) {
            true => self.random.draw_log_uniform(0.005, self.max_duration_s),
            false => self.random.draw_between(0.005, self.max_duration_s),
        };
        duration_s.min(self.heal_us.saturating_sub(start_us) as f64 / 1e6)
    }

    fn draw_fault(&mut self, simulation: &mut Simulation, room_id: Option<RoomId>, focus_server: Option<usize>) {
        self.fault_count += 1;
        if self.fault_count > MAX_FAULT_COUNT {
            return;
        }
        let (class, name, _) = FAULT_CLASSES[self.random.draw_weighted_index(self.weights.iter().copied())];
        simulation.get_invariants_mut().coverage.add_count(name, 1);
        let (now_us, targets) = (simulation.now_us, self.draw_targets(simulation, room_id, focus_server));
        let duration_s = self.draw_duration_s(now_us);
        let random = &mut self.random;
        let (mut peer, mut peers) = (FaultPeer::OtherServers, None);
        if class == FaultClass::ClientPath {
            peer = FaultPeer::Clients { fraction: random.choose(&[0.5, 1.0]) };
        } else if random.draw_bool(0.5) {
            peers = Some((0..simulation.servers.len()).filter(|_| random.draw_bool(0.5)).collect());
        }
        let direction = random.choose(&[
            FaultDirection::Both,
            FaultDirection::Both,
            FaultDirection::Inbound,
            FaultDirection::Outbound,
        ]);
        let (restart_after_s, disk, snapshot_age_s) = (None, DiskState::Intact, None);
        let kind = match class {
            FaultClass::Crash | FaultClass::DiskDamage => {
                return self.crash_servers(now_us, &targets, class == FaultClass::DiskDamage);
            }
            FaultClass::Pause => FaultKind::Pause { freeze_monotonic_clock: random.draw_bool(0.3) },
            FaultClass::Partition => FaultKind::Partition { peer, direction },
            FaultClass::FlappingLink => {
                let period_us = convert_s_to_us(random.draw_log_uniform(0.04, 0.4));
                let down_us = (period_us as f64 * random.draw_between(0.2, 0.9)) as u64;
                let fault = create_fault(FaultKind::Partition { peer, direction }, Some(down_us as f64 / 1e6));
                let end_us = (now_us + convert_s_to_us(duration_s.max(0.5))).min(self.heal_us.saturating_sub(down_us));
                for time_us in (now_us..end_us).step_by(period_us as usize).take(30) {
                    self.schedule_step(
                        time_us,
                        Step::Inject { fault: Box::new(fault.clone()), targets: targets.clone(), peers: peers.clone() },
                    );
                }
                return;
            }
            FaultClass::ClientPath if random.draw_bool(0.6) => FaultKind::Partition { peer, direction },
            FaultClass::DegradedLink | FaultClass::ClientPath => match random.draw_index(5) {
                0 | 1 => FaultKind::PacketLoss { peer, direction, loss_probability: random.draw_between(0.05, 0.8) },
                2 | 3 => {
                    let remaining_ms = (self.heal_us - now_us) as f64 / 1e3 - duration_s * 1e3;
                    let max_ms = random.draw_log_uniform(5.0, 3000.0).min(remaining_ms.max(5.0));
                    FaultKind::DelayPackets {
                        peer,
                        direction,
                        delay_ms: uniform(max_ms * random.choose(&[0.0, 1.0]), max_ms),
                    }
                }
                _ => FaultKind::MtuBlackhole { peer, direction, mtu_bytes: random.choose(&[150, 300, 576, 1000]) },
            },
            FaultClass::SlowDisk => {
                let remaining_ms = (self.heal_us - now_us) as f64 / 1e3 - duration_s * 1e3;
                FaultKind::SlowDisk {
                    fsync_ms: uniform(0.0, random.draw_log_uniform(20.0, 2000.0).min(remaining_ms.max(20.0))),
                }
            }
            FaultClass::DiskError => {
                // A full disk stalls a server, and any other error ends it.
                let errno = random.choose(&[Errno::Enospc, Errno::Eio]);
                FaultKind::DiskError { errno, restart_after_s, disk, snapshot_age_s }
            }
            FaultClass::CpuThrottle => {
                let period_ms = random.choose(&[20.0, 100.0, 200.0]);
                FaultKind::CpuThrottle { quota_ms: period_ms * random.draw_log_uniform(0.01, 0.1), period_ms }
            }
            FaultClass::ClockJump => {
                let step_us = convert_s_to_us(random.draw_log_uniform(0.02, 30.0));
                tracing::info!("FAULT servers {targets:?}: the monotonic clock jumps by {step_us} us");
                targets.iter().for_each(|server| simulation.servers[*server].jump_monotonic_clock(now_us, step_us));
                FaultKind::ClockStep { step_s: uniform(-7200.0, 7200.0) }
            }
            FaultClass::Restart => {
                let down_s = duration_s * random.draw_unit() / 2.0;
                let (grace_s, restart_after_s) = (Some((duration_s - down_s).into()), Some(down_s.into()));
                let batch_interval_s = 0.0.into();
                FaultKind::RollingRestart {
                    batch_fraction: None,
                    batch_interval_s,
                    grace_s,
                    restart_after_s,
                    disk,
                    snapshot_age_s,
                }
            }
            FaultClass::Resize => return self.resize_cluster(simulation, targets[0]),
        };
        simulation.plan.inject_fault(now_us, &create_fault(kind, Some(duration_s)), targets, peers);
    }

    /// Crashes `targets` at nearly the same time. Each starts again by itself.
    fn crash_servers(&mut self, now_us: u64, targets: &[usize], damages_disk: bool) {
        let spread_us = self.random.choose(&[0, 0, 2_000, 100_000]);
        for (index, &server) in targets.iter().enumerate() {
            let time_us = now_us + self.random.draw_below(spread_us);
            let (restart_after_s, snapshot_age_s) = (None, None);
            let kind = match self.random.draw_index(4) {
                0 => FaultKind::Kill { restart_after_s, disk: DiskState::Intact, snapshot_age_s },
                1 => FaultKind::PowerLoss { restart_after_s, disk: DiskState::TornTail, snapshot_age_s },
                _ => FaultKind::PowerLoss { restart_after_s, disk: DiskState::Intact, snapshot_age_s },
            };
            let fault = create_fault(kind, Some(self.draw_duration_s(time_us)));
            self.schedule_step(time_us, Step::Inject { fault: Box::new(fault), targets: vec![server], peers: None });
            if damages_disk && index == 0 {
                self.schedule_step(time_us + 500, Step::Damage { server });
            }
        }
    }

    fn damage_disk(&mut self, simulation: &mut Simulation, server: usize) {
        if simulation.servers[server].files.is_empty() || !self.damage.admit_damage(simulation, server) {
            return;
        }
        let (machine, random) = (&mut simulation.servers[server], &mut self.random);
        let name = match random.draw_index(5) {
            0 | 1 => {
                machine.prepare_disk(RestartDisk { state: DiskState::Empty, snapshot_id: 0 });
                "disk.emptied"
            }
            2 | 3 => {
                let age = random.draw_index(self.snapshot_count).min(random.draw_index(self.snapshot_count));
                machine.prepare_disk(RestartDisk {
                    state: DiskState::Snapshot,
                    snapshot_id: self.snapshot_count - 1 - age,
                });
                "disk.restored_from_snapshot"
            }
            _ => {
                machine.files.iter().for_each(|files| crate::disk::corrupt_files(&files.file_system, random));
                "disk.corrupted"
            }
        };
        tracing::info!("FAULT server {server}: {name}");
        simulation.get_invariants_mut().coverage.add_count(name, 1);
    }

    /// Starts a spare, or drains `server`, which then stays off for long.
    fn resize_cluster(&mut self, simulation: &mut Simulation, server: usize) {
        let now_us = simulation.now_us;
        if let Some(spare) = self.absent_spares.pop() {
            self.members.push(spare);
            return simulation.plan.inject_fault(
                now_us,
                &create_fault(FaultKind::AddServers {}, None),
                vec![spare],
                None,
            );
        }
        let grace_s = (self.heal_us - now_us) as f64 / 2e6;
        let kind = FaultKind::RollingRestart {
            batch_fraction: None,
            batch_interval_s: 0.0.into(),
            grace_s: Some(grace_s.into()),
            restart_after_s: Some(grace_s.into()),
            disk: DiskState::Intact,
            snapshot_age_s: None,
        };
        simulation.plan.inject_fault(now_us, &create_fault(kind, None), vec![server], None);
    }
}
