//! Which seats a difference between checksums is attributed to.

use framelog_protocol::{History, MAX_SEAT_COUNT, SeatSet, SeatStatus};
use smallvec::SmallVec;

/// It exceeds all tie-breaking votes together.
const FULL_VOTE_WEIGHT: usize = MAX_SEAT_COUNT + 1;

/// The seats that reported one frame, as one set for each distinct checksum.
pub(super) type Partition = SmallVec<[SeatSet; 4]>;

/// Which of the missing reports of a frame a decision waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MissingReports {
    /// They may arrive, so they count for whichever side needs them.
    Expected,
    /// They will not arrive. A tie stays undecided, because a later frame may show which side differs.
    Skipped,
    /// The match is over.
    Ignored,
}

pub(super) struct Vote<'a> {
    pub history: &'a History,
    /// The seats that have been in a minority.
    pub differing_seats: SeatSet,
}

impl Vote<'_> {
    /// A seat that has differed must not tie a correct seat, so it has no vote. If it has had a backfill, its player may
    /// be a correct one, and breaks ties.
    fn get_weight(&self, seats: SeatSet) -> usize {
        let get_token_weight = |group: &SeatSet| match group.is_subset(self.differing_seats) {
            true => usize::from(self.history.get_group_state(*group).is_some_and(|state| state.generation > 0)),
            false => FULL_VOTE_WEIGHT,
        };
        self.history
            .get_creation()
            .seat_groups
            .iter()
            .filter(|group| group.is_subset(seats))
            .map(get_token_weight)
            .sum()
    }

    fn get_missing_weight(&self, partition: &Partition) -> usize {
        let is_missing = |seat: &usize| {
            self.history.get_seats()[*seat].status == SeatStatus::Claimed
                && !partition.iter().any(|seats| seats.contains(*seat))
        };
        self.get_weight((0..self.history.get_seats().len()).filter(is_missing).collect())
    }

    /// Returns whether the set of `partition` that has `seats` is the only largest one if all missing reports join it.
    pub fn can_win(&self, partition: &Partition, seats: SeatSet) -> bool {
        let get_max_weight = |has_seats| {
            partition
                .iter()
                .filter(|side| seats.is_subset(**side) == has_seats)
                .map(|side| self.get_weight(*side))
                .max()
                .unwrap_or(0)
        };
        get_max_weight(true) + self.get_missing_weight(partition) > get_max_weight(false)
    }

    /// Returns the seats of `partition` outside its largest set, or all of them after a tie. Returns `None` if that
    /// depends on a seat without a report.
    pub fn find_minority(&self, partition: &Partition, missing_reports: MissingReports) -> Option<SeatSet> {
        let mut sides: Partition = partition.iter().copied().filter(|seats| self.get_weight(*seats) > 0).collect();
        sides.sort_by_key(|seats| std::cmp::Reverse(self.get_weight(*seats)));
        let [first, second, ..] = sides[..] else { return Some(SeatSet::EMPTY) };
        let missing_weight = self.get_missing_weight(partition);
        let margin = self.get_weight(first) - self.get_weight(second);
        let is_undecided = match missing_reports {
            MissingReports::Expected => margin <= missing_weight,
            MissingReports::Skipped => margin == 0,
            MissingReports::Ignored => false,
        };
        if is_undecided && missing_weight > 0 {
            return None;
        }
        Some(SeatSet(sides[usize::from(margin > 0)..].iter().fold(0, |bits, seats| bits | seats.0)))
    }
}
