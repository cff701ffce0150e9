//! The voter's side of elections and recoveries. A vote for term 0 is the promise of an epoch, and waits for the disk.

use framelog_protocol::Member;

use super::candidate::{Candidate, CandidateState};
use super::{Replica, RoleState};
use crate::ballot::Position;
use crate::deadline::Deadline;
use crate::timeouts::Timeouts;
use crate::{Ballot, Host};

#[derive(Clone, Debug, Hash)]
pub(super) struct GrantedVote {
    /// The end of the candidate's log.
    pub position: Position,
    /// Until then the promise to a live candidate keeps this replica from supporting a worse log. Checked on demand.
    promise_timeout: Deadline,
    pub candidate: Member,
    is_sent: bool,
}

impl Replica {
    pub(super) fn handle_vote_request(
        &mut self,
        now_us: u64,
        sender: &Member,
        ballot: Ballot,
        position: Position,
        is_transfer: bool,
        host: &mut impl Host,
    ) {
        let is_new_election = ballot > self.state.ballot && !ballot.is_recovery();
        self.check_leader_link(now_us, |leader_id| is_new_election && leader_id != sender.id, host);
        let has_other_leader = self.get_leader().is_some_and(|leader| leader.id != sender.id)
            && self.state.ballot.epoch >= position.ballot.epoch;
        let is_preferred = !ballot.is_recovery() || !self.has_promised_better_log(now_us, position, host);
        if ballot > self.state.ballot
            && position >= self.get_effective_position()
            && self.find_missing_prefix().is_none_or(|prefix| position.length >= prefix.length)
            && (is_transfer || (!has_other_leader && is_preferred))
        {
            self.raise_ballot(ballot, host);
            self.voted_for = Some(sender.id);
            let timeouts = Timeouts::measure(self.get_contacts().chain([sender]).map(|member| member.id), host);
            let is_bypassed = !ballot.is_recovery() && self.should_bypass_member(sender.id, host);
            let wait_us = if is_bypassed { 0 } else { timeouts.get_campaign_timeout_us() };
            let mut candidate = Candidate::new(CandidateState::Yielding, now_us + wait_us);
            let promise_timeout = Deadline::after(now_us, timeouts.get_promise_timeout_us());
            candidate.vote = Some(GrantedVote { position, promise_timeout, candidate: *sender, is_sent: false });
            self.set_role(RoleState::Candidate(candidate));
        } else {
            self.send_status(sender, host);
        }
    }

    pub(super) fn send_durable_vote(&mut self, host: &mut impl Host) {
        if self.storage.is_promise_durable()
            && let Some(vote) = self.get_candidate().vote.as_mut().filter(|vote| !vote.is_sent)
        {
            vote.is_sent = true;
            let candidate = vote.candidate;
            self.send_status(&candidate, host);
        }
    }

    /// Returns whether this replica has recently promised an epoch to a live candidate whose log exceeds `position`.
    ///
    /// Candidates with different configurations may not hear each other. They would otherwise take the promises from each
    /// other faster than a slow node answers.
    pub(super) fn has_promised_better_log(&self, now_us: u64, position: Position, host: &impl Host) -> bool {
        let RoleState::Candidate(candidate) = &self.role else { return false };
        candidate.vote.as_ref().is_some_and(|vote| vote.position > position && !vote.promise_timeout.is_due(now_us))
            && self.state.ballot.is_recovery()
            && self.voted_for.is_some_and(|candidate_id| !host.is_suspected(candidate_id))
    }
}
