//! The round trip to the distant part of the cluster, which the control plane adds to its timeouts.

use framelog_protocol::ServerId;

/// Slightly above the longest supported round trip. A longer sample comes from a stalled node.
pub(crate) const MAX_ROUND_TRIP_US: u64 = 300_000;
const SAMPLE_COUNT: usize = 16;
const MAX_QUEUEING_DELAY_US: u64 = 2_000_000;
const QUEUEING_DELAY_LIFETIME_US: u64 = 10_000_000;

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

/// How long messages wait in queues, as when many nodes start on few cores. One slow peer does not raise it.
#[derive(Default)]
pub(crate) struct QueueingDelay {
    /// The round trips to the last two peers that have answered a digest, newest first.
    samples: [(Option<ServerId>, u64); 2],
    expiry_us: u64,
}

impl QueueingDelay {
    pub fn add_sample(&mut self, now_us: u64, server_id: ServerId, round_trip_us: u64) {
        if self.samples[0].0 != Some(server_id) {
            self.samples.rotate_right(1);
        }
        (self.samples[0], self.expiry_us) = ((Some(server_id), round_trip_us), now_us + QUEUEING_DELAY_LIFETIME_US);
    }

    /// Returns 0 for every supported round trip.
    pub fn get_estimate_us(&self, now_us: u64) -> u64 {
        let round_trip_us = self.samples[0].1.min(self.samples[1].1);
        let is_queueing = round_trip_us > MAX_ROUND_TRIP_US && now_us < self.expiry_us;
        if is_queueing { round_trip_us.min(MAX_QUEUEING_DELAY_US) } else { 0 }
    }
}
