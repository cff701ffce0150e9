//! The appends that a follower has received after a gap, so that the leader need not send them again.
//!
//! Each is handled later exactly as if the network had delayed it, so no rule of the protocol depends on this buffer.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::segment::{Control, Segment};
use crate::timeouts::MAX_WINDOW_BYTES;
use crate::{Ballot, MAX_PAYLOAD_BYTES};

/// A window of half-filled appends.
const MAX_HELD_COUNT: usize = 2 * MAX_WINDOW_BYTES / MAX_PAYLOAD_BYTES;

#[derive(Clone, Debug, Hash)]
pub(super) struct HeldAppend {
    pub previous_ballot: Ballot,
    start: u32,
    end: u32,
    commit_length: u32,
    control: Option<Arc<Control>>,
    bytes: Box<[u8]>,
}

impl HeldAppend {
    pub fn get_segment(&self) -> Segment<'_> {
        let Self { start, end, commit_length, .. } = *self;
        Segment { start, end, commit_length, control: self.control.clone(), bytes: &self.bytes }
    }
}

/// Appends of one leader, keyed by their start.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct HeldAppends(BTreeMap<u32, HeldAppend>);

impl HeldAppends {
    /// Keeps the append. Beyond `MAX_HELD_COUNT`, the one with the highest start is dropped.
    #[cold]
    pub fn insert(&mut self, previous_ballot: Ballot, segment: &Segment) {
        let Segment { start, end, commit_length, control, bytes } = segment.clone();
        let bytes = bytes.into();
        self.0.insert(start, HeldAppend { previous_ballot, start, end, commit_length, control, bytes });
        if self.0.len() > MAX_HELD_COUNT {
            self.0.pop_last();
        }
    }

    /// Removes and returns the first append if it starts within `length` entries.
    #[cold]
    pub fn take_next(&mut self, length: u32) -> Option<HeldAppend> {
        self.0.first_entry().filter(|entry| *entry.key() <= length).map(|entry| entry.remove())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_appends_are_kept_and_released_in_order_up_to_a_gap() {
        let mut held = HeldAppends::default();
        for start in (10..2000).rev() {
            let segment = Segment { start, end: start + 1, commit_length: 0, control: None, bytes: &[1, 7] };
            held.insert(Ballot::FIRST, &segment);
        }
        assert!(std::iter::from_fn(|| held.take_next(11)).map(|append| append.start).eq([10, 11]));
        assert_eq!(std::iter::from_fn(|| held.take_next(u32::MAX)).count(), MAX_HELD_COUNT - 2);
    }
}
