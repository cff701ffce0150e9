//! One machine's part of a region test, from the server's start to the result file. Every wait has a deadline.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use framelog_record::{Incidents, ShardResult};
use framelog_scenario::Scenario;

use super::RegionPlan;
use super::counters::{Counters, spawn_scraper};
use super::machine_result::{MachineResult, Measurements};
use super::plan::CLOCK_TOLERANCE_US;
use super::server::MachineServer;
use super::stall_probes::StallProbes;
use crate::fault_injector::counter_scraper::sum_series;
use crate::scenario_clock::ScenarioClock;
use crate::shard_processes::ShardProcesses;
use crate::{ApiClient, ShardConfig, ShardFile, check_interruption};

const POLL_INTERVAL_US: u64 = 200_000;
/// How long a server runs after its last match, for other machines' players to get their last frames.
const LINGER_US: u64 = 2_000_000;
/// How long after the scenario's drain a shard may take to write its file.
const SHARD_EXIT_TIMEOUT_US: u64 = 15_000_000;

/// The arguments of one machine.
#[derive(Clone, Debug)]
pub struct MachineOptions {
    /// The `framelog` binary.
    pub program: PathBuf,
    pub machine_index: usize,
    pub cluster_secret: String,
    pub api_key: String,
    pub work_directory: PathBuf,
    pub output_path: PathBuf,
}

impl MachineOptions {
    pub(super) fn get_run_directory(&self, plan: &RegionPlan) -> PathBuf {
        self.work_directory.join(format!("region-{}-{}", plan.run.start_unix_us / 1_000_000, self.machine_index))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    BeginMeasurement,
    InjectFault,
    HealFault,
    EndMeasurement,
}

struct MachineRun<'a> {
    plan: &'a RegionPlan,
    options: &'a MachineOptions,
    scenario: &'a Scenario,
    clock: ScenarioClock,
    server: MachineServer<'a>,
    shards: ShardProcesses,
    measurements: Measurements,
}

/// Runs the server and the players of one machine, injects its fault, checks its rooms and writes `output_path`.
pub fn run_machine(plan: &RegionPlan, options: &MachineOptions) -> Result<()> {
    let (index, host_count) = (options.machine_index, plan.hosts.len());
    ensure!(index < host_count, "--index must be below the number of --hosts, {host_count}, but is {index}");
    let (scenario, clock) = (&plan.run.parse_scenario()?, ScenarioClock::new(plan.run.start_unix_us));
    let lateness_us = clock.get_time_us();
    ensure!(lateness_us == 0, "--start-unix-s passed {:.1} s ago", lateness_us as f64 / 1e6);
    let directory = options.get_run_directory(plan);
    fs::create_dir_all(&options.work_directory)
        .and_then(|()| fs::create_dir(&directory))
        .with_context(|| format!("cannot create {}", directory.display()))?;

    let server = MachineServer::start(plan, options, scenario.infrastructure.zones)?;
    let (shards, measurements) = Default::default();
    let mut run = MachineRun { plan, options, scenario, clock, server, shards, measurements };
    let shard_paths = run.spawn_shards()?;
    let (start_us, end_us) = (scenario.get_warmup_end_us(), scenario.get_measurement_end_us());
    let probes = StallProbes::start(clock, start_us, end_us, &directory).context("cannot start the stall probes")?;
    let client = ApiClient::new(plan.get_api_address(index), &options.api_key);
    let scraper = spawn_scraper(client.clone(), clock, start_us, end_us, directory.join("metrics.txt"));
    run.execute_steps()?;
    run.wait_for_last_match(&client)?;
    let MachineRun { server, mut measurements, .. } = run;
    drop(server);

    measurements.counters.merge(&scraper.join().expect("the scraper does not panic"));
    match probes.finish() {
        Ok(stalls) => measurements.stalls = stalls,
        Err(error) => measurements.harness_failures.push(format!("a stall probe failed: {error}")),
    }
    let (result, incidents) = evaluate_shards(plan, scenario, &shard_paths)?;
    MachineResult::new(plan.clone(), index, measurements, result, incidents).write(&options.output_path)
}

