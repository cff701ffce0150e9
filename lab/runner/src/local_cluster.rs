//! A cluster of server processes on loopback, and the faults that can be done to them.

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use framelog_scenario::{DiskState, Impairments, RestartDisk};
use framelog_server::api::NodeState;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use crate::child_process::ResourceUsage;
use crate::port_block::PortBlock;
use crate::scratch_directory::ScratchDirectory;
use crate::server_process::ServerProcess;
use crate::test_server::{Control, Setup};
use crate::{ApiClient, ClusterOptions, Emulation, disk};

const MEMORY_DIRECTORY: &str = "/dev/shm";
const SEED_COUNT: usize = 5;
const READY_TIMEOUT: Duration = Duration::from_secs(60);
/// A status asks every node, so the other servers of a larger cluster are asked only whether they are ready.
const MAX_STATUS_SERVER_COUNT: usize = 32;
const LOG_TAIL_LINE_COUNT: usize = 5;

struct Server {
    process: Option<ServerProcess>,
    ports: PortBlock,
    api_client: ApiClient,
    impairments: Impairments,
    is_paused: bool,
    is_clock_frozen: bool,
    is_throttled: bool,
    /// The process is stopped for good. It keeps its sockets, so that nothing answers, not even with a reset.
    is_powered_off: bool,
}

impl Server {
    fn update_stop_state(&mut self) {
        if let Some(process) = &mut self.process {
            process.set_stopped(self.is_paused || self.is_throttled || self.is_powered_off);
        }
    }

    fn send_control(&mut self, control: &Control) {
        if let Some(process) = &mut self.process {
            process.send_control(control);
        }
    }
}

/// Running servers. Their processes and data directories are removed on drop, and also if this process is killed.
/// A server's index is its `--id`.
pub struct LocalCluster {
    options: ClusterOptions,
    servers: Vec<Server>,
    cluster_secret: String,
    api_key: String,
    rng: SmallRng,
    /// A founding needs every seed, so no spare is one before it.
    is_founded: bool,
    /// Declared after `servers`, so that it is dropped after them.
    directory: ScratchDirectory,
    /// Has a subdirectory for each server, which stands for the memory of that server's host.
    memory_directory: ScratchDirectory,
}

impl LocalCluster {
    /// Starts the servers, and returns when each knows all the others and can create rooms.
    pub fn start(options: ClusterOptions) -> Result<Self> {
        let total_count = options.server_count + options.spare_server_count;
        options.validate()?;
        let [cluster_secret, random_key] = [(); 2].map(|()| format!("{:032x}", rand::rng().random::<u128>()));
        let api_key = options.api_key.clone().unwrap_or(random_key);
        let create_server = |index| {
            let ports = match options.first_port {
                Some(port) => PortBlock::reserve_fixed(port.get(), index)?,
                None => PortBlock::reserve()?,
            };
            Ok(Server {
                process: None,
                api_client: ApiClient::new(ports.get_api_address(), &api_key),
                ports,
                impairments: Impairments::default(),
                is_paused: false,
                is_clock_frozen: false,
                is_throttled: false,
                is_powered_off: false,
            })
        };
        let mut cluster = Self {
            servers: (0..total_count).map(create_server).collect::<Result<_>>()?,
            rng: SmallRng::seed_from_u64(options.emulation.as_ref().map_or(0, |emulation| emulation.seed)),
            directory: ScratchDirectory::create().context("cannot create a temporary directory")?,
            memory_directory: ScratchDirectory::create_in(MEMORY_DIRECTORY.as_ref())
                .with_context(|| format!("cannot create a directory in {MEMORY_DIRECTORY}"))?,
            is_founded: false,
            options,
            cluster_secret,
            api_key,
        };
        (0..cluster.options.server_count).try_for_each(|index| cluster.spawn_server(index))?;
        cluster.wait_until_ready()?;
        cluster.is_founded = true;
        Ok(cluster)
    }

