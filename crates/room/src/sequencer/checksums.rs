//! Desync detection: the leader compares the players' checksums of confirmed frames, and never simulates.

mod handover;

use std::ops::Range;

use framelog_protocol::{Checksum, ChecksumBatch, Desync, End, EndReason, History, SeatSet, prefetch};
use smallvec::SmallVec;

use super::checksum_vote::{MissingReports, Partition, Vote};
use crate::checksum_handover::FRAME_CAPACITY;
use crate::checksum_horizon::get_oldest_open_frame;

/// Bounds the memory for games that differ in another way at each frame.
const MAX_TIE_COUNT: usize = 16;
/// A client's batch covers a quarter of a second, and arrives a round trip after its last frame.
const PREFETCHED_FRAME_COUNT: u32 = 20;
/// A difference is logged after this much room time, even if it names no seat or an earlier report is missing. Connected
/// games report, and repeat a lost batch, sooner.
const DECISION_TIMEOUT_US: u64 = 400_000;

#[derive(Debug)]
pub(super) struct ChecksumComparer {
    /// A copy of the creation's seat groups, which spares each batch a cache miss.
    groups: SmallVec<[SeatSet; 8]>,
    /// The oldest frame that accepts reports.
    next_frame: u32,
    /// The frames from this one on stay open, although they are not among the newest.
    oldest_awaited_frame: u32,
    /// The differences of all earlier frames are decided or in `ties`, although an awaited report may still add one.
    next_undecided_frame: u32,
    /// A ring, with one element for each frame. Its length is a power of two.
    reporters: Box<[SeatSet]>,
    /// One for each frame and token; a token's client reports one checksum for all its seats.
    checksums: Box<[Checksum]>,
    /// The seats that have sent their final batch.
    final_seats: SeatSet,
    /// The seats that have been in a minority.
    differing_seats: SeatSet,
    /// The ties of discarded reports that a seat without a report may still decide, by a later frame.
    ties: Vec<Partition>,
    last_agreed_frame: Option<u32>,
    /// The first frame at which this comparer found a difference.
    desync_frame: Option<u32>,
    /// The frame count from which a difference is logged even if it names no seat, so that a new leader knows of it.
    decision_deadline_frame_count: u32,
}

impl ChecksumComparer {
    pub fn new(history: &History, oldest_awaited_frame: u32) -> Self {
        let groups = &history.get_creation().seat_groups;
        Self {
            groups: SmallVec::from_slice(groups),
            next_frame: get_oldest_open_frame(history.get_frame_count(), oldest_awaited_frame),
            oldest_awaited_frame,
            next_undecided_frame: 0,
            reporters: vec![SeatSet::EMPTY; FRAME_CAPACITY as usize].into(),
            checksums: vec![Checksum::default(); groups.len() * FRAME_CAPACITY as usize].into(),
            final_seats: SeatSet::EMPTY,
            differing_seats: history.get_desync().map_or(SeatSet::EMPTY, |desync| desync.minority),
            ties: Vec::new(),
            last_agreed_frame: None,
            desync_frame: None,
            decision_deadline_frame_count: u32::MAX,
        }
    }

    pub fn set_oldest_awaited_frame(&mut self, frame: u32) {
        self.oldest_awaited_frame = frame;
    }

    #[inline]
    fn get_index(&self, frame: u32) -> usize {
        frame as usize & (self.reporters.len() - 1)
    }

    /// Moves the reports into a ring of `capacity` frames, which all open frames fit into.
    #[cold]
    fn resize_ring(&mut self, capacity: usize) {
        let group_count = self.groups.len();
        let mut reporters = vec![SeatSet::EMPTY; capacity];
        let mut checksums = vec![Checksum::default(); capacity * group_count];
        for frame in (self.next_frame..).take(capacity.min(self.reporters.len())) {
            let (old_index, new_index) = (self.get_index(frame), frame as usize % capacity);
            reporters[new_index] = self.reporters[old_index];
            checksums[new_index * group_count..][..group_count]
                .copy_from_slice(&self.checksums[old_index * group_count..][..group_count]);
        }
        (self.reporters, self.checksums) = (reporters.into(), checksums.into());
    }

