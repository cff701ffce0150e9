//! A creation, on the node that received the request: get an id from the registry, have a first leader commit entry 0,
//! and register the room. Only a registered room gets tokens. See journal/registry/creation-through-the-registry.md.

use framelog_metadata::{Binding, MemberState, Request as RegistryRequest, RequestError, RequestResult, Response};
use framelog_protocol::{BootId, Creation, Grant, LeaderPreference, Member, MemberId, RoomId, ServerAddress};

use super::{Call, Operation, Outcome, Round, SILENCE_TIMEOUT_US, STRAGGLER_TIMEOUT_US};
use crate::creation_request::{build_key, compute_request_digest, get_key_hash};
use crate::message::{Context, Reply, Request, RoomOrder};
use crate::placement::{Placement, get_room_cost};
use crate::view::{Shard, View, hash_member_id, mix_bits};
use crate::{ApiError, ApiResponse, CreatedRoom, SeatToken, UnavailableReason};

const TIMEOUT_US: u64 = 3_500_000;
/// The registry's error names the missing servers, so it comes before the operation's own timeout.
pub(crate) const REGISTRY_TIMEOUT_US: u64 = TIMEOUT_US - STRAGGLER_TIMEOUT_US;
/// How long a creation waits for a node that has just started to learn of the others.
const JOIN_TIMEOUT_US: u64 = 1_000_000;
/// How long a first leader may take to commit entry 0, besides two round trips, before another placement is tried too.
const NEXT_PLACEMENT_DELAY_US: u64 = 300_000;
/// Two suggestions balance the load almost as well as three, and gossip lists a dead adviser as alive for seconds.
const THIRD_SUGGESTION_TIMEOUT_US: u64 = 10_000;
/// No leader counts as silent or slow before this multiple of the usual commit latency, so that load adds no rooms.
const COMMIT_LATENCY_FACTOR: u64 = 3;
/// How long a request waits, besides two round trips, for a node to accept rooms again. A node takes up to 400 ms to
/// notice that its overload has ended.
const ADMISSION_TIMEOUT_US: u64 = 500_000;
/// How many nodes of a preferred server or zone may refuse a room before the suggestions are tried.
const MAX_PREFERRED_LEADER_COUNT: usize = 3;

enum RegistryStep {
    Idle,
    AwaitingId,
    /// No leader has been given this id. None is given to two, because even one that refuses may get a duplicate.
    HoldingId(RoomId),
    Registering {
        room_id: RoomId,
        token_addresses: Vec<ServerAddress>,
    },
}

pub(crate) struct RoomCreation {
    pub request_id: u64,
    creation: Creation,
    leader_preference: Option<LeaderPreference>,
    /// When the request has left the [`CreationQueue`](crate::creation_queue::CreationQueue).
    pub started_us: u64,
    arrival_us: u64,
    /// The node's recent time from an order to its commit, and that time of this request's room.
    usual_commit_latency_us: u64,
    commit_latency_us: Option<u64>,
    registry_step: RegistryStep,
    /// When that step's request is repeated, while the registry waits for the recovery of the key's room.
    registry_retry_us: Option<u64>,
    /// The untried nodes that match `leader_preference`. They go before `placements`.
    preferred_leaders: Vec<Member>,
    /// The untried suggestions, best last.
    placements: Vec<Placement>,
    /// The index of the first call that asks for suggestions, while those are awaited.
    first_suggestion_index: Option<usize>,
    next_suggestion_us: u64,
    /// Why the latest placement failed.
    refusal: UnavailableReason,
}

type Decision = Option<Result<ApiResponse, ApiError>>;

impl Call {
    fn is_suggestion(&self) -> bool {
        matches!(self.request, Request::SuggestPlacement(_))
    }
}

fn iter_orders(round: &Round) -> impl Iterator<Item = (&Call, RoomId)> {
    round.calls.iter().filter_map(|call| match &call.request {
        Request::CreateRoom(order) => Some((call, order.room_id)),
        _ => None,
    })
}

