//! A server's global allocator: mimalloc on small pages, a pool on huge pages for the state that every frame reads, and a
//! pool for logs.
//!
//! Huge pages spare a page walk for each visit to a room. But the first access to one can stop a thread for 17 ms, so a
//! thread of its own makes that access, ahead of the allocations. See journal/performance/huge-page-pool.md.
#![allow(unsafe_code)]

mod log_pool;
mod pool;

use std::alloc::{GlobalAlloc, Layout};
use std::io;
use std::sync::OnceLock;
use std::thread::{self, Thread};

use mimalloc::MiMalloc;

use self::log_pool::LogPool;
use self::pool::Pool;

/// The pool, and the thread that extends it.
static POOL: OnceLock<(Pool, Thread)> = OnceLock::new();
static LOG_POOL: OnceLock<LogPool> = OnceLock::new();

/// After [`start_huge_page_pool`], small values that are aligned to a cache line come from the pool while it has space.
/// After [`start_log_pool`], the same holds for byte vectors with a [paged capacity](framelog_protocol::round_up_paged_capacity).
pub struct Allocator;

/// Starts the pool, and disables transparent huge pages for all other memory of the process. Without a pool, or without huge
/// pages in the kernel, [`Allocator`] works all the same.
pub fn start_huge_page_pool() -> io::Result<()> {
    let pool = Pool::reserve()?;
    pool.add_page()?;
    let extend_pool = || -> io::Result<()> {
        let (pool, _) = POOL.wait();
        loop {
            if pool.needs_page() { pool.add_page()? } else { thread::park() }
        }
    };
    let thread = thread::Builder::new().name("huge-pages".into()).spawn(extend_pool)?.thread().clone();
    POOL.set((pool, thread)).map_err(|_| io::Error::other("the huge page pool has already started"))
}

/// Starts the pool for logs, unless the process's address space is limited. [`Allocator`] also works without it.
pub fn start_log_pool() -> io::Result<()> {
    let Some(pool) = LogPool::reserve()? else { return Ok(()) };
    LOG_POOL.set(pool).map_err(|_| io::Error::other("the log pool has already started"))
}

#[inline]
fn find_log_pool(layout: Layout) -> Option<&'static LogPool> {
    LogPool::accepts_layout(layout).then(|| LOG_POOL.get())?
}

#[inline(never)]
fn allocate_in_pool(layout: Layout) -> Option<*mut u8> {
    let (pool, thread) = POOL.get()?;
    let block = pool.allocate(layout);
    if pool.needs_page() {
        thread.unpark();
    }
    block
}

#[inline]
fn find_owning_pool(block: *mut u8, layout: Layout) -> Option<&'static Pool> {
    let (pool, _) = Pool::accepts_layout(layout).then(|| POOL.get())??;
    pool.contains(block).then_some(pool)
}

// SAFETY: each block is returned to the allocator that it came from, which its address shows.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = Pool::accepts_layout(layout).then(|| allocate_in_pool(layout)).flatten();
        let block = block.or_else(|| find_log_pool(layout)?.allocate(layout));
        // SAFETY: the caller's guarantees are passed on.
        block.unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are passed on.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's guarantees are passed on.
        unsafe {
            if let Some(pool) = find_owning_pool(block, layout) {
                pool.free(block, layout);
            } else if let Some(pool) = find_log_pool(layout).filter(|pool| pool.contains(block)) {
                pool.free(block);
            } else {
                MiMalloc.dealloc(block, layout);
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for the alignment, and that `block` has `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            let may_be_pooled = |layout| Pool::accepts_layout(layout) || find_log_pool(layout).is_some();
            if !may_be_pooled(layout) && !may_be_pooled(new_layout) {
                return MiMalloc.realloc(block, layout, new_size);
            }
            // A log that shrinks moves, which releases its pages.
            if new_size >= layout.size() && find_log_pool(new_layout).is_some_and(|pool| pool.contains(block)) {
                return block;
            }
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[derive(Clone, Copy)]
    #[repr(align(64))]
    struct Line(usize);

    #[test]
    fn a_log_grows_in_its_slot_and_keeps_its_content_when_it_leaves() {
        start_log_pool().unwrap();
        let is_pooled = |bytes: &Vec<u8>| LOG_POOL.get().unwrap().contains(bytes.as_ptr());
        let grow_log = |bytes: &mut Vec<u8>, byte_count: usize| {
            bytes.reserve_exact(framelog_protocol::round_up_paged_capacity(byte_count) - bytes.len());
            bytes.extend((bytes.len()..byte_count).map(|index| (index % 251) as u8));
        };
        let mut logs = [Vec::new(), Vec::new()];
        for bytes in &mut logs {
            grow_log(bytes, 1000);
            assert!(!is_pooled(bytes));
            grow_log(bytes, 70_000);
            let address = bytes.as_ptr();
            grow_log(bytes, 300_000);
            assert!(is_pooled(bytes) && bytes.as_ptr() == address);
        }
        grow_log(&mut logs[0], 400_000);
        logs[1].truncate(5000);
        logs[1].shrink_to_fit();
        for bytes in &logs {
            assert!(!is_pooled(bytes) && bytes.iter().copied().eq((0..bytes.len()).map(|index| (index % 251) as u8)));
        }
    }

    #[test]
    fn values_keep_their_content_while_they_move_into_the_pool_and_out_of_it() {
        let mut vectors = vec![vec![Line(0)]; 2000];
        start_huge_page_pool().unwrap();
        let count_pooled = |vectors: &[Vec<Line>]| {
            vectors.iter().filter(|vector| POOL.wait().0.contains(vector.as_ptr().cast())).count()
        };
        assert_eq!(count_pooled(&vectors), 0);
        for length in 1..100 {
            vectors.iter_mut().enumerate().for_each(|(index, vector)| vector.push(Line(index * length)));
            assert!(length != 1 || count_pooled(&vectors) == vectors.len());
        }
        assert_eq!(count_pooled(&vectors), 0);
        for (index, vector) in vectors.iter().enumerate() {
            assert!(vector.iter().map(|line| line.0).eq((0..100).map(|length| index * length)));
        }
    }
}
