//! The unanswered requests. The earliest deadline goes first, a window limits those in flight, and each is repeated with backoff.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::ServerId;

use crate::api::{Request, RequestError, RequestId, RequestResult};
use crate::codec::{count_encoded_bytes, pack_items};
use crate::context::Context;
use crate::host::Output;
use crate::message::Message;
use crate::timing::{RETRY_INTERVAL_US, get_backoff_us};

const MAX_INFLIGHT_COUNT: usize = 1024;
/// The share of that window for requests without a deadline, of which a sweep or an outage queues thousands on every server.
const MAX_BACKGROUND_INFLIGHT_COUNT: usize = 128;
/// With this many other requests in flight, an answer that follows a repeat has probably waited in a queue, and was not lost.
/// Without those samples, a latency above the timeout would go unmeasured, and every request would be sent several times.
const MIN_QUEUED_COUNT: usize = 3;
/// Stands for no deadline.
const NEVER_US: u64 = u64::MAX;

struct PendingRequest {
    request: Request,
    deadline_us: u64,
    attempt_count: u32,
    /// The time of the first attempt with the current leader.
    first_sent_us: u64,
}

#[derive(Default)]
pub(crate) struct RequestQueue {
    pending: BTreeMap<RequestId, PendingRequest>,
    /// By deadline.
    unsent: BTreeSet<(u64, RequestId)>,
    /// When each was sent.
    inflight: BTreeMap<RequestId, u64>,
    smoothed_latency_us: u64,
}

impl RequestQueue {
    pub fn add_request(&mut self, request_id: RequestId, request: Request, deadline_us: Option<u64>) {
        let deadline_us = deadline_us.unwrap_or(NEVER_US);
        self.pending.insert(request_id, PendingRequest { request, deadline_us, attempt_count: 0, first_sent_us: 0 });
        self.unsent.insert((deadline_us, request_id));
    }

    /// Returns the request, unless it was answered before.
    pub fn handle_result(
        &mut self,
        context: &mut Context,
        request_id: RequestId,
        result: RequestResult,
    ) -> Option<Request> {
        let pending = self.pending.remove(&request_id)?;
        self.unsent.remove(&(pending.deadline_us, request_id));
        let is_sample = self.inflight.remove(&request_id).is_some() && result.is_ok();
        if is_sample && (pending.attempt_count == 1 || self.inflight.len() >= MIN_QUEUED_COUNT) {
            self.smoothed_latency_us = (7 * self.smoothed_latency_us + context.now_us - pending.first_sent_us) / 8;
        }
        context.outputs.push(Output::Response { request_id, result });
        Some(pending.request)
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns whether a request with a deadline is unanswered.
    pub fn has_caller(&self) -> bool {
        self.has_deadline() || self.inflight.keys().any(|request_id| self.pending[request_id].deadline_us != NEVER_US)
    }

    /// Returns whether a request with a deadline waits for a leader.
    pub fn has_deadline(&self) -> bool {
        self.unsent.first().is_some_and(|(deadline_us, _)| *deadline_us != NEVER_US)
    }

    pub fn has_overdue_request(&self) -> bool {
        // The oldest is the likeliest, and this runs in every tick.
        self.inflight.keys().next().is_some_and(|request_id| self.pending[request_id].attempt_count > 2)
    }

    /// For a new leader.
    pub fn requeue_requests(&mut self) {
        for request_id in std::mem::take(&mut self.inflight).into_keys() {
            let pending = self.pending.get_mut(&request_id).expect("a request in flight is pending");
            pending.attempt_count = 0;
            self.unsent.insert((pending.deadline_us, request_id));
        }
    }

    /// Queues the requests whose answers are overdue, and fails those past their deadlines. Those are in the host's time.
    pub fn expire_requests(&mut self, context: &mut Context, get_error: impl Fn(&Context) -> RequestError) {
        let first_timeout_us = RETRY_INTERVAL_US.max(2 * self.smoothed_latency_us);
        self.inflight.retain(|request_id, sent_us| {
            let PendingRequest { deadline_us, attempt_count, .. } = self.pending[request_id];
            let is_overdue = context.now_us >= *sent_us + get_backoff_us(first_timeout_us, attempt_count - 1);
            !((is_overdue || context.host_now_us >= deadline_us) && self.unsent.insert((deadline_us, *request_id)))
        });
        let mut error = None;
        while let Some(&(_, request_id)) =
            self.unsent.first().filter(|(deadline_us, _)| *deadline_us <= context.host_now_us)
        {
            let error = error.get_or_insert_with(|| get_error(context)).clone();
            self.handle_result(context, request_id, Err(error));
        }
    }

    /// Returns whether anything was sent.
    pub fn send_requests(&mut self, context: &mut Context, leader_id: ServerId) -> bool {
        let mut requests = Vec::new();
        while let Some(&(deadline_us, request_id)) = self.unsent.first()
            && self.inflight.len()
                < if deadline_us == NEVER_US { MAX_BACKGROUND_INFLIGHT_COUNT } else { MAX_INFLIGHT_COUNT }
        {
            self.unsent.pop_first();
            self.inflight.insert(request_id, context.now_us);
            let pending = self.pending.get_mut(&request_id).expect("an unsent request is pending");
            if pending.attempt_count == 0 {
                pending.first_sent_us = context.now_us;
            }
            pending.attempt_count += 1;
            requests.push((request_id, pending.request.clone()));
        }
        let (has_requests, has_reported_rooms) = (!requests.is_empty(), context.get_identity().has_reported_rooms);
        for requests in pack_items(requests, count_encoded_bytes) {
            context.send_message(leader_id, Message::Requests { has_reported_rooms, requests });
        }
        has_requests
    }
}
