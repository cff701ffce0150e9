//! When a client also sends to replicas other than its primary. See `journal/failover/failover-levers.md`.

use framelog_protocol::{RoomSettings, Upstream};

use super::Round;

/// The primary counts as silent this long after its longest recent silence.
const SILENCE_MARGIN_US: u64 = 4000;
/// The time constant with which that silence is forgotten.
const SILENCE_DECAY_US: u64 = 16_000_000;
/// The part of the slack that is kept for a failover and for jitter.
const FAILOVER_RESERVE_US: u64 = 100_000;
/// With any slack, the successor has an input before the longest wait for its frame ends. That wait is
/// shorter at slow ticks, so three ticks are subtracted from this.
const MAX_COPY_DELAY_US: u64 = 220_000;
/// Every third input at 60 Hz: the successor needs the next one no sooner than it has taken over.
const MIN_COPY_DELAY_US: u64 = 34_000;
/// With less slack than those three ticks, every second input is copied.
const MIN_DELAYED_COPY_SLACK_US: u64 = 50_000;
/// A spectator's next frame is overdue this long after a tick, which exceeds the server's batch interval.
const FRAME_MARGIN_US: u64 = 60_000;
/// A stream that repairs no gap for this long is stalled. It covers several retransmissions on a slow link.
const STREAM_TIMEOUT_US: u64 = 1_500_000;
/// A client that has left a stalled stream does not return to a leader for this long only because that one answers.
const MIN_BYPASS_DURATION_US: u64 = 30_000_000;
/// The hedging budget refills by one message per this interval, up to `MAX_HEDGE_BURST_COUNT`.
const HEDGE_REFILL_US: u64 = 100_000;
const MAX_HEDGE_BURST_COUNT: u64 = 20;

/// Limits the messages that a silence of the primary causes to other replicas.
#[derive(Debug, Default)]
pub(super) struct HedgeBudget {
    /// When the budget is full again.
    full_us: u64,
}

impl HedgeBudget {
    /// Returns whether one more message may be sent, and counts it if so.
    pub fn take_message(&mut self, now_us: u64) -> bool {
        let is_available = self.full_us < now_us + MAX_HEDGE_BURST_COUNT * HEDGE_REFILL_US;
        if is_available {
            self.full_us = self.full_us.max(now_us) + HEDGE_REFILL_US;
        }
        is_available
    }

    /// Like [`Self::take_message`] for a standby copy. It counts twice, because a hedge may still have to follow it.
    pub fn take_copy(&mut self, now_us: u64) -> bool {
        let is_available = self.take_message(now_us);
        self.full_us += if is_available { HEDGE_REFILL_US } else { 0 };
        is_available
    }
}

/// Detects that the primary answers but the missing entries do not arrive, as on a path that drops large datagrams.
#[derive(Debug, Default)]
pub(super) struct StreamMonitor {
    length: u32,
    deadline_us: Option<u64>,
    bypass_end_us: u64,
    /// Entries arrive, but too few. That counts as a stall until the primary has changed or the log is complete.
    is_falling_behind: bool,
}

impl StreamMonitor {
    /// Records the log's `length` at the start of a round, and whether the primary owes entries.
    pub fn handle_round(&mut self, now_us: u64, length: u32, lacks_entries: bool) {
        let has_grown = std::mem::replace(&mut self.length, length) != length;
        self.is_falling_behind &= lacks_entries;
        self.deadline_us =
            (lacks_entries && !has_grown).then(|| self.deadline_us.unwrap_or(now_us + STREAM_TIMEOUT_US));
    }

    /// Takes in that the primary holds entries back on purpose.
    pub fn handle_throttling(&mut self) {
        (self.deadline_us, self.is_falling_behind) = (None, false);
    }

    pub fn handle_growing_backlog(&mut self) {
        self.is_falling_behind = true;
    }

    pub fn is_stalled(&self, now_us: u64) -> bool {
        self.is_falling_behind || self.deadline_us.is_some_and(|deadline_us| now_us >= deadline_us)
    }

    /// Takes in that another replica replaces the stalled primary.
    pub fn start_bypass(&mut self, now_us: u64) {
        (self.deadline_us, self.bypass_end_us) = (None, now_us + MIN_BYPASS_DURATION_US);
        self.is_falling_behind = false;
    }

    pub fn is_bypassing(&self, now_us: u64) -> bool {
        now_us < self.bypass_end_us
    }
}

