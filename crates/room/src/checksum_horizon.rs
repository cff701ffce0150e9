//! Which frames still accept checksums: the newest ones, and those that a game in an outage has yet to report.

use framelog_protocol::{ChecksumBatch, History, SeatStatus, SlotKind};
use framelog_replication::Replica;

use crate::checksum_handover::{FRAME_CAPACITY, iter_stored_reports};

/// An outage is noticed at most this long after the first frame that its game has not reported. That is the interval of
/// the batches, the presence timeout, the interval of [`ChecksumHorizon::update`] and a round trip.
const MAX_NOTICE_DELAY_US: u64 = 2_100_000;
/// An outage counts for at most this much longer than the reconnect window. A connected seat can miss frames without end.
const WINDOW_MARGIN_US: u64 = 2_000_000;

/// A series of updates in which a seat has missed the newest frame.
#[derive(Clone, Copy, Debug)]
struct Outage {
    seat: usize,
    first_frame: u32,
    last_frame: u32,
    has_ended: bool,
}

/// Every replica follows the outages, so that it stores the reports that it needs if it takes over.
#[derive(Debug, Default)]
pub(crate) struct ChecksumHorizon {
    outages: Vec<Outage>,
    has_had_outage: bool,
}

impl ChecksumHorizon {
    /// Call it once a second. After an outage, a game has as long again to catch up and report.
    pub fn update(&mut self, history: &History, replica: &Replica) {
        let (settings, frame_count) = (history.get_settings(), history.get_frame_count());
        let max_frame_count = settings.count_frames(settings.get_reconnect_window_us() + WINDOW_MARGIN_US);
        let is_claimed = |seat: usize| history.get_seats()[seat].status == SeatStatus::Claimed;
        let is_missed = |seat: usize| is_claimed(seat) && history.get_slot_kinds().get(seat) != SlotKind::Input;
        self.outages.retain_mut(|outage| {
            outage.has_ended |= !is_missed(outage.seat);
            outage.last_frame = if outage.has_ended { outage.last_frame } else { frame_count };
            outage.first_frame = outage.first_frame.max(outage.last_frame.saturating_sub(max_frame_count));
            is_claimed(outage.seat) && frame_count <= (2 * outage.last_frame).saturating_sub(outage.first_frame)
        });
        for (seat, state) in history.get_seats().iter().enumerate().filter(|(seat, _)| is_missed(*seat)) {
            if !self.outages.iter().any(|outage| outage.seat == seat && !outage.has_ended) {
                let mut first_frame = frame_count.saturating_sub(state.absent_frame_count);
                // The log does not show since when a seat has been late, so after a restart the stored reports do.
                if !self.has_had_outage {
                    let stored_frames =
                        iter_stored_reports(replica, frame_count).map(|reports| reports.batch.first_frame);
                    first_frame = stored_frames.fold(first_frame, u32::min);
                }
                self.outages.push(Outage { seat, first_frame, last_frame: frame_count, has_ended: false });
            }
        }
        self.has_had_outage |= !self.outages.is_empty();
    }

    /// Returns the oldest frame that a game may still report after an outage, or `u32::MAX` without one.
    pub fn get_oldest_awaited_frame(&self, history: &History) -> u32 {
        let unnoticed_frame_count = history.get_settings().count_frames(MAX_NOTICE_DELAY_US);
        self.outages
            .iter()
            .map(|outage| outage.first_frame.saturating_sub(unnoticed_frame_count))
            .min()
            .unwrap_or(u32::MAX)
    }
}

/// Returns the oldest of `frame_count` frames that accepts reports. See [`ChecksumHorizon::get_oldest_awaited_frame`].
#[inline]
pub(crate) fn get_oldest_open_frame(frame_count: u32, oldest_awaited_frame: u32) -> u32 {
    let min_frame = frame_count.saturating_sub(ChecksumBatch::MAX_AGE_FRAMES);
    oldest_awaited_frame.clamp(min_frame, frame_count.saturating_sub(FRAME_CAPACITY))
}
