//! When a game may stop repeating a batch of checksums. Only the leader that compares the batch decides that, and its
//! acknowledgement holds for its term.

use framelog_protocol::{ChecksumBatch, History, SeatSet, SeatStatus, SlotKind};

use crate::checksum_handover::FRAME_CAPACITY;
use crate::message::Sender;
use crate::sequencer::Sequencer;

/// A game of an earlier release repeats at most this many frames for a roommate that reports no checksums.
const MAX_REPEATED_FRAME_COUNT: u32 = FRAME_CAPACITY / 2;

impl Sequencer {
    /// Returns the end of the frames of `batch`, which [`Self::handle_upstream`] has just been given, if the game of
    /// `sender` need not repeat them.
    ///
    /// A game of an earlier release, whose batches have no high halves, repeats nothing to a leader that has restarted
    /// at the same address. So its batch must also have been compared with those of all present players.
    pub fn find_checksum_acknowledgement(&self, sender: Sender, batch: ChecksumBatch) -> Option<u32> {
        let (comparer, history) = (self.checksums.as_ref()?, &*self.tail);
        let last_frame = batch.iter().last()?.0;
        if last_frame >= history.get_frame_count() || !sender.holds_open_seats(history) {
            return None;
        }
        let min_frame = history.get_frame_count().saturating_sub(MAX_REPEATED_FRAME_COUNT).max(comparer.next_frame);
        let is_compared = || {
            let present_seats = get_present_seats(history);
            let mut frames = batch.iter().map(|(frame, _)| frame).filter(|frame| *frame >= min_frame);
            frames.all(|frame| present_seats.is_subset(comparer.reporters[comparer.get_index(frame)]))
        };
        (batch.high_halves.is_some() || is_compared()).then_some(last_frame + 1)
    }
}

/// Returns the seats with an input in the newest frame. [`Sequencer::forward_reports`] stores what the others await.
fn get_present_seats(history: &History) -> SeatSet {
    let is_present = |seat: &usize| {
        history.get_seats()[*seat].status == SeatStatus::Claimed
            && history.get_slot_kinds().get(*seat) == SlotKind::Input
    };
    (0..history.get_seats().len()).filter(is_present).collect()
}
