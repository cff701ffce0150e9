//! Recovery after restarts: the nodes promise a new epoch on disk, and the players confirm the best log.
//!
//! The room layer collects the players' reports. The recovery entry gives every node that promised its current boot id.

use framelog_protocol::{Member, MemberId, NodeId};

use super::candidate::{CandidateState, DeferralReason};
use super::{Replica, RoleState};
use crate::ballot::Position;
use crate::quorum::{Answer, Quorum};
use crate::segment::Control;
use crate::status::Activity;
use crate::{Ballot, Host, Log, RecoveryRule};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WitnessReport {
    pub length: u32,
    /// The chain hash of the first `length` entries.
    pub chain_hash: u64,
    /// The highest epoch that the player has received entries of or been asked to witness, this request included.
    pub highest_epoch: u64,
}

impl WitnessReport {
    /// Returns false while the report ends in flushed entries of `log` that are not in memory.
    pub fn is_loaded(&self, log: &Log) -> bool {
        self.length >= log.get_tail_start() || log.get_hash(self.length).is_some()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessOutcome {
    /// The recovery proceeds.
    Accepted,
    /// The log contains the witnesses' histories. A second request has them record an epoch above all that they know.
    Continued,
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

/// What a recovery from two nodes has asked of the witnesses.
#[derive(Clone, Debug, Hash)]
pub(super) struct WitnessRequest {
    ballot: Ballot,
    /// Whether the recovery completes in `ballot`. The request before that one reads the witnesses' highest epochs.
    is_final: bool,
    /// The other members that had promised before the request. The reports hold only for these boots: a later one may
    /// have forgotten an epoch in which a witness received more entries.
    voter_ids: Vec<MemberId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum RecoveryPhase {
    CollectingPromises,
    /// Two nodes have promised the epoch. The third node or the witnesses complete the recovery.
    AwaitingWitnesses,
    /// The witnesses have confirmed the log, and the same nodes now promise the epoch that the witnesses recorded.
    Witnessed,
    /// All three nodes have promised the epoch. The players have the opportunity to report entries that the log lacks.
    CheckingHistory(HistoryCheck),
    HistoryChecked,
    Complete(RecoveryRule),
}

impl RecoveryPhase {
    /// Returns the next phase, given the `quorum` that has promised and whether the third node has had time to answer.
    fn get_next(self, quorum: Option<Quorum>, is_deferral_over: bool) -> Self {
        let Some(Quorum { rule, is_disk_lost, .. }) = quorum else { return Self::CollectingPromises };
        match (rule, self) {
            (RecoveryRule::Majority, _) | (_, Self::Witnessed) | (RecoveryRule::AllNodes, Self::HistoryChecked) => {
                Self::Complete(rule)
            }
            (RecoveryRule::AllNodes, _) => Self::CheckingHistory(HistoryCheck { is_disk_lost }),
            (RecoveryRule::Witnesses, _) if is_deferral_over => Self::AwaitingWitnesses,
            (RecoveryRule::Witnesses, _) => Self::CollectingPromises,
        }
    }
}

impl Replica {
    /// Returns whether some node has a leader or a better log, either of which rules out a recovery by this replica.
    fn is_recovery_vetoed(&self) -> bool {
        let position = self.log.get_last_position();
        self.get_answers().iter().any(|answer| answer.status.has_leader(position) || answer.status.position > position)
    }

    pub(super) fn can_start_recovery(&self, now_us: u64, host: &impl Host) -> bool {
        !self.is_recovery_vetoed() && !self.has_promised_better_log(now_us, self.log.get_last_position(), host)
    }

    pub(super) fn find_recovery_deferral(&self, rule: RecoveryRule, host: &impl Host) -> Option<DeferralReason> {
        let (local_id, highest_ballot) = (host.get_local().id, self.get_highest_ballot());
        let has_promised_other = rule != RecoveryRule::Majority
            && self.state.ballot == highest_ballot
            && highest_ballot.epoch > self.log.get_last_position().ballot.epoch
            && self.voted_for.is_some_and(|candidate_id| candidate_id != local_id && !host.is_suspected(candidate_id));
        // A former learner is not polled, so it may not hear its rival, and gets no request for its promise.
        let is_superseded_learner = self.get_members().all(|member| member.id.node_id != local_id.node_id)
            && highest_ballot > self.state.ballot
            && highest_ballot.is_recovery();
        // Nor does a node hear a rival behind a broken link. It only sees its supporter promise a higher epoch.
        let is_higher_promise =
            |answer: &Answer| answer.status.ballot > self.state.ballot && answer.status.ballot.is_recovery();
        let has_lost_supporter = rule == RecoveryRule::Witnesses
            && self.voted_for == Some(local_id)
            && self.state.ballot.epoch > self.log.get_last_position().ballot.epoch
            && self.get_answers().iter().any(is_higher_promise);
        if has_promised_other || is_superseded_learner || has_lost_supporter {
            return Some(DeferralReason::OtherRecoveryRunning);
        }
        (rule == RecoveryRule::Witnesses || self.has_better_rival(&[Activity::Electable, Activity::Waiting], host))
            .then_some(DeferralReason::BetterCampaignPossible)
    }

    /// A node that restarted after its promise cannot repeat it. With that node a new epoch may need no witnesses.
    pub(super) fn can_finish_recovery(&self, host: &impl Host) -> bool {
        self.find_reachable_rule(host).is_some_and(|rule| Some(rule) == self.find_supported_rule(host))
    }

    pub(super) fn advance_recovery(&mut self, now_us: u64, phase: RecoveryPhase, host: &mut impl Host) {
        if self.is_recovery_vetoed() {
            return self.back_off(now_us, host);
        }
        let quorum = self.count_votes(host);
        if phase == RecoveryPhase::Witnessed {
            if !self.is_request_supported(|_| true) {
                return self.back_off(now_us, host);
            }
            if quorum.is_none() || !self.is_request_supported(|answer| answer.has_voted) {
                return;
            }
        }
        let phase = phase.get_next(quorum, self.get_candidate().is_deferral_over());
        if phase == RecoveryPhase::AwaitingWitnesses && !self.is_request_supported(|answer| answer.has_voted) {
            self.renew_witness_request(host);
        }
        let RecoveryPhase::Complete(rule) = phase else { return self.set_recovery_phase(phase) };
        let voters: Vec<Member> = self.get_supporters().copied().chain([*host.get_local()]).collect();
        let find_member = |node_id: NodeId| voters.iter().find(|voter| voter.id.node_id == node_id).copied();
        // The quorum may be of the incoming half alone.
        let move_target = self.find_stable_move_target().filter(|_| rule == RecoveryRule::Majority);
        let configuration =
            move_target.as_ref().or(self.log.get_configuration()).map(|old| old.with_identities(find_member));
        self.win_campaign(
            now_us,
            Control { recovery_rule: Some(rule), ..Control::new(self.state.ballot, configuration) },
            host,
        );
    }

    /// Iterates over the other members that have voted in this replica's campaign.
    pub fn get_supporters(&self) -> impl Iterator<Item = &Member> {
        self.get_answers().iter().filter(|answer| answer.has_voted).map(|answer| &answer.member)
    }

    /// Returns whether every node that has answered has kept its log, and one of them has all that is committed here.
    pub fn are_peer_logs_intact(&self) -> bool {
        let (answers, commit_position) = (self.get_answers(), self.log.get_position(self.commit_length));
        answers.iter().all(|answer| self.has_kept_log(answer.member.id))
            && answers.iter().all(|answer| answer.status.position.length > 0)
            && answers.iter().any(|answer| answer.status.position >= commit_position)
    }

    fn find_witness_request(&self) -> Option<&WitnessRequest> {
        if let RoleState::Candidate(candidate) = &self.role { candidate.witness_request.as_ref() } else { None }
    }

    /// Returns whether there is a request for witnesses, each of whose voters has an answer that satisfies `predicate`.
    fn is_request_supported(&self, predicate: impl Fn(&Answer) -> bool) -> bool {
        let has_answer =
            |id: &MemberId| self.get_answers().iter().any(|answer| answer.member.id == *id && predicate(answer));
        self.find_witness_request().is_some_and(|request| request.voter_ids.iter().all(has_answer))
    }

    fn renew_witness_request(&mut self, host: &mut impl Host) {
        let epoch = self.requested_epoch.max(self.state.ballot.epoch);
        let ballot = Ballot { epoch, term: 0 }.get_next_epoch(host.get_random());
        let voter_ids = self.get_supporters().map(|voter| voter.id).collect();
        self.set_witness_request(ballot.map(|ballot| WitnessRequest { ballot, is_final: false, voter_ids }));
    }

    fn set_witness_request(&mut self, request: Option<WitnessRequest>) {
        self.requested_epoch = request.as_ref().map_or(self.requested_epoch, |request| request.ballot.epoch);
        self.get_candidate().witness_request = request;
    }

    fn get_recovery_phase(&self) -> Option<RecoveryPhase> {
        let RoleState::Candidate(candidate) = &self.role else { return None };
        if let CandidateState::Recovering(phase) = candidate.state { Some(phase) } else { None }
    }

    fn set_recovery_phase(&mut self, phase: RecoveryPhase) {
        self.get_candidate().state = CandidateState::Recovering(phase);
    }

    /// Notes that a client has connected. If entry 0 has no logical time for a member that knows nothing of the room, that
    /// member is then assumed to have missed the creation, and not to have deleted its tombstone.
    pub fn note_client_contact(&mut self) {
        self.has_client_contact = true;
    }

    pub fn has_client_contact(&self) -> bool {
        self.has_client_contact
    }

    /// Returns the proposed epoch while a recovery of this replica's log asks for witnesses. It needs them all, unless
    /// [`Self::get_history_check`] returns a value.
    ///
    /// The witnesses are all seats that have not left or expired within the commit length, each on every session that
    /// may hold it. Two nodes have already promised an epoch, so no earlier one can resume.
    pub fn get_witness_request(&self) -> Option<u64> {
        match self.get_recovery_phase()? {
            RecoveryPhase::AwaitingWitnesses => self.find_witness_request().map(|request| request.ballot.epoch),
            RecoveryPhase::CheckingHistory(_) => Some(self.state.ballot.epoch),
            _ => None,
        }
    }

    /// Returns a value while a recovery by all nodes waits for [`Self::finish_history_check`].
    pub fn get_history_check(&self) -> Option<HistoryCheck> {
        if let RecoveryPhase::CheckingHistory(check) = self.get_recovery_phase()? { Some(check) } else { None }
    }

    /// Completes the recovery, or if players have entries that the log lacks, durably rules out this log and all worse
    /// ones. The room then stays paused unless a better log appears.
    pub fn finish_history_check(&mut self, now_us: u64, is_log_complete: bool, host: &mut impl Host) {
        if self.get_history_check().is_none() {
            return;
        }
        if is_log_complete {
            self.set_recovery_phase(RecoveryPhase::HistoryChecked);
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
        let pending_reports = reports.into_iter().filter(|report| !report.is_loaded(&self.log));
        pending_reports.map(|report| host.request_entries(report.length)).count() == 0
    }

    /// Answers the request for `epoch` with the reports of all its witnesses.
    pub fn submit_witness_reports(
        &mut self,
        now_us: u64,
        epoch: u64,
        reports: &[WitnessReport],
        host: &mut impl Host,
    ) -> WitnessOutcome {
        if self.get_recovery_phase() != Some(RecoveryPhase::AwaitingWitnesses)
            || self.get_witness_request() != Some(epoch)
        {
            return WitnessOutcome::Superseded;
        }
        if !self.load_reported_entries(reports, host) {
            return WitnessOutcome::Loading;
        }
        if reports.iter().any(|report| self.log.get_hash(report.length) != Some(report.chain_hash)) {
            return WitnessOutcome::HistoryMissing;
        }
        let highest_epoch = reports.iter().map(|report| report.highest_epoch).fold(epoch, u64::max);
        if let Some(request) = self.get_candidate().witness_request.take_if(|request| !request.is_final) {
            let ballot = Ballot { epoch: highest_epoch, term: 0 }.get_next_witnessed_epoch(host.get_random());
            self.set_witness_request(ballot.map(|ballot| WitnessRequest { ballot, is_final: true, ..request }));
            return WitnessOutcome::Continued;
        }
        if highest_epoch > epoch {
            self.highest_reported_ballot = self.highest_reported_ballot.max(Ballot { epoch: highest_epoch, term: 0 });
            self.back_off(now_us, host);
            return WitnessOutcome::Superseded;
        }
        self.get_candidate().restart_rounds(now_us);
        self.start_campaign(Ballot { epoch, term: 0 }, false, host);
        self.set_recovery_phase(RecoveryPhase::Witnessed);
        self.advance(now_us, host);
        WitnessOutcome::Accepted
    }

    /// Makes a leader start an epoch above `epoch`, which a witness has promised to a recovery that failed. Returns
    /// whether it does: not within 250 ms of taking over, which bounds the pauses that a player can cause.
    ///
    /// Former members that missed their removal ask for witnesses although the room goes on without them.
    pub fn exceed_epoch(&mut self, now_us: u64, epoch: u64, host: &mut impl Host) -> bool {
        let is_allowed = epoch > self.state.ballot.epoch
            && self.is_current_leader()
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