    /// Waits until each server that is running, and not paused, can create rooms and sees all such servers alive.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        let indices = (0..self.servers.len()).filter(|&index| self.is_running(index) && !self.servers[index].is_paused);
        let indices: Vec<usize> = indices.collect();
        let node_count = indices.len() * usize::from(self.options.thread_count);
        let is_ready = |index, client: &ApiClient| match index {
            MAX_STATUS_SERVER_COUNT.. => client.is_ready(),
            _ => client.fetch_status().is_ok_and(|status| {
                status.is_ready
                    && status.nodes.iter().filter(|node| node.state == NodeState::Alive).count() >= node_count
            }),
        };
        for index in indices.into_iter().rev() {
            while !is_ready(index, self.get_api_client(index)) {
                if let Some((index, status)) = self.poll_exit() {
                    bail!("server {index} ended with {status}: {}", self.read_log_tail(index));
                }
                crate::check_interruption()?;
                let log_tail = || self.read_log_tail(index);
                ensure!(
                    Instant::now() < deadline,
                    "server {index} is not ready after {READY_TIMEOUT:?}: {}",
                    log_tail()
                );
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        Ok(())
    }

    /// Returns the number of servers, spares included.
    pub fn get_server_count(&self) -> usize {
        self.servers.len()
    }

    pub fn get_api_key(&self) -> &str {
        &self.api_key
    }

    pub fn get_api_address(&self, index: usize) -> SocketAddr {
        self.servers[index].ports.get_api_address()
    }

    pub fn get_gateway_address(&self, index: usize) -> SocketAddr {
        self.servers[index].ports.get_gateway_address()
    }

    pub fn get_api_client(&self, index: usize) -> &ApiClient {
        &self.servers[index].api_client
    }

    /// Returns the players' UDP address of each thread of a server.
    pub fn get_client_addresses(&self, index: usize) -> Vec<SocketAddr> {
        self.list_thread_addresses(self.servers[index].ports.get_client_address()).collect()
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.directory.get_path().join(format!("server-{index}"))
    }

    pub fn get_marker_directory(&self, index: usize) -> PathBuf {
        self.memory_directory.get_path().join(format!("server-{index}"))
    }

    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.options.log_directory.as_deref().unwrap_or(self.directory.get_path()).join(format!("server-{index}.log"))
    }

    /// Returns whether a server has a process, paused or not, and power.
    pub fn is_running(&self, index: usize) -> bool {
        self.servers[index].process.is_some() && !self.servers[index].is_powered_off
    }

    pub fn get_pid(&self, index: usize) -> Option<u32> {
        self.servers[index].process.as_ref().map(|process| process.child.get_pid())
    }

    /// Returns the index of the server that leads a room, according to the first server that answers.
    pub fn find_leader(&self, room_id: &str) -> Option<usize> {
        let indices = (0..self.servers.len()).filter(|&index| self.is_running(index) && !self.servers[index].is_paused);
        let mut rooms = indices.filter_map(|index| self.get_api_client(index).inspect_room(room_id).ok());
        rooms.next()?.leader.map(|leader| leader.server_id as usize)
    }

    /// Sends SIGKILL and waits for the process to end. The host keeps the server's markers.
    pub fn kill_server(&mut self, index: usize) {
        let server = &mut self.servers[index];
        (server.process, server.is_paused, server.is_clock_frozen) = (None, false, false);
    }

    /// Silences a server. Its markers are lost, and with [`Emulation::tracks_unsynced_writes`] its unsynchronized writes.
    pub fn power_off_server(&mut self, index: usize) {
        self.servers[index].is_powered_off = true;
        self.servers[index].update_stop_state();
    }

    /// Sends SIGTERM. [`Self::poll_exit`] reports when the server has drained.
    pub fn terminate_server(&mut self, index: usize) {
        if let Some(process) = &mut self.servers[index].process {
            process.child.send_signal(Signal::TERM);
        }
    }

    /// Sends SIGSTOP. `freezes_clock` hides the pause from the server's monotonic clock, and needs `emulation`.
    pub fn pause_server(&mut self, index: usize, freezes_clock: bool) {
        let server = &mut self.servers[index];
        if freezes_clock {
            server.send_control(&Control::FreezeClock);
        }
        server.is_clock_frozen |= freezes_clock;
        server.is_paused = true;
        server.update_stop_state();
    }

