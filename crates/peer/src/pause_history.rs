//! Whether a peer pauses again and again, as on a machine that loses most of its CPU time to its host.
//! See `journal/failover/slow-colocated-machines.md`.

use crate::suspicion_timeout::{MAX_JITTER_US, MAX_TIMEOUT_US};

/// A peer may be paused for one part in this many of the time.
const PAUSE_SHARE_DIVISOR: u64 = 5;
/// A pause counts for at most `MAX_TIMEOUT_US`, so fewer than three never exceed this.
const MAX_BURST_US: u64 = 2 * MAX_TIMEOUT_US;
/// A peer counts as pausing for at most `PAUSE_SHARE_DIVISOR` times this after its latest pause.
const MAX_EXCESS_US: u64 = 4 * MAX_TIMEOUT_US;

/// A leaky bucket of the gaps between a peer's heartbeats. They are measured on the peer's clock, so neither a stall of
/// the local node nor a queue on the link counts.
#[derive(Debug, Default)]
pub(crate) struct PauseHistory {
    /// The local time at which the bucket is empty.
    empty_us: u64,
}

impl PauseHistory {
    /// Takes in that the peer has sent two consecutive heartbeats `gap_us` apart.
    #[inline]
    pub fn record_gap(&mut self, now_us: u64, gap_us: u64) {
        if gap_us > MAX_JITTER_US {
            self.empty_us = (self.empty_us.max(now_us) + gap_us.min(MAX_TIMEOUT_US) * PAUSE_SHARE_DIVISOR)
                .min(now_us + (MAX_BURST_US + MAX_EXCESS_US) * PAUSE_SHARE_DIVISOR);
        }
    }

    pub fn is_pausing_often(&self, now_us: u64) -> bool {
        self.empty_us > now_us + MAX_BURST_US * PAUSE_SHARE_DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_pauses_of_over_a_fifth_of_the_time_count_and_only_for_a_few_seconds() {
        for (gap_ms, interval_ms, count, expected) in [
            (2000, 2000, 2, false),
            (20, 20, 500, false),
            (100, 550, 50, false),
            (60, 100, 8, true),
            (150, 200, 50, true),
        ] {
            let mut history = PauseHistory::default();
            (1..=count).for_each(|index| history.record_gap(index * interval_ms * 1000, gap_ms * 1000));
            let now_us = count * interval_ms * 1000;
            assert_eq!(history.is_pausing_often(now_us), expected, "{count} gaps of {gap_ms} ms");
            assert!(!history.is_pausing_often(now_us + 2_400_000));
        }
    }
}
