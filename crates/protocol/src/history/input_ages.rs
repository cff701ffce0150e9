//! For how many frames each seat's latest input has been the same.

use crate::{MAX_SEAT_COUNT, SeatSet};

/// Lower bounds: a count saturates, and starts at zero in a history that is decoded from a snapshot.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub(super) struct InputAges([u8; MAX_SEAT_COUNT]);

impl InputAges {
    #[inline]
    pub fn add_frame(&mut self, changed_seats: SeatSet) {
        self.0 = self.0.map(|count| count.saturating_add(1));
        changed_seats.iter().for_each(|seat| self.0[seat] = 0);
    }

    /// Returns whether none of the newest `frame_count` frames changed an input of `seats`, as far as is known.
    #[inline]
    pub fn is_unchanged(&self, seats: SeatSet, frame_count: u32) -> bool {
        seats.iter().all(|seat| u32::from(self.0[seat]) >= frame_count)
    }
}

/// Two histories of one log are equal, however good their bounds are.
impl PartialEq for InputAges {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}
