//! Kernel settings that keep an event loop from stalling. See journal/latency-tail.md.

use rustix::thread::disable_transparent_huge_pages;

/// Keeps the heap of this process on small pages. The first access to a huge page clears 2 MiB, which stops the thread
/// for up to 17 ms in a virtual machine whose host provides memory on demand.
pub(crate) fn disable_huge_pages() {
    if let Err(error) = disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }
}
