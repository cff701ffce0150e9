//! Recovery after restarts: the nodes promise a new epoch on disk, and the best log continues.
//!
//! Two voters or their verified successors suffice within the log's generation. Otherwise all nodes must promise an epoch
//! of a later generation. `docs/internals/replication.md` numbers the conditions.

use framelog_protocol::MemberId;

use super::Replica;
use super::candidate::DeferralReason;
use crate::deadline::Deadline;
use crate::quorum::{Answer, Quorum};
use crate::segment::Control;
use crate::status::{Activity, Status};
use crate::{Ballot, Host, RecoveryRule};

/// How long after a restart players can present receipts: a probe interval and four round trips of a slow link.
const RECEIPT_WAIT_US: u64 = 750_000;
/// After an isolation, a recovery waits as long again for a notice that the room has moved, but at most this long.
const MAX_REJOIN_DELAY_US: u64 = 3_000_000;

/// A recovery entry in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The log length that includes the entry.
    pub length: u32,
    pub epoch: u64,
    pub rule: RecoveryRule,
}

/// Delays a recovery by all nodes, which two undetected old disks can mislead, until the evidence against it could arrive.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct RecoveryDelay {
    end: Option<Deadline>,
    /// When that recovery first waited for [`Host::has_discovered_cluster`].
    isolation_start_us: Option<u64>,
}

impl RecoveryDelay {
    pub fn after_restart(now_us: u64) -> Self {
        Self { end: Some(Deadline::after(now_us, RECEIPT_WAIT_US)), isolation_start_us: None }
    }

    /// Returns when the delay ends, which is never while the node is isolated, or `None` if it is over.
    pub fn poll_end(&mut self, now_us: u64, host: &impl Host) -> Option<Deadline> {
        if !host.has_discovered_cluster() {
            let isolation_us = now_us - *self.isolation_start_us.get_or_insert(now_us);
            self.end = self.end.max(Some(Deadline::after(now_us, isolation_us.min(MAX_REJOIN_DELAY_US))));
            return Some(Deadline::NEVER);
        }
        self.end.take_if(|end| end.is_due(now_us));
        self.end
    }
}

impl Replica {
    /// Returns whether `ballot` is in the generation of the log's last entry. Successors count only there, and a recovery
    /// by all nodes needs a later one (condition 3). Its promises thus refuse a node that returns to an earlier disk and
    /// to that disk's marker.
    pub(super) fn is_log_generation(&self, ballot: Ballot) -> bool {
        ballot.get_generation() == self.log.get_last_position().ballot.get_generation()
    }

    /// Returns whether every known promise beyond the log's generation went to this boot, which would have the entry of a
    /// recovery that it had won. Any other recovery by all may have committed without the node that has this log.
    pub(super) fn is_rival_generation_excluded(&self) -> bool {
        let ballot = self.get_highest_ballot();
        self.is_log_generation(ballot) || ballot.epoch == self.unopposed_epoch
    }

    /// Returns whether some node has a leader or a better log that rules out a recovery with `quorum`. A majority has every
    /// committed entry, so it only defers to a candidate's further entries, unless those are known to be committed.
    pub(super) fn is_recovery_vetoed(&self, quorum: Quorum) -> bool {
        let position = self.log.get_last_position();
        let is_dispensable = |status: &Status| {
            quorum != Quorum::AllNodes
                && matches!(status.activity, Activity::Electable | Activity::Waiting)
                && status.commit_length <= position.length
        };
        let mut statuses = self.get_answers().iter().map(|answer| &answer.status);
        statuses.any(|status| status.has_leader(position) || (status.position > position && !is_dispensable(status)))
    }

    /// A promise that is not yet durable is not yet sent, so its candidate has had no chance to win.
    pub(super) fn can_start_recovery(&self, now_us: u64, quorum: Quorum, host: &impl Host) -> bool {
        self.storage.is_promise_durable()
            && !self.is_recovery_vetoed(quorum)
            && !self.has_promised_better_log(now_us, self.log.get_last_position(), host)
    }

