//! Multi-step exchanges with other nodes. An operation is a state machine that sends a round of requests and is polled
//! whenever a reply arrives or a tick passes.

mod batch_lookup;
mod control;
mod creation;
mod expiry;
mod loss_search;
mod operator_command;
mod query;
mod result_page;
mod room_page;
mod segment;
mod servers;
mod status;

pub(crate) use control::ControlRequest;
pub(crate) use creation::{REGISTRY_TIMEOUT_US, RoomCreation};
pub(crate) use expiry::ExpiryRequest;
use framelog_metadata::{RequestError, RequestResult};
use framelog_protocol::{Member, RoomId};
pub(crate) use loss_search::{HolderCheck, LossSearch, covers_all_servers};
pub(crate) use operator_command::OperatorCommand;
pub(crate) use query::{QueryKind, RoomQuery};
pub(crate) use result_page::ResultPageQuery;
pub(crate) use room_page::RoomPageQuery;
pub(crate) use segment::SegmentRead;
pub(crate) use servers::ServerQuery;
pub(crate) use status::StatusQuery;

use crate::lost_rooms::PartialReplay;
use crate::message::{CallId, Context, Message, Reply, Request};
use crate::registry::{RegistryCall, Requester};
use crate::view::View;
use crate::{ApiResponse, NodeState};

const RETRANSMIT_INTERVAL_US: u64 = 40_000;
/// How long a round waits for the remaining nodes once it has enough replies to continue.
const STRAGGLER_TIMEOUT_US: u64 = 60_000;
/// How long a node may be silent, despite retransmissions, before an operation turns to another.
const SILENCE_TIMEOUT_US: u64 = 150_000;
/// What a relay adds to the round trip between nearby servers.
const RELAY_DELAY_US: u64 = 5000;
const SWEEP_RETRY_DELAY_US: u64 = 250_000;
/// Requests to all nodes are paced so that the replies cannot fill the peer socket.
const REQUEST_INTERVAL_US: u64 = 200;
const INITIAL_REQUEST_COUNT: u64 = 32;
/// Each unanswered call beyond that many defers the retransmissions of its round by this much.
const BACKLOG_PER_CALL_US: u64 = 4000;

pub(crate) enum Outcome {
    Audit(crate::audit::AuditOutcome),
    /// `missing_room_ids` are registered, and the directory has led to no holder of them.
    ResponseWithMissingRooms {
        request_id: u64,
        response: ApiResponse,
        missing_room_ids: Vec<RoomId>,
    },
    Response {
        request_id: u64,
        response: ApiResponse,
    },
    Created {
        request_id: u64,
        response: ApiResponse,
        commit_latency_us: Option<u64>,
    },
    Located {
        room_id: RoomId,
        location: Option<crate::RoomLocation>,
        is_archived: bool,
    },
    Lost {
        room_id: RoomId,
        location: crate::RoomLocation,
        replay: Option<PartialReplay>,
        abandoned_length: u32,
    },
}

pub(crate) trait Operation: Send {
    /// Returns `None` until the operation is finished, which must happen within a bounded time.
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome>;
}

struct Call {
    target: Member,
    request: Request,
    reply: Option<Reply>,
    /// The times of the first and the latest transmission.
    started_us: u64,
    sent_us: u64,
    /// The time of the first transmission or of the last [`Reply::InProgress`].
    contact_time_us: u64,
}

impl Call {
    /// Returns whether the target has answered, or has been silent for a round trip and for `timeout_us` more. A suspected
    /// target gets that time only if it answers through a relay.
    fn is_settled(&self, context: &Context, timeout_us: u64) -> bool {
        let silence_start_us = self.contact_time_us + context.round_trip_us;
        self.reply.is_some()
            || context.now_us >= silence_start_us + timeout_us
            || context.now_us >= silence_start_us + RELAY_DELAY_US
                && context.host.is_suspected(self.target.id)
                && !context.has_working_relay(&self.target)
    }
}

/// The requests of an operation's current step, retransmitted until they are answered.
pub(crate) struct Round {
    operation_id: u64,
    /// The call index of `calls[0]`. Replies to earlier rounds have lower indices.
    first_call_index: u32,
    calls: Vec<Call>,
    /// The calls that [`Self::relay_new_calls`] has visited.
    visited_call_count: usize,
    started_us: u64,
    /// The id of the latest call to the registry, and its result until that is taken.
    registry_call: (u64, Option<RequestResult>),
    /// The latest request to the registry with its deadline, and when it is repeated.
    registry_request: Option<(framelog_metadata::Request, u64)>,
    registry_retry_us: Option<u64>,
    /// It applies to each request to the registry.
    namespace: Option<framelog_metadata::Namespace>,
}

impl Round {
    pub fn new(operation_id: u64, now_us: u64, namespace: Option<framelog_metadata::Namespace>) -> Self {
        Self {
            operation_id,
            first_call_index: 0,
            calls: Vec::new(),
            visited_call_count: 0,
            started_us: now_us,
            registry_call: (0, None),
            registry_request: None,
            registry_retry_us: None,
            namespace,
        }
    }

    /// Abandons any earlier call to the registry. The operation is polled when the result comes.
    fn ask_registry(&mut self, context: &mut Context, request: framelog_metadata::Request, deadline_us: u64) {
        (self.registry_request, self.registry_retry_us) = (Some((request.clone(), deadline_us)), None);
        let request = request.wrap_in_namespace(self.namespace);
        self.call_registry(context, RegistryCall::Request { request, deadline_us: Some(deadline_us) });
    }

    fn call_registry(&mut self, context: &mut Context, call: RegistryCall) {
        self.registry_call = (context.submit_registry_call(Requester::Operation(self.operation_id), call), None);
    }

