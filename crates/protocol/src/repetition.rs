//! What both directions measure to decide how often recent data is repeated: the link's loss, and its queue.

/// The longest run of lost datagrams that repetition covers. Longer ones are repaired when they are reported.
pub const MAX_LOSS_RUN_LENGTH: u8 = 7;
/// The estimate falls by one after this many datagrams without a run of its length.
const DECAY_DATAGRAM_COUNT: u16 = 512;

/// A round trip this far above the shortest one shows a queue.
const QUEUE_DELAY_THRESHOLD_US: u32 = 100_000;
const MIN_ALLOWANCE_BYTES: i32 = 32;
/// Four full datagrams of repeats for each datagram of new data.
const MAX_ALLOWANCE_BYTES: i32 = 4_400;
/// Unused credit is kept up to this amount, for the long repeat that follows a burst of loss.
const MAX_SAVED_CREDIT_BYTES: i32 = 1_024;

/// Estimates the longest run of consecutive datagrams that a link has lost recently.
#[derive(Clone, Copy, Debug, Default)]
pub struct LossRunEstimator {
    run_length: u8,
    datagram_count: u16,
}

impl LossRunEstimator {
    #[inline]
    pub fn get_run_length(self) -> u8 {
        self.run_length
    }

    /// Counts a datagram that arrived directly after `lost_count` lost ones.
    #[inline]
    pub fn handle_arrival(&mut self, lost_count: u32) {
        self.datagram_count += 1;
        if lost_count >= u32::from(self.run_length) {
            *self = Self { run_length: lost_count.min(MAX_LOSS_RUN_LENGTH.into()) as u8, datagram_count: 0 };
        } else if self.datagram_count == DECAY_DATAGRAM_COUNT {
            *self = Self { run_length: self.run_length - 1, datagram_count: 0 };
        }
    }
}

/// Limits repeated bytes to what the link carries without a standing queue. Loss does not affect it.
#[derive(Clone, Copy, Debug)]
pub struct RepeatCredit {
    /// It may be negative: one repeat of any size is allowed while it is positive.
    credit_bytes: i32,
    /// The credit that each datagram of new data earns.
    allowance_bytes: i32,
    latest_repeat_bytes: i32,
    min_round_trip_us: u32,
    has_queue: bool,
}

impl Default for RepeatCredit {
    fn default() -> Self {
        Self {
            credit_bytes: MAX_ALLOWANCE_BYTES,
            allowance_bytes: MAX_ALLOWANCE_BYTES,
            latest_repeat_bytes: 0,
            min_round_trip_us: u32::MAX,
            has_queue: false,
        }
    }
}

impl RepeatCredit {
    #[inline]
    pub fn is_available(&self) -> bool {
        self.credit_bytes > 0
    }

    /// Returns whether the latest round trip showed a queue.
    #[inline]
    pub fn has_queue(&self) -> bool {
        self.has_queue
    }

    /// Returns the shortest recent round trip, or over an hour before the first one.
    #[inline]
    pub fn get_min_round_trip_us(&self) -> u64 {
        self.min_round_trip_us.into()
    }

    /// Takes in one sample per round trip. A single long one may be a delay spike, and does not reduce the allowance.
    pub fn handle_round_trip(&mut self, round_trip_us: u64) {
        let round_trip_us = u32::try_from(round_trip_us).unwrap_or(u32::MAX);
        // The minimum rises slowly, so that it follows a longer route.
        self.min_round_trip_us = self.min_round_trip_us.saturating_add(self.min_round_trip_us / 256).min(round_trip_us);
        let has_queue = round_trip_us - self.min_round_trip_us > QUEUE_DELAY_THRESHOLD_US;
        match (std::mem::replace(&mut self.has_queue, has_queue), has_queue) {
            (true, true) => {
                self.allowance_bytes =
                    (self.allowance_bytes.min(self.latest_repeat_bytes) / 2).max(MIN_ALLOWANCE_BYTES);
                self.credit_bytes = self.credit_bytes.min(0);
            }
            (false, true) => {}
            (_, false) => self.allowance_bytes = (self.allowance_bytes * 17 / 16).min(MAX_ALLOWANCE_BYTES),
        }
    }

    /// Adds the credit for one datagram of new data.
    #[inline]
    pub fn add_allowance(&mut self) {
        self.credit_bytes = self.credit_bytes.min(MAX_SAVED_CREDIT_BYTES) + self.allowance_bytes;
    }

    /// Subtracts all bytes that are repeated with one datagram of new data.
    #[inline]
    pub fn charge_bytes(&mut self, repeat_bytes: usize) {
        if repeat_bytes > 0 {
            self.latest_repeat_bytes = repeat_bytes.min(MAX_ALLOWANCE_BYTES as usize) as i32;
            self.credit_bytes = (self.credit_bytes - self.latest_repeat_bytes).max(-MAX_ALLOWANCE_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_length_rises_at_once_and_decays_to_zero() {
        let mut estimator = LossRunEstimator::default();
        estimator.handle_arrival(1000);
        for expected in (0..=MAX_LOSS_RUN_LENGTH).rev().chain([0]) {
            assert_eq!(estimator.get_run_length(), expected);
            (0..DECAY_DATAGRAM_COUNT).for_each(|_| estimator.handle_arrival(0));
        }
    }

    #[test]
    fn only_a_standing_queue_reduces_repeats() {
        for (round_trips_ms, expected_count) in [([50, 400, 50, 400], 100), ([50, 400, 400, 400], 25)] {
            let mut credit = RepeatCredit::default();
            credit.charge_bytes(1000);
            round_trips_ms.into_iter().for_each(|round_trip_ms| credit.handle_round_trip(round_trip_ms * 1000));
            let mut repeat_count = 0;
            for _ in 0..100 {
                credit.add_allowance();
                if credit.is_available() {
                    credit.charge_bytes(1000);
                    repeat_count += 1;
                }
            }
            assert_eq!(repeat_count, expected_count);
        }
    }
}
