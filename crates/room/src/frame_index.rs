//! Where in the log the frames of the last hour lie, so that a spectator's delay does not depend on the other entries.

mod late_frames;

use std::collections::VecDeque;

use framelog_protocol::{Annotation, Entry, History, RoomSettings, split_entries};

pub(crate) use self::late_frames::LateFrames;

/// It exceeds the longest delay of a spectator.
const HORIZON_US: u64 = 3_660_000_000;
/// The other entries that no sample counts hold back frames for less than this.
const MAX_ERROR_US: u64 = 50_000;

/// A log length, and the number of frames in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Sample {
    frame_count: u32,
    length: u32,
}

impl Sample {
    fn from_history(history: &History) -> Self {
        Self { frame_count: history.get_frame_count(), length: history.get_length() }
    }

    fn count_other_entries(self) -> u32 {
        self.length - self.frame_count
    }
}

#[derive(Debug, Default)]
pub(crate) struct FrameIndex {
    /// In rising order.
    samples: VecDeque<Sample>,
    /// The entries before this position are in a checkpoint, and have not been read since.
    start: Sample,
    /// The length before the first command of frame 0, if there may be one.
    first_command_index: Option<u32>,
    pub late_frames: LateFrames,
}

impl FrameIndex {
    /// Returns the index of a log that starts with the checkpoint `history`.
    pub fn from_checkpoint(history: &History) -> Self {
        let start = Sample::from_history(history);
        Self { samples: [start].into(), start, first_command_index: Some(1), late_frames: LateFrames::default() }
    }

    /// Notes `history`, whose newest entry is no frame.
    pub fn record_entry(&mut self, history: &History, is_command: bool) {
        let (sample, settings) = (Sample::from_history(history), history.get_settings());
        if is_command && sample.frame_count == 0 {
            self.first_command_index.get_or_insert(sample.length - 1);
        }
        self.push_sample(sample, settings);
        let oldest_frame = sample.frame_count.saturating_sub(settings.count_frames(HORIZON_US));
        while self.samples.get(1).is_some_and(|second| second.frame_count < oldest_frame) {
            self.samples.pop_front();
            self.start = Sample::default();
        }
    }

    fn push_sample(&mut self, sample: Sample, settings: &RoomSettings) {
        let mut newest_samples = self.samples.iter().rev();
        if let Some(newest) = newest_samples.next() {
            let is_needless = |previous: &Sample| {
                newest.count_other_entries() - previous.count_other_entries() < settings.count_frames(MAX_ERROR_US)
            };
            if newest.frame_count == sample.frame_count || newest_samples.next().is_some_and(is_needless) {
                self.samples.pop_back();
            }
        }
        self.samples.push_back(sample);
    }

    /// Takes in the entries of `stream`, which start at `first_index`, if they reach the oldest entry that is indexed.
    pub fn prepend_entries(&mut self, first_index: u32, stream: &[u8], history: &History) {
        let (settings, entry_count) = (history.get_settings(), self.start.length.saturating_sub(first_index) as usize);
        let payloads = Vec::from_iter(split_entries(stream).flatten().take(entry_count));
        let is_needed = history.get_frame_count() - self.start.frame_count < settings.count_frames(HORIZON_US);
        if entry_count == 0 || payloads.len() < entry_count || !is_needed {
            return;
        }
        let frame_count = payloads.iter().filter(|payload| Entry::is_frame(payload)).count() as u32;
        let Some(frame_count) = self.start.frame_count.checked_sub(frame_count) else { return };
        self.start = Sample { frame_count, length: first_index };
        let (mut sample, mut older) = (self.start, Self { samples: [self.start].into(), ..Self::default() });
        let mut timings = Vec::new();
        for payload in payloads {
            let is_frame = Entry::is_frame(payload);
            sample = Sample { frame_count: sample.frame_count + u32::from(is_frame), length: sample.length + 1 };
            if !is_frame {
                older.push_sample(sample, settings);
            }
            if let Some(Annotation::FrameTiming(timing)) = Annotation::decode(payload) {
                timings.push((sample.frame_count, timing));
            }
        }
        timings
            .into_iter()
            .rev()
            .for_each(|(frame_count, timing)| self.late_frames.prepend_timing(frame_count, timing));
        older.samples.into_iter().rev().for_each(|sample| self.samples.push_front(sample));
    }

    /// Returns a length that has at most `frame_count` frames and, if that is 0, no command. Returns `None` if those
    /// frames precede the indexed entries.
    pub fn find_length(&self, frame_count: u32) -> Option<u32> {
        if frame_count == 0 && self.first_command_index.is_some() {
            return self.first_command_index;
        }
        let index = self.samples.partition_point(|sample| sample.frame_count <= frame_count).checked_sub(1)?;
        Some(self.samples[index].count_other_entries() + frame_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::SETTINGS;

    #[test]
    fn length_has_no_later_frame_and_its_error_does_not_accumulate() {
        // One other entry follows every tenth frame.
        let (mut index, get_length) = (FrameIndex::default(), |frame_count: u32| frame_count + frame_count / 10);
        for frame_count in (10..300_000).step_by(10) {
            index.push_sample(Sample { frame_count, length: get_length(frame_count) }, &SETTINGS);
        }
        for frame_count in 300_000 - 3600 * 60..300_000 {
            let expected = get_length(frame_count);
            assert!((expected - 2..=expected).contains(&index.find_length(frame_count).unwrap()), "{frame_count}");
        }
    }
}
