//! Which segments each thread still needs, and which threads keep the others' released batches on the disk.

use std::collections::{BTreeMap, VecDeque};

use crate::Batch;

/// Consecutive batches of one thread in one segment.
#[derive(Debug)]
struct Extent {
    segment_id: u64,
    /// One more than the sequence of the last batch.
    end_sequence: u64,
    byte_count: u64,
}

#[derive(Debug, Default)]
struct ThreadBatches {
    /// The extents that are not released, oldest first. The newest is never released.
    extents: VecDeque<Extent>,
    byte_count: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Retention {
    threads: BTreeMap<u16, ThreadBatches>,
    /// The released bytes of each segment that some thread still needs.
    released_bytes: BTreeMap<u64, u64>,
}

impl Retention {
    /// Counts a durable `batch`.
    pub fn add_batch(&mut self, segment_id: u64, batch: Batch) {
        let thread = self.threads.entry(batch.thread_index).or_default();
        let (end_sequence, byte_count) = (batch.sequence.saturating_add(1), batch.bytes.len() as u64);
        thread.byte_count += byte_count;
        match thread.extents.back_mut().filter(|extent| extent.segment_id == segment_id) {
            Some(extent) => (extent.end_sequence, extent.byte_count) = (end_sequence, extent.byte_count + byte_count),
            None => thread.extents.push_back(Extent { segment_id, end_sequence, byte_count }),
        }
    }

    /// Returns the sequence of the thread's newest durable batch, or 0.
    pub fn get_synced_sequence(&self, thread_index: u16) -> u64 {
        self.threads.get(&thread_index).and_then(|thread| thread.extents.back()).map_or(0, |last| last.end_sequence - 1)
    }

    /// Notes that the thread needs no batch below `release_sequence`.
    pub fn release_batches(&mut self, thread_index: u16, release_sequence: u64) {
        let Some(thread) = self.threads.get_mut(&thread_index) else { return };
        let released_count = thread.extents.partition_point(|extent| extent.end_sequence <= release_sequence);
        for extent in thread.extents.drain(..released_count.min(thread.extents.len() - 1)) {
            thread.byte_count -= extent.byte_count;
            *self.released_bytes.entry(extent.segment_id).or_default() += extent.byte_count;
        }
        if released_count > 0 {
            self.released_bytes = self.released_bytes.split_off(&self.get_oldest_segment_id());
        }
    }

    /// Returns the id of the oldest segment that a thread needs.
    pub fn get_oldest_segment_id(&self) -> u64 {
        self.threads.values().map(|thread| thread.extents[0].segment_id).min().unwrap_or(0)
    }

    /// Returns the end of the thread's batches in the oldest segment, if the released bytes that this segment keeps on the
    /// disk exceed the thread's own by `slack_bytes`. So a thread writes no more again than the others have released.
    pub fn find_overdue_release(&self, thread_index: u16, slack_bytes: u64) -> Option<u64> {
        let thread = self.threads.get(&thread_index)?;
        let is_overdue = thread.extents[0].segment_id == self.get_oldest_segment_id()
            && self.released_bytes.values().sum::<u64>() > thread.byte_count + slack_bytes;
        is_overdue.then_some(thread.extents[0].end_sequence)
    }
}
