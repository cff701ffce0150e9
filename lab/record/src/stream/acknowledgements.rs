//! When a player's acknowledgement of each recent frame first reached a server.

use std::collections::VecDeque;

/// Covers a second at any tick rate.
const MAX_ACKNOWLEDGEMENT_COUNT: usize = 128;

/// Rising frame counts, each with the arrival time of the first packet that a player sent after receiving that many.
#[derive(Default)]
pub(super) struct Acknowledgements(VecDeque<(u32, u64)>);

impl Acknowledgements {
    #[inline]
    pub fn prefetch(&self) {
        self.0.back().into_iter().for_each(framelog_protocol::prefetch);
    }

    #[inline]
    pub fn record_arrival(&mut self, frame_count: u32, arrival_us: u64) {
        if frame_count > self.0.back().map_or(0, |(count, _)| *count) {
            if self.0.len() == MAX_ACKNOWLEDGEMENT_COUNT {
                self.0.pop_front();
            }
            self.0.push_back((frame_count, arrival_us));
        }
    }

    /// Returns when `frame` was acknowledged at the latest, or `u64::MAX` if no acknowledgement has been sent.
    pub fn find_arrival_us(&self, frame: u32) -> u64 {
        let covering = self.0.iter().rev().take_while(|(frame_count, _)| *frame_count > frame);
        covering.map(|(_, arrival_us)| *arrival_us).min().unwrap_or(u64::MAX)
    }
}
