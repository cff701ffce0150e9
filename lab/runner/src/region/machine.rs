//! One machine's part of a region test, from the server's start to the result file. Every wait has a deadline.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use framelog_record::{Incidents, PhaseSamples, ShardResult};
use framelog_scenario::Scenario;

use super::RegionPlan;
use super::coordination::{CoordinatorLink, Stage, get_lead_us, spawn_coordinator};
use super::counters::{Counters, ProcessCounters};
use super::load_monitor::LoadMonitor;
use super::log_summary::LogSummary;
use super::machine_result::{MachineResult, Measurements};
use super::plan::CLOCK_TOLERANCE_US;
use super::server::MachineServer;
use super::server_scraper::ServerScraper;
use super::stall_probes::StallProbes;
use crate::scenario_clock::{ScenarioClock, get_unix_time_us};
use crate::shard_processes::ShardProcesses;
use crate::{ApiClient, RunDescription, ShardConfig, ShardFile, check_interruption};

const POLL_INTERVAL_US: u64 = 50_000;
const SAMPLE_INTERVAL_US: u64 = 250_000;
/// How long after the scenario's drain, or a stop, a shard may take to write its file.
const SHARD_EXIT_TIMEOUT_US: u64 = 15_000_000;

/// The arguments of one machine.
#[derive(Clone, Debug)]
pub struct MachineOptions {
    /// The `framelog` binary.
    pub program: PathBuf,
    pub machine_index: usize,
    /// How long to wait for all machines, and then for all their servers to be ready.
    pub start_timeout_us: u64,
    pub cluster_secret: String,
    pub api_key: String,
    pub work_directory: PathBuf,
    pub output_path: PathBuf,
}

struct MachineRun<'a> {
    plan: &'a RegionPlan,
    options: &'a MachineOptions,
    scenario: &'a Scenario,
    directory: &'a Path,
    link: &'a CoordinatorLink,
    /// The time since the servers started.
    server_clock: ScenarioClock,
    server: MachineServer<'a>,
    scraper: ServerScraper,
    shards: ShardProcesses,
    shard_paths: Vec<PathBuf>,
    load_monitor: LoadMonitor,
    process_counters: ProcessCounters,
    next_sample_us: u64,
    measurements: Measurements,
}

/// Runs the server and the players of one machine, injects its fault, checks its rooms and writes `output_path`.
///
/// A run that was stopped after the servers' start writes that file too.
pub fn run_machine(plan: &RegionPlan, options: &MachineOptions) -> Result<()> {
    let (index, host_count) = (options.machine_index, plan.hosts.len());
    ensure!(index < host_count, "--index must be below the number of --hosts, {host_count}, but is {index}");
    let is_coordinator = index == plan.get_coordinator_index();
    if is_coordinator {
        spawn_coordinator(plan, options.start_timeout_us)?;
    }
    let result = CoordinatorLink::start(plan, index).and_then(|link| {
        let result = run_with_link(plan, options, &link);
        if let Err(error) = &result {
            link.report_failure(&format!("{error:#}"));
            link.report_stage(Stage::Finished);
            std::thread::sleep(Duration::from_micros(get_lead_us(plan)));
        }
        result
    });
    if is_coordinator {
        // The other machines have yet to hear of the last decision.
        std::thread::sleep(Duration::from_micros(get_lead_us(plan)));
    }
    result
}

fn run_with_link(plan: &RegionPlan, options: &MachineOptions, link: &CoordinatorLink) -> Result<()> {
    let (index, scenario) = (options.machine_index, &plan.run.parse_scenario()?);
    let run_id = wait_for_server_start(plan, options, link)?;
    let directory = &options.work_directory.join(format!("region-{}-{index}", run_id / 1_000_000));
    fs::create_dir_all(&options.work_directory)
        .and_then(|()| fs::create_dir(directory))
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let server_start_unix_us = link.convert_time(run_id);
    let server_clock = ScenarioClock::new(server_start_unix_us);
    server_clock.sleep_until(0);
    let client = ApiClient::new(plan.get_api_address(index), &options.api_key);
    let mut run = MachineRun {
        plan,
        options,
        scenario,
        directory,
        link,
        server_clock,
        server: MachineServer::start(plan, options, directory, scenario.infrastructure.zones)?,
        scraper: ServerScraper::start(client, server_clock, directory.join("metrics.txt")),
        shards: ShardProcesses::default(),
        shard_paths: Vec::new(),
        load_monitor: LoadMonitor::new(scenario),
        process_counters: ProcessCounters::default(),
        next_sample_us: 0,
        measurements: Measurements { run_id, ..Measurements::default() },
    };
    let load_start_unix_us = run.wait_for_load_start()?;
    load_start_unix_us.map_or(Ok(()), |start_unix_us| run.run_load(start_unix_us))?;
    link.report_stage(Stage::Finished);

    let load_start_unix_us = load_start_unix_us.unwrap_or(server_start_unix_us);
    let MachineRun { server, scraper, shard_paths, mut measurements, .. } = run;
    let log = fs::read(server.get_log_path()).context("cannot read the server's log")?;
    drop(server);
    measurements.log = LogSummary::parse(&String::from_utf8_lossy(&log), load_start_unix_us);
    measurements.server_start_s = (server_start_unix_us as f64 - load_start_unix_us as f64) / 1e6;
    measurements.ready_s = scraper.get_ready_us().map(|time_us| measurements.server_start_s + time_us as f64 / 1e6);
    measurements.round_trip_us = link.get_median_round_trip_us();
    measurements.series.server = scraper.finish();
    measurements.series.shift_times(measurements.server_start_s);
    let (result, phases, incidents) = evaluate_shards(plan, scenario, &shard_paths)?;
    MachineResult::new(plan.clone(), index, measurements, result, phases, incidents).write(&options.output_path)
}

