//! Threads that share nothing with the server, and record when the machine delays a wake-up or a disk sync.

use std::cmp::Reverse;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread::JoinHandle;

use rustix::thread::{CpuSet, sched_setaffinity};
use serde::{Deserialize, Serialize};

use crate::get_allowed_cpus;
use crate::scenario_clock::ScenarioClock;

/// Half of the silence after which a server is suspected.
pub(super) const MIN_STALL_US: u64 = 25_000;
const WAKE_INTERVAL_US: u64 = 10_000;
const SYNC_INTERVAL_US: u64 = 25_000;
/// Bounds the size of a machine's file. The longest stalls are kept.
const MAX_STALL_COUNT: usize = 500;

/// Sorted, disjoint pairs of start and end, in microseconds.
pub(super) type StallTimes = Vec<(u64, u64)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct MachineStalls {
    pub scheduling: StallTimes,
    pub disk: StallTimes,
}

pub(super) struct StallProbes {
    /// One for each CPU, because a hypervisor delays each by itself.
    scheduling_threads: Vec<JoinHandle<io::Result<StallTimes>>>,
    disk_thread: JoinHandle<io::Result<StallTimes>>,
}

impl StallProbes {
    /// Probes from `start_us` until `end_us`. The disk probe writes an unnamed file in `directory`.
    pub fn start(clock: ScenarioClock, start_us: u64, end_us: u64, directory: &Path) -> io::Result<Self> {
        let file = tempfile::tempfile_in(directory)?;
        let spawn_probe = |cpu| std::thread::spawn(move || probe_scheduling(clock, start_us, end_us, cpu));
        Ok(Self {
            scheduling_threads: get_allowed_cpus()?.into_iter().map(spawn_probe).collect(),
            disk_thread: std::thread::spawn(move || probe_disk(clock, start_us, end_us, &file)),
        })
    }

    /// A probe that is still running, long after its `end_us`, is an error and is not awaited.
    pub fn finish(self) -> io::Result<MachineStalls> {
        let join_thread = |thread: JoinHandle<io::Result<StallTimes>>| match thread.is_finished() {
            true => thread.join().expect("a probe does not panic"),
            false => Err(io::Error::other("a probe thread hangs")),
        };
        let scheduling: Vec<_> = self.scheduling_threads.into_iter().map(join_thread).collect::<io::Result<_>>()?;
        Ok(MachineStalls {
            scheduling: merge_stalls(scheduling.concat()),
            disk: merge_stalls(join_thread(self.disk_thread)?),
        })
    }
}

fn probe_scheduling(clock: ScenarioClock, start_us: u64, end_us: u64, cpu: usize) -> io::Result<StallTimes> {
    let mut cpu_set = CpuSet::new();
    cpu_set.set(cpu);
    sched_setaffinity(None, &cpu_set)?;
    let (mut stalls, mut due_us) = (Vec::new(), start_us);
    while due_us < end_us {
        clock.sleep_until(due_us);
        let now_us = clock.get_time_us();
        stalls.extend((now_us >= due_us + MIN_STALL_US).then_some((due_us, now_us)));
        due_us = now_us + WAKE_INTERVAL_US;
    }
    Ok(stalls)
}

fn probe_disk(clock: ScenarioClock, start_us: u64, end_us: u64, file: &File) -> io::Result<StallTimes> {
    let (mut stalls, mut due_us) = (Vec::new(), start_us);
    while due_us < end_us {
        clock.sleep_until(due_us);
        let write_us = clock.get_time_us();
        file.write_all_at(&write_us.to_le_bytes(), 0)?;
        file.sync_data()?;
        let now_us = clock.get_time_us();
        stalls.extend((now_us >= write_us + MIN_STALL_US).then_some((write_us, now_us)));
        due_us = now_us + SYNC_INTERVAL_US;
    }
    Ok(stalls)
}

fn merge_stalls(mut stalls: StallTimes) -> StallTimes {
    stalls.sort_unstable();
    stalls.dedup_by(|later, earlier| {
        let is_overlapping = later.0 <= earlier.1;
        if is_overlapping {
            earlier.1 = earlier.1.max(later.1);
        }
        is_overlapping
    });
    stalls.sort_unstable_by_key(|(start_us, end_us)| Reverse(end_us - start_us));
    stalls.truncate(MAX_STALL_COUNT);
    stalls.sort_unstable();
    stalls
}

#[cfg(test)]
mod tests {
    #[test]
    fn stalls_of_several_cpus_merge() {
        assert_eq!(super::merge_stalls(vec![(50, 60), (0, 30), (10, 20), (25, 40)]), [(0, 40), (50, 60)]);
    }
}
