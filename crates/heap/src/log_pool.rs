//! Slots of address space in which logs grow without moving. Only the pages that a log has reached are resident.
//!
//! In mimalloc each growth leaves a free block behind, and those took half as much memory as the logs. See
//! journal/performance/match-memory.md.

use std::alloc::Layout;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{io, ptr};

use framelog_protocol::round_up_paged_capacity;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use rustix::param::page_size;
use rustix::process::{Resource, getrlimit};

/// Holds a log's tail at the default flush threshold, with its spare capacity. It is a multiple of every page size.
const SLOT_BYTES: usize = 320 << 10;
/// Suffices for the live replicas of a full server with 32 threads.
const SLOT_COUNT: usize = 1 << 16;

pub(crate) struct LogPool {
    start: *mut u8,
    /// A smaller block would waste most of its page.
    min_block_bytes: usize,
    state: Mutex<State>,
}

struct State {
    /// The slots from this index on have never been allocated.
    next_index: usize,
    /// Its capacity is `SLOT_COUNT`, so that it never allocates.
    free_indices: Vec<u32>,
}

// SAFETY: the range is never unmapped, and each slot has one owner.
unsafe impl Send for LogPool {}
unsafe impl Sync for LogPool {}

/// Returns whether address space counts toward a limit, which the unused part of each slot would then use up.
fn is_address_space_limited() -> bool {
    [Resource::As, Resource::Data].into_iter().any(|resource| getrlimit(resource).current.is_some())
        || std::fs::read_to_string("/proc/sys/vm/overcommit_memory").is_ok_and(|mode| mode.trim() == "2")
}

impl LogPool {
    /// Returns `None` if the process's address space is limited.
    pub fn reserve() -> io::Result<Option<Self>> {
        if is_address_space_limited() {
            return Ok(None);
        }
        let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses the address, so no existing memory is affected.
        let start = unsafe { mmap_anonymous(ptr::null_mut(), SLOT_COUNT * SLOT_BYTES, protection, flags) }?;
        // SAFETY: the range is the new mapping. Only a kernel without huge pages refuses.
        _ = unsafe { madvise(start, SLOT_COUNT * SLOT_BYTES, Advice::LinuxNoHugepage) };
        let state = State { next_index: 0, free_indices: Vec::with_capacity(SLOT_COUNT) };
        Ok(Some(Self { start: start.cast(), min_block_bytes: page_size(), state: Mutex::new(state) }))
    }

    #[inline]
    pub fn accepts_layout(layout: Layout) -> bool {
        layout.align() == 1 && layout.size() <= SLOT_BYTES && layout.size() == round_up_paged_capacity(layout.size())
    }

    #[inline]
    pub fn contains(&self, block: *const u8) -> bool {
        block.addr().wrapping_sub(self.start.addr()) < SLOT_COUNT * SLOT_BYTES
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns a slot, unless all are in use or `layout` is small. `layout` must pass [`Self::accepts_layout`].
    pub fn allocate(&self, layout: Layout) -> Option<*mut u8> {
        if layout.size() < self.min_block_bytes {
            return None;
        }
        let mut state = self.lock_state();
        let index = state.free_indices.pop().map_or(state.next_index, |index| index as usize);
        (index < SLOT_COUNT).then(|| {
            state.next_index = state.next_index.max(index + 1);
            self.start.wrapping_add(index * SLOT_BYTES)
        })
    }

    /// Returns the slot's pages to the kernel.
    ///
    /// # Safety
    /// `block` must be from [`Self::allocate`], and must not be used again.
    #[inline(never)]
    pub unsafe fn free(&self, block: *mut u8) {
        // SAFETY: the range is one slot, which nothing refers to. After a failure its pages only stay resident.
        _ = unsafe { madvise(block.cast(), SLOT_BYTES, Advice::LinuxDontNeed) };
        self.lock_state().free_indices.push(((block.addr() - self.start.addr()) / SLOT_BYTES) as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_slot_has_one_owner_and_a_free_one_loses_its_pages() {
        let pool = LogPool::reserve().unwrap().expect("the test needs an unlimited address space");
        let layout = Layout::array::<u8>(round_up_paged_capacity(100_000)).unwrap();
        let blocks = Vec::from_iter(std::iter::from_fn(|| pool.allocate(layout)));
        assert!(blocks.iter().copied().eq((0..SLOT_COUNT).map(|index| pool.start.wrapping_add(index * SLOT_BYTES))));
        // SAFETY: the blocks are from this pool, and the freed one is allocated again before it is read.
        unsafe {
            blocks[2..5].iter().for_each(|block| block.write_bytes(7, SLOT_BYTES));
            pool.free(blocks[3]);
            assert_eq!([pool.allocate(layout), pool.allocate(layout)], [Some(blocks[3]), None]);
            assert_eq!([blocks[3].sub(1), blocks[3], blocks[4].sub(1), blocks[4]].map(|byte| *byte), [7, 0, 0, 7]);
        }
    }
}