/// Returns that time on the coordinator's clock.
fn wait_for_server_start(plan: &RegionPlan, options: &MachineOptions, link: &CoordinatorLink) -> Result<u64> {
    // The coordinator may start a timeout later than this machine, and then waits as long for the others.
    let deadline_us = get_unix_time_us() + 2 * options.start_timeout_us + get_lead_us(plan);
    while get_unix_time_us() < deadline_us {
        check_interruption()?;
        let decisions = link.get_decisions();
        match (decisions.stop_reason, decisions.server_start_us) {
            (Some(reason), None) => bail!("the run did not start: {reason}"),
            (_, Some(start_us)) => return Ok(start_us),
            (None, None) => std::thread::sleep(Duration::from_micros(POLL_INTERVAL_US)),
        }
    }
    bail!("the coordinator at {} did not answer within --start-timeout-s", plan.get_coordinator_address())
}

impl MachineRun<'_> {
    /// Returns that time on this machine's wall clock, or `None` if the run has been stopped.
    fn wait_for_load_start(&mut self) -> Result<Option<u64>> {
        while self.measurements.stop_reason.is_none() {
            self.poll_processes()?;
            if self.scraper.get_ready_us().is_some() {
                self.link.report_stage(Stage::Ready);
            }
            if let Some(start_us) = self.link.get_decisions().load_start_us {
                return Ok(Some(self.link.convert_time(start_us)));
            }
            if self.server_clock.get_time_us() > self.options.start_timeout_us + 2 * get_lead_us(self.plan) {
                self.measurements.stop_reason = Some("the coordinator did not start the load".into());
            }
        }
        Ok(None)
    }

    fn run_load(&mut self, start_unix_us: u64) -> Result<()> {
        let clock = ScenarioClock::new(start_unix_us);
        self.spawn_shards(start_unix_us)?;
        let probes = StallProbes::start(clock, self.directory).context("cannot start the stall probes")?;
        self.inject_fault(clock)?;
        self.wait_for_last_match(clock)?;
        match probes.finish() {
            Ok(stalls) => self.measurements.stalls = stalls,
            Err(error) => self.measurements.harness_failures.push(format!("a stall probe failed: {error}")),
        }
        Ok(())
    }

    fn spawn_shards(&mut self, start_unix_us: u64) -> Result<()> {
        let Self { plan, options, .. } = *self;
        let first_index = options.machine_index * plan.shards_per_machine;
        for shard_index in first_index..first_index + plan.shards_per_machine {
            let config = ShardConfig {
                run: RunDescription::new(self.scenario, plan.run.size, plan.run.shard_count, start_unix_us),
                shard_index,
                api_addresses: vec![plan.get_api_address(plan.find_untargeted_machine(options.machine_index))],
                api_key: options.api_key.clone(),
                player_network: Default::default(),
                record_directory: None,
                output_path: self.directory.join(format!("shard-{shard_index}.json")),
                region: Some(plan.clone()),
            };
            self.shards.spawn_shard(&options.program, &config, &[])?;
            self.shard_paths.push(config.output_path);
        }
        Ok(())
    }

    /// Injects and heals this machine's fault, if it has one.
    fn inject_fault(&mut self, clock: ScenarioClock) -> Result<()> {
        let drain_end_us = self.scenario.get_drain_end_us();
        let Some(fault) = self.plan.find_fault(self.options.machine_index) else { return Ok(()) };
        if fault.start_us >= drain_end_us || !self.supervise_until(clock, fault.start_us)? {
            return Ok(());
        }
        self.server.inject_fault(fault.action);
        let lateness_us = clock.get_time_us().saturating_sub(fault.start_us);
        if lateness_us > CLOCK_TOLERANCE_US / 2 {
            self.measurements.harness_failures.push(format!("its fault was injected {} ms late", lateness_us / 1000));
        }
        match fault.heal_us.filter(|heal_us| *heal_us < drain_end_us) {
            Some(heal_us) if self.supervise_until(clock, heal_us)? => self.server.heal_fault(fault.action),
            _ => Ok(()),
        }
    }

    /// Returns false if the run is stopped before `time_us`.
    fn supervise_until(&mut self, clock: ScenarioClock, time_us: u64) -> Result<bool> {
        while clock.get_time_us() + SAMPLE_INTERVAL_US < time_us {
            if self.measurements.stop_reason.is_some() {
                return Ok(false);
            }
            self.poll_processes()?;
        }
        clock.sleep_until(time_us);
        Ok(true)
    }

    /// Sleeps for one interval, and returns whether all shards have finished.
    fn poll_processes(&mut self) -> Result<bool> {
        std::thread::sleep(Duration::from_micros(POLL_INTERVAL_US));
        check_interruption()?;
        if self.server_clock.get_time_us() >= self.next_sample_us {
            self.record_sample()?;
        }
        if let Some(exit) = self.server.poll_unplanned_exit() {
            self.link.report_failure(&exit);
            self.measurements.unplanned_exits.push(exit);
        }
        if let Some(failure) = self.load_monitor.find_failure(self.shards.get_progress()) {
            self.link.report_failure(&failure);
        }
        if let (None, Some(reason)) = (&self.measurements.stop_reason, self.link.get_decisions().stop_reason) {
            self.measurements.stop_reason = Some(reason);
            self.shards.request_stop();
        }
        self.shards.poll_completion()
    }

    /// The server has replicas of other machines' rooms, so it outlasts those too.
    fn wait_for_last_match(&mut self, clock: ScenarioClock) -> Result<()> {
        let mut end_us = self.scenario.get_drain_end_us();
        while !self.poll_processes()? {
            if self.measurements.stop_reason.is_some() {
                end_us = end_us.min(clock.get_time_us());
            }
            let (is_overdue, timeout_s) =
                (clock.get_time_us() > end_us + SHARD_EXIT_TIMEOUT_US, SHARD_EXIT_TIMEOUT_US / 1_000_000);
            ensure!(!is_overdue, "a load generator shard still runs {timeout_s} s after the end of the run");
        }
        self.link.report_stage(Stage::Finished);
        while clock.get_time_us() < end_us
            && self.measurements.stop_reason.is_none()
            && !self.link.get_decisions().is_finished
        {
            self.poll_processes()?;
        }
        Ok(())
    }

    fn record_sample(&mut self) -> Result<()> {
        let (time_us, mut sample) = (self.server_clock.get_time_us(), Counters::read_kernel_counters()?);
        if let Some(process_id) = self.server.get_process_id() {
            sample.add("current_server_rss_mib", self.process_counters.read_process("server", process_id) >> 20);
            self.process_counters.read_server_threads(process_id);
        }
        self.shards
            .iter_process_ids()
            .for_each(|process_id| _ = self.process_counters.read_process("generator", process_id));
        self.process_counters.add_sums(&mut sample);
        let progress = self.shards.get_progress();
        sample.add("delivered_frames", progress.delivered_frame_count);
        sample.add("remote_player_datagrams", progress.remote_traffic.datagram_count);
        sample.add("remote_player_bytes", progress.remote_traffic.byte_count);
        self.measurements.series.system.push_sample(time_us, &sample);
        self.next_sample_us = (time_us + 1).next_multiple_of(SAMPLE_INTERVAL_US);
        Ok(())
    }
}

