//! Expands a scenario's `faults` into primitive timed actions, and keeps the timeline of what happened. It does no I/O:
//! the process runner and the simulator both execute its actions.
//!
//! No fault begins after the measured time, and all faults heal when it ends: killed servers start again, and only
//! removed servers stay off.

mod action;
mod impairments;
mod injection;
mod noise;
mod traffic;

use std::collections::{BTreeMap, VecDeque};

pub use action::{FaultAction, FaultOccurrence, RestartDisk, ServerAction};
pub use impairments::{CpuQuota, Impairment, Impairments, PacketEffect, Remote, RemoteSet};
pub use noise::{Noise, NoiseEvent, NoiseKind, NoiseSource};
use traffic::ClientTraffic;

use crate::{DiskState, Fault, FaultKind, RandomStream, Scenario, Size};

/// How long a server stays down after an exit that no fault asked for, as under a service manager.
const UNPLANNED_RESTART_DELAY_US: u64 = 1_000_000;

#[derive(Debug)]
enum Step {
    TakeSnapshots { snapshot_id: usize },
    BeginFault { fault_index: usize, snapshot_id: usize },
    BeginBatch { fault_index: usize, snapshot_id: usize, batches: VecDeque<Vec<usize>> },
    RemoveImpairment { server: usize, occurrence: usize },
    EndPause { server: usize, occurrence: usize },
    EndGrace { server: usize, start_count: u32 },
    Start { server: usize, disk: RestartDisk },
    BeginNoise { kind: NoiseKind, server: usize, duration_us: u64 },
    EndNoise { event_index: usize },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Process {
    /// A spare, or a removed server.
    #[default]
    Absent,
    Running,
    AwaitingRestart,
}

#[derive(Clone, Copy, Debug)]
struct Restart {
    /// The time from the exit to the start.
    delay_us: Option<u64>,
    /// The earliest start if there is no `delay_us`.
    default_us: u64,
    disk: RestartDisk,
}

#[derive(Debug, Default)]
struct ServerState {
    process: Process,
    start_count: u32,
    /// Set while a fault waits for the process to exit. The inner `None` means that it is not restarted.
    expected_exit: Option<Option<Restart>>,
    /// The current disk errors, each with the restart that follows an exit.
    disk_errors: Vec<(usize, Restart)>,
    /// The occurrences that heal when the server has been restarted or removed.
    waiting_occurrences: Vec<usize>,
    /// The occurrences that pause the process.
    pauses: Vec<usize>,
    impairments: Vec<(usize, Impairment)>,
    packet_count_before_fault: i64,
    /// The end of an open interval is `u64::MAX`.
    isolations: Vec<(u64, u64)>,
    /// The server is paused, and its socket still queues packets from other servers.
    is_queueing: bool,
}

impl ServerState {
    fn is_absent(&self) -> bool {
        self.process == Process::Absent
    }