/// Has the first leaders end every room but `kept_room_id`. If that message is lost, the leader learns it from the registry.
fn abandon_rooms(round: &mut Round, context: &mut Context, kept_room_id: Option<RoomId>) {
    let orders = iter_orders(round).filter(|(_, room_id)| Some(*room_id) != kept_room_id);
    for (leader, room_id) in Vec::from_iter(orders.map(|(call, room_id)| (call.target, room_id))) {
        round.send_request(context, leader, Request::AbandonRoom(room_id));
    }
    round.restart(context.now_us);
}

impl RoomCreation {
    pub fn new(
        now_us: u64,
        request_id: u64,
        creation: Creation,
        leader_preference: Option<LeaderPreference>,
        usual_commit_latency_us: u64,
        view: &View,
    ) -> Self {
        let mut preferred_leaders = leader_preference.map_or_else(Vec::new, |preference| {
            view.iter_alive().filter(|member| preference.matches_member(member)).copied().collect()
        });
        let salt = (creation.idempotency_hash >> 64) as u64;
        preferred_leaders.sort_by_cached_key(|member| mix_bits(hash_member_id(member.id) ^ salt));
        preferred_leaders.truncate(MAX_PREFERRED_LEADER_COUNT);
        Self {
            request_id,
            creation,
            leader_preference,
            started_us: now_us,
            arrival_us: now_us,
            usual_commit_latency_us,
            commit_latency_us: None,
            registry_step: RegistryStep::Idle,
            registry_retry_us: None,
            preferred_leaders,
            placements: Vec::new(),
            first_suggestion_index: None,
            next_suggestion_us: now_us,
            refusal: UnavailableReason::TooFewServers,
        }
    }

    fn issue_tokens(&self, context: &Context, room_id: RoomId, addresses: &[ServerAddress]) -> ApiResponse {
        let settings = self.creation.settings;
        let tokens = self.creation.seat_groups.iter().map(|&seats| SeatToken {
            seats,
            token: context.host.issue_token(room_id, Grant::Player { seats, generation: 0 }, &settings, addresses),
        });
        ApiResponse::Created(CreatedRoom { room_id, settings, tokens: tokens.collect() })
    }

    /// Sends the request of `registry_step`.
    fn ask_registry(&mut self, round: &mut Round, context: &mut Context) {
        let request = match &self.registry_step {
            RegistryStep::Registering { room_id, token_addresses } => {
                RegistryRequest::RegisterRoom { room_id: *room_id, key: build_key(&self.creation, token_addresses) }
            }
            _ => RegistryRequest::BeginCreation { key_hash: get_key_hash(&self.creation) },
        };
        self.registry_retry_us = None;
        round.ask_registry(context, request, self.arrival_us + REGISTRY_TIMEOUT_US);
        context.outbox.creation_queue.record_call(context.now_us, round.registry_call.0);
    }

    fn request_room_id(&mut self, round: &mut Round, context: &mut Context) {
        self.registry_step = RegistryStep::AwaitingId;
        self.ask_registry(round, context);
    }

    fn handle_registry_result(&mut self, round: &mut Round, context: &mut Context, result: RequestResult) -> Decision {
        let is_transient = match result {
            Err(RequestError::KeyUncommitted) => true,
            // The contenders may be this request's rooms. Once one has committed, a failure abandons only the others.
            Err(RequestError::KeyContested) => {
                matches!(self.registry_step, RegistryStep::AwaitingId) && iter_orders(round).next().is_some()
            }
            _ => false,
        };
        if is_transient && context.now_us + NEXT_PLACEMENT_DELAY_US < self.arrival_us + TIMEOUT_US {
            self.registry_retry_us = Some(context.now_us + STRAGGLER_TIMEOUT_US);
            return None;
        }
        match (result, &self.registry_step) {
            (Err(error), _) => return Some(Err(UnavailableReason::from(error).into())),
            (Ok(Response::NewRoomId(room_id)), _) => self.registry_step = RegistryStep::HoldingId(room_id),
            (Ok(Response::Registered), RegistryStep::Registering { room_id, token_addresses }) => {
                return Some(Ok(self.issue_tokens(context, *room_id, token_addresses)));
            }
            (Ok(Response::Bound(Binding { room_id, is_lost, request_digest, token_addresses })), _) => {
                // A sweep can have adopted one of this request's own rooms.
                abandon_rooms(round, context, Some(room_id));
                return Some(match request_digest == compute_request_digest(&self.creation) {
                    true if is_lost => Err(ApiError::RoomLost { room_id }),
                    true => Ok(self.issue_tokens(context, room_id, &token_addresses)),
                    false => Err(ApiError::IdempotencyConflict),
                });
            }
            (Ok(Response::QuotaExceeded), _) => {
                self.registry_step = RegistryStep::Idle;
                return Some(Err(ApiError::QuotaExceeded));
            }
            (Ok(Response::RoomIdClosed), _) => {
                abandon_rooms(round, context, None);
                (self.registry_step, self.first_suggestion_index) = (RegistryStep::Idle, None);
            }
            (Ok(response), _) => tracing::error!(?response, "the registry's response does not fit a creation"),
        }
        None
    }

