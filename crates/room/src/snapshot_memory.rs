//! The limit on the snapshots that all rooms of a node hold.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

const MAX_NODE_BYTES: usize = 64 << 20;

/// Counts the bytes of a node's snapshots.
#[derive(Debug, Default)]
pub struct SnapshotMemory {
    used_bytes: Arc<AtomicUsize>,
}

/// Bytes that count against the limit until this is dropped.
#[derive(Debug)]
pub(crate) struct Reservation {
    used_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl SnapshotMemory {
    pub(crate) fn reserve_bytes(&mut self, byte_count: usize) -> Option<Reservation> {
        (self.used_bytes.load(Ordering::Relaxed) + byte_count <= MAX_NODE_BYTES).then(|| {
            self.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
            Reservation { used_bytes: self.used_bytes.clone(), byte_count }
        })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_over_the_limit_are_refused_until_a_reservation_is_dropped() {
        let mut memory = SnapshotMemory::default();
        let reservation = memory.reserve_bytes(MAX_NODE_BYTES).unwrap();
        assert!(memory.reserve_bytes(1).is_none());
        drop(reservation);
        assert!(memory.reserve_bytes(MAX_NODE_BYTES).is_some());
    }
}
