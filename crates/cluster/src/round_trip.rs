//! The round trip to the distant part of the cluster, which the control plane adds to its timeouts.

/// Slightly above the longest supported round trip. A longer sample comes from a stalled node.
const MAX_ROUND_TRIP_US: u64 = 300_000;
const SAMPLE_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct RoundTripEstimator {
    /// The latest exchanges with random nodes, newest first.
    samples_us: [u64; SAMPLE_COUNT],
    estimate_us: u64,
}

impl RoundTripEstimator {
    pub fn add_sample(&mut self, round_trip_us: u64) {
        self.samples_us.rotate_right(1);
        self.samples_us[0] = round_trip_us.min(MAX_ROUND_TRIP_US);
        let mut sorted_us = self.samples_us;
        sorted_us.sort_unstable();
        // The third longest, so that two delayed replies change nothing.
        self.estimate_us = sorted_us[SAMPLE_COUNT - 3];
    }

    pub fn get_estimate_us(&self) -> u64 {
        self.estimate_us
    }
}
