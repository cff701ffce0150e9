//! The cores of one measurement.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_setaffinity};

use super::RigKind;
use crate::cpu_time::count_device_interrupts;
use crate::entry::ClusterSize;

const MIN_PLAYER_CPU_COUNT: usize = 2;
/// A server's two links have three receive threads outside the server.
const MAX_SWITCH_CPUS_PER_SERVER: usize = 3;

#[derive(Clone, Debug)]
pub struct CpuAssignment {
    /// One core for each thread of each server.
    pub servers: Vec<Vec<usize>>,
    /// For the switch and the players' receive threads. It is empty on loopback.
    pub switch: Vec<usize>,
    /// The core that gets the most device interrupts, which are the disk's. Nothing is assigned to it.
    pub disk: usize,
    pub players: Vec<usize>,
}

impl CpuAssignment {
    pub fn from_allowed_cpus(size: ClusterSize, rig_kind: RigKind) -> Result<Self> {
        let mut players = framelog_runner::get_allowed_cpus()?;
        let has_switch = rig_kind == RigKind::Switched;
        let required_count = size.count_all_threads() + usize::from(has_switch) + 1 + MIN_PLAYER_CPU_COUNT;
        ensure!(
            players.len() >= required_count,
            "the benchmark needs {required_count} cores, but has {}",
            players.len()
        );
        let interrupt_counts = count_device_interrupts()?;
        players.sort_by_key(|&cpu| interrupt_counts.get(&cpu));
        let disk = players.pop().expect("the count of cores was checked");
        players.sort_unstable();
        let spare_count = players.len() - size.count_all_threads();
        let switch_count = ((spare_count + 1) / 3).min(MAX_SWITCH_CPUS_PER_SERVER * size.server_count);
        // The last cores go to the servers, because the first ones get most of a machine's other work.
        let mut take_cpus = |count| players.split_off(players.len() - count);
        let servers = (0..size.server_count).map(|_| take_cpus(size.thread_count.into())).collect();
        Ok(Self { servers, switch: take_cpus(if has_switch { switch_count } else { 0 }), disk, players })
    }
}

/// Restricts the thread `pid`, or else the calling one, to `cpus`.
pub fn pin_thread(pid: Option<Pid>, cpus: &[usize]) -> Result<()> {
    let mut cpu_set = CpuSet::new();
    cpus.iter().for_each(|&cpu| cpu_set.set(cpu));
    Ok(sched_setaffinity(pid, &cpu_set)?)
}
