//! One run of one entry: its servers, their players, and the servers' CPU time.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use framelog_runner::{ApiClient, ChildProcess, ScratchDirectory, check_interruption};
use serde::{Deserialize, Serialize};

use crate::costs::{Costs, MetricsSample};
use crate::cpu_time::{CpuSample, CpuUsage, list_process_and_children};
use crate::entry::{ClusterSize, Contender, Entry, Variant};
use crate::profile::start_profiler;
use crate::relay::{PlayersJob, SEAT_COUNT, ServerJob, TICK_HZ, Transport};
use crate::rig::{CpuAssignment, Host, PLAYER_NETWORK, Rig, RigKind, SwitchCounts, SwitchedNetwork};

/// As in scenario.toml.
pub const WARMUP: Duration = Duration::from_secs(4);
const SCENARIO_RTT_MS: f64 = 20.0;
const SCENARIO: &str = include_str!("../scenario.toml");
/// CPU time is read this far inside the measured time, because the players start a little after their process.
const START_MARGIN: Duration = Duration::from_secs(1);
const READY_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const API_KEY: &str = "api-key-of-the-benchmark";

pub struct Setup {
    pub entry: Entry,
    pub rig_kind: RigKind,
    pub cpus: CpuAssignment,
    pub size: ClusterSize,
    pub duration_s: u64,
    pub framelog_path: PathBuf,
    pub load_generator_path: PathBuf,
    pub profile_path: Option<PathBuf>,
}

/// What the players saw.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Quality {
    /// Frames delivered per second, divided by those of one room.
    pub served_room_count: f64,
    pub is_correct: bool,
    /// From sampling an input to receiving its frame, less the emulated round trip.
    pub added_latency_p50_ms: f64,
    pub added_latency_p99_ms: f64,
    /// The same over the frames that the contender never defers. With deferral, those in which a roommate's input changed.
    pub undeferred_latency_p99_ms: f64,
    /// How long the first frame of a pair waits for the second by design. It is 0 without pairs.
    pub pair_delay_ms: f64,
    pub missed_share: f64,
    pub tick_lateness_p99_ms: f64,
}

impl Quality {
    /// Returns why the run does not count.
    pub fn find_defect(&self) -> Option<&'static str> {
        let checks = [
            (self.is_correct, "checker"),
            (self.tick_lateness_p99_ms <= 2.0, "late ticks"),
            (self.missed_share < 0.0001, "missed inputs"),
            (self.undeferred_latency_p99_ms <= 10.0 + self.pair_delay_ms, "latency"),
            (self.added_latency_p99_ms <= 30.0, "deferral"),
        ];
        checks.into_iter().find_map(|(is_met, defect)| (!is_met).then_some(defect))
    }
}

pub struct Measurement {
    pub usage: CpuUsage,
    pub quality: Quality,
    /// The share of the servers' packets that the switch queued for a full ring.
    pub queued_share: f64,
    /// `None` for the relays.
    pub costs: Option<Costs>,
}

impl Measurement {
    /// Returns the CPU time for one room-frame that `core_count` busy cores stand for.
    pub fn get_time_us(&self, core_count: f64) -> f64 {
        1e6 * core_count / (self.quality.served_room_count * TICK_HZ as f64)
    }

    pub fn get_rooms_per_core(&self) -> f64 {
        self.quality.served_room_count / self.usage.get_total_cores()
    }
}

struct Run<'a> {
    setup: &'a Setup,
    rig: Rig,
    directory: ScratchDirectory,
    contender: Contender,
    rooms_per_thread: usize,
    seed: u64,
}

