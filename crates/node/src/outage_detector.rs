//! Detects that many of a node's players have disconnected together. See `journal/longer-waits.md`.
//!
//! One player's disconnect looks like a delay spike until it has outlasted the wait. Spikes are independent and come at
//! a steady rate, which depends on the node's load and its players' networks, so a jump in that rate is an outage.

/// Covers the spread of the uplink delays, over which the silences of one outage begin.
const PERIOD_US: u64 = 100_000;
/// A period is an outage once it has this many silences more than twice those of the previous period.
const MIN_EXCESS_SILENCE_COUNT: u32 = 24;

#[derive(Debug, Default)]
pub(crate) struct OutageDetector {
    period_index: u64,
    silence_count: u32,
    previous_silence_count: u32,
    outage_end_us: u64,
}

impl OutageDetector {
    /// Counts a player who has fallen silent.
    pub fn record_silence(&mut self, now_us: u64) {
        let period_index = now_us / PERIOD_US;
        if period_index != self.period_index {
            self.previous_silence_count = if period_index == self.period_index + 1 { self.silence_count } else { 0 };
            (self.period_index, self.silence_count) = (period_index, 0);
        }
        self.silence_count += 1;
        if self.silence_count >= 2 * self.previous_silence_count + MIN_EXCESS_SILENCE_COUNT {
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
        for (interval_us, burst_count) in [(1_000_000, 100), (10_000, 150), (1000, 700)] {
            for burst_us in (2_000_000..2_100_000).step_by(1000) {
                let mut detector = OutageDetector::default();
                for now_us in (0..burst_us).step_by(interval_us) {
                    detector.record_silence(now_us);
                    assert!(now_us < 2 * PERIOD_US || !detector.has_outage(now_us), "false outage at {now_us} us");
                }
                (0..burst_count).for_each(|index| detector.record_silence(burst_us + index * 16_000 / burst_count));
                assert!(detector.has_outage(burst_us + 16_000), "interval_us = {interval_us}, burst_us = {burst_us}");
                assert!(!detector.has_outage(burst_us + 2 * PERIOD_US));
            }
        }
    }
}
