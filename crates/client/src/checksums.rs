//! The game's checksums of confirmed frames, on their way to the leader.

use framelog_protocol::ChecksumBatch;

/// Older checksums are dropped. A desync persists, so it also shows in the newer ones.
const MAX_RETAINED_COUNT: usize = 128;
const MAX_BATCH_COUNT: usize = 64;
const SEND_INTERVAL_US: u64 = 250_000;

#[derive(Debug, Default)]
pub(crate) struct ChecksumQueue {
    first_frame: u32,
    /// The checksums of consecutive frames, including acknowledged ones, which a new leader does not have.
    checksums: Vec<[u8; 4]>,
    acknowledged_frame_count: u32,
    next_send_us: u64,
}

impl ChecksumQueue {
    pub fn prefetch(&self) {
        self.checksums.last().into_iter().for_each(framelog_protocol::prefetch);
    }

    pub fn push(&mut self, frame: u32, checksum: u64) {
        if frame != self.first_frame + self.checksums.len() as u32 {
            self.first_frame = frame;
            self.checksums.clear();
        } else if self.checksums.len() == MAX_RETAINED_COUNT {
            self.first_frame += MAX_BATCH_COUNT as u32;
            self.checksums.drain(..MAX_BATCH_COUNT);
        }
        self.checksums.push((checksum as u32 ^ (checksum >> 32) as u32).to_le_bytes());
    }

    /// Records the frame of the next checksum that the leader expects. It is 0 for a new leader.
    pub fn set_acknowledged(&mut self, frame_count: u32) {
        self.acknowledged_frame_count = frame_count;
    }

    /// Returns unacknowledged checksums of at most `max_bytes`, if a batch is due or `is_final`.
    pub fn poll_batch(&mut self, now_us: u64, max_bytes: usize, is_final: bool) -> Option<ChecksumBatch<'_>> {
        if now_us < self.next_send_us && !is_final {
            return None;
        }
        let first_frame = self.acknowledged_frame_count.max(self.first_frame);
        let pending = self.checksums.get((first_frame - self.first_frame) as usize..)?;
        let checksums = &pending[..pending.len().min(MAX_BATCH_COUNT).min(max_bytes / 4)];
        self.next_send_us = now_us + SEND_INTERVAL_US;
        (!checksums.is_empty()).then_some(ChecksumBatch { first_frame, checksums })
    }
}
