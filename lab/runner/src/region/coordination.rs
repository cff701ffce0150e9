//! Decides when the servers and the load start, and when the run ends.
//!
//! Each machine repeats its [`Status`] in a datagram, and the coordinator answers each with its whole [`Decisions`], so a
//! lost datagram or a partition only delays them. The answers also relate the machines' clocks to the coordinator's.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::UdpSocket;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use framelog_record::Histogram;
use serde::{Deserialize, Serialize};

use super::RegionPlan;
use crate::scenario_clock::get_unix_time_us;

const MIN_STATUS_INTERVAL_US: u64 = 100_000;
/// The coordinator gets at most 1,000 datagrams a second.
const STATUS_INTERVAL_PER_MACHINE_US: u64 = 1000;
/// A decision takes effect this many status intervals later, so that each machine has several chances to hear of it.
const LEAD_INTERVAL_COUNT: u64 = 4;
/// The time for a machine to start its shards, and for those to derive their rooms.
const SHARD_START_US: u64 = 1_500_000;
/// The run stops once one machine in this many has failed. Fewer leave the other machines' measurements useful.
const MACHINES_PER_TOLERATED_FAILURE: usize = 10;
/// Keeps a datagram below the MTU.
const MAX_REASON_CHARACTERS: usize = 200;
const MAX_NAMED_MACHINE_COUNT: usize = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Stage {
    #[default]
    Absent,
    Present,
    /// Its server has been ready.
    Ready,
    /// Its shards have exited.
    Finished,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Status {
    machine_index: usize,
    /// Tells this run from the next one on the same machine.
    process_id: u32,
    plan_hash: u64,
    sent_unix_us: u64,
    stage: Stage,
    failure: Option<String>,
}

/// Times are in microseconds since 1970 on the coordinator's clock. No decision changes once it is made.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Decisions {
    pub server_start_us: Option<u64>,
    pub load_start_us: Option<u64>,
    pub stop_reason: Option<String>,
    /// No machine has players any more, so the servers may exit.
    pub is_finished: bool,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    status_sent_unix_us: u64,
    coordinator_unix_us: u64,
    decisions: Decisions,
}

struct Coordinator {
    plan_hash: u64,
    lead_us: u64,
    start_timeout_us: u64,
    created_us: u64,
    stages: Vec<Stage>,
    process_ids: Vec<u32>,
    /// The first failure of each machine that has one, in the order of their arrival.
    failures: Vec<(usize, String)>,
    decisions: Decisions,
}

impl Coordinator {
    fn new(now_us: u64, plan: &RegionPlan, start_timeout_us: u64) -> Self {
        Self {
            plan_hash: compute_plan_hash(plan),
            lead_us: get_lead_us(plan),
            start_timeout_us,
            created_us: now_us,
            stages: vec![Stage::Absent; plan.hosts.len()],
            process_ids: vec![0; plan.hosts.len()],
            failures: Vec::new(),
            decisions: Decisions::default(),
        }
    }

    /// Returns whether `status` is of a machine that is still finishing the previous run, or has begun the next one.
    fn is_of_other_run(&self, status: &Status) -> bool {
        (self.decisions.server_start_us.is_some() || status.stage > Stage::Present)
            && self.process_ids.get(status.machine_index) != Some(&status.process_id)
    }

