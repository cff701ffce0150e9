//! The leader's side of [`crate::checksum_handover`]: what it sends, and how its successor continues from that.

use arrayvec::ArrayVec;
use framelog_protocol::{ChecksumBatch, History, SeatSet, SeatState, SeatStatus, SlotKind};
use framelog_replication::Replica;

use super::ChecksumComparer;
use crate::Host;
use crate::checksum_handover::{
    ChecksumBlock, DifferenceSummary, MAX_SIDE_COUNT, OpenReports, discard_old_reports, iter_stored_reports,
};
use crate::checksum_horizon::get_oldest_open_frame;
use crate::local_state::LocalRoomState;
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
    #[inline]
    fn find_open_seats(&self, frame: u32, [claimed_seats, gone_seats]: [SeatSet; 2], history: &History) -> SeatSet {
        let reporters = self.reporters[self.get_index(frame)];
        match claimed_seats.is_subset(reporters) {
            true => SeatSet::EMPTY,
            false if self.desync_frame.is_some() && self.is_undecided(frame, history) => reporters,
            false => SeatSet(reporters.0 & gone_seats.0),
        }
    }

    #[cold]
    fn is_undecided(&self, frame: u32, history: &History) -> bool {
        let vote = Vote { history, differing_seats: self.differing_seats };
        vote.find_minority(&self.partition_reports(frame).0, MissingReports::Expected).is_none()
    }
}

fn get_claimed_seats(history: &History) -> SeatSet {
    let seat_states = history.get_seats();
    (0..seat_states.len()).filter(|seat| seat_states[*seat].status == SeatStatus::Claimed).collect()
}

impl Sequencer {
    /// Visits the reports that [`ChecksumComparer::find_open_seats`] selects, from the block with `start_frame` on.
    fn visit_open_reports(&self, gone_seats: SeatSet, start_frame: u32, mut visit: impl FnMut(OpenReports)) {
        let (Some(comparer), history) = (&self.checksums, &*self.tail) else { return };
        if comparer.desync_frame.is_none() && gone_seats.is_empty() {
            return;
        }
        let (claimed_seats, open_frames) = (get_claimed_seats(history), comparer.get_open_frames(history));
        let start_frame = start_frame.max(open_frames.start) / BLOCK_FRAME_COUNT * BLOCK_FRAME_COUNT;
        for first_frame in (start_frame..open_frames.end).step_by(BLOCK_FRAME_COUNT as usize) {
            let frames = first_frame.max(open_frames.start)..(first_frame + BLOCK_FRAME_COUNT).min(open_frames.end);
            let open_seats: ArrayVec<_, { BLOCK_FRAME_COUNT as usize }> = frames
                .map(|frame| (frame, comparer.find_open_seats(frame, [claimed_seats, gone_seats], history)))
                .collect();
            let all_open_seats = SeatSet(open_seats.iter().fold(0, |bits, (_, seats)| bits | seats.0));
            let groups = history.get_creation().seat_groups.iter().enumerate();
            for (group_index, &seats) in groups.filter(|(_, seats)| seats.is_subset(all_open_seats)) {
                let reports =
                    open_seats.iter().filter(|(_, open_seats)| seats.is_subset(*open_seats)).map(|&(frame, _)| {
                        (frame, comparer.checksums[comparer.get_index(frame) * comparer.groups.len() + group_index])
                    });
                let block = ChecksumBlock::new(first_frame, reports);
                if let (Some(state), Some(batch)) = (history.get_group_state(seats), block.get_batch()) {
                    visit(OpenReports { seats, generation: state.generation, batch });
                }
            }
        }
    }

