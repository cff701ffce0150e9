//! Blocks of whole cache lines, in a reserved range whose pages are populated before they are allocated.

use std::alloc::Layout;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{io, ptr};

use rustix::mm::{Advice, MapFlags, MprotectFlags, ProtFlags, madvise, mmap_anonymous, mprotect};
use rustix::process::{Resource, getrlimit};
use rustix::thread::disable_transparent_huge_pages;

const CACHE_LINE_BYTES: usize = 64;
const MAX_BLOCK_BYTES: usize = 4096;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Address space only. It suffices for about 200,000 replicas.
const MAX_RESERVED_BYTES: u64 = 1 << 30;
/// The pool takes at most a limit on the address space divided by this, which is about its share of a full server's memory.
const ADDRESS_SPACE_DIVISOR: u64 = 16;

/// It never returns memory to the kernel, so it keeps the size that the most rooms have needed.
pub(crate) struct Pool {
    start: *mut u8,
    reserved_bytes: usize,
    state: Mutex<State>,
}

struct State {
    used_bytes: usize,
    populated_bytes: usize,
    /// For each number of lines, the first of a list of free blocks, or null. A free block starts with the address of the next.
    free_blocks: [*mut u8; MAX_BLOCK_BYTES / CACHE_LINE_BYTES + 1],
}

// SAFETY: the range is never unmapped, and only the holder of the lock accesses a free block.
unsafe impl Send for Pool {}
unsafe impl Sync for Pool {}

impl Pool {
    pub fn reserve() -> io::Result<Self> {
        let limit_bytes = getrlimit(Resource::As).current.unwrap_or(u64::MAX) / ADDRESS_SPACE_DIVISOR;
        let reserved_bytes = (limit_bytes.clamp(1, MAX_RESERVED_BYTES) as usize).next_multiple_of(HUGE_PAGE_BYTES);
        // Memory without access counts neither toward a limit on the data nor as committed.
        let (protection, flags) = (ProtFlags::empty(), MapFlags::PRIVATE);
        // SAFETY: the kernel chooses the address, so no existing memory is affected.
        let mapping = unsafe { mmap_anonymous(ptr::null_mut(), reserved_bytes + HUGE_PAGE_BYTES, protection, flags) }?;
        let start = mapping.cast::<u8>().map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        // SAFETY: the range is within the new mapping. A kernel without huge pages refuses, and the pool has small ones.
        _ = unsafe { madvise(start.cast(), reserved_bytes, Advice::LinuxHugepage) };
        let state = State { used_bytes: 0, populated_bytes: 0, free_blocks: [ptr::null_mut(); _] };
        Ok(Self { start, reserved_bytes, state: Mutex::new(state) })
    }

    #[inline]
    pub fn accepts_layout(layout: Layout) -> bool {
        layout.align() == CACHE_LINE_BYTES && layout.size() <= MAX_BLOCK_BYTES
    }

    #[inline]
    pub fn contains(&self, block: *const u8) -> bool {
        block.addr().wrapping_sub(self.start.addr()) < self.reserved_bytes
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn needs_page(&self) -> bool {
        let State { used_bytes, populated_bytes, .. } = *self.lock_state();
        populated_bytes - used_bytes < HUGE_PAGE_BYTES / 2 && populated_bytes < self.reserved_bytes
    }

    /// Populates the next huge page without holding the lock. Only one thread may call it at a time.
    pub fn add_page(&self) -> io::Result<()> {
        let offset = self.lock_state().populated_bytes;
        assert!(offset < self.reserved_bytes, "the pool is full");
        let page = self.start.wrapping_add(offset);
        // SAFETY: the page is within the mapping, and beyond every block.
        unsafe { mprotect(page.cast(), HUGE_PAGE_BYTES, MprotectFlags::READ | MprotectFlags::WRITE) }?;
        disable_transparent_huge_pages(false)?;
        // SAFETY: as above.
        unsafe { page.write_volatile(0) };
        disable_transparent_huge_pages(true)?;
        self.lock_state().populated_bytes = offset + HUGE_PAGE_BYTES;
        Ok(())
    }

    /// Returns `None` if no populated memory is left. `layout` must pass [`Self::accepts_layout`].
    pub fn allocate(&self, layout: Layout) -> Option<*mut u8> {
        let (mut state, line_count) = (self.lock_state(), layout.size().div_ceil(CACHE_LINE_BYTES));
        let block = state.free_blocks[line_count];
        if !block.is_null() {
            // SAFETY: `free` has written the next block's address there.
            state.free_blocks[line_count] = unsafe { block.cast::<*mut u8>().read() };
            return Some(block);
        }
        let (offset, end_offset) = (state.used_bytes, state.used_bytes + line_count * CACHE_LINE_BYTES);
        (end_offset <= state.populated_bytes).then(|| {
            state.used_bytes = end_offset;
            self.start.wrapping_add(offset)
        })
    }

    /// # Safety
    /// `block` must be from [`Self::allocate`] with `layout`, whose size is not 0, and must not be used again.
    pub unsafe fn free(&self, block: *mut u8, layout: Layout) {
        let first_block = &mut self.lock_state().free_blocks[layout.size().div_ceil(CACHE_LINE_BYTES)];
        // SAFETY: the block is aligned, has at least one line, and belongs to the pool again.
        unsafe { block.cast::<*mut u8>().write(std::mem::replace(first_block, block)) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reservation_does_not_count_toward_a_limit_on_the_data() {
        let pool = Pool::reserve().unwrap();
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        let contains_pool = |line: &&str| {
            let mut addresses = line.split(['-', ' ']).map(|text| usize::from_str_radix(text, 16).unwrap());
            (addresses.next().unwrap()..addresses.next().unwrap()).contains(&pool.start.addr())
        };
        assert_eq!(maps.lines().find(contains_pool).unwrap().split(' ').nth(1), Some("---p"));
    }

    #[test]
    fn blocks_come_only_from_populated_pages_and_a_free_one_serves_its_own_size() {
        let [small, large] = [65, MAX_BLOCK_BYTES].map(|size| Layout::from_size_align(size, CACHE_LINE_BYTES).unwrap());
        let pool = Pool::reserve().unwrap();
        assert!(pool.needs_page() && pool.allocate(small).is_none());
        pool.add_page().unwrap();
        assert!(!pool.needs_page());
        let blocks = Vec::from_iter(std::iter::from_fn(|| pool.allocate(large)));
        let expected = (0..HUGE_PAGE_BYTES).step_by(MAX_BLOCK_BYTES).map(|offset| pool.start.wrapping_add(offset));
        assert!(blocks.iter().copied().eq(expected) && pool.needs_page());
        // SAFETY: both blocks are from this pool, with that layout.
        [3, 7].into_iter().for_each(|index| unsafe { pool.free(blocks[index], large) });
        let reused_blocks = [small, large, large, large].map(|layout| pool.allocate(layout));
        assert_eq!(reused_blocks, [None, Some(blocks[7]), Some(blocks[3]), None]);
    }
}
