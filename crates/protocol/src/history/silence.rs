//! The frames that have passed since a player was last heard. Besides its `Absent` frames, they include those with inputs
//! that it had queued, which only an [`Annotation::Silence`] shows. Only servers use this state, and no snapshot has it.

use super::History;
use crate::{Annotation, SeatSet, SlotKind};

impl History {
    /// Returns the consecutive frames, up to the newest, in which the player of `seats` did not count as connected.
    #[inline]
    pub fn get_silent_frame_count(&self, seats: SeatSet) -> u32 {
        let Some(seat) = seats.iter().next().filter(|seat| *seat < self.seats.len()) else { return 0 };
        self.seats[seat].absent_frame_count
            + if self.has_queued_frames { self.cold.queued_frame_counts[seat] } else { 0 }
    }

    /// Returns whether the silence of some seat includes frames with its inputs.
    #[inline]
    pub fn has_queued_frames(&self) -> bool {
        self.has_queued_frames
    }

    pub(super) fn apply_annotation(&mut self, payload: &[u8]) {
        if let Some(Annotation::Silence { seats, frame_count }) = Annotation::decode(payload) {
            seats.iter().for_each(|seat| self.cold.queued_frame_counts[seat] = frame_count.min(self.frame_count));
            self.has_queued_frames = true;
        }
    }

    /// Ends the silence of the seats that are not `Absent` in the newest frame.
    #[cold]
    pub(super) fn end_silences(&mut self) {
        let counts = &mut self.cold.queued_frame_counts;
        for (seat, count) in counts.iter_mut().enumerate() {
            *count = if self.kinds.get(seat) == SlotKind::Absent { *count } else { 0 };
        }
        self.has_queued_frames = counts.iter().any(|count| *count > 0);
    }

    /// Counts the whole silence of each `Absent` seat as its absence, so that a server's checkpoint keeps it. The next
    /// annotation repeats that of any other seat.
    pub(crate) fn merge_silences(&mut self) {
        self.end_silences();
        for (state, count) in self.seats.iter_mut().zip(std::mem::take(&mut self.cold.queued_frame_counts)) {
            state.absent_frame_count += count;
        }
        self.has_queued_frames = false;
    }
}
