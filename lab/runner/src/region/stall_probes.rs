//! Threads that share nothing with the server, and record when the machine delays a wake-up or a disk sync.

use std::cmp::Reverse;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use framelog_record::Histogram;
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::{Deserialize, Serialize};

use crate::get_allowed_cpus;
use crate::scenario_clock::ScenarioClock;

/// Half of the silence after which a server is suspected.
pub(super) const MIN_STALL_US: u64 = 25_000;
const WAKE_INTERVAL_US: u64 = 10_000;
const SYNC_INTERVAL_US: u64 = 25_000;
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the size of a machine's file. The longest stalls are kept.
const MAX_STALL_COUNT: usize = 500;

/// Sorted, disjoint pairs of start and end, in microseconds.
pub(super) type StallTimes = Vec<(u64, u64)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineStalls {
    pub scheduling: StallTimes,
    pub disk: StallTimes,
    /// The median duration of the probe's syncs.
    pub sync_us: u64,
}

impl MachineStalls {
    /// Returns for how much of `interval_us` any CPU or the disk was stalled.
    pub fn sum_overlap_us(&self, interval_us: Range<u64>) -> u64 {
        let stalls = self.scheduling.iter().chain(&self.disk);
        let overlaps = stalls.map(|&(start_us, end_us)| (start_us.max(interval_us.start), end_us.min(interval_us.end)));
        let overlaps = merge_stalls(overlaps.filter(|(start_us, end_us)| start_us < end_us).collect());
        overlaps.iter().map(|(start_us, end_us)| end_us - start_us).sum()
    }
}

pub struct StallProbes {
    /// One for each CPU, because a hypervisor delays each by itself.
    scheduling_threads: Vec<JoinHandle<io::Result<StallTimes>>>,
    disk_thread: JoinHandle<io::Result<(StallTimes, u64)>>,
    is_stopped: Arc<AtomicBool>,
}

impl StallProbes {
    /// Probes from the start of `clock` until [`Self::finish`]. The disk probe writes an unnamed file in `directory`.
    pub fn start(clock: ScenarioClock, directory: &Path) -> io::Result<Self> {
        let (file, is_stopped) = (tempfile::tempfile_in(directory)?, Arc::<AtomicBool>::default());
        let spawn_probe = |cpu| {
            let is_stopped = is_stopped.clone();
            std::thread::spawn(move || probe_scheduling(clock, &is_stopped, cpu))
        };
        let (scheduling_threads, is_disk_stopped) =
            (get_allowed_cpus()?.into_iter().map(spawn_probe).collect(), is_stopped.clone());
        let disk_thread = std::thread::spawn(move || probe_disk(clock, &is_disk_stopped, &file));
        Ok(Self { scheduling_threads, disk_thread, is_stopped })
    }

    /// A sync that hangs for `STOP_TIMEOUT` is an error, and is not awaited.
    pub fn finish(self) -> io::Result<MachineStalls> {
        self.is_stopped.store(true, Ordering::Relaxed);
        let threads = self.scheduling_threads.into_iter();
        let scheduling: Vec<_> =
            threads.map(|thread| thread.join().expect("a probe does not panic")).collect::<io::Result<_>>()?;
        let deadline = std::time::Instant::now() + STOP_TIMEOUT;
        while !self.disk_thread.is_finished() {
            if std::time::Instant::now() > deadline {
                return Err(io::Error::other("the disk probe's sync hangs"));
            }
            std::thread::sleep(Duration::from_micros(SYNC_INTERVAL_US));
        }
        let (disk, sync_us) = self.disk_thread.join().expect("a probe does not panic")?;
        Ok(MachineStalls { scheduling: merge_stalls(scheduling.concat()), disk: merge_stalls(disk), sync_us })
    }
}

fn probe_scheduling(clock: ScenarioClock, is_stopped: &AtomicBool, cpu: usize) -> io::Result<StallTimes> {
    let mut cpu_set = CpuSet::new();
    cpu_set.set(cpu);
    sched_setaffinity(None, &cpu_set)?;
    let (mut stalls, mut due_us) = (Vec::new(), 0);
    while !is_stopped.load(Ordering::Relaxed) {
        clock.sleep_until(due_us);
        let now_us = clock.get_time_us();
        stalls.extend((now_us >= due_us + MIN_STALL_US).then_some((due_us, now_us)));
        due_us = now_us + WAKE_INTERVAL_US;
    }
    Ok(stalls)
}

fn probe_disk(clock: ScenarioClock, is_stopped: &AtomicBool, file: &File) -> io::Result<(StallTimes, u64)> {
    let (mut stalls, mut sync_us, mut due_us) = (Vec::new(), Histogram::default(), 0);
    while !is_stopped.load(Ordering::Relaxed) {
        clock.sleep_until(due_us);
        let write_us = clock.get_time_us();
        file.write_all_at(&write_us.to_le_bytes(), 0)?;
        file.sync_data()?;
        let now_us = clock.get_time_us();
        stalls.extend((now_us >= write_us + MIN_STALL_US).then_some((write_us, now_us)));
        sync_us.record(now_us - write_us);
        due_us = now_us + SYNC_INTERVAL_US;
    }
    Ok((stalls, sync_us.get_percentile(50).unwrap_or(0)))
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

    #[test]
    fn simultaneous_stalls_of_a_cpu_and_the_disk_count_once() {
        let stalls = super::MachineStalls { scheduling: vec![(0, 30), (90, 120)], disk: vec![(20, 50)], sync_us: 0 };
        assert_eq!([10..100, 50..90].map(|interval_us| stalls.sum_overlap_us(interval_us)), [50, 0]);
    }
}
