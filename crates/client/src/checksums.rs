//! The game's checksums of confirmed frames, on their way to the leader.

use framelog_protocol::ChecksumBatch;

/// The leader compares the newest 256 frames, so at least as many checksums are kept.
const MAX_RETAINED_COUNT: usize = 256 + DROPPED_COUNT;
const DROPPED_COUNT: usize = 32;
const SEND_INTERVAL_US: u64 = 250_000;

#[derive(Debug, Default)]
pub(crate) struct ChecksumQueue {
    /// The frames that have a checksum, in rising order, including acknowledged ones, which a new leader does not have.
    frames: Vec<u32>,
    /// One for each of `frames`.
    checksums: Vec<[u8; 4]>,
    acknowledged_frame_count: u32,
    next_send_us: u64,
}

impl ChecksumQueue {
    pub fn prefetch(&self) {
        self.frames.last().into_iter().for_each(framelog_protocol::prefetch);
        self.checksums.last().into_iter().for_each(framelog_protocol::prefetch);
    }

    /// Keeps `checksum` unless `frame` or a later frame already has one.
    pub fn push(&mut self, frame: u32, checksum: u64) {
        if self.frames.last().is_some_and(|newest_frame| frame <= *newest_frame) {
            return;
        }
        if self.frames.len() == MAX_RETAINED_COUNT {
            self.frames.drain(..DROPPED_COUNT);
            self.checksums.drain(..DROPPED_COUNT);
        }
        self.frames.push(frame);
        self.checksums.push((checksum as u32 ^ (checksum >> 32) as u32).to_le_bytes());
    }

    /// Records the frame of the next checksum that the leader expects. It is 0 for a new leader.
    pub fn set_acknowledged(&mut self, frame_count: u32) {
        self.acknowledged_frame_count = frame_count;
    }

    /// Makes the next batch due at once.
    pub fn request_batch(&mut self) {
        self.next_send_us = 0;
    }

    /// Returns unacknowledged checksums of at most `max_bytes`, if a batch is due.
    pub fn poll_batch(&mut self, now_us: u64, max_bytes: usize) -> Option<ChecksumBatch<'_>> {
        if now_us < self.next_send_us {
            return None;
        }
        self.next_send_us = now_us + SEND_INTERVAL_US;
        Some(self.build_batch(self.acknowledged_frame_count, max_bytes / 4)).filter(|batch| !batch.checksums.is_empty())
    }

    /// Returns the batch that is repeated until the match has ended. It ends with the newest checksum even if that is
    /// acknowledged, because a relaying follower acknowledges what the leader may not get.
    pub fn get_final_batch(&self) -> ChecksumBatch<'_> {
        let newest_frame = self.frames.last().copied().unwrap_or(0);
        let oldest_frame = newest_frame.saturating_sub(ChecksumBatch::MAX_FRAME_COUNT - 1);
        let start_frame = self.acknowledged_frame_count.clamp(oldest_frame, newest_frame);
        ChecksumBatch { is_final: true, ..self.build_batch(start_frame, usize::MAX) }
    }

    fn build_batch(&self, start_frame: u32, max_count: usize) -> ChecksumBatch<'_> {
        let start_index = self.frames.partition_point(|frame| *frame < start_frame);
        let Some(&first_frame) = self.frames.get(start_index) else { return ChecksumBatch::default() };
        let offsets = self.frames[start_index..].iter().take(max_count).map(|frame| frame - first_frame);
        let reported_mask = offsets.map_while(|offset| 1u64.checked_shl(offset)).fold(0, |mask, bit| mask | bit);
        ChecksumBatch {
            first_frame,
            skipped_mask: !reported_mask & u64::MAX.unbounded_shr(reported_mask.leading_zeros()),
            checksums: &self.checksums[start_index..][..reported_mask.count_ones() as usize],
            is_final: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_checksum_is_sent_at_any_reporting_interval() {
        for interval_frames in [1, 2, 7, 63, 64, 100] {
            let (mut queue, mut received) = (ChecksumQueue::default(), Vec::new());
            let expected: Vec<_> = (0..100).map(|index| (index * interval_frames, index)).collect();
            expected.iter().for_each(|&(frame, checksum)| queue.push(frame, checksum.into()));
            for round in 0..100 {
                received
                    .extend(queue.poll_batch(round * SEND_INTERVAL_US, 1000).into_iter().flat_map(ChecksumBatch::iter));
                queue.set_acknowledged(received.last().unwrap().0 + 1);
            }
            assert_eq!(received, expected);
            assert!(queue.get_final_batch().iter().eq(expected.last().copied()));
        }
    }
}
