//! The serialized states from which a replay continues after a seek.

use std::collections::BTreeMap;

use crate::log::QueuePosition;

/// Beyond this, every second keyframe is dropped.
const MAX_TOTAL_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(crate) struct Keyframe {
    pub position: QueuePosition,
    pub state: Box<[u8]>,
}

#[derive(Debug)]
pub(crate) struct Keyframes {
    interval_frames: u32,
    keyframes: BTreeMap<u32, Keyframe>,
    total_bytes: usize,
    /// The frames whose states the current batch of requests asks for.
    requested_positions: BTreeMap<u32, QueuePosition>,
}

impl Keyframes {
    pub fn new(interval_frames: u32) -> Self {
        Self { interval_frames, keyframes: BTreeMap::new(), total_bytes: 0, requested_positions: BTreeMap::new() }
    }

    pub fn clear_requests(&mut self) {
        self.requested_positions.clear();
    }

    /// Returns whether the state at `frame` should be a keyframe and is none yet. If so, it is now expected.
    pub fn request_state(&mut self, frame: u32, get_position: impl FnOnce() -> QueuePosition) -> bool {
        let is_missing = frame.is_multiple_of(self.interval_frames) && !self.keyframes.contains_key(&frame);
        is_missing && self.requested_positions.insert(frame, get_position()).is_none()
    }

    /// Returns `None` unless the state at `frame` is expected.
    pub fn insert_state(&mut self, frame: u32, state: &[u8]) -> Option<()> {
        let position = self.requested_positions.remove(&frame)?;
        // The interval may have grown since the request.
        if frame.is_multiple_of(self.interval_frames) {
            self.keyframes.insert(frame, Keyframe { position, state: state.into() });
            self.total_bytes += state.len();
        }
        while self.total_bytes > MAX_TOTAL_BYTES {
            self.interval_frames *= 2;
            self.keyframes.retain(|frame, _| frame.is_multiple_of(self.interval_frames));
            self.total_bytes = self.keyframes.values().map(|keyframe| keyframe.state.len()).sum();
        }
        Some(())
    }

    /// Returns the latest keyframe at or before `frame`, with its frame.
    pub fn find_keyframe(&self, frame: u32) -> Option<(u32, &Keyframe)> {
        self.keyframes.range(..=frame).next_back().map(|(frame, keyframe)| (*frame, keyframe))
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::MAX_SNAPSHOT_STATE_BYTES;

    use super::*;
    use crate::log::FrameQueue;

    #[test]
    fn keyframes_beyond_the_memory_limit_are_thinned_evenly() {
        let (mut keyframes, state) = (Keyframes::new(10), vec![0; MAX_SNAPSHOT_STATE_BYTES]);
        for frame in 0..3000 {
            if keyframes.request_state(frame, || FrameQueue::new_seekable(Vec::new()).get_position()) {
                keyframes.insert_state(frame, &state).unwrap();
            }
            assert!(keyframes.total_bytes <= MAX_TOTAL_BYTES);
        }
        assert!(keyframes.keyframes.keys().copied().eq((0..3000).step_by(40)));
    }
}
