//! A whole scenario on this machine: servers, load generator shards, faults and the report.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use framelog_record::{Report, Timeline, write_run_files};
use framelog_scenario::{DiskState, FaultKind, Noise, Scenario, Size};

use crate::child_process::get_allowed_cpus;
use crate::fault_injector::FaultInjector;
use crate::scenario_clock::{ScenarioClock, get_unix_time_us};
use crate::scratch_directory::ScratchDirectory;
use crate::shard_processes::ShardProcesses;
use crate::{
    ApiClient, ClusterOptions, Emulation, LoadProgress, LocalCluster, PlayerNetwork, RunDescription, ShardConfig,
    ShardFile, TimelineFile, check_interruption,
};

/// The time that shards have to start.
const START_DELAY_US: u64 = 300_000;
const POLL_INTERVAL_US: u64 = 100_000;
/// Without `load_generator_cores`, each shard gets this many rooms.
const DEFAULT_ROOMS_PER_SHARD: usize = 250;
const MIN_ROOM_CAPACITY: usize = 200;
const CAPACITY_FLAG: &str = "--max-rooms-per-thread";

/// How to run a scenario.
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The `framelog` binary.
    pub program: PathBuf,
    pub scenario: Scenario,
    pub size: Size,
    pub player_network: PlayerNetwork,
    pub record_directory: Option<PathBuf>,
    /// Where the logs and final metrics of local servers are kept.
    pub log_directory: Option<PathBuf>,
    /// More flags for local servers.
    pub server_arguments: Vec<String>,
}

impl RunOptions {
    /// Returns the options for the scenario's `single_machine` size, with nothing saved.
    pub fn new(program: impl Into<PathBuf>, scenario: Scenario) -> Self {
        Self {
            program: program.into(),
            size: scenario.size.single_machine,
            scenario,
            player_network: PlayerNetwork::default(),
            record_directory: None,
            log_directory: None,
            server_arguments: Vec::new(),
        }
    }
}

/// A cluster that was started separately.
#[derive(Clone, Debug)]
pub struct ExternalCluster {
    pub api_addresses: Vec<SocketAddr>,
    pub api_key: String,
    /// A [`TimelineFile`], which is read when the run has ended. Without one, the run has no faults.
    pub timeline_path: Option<PathBuf>,
}

#[derive(Clone, Debug)]
pub enum RunEvent {
    Progress(LoadProgress),
    /// A fault, an unplanned exit or a warning, at a time since the start of warm-up.
    Notice {
        time_us: u64,
        message: String,
    },
}

/// Runs a scenario on a new local cluster.
pub fn run_scenario(options: &RunOptions, mut handle_event: impl FnMut(RunEvent)) -> Result<Report> {
    let (scenario, size) = (&options.scenario, &options.size);
    ensure!(
        !scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::LimitLink { .. })),
        "the fault `limit_link` cannot be injected into real processes; use `framelog simulate`"
    );
    prepare_directories(options)?;
    let server_count = size.servers + size.spare_servers;
    let (server_cpus, shard_cpus) = assign_cpus(size, server_count, &mut handle_event)?;
    let cluster = LocalCluster::start(build_cluster_options(options, server_cpus))?;
    let api_addresses = (0..server_count).map(|index| cluster.get_api_address(index)).collect();
    let mut load = LocalLoad::start(options, api_addresses, cluster.get_api_key(), &shard_cpus)?;
    let (clock, mut injector) = (load.clock, FaultInjector::new(cluster, scenario, size, load.clock));
    load.wait_until_complete(&mut handle_event, |handle_event| {
        injector.advance(|message| handle_event(RunEvent::Notice { time_us: clock.get_time_us(), message }))
    })?;
    if let Some(directory) = &options.log_directory {
        save_metrics(injector.get_cluster(), directory)?;
    }
    load.create_report(options, &injector.finish())
}

