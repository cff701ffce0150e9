//! A replica without a leader. It polls the nodes of its newest configuration until an election or a recovery is possible.
//!
//! Polls and their answers both carry the sender's status, so each node learns who has the best log, and that node
//! campaigns. A node with a newer configuration has a better log, so it always takes precedence.

use arrayvec::ArrayVec;
use framelog_protocol::{Member, MemberId, NodeId};

use super::recovery::{RecoveryPhase, WitnessRequest};
use super::voting::GrantedVote;
use super::{Replica, RoleState};
use crate::configuration::Configuration;
use crate::deadline::Deadline;
use crate::deletion::Deletion;
use crate::message::Message;
use crate::quorum::{Answer, Quorum, find_quorum};
use crate::segment::Control;
use crate::status::{Activity, Vote};
use crate::timeouts::{Retries, Timeouts, apply_backoff};
use crate::{Ballot, Host, RecoveryRule};

/// Both halves of a configuration, and a few former members.
const MAX_ANSWER_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum CandidateState {
    Polling,
    /// The replica has voted, or lost a campaign, and does nothing before its next round.
    Yielding,
    /// See `election`.
    Electing,
    /// See `recovery`.
    Recovering(RecoveryPhase),
}

/// What the answers to a replica without a leader show about the room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Recoverability {
    /// A member's node has not answered.
    Unknown,
    Recoverable,
    /// A recovery starts once a client connects. See [`Replica::note_client_contact`].
    NeedsClient,
    /// All nodes have answered, and too few of them can have a log. No recovery uses this one, unless a voter still runs
    /// and all players testify.
    Unrecoverable,
}

/// The wait for a better candidate or a stronger quorum. It starts when a campaign becomes possible.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Deferral {
    NotStarted,
    Until(Deadline),
    Over,
}

/// Why a campaign that is possible should not start yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DeferralReason {
    BetterCampaignPossible,
    OtherRecoveryRunning,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Candidate {
    pub state: CandidateState,
    pub vote: Option<GrantedVote>,
    pub witness_request: Option<WitnessRequest>,
    /// The latest status of each live node, in the order of node ids.
    answers: Vec<Answer>,
    next_round: Deadline,
    retries: Retries,
    deferral: Deferral,
    /// Until then a campaign that began without a poll repeats its requests. Checked on demand.
    transfer_timeout: Deadline,
    /// As of the latest step.
    recoverability: Recoverability,
}

impl Candidate {
    pub fn new(state: CandidateState, first_round_us: u64) -> Box<Self> {
        Box::new(Self {
            state,
            vote: None,
            witness_request: None,
            answers: Vec::new(),
            next_round: Deadline::after(first_round_us, 0),
            retries: Retries::default(),
            deferral: Deferral::NotStarted,
            transfer_timeout: Deadline::NEVER,
            recoverability: Recoverability::Unknown,
        })
    }

    pub fn get_deadline(&self) -> Deadline {
        if let Deferral::Until(deadline) = self.deferral { deadline.min(self.next_round) } else { self.next_round }
    }

    pub fn get_answers(&self) -> &[Answer] {
        &self.answers
    }

    pub fn is_deferral_over(&self) -> bool {
        self.deferral == Deferral::Over
    }

    pub fn restart_deferral(&mut self) {
        self.deferral = Deferral::NotStarted;
    }

    /// Schedules the first repetition of new vote requests.
    pub fn restart_rounds(&mut self, now_us: u64) {
        self.retries = Retries::default();
        self.next_round = Deadline::after(now_us, self.retries.take_interval_us());
    }

    pub fn add_answer(&mut self, answer: Answer) {
        match self.answers.binary_search_by_key(&answer.member.id.node_id, |known| known.member.id.node_id) {
            Ok(index) => {
                let known = &mut self.answers[index];
                // An older status may arrive after the vote.
                let has_voted = answer.has_voted || (known.has_voted && known.member.id == answer.member.id);
                *known = Answer { has_voted, ..answer };
            }
            Err(index) if self.answers.len() < MAX_ANSWER_COUNT => self.answers.insert(index, answer),
            Err(_) => {}
        }
    }
}

