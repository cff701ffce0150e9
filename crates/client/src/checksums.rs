//! The game's checksums of confirmed frames, on their way to the leader.

use std::ops::Range;

use framelog_protocol::{Checksum, ChecksumBatch};

/// The leader compares the newest 256 frames, so at least as many checksums are kept. It waits for those of an outage, so
/// older ones are kept until they are acknowledged.
const MAX_RETAINED_COUNT: usize = 256 + DROPPED_COUNT;
const DROPPED_COUNT: usize = 32;
/// The interval between passes over the unacknowledged checksums.
const SEND_INTERVAL_US: u64 = 250_000;
const MAX_SENT_BATCH_COUNT: usize = 32;
/// The interval between the batches of those older checksums, so that they leave the uplink to the inputs.
const BACKLOG_INTERVAL_US: u64 = 50_000;

#[derive(Debug, Default)]
pub(crate) struct ChecksumQueue {
    /// The frames that have a checksum, in rising order, including acknowledged ones, which a new leader does not have.
    frames: Vec<u32>,
    /// One for each of `frames`.
    checksums: Vec<[u8; 4]>,
    /// One for each of `frames`.
    high_halves: Vec<[u8; 4]>,
    /// All earlier frames are acknowledged.
    acknowledged_frame_count: u32,
    /// The frames of the later batches that are acknowledged.
    acknowledged_ranges: Vec<Range<u32>>,
    /// The frames of each batch that awaits its acknowledgement, which has only the end of the range.
    sent_ranges: Vec<Range<u32>>,
    /// Where the current pass continues, if it needs another batch.
    next_pass_frame: Option<u32>,
    next_send_us: u64,
    next_flush_us: u64,
    next_backlog_us: u64,
}

impl ChecksumQueue {
    pub fn prefetch(&self) {
        self.frames.last().into_iter().for_each(framelog_protocol::prefetch);
        self.checksums.last().into_iter().for_each(framelog_protocol::prefetch);
        self.high_halves.last().into_iter().for_each(framelog_protocol::prefetch);
    }

    /// Keeps `checksum` unless `frame` or a later frame already has one.
    pub fn push(&mut self, frame: u32, checksum: u64) {
        if self.frames.last().is_some_and(|newest_frame| frame <= *newest_frame) {
            return;
        }
        if self.frames.len() >= MAX_RETAINED_COUNT {
            self.drop_old_checksums(frame);
        }
        self.frames.push(frame);
        let Checksum { folded, high_half } = checksum.into();
        self.checksums.push(folded);
        self.high_halves.extend(high_half);
    }

    fn drop_old_checksums(&mut self, newest_frame: u32) {
        let end_frame = self.acknowledged_frame_count.max(newest_frame.saturating_sub(ChecksumBatch::MAX_AGE_FRAMES));
        let surplus_count = self.frames.len() + DROPPED_COUNT - MAX_RETAINED_COUNT;
        let count = self.frames[..surplus_count].partition_point(|frame| *frame < end_frame);
        if count >= DROPPED_COUNT {
            self.frames.drain(..count);
            self.checksums.drain(..count);
            self.high_halves.drain(..count);
        }
    }

    pub fn has_checksum(&self, frame: u32) -> bool {
        self.frames.binary_search(&frame).is_ok()
    }

    /// Forgets the acknowledgements of the previous leader.
    pub fn clear_acknowledgements(&mut self) {
        self.acknowledged_frame_count = 0;
        self.acknowledged_ranges.clear();
        self.sent_ranges.clear();
    }

    /// Records that the batch that ends before `end_frame` has arrived. That says nothing of earlier batches.
    pub fn handle_acknowledgement(&mut self, end_frame: u32) {
        let matching_ranges = self.sent_ranges.extract_if(.., |range| range.end == end_frame);
        self.acknowledged_ranges.extend(matching_ranges.max_by_key(|range| range.start));
        let index = self.find_unacknowledged_index(0);
        self.acknowledged_frame_count = self.frames[..index].last().map_or(0, |frame| frame + 1);
        for ranges in [&mut self.acknowledged_ranges, &mut self.sent_ranges] {
            ranges.retain(|range| range.end > self.acknowledged_frame_count);
        }
    }

    /// Returns the index of the first unacknowledged checksum from `start_frame` on, or the number of checksums.
    fn find_unacknowledged_index(&self, start_frame: u32) -> usize {
        let start_index = self.frames.partition_point(|frame| *frame < start_frame.max(self.acknowledged_frame_count));
        let is_acknowledged = |frame: &&u32| self.acknowledged_ranges.iter().any(|range| range.contains(frame));
        start_index + self.frames[start_index..].iter().take_while(is_acknowledged).count()
    }

