//! Multi-step exchanges with other nodes. An operation is a state machine that sends a round of requests and is polled
//! whenever a reply arrives or a tick passes.

mod control;
mod coordination;
mod creation;
mod query;
mod result_page;
mod room_page;
mod scan;
mod search;
mod status;

pub(crate) use control::ControlRequest;
pub(crate) use coordination::Coordination;
pub(crate) use creation::{CreationRequest, validate_creation};
use framelog_protocol::{Member, RoomId};
pub(crate) use query::{QueryKind, RoomQuery};
pub(crate) use result_page::ResultPageBuilder;
pub(crate) use room_page::RoomPageBuilder;
pub(crate) use scan::Scan;
pub(crate) use status::StatusQuery;

use crate::directory::KeyBinding;
use crate::lost_rooms::PartialReplay;
use crate::message::{CallId, Context, Message, Reply, Request};
use crate::view::View;
use crate::{ApiResponse, NodeState, UnavailableReason};

const RETRANSMIT_INTERVAL_US: u64 = 40_000;
/// How long a round waits for the remaining nodes once it has enough replies to continue.
const STRAGGLER_TIMEOUT_US: u64 = 60_000;
/// How long a node may be silent, despite retransmissions, before an operation turns to another.
const SILENCE_TIMEOUT_US: u64 = 150_000;
const COORDINATION_TIMEOUT_US: u64 = 3_000_000;
/// How long a creation waits for a node that has just started to learn of the others.
const JOIN_TIMEOUT_US: u64 = 1_000_000;
/// Requests to all nodes are paced so that the replies cannot fill the peer socket.
const REQUEST_INTERVAL_US: u64 = 200;
const INITIAL_REQUEST_COUNT: u64 = 32;
/// Each unanswered call beyond that many defers the retransmissions of its round by this much.
const BACKLOG_PER_CALL_US: u64 = 4000;

pub(crate) enum Outcome {
    Response { request_id: u64, response: ApiResponse },
    Coordinated { idempotency_hash: u128, result: Result<KeyBinding, UnavailableReason> },
    Located { room_id: RoomId, location: Option<crate::RoomLocation>, has_replay: bool, is_archived: bool },
    Lost { room_id: RoomId, location: crate::RoomLocation, replay: Option<PartialReplay> },
}

pub(crate) trait Operation: Send {
    /// Returns `None` until the operation is finished, which must happen within a bounded time.
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome>;

    /// Returns false while a caller should not count on this operation alone.
    fn has_progressed(&self) -> bool {
        true
    }
}

struct Call {
    target: Member,
    request: Request,
    reply: Option<Reply>,
    sent_us: u64,
    /// The time of the first transmission or of the last [`Reply::InProgress`].
    heard_us: u64,
}

/// The requests of an operation's current step, retransmitted until they are answered.
pub(crate) struct Round {
    operation_id: u64,
    /// The call index of `calls[0]`. Replies to earlier rounds have lower indices.
    first_call_index: u32,
    calls: Vec<Call>,
    started_us: u64,
}

impl Round {
    pub fn new(operation_id: u64, now_us: u64) -> Self {
        Self { operation_id, first_call_index: 0, calls: Vec::new(), started_us: now_us }
    }

    /// Abandons the current calls.
    fn restart(&mut self, now_us: u64) {
        self.first_call_index += self.calls.len() as u32;
        self.calls.clear();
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
        self.calls.push(Call { target, request, reply: None, sent_us: 0, heard_us: context.now_us });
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

    /// A vote of many nodes is evaluated at each tick and at its last reply, because each evaluation reads all replies.
    pub fn needs_poll_after_reply(&self) -> bool {
        self.calls.get(INITIAL_REQUEST_COUNT as usize).is_none_or(|call| !call.request.is_vote()) || self.is_complete()
    }

    pub fn retransmit_requests(&mut self, context: &mut Context, view: &View) {
        let backlog_us = self.get_backlog_us(view);
        for index in 0..self.calls.len() {
            let call = &self.calls[index];
            // The interval grows with the age of the round, so that an overloaded node is not flooded.
            let interval_us = RETRANSMIT_INTERVAL_US.max(call.sent_us.saturating_sub(call.heard_us) / 2) + backlog_us;
            if call.reply.is_none() && context.now_us >= call.sent_us + interval_us {
                let is_overdue = context.now_us >= call.heard_us + context.round_trip_us + RETRANSMIT_INTERVAL_US;
                context.relay_request(view, &call.target, &self.build_message(index), is_overdue && backlog_us == 0);
                self.transmit_call(context, index);
            }
        }
    }

    pub fn handle_reply(&mut self, now_us: u64, sender: &Member, call_index: u32, reply: Reply) {
        let index = call_index.checked_sub(self.first_call_index);
        match (index.and_then(|index| self.calls.get_mut(index as usize)), reply) {
            // A later run of the target has forgotten the promises and values that the caller counts on.
            (Some(call), _) if call.request.is_vote() && call.target.id != sender.id => {}
            (Some(call), Reply::InProgress) => call.heard_us = now_us,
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

    fn is_older_than(&self, context: &Context, duration_us: u64) -> bool {
        context.now_us >= self.started_us + duration_us
    }

    /// Returns whether every target has answered, or has been silent for a round trip and, unless it is suspected, for
    /// `timeout_us` more.
    fn is_settled(&self, context: &Context, timeout_us: u64) -> bool {
        self.calls.iter().all(|call| {
            call.reply.is_some()
                || context.now_us >= call.heard_us + context.round_trip_us + timeout_us
                || context.now_us >= call.heard_us + context.round_trip_us && context.host.is_suspected(call.target.id)
        })
    }
}