    /// Starts to load the reports of the newest of `frame_count` frames.
    pub fn prefetch_reports(&self, frame_count: u32) {
        for frame in (frame_count.saturating_sub(PREFETCHED_FRAME_COUNT)..frame_count).step_by(4) {
            let index = self.get_index(frame);
            prefetch(&self.reporters[index]);
            prefetch(&self.checksums[index * self.groups.len()]);
        }
    }

    /// Stores the checksums of the newest frames of `history`, and compares each with the other seats' reports.
    pub fn insert(&mut self, seats: SeatSet, batch: ChecksumBatch, history: &History) {
        let Some(group_index) = self.groups.iter().position(|group| *group == seats) else { return };
        self.final_seats.0 |= if batch.is_final { seats.0 } else { 0 };
        self.discard_until(get_oldest_open_frame(history.get_frame_count(), self.oldest_awaited_frame), history);
        self.decide_until(history.get_frame_count().saturating_sub(FRAME_CAPACITY), history);
        let open_frames = self.next_frame..history.get_frame_count();
        let capacity = open_frames.len().next_power_of_two().max(FRAME_CAPACITY as usize);
        if capacity != self.reporters.len() {
            self.resize_ring(capacity);
        }
        for (frame, checksum) in batch.iter().filter(|(frame, _)| open_frames.contains(frame)) {
            let index = self.get_index(frame);
            let checksums = &mut self.checksums[index * self.groups.len()..];
            // A seat's first report of a frame stands, so that it cannot withdraw one that has differed. One that an
            // earlier leader has forwarded may lack its high half.
            let adds_high_half = |old: Checksum| old.high_half.is_none() && old != checksum && old.matches(checksum);
            if !seats.is_subset(self.reporters[index]) || adds_high_half(checksums[group_index]) {
                let reporters = SeatSet(self.reporters[index].0 & !seats.0);
                (self.reporters[index].0, checksums[group_index]) = (reporters.0 | seats.0, checksum);
                // Until the first difference, any earlier report of a frame stands for all.
                match self.groups.iter().position(|group| group.is_subset(reporters)) {
                    None => {}
                    Some(other_index) if self.desync_frame.is_none() && checksums[other_index] == checksum => {
                        self.last_agreed_frame = self.last_agreed_frame.max(Some(frame));
                    }
                    _ => self.compare_frame(frame, history, MissingReports::Expected),
                }
            }
        }
        self.decide_ties(history, MissingReports::Skipped);
    }

    /// Concludes what is already certain of the frames that `seats` have reported. `history` has the seats as closed, so
    /// their player will not repeat those reports to a new leader.
    pub fn decide_reports(&mut self, seats: SeatSet, history: &History) {
        for frame in self.get_open_frames(history) {
            if seats.is_subset(self.reporters[self.get_index(frame)])
                && let Some(partition) = self.find_difference(frame, history)
            {
                self.decision_deadline_frame_count = 0;
                let vote = Vote { history, differing_seats: self.differing_seats };
                if partition.iter().any(|side| seats.is_subset(*side)) && !vote.can_win(&partition, seats) {
                    self.differing_seats.0 |= seats.0;
                }
            }
        }
    }

    fn get_open_frames(&self, history: &History) -> Range<u32> {
        self.next_frame..history.get_frame_count().min(self.next_frame + self.reporters.len() as u32)
    }

    /// Discards the reports of `seats` that would count for their new player: that of the newest frame, which may be the
    /// last, and all if they have lost their vote. The others still await comparison. `history` has the seats as closed.
    pub fn remove_reports(&mut self, seats: SeatSet, history: &History) {
        self.decide_reports(seats, history);
        self.final_seats.0 &= !seats.0;
        for frame in self.get_open_frames(history) {
            if frame + 1 == history.get_frame_count() || seats.is_subset(self.differing_seats) {
                self.reporters[self.get_index(frame)].0 &= !seats.0;
            }
        }
    }

    pub fn has_final_batch(&self, seat: usize) -> bool {
        self.final_seats.contains(seat)
    }

    pub fn get_last_agreed_frame(&self) -> Option<u32> {
        self.last_agreed_frame
    }

