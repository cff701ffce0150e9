//! What both directions measure to decide how often recent data is repeated: the link's loss, and its queue.

/// The longest run of lost datagrams that repetition covers. Longer ones are repaired when they are reported.
pub const MAX_LOSS_RUN_LENGTH: u8 = 7;
/// The estimate falls by one after this many datagrams without a run of its length.
const DECAY_DATAGRAM_COUNT: u16 = 512;
/// The loss frequency is an average over about this many datagrams.
const FREQUENCY_DATAGRAM_COUNT: u16 = 256;
/// A new link's average covers its datagrams so far, but at least this many.
const MIN_FREQUENCY_DATAGRAM_COUNT: u16 = 64;
/// Its peak decays over about this many.
const PEAK_DECAY_DATAGRAM_COUNT: u16 = 2048;
/// Only a loss after this many arrivals raises the peak. A burst says little about the loss that follows it.
const MIN_ISOLATED_LOSS_DISTANCE: u8 = 16;
/// Duplicates are needed above 1% loss without slack, and half a point more for each tick of slack below this count.
const MIN_SLACK_TICK_COUNT: u64 = 7;
/// Loss is rare up to 2%.
const MAX_RARE_LOSS_FREQUENCY: u64 = 4 * HALF_PERCENT_FREQUENCY;
const HALF_PERCENT_FREQUENCY: u64 = u16::MAX as u64 / 200;

/// A round trip this far above the shortest one shows a queue.
const QUEUE_DELAY_THRESHOLD_US: u32 = 100_000;
/// A smaller excess shows a queue if it lasts for several round trips, which jitter does not.
const STANDING_DELAY_THRESHOLD_US: u32 = 40_000;
const STANDING_DELAY_SAMPLE_COUNT: u8 = 3;
/// Above this excess a queue may have begun, so the allowance does not grow.
const GROWTH_DELAY_THRESHOLD_US: u32 = 10_000;
/// A delay that outlasts this many round trips at a reduced rate may be that of a longer route.
const SUSPECT_MINIMUM_SAMPLE_COUNT: u8 = 8;
/// A live stream cannot pause for that measurement, and takes a delay of this many round trips for a longer route.
const EXPIRED_MINIMUM_SAMPLE_COUNT: u8 = 32;
const MIN_BUDGET_BYTES: i32 = 32;
/// Covers all repeats and copies of a room with small inputs.
const INITIAL_BUDGET_BYTES: i32 = 192;
/// Four full datagrams of repeats for each datagram of new data.
const MAX_BUDGET_BYTES: i32 = 4_400;
/// A delay at fewer repeated bytes per round is more often a radio's than this stream's, and leaves the allowance.
const MIN_REDUCED_REPEAT_BYTES: i32 = 128;
/// The share of a link's measured capacity that the stream and its repeats may take.
const UTILIZATION_PERCENT: i64 = 90;
/// Each round trip without a queue raises the permitted rate by this fraction, up to twice the rate in use.
const RATE_GROWTH_DIVISOR: i64 = 2;
/// After a reduction, growth returns to that pace over this many round trips, with the fourth power of their count. So
/// the rate stays below the measured capacity for most of that time.
const RECOVERY_SAMPLE_COUNT: u8 = u8::MAX;
/// Unused credit is kept up to the larger of these, for the long repeat that follows a burst of loss.
const MAX_SAVED_CREDIT_BYTES: i32 = 1_024;
const MAX_SAVED_ROUND_COUNT: i32 = 8;
/// The credit for this many rounds is kept for first repeats and repairs.
const RESERVED_ROUND_COUNT: i32 = 4;

/// Estimates how often a link has lost datagrams recently, and the longest run of consecutive ones.
#[derive(Clone, Copy, Debug, Default)]
pub struct LossRunEstimator {
    run_length: u8,
    datagram_count: u16,
    /// The share of arrivals that follow a loss, where `u16::MAX` is all.
    frequency: u16,
    /// The number of arrivals that `frequency` covers.
    averaged_count: u16,
    /// A slowly decaying maximum of `frequency`, whose noise would otherwise turn the duplicates on and off.
    peak_frequency: u16,
    /// The number of arrivals since the latest loss.
    lossless_count: u8,
}

impl LossRunEstimator {
    #[inline]
    pub fn get_run_length(self) -> u8 {
        self.run_length
    }

