//! Whether a leader can have served entries without this session's acknowledgement.
//!
//! A leader does so after [`RECONNECT_WINDOW_MS`] without any acknowledgement. A recovery from two servers therefore
//! needs one witness that was caught up less than that before the servers' promises ruled out every leader.

use framelog_protocol::{LeaseStatus, RECONNECT_WINDOW_MS};

/// The margin covers clock drift and entries in flight.
const LEASE_DURATION_US: u64 = RECONNECT_WINDOW_MS as u64 * 1000 - 1_000_000;
/// A contact counts once another follows this much later, by when a deposed leader has stepped down.
const CONFIRMATION_DELAY_US: u64 = 1_000_000;

#[derive(Debug)]
pub(super) struct WitnessLease {
    start_us: u64,
    confirmed_contact_us: u64,
    pending_contact_us: u64,
}

impl WitnessLease {
    pub fn new(now_us: u64) -> Self {
        Self { start_us: now_us, confirmed_contact_us: now_us, pending_contact_us: now_us }
    }

    /// Takes in that the session is caught up, and that its primary has received a datagram of about `sent_us`.
    pub fn handle_contact(&mut self, sent_us: u64) {
        if sent_us >= self.pending_contact_us + CONFIRMATION_DELAY_US {
            self.confirmed_contact_us = std::mem::replace(&mut self.pending_contact_us, sent_us);
        }
    }

    /// Takes in that the session has a committed entry of a current leader that took over after `takeover_us`.
    /// Neither it nor a successor began to wait for an acknowledgement before then, so this needs no confirmation.
    pub fn handle_takeover(&mut self, takeover_us: u64) {
        self.confirmed_contact_us = self.confirmed_contact_us.max(takeover_us);
        self.pending_contact_us = self.pending_contact_us.max(takeover_us);
    }

    pub fn get_status_and_end_us(&self, has_received_claim: bool) -> (LeaseStatus, u64) {
        match has_received_claim {
            true => (LeaseStatus::Current, self.confirmed_contact_us + LEASE_DURATION_US),
            false => (LeaseStatus::Initial, self.start_us + LEASE_DURATION_US),
        }
    }
}
