//! This machine's server, and the fault that hits it.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::Signal;

use super::plan::FaultAction;
use super::{MachineOptions, RegionPlan};
use crate::{ChildProcess, ResourceUsage};

const SEED_COUNT: usize = 3;
/// The capacity over the mean load. Admission keeps a third as the reserve, and the load varies with the churn.
const CAPACITY_FACTOR: usize = 3;
const MIN_ROOMS_PER_THREAD: usize = 50;

pub(super) struct MachineServer<'a> {
    plan: &'a RegionPlan,
    options: &'a MachineOptions,
    zone_count: usize,
    /// `None` after an exit.
    child: Option<ChildProcess>,
    /// That of the processes before `child`.
    earlier_cpu_time_us: u64,
}

impl<'a> MachineServer<'a> {
    /// Starts the server with an empty data directory.
    pub fn start(plan: &'a RegionPlan, options: &'a MachineOptions, zone_count: usize) -> Result<Self> {
        let mut server = Self { plan, options, zone_count, child: None, earlier_cpu_time_us: 0 };
        server.spawn_process()?;
        Ok(server)
    }

    fn get_data_directory(&self) -> PathBuf {
        self.options.get_run_directory(self.plan).join("data")
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.options.get_run_directory(self.plan).join("server.log")
    }

    fn spawn_process(&mut self) -> Result<()> {
        let (plan, index) = (self.plan, self.options.machine_index);
        let seeds = Vec::from_iter((0..SEED_COUNT).map(|seed_index| plan.get_peer_address(seed_index).to_string()));
        let room_capacity = (CAPACITY_FACTOR * plan.get_untargeted_room_count()).div_ceil(plan.thread_count.into());
        let mut command = Command::new(&self.options.program);
        command
            .arg("serve")
            .arg(format!("--id={index}"))
            .arg(format!("--zone=zone-{}", index % self.zone_count))
            .arg(format!("--listen={}", plan.get_client_address(index, 0)))
            .arg(format!("--peer-listen={}", plan.get_peer_address(index)))
            .arg(format!("--api-listen={}", plan.get_api_address(index)))
            .arg(format!("--seeds={}", seeds.join(",")))
            .arg(format!("--threads={}", plan.thread_count))
            .arg(format!("--max-rooms-per-thread={}", room_capacity.max(MIN_ROOMS_PER_THREAD)))
            .arg("--colocated-players=true")
            .arg("--data-directory")
            .arg(self.get_data_directory())
            .env("FRAMELOG_API_KEY", &self.options.api_key)
            .env("FRAMELOG_CLUSTER_SECRET", &self.options.cluster_secret)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(self.get_log_path())?);
        self.child = Some(ChildProcess::spawn(command, &[]).context("cannot start the server")?);
        Ok(())
    }

    fn send_signal(&mut self, signal: Signal) {
        self.child.iter_mut().for_each(|child| child.send_signal(signal));
    }

    fn kill_process(&mut self) {
        self.earlier_cpu_time_us = self.read_usage().cpu_time_us;
        self.child = None;
    }

    pub fn inject_fault(&mut self, action: FaultAction) {
        match action {
            FaultAction::Crash { is_silent: false, .. } => self.kill_process(),
            _ => self.send_signal(Signal::STOP),
        }
    }

    pub fn heal_fault(&mut self, action: FaultAction) -> Result<()> {
        let FaultAction::Crash { has_empty_disk, .. } = action else {
            self.send_signal(Signal::CONT);
            return Ok(());
        };
        self.kill_process();
        if has_empty_disk {
            fs::remove_dir_all(self.get_data_directory()).context("cannot empty the data directory")?;
        }
        self.spawn_process()
    }

    /// Returns a description of an exit that no fault asked for, once.
    pub fn poll_unplanned_exit(&mut self) -> Option<String> {
        let cpu_time_us = self.read_usage().cpu_time_us;
        let status = self.child.as_mut()?.poll_exit()?;
        (self.child, self.earlier_cpu_time_us) = (None, cpu_time_us);
        let log = fs::read_to_string(self.get_log_path()).unwrap_or_default();
        let last_lines = Vec::from_iter(log.lines().skip(log.lines().count().saturating_sub(3)));
        Some(format!("the server ended with {status}: {}", last_lines.join(" ")))
    }

    /// The CPU time covers all of the server's processes so far.
    pub fn read_usage(&self) -> ResourceUsage {
        let usage = self.child.as_ref().and_then(ChildProcess::read_usage).unwrap_or_default();
        ResourceUsage { cpu_time_us: usage.cpu_time_us + self.earlier_cpu_time_us, ..usage }
    }
}

impl Drop for MachineServer<'_> {
    fn drop(&mut self) {
        self.child = None;
        let _ = fs::remove_dir_all(self.get_data_directory());
    }
}
