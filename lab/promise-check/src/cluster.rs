//! The server processes of one case, and the faults that can be injected into them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::api::{API_KEY, CLUSTER_SECRET, LoadBalancer, get_server_ip, send_request};
use crate::record::{FaultRecord, get_now_ms, get_now_us, sleep_ms};

const READY_TIMEOUT_MS: u64 = 45_000;

fn run_command(command: &mut Command) -> Result<()> {
    let status = command.status().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(status.success(), "{command:?} failed with {status}");
    Ok(())
}

pub struct Cluster<'a> {
    binary: &'a Path,
    log_directory: &'a Path,
    api: &'a LoadBalancer,
    bootstrap_server_id: Option<u8>,
    data_root: TempDir,
    /// Has a subdirectory for each server, which stands for the memory of that server's host.
    memory_root: TempDir,
    processes: BTreeMap<u8, Child>,
    faults: FaultRecord,
}

impl<'a> Cluster<'a> {
    pub fn new(
        binary: &'a Path,
        log_directory: &'a Path,
        api: &'a LoadBalancer,
        bootstrap_server_id: Option<u8>,
    ) -> Result<Self> {
        let data_root = TempDir::new()?;
        Ok(Self {
            binary,
            log_directory,
            api,
            bootstrap_server_id,
            data_root,
            memory_root: TempDir::new_in("/dev/shm")?,
            processes: BTreeMap::new(),
            faults: FaultRecord::default(),
        })
    }

    fn get_data_directory(&self, server_id: u8) -> PathBuf {
        self.data_root.path().join(server_id.to_string())
    }

    fn get_marker_directory(&self, server_id: u8) -> PathBuf {
        self.memory_root.path().join(server_id.to_string())
    }

    pub fn start_servers(&mut self, server_ids: impl IntoIterator<Item = u8>) -> Result<()> {
        for server_id in server_ids {
            // A founding needs every seed, and a case may start with three servers.
            let seeds = (1..=server_id.clamp(3, 4)).map(|seed_id| format!("{}:7800", get_server_ip(seed_id)));
            let seeds = Vec::from_iter(seeds).join(",");
            let (ip, zone) = (get_server_ip(server_id), server_id % 3);
            let log_path = self.log_directory.join(format!("server-{server_id}.log"));
            let process = Command::new(self.binary)
                .args(format!("serve --id {server_id} --zone zone-{zone} --seeds {seeds}").split(' '))
                .args(format!("--listen {ip}:7700 --api-listen {ip}:7900 --data-directory").split(' '))
                .arg(self.get_data_directory(server_id))
                .args(self.bootstrap_server_id.map(|id| format!("--bootstrap-address={}:7700", get_server_ip(id))))
                .envs([("FRAMELOG_CLUSTER_SECRET", CLUSTER_SECRET), ("FRAMELOG_API_KEY", API_KEY)])
                .env("FRAMELOG_MARKER_DIRECTORY", self.get_marker_directory(server_id))
                .stderr(File::options().create(true).append(true).open(log_path)?)
                .spawn()
                .with_context(|| format!("cannot run {}", self.binary.display()))?;
            self.processes.insert(server_id, process);
        }
        Ok(())
    }

