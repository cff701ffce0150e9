//! Hints to the cache and the allocator. A server's rooms outgrow its L2 cache, and loading a batch's state in parallel hides the latency.
#![allow(unsafe_code)]

const CACHE_LINE_BYTES: usize = 64;

/// A value that starts at a cache line. A server's allocator keeps the small ones on huge pages, so use it for the heap
/// allocations that every frame reads.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
pub struct CacheAligned<T>(pub T);

/// Returns the least *paged capacity* from `byte_count` on: one byte less than a multiple of 2 KiB, which few other vectors
/// have. A server's allocator lets a byte vector with such a capacity grow in place, and releases its pages when it is
/// freed. That takes a system call, so use it only for a vector that grows for minutes.
#[inline]
pub const fn round_up_paged_capacity(byte_count: usize) -> usize {
    byte_count | 2047
}

/// Starts to load `value` into the cache. It has no other effect.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_prefix(value, size_of_val(value));
}

/// Starts to load the first `byte_count` bytes of `value`. With a constant count, that takes one instruction a line.
#[inline]
pub fn prefetch_prefix<T: ?Sized>(value: &T, byte_count: usize) {
    let (start, last_offset) = (std::ptr::from_ref(value).cast::<i8>(), byte_count.saturating_sub(1));
    let mut offset = 0;
    while offset < last_offset {
        prefetch_line(start.wrapping_add(offset));
        offset += CACHE_LINE_BYTES;
    }
    prefetch_line(start.wrapping_add(last_offset));
}

#[inline]
fn prefetch_line(_address: *const i8) {
    // SAFETY: every x86-64 processor has SSE, and a prefetch neither faults nor changes memory.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
    }
}
