//! The default of `--max-rooms-per-thread`.

use std::fs;

/// About what saturates one core when six servers lose a zone.
const ROOMS_PER_CORE: u64 = 500;
/// A thread carries its whole capacity after the loss of a zone, so that leaves slack. See journal/default-capacity.md.
const MAX_ROOMS_PER_THREAD: u64 = 375;
/// With a single core, the kernel's receive path and the WAL writer compete with the event loop.
const ROOMS_ON_A_SINGLE_CORE: u64 = 100;
/// One led and two followed rooms with an hour of history each, at 8-byte inputs.
const MEMORY_BYTES_PER_ROOM: u64 = 6 << 20;

/// Returns how many rooms each of `thread_count` threads can lead within this process's CPU and memory limits.
pub(crate) fn estimate_room_capacity(thread_count: u16) -> u32 {
    let core_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u64);
    compute_room_capacity(thread_count.into(), core_count, read_memory_limit_bytes())
}

fn compute_room_capacity(thread_count: u64, core_count: u64, memory_bytes: u64) -> u32 {
    // A quarter of the cores, and at least one, is left to the kernel and the other threads.
    let cpu_room_count = (ROOMS_PER_CORE * (core_count - core_count.div_ceil(4))).max(ROOMS_ON_A_SINGLE_CORE);
    let room_count = cpu_room_count.min(memory_bytes / MEMORY_BYTES_PER_ROOM);
    (room_count / thread_count).clamp(1, MAX_ROOMS_PER_THREAD) as u32
}

/// Returns the smaller of the machine's memory and the limits of this process's control groups.
fn read_memory_limit_bytes() -> u64 {
    let meminfo = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let total_kib = meminfo
        .lines()
        .find_map(|line| line.strip_prefix("MemTotal:")?.trim_end_matches("kB").trim().parse::<u64>().ok());
    let cgroups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup = std::path::Path::new(cgroups.lines().find_map(|line| line.strip_prefix("0::")).unwrap_or("/"));
    let limits = cgroup.ancestors().filter_map(|cgroup| {
        fs::read_to_string(format!("/sys/fs/cgroup{}/memory.max", cgroup.display())).ok()?.trim().parse().ok()
    });
    limits.chain(total_kib.map(|total_kib| total_kib << 10)).min().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_is_bounded_by_cores_and_memory() {
        assert_eq!(compute_room_capacity(1, 32, 64 << 30), 375);
        assert_eq!(compute_room_capacity(1, 1, 4 << 30), 100);
        assert_eq!(compute_room_capacity(4, 4, 16 << 30), 375);
        assert_eq!(compute_room_capacity(8, 2, 16 << 30), 62);
        assert_eq!(compute_room_capacity(1, 4, 600 << 20), 100);
    }

    #[test]
    fn the_memory_limit_is_found() {
        assert!((1 << 20..u64::MAX).contains(&read_memory_limit_bytes()));
    }
}
