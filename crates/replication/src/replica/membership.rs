//! Replacing a voter and transferring leadership.
//!
//! A replacement has four steps: the new member catches up as a learner, the joint configuration commits, the final
//! configuration commits, and the old member is told. A new leader finishes a change that reached the log and forgets one
//! that did not.

use framelog_protocol::{Member, MemberId};

use super::progress::Progress;
use super::{Replica, RoleState};
use crate::Host;
use crate::configuration::{Configuration, Voters, has_distinct_servers};
use crate::deadline::Deadline;
use crate::message::Message;
use crate::segment::Control;

const TRANSFER_RETRY_US: u64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    #[error("this replica is not the leader")]
    NotLeader,
    #[error("the member is not a voter of this room")]
    NotVoter,
    #[error("the new member is a voter already, or on the server of a remaining voter")]
    ServerInUse,
    #[error("another membership change is not yet committed")]
    ChangeInProgress,
    #[error("no target is live and caught up")]
    NoTarget,
}

/// A replacement whose new member is still a learner.
#[derive(Clone, Debug, Hash)]
pub(super) struct Replacement {
    old_id: MemberId,
    new: Member,
    /// See [`Replica::expedite_replacement`].
    pub is_urgent: bool,
}

impl Replacement {
    fn apply(&self, voters: &Voters) -> Voters {
        voters.map(|voter| if voter.id == self.old_id { self.new } else { voter })
    }
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Transfer {
    target_id: MemberId,
    is_ordered: bool,
    /// When to send the order to campaign even if the target has not acknowledged the whole log. That saves a round trip.
    /// An order that overtook the target's sync would leave the last frame uncommitted until the election is over.
    retry: Deadline,
    timeout: Deadline,
}

impl Transfer {
    pub fn get_deadline(&self) -> Deadline {
        self.retry.min(self.timeout)
    }
}

impl Replica {
    /// Starts replacing the voter `old_id`, which may be the leader itself, with `new`.
    ///
    /// Repeating a call has no effect. A different call retargets a replacement whose new member is still a learner.
    /// The leader makes this call by itself when a voter's node answers under a new boot id.
    pub fn replace_member(
        &mut self,
        now_us: u64,
        old_id: MemberId,
        new: Member,
        host: &mut impl Host,
    ) -> Result<(), MembershipError> {
        let configuration = self.log.get_configuration().filter(|_| self.is_leader());
        let voters = configuration.ok_or(MembershipError::NotLeader)?.get_final_voters();
        let is_final_voter = |member_id| voters.iter().any(|voter| voter.id == member_id);
        let is_repeated = self.get_replacement().is_some_and(|(old, learner)| (old, learner.id) == (old_id, new.id));
        if is_repeated || (is_final_voter(new.id) && !is_final_voter(old_id)) {
            return Ok(());
        }
        if !self.is_configuration_settled() {
            return Err(MembershipError::ChangeInProgress);
        }
        if !is_final_voter(old_id) {
            return Err(MembershipError::NotVoter);
        }
        let replacement = Replacement { old_id, new, is_urgent: false };
        if new.id == old_id || !has_distinct_servers(&replacement.apply(voters)) {
            return Err(MembershipError::ServerInUse);
        }
        self.abort_replacement();
        let RoleState::Leader(leader) = &mut self.role else { return Err(MembershipError::NotLeader) };
        // A leader that is no voter can add itself. It has no progress to track.
        if new.id != leader.get_local().id {
            leader.peers.push(Progress::new(new, &self.log, self.log.get_length()));
        }
        leader.administration.replacement = Some(replacement);
        leader.needs_administration = true;
        self.handle_liveness_change(now_us, host);
        Ok(())
    }

    /// Notes that the copy which the learner replaces does not count, although this leader may hear its voter. The learner
    /// then waits for the prefix no longer than that of a dead voter.
    pub fn expedite_replacement(&mut self) {
        if let RoleState::Leader(leader) = &mut self.role
            && let Some(replacement) = &mut leader.administration.replacement
        {
            replacement.is_urgent = true;
        }
    }

    /// Drops the learner, if there is one. A change that has reached the log cannot be aborted.
    pub fn abort_replacement(&mut self) {
        if let RoleState::Leader(leader) = &mut self.role
            && let Some(replacement) = leader.administration.replacement.take()
        {
            leader.peers.retain(|peer| peer.member.id != replacement.new.id);
        }
    }

    /// Returns the voter being replaced and the learner that replaces it, until the joint configuration is appended.
    pub fn get_replacement(&self) -> Option<(MemberId, &Member)> {
        let RoleState::Leader(leader) = &self.role else { return None };
        leader.administration.replacement.as_ref().map(|replacement| (replacement.old_id, &replacement.new))
    }