    pub fn resume_server(&mut self, index: usize) {
        let server = &mut self.servers[index];
        server.is_paused = false;
        server.update_stop_state();
        if std::mem::take(&mut server.is_clock_frozen) {
            server.send_control(&Control::ResumeClock);
        }
    }

    /// Replaces a server's network and disk faults, which outlast its restarts. Panics without `emulation`.
    pub fn set_impairments(&mut self, index: usize, impairments: Impairments) {
        self.servers[index].send_control(&Control::SetImpairments(impairments.clone()));
        self.servers[index].impairments = impairments;
    }

    /// Ages a server's files by `step_us`, as a step of its wall clock does. A lint keeps it from reading that clock.
    pub fn step_wall_clock(&self, index: usize, step_us: i64) -> Result<()> {
        Ok(disk::age_files(&self.get_data_directory(index), step_us)?)
    }

    /// Copies a server's data directory, for a later [`Self::start_server`] with [`DiskState::Snapshot`].
    pub fn snapshot_disk(&self, index: usize, snapshot_id: usize) -> Result<()> {
        disk::copy_directory(&self.get_data_directory(index), &self.get_snapshot_directory(index, snapshot_id))
            .with_context(|| format!("cannot copy the data directory of server {index}"))
    }

    /// Adds a flag of `framelog serve` for the servers that start from now on.
    pub fn add_server_argument(&mut self, argument: String) {
        self.options.server_arguments.push(argument);
    }

    /// Starts a server, after killing its previous process, if any. `RestartDisk::default()` leaves its disk intact.
    pub fn start_server(&mut self, index: usize, disk: RestartDisk) -> Result<()> {
        self.prepare_disk(index, disk)?;
        self.spawn_server(index)
    }

    /// Does what [`Self::start_server`] does before it starts the process.
    pub fn prepare_disk(&mut self, index: usize, disk: RestartDisk) -> Result<()> {
        self.kill_server(index);
        let was_powered_off = std::mem::take(&mut self.servers[index].is_powered_off);
        if was_powered_off {
            disk::remove_directory(&self.get_marker_directory(index))
                .with_context(|| format!("cannot delete the markers of server {index}"))?;
        }
        let (directory, snapshot) =
            (self.get_data_directory(index), self.get_snapshot_directory(index, disk.snapshot_id));
        match disk.state {
            DiskState::Intact if was_powered_off => disk::drop_unsynced_writes(&directory),
            DiskState::Intact => Ok(()),
            DiskState::TornTail => disk::tear_unsynced_writes(&directory, &mut self.rng),
            DiskState::Empty => disk::remove_directory(&directory),
            DiskState::Snapshot => {
                disk::remove_directory(&directory).and_then(|()| disk::copy_directory(&snapshot, &directory))
            }
        }
        .with_context(|| format!("cannot prepare the data directory of server {index}"))
    }

    /// Returns a server whose process has ended other than by [`Self::kill_server`]. Each exit is reported once.
    pub fn poll_exit(&mut self) -> Option<(usize, ExitStatus)> {
        let mut servers = self.servers.iter_mut().enumerate().filter(|(_, server)| !server.is_powered_off);
        let (index, status) =
            servers.find_map(|(index, server)| Some((index, server.process.as_mut()?.child.poll_exit()?)))?;
        self.kill_server(index);
        Some((index, status))
    }

