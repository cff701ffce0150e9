//! Which shards the local node has every record of. Only for those may it say that a room or a key does not exist.
//!
//! A node lacks records after it starts, after it was cut off, and when it inherits shards from a node that departs. It
//! then runs a round in which every holder confirms that the owners have acknowledged its publications. A node that
//! joins or returns may bring rooms on its disk, so the others run a round too, and deny no room meanwhile.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::{BootId, Member, MemberId, NodeId};
use serde::{Deserialize, Serialize};

use crate::departures::Departures;
use crate::failure_reports::{FailureKnowledge, FailureReports};
use crate::message::{Context, Message};
use crate::unconfirmed_nodes::{NodeAges, Page, PageRequest, UnconfirmedNodes};
use crate::view::{Shard, View, ViewEntry, is_one_server};
use crate::{BatchPacer, NodeState};

/// The most shards that a confirmation can exclude.
pub(crate) const MAX_PENDING_SHARD_COUNT: usize = 128;
/// After this long a round goes without one server, or one silent zone, whose rooms the other copies have covered. It
/// exceeds the time for which a failed node is awaited, so it matters only for nodes that gossip lists as running.
const SINGLE_FAULT_TIMEOUT_US: u64 = 15_000_000;
/// The bounds of the delay before a round that only asks again about excluded shards.
const MIN_REPETITION_DELAY_US: u64 = 250_000;
const MAX_REPETITION_DELAY_US: u64 = 16_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CompletenessMessage {
    /// A holder confirms only if its own [`View::running_fingerprint`] is the same, so that both mean the same owners.
    Request { round_id: u64, running_fingerprint: u64, page_request: PageRequest },
    /// Everything outside `pending_shards` is published. `None` confirms nothing yet. `failed_node_ids` have failed
    /// recently, which a node that started later does not learn from gossip. A reply confirms only with the last `page`.
    Reply {
        round_id: u64,
        pending_shards: Option<Vec<Shard>>,
        failed_node_ids: Vec<NodeId>,
        page: Page,
        knowledge: FailureKnowledge,
        /// `failed_node_ids` include several servers that were the majority.
        is_majority: bool,
        /// The sender has started with an empty disk, and has not caught up.
        has_empty_disk: bool,
    },
}

/// What the confirmations of one round do not cover.
#[derive(Default)]
struct Exclusions {
    /// The nodes that have stopped being owners since the round began.
    departed_members: BTreeSet<Member>,
    pending_shards: BTreeSet<Shard>,
    /// The owners were in fewer than three zones.
    lacks_third_zone: bool,
}

#[derive(Default)]
struct ConfirmationRound {
    /// Also the round's id.
    started_us: u64,
    confirmed_members: BTreeSet<MemberId>,
    /// The nodes that have replied without confirming.
    busy_members: BTreeSet<MemberId>,
    /// The nodes that were catching up with empty disks. They confirm again after each departure.
    empty_members: BTreeSet<MemberId>,
    /// Whether a holder has named a failed node that the local list lacks.
    has_unknown_failures: bool,
    pacer: BatchPacer,
    /// The nodes that have not replied to their latest request.
    unanswered_members: BTreeSet<MemberId>,
    /// The last of each node's unconfirmed nodes that it has sent so far.
    page_cursors: BTreeMap<MemberId, NodeId>,
    exclusions: Exclusions,
}

pub(crate) struct Completeness {
    /// Those of the last finished round; `None` if there is none, or if the node has been cut off since.
    exclusions: Option<Exclusions>,
    /// The shards that every round since the start has excluded; `None` before the first has finished.
    never_confirmed_shards: Option<BTreeSet<Shard>>,
    /// What each node's latest confirmation excluded, if anything. No other copy stands for those rooms, so a round
    /// that goes on without the node excludes them too.
    reported_shards: BTreeMap<NodeId, Vec<Shard>>,
    /// The nodes that have joined or returned since the last round finished.
    arrived_node_ids: BTreeSet<NodeId>,
    round: Option<ConfirmationRound>,
    next_repetition_us: u64,
    repetition_delay_us: u64,
    /// The local node's gossip generation, which rises when others have listed it as down.
    generation: u32,
    unconfirmed_nodes: UnconfirmedNodes,
    pub failure_reports: FailureReports,
    /// The node has started without a member file, and has finished no round.
    pub has_empty_disk: bool,
}