    /// Returns whether there is a learner, or a configuration that is joint or not known to be committed.
    pub fn is_changing_membership(&self) -> bool {
        self.get_replacement().is_some() || !self.is_configuration_settled()
    }

    /// Returns the final configuration of a move whose joint configuration is known to be committed. Every later leader
    /// needs a majority of those voters, so they alone may choose one that appends it (condition 5).
    /// See journal/placement/joint-move-after-a-second-death.md.
    pub(super) fn find_committed_move_target(&self) -> Option<Configuration> {
        let (position, configuration) = self.log.get_configurations(self.log.get_length()).next()?;
        (configuration.is_move() && position.length <= self.commit_length)
            .then(|| Configuration::new(*configuration.get_final_voters()))
    }

    /// Returns how many of this leader's entries the peer has not acknowledged.
    pub fn get_peer_lag(&self, member_id: MemberId) -> Option<u32> {
        let RoleState::Leader(leader) = &self.role else { return None };
        let peer = leader.peers.iter().find(|peer| peer.member.id == member_id)?;
        Some(self.log.get_length() - peer.matched_length)
    }

    /// Hands leadership to `target_id`, or to the highest-ranked voter that is live and caught up. Proposals are
    /// refused until the target takes over, for about two round trips, or until a timeout.
    pub fn transfer_leadership(
        &mut self,
        now_us: u64,
        target_id: Option<MemberId>,
        host: &mut impl Host,
    ) -> Result<(), MembershipError> {
        self.update_peer_liveness(now_us, host);
        self.begin_transfer(now_us, target_id)?;
        self.advance(now_us, host);
        Ok(())
    }

    /// Returns the voter to which [`Self::transfer_leadership`] would hand over now.
    pub fn find_transfer_target(&self, target_id: Option<MemberId>) -> Option<MemberId> {
        let RoleState::Leader(leader) = &self.role else { return None };
        let is_ready =
            |peer: &Progress| peer.is_caught_up(self.log.get_length()) && peer.matched_length >= leader.first_length;
        let mut voter_ids = self.log.get_configuration()?.get_final_voters().iter().map(|voter| voter.id);
        voter_ids.find(|&voter_id| {
            target_id.is_none_or(|target_id| target_id == voter_id)
                && leader.peers.iter().any(|peer| peer.member.id == voter_id && is_ready(peer))
        })
    }

    fn begin_transfer(&mut self, now_us: u64, target_id: Option<MemberId>) -> Result<(), MembershipError> {
        let target_id = self.find_transfer_target(target_id);
        let RoleState::Leader(leader) = &mut self.role else { return Err(MembershipError::NotLeader) };
        if leader.administration.transfer.is_some() {
            return Ok(());
        }
        let target = target_id.and_then(|target_id| leader.find_peer(target_id)).ok_or(MembershipError::NoTarget)?;
        leader.administration.transfer = Some(Transfer {
            target_id: target.member.id,
            is_ordered: false,
            retry: Deadline::after(now_us, TRANSFER_RETRY_US + target.get_timeouts().get_sync_margin_us()),
            timeout: Deadline::after(now_us, target.get_timeouts().get_reply_timeout_us()),
        });
        leader.needs_administration = true;
        Ok(())
    }

    pub(super) fn advance_transfer(&mut self, now_us: u64, host: &mut impl Host) {
        let RoleState::Leader(leader) = &mut self.role else { return };
        let Some(transfer) = &mut leader.administration.transfer else { return };
        let target = leader.peers.iter().find(|peer| peer.member.id == transfer.target_id);
        let Some(target) = target.filter(|_| !transfer.timeout.is_due(now_us)) else {
            leader.administration.transfer = None;
            return;
        };
        if transfer.retry.is_due(now_us) || (target.matched_length == self.log.get_length() && !transfer.is_ordered) {
            transfer.is_ordered = true;
            transfer.retry = Deadline::after(now_us, TRANSFER_RETRY_US);
            Message::Transfer { position: self.log.get_last_position() }.send(&target.member, host);
        }
    }

    /// Adds `sender` as a learner if it is a new boot of a voter's node, or of the learner's.
    pub(super) fn rejoin_restarted_node(&mut self, now_us: u64, sender: &Member, host: &mut impl Host) {
        let replacement = self.get_replacement();
        if host.is_suspected(sender.id) || replacement.is_some_and(|(_, learner)| !host.is_suspected(learner.id)) {
            return;
        }
        let is_previous_boot = |member: &Member| member.id.node_id == sender.id.node_id && host.is_suspected(member.id);
        let voter_id = self.get_members().find(|voter| is_previous_boot(voter)).map(|voter| voter.id);
        let replaced_id = replacement.filter(|(_, learner)| is_previous_boot(learner)).map(|(old_id, _)| old_id);
        if let Some(old_id) = voter_id.or(replaced_id) {
            // After a refusal the next poll or probe leads here again.
            let _ = self.replace_member(now_us, old_id, *sender, host);
        }
    }

