//! The global allocator and its settings.

/// It puts the heap of a simulation on huge pages. Servers turn them off: see journal/performance/latency-tail.md.
#[global_allocator]
static ALLOCATOR: framelog_heap::Allocator = framelog_heap::Allocator;

/// mimalloc's smallest unit.
const MIN_PURGE_KIB: std::ffi::c_long = 64;

/// Lets the allocator return free memory in pieces smaller than a huge page. See journal/performance/match-memory.md.
pub fn configure_for_small_pages() {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, MIN_PURGE_KIB);
}

/// Lets a server keep its rooms' per-frame state on huge pages, and their logs in whole pages. It also runs without these
/// pools, at a higher cost.
pub fn start_pools() {
    if let Err(error) = framelog_heap::start_log_pool() {
        eprintln!("warning: cannot start the log pool: {error}");
    }
    if let Err(error) = framelog_heap::start_huge_page_pool() {
        eprintln!("warning: cannot start the huge page pool: {error}");
    }
}

/// Makes the allocator keep freed memory, such as the huge pages that a load shard touches before its run.
#[cfg(feature = "lab")]
pub fn disable_purging() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
}

/// Returns freed memory to the kernel. mimalloc otherwise does so only during later calls that a server may never make.
pub fn release_freed_memory() {
    mimalloc::collect(true);
}
