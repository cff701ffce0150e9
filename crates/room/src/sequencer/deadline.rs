//! How long a due frame waits for late inputs.
//!
//! Waiting saves one player's input and deepens every roommate's rollback. So a frame waits only while no roommate
//! would freeze, and each wait draws on the late player's budget, which refills slowly. The budget's size follows the
//! lateness that the player has recovered from: a jittery link is waited for often, and a punctual one for a single
//! spike, unless many players fall silent together. See `journal/adaptive-deadline.md`.

use framelog_protocol::{History, SeatSet};

use super::inputs::Inputs;

/// The longest wait after a frame is due. With one tick it keeps the gap between frames under 100 ms.
const WAIT_LIMIT_US: u64 = 75_000;
/// The wait that a roommate must accept even if its own link leaves it no tolerance.
const MIN_WAIT_US: u64 = 10_000;
/// A wait beyond a roommate's tolerance costs this many times as much budget, and ends this long after the due time.
/// Without it, one roommate on a slow link would make everyone else's rare spikes into missed inputs.
const OVERRUN_COST_FACTOR: u64 = 3;
const OVERRUN_WAIT_LIMIT_US: u64 = 60_000;
/// How long a sequencer that takes over or resumes waits for resends.
const GRACE_US: u64 = 75_000;
/// The budget of a punctual player covers one lost datagram at 60 Hz, which delays one frame.
const MIN_BUDGET_US: u64 = 18_000;
const MAX_BUDGET_US: u64 = 1_500_000;
/// The budget grows by this multiple of the player's peak lateness above `SCHEDULING_NOISE_US`.
const BUDGET_PER_PEAK: u64 = 100;
const SCHEDULING_NOISE_US: u64 = 3000;
/// A wait up to the player's peak lateness and this limit is not charged, so steady jitter never empties the budget.
const MAX_FREE_WAIT_US: u64 = 15_000;
/// The time in which an empty budget refills.
const BUDGET_REFILL_US: u64 = 5_000_000;
/// A punctual player who falls silent is waited for beyond its budget, in case its route has become longer: for this
/// long, and at most once in this interval.
const SPIKE_WAIT_LIMIT_US: u64 = 65_000;
const SPIKE_INTERVAL_US: u64 = 30_000_000;
/// The peak lateness decays by one microsecond in this many.
const PEAK_DECAY_DIVISOR: u64 = 2000;
const MAX_PEAK_US: u64 = 60_000;
/// A longer silence is a disconnect, and says nothing about the link's jitter.
const MAX_LATENESS_US: u64 = 1_000_000;
/// A successor has not seen the players' links, and assumes this peak until it has.
const INHERITED_PEAK_US: u64 = 8000;

/// How much longer the room may be kept waiting for one player, summed over frames.
#[derive(Clone, Copy, Debug, Default)]
struct LatenessBudget {
    seats: SeatSet,
    spent_us: u64,
    peak_lateness_us: u64,
    updated_us: u64,
    /// The due time of the first frame that was awaited since the player's latest message.
    late_since_us: Option<u64>,
    /// The end of the latest wait beyond the budget.
    spike_end_us: Option<u64>,
}

impl LatenessBudget {
    /// Notes that the player was heard.
    fn handle_message(&mut self, now_us: u64) {
        let lateness_us = self.late_since_us.take().map(|since_us| now_us.saturating_sub(since_us));
        if let Some(lateness_us) = lateness_us.filter(|lateness_us| *lateness_us < MAX_LATENESS_US) {
            self.refill(now_us);
            self.peak_lateness_us = self.peak_lateness_us.max(lateness_us.min(MAX_PEAK_US));
        }
    }

    fn get_capacity_us(&self) -> u64 {
        (MIN_BUDGET_US + self.peak_lateness_us.saturating_sub(SCHEDULING_NOISE_US) * BUDGET_PER_PEAK).min(MAX_BUDGET_US)
    }

    fn get_free_wait_us(&self) -> u64 {
        self.peak_lateness_us.saturating_sub(SCHEDULING_NOISE_US).min(MAX_FREE_WAIT_US)
    }

    fn refill(&mut self, now_us: u64) {
        let elapsed_us = now_us.saturating_sub(std::mem::replace(&mut self.updated_us, now_us));
        self.spent_us = self.spent_us.saturating_sub(self.get_capacity_us() * elapsed_us / BUDGET_REFILL_US);
        self.peak_lateness_us = self.peak_lateness_us.saturating_sub(elapsed_us / PEAK_DECAY_DIVISOR);
    }

    /// Returns the wait that the remaining budget pays for.
    fn get_wait_us(&self, tolerance_us: u64) -> u64 {
        let remaining_us = self.get_capacity_us().saturating_sub(self.spent_us) + self.get_free_wait_us();
        let overrun_us = remaining_us.saturating_sub(tolerance_us) / OVERRUN_COST_FACTOR;
        remaining_us.min(tolerance_us) + overrun_us.min(OVERRUN_WAIT_LIMIT_US.saturating_sub(tolerance_us))
    }