    fn get_impairments(&self) -> Impairments {
        Impairments(self.impairments.iter().map(|(_, impairment)| impairment.clone()).collect())
    }
}

/// The faults of one run. Times are scenario times.
#[derive(Debug)]
pub struct FaultPlan {
    faults: Vec<Fault>,
    zone_count: usize,
    initial_server_count: usize,
    end_us: u64,
    stream: RandomStream,
    servers: Vec<ServerState>,
    traffic: ClientTraffic,
    /// Keyed by time and insertion order.
    steps: BTreeMap<(u64, u64), Step>,
    scheduled_step_count: u64,
    /// Batches without a `batch_interval_s`, each with the occurrence whose heal it waits for.
    blocked_batches: Vec<(usize, Step)>,
    actions: VecDeque<FaultAction>,
    /// The servers with actions whose isolation has not been evaluated since.
    changed_servers: Vec<usize>,
    occurrences: Vec<FaultOccurrence>,
    /// For each occurrence, how many of its effects have yet to end.
    open_effect_counts: Vec<usize>,
    noise_events: Vec<NoiseEvent>,
}

impl FaultPlan {
    pub fn new(scenario: &Scenario, size: &Size) -> Self {
        let create_server = |index| match index < size.servers {
            true => ServerState { process: Process::Running, ..ServerState::default() },
            false => ServerState { isolations: vec![(0, u64::MAX)], ..ServerState::default() },
        };
        let mut plan = Self {
            faults: scenario.faults.clone(),
            zone_count: scenario.infrastructure.zones,
            initial_server_count: size.servers,
            end_us: scenario.get_measurement_end_us(),
            stream: scenario.derive_stream("faults", 0),
            servers: (0..size.servers + size.spare_servers).map(create_server).collect(),
            traffic: ClientTraffic::default(),
            steps: BTreeMap::new(),
            scheduled_step_count: 0,
            blocked_batches: Vec::new(),
            actions: VecDeque::new(),
            changed_servers: Vec::new(),
            occurrences: Vec::new(),
            open_effect_counts: Vec::new(),
            noise_events: Vec::new(),
        };
        let mut snapshot_id = 0;
        for (fault_index, fault) in scenario.faults.iter().enumerate() {
            let mut time_us = scenario.get_time_us(fault.at_s);
            for _ in 0..fault.repeat_count.unwrap_or(1) {
                if time_us >= plan.end_us {
                    break;
                }
                if let Some(age_us) = plan.sample_snapshot_age_us(&fault.kind) {
                    snapshot_id += 1;
                    plan.schedule_step(time_us.saturating_sub(age_us), Step::TakeSnapshots { snapshot_id });
                }
                plan.schedule_step(time_us, Step::BeginFault { fault_index, snapshot_id });
                time_us += fault.repeat_interval_s.as_ref().map_or(0, |gap| gap.sample_s_as_us(&mut plan.stream));
            }
        }
        plan.schedule_noise(scenario);
        plan
    }

    /// Records each server's total of packets sent to clients; call it about every 100 ms. A total that decreases is
    /// taken to have restarted from 0.
    pub fn record_client_traffic(&mut self, now_us: u64, packet_totals: &[u64]) {
        self.traffic.record_totals(now_us, packet_totals);
    }

    /// Returns when [`Self::poll_action`] has work, or `None` if it has none until a server exits.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        let is_work_queued = !self.actions.is_empty() || !self.changed_servers.is_empty();
        if is_work_queued { Some(0) } else { self.steps.first_key_value().map(|((time_us, _), _)| *time_us) }
    }

    /// Returns the next due action. Execute it completely, and call again with the current time until the result is
    /// `None`: an isolation begins at the call after its actions, and ends at the call that returns its heal.
    pub fn poll_action(&mut self, now_us: u64) -> Option<FaultAction> {
        while self.actions.is_empty() {
            for server in std::mem::take(&mut self.changed_servers) {
                self.update_isolation(now_us, server, true);
            }
            let step = self.steps.first_entry().filter(|entry| entry.key().0 <= now_us)?.remove();
            self.execute_step(now_us, step);
        }
        let action = self.actions.pop_front()?;
        self.update_isolation(now_us, action.server, false);
        self.changed_servers.push(action.server);
        Some(action)
    }

    /// Reports that a process exited other than by [`ServerAction::Kill`] or [`ServerAction::PowerOff`]. Returns
    /// whether a fault asked for that. After an unplanned exit the server is restarted in 1 s.
    pub fn handle_server_exit(&mut self, now_us: u64, server: usize) -> bool {
        let state = &mut self.servers[server];
        if state.process != Process::Running {
            return true;
        }
        self.changed_servers.push(server);

        if state.expected_exit.is_none() {
            if let Some((occurrence, restart)) = state.disk_errors.last_mut() {
                // The disk is replaced once, however often the process exits during the fault.
                let (occurrence, restart) =
                    (*occurrence, Restart { disk: std::mem::take(&mut restart.disk), ..*restart });
                self.expect_exit(server, occurrence, Some(restart));
            } else {
                state.process = Process::AwaitingRestart;
                let step = Step::Start { server, disk: RestartDisk::default() };
                self.schedule_step(now_us + UNPLANNED_RESTART_DELAY_US, step);
                return false;
            }
        }
        self.finish_exit(now_us, server);
        true
    }