    /// Asks three random nodes in different zones for a placement each.
    fn request_suggestions(&mut self, round: &mut Round, context: &mut Context, view: &View) {
        let salt = (self.creation.idempotency_hash >> 64) as u64 ^ round.calls.len() as u64;
        let advisers = view.get_owners(Shard::from_room_id(RoomId(mix_bits(salt))));
        self.first_suggestion_index = Some(round.calls.len());
        for adviser in advisers {
            round.send_request(context, adviser, Request::SuggestPlacement(get_room_cost(&self.creation.settings)));
        }
    }

    /// Moves the suggestions to `placements`, once every adviser has answered or is overdue.
    fn collect_suggestions(&mut self, round: &Round, context: &Context) {
        let Some(first_index) = self.first_suggestion_index else { return };
        let calls = || round.calls[first_index..].iter().filter(|call| call.is_suggestion());
        let has_reply = calls().any(|call| call.reply.is_some());
        let timeout_us = match calls().filter(|call| matches!(call.reply, Some(Reply::Suggested(_)))).count() {
            2.. => THIRD_SUGGESTION_TIMEOUT_US,
            _ if has_reply => STRAGGLER_TIMEOUT_US,
            _ => NEXT_PLACEMENT_DELAY_US,
        };
        if !calls().all(|call| call.is_settled(context, timeout_us)) {
            return;
        }
        self.refusal = self.combine_refusals(calls());
        for call in calls() {
            match &call.reply {
                Some(Reply::Suggested(placement)) if self.is_premature(context, placement) => {
                    self.refusal = UnavailableReason::Timeout
                }
                Some(Reply::Suggested(placement)) => self.placements.push(Placement::clone(placement)),
                _ => {}
            }
        }
        self.placements.sort_by_key(|placement| std::cmp::Reverse(placement.get_rank()));
        self.first_suggestion_index = None;
        self.next_suggestion_us = context.now_us + STRAGGLER_TIMEOUT_US;
    }

