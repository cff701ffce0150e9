//! CPU time of the servers and of the kernel threads that work for them, from the scheduler's nanosecond counters.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};

use crate::rig::CpuAssignment;

/// Name prefixes of the kernel threads that complete disk writes. They serve the whole machine.
const DISK_THREAD_PREFIXES: [&str; 3] = ["jbd2/", "xfsaild/", "kworker/"];

/// Mean cores in use.
#[derive(Clone, Copy, Debug)]
pub struct CpuUsage {
    /// All threads of the servers, user and system time.
    pub process_cores: f64,
    /// The user time among them, which the kernel samples at its timer ticks.
    pub user_cores: f64,
    pub receive_cores: f64,
    /// The disk's kernel threads, and the busy time of the core that gets its interrupts.
    pub disk_cores: f64,
    /// The busy share of the players' cores. It does not count as the servers' cost.
    pub player_utilization: f64,
    /// The same for the switch's cores.
    pub switch_utilization: f64,
    /// All processes of the load generator.
    pub generator_cores: f64,
    /// The time for which the hypervisor withheld any core of the machine.
    pub stolen_cores: f64,
}

impl CpuUsage {
    /// Returns all that counts as the servers' cost.
    pub fn get_total_cores(&self) -> f64 {
        self.process_cores + self.receive_cores + self.disk_cores
    }
}

fn list_pids() -> impl Iterator<Item = u32> {
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// Field numbers of proc_pid_stat(5).
const PARENT_FIELD: usize = 4;
const USER_TIME_FIELD: usize = 14;

fn read_process_field(pid: u32, field_number: usize) -> Option<u64> {
    // Field 2, the parenthesized command name, may contain spaces.
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    text.rsplit_once(')')?.1.split_whitespace().nth(field_number - 3)?.parse().ok()
}

/// Returns `parent_pid` and the ids of its child processes.
pub fn list_process_and_children(parent_pid: u32) -> Vec<u32> {
    let child_pids = list_pids().filter(|&pid| read_process_field(pid, PARENT_FIELD) == Some(parent_pid.into()));
    child_pids.chain([parent_pid]).collect()
}

/// Returns the ids of the processes and kernel threads whose names start with one of `prefixes`.
pub fn find_tasks(prefixes: &[impl AsRef<str>]) -> Vec<u32> {
    let has_prefix = |name: String| prefixes.iter().any(|prefix| name.starts_with(prefix.as_ref()));
    list_pids().filter(|pid| fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(has_prefix)).collect()
}

/// Returns how many interrupts of devices each core has handled.
pub fn count_device_interrupts() -> Result<HashMap<usize, u64>> {
    let text = fs::read_to_string("/proc/interrupts").context("cannot read /proc/interrupts")?;
    let names = text.lines().next().unwrap_or_default().split_whitespace();
    let cpus: Vec<usize> = names.filter_map(|name| name.strip_prefix("CPU")?.parse().ok()).collect();
    let lines = text.lines().filter_map(|line| line.split_once(':'));
    let mut counts = HashMap::new();
    for (_, values) in lines.filter(|(number, _)| number.trim().parse::<u32>().is_ok()) {
        for (&cpu, value) in cpus.iter().zip(values.split_whitespace()) {
            *counts.entry(cpu).or_default() += value.parse::<u64>()?;
        }
    }
    Ok(counts)
}

fn read_thread_times_ns(pids: &[u32]) -> HashMap<PathBuf, u64> {
    let threads = pids.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten());
    let read_time_ns = |path: PathBuf| {
        let time_ns = fs::read_to_string(path.join("schedstat")).ok()?.split(' ').next()?.parse().ok()?;
        Some((path, time_ns))
    };
    threads.filter_map(|thread| read_time_ns(thread.path())).collect()
}

/// The columns of a line of /proc/stat, in hundredths of a second.
const IDLE_COLUMNS: [usize; 2] = [3, 4];
const STEAL_COLUMNS: [usize; 1] = [7];

/// Returns the sum of `columns` over the lines of /proc/stat whose name `is_selected` accepts, in seconds.
fn read_cpu_time_s(columns: &[usize], is_selected: impl Fn(&str) -> bool) -> f64 {
    let text = fs::read_to_string("/proc/stat").unwrap_or_default();
    let lines = text.lines().filter_map(|line| line.split_once(' ')).filter(|(name, _)| is_selected(name));
    let values = lines.flat_map(|(_, values)| values.split_whitespace().enumerate());
    values
        .filter(|(column, _)| columns.contains(column))
        .filter_map(|(_, value)| value.parse::<f64>().ok())
        .sum::<f64>()
        / 100.0
}

pub struct CpuSample {
    mean_player_idle_s: f64,
    mean_switch_idle_s: f64,
    disk_idle_s: f64,
    stolen_s: f64,
    server_user_s: f64,
    times_ns: [HashMap<PathBuf, u64>; 4],
    instant: Instant,
}

impl CpuSample {
    pub fn take(server_pids: &[u32], receive_pids: &[u32], generator_pids: &[u32], cpus: &CpuAssignment) -> Self {
        let disk_pids = find_tasks(&DISK_THREAD_PREFIXES);
        let read_mean_idle_s = |cpus: &[usize]| {
            read_cpu_time_s(&IDLE_COLUMNS, |name| cpus.iter().any(|cpu| name == format!("cpu{cpu}")))
                / cpus.len() as f64
        };
        Self {
            instant: Instant::now(),
            times_ns: [server_pids, receive_pids, &disk_pids, generator_pids].map(read_thread_times_ns),
            server_user_s: server_pids.iter().filter_map(|&pid| read_process_field(pid, USER_TIME_FIELD)).sum::<u64>()
                as f64
                / 100.0,
            mean_player_idle_s: read_mean_idle_s(&cpus.players),
            mean_switch_idle_s: read_mean_idle_s(&cpus.switch),
            disk_idle_s: read_mean_idle_s(&[cpus.disk]),
            stolen_s: read_cpu_time_s(&STEAL_COLUMNS, |name| name == "cpu"),
        }
    }

    pub fn get_usage_since(&self, start: &Self) -> CpuUsage {
        let duration_s = (self.instant - start.instant).as_secs_f64();
        let [process_cores, receive_cores, disk_cores, generator_cores] = std::array::from_fn(|index| {
            let get_increase =
                |(path, end_ns): (_, &u64)| end_ns.saturating_sub(*start.times_ns[index].get(path).unwrap_or(&0));
            self.times_ns[index].iter().map(get_increase).sum::<u64>() as f64 / 1e9 / duration_s
        });
        CpuUsage {
            process_cores,
            user_cores: (self.server_user_s - start.server_user_s) / duration_s,
            receive_cores,
            generator_cores,
            disk_cores: disk_cores + (1.0 - (self.disk_idle_s - start.disk_idle_s) / duration_s).max(0.0),
            player_utilization: 1.0 - (self.mean_player_idle_s - start.mean_player_idle_s) / duration_s,
            switch_utilization: (1.0 - (self.mean_switch_idle_s - start.mean_switch_idle_s) / duration_s).max(0.0),
            stolen_cores: (self.stolen_s - start.stolen_s) / duration_s,
        }
    }
}