    pub fn get_occurrences(&self) -> &[FaultOccurrence] {
        &self.occurrences
    }

    /// Returns the intervals in which `server` was down, paused or cut off from all other servers in both directions.
    /// An interval that has not ended ends at `u64::MAX`.
    pub fn get_isolations(&self, server: usize) -> &[(u64, u64)] {
        &self.servers[server].isolations
    }

    fn execute_step(&mut self, now_us: u64, step: Step) {
        match step {
            Step::TakeSnapshots { snapshot_id } => {
                for server in 0..self.servers.len() {
                    if !self.servers[server].is_absent() {
                        self.emit_action(server, ServerAction::SnapshotDisk { snapshot_id });
                    }
                }
            }
            Step::BeginFault { fault_index, snapshot_id } => {
                self.begin_scheduled_fault(now_us, fault_index, snapshot_id)
            }
            Step::BeginBatch { fault_index, snapshot_id, mut batches } => {
                let Some(targets) = batches.pop_front().filter(|_| now_us < self.end_us) else { return };
                let fault = self.faults[fault_index].clone();
                self.begin_occurrence(now_us, &fault, targets, None, snapshot_id);
                let interval_us = match &fault.kind {
                    FaultKind::RemoveServers { batch_interval_s, .. }
                    | FaultKind::RollingRestart { batch_interval_s, .. } => {
                        batch_interval_s.sample_s_as_us(&mut self.stream)
                    }
                    _ => 0,
                };
                let next_step = Step::BeginBatch { fault_index, snapshot_id, batches };
                let occurrence = self.occurrences.len() - 1;
                if interval_us == 0 && self.open_effect_counts[occurrence] > 0 {
                    self.blocked_batches.push((occurrence, next_step));
                } else {
                    self.schedule_step(now_us + interval_us, next_step);
                }
            }
            Step::RemoveImpairment { server, occurrence } => {
                self.remove_impairments(server, occurrence);
                self.close_effect(now_us, occurrence);
            }
            Step::EndPause { server, occurrence } => {
                self.end_pause(server, occurrence);
                self.close_effect(now_us, occurrence);
            }
            Step::EndGrace { server, start_count } => {
                if self.servers[server].process == Process::Running && self.servers[server].start_count == start_count {
                    self.emit_action(server, ServerAction::Kill);
                    self.finish_exit(now_us, server);
                }
            }
            Step::Start { server, disk } => self.start_server(now_us, server, disk),
            Step::BeginNoise { kind, server, duration_us } => self.begin_noise(now_us, kind, server, duration_us),
            Step::EndNoise { event_index } => self.end_noise(now_us, event_index),
        }
    }

    fn remove_impairments(&mut self, server: usize, occurrence: usize) {
        let state = &mut self.servers[server];
        state.impairments.retain(|(owner, _)| *owner != occurrence);
        state.disk_errors.retain(|(owner, _)| *owner != occurrence);
        self.emit_impairments(server);
    }

    fn begin_pause(&mut self, server: usize, occurrence: usize, freeze_monotonic_clock: bool) {
        if self.servers[server].pauses.is_empty() {
            self.emit_action(server, ServerAction::Pause { freeze_monotonic_clock });
        }
        self.servers[server].pauses.push(occurrence);
    }

    fn end_pause(&mut self, server: usize, occurrence: usize) {
        let pauses = &mut self.servers[server].pauses;
        let was_paused = !pauses.is_empty();
        pauses.retain(|owner| *owner != occurrence);
        if was_paused && pauses.is_empty() {
            self.emit_action(server, ServerAction::Resume);
        }
    }

    fn expect_exit(&mut self, server: usize, occurrence: usize, restart: Option<Restart>) {
        self.servers[server].expected_exit = Some(restart);
        self.servers[server].waiting_occurrences.push(occurrence);
        self.open_effect_counts[occurrence] += 1;
    }