impl MachineRun<'_> {
    /// Returns the paths of the shards' files.
    fn spawn_shards(&mut self) -> Result<Vec<PathBuf>> {
        let Self { plan, options, .. } = *self;
        let first_index = options.machine_index * plan.shards_per_machine;
        let spawn_shard = |shard_index| {
            let config = ShardConfig {
                run: plan.run.clone(),
                shard_index,
                api_addresses: vec![plan.get_api_address(plan.find_untargeted_machine(options.machine_index))],
                api_key: options.api_key.clone(),
                record_directory: None,
                output_path: options.get_run_directory(plan).join(format!("shard-{shard_index}.json")),
                region: Some(plan.clone()),
            };
            self.shards.spawn_shard(&options.program, &config, &[]).map(|()| config.output_path)
        };
        (first_index..first_index + plan.shards_per_machine).map(spawn_shard).collect()
    }

    fn execute_steps(&mut self) -> Result<()> {
        let fault = self.plan.find_fault(self.options.machine_index);
        let mut steps = vec![
            (self.scenario.get_warmup_end_us(), Step::BeginMeasurement),
            (self.scenario.get_measurement_end_us(), Step::EndMeasurement),
        ];
        steps.extend(fault.map(|fault| (fault.start_us, Step::InjectFault)));
        steps.extend(fault.and_then(|fault| Some((fault.heal_us?, Step::HealFault))));
        steps.retain(|(time_us, _)| *time_us < self.scenario.get_drain_end_us());
        steps.sort_unstable();
        for (time_us, step) in steps {
            self.supervise_until(time_us)?;
            match (step, fault) {
                (Step::InjectFault, Some(fault)) => {
                    self.server.inject_fault(fault.action);
                    let lateness_us = self.clock.get_time_us().saturating_sub(time_us);
                    if lateness_us > CLOCK_TOLERANCE_US / 2 {
                        let failure = format!("its fault was injected {} ms late", lateness_us / 1000);
                        self.measurements.harness_failures.push(failure);
                    }
                }
                (Step::HealFault, Some(fault)) => self.server.heal_fault(fault.action)?,
                _ => self.measurements.counters = self.read_counters()?.subtract(&self.measurements.counters),
            }
        }
        Ok(())
    }

    fn supervise_until(&mut self, time_us: u64) -> Result<()> {
        while self.clock.get_time_us() + 2 * POLL_INTERVAL_US < time_us {
            self.poll_processes()?;
        }
        self.clock.sleep_until(time_us);
        Ok(())
    }

    /// Sleeps for one interval, and returns whether all shards have finished.
    fn poll_processes(&mut self) -> Result<bool> {
        std::thread::sleep(std::time::Duration::from_micros(POLL_INTERVAL_US));
        check_interruption()?;
        let measurements = &mut self.measurements;
        measurements.max_server_rss_bytes =
            measurements.max_server_rss_bytes.max(self.server.read_usage().resident_bytes);
        match self.server.poll_unplanned_exit() {
            Some(exit) if self.clock.get_time_us() == 0 => bail!("{exit}"),
            exit => measurements.unplanned_exits.extend(exit),
        }
        self.shards.poll_completion()
    }

    /// The server has replicas of other machines' rooms, so it outlasts those too.
    fn wait_for_last_match(&mut self, client: &ApiClient) -> Result<()> {
        let drain_end_us = self.scenario.get_drain_end_us();
        while !self.poll_processes()? {
            let is_overdue = self.clock.get_time_us() > drain_end_us + SHARD_EXIT_TIMEOUT_US;
            ensure!(
                !is_overdue,
                "a load generator shard still runs {} s after the drain",
                SHARD_EXIT_TIMEOUT_US / 1_000_000
            );
        }
        // A room that lost a creation race stays live without players, so the clients' silence counts as well.
        let mut previous_count = None;
        while self.clock.get_time_us() < drain_end_us
            && let Ok(text) = client.fetch_metrics()
            && sum_series(&text, "framelog_live_replicas") > Some(0)
        {
            let datagram_count = sum_series(&text, "framelog_client_received_datagrams_total");
            if std::mem::replace(&mut previous_count, datagram_count) == datagram_count {
                return Ok(());
            }
            self.supervise_until(self.clock.get_time_us() + LINGER_US)?;
        }
        self.supervise_until(self.clock.get_time_us() + LINGER_US)
    }

    fn read_counters(&self) -> Result<Counters> {
        let (mut counters, traffic) = (Counters::read_kernel_counters()?, self.shards.get_progress().remote_traffic);
        counters.add("server_cpu_us", self.server.read_usage().cpu_time_us);
        counters.add("generator_cpu_us", self.shards.read_cpu_time_us());
        counters.add("remote_player_datagrams", traffic.datagram_count);
        counters.add("remote_player_bytes", traffic.byte_count);
        Ok(counters)
    }
}

/// Checks the shards' files in parallel, and deletes them.
fn evaluate_shards(plan: &RegionPlan, scenario: &Scenario, paths: &[PathBuf]) -> Result<(ShardResult, Incidents)> {
    let timeline = &plan.build_timeline();
    let evaluate_file = |path: &PathBuf| -> Result<_> {
        let record = ShardFile::read_record(path).with_context(|| format!("cannot use {}", path.display()))?;
        fs::remove_file(path)?;
        Ok((record.evaluate(scenario, timeline), record.find_incidents(scenario, timeline)))
    };
    std::thread::scope(|scope| {
        let (mut merged_result, mut merged_incidents) = (ShardResult::default(), Incidents::default());
        for thread in Vec::from_iter(paths.iter().map(|path| scope.spawn(|| evaluate_file(path)))) {
            let (result, incidents) = thread.join().expect("the evaluation panicked")?;
            merged_result.merge(result);
            merged_incidents.merge(incidents);
        }
        Ok((merged_result, merged_incidents))
    })
}