    /// Returns unacknowledged checksums of at most `max_bytes`, if a batch is due. A pass over a backlog continues at
    /// each call, because one batch in each round trip can be slower than the game.
    pub fn poll_batch(&mut self, now_us: u64, max_bytes: usize) -> Option<ChecksumBatch<'_>> {
        let newest_old_frame = self.frames.iter().nth_back(MAX_RETAINED_COUNT);
        if self.next_pass_frame.zip(newest_old_frame).is_some_and(|(frame, newest_frame)| frame <= *newest_frame) {
            if now_us < self.next_backlog_us {
                return None;
            }
            self.next_backlog_us = now_us + BACKLOG_INTERVAL_US;
        }
        self.take_batch(now_us, max_bytes)
    }

    fn take_batch(&mut self, now_us: u64, max_bytes: usize) -> Option<ChecksumBatch<'_>> {
        let start_frame = match self.next_pass_frame.take() {
            Some(frame) => frame,
            None if now_us < self.next_send_us => return None,
            None => {
                self.next_send_us = now_us + SEND_INTERVAL_US;
                0
            }
        };
        let first_frame = *self.frames.get(self.find_unacknowledged_index(start_frame))?;
        let max_count = max_bytes.saturating_sub(ChecksumBatch::HIGH_HALVES_HEADER_BYTES) / size_of::<u64>();
        let end_frame = self.build_batch(first_frame, max_count).iter().last()?.0 + 1;
        self.next_pass_frame = self.frames.get(self.find_unacknowledged_index(end_frame)).copied();
        if self.sent_ranges.len() == MAX_SENT_BATCH_COUNT {
            self.sent_ranges.remove(0);
        }
        self.sent_ranges.push(first_frame..end_frame);
        Some(self.build_batch(first_frame, max_count))
    }

    /// Starts a pass for [`Self::poll_older_batch`], at most once in each interval.
    pub fn start_flush(&mut self, now_us: u64) {
        if now_us >= self.next_flush_us {
            self.next_flush_us = now_us + SEND_INTERVAL_US;
            self.next_pass_frame = self.frames.get(self.find_unacknowledged_index(0)).copied();
        }
    }

    /// Returns the next batch of the current pass if it starts before [`Self::get_newest_batch`].
    pub fn poll_older_batch(&mut self, now_us: u64) -> Option<ChecksumBatch<'_>> {
        self.next_pass_frame.filter(|frame| *frame < self.get_newest_batch().first_frame)?;
        self.take_batch(now_us, usize::MAX)
    }

    /// Returns the largest batch that ends with the newest checksum, whatever is acknowledged.
    pub fn get_newest_batch(&self) -> ChecksumBatch<'_> {
        let newest_frame = self.frames.last().copied().unwrap_or(0);
        self.build_batch(newest_frame.saturating_sub(ChecksumBatch::MAX_FRAME_COUNT - 1), usize::MAX)
    }

    /// Returns the batch that is repeated until the match has ended. It ends with the newest checksum even if that is
    /// acknowledged, because a relaying follower acknowledges what the leader may not get.
    pub fn get_final_batch(&self) -> ChecksumBatch<'_> {
        let newest_frame = self.frames.last().copied().unwrap_or(0);
        let start_frame = self.acknowledged_frame_count.clamp(self.get_newest_batch().first_frame, newest_frame);
        ChecksumBatch { is_final: true, ..self.build_batch(start_frame, usize::MAX) }
    }

    fn build_batch(&self, start_frame: u32, max_count: usize) -> ChecksumBatch<'_> {
        let start_index = self.frames.partition_point(|frame| *frame < start_frame);
        let Some(&first_frame) = self.frames.get(start_index) else { return ChecksumBatch::default() };
        let offsets = self.frames[start_index..].iter().take(max_count).map(|frame| frame - first_frame);
        let reported_mask = offsets.map_while(|offset| 1u64.checked_shl(offset)).fold(0, |mask, bit| mask | bit);
        let indices = start_index..start_index + reported_mask.count_ones() as usize;
        let high_halves = &self.high_halves[indices.clone()];
        let high_half_count = high_halves.iter().rposition(|half| *half != [0; 4]).map_or(0, |index| index + 1);
        ChecksumBatch {
            first_frame,
            skipped_mask: !reported_mask & u64::MAX.unbounded_shr(reported_mask.leading_zeros()),
            checksums: &self.checksums[indices],
            high_halves: Some(&high_halves[..high_half_count]),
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
            let reports = (0..100).map(|index| (index * interval_frames, u64::from(index) << (index % 3 * 16)));
            reports.clone().for_each(|(frame, checksum)| queue.push(frame, checksum));
            let expected = Vec::from_iter(reports.map(|(frame, checksum)| (frame, Checksum::from(checksum))));
            for round in 0..100 {
                received
                    .extend(queue.poll_batch(round * SEND_INTERVAL_US, 1000).into_iter().flat_map(ChecksumBatch::iter));
                queue.handle_acknowledgement(received.last().unwrap().0 + 1);
            }
            assert_eq!(received, expected);
            assert!(queue.get_final_batch().iter().eq(expected.last().copied()));
        }
    }

    #[test]
    fn only_the_unacknowledged_batch_of_a_backlog_is_repeated() {
        let mut queue = ChecksumQueue::default();
        (0..192).for_each(|frame| queue.push(frame, 0));
        let run_pass = |queue: &mut ChecksumQueue, now_us| {
            Vec::from_iter(std::iter::from_fn(|| Some(queue.poll_batch(now_us, 1000)?.first_frame)))
        };
        assert_eq!(run_pass(&mut queue, 0), [0, 64, 128]);
        [192, 64].into_iter().for_each(|end_frame| queue.handle_acknowledgement(end_frame));
        assert_eq!(run_pass(&mut queue, SEND_INTERVAL_US), [64]);
    }
}
