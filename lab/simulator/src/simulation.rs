//! The servers, the load shards and the fault plan of one run, advanced in windows of virtual time.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use framelog_population::{Population, PopulationConfig, RoomRequest};
use framelog_protocol::{LeaderPreference, ServerId};
use framelog_record::{Recorder, Report, ServerRecord, ShardResult, Timeline, write_run_files};
use framelog_scenario::{Arrivals, FaultAction, FaultPlan, NoiseSource, RestartDisk, Scenario, ServerAction, Size};
use rayon::prelude::*;

use crate::address::{MAX_SHARD_COUNT, MAX_THREAD_COUNT, Owner, get_advertised_address};
use crate::coverage::Coverage;
use crate::invariants::{Invariants, MAX_CHECKED_SERVER_COUNT};
use crate::load_shard::LoadShard;
use crate::network::Network;
use crate::parallel::run_windows;
use crate::pauses::Pauses;
use crate::seed::Backend;
use crate::server::{Server, ServerSettings};
use crate::trace::set_trace_context;

const BOOT_TIMEOUT_US: u64 = 30_000_000;
const BOOT_POLL_INTERVAL_US: u64 = 10_000;
const TRAFFIC_SAMPLE_INTERVAL_US: u64 = 100_000;
const MAX_ROOMS_PER_SHARD: usize = 500;
/// A window lasts as long as its slowest actor, so a run whose rooms justify several threads has this many shards.
const MIN_PARALLEL_SHARD_COUNT: usize = 32;
const DATAGRAMS_PER_ROOM_PER_S: usize = 500;
const HEARTBEATS_PER_NODE_PER_S: usize = 3000;
/// The white-box invariants visit every replica of a node after each of its turns, so only small runs afford them.
const MAX_CHECKED_ROOM_COUNT: usize = 32;
/// With fewer datagrams per second than about this, a window has too little work to repay waking other threads.
const MIN_PARALLEL_DATAGRAMS_PER_S: usize = 800_000;

/// The count follows from the scenario alone, so that the result does not depend on the machine.
fn choose_shard_count(room_count: usize) -> usize {
    let is_parallel = room_count * DATAGRAMS_PER_ROOM_PER_S >= MIN_PARALLEL_DATAGRAMS_PER_S;
    let min_count = if is_parallel { MIN_PARALLEL_SHARD_COUNT } else { 1 };
    room_count.div_ceil(MAX_ROOMS_PER_SHARD).clamp(min_count, MAX_SHARD_COUNT)
}

pub(crate) struct Simulation {
    pub scenario: Arc<Scenario>,
    pub size: Size,
    /// Every event before this time has run.
    pub now_us: u64,
    pub servers: Vec<Server>,
    pub shards: Vec<LoadShard>,
    pub plan: FaultPlan,
    pub invariants: Option<Invariants>,
    pub is_parallel: bool,
    pub backend: Option<Backend>,
    pub network: Network,
    pub server_records: Vec<ServerRecord>,
    pub api_servers: Vec<usize>,
    /// See [`Timeline::majority_times_us`].
    pub majority_times_us: BTreeMap<u64, Vec<Range<u64>>>,
    next_sample_us: u64,
}

