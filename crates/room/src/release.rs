//! Ends the waits for the stable prefix that no player's acknowledgement will end. They occur only while a replica lags.

use framelog_protocol::{Entry, History, RECONNECT_WINDOW_MS};
use framelog_replication::Replica;

use crate::Host;
use crate::peer_timer::PeerTimer;

/// An entry waits this long for an acknowledgement, on two servers' clocks. By then every lease has expired, so no witness
/// vouches for a log without the entry. No shorter wait is safe: see `journal/recovery-new-session-frames-discarded.md`.
pub(crate) const ACKNOWLEDGEMENT_TIMEOUT_US: u64 = RECONNECT_WINDOW_MS as u64 * 1000;
const MAX_ACKNOWLEDGEMENT_DELAY_US: u64 = 2_000_000;
const PEER_CLOCK_POLL_INTERVAL_US: u64 = 100_000;

#[derive(Debug, Default)]
struct Wait {
    since_us: u64,
    /// The stable length that ends the wait.
    length: u32,
    peer_timer: Option<Box<PeerTimer>>,
}

/// The entries `start..end` were released, and the lease of every witness is still expired.
#[derive(Clone, Copy, Debug)]
struct ReleasedRange {
    start: u32,
    end: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Release {
    entry_wait: Wait,
    released_range: Option<ReleasedRange>,
    result_timer: Option<Box<PeerTimer>>,
}

impl Release {
    /// Gives the witnesses time to reach a new leader.
    pub fn handle_takeover(&mut self) {
        *self = Self { result_timer: self.result_timer.take(), ..Self::default() };
    }

    /// Returns whether committed entries have waited for an acknowledgement for longer than a connected player needs.
    pub fn is_awaiting_absent_players(&self, now_us: u64, replica: &Replica) -> bool {
        self.entry_wait.length > replica.get_stable_length()
            && now_us > self.entry_wait.since_us + MAX_ACKNOWLEDGEMENT_DELAY_US
    }

    pub fn discount_stall(&mut self, stall_us: u64) {
        self.entry_wait.since_us += stall_us;
    }

    /// Extends the stable prefix if committed entries have waited too long. New frames call it often enough.
    #[inline]
    pub fn advance(&mut self, now_us: u64, replica: &mut Replica, host: &impl Host) {
        if self.entry_wait.length <= replica.get_stable_length() {
            self.entry_wait = Wait { since_us: now_us, length: replica.get_commit_length(), peer_timer: None };
        } else if (update_peer_timer(&mut self.entry_wait.peer_timer, replica, host)
            && now_us >= self.entry_wait.since_us + ACKNOWLEDGEMENT_TIMEOUT_US)
            || self.is_move_overdue(replica)
        {
            self.release_entries(replica);
        }
    }

    /// Releases a result that is due at `deadline_us`. Returns when to call it again.
    pub fn advance_result(
        &mut self,
        now_us: u64,
        deadline_us: Option<u64>,
        replica: &mut Replica,
        host: &impl Host,
    ) -> Option<u64> {
        self.result_timer.take_if(|_| deadline_us.is_none());
        let deadline_us = deadline_us?;
        match update_peer_timer(&mut self.result_timer, replica, host) {
            _ if now_us < deadline_us => Some(deadline_us),
            false => replica.is_leader().then_some(now_us + PEER_CLOCK_POLL_INTERVAL_US),
            true => {
                release_committed_entries(replica);
                None
            }
        }
    }

    #[cold]
    fn release_entries(&mut self, replica: &mut Replica) {
        let (old_length, end) = (replica.get_stable_length(), replica.get_commit_length());
        let start = self.released_range.filter(|range| range.end == old_length).map_or(old_length, |range| range.start);
        // A session that receives its claim may have a lease from its creation.
        let is_claim = |payload| matches!(Entry::decode(payload), Ok(Entry::Claimed { .. }));
        let are_leases_expired =
            release_committed_entries(replica) && !replica.get_log().get_payloads(old_length, end).any(is_claim);
        self.released_range = are_leases_expired.then_some(ReleasedRange { start, end });
    }

    /// Takes in that a seated session has `length` entries. If it has received released ones, it may renew its lease.
    #[inline]
    pub fn handle_acknowledgement(&mut self, length: u32) {
        self.released_range.take_if(|range| length > range.start);
    }

    #[inline]
    fn are_leases_expired(&self, replica: &Replica) -> bool {
        self.released_range.is_some_and(|range| range.end == replica.get_stable_length())
    }

    /// A move does not wait again for players whose timeout has expired. It may already have waited as long for a zone,
    /// and until it completes, the room survives no further failure.
    #[inline]
    fn is_move_overdue(&self, replica: &Replica) -> bool {
        self.are_leases_expired(replica) && replica.get_awaited_receipt().is_some()
    }

    /// Nor does the closure of the last seat wait again.
    pub fn release_abandoned_room(&self, history: &History, replica: &mut Replica) {
        if self.are_leases_expired(replica) && history.get_seats().iter().all(|state| state.is_closed()) {
            release_committed_entries(replica);
        }
    }
}

/// Starts `timer` if it is not running, and returns whether it has reached [`ACKNOWLEDGEMENT_TIMEOUT_US`].
#[cold]
fn update_peer_timer(timer: &mut Option<Box<PeerTimer>>, replica: &Replica, host: &impl Host) -> bool {
    timer.get_or_insert_default().measure_limit_us(replica.get_contacts(), host) >= ACKNOWLEDGEMENT_TIMEOUT_US
}

/// Makes all committed entries stable, and returns whether that changed anything. Only a leader does: a replica that is
/// cut off may have entries that a recovery has discarded.
fn release_committed_entries(replica: &mut Replica) -> bool {
    replica.is_current_leader() && replica.mark_stable(replica.get_commit_length())
}
