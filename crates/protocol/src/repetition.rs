//! What both directions measure to decide how often recent data is repeated: the link's loss, and its queue.

/// The longest run of lost datagrams that repetition covers. Longer ones are repaired when they are reported.
pub const MAX_LOSS_RUN_LENGTH: u8 = 7;
/// The estimate falls by one after this many datagrams without a run of its length.
const DECAY_DATAGRAM_COUNT: u16 = 512;
/// The loss frequency is an average over about this many datagrams.
const FREQUENCY_DATAGRAM_COUNT: u16 = 256;
/// Duplicates are needed above 1% loss without slack, and half a point more for each tick of slack below this count.
const MIN_SLACK_TICK_COUNT: u64 = 7;
const HALF_PERCENT_FREQUENCY: u64 = u16::MAX as u64 / 200;

/// A round trip this far above the shortest one shows a queue.
const QUEUE_DELAY_THRESHOLD_US: u32 = 100_000;
/// A smaller excess shows a queue if it lasts for several round trips, which jitter does not.
const STANDING_DELAY_THRESHOLD_US: u32 = 40_000;
const STANDING_DELAY_SAMPLE_COUNT: u8 = 3;
/// A delay that outlasts this many round trips at a reduced rate may be that of a longer route.
const SUSPECT_MINIMUM_SAMPLE_COUNT: u8 = 8;
/// Each round trip without a queue raises the allowance by this fraction. It is small, because every excess over the
/// link's bandwidth costs latency.
const ALLOWANCE_GROWTH_DIVISOR: i32 = 128;
const MIN_ALLOWANCE_BYTES: i32 = 32;
/// Fewer repeated bytes per datagram, as before a match starts, say nothing about how many the link carries.
const MIN_REDUCED_REPEAT_BYTES: i32 = 128;
/// Four full datagrams of repeats for each datagram of new data.
const MAX_ALLOWANCE_BYTES: i32 = 4_400;
/// Unused credit is kept up to this amount, for the long repeat that follows a burst of loss.
const MAX_SAVED_CREDIT_BYTES: i32 = 1_024;

/// Estimates how often a link has lost datagrams recently, and the longest run of consecutive ones.
#[derive(Clone, Copy, Debug, Default)]
pub struct LossRunEstimator {
    run_length: u8,
    datagram_count: u16,
    /// The share of arrivals that follow a loss, where `u16::MAX` is all.
    frequency: u16,
}

impl LossRunEstimator {
    #[inline]
    pub fn get_run_length(self) -> u8 {
        self.run_length
    }

    /// Returns whether each datagram must be sent twice, because loss is too frequent for a player who can wait only
    /// `slack_tick_count` ticks for a repeat.
    #[inline]
    pub fn needs_duplicates(self, slack_tick_count: u64) -> bool {
        slack_tick_count < MIN_SLACK_TICK_COUNT
            && u64::from(self.frequency) > (2 + slack_tick_count) * HALF_PERCENT_FREQUENCY
    }

    /// Counts a datagram that arrived directly after `lost_count` lost ones.
    #[inline]
    pub fn handle_arrival(&mut self, lost_count: u32) {
        self.frequency -= self.frequency.div_ceil(FREQUENCY_DATAGRAM_COUNT);
        self.frequency += if lost_count > 0 { u16::MAX / FREQUENCY_DATAGRAM_COUNT } else { 0 };
        self.datagram_count += 1;
        self.handle_run(lost_count);
        if self.datagram_count == DECAY_DATAGRAM_COUNT {
            (self.run_length, self.datagram_count) = (self.run_length - 1, 0);
        }
    }