    pub(super) fn find_recovery_deferral(&self, quorum: Quorum, host: &impl Host) -> Option<DeferralReason> {
        let (local_id, highest_ballot) = (host.get_local().id, self.get_highest_ballot());
        let has_promised_other = quorum != Quorum::Voters
            && self.state.ballot == highest_ballot
            && highest_ballot.epoch > self.log.get_last_position().ballot.epoch
            && self.voted_for.is_some_and(|candidate_id| candidate_id != local_id && !host.is_suspected(candidate_id));
        // A former learner is not polled, so it may not hear its rival, and gets no request for its promise.
        let is_superseded_learner = self.get_members().all(|member| member.id.node_id != local_id.node_id)
            && highest_ballot > self.state.ballot
            && highest_ballot.is_recovery();
        if is_superseded_learner || (has_promised_other && quorum == Quorum::AllNodes) {
            return Some(DeferralReason::OtherRecoveryRunning);
        }
        // An election needs no disk write.
        let mut activities =
            self.get_answers().iter().map(|answer| answer.status.activity).chain([self.get_activity(host)]);
        let is_election_possible =
            quorum == Quorum::Successors && activities.any(|activity| activity == Activity::Electable);
        (has_promised_other
            || is_election_possible
            || self.has_higher_ranked_candidate(&[Activity::Electable, Activity::Waiting], host))
        .then_some(DeferralReason::BetterCampaignPossible)
    }

    /// Returns whether `quorum` may complete the running recovery.
    fn is_quorum_allowed(&self, quorum: Quorum) -> bool {
        quorum != Quorum::AllNodes || !self.is_log_generation(self.state.ballot)
    }

    /// Returns whether the running recovery should continue. It outlasts the suspicion of its nodes, because one behind a
    /// lossy link would not complete a new attempt either.
    pub(super) fn can_finish_recovery(&self, host: &impl Host) -> bool {
        self.find_quorum(host, |answer| self.may_vote(answer)).is_some_and(|quorum| self.is_quorum_allowed(quorum))
    }

    /// Returns whether a member's node has answered too late for the running recovery, whose other nodes may never promise.
    pub(super) fn has_late_member(&self) -> bool {
        let is_member = |answer: &Answer| self.get_members().any(|voter| voter.id.node_id == answer.member.id.node_id);
        self.get_answers().iter().any(|answer| answer.is_late && is_member(answer))
    }

    pub(super) fn advance_recovery(&mut self, now_us: u64, host: &mut impl Host) {
        let possible_quorum = self.find_quorum(host, |answer| self.may_vote(answer));
        if self.is_recovery_vetoed(possible_quorum.unwrap_or(Quorum::AllNodes)) {
            return self.back_off(now_us, host);
        }
        let Some(quorum) = self.count_votes(host).filter(|quorum| self.is_quorum_allowed(*quorum)) else { return };
        let own_answer = self.create_own_answer(host);
        let supporters = || self.get_answers().iter().filter(|answer| answer.has_voted && !answer.is_late);
        // A majority admits no unverified boot (condition 2): its node could return to the voter's disk and marker.
        let find_successor = |voter_id: MemberId| {
            let answer =
                supporters().chain([&own_answer]).find(|answer| answer.member.id.node_id == voter_id.node_id)?;
            (quorum == Quorum::AllNodes || answer.is_voter_or_successor(voter_id)).then_some(answer.member)
        };
        let configuration = self.get_deciding_configuration().map(|voters| voters.with_identities(find_successor));
        let rule = if quorum == Quorum::AllNodes { RecoveryRule::AllNodes } else { RecoveryRule::Majority };
        let control = Control { recovery_rule: Some(rule), ..Control::new(self.state.ballot, configuration) };
        self.win_campaign(now_us, control, host);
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
