//! Running a scenario file.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use framelog_node::Node;
use framelog_protocol::KeyRing;
use framelog_record::Report;
use framelog_scenario::{Scenario, Size, SizeName};

use crate::coverage::Coverage;
use crate::server::{Server, ServerSettings};
use crate::simulation::Simulation;
use crate::usage::{ServerFigures, ServerTable};

/// The time for gossip to reach every node of a cluster that is ready.
const SETTLE_US: u64 = 2_000_000;
/// For the first 10 s every creation asks every node, which a large cluster's ramp-up cannot afford.
const LARGE_CLUSTER_SETTLE_US: u64 = 13_000_000;
const MAX_QUICK_START_SERVER_COUNT: usize = 16;
const PROGRESS_INTERVAL_US: u64 = 100_000;
/// Admission stops at two thirds of the capacity, and the number of live rooms varies around its mean.
const CAPACITY_FACTOR: f64 = 1.8;

#[derive(Default)]
pub struct RunOptions {
    pub size_name: SizeName,
    /// Where to save the clients' record.
    pub record_directory: Option<PathBuf>,
    /// Drops the nodes of one server at the end of the run, and returns the bytes that this frees, for
    /// [`ServerFigures::heap_bytes`].
    pub measure_heap_bytes: Option<fn(Vec<Node>) -> usize>,
    /// The most threads to use; all cores by default. It does not change the result.
    pub thread_count: Option<usize>,
    /// Uses all those threads even if the run is too small to gain from them.
    pub forces_parallelism: bool,
    /// The cluster secrets for each successive start of a server, to rehearse their rotation. One fixed secret if empty.
    pub key_rings: Vec<KeyRing>,
    /// The capacity of each thread. By default it suffices for the scenario.
    pub room_capacity: Option<u32>,
    /// Sets the servers' option of that name even if the scenario's players are remote.
    pub has_colocated_players: bool,
    /// Servers have an address of each family, and some clients' networks reach only one.
    pub is_dual_stack: bool,
    /// See [`Node::force_dense_path`].
    pub forced_dense_path: Option<bool>,
}

pub struct RunOutcome {
    pub report: Report,
    pub servers: ServerTable,
    pub coverage: Coverage,
}

/// Simulates `scenario`, which must be valid. `report_progress` gets the virtual time and the number of live rooms.
/// It fails only if threads cannot be started or the record cannot be written.
pub fn run_scenario(
    scenario: &Scenario,
    options: &RunOptions,
    report_progress: impl FnMut(u64, u64) + Send,
) -> io::Result<RunOutcome> {
    let size = scenario.get_size(options.size_name);
    let thread_count = size.cores_per_server.unwrap_or(1);
    let mut settings = ServerSettings { measures_host_time: true, ..create_settings(&size, thread_count) };
    settings.room_capacity =
        options.room_capacity.or(scenario.simulated_machines.room_capacity).unwrap_or(settings.room_capacity);
    settings.has_colocated_players = options.has_colocated_players || scenario.simulated_machines.colocated_players;
    settings.is_dual_stack = options.is_dual_stack;
    settings.forced_dense_path = options.forced_dense_path;
    if !options.key_rings.is_empty() {
        settings.key_rings.clone_from(&options.key_rings);
    }
    let thread_counts = vec![thread_count; size.servers + size.spare_servers];
    let directory = options.record_directory.as_deref();
    let mut simulation = Simulation::new(Arc::new(scenario.clone()), size, &thread_counts, settings, directory)?;
    simulation.is_parallel |= options.forces_parallelism;
    let thread_count = if simulation.is_parallel { options.thread_count.unwrap_or(0) } else { 1 };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().map_err(io::Error::other)?;
    let mut figures = pool.install(|| run_phases(&mut simulation, report_progress));
    let coverage = simulation.get_coverage();
    if let Some(measure_heap_bytes) = options.measure_heap_bytes {
        for (server, figures) in simulation.servers.iter_mut().zip(&mut figures) {
            figures.heap_bytes = Some(measure_heap_bytes(server.threads.drain(..).map(|thread| thread.node).collect()));
        }
    }
    Ok(RunOutcome {
        report: pool.install(|| simulation.into_report(directory))?,
        servers: ServerTable(figures),
        coverage,
    })
}

fn create_settings(size: &Size, thread_count: usize) -> ServerSettings {
    let mut settings = ServerSettings::new(size.servers);
    let rooms_per_thread = size.rooms.div_ceil(size.servers * thread_count);
    settings.room_capacity = settings.room_capacity.max((rooms_per_thread as f64 * CAPACITY_FACTOR) as u32);
    settings
}

/// Runs the warm-up, the measured time and the drain, and returns each server's figures for the measured time.
fn run_phases(simulation: &mut Simulation, mut report_progress: impl FnMut(u64, u64)) -> Vec<ServerFigures> {
    let scenario = simulation.scenario.clone();
    let mut run_phase = |simulation: &mut Simulation, end_us: u64| {
        let is_finished =
            |simulation: &Simulation| simulation.shards.iter().all(|shard| shard.population.is_finished());
        while simulation.now_us < end_us && simulation.get_violation().is_none() && !is_finished(simulation) {
            simulation.run_until(end_us.min(simulation.now_us + PROGRESS_INTERVAL_US));
            simulation
                .servers
                .iter_mut()
                .for_each(|server| server.usage.record_load(&mut server.threads, &server.link));
            let room_counts = simulation.shards.iter().map(|shard| shard.population.get_progress().live_room_count);
            report_progress(simulation.now_us, room_counts.sum());
        }
    };
    simulation.boot_cluster(if simulation.servers.len() > MAX_QUICK_START_SERVER_COUNT {
        LARGE_CLUSTER_SETTLE_US
    } else {
        SETTLE_US
    });
    run_phase(simulation, scenario.get_warmup_end_us());
    let usage_at_start: Vec<_> = simulation.servers.iter().map(|server| server.usage).collect();
    run_phase(simulation, scenario.get_measurement_end_us());
    let measure_server = |(server, start): (&mut Server, _)| {
        let mut figures = ServerFigures::from_usage(start, &server.usage, scenario.duration_s);
        for thread in &mut server.threads {
            let metrics = thread.node.get_metrics();
            figures.led_room_count += metrics.led_room_count;
            figures.under_replicated_room_count += metrics.under_replicated_room_count;
            figures.peer_count += metrics.monitored_peer_count;
            figures.replica_count += metrics.live_replica_count;
            figures.paused_room_count += metrics.paused_room_count;
            figures.wal_disk_bytes += crate::disk::count_wal_bytes(&thread.file_system) as usize;
        }
        figures
    };
    let figures = simulation.servers.iter_mut().zip(&usage_at_start).map(measure_server).collect();
    run_phase(simulation, scenario.get_drain_end_us());
    figures
}
