//! The leader's side of [`crate::checksum_handover`]: what it sends, and how its successor continues from that.

use arrayvec::ArrayVec;
use framelog_protocol::{ChecksumBatch, History, SeatSet, SeatState, SeatStatus};
use framelog_replication::Replica;

use super::ChecksumComparer;
use crate::Host;
use crate::checksum_handover::{DifferenceSummary, FRAME_CAPACITY, MAX_SIDE_COUNT, OpenReports, StoredReports};
use crate::message::RoomMessage;
use crate::sequencer::Sequencer;
use crate::sequencer::checksum_vote::{MissingReports, Vote};

const BLOCK_FRAME_COUNT: u32 = ChecksumBatch::MAX_FRAME_COUNT;

impl ChecksumComparer {
    fn summarize_differences(&self) -> Option<DifferenceSummary> {
        let (first_frame, mut sides) = (self.desync_frame?, ArrayVec::<_, MAX_SIDE_COUNT>::new());
        for (partition, tie_index) in self.ties.iter().zip(0..) {
            if partition.len() <= sides.remaining_capacity() {
                sides.extend(partition.iter().map(|seats| (tie_index, *seats)));
            }
        }
        let tie_sides = std::array::from_fn(|index| sides.get(index).copied().unwrap_or((0, SeatSet::EMPTY)));
        Some(DifferenceSummary { first_frame, differing_seats: self.differing_seats, tie_sides })
    }

    fn restore_differences(&mut self, summary: DifferenceSummary, history: &History) {
        self.record_difference(summary.first_frame, history);
        self.differing_seats.0 |= summary.differing_seats.0;
        let side_count = summary.tie_sides.iter().take_while(|(_, seats)| !seats.is_empty()).count();
        for sides in summary.tie_sides[..side_count].chunk_by(|left, right| left.0 == right.0) {
            self.keep_tie(sides.iter().map(|(_, seats)| *seats).collect());
        }
    }

    /// Returns the seats whose reports of `frame` a successor needs: all if they differ without a decision, and otherwise
    /// `gone_seats` while a claimed seat has yet to report.
    fn find_open_seats(&self, frame: u32, [claimed_seats, gone_seats]: [SeatSet; 2], history: &History) -> SeatSet {
        let reporters = self.reporters[(frame % FRAME_CAPACITY) as usize];
        let vote = Vote { history, differing_seats: self.differing_seats };
        let is_undecided =
            || vote.find_minority(&self.partition_reports(frame, history).0, MissingReports::Expected).is_none();
        match claimed_seats.is_subset(reporters) {
            true => SeatSet::EMPTY,
            false if self.desync_frame.is_some() && is_undecided() => reporters,
            false => SeatSet(reporters.0 & gone_seats.0),
        }
    }
}

impl Sequencer {
    pub fn visit_open_reports(&self, mut visit: impl FnMut(OpenReports)) {
        let (Some(comparer), history) = (&self.checksums, &*self.tail) else { return };
        let seat_states = history.get_seats();
        let claimed_seats: SeatSet =
            (0..seat_states.len()).filter(|seat| seat_states[*seat].status == SeatStatus::Claimed).collect();
        // A seat that has had a backfill may have the reports of its former player.
        let may_have_gone =
            |state: &SeatState| state.is_closed() || state.absent_frame_count > 0 || state.generation > 0;
        let gone_seats: SeatSet = (0..seat_states.len()).filter(|seat| may_have_gone(&seat_states[*seat])).collect();
        if comparer.desync_frame.is_none() && gone_seats.is_empty() {
            return;
        }
        let open_frames = comparer.get_open_frames(history);
        let start_frame = open_frames.start - open_frames.start % BLOCK_FRAME_COUNT;
        for first_frame in (start_frame..open_frames.end).step_by(BLOCK_FRAME_COUNT as usize) {
            let frames = (first_frame..first_frame + BLOCK_FRAME_COUNT).filter(|frame| open_frames.contains(frame));
            let open_seats: ArrayVec<_, { BLOCK_FRAME_COUNT as usize }> = frames
                .map(|frame| (frame, comparer.find_open_seats(frame, [claimed_seats, gone_seats], history)))
                .collect();
            for (group_index, &seats) in history.get_creation().seat_groups.iter().enumerate() {
                let (mut checksums, mut skipped_mask) = (Vec::new(), u64::MAX);
                for (frame, _) in open_seats.iter().filter(|(_, open_seats)| seats.is_subset(*open_seats)) {
                    let index = (frame % FRAME_CAPACITY) as usize * comparer.group_count + group_index;
                    checksums.push(comparer.checksums[index].to_le_bytes());
                    skipped_mask &= !(1 << (frame - first_frame));
                }
                if let Some(state) = history.get_group_state(seats).filter(|_| !checksums.is_empty()) {
                    let batch = ChecksumBatch { first_frame, skipped_mask, checksums: &checksums, is_final: false };
                    visit(OpenReports { seats, generation: state.generation, batch });
                }
            }
        }
    }

    /// Sends all that a successor needs. Messages get lost and replicas move, so call it periodically.
    pub fn send_checksum_handover(&self, replica: &mut Replica, host: &mut impl Host) {
        if let Some(summary) = self.checksums.as_ref().and_then(ChecksumComparer::summarize_differences) {
            summary.store_notes(replica, host);
            RoomMessage::Differences(summary).broadcast(replica, host);
        }
        self.visit_open_reports(|reports| RoomMessage::OpenReports(reports).broadcast(replica, host));
    }

    pub(in crate::sequencer) fn has_unsent_differences(&self, replica: &Replica) -> bool {
        let summary = self.checksums.as_ref().and_then(ChecksumComparer::summarize_differences);
        summary.is_some() && summary != DifferenceSummary::load_notes(replica)
    }

    /// Continues the comparisons of earlier leaders. The next report or the end logs what that finds.
    pub fn inherit_checksums(&mut self, stored_reports: &mut StoredReports, replica: &Replica) {
        stored_reports.set_epoch(replica.get_ballot().epoch);
        let history = &*self.tail;
        let summary = DifferenceSummary::load_notes(replica);
        if let Some(summary) = summary.filter(|summary| summary.first_frame < history.get_frame_count()) {
            self.checksums.get_or_insert_with(|| ChecksumComparer::new(history)).restore_differences(summary, history);
        }
        for OpenReports { seats, generation, batch } in stored_reports.iter_reports() {
            let has_vote = history.get_desync().is_none_or(|desync| !seats.is_subset(desync.minority));
            let is_kept =
                |state: &SeatState| generation == state.generation || (generation < state.generation && has_vote);
            if history.get_group_state(seats).is_some_and(is_kept) {
                self.checksums.get_or_insert_with(|| ChecksumComparer::new(history)).insert(seats, batch, history);
            }
        }
    }
}