/// Plays a scenario's rooms on `cluster` and checks them. It injects no server fault.
pub fn run_scenario_on_external_cluster(
    options: &RunOptions,
    cluster: &ExternalCluster,
    mut handle_event: impl FnMut(RunEvent),
) -> Result<Report> {
    ensure!(
        options.scenario.faults.is_empty() || cluster.timeline_path.is_some(),
        "`faults` cannot be injected into a separately started cluster; inject them yourself and pass --timeline"
    );
    ensure!(
        options.scenario.noise == Noise::default(),
        "`noise` cannot be injected into a separately started cluster; remove that table from the scenario"
    );
    let address = *cluster.api_addresses.first().context("no API address is given")?;
    let status = ApiClient::new(address, &cluster.api_key).fetch_status();
    let status = status.with_context(|| format!("cannot get the cluster's status from {address}"))?;
    prepare_directories(options)?;
    let (_, shard_cpus) = assign_cpus(&options.size, 0, &mut handle_event)?;
    let mut load = LocalLoad::start(options, cluster.api_addresses.clone(), &cluster.api_key, &shard_cpus)?;
    load.wait_until_complete(&mut handle_event, |_| Ok(u64::MAX))?;
    let timeline = match &cluster.timeline_path {
        Some(path) => TimelineFile::load(path)?.convert(load.run.start_unix_us)?,
        None => {
            let servers = status.nodes.chunk_by(|left, right| left.node.server_id == right.node.server_id);
            let servers = servers.map(|nodes| framelog_record::ServerRecord {
                client_addresses: nodes.iter().map(|node| node.node.client_address).collect(),
                ..Default::default()
            });
            Timeline { servers: servers.collect(), ..Timeline::default() }
        }
    };
    load.create_report(options, &timeline)
}

fn prepare_directories(options: &RunOptions) -> Result<()> {
    for directory in [&options.record_directory, &options.log_directory].into_iter().flatten() {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }
    if let Some(directory) = &options.record_directory {
        ensure!(fs::read_dir(directory)?.next().is_none(), "the record directory {} is not empty", directory.display());
    }
    Ok(())
}

type CpuLists = Vec<Vec<usize>>;

/// Returns the CPUs of each server and of each shard. Nothing is pinned if there are too few CPUs.
fn assign_cpus(size: &Size, server_count: usize, handle_event: impl FnOnce(RunEvent)) -> Result<(CpuLists, CpuLists)> {
    let allowed_cpus = get_allowed_cpus()?;
    let shard_count = size.load_generator_cores.unwrap_or(size.rooms.div_ceil(DEFAULT_ROOMS_PER_SHARD)).max(1);
    let server_core_count = server_count * size.cores_per_server.unwrap_or(0);
    let (needed_count, allowed_count) = (server_core_count + shard_count, allowed_cpus.len());
    if needed_count > allowed_count {
        let message = format!("the scenario needs {needed_count} cores, but all processes share {allowed_count}");
        handle_event(RunEvent::Notice { time_us: 0, message });
        return Ok((Vec::new(), vec![Vec::new(); shard_count.min(allowed_count)]));
    }
    let (server_cpus, other_cpus) = allowed_cpus.split_at(server_core_count);
    let server_cpus = server_cpus.chunks(size.cores_per_server.unwrap_or(1)).map(<[usize]>::to_vec).collect();
    // With few idle CPUs, the kernel leaves two shards on one of them for many milliseconds. With many, the shards stay
    // unpinned, because concurrent runs would all choose the same CPUs.
    let is_pinned = other_cpus.len() < 2 * shard_count;
    let get_shard_cpus = |index: usize| if is_pinned { vec![other_cpus[index]] } else { other_cpus.to_vec() };
    Ok((server_cpus, (0..shard_count).map(get_shard_cpus).collect()))
}