impl Replica {
    pub(super) fn become_candidate(&mut self, now_us: u64) {
        self.role = RoleState::Candidate(Candidate::new(CandidateState::Polling, now_us));
    }

    /// Ends an election, a recovery or a leadership, and yields to the rival that ended it.
    pub(super) fn back_off(&mut self, now_us: u64, host: &mut impl Host) {
        let delay_us = self.measure_timeouts(host).get_backoff_us(self.count_failed_attempts(), host.get_random());
        let mut candidate = Candidate::new(CandidateState::Yielding, now_us + delay_us);
        if self.get_recoverability() == Some(Recoverability::Unrecoverable) {
            candidate.recoverability = Recoverability::Unrecoverable;
        }
        self.role = RoleState::Candidate(candidate);
    }

    /// Counts the ballots between the last committed one and the current one.
    fn count_failed_attempts(&self) -> u32 {
        self.state.ballot.count_attempts_since(self.log.get_ballot(self.commit_length)).saturating_sub(1)
    }

    fn measure_timeouts(&self, host: &impl Host) -> Timeouts {
        Timeouts::measure(self.get_contacts().map(|member| member.id), host)
    }

    /// Returns the configuration to campaign in, or `None` if the log is empty or worse than one discarded earlier.
    pub(super) fn get_candidate_configuration(&self) -> Option<&Configuration> {
        self.log.get_configuration().filter(|_| self.log.get_last_position() >= self.state.floor)
    }

    pub(super) fn get_candidate(&mut self) -> &mut Candidate {
        let RoleState::Candidate(candidate) = &mut self.role else { unreachable!("the replica is a candidate") };
        candidate
    }

    pub(super) fn get_answers(&self) -> &[Answer] {
        if let RoleState::Candidate(candidate) = &self.role { candidate.get_answers() } else { &[] }
    }

    /// Returns the ballot that this replica's next campaign must exceed.
    pub(super) fn get_highest_ballot(&self) -> Ballot {
        self.state.ballot.max(self.highest_reported_ballot)
    }

    pub(super) fn advance_candidate(&mut self, now_us: u64, host: &mut impl Host) {
        let RoleState::Candidate(candidate) = &mut self.role else { return };
        candidate.answers.retain(|answer| !host.is_suspected(answer.member.id));
        if matches!(candidate.deferral, Deferral::Until(deadline) if deadline.is_due(now_us)) {
            candidate.deferral = Deferral::Over;
        }
        let has_lost_candidate = candidate.state == CandidateState::Yielding
            && candidate.vote.is_some()
            && self.voted_for.is_some_and(|candidate_id| host.is_suspected(candidate_id));
        let is_round_due = candidate.next_round.is_due(now_us) || has_lost_candidate;
        self.get_candidate().recoverability = self.compute_recoverability(host);
        self.send_durable_vote(host);
        if is_round_due {
            self.start_round(now_us, host);
        }
        let state = self.get_candidate().state;
        match state {
            CandidateState::Polling => self.consider_campaign(now_us, host),
            CandidateState::Yielding => {}
            _ if self.highest_reported_ballot > self.state.ballot => self.back_off(now_us, host),
            CandidateState::Electing => self.advance_election(now_us, host),
            CandidateState::Recovering(phase) => self.advance_recovery(now_us, phase, host),
        }
    }

    /// Repeats the poll, or the vote requests of a campaign that can still succeed.
    fn start_round(&mut self, now_us: u64, host: &mut impl Host) {
        let has_log = self.log.get_length() > 0;
        let candidate = self.get_candidate();
        let interval_us = candidate.retries.take_interval_us();
        candidate.next_round = if has_log { Deadline::after(now_us, interval_us) } else { Deadline::NEVER };
        if candidate.transfer_timeout.is_armed() && !candidate.transfer_timeout.is_due(now_us) {
            candidate.next_round = candidate.next_round.min(candidate.transfer_timeout);
            return self.request_votes(true, host);
        }
        let can_succeed = match candidate.state {
            CandidateState::Polling | CandidateState::Yielding => {
                candidate.state = CandidateState::Polling;
                return self.get_recipients(host).iter().for_each(|recipient| self.send_poll(recipient, host));
            }
            CandidateState::Electing => self.can_win_election(host),
            CandidateState::Recovering(_) => self.can_finish_recovery(host),
        };
        if can_succeed { self.request_votes(false, host) } else { self.back_off(now_us, host) }
    }