    fn finish_exit(&mut self, now_us: u64, server: usize) {
        let state = &mut self.servers[server];
        state.pauses.clear();
        if let Some(restart) = state.expected_exit.take().flatten() {
            state.process = Process::AwaitingRestart;
            // At least 1 ms passes, so that a process that fails at start-up cannot loop without time advancing.
            let start_us = restart.delay_us.map_or(restart.default_us, |delay_us| now_us + delay_us);
            self.schedule_step(
                start_us.min(self.end_us).max(now_us + 1_000),
                Step::Start { server, disk: restart.disk },
            );
        } else {
            state.process = Process::Absent;
            self.close_waiting_occurrences(now_us, server);
        }
    }

    fn start_server(&mut self, now_us: u64, server: usize, disk: RestartDisk) {
        self.servers[server].process = Process::Running;
        self.servers[server].start_count += 1;
        self.emit_action(server, ServerAction::Start { disk });
        self.close_waiting_occurrences(now_us, server);
    }

    fn close_waiting_occurrences(&mut self, now_us: u64, server: usize) {
        for occurrence in std::mem::take(&mut self.servers[server].waiting_occurrences) {
            self.close_effect(now_us, occurrence);
        }
    }

    fn close_effect(&mut self, now_us: u64, occurrence: usize) {
        self.open_effect_counts[occurrence] -= 1;
        if self.open_effect_counts[occurrence] == 0 {
            self.occurrences[occurrence].heal_us = Some(now_us);
            if let Some(index) = self.blocked_batches.iter().position(|(awaited, _)| *awaited == occurrence) {
                let (_, step) = self.blocked_batches.remove(index);
                self.schedule_step(now_us, step);
            }
        }
    }

    fn update_isolation(&mut self, now_us: u64, server: usize, may_begin: bool) {
        let other_servers = (0..self.servers.len()).filter(|other| *other != server);
        let state = &mut self.servers[server];
        let is_partitioned = state.get_impairments().blocks_servers(other_servers);
        let is_isolated = state.process != Process::Running || !state.pauses.is_empty() || is_partitioned;
        let was_queueing =
            may_begin && std::mem::replace(&mut state.is_queueing, !state.pauses.is_empty() && !is_partitioned);
        match state.isolations.last_mut().filter(|(_, end_us)| *end_us == u64::MAX) {
            Some((_, end_us)) if !is_isolated => *end_us = now_us,
            // The server can wake within the partition, and read what the others confirmed before it began.
            Some((_, end_us)) if was_queueing && is_partitioned => {
                *end_us = now_us;
                state.isolations.push((now_us, u64::MAX));
            }
            None if is_isolated && may_begin => state.isolations.push((now_us, u64::MAX)),
            _ => {}
        }
    }

    fn sample_snapshot_age_us(&mut self, kind: &FaultKind) -> Option<u64> {
        match kind {
            FaultKind::Kill { disk: DiskState::Snapshot, snapshot_age_s, .. }
            | FaultKind::PowerLoss { disk: DiskState::Snapshot, snapshot_age_s, .. }
            | FaultKind::DiskError { disk: DiskState::Snapshot, snapshot_age_s, .. }
            | FaultKind::RollingRestart { disk: DiskState::Snapshot, snapshot_age_s, .. } => {
                Some(snapshot_age_s.as_ref().map_or(0, |age_s| age_s.sample_s_as_us(&mut self.stream)))
            }
            _ => None,
        }
    }

    fn schedule_step(&mut self, time_us: u64, step: Step) {
        self.scheduled_step_count += 1;
        self.steps.insert((time_us, self.scheduled_step_count), step);
    }

    fn emit_action(&mut self, server: usize, action: ServerAction) {
        self.actions.push_back(FaultAction { server, action });
    }

    fn emit_impairments(&mut self, server: usize) {
        self.emit_action(server, ServerAction::SetImpairments(self.servers[server].get_impairments()));
    }
}
