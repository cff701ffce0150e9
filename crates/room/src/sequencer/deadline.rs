//! How long a due frame waits for late inputs. See `journal/longer-waits.md`.
//!
//! Waiting saves one player's input and deepens every roommate's rollback. A wait counts from the frame's due time, and
//! ends at the first of three limits: the room's `max_wait_ms`, the roommates' slack, and the late player's budget.

use framelog_protocol::{History, RoomSettings, SeatSet};

use super::inputs::Inputs;
use crate::Host;

/// The longest gap between two frames from a tick, a wait and a failover. Syncs and queues get the rest of 300 ms.
const MAX_GAP_US: u64 = 270_000;
/// The longest tick that counts toward the gap.
const MAX_COUNTED_TICK_US: u64 = 100_000;
/// How long after a takeover or a stall resends are awaited, whatever the slack and the budgets.
const TAKEOVER_GRACE_US: u64 = 200_000;
const STALL_GRACE_US: u64 = 75_000;

/// A player's budget grows by this much with each frame, so it bounds the mean delay that one player can cause.
const MEAN_WAIT_US: u64 = 12_000;
/// The time in which an empty budget fills.
const BUDGET_REFILL_US: u64 = 6_000_000;

/// Lateness beyond one lost datagram at 60 Hz is a spike or a disconnect.
const SPIKE_THRESHOLD_US: u64 = 18_000;
/// For this long after a player has recovered from a spike, its lateness is taken for another.
const SPIKE_MEMORY_US: u64 = 60_000_000;
/// The slack that roommates are assumed to have for such a player and for others. Otherwise one roommate on a slow link
/// would turn everyone's jitter into missed inputs.
const MIN_SPIKE_SLACK_US: u64 = 50_000;
const MIN_SLACK_US: u64 = 10_000;

/// The waits for the seats of one token.
#[derive(Clone, Copy, Debug, Default)]
struct PlayerWaits {
    seats: SeatSet,
    /// The value of [`get_accrued_budget_us`] at which the budget is full again.
    full_accrued_us: u64,
    /// The due time of the first frame that was awaited since the player's latest message.
    late_since_us: Option<u64>,
    expects_spikes_until_us: u64,
    /// Whether the node's budget allows a long wait for the current silence, once it has been asked.
    has_spike_grant: Option<bool>,
}

impl PlayerWaits {
    fn handle_message(&mut self, now_us: u64) {
        self.has_spike_grant = None;
        if self.late_since_us.take().is_some_and(|since_us| now_us > since_us + MIN_SLACK_US) {
            self.expects_spikes_until_us = now_us + SPIKE_MEMORY_US;
        }
    }

    fn get_budget_us(&self, tail: &History) -> u64 {
        let capacity_us = u64::from(tail.get_settings().count_frames(BUDGET_REFILL_US)) * MEAN_WAIT_US;
        capacity_us.saturating_sub(self.full_accrued_us.saturating_sub(get_accrued_budget_us(tail)))
    }

    /// A wait also delays the frames that fall due during it, so its cost grows with its square.
    fn get_affordable_wait_us(&self, tail: &History) -> u64 {
        let budget_us = self.get_budget_us(tail);
        budget_us.min((2 * tail.get_settings().get_frame_time_us(1) * budget_us).isqrt())
    }

    /// Returns how long the frame after `tail` may wait for this player, whose input was expected at `expected_us`.
    fn update_wait_us(
        &mut self,
        (now_us, expected_us): (u64, u64),
        tail: &History,
        inputs: &Inputs,
        host: &mut impl Host,
    ) -> u64 {
        let expects_spikes = now_us < self.expects_spikes_until_us;
        let min_slack_us = if expects_spikes { MIN_SPIKE_SLACK_US } else { MIN_SLACK_US };
        let slack_us = inputs.get_roommate_tolerance_us(now_us, self.seats).unwrap_or(u64::MAX).max(min_slack_us);
        let wait_us = get_max_wait_us(tail.get_settings(), host.estimate_failover_us())
            .min(slack_us)
            .min(self.get_affordable_wait_us(tail));
        // When many punctual players fall silent together, they have disconnected.
        let is_unexpected = !expects_spikes && wait_us > SPIKE_THRESHOLD_US;
        if is_unexpected && now_us >= expected_us + SPIKE_THRESHOLD_US {
            self.has_spike_grant.get_or_insert_with(|| host.take_spike_budget());
        }
        match self.has_spike_grant {
            Some(false) => 0,
            None if is_unexpected => SPIKE_THRESHOLD_US,
            _ => wait_us,
        }
    }

    fn charge_wait(&mut self, wait_us: u64, tail: &History) {
        self.full_accrued_us =
            self.full_accrued_us.max(get_accrued_budget_us(tail)) + wait_us.min(self.get_budget_us(tail));
    }
}

/// Returns the budget that the frames of `tail` have given each player.
fn get_accrued_budget_us(tail: &History) -> u64 {
    u64::from(tail.get_frame_count()) * MEAN_WAIT_US
}

