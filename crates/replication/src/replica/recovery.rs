//! The room layer's part in recovery rules 2 and 3: collecting the players' reports.

use super::election::Phase;
use super::{Replica, RoleState};
use crate::ballot::Position;
use crate::{Ballot, Host, RecoveryRule};

/// A recovery entry in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The log length that includes the entry.
    pub length: u32,
    pub epoch: u64,
    pub rule: RecoveryRule,
}

/// What one player has received.
///
/// A player records the proposed epoch before it reports, and discards entries of lower epochs from then on. Otherwise
/// a node that did not answer could still extend its history, and a later recovery could choose a lower epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WitnessReport {
    pub length: u32,
    /// The chain hash of the first `length` entries.
    pub chain_hash: u64,
    /// The highest epoch that the player has received entries of or been asked to witness, this request included.
    pub highest_epoch: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessOutcome {
    /// The recovery proceeds.
    Accepted,
    /// A player has entries that this log lacks. The request stays open, and the room waits for the third node.
    HistoryMissing,
    /// A report ends before the tail, and that part of the log has been requested. Submit the reports again.
    Loading,
    /// The request is no longer current, or a player has seen a higher epoch. A new request may follow.
    Superseded,
}

/// The last step of rule 2. With two damaged disks the best log can lack confirmed entries, and only players can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HistoryCheck {
    /// One disk is known to be lost, so one more damaged disk suffices.
    pub is_disk_lost: bool,
}

impl Replica {
    /// Notes that a client has connected. That shows a restored replica that the room is recent, so a member that knows
    /// nothing of it has missed its creation and not outlived its tombstone.
    pub fn note_client_contact(&mut self) {
        self.has_client_contact = true;
    }

    pub fn has_client_contact(&self) -> bool {
        self.has_client_contact
    }

    /// Returns the proposed epoch while a recovery of this replica's log asks for witnesses. It needs them all, unless
    /// [`Self::get_history_check`] returns a value.
    ///
    /// The witnesses are all seats that have not left or expired within the commit length, each on the connection that
    /// its latest claim names. Two nodes have already promised the epoch, so no lower one can resume.
    pub fn get_witness_request(&self) -> Option<u64> {
        let RoleState::Candidate(election) = &self.role else { return None };
        matches!(election.phase, Phase::AwaitingWitnesses | Phase::CheckingHistory(_))
            .then_some(self.state.ballot.epoch)
    }

    /// Returns a value while a recovery by all nodes waits for [`Self::finish_history_check`].
    pub fn get_history_check(&self) -> Option<HistoryCheck> {
        let RoleState::Candidate(election) = &self.role else { return None };
        if let Phase::CheckingHistory(check) = election.phase { Some(check) } else { None }
    }

    /// Completes the recovery, or if players have entries that the log lacks, durably rules out this log and all worse
    /// ones. The room then stays paused unless a better log appears.
    pub fn finish_history_check(&mut self, now_us: u64, is_log_complete: bool, host: &mut impl Host) {
        let (Some(_), RoleState::Candidate(election)) = (self.get_history_check(), &mut self.role) else { return };
        if is_log_complete {
            election.phase = Phase::HistoryChecked;
        } else {
            self.back_off(now_us, host);
            self.state.floor = Position { length: self.log.get_length() + 1, ..self.log.get_last_position() };
            self.write_state(host);
        }
        self.advance(now_us, host);
    }

    /// Requests the flushed entries at which `reports` end. Returns whether all of them can be judged already.
    pub fn load_reported_entries<'a>(
        &self,
        reports: impl IntoIterator<Item = &'a WitnessReport>,
        host: &mut impl Host,
    ) -> bool {
        let is_unknown = |length: &u32| *length < self.log.get_tail_start() && self.log.get_hash(*length).is_none();
        let lengths = reports.into_iter().map(|report| report.length).filter(is_unknown);
        lengths.map(|length| host.request_entries(length)).count() == 0
    }

    /// Answers the request for `epoch` with the reports of all its witnesses.
    pub fn submit_witness_reports(
        &mut self,
        now_us: u64,
        epoch: u64,
        reports: &[WitnessReport],
        host: &mut impl Host,
    ) -> WitnessOutcome {
        let is_current = self.get_witness_request() == Some(epoch) && self.get_history_check().is_none();
        if is_current && !self.load_reported_entries(reports, host) {
            return WitnessOutcome::Loading;
        }
        let (RoleState::Candidate(election), true) = (&mut self.role, is_current) else {
            return WitnessOutcome::Superseded;
        };
        if reports.iter().any(|report| self.log.get_hash(report.length) != Some(report.chain_hash)) {
            return WitnessOutcome::HistoryMissing;
        }
        let highest_epoch = reports.iter().map(|report| report.highest_epoch).fold(epoch, u64::max);
        if highest_epoch > epoch {
            self.highest_reported_ballot = self.highest_reported_ballot.max(Ballot { epoch: highest_epoch, term: 0 });
            self.back_off(now_us, host);
            return WitnessOutcome::Superseded;
        }
        election.phase = Phase::Witnessed;
        self.advance(now_us, host);
        WitnessOutcome::Accepted
    }

    /// Makes a leader start an epoch above `epoch`, which a player has promised to a recovery that failed. Returns
    /// whether it does: not within 250 ms of taking over, which bounds the pauses that a player can cause.
    ///
    /// Former members that missed their removal ask for witnesses although the room goes on without them.
    pub fn exceed_epoch(&mut self, now_us: u64, epoch: u64, host: &mut impl Host) -> bool {
        let is_allowed = epoch > self.state.ballot.epoch
            && matches!(&self.role, RoleState::Leader(leader) if leader.administration.epoch_change.is_due(now_us));
        let Some(ballot) = is_allowed.then(|| Ballot { epoch, term: 0 }.get_next_epoch(host.get_random())).flatten()
        else {
            return false;
        };
        self.take_over(now_us, ballot, host);
        true
    }

    /// Returns the newest recovery entry, committed or not.
    pub fn get_last_recovery(&self) -> Option<Recovery> {
        self.get_recoveries().next()
    }

    /// Iterates over the recovery entries, newest first.
    pub fn get_recoveries(&self) -> impl Iterator<Item = Recovery> {
        self.log.get_controls(self.log.get_length()).filter_map(|(position, control)| {
            Some(Recovery { length: position.length, epoch: position.ballot.epoch, rule: control.recovery_rule? })
        })
    }
}
