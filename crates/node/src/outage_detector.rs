//! Detects that many of a node's players have disconnected together. See `journal/netcode/longer-waits.md`.
//!
//! One player's disconnect looks like a delay spike until it has outlasted the wait. Spikes are independent and come at
//! a steady rate, which depends on the node's load and its players' networks, so a jump in that rate is an outage.

use std::collections::VecDeque;

/// Covers the spread of the uplink delays, over which the silences of one outage begin.
const PERIOD_US: u64 = 100_000;
/// The steady count is that of the previous period, or the mean of this many earlier ones if that is higher.
const STEADY_PERIOD_COUNT: u64 = 10;
/// The latest period is an outage once it has this many silences more than twice the steady count.
const MIN_EXCESS_SILENCE_COUNT: usize = 10;

/// The periods slide, because a fixed boundary would count the start of an outage as the steady rate.
#[derive(Debug, Default)]
pub(crate) struct OutageDetector {
    /// The silences of the latest and the steady periods, the oldest first. A player adds at most one per tick.
    silence_times_us: VecDeque<u64>,
    outage_end_us: u64,
}

impl OutageDetector {
    /// Counts a player who has fallen silent.
    pub fn record_silence(&mut self, now_us: u64) {
        let times_us = &mut self.silence_times_us;
        let count_older = |times_us: &VecDeque<u64>, period_count: u64| {
            times_us.partition_point(|time_us| time_us + period_count * PERIOD_US <= now_us)
        };
        times_us.drain(..count_older(times_us, STEADY_PERIOD_COUNT + 1));
        times_us.push_back(now_us);
        let earlier_count = count_older(times_us, 1);
        let steady_count = (earlier_count - count_older(times_us, 2)).max(earlier_count / STEADY_PERIOD_COUNT as usize);
        if times_us.len() - earlier_count >= 2 * steady_count + MIN_EXCESS_SILENCE_COUNT {
            self.outage_end_us = now_us + PERIOD_US;
        }
    }

    pub fn has_outage(&self, now_us: u64) -> bool {
        now_us < self.outage_end_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_of_silences_is_an_outage_at_any_steady_rate_and_phase() {
        for (interval_us, burst_count) in [(1_000_000, 12), (40_000, 20), (3000, 130), (1000, 400)] {
            for burst_us in (2_000_000..2_100_000).step_by(1000) {
                let mut detector = OutageDetector::default();
                for now_us in (0..burst_us).step_by(interval_us) {
                    detector.record_silence(now_us);
                    assert!(now_us < 3 * PERIOD_US || !detector.has_outage(now_us), "false outage at {now_us} us");
                }
                (0..burst_count).for_each(|index| detector.record_silence(burst_us + index * 16_000 / burst_count));
                assert!(detector.has_outage(burst_us + 16_000), "interval_us = {interval_us}, burst_us = {burst_us}");
                assert!(!detector.has_outage(burst_us + 2 * PERIOD_US));
            }
        }
    }
}
