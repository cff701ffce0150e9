//! Which of a candidate's answers support it, and which quorum they form.

use arrayvec::ArrayVec;

use super::Replica;
use super::candidate::MAX_ANSWER_COUNT;
use crate::Host;
use crate::deletion::Deletion;
use crate::quorum::{Answer, Quorum, QuorumOptions, find_quorum};
use crate::status::{Activity, Vote};

impl Replica {
    pub(super) fn create_own_answer(&self, host: &impl Host) -> Answer {
        let member = *host.get_local();
        Answer { member, status: self.get_status(member.id, host), has_voted: true, is_late: false }
    }

    /// Returns the strongest quorum among this replica and the answers selected by `predicate`.
    pub(super) fn find_quorum(&self, host: &impl Host, predicate: impl Fn(&Answer) -> bool) -> Option<Quorum> {
        // A node that may have deleted the room is not even the third one of a recovery by all: one log may be a backup's.
        let is_usable = |answer: &Answer| predicate(answer) && self.get_deletion(answer) != Deletion::Possible;
        self.find_quorum_without_watermarks(host, is_usable)
    }

    /// Like [`Self::find_quorum`], as if no node had deleted a tombstone.
    pub(super) fn find_quorum_without_watermarks(
        &self,
        host: &impl Host,
        predicate: impl Fn(&Answer) -> bool,
    ) -> Option<Quorum> {
        let own_answer = self.create_own_answer(host);
        let supporters: ArrayVec<&Answer, { MAX_ANSWER_COUNT + 1 }> =
            self.get_answers().iter().filter(|answer| predicate(answer)).chain([&own_answer]).collect();
        let counts_successors = self.is_log_generation(self.get_highest_ballot());
        let (forgotten_ids, counts_unknown_boots) = (self.get_forgotten_ids(), self.is_rival_generation_excluded());
        let options = QuorumOptions { forgotten_ids, counts_successors, counts_unknown_boots };
        find_quorum(&self.get_deciding_configuration()?, options, &supporters)
    }

    /// Returns whether the node of `answer` may have deleted the room's tombstone. No other answer affects that.
    pub(super) fn get_deletion(&self, Answer { member, status, .. }: &Answer) -> Deletion {
        let voters = self.get_members().filter(|voter| voter.id.node_id == member.id.node_id);
        let covered_voters = voters.filter(|voter| status.covers(voter.id));
        let deletions = covered_voters.map(|voter| Deletion::from_status(status, voter.id, &self.log));
        deletions.max().unwrap_or(Deletion::Excluded)
    }

    /// Returns whether the node of `answer` would vote for this replica in a new ballot.
    pub(super) fn is_supporter(&self, answer: &Answer) -> bool {
        let (status, position) = (&answer.status, self.log.get_last_position());
        !status.has_leader(position) && status.position <= position && status.activity != Activity::Ended
    }

    /// Returns whether the node of `answer` has a vote that counts in the running campaign, or can still give one.
    pub(super) fn may_vote(&self, answer: &Answer) -> bool {
        let (Answer { status, has_voted, is_late, .. }, ballot) = (answer, self.state.ballot);
        self.is_supporter(answer)
            && !is_late
            && (*has_voted || status.ballot < ballot || (status.ballot, status.vote) == (ballot, Vote::Pending))
    }

    /// Returns the quorum that has voted in the running campaign.
    pub(super) fn count_votes(&self, host: &impl Host) -> Option<Quorum> {
        self.find_quorum(host, |answer| answer.has_voted && !answer.is_late)
            .filter(|_| self.storage.is_promise_durable())
    }

    /// Returns whether a node with one of `activities` has a better log, or an equal one and a better rank.
    pub(super) fn has_higher_ranked_candidate(&self, activities: &[Activity], host: &impl Host) -> bool {
        let Some(configuration) = self.log.get_configuration() else { return false };
        let (position, local_rank) = (self.log.get_last_position(), configuration.get_rank(host.get_local().id));
        self.get_answers().iter().any(|Answer { member, status, .. }| {
            let wins_tie = status.position == position && configuration.get_rank(member.id) < local_rank;
            // A recovery waits for the best log, but an election need not.
            let is_bypassed = activities == [Activity::Electable] && self.should_bypass_member(member.id, host);
            activities.contains(&status.activity) && (status.position > position || wins_tie) && !is_bypassed
        })
    }
}