pub fn measure_entry(setup: &Setup, rooms_per_thread: usize, seed: u64) -> Result<Measurement> {
    let rig = Rig::create(setup.rig_kind, &setup.cpus)?;
    let directory = ScratchDirectory::create()?;
    let run = Run { setup, rig, directory, contender: setup.entry.contender, rooms_per_thread, seed };
    let mut servers = (0..setup.size.server_count).map(|index| run.start_server(index)).collect::<Result<Vec<_>>>()?;
    run.wait_for_servers(&mut servers)?;
    let server_pids: Vec<u32> = servers.iter().map(ChildProcess::get_pid).collect();
    let mut receive_pids = Vec::new();
    if let Some(network) = &run.rig.network {
        let packets_per_s = usize::from(setup.size.thread_count) * rooms_per_thread * SEAT_COUNT * TICK_HZ as usize;
        for (index, &pid) in server_pids.iter().enumerate() {
            network.configure_polling(index, pid, run.contender.uses_xdp(), packets_per_s)?;
        }
        receive_pids = network.pin_receive_threads()?;
    }

    let mut players = run.spawn_logged(run.build_players_command()?, "players", &setup.cpus.players)?;
    sleep_interruptibly(WARMUP + START_MARGIN)?;
    let window = Duration::from_secs(setup.duration_s) - START_MARGIN;
    let profiler =
        setup.profile_path.as_deref().map(|path| start_profiler(path, &setup.cpus.servers[0], window)).transpose()?;
    let generator_pids = list_process_and_children(players.get_pid());
    let take_cpu_sample = || CpuSample::take(&server_pids, &receive_pids, &generator_pids, &setup.cpus);
    let (start_metrics, start_counts, start) = (run.fetch_metrics()?, run.count_packets()?, take_cpu_sample());
    sleep_interruptibly(window)?;
    let (mut usage, end_metrics) = (take_cpu_sample().get_usage_since(&start), run.fetch_metrics()?);
    let queued_share = run.count_packets()?.get_queued_share_since(start_counts);
    // The disk's threads serve the whole machine, so a server that does not write to it is not charged for them.
    if !matches!(run.contender.get_transport(), None | Some(Transport::Floor))
        || rustix::fs::statfs(run.directory.get_path())?.f_type == libc::TMPFS_MAGIC
    {
        usage.disk_cores = 0.0;
    }
    let resident_bytes =
        servers.iter().filter_map(|server| Some(server.read_usage()?.resident_bytes)).fold(0, u64::max);
    profiler.map(|mut profiler| wait_for_exit(&mut profiler)).transpose()?;
    // Status 1 means that a check failed, which the report says too.
    let status = wait_for_exit(&mut players)?;
    ensure!(matches!(status.code(), Some(0 | 1)), "the players ended with {status}: {}", run.read_log("players"));
    run.check_servers(&mut servers)?;
    let quality = run.read_quality().with_context(|| run.read_log("players"))?;
    let costs = start_metrics.zip(end_metrics).map(|(start, end)| {
        Costs::compute([&start, &end], quality.served_room_count, setup.size.count_all_threads(), resident_bytes)
    });
    Ok(Measurement { usage, quality, queued_share, costs: costs.transpose()? })
}

