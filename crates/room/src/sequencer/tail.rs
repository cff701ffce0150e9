//! The leader's state after its whole log, committed or not.

use std::ops::Deref;

use arrayvec::ArrayVec;
use framelog_protocol::{Annotation, Entry, History, MAX_FRAME_INPUT_BYTES};
use framelog_replication::Replica;

use crate::Host;

/// A history that changes only together with the log. It lacks replication's own entries appended since the takeover.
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
        let is_appended = self.append_payload(replica, &payload, host);
        if is_appended && !matches!(entry, Entry::Frame(_)) {
            tracing::debug!(?entry, frame_count = self.get_frame_count(), "proposed");
        }
        is_appended
    }

    /// Like [`Self::propose`].
    pub fn annotate(&mut self, replica: &mut Replica, annotation: Annotation, host: &mut impl Host) -> bool {
        let mut payload = Vec::new();
        annotation.encode(&mut payload);
        tracing::trace!(?annotation, frame_count = self.get_frame_count(), "proposing");
        self.append_payload(replica, &payload, host)
    }

    #[inline(always)]
    fn append_payload(&mut self, replica: &mut Replica, payload: &[u8], host: &mut impl Host) -> bool {
        let is_appended = replica.propose(payload, host).is_ok();
        if is_appended {
            self.0.apply(payload).expect("the sequencer proposes only entries that its history accepts");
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