    fn handle_status(&mut self, now_us: u64, status: Status) {
        let Status { machine_index, process_id, plan_hash, stage, failure, .. } = status;
        if plan_hash != self.plan_hash || machine_index >= self.stages.len() {
            return self.stop_run(format!("machine {machine_index} has another scenario, host list, option or build"));
        }
        self.process_ids[machine_index] = process_id;
        self.stages[machine_index] = self.stages[machine_index].max(stage);
        if self.failures.iter().all(|(index, _)| *index != machine_index) {
            self.failures.extend(failure.map(|failure| (machine_index, failure)));
        }
        let has_load = self.decisions.load_start_us.is_some();
        let stop_count = if has_load { self.stages.len().div_ceil(MACHINES_PER_TOLERATED_FAILURE) } else { 1 };
        if let (Some((index, failure)), count) = (self.failures.first(), self.failures.len())
            && count >= stop_count
        {
            self.stop_run(format!(
                "{count} of {} machines failed, first machine {index}: {failure}",
                self.stages.len()
            ));
        }
        let least_stage = *self.stages.iter().min().expect("a plan has hosts");
        self.decisions.is_finished = least_stage == Stage::Finished;
        if has_load || self.decisions.stop_reason.is_some() {
            return;
        }
        match self.decisions.server_start_us {
            None if least_stage >= Stage::Present => self.decisions.server_start_us = Some(now_us + self.lead_us),
            None => self.check_timeout(now_us, self.created_us, Stage::Present, "did not report"),
            Some(_) if least_stage >= Stage::Ready => {
                self.decisions.load_start_us = Some(now_us + self.lead_us + SHARD_START_US)
            }
            Some(start_us) => self.check_timeout(now_us, start_us, Stage::Ready, "had no ready server"),
        }
    }

    fn check_timeout(&mut self, now_us: u64, start_us: u64, expected_stage: Stage, problem: &str) {
        if now_us > start_us + self.start_timeout_us {
            let indices = Vec::from_iter((0..self.stages.len()).filter(|index| self.stages[*index] < expected_stage));
            let (count, timeout_s) = (indices.len(), self.start_timeout_us / 1_000_000);
            let named = &indices[..count.min(MAX_NAMED_MACHINE_COUNT)];
            self.stop_run(format!(
                "{count} machines {problem} within --start-timeout-s {timeout_s}, among them {named:?}"
            ));
        }
    }

    fn stop_run(&mut self, reason: String) {
        self.decisions.stop_reason.get_or_insert(reason);
    }
}

fn compute_plan_hash(plan: &RegionPlan) -> u64 {
    let mut hasher = DefaultHasher::new();
    serde_json::to_string(plan).expect("a plan has only string keys").hash(&mut hasher);
    hasher.finish()
}

fn get_status_interval_us(plan: &RegionPlan) -> u64 {
    MIN_STATUS_INTERVAL_US.max(STATUS_INTERVAL_PER_MACHINE_US * plan.hosts.len() as u64)
}

/// Returns the time within which every machine hears of a decision.
pub(super) fn get_lead_us(plan: &RegionPlan) -> u64 {
    LEAD_INTERVAL_COUNT * get_status_interval_us(plan)
}

/// Runs the coordinator on a thread until the process exits.
pub(super) fn spawn_coordinator(plan: &RegionPlan, start_timeout_us: u64) -> Result<()> {
    let address = plan.get_coordinator_address();
    let socket = UdpSocket::bind(address).with_context(|| format!("the coordinator cannot listen on {address}"))?;
    let mut coordinator = Coordinator::new(get_unix_time_us(), plan, start_timeout_us);
    std::thread::spawn(move || {
        let mut buffer = [0; 2048];
        loop {
            let Ok((length, source)) = socket.recv_from(&mut buffer) else { continue };
            let Ok(status) = serde_json::from_slice::<Status>(&buffer[..length]) else { continue };
            if coordinator.is_of_other_run(&status) {
                continue;
            }
            let (status_sent_unix_us, coordinator_unix_us) = (status.sent_unix_us, get_unix_time_us());
            coordinator.handle_status(coordinator_unix_us, status);
            let answer = Answer { status_sent_unix_us, coordinator_unix_us, decisions: coordinator.decisions.clone() };
            _ = socket.send_to(&serde_json::to_vec(&answer).expect("an answer is serializable"), source);
        }
    });
    Ok(())
}

