//! Binds an idempotency hash to one room, by single-decree Paxos among the owners of its shard.
//!
//! The room is created between the two phases, so a bound room always has a committed entry 0 and no room id is ever
//! created twice. If another coordinator's room wins, this one's is ended; nobody has tokens for it.
//!
//! Owners keep their state in memory, and a new owner starts with none. Unless two established owners deny knowing the
//! hash, the coordinator therefore asks every node to search its replicas before it creates a room.

use std::collections::BTreeSet;

use framelog_protocol::{Creation, Member};

use super::{JOIN_TIMEOUT_US, Operation, Outcome, Round, SILENCE_TIMEOUT_US, STRAGGLER_TIMEOUT_US};
use crate::directory::{Ballot, KeyBinding, KeyEvidence};
use crate::message::{Context, Reply, Request};
use crate::placement::{Placement, get_room_cost};
use crate::view::{Shard, View, mix_bits};
use crate::{NodeState, UnavailableReason};

const QUORUM_SIZE: usize = 2;
const TIMEOUT_US: u64 = 3_000_000;
/// How long a phase waits for a quorum before it starts over with the current owners.
const PHASE_TIMEOUT_US: u64 = 500_000;
/// How long a leader may take to commit entry 0 before another placement is tried.
const COMMIT_TIMEOUT_US: u64 = 1_000_000;
const MAX_BACKOFF_US: u64 = 100_000;

enum Step {
    Wait { until_us: u64 },
    Prepare,
    Search,
    Create,
    Accept(KeyBinding),
}