impl Simulation {
    /// `thread_counts` has one element for each server, spares included.
    pub fn new(
        scenario: Arc<Scenario>,
        size: Size,
        thread_counts: &[usize],
        settings: ServerSettings,
        record_directory: Option<&Path>,
    ) -> io::Result<Self> {
        let shard_divisor = if scenario.simulated_machines.colocated_players { size.servers } else { 1 };
        let shard_count = choose_shard_count(size.rooms).next_multiple_of(shard_divisor).min(MAX_SHARD_COUNT);
        let network = Network::new(&scenario, &size, thread_counts.len(), shard_count);
        let is_checked = size.rooms <= MAX_CHECKED_ROOM_COUNT && thread_counts.len() <= MAX_CHECKED_SERVER_COUNT;
        let settings = Arc::new(settings);
        let (mut servers, mut server_records) = (Vec::new(), Vec::new());
        for (index, thread_count) in thread_counts.iter().map(|count| MAX_THREAD_COUNT.min(*count)).enumerate() {
            let stream = scenario.derive_stream("server", index as u64);
            servers.push(Server::new(index, thread_count, settings.clone(), &network, stream));
            let addresses = (0..thread_count)
                .map(|thread| get_advertised_address(index, thread, settings.is_dual_stack))
                .flat_map(|address| [address.get_primary()].into_iter().chain(address.get_secondary()));
            server_records.push(ServerRecord { client_addresses: addresses.collect(), ..ServerRecord::default() });
        }
        let create_shard = |shard_index| {
            let config = PopulationConfig {
                scenario: scenario.clone(),
                size,
                shard_index,
                shard_count,
                run_id: 0,
                server_addresses: server_records.iter().map(|record| record.client_addresses.clone()).collect(),
            };
            let recorder = match record_directory {
                Some(directory) => Recorder::new(&scenario).with_directory(directory, shard_index)?,
                None => Recorder::new(&scenario),
            };
            let stream = scenario.derive_stream("api_servers", shard_index as u64);
            let population = match network.find_machine(Owner::Shard(shard_index)) {
                None => Population::new(config, recorder),
                Some(server) => {
                    let leader_preference = Some(LeaderPreference::Server(ServerId(server as u32)));
                    let arrivals = Arrivals::new(&scenario, &size).select_shard(shard_index, shard_count);
                    let rooms = arrivals.into_iter().map(|arrival| RoomRequest { arrival, leader_preference });
                    Population::with_rooms(config, recorder, rooms.collect())
                }
            };
            Ok(LoadShard::new(shard_index, population, &network, stream, settings.is_dual_stack))
        };
        let shards = (0..shard_count).map(create_shard).collect::<io::Result<_>>()?;
        for server in &mut servers[..size.servers] {
            server.execute_action(&network, 0, ServerAction::Start { disk: RestartDisk::default() });
        }
        let datagrams_per_s =
            size.rooms * DATAGRAMS_PER_ROOM_PER_S + thread_counts.iter().sum::<usize>() * HEARTBEATS_PER_NODE_PER_S;
        Ok(Self {
            plan: FaultPlan::new(&scenario, &size),
            scenario,
            size,
            now_us: 0,
            servers,
            shards,
            invariants: is_checked.then(Invariants::default),
            is_parallel: !is_checked && datagrams_per_s >= MIN_PARALLEL_DATAGRAMS_PER_S,
            backend: None,
            network,
            server_records,
            api_servers: (0..size.servers).collect(),
            majority_times_us: BTreeMap::new(),
            next_sample_us: 0,
        })
    }

    /// Runs the servers alone until all are ready, as a deployment would before it admits players, and for `settle_us`
    /// more. That instant becomes time 0.
    pub fn boot_cluster(&mut self, settle_us: u64) {
        let shards = std::mem::take(&mut self.shards);
        let run_for = |simulation: &mut Self, duration_us: u64| {
            let end_us = simulation.now_us + duration_us;
            while simulation.now_us < end_us {
                simulation.run_window(end_us);
            }
        };
        while self.now_us < BOOT_TIMEOUT_US && !self.servers[..self.size.servers].iter_mut().all(Server::is_ready) {
            run_for(self, BOOT_POLL_INTERVAL_US);
        }
        run_for(self, settle_us);
        let origin_us = std::mem::take(&mut self.now_us);
        self.network.move_origin(origin_us);
        self.draw_pauses();
        self.servers.iter_mut().for_each(|server| server.move_origin(origin_us));
        self.shards = shards;
        tracing::info!("BOOTED; virtual time restarts at 0");
    }

    fn draw_pauses(&mut self) {
        let (machines, end_us) = (&self.scenario.simulated_machines, self.scenario.get_measurement_end_us());
        for server in &mut self.servers {
            let stream = self.scenario.derive_stream("machine_pauses", server.index as u64);
            let draw = |source: &Option<NoiseSource>, index| {
                Pauses(
                    source
                        .iter()
                        .flat_map(|source| source.draw_events_us(stream.derive_index(index), end_us))
                        .collect(),
                )
            };
            server.link.pauses = draw(&machines.link_pause, 0);
            (server.thread_pauses.iter_mut().zip(1..))
                .for_each(|(pauses, index)| *pauses = draw(&machines.thread_pause, index));
        }
    }

    /// Runs until `end_us`, or until the invariants have a violation or a transition to report.
    pub fn run_until(&mut self, end_us: u64) {
        while self.now_us < end_us && !self.needs_attention() {
            self.run_control_steps();
            let control_us = self.plan.get_next_deadline_us().unwrap_or(u64::MAX).min(self.next_sample_us).min(end_us);
            while self.now_us < control_us && !self.needs_attention() && !self.run_window(control_us) {}
        }
    }

    fn needs_attention(&self) -> bool {
        self.invariants.as_ref().is_some_and(|invariants| {
            invariants.violation.is_some() || invariants.transitions.as_ref().is_some_and(|list| !list.is_empty())
        })
    }

