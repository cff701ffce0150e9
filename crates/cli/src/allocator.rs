//! The global allocator and its settings.

/// It puts the heap of a simulation on huge pages. Servers and load shards turn them off: see journal/latency-tail.md.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// mimalloc's smallest unit.
const MIN_PURGE_KIB: std::ffi::c_long = 64;

/// Lets the allocator return free memory in pieces smaller than a huge page. See journal/match-memory.md.
pub fn configure_for_small_pages() {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, MIN_PURGE_KIB);
}

/// Returns freed memory to the kernel. mimalloc otherwise does so only during later calls that a server may never make.
pub fn release_freed_memory() {
    mimalloc::collect(true);
}
