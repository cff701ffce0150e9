//! Carries the waits for claims and checksums into a new ballot of the same leader.

use framelog_protocol::{Outcome, SeatSet};

use super::Sequencer;
use super::checksums::ChecksumComparer;

pub(crate) struct Waits {
    checksums: Option<ChecksumComparer>,
    deferred_outcomes: Vec<(SeatSet, Outcome)>,
    join_deadline_us: u64,
    checksum_deadline_us: Option<u64>,
}

impl Sequencer {
    pub fn take_waits(&mut self) -> Waits {
        Waits {
            checksums: self.checksums.take(),
            deferred_outcomes: std::mem::take(&mut self.deferred_outcomes),
            join_deadline_us: self.join_deadline_us,
            checksum_deadline_us: self.checksum_deadline_us,
        }
    }

    /// `waits` must come from a sequencer whose whole log this one continues.
    pub fn restore_waits(&mut self, waits: Waits) {
        (self.checksums, self.deferred_outcomes) = (waits.checksums, waits.deferred_outcomes);
        (self.join_deadline_us, self.checksum_deadline_us) = (waits.join_deadline_us, waits.checksum_deadline_us);
    }
}