    /// Stores and sends the open reports of `seats`, whose batch from `first_frame` on has just arrived, if a roommate has
    /// missed the newest frame. That roommate may report seconds later, when this leader and the game of `seats` are gone.
    pub(in crate::sequencer) fn forward_reports(
        &self,
        seats: SeatSet,
        first_frame: u32,
        replica: &mut Replica,
        host: &mut impl Host,
    ) {
        let is_missed = |seat| !seats.contains(seat) && self.tail.get_slot_kinds().get(seat) != SlotKind::Input;
        if self.tail.has_ended() || !get_claimed_seats(&self.tail).iter().any(is_missed) {
            return;
        }
        // Until a difference, the high halves of the first present seat stand for all, which saves a third of the bytes.
        let is_present = |seat: &usize| self.tail.get_slot_kinds().get(*seat) == SlotKind::Input;
        let has_high_halves = self.checksums.as_ref().is_some_and(|comparer| comparer.desync_frame.is_some())
            || (0..self.tail.get_seats().len()).find(is_present).is_none_or(|seat| seats.contains(seat));
        // The previous batch may have arrived before the roommate's first missed frame.
        self.visit_open_reports(seats, first_frame.saturating_sub(BLOCK_FRAME_COUNT), |mut reports| {
            reports.batch.high_halves.take_if(|_| !has_high_halves);
            reports.store_new_reports(replica, host, |new_reports, replica, host| {
                RoomMessage::OpenReports(new_reports).broadcast(replica, host)
            })
        });
    }

    /// Sends all that a successor needs. Messages get lost and replicas move, so call it periodically.
    pub fn send_checksum_handover(&self, replica: &mut Replica, host: &mut impl Host) {
        if let Some(summary) = self.checksums.as_ref().and_then(ChecksumComparer::summarize_differences) {
            summary.store(replica, host);
            RoomMessage::Differences(summary).broadcast(replica, host);
        }
        let seat_states = self.tail.get_seats();
        // A seat that has had a backfill may have the reports of its former player.
        let may_have_gone =
            |state: &SeatState| state.is_closed() || state.absent_frame_count > 0 || state.generation > 0;
        let gone_seats = (0..seat_states.len()).filter(|seat| may_have_gone(&seat_states[*seat])).collect();
        self.visit_open_reports(gone_seats, 0, |reports| {
            reports.store_new_reports(replica, host, |_, _, _| {});
            RoomMessage::OpenReports(reports).broadcast(replica, host);
        });
    }

    pub(in crate::sequencer) fn has_unsent_differences(&self, replica: &Replica) -> bool {
        let summary = self.checksums.as_ref().and_then(ChecksumComparer::summarize_differences);
        summary.is_some() && summary != LocalRoomState::load(replica).differences
    }

    /// Keeps the frames from `frame` on open for the checksums of a game that has had an outage.
    pub fn set_oldest_awaited_frame(&mut self, frame: u32) {
        self.oldest_awaited_frame = frame;
        self.checksums.iter_mut().for_each(|comparer| comparer.set_oldest_awaited_frame(frame));
    }

    /// Continues the comparisons of earlier leaders. The next report or the end logs what that finds.
    pub fn inherit_checksums(&mut self, replica: &mut Replica) {
        let history = &*self.tail;
        let create_comparer = || ChecksumComparer::new(history, self.oldest_awaited_frame);
        discard_old_reports(replica, get_oldest_open_frame(history.get_frame_count(), self.oldest_awaited_frame));
        let summary = LocalRoomState::load(replica).differences;
        if let Some(summary) = summary.filter(|summary| summary.first_frame < history.get_frame_count()) {
            self.checksums.get_or_insert_with(create_comparer).restore_differences(summary, history);
        }
        for OpenReports { seats, generation, batch } in iter_stored_reports(replica, history.get_frame_count()) {
            let has_vote = history.get_desync().is_none_or(|desync| !seats.is_subset(desync.minority));
            let is_kept =
                |state: &SeatState| generation == state.generation || (generation < state.generation && has_vote);
            if history.get_group_state(seats).is_some_and(is_kept) {
                self.checksums.get_or_insert_with(create_comparer).insert(seats, batch, history);
            }
        }
    }
}
