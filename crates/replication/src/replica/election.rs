//! Choosing a leader. Elections and recoveries are one procedure with different quorums (see `quorum`).
//!
//! A replica without a leader polls the nodes of its newest configuration. Polls and their answers both carry the
//! sender's status, so each node learns who has the best log, and that node campaigns. In an election it asks for votes
//! in the next term. In a recovery it asks for durable promises of a new epoch, and its first entry gives every node
//! that promised its current boot id. A node with a newer configuration has a better log, so it always takes precedence.

use arrayvec::ArrayVec;
use framelog_protocol::{Member, NodeId};

use super::{HistoryCheck, Replica, RoleState};
use crate::ballot::Position;
use crate::configuration::Configuration;
use crate::deadline::Deadline;
use crate::message::Message;
use crate::quorum::{Answer, Quorum, find_quorum};
use crate::segment::Control;
use crate::status::{Activity, Vote};
use crate::{Ballot, Host, RecoveryRule};

const ROUND_INTERVAL_US: u64 = 15_000;
const MAX_BACKOFF_EXPONENT: u8 = 4;
/// How long a replica that could campaign leaves that to a better candidate, or waits for a stronger quorum.
const DEFERRAL_TIMEOUT_US: u64 = 100_000;
/// How long a replica lets the candidate that has its promise collect witnesses. Then it asks them itself, in case
/// the players reach only this node.
const WITNESS_TIMEOUT_US: u64 = 2_000_000;
/// How long a replica waits for the candidate that it voted for, and a transfer's target for its votes.
const VOTE_TIMEOUT_US: u64 = 100_000;
/// Both halves of a configuration, and a few former members.
const MAX_ANSWER_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Phase {
    Polling,
    /// The replica has voted, or lost a campaign, and does not campaign before its next round.
    Yielding,
    Campaigning,
    /// Two nodes have promised the epoch. The third node or the witnesses complete the recovery.
    AwaitingWitnesses,
    Witnessed,
    /// All three nodes have promised the epoch. The players have the opportunity to report entries that the log lacks.
    CheckingHistory(HistoryCheck),
    HistoryChecked,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Election {
    pub phase: Phase,
    /// The latest status of each live node, in the order of node ids.
    pub answers: Vec<Answer>,
    next_round: Deadline,
    backoff_exponent: u8,
    /// Armed while this replica has a quorum and defers.
    deferral: Deadline,
    is_deferral_over: bool,
    /// The end of the log that this replica has voted for.
    pub supported_position: Position,
    /// Until then a promised candidate that is live keeps this replica from supporting a worse log. Checked on demand.
    promise_timeout: Deadline,
    /// The candidate to tell once the promise is durable.
    promise_recipient: Option<Member>,
}

impl Election {
    pub fn new(first_round_us: u64) -> Box<Self> {
        Box::new(Self {
            phase: Phase::Polling,
            answers: Vec::new(),
            next_round: Deadline::after(first_round_us, 0),
            backoff_exponent: 0,
            deferral: Deadline::NEVER,
            is_deferral_over: false,
            supported_position: Position::default(),
            promise_timeout: Deadline::NEVER,
            promise_recipient: None,
        })
    }

    pub fn get_deadline(&self) -> Deadline {
        self.next_round.min(self.deferral)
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

    fn is_campaigning(&self) -> bool {
        !matches!(self.phase, Phase::Polling | Phase::Yielding)
    }
}

impl Replica {
    pub(super) fn become_candidate(&mut self, now_us: u64) {
        self.role = RoleState::Candidate(Election::new(now_us));
    }

    /// Ends a campaign or a leadership. The random delay separates two candidates that have blocked each other. It has
    /// to exceed their link delays, so its range doubles with each further term that has committed nothing.
    pub(super) fn back_off(&mut self, now_us: u64, host: &mut impl Host) {
        let (ballot, committed_ballot) = (self.state.ballot, self.log.get_ballot(self.commit_length));
        let committed_term = if committed_ballot.epoch == ballot.epoch { committed_ballot.term } else { 0 };
        let exponent = ballot.term.saturating_sub(committed_term).saturating_sub(1).min(MAX_BACKOFF_EXPONENT.into());
        let mut election = Election::new(now_us + host.get_random() % (ROUND_INTERVAL_US << exponent) + 1);
        election.phase = Phase::Yielding;
        self.role = RoleState::Candidate(election);
    }

    /// Returns the configuration to campaign in, or `None` if the log is empty or worse than one discarded earlier.
    pub(super) fn get_candidate_configuration(&self) -> Option<&Configuration> {
        self.log.get_configuration().filter(|_| self.log.get_last_position() >= self.state.floor)
    }

    pub(super) fn handle_vote_request(
        &mut self,
        now_us: u64,
        candidate: &Member,
        ballot: Ballot,
        position: Position,
        is_transfer: bool,
        host: &mut impl Host,
    ) {
        self.check_leader_liveness(now_us, host);
        let has_other_leader = self.get_leader().is_some_and(|leader| leader.id != candidate.id)
            && self.state.ballot.epoch >= position.ballot.epoch;
        let is_preferred = !ballot.is_recovery() || !self.has_better_candidate(now_us, position, host);
        if ballot > self.state.ballot
            && position >= self.get_effective_position()
            && (is_transfer || (!has_other_leader && is_preferred))
        {
            self.raise_ballot(ballot, host);
            self.voted_for = Some(candidate.id);
            let mut election = Election::new(now_us + VOTE_TIMEOUT_US);
            election.phase = Phase::Yielding;
            election.supported_position = position;
            election.promise_timeout = Deadline::after(now_us, WITNESS_TIMEOUT_US);
            election.promise_recipient = Some(*candidate);
            self.role = RoleState::Candidate(election);
        } else {
            self.send_status(candidate, host);
        }
    }

    /// Returns whether this replica has recently promised an epoch to a live candidate whose log exceeds `position`.
    ///
    /// Candidates with different configurations may not hear each other. They would otherwise take the promises from each
    /// other faster than the players answer.
    fn has_better_candidate(&self, now_us: u64, position: Position, host: &impl Host) -> bool {
        let RoleState::Candidate(election) = &self.role else { return false };
        election.supported_position > position
            && self.state.ballot.is_recovery()
            && !election.promise_timeout.is_due(now_us)
            && self.voted_for.is_some_and(|candidate_id| !host.is_suspected(candidate_id))
    }

    pub(super) fn handle_transfer(&mut self, now_us: u64, position: Position, host: &mut impl Host) {
        let is_current = position.ballot == self.state.ballot && position == self.log.get_last_position();
        if let (RoleState::Follower(_), true, Some(ballot)) = (&self.role, is_current, position.ballot.get_next_term())
            && self.get_candidate_configuration().is_some()
        {
            self.take_over(now_us, ballot, host);
        }
    }

    /// Campaigns without polling, with the consent of the current leader.
    pub(super) fn take_over(&mut self, now_us: u64, ballot: Ballot, host: &mut impl Host) {
        self.role = RoleState::Candidate(Election::new(now_us + VOTE_TIMEOUT_US));
        self.start_campaign(ballot, true, host);
    }

    fn get_election(&mut self) -> &mut Election {
        let RoleState::Candidate(election) = &mut self.role else { unreachable!("the replica is a candidate") };
        election
    }

    fn get_answers(&self) -> &[Answer] {
        if let RoleState::Candidate(election) = &self.role { &election.answers } else { &[] }
    }

    pub(super) fn advance_election(&mut self, now_us: u64, host: &mut impl Host) {
        let RoleState::Candidate(election) = &mut self.role else { return };
        election.answers.retain(|answer| !host.is_suspected(answer.member.id));
        if election.deferral.is_due(now_us) {
            (election.deferral, election.is_deferral_over) = (Deadline::NEVER, true);
        }
        let is_round_due = election.next_round.is_due(now_us);
        if let Some(candidate) = election.promise_recipient.take_if(|_| self.storage.is_promise_durable()) {
            self.send_status(&candidate, host);
        }
        if is_round_due {
            self.start_round(now_us, host);
        }
        if self.get_election().phase == Phase::Polling {
            self.consider_campaign(now_us, host);
        } else if self.get_election().is_campaigning() {
            self.count_votes(now_us, host);
        }
    }

    fn start_round(&mut self, now_us: u64, host: &mut impl Host) {
        let has_log = self.log.get_length() > 0;
        let election = self.get_election();
        let interval_us = ROUND_INTERVAL_US << election.backoff_exponent;
        election.next_round = if has_log { Deadline::after(now_us, interval_us) } else { Deadline::NEVER };
        election.backoff_exponent = (election.backoff_exponent + 1).min(MAX_BACKOFF_EXPONENT);
        if !election.is_campaigning() {
            election.phase = Phase::Polling;
            return self.get_recipients(host).iter().for_each(|recipient| self.send_poll(recipient, host));
        }
        let ballot = self.state.ballot;
        let may_vote = |answer: &Answer| {
            answer.has_voted
                || answer.status.ballot < ballot
                || (answer.status.ballot, answer.status.vote) == (ballot, Vote::Pending)
        };
        let rule = self.find_rule(host, |answer| self.is_supporter(answer) && may_vote(answer));
        // A node that restarted after its promise cannot repeat it. With that node a new epoch may need no witnesses.
        let best_rule = if ballot.is_recovery() {
            self.find_rule(host, |answer| self.is_supporter(answer))
        } else {
            Some(RecoveryRule::Majority)
        };
        if rule.is_some() && rule == best_rule {
            self.request_votes(false, host);
        } else {
            self.back_off(now_us, host);
        }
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

    fn is_supporter(&self, answer: &Answer) -> bool {
        let (status, position) = (&answer.status, self.log.get_last_position());
        !status.has_leader(position) && status.position <= position && status.activity != Activity::Ended
    }

    /// Returns the strongest rule that this replica and the answers selected by `predicate` satisfy.
    fn find_rule(&self, host: &impl Host, predicate: impl Fn(&Answer) -> bool) -> Option<RecoveryRule> {
        self.find_quorum(host, predicate).map(|quorum| quorum.rule)
    }

    fn find_quorum(&self, host: &impl Host, predicate: impl Fn(&Answer) -> bool) -> Option<Quorum> {
        let local = host.get_local();
        let own_answer = Answer { member: *local, status: self.get_status(local.id, host), has_voted: true };
        let supporters: ArrayVec<&Answer, { MAX_ANSWER_COUNT + 1 }> =
            self.get_answers().iter().filter(|answer| predicate(answer)).chain([&own_answer]).collect();
        let is_committed = self.log.get_configurations(self.log.get_length()).next()?.0.length <= self.commit_length;
        find_quorum(self.get_candidate_configuration()?, is_committed, local.id, self.has_client_contact, &supporters)
    }

    /// Returns whether some node has a leader or a better log, either of which rules out a recovery by this replica.
    fn is_recovery_vetoed(&self) -> bool {
        let position = self.log.get_last_position();
        self.get_answers().iter().any(|answer| answer.status.has_leader(position) || answer.status.position > position)
    }

    fn consider_campaign(&mut self, now_us: u64, host: &mut impl Host) {
        let (position, local_id) = (self.log.get_last_position(), host.get_local().id);
        let highest_ballot = self.state.ballot.max(self.highest_reported_ballot);
        let rule = self.find_rule(host, |answer| self.is_supporter(answer));
        // A log enters an epoch only through that epoch's recovery entry.
        let is_election = rule == Some(RecoveryRule::Majority) && highest_ballot.epoch == position.ballot.epoch;
        let is_possible = is_election
            || (rule.is_some() && !self.is_recovery_vetoed() && !self.has_better_candidate(now_us, position, host));
        let Some(configuration) = self.get_candidate_configuration().filter(|_| is_possible) else {
            let election = self.get_election();
            (election.deferral, election.is_deferral_over) = (Deadline::NEVER, false);
            return;
        };
        let has_better_rival = self.get_answers().iter().any(|Answer { member, status, .. }| {
            let can_win =
                status.activity == Activity::Electable || (!is_election && status.activity == Activity::Waiting);
            let has_lower_rank = configuration.get_rank(member.id) < configuration.get_rank(local_id);
            can_win && (status.position > position || (status.position == position && has_lower_rank))
        });
        let is_witnessing = rule != Some(RecoveryRule::Majority)
            && self.state.ballot == highest_ballot
            && highest_ballot.epoch > position.ballot.epoch
            && self.voted_for.is_some_and(|candidate_id| candidate_id != local_id && !host.is_suspected(candidate_id));
        // A former learner is not polled, so it may not hear its rival, and gets no request for its promise.
        let is_outbid_learner = !is_election
            && !configuration.contains_node(local_id.node_id)
            && highest_ballot > self.state.ballot
            && highest_ballot.is_recovery();
        let is_other_recovery_running = is_witnessing || is_outbid_learner;
        let should_defer = has_better_rival
            || is_other_recovery_running
            || rule == Some(RecoveryRule::Witnesses)
            || (is_election && !configuration.contains(local_id));
        let timeout_us = if is_other_recovery_running { WITNESS_TIMEOUT_US } else { DEFERRAL_TIMEOUT_US };
        let election = self.get_election();
        if !election.is_deferral_over {
            election.deferral = election.deferral.min(Deadline::after(now_us, timeout_us));
            if should_defer {
                return;
            }
        }
        let ballot =
            if is_election { highest_ballot.get_next_term() } else { highest_ballot.get_next_epoch(host.get_random()) };
        if let Some(ballot) = ballot {
            (election.next_round, election.backoff_exponent) = (Deadline::after(now_us, ROUND_INTERVAL_US), 1);
            self.start_campaign(ballot, false, host);
        }
    }

    fn start_campaign(&mut self, ballot: Ballot, is_transfer: bool, host: &mut impl Host) {
        self.raise_ballot(ballot, host);
        self.voted_for = Some(host.get_local().id);
        let election = self.get_election();
        election.phase = Phase::Campaigning;
        election.answers.iter_mut().for_each(|answer| answer.has_voted = false);
        self.request_votes(is_transfer, host);
    }

    fn request_votes(&self, is_transfer: bool, host: &mut impl Host) {
        let (ballot, position) = (self.state.ballot, self.log.get_last_position());
        for recipient in self.get_recipients(host) {
            Message::RequestVote { ballot, position, is_transfer }.send(&recipient, host);
        }
    }

    fn count_votes(&mut self, now_us: u64, host: &mut impl Host) {
        let ballot = self.state.ballot;
        if self.highest_reported_ballot > ballot || (ballot.is_recovery() && self.is_recovery_vetoed()) {
            return self.back_off(now_us, host);
        }
        let quorum = self.find_quorum(host, |answer| answer.has_voted).filter(|_| self.storage.is_promise_durable());
        let Some(Quorum { rule, is_disk_lost }) = quorum else {
            return self.get_election().phase = Phase::Campaigning;
        };
        let mut control = Control { ballot, configuration: None, recovery_rule: None };
        if ballot.is_recovery() {
            let voters = self.get_answers().iter().filter(|answer| answer.has_voted).map(|answer| &answer.member);
            let voters: Vec<&Member> = voters.chain([host.get_local()]).collect();
            let find_member =
                |node_id: NodeId| voters.iter().find(|voter| voter.id.node_id == node_id).map(|voter| **voter);
            control.configuration = self.log.get_configuration().map(|old| Box::new(old.with_identities(find_member)));
            control.recovery_rule = Some(rule);
        } else if rule != RecoveryRule::Majority {
            return;
        }
        let election = self.get_election();
        election.phase = match (rule, election.phase) {
            (RecoveryRule::Majority, _) | (_, Phase::Witnessed) | (RecoveryRule::AllNodes, Phase::HistoryChecked) => {
                let (answers, payload) = (std::mem::take(&mut election.answers), control.get_payload());
                return self.become_leader(now_us, control, &payload, &answers, host);
            }
            (RecoveryRule::AllNodes, _) => Phase::CheckingHistory(HistoryCheck { is_disk_lost }),
            (RecoveryRule::Witnesses, _) if election.is_deferral_over => Phase::AwaitingWitnesses,
            (RecoveryRule::Witnesses, _) => Phase::Campaigning,
        };
    }
}
