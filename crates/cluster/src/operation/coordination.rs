//! Binds an idempotency hash to one room, by single-decree Paxos among the owners of its shard.
//!
//! The room is created between the two phases, so a bound room always has a committed entry 0 and no room id is ever
//! created twice. If another coordinator's room wins, this one's is ended; nobody has tokens for it.
//!
//! Owners keep their state in memory, and a new owner starts with none. Unless two owners confirm each other as
//! established, every node therefore takes part in both phases, and searches its replicas in the first.

use std::collections::BTreeSet;

use framelog_protocol::{Creation, LeaderPreference, Member, MemberId};

use super::search::{SearchResult, hash_acceptors};
use super::{
    COORDINATION_TIMEOUT_US, INITIAL_REQUEST_COUNT, JOIN_TIMEOUT_US, Operation, Outcome, Round, SILENCE_TIMEOUT_US,
    STRAGGLER_TIMEOUT_US,
};
use crate::directory::{Ballot, KeyBinding, KeyEvidence, has_key};
use crate::message::{Context, OwnerDetails, Reply, Request};
use crate::placement::{Placement, get_room_cost};
use crate::view::{Owners, Shard, View, hash_member_id, mix_bits};
use crate::{NodeState, UnavailableReason};

const QUORUM_SIZE: usize = 2;
/// The servers that have a key's binding before its tokens are issued, unless fewer are a majority. So two failures hide no key.
const MIN_BINDING_SERVER_COUNT: usize = 3;
const SUBSTITUTE_COUNT: usize = 3;
/// How long a phase waits for a quorum before it starts over with the current owners.
const PHASE_TIMEOUT_US: u64 = 500_000;
/// How long a leader may take to commit entry 0, besides two round trips, before another placement is tried as well.
/// After twice that time the owners are asked for new placements.
const NEXT_PLACEMENT_DELAY_US: u64 = 300_000;
/// How long a request waits, besides two round trips, for a node to accept rooms again. A node takes up to 400 ms to
/// notice that its overload has ended.
const ADMISSION_TIMEOUT_US: u64 = 500_000;
const MAX_BACKOFF_US: u64 = 100_000;
/// Each node that a coordinator's searches have asked, beyond the first few of each, defers its next attempt by this much.
const SEARCH_BACKOFF_PER_NODE_US: u64 = 1500;
/// What a rival needs after its first phase: a search, the creation with its commit, and the second phase.
const RIVAL_ROUND_TRIP_COUNT: u64 = 4;
/// How many nodes of a preferred server or zone may refuse a room before the owners' suggestions are tried.
const MAX_PREFERRED_LEADER_COUNT: usize = 3;

enum Step {
    Wait { until_us: u64 },
    Prepare,
    Search,
    Create,
    Accept(KeyBinding),
}

/// Whose acceptance completes phase 2.
enum Quorum {
    /// Two of these established owners.
    Owners(Vec<Member>),
    AllNodes(Box<SearchResult>),
}

pub(crate) struct Coordination {
    creation: Creation,
    leader_preference: Option<LeaderPreference>,
    /// The untried nodes that match `leader_preference`. They go before `placements`.
    preferred_leaders: Vec<Member>,
    started_us: u64,
    ballot: Ballot,
    step: Step,
    /// Whether a quorum has answered the latest phase 1.
    has_reached_owners: bool,
    /// The shortest time in which one has. The node's estimate misses a distant zone that has few of the nodes.
    owner_round_trip_us: Option<u64>,
    /// Whether the latest attempt failed without being preempted, which suggests that the local node is the sick one.
    has_stalled: bool,
    search_backoff_us: u64,
    /// Fewer than [`MIN_BINDING_SERVER_COUNT`] owners have promised, and no substitute has been asked yet.
    has_silent_owner: bool,
    /// The nodes that were asked to promise `ballot`.
    acceptors: Vec<Member>,
    /// The current owners at the start of the latest phase 1. Any two may deny a room, so a displaced one replaces none.
    owners: Owners,
    /// [`hash_acceptors`] at the start of the latest phase 1.
    acceptors_hash: u64,
    quorum: Quorum,
    /// The fingerprint of the view in which the hash was found to have no room. Until a node restarts, a room without an
    /// accepted proposal has no tokens.
    unbound_fingerprint: Option<u64>,
    /// The untried suggestions, best last.
    placements: Vec<Placement>,
    /// The first leaders that did not answer. An owner that still hears one suggests it again.
    silent_leaders: Vec<MemberId>,
    has_sent_placement: bool,
    /// The hash may have several rooms.
    is_contested: bool,
    /// Why the latest placement failed.
    refusal: UnavailableReason,
    /// The room that this coordinator created, and its first leader.
    created_room: Option<(KeyBinding, Member)>,
}