    /// Returns the entry for the differences that `history` lacks, if there are any. An undecided tie names no seat.
    pub fn find_unlogged_desync(&self, history: &History) -> Option<Desync> {
        let logged_seats = history.get_desync().map_or(SeatSet::EMPTY, |desync| desync.minority);
        let minority = SeatSet(self.differing_seats.0 & !logged_seats.0);
        let is_overdue = !self.ties.is_empty() || history.get_frame_count() >= self.decision_deadline_frame_count;
        let logged_frame = history.get_desync().map(|desync| desync.frame);
        let frame = self.desync_frame.into_iter().chain(logged_frame).min()?;
        let is_new = match logged_frame {
            None => is_overdue || (!minority.is_empty() && !self.has_missing_report_before(frame, history)),
            Some(logged_frame) => !minority.is_empty() || frame < logged_frame || history.must_repeat_desync(),
        };
        is_new.then_some(Desync { frame, minority })
    }

    /// Returns whether a token that has reported `frame` lacks the report before it, judging by the interval to its next
    /// one. That batch may be lost, and show an earlier difference when it is repeated.
    fn has_missing_report_before(&self, frame: u32, history: &History) -> bool {
        let open_frames = self.get_open_frames(history);
        let get_reporters = |frame: u32| match open_frames.contains(&frame) {
            true => self.reporters[self.get_index(frame)],
            false => SeatSet::EMPTY,
        };
        self.groups.iter().filter(|group| group.is_subset(get_reporters(frame))).any(|group| {
            let next_frame = (frame + 1..open_frames.end).find(|frame| group.is_subset(get_reporters(*frame)));
            let previous_frame = next_frame.and_then(|next_frame| frame.checked_sub(next_frame - frame));
            previous_frame.map(get_reporters).is_some_and(|seats| !seats.is_empty() && !group.is_subset(seats))
        })
    }

    /// Decides the remaining differences of the match in `history`, and returns its last entry.
    pub fn finish(&mut self, reason: EndReason, history: &History) -> End {
        let last_frame = history.get_frame_count().saturating_sub(1);
        self.discard_until(last_frame, history);
        let reporting_seats = self.reporters[self.get_index(last_frame)];
        self.compare_frame(last_frame, history, MissingReports::Skipped);
        self.decide_ties(history, MissingReports::Ignored);
        self.decision_deadline_frame_count = 0;
        End { reason, last_agreed_frame: self.last_agreed_frame, reporting_seats }
    }

    /// Compares the frames before `end_frame` that stay open for an outage, so that no result depends on their reports.
    fn decide_until(&mut self, end_frame: u32, history: &History) {
        let start_frame = std::mem::replace(&mut self.next_undecided_frame, end_frame).max(self.next_frame);
        if self.desync_frame.is_some() {
            for frame in start_frame..end_frame.min(self.get_open_frames(history).end) {
                self.compare_frame(frame, history, MissingReports::Skipped);
            }
        }
    }

    /// Compares and discards the frames before `end_frame`, with the reports that there are.
    fn discard_until(&mut self, end_frame: u32, history: &History) {
        for frame in self.next_frame..end_frame.min(self.next_frame + self.reporters.len() as u32) {
            if self.desync_frame.is_some() {
                self.compare_frame(frame, history, MissingReports::Skipped);
            }
            self.reporters[self.get_index(frame)] = SeatSet::EMPTY;
        }
        self.next_frame = self.next_frame.max(end_frame);
    }

    fn compare_frame(&mut self, frame: u32, history: &History, missing_reports: MissingReports) {
        if let Some(partition) = self.find_difference(frame, history)
            && !self.decide(&partition, history, missing_reports)
            && missing_reports == MissingReports::Skipped
        {
            self.keep_tie(partition);
        }
    }

    /// Also returns the number of reports. One without a high half that matches several sides is on none of them.
    fn partition_reports(&self, frame: u32) -> (Partition, usize) {
        let index = self.get_index(frame);
        let reports = self.groups.iter().zip(&self.checksums[index * self.groups.len()..]);
        let reports = reports.filter(|(group, _)| group.is_subset(self.reporters[index]));
        let full_reports = reports.clone().filter(|(_, checksum)| checksum.high_half.is_some());
        let (mut sides, mut report_count) = (SmallVec::<[(Checksum, SeatSet); 4]>::new(), 0);
        for (group, checksum) in full_reports.chain(reports.filter(|(_, checksum)| checksum.high_half.is_none())) {
            report_count += 1;
            let mut matching_sides = sides.iter_mut().filter(|(other, _)| other.matches(*checksum));
            match (matching_sides.next(), matching_sides.next()) {
                (None, _) => sides.push((*checksum, *group)),
                (Some((_, seats)), None) => seats.0 |= group.0,
                (Some(_), Some(_)) => {}
            }
        }
        (sides.iter().map(|(_, seats)| *seats).collect(), report_count)
    }

