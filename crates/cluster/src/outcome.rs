//! Which seats agree on the outcome of a match.

use framelog_protocol::{History, Outcome, SeatSet, SeatStatus};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeTally {
    /// The verdict, or else what more tokens submitted than anything else, or `None` after a tie.
    pub outcome: Option<Outcome>,
    pub agreeing_seats: SeatSet,
    pub differing_seats: SeatSet,
    /// The seats that have submitted nothing, and are held or can still be claimed.
    pub silent_seats: SeatSet,
}

impl OutcomeTally {
    /// Returns `None` without a verdict and a seat's outcome. That of a kicked seat does not count.
    pub(crate) fn from_history(history: &History) -> Option<Self> {
        let iter_groups = || history.get_creation().seat_groups.iter().copied();
        let get_status = |seats| history.get_group_state(seats).map(|state| state.status);
        let get_vote = |seats| history.get_counted_outcome(seats);
        let iter_votes = || iter_groups().filter_map(get_vote);
        let count_votes = |outcome: &Outcome| iter_votes().filter(|other| *other == outcome).count();
        let outcome = match history.get_verdict() {
            Some(verdict) => Some(&verdict.outcome),
            None => {
                let top = iter_votes().max_by_key(|outcome| count_votes(outcome))?;
                iter_votes().all(|other| other == top || count_votes(other) < count_votes(top)).then_some(top)
            }
        };
        let [mut agreeing_seats, mut differing_seats, mut silent_seats] = [SeatSet::EMPTY; 3];
        let is_awaited =
            |status| status == SeatStatus::Claimed || (status == SeatStatus::Unclaimed && !history.has_ended());
        for seats in iter_groups() {
            match get_vote(seats) {
                None if get_status(seats).is_some_and(is_awaited) => silent_seats.0 |= seats.0,
                None => {}
                vote if vote == outcome => agreeing_seats.0 |= seats.0,
                Some(_) => differing_seats.0 |= seats.0,
            }
        }
        Some(Self { outcome: outcome.cloned(), agreeing_seats, differing_seats, silent_seats })
    }
}
