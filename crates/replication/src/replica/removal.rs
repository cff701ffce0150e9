//! How a replica learns that the room no longer needs it, and how it tells former members the same.

use framelog_protocol::{Member, MemberId, NodeId};

use super::{Replica, RoleState};
use crate::Host;
use crate::configuration::CommittedNodes;
use crate::former_members::FormerMembers;
use crate::message::Message;
use crate::status::{Activity, Status};

impl Replica {
    /// Restores the tombstones of former members. `find_member` returns the running boot of a node, if one is known.
    /// Call it when such a boot changes, and about once a second to repeat what was lost.
    pub fn notify_former_members(&mut self, find_member: impl Fn(NodeId) -> Option<Member>, host: &mut impl Host) {
        self.update_former_members(host);
        // A learner may be a former member.
        let is_contact = |node_id: &NodeId| self.get_contacts().any(|contact| contact.id.node_id == *node_id);
        if let Some(former_members) = &self.former_members {
            former_members.notify(|node_id| find_member(node_id).filter(|_| !is_contact(&node_id)), host);
        }
    }

    pub(super) fn update_former_members(&mut self, host: &impl Host) {
        let (log, commit_length) = (&self.log, self.commit_length);
        if !self.former_members.as_ref().is_some_and(|former| former.is_current(log, commit_length)) {
            // The log of a learner that is catching up has only obsolete configurations.
            let local_node_id = host.get_local().id.node_id;
            let newest = log.get_configurations(commit_length).next();
            let is_member = newest.is_some_and(|(_, configuration)| configuration.contains_node(local_node_id));
            self.former_members = is_member.then(|| FormerMembers::from_log(log, commit_length)).flatten();
        }
    }

    pub(super) fn handle_removal_notice(&mut self, sender: &Member, removal: &CommittedNodes, host: &mut impl Host) {
        if self.apply_removal(sender.id, removal, host) {
            Message::AcknowledgeRemoval { position: removal.position }.send(sender, host);
        }
    }

    /// Enters the role `Removed`, and returns true, if `status` shows that the room no longer needs this replica.
    pub(super) fn check_removal(&mut self, sender_id: MemberId, status: &Status, host: &impl Host) -> bool {
        let position = self.log.get_last_position();
        if status.activity == Activity::Ended && status.position.ballot.epoch >= position.ballot.epoch {
            self.state.floor = self.state.floor.max(status.position);
            self.set_role(RoleState::Removed { is_ended: true });
            return true;
        }
        status.committed_nodes.as_ref().is_some_and(|nodes| self.apply_removal(sender_id, nodes, host))
    }

    /// Enters the role `Removed`, and returns true, if `removal` excludes this node and is not obsolete.
    fn apply_removal(&mut self, sender_id: MemberId, removal: &CommittedNodes, host: &impl Host) -> bool {
        let (position, node_id) = (self.log.get_last_position(), host.get_local().id.node_id);
        if removal.node_ids.contains(&node_id) {
            return false;
        }
        let is_current = match &self.role {
            // Only the leader knows whether this replica is its learner.
            RoleState::Follower(follower) => follower.leader.id == sender_id,
            // A leader that has removed itself hands over first.
            RoleState::Leader(_) => removal.position > position,
            // The candidate that has this replica's vote may have a newer configuration that names it.
            RoleState::Candidate(candidate) => {
                candidate.vote.as_ref().is_none_or(|vote| removal.position > vote.position)
            }
            RoleState::Removed { .. } => true,
        };
        let is_added_again = self
            .log
            .get_configurations(position.length)
            .any(|(position, voters)| position > removal.position && voters.contains_node(node_id));
        if !is_current || is_added_again {
            return false;
        }
        self.state.record_removal(removal);
        self.set_role(RoleState::Removed { is_ended: false });
        true
    }
}