    /// Returns one member for each other node that is in the configuration or has answered, preferring its live boot.
    fn get_recipients(&self, host: &impl Host) -> Vec<Member> {
        let mut recipients: Vec<Member> = self.get_answers().iter().map(|answer| answer.member).collect();
        for member in self.get_members().filter(|member| member.id.node_id != host.get_local().id.node_id) {
            if recipients.iter().all(|recipient| recipient.id.node_id != member.id.node_id) {
                recipients.push(*member);
            }
        }
        recipients
    }

    /// Returns the strongest quorum among this replica and the answers selected by `predicate`.
    fn find_quorum(&self, host: &impl Host, predicate: impl Fn(&Answer) -> bool) -> Option<Quorum> {
        self.find_quorum_with_contact(self.has_client_contact, host, predicate)
            .filter(|quorum| !quorum.has_lone_log || self.may_have_witnesses)
    }

    fn find_quorum_with_contact(
        &self,
        has_client_contact: bool,
        host: &impl Host,
        predicate: impl Fn(&Answer) -> bool,
    ) -> Option<Quorum> {
        let local = host.get_local();
        let own_answer = Answer { member: *local, status: self.get_status(local.id, host), has_voted: true };
        let supporters: ArrayVec<&Answer, { MAX_ANSWER_COUNT + 1 }> =
            self.get_answers().iter().filter(|answer| predicate(answer)).chain([&own_answer]).collect();
        let is_committed = self.log.get_configurations(self.log.get_length()).next()?.0.length <= self.commit_length;
        let is_deletion_excluded = match self.find_deletion() {
            Deletion::Excluded => true,
            Deletion::Undated => has_client_contact || self.is_voter(local.id),
            Deletion::Possible => false,
        };
        let find_quorum_in =
            |voters: &Configuration| find_quorum(voters, is_committed, is_deletion_excluded, &supporters);
        let configuration = self.get_candidate_configuration()?;
        let incoming_quorum = self.find_stable_move_target().and_then(|target| find_quorum_in(&target));
        incoming_quorum.filter(|quorum| quorum.rule == RecoveryRule::Majority).or_else(|| find_quorum_in(configuration))
    }

    /// Returns whether the room may have ended long ago: no other member has it, and one may have deleted its tombstone.
    fn find_deletion(&self) -> Deletion {
        let mut deletion = Deletion::Excluded;
        for Answer { member, status, .. } in self.get_answers() {
            for voter in self.get_members().filter(|voter| voter.id.node_id == member.id.node_id) {
                // Without a committed admission, the log may be one that this replica gave out as a deposed leader.
                if status.position.length > 0 && status.has_joined {
                    return Deletion::Excluded;
                } else if status.position.length == 0 && status.covers(voter.id) {
                    deletion = deletion.max(Deletion::from_status(status, voter.id, &self.log));
                }
            }
        }
        deletion
    }

    /// Returns whether this replica has no leader, and has a status from `member_id`.
    pub fn has_answer(&self, member_id: MemberId) -> bool {
        self.get_answers().iter().any(|answer| answer.member.id == member_id)
    }

    /// Returns whether `member_id` has answered that its disk has all that its node has acknowledged as a member.
    pub fn has_kept_log(&self, member_id: MemberId) -> bool {
        let mut voters = self.get_members().filter(|voter| voter.id.node_id == member_id.node_id);
        let answer = self.get_answers().iter().find(|answer| answer.member.id == member_id);
        answer.is_some_and(|answer| voters.all(|voter| answer.status.covers(voter.id)))
    }

    /// Returns whether a node without a usable log has answered with a floor above this log, which vetoes its recovery.
    pub fn is_log_ruled_out(&self) -> bool {
        let mut statuses = self.get_answers().iter().map(|answer| &answer.status);
        statuses.any(|status| status.activity == Activity::Empty && status.position > self.log.get_last_position())
    }

