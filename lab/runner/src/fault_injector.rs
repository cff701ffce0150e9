//! Executes a scenario's faults on a local cluster, measures the servers, and keeps the timeline.

pub(crate) mod counter_scraper;

use anyhow::Result;
use framelog_record::{ServerRecord, Timeline};
use framelog_scenario::{FaultAction, FaultPlan, Scenario, ServerAction, Size};

use self::counter_scraper::CounterScraper;
use crate::LocalCluster;
use crate::scenario_clock::ScenarioClock;

/// How often traffic, exits and CPU time are sampled.
const SAMPLE_INTERVAL_US: u64 = 100_000;
const SAMPLES_PER_RSS_RECORD: u64 = 10;
/// A signal reaches all threads of its process, and all processes read the clock alike, within this time.
const CLOCK_TOLERANCE_US: u64 = 1000;

struct ServerMeasurements {
    /// The process id and its CPU time at the latest sample.
    latest_cpu_sample: (Option<u32>, u64),
    record: ServerRecord,
}

pub struct FaultInjector {
    cluster: LocalCluster,
    plan: FaultPlan,
    clock: ScenarioClock,
    warmup_end_us: u64,
    measurement_end_us: u64,
    cores_per_server: u64,
    memory_limit_bytes: u64,
    measurements: Vec<ServerMeasurements>,
    false_suspicion_scrapers: Vec<CounterScraper>,
    next_sample_us: u64,
    announced_fault_count: usize,
}

impl FaultInjector {
    pub fn new(cluster: LocalCluster, scenario: &Scenario, size: &Size, clock: ScenarioClock) -> Self {
        let create_measurements = |index| ServerMeasurements {
            latest_cpu_sample: (None, 0),
            record: ServerRecord { client_addresses: cluster.get_client_addresses(index), ..ServerRecord::default() },
        };
        let start_scraper =
            |index| CounterScraper::start(cluster.get_api_client(index).clone(), "framelog_false_suspicions_total");
        Self {
            false_suspicion_scrapers: (0..cluster.get_server_count()).map(start_scraper).collect(),
            measurements: (0..cluster.get_server_count()).map(create_measurements).collect(),
            cluster,
            plan: FaultPlan::new(scenario, size),
            clock,
            warmup_end_us: scenario.get_warmup_end_us(),
            measurement_end_us: scenario.get_measurement_end_us(),
            cores_per_server: size.cores_per_server.unwrap_or(1) as u64,
            memory_limit_bytes: size.memory_gib_per_server.map_or(u64::MAX, |gib| (gib * f64::from(1 << 30)) as u64),
            next_sample_us: 0,
            announced_fault_count: 0,
        }
    }

    /// Does what is due, describes each new fault and unplanned exit to `announce`, and returns the next deadline.
    pub fn advance(&mut self, mut announce: impl FnMut(String)) -> Result<u64> {
        let now_us = self.clock.get_time_us();
        if now_us >= self.next_sample_us {
            self.handle_exits(now_us, &mut announce);
            self.sample_servers(now_us);
            self.next_sample_us = (now_us + 1).next_multiple_of(SAMPLE_INTERVAL_US);
        }
        while let Some(action) = self.plan.poll_action(self.clock.get_time_us()) {
            self.execute_action(action)?;
        }
        for fault in &self.plan.get_occurrences()[self.announced_fault_count..] {
            announce(format!("{} on servers {:?}", fault.kind, fault.targets));
            self.announced_fault_count += 1;
        }
        let throttle_deadline_us = self.throttle_servers(self.clock.get_time_us());
        Ok(self.next_sample_us.min(throttle_deadline_us).min(self.plan.get_next_deadline_us().unwrap_or(u64::MAX)))
    }

    pub fn get_cluster(&self) -> &LocalCluster {
        &self.cluster
    }

    /// Stops the servers and returns what happened to them.
    pub fn finish(mut self) -> Timeline {
        self.handle_exits(self.clock.get_time_us(), &mut |_| {});
        let servers = self.measurements.into_iter().map(|measurements| measurements.record).collect();
        let counts = self.false_suspicion_scrapers.into_iter().filter_map(CounterScraper::finish);
        Timeline {
            false_suspicion_count: counts.reduce(|sum, count| sum + count),
            clock_tolerance_us: CLOCK_TOLERANCE_US,
            ..Timeline::from_fault_plan(&self.plan, servers)
        }
    }