#[derive(Default)]
struct LinkState {
    status: Status,
    decisions: Decisions,
    round_trip_us: Histogram,
    /// The shortest round trip, and by how much this machine's clock was ahead of the coordinator's in it.
    clock_sample: Option<(u64, i64)>,
}

/// A machine's end. Its thread ends when it is dropped.
pub(super) struct CoordinatorLink(Arc<Mutex<LinkState>>);

impl CoordinatorLink {
    pub fn start(plan: &RegionPlan, machine_index: usize) -> Result<Self> {
        let host = plan.hosts[machine_index];
        let socket =
            UdpSocket::bind((host, 0)).with_context(|| format!("{host}, the host of --index, is not local"))?;
        socket.connect(plan.get_coordinator_address())?;
        let status = Status {
            machine_index,
            process_id: std::process::id(),
            plan_hash: compute_plan_hash(plan),
            stage: Stage::Present,
            ..Status::default()
        };
        let state = Arc::new(Mutex::new(LinkState { status, ..LinkState::default() }));
        let (weak_state, interval) = (Arc::downgrade(&state), Duration::from_micros(get_status_interval_us(plan)));
        let (receiving_socket, receiving_state) = (socket.try_clone()?, weak_state.clone());
        socket.set_read_timeout(Some(interval))?;
        std::thread::spawn(move || receive_answers(&receiving_socket, &receiving_state));
        std::thread::spawn(move || {
            while let Some(status) = weak_state.upgrade().map(|state| state.lock().unwrap().status.clone()) {
                let status = Status { sent_unix_us: get_unix_time_us(), ..status };
                _ = socket.send(&serde_json::to_vec(&status).expect("a status is serializable"));
                std::thread::sleep(interval);
            }
        });
        Ok(Self(state))
    }

    pub fn report_stage(&self, stage: Stage) {
        self.0.lock().unwrap().status.stage = stage;
    }

    pub fn report_failure(&self, failure: &str) {
        self.0.lock().unwrap().status.failure.get_or_insert(failure.chars().take(MAX_REASON_CHARACTERS).collect());
    }

    pub fn get_decisions(&self) -> Decisions {
        self.0.lock().unwrap().decisions.clone()
    }

    /// Converts a time of a decision to this machine's wall clock.
    pub fn convert_time(&self, coordinator_unix_us: u64) -> u64 {
        coordinator_unix_us.saturating_add_signed(self.0.lock().unwrap().clock_sample.map_or(0, |sample| sample.1))
    }

    pub fn get_median_round_trip_us(&self) -> u64 {
        self.0.lock().unwrap().round_trip_us.get_percentile(50).unwrap_or(0)
    }
}