/// Checks the shards' files in parallel, and deletes them.
fn evaluate_shards(
    plan: &RegionPlan,
    scenario: &Scenario,
    paths: &[PathBuf],
) -> Result<(ShardResult, Vec<PhaseSamples>, Incidents)> {
    let timeline = &plan.build_timeline();
    let evaluate_file = |path: &PathBuf| -> Result<_> {
        let record = ShardFile::read_record(path).with_context(|| format!("cannot use {}", path.display()))?;
        fs::remove_file(path)?;
        let phases = record.measure_phases(scenario, timeline);
        Ok((record.evaluate(scenario, timeline), phases, record.find_incidents(scenario, timeline)))
    };
    std::thread::scope(|scope| {
        let (mut merged_result, mut merged_phases, mut merged_incidents) =
            (ShardResult::default(), Vec::new(), Incidents::default());
        for thread in Vec::from_iter(paths.iter().map(|path| scope.spawn(|| evaluate_file(path)))) {
            let (result, phases, incidents) = thread.join().expect("the evaluation panicked")?;
            merged_result.merge(result);
            phases.into_iter().for_each(|phase| PhaseSamples::merge_into(&mut merged_phases, phase));
            merged_incidents.merge(incidents);
        }
        Ok((merged_result, merged_phases, merged_incidents))
    })
}
