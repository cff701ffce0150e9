//! The exchange of statuses, by which replicas learn of a lost leader, a restarted node or their own removal.

use framelog_protocol::{Member, MemberId, NodeId};

use super::{Replica, RoleState};
use crate::Host;
use crate::configuration::CommittedNodes;
use crate::message::Message;
use crate::status::{Activity, Status, Vote};

impl Replica {
    /// Has a replica without a leader poll the members that have restarted at another address than its log names, and
    /// those of a move that it has missed.
    /// Call it like [`Self::notify_former_members`].
    pub fn poll_readdressed_members(&self, find_member: impl Fn(NodeId) -> Option<Member>, host: &mut impl Host) {
        let local_node_id = host.get_local().id.node_id;
        if !matches!(self.role, RoleState::Candidate(_)) {
            return;
        }
        for member in self.get_members().filter(|member| member.id.node_id != local_node_id) {
            if let Some(current) = find_member(member.id.node_id).filter(|new| new.peer_address != member.peer_address)
            {
                self.send_poll(&current, host);
            }
        }
        let lacks_contact = |node_id: &NodeId| {
            *node_id != local_node_id && self.get_answers().iter().all(|answer| answer.member.id.node_id != *node_id)
        };
        for member in self.iter_later_nodes().filter(lacks_contact).filter_map(find_member) {
            self.send_poll(&member, host);
        }
    }

    pub(super) fn send_poll(&self, recipient: &Member, host: &mut impl Host) {
        Message::Poll(self.get_status(recipient.id, host)).send(recipient, host);
    }

    pub(super) fn send_status(&self, recipient: &Member, host: &mut impl Host) {
        Message::Status(self.get_status(recipient.id, host)).send(recipient, host);
    }

    pub(super) fn get_status(&self, recipient_id: MemberId, host: &impl Host) -> Status {
        let vote = match (self.voted_for == Some(recipient_id), self.storage.is_promise_durable()) {
            (false, _) => Vote::None,
            (true, false) => Vote::Pending,
            (true, true) => Vote::Granted,
        };
        // A learner is outside the committed configuration, and must not take that for its removal.
        let is_peer = self.get_peer_lag(recipient_id).is_some();
        let is_member =
            |boot_id| self.get_members().any(|member| member.id == MemberId { boot_id, ..host.get_local().id });
        let status = Status::from_state(&self.state, self.get_activity(host), is_member, host);
        Status {
            // Every log has been admitted after the deletions that preceded it.
            deletion_watermark: status.deletion_watermark.filter(|_| self.log.get_length() == 0),
            position: self.get_effective_position(),
            commit_length: self.commit_length,
            vote,
            committed_nodes: if is_peer { None } else { self.get_committed_nodes() },
            missing_prefix: self.find_missing_prefix(),
            loss: self.get_own_loss(),
            ..status
        }
    }

    pub(super) fn get_activity(&self, host: &impl Host) -> Activity {
        let local_id = host.get_local().id;
        let is_live = |member_id| member_id == local_id || !host.is_suspected(member_id);
        match (&self.role, self.get_deciding_configuration()) {
            (RoleState::Leader(_), _) => Activity::Leading,
            (RoleState::Follower(_), _) => Activity::Following,
            (RoleState::Removed { is_ended: true }, _) => Activity::Ended,
            (RoleState::Removed { .. }, _) | (_, None) => Activity::Empty,
            (_, Some(voters)) if voters.contains(local_id) && voters.has_majority(is_live) => Activity::Electable,
            _ => Activity::Waiting,
        }
    }

    fn get_committed_nodes(&self) -> Option<CommittedNodes> {
        let from_log = self.log.get_committed_nodes(self.commit_length);
        from_log.into_iter().chain(self.state.removal.clone()).max_by_key(|nodes| nodes.position)
    }

    pub(super) fn handle_poll(&mut self, now_us: u64, sender: &Member, status: Status, host: &mut impl Host) {
        let is_leaderless = status.activity != Activity::Following;
        self.handle_status(now_us, sender, status, host);
        if let RoleState::Leader(leader) = &mut self.role
            && let Some(peer) = leader.find_peer(sender.id).filter(|peer| is_leaderless && !peer.is_suspected)
        {
            peer.request_append();
        }
        // A rival with a lossy link to the candidate would count on this replica, and depose the winner at once.
        if self.voted_for == Some(sender.id) || !self.has_just_voted(now_us, host) {
            self.send_status(sender, host);
        }
    }

    pub(super) fn handle_status(&mut self, now_us: u64, sender: &Member, status: Status, host: &mut impl Host) {
        let is_electable = status.activity == Activity::Electable;
        self.check_leader_link(now_us, |leader_id| is_electable && leader_id != sender.id, host);
        if let Some(prefix) = status.missing_prefix {
            self.require_prefix(now_us, prefix, host);
        }
        if self.check_removal(sender.id, &status, host) {
            return;
        }
        let has_leader_resigned = matches!(&self.role, RoleState::Follower(follower) if follower.leader.id == sender.id)
            && status.activity != Activity::Leading
            // A leader that has deleted its tombstone has no ballot.
            && (status.ballot >= self.state.ballot || status.deletion_watermark.is_some());
        // A member or learner with a higher ballot refuses this leader's appends.
        let is_outvoted = self.is_leader()
            && status.ballot > self.state.ballot
            && self.get_contacts().any(|contact| contact.id.node_id == sender.id.node_id);
        if has_leader_resigned {
            self.become_candidate(now_us);
        } else if is_outvoted {
            // At once, it would take the third vote before the rival's first append arrives. See
            // journal/failover/duelling-leaders.md.
            self.back_off(now_us, host);
        }
        match &mut self.role {
            RoleState::Leader(leader) => match (leader.find_peer(sender.id), status.deletion_watermark) {
                (Some(_), Some(watermark)) => self.admit_peer(now_us, sender, &status, watermark, host),
                // A peer that has acknowledged entries has at least a tombstone, so this status may be older than that.
                (Some(peer), None) if status.activity == Activity::Empty => {
                    if peer.matched_length == 0 || status.position.length > 0 {
                        peer.restart();
                    }
                }
                (Some(_), None) => {}
                (None, _) => self.rejoin_restarted_node(now_us, sender, host),
            },
            RoleState::Candidate(_) => {
                self.highest_reported_ballot = self.highest_reported_ballot.max(status.ballot);
                self.add_answer(sender, status, host);
            }
            _ => {}
        }
    }
}
