//! Following a leader, as a voter or a learner.

use framelog_protocol::{Member, MemberId, Reader};

use super::held_appends::{HeldAppend, HeldAppends};
use super::{Replica, RoleState};
use crate::ballot::Position;
use crate::deadline::Deadline;
use crate::message::Message;
use crate::segment::Segment;
use crate::{Ballot, Handle, HandleIssuer, Host, ReceivedAppend};

/// A follower that has had no append for this long polls its leader. Peer liveness cannot reveal that a running node
/// has dropped the room, or dropped this follower from it.
const IDLE_CHECK_INTERVAL_US: u64 = 1_000_000;

/// How long a follower stays with a leader that was already suspected when its append arrived.
const SUSPECTED_LEADER_TIMEOUT_US: u64 = 10_000;

#[derive(Clone, Debug, Hash)]
#[repr(C)] // Keeps the fields of the hot path together.
pub(super) struct Follower {
    /// The length of the prefix known to equal this leader's log.
    matched_length: u32,
    /// The length of the latest acknowledgement, or of the latest short append, which the node acknowledges.
    acknowledged_length: u32,
    /// It lasts as long as this state, which a change of the ballot or of the leader replaces.
    handle: Option<Handle>,
    /// Set by an append without new entries: the leader lacks an acknowledgement.
    is_acknowledgement_requested: bool,
    has_recent_append: bool,
    /// The `has_prefix` of the latest acknowledgement.
    has_acknowledged_prefix: bool,
    idle_check: Deadline,
    held_appends: Option<Box<HeldAppends>>,
    pub leader: Member,
}

impl Follower {
    #[inline]
    pub fn get_deadline(&self) -> Deadline {
        self.idle_check
    }

    #[inline]
    pub fn has_unacknowledged_entries(&self) -> bool {
        self.acknowledged_length < self.matched_length
    }

    /// Returns the handle if the first `length` entries are the leader's, and no acknowledgement is due.
    #[inline]
    pub fn get_handle_if_acknowledged(&self, length: u32) -> Option<Handle> {
        let is_acknowledged = (self.matched_length, self.acknowledged_length) == (length, length)
            && !self.is_acknowledgement_requested
            && self.has_acknowledged_prefix;
        self.handle.filter(|_| is_acknowledged)
    }

    /// Notes that short appends have extended the log to `length`.
    pub fn record_buffered_appends(&mut self, length: u32) {
        (self.matched_length, self.acknowledged_length, self.has_recent_append) = (length, length, true);
    }

    /// Returns a held append that no gap precedes any longer.
    fn take_held_append(&mut self) -> Option<HeldAppend> {
        self.held_appends.take_if(|held| held.is_empty());
        self.held_appends.as_mut()?.take_next(self.matched_length)
    }
}

impl Replica {
    /// Gives a follower a handle for `slot_index`, unless it has one. Its next acknowledgement tells the leader.
    pub fn assign_handle(&mut self, issuer: &mut HandleIssuer, slot_index: u32) {
        if let RoleState::Follower(follower) = &mut self.role {
            follower.handle = follower.handle.or_else(|| issuer.issue_handle(slot_index));
        }
    }

    /// Returns whether the log now has the entries of `append`. The caller acknowledges them once the WAL is durable.
    #[inline]
    pub fn handle_short_append(
        &mut self,
        now_us: u64,
        sender_id: MemberId,
        append: &ReceivedAppend,
        host: &mut impl Host,
    ) -> bool {
        let is_handle_current = matches!(&self.role, RoleState::Follower(follower)
            if follower.handle == Some(append.handle) && follower.leader.id == sender_id);
        let Ok(segment) = Segment::decode(&mut Reader::new(append.segment_bytes)) else { return false };
        let previous = Position { ballot: self.state.ballot, length: segment.start };
        if !(is_handle_current && segment.control.is_none() && self.has_prefix() && self.log.contains(previous)) {
            return false;
        }
        self.merge_append(&segment, host);
        let RoleState::Follower(follower) = &mut self.role else { return false };
        let is_accepted = follower.matched_length >= segment.end;
        if is_accepted {
            follower.acknowledged_length = follower.acknowledged_length.max(segment.end);
            (follower.has_recent_append, follower.is_acknowledgement_requested) = (true, false);
        }
        self.advance(now_us, host);
        is_accepted
    }

    /// Handles an append from `leader`, which this replica follows.
    #[inline]
    pub(super) fn handle_append(
        &mut self,
        leader: &Member,
        previous_ballot: Ballot,
        segment: &Segment,
        host: &mut impl Host,
    ) {
        let RoleState::Follower(follower) = &mut self.role else { return };
        let previous = Position { ballot: previous_ballot, length: segment.start };
        if !self.log.contains(previous) {
            if segment.end > segment.start {
                follower.held_appends.get_or_insert_default().insert(previous_ballot, segment);
            }
            let hint = self.log.get_position(self.log.get_match_bound(previous));
            return Message::Reject { ballot: self.state.ballot, start: segment.start, hint }.send(leader, host);
        }
        let has_held_appends = follower.held_appends.is_some();
        self.merge_append(segment, host);
        if has_held_appends {
            self.merge_held_appends(host);
        }
    }

    #[cold]
    fn merge_held_appends(&mut self, host: &mut impl Host) {
        while let RoleState::Follower(follower) = &mut self.role
            && let Some(append) = follower.take_held_append()
        {
            let segment = append.get_segment();
            if self.log.contains(Position { ballot: append.previous_ballot, length: segment.start }) {
                self.merge_append(&segment, host);
            }
        }
    }