    /// Sets `has_joined` once a committed configuration names a boot of this disk. An uncommitted one proves nothing: a
    /// deposed leader can append it to a log that lacks its successor's entries. See
    /// journal/recovery/committed-readmission.md.
    #[cold]
    pub(super) fn record_committed_admission(&mut self, host: &mut impl Host) {
        let node_id = host.get_local().id.node_id;
        let is_local =
            |member: &Member| member.id.node_id == node_id && host.get_disk_boots().contains(&member.id.boot_id);
        // Nothing precedes entry 0, so its voters need not know that it is committed.
        if self.log.get_configurations(self.commit_length.max(1)).any(|(_, voters)| voters.get_members().any(is_local))
        {
            self.state.has_joined = true;
            self.write_state(host);
        }
    }

    fn is_configuration_settled(&self) -> bool {
        let newest = self.log.get_configurations(self.log.get_length()).next();
        newest
            .is_some_and(|(position, configuration)| position.length <= self.commit_length && !configuration.is_joint())
    }

    /// Takes the next step of a membership change. Returns true if there is none left.
    pub(super) fn advance_membership(&mut self, now_us: u64, host: &mut impl Host) -> bool {
        let needs_prefix = !self.may_promote_without_prefix();
        let RoleState::Leader(leader) = &mut self.role else { return true };
        let Some((position, configuration)) = self.log.get_configurations(self.log.get_length()).next() else {
            return true;
        };
        // Until it commits an entry of its own, a leader cannot rule out a competing change by a predecessor.
        if self.commit_length < position.length.max(leader.first_length) {
            return false;
        }
        let voters = *configuration.get_final_voters();
        if configuration.is_joint() {
            self.append_configuration(now_us, Configuration::new(voters), None, host);
            return false;
        }
        if let Some(replacement) = &leader.administration.replacement {
            let learner = leader.peers.iter().find(|peer| peer.member.id == replacement.new.id);
            let is_ready =
                |learner: &Progress| learner.is_caught_up(self.commit_length) && (learner.has_prefix || !needs_prefix);
            if learner.is_none_or(is_ready) {
                let joint = Configuration::new_joint(voters, replacement.apply(&voters));
                let learner_time = learner.map_or(0, |learner| learner.admission_time);
                let times = voters.map(|voter| if voter.id == replacement.old_id { learner_time } else { 0 });
                leader.administration.replacement = None;
                self.append_configuration(now_us, joint, (learner_time > 0).then(|| Box::new(times)), host);
            }
            return false;
        }
        let is_voter = leader.local_half_mask != 0;
        let departed: Vec<Progress> = leader.peers.extract_if(.., |peer| peer.half_mask == 0).collect();
        departed.iter().for_each(|peer| self.send_status(&peer.member, host));
        if !is_voter {
            // Without a target, the next acknowledgement leads to another attempt.
            let _ = self.begin_transfer(now_us, None);
        }
        is_voter
    }

    fn append_configuration(
        &mut self,
        now_us: u64,
        configuration: Configuration,
        admission_times: Option<Box<[u64; 3]>>,
        host: &mut impl Host,
    ) {
        assert!(self.is_current_leader(), "a leader changes the configuration before its first commit");
        self.append_control(Control { admission_times, ..Control::new(self.state.ballot, Some(configuration)) }, host);
        self.apply_configuration(now_us, host);
    }

    pub(super) fn append_control(&mut self, control: Control, host: &mut impl Host) {
        let payload = control.get_payload();
        self.log.push_control(control.into(), &payload);
        self.write_new_entries(self.log.get_length() - 1, host);
    }

    /// Makes the leader count the voters of the newest configuration.
    pub(super) fn apply_configuration(&mut self, now_us: u64, host: &impl Host) {
        if let (RoleState::Leader(leader), Some(configuration)) = (&mut self.role, self.log.get_configuration()) {
            leader.half_count = configuration.get_halves().len() as u8;
            leader.local_half_mask = configuration.get_half_mask(leader.get_local().id);
            for peer in &mut leader.peers {
                peer.half_mask = configuration.get_half_mask(peer.member.id);
            }
        }
        self.update_peer_liveness(now_us, host);
    }
}
