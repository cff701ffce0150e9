//! Keeps an epoch that an old disk has hidden from replacing a later one with a lower number. The steps of
//! [`Ballot::epoch`] prevent that order, unless the hidden epoch answered a player who then does not report it.
//!
//! A log's *restart epoch* is that of its newest recovery by rule 2 or 3, or 0. Those rise with time, so a log whose
//! restart epoch is below a committed one is obsolete, whatever its ballot.

use super::{Recovery, Replica};
use crate::status::{Activity, Status};
use crate::{Ballot, Host, RecoveryRule};

impl Replica {
    /// Returns the restart epoch of the first `length` entries.
    pub(super) fn get_restart_epoch(&self, length: u32) -> u64 {
        let mut recoveries = self.get_recoveries().filter(|recovery| recovery.length <= length);
        recoveries.find(|recovery| recovery.rule != RecoveryRule::Majority).map_or(0, |recovery| recovery.epoch)
    }

    pub(super) fn is_obsolete_log(&self, restart_epoch: u64) -> bool {
        restart_epoch < self.get_restart_epoch(self.commit_length)
    }

    /// Returns whether the leader of `ballot` must show by a status that its log is not obsolete.
    #[inline]
    pub(super) fn needs_leader_status(&self, ballot: Ballot) -> bool {
        ballot.epoch > self.state.ballot.epoch && {
            let leader = self.verified_leader.filter(|(epoch, _)| *epoch == ballot.epoch);
            self.is_obsolete_log(leader.map_or(0, |(_, restart_epoch)| restart_epoch))
        }
    }

    pub(super) fn compare_epochs(&mut self, now_us: u64, status: &Status, host: &mut impl Host) {
        if status.activity == Activity::Leading && self.needs_leader_status(status.ballot) {
            self.verified_leader = Some((status.ballot.epoch, status.restart_epoch));
        }
        // A tombstone has only the second of these, and a leader gives its peers only the first.
        self.discard_forgotten_epochs(now_us, status.committed_restart_epoch, host);
        if let Some(nodes) = &status.committed_nodes {
            self.discard_forgotten_epochs(now_us, nodes.position.ballot.epoch, host);
        }
    }

    /// Drops the epochs of this log that precede `committed_epoch` in time, although their numbers are higher.
    ///
    /// Two running voters start an epoch without the third node or a player, so one old disk can hide it from the next
    /// recovery. Had that recovery committed first, one of the two voters would have brought its entry into this log.
    /// Its witnesses show that no player has received the dropped entries. See `journal/forgotten-epochs.md`.
    fn discard_forgotten_epochs(&mut self, now_us: u64, committed_epoch: u64, host: &mut impl Host) {
        let recoveries = || self.get_recoveries().take_while(|recovery| recovery.epoch >= committed_epoch);
        let is_forgotten = |recovery: Recovery| {
            recovery.rule == RecoveryRule::Majority
                && recovery.epoch > committed_epoch
                && recovery.length > self.get_stable_length().max(self.log.get_tail_start())
        };
        let Some(first) = recoveries().last().filter(|_| recoveries().all(is_forgotten)) else {
            return;
        };
        if self.log.get_ballot(first.length - 1).epoch < committed_epoch {
            self.log.truncate(first.length - 1);
            self.handle_truncation(first.length - 1);
            self.back_off(now_us, host);
        }
    }
}
