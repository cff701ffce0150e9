//! Desync detection: the leader compares the players' checksums of confirmed frames, and never simulates.

use framelog_protocol::{ChecksumBatch, Desync, End, EndReason, History, SeatSet};
use smallvec::SmallVec;

/// How many frames wait for a slow reporter before they are compared without it.
const FRAME_CAPACITY: u32 = 256;

#[derive(Debug)]
pub(super) struct ChecksumComparer {
    /// The seats of each token; a token's client reports one checksum for all of them.
    groups: SmallVec<[SeatSet; 8]>,
    /// The oldest frame that is not yet compared.
    next_frame: u32,
    reporters: Box<[SeatSet; FRAME_CAPACITY as usize]>,
    checksums: Box<[u32]>,
    /// The seats that have sent their final batch.
    final_seats: SeatSet,
    /// The seats that have been in a minority. They have no further vote, with which they could tie a correct seat.
    differing_seats: SeatSet,
    last_agreed_frame: Option<u32>,
    /// The first frame at which this comparer found a difference.
    desync_frame: Option<u32>,
}

impl ChecksumComparer {
    pub fn new(history: &History) -> Self {
        let groups = &history.get_creation().seat_groups;
        Self {
            groups: groups.as_slice().into(),
            next_frame: history.get_frame_count().saturating_sub(FRAME_CAPACITY / 2),
            reporters: Box::new([SeatSet::EMPTY; _]),
            checksums: vec![0; groups.len() * FRAME_CAPACITY as usize].into(),
            final_seats: SeatSet::EMPTY,
            differing_seats: history.get_desync().map_or(SeatSet::EMPTY, |desync| desync.minority),
            last_agreed_frame: None,
            desync_frame: None,
        }
    }

    /// Stores the checksums of the first `frame_count` frames, and compares each frame that all `expected_seats` have
    /// reported. The newest frame may be the match's last, so it stays open for every seat until [`Self::finish`].
    pub fn insert(&mut self, seats: SeatSet, batch: ChecksumBatch, frame_count: u32, expected_seats: SeatSet) {
        let Some(group_index) = self.groups.iter().position(|group| *group == seats) else { return };
        self.final_seats.0 |= if batch.is_final { seats.0 } else { 0 };
        self.compare_until(frame_count.saturating_sub(FRAME_CAPACITY));
        let (open_frames, mut complete_frame_count) = (self.next_frame..frame_count, 0);
        for (frame, checksum) in batch.iter().filter(|(frame, _)| open_frames.contains(frame)) {
            let index = (frame % FRAME_CAPACITY) as usize;
            self.reporters[index].0 |= seats.0;
            self.checksums[index * self.groups.len() + group_index] = checksum;
            if expected_seats.is_subset(self.reporters[index]) {
                complete_frame_count = (frame + 1).min(frame_count - 1);
            }
        }
        // Reports arrive in frame order, so a complete frame shows that earlier ones will get no more.
        self.compare_until(complete_frame_count);
    }

    /// Discards the reports of `seats` that are not yet compared, because the seats get a new player.
    pub fn remove_reports(&mut self, seats: SeatSet) {
        self.reporters.iter_mut().chain([&mut self.final_seats]).for_each(|reporters| reporters.0 &= !seats.0);
    }

    pub fn has_final_batch(&self, seat: usize) -> bool {
        self.final_seats.contains(seat)
    }

    /// Returns the entry for the differences that `history` lacks, if there are any.
    pub fn find_unlogged_desync(&self, history: &History) -> Option<Desync> {
        let logged_seats = history.get_desync().map_or(SeatSet::EMPTY, |desync| desync.minority);
        let minority = SeatSet(self.differing_seats.0 & !logged_seats.0);
        self.desync_frame.filter(|_| !minority.is_empty()).map(|frame| Desync { frame, minority })
    }

    /// Compares the remaining frames of a match of `frame_count` frames, and returns its last entry.
    pub fn finish(&mut self, reason: EndReason, frame_count: u32) -> End {
        self.compare_until(frame_count.saturating_sub(1));
        let reporting_seats = self.reporters[(self.next_frame % FRAME_CAPACITY) as usize];
        self.compare_frame(self.next_frame);
        End { reason, last_agreed_frame: self.last_agreed_frame, reporting_seats }
    }

    /// Compares and discards the frames before `end_frame`, with the reports that there are.
    fn compare_until(&mut self, end_frame: u32) {
        for frame in self.next_frame..end_frame.min(self.next_frame + FRAME_CAPACITY) {
            self.compare_frame(frame);
            self.reporters[(frame % FRAME_CAPACITY) as usize] = SeatSet::EMPTY;
        }
        self.next_frame = self.next_frame.max(end_frame);
    }

    fn compare_frame(&mut self, frame: u32) {
        let index = (frame % FRAME_CAPACITY) as usize;
        let voters = SeatSet(self.reporters[index].0 & !self.differing_seats.0);
        let checksums = &self.checksums[index * self.groups.len()..];
        let reports = || self.groups.iter().zip(checksums).filter(|(group, _)| group.is_subset(voters));
        let count_votes = |checksum: &u32| reports().filter(|(_, other)| *other == checksum).count();
        let Some((_, first_checksum)) = reports().next() else { return };
        let report_count = reports().count();
        if count_votes(first_checksum) == report_count {
            self.last_agreed_frame = if report_count > 1 { Some(frame) } else { self.last_agreed_frame };
            return;
        }
        let top_count = reports().map(|(_, checksum)| count_votes(checksum)).max().unwrap_or(0);
        let is_tied = reports().filter(|(_, checksum)| count_votes(checksum) == top_count).count() > top_count;
        let outvoted = reports().filter(|(_, checksum)| is_tied || count_votes(checksum) < top_count);
        self.differing_seats.0 |= outvoted.fold(0, |bits, (group, _)| bits | group.0);
        self.desync_frame.get_or_insert(frame);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::*;

    #[test]
    fn seat_that_has_differed_cannot_tie_a_correct_seat() {
        let committed = start_match();
        let mut comparer = ChecksumComparer::new(committed.get_history().unwrap());
        for (seat, checksums) in [&[[1; 4]; 2][..], &[[1; 4]], &[[2; 4]; 2]].into_iter().enumerate() {
            let batch = ChecksumBatch { checksums, ..ChecksumBatch::default() };
            comparer.insert(SeatSet::from_seat(seat), batch, 2, SeatSet::from_count(3));
        }
        assert_eq!(comparer.finish(EndReason::Requested, 2).reporting_seats, SeatSet(0b101));
        let desync = comparer.find_unlogged_desync(committed.get_history().unwrap());
        assert_eq!(desync, Some(Desync { frame: 0, minority: SeatSet::from_seat(2) }));
    }

    #[test]
    fn last_frame_stays_open_for_a_seat_that_was_not_expected() {
        let mut comparer = ChecksumComparer::new(start_match().get_history().unwrap());
        for (seat, checksum) in [1, 1, 2].into_iter().enumerate() {
            let batch = ChecksumBatch { checksums: &[[checksum; 4]], ..ChecksumBatch::default() };
            comparer.insert(SeatSet::from_seat(seat), batch, 1, SeatSet::from_count(2));
        }
        assert_eq!(comparer.finish(EndReason::Requested, 1).reporting_seats, SeatSet::from_count(3));
        assert_eq!(comparer.differing_seats, SeatSet::from_seat(2));
    }
}