impl Completeness {
    pub fn new(retention_us: u64) -> Self {
        Self {
            exclusions: None,
            never_confirmed_shards: None,
            reported_shards: BTreeMap::new(),
            arrived_node_ids: BTreeSet::new(),
            round: None,
            next_repetition_us: 0,
            repetition_delay_us: 0,
            generation: 0,
            unconfirmed_nodes: UnconfirmedNodes::new(retention_us),
            failure_reports: FailureReports::default(),
            has_empty_disk: false,
        }
    }

    /// Returns whether the node has owned `shard` since the running holders confirmed their publications.
    pub fn has_all_records(&self, view: &View, local: &Member, shard: Shard) -> bool {
        self.exclusions.as_ref().is_some_and(|exclusions| {
            !exclusions.pending_shards.contains(&shard)
                && view.get_owners_including(shard, &exclusions.departed_members).contains(local)
        })
    }

    /// Returns whether the rooms of `shard` that an earlier run of this node may have held are known to their owners.
    pub fn has_caught_up(&self, shard: Shard) -> bool {
        self.never_confirmed_shards.as_ref().is_some_and(|shards| !shards.contains(&shard))
    }

    /// Returns whether each key is known to have had owners in three zones.
    pub fn has_confirmed_three_zones(&self) -> bool {
        self.exclusions.as_ref().is_some_and(|exclusions| !exclusions.lacks_third_zone)
    }

    pub fn has_finished_first_round(&self) -> bool {
        self.never_confirmed_shards.is_some()
    }

    /// Returns whether the first round since the start still needs a running node's confirmation.
    pub fn is_awaiting_running_nodes(&self, view: &View) -> bool {
        let is_confirmed =
            |entry| self.round.as_ref().is_some_and(|round| round.has_unknown_failures || round.is_confirmed(entry));
        self.never_confirmed_shards.is_none()
            && view.has_majority
            && !view.get_entries().iter().filter(|entry| entry.state != NodeState::Down).all(is_confirmed)
    }

    /// Returns whether every room is on a node that the view lists as running.
    pub fn knows_all_holders(&self, now_us: u64) -> bool {
        self.exclusions.is_some() && !self.is_awaiting_arrivals() && !self.unconfirmed_nodes.may_hold_rooms(now_us)
    }

    pub fn get_unconfirmed_nodes(&self) -> &UnconfirmedNodes {
        &self.unconfirmed_nodes
    }

    pub fn restore_unconfirmed_nodes(&mut self, now_us: u64, view: &View, ages: NodeAges) {
        self.unconfirmed_nodes.insert_ages(now_us, view, ages);
    }

    /// Takes in a page of the unconfirmed nodes of `sender`, and requests the next one if there is any.
    pub fn handle_page(
        &mut self,
        context: &mut Context,
        view: &View,
        sender: &Member,
        round_id: u64,
        page: Page,
        is_outdated: impl Fn(NodeId, u32) -> bool,
    ) {
        let Some(round) = self.round.as_mut().filter(|round| round.started_us == round_id) else { return };
        let cursor = page.get_continuation().filter(|cursor| round.page_cursors.get(&sender.id) < Some(cursor));
        let mut ages = page.ages;
        ages.retain(|(node_id, _, generation)| !is_outdated(*node_id, *generation));
        self.unconfirmed_nodes.insert_ages(context.now_us, view, ages);
        if let Some(cursor) = cursor {
            round.page_cursors.insert(sender.id, cursor);
            let page_request = self.unconfirmed_nodes.build_first_page_request(view);
            context.send_message(sender, round.build_request(view, sender, page_request));
        }
    }

    pub fn is_established(&self) -> bool {
        self.exclusions.is_some()
    }

    pub fn get_failure_knowledge(&self, view: &View, local_id: MemberId) -> FailureKnowledge {
        match self.is_established() && !view.has_restarted_near_failures(local_id) {
            true => FailureKnowledge::Complete,
            false => FailureKnowledge::Incomplete,
        }
    }