    /// Notes whether the reports of `frame` agree, and returns their partition if they do not.
    fn find_difference(&mut self, frame: u32, history: &History) -> Option<Partition> {
        let (partition, report_count) = self.partition_reports(frame);
        if partition.len() < 2 {
            self.last_agreed_frame = self.last_agreed_frame.max((report_count > 1).then_some(frame));
            return None;
        }
        self.record_difference(frame, history);
        Some(partition)
    }

    fn record_difference(&mut self, frame: u32, history: &History) {
        self.desync_frame = Some(self.desync_frame.map_or(frame, |first_frame| first_frame.min(frame)));
        let deadline_frame_count = history.get_frame_count() + history.get_settings().count_frames(DECISION_TIMEOUT_US);
        self.decision_deadline_frame_count = self.decision_deadline_frame_count.min(deadline_frame_count);
    }

    fn keep_tie(&mut self, partition: Partition) {
        if self.ties.len() < MAX_TIE_COUNT && !self.ties.contains(&partition) {
            self.ties.push(partition);
        }
    }

    fn decide_ties(&mut self, history: &History, missing_reports: MissingReports) {
        let mut ties = std::mem::take(&mut self.ties);
        ties.retain(|partition| !self.decide(partition, history, missing_reports));
        self.ties = ties;
    }

    /// Adds the minority of `partition` to the differing seats. Returns false if it is undecided.
    fn decide(&mut self, partition: &Partition, history: &History, missing_reports: MissingReports) -> bool {
        let minority =
            Vote { history, differing_seats: self.differing_seats }.find_minority(partition, missing_reports);
        self.differing_seats.0 |= minority.map_or(0, |seats| seats.0);
        minority.is_some()
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::SlotKind;

    use super::*;
    use crate::test_support::*;

    /// Returns the last entries of a match of `frame_count` frames with each seat's `checksums`.
    fn compare_match(frame_count: u64, checksums: [&[[u8; 4]]; 3]) -> (Option<Desync>, End) {
        let mut committed = start_match();
        commit_frames(&mut committed, 0, frame_count * TICK_US, SlotKind::Input);
        let history = committed.get_history().unwrap();
        assert_eq!(u64::from(history.get_frame_count()), frame_count);
        let mut comparer = ChecksumComparer::new(history, u32::MAX);
        for (seat, checksums) in checksums.into_iter().enumerate() {
            comparer.insert(SeatSet::from_seat(seat), ChecksumBatch { checksums, ..ChecksumBatch::default() }, history);
        }
        let end = comparer.finish(EndReason::Requested, history);
        (comparer.find_unlogged_desync(history), end)
    }

    #[test]
    fn seat_that_has_differed_cannot_tie_a_correct_seat() {
        let (desync, end) = compare_match(2, [&[[1; 4]; 2], &[[1; 4]], &[[2; 4]; 2]]);
        assert_eq!(end.reporting_seats, SeatSet(0b101));
        assert_eq!(desync, Some(Desync { frame: 0, minority: SeatSet::from_seat(2) }));
    }

    #[test]
    fn repeated_report_adds_its_high_half() {
        let mut committed = start_match();
        commit_frames(&mut committed, 0, TICK_US, SlotKind::Input);
        let history = committed.get_history().unwrap();
        let mut comparer = ChecksumComparer::new(history, u32::MAX);
        for (seat, high_halves) in [(0, None), (1, Some(&[[1; 4]][..])), (0, Some(&[[2; 4]]))] {
            assert_eq!(comparer.desync_frame, None);
            let batch = ChecksumBatch { checksums: &[[7; 4]], high_halves, ..ChecksumBatch::default() };
            comparer.insert(SeatSet::from_seat(seat), batch, history);
        }
        assert_eq!(comparer.desync_frame, Some(0));
    }

    #[test]
    fn last_frame_stays_open_for_every_seat() {
        let (desync, end) = compare_match(1, [&[[1; 4]], &[[1; 4]], &[[2; 4]]]);
        assert_eq!(end.reporting_seats, SeatSet::from_count(3));
        assert_eq!(desync, Some(Desync { frame: 0, minority: SeatSet::from_seat(2) }));
    }
}
