//! Where in the log the frames of the last hour lie, so that a spectator's delay does not grow with each command.

use std::collections::VecDeque;

use framelog_protocol::History;

/// One sample a second covers the longest delay of a spectator.
const MAX_SAMPLE_COUNT: usize = 3602;

#[derive(Debug, Default)]
pub(crate) struct FrameIndex {
    /// Frame counts in rising order, each with a log length that has that many frames.
    samples: VecDeque<(u32, u32)>,
}

impl FrameIndex {
    /// Notes `history`, which has gained entries other than frames. The index exists from the first one after a frame.
    pub fn record_history(index: &mut Option<Box<Self>>, history: &History) {
        let (frame_count, tick_hz) = (history.get_frame_count(), history.get_settings().tick_hz);
        if frame_count > 0 {
            index.get_or_insert_default().insert_entry(frame_count, history.get_length(), tick_hz);
        }
    }

    fn insert_entry(&mut self, frame_count: u32, length: u32, tick_hz: u32) {
        if self.samples.back().is_some_and(|(sampled_count, _)| sampled_count / tick_hz == frame_count / tick_hz) {
            self.samples.pop_back();
        } else if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((frame_count, length));
    }

    /// Returns a length that has at most `frame_count` frames. It is short by at most one second's other entries.
    pub fn find_length(&self, frame_count: u32) -> Option<u32> {
        let index = self.samples.partition_point(|(sampled_count, _)| *sampled_count <= frame_count).checked_sub(1)?;
        let (sampled_count, length) = self.samples[index];
        Some(length + frame_count - sampled_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn length_has_no_later_frame_and_its_error_does_not_accumulate() {
        // One other entry follows every tenth frame.
        let (mut index, get_length) = (FrameIndex::default(), |frame_count: u32| frame_count + frame_count / 10);
        (10..300_000).step_by(10).for_each(|frame_count| index.insert_entry(frame_count, get_length(frame_count), 60));
        for frame_count in 300_000 - 3600 * 60..300_000 {
            let expected = get_length(frame_count);
            assert!((expected - 6..=expected).contains(&index.find_length(frame_count).unwrap()), "{frame_count}");
        }
    }
}
