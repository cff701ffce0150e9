//! The leader's state after its whole log, committed or not.

use std::ops::Deref;

use arrayvec::ArrayVec;
use framelog_protocol::{Entry, History, MAX_FRAME_INPUT_BYTES};
use framelog_replication::Replica;

use crate::Host;

/// A history that changes only together with the log. It lacks the internal entries appended since the takeover.
#[derive(Debug)]
pub(super) struct Tail(History);

impl Tail {
    pub fn new(history: History) -> Self {
        Self(history)
    }

    /// Appends `entry` to the log and the tail. Returns `false` if the log accepts no entry now.
    #[inline]
    pub fn propose(&mut self, replica: &mut Replica, entry: Entry, host: &mut impl Host) -> bool {
        let mut payload = ArrayVec::<u8, { MAX_FRAME_INPUT_BYTES + 16 }>::new();
        entry.encode(&mut payload);
        let is_appended = replica.propose(&payload, host).is_ok();
        if is_appended {
            self.0.apply(&payload).expect("the sequencer proposes only entries that its history accepts");
            if !matches!(entry, Entry::Frame(_)) {
                tracing::debug!(?entry, frame_count = self.get_frame_count(), "proposed");
            }
        }
        is_appended
    }
}

impl Deref for Tail {
    type Target = History;

    #[inline]
    fn deref(&self) -> &History {
        &self.0
    }
}