fn receive_answers(socket: &UdpSocket, state: &Weak<Mutex<LinkState>>) {
    let (mut buffer, mut newest_us) = ([0; 2048], 0);
    while let (result, Some(state)) = (socket.recv(&mut buffer), state.upgrade()) {
        let Some(answer) = result.ok().and_then(|length| serde_json::from_slice::<Answer>(&buffer[..length]).ok())
        else {
            continue;
        };
        let (round_trip_us, mut state) =
            (get_unix_time_us().saturating_sub(answer.status_sent_unix_us), state.lock().unwrap());
        if answer.status_sent_unix_us > newest_us {
            (newest_us, state.decisions) = (answer.status_sent_unix_us, answer.decisions);
        }
        // Later round trips would include the queues that the load causes.
        if state.decisions.load_start_us.is_none() {
            state.round_trip_us.record(round_trip_us);
        }
        let offset_us = (answer.status_sent_unix_us + round_trip_us / 2) as i64 - answer.coordinator_unix_us as i64;
        state.clock_sample = state.clock_sample.into_iter().chain([(round_trip_us, offset_us)]).min();
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::region::plan::tests::{SCENARIO, build_plan};

    const TIMEOUT_US: u64 = 60_000_000;

    fn create_coordinator() -> Coordinator {
        Coordinator::new(0, &build_plan(SCENARIO, 20).unwrap(), TIMEOUT_US)
    }

    fn send_statuses(
        coordinator: &mut Coordinator,
        now_us: u64,
        indices: Range<usize>,
        stage: Stage,
        failure: Option<&str>,
    ) {
        for machine_index in indices {
            let (plan_hash, failure) = (coordinator.plan_hash, failure.map(String::from));
            coordinator.handle_status(now_us, Status { machine_index, plan_hash, stage, failure, ..Status::default() });
        }
    }

    #[test]
    fn each_step_waits_for_the_last_machine() {
        let coordinator = &mut create_coordinator();
        let mut expected = Decisions::default();
        for (now_us, stage) in [(1_000_000, Stage::Present), (9_000_000, Stage::Ready), (99_000_000, Stage::Finished)] {
            send_statuses(coordinator, now_us, 0..19, stage, None);
            assert_eq!(coordinator.decisions, expected);
            send_statuses(coordinator, now_us, 19..20, stage, None);
            match stage {
                Stage::Present => expected.server_start_us = Some(1_400_000),
                Stage::Ready => expected.load_start_us = Some(10_900_000),
                _ => expected.is_finished = true,
            }
            assert_eq!(coordinator.decisions, expected);
        }
    }

    #[test]
    fn a_tenth_of_the_machines_stop_the_load_by_failing() {
        let coordinator = &mut create_coordinator();
        send_statuses(coordinator, 0, 0..20, Stage::Present, None);
        send_statuses(coordinator, 0, 0..20, Stage::Ready, None);
        for _ in 0..2 {
            send_statuses(coordinator, 0, 7..8, Stage::Ready, Some("a fork"));
        }
        assert_eq!(coordinator.decisions.stop_reason, None);
        send_statuses(coordinator, 0, 3..4, Stage::Ready, Some("an exit"));
        assert_eq!(
            coordinator.decisions.stop_reason.as_deref(),
            Some("2 of 20 machines failed, first machine 7: a fork")
        );
    }

    #[test]
    fn a_server_that_is_never_ready_stops_the_run_without_load() {
        let coordinator = &mut create_coordinator();
        send_statuses(coordinator, 0, 0..20, Stage::Present, None);
        send_statuses(coordinator, 0, 1..20, Stage::Ready, None);
        send_statuses(coordinator, 2 * TIMEOUT_US, 0..1, Stage::Present, None);
        send_statuses(coordinator, 2 * TIMEOUT_US, 0..1, Stage::Ready, None);
        let expected = "1 machines had no ready server within --start-timeout-s 60, among them [0]";
        assert_eq!(coordinator.decisions.stop_reason.as_deref(), Some(expected));
        assert_eq!(coordinator.decisions.load_start_us, None);
    }

    #[test]
    fn the_next_run_gets_no_decisions_of_this_one() {
        let coordinator = &mut create_coordinator();
        let statuses = [0, 1].map(|process_id| Status { machine_index: 4, process_id, ..Status::default() });
        assert!(!statuses.iter().any(|status| coordinator.is_of_other_run(status)));
        send_statuses(coordinator, 0, 0..20, Stage::Present, None);
        assert_eq!(statuses.map(|status| coordinator.is_of_other_run(&status)), [false, true]);
    }

    #[test]
    fn a_machine_that_finishes_the_previous_run_is_not_present() {
        let status = Status { machine_index: 4, process_id: 1, stage: Stage::Finished, ..Status::default() };
        assert!(create_coordinator().is_of_other_run(&status));
    }

    #[test]
    fn another_plan_stops_the_run() {
        let mut coordinator = create_coordinator();
        coordinator.handle_status(0, Status { machine_index: 4, stage: Stage::Present, ..Status::default() });
        assert!(coordinator.decisions.stop_reason.unwrap().starts_with("machine 4 has another scenario"));
    }
}
