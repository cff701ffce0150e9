//! The recent loss on one direction of a peer link, from the gaps in its sequence numbers.

use crate::transport::HEARTBEAT_INTERVAL_US;

/// The weight of one datagram in the moving average.
const DATAGRAM_WEIGHT: f32 = 1.0 / 32.0;
/// Four losses in close succession exceed it.
const LOSSY_SHARE: f32 = 0.1;
/// One loss for every two arrivals. No single outage reaches it.
const HEAVY_LOSS_SHARE: f32 = 0.5;
/// A longer gap is an outage, which the failure detector handles. It must not mark the link for long afterwards.
const MAX_COUNTED_GAP: u64 = 8;
/// A gap counts as loss after one to two of these periods, because a burst may arrive in any order. Counted at once, a
/// reordered burst looks like heavy loss, and followers replace a good leader. See
/// journal/failover/reordering-is-not-loss.md.
const PERIOD_US: u64 = HEARTBEAT_INTERVAL_US / 2;

#[derive(Clone, Copy, Debug, Default)]
struct Period {
    /// The datagrams that have advanced the sequence number.
    arrival_count: u32,
    /// Those that they have skipped, and that have not arrived since.
    missing_count: u32,
}

#[derive(Debug, Default)]
pub(crate) struct LossEstimator {
    next_sequence: Option<u64>,
    /// The previous and the current period, which `loss_share` does not include yet.
    periods: [Period; 2],
    period_end_us: u64,
    loss_share: f32,
}

impl LossEstimator {
    /// Takes in the sequence number of an authentic datagram that is not a duplicate.
    #[inline]
    pub fn record_sequence(&mut self, now_us: u64, sequence: u64) {
        if now_us >= self.period_end_us {
            self.start_period(now_us);
        }
        match sequence.checked_sub(self.next_sequence.unwrap_or(sequence)) {
            Some(gap) => {
                self.next_sequence = Some(sequence.saturating_add(1));
                self.periods[1].arrival_count += 1;
                self.periods[1].missing_count += gap.min(MAX_COUNTED_GAP) as u32;
            }
            None => match self.periods.iter_mut().find(|period| period.missing_count > 0) {
                Some(period) => period.missing_count -= 1,
                None => self.loss_share = (self.loss_share - DATAGRAM_WEIGHT).max(0.0),
            },
        }
    }

    fn start_period(&mut self, now_us: u64) {
        let ended_count = if now_us >= self.period_end_us + PERIOD_US { 2 } else { 1 };
        for _ in 0..ended_count {
            let [Period { arrival_count, missing_count }, current] = self.periods;
            self.periods = [current, Period::default()];
            let kept_weight = (1.0 - DATAGRAM_WEIGHT).powi(arrival_count as i32);
            let period_share = missing_count as f32 / arrival_count.max(1) as f32;
            let share = self.loss_share * kept_weight + period_share * (1.0 - kept_weight);
            // Subnormal arithmetic is slow.
            self.loss_share = if share < 1e-6 { 0.0 } else { share };
        }
        self.period_end_us = now_us + PERIOD_US;
    }

    pub fn is_lossy(&self) -> bool {
        self.loss_share > LOSSY_SHARE
    }

    pub fn has_heavy_loss(&self) -> bool {
        self.loss_share > HEAVY_LOSS_SHARE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_lossy(sequences: impl Iterator<Item = u64>) -> bool {
        let mut estimator = LossEstimator::default();
        (0..)
            .zip(sequences)
            .for_each(|(index, sequence)| estimator.record_sequence(index * HEARTBEAT_INTERVAL_US, sequence));
        estimator.is_lossy()
    }

    #[test]
    fn a_reordered_burst_is_never_loss() {
        for start_us in (0..2 * PERIOD_US).step_by(500) {
            let mut estimator = LossEstimator::default();
            estimator.record_sequence(0, 0);
            // 128 datagrams arrive within 2.6 ms, every eighth of them first.
            for (index, sequence) in (0..).zip((0..8).flat_map(|offset| (1..=16).map(move |step| 8 * step - offset))) {
                estimator.record_sequence(start_us + 20 * index, sequence);
                assert!(!estimator.is_lossy(), "start_us = {start_us}, index = {index}");
            }
            estimator.record_sequence(start_us + 2 * HEARTBEAT_INTERVAL_US, 129);
            assert!(!estimator.is_lossy(), "start_us = {start_us}");
        }
    }

    #[test]
    fn the_loss_share_does_not_depend_on_the_datagram_rate() {
        for interval_us in [10, 1000, HEARTBEAT_INTERVAL_US] {
            for (loss_interval, expected) in [(50, (false, false)), (5, (true, false)), (2, (true, true))] {
                let mut estimator = LossEstimator::default();
                let sequences = (0..10_000).filter(|sequence| sequence % loss_interval != 0);
                sequences.for_each(|sequence| estimator.record_sequence(sequence * interval_us, sequence));
                assert_eq!((estimator.is_lossy(), estimator.has_heavy_loss()), expected, "interval_us = {interval_us}");
            }
        }
    }

    #[test]
    fn only_frequent_recent_loss_counts() {
        assert!(is_lossy((500..600).filter(|sequence| sequence % 5 != 0)));
        assert!(!is_lossy((500..600).filter(|sequence| sequence % 50 != 0)));
        assert!(!is_lossy((500..600).map(|sequence| sequence ^ 3)), "reordering is no loss");
        assert!(!is_lossy((0..10).chain(5000..5040)), "an outage that has ended is no loss");
    }
}
