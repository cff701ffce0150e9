//! A replica without a leader. It polls the nodes of its newest configuration until an election or a recovery is possible.
//!
//! Polls and their answers both carry the sender's status, so each node learns who has the best log, and that node
//! campaigns. A node with a newer configuration has a better log, so it always takes precedence.

use framelog_protocol::{Member, NodeId};

use super::voting::GrantedVote;
use super::{Recoverability, Replica, RoleState};
use crate::configuration::Configuration;
use crate::deadline::Deadline;
use crate::message::Message;
use crate::quorum::{Answer, Quorum};
use crate::segment::Control;
use crate::status::{Status, Vote};
use crate::timeouts::{Retries, Timeouts, apply_backoff};
use crate::{Ballot, Host, Loss};

/// Both halves of a configuration, and a few former members.
pub(super) const MAX_ANSWER_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum CandidateState {
    Polling,
    /// The replica has voted, or lost a campaign, and does nothing before its next round.
    Yielding,
    /// See `election`.
    Electing,
    /// See `recovery`.
    Recovering,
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
    /// The latest status of each live node, in the order of node ids. A recovery also keeps those of suspected nodes.
    answers: Vec<Answer>,
    /// The members' nodes that count as answers without a log. A change ends a running recovery (condition 4).
    forgotten_ids: Vec<NodeId>,
    next_round: Deadline,
    retries: Retries,
    deferral: Deferral,
    /// Until then a campaign that began without a poll repeats its requests. Checked on demand.
    transfer_timeout: Deadline,
    /// As of the latest step.
    pub recoverability: Recoverability,
    /// Likewise. It excludes a verdict of another replica.
    pub loss: Option<Loss>,
}

impl Candidate {
    pub fn new(state: CandidateState, first_round_us: u64) -> Box<Self> {
        Box::new(Self {
            state,
            vote: None,
            answers: Vec::new(),
            forgotten_ids: Vec::new(),
            next_round: Deadline::after(first_round_us, 0),
            retries: Retries::default(),
            deferral: Deferral::NotStarted,
            transfer_timeout: Deadline::NEVER,
            recoverability: Recoverability::Unknown,
            loss: None,
        })
    }

    pub fn get_deadline(&self) -> Deadline {
        if let Deferral::Until(deadline) = self.deferral { deadline.min(self.next_round) } else { self.next_round }
    }

    pub fn get_answers(&self) -> &[Answer] {
        &self.answers
    }

    /// Schedules the first repetition of new vote requests.
    fn restart_rounds(&mut self, now_us: u64) {
        self.retries = Retries::default();
        self.next_round = Deadline::after(now_us, self.retries.take_interval_us());
    }
}

impl Replica {
    pub(super) fn become_candidate(&mut self, now_us: u64) {
        self.set_role(RoleState::Candidate(Candidate::new(CandidateState::Polling, now_us)));
    }

    /// Ends an election, a recovery or a leadership, and yields to the rival that ended it.
    pub(super) fn back_off(&mut self, now_us: u64, host: &mut impl Host) {
        let delay_us = self.measure_timeouts(host).get_backoff_us(self.count_failed_attempts(), host.get_random());
        let mut candidate = Candidate::new(CandidateState::Yielding, now_us + delay_us);
        if self.get_recoverability() == Some(Recoverability::Unrecoverable) {
            candidate.recoverability = Recoverability::Unrecoverable;
        }
        self.set_role(RoleState::Candidate(candidate));
    }