    /// Returns the last lines of a server's log.
    pub fn read_log_tail(&self, index: usize) -> String {
        let log = std::fs::read_to_string(self.get_log_path(index)).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    /// Returns the usage of a server's current process.
    pub fn read_usage(&self, index: usize) -> Option<ResourceUsage> {
        self.servers[index].process.as_ref()?.child.read_usage()
    }

    pub(crate) fn get_client_packet_count(&self, index: usize) -> u64 {
        self.servers[index].process.as_ref().map_or(0, ServerProcess::get_client_packet_count)
    }

    pub(crate) fn get_impairments(&self, index: usize) -> &Impairments {
        &self.servers[index].impairments
    }

    /// Stops or continues a server for its CPU quota, independently of pauses.
    pub(crate) fn set_throttled(&mut self, index: usize, is_throttled: bool) {
        self.servers[index].is_throttled = is_throttled;
        self.servers[index].update_stop_state();
    }

    fn get_snapshot_directory(&self, index: usize, snapshot_id: usize) -> PathBuf {
        self.directory.get_path().join(format!("snapshot-{snapshot_id}-server-{index}"))
    }

    fn list_thread_addresses(&self, first_address: SocketAddr) -> impl Iterator<Item = SocketAddr> {
        (0..self.options.thread_count)
            .map(move |offset| SocketAddr::new(first_address.ip(), first_address.port() + offset))
    }

    fn spawn_server(&mut self, index: usize) -> Result<()> {
        let setup = self.options.emulation.as_ref().map(|emulation| self.build_setup(index, emulation));
        let mut command = self.build_command(index);
        command.stderr(open_log_file(&self.get_log_path(index))?);
        let cpus = self.options.server_cpus.get(index).map_or(&[][..], Vec::as_slice);
        let process = ServerProcess::spawn(command, cpus, setup.as_ref())
            .with_context(|| format!("cannot start {}", self.options.program.display()))?;
        self.servers[index].process = Some(process);
        Ok(())
    }

    fn build_setup(&self, index: usize, emulation: &Emulation) -> Setup {
        let peer_addresses = self.servers.iter().enumerate().flat_map(|(server_index, server)| {
            self.list_thread_addresses(server.ports.get_peer_address()).map(move |address| (address, server_index))
        });
        Setup {
            server_index: index,
            seed: emulation.seed,
            infrastructure: emulation.infrastructure.clone(),
            peer_addresses: peer_addresses.collect(),
            tracks_unsynced_writes: emulation.tracks_unsynced_writes,
            impairments: self.servers[index].impairments.clone(),
        }
    }

    fn build_command(&self, index: usize) -> Command {
        let (options, ports) = (&self.options, &self.servers[index].ports);
        // The last server is a seed too, because scenarios remove whole ranges of the first ones.
        let servers = if self.is_founded { &self.servers } else { &self.servers[..options.server_count] };
        let seeds = servers.iter().take(SEED_COUNT - 1).chain(servers.iter().skip(SEED_COUNT - 1).last());
        let seeds: Vec<String> = seeds.map(|server| server.ports.get_peer_address().to_string()).collect();
        let has_secret_flag = options.server_arguments.iter().any(|argument| argument.starts_with("--cluster-secret"));
        let mut command = Command::new(&options.program);
        // The operator's own configuration must not connect these servers to another cluster or object store.
        let is_configuration = |name: &[u8]| name.starts_with(b"FRAMELOG_") || name.starts_with(b"AWS_");
        for (name, _) in std::env::vars_os().filter(|(name, _)| is_configuration(name.as_encoded_bytes())) {
            command.env_remove(name);
        }
        command
            .arg(if options.emulation.is_some() { "test-server" } else { "serve" })
            .arg(format!("--id={index}"))
            .arg(format!("--zone=zone-{}", index % options.zone_count))
            .arg(format!("--listen={}", ports.get_client_address()))
            .arg(format!("--peer-listen={}", ports.get_peer_address()))
            .arg(format!("--api-listen={}", ports.get_api_address()))
            .arg(format!("--seeds={}", seeds.join(",")))
            .arg(format!("--threads={}", options.thread_count))
            .arg("--data-directory")
            .arg(self.get_data_directory(index))
            .args(options.has_gateways.then(|| format!("--gateway-listen={}", ports.get_gateway_address())))
            .args(options.has_gateways.then(|| format!("--gateway-port-stride={}", crate::port_block::BLOCK_SIZE)))
            .args(&options.server_arguments)
            .envs(options.server_variables.iter().cloned())
            .env("FRAMELOG_MARKER_DIRECTORY", self.get_marker_directory(index))
            .envs((!has_secret_flag).then_some(("FRAMELOG_CLUSTER_SECRET", &self.cluster_secret)))
            .env("FRAMELOG_API_KEY", &self.api_key);
        command
    }
}

fn open_log_file(path: &Path) -> Result<File> {
    File::options().create(true).append(true).open(path).with_context(|| format!("cannot open {}", path.display()))
}