    /// Starts a wait beyond the budget if a punctual player has been silent since a due time and has had none recently.
    fn start_spike_wait(&mut self, now_us: u64, tolerance_us: u64, take_spike_budget: impl FnOnce() -> bool) {
        let end_us = self.late_since_us.map_or(0, |since_us| since_us + tolerance_us.min(SPIKE_WAIT_LIMIT_US));
        let is_rare = self.spike_end_us.is_none_or(|previous_us| now_us >= previous_us + SPIKE_INTERVAL_US);
        if now_us < end_us && self.peak_lateness_us <= INHERITED_PEAK_US && is_rare && take_spike_budget() {
            self.spike_end_us = Some(end_us);
        }
    }

    fn charge(&mut self, wait_us: u64, tolerance_us: u64) {
        let cost_us = wait_us.min(tolerance_us) + wait_us.saturating_sub(tolerance_us) * OVERRUN_COST_FACTOR;
        self.spent_us = (self.spent_us + cost_us.saturating_sub(self.get_free_wait_us())).min(self.get_capacity_us());
    }
}

#[derive(Debug)]
pub(super) struct DeadlinePolicy {
    /// Until this time, after a takeover or a stall, resends are awaited whatever the budgets and tolerances.
    grace_end_us: u64,
    /// The seats that the current frame has been waiting for.
    awaited: SeatSet,
    /// The seats that were awaited since their latest message. Only their messages read `budgets`.
    late_seats: SeatSet,
    /// One for each seat group.
    budgets: Box<[LatenessBudget]>,
}

impl DeadlinePolicy {
    /// Returns the policy of a leader that takes over `tail` at `now_us`.
    pub fn new(now_us: u64, tail: &History) -> Self {
        let peak_lateness_us = if tail.get_frame_count() > 0 { INHERITED_PEAK_US } else { 0 };
        let budget = LatenessBudget { peak_lateness_us, updated_us: now_us, ..LatenessBudget::default() };
        let budgets = tail.get_creation().seat_groups.iter().map(|&seats| LatenessBudget { seats, ..budget }).collect();
        Self { grace_end_us: now_us + GRACE_US, awaited: SeatSet::EMPTY, late_seats: SeatSet::EMPTY, budgets }
    }

    /// Starts the grace period of a sequencer that resumes at `now_us`.
    pub fn resume(&mut self, now_us: u64) {
        (self.grace_end_us, self.awaited) = (now_us + GRACE_US, SeatSet::EMPTY);
    }

    /// Notes that the player of `seats` was heard.
    #[inline]
    pub fn handle_message(&mut self, now_us: u64, seats: SeatSet) {
        if seats.is_subset(self.late_seats) {
            self.late_seats.0 &= !seats.0;
            self.budgets
                .iter_mut()
                .filter(|budget| budget.seats == seats)
                .for_each(|budget| budget.handle_message(now_us));
        }
    }

    /// Returns the time until which the frame due at `due_us` waits for `awaited`, or `None` if it closes now. It charges
    /// the waits that are over.
    #[inline]
    pub fn update_deadline(
        &mut self,
        now_us: u64,
        due_us: u64,
        inputs: &Inputs,
        awaited: SeatSet,
        mut take_spike_budget: impl FnMut() -> bool,
    ) -> Option<u64> {
        if awaited.is_empty() && self.awaited.is_empty() {
            return None;
        }
        self.late_seats.0 |= awaited.0;
        let mut deadline_us = None;
        for budget in self.budgets.iter_mut().filter(|budget| budget.seats.is_subset(awaited)) {
            if !budget.seats.is_subset(self.awaited) {
                budget.refill(now_us);
                budget.late_since_us.get_or_insert(due_us);
            }
            let tolerance_us = get_tolerance_us(now_us, inputs, budget.seats);
            let paid_until_us = (due_us + budget.get_wait_us(tolerance_us)).max(self.grace_end_us);
            if paid_until_us <= now_us {
                budget.start_spike_wait(now_us, tolerance_us, &mut take_spike_budget);
            }
            deadline_us = deadline_us.max(Some(paid_until_us)).max(budget.spike_end_us);
        }
        let deadline_us = deadline_us.filter(|deadline_us| *deadline_us > now_us);

        let still_awaited = if deadline_us.is_some() { awaited } else { SeatSet::EMPTY };
        let finished = SeatSet(std::mem::replace(&mut self.awaited, still_awaited).0 & !still_awaited.0);
        for budget in self.budgets.iter_mut().filter(|budget| budget.seats.is_subset(finished)) {
            let tolerance_us = get_tolerance_us(now_us, inputs, budget.seats);
            budget.charge(now_us.saturating_sub(due_us.max(self.grace_end_us)), tolerance_us);
        }
        deadline_us
    }
}

/// Returns the longest wait for `late_seats` that the other players accept.
fn get_tolerance_us(now_us: u64, inputs: &Inputs, late_seats: SeatSet) -> u64 {
    inputs.get_roommate_tolerance_us(now_us, late_seats).unwrap_or(WAIT_LIMIT_US).clamp(MIN_WAIT_US, WAIT_LIMIT_US)
}
