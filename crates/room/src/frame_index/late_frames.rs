//! The frames that were confirmed late, as after a pause.
//!
//! The frames after such a one follow faster than the tick rate, so a delay that counts frames would release them early.
//! The leader logs their [`FrameTiming`], so all replicas agree on them. See `journal/seats/frame-times-in-the-log.md`.

use std::collections::VecDeque;

use framelog_protocol::FrameTiming;

/// The frames before `end_frame` were confirmed no later than the log's clock gives with `shift_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Span {
    end_frame: u32,
    shift_ms: i64,
}

#[derive(Debug, Default)]
pub(crate) struct LateFrames {
    /// Each has a higher shift than all later frames. A later span with the same shift would cover it.
    spans: VecDeque<Span>,
    /// The shift of the newest frame. Only differences matter, so it starts at 0 in a checkpoint too.
    shift_ms: i64,
    /// The shift before the oldest entry that was read.
    first_shift_ms: i64,
}

impl LateFrames {
    /// Takes in the newest entry, which follows `frame_count` frames.
    pub fn append_timing(&mut self, frame_count: u32, timing: FrameTiming) {
        let old_shift_ms = self.shift_ms;
        self.shift_ms += i64::from(timing.shift_ms);
        let span = Span::new(frame_count, old_shift_ms, timing);
        while self.spans.back().is_some_and(|older| older.shift_ms <= span.shift_ms) {
            self.spans.pop_back();
        }
        if span.shift_ms > self.shift_ms {
            self.spans.push_back(span);
        }
    }

    /// Takes in an entry that follows `frame_count` frames, and precedes all that were read.
    pub fn prepend_timing(&mut self, frame_count: u32, timing: FrameTiming) {
        self.first_shift_ms -= i64::from(timing.shift_ms);
        let span = Span::new(frame_count, self.first_shift_ms, timing);
        if span.shift_ms > self.spans.front().map_or(self.shift_ms, |newer| newer.shift_ms) {
            self.spans.push_front(span);
        }
    }

    /// Iterates over pairs of a frame count and a time in microseconds. The frames before that count may have been
    /// confirmed that much later than the tick rate and the newest frame imply.
    pub fn iter_lateness(&self) -> impl Iterator<Item = (u32, u64)> {
        self.spans.iter().map(|span| (span.end_frame, (span.shift_ms - self.shift_ms) as u64 * 1000))
    }
}

impl Span {
    /// Returns the span of the `end_frame` frames before `timing`, the newest of which has `old_shift_ms`.
    fn new(end_frame: u32, old_shift_ms: i64, timing: FrameTiming) -> Self {
        let commit_shift_ms = i64::from(timing.shift_ms) + i64::from(timing.commit_delay_ms);
        Self { end_frame, shift_ms: old_shift_ms + commit_shift_ms.max(0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lateness_is_the_same_for_every_split_into_appended_and_prepended_entries() {
        // A pause with a burst, a stall that the next one covers, and a late commit.
        let entries = [(10, 2000, 0), (16, -110, 0), (22, -110, 0), (50, 105, 0), (56, -105, 0), (90, 0, 150)]
            .map(|(frame_count, shift_ms, commit_delay_ms)| (frame_count, FrameTiming { shift_ms, commit_delay_ms }));
        for prefix_length in 0..=entries.len() {
            let (mut frames, (prefix, tail)) = (LateFrames::default(), entries.split_at(prefix_length));
            tail.iter().for_each(|&(frame_count, timing)| frames.append_timing(frame_count, timing));
            prefix.iter().rev().for_each(|&(frame_count, timing)| frames.prepend_timing(frame_count, timing));
            assert_eq!(Vec::from_iter(frames.iter_lateness()), [(16, 220_000), (90, 150_000)], "{prefix_length}");
        }
    }
}
