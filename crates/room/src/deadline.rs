//! How long a due frame waits for late inputs.
//!
//! Waiting saves one player's input and deepens every roommate's rollback. So a frame waits only while no roommate
//! would freeze, and each player's lateness draws on a budget that refills slowly.

use framelog_protocol::SeatSet;

use crate::seats::Player;

/// The longest wait after a frame is due. With one tick it keeps the gap between frames under 100 ms.
const WAIT_LIMIT_US: u64 = 75_000;
/// The wait that a roommate must accept even if its own link leaves it no tolerance.
const MIN_WAIT_US: u64 = 10_000;
const BUDGET_CAPACITY_US: u64 = 300_000;
/// The budget refills by one microsecond in this many.
const BUDGET_REFILL_DIVISOR: u64 = 8;

/// How much longer the room may be kept waiting for one player.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LatenessBudget {
    /// The time at which the budget is full again.
    full_at_us: u64,
}

impl LatenessBudget {
    fn get_remaining_us(&self, now_us: u64) -> u64 {
        BUDGET_CAPACITY_US.saturating_sub(self.full_at_us.saturating_sub(now_us) / BUDGET_REFILL_DIVISOR)
    }

    fn charge(&mut self, now_us: u64, waited_us: u64) {
        let full_at_us = self.full_at_us.max(now_us) + waited_us * BUDGET_REFILL_DIVISOR;
        self.full_at_us = full_at_us.min(now_us + BUDGET_CAPACITY_US * BUDGET_REFILL_DIVISOR);
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct DeadlinePolicy {
    /// Until this time, after a takeover or a stall, resends are awaited whatever the budgets and tolerances.
    grace_end_us: u64,
    /// The seats that the current frame has been waiting for, and since when.
    wait: Option<(SeatSet, u64)>,
}

impl DeadlinePolicy {
    /// Returns the policy of a sequencer that starts or resumes at `now_us`.
    pub fn resume(now_us: u64) -> Self {
        Self { grace_end_us: now_us + WAIT_LIMIT_US, wait: None }
    }

    /// Returns the time until which the frame due at `due_us` waits for `awaited`, or `None` if it closes now.
    #[inline]
    pub fn get_deadline_us(
        &mut self,
        now_us: u64,
        due_us: u64,
        players: &mut [Player],
        awaited: SeatSet,
    ) -> Option<u64> {
        if let Some((seats, since_us)) = self.wait.take() {
            let waited_us = now_us.saturating_sub(since_us.max(self.grace_end_us));
            for player in players.iter_mut().filter(|player| player.seats.is_subset(seats)) {
                player.lateness_budget.charge(now_us, waited_us);
            }
        }
        if awaited.is_empty() {
            return None;
        }
        let get_player_deadline_us = |late: &Player| {
            let roommates = players.iter().filter(|other| other.seats != late.seats);
            let playing = roommates.filter(|other| other.is_playing && other.is_present(now_us));
            let wait_us = playing.map(|other| other.wait_tolerance_us.max(MIN_WAIT_US)).fold(WAIT_LIMIT_US, u64::min);
            // A remainder under a millisecond would only renew itself while the frame waits.
            let budget_us = late.lateness_budget.get_remaining_us(now_us) / 1000 * 1000;
            (due_us + wait_us).min(now_us + budget_us)
        };
        let late_players = players.iter().filter(|player| player.seats.is_subset(awaited));
        let deadline_us = late_players.map(get_player_deadline_us).fold(self.grace_end_us, u64::max);
        (deadline_us > now_us).then(|| {
            self.wait = Some((awaited, now_us));
            deadline_us
        })
    }
}
