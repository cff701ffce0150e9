//! Raft's election: two voters that have not restarted choose the leader of the next term. It needs no disk write.

use super::candidate::DeferralReason;
use super::{Replica, RoleState};
use crate::Host;
use crate::ballot::Position;
use crate::quorum::Quorum;
use crate::segment::Control;
use crate::status::Activity;

impl Replica {
    /// A log enters an epoch only through that epoch's recovery entry, so a newer promise rules out an election.
    pub(super) fn can_start_election(&self, quorum: Quorum) -> bool {
        quorum == Quorum::Voters && self.get_highest_ballot().epoch == self.log.get_last_position().ballot.epoch
    }

    pub(super) fn find_election_deferral(&self, host: &impl Host) -> Option<DeferralReason> {
        (self.has_higher_ranked_candidate(&[Activity::Electable], host) || !self.is_voter(host.get_local().id))
            .then_some(DeferralReason::BetterCampaignPossible)
    }

    pub(super) fn can_win_election(&self, host: &impl Host) -> bool {
        self.find_quorum(host, |answer| self.may_vote(answer)) == Some(Quorum::Voters)
    }

    pub(super) fn advance_election(&mut self, now_us: u64, host: &mut impl Host) {
        if self.count_votes(host) == Some(Quorum::Voters) {
            self.win_campaign(now_us, Control::new(self.state.ballot, self.find_committed_move_target()), host);
        }
    }

    /// Starts the election that the leader, whose log ends at `position`, has ordered.
    pub(super) fn handle_transfer(&mut self, now_us: u64, position: Position, host: &mut impl Host) {
        let is_current = position.ballot == self.state.ballot && position == self.log.get_last_position();
        if let (RoleState::Follower(_), true, Some(ballot)) = (&self.role, is_current, position.ballot.get_next_term())
            && self.get_candidate_configuration().is_some()
        {
            self.take_over(now_us, ballot, host);
        }
    }
}
