//! Which unconfirmed inputs a round repeats.
//!
//! A repair takes a round trip, by when the frame has usually closed. So small inputs are all repeated in every round.
//! Larger ones are repeated for as many rounds as the uplink has recently lost in a row and two more, and all of them
//! only when the leader may lack one. See `journal/netcode/loss-recovery.md`.

use framelog_protocol::{LossRunEstimator, MAX_LOSS_RUN_LENGTH, RepeatCredit};

use crate::input_losses::InputLosses;

/// Unconfirmed inputs that take at most this many bytes are all repeated.
pub(crate) const MAX_FULL_REPEAT_BYTES: usize = 64;
const EXTRA_REPEAT_COUNT: usize = 2;
const ROUND_CAPACITY: usize = MAX_LOSS_RUN_LENGTH as usize + EXTRA_REPEAT_COUNT + 1;
/// A replica buffers a limited number of frames, so of a longer queue it may discard inputs that arrived.
const MAX_BUFFERED_FRAME_COUNT: u32 = 32;
/// A narrow uplink repairs reported losses, and repeats all inputs only for a frame that is overdue by this much.
const NARROW_FULL_REPEAT_DELAY_US: u64 = 200_000;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RoundSize {
    /// The inputs that were sent for the first time.
    pub new_bytes: usize,
    /// The inputs and the overhead of the messages to the primary, and of the copy to the successor.
    pub message_bytes: usize,
    /// All datagrams, with hedges, checksums and padding.
    pub wire_bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct InputRepeats {
    /// The frame after the newest input of each recent round, the newest round first.
    round_end_frames: [u32; ROUND_CAPACITY],
    /// The leader may lack any input below this frame, so all are repeated until it is confirmed.
    repair_end_frame: u32,
    /// The room may be waiting for an input if no frame has arrived by this time.
    progress_deadline_us: u64,
    /// The next round-trip sample is of a datagram that was sent from this time on.
    next_sample_us: u64,
    loss: LossRunEstimator,
    credit: RepeatCredit,
    /// It is kept only while the uplink is narrow.
    pub losses: InputLosses,
}

impl InputRepeats {
    fn get_repeat_count(&self) -> usize {
        usize::from(self.loss.get_run_length()) + EXTRA_REPEAT_COUNT
    }

    /// Returns whether the uplink loses datagrams often, and has the bandwidth for a second copy of each.
    pub fn can_use_duplicates(&self, slack_tick_count: u64) -> bool {
        self.loss.needs_duplicates(slack_tick_count) && self.can_afford_copy()
    }

    /// Returns whether the uplink has the bandwidth for a round with all its repeats, and for a copy of it.
    pub fn can_afford_copy(&self) -> bool {
        !self.is_uplink_narrow() && self.credit.can_afford(1, 2 * self.get_repeat_count() as u32 + 1)
    }

    pub fn is_uplink_narrow(&self) -> bool {
        self.credit.is_link_narrow() || self.credit.is_delayed_by_repeats()
    }

    /// Notes that new entries have arrived, in a room with the frame period `tick_us`.
    pub fn handle_progress(&mut self, now_us: u64, tick_us: u64) {
        self.progress_deadline_us = now_us + tick_us * 5 / 4;
    }

    /// Repeats all inputs sent so far until they are confirmed.
    pub fn start_repair(&mut self) {
        (self.repair_end_frame, self.losses) = (self.round_end_frames[0], InputLosses::default());
    }

    /// Takes in the primary's report on the datagram sent at `sent_us`, with its `Downstream::upstream_loss_mask`.
    /// The report waited in the downlink's queue for `downlink_delay_us`.
    pub fn handle_report(&mut self, now_us: u64, sent_us: u64, downlink_delay_us: u64, loss_mask: u16) {
        let masks = std::iter::successors(Some(loss_mask), |mask| Some(mask & mask << 1));
        let run_length = masks.take_while(|mask| *mask != 0).count();
        if run_length > self.get_repeat_count() && !self.is_uplink_narrow() {
            self.start_repair();
        }
        // Several reports show the same loss, so only the newest datagram of each is a sample of its frequency.
        self.loss.handle_arrival((loss_mask & 1).into());
        self.loss.handle_run(run_length as u32);
        if sent_us >= self.next_sample_us {
            self.next_sample_us = now_us;
            let round_trip_us = now_us - sent_us;
            let queue_delay_us = round_trip_us.saturating_sub(self.credit.get_min_round_trip_us());
            self.credit.handle_round_trip(round_trip_us - downlink_delay_us.min(queue_delay_us));
        }
    }

    /// Returns the first frame that was never sent.
    pub fn get_unsent_frame(&self) -> u32 {
        self.round_end_frames[0]
    }

    /// Returns the first of the recent frames, which this round sends in any case.
    pub fn get_recent_frame(&self) -> u32 {
        self.round_end_frames[self.credit.limit_repeat_count(self.get_repeat_count())]
    }

    /// Returns whether this round also repeats the older frames from `oldest_frame` on. `is_small` returns whether they
    /// all fit `MAX_FULL_REPEAT_BYTES`.
    pub fn is_full_repeat_due(&self, now_us: u64, oldest_frame: u32, is_small: impl FnOnce() -> bool) -> bool {
        let delay_us = if self.is_uplink_narrow() { NARROW_FULL_REPEAT_DELAY_US } else { 0 };
        let is_overdue_and_affordable = now_us >= self.progress_deadline_us + delay_us
            && (!self.credit.is_limited()
                || self.credit.can_afford(0, self.get_unsent_frame().saturating_sub(oldest_frame)));
        self.credit.is_available() && (oldest_frame < self.repair_end_frame || is_overdue_and_affordable || is_small())
    }

    /// Notes a round with the unconfirmed frames `oldest_frame..end_frame`.
    pub fn handle_round(&mut self, oldest_frame: u32, end_frame: u32, size: RoundSize) {
        self.round_end_frames.rotate_right(1);
        self.round_end_frames[0] = end_frame;
        if end_frame.saturating_sub(oldest_frame) > MAX_BUFFERED_FRAME_COUNT {
            self.start_repair();
        }
        let RoundSize { new_bytes, message_bytes, wire_bytes } = size;
        self.credit.charge_bytes(message_bytes.saturating_sub(RepeatCredit::DATAGRAM_OVERHEAD_BYTES + new_bytes));
        self.credit.count_uncharged_bytes(wire_bytes.saturating_sub(message_bytes));
        self.credit.add_budget(new_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_follow_the_reported_loss_and_a_longer_run_is_repaired() {
        for (loss_mask, expected) in [(0, (18, false)), (0b1_0110, (16, false)), (0b1110, (15, true))] {
            let mut repeats = InputRepeats::default();
            (11..=20).for_each(|end_frame| repeats.handle_round(10, end_frame, RoundSize::default()));
            repeats.handle_progress(0, 16_000);
            repeats.handle_report(0, 0, 0, loss_mask);
            assert_eq!((repeats.get_recent_frame(), repeats.is_full_repeat_due(0, 10, || false)), expected);
            assert!(!repeats.is_full_repeat_due(0, 20, || false));
            assert!(repeats.is_full_repeat_due(20_000, 20, || false));
        }
    }
}