    fn is_awaiting_only_failures(&self, view: &View) -> bool {
        let mut running = view.get_entries().iter().filter(|entry| entry.state != NodeState::Down);
        self.round.as_ref().is_some_and(|round| running.all(|entry| round.is_confirmed(entry)))
    }

    /// Returns the missing nodes that need not be awaited: those whose keys have all expired, and those of the member
    /// file or of a mass failure that the other nodes have already dealt with.
    pub fn take_released_nodes(&mut self, now_us: u64, view: &View, departures: &Departures) -> Vec<NodeId> {
        let get_node_id = |entry: &ViewEntry| entry.member.id.node_id;
        let is_awaiting_only_failures = LazyCell::new(|| self.is_awaiting_only_failures(view));
        let is_obsolete = |entry: &&ViewEntry| {
            let is_known_failure = entry.member.id.boot_id == BootId::UNKNOWN
                && departures.has_later_failure(get_node_id(entry), entry.generation);
            // Gossip spreads the voters of another node's old disk.
            is_known_failure && entry.is_voter && self.is_established()
                || (is_known_failure || view.has_mass_failure)
                    && *is_awaiting_only_failures
                    && self.failure_reports.is_released(view, entry)
        };
        let mut node_ids = Vec::from_iter(view.iter_awaited_failures().filter(is_obsolete).map(get_node_id));
        for node_id in node_ids.iter().filter(|_| self.exclusions.is_none()) {
            // The next round brings the true age of a node that is still unconfirmed.
            self.unconfirmed_nodes.remove_node(*node_id);
            self.round = None;
        }
        if view.has_mass_failure && view.has_majority {
            let overdue_ids = view.get_entries().iter().filter(|entry| entry.is_overdue()).map(get_node_id);
            node_ids.extend(overdue_ids.filter(|node_id| !self.unconfirmed_nodes.may_hold_keys(now_us, *node_id)));
        }
        node_ids
    }

    pub fn record_empty_disk(&mut self, member_id: MemberId) {
        self.round.iter_mut().for_each(|round| _ = round.empty_members.insert(member_id));
    }

    pub fn add_arrivals(&mut self, node_ids: Vec<NodeId>) {
        self.arrived_node_ids.extend(node_ids);
    }

    pub fn is_awaiting_arrivals(&self) -> bool {
        !self.arrived_node_ids.is_empty()
    }

    pub fn handle_reply(
        &mut self,
        sender_id: MemberId,
        round_id: u64,
        pending_shards: Option<Vec<Shard>>,
        has_unknown_failures: bool,
    ) {
        let Some(round) = self.round.as_mut().filter(|round| round.started_us == round_id) else { return };
        round.unanswered_members.remove(&sender_id);
        round.has_unknown_failures |= has_unknown_failures;
        let Some(pending_shards) = pending_shards.filter(|_| !has_unknown_failures) else {
            round.busy_members.insert(sender_id);
            return;
        };
        if round.confirmed_members.insert(sender_id) {
            round.pacer.record_confirmation(sender_id);
            round.exclusions.pending_shards.extend(&pending_shards);
            let earlier_shards = match pending_shards.is_empty() {
                true => self.reported_shards.remove(&sender_id.node_id),
                false => self.reported_shards.insert(sender_id.node_id, pending_shards),
            };
            // The other nodes have confirmed such a shard before, so one that is silent now must not hold it back.
            if let Some(shards) = &mut self.never_confirmed_shards {
                let is_reported =
                    |shard: &Shard| self.reported_shards.values().any(|reported| reported.contains(shard));
                earlier_shards
                    .iter()
                    .flatten()
                    .filter(|shard| !is_reported(shard))
                    .for_each(|shard| _ = shards.remove(shard));
            }
        }
    }

