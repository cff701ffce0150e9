//! The recent loss on one direction of a peer link, from the gaps in its sequence numbers.

/// The weight of one datagram in the moving average.
const DATAGRAM_WEIGHT: f32 = 1.0 / 32.0;
/// Four losses in close succession exceed it.
const LOSSY_SHARE: f32 = 0.1;
/// One loss for every two arrivals. No single outage reaches it.
const HEAVY_LOSS_SHARE: f32 = 0.5;
/// A longer gap is an outage, which the failure detector handles. It must not mark the link for long afterwards.
const MAX_COUNTED_GAP: u64 = 8;

#[derive(Debug, Default)]
pub(crate) struct LossEstimator {
    next_sequence: Option<u64>,
    loss_share: f32,
}

impl LossEstimator {
    /// Takes in the sequence number of an authentic datagram that is not a duplicate.
    #[inline]
    pub fn record_sequence(&mut self, sequence: u64) {
        match sequence.checked_sub(self.next_sequence.unwrap_or(sequence)) {
            Some(gap) => {
                self.next_sequence = Some(sequence.saturating_add(1));
                let share =
                    self.loss_share * (1.0 - DATAGRAM_WEIGHT) + gap.min(MAX_COUNTED_GAP) as f32 * DATAGRAM_WEIGHT;
                // Subnormal arithmetic is slow.
                self.loss_share = if share < 1e-6 { 0.0 } else { share };
            }
            // It was reordered, and has been counted as lost.
            None => self.loss_share = (self.loss_share - DATAGRAM_WEIGHT).max(0.0),
        }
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
        sequences.for_each(|sequence| estimator.record_sequence(sequence));
        estimator.is_lossy()
    }

    #[test]
    fn only_frequent_recent_loss_counts() {
        assert!(is_lossy((500..600).filter(|sequence| sequence % 5 != 0)));
        assert!(!is_lossy((500..600).filter(|sequence| sequence % 50 != 0)));
        assert!(!is_lossy((500..600).map(|sequence| sequence ^ 3)), "reordering is no loss");
        assert!(!is_lossy((0..10).chain(5000..5040)), "an outage that has ended is no loss");
    }
}