type Decision = Option<Result<KeyBinding, UnavailableReason>>;

impl Coordination {
    pub fn new(now_us: u64, creation: Creation, coordinator_id: u64) -> Self {
        Self {
            creation,
            leader_preference: None,
            preferred_leaders: Vec::new(),
            started_us: now_us,
            ballot: Ballot { round: 0, coordinator_id },
            step: Step::Wait { until_us: now_us },
            has_reached_owners: false,
            owner_round_trip_us: None,
            has_stalled: false,
            search_backoff_us: 0,
            has_silent_owner: false,
            acceptors: Vec::new(),
            owners: Owners::new(),
            acceptors_hash: 0,
            quorum: Quorum::Owners(Vec::new()),
            unbound_fingerprint: None,
            placements: Vec::new(),
            silent_leaders: Vec::new(),
            has_sent_placement: false,
            is_contested: false,
            refusal: UnavailableReason::TooFewServers,
            created_room: None,
        }
    }

    pub fn with_leader_preference(self, leader_preference: Option<LeaderPreference>, view: &View) -> Self {
        let Some(preference) = leader_preference else { return self };
        let mut preferred_leaders =
            Vec::from_iter(view.iter_alive().filter(|member| preference.matches_member(member)));
        preferred_leaders.sort_by_cached_key(|member| mix_bits(hash_member_id(member.id) ^ self.ballot.coordinator_id));
        let preferred_leaders = preferred_leaders.into_iter().take(MAX_PREFERRED_LEADER_COUNT).copied().collect();
        Self { leader_preference, preferred_leaders, ..self }
    }