    /// Returns whether some member's node `has_departed`, and all others but the local one have reported no entries.
    pub fn is_last_log(&self, local_id: NodeId, has_departed: impl Fn(NodeId) -> bool) -> bool {
        let is_empty = |node_id| {
            self.get_answers()
                .iter()
                .any(|answer| answer.member.id.node_id == node_id && answer.status.position.length == 0)
        };
        let node_ids = || self.get_members().map(|member| member.id.node_id).filter(|node_id| *node_id != local_id);
        node_ids().any(&has_departed) && node_ids().all(|node_id| has_departed(node_id) || is_empty(node_id))
    }

    /// Returns whether no disk can have a second log to recover with: each other member has answered that it has nothing
    /// of the room, from the boot that the configuration names. Any later boot might run on the wrong volume.
    pub fn is_log_obsolete(&self, local_id: NodeId) -> bool {
        let has_no_state = |member: &Member| {
            self.get_answers().iter().any(|Answer { member: sender, status, .. }| {
                sender.id == member.id
                    && status.position.length == 0
                    && !status.has_joined
                    && status.committed_nodes.is_none()
            })
        };
        self.get_recoverability() == Some(Recoverability::Unrecoverable)
            && self.log.get_length() > 0
            && self.get_members().filter(|member| member.id.node_id != local_id).all(has_no_state)
    }

    /// Returns `None` while this replica has a leader.
    pub fn get_recoverability(&self) -> Option<Recoverability> {
        if let RoleState::Candidate(candidate) = &self.role { Some(candidate.recoverability) } else { None }
    }

    fn compute_recoverability(&self, host: &impl Host) -> Recoverability {
        let has_answered = |voter: &Member| {
            let mut members = self.get_answers().iter().map(|answer| &answer.member).chain([host.get_local()]);
            members.any(|member| member.id.node_id == voter.id.node_id)
        };
        let is_usable = |answer: &Answer| answer.status.activity != Activity::Empty || self.is_supporter(answer);
        let has_quorum = |has_client_contact| {
            self.find_quorum_with_contact(has_client_contact, host, is_usable)
                .is_some_and(|quorum| !quorum.has_lone_log)
        };
        if !self.get_members().all(has_answered) {
            // A node that falls silent gains no log.
            self.get_recoverability()
                .filter(|known| *known == Recoverability::Unrecoverable)
                .unwrap_or(Recoverability::Unknown)
        } else if has_quorum(self.has_client_contact) {
            Recoverability::Recoverable
        } else if has_quorum(true) {
            Recoverability::NeedsClient
        } else {
            Recoverability::Unrecoverable
        }
    }

    fn is_supporter(&self, answer: &Answer) -> bool {
        let (status, position) = (&answer.status, self.log.get_last_position());
        !status.has_leader(position) && status.position <= position && status.activity != Activity::Ended
    }

    /// Returns the strongest rule that a campaign in a new ballot could satisfy.
    pub(super) fn find_supported_rule(&self, host: &impl Host) -> Option<RecoveryRule> {
        self.find_quorum(host, |answer| self.is_supporter(answer)).map(|quorum| quorum.rule)
    }

    /// Returns the strongest rule that the running campaign can still satisfy.
    pub(super) fn find_reachable_rule(&self, host: &impl Host) -> Option<RecoveryRule> {
        let ballot = self.state.ballot;
        let may_vote = |Answer { status, has_voted, .. }: &Answer| {
            *has_voted || status.ballot < ballot || (status.ballot, status.vote) == (ballot, Vote::Pending)
        };
        self.find_quorum(host, |answer| self.is_supporter(answer) && may_vote(answer)).map(|quorum| quorum.rule)
    }

    /// Returns the quorum that has voted in the running campaign.
    pub(super) fn count_votes(&self, host: &impl Host) -> Option<Quorum> {
        self.find_quorum(host, |answer| answer.has_voted).filter(|_| self.storage.is_promise_durable())
    }

    /// Returns whether a node with one of `activities` has a better log, or an equal one and a better rank.
    pub(super) fn has_better_rival(&self, activities: &[Activity], host: &impl Host) -> bool {
        let Some(configuration) = self.log.get_configuration() else { return false };
        let (position, local_rank) = (self.log.get_last_position(), configuration.get_rank(host.get_local().id));
        self.get_answers().iter().any(|Answer { member, status, .. }| {
            let wins_tie = status.position == position && configuration.get_rank(member.id) < local_rank;
            // A recovery must use the best log, but an election need not.
            let is_bypassed = activities == [Activity::Electable] && self.should_bypass_member(member.id, host);
            activities.contains(&status.activity) && (status.position > position || wins_tie) && !is_bypassed
        })
    }

