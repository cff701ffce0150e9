//! Limits the ballots that players start by reporting an epoch, which no replica can verify.

use framelog_protocol::SeatSet;

use crate::message::Sender;

/// The epoch changes that one token may cause without waiting for `MIN_CHANGE_INTERVAL_US`.
const IMMEDIATE_CHANGE_COUNT: u8 = 8;
/// Leaves time for a transfer or a membership change, which each new ballot interrupts.
const MIN_CHANGE_INTERVAL_US: u64 = 5_000_000;

#[derive(Debug, Default)]
pub(crate) struct EpochBudget {
    /// The seats and the generation of each token that has caused a change, and how many it has caused.
    change_counts: Vec<(SeatSet, u8, u8)>,
    latest_change_us: u64,
}

impl EpochBudget {
    pub fn allows_change(&self, now_us: u64, sender: Sender) -> bool {
        self.get_change_count(sender) < IMMEDIATE_CHANGE_COUNT
            || now_us >= self.latest_change_us + MIN_CHANGE_INTERVAL_US
    }

    pub fn record_change(&mut self, now_us: u64, sender: Sender) {
        let change_count = self.get_change_count(sender).saturating_add(1);
        self.change_counts.retain(|(seats, ..)| *seats != sender.seats);
        self.change_counts.push((sender.seats, sender.generation, change_count));
        self.latest_change_us = now_us;
    }

    fn get_change_count(&self, sender: Sender) -> u8 {
        let mut counts = self.change_counts.iter();
        counts
            .find(|(seats, generation, _)| (*seats, *generation) == (sender.seats, sender.generation))
            .map_or(0, |(.., count)| *count)
    }
}
