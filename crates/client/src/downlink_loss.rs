//! The downlink's loss, without the datagrams that were only overtaken.

use framelog_protocol::{LossLevel, LossRunEstimator};

/// A single datagram is not lost if it arrives after at most this many newer ones.
const MAX_OVERTAKING_COUNT: u8 = 3;

#[derive(Debug, Default)]
pub(crate) struct DownlinkLoss {
    estimate: LossRunEstimator,
    /// The estimate before the latest loss and the number of arrivals since, while that loss is of a single datagram
    /// which may still arrive.
    before_latest_loss: Option<(LossRunEstimator, u8)>,
}

impl DownlinkLoss {
    /// Returns the level for a player who can wait `slack_tick_count` ticks for a frame.
    pub fn get_level(&self, slack_tick_count: u64) -> LossLevel {
        match self.estimate {
            estimate if estimate.is_loss_rare(slack_tick_count) => LossLevel::Rare,
            estimate if estimate.needs_duplicates(slack_tick_count) => LossLevel::Severe,
            _ => LossLevel::Ordinary,
        }
    }

    pub fn get_run_length(&self) -> u8 {
        self.estimate.get_run_length()
    }

    /// Counts a datagram that arrived directly after `lost_count` lost ones, or with `None`, after a newer one.
    pub fn handle_arrival(&mut self, lost_count: Option<u32>) {
        match (lost_count, self.before_latest_loss.take()) {
            (None, Some((estimate, _))) => self.estimate = estimate,
            (Some(0), Some((estimate, count @ ..MAX_OVERTAKING_COUNT))) => {
                self.before_latest_loss = Some((estimate, count + 1));
            }
            (Some(1), _) => self.before_latest_loss = Some((self.estimate, 1)),
            _ => {}
        }
        self.estimate.handle_arrival(lost_count.unwrap_or(0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_single_datagram_that_arrives_soon_is_not_lost() {
        let cases: [(&[Option<u32>], u8); 5] = [
            (&[Some(1), None], 0),
            (&[Some(1)], 1),
            (&[Some(1), Some(0), Some(0), None], 0),
            (&[Some(1), Some(0), Some(0), Some(0), None], 1),
            (&[Some(2), None], 2),
        ];
        for (lost_counts, expected_run_length) in cases {
            let mut loss = DownlinkLoss::default();
            lost_counts.iter().for_each(|lost_count| loss.handle_arrival(*lost_count));
            assert_eq!(loss.get_run_length(), expected_run_length, "{lost_counts:?}");
        }
    }
}