    /// Runs the next window that has events, or several in a parallel run, up to `limit_us`. Returns whether a process
    /// exited in the last of them.
    fn run_window(&mut self, limit_us: u64) -> bool {
        let Self { network, servers, shards, api_servers, .. } = self;
        if self.is_parallel {
            self.now_us = run_windows(network, (servers, shards), api_servers, limit_us);
        } else {
            let server_times_us = servers.iter().map(|server| server.get_next_event_us(network));
            let shard_times_us = shards.iter().map(|shard| shard.get_next_event_us(network));
            let end_us = network.get_window_end_us(server_times_us.chain(shard_times_us), limit_us);
            self.now_us = end_us;
            for server in servers.iter_mut().filter(|server| server.get_next_event_us(network) < end_us) {
                server.run_until(network, end_us, self.invariants.as_mut());
            }
            for shard in shards.iter_mut().filter(|shard| shard.get_next_event_us(network) < end_us) {
                shard.run_until(network, api_servers, end_us);
                self.invariants.iter_mut().for_each(|invariants| invariants.check_clients(&shard.population));
            }
        }
        servers.iter().any(|server| server.exit.is_some())
    }

    /// Reports exits and traffic to the fault plan, and executes its due actions.
    fn run_control_steps(&mut self) {
        let now_us = self.now_us;
        if now_us >= self.next_sample_us {
            self.next_sample_us = now_us + TRAFFIC_SAMPLE_INTERVAL_US;
            let totals: Vec<_> = self.servers.iter().map(|server| server.usage.client.sent_count).collect();
            self.plan.record_client_traffic(now_us, &totals);
        }
        (0..self.servers.len()).for_each(|server| self.report_exit(server));
        while let Some(FaultAction { server, action }) = self.plan.poll_action(now_us) {
            set_trace_context(now_us, None);
            tracing::info!("FAULT server {server}: {action:?}");
            self.servers[server].execute_action(&self.network, now_us, action);
            self.report_exit(server);
        }
        self.api_servers.clear();
        self.api_servers.extend(self.servers.iter().filter(|server| server.is_serving()).map(|server| server.index));
    }

    fn report_exit(&mut self, server: usize) {
        if let Some(exit) = self.servers[server].exit.take()
            && !self.plan.handle_server_exit(self.now_us, server)
        {
            let description = format!("exited at {:.3} s: {}", exit.time_us as f64 / 1e6, exit.reason);
            self.server_records[server].unplanned_exits.push(description);
        }
    }

    pub fn execute_action(&mut self, server: usize, action: ServerAction) {
        self.servers[server].execute_action(&self.network, self.now_us, action);
    }

    pub fn get_violation(&self) -> Option<&str> {
        self.invariants.as_ref()?.violation.as_deref()
    }

    pub fn get_coverage(&self) -> Coverage {
        let mut coverage = self.invariants.as_ref().map(|invariants| invariants.coverage.clone()).unwrap_or_default();
        self.servers.iter().for_each(|server| coverage.merge(&server.get_coverage()));
        for progress in self.shards.iter().map(|shard| shard.population.get_progress()) {
            let presses = progress.presses;
            coverage.add_count("client.delivered_commands", progress.delivered_command_count);
            coverage.add_count("client.player_snapshots", progress.restored_snapshot_counts[0]);
            coverage.add_count("client.spectator_snapshots", progress.restored_snapshot_counts[1]);
            coverage.add_count("client.backfills", progress.backfill_count);
            coverage.add_count("client.confirmed_presses", presses.confirmed_count);
            coverage.add_count("client.missed_presses", presses.missed_count);
            coverage.add_count("client.expired_presses", presses.expired_count);
        }
        coverage
    }

    /// Evaluates the clients' record. `record_directory` must be the one that [`Self::new`] got.
    pub fn into_report(self, record_directory: Option<&Path>) -> io::Result<Report> {
        let harness_failures = Vec::from_iter(self.get_violation().map(str::to_owned));
        let false_suspicion_count = Some(self.get_coverage().get_count("node.false_suspicions"));
        let Self { scenario, size, now_us, shards, .. } = self;
        let mut timeline = Timeline {
            harness_failures,
            false_suspicion_count,
            majority_times_us: self.majority_times_us,
            ..Timeline::from_fault_plan(&self.plan, self.server_records)
        };
        for server in &self.servers {
            let pauses = server.thread_pauses.iter().chain([&server.link.pauses]);
            timeline.noise.extend(pauses.flat_map(|pauses| pauses.iter_events(server.index)));
        }
        if let Some(directory) = record_directory {
            write_run_files(directory, &scenario, &size, &timeline, shards.len()).map_err(io::Error::other)?;
        }
        let evaluate = |shard: LoadShard| Ok(shard.population.finish(now_us)?.evaluate(&scenario, &timeline));
        let results: io::Result<Vec<ShardResult>> = match self.is_parallel {
            true => shards.into_par_iter().map(evaluate).collect(),
            false => shards.into_iter().map(evaluate).collect(),
        };
        let result = results?.into_iter().reduce(|mut merged, result| {
            merged.merge(result);
            merged
        });
        Ok(Report::new(&scenario, &size, &timeline, result.expect("there is at least one shard")))
    }
}
