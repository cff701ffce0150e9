//! Kernel settings that keep an event loop from stalling. See journal/performance/latency-tail.md.

use rustix::thread::{CpuSet, disable_transparent_huge_pages, sched_getaffinity, sched_setaffinity};

/// Keeps the heap of this process on small pages. The first access to a huge page clears 2 MiB, which stops the thread
/// for up to 17 ms in a virtual machine whose host provides memory on demand.
pub(crate) fn disable_huge_pages() {
    if let Err(error) = disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }
}

/// Restricts the calling thread, and those that it starts, to one core if there are exactly `thread_count` cores.
///
/// With no idle core, each wake-up of the WAL writer may move an event loop to the core of another one, where they wait
/// for each other's time slices. With spare cores the kernel finds an idle one, and other processes may need them.
pub(crate) fn pin_thread_if_no_core_is_spare(thread_index: u16, thread_count: u16) {
    let Ok(allowed_cpus) = sched_getaffinity(None) else { return };
    let cpus: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed_cpus.is_set(cpu)).collect();
    if cpus.len() == usize::from(thread_count) {
        let mut cpu_set = CpuSet::new();
        cpu_set.set(cpus[usize::from(thread_index)]);
        if let Err(error) = sched_setaffinity(None, &cpu_set) {
            tracing::warn!(%error, "cannot pin the event loop to a core");
        }
    }
}