    /// Returns whether this replica has voted in an election so recently that the winner's first append cannot have arrived.
    pub(super) fn has_just_voted(&self, now_us: u64, host: &impl Host) -> bool {
        let RoleState::Candidate(candidate) = &self.role else { return false };
        // The vote has postponed the next round by the campaign timeout.
        let timeouts = self.measure_timeouts(host);
        candidate.state == CandidateState::Yielding
            && candidate.vote.is_some()
            && !self.state.ballot.is_recovery()
            && !candidate.next_round.is_due(now_us + timeouts.get_campaign_timeout_us() - timeouts.get_exchange_us())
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

    /// Like [`Self::get_candidate_configuration`], but without the outgoing half of a move that is known to be committed.
    pub(super) fn get_deciding_configuration(&self) -> Option<Configuration> {
        let configuration = self.get_candidate_configuration()?;
        self.find_committed_move_target().or_else(|| Some(configuration.clone()))
    }

    pub(super) fn get_candidate(&mut self) -> &mut Candidate {
        let RoleState::Candidate(candidate) = &mut self.role else { unreachable!("the replica is a candidate") };
        candidate
    }

    pub(super) fn get_answers(&self) -> &[Answer] {
        if let RoleState::Candidate(candidate) = &self.role { candidate.get_answers() } else { &[] }
    }

    pub(super) fn get_forgotten_ids(&self) -> &[NodeId] {
        if let RoleState::Candidate(candidate) = &self.role { &candidate.forgotten_ids } else { &[] }
    }

    fn list_forgotten_nodes(&self, host: &impl Host) -> Vec<NodeId> {
        self.get_members().map(|member| member.id.node_id).filter(|node_id| host.is_forgotten(*node_id)).collect()
    }

    /// Keeps the latest `status` of `sender`.
    pub(super) fn add_answer(&mut self, sender: &Member, status: Status, host: &impl Host) {
        // A boot that the log names has run since before the campaign.
        let (ballot, is_voter) = (self.state.ballot, self.is_voter(sender.id));
        let Candidate { answers, state, .. } = self.get_candidate();
        let search = answers.binary_search_by_key(&sender.id.node_id, |known| known.member.id.node_id);
        let known = search.ok().map(|index| &answers[index]).filter(|known| known.member.id == sender.id);
        let is_recovering = *state == CandidateState::Recovering;
        let is_awaited = is_recovering && known.is_some();
        let is_ignored = host.is_forgotten(sender.id.node_id) || (host.is_suspected(sender.id) && !is_awaited);
        if sender.id.node_id == host.get_local().id.node_id || is_ignored {
            return;
        }
        // An older status may arrive after the vote.
        let has_voted =
            (status.ballot, status.vote) == (ballot, Vote::Granted) || known.is_some_and(|known| known.has_voted);
        let is_late = is_recovering && !is_voter && known.is_none_or(|known| known.is_late);
        let answer = Answer { member: *sender, status, has_voted, is_late };
        match search {
            Ok(index) => answers[index] = answer,
            Err(index) if answers.len() < MAX_ANSWER_COUNT => answers.insert(index, answer),
            Err(_) => {}
        }
    }

    /// Returns the ballot that this replica's next campaign must exceed.
    pub(super) fn get_highest_ballot(&self) -> Ballot {
        self.state.ballot.max(self.highest_reported_ballot)
    }

    pub(super) fn advance_candidate(&mut self, now_us: u64, host: &mut impl Host) {
        let forgotten_ids = self.list_forgotten_nodes(host);
        let RoleState::Candidate(candidate) = &mut self.role else { return };
        if candidate.forgotten_ids != forgotten_ids {
            candidate.answers.retain(|answer| !forgotten_ids.contains(&answer.member.id.node_id));
            candidate.forgotten_ids = forgotten_ids;
            if candidate.state == CandidateState::Recovering {
                return self.back_off(now_us, host);
            }
        }
        // A promise is on disk, so it stays valid while its node is suspected.
        if candidate.state != CandidateState::Recovering {
            candidate.answers.retain(|answer| !host.is_suspected(answer.member.id));
        }
        if matches!(candidate.deferral, Deferral::Until(deadline) if deadline.is_due(now_us)) {
            candidate.deferral = Deferral::Over;
        }
        let has_lost_candidate = candidate.state == CandidateState::Yielding
            && candidate.vote.is_some()
            && self.voted_for.is_some_and(|candidate_id| host.is_suspected(candidate_id));
        let is_round_due = candidate.next_round.is_due(now_us) || has_lost_candidate;
        self.update_recoverability(host);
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
            CandidateState::Recovering => self.advance_recovery(now_us, host),
        }
    }

    /// Repeats the poll, or the vote requests of a campaign that can still succeed.
    fn start_round(&mut self, now_us: u64, host: &mut impl Host) {
        let (has_log, has_late_member) = (self.log.get_length() > 0, self.has_late_member());
        let candidate = self.get_candidate();
        let interval_us = candidate.retries.take_interval_us();
        candidate.next_round = if has_log { Deadline::after(now_us, interval_us) } else { Deadline::NEVER };
        if candidate.transfer_timeout.is_armed() && !candidate.transfer_timeout.is_due(now_us) {
            candidate.next_round = candidate.next_round.min(candidate.transfer_timeout);
            return self.request_votes(true, host);
        }
        let can_succeed = match candidate.state {
            CandidateState::Electing => self.can_win_election(host),
            CandidateState::Recovering if !has_late_member => self.can_finish_recovery(host),
            // The answers are kept, so a late member counts in the next attempt.
            CandidateState::Polling | CandidateState::Yielding | CandidateState::Recovering => {
                candidate.state = CandidateState::Polling;
                candidate.answers.retain(|answer| !host.is_suspected(answer.member.id));
                candidate.answers.iter_mut().for_each(|answer| answer.is_late = false);
                self.request_absence_records(host);
                return self.get_recipients(host).iter().for_each(|recipient| self.send_poll(recipient, host));
            }
        };
        if can_succeed { self.request_votes(false, host) } else { self.back_off(now_us, host) }
    }