    fn begin_prepare(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Decision {
        let idempotency_hash = self.creation.idempotency_hash;
        let shard = Shard::from_idempotency_hash(idempotency_hash);
        (self.acceptors, self.owners) = (view.get_recent_owners(shard), view.get_owners(shard));
        // With part of the member list, this coordinator could ask other owners than a retry's does.
        if !view.is_settled && (view.known_server_count >= 3 || context.now_us < self.started_us + JOIN_TIMEOUT_US) {
            return None;
        }
        if !view.is_settled || self.acceptors.len() < QUORUM_SIZE {
            return Some(Err(UnavailableReason::TooFewServers));
        }
        self.ballot.round = self.ballot.round.saturating_add(1);
        let cost = get_room_cost(&self.creation.settings);
        round.broadcast_request(
            context,
            &self.acceptors,
            Request::Prepare { idempotency_hash, ballot: self.ballot, cost },
        );
        (self.step, self.acceptors_hash) = (Step::Prepare, hash_acceptors(view));
        None
    }

    fn start_over(&mut self, round: &mut Round, context: &Context) {
        let round_trip_us = context.round_trip_us.max(self.owner_round_trip_us.unwrap_or(0));
        let random_delay_us = mix_bits(self.ballot.coordinator_id ^ context.now_us) % (MAX_BACKOFF_US + round_trip_us);
        // A preemption of the very first phase usually comes from a coordinator that has long finished.
        let is_first_attempt = self.ballot.round == 1 && matches!(self.step, Step::Prepare);
        let delay_us = match std::mem::take(&mut self.has_stalled) {
            true => PHASE_TIMEOUT_US + 4 * context.round_trip_us,
            false if is_first_attempt => 0,
            false => RIVAL_ROUND_TRIP_COUNT * round_trip_us + random_delay_us,
        };
        self.step = Step::Wait { until_us: context.now_us + delay_us + self.search_backoff_us };
        self.ballot.round = self.ballot.round.max(find_preempting_round(round).unwrap_or(0));
        round.restart(context.now_us);
    }

    /// Ends an attempt that has proposed nothing. A higher ballot for the next would preempt healthy coordinators.
    fn repeat_ballot(&mut self, until_us: u64) {
        (self.has_stalled, self.step) = (true, Step::Wait { until_us });
        self.ballot.round -= 1;
    }

    /// Returns whether the current phase `has_quorum` and no node vetoes it. Starts over if it cannot succeed.
    fn check_quorum(&mut self, round: &mut Round, context: &Context, view: &View, has_quorum: bool) -> bool {
        if find_preempting_round(round).is_some() || !has_quorum && is_phase_over(round, context, view) {
            self.start_over(round, context);
            return false;
        }
        has_quorum
    }

    fn poll_prepare(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Decision {
        let has_quorum = round.iter_replies().count() >= QUORUM_SIZE;
        self.has_reached_owners |= has_quorum;
        let elapsed_us = has_quorum.then(|| context.now_us.saturating_sub(round.started_us));
        self.owner_round_trip_us = self.owner_round_trip_us.into_iter().chain(elapsed_us).min();
        if !has_quorum && find_preempting_round(round).is_none() && is_phase_over(round, context, view) {
            self.has_reached_owners = false;
            self.repeat_ballot(context.now_us);
            return None;
        }
        if !self.check_quorum(round, context, view, has_quorum) || !round.is_settled(context, STRAGGLER_TIMEOUT_US) {
            return None;
        }
        let mut newest: Option<&(Ballot, KeyBinding)> = None;
        let mut owners: Vec<(Member, OwnerDetails)> = Vec::new();
        self.placements.clear();
        for (sender, reply) in round.iter_replies() {
            let Reply::Promised { accepted, placement, details } = reply else { continue };
            newest = newest.into_iter().chain(accepted).max_by_key(|(ballot, _)| *ballot);
            owners.push((*sender, details.clone()));
            match placement {
                Ok(placement) => self.placements.push(Placement::clone(placement)),
                Err(_) if self.refusal == UnavailableReason::NotAcceptingRooms => {}
                Err(reason @ (UnavailableReason::AtCapacity | UnavailableReason::NotAcceptingRooms)) => {
                    self.refusal = *reason
                }
                // A full owner that knows only its own load. Two servers have no copyset, and so get no load reports.
                Err(UnavailableReason::Timeout) if view.alive_server_count < 3 => {
                    self.refusal = UnavailableReason::NotAcceptingRooms
                }
                Err(_) => {}
            }
        }
        self.placements.sort_by_key(|placement| std::cmp::Reverse(placement.get_rank()));
        self.has_silent_owner = owners.len() < MIN_BINDING_SERVER_COUNT;
        // A holder's report or an old proposal may be of a room that lost a race, unless the owners would know the winner.
        if newest.is_some() {
            owners.retain(|(_, details)| details.has_full_history);
        }
        let voters = match has_key(self.creation.idempotency_hash) {
            false => self.owners.to_vec(),
            true => find_established_owners(&owners),
        };
        if voters.is_empty() {
            // No search can be exhaustive, and the running holders have had time to publish.
            if newest.is_none() && !view.list_overdue_servers().is_empty() {
                return Some(Err(UnavailableReason::UnreachableServer));
            }
            return self.begin_search(round, context, view);
        }
        (self.quorum, self.has_stalled) = (Quorum::Owners(voters), false);
        match newest.map(|(_, binding)| binding).or(self.get_created_binding()).cloned() {
            Some(binding) => self.begin_accept(round, context, binding),
            None => self.begin_create(round, context),
        }
    }

    fn get_created_binding(&self) -> Option<&KeyBinding> {
        self.created_room.as_ref().map(|(binding, _)| binding)
    }

    fn begin_search(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Decision {
        // A node that has just been listed as down may be running: a sick node suspects healthy ones.
        let holders = view.get_entries().iter().filter(|entry| entry.may_have_unpublished_rooms());
        self.acceptors = holders.map(|entry| *entry.member).collect();
        let request = Request::SearchKey { idempotency_hash: self.creation.idempotency_hash, ballot: self.ballot };
        round.broadcast_request(context, &self.acceptors, request);
        self.search_backoff_us +=
            (self.acceptors.len() as u64).saturating_sub(INITIAL_REQUEST_COUNT) * SEARCH_BACKOFF_PER_NODE_US;
        self.step = Step::Search;
        None
    }

    fn poll_search(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Decision {
        if !round.is_settled(context, STRAGGLER_TIMEOUT_US) {
            return None;
        }
        let mut result = SearchResult::new(round);
        if let KeyEvidence::Replica { binding, has_players: true, .. } = result.evidence {
            return self.finish_binding(round, context, binding);
        }
        let is_exhaustive = result.is_exhaustive(round, view);
        if find_preempting_round(round).is_some() {
            self.start_over(round, context);
            return None;
        }
        result.room_ids.extend(self.get_created_binding().map(|binding| binding.room_id));
        self.is_contested |= result.room_ids.len() > 1;
        if is_exhaustive && result.is_unbound(view) {
            self.unbound_fingerprint = Some(view.fingerprint);
        }
        let is_unbound = self.unbound_fingerprint == Some(view.fingerprint);
        // Of several rooms without a reliable proposal, any may have tokens. Its first player will show which.
        let proposed_binding = result.get_proposed_binding();
        let is_certain = is_unbound
            || result.room_ids.len() == 1
            || proposed_binding.is_some() && result.is_proposal_latest(round, view);
        let binding = proposed_binding.or(self.get_created_binding()).or(result.evidence.get_binding());
        let binding = binding.filter(|_| is_certain).cloned();
        if !is_exhaustive || (binding.is_none() && !is_unbound) {
            if is_phase_over(round, context, view) {
                self.repeat_ballot(context.now_us + STRAGGLER_TIMEOUT_US + self.search_backoff_us);
            }
            return None;
        }
        (self.quorum, self.has_stalled) = (Quorum::AllNodes(Box::new(result)), false);
        match binding {
            Some(binding) => self.begin_accept(round, context, binding),
            None => self.begin_create(round, context),
        }
    }

    /// Returns whether enough servers and zones have accepted `binding`. If owners are silent, it asks other nodes in their place.
    fn spread_binding(&mut self, round: &mut Round, context: &mut Context, view: &View, binding: &KeyBinding) -> bool {
        let get_server_id = |member: &Member| member.id.node_id.server_id;
        let server_ids = BTreeSet::from_iter(round.iter_replies().map(|(sender, _)| get_server_id(sender)));
        let awaited = || {
            let replies = round.iter_replies();
            replies.filter(|(_, reply)| !matches!(reply, Reply::Accepted { may_be_released: true, .. }))
        };
        let awaited_count = BTreeSet::from_iter(awaited().map(|(sender, _)| get_server_id(sender))).len();
        let zones = BTreeSet::from_iter(awaited().map(|(sender, _)| sender.zone));
        if !has_key(self.creation.idempotency_hash)
            || awaited_count >= MIN_BINDING_SERVER_COUNT && zones.len() >= view.alive_zone_count.min(2)
            || server_ids.len() >= QUORUM_SIZE
                && view.is_confirmed_majority(|id| server_ids.contains(&id.node_id.server_id))
        {
            return true;
        }
        if std::mem::take(&mut self.has_silent_owner) || round.is_settled(context, STRAGGLER_TIMEOUT_US) {
            let is_asked =
                |member: &Member| self.acceptors.iter().any(|asked| get_server_id(asked) == get_server_id(member));
            // A draining node forwards the binding before it leaves.
            let running = view.get_entries().iter().filter(|entry| entry.state != NodeState::Down);
            let mut substitutes =
                Vec::from_iter(running.map(|entry| &*entry.member).filter(|member| !is_asked(member)));
            substitutes.sort_by_cached_key(|member| {
                (
                    context.host.is_suspected(member.id),
                    zones.contains(&member.zone),
                    mix_bits(hash_member_id(member.id) ^ self.ballot.coordinator_id),
                )
            });
            for substitute in substitutes.into_iter().take(SUBSTITUTE_COUNT) {
                let request = Request::Accept {
                    ballot: self.ballot,
                    binding: binding.clone(),
                    is_substitute: true,
                    is_contested: self.is_contested,
                };
                round.send_request(context, *substitute, request);
                self.acceptors.push(*substitute);
            }
        }
        false
    }

    fn poll_accept(&mut self, round: &mut Round, context: &mut Context, view: &View, binding: KeyBinding) -> Decision {
        let has_quorum = match &self.quorum {
            Quorum::Owners(voters) => {
                // An owner that has been displaced since its promise may have handed over the shard without this key.
                let is_valid = |reply: &Reply| {
                    matches!(reply, Reply::Accepted { is_established: true, .. })
                        || !has_key(self.creation.idempotency_hash)
                };
                round.iter_replies().filter(|(sender, reply)| voters.contains(sender) && is_valid(reply)).count()
                    >= QUORUM_SIZE
            }
            Quorum::AllNodes(result) => {
                round.is_settled(context, STRAGGLER_TIMEOUT_US) && result.is_exhaustive(round, view)
            }
        };
        let is_awaited = |voter: &Member| round.iter_replies().all(|(sender, _)| sender != voter);
        if !has_quorum
            && matches!(&self.quorum, Quorum::Owners(voters) if !voters.iter().any(is_awaited))
            && find_preempting_round(round).is_none()
        {
            self.ballot.round = self.ballot.round.saturating_add(1);
            return self.begin_search(round, context, view);
        }
        let is_spread =
            matches!(self.quorum, Quorum::AllNodes(_)) || self.spread_binding(round, context, view, &binding);
        if !self.check_quorum(round, context, view, has_quorum && is_spread) {
            return None;
        }
        // A request without a key is repeated too if its reply is lost, and each repetition would preempt a rival.
        round.broadcast_request(context, &self.acceptors, Request::MarkChosen(binding.clone()));
        self.finish_binding(round, context, binding)
    }

    fn begin_create(&mut self, round: &mut Round, context: &mut Context) -> Decision {
        if self.placements.is_empty() {
            let is_transient = match self.refusal {
                UnavailableReason::TooFewServers => context.now_us < self.started_us + JOIN_TIMEOUT_US,
                UnavailableReason::NotAcceptingRooms => {
                    self.refusal = UnavailableReason::AtCapacity;
                    context.now_us < self.started_us + ADMISSION_TIMEOUT_US + 2 * context.round_trip_us
                }
                reason => reason == UnavailableReason::Timeout,
            };
            if !is_transient {
                return Some(Err(self.refusal));
            }
            self.step = Step::Wait { until_us: context.now_us + STRAGGLER_TIMEOUT_US };
            return None;
        }
        round.restart(context.now_us);
        self.send_next_placement(round, context);
        self.step = Step::Create;
        None
    }

    fn poll_create(&mut self, round: &mut Round, context: &mut Context) -> Decision {
        for index in 0..round.calls.len() {
            match round.calls[index].reply.clone() {
                Some(Reply::Bound(binding)) => {
                    self.created_room = Some((binding.clone(), round.calls[index].target));
                    return self.begin_accept(round, context, binding);
                }
                Some(Reply::Refused(reason)) => self.refusal = reason,
                _ => {}
            }
        }
        let delay_us = NEXT_PLACEMENT_DELAY_US + 2 * context.round_trip_us;
        let has_failed = round.is_settled(context, SILENCE_TIMEOUT_US) || round.is_older_than(context, 2 * delay_us);
        if !(has_failed || round.calls.len() == 1 && round.is_older_than(context, delay_us)) {
            return None;
        }
        for call in round.calls.iter().filter(|call| call.reply.is_none()) {
            self.refusal = UnavailableReason::Timeout;
            self.silent_leaders.push(call.target.id);
            // The other nodes of that server or zone are probably silent too.
            self.preferred_leaders.clear();
        }
        if has_failed {
            return self.begin_create(round, context);
        }
        self.send_next_placement(round, context);
        None
    }

    fn send_next_placement(&mut self, round: &mut Round, context: &mut Context) {
        self.preferred_leaders.retain(|leader| !context.host.is_suspected(leader.id));
        let (leader, members) = if let Some(leader) = self.preferred_leaders.pop() {
            (leader, None)
        } else if let Some(Placement { mut members, .. }) = self.placements.pop() {
            if self.silent_leaders.contains(&members[0].id) {
                members.rotate_left(1);
            }
            (members[0], Some(Box::new(members)))
        } else {
            return;
        };
        self.is_contested |= std::mem::replace(&mut self.has_sent_placement, true);
        let request = Request::CreateRoom {
            creation: self.creation.clone(),
            leader_preference: self.leader_preference,
            members,
            acceptors_hash: self.acceptors_hash,
        };
        round.send_request(context, leader, request);
    }

    fn begin_accept(&mut self, round: &mut Round, context: &mut Context, binding: KeyBinding) -> Decision {
        round.broadcast_request(
            context,
            &self.acceptors,
            Request::Accept {
                ballot: self.ballot,
                binding: binding.clone(),
                is_substitute: false,
                is_contested: self.is_contested,
            },
        );
        self.step = Step::Accept(binding);
        None
    }

    fn finish_binding(&mut self, round: &mut Round, context: &mut Context, binding: KeyBinding) -> Decision {
        if let Some((unused, leader)) = self.created_room.take().filter(|(own, _)| own.room_id != binding.room_id) {
            // If this request is lost, the room ends when its seats expire.
            round.send_request(context, leader, Request::DescribeRoom { room_id: unused.room_id, should_end: true });
        }
        Some(Ok(binding))
    }
}

fn is_phase_over(round: &Round, context: &Context, view: &View) -> bool {
    round.iter_awaited_calls(view).next().is_none() && round.is_settled(context, STRAGGLER_TIMEOUT_US)
        || round.is_older_than(context, PHASE_TIMEOUT_US + context.round_trip_us + round.get_backlog_us(view))
}

/// One node that knows the outcome is enough, whatever its member list.
fn find_chosen_binding(round: &Round) -> Option<KeyBinding> {
    round.iter_replies().find_map(|(_, reply)| match reply {
        Reply::Promised { accepted: Some((Ballot::CHOSEN, binding)), .. }
        | Reply::Searched(KeyEvidence::Accepted(Ballot::CHOSEN, binding), _) => Some(binding.clone()),
        _ => None,
    })
}

fn find_preempting_round(round: &Round) -> Option<u32> {
    round
        .iter_replies()
        .filter_map(|(_, reply)| if let Reply::Preempted(ballot) = reply { Some(ballot.round) } else { None })
        .max()
}

/// Returns the largest group of at least two `owners` of which each lists all as established, or else none.
fn find_established_owners(owners: &[(Member, OwnerDetails)]) -> Vec<Member> {
    let find_group = |(_, first): &(Member, OwnerDetails)| {
        let is_listed = |details: &OwnerDetails, owner: &Member| details.established_owners.contains(&owner.id.node_id);
        let group = Vec::from_iter(
            owners.iter().filter(|(owner, details)| is_listed(first, owner) && is_listed(details, owner)),
        );
        let is_confirmed = |owner: &Member| group.iter().all(|(_, details)| is_listed(details, owner));
        Vec::from_iter(group.iter().map(|(owner, _)| *owner).filter(is_confirmed))
    };
    owners.iter().map(find_group).filter(|group| group.len() >= QUORUM_SIZE).max_by_key(Vec::len).unwrap_or_default()
}

impl Operation for Coordination {
    fn has_progressed(&self) -> bool {
        self.has_reached_owners
    }

    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        let mut decision = match (&self.step, find_chosen_binding(round)) {
            (_, Some(binding)) => self.finish_binding(round, context, binding),
            _ if context.now_us >= self.started_us + COORDINATION_TIMEOUT_US => Some(Err(UnavailableReason::Timeout)),
            (Step::Wait { .. }, _) => None,
            (Step::Prepare, _) => self.poll_prepare(round, context, view),
            (Step::Search, _) => self.poll_search(round, context, view),
            (Step::Create, _) => self.poll_create(round, context),
            (Step::Accept(binding), _) => self.poll_accept(round, context, view, binding.clone()),
        };
        if decision.is_none() && matches!(self.step, Step::Wait { until_us } if until_us <= context.now_us) {
            decision = self.begin_prepare(round, context, view);
        }
        Some(Outcome::Coordinated { idempotency_hash: self.creation.idempotency_hash, result: decision? })
    }
}