    /// Returns whether loss is so rare that a repair for each costs a player with `slack_tick_count` ticks of slack less
    /// than constant repeats. With little slack, or after a burst, any loss may freeze the player.
    #[inline]
    pub fn is_loss_rare(self, slack_tick_count: u64) -> bool {
        slack_tick_count >= MIN_SLACK_TICK_COUNT
            && self.run_length <= 1
            && self.get_recent_frequency() <= MAX_RARE_LOSS_FREQUENCY
    }

    /// Returns whether each datagram must be sent twice, because loss is too frequent for a player who can wait only
    /// `slack_tick_count` ticks for a repeat.
    #[inline]
    pub fn needs_duplicates(self, slack_tick_count: u64) -> bool {
        slack_tick_count < MIN_SLACK_TICK_COUNT
            && self.get_recent_frequency() > (2 + slack_tick_count) * HALF_PERCENT_FREQUENCY
    }

    #[inline]
    fn get_recent_frequency(self) -> u64 {
        self.frequency.max(self.peak_frequency).into()
    }

    /// Counts a datagram that arrived directly after `lost_count` lost ones.
    #[inline]
    pub fn handle_arrival(&mut self, lost_count: u32) {
        self.averaged_count = (self.averaged_count + 1).min(FREQUENCY_DATAGRAM_COUNT);
        let averaged_count = self.averaged_count.max(MIN_FREQUENCY_DATAGRAM_COUNT);
        self.frequency -= self.frequency.div_ceil(averaged_count);
        self.frequency += if lost_count > 0 { u16::MAX / averaged_count } else { 0 };
        self.peak_frequency -= self.peak_frequency.div_ceil(PEAK_DECAY_DATAGRAM_COUNT);
        if lost_count > 0 && self.lossless_count >= MIN_ISOLATED_LOSS_DISTANCE {
            self.peak_frequency = self.peak_frequency.max(self.frequency);
        }
        self.lossless_count = if lost_count > 0 { 0 } else { self.lossless_count.saturating_add(1) };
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
///
/// A *round* is one datagram of new data, with all that is sent until the next one.
#[derive(Clone, Copy, Debug)]
pub struct RepeatCredit {
    /// It may be negative: one repeat of any size is allowed while it is positive.
    credit_bytes: i32,
    /// The credit that each datagram of new data earns.
    extra_budget_bytes: i32,
    /// A decaying sum of the new bytes of about 16 rounds.
    recent_new_bytes: i32,
    /// All bytes, and the rounds, since the latest sample.
    sent_bytes: i32,
    round_count: u16,
    /// The bytes per round between the latest two samples.
    rate_bytes: u16,
    /// The number of round trips without a queue since the allowance was reduced.
    clean_sample_count: u8,
    min_round_trip_us: u32,
    round_trip_us: u32,
    /// The number of consecutive round trips above `STANDING_DELAY_THRESHOLD_US`.
    delayed_sample_count: u8,
    /// Whether one of those followed `MIN_REDUCED_REPEAT_BYTES` of repeats per round.
    is_delayed_by_repeats: bool,
}

impl Default for RepeatCredit {
    fn default() -> Self {
        Self {
            credit_bytes: MAX_SAVED_CREDIT_BYTES,
            extra_budget_bytes: INITIAL_BUDGET_BYTES,
            recent_new_bytes: 0,
            sent_bytes: 0,
            round_count: 0,
            rate_bytes: 0,
            clean_sample_count: RECOVERY_SAMPLE_COUNT,
            min_round_trip_us: u32::MAX,
            round_trip_us: 0,
            delayed_sample_count: 0,
            is_delayed_by_repeats: false,
        }
    }
}

impl RepeatCredit {
    /// What a repeat in a datagram of its own costs beside its content, with IP and UDP headers.
    pub const DATAGRAM_OVERHEAD_BYTES: usize = 64;

    /// Returns whether first repeats and repairs may be sent. They need credit only if the link has shown a queue.
    #[inline]
    pub fn is_available(&self) -> bool {
        self.credit_bytes > 0 || !self.is_limited()
    }

    /// Returns whether the latest round trip was delayed, or the allowance was reduced recently.
    #[inline]
    pub fn is_limited(&self) -> bool {
        self.delayed_sample_count > 0 || self.is_link_narrow()
    }

    /// Returns whether the allowance was reduced recently.
    #[inline]
    pub fn is_link_narrow(&self) -> bool {
        self.clean_sample_count < RECOVERY_SAMPLE_COUNT
    }

    /// Returns whether the latest round trip was delayed, probably by large repeats.
    #[inline]
    pub fn is_delayed_by_repeats(&self) -> bool {
        self.delayed_sample_count > 0 && self.is_delayed_by_repeats
    }

    /// Returns whether the latest round trip showed a queue.
    #[inline]
    pub fn has_queue(&self) -> bool {
        self.get_queue_delay_us() > QUEUE_DELAY_THRESHOLD_US
    }

    /// Returns whether the latest round trips showed a queue, beyond an acknowledgement's delay of `hold_us`.
    pub fn has_standing_queue(&self, hold_us: u64) -> bool {
        self.delayed_sample_count >= 2
            && u64::from(self.get_queue_delay_us()) > u64::from(QUEUE_DELAY_THRESHOLD_US) + hold_us
    }

    /// Returns the shortest recent round trip, or over an hour before the first one.
    #[inline]
    pub fn get_min_round_trip_us(&self) -> u64 {
        self.min_round_trip_us.into()
    }

    /// Returns the latest sample, or 0 before the first.
    pub fn get_round_trip_us(&self) -> u64 {
        self.round_trip_us.into()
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

    /// Takes in one sample per round trip, of the first datagram after the previous sample. A single long one may be a
    /// delay spike, and does not reduce the allowance.
    pub fn handle_round_trip(&mut self, round_trip_us: u64) {
        let round_trip_us = u32::try_from(round_trip_us).unwrap_or(u32::MAX).max(1);
        let previous_us = std::mem::replace(&mut self.round_trip_us, round_trip_us);
        let rate_bytes = std::mem::take(&mut self.sent_bytes) / i32::from(std::mem::take(&mut self.round_count).max(1));
        let previous_rate_bytes = i32::from(self.rate_bytes);
        self.rate_bytes = u16::try_from(rate_bytes).unwrap_or(u16::MAX);
        if self.delayed_sample_count >= EXPIRED_MINIMUM_SAMPLE_COUNT {
            self.reset_minimum();
        }
        // The minimum rises slowly, so that it follows a longer route.
        self.min_round_trip_us = self.min_round_trip_us.saturating_add(self.min_round_trip_us / 256).min(round_trip_us);
        if self.get_queue_delay_us() <= STANDING_DELAY_THRESHOLD_US {
            self.delayed_sample_count = 0;
            if self.get_queue_delay_us() <= GROWTH_DELAY_THRESHOLD_US {
                self.raise_budget();
            }
            return;
        }
        self.delayed_sample_count += 1;
        let follows_repeats = previous_rate_bytes - self.get_base_bytes() >= MIN_REDUCED_REPEAT_BYTES;
        self.is_delayed_by_repeats = follows_repeats || (self.is_delayed_by_repeats && self.delayed_sample_count > 1);
        // A full queue drops bytes, which then count as carried. A draining one shows the true capacity.
        let is_draining = self.has_queue() && previous_us.saturating_sub(round_trip_us) > STANDING_DELAY_THRESHOLD_US;
        // Large repeats pause at the first delayed sample, so their queue may not last for a third.
        let is_standing = (self.delayed_sample_count == STANDING_DELAY_SAMPLE_COUNT - 1 && follows_repeats)
            || self.delayed_sample_count == STANDING_DELAY_SAMPLE_COUNT
            || (self.delayed_sample_count > STANDING_DELAY_SAMPLE_COUNT && is_draining);
        if is_standing && self.is_delayed_by_repeats {
            // A busy link took `round_trip_us` to deliver what was sent in `previous_us`.
            self.reduce_budget(i64::from(previous_rate_bytes) * i64::from(previous_us) / i64::from(round_trip_us));
        }
    }

    fn raise_budget(&mut self) {
        self.clean_sample_count = self.clean_sample_count.saturating_add(1);
        let full_growth_bytes = i64::from(self.get_base_bytes() + self.extra_budget_bytes) / RATE_GROWTH_DIVISOR;
        let growth_bytes =
            full_growth_bytes * i64::from(self.clean_sample_count).pow(4) / i64::from(RECOVERY_SAMPLE_COUNT).pow(4);
        let limit_bytes = (2 * i32::from(self.rate_bytes) - self.get_base_bytes()).min(MAX_BUDGET_BYTES);
        self.extra_budget_bytes =
            (self.extra_budget_bytes + growth_bytes as i32).min(limit_bytes).max(self.extra_budget_bytes);
    }

    /// Fits the allowance to a link that carries `capacity_bytes` per round.
    fn reduce_budget(&mut self, capacity_bytes: i64) {
        let spare_bytes =
            capacity_bytes.min(i32::MAX.into()) * UTILIZATION_PERCENT / 100 - i64::from(self.get_base_bytes());
        if spare_bytes < self.extra_budget_bytes.into() {
            (self.extra_budget_bytes, self.clean_sample_count) = ((spare_bytes as i32).max(MIN_BUDGET_BYTES), 0);
        }
    }

    #[inline]
    fn get_queue_delay_us(&self) -> u32 {
        self.round_trip_us.saturating_sub(self.min_round_trip_us)
    }

    /// Returns the mean size of a round without repeats.
    #[inline]
    fn get_base_bytes(&self) -> i32 {
        Self::DATAGRAM_OVERHEAD_BYTES as i32 + self.recent_new_bytes / 16
    }

    /// Returns whether the credit covers `datagram_count` more datagrams and repeats of `round_count` rounds, beyond a
    /// reserve for first repeats.
    #[inline]
    pub fn can_afford(&self, datagram_count: u32, round_count: u32) -> bool {
        let cost_bytes = i64::from(datagram_count) * Self::DATAGRAM_OVERHEAD_BYTES as i64
            + i64::from(round_count) * i64::from(self.recent_new_bytes) / 16;
        cost_bytes <= (self.credit_bytes - RESERVED_ROUND_COUNT * self.get_base_bytes()).into()
    }

    /// Returns how many of the latest `round_count` rounds may be repeated. The first repeat saves the most frames.
    #[inline]
    pub fn limit_repeat_count(&self, round_count: usize) -> usize {
        let affordable_count = (2..=round_count).rev().find(|&count| self.can_afford(0, count as u32));
        affordable_count.unwrap_or(round_count.min(self.is_available().into()))
    }

    /// Adds the credit for one round with `new_bytes` of new data.
    #[inline]
    pub fn add_budget(&mut self, new_bytes: usize) {
        let new_bytes = new_bytes.min(MAX_BUDGET_BYTES as usize) as i32;
        self.recent_new_bytes += new_bytes - self.recent_new_bytes / 16;
        self.sent_bytes = self.sent_bytes.saturating_add(Self::DATAGRAM_OVERHEAD_BYTES as i32 + new_bytes);
        self.round_count = self.round_count.saturating_add(1);
        // The sample that confirms a standing queue is sent first, so the queue can already drain behind it.
        let has_repeats = i32::from(self.rate_bytes) - self.get_base_bytes() >= MIN_REDUCED_REPEAT_BYTES;
        let is_draining = self.has_queue()
            || self.delayed_sample_count + 1 >= STANDING_DELAY_SAMPLE_COUNT
            || (self.delayed_sample_count > 0 && has_repeats);
        if is_draining && self.is_delayed_by_repeats {
            self.credit_bytes = self.credit_bytes.min(1);
        }
        let extra_budget_bytes = if is_draining { MIN_BUDGET_BYTES } else { self.extra_budget_bytes };
        let max_saved_bytes = MAX_SAVED_CREDIT_BYTES.max(MAX_SAVED_ROUND_COUNT * self.get_base_bytes());
        self.credit_bytes = self.credit_bytes.min(max_saved_bytes) + extra_budget_bytes;
    }

    /// Counts bytes that load the link and are sent whatever the credit, so that charging them could starve repairs.
    #[inline]
    pub fn count_uncharged_bytes(&mut self, byte_count: usize) {
        self.sent_bytes = self.sent_bytes.saturating_add(byte_count.min(MAX_BUDGET_BYTES as usize) as i32);
    }

    /// Subtracts bytes that are not new data: repeats, repairs and copies, with the overhead of their own datagrams.
    #[inline]
    pub fn charge_bytes(&mut self, repeat_bytes: usize) {
        self.count_uncharged_bytes(repeat_bytes);
        let repeat_bytes = repeat_bytes.min(MAX_BUDGET_BYTES as usize) as i32;
        self.credit_bytes = (self.credit_bytes - repeat_bytes).max(-MAX_SAVED_CREDIT_BYTES);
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
    fn duplicates_continue_between_random_losses_but_not_after_a_burst() {
        for (loss_interval, loss_count, expected) in [(50, 20, true), (2, 6, false)] {
            let mut estimator = LossRunEstimator::default();
            (0..loss_count * loss_interval)
                .for_each(|index| estimator.handle_arrival((index % loss_interval == 0).into()));
            (0..200).for_each(|_| estimator.handle_arrival(0));
            assert_eq!(estimator.needs_duplicates(1), expected, "a loss every {loss_interval} datagrams");
        }
    }

    /// Runs `round_count` rounds of 200 bytes, each with a repeat of 136 bytes times `depth` if the credit allows it.
    /// Returns all bytes sent.
    fn send_rounds(credit: &mut RepeatCredit, round_count: u64, depth: usize) -> u64 {
        let send_round = |_| {
            let repeat_bytes = 136 * credit.limit_repeat_count(depth);
            credit.charge_bytes(repeat_bytes);
            credit.add_budget(136);
            200 + repeat_bytes as u64
        };
        (0..round_count).map(send_round).sum()
    }

    #[test]
    fn delay_without_traffic_leaves_the_budget() {
        let mut credit = RepeatCredit::default();
        [50, 100, 100, 100, 50].into_iter().for_each(|round_trip_ms| credit.handle_round_trip(round_trip_ms * 1000));
        assert_eq!(credit.extra_budget_bytes, INITIAL_BUDGET_BYTES);
    }

    #[test]
    fn spikes_and_a_longer_route_do_not_reduce_repeats_for_good() {
        for round_trips_ms in [[50, 400, 50], [250; 3]] {
            let mut credit = RepeatCredit::default();
            for round_trip_ms in [50; 20].into_iter().chain(round_trips_ms.repeat(80)) {
                send_rounds(&mut credit, round_trip_ms / 10, 4);
                credit.handle_round_trip(round_trip_ms * 1000);
            }
            send_rounds(&mut credit, 5, 4);
            assert_eq!(send_rounds(&mut credit, 100, 4), 100 * (200 + 4 * 136), "{round_trips_ms:?}");
        }
    }

    #[test]
    fn a_queue_that_overflowed_gives_the_capacity_as_it_drains() {
        const CAPACITY_BYTES: u64 = 300;
        let mut credit = RepeatCredit { extra_budget_bytes: 1000, ..RepeatCredit::default() };
        let (mut queued_bytes, mut overflow_indices) = (0, Vec::new());
        for index in 0..100 {
            let round_count = 6 + queued_bytes / CAPACITY_BYTES;
            queued_bytes += send_rounds(&mut credit, round_count, 7);
            credit.handle_round_trip(round_count * 10_000);
            queued_bytes = queued_bytes.saturating_sub(round_count * CAPACITY_BYTES);
            if queued_bytes > 30 * CAPACITY_BYTES {
                queued_bytes = 30 * CAPACITY_BYTES;
                overflow_indices.push(index);
            }
        }
        assert!(
            overflow_indices.last().is_some_and(|index| *index < 5),
            "overflows in round trips {overflow_indices:?}"
        );
    }

    #[test]
    fn repeats_fill_a_narrow_link_and_rarely_queue() {
        for capacity_bytes in [300, 450, 600] {
            let (mut credit, mut queued_bytes) = (RepeatCredit::default(), 0);
            let (mut total_round_count, mut total_bytes, mut delayed_count) = (0, 0, 0);
            for _ in 0..1000 {
                // A round takes 10 ms, and the empty link's round trip six of them.
                let round_count = 6 + queued_bytes / capacity_bytes;
                let sent_bytes = send_rounds(&mut credit, round_count, 7);
                credit.handle_round_trip(round_count * 10_000);
                queued_bytes = (queued_bytes + sent_bytes).saturating_sub(round_count * capacity_bytes);
                (total_round_count, total_bytes) = (total_round_count + round_count, total_bytes + sent_bytes);
                delayed_count += u32::from(round_count > 10);
            }
            let percent = 100 * total_bytes / total_round_count / capacity_bytes;
            assert!(percent >= 85 && delayed_count < 50, "{capacity_bytes}: {percent}%, {delayed_count} delayed");
        }
    }
}
