//! CPU time of the servers and of the kernel threads that work for them, from the scheduler's nanosecond counters.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::Instant;

/// Name prefixes of the kernel threads that complete disk writes. They serve the whole machine.
const DISK_THREAD_PREFIXES: [&str; 3] = ["jbd2/", "xfsaild/", "kworker/"];

/// Mean cores in use.
#[derive(Clone, Copy, Debug)]
pub struct CpuUsage {
    /// All threads of the servers, user and system time.
    pub process_cores: f64,
    pub receive_cores: f64,
    pub disk_cores: f64,
}

/// Returns the ids of the processes and kernel threads whose names start with one of `prefixes`.
pub fn find_tasks(prefixes: &[impl AsRef<str>]) -> Vec<u32> {
    let pids = fs::read_dir("/proc")
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let has_prefix = |name: String| prefixes.iter().any(|prefix| name.starts_with(prefix.as_ref()));
    pids.filter(|pid| fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(has_prefix)).collect()
}

fn read_thread_times_ns(pids: &[u32]) -> HashMap<PathBuf, u64> {
    let threads = pids.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten());
    let read_time_ns = |path: PathBuf| {
        let time_ns = fs::read_to_string(path.join("schedstat")).ok()?.split(' ').next()?.parse().ok()?;
        Some((path, time_ns))
    };
    threads.filter_map(|thread| read_time_ns(thread.path())).collect()
}

pub struct CpuSample {
    times_ns: [HashMap<PathBuf, u64>; 3],
    instant: Instant,
}

impl CpuSample {
    pub fn take(server_pids: &[u32], receive_pids: &[u32]) -> Self {
        let disk_pids = find_tasks(&DISK_THREAD_PREFIXES);
        Self { instant: Instant::now(), times_ns: [server_pids, receive_pids, &disk_pids].map(read_thread_times_ns) }
    }

    pub fn get_usage_since(&self, start: &Self) -> CpuUsage {
        let [process_cores, receive_cores, disk_cores] = std::array::from_fn(|index| {
            let get_increase =
                |(path, end_ns): (_, &u64)| end_ns.saturating_sub(*start.times_ns[index].get(path).unwrap_or(&0));
            self.times_ns[index].iter().map(get_increase).sum::<u64>() as f64
                / (self.instant - start.instant).as_nanos() as f64
        });
        CpuUsage { process_cores, receive_cores, disk_cores }
    }
}
