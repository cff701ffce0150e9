//! Evaluates the answers of all nodes about an idempotency hash whose owners cannot answer for it alone.

use std::collections::BTreeSet;

use framelog_protocol::{MemberId, RoomId};
use rustc_hash::FxHashSet;

use super::{COORDINATION_TIMEOUT_US, Round};
use crate::directory::{Ballot, KeyBinding, KeyEvidence};
use crate::message::Reply;
use crate::view::{View, ViewEntry, hash_member_id};

/// Returns a hash of the runs that a search in `view` asks.
pub(super) fn hash_acceptors(view: &View) -> u64 {
    let acceptors = view.get_entries().iter().filter(|entry| entry.may_have_unpublished_rooms());
    acceptors.fold(0, |sum, entry| sum.wrapping_add(hash_member_id(entry.member.id)))
}

pub(super) struct SearchResult {
    /// The most reliable evidence.
    pub evidence: KeyEvidence,
    /// The rooms, committed or not, that were started for the hash.
    pub room_ids: BTreeSet<RoomId>,
    /// How long ago the proposal in `evidence`, if it is one, was accepted.
    proposal_age_us: u64,
    /// For each recent room, [`hash_acceptors`] from before its coordinator found the hash unbound.
    acceptors_hashes: BTreeSet<u64>,
    /// The nodes that answered and have caught up.
    caught_up_members: FxHashSet<MemberId>,
    /// The greatest counts in any node's member list.
    node_count: usize,
    voter_count: usize,
}

impl SearchResult {
    pub fn new(round: &Round) -> Self {
        let mut result = Self {
            evidence: KeyEvidence::None,
            room_ids: BTreeSet::new(),
            caught_up_members: FxHashSet::default(),
            proposal_age_us: 0,
            acceptors_hashes: BTreeSet::new(),
            node_count: 0,
            voter_count: 0,
        };
        for (sender, reply) in round.iter_replies() {
            let Reply::Searched(evidence, details) = reply else { continue };
            if evidence.get_rank() > result.evidence.get_rank() {
                (result.evidence, result.proposal_age_us) = (evidence.clone(), details.proposal_age_us);
            }
            result.room_ids.extend(evidence.get_binding().map(|binding| binding.room_id));
            result.room_ids.extend(details.room_ids.iter().copied());
            result.acceptors_hashes.extend(details.acceptors_hash);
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

    /// Returns whether an exhaustive search shows that no room has tokens: there is none, or there is no proposal and no
    /// acceptor has restarted or left since a coordinator found the hash unbound.
    pub fn is_unbound(&self, view: &View) -> bool {
        self.room_ids.is_empty() && matches!(self.evidence, KeyEvidence::None)
            || self.get_proposed_binding().is_none() && self.acceptors_hashes.contains(&hash_acceptors(view))
    }

    /// Returns whether a later proposal than the reported one would have been reported too. Acceptors keep proposals in
    /// memory, so the nodes that are silent, or have restarted or departed since, must not include a quorum.
    pub fn is_proposal_latest(&self, round: &Round, view: &View) -> bool {
        let prepared_us = round.started_us.saturating_sub(self.proposal_age_us.saturating_add(COORDINATION_TIMEOUT_US));
        let responders = FxHashSet::from_iter(round.iter_replies().map(|(sender, _)| sender.id));
        let may_have_forgotten = |entry: &&ViewEntry| {
            entry.restarted_us.get().max(entry.down_since_us.get()) >= Some(prepared_us)
                || entry.down_since_us.get().is_none() && !responders.contains(&entry.member.id)
        };
        let members = view.get_entries().iter().filter(may_have_forgotten).map(|entry| &*entry.member);
        view.is_one_failure_domain(&Vec::from_iter(members))
    }

    /// Returns whether the nodes that answered `round` overlap every quorum of owners, every other exhaustive round and
    /// the replicas of every room that has tokens.
    ///
    /// Each of those spans two servers, and two zones if there are three, so one server or zone may be missing. A node
    /// that has not caught up may have lost its copy, and is missing too unless the other copy is certain to answer.
    pub fn is_exhaustive(&self, round: &Round, view: &View) -> bool {
        let responders = FxHashSet::from_iter(round.iter_replies().map(|(sender, _)| sender.id));
        let entries = view.get_entries();
        let knows_all_voters = self.voter_count <= entries.len() || 2 * responders.len() > self.voter_count;
        let accepted_counts = round.iter_replies().filter_map(|(_, reply)| match reply {
            Reply::Accepted { node_count, .. } => Some(*node_count as usize),
            _ => None,
        });
        let node_count = accepted_counts.fold(self.node_count, usize::max);
        if node_count > entries.len() || !knows_all_voters || !view.is_confirmed_majority(|id| responders.contains(&id))
        {
            return false;
        }
        // A node that has left since the round began may have handed a room to one that had already answered.
        let was_asked = |entry: &ViewEntry| round.calls.iter().any(|call| call.target.id == entry.member.id);
        let holders =
            entries.iter().filter(|entry| entry.may_have_unpublished_rooms() || entry.has_changed && was_asked(entry));
        let members = holders.map(|entry| &*entry.member);
        if members.clone().all(|member| responders.contains(&member.id)) {
            return true;
        }
        let is_reliable = |id| responders.contains(&id) && self.caught_up_members.contains(&id);
        view.is_one_failure_domain(&Vec::from_iter(members.filter(|member| !is_reliable(member.id))))
    }
}
