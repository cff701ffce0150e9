//! A running voter's evidence against a release. It stands in for the lease of a client that keeps none.

use framelog_replication::Replica;

use crate::Host;
use crate::committed::CommittedLog;
use crate::release::ACKNOWLEDGEMENT_TIMEOUT_US;

/// The margin covers clock drift, short stalls and a follower's lag.
const LEASE_DURATION_US: u64 = ACKNOWLEDGEMENT_TIMEOUT_US - 3_000_000;
/// After a stall of this length, the frames of as long again may have been queued since its start.
const MIN_STALL_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct VoterLease {
    stall_start_us: u64,
    queue_end_us: u64,
}

impl VoterLease {
    pub fn handle_stall(&mut self, now_us: u64, stall_us: u64) {
        if stall_us >= MIN_STALL_US {
            self.stall_start_us = self.get_origin_us(now_us.saturating_sub(stall_us));
            self.queue_end_us = now_us + MIN_STALL_US;
        }
    }

    /// Returns the earliest time at which a message that was read at `read_us` can have arrived.
    fn get_origin_us(&self, read_us: u64) -> u64 {
        if read_us < self.queue_end_us { read_us.min(self.stall_start_us) } else { read_us }
    }

    /// Returns whether this node has not restarted, and had committed a frame less than one lease before `promise_us`.
    pub fn is_valid(&self, promise_us: u64, replica: &Replica, committed: &CommittedLog, host: &impl Host) -> bool {
        replica.is_voter(host.get_local().id)
            && promise_us < self.get_origin_us(committed.get_frame_commit_us()) + LEASE_DURATION_US
    }
}
