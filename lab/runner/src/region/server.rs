//! This machine's server, and the fault that hits it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::Signal;

use super::plan::FaultAction;
use super::{MachineOptions, RegionPlan};
use crate::ChildProcess;

const SEED_COUNT: usize = 3;
/// The capacity over the mean load. Admission keeps a third as the reserve, and the load varies with the churn.
const CAPACITY_FACTOR: usize = 3;
const MIN_ROOMS_PER_THREAD: usize = 50;

pub(super) struct MachineServer<'a> {
    plan: &'a RegionPlan,
    options: &'a MachineOptions,
    directory: &'a Path,
    zone_count: usize,
    /// `None` after an exit.
    child: Option<ChildProcess>,
}

impl<'a> MachineServer<'a> {
    /// Starts the server with an empty data directory.
    pub fn start(
        plan: &'a RegionPlan,
        options: &'a MachineOptions,
        directory: &'a Path,
        zone_count: usize,
    ) -> Result<Self> {
        let mut server = Self { plan, options, directory, zone_count, child: None };
        server.spawn_process()?;
        Ok(server)
    }

    fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("server.log")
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
            .arg("--log-format=json")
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

    pub fn inject_fault(&mut self, action: FaultAction) {
        match action {
            FaultAction::Crash { is_silent: false, .. } => self.child = None,
            _ => self.send_signal(Signal::STOP),
        }
    }

    pub fn heal_fault(&mut self, action: FaultAction) -> Result<()> {
        let FaultAction::Crash { has_empty_disk, .. } = action else {
            self.send_signal(Signal::CONT);
            return Ok(());
        };
        self.child = None;
        if has_empty_disk {
            fs::remove_dir_all(self.get_data_directory()).context("cannot empty the data directory")?;
        }
        self.spawn_process()
    }

    /// Returns a description of an exit that no fault asked for, once.
    pub fn poll_unplanned_exit(&mut self) -> Option<String> {
        let status = self.child.as_mut()?.poll_exit()?;
        self.child = None;
        let log = fs::read_to_string(self.get_log_path()).unwrap_or_default();
        let last_lines = Vec::from_iter(log.lines().skip(log.lines().count().saturating_sub(3)));
        Some(format!("the server ended with {status}: {}", last_lines.join(" ")))
    }

    pub fn get_process_id(&self) -> Option<u32> {
        self.child.as_ref().map(ChildProcess::get_pid)
    }
}

impl Drop for MachineServer<'_> {
    fn drop(&mut self) {
        self.child = None;
        let _ = fs::remove_dir_all(self.get_data_directory());
    }
}