pub(crate) struct Coordination {
    creation: Creation,
    started_us: u64,
    ballot: Ballot,
    step: Step,
    /// The nodes that were asked to promise `ballot`: up to three owners, then others, which can only veto.
    owners: Vec<Member>,
    /// How many of `owners` count toward a quorum.
    voter_count: usize,
    /// The untried suggestions, best last.
    placements: Vec<Placement>,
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
            started_us: now_us,
            ballot: Ballot { round: 0, coordinator_id },
            step: Step::Wait { until_us: now_us },
            owners: Vec::new(),
            voter_count: 0,
            placements: Vec::new(),
            refusal: UnavailableReason::TooFewServers,
            created_room: None,
        }
    }

    fn begin_prepare(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Decision {
        let idempotency_hash = self.creation.idempotency_hash;
        self.owners = view.get_recent_owners(Shard::from_idempotency_hash(idempotency_hash));
        // With part of the member list, this coordinator could ask other owners than a retry's does.
        if !view.is_settled && (view.known_server_count >= 3 || context.now_us < self.started_us + JOIN_TIMEOUT_US) {
            return None;
        }
        if !view.is_settled || self.owners.len() < QUORUM_SIZE {
            return Some(Err(UnavailableReason::TooFewServers));
        }
        self.voter_count = self.owners.len().min(3);
        self.ballot.round = self.ballot.round.saturating_add(1);
        let cost = get_room_cost(&self.creation.settings);
        round.broadcast_request(
            context,
            &self.owners,
            Request::Prepare { idempotency_hash, ballot: self.ballot, cost },
        );
        self.step = Step::Prepare;
        None
    }

    fn start_over(&mut self, round: &mut Round, context: &Context) {
        // A first preemption usually comes from a coordinator that has long finished.
        let random_delay_us = mix_bits(self.ballot.coordinator_id ^ context.now_us) % MAX_BACKOFF_US;
        let is_first_attempt = self.ballot.round == 1 && self.created_room.is_none();
        self.step = Step::Wait { until_us: context.now_us + if is_first_attempt { 0 } else { random_delay_us } };
        self.ballot.round = self.ballot.round.max(find_preempting_round(round).unwrap_or(0));
        round.restart(context.now_us);
    }

    /// Returns whether a quorum has granted the current phase. Starts over if it cannot.
    fn check_quorum(&mut self, round: &mut Round, context: &Context) -> bool {
        let mut grant_count = 0;
        for (sender, reply) in round.iter_replies() {
            match reply {
                Reply::Promised { .. } | Reply::Done
                    if self.owners.iter().take(self.voter_count).any(|owner| owner == sender) =>
                {
                    grant_count += 1
                }
                _ => {}
            }
        }
        let has_quorum = grant_count >= QUORUM_SIZE;
        // Owners change and lose their state in restarts, so quorums may not intersect. All that can answer are heard.
        let needs_all_replies = matches!(self.step, Step::Prepare) || self.owners.len() > self.voter_count;
        let is_preempted = find_preempting_round(round).is_some() && (!has_quorum || needs_all_replies);
        if is_preempted || (!has_quorum && round.is_older_than(context, PHASE_TIMEOUT_US)) {
            self.start_over(round, context);
            return false;
        }
        has_quorum && (!needs_all_replies || round.is_settled(context, STRAGGLER_TIMEOUT_US))
    }

    fn poll_prepare(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Decision {
        if !self.check_quorum(round, context) {
            return None;
        }
        let mut newest: Option<&(Ballot, KeyBinding)> = None;
        self.placements.clear();
        for (_, reply) in round.iter_replies() {
            let Reply::Promised { accepted, placement } = reply else { continue };
            newest = newest.into_iter().chain(accepted).max_by_key(|(ballot, _)| *ballot);
            match placement {
                Ok(placement) => self.placements.push(Placement::clone(placement)),
                Err(UnavailableReason::AtCapacity) => self.refusal = UnavailableReason::AtCapacity,
                Err(_) => {}
            }
        }
        self.placements.sort_by_key(|placement| std::cmp::Reverse(placement.get_rank()));
        let established_owners =
            view.get_established_owners(Shard::from_idempotency_hash(self.creation.idempotency_hash));
        let is_conclusive =
            round.iter_replies().filter(|(owner, _)| established_owners.contains(owner)).count() >= QUORUM_SIZE;
        // A binding at the default ballot is only a holder's report, which may be of a room that lost a race.
        let newest = newest.filter(|(ballot, _)| is_conclusive || *ballot != Ballot::default());
        match newest.map(|(_, binding)| binding).or(self.created_room.as_ref().map(|(binding, _)| binding)).cloned() {
            Some(binding) => self.begin_accept(round, context, binding),
            None if is_conclusive => self.begin_create(round, context),
            None => {
                let running = view.get_entries().iter().filter(|entry| entry.state != NodeState::Down);
                let members: Vec<Member> = running.map(|entry| entry.member).collect();
                let request =
                    Request::SearchKey { idempotency_hash: self.creation.idempotency_hash, ballot: self.ballot };
                round.broadcast_request(context, &members, request);
                // Two coordinators may disagree on the owners, so every searched node gets a veto in phase 2.
                let others: Vec<Member> = members.into_iter().filter(|member| !self.owners.contains(member)).collect();
                self.owners.extend(others);
                self.step = Step::Search;
                None
            }
        }
    }

    fn poll_search(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Decision {
        if !round.is_settled(context, STRAGGLER_TIMEOUT_US) {
            return None;
        }
        if find_preempting_round(round).is_some() {
            self.start_over(round, context);
            return None;
        }
        let replies = round
            .iter_replies()
            .filter_map(|(_, reply)| if let Reply::Searched(evidence) = reply { Some(evidence) } else { None });
        match replies.max_by_key(|evidence| evidence.get_rank()).cloned() {
            Some(KeyEvidence::Accepted(_, binding) | KeyEvidence::Replica { binding, .. }) => {
                return self.begin_accept(round, context, binding);
            }
            Some(KeyEvidence::None) if is_search_exhaustive(round, view) => return self.begin_create(round, context),
            _ if round.is_complete() || round.is_older_than(context, PHASE_TIMEOUT_US) => {
                self.step = Step::Wait { until_us: context.now_us + STRAGGLER_TIMEOUT_US };
            }
            _ => {}
        }
        None
    }

    fn begin_create(&mut self, round: &mut Round, context: &mut Context) -> Decision {
        let Some(Placement { members, .. }) = self.placements.pop() else {
            let is_transient = match self.refusal {
                UnavailableReason::TooFewServers => context.now_us < self.started_us + JOIN_TIMEOUT_US,
                reason => reason == UnavailableReason::Timeout,
            };
            if !is_transient {
                return Some(Err(self.refusal));
            }
            self.step = Step::Wait { until_us: context.now_us + STRAGGLER_TIMEOUT_US };
            return None;
        };
        let request = Request::CreateRoom { creation: self.creation.clone(), members: Box::new(members) };
        round.broadcast_request(context, &members[..1], request);
        self.step = Step::Create;
        None
    }

    fn poll_create(&mut self, round: &mut Round, context: &mut Context) -> Decision {
        let leader = round.calls[0].target;
        match round.calls[0].reply.clone() {
            Some(Reply::Bound(binding)) => {
                self.created_room = Some((binding.clone(), leader));
                return self.begin_accept(round, context, binding);
            }
            Some(Reply::Refused(reason)) => self.refusal = reason,
            _ if round.is_settled(context, SILENCE_TIMEOUT_US) || round.is_older_than(context, COMMIT_TIMEOUT_US) => {
                self.refusal = UnavailableReason::Timeout;
                self.placements.retain(|placement| placement.members[0].id != leader.id);
            }
            _ => return None,
        }
        self.begin_create(round, context)
    }

    fn begin_accept(&mut self, round: &mut Round, context: &mut Context, binding: KeyBinding) -> Decision {
        round.broadcast_request(
            context,
            &self.owners,
            Request::Accept { ballot: self.ballot, binding: binding.clone() },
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

fn find_preempting_round(round: &Round) -> Option<u32> {
    round
        .iter_replies()
        .filter_map(|(_, reply)| if let Reply::Preempted(ballot) = reply { Some(ballot.round) } else { None })
        .max()
}

/// Returns whether any room that has tokens is on a node that answered. Its entry 0 is on two servers, and in two zones
/// if there are three, so one server or zone may be missing.
fn is_search_exhaustive(round: &Round, view: &View) -> bool {
    let silent = round.calls.iter().filter(|call| call.reply.is_none()).map(|call| &call.target);
    let failed = view.get_entries().iter().filter(|entry| entry.state == NodeState::Down && entry.has_changed);
    let missing: Vec<&Member> = silent.chain(failed.map(|entry| &entry.member)).collect();
    let Some(first) = missing.first() else { return true };
    let other_zones =
        BTreeSet::from_iter(view.iter_alive().map(|member| member.zone).filter(|zone| *zone != first.zone));
    missing.iter().all(|member| member.id.node_id.server_id == first.id.node_id.server_id)
        || other_zones.len() >= 2 && missing.iter().all(|member| member.zone == first.zone)
}

impl Operation for Coordination {
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        let mut decision = match &self.step {
            _ if context.now_us >= self.started_us + TIMEOUT_US => Some(Err(UnavailableReason::Timeout)),
            Step::Wait { .. } => None,
            Step::Prepare => self.poll_prepare(round, context, view),
            Step::Search => self.poll_search(round, context, view),
            Step::Create => self.poll_create(round, context),
            Step::Accept(binding) => {
                let binding = binding.clone();
                if self.check_quorum(round, context) { self.finish_binding(round, context, binding) } else { None }
            }
        };
        if decision.is_none() && matches!(self.step, Step::Wait { until_us } if until_us <= context.now_us) {
            decision = self.begin_prepare(round, context, view);
        }
        Some(Outcome::Coordinated { idempotency_hash: self.creation.idempotency_hash, result: decision? })
    }
}