    fn execute_action(&mut self, FaultAction { server, action }: FaultAction) -> Result<()> {
        match action {
            ServerAction::Start { disk } => self.cluster.start_server(server, disk)?,
            ServerAction::Kill => self.cluster.kill_server(server),
            ServerAction::PowerOff => self.cluster.power_off_server(server),
            ServerAction::Terminate => self.cluster.terminate_server(server),
            ServerAction::Pause { freeze_monotonic_clock } => self.cluster.pause_server(server, freeze_monotonic_clock),
            ServerAction::Resume => self.cluster.resume_server(server),
            ServerAction::SnapshotDisk { snapshot_id } => self.cluster.snapshot_disk(server, snapshot_id)?,
            ServerAction::SetImpairments(impairments) => {
                // A throttled server must run to acknowledge the change.
                self.cluster.set_throttled(server, false);
                self.cluster.set_impairments(server, impairments);
            }
            ServerAction::StepClock { step_us } => self.cluster.step_wall_clock(server, step_us)?,
        }
        Ok(())
    }

    fn handle_exits(&mut self, now_us: u64, announce: &mut impl FnMut(String)) {
        while let Some((index, status)) = self.cluster.poll_exit() {
            let log_tail = self.cluster.read_log_tail(index);
            let is_planned = self.plan.handle_server_exit(now_us, index);
            // A fault can ask a server to exit, with or without an error, but not to panic or crash.
            if !is_planned || !matches!(status.code(), Some(0..=2)) || log_tail.contains("panicked at") {
                announce(format!("server {index} ended with {status}"));
                let description = format!("{status} at {:.1} s; its log ends with:\n{log_tail}", now_us as f64 / 1e6);
                self.measurements[index].record.unplanned_exits.push(description);
            }
        }
    }

    fn sample_servers(&mut self, now_us: u64) {
        let indices = 0..self.measurements.len();
        let packet_counts: Vec<u64> =
            indices.clone().map(|index| self.cluster.get_client_packet_count(index)).collect();
        self.plan.record_client_traffic(now_us, &packet_counts);
        // A sample covers the interval that ends at its nominal time.
        let is_measured = self.warmup_end_us < self.next_sample_us && self.next_sample_us <= self.measurement_end_us;
        for index in indices {
            let Some(usage) = self.cluster.read_usage(index) else { continue };
            let (measurements, pid) = (&mut self.measurements[index], self.cluster.get_pid(index));
            let (previous_pid, previous_us) =
                std::mem::replace(&mut measurements.latest_cpu_sample, (pid, usage.cpu_time_us));
            if is_measured {
                *measurements.record.cpu_time_us.get_or_insert(0) +=
                    usage.cpu_time_us - if previous_pid == pid { previous_us } else { 0 };
            }
            if self.next_sample_us.is_multiple_of(SAMPLE_INTERVAL_US * SAMPLES_PER_RSS_RECORD) {
                measurements.record.rss_samples.push((now_us, usage.resident_bytes));
            }
            if usage.resident_bytes > self.memory_limit_bytes {
                self.cluster.kill_server(index);
                self.plan.handle_server_exit(now_us, index);
                let resident_mib = usage.resident_bytes >> 20;
                measurements
                    .record
                    .unplanned_exits
                    .push(format!("killed at {resident_mib} MiB, over memory_gib_per_server"));
            }
        }
    }

    /// Lets each throttled server run for its quota, divided by its cores, at the start of each period. Returns when
    /// the next server stops or continues.
    fn throttle_servers(&mut self, now_us: u64) -> u64 {
        let mut deadline_us = u64::MAX;
        for index in 0..self.measurements.len() {
            let Some(quota) = self.cluster.get_impairments(index).get_cpu_quota() else { continue };
            let period_start_us = now_us - now_us % quota.period_us;
            let stop_us = period_start_us + quota.quota_us / self.cores_per_server;
            self.cluster.set_throttled(index, now_us >= stop_us);
            deadline_us = deadline_us.min(if now_us < stop_us { stop_us } else { period_start_us + quota.period_us });
        }
        deadline_us
    }
}