impl Run<'_> {
    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.get_path().join(name)
    }

    fn count_packets(&self) -> Result<SwitchCounts> {
        self.rig.network.as_ref().map_or(Ok(SwitchCounts::default()), SwitchedNetwork::count_packets)
    }

    fn read_log(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(&format!("{name}.log"))).unwrap_or_default()
    }

    fn spawn_logged(&self, mut command: Command, name: &str, cpus: &[usize]) -> Result<ChildProcess> {
        let log = File::create(self.get_path(&format!("{name}.log")))?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        ChildProcess::spawn(command, cpus).with_context(|| format!("cannot start {name}"))
    }

    fn join_addresses(&self, port: u16) -> String {
        (0..self.setup.size.server_count)
            .map(|index| format!("{}:{port}", self.rig.get_server_ip(index)))
            .collect::<Vec<_>>()
            .join(",")
    }

    fn build_framelog_command(&self, host: Host, subcommand: &str) -> Command {
        let program = match host {
            Host::Players => &self.setup.load_generator_path,
            Host::Server(_) => &self.setup.framelog_path,
        };
        let mut command = self.rig.build_command(host, program);
        command.arg(subcommand).env("FRAMELOG_API_KEY", API_KEY);
        command.env("FRAMELOG_CLUSTER_SECRET", "cluster-secret-of-the-benchmark");
        command
    }

    fn build_relay_command(&self, host: Host, subcommand: &str, job: &impl Serialize) -> Result<Command> {
        let mut command = self.rig.build_command(host, std::env::current_exe()?);
        command.arg(subcommand).arg(serde_json::to_string(job)?);
        Ok(command)
    }

    fn build_server_job(&self, index: usize, transport: Transport) -> ServerJob {
        ServerJob {
            transport,
            first_address: SocketAddr::from((self.rig.get_server_ip(index), 7700)),
            thread_count: self.setup.size.thread_count.into(),
            rooms_per_thread: self.rooms_per_thread,
            uses_xdp: self.contender.uses_xdp(),
            server_ips: (0..self.setup.size.server_count).map(|index| self.rig.get_server_ip(index)).collect(),
            data_path: self.get_path(&format!("server-{index}")),
        }
    }

    fn start_server(&self, index: usize) -> Result<ChildProcess> {
        let (host, ip, name) = (Host::Server(index), self.rig.get_server_ip(index), format!("server-{index}"));
        let command = match self.contender.get_transport() {
            Some(transport) => {
                self.build_relay_command(host, "relay-server", &self.build_server_job(index, transport))?
            }
            None => {
                let mut command = self.build_framelog_command(host, "serve");
                let flags = format!(
                    "--id={index} --zone=zone-{index} --listen={ip}:7700 --api-listen={ip}:7900 --seeds={} --threads={} \
                     --max-rooms-per-thread={} --io={} --data-directory",
                    self.join_addresses(7800),
                    self.setup.size.thread_count,
                    2 * self.rooms_per_thread,
                    if self.contender.uses_xdp() { "xdp" } else { "socket" }
                );
                command.args(flags.split(' ')).arg(self.get_path(&name));
                command
            }
        };
        self.spawn_logged(command, &name, &self.setup.cpus.servers[index])
    }

    fn check_servers(&self, servers: &mut [ChildProcess]) -> Result<()> {
        for (index, server) in servers.iter_mut().enumerate() {
            if let Some(status) = server.poll_exit() {
                bail!("server {index} ended with {status}: {}", self.read_log(&format!("server-{index}")));
            }
        }
        Ok(())
    }

    fn wait_for_servers(&self, servers: &mut [ChildProcess]) -> Result<()> {
        let start = Instant::now();
        for index in 0..self.setup.size.server_count {
            while !self.is_server_ready(index)? {
                self.check_servers(servers)?;
                ensure!(start.elapsed() < READY_TIMEOUT, "server {index} is not ready after {READY_TIMEOUT:?}");
                sleep_interruptibly(POLL_INTERVAL)?;
            }
        }
        Ok(())
    }

    fn is_server_ready(&self, index: usize) -> Result<bool> {
        if self.contender.get_transport().is_some() {
            return Ok(self.read_log(&format!("server-{index}")).starts_with("ready"));
        }
        let url = format!("--url={}:7900", self.rig.get_server_ip(index));
        let output = self.build_framelog_command(Host::Players, "status").args([&url, "--json"]).output()?;
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let node_count = status["nodes"].as_array().map_or(0, Vec::len);
        Ok(output.status.success() && node_count == self.setup.size.count_all_threads())
    }

    /// Returns `None` for the relays, which have no metrics.
    fn fetch_metrics(&self) -> Result<Option<MetricsSample>> {
        if self.contender.get_transport().is_some() {
            return Ok(None);
        }
        let fetch_text = |index| {
            let client = ApiClient::new((self.rig.get_server_ip(index), 7900).into(), API_KEY);
            client.fetch_metrics().with_context(|| format!("cannot fetch the metrics of server {index}"))
        };
        let text: String =
            self.rig.run_on_players_host(|| (0..self.setup.size.server_count).map(fetch_text).collect())?;
        Ok(Some(MetricsSample::parse(&text)))
    }

    fn build_players_command(&self) -> Result<Command> {
        let (setup, report_path) = (self.setup, self.get_path("report.json"));
        let room_count = setup.size.count_all_threads() * self.rooms_per_thread;
        let shard_count = setup.cpus.players.len().min(room_count.div_ceil(100));
        if let Some(transport) = self.contender.get_transport() {
            let servers =
                (0..self.setup.size.server_count).map(|index| self.build_server_job(index, transport)).collect();
            let job = PlayersJob {
                servers,
                shard_count,
                player_network: self.rig.network.is_some().then(|| PLAYER_NETWORK.into()),
                duration_s: setup.duration_s,
                seed: self.seed,
                report_path,
            };
            return self.build_relay_command(Host::Players, "relay-players", &job);
        }
        let values = [
            ("seed", self.seed),
            ("duration_s", setup.duration_s),
            ("rooms", room_count as u64),
            ("load_generator_cores", shard_count as u64),
        ];
        fs::write(self.get_path("scenario.toml"), build_scenario(&values, &setup.entry.variants))?;
        let mut command = self.build_framelog_command(Host::Players, "run");
        command
            .arg(self.get_path("scenario.toml"))
            .args(["--api", &self.join_addresses(7900), "--report"])
            .arg(report_path);
        if setup.rig_kind == RigKind::Switched && setup.entry.variants.contains(&Variant::Light) {
            command.args(["--player-network", PLAYER_NETWORK]);
        }
        Ok(command)
    }

    fn read_quality(&self) -> Result<Quality> {
        let report: serde_json::Value = serde_json::from_slice(&fs::read(self.get_path("report.json"))?)?;
        if self.contender.get_transport().is_some() {
            return Ok(serde_json::from_value(report)?);
        }
        let get_metric = |name| report["metrics"][name].as_f64().with_context(|| format!("the report lacks {name}"));
        let has_variant = |variant| self.setup.entry.variants.contains(&variant);
        let undeferred_metric =
            if has_variant(Variant::EveryFrame) { "probe_latency_p99_ms" } else { "probe_change_latency_p99_ms" };
        Ok(Quality {
            undeferred_latency_p99_ms: get_metric(undeferred_metric)? - SCENARIO_RTT_MS,
            pair_delay_ms: if has_variant(Variant::Pairs) { 1000.0 / TICK_HZ as f64 } else { 0.0 },
            served_room_count: get_metric("delivered_frames")?
                / crate::relay::get_room_deliveries(self.setup.duration_s),
            is_correct: report["passed"] == true && report["violation_count"] == 0,
            added_latency_p50_ms: get_metric("probe_latency_p50_ms")? - SCENARIO_RTT_MS,
            added_latency_p99_ms: get_metric("probe_latency_p99_ms")? - SCENARIO_RTT_MS,
            missed_share: get_metric("probe_missed_share_max")?,
            tick_lateness_p99_ms: get_metric("tick_lateness_p99_ms")?,
        })
    }
}

