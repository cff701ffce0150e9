//! Lets a WebAssembly host place arguments in the module's memory.

use std::ptr;

/// Returns `word_count` zeroed 8-byte words.
/// cbindgen:ignore
#[unsafe(no_mangle)]
extern "C" fn framelog_allocate_words(word_count: usize) -> *mut u64 {
    Box::into_raw(vec![0u64; word_count].into_boxed_slice()).cast()
}

/// cbindgen:ignore
#[unsafe(no_mangle)]
unsafe extern "C" fn framelog_free_words(words: *mut u64, word_count: usize) {
    // SAFETY: the host passes a result of `framelog_allocate_words` once, with the same `word_count`.
    drop(unsafe { Box::from_raw(ptr::slice_from_raw_parts_mut(words, word_count)) });
}