    fn consider_campaign(&mut self, now_us: u64, host: &mut impl Host) {
        let rule = self.find_supported_rule(host);
        let rule = rule.filter(|rule| *rule != RecoveryRule::Majority || self.find_missing_prefix().is_none());
        let (is_election, reason) = match rule {
            Some(rule) if self.can_start_election(rule) => (true, self.find_election_deferral(host)),
            Some(rule) if self.can_start_recovery(now_us, host) => (false, self.find_recovery_deferral(rule, host)),
            _ => return self.get_candidate().deferral = Deferral::NotStarted,
        };
        let timeouts = self.measure_timeouts(host);
        let highest_ballot = self.get_highest_ballot();
        // Slow players may not have finished both requests of the previous attempt.
        let failure_count = if rule == Some(RecoveryRule::Witnesses) { self.count_failed_attempts().min(1) } else { 0 };
        let candidate = self.get_candidate();
        let timeout_us = match reason {
            Some(DeferralReason::OtherRecoveryRunning) => {
                apply_backoff(timeouts.get_witness_timeout_us(), failure_count)
            }
            _ => timeouts.get_campaign_timeout_us(),
        };
        let deadline = Deadline::after(now_us, timeout_us);
        candidate.deferral = match candidate.deferral {
            Deferral::NotStarted => Deferral::Until(deadline),
            Deferral::Until(earlier_deadline) => Deferral::Until(earlier_deadline.min(deadline)),
            Deferral::Over => Deferral::Over,
        };
        if reason.is_some() && !candidate.is_deferral_over() {
            return;
        }
        let ballot =
            if is_election { highest_ballot.get_next_term() } else { highest_ballot.get_next_epoch(host.get_random()) };
        if let Some(ballot) = ballot {
            candidate.restart_rounds(now_us);
            self.start_campaign(ballot, false, host);
        }
    }

    /// Campaigns without polling, with the consent of the current leader.
    pub(super) fn take_over(&mut self, now_us: u64, ballot: Ballot, host: &mut impl Host) {
        let timeout_us = self.measure_timeouts(host).get_campaign_timeout_us();
        let mut candidate = Candidate::new(CandidateState::Polling, now_us);
        candidate.restart_rounds(now_us);
        candidate.transfer_timeout = Deadline::after(now_us, timeout_us);
        self.role = RoleState::Candidate(candidate);
        self.start_campaign(ballot, true, host);
    }

    pub(super) fn start_campaign(&mut self, ballot: Ballot, is_transfer: bool, host: &mut impl Host) {
        self.raise_ballot(ballot, host);
        self.voted_for = Some(host.get_local().id);
        let candidate = self.get_candidate();
        candidate.state = match ballot.is_recovery() {
            true => CandidateState::Recovering(RecoveryPhase::CollectingPromises),
            false => CandidateState::Electing,
        };
        candidate.answers.iter_mut().for_each(|answer| answer.has_voted = false);
        self.request_votes(is_transfer, host);
    }

    fn request_votes(&self, is_transfer: bool, host: &mut impl Host) {
        let (ballot, position) = (self.state.ballot, self.log.get_last_position());
        let restart_epoch = self.get_restart_epoch(position.length);
        for recipient in self.get_recipients(host) {
            Message::RequestVote { ballot, position, restart_epoch, is_transfer }.send(&recipient, host);
        }
    }

    /// Ends a successful campaign, with `control` as the leader's first entry.
    pub(super) fn win_campaign(&mut self, now_us: u64, control: Control, host: &mut impl Host) {
        // The other rules ask the players.
        if control.recovery_rule <= Some(RecoveryRule::Majority) && self.find_missing_prefix().is_some() {
            return self.back_off(now_us, host);
        }
        let (answers, payload) = (std::mem::take(&mut self.get_candidate().answers), control.get_payload());
        self.become_leader(now_us, control, &payload, &answers, host);
    }
}