/// Returns scenario.toml with the values of some keys replaced, and the room settings of `variants`.
pub fn build_scenario(values: &[(&str, u64)], variants: &[Variant]) -> String {
    let replace_value = |line: &str| match values.iter().find(|(key, _)| line.split(' ').next() == Some(key)) {
        Some((key, value)) => format!("{key} = {value}\n"),
        None => format!("{line}\n"),
    };
    let apply_variant = |scenario: String, variant: &Variant| match variant {
        Variant::EveryFrame => scenario.replace("input_changes_per_s = 10\n", "input_changes_per_s = 600\n"),
        Variant::Light => scenario.replace("[rooms]", "[rooms]\nlight_fraction = 0.95"),
        Variant::Pairs => scenario.replace("[[room_classes]]", "[[room_classes]]\nframes_per_datagram = 2"),
        Variant::Analog => scenario.replace("[[room_classes]]", "[[room_classes]]\ninput_model = 'analog_stick'"),
    };
    variants.iter().fold(SCENARIO.lines().map(replace_value).collect(), apply_variant)
}

pub fn sleep_interruptibly(duration: Duration) -> Result<()> {
    let end = Instant::now() + duration;
    while let Some(remaining) = end.checked_duration_since(Instant::now()) {
        check_interruption()?;
        std::thread::sleep(remaining.min(POLL_INTERVAL));
    }
    Ok(())
}

pub fn wait_for_exit(child: &mut ChildProcess) -> Result<ExitStatus> {
    loop {
        match child.poll_exit() {
            Some(status) => return Ok(status),
            None => sleep_interruptibly(POLL_INTERVAL)?,
        }
    }
}