/// Returns how long after its due time a frame must close, a failover included.
fn get_max_delay_us(settings: &RoomSettings) -> u64 {
    MAX_GAP_US - settings.get_frame_time_us(1).min(MAX_COUNTED_TICK_US)
}

/// Leaves `failover_us` for a crash at the end of the wait, unless that leaves too little for ordinary jitter.
fn get_max_wait_us(settings: &RoomSettings, failover_us: u64) -> u64 {
    let limit_us = get_max_delay_us(settings).saturating_sub(failover_us).max(MIN_SPIKE_SLACK_US);
    limit_us.min(u64::from(settings.max_wait_ms) * 1000)
}

#[derive(Debug)]
pub(super) struct DeadlinePolicy {
    /// The ends of the grace periods for resends. Waits within them are not charged.
    takeover_grace_end_us: u64,
    stall_grace_end_us: u64,
    /// The seats that were awaited last. They also pay for the frames that fell due during the wait.
    charged_seats: SeatSet,
    /// The seats that were awaited since their latest message. Only their messages read `players`.
    late_seats: SeatSet,
    /// One for each seat group.
    players: Box<[PlayerWaits]>,
}

impl DeadlinePolicy {
    /// Returns the policy of a leader that takes over `tail` at `now_us`.
    pub fn new(now_us: u64, tail: &History) -> Self {
        let groups = tail.get_creation().seat_groups.iter();
        Self {
            takeover_grace_end_us: now_us + TAKEOVER_GRACE_US,
            stall_grace_end_us: 0,
            charged_seats: SeatSet::EMPTY,
            late_seats: SeatSet::EMPTY,
            players: groups.map(|&seats| PlayerWaits { seats, ..PlayerWaits::default() }).collect(),
        }
    }

    /// Starts the grace period of a sequencer that resumes at `now_us`.
    pub fn resume(&mut self, now_us: u64) {
        (self.stall_grace_end_us, self.charged_seats) = (now_us + STALL_GRACE_US, SeatSet::EMPTY);
    }

    /// Gives the players the longest possible time from `end_us`, because they sample again only once they hear of it.
    pub fn handle_pause_end(&mut self, end_us: u64, settings: &RoomSettings) {
        (self.stall_grace_end_us, self.charged_seats) = (end_us + get_max_delay_us(settings), SeatSet::EMPTY);
    }

    /// Notes that the player of `seats` was heard.
    #[inline]
    pub fn handle_message(&mut self, now_us: u64, seats: SeatSet) {
        if seats.is_subset(self.late_seats) {
            self.late_seats.0 &= !seats.0;
            self.players
                .iter_mut()
                .filter(|player| player.seats == seats)
                .for_each(|player| player.handle_message(now_us));
        }
    }

    /// Returns the time until which the frame after `tail` waits for `awaited`, or `None` if it closes now. It charges
    /// the delay of a frame that closes.
    #[inline]
    pub fn update_deadline(
        &mut self,
        (now_us, due_us): (u64, u64),
        tail: &History,
        inputs: &Inputs,
        awaited: SeatSet,
        host: &mut impl Host,
    ) -> Option<u64> {
        if awaited.is_empty() && self.charged_seats.is_empty() {
            return None;
        }
        self.late_seats.0 |= awaited.0;
        let latest_us = due_us + get_max_delay_us(tail.get_settings());
        let grace_end_us = self.takeover_grace_end_us.min(latest_us).max(self.stall_grace_end_us);
        let mut deadline_us = None;
        for player in self.players.iter_mut().filter(|player| player.seats.is_subset(awaited)) {
            player.late_since_us.get_or_insert(due_us.max(grace_end_us));
            let wait_us = player.update_wait_us((now_us, due_us.max(grace_end_us)), tail, inputs, host);
            deadline_us = deadline_us.max(Some(grace_end_us.max(due_us + wait_us)));
        }
        let deadline_us = deadline_us.filter(|deadline_us| *deadline_us > now_us);

        if !awaited.is_empty() {
            self.charged_seats = awaited;
        }
        if deadline_us.is_none() {
            let delay_us = now_us.saturating_sub(due_us.max(grace_end_us));
            for player in self.players.iter_mut().filter(|player| player.seats.is_subset(self.charged_seats)) {
                player.charge_wait(delay_us, tail);
            }
            if delay_us <= tail.get_settings().get_frame_time_us(1) {
                self.charged_seats = SeatSet::EMPTY;
            }
        }
        deadline_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_leaves_time_for_a_tick_and_a_failover() {
        for (tick_hz, max_wait_ms, failover_ms, expected_ms) in
            [(60, 200, 53, 200), (60, 20, 500, 20), (60, 200, 153, 100), (10, 200, 33, 137), (1, 200, 500, 50)]
        {
            let settings = RoomSettings::new(2, tick_hz, 1).with_max_wait_ms(max_wait_ms);
            assert_eq!(get_max_wait_us(&settings, failover_ms * 1000) / 1000, expected_ms);
        }
    }
}
