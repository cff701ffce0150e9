//! Evaluates the answers of all nodes about an idempotency hash whose owners cannot answer for it alone.

use std::collections::BTreeSet;

use framelog_protocol::{MemberId, RoomId};

use super::Round;
use crate::directory::{Ballot, KeyBinding, KeyEvidence};
use crate::message::Reply;
use crate::view::View;

pub(super) struct SearchResult {
    /// The most reliable evidence.
    pub evidence: KeyEvidence,
    /// The rooms, committed or not, that were started for the hash.
    pub room_ids: BTreeSet<RoomId>,
    /// The nodes that answered and have caught up.
    caught_up_members: BTreeSet<MemberId>,
    /// The greatest counts in any node's member list.
    node_count: usize,
    voter_count: usize,
}

impl SearchResult {
    pub fn new(round: &Round) -> Self {
        let mut result = Self {
            evidence: KeyEvidence::None,
            room_ids: BTreeSet::new(),
            caught_up_members: BTreeSet::new(),
            node_count: 0,
            voter_count: 0,
        };
        for (sender, reply) in round.iter_replies() {
            let Reply::Searched(evidence, details) = reply else { continue };
            if evidence.get_rank() > result.evidence.get_rank() {
                result.evidence = evidence.clone();
            }
            result.room_ids.extend(evidence.get_binding().map(|binding| binding.room_id));
            result.room_ids.extend(details.room_ids.iter().copied());
            result.caught_up_members.extend((!details.is_catching_up).then_some(sender.id));
            result.node_count = result.node_count.max(details.node_count as usize);
            result.voter_count = result.voter_count.max(details.voter_count as usize);
        }
        result
    }

    /// Returns the binding that a coordinator proposed last.
    pub fn get_proposed_binding(&self) -> Option<&KeyBinding> {
        match &self.evidence {
            KeyEvidence::Accepted(ballot, binding) if *ballot != Ballot::default() => Some(binding),
            _ => None,
        }
    }

    /// Returns whether the nodes that answered `round` overlap every quorum of owners, every other exhaustive round and
    /// the replicas of every room that has tokens.
    ///
    /// Each of those spans two servers, and two zones if there are three, so one server or zone may be missing. A node
    /// that has not caught up may have lost its copy, and is missing too unless the other copy is certain to answer.
    pub fn is_exhaustive(&self, round: &Round, view: &View) -> bool {
        let responders = BTreeSet::from_iter(round.iter_replies().map(|(sender, _)| sender.id));
        let entries = view.get_entries();
        let knows_all_voters = self.voter_count <= entries.len() || 2 * responders.len() > self.voter_count;
        if self.node_count > entries.len() || !knows_all_voters || !view.is_majority(|id| responders.contains(&id)) {
            return false;
        }
        let members = entries.iter().filter(|entry| entry.may_have_unpublished_rooms()).map(|entry| &*entry.member);
        if members.clone().all(|member| responders.contains(&member.id)) {
            return true;
        }
        let is_reliable = |id| responders.contains(&id) && self.caught_up_members.contains(&id);
        view.is_one_failure_domain(&Vec::from_iter(members.filter(|member| !is_reliable(member.id))))
    }
}