    /// Notes that `lost_count` consecutive datagrams were lost. The same run may be noted more than once.
    #[inline]
    pub fn handle_run(&mut self, lost_count: u32) {
        if lost_count >= u32::from(self.run_length) {
            (self.run_length, self.datagram_count) = (lost_count.min(MAX_LOSS_RUN_LENGTH.into()) as u8, 0);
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
    /// A moving average of the repeated bytes for each datagram of new data.
    mean_repeat_bytes: i32,
    min_round_trip_us: u32,
    /// The latest round trip less the shortest one.
    queue_delay_us: u32,
    /// The number of consecutive round trips above `STANDING_DELAY_THRESHOLD_US`.
    delayed_sample_count: u8,
}

impl Default for RepeatCredit {
    fn default() -> Self {
        Self {
            credit_bytes: MAX_ALLOWANCE_BYTES,
            allowance_bytes: MAX_ALLOWANCE_BYTES,
            mean_repeat_bytes: 0,
            min_round_trip_us: u32::MAX,
            queue_delay_us: 0,
            delayed_sample_count: 0,
        }
    }
}

impl RepeatCredit {
    /// What a repeat in a datagram of its own costs beside its content, with IP and UDP headers.
    pub const DATAGRAM_OVERHEAD_BYTES: usize = 64;

    #[inline]
    pub fn is_available(&self) -> bool {
        self.credit_bytes > 0
    }

    /// Returns whether the latest round trip showed a queue.
    #[inline]
    pub fn has_queue(&self) -> bool {
        self.queue_delay_us > QUEUE_DELAY_THRESHOLD_US
    }

    /// Returns the shortest recent round trip, or over an hour before the first one.
    #[inline]
    pub fn get_min_round_trip_us(&self) -> u64 {
        self.min_round_trip_us.into()
    }

    /// Returns whether the round trip has exceeded the minimum for so long that the minimum should be measured again.
    #[inline]
    pub fn is_minimum_suspect(&self) -> bool {
        self.delayed_sample_count >= SUSPECT_MINIMUM_SAMPLE_COUNT
    }

    /// Makes the next sample the minimum.
    pub fn reset_minimum(&mut self) {
        self.min_round_trip_us = u32::MAX;
    }

    /// Takes in one sample per round trip. A single long one may be a delay spike, and does not reduce the allowance.
    pub fn handle_round_trip(&mut self, round_trip_us: u64) {
        let round_trip_us = u32::try_from(round_trip_us).unwrap_or(u32::MAX);
        // The minimum rises slowly, so that it follows a longer route.
        self.min_round_trip_us = self.min_round_trip_us.saturating_add(self.min_round_trip_us / 256).min(round_trip_us);
        self.queue_delay_us = round_trip_us - self.min_round_trip_us;
        if self.queue_delay_us <= STANDING_DELAY_THRESHOLD_US {
            let allowance_bytes = self.allowance_bytes + (self.allowance_bytes / ALLOWANCE_GROWTH_DIVISOR).max(1);
            (self.allowance_bytes, self.delayed_sample_count) = (allowance_bytes.min(MAX_ALLOWANCE_BYTES), 0);
            return;
        }
        self.delayed_sample_count = self.delayed_sample_count.saturating_add(1);
        if self.delayed_sample_count == STANDING_DELAY_SAMPLE_COUNT
            && self.mean_repeat_bytes >= MIN_REDUCED_REPEAT_BYTES
        {
            self.allowance_bytes = self.allowance_bytes.min(self.mean_repeat_bytes / 2);
        }
    }

    #[inline]
    fn is_draining(&self) -> bool {
        self.has_queue() || self.delayed_sample_count >= STANDING_DELAY_SAMPLE_COUNT
    }

    /// Adds the credit for one datagram of new data.
    #[inline]
    pub fn add_allowance(&mut self) {
        let allowance_bytes = if self.is_draining() { MIN_ALLOWANCE_BYTES } else { self.allowance_bytes };
        self.credit_bytes = self.credit_bytes.min(MAX_SAVED_CREDIT_BYTES) + allowance_bytes;
    }

    /// Subtracts all bytes that are repeated with one datagram of new data.
    #[inline]
    pub fn charge_bytes(&mut self, repeat_bytes: usize) {
        let repeat_bytes = repeat_bytes.min(MAX_ALLOWANCE_BYTES as usize) as i32;
        self.credit_bytes = (self.credit_bytes - repeat_bytes).max(-MAX_ALLOWANCE_BYTES);
        if !self.is_draining() {
            self.mean_repeat_bytes += (repeat_bytes - self.mean_repeat_bytes) / 16;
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
    fn only_frequent_loss_with_little_slack_needs_duplicates() {
        for (interval, lost_count, expected) in [(20, 1, true), (400, 30, false)] {
            let mut estimator = LossRunEstimator::default();
            (0..=2000).for_each(|index| estimator.handle_arrival(if index % interval == 0 { lost_count } else { 0 }));
            assert_eq!([0, 7].map(|slack_tick_count| estimator.needs_duplicates(slack_tick_count)), [expected, false]);
        }
    }

    #[test]
    fn delay_without_repeats_leaves_the_allowance() {
        let mut credit = RepeatCredit::default();
        [50, 100, 100, 100, 50].into_iter().for_each(|round_trip_ms| credit.handle_round_trip(round_trip_ms * 1000));
        assert_eq!(credit.allowance_bytes, MAX_ALLOWANCE_BYTES);
    }

    #[test]
    fn only_a_standing_queue_reduces_repeats() {
        for (round_trips_ms, expected_count) in [([50, 400, 50, 400, 50], 10), ([50, 100, 100, 100, 50], 5)] {
            let count_repeats = |credit: &mut RepeatCredit| {
                let send_datagram = |_: &u32| {
                    let is_repeated = credit.is_available();
                    credit.charge_bytes(if is_repeated { 1000 } else { 0 });
                    credit.add_allowance();
                    is_repeated
                };
                (0..1000).filter(send_datagram).count()
            };
            let mut credit = RepeatCredit::default();
            assert_eq!(count_repeats(&mut credit), 1000);
            round_trips_ms.into_iter().for_each(|round_trip_ms| credit.handle_round_trip(round_trip_ms * 1000));
            assert_eq!((count_repeats(&mut credit) + 50) / 100, expected_count);
        }
    }
}