    /// Returns one member for each other node that is in the configuration or has answered, preferring its live boot.
    fn get_recipients(&self, host: &impl Host) -> Vec<Member> {
        let mut recipients: Vec<Member> = self.get_answers().iter().map(|answer| answer.member).collect();
        // A poll for an earlier boot of the candidate would deny the vote for it.
        let vote = if let RoleState::Candidate(candidate) = &self.role { candidate.vote.as_ref() } else { None };
        for member in self.get_members().filter(|member| member.id.node_id != host.get_local().id.node_id) {
            let member =
                vote.map(|vote| &vote.candidate).filter(|new| new.id.node_id == member.id.node_id).unwrap_or(member);
            if recipients.iter().all(|recipient| recipient.id.node_id != member.id.node_id) {
                recipients.push(*member);
            }
        }
        recipients
    }

    fn consider_campaign(&mut self, now_us: u64, host: &mut impl Host) {
        let quorum = self.find_quorum(host, |answer| self.is_supporter(answer));
        let Some(quorum) = quorum.filter(|_| self.find_missing_prefix().is_none()) else {
            return self.get_candidate().deferral = Deferral::NotStarted;
        };
        let delay_end = (quorum == Quorum::AllNodes).then(|| self.recovery_delay.poll_end(now_us, host)).flatten();
        let is_election = self.can_start_election(quorum);
        let reason = if is_election {
            self.find_election_deferral(host)
        } else if delay_end.is_none() && self.can_start_recovery(now_us, quorum, host) {
            self.find_recovery_deferral(quorum, host)
        } else {
            let candidate = self.get_candidate();
            candidate.next_round = candidate.next_round.min(delay_end.unwrap_or(Deadline::NEVER));
            return candidate.deferral = Deferral::NotStarted;
        };
        let (timeouts, highest_ballot) = (self.measure_timeouts(host), self.get_highest_ballot());
        let timeout_us = match reason {
            Some(DeferralReason::OtherRecoveryRunning) => {
                let attempt_count = self.state.ballot.count_attempts_since(self.log.get_last_position().ballot);
                apply_backoff(timeouts.get_promise_timeout_us(), attempt_count.saturating_sub(1))
            }
            _ => timeouts.get_campaign_timeout_us(),
        };
        let (candidate, deadline) = (self.get_candidate(), Deadline::after(now_us, timeout_us));
        candidate.deferral = match candidate.deferral {
            Deferral::NotStarted => Deferral::Until(deadline),
            Deferral::Until(earlier_deadline) => Deferral::Until(earlier_deadline.min(deadline)),
            Deferral::Over => Deferral::Over,
        };
        if reason.is_some() && candidate.deferral != Deferral::Over {
            return;
        }
        let ballot = match quorum {
            _ if is_election => highest_ballot.get_next_term(),
            Quorum::AllNodes => highest_ballot.get_next_generation(host.get_random()),
            Quorum::Voters | Quorum::Successors => highest_ballot.get_next_epoch(host.get_random()),
        };
        if let Some(ballot) = ballot {
            tracing::debug!(?quorum, ballot.epoch, ballot.term, "starting a campaign");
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
        self.set_role(RoleState::Candidate(candidate));
        self.start_campaign(ballot, true, host);
    }

    fn start_campaign(&mut self, ballot: Ballot, is_transfer: bool, host: &mut impl Host) {
        if self.is_rival_generation_excluded() {
            self.unopposed_epoch = ballot.epoch;
        }
        self.raise_ballot(ballot, host);
        self.voted_for = Some(host.get_local().id);
        let candidate = self.get_candidate();
        candidate.state = if ballot.is_recovery() { CandidateState::Recovering } else { CandidateState::Electing };
        candidate.answers.iter_mut().for_each(|answer| answer.has_voted = false);
        self.request_votes(is_transfer, host);
    }

    fn request_votes(&self, is_transfer: bool, host: &mut impl Host) {
        let (ballot, position) = (self.state.ballot, self.log.get_last_position());
        for recipient in self.get_recipients(host) {
            Message::RequestVote { ballot, position, is_transfer }.send(&recipient, host);
        }
    }

    /// Ends a successful campaign, with `control` as the leader's first entry.
    pub(super) fn win_campaign(&mut self, now_us: u64, control: Control, host: &mut impl Host) {
        if self.find_missing_prefix().is_some() {
            return self.back_off(now_us, host);
        }
        let (answers, payload) = (std::mem::take(&mut self.get_candidate().answers), control.get_payload());
        self.become_leader(now_us, control, &payload, &answers, host);
    }
}