    /// Takes in a view, and the nodes that have stopped being owners since the previous call.
    pub fn handle_view(
        &mut self,
        now_us: u64,
        view: &View,
        departures: &Departures,
        generation: u32,
        departed_members: &[Member],
    ) {
        self.unconfirmed_nodes.handle_view(now_us, view, departures, self.exclusions.is_some());
        // A round may go on, because the other nodes' reports can end that wait.
        let has_lost_majority = !view.has_majority || self.is_established() && view.is_awaiting_former_majority();
        if generation != self.generation || !view.is_settled || has_lost_majority {
            self.generation = generation;
            self.discard_confirmations();
        }
        for exclusions in self.exclusions.iter_mut().chain(self.round.as_mut().map(|round| &mut round.exclusions)) {
            exclusions.departed_members.extend(departed_members);
        }
        if let Some(round) = self.round.as_mut().filter(|_| !departed_members.is_empty()) {
            std::mem::take(&mut round.empty_members).iter().for_each(|id| _ = round.confirmed_members.remove(id));
        }
    }

    /// Call it when the node may have been cut off, so that others may have gone on without it.
    pub fn discard_confirmations(&mut self) {
        (self.exclusions, self.round) = (None, None);
    }

    pub fn advance(&mut self, context: &mut Context, view: &View) {
        if view.iter_awaited_failures().next().is_none() {
            self.failure_reports = FailureReports::default();
        } else if (view.has_mass_failure || self.has_empty_disk && view.has_restarted_near_failures(context.local.id))
            && self.get_failure_knowledge(view, context.local.id) == FailureKnowledge::Incomplete
            && self.is_awaiting_only_failures(view)
        {
            let members = self.failure_reports.poll_batch(context.now_us, context.local.id, view);
            self.request_confirmations(context, view, &members);
        }
        if self.round.is_none() && view.is_settled && view.has_majority && self.needs_round(context.now_us, view) {
            self.round = Some(ConfirmationRound::new(context.now_us, view));
        }
        if let Some(round) = self.round.take_if(|round| round.is_finished(context.now_us, view)) {
            // A node that left without confirming may have handed its rooms to nodes that had already confirmed.
            if !view.get_entries().iter().any(|entry| entry.has_handed_over && !round.is_confirmed(entry)) {
                self.finish_round(context, view, round);
            }
        } else if let Some(round) = &mut self.round {
            round.send_requests(context, view, self.unconfirmed_nodes.build_first_page_request(view));
        }
    }

    /// Asks `members` outside any round. The id of the request is its time.
    pub fn request_confirmations(&self, context: &mut Context, view: &View, members: &[Member]) {
        let round = ConfirmationRound { started_us: context.now_us, ..ConfirmationRound::default() };
        for member in members {
            let page_request = self.unconfirmed_nodes.build_first_page_request(view);
            context.send_message(member, round.build_request(view, member, page_request));
        }
    }

    fn needs_round(&self, now_us: u64, view: &View) -> bool {
        let (Some(exclusions), Some(never_confirmed_shards)) = (&self.exclusions, &self.never_confirmed_shards) else {
            return true;
        };
        let has_pending_shards = !exclusions.pending_shards.is_empty() || !never_confirmed_shards.is_empty();
        !exclusions.departed_members.is_empty()
            || self.is_awaiting_arrivals()
            || self.unconfirmed_nodes.has_running_nodes(view)
            || has_pending_shards && now_us >= self.next_repetition_us
    }

    fn finish_round(&mut self, context: &Context, view: &View, round: ConfirmationRound) {
        for entry in view.get_entries().iter().filter(|entry| entry.state != NodeState::Down) {
            let node_id = entry.member.id.node_id;
            if round.is_confirmed(entry) {
                let has_returned = self.unconfirmed_nodes.confirm_node(node_id, round.started_us);
                self.arrived_node_ids.extend(has_returned.then_some(node_id));
            } else {
                self.unconfirmed_nodes.insert_node(node_id, context.now_us as i64, entry.generation);
            }
        }
        let mut exclusions = Exclusions { lacks_third_zone: view.alive_zone_count < 3, ..round.exclusions };
        self.reported_shards.retain(|node_id, _| view.get_entry(*node_id).is_some_and(|entry| entry.is_voter));
        exclusions.pending_shards.extend(self.reported_shards.values().flatten());
        let never_confirmed = exclusions.pending_shards.iter().copied().filter(|shard| !self.has_caught_up(*shard));
        self.never_confirmed_shards = Some(never_confirmed.collect());
        let is_repetition = self.exclusions.as_ref().is_some_and(|earlier| earlier.departed_members.is_empty());
        let is_still_pending = |shard: &Shard| match &self.exclusions {
            Some(earlier) if is_repetition => earlier.pending_shards.contains(shard),
            _ => !self.has_all_records(view, &context.local, *shard),
        };
        exclusions.pending_shards.retain(is_still_pending);
        for node_id in std::mem::take(&mut self.arrived_node_ids) {
            exclusions.pending_shards.extend(self.reported_shards.get(&node_id).into_iter().flatten());
        }
        (self.exclusions, self.has_empty_disk) = (Some(exclusions), false);
        let delay_us = if is_repetition { 2 * self.repetition_delay_us } else { 0 };
        self.repetition_delay_us = delay_us.clamp(MIN_REPETITION_DELAY_US, MAX_REPETITION_DELAY_US);
        self.next_repetition_us = context.now_us + self.repetition_delay_us;
    }
}