    /// Makes the log, which equals the leader's up to `segment.start`, contain `segment`.
    #[inline(always)]
    fn merge_append(&mut self, segment: &Segment, host: &mut impl Host) {
        let Some(merge) = self.log.merge(segment, self.commit_length) else { return };
        let RoleState::Follower(follower) = &mut self.role else { return };
        follower.matched_length = follower.matched_length.max(segment.end).min(self.log.get_length());
        follower.is_acknowledgement_requested |= merge.first_new_index == segment.end;
        if merge.is_truncated {
            self.storage.truncate(merge.first_new_index);
        }
        self.commit_length = self.commit_length.max(segment.commit_length);
        if merge.first_new_index < segment.end {
            self.write_new_entries(merge.first_new_index, host);
        }
    }

    /// Takes note of a message from the leader of `ballot`, and returns whether this replica follows it.
    #[inline]
    pub(super) fn follow_leader(&mut self, now_us: u64, leader: &Member, ballot: Ballot, host: &mut impl Host) -> bool {
        if ballot > self.state.ballot || matches!(self.role, RoleState::Candidate(_)) {
            self.become_follower(now_us, leader, ballot, host);
        }
        let RoleState::Follower(follower) = &mut self.role else { return false };
        follower.has_recent_append = true;
        true
    }

    /// Notes that the first `length` entries are the leader's, and has that acknowledged.
    pub(super) fn acknowledge_match(&mut self, length: u32) {
        if let RoleState::Follower(follower) = &mut self.role {
            follower.matched_length = follower.matched_length.max(length).min(self.log.get_length());
            follower.is_acknowledgement_requested = true;
        }
    }

    fn become_follower(&mut self, now_us: u64, leader: &Member, ballot: Ballot, host: &mut impl Host) {
        if ballot > self.state.ballot {
            self.raise_ballot(ballot, host);
        }

        let delay_us = if host.is_suspected(leader.id) { SUSPECTED_LEADER_TIMEOUT_US } else { IDLE_CHECK_INTERVAL_US };
        self.set_role(RoleState::Follower(Follower {
            matched_length: 0,
            acknowledged_length: 0,
            handle: None,
            is_acknowledgement_requested: false,
            has_recent_append: false,
            has_acknowledged_prefix: true,
            idle_check: Deadline::after(now_us, delay_us),
            held_appends: None,
            leader: *leader,
        }));
    }

    #[inline]
    pub(super) fn advance_follower(&mut self, now_us: u64, host: &mut impl Host) {
        let has_prefix = self.has_prefix();
        let RoleState::Follower(follower) = &mut self.role else { return };
        let length = follower.matched_length.min(self.storage.get_durable_length());
        let has_prefix_changed = std::mem::replace(&mut follower.has_acknowledged_prefix, has_prefix) != has_prefix;
        if length > follower.acknowledged_length || follower.is_acknowledgement_requested || has_prefix_changed {
            follower.acknowledged_length = length;
            follower.is_acknowledgement_requested = false;
            let commit_length = self.commit_length.min(follower.matched_length);
            let (ballot, handle) = (self.state.ballot, follower.handle);
            Message::Acknowledge { ballot, length, commit_length, has_prefix, handle }.send(&follower.leader, host);
        }
        if follower.idle_check.is_due(now_us) {
            follower.idle_check = Deadline::after(now_us, IDLE_CHECK_INTERVAL_US);
            let (leader, is_idle) = (follower.leader, !std::mem::take(&mut follower.has_recent_append));
            if self.check_leader_liveness(now_us, host) {
                self.advance_candidate(now_us, host);
            } else if is_idle {
                self.send_poll(&leader, host);
            }
        }
    }

    /// Returns whether this replica prefers an election without `member_id`, because that is the only member whose link
    /// is lossy, and all others are live. See journal/failover/flapping-leader-links.md.
    pub(super) fn should_bypass_member(&self, member_id: MemberId, host: &impl Host) -> bool {
        let is_usable = |other_id| !host.is_suspected(other_id) && !host.is_link_lossy(other_id);
        host.is_link_lossy(member_id)
            && self.is_voter(host.get_local().id)
            && self.get_members().all(|member| member.id == member_id || is_usable(member.id))
    }

    /// Makes a follower a candidate if its leader is suspected, or bypassed and unreliable. Returns whether it did.
    pub(super) fn check_leader_liveness(&mut self, now_us: u64, host: &impl Host) -> bool {
        let may_bypass = |leader_id| host.is_link_unreliable(leader_id) && !host.has_colocated_players(leader_id);
        self.check_leader_link(now_us, may_bypass, host)
    }

    /// Makes a follower a candidate if its leader is suspected, even one with [colocated players](Host::has_colocated_players).
    pub fn leave_suspected_leader(&mut self, now_us: u64, host: &mut impl Host) {
        if matches!(&self.role, RoleState::Follower(follower) if host.is_suspected(follower.leader.id)) {
            self.become_candidate(now_us);
            self.advance(now_us, host);
        }
    }

    /// Like [`Self::check_leader_liveness`], but leaves a leader with a lossy link, or a suspected one with colocated
    /// players, only if `may_bypass` accepts it.
    pub(super) fn check_leader_link(
        &mut self,
        now_us: u64,
        may_bypass: impl FnOnce(MemberId) -> bool,
        host: &impl Host,
    ) -> bool {
        let RoleState::Follower(Follower { leader: Member { id: leader_id, .. }, .. }) = self.role else {
            return false;
        };
        let is_lost = match host.has_colocated_players(leader_id) {
            true => host.has_machine_failed(leader_id) || host.is_suspected(leader_id) && may_bypass(leader_id),
            false => {
                host.is_suspected(leader_id) || may_bypass(leader_id) && self.should_bypass_member(leader_id, host)
            }
        };
        if is_lost {
            self.become_candidate(now_us);
        }
        is_lost
    }
}
