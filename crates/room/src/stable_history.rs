//! The state that the room API reports while committed events wait for an acknowledgement that may never come.

use framelog_protocol::{DecodeError, Entry, History};
use framelog_replication::Replica;

use crate::stable_prefix::is_reported_event;

/// A player may have received an event, so the room API waits this long for its acknowledgement.
const EVENT_TIMEOUT_US: u64 = 1_000_000;

/// The state before the oldest reported event that is not stable.
#[derive(Debug)]
pub(crate) struct StableHistory {
    history: History,
    /// When the stable prefix last grew, or else when that event was committed.
    since_us: u64,
}

impl StableHistory {
    /// Returns a copy of `history` if `payload`, its next entry, is a reported event.
    #[inline]
    pub fn before_event(now_us: u64, history: &History, payload: &[u8]) -> Option<Box<Self>> {
        let is_event = !Entry::is_frame(payload) && Entry::decode(payload).is_ok_and(|entry| is_reported_event(&entry));
        is_event.then(|| Box::new(Self { history: history.clone(), since_us: now_us }))
    }

    /// Applies the entries that have become stable, unless the log has flushed some of them.
    pub fn advance(&mut self, now_us: u64, replica: &Replica) -> Result<(), DecodeError> {
        let (log, start, end) = (replica.get_log(), self.history.get_length(), replica.get_stable_length());
        if !(log.get_tail_start()..end).contains(&start) {
            return Ok(());
        }
        self.since_us = now_us;
        log.get_payloads(start, end).try_for_each(|payload| self.history.apply(payload).map(drop))
    }

    /// Returns the state if the wait has timed out, and `replica` has appended all later entries as the leader. A
    /// predecessor may have reported its own.
    pub fn get_overdue_history(&self, now_us: u64, replica: &Replica) -> Option<&History> {
        let is_own_suffix = replica.get_log().get_ballot(self.history.get_length() + 1) == replica.get_ballot();
        let is_overdue = now_us >= self.since_us + EVENT_TIMEOUT_US;
        let has_stable_prefix = self.history.get_length() >= replica.get_stable_length();
        (is_overdue && has_stable_prefix && is_own_suffix && replica.is_current_leader()).then_some(&self.history)
    }
}