fn build_cluster_options(options: &RunOptions, server_cpus: CpuLists) -> ClusterOptions {
    let (scenario, size) = (&options.scenario, &options.size);
    let tracks_unsynced_writes = scenario.faults.iter().any(|fault| {
        matches!(
            fault.kind,
            FaultKind::PowerLoss { disk: DiskState::Intact | DiskState::TornTail, .. }
                | FaultKind::Kill { disk: DiskState::TornTail, .. }
                | FaultKind::DiskError { disk: DiskState::TornTail, .. }
                | FaultKind::RollingRestart { disk: DiskState::TornTail, .. }
        )
    });
    let (infrastructure, thread_count) = (scenario.infrastructure.clone(), size.cores_per_server.unwrap_or(1));
    let mut server_arguments = options.server_arguments.clone();
    // As an operator would, configure servers for the load that they are sized for. Admission stops at two thirds of
    // the capacity, so twice the mean leaves a third for fluctuations.
    let room_capacity = (2 * size.rooms).div_ceil(size.servers.max(1) * thread_count).max(MIN_ROOM_CAPACITY);
    if !server_arguments.iter().any(|flag| flag.starts_with(CAPACITY_FLAG)) {
        server_arguments.push(format!("{CAPACITY_FLAG}={room_capacity}"));
    }
    ClusterOptions {
        spare_server_count: size.spare_servers,
        zone_count: infrastructure.zones,
        thread_count: thread_count.try_into().unwrap_or(u16::MAX),
        server_cpus,
        server_arguments,
        log_directory: options.log_directory.clone(),
        emulation: Some(Emulation { seed: scenario.seed, infrastructure, tracks_unsynced_writes }),
        ..ClusterOptions::new(&options.program, size.servers)
    }
}

fn save_metrics(cluster: &LocalCluster, directory: &Path) -> Result<()> {
    for index in (0..cluster.get_server_count()).filter(|index| cluster.is_running(*index)) {
        if let Ok(metrics) = cluster.get_api_client(index).fetch_metrics() {
            fs::write(directory.join(format!("server-{index}.metrics")), metrics)?;
        }
    }
    Ok(())
}

/// The running shards of a scenario.
struct LocalLoad {
    run: RunDescription,
    clock: ScenarioClock,
    shards: ShardProcesses,
    output_paths: Vec<PathBuf>,
    _directory: ScratchDirectory,
}

impl LocalLoad {
    fn start(
        options: &RunOptions,
        api_addresses: Vec<SocketAddr>,
        api_key: &str,
        shard_cpus: &CpuLists,
    ) -> Result<Self> {
        let directory = ScratchDirectory::create().context("cannot create a temporary directory")?;
        let start_unix_us = get_unix_time_us() + START_DELAY_US;
        let run = RunDescription::new(&options.scenario, options.size, shard_cpus.len(), start_unix_us);
        let (mut shards, mut output_paths) = (ShardProcesses::default(), Vec::new());
        for (shard_index, cpus) in shard_cpus.iter().enumerate() {
            let config = ShardConfig {
                region: None,
                run: run.clone(),
                shard_index,
                api_addresses: api_addresses.clone(),
                api_key: api_key.to_owned(),
                player_network: options.player_network,
                record_directory: options.record_directory.clone(),
                output_path: directory.get_path().join(format!("shard-{shard_index}.json")),
            };
            shards.spawn_shard(&options.program, &config, cpus)?;
            output_paths.push(config.output_path);
        }
        Ok(Self { run, clock: ScenarioClock::new(start_unix_us), shards, output_paths, _directory: directory })
    }

    /// Calls `advance` by the deadline that it last returned, until every shard has finished.
    fn wait_until_complete<H: FnMut(RunEvent)>(
        &mut self,
        handle_event: &mut H,
        mut advance: impl FnMut(&mut H) -> Result<u64>,
    ) -> Result<()> {
        self.clock.sleep_until(0);
        while !self.shards.poll_completion()? {
            check_interruption()?;
            let deadline_us = advance(handle_event)?;
            handle_event(RunEvent::Progress(self.shards.get_progress()));
            self.clock.sleep_until(deadline_us.min(self.clock.get_time_us() + POLL_INTERVAL_US));
        }
        Ok(())
    }

    fn create_report(self, options: &RunOptions, timeline: &Timeline) -> Result<Report> {
        if let Some(directory) = &options.record_directory {
            write_run_files(directory, &options.scenario, &options.size, timeline, self.run.shard_count)?;
        }
        ShardFile::merge_files(&self.output_paths, |_| Ok(timeline.clone()))?.into_report()
    }
}