impl ConfirmationRound {
    fn new(now_us: u64, view: &View) -> Self {
        let empty_entries = view.get_entries().iter().filter(|entry| entry.has_handed_over);
        let confirmed_members = empty_entries.map(|entry| entry.member.id).collect();
        Self { started_us: now_us, confirmed_members, ..Self::default() }
    }

    fn is_confirmed(&self, entry: &ViewEntry) -> bool {
        self.confirmed_members.contains(&entry.member.id)
    }

    fn is_finished(&self, now_us: u64, view: &View) -> bool {
        self.covers_all_rooms(now_us, view) && view.is_confirmed_majority(|id| self.confirmed_members.contains(&id))
    }

    fn covers_all_rooms(&self, now_us: u64, view: &View) -> bool {
        let holders = view.get_entries().iter().filter(|entry| entry.may_have_unpublished_rooms());
        let mut unconfirmed = holders.filter(|entry| !self.is_confirmed(entry)).map(|entry| &*entry.member);
        if now_us < self.started_us + SINGLE_FAULT_TIMEOUT_US {
            return unconfirmed.next().is_none();
        }
        let unconfirmed = Vec::from_iter(unconfirmed);
        let is_silent = || unconfirmed.iter().all(|member| !self.busy_members.contains(&member.id));
        is_one_server(&unconfirmed) || is_silent() && view.is_one_failure_domain(&unconfirmed)
    }

    fn build_request(&self, view: &View, receiver: &Member, mut page_request: PageRequest) -> Message {
        page_request.previous_node_id = self.page_cursors.get(&receiver.id).copied();
        let (round_id, running_fingerprint) = (self.started_us, view.running_fingerprint);
        Message::Completeness(CompletenessMessage::Request { round_id, running_fingerprint, page_request })
    }

    fn send_requests(&mut self, context: &mut Context, view: &View, page_request: PageRequest) {
        let entries = view.get_entries();
        if !self.pacer.is_batch_due(context.now_us, entries.len()) {
            return;
        }
        let is_awaited = |entry: &&ViewEntry| entry.state != NodeState::Down && !self.is_confirmed(entry);
        let awaited = Vec::from_iter(entries.iter().filter(is_awaited).map(|entry| &*entry.member));
        for member in self.pacer.select_batch(context.now_us, context.local.id, &awaited) {
            let request = self.build_request(view, member, page_request);
            if !self.unanswered_members.insert(member.id) {
                context.relay_request(view, member, &request, context.now_us > self.started_us + context.round_trip_us);
            }
            context.send_message(member, request);
        }
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::ServerId;

    use super::*;

    #[test]
    fn a_shard_is_caught_up_once_every_node_that_excluded_it_has_confirmed_it() {
        let shard = Shard::from_idempotency_hash(1);
        let node_ids = [1, 2].map(|id| NodeId { server_id: ServerId(id), thread_index: 0 });
        let mut completeness = Completeness {
            never_confirmed_shards: Some([shard].into()),
            reported_shards: node_ids.map(|node_id| (node_id, vec![shard])).into(),
            round: Some(ConfirmationRound::default()),
            ..Completeness::new(0)
        };
        for node_id in node_ids {
            assert!(!completeness.has_caught_up(shard));
            completeness.handle_reply(MemberId { node_id, boot_id: BootId(1) }, 0, Some(Vec::new()), false);
        }
        assert!(completeness.has_caught_up(shard));
    }
}