    /// Most sweeps are short, so a request that one refuses is repeated until its deadline.
    pub fn handle_registry_result(&mut self, now_us: u64, call_id: u64, result: RequestResult) {
        let retry_us = now_us + SWEEP_RETRY_DELAY_US;
        let has_time = self
            .registry_request
            .as_ref()
            .is_some_and(|(_, deadline_us)| retry_us + SWEEP_RETRY_DELAY_US < *deadline_us);
        match result {
            _ if self.registry_call.0 != call_id => {}
            Err(RequestError::Sweeping { .. }) if has_time => self.registry_retry_us = Some(retry_us),
            _ => self.registry_call.1 = Some(result),
        }
    }

    fn take_registry_result(&mut self) -> Option<RequestResult> {
        self.registry_call.1.take()
    }

    /// Abandons the current calls.
    fn restart(&mut self, now_us: u64) {
        self.first_call_index += self.calls.len() as u32;
        self.calls.clear();
        self.visited_call_count = 0;
        self.started_us = now_us;
    }

    /// Abandons the current calls and sends `request` to each of `targets`.
    fn broadcast_request(&mut self, context: &mut Context, targets: &[Member], request: Request) {
        self.restart(context.now_us);
        for target in targets {
            self.send_request(context, *target, request.clone());
        }
    }

    fn send_request(&mut self, context: &mut Context, target: Member, request: Request) {
        self.calls.push(Call {
            target,
            request,
            reply: None,
            started_us: context.now_us,
            sent_us: 0,
            contact_time_us: context.now_us,
        });
        self.transmit_call(context, self.calls.len() - 1);
    }

    /// Returns how many calls a round that asks all nodes may have made by now.
    fn get_paced_call_count(&self, context: &Context) -> usize {
        (INITIAL_REQUEST_COUNT + context.now_us.saturating_sub(self.started_us) / REQUEST_INTERVAL_US) as usize
    }

    fn build_message(&self, index: usize) -> Message {
        let call_id = CallId { operation_id: self.operation_id, call_index: self.first_call_index + index as u32 };
        Message::Request(call_id, self.calls[index].request.clone())
    }

    fn transmit_call(&mut self, context: &mut Context, index: usize) {
        self.calls[index].sent_us = context.now_us;
        context.send_message(&self.calls[index].target, self.build_message(index));
    }

    /// Returns the time for which many unanswered calls may just be waiting in queues.
    fn get_backlog_us(&self, view: &View) -> u64 {
        (self.iter_awaited_calls(view).count() as u64).saturating_sub(INITIAL_REQUEST_COUNT) * BACKLOG_PER_CALL_US
    }

    /// Sends the new calls to suspected nodes through relays too, because only the link may have failed. The operation gives
    /// up on such a node before the first retransmission.
    pub fn relay_new_calls(&mut self, context: &mut Context, view: &View) {
        for index in std::mem::replace(&mut self.visited_call_count, self.calls.len())..self.calls.len() {
            if context.host.is_suspected(self.calls[index].target.id) {
                context.relay_request(view, &self.calls[index].target, &self.build_message(index), true);
            }
        }
    }

    pub fn retransmit_requests(&mut self, context: &mut Context, view: &View) {
        if self.registry_retry_us.is_some_and(|retry_us| context.now_us >= retry_us)
            && let Some((request, deadline_us)) = self.registry_request.take()
        {
            self.ask_registry(context, request, deadline_us);
        }
        let backlog_us = self.get_backlog_us(view);
        for index in 0..self.calls.len() {
            let call = &self.calls[index];
            // The interval grows with the age of the round, so that an overloaded node is not flooded.
            let interval_us =
                RETRANSMIT_INTERVAL_US.max(call.sent_us.saturating_sub(call.contact_time_us) / 2) + backlog_us;
            if call.reply.is_none() && context.now_us >= call.sent_us + interval_us {
                let is_overdue =
                    context.now_us >= call.contact_time_us + context.round_trip_us + RETRANSMIT_INTERVAL_US;
                context.relay_request(view, &call.target, &self.build_message(index), is_overdue && backlog_us == 0);
                self.transmit_call(context, index);
            }
        }
    }

    pub fn handle_reply(&mut self, now_us: u64, sender: &Member, call_index: u32, reply: Reply) {
        let index = call_index.checked_sub(self.first_call_index);
        match (index.and_then(|index| self.calls.get_mut(index as usize)), reply) {
            (Some(call), Reply::InProgress) => call.contact_time_us = now_us,
            // A later run of the target is no voter of the rooms that name the target.
            (Some(call), reply @ Reply::Room { .. }) if call.reply.is_none() => {
                (call.target, call.reply) = (*sender, Some(reply));
            }
            (Some(call), reply) => _ = call.reply.get_or_insert(reply),
            (None, _) => {}
        }
    }

    fn iter_replies(&self) -> impl Iterator<Item = (&Member, &Reply)> {
        self.calls.iter().filter_map(|call| Some((&call.target, call.reply.as_ref()?)))
    }

    fn is_complete(&self) -> bool {
        self.calls.iter().rev().all(|call| call.reply.is_some())
    }

    /// Iterates over the unanswered calls whose targets `view` lists as running.
    fn iter_awaited_calls(&self, view: &View) -> impl Iterator<Item = &Call> {
        self.calls.iter().filter(|call| call.reply.is_none()).filter(|Call { target, .. }| {
            view.get_entry(target.id.node_id)
                .is_some_and(|entry| entry.member.id == target.id && entry.state != NodeState::Down)
        })
    }

    fn is_settled(&self, context: &Context, timeout_us: u64) -> bool {
        self.calls.iter().all(|call| call.is_settled(context, timeout_us))
    }
}