    /// Returns the verdict of one round of `calls` to advisers. A shortage takes two of them, and no earlier round counts.
    fn combine_refusals<'a>(&self, calls: impl Iterator<Item = &'a Call> + Clone) -> UnavailableReason {
        use UnavailableReason::{AtCapacity, NotAcceptingRooms, Timeout, TooFewServers, UnusableServers};
        let replies = calls.clone().filter_map(|call| call.reply.as_ref());
        let count_refusals = |expected: UnavailableReason| {
            replies.clone().filter(|reply| matches!(reply, Reply::Refused(reason) if *reason == expected)).count()
        };
        let call_count = calls.count();
        let [full_count, overloaded_count, unusable_count] =
            [AtCapacity, NotAcceptingRooms, UnusableServers].map(count_refusals);
        if full_count + overloaded_count + unusable_count < call_count.clamp(1, 2) {
            let has_too_few = self.refusal == TooFewServers && replies.count() >= call_count.min(2);
            if has_too_few { TooFewServers } else { Timeout }
        } else if unusable_count > 0 {
            UnusableServers
        } else if full_count == call_count {
            AtCapacity
        } else {
            // A silent adviser may be in a lost zone, whose reserve only the nodes with peers there have released.
            NotAcceptingRooms
        }
    }

    /// Returns whether an adviser that has just started names a running server of which it has not heard yet. The room
    /// would begin with two copies.
    fn is_premature(&self, context: &Context, placement: &Placement) -> bool {
        let lacks_contact = |member: &Member| {
            let registered = context.outbox.registry.get_member(member.id.node_id.server_id);
            member.id.boot_id == BootId::UNKNOWN && registered.is_some_and(|info| info.state == MemberState::Running)
        };
        context.now_us < self.started_us + ADMISSION_TIMEOUT_US && placement.members.iter().any(lacks_contact)
    }

    /// Iterates over the orders whose leaders have neither answered nor fallen silent.
    fn iter_active_orders<'a>(&self, round: &'a Round, context: &'a Context) -> impl Iterator<Item = &'a Call> {
        let timeout_us = SILENCE_TIMEOUT_US.max(COMMIT_LATENCY_FACTOR * self.usual_commit_latency_us);
        iter_orders(round).map(|(call, _)| call).filter(move |call| !call.is_settled(context, timeout_us))
    }

    /// Returns whether no order is likely to commit soon. The delay doubles with each active one after the third.
    fn needs_placement(&self, round: &Round, context: &Context) -> bool {
        let delay_us = NEXT_PLACEMENT_DELAY_US + 2 * context.round_trip_us;
        let delay_us = delay_us.max(COMMIT_LATENCY_FACTOR * self.usual_commit_latency_us);
        let mut orders = self.iter_active_orders(round, context).enumerate();
        orders.all(|(index, call)| context.now_us >= call.started_us + (delay_us << index.saturating_sub(2)))
    }

    /// Returns the error, unless other suggestions may succeed.
    fn find_final_refusal(&self, context: &Context) -> Option<UnavailableReason> {
        let age_us = context.now_us - self.started_us;
        // Suggestions can be older than the registry's answer, so the time of their collection counts.
        let collected_us = self.next_suggestion_us.saturating_sub(STRAGGLER_TIMEOUT_US);
        let is_early = collected_us < self.started_us + ADMISSION_TIMEOUT_US + 2 * context.round_trip_us;
        match &self.refusal {
            UnavailableReason::Timeout => None,
            UnavailableReason::TooFewServers if age_us < JOIN_TIMEOUT_US => None,
            UnavailableReason::NotAcceptingRooms | UnavailableReason::UnusableServers if is_early => None,
            UnavailableReason::NotAcceptingRooms => Some(UnavailableReason::AtCapacity),
            reason => Some(reason.clone()),
        }
    }

    fn send_order(&mut self, round: &mut Round, context: &mut Context, room_id: RoomId) {
        let is_unanswered =
            |id: MemberId| iter_orders(round).any(|(call, _)| call.target.id == id && call.reply.is_none());
        let (leader, members, is_reserve_released) = match self.preferred_leaders.pop() {
            Some(leader) => (leader, None, false),
            None => {
                let Some(Placement { mut members, is_reserve_released, .. }) = self.placements.pop() else { return };
                // An adviser that still hears a silent leader suggests it again.
                if is_unanswered(members[0].id) {
                    members.rotate_left(1);
                }
                (members[0], Some(members), is_reserve_released)
            }
        };
        let (creation, leader_preference) = (self.creation.clone(), self.leader_preference);
        let (namespace, leader_boot_id) = (creation.namespace.clone(), leader.id.boot_id);
        let order =
            RoomOrder { room_id, creation, leader_preference, namespace, leader_boot_id, members, is_reserve_released };
        round.send_request(context, leader, Request::CreateRoom(Box::new(order)));
        self.registry_step = RegistryStep::Idle;
    }

    /// Registers the first room that commits. Returns whether there is one.
    fn register_committed_room(&mut self, round: &mut Round, context: &mut Context) -> bool {
        let committed = iter_orders(round).find_map(|(call, room_id)| match &call.reply {
            Some(Reply::Created { token_addresses }) => Some((room_id, token_addresses.clone(), call.started_us)),
            _ => None,
        });
        let Some((room_id, token_addresses, ordered_us)) = committed else { return false };
        self.commit_latency_us = Some(context.now_us - ordered_us);
        self.registry_step = RegistryStep::Registering { room_id, token_addresses };
        self.ask_registry(round, context);
        true
    }

    fn advance_placement(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Decision {
        self.collect_suggestions(round, context);
        if self.register_committed_room(round, context) || !self.needs_placement(round, context) {
            return None;
        }
        if matches!(self.registry_step, RegistryStep::Idle) {
            let replies = iter_orders(round).map(|(call, _)| &call.reply);
            let full_count =
                replies.filter(|reply| matches!(reply, Some(Reply::Refused(UnavailableReason::AtCapacity)))).count();
            match iter_orders(round).last().map(|(call, _)| &call.reply) {
                // Concurrent requests may have filled only this leader, so fresh suggestions decide.
                Some(Some(Reply::Refused(UnavailableReason::AtCapacity))) => {
                    self.refusal =
                        if full_count > 1 { UnavailableReason::NotAcceptingRooms } else { UnavailableReason::Timeout }
                }
                Some(Some(Reply::Refused(reason))) => self.refusal = reason.clone(),
                // The other nodes of a preferred server or zone are probably silent too.
                Some(_) => (self.refusal, self.preferred_leaders) = (UnavailableReason::Timeout, Vec::new()),
                None => {}
            }
            // The advisers may have noticed the fault that two placements have met.
            if iter_orders(round).filter(|(call, _)| call.reply.is_none()).count() >= 2 {
                self.placements.clear();
            }
            self.request_room_id(round, context);
        }
        self.preferred_leaders.retain(|leader| !context.host.is_suspected(leader.id));
        if !self.preferred_leaders.is_empty() || !self.placements.is_empty() {
            if let RegistryStep::HoldingId(room_id) = self.registry_step {
                self.send_order(round, context, room_id);
            }
            return None;
        }
        self.renew_suggestions(round, context, view).err().map(|reason| Err(reason.into()))
    }

    /// Asks for suggestions, unless it is too early or the latest refusal is final.
    fn renew_suggestions(
        &mut self,
        round: &mut Round,
        context: &mut Context,
        view: &View,
    ) -> Result<(), UnavailableReason> {
        let is_joining = !view.is_settled && view.known_server_count >= 3;
        if is_joining || self.first_suggestion_index.is_some() {
            return Ok(());
        }
        // The first suggestions are collected while the registry answers.
        if !view.is_settled || round.calls.iter().any(Call::is_suggestion) {
            // Until that answer the key may have a room, which is returned at capacity too.
            if !matches!(self.registry_step, RegistryStep::HoldingId(_)) {
                return Ok(());
            }
            if self.iter_active_orders(round, context).next().is_none() {
                self.find_final_refusal(context).map_or(Ok(()), Err)?;
            }
        }
        if view.is_settled && context.now_us >= self.next_suggestion_us {
            self.request_suggestions(round, context, view);
        }
        Ok(())
    }
}

impl Operation for RoomCreation {
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        if self.registry_retry_us.is_some_and(|retry_us| context.now_us >= retry_us) {
            self.ask_registry(round, context);
        }
        let mut decision =
            round.take_registry_result().and_then(|result| self.handle_registry_result(round, context, result));
        if decision.is_none() && context.now_us >= self.arrival_us + TIMEOUT_US {
            decision = Some(Err(UnavailableReason::Timeout.into()));
        } else if decision.is_none() && !matches!(self.registry_step, RegistryStep::Registering { .. }) {
            decision = self.advance_placement(round, context, view);
        }
        let response = decision?.unwrap_or_else(ApiResponse::Error);
        // A registration without an answer may take effect, and a repeated request would then get that room.
        let kept_room_id = match self.registry_step {
            RegistryStep::Registering { room_id, .. } => Some(room_id),
            _ => None,
        };
        abandon_rooms(round, context, kept_room_id);
        Some(Outcome::Created { request_id: self.request_id, response, commit_latency_us: self.commit_latency_us })
    }
}