/// Detects that a spectator's follower answers but has no new frames, for example because its disk hangs.
#[derive(Debug, Default)]
pub(super) struct FrameMonitor {
    frame_count: u32,
    deadline_us: u64,
    is_overdue: bool,
    /// Frames from another replica do not count, because its unsolicited stream will end.
    has_primary_entries: bool,
}

impl FrameMonitor {
    pub fn handle_primary_entries(&mut self) {
        self.has_primary_entries = true;
    }

    /// Records the `frame_count` at the start of a round.
    pub fn handle_round(&mut self, now_us: u64, frame_count: u32, tick_us: u64) {
        if self.has_primary_entries && self.frame_count != frame_count {
            (self.frame_count, self.has_primary_entries) = (frame_count, false);
            self.deadline_us = now_us + tick_us + FRAME_MARGIN_US;
        }
        self.is_overdue = frame_count > 0 && now_us >= self.deadline_us;
    }

    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }
}

/// The silences of the primary, as seen at the start of each round.
#[derive(Debug, Default)]
pub(super) struct SilenceDetector {
    /// The silence timeout of the rounds since `measured_from_us`. Silences under another say nothing about it.
    expected_us: u64,
    measured_from_us: u64,
    peak_us: u64,
    updated_us: u64,
    /// The timeout for the silence that began at this time.
    contact_time_us: u64,
    timeout_us: u64,
}

impl SilenceDetector {
    /// Records the silence since `contact_time_us`, and returns its timeouts for standby copies and for hedges. They exceed
    /// `expected_us` only after longer silences: the first by at most `round.deferral_us`, and the second by
    /// `round.grace_us` more.
    pub fn update_timeouts_us(&mut self, round: &Round, contact_time_us: u64, expected_us: u64) -> (u64, u64) {
        let (now_us, max_timeout_us) = (round.now_us, expected_us + round.deferral_us + round.grace_us);
        let elapsed_us = now_us.saturating_sub(std::mem::replace(&mut self.updated_us, now_us));
        self.peak_us -= self.peak_us * elapsed_us.min(SILENCE_DECAY_US) / SILENCE_DECAY_US;
        if self.expected_us != expected_us {
            self.expected_us = expected_us;
            (self.peak_us, self.timeout_us) = (self.expected_us - SILENCE_MARGIN_US, self.expected_us);
            self.measured_from_us = now_us;
        }
        if std::mem::replace(&mut self.contact_time_us, contact_time_us) != contact_time_us {
            self.timeout_us = self.peak_us + SILENCE_MARGIN_US;
        }
        self.peak_us =
            self.peak_us.max(now_us.saturating_sub(contact_time_us.max(self.measured_from_us))).min(max_timeout_us);
        (self.timeout_us.min(expected_us + round.deferral_us), self.timeout_us.min(max_timeout_us))
    }
}

/// Copies of a player's inputs for the successor, sent while the leader is alive. A hedge arrives a round trip after a
/// crash, which is too late for a player with little slack, or for a frame that was already waiting.
#[derive(Debug, Default)]
pub(super) struct StandbyCopies {
    /// The first frame whose input has not been copied.
    next_frame: u32,
}

impl StandbyCopies {
    /// Returns the first frame whose input is neither confirmed nor copied, if it is older than the slack allows.
    pub fn find_due_frame(&self, round: &Round, message: &Upstream<'_>, settings: &RoomSettings) -> Option<u32> {
        let first_frame = self.next_frame.max(round.frame_count);
        let slack_us = u64::from(message.wait_tolerance_2ms) * 2000;
        let min_delay_us = if slack_us >= MIN_DELAYED_COPY_SLACK_US { MIN_COPY_DELAY_US } else { 0 };
        let max_delay_us = MAX_COPY_DELAY_US.saturating_sub(settings.get_frame_time_us(3));
        let delay_us = slack_us.saturating_sub(FAILOVER_RESERVE_US).min(max_delay_us).max(min_delay_us);
        (round.can_afford_copy
            && round.next_input_frame.saturating_sub(first_frame) > settings.count_frames(delay_us).max(1))
        .then_some(first_frame)
    }

    /// Returns whether `message` is to be copied, because a frame is due or else `take_extra_copy` returns true. It then
    /// counts all inputs as copied.
    pub fn take_due_copy(
        &mut self,
        round: &Round,
        message: &Upstream<'_>,
        settings: &RoomSettings,
        take_extra_copy: impl FnOnce() -> bool,
    ) -> bool {
        let is_due =
            message.inputs.is_some() && (self.find_due_frame(round, message, settings).is_some() || take_extra_copy());
        if is_due {
            self.next_frame = round.next_input_frame;
        }
        is_due
    }
}
