//! Cache hints. A server's rooms outgrow its L2 cache, and loading a batch's state in parallel hides the latency.
#![allow(unsafe_code)]

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load `value` into the cache. It has no other effect.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + size_of_val(value).max(1)).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
}

#[inline]
fn prefetch_line(_address: *const i8) {
    // SAFETY: every x86-64 processor has SSE, and a prefetch neither faults nor changes memory.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
    }
}