    /// Waits for `/readyz` of each running server, and adds it to the load balancer.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        let deadline_ms = get_now_ms() + READY_TIMEOUT_MS;
        for server_id in Vec::from_iter(self.processes.keys().copied()) {
            while !matches!(send_request(server_id, "/readyz", None), Ok((200, _))) {
                ensure!(get_now_ms() < deadline_ms, "server {server_id} was not ready within {READY_TIMEOUT_MS} ms");
                self.check_processes()?;
                sleep_ms(20);
            }
            self.api.add_server(server_id);
        }
        Ok(())
    }

    fn send_signal(&self, server_id: u8, signal: Signal) -> Result<()> {
        self.api.remove_server(server_id);
        Ok(kill_process(Pid::from_child(&self.processes[&server_id]), signal)?)
    }

    /// Signals all of `server_ids` at once, and waits for their exits.
    pub fn terminate_servers(&mut self, server_ids: &[u8], signal: Signal) -> Result<Vec<ExitStatus>> {
        self.check_processes()?;
        server_ids.iter().try_for_each(|&server_id| self.send_signal(server_id, signal))?;
        let processes = server_ids.iter().filter_map(|server_id| self.processes.remove(server_id));
        processes.map(|mut process| Ok(process.wait()?)).collect()
    }

    /// Drains servers while at least three others stay, so each must exit with status 0.
    pub fn drain_servers(&mut self, server_ids: &[u8]) -> Result<()> {
        let statuses = self.terminate_servers(server_ids, Signal::TERM)?;
        ensure!(statuses.iter().all(ExitStatus::success), "the drains of {server_ids:?} exited with {statuses:?}");
        Ok(())
    }

    pub fn suspend_server(&self, server_id: u8, duration_ms: u64) -> Result<()> {
        self.send_signal(server_id, Signal::STOP)?;
        sleep_ms(duration_ms);
        self.send_signal(server_id, Signal::CONT)
    }

    /// Kills a majority, and restarts the first `restart_count` of it after `duration_ms`. The hosts keep their markers.
    pub fn restart_majority(&mut self, server_ids: &[u8], restart_count: usize, duration_ms: u64) -> Result<()> {
        self.terminate_servers(server_ids, Signal::KILL)?;
        self.start_servers_after_pause(&server_ids[..restart_count], duration_ms)
    }

    /// Kills a majority, deletes its markers as a power loss does, and restarts it after `duration_ms`.
    pub fn reboot_majority(&mut self, server_ids: &[u8], duration_ms: u64) -> Result<()> {
        self.terminate_servers(server_ids, Signal::KILL)?;
        server_ids.iter().try_for_each(|&server_id| fs::remove_dir_all(self.get_marker_directory(server_id)))?;
        self.start_servers_after_pause(server_ids, duration_ms)
    }

    fn start_servers_after_pause(&mut self, server_ids: &[u8], duration_ms: u64) -> Result<()> {
        let start_us = get_now_us();
        sleep_ms(duration_ms);
        self.faults.pauses_us.push(start_us..get_now_us());
        self.start_servers(server_ids.iter().copied())
    }

    /// Kills a server, copies its data directory and restarts it.
    pub fn back_up_disk(&mut self, server_id: u8) -> Result<()> {
        self.terminate_servers(&[server_id], Signal::KILL)?;
        let directory = self.get_data_directory(server_id);
        run_command(Command::new("cp").arg("-a").args([&directory, &directory.with_extension("backup")]))?;
        self.start_servers([server_id])
    }

    /// Restarts a server with the copy from [`Self::back_up_disk`], or with an empty disk if there is none.
    pub fn replace_disk(&mut self, server_id: u8, signal: Signal) -> Result<()> {
        self.terminate_servers(&[server_id], signal)?;
        let directory = self.get_data_directory(server_id);
        fs::remove_dir_all(&directory)?;
        if directory.with_extension("backup").exists() {
            fs::rename(directory.with_extension("backup"), directory)?;
        }
        self.start_servers([server_id])
    }

    /// Blocks each `(source, destination)` of `links` for `duration_ms`.
    pub fn block_links(&mut self, links: &[(u8, u8)], duration_ms: u64) -> Result<()> {
        let change_rules = |action: &str| {
            links.iter().try_for_each(|&(source, destination)| {
                let (source, destination) = (get_server_ip(source), get_server_ip(destination));
                let arguments = format!("rule {action} pref 1 from {source} to {destination} blackhole");
                run_command(Command::new("ip").args(arguments.split(' ')))
            })
        };
        let count_peers = |server_id: u8| links.iter().filter(|link| link.1 == server_id).count();
        let server_ids = self.processes.keys().copied();
        let isolated_ids: Vec<_> = server_ids.filter(|&id| count_peers(id) + 1 == self.processes.len()).collect();
        isolated_ids.iter().for_each(|&server_id| self.api.remove_server(server_id));
        change_rules("add")?;
        let start_us = get_now_us();
        sleep_ms(duration_ms);
        let time_us = start_us..get_now_us();
        self.faults.isolations_us.extend(isolated_ids.iter().map(|&id| (get_server_ip(id), time_us.clone())));
        if isolated_ids.len() == self.processes.len() {
            self.faults.pauses_us.push(time_us);
        }
        change_rules("del")
    }

    /// Blocks the inbound links of each of three servers in turn, for 150 ms of every 400.
    pub fn repeat_inbound_cuts(&mut self, cut_count: usize) -> Result<()> {
        for links in [[(2, 1), (3, 1)], [(1, 2), (3, 2)], [(1, 3), (2, 3)]].iter().cycle().take(cut_count) {
            self.block_links(links, 150)?;
            sleep_ms(250);
            self.wait_until_ready()?;
        }
        Ok(())
    }

    fn check_processes(&mut self) -> Result<()> {
        for (server_id, process) in &mut self.processes {
            let status = process.try_wait()?;
            ensure!(status.is_none(), "server {server_id} exited by itself with {status:?}");
        }
        Ok(())
    }

    pub fn into_record(mut self, script_result: Result<()>) -> FaultRecord {
        let errors = [script_result, self.check_processes()].into_iter().filter_map(Result::err);
        self.faults.server_errors.extend(errors.map(|error| format!("{error:#}")));
        std::mem::take(&mut self.faults)
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        for process in self.processes.values_mut() {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}
