//! A shard's heap on huge pages, without their page faults during the run. See journal/performance/light-players.md.

use anyhow::{Context, Result};

use crate::scenario_clock::ScenarioClock;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// What a room of four full clients and its record use.
const HEAP_BYTES_PER_ROOM: usize = 128 << 10;

/// Touches the memory for `room_count` rooms, at most until the run starts, and frees it to the allocator. Later growth
/// uses small pages, because the first access to a huge page can stop the shard for many milliseconds.
pub fn prefault_heap(room_count: usize, clock: &ScenarioClock) -> Result<()> {
    let mut bytes = Vec::with_capacity((room_count * HEAP_BYTES_PER_ROOM).next_multiple_of(HUGE_PAGE_BYTES));
    while bytes.len() < bytes.capacity() && clock.get_time_us() == 0 {
        bytes.resize(bytes.len() + HUGE_PAGE_BYTES, 1u8);
    }
    drop(std::hint::black_box(bytes));
    rustix::thread::disable_transparent_huge_pages(true).context("cannot disable transparent huge pages")
}
