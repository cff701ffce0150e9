//! Builds one page by merging the ordered entries of all running nodes.

use std::collections::BTreeMap;

use framelog_protocol::Member;

use super::{Operation, Outcome, Round};
use crate::feed_cursor::RunId;
use crate::message::{Batch, Context, Reply, Request};
use crate::view::View;
use crate::{ApiResponse, NodeState, UnavailableReason};

const REPLY_TIMEOUT_US: u64 = 500_000;
/// No further round starts after this time, and the page is returned short.
const FILL_DURATION_US: u64 = 1_000_000;
const TIMEOUT_US: u64 = 3_000_000;

/// One node's entries with their sort keys, and whether it has more.
pub(crate) type KeyedEntries<E> = (Vec<(u64, E)>, bool);

pub(crate) trait PageBuilder: Send {
    type Entry: Send;

    /// Returns the request for the next batch of `run_id`.
    fn build_request(&mut self, run_id: RunId) -> Request;

    /// Returns `None` if `batch` has the wrong kind. `sent_us` is the time of its request.
    fn accept_batch(&mut self, run_id: RunId, sent_us: u64, batch: Batch) -> Option<KeyedEntries<Self::Entry>>;

    /// Takes the next entry in the merged order. Returns false, without taking it, if the page is full.
    fn push_entry(&mut self, run_id: RunId, entry: Self::Entry) -> bool;

    /// `is_exhaustive`: every node that may hold a room has answered every request.
    fn build_response(&mut self, has_more: bool, is_exhaustive: bool) -> ApiResponse;
}

struct Source {
    member: Member,
    /// False once it has sent its last entry or missed a reply.
    has_more: bool,
    /// The greatest key that it has sent.
    last_key: u64,
    buffered_count: usize,
    last_batch_count: usize,
}

pub(crate) struct Scan<B: PageBuilder> {
    request_id: u64,
    started_us: u64,
    builder: B,
    sources: Vec<Source>,
    /// The indices in `sources` of the current round's targets, in call order.
    target_indices: Vec<usize>,
    /// Each entry with its source's index, by key and order of arrival.
    buffer: BTreeMap<(u64, usize), (usize, B::Entry)>,
    received_count: usize,
    /// That of the view from which `sources` were taken.
    running_fingerprint: u64,
    is_exhaustive: bool,
}

impl<B: PageBuilder> Scan<B> {
    pub fn new(now_us: u64, request_id: u64, view: &View, builder: B) -> Self {
        let members =
            view.get_entries().iter().filter(|entry| entry.state != NodeState::Down).map(|entry| *entry.member);
        let build_source =
            |member| Source { member, has_more: true, last_key: 0, buffered_count: 0, last_batch_count: 0 };
        let sources = Vec::from_iter(members.map(build_source));
        Self {
            request_id,
            started_us: now_us,
            builder,
            target_indices: (0..sources.len()).collect(),
            sources,
            buffer: BTreeMap::new(),
            received_count: 0,
            running_fingerprint: view.running_fingerprint,
            is_exhaustive: view.is_settled && view.has_majority,
        }
    }

    fn buffer_replies(&mut self, round: &mut Round) {
        for (call, &index) in round.calls.iter_mut().zip(&self.target_indices) {
            let source = &mut self.sources[index];
            let batch = match call.reply.take() {
                Some(Reply::Scanned { run_id, running_fingerprint, batch }) if run_id == source.member.id.into() => {
                    self.is_exhaustive &= running_fingerprint == Some(self.running_fingerprint);
                    self.builder.accept_batch(run_id, call.sent_us, batch)
                }
                _ => None,
            };
            self.is_exhaustive &= batch.is_some();
            let (entries, has_more) = batch.unwrap_or_default();
            (source.has_more, source.last_batch_count) = (has_more, entries.len());
            source.buffered_count += entries.len();
            for (key, entry) in entries {
                // A source's entries keep their order, whatever their keys.
                source.last_key = source.last_key.max(key);
                self.received_count += 1;
                self.buffer.insert((source.last_key, self.received_count), (index, entry));
            }
        }
    }

    /// Passes on the entries that no later batch can precede. Returns whether the page is full.
    fn merge_entries(&mut self) -> bool {
        let open_sources = self.sources.iter().filter(|source| source.has_more);
        let max_key = open_sources.map(|source| source.last_key).min().unwrap_or(u64::MAX);
        while let Some(first) = self.buffer.first_entry().filter(|first| first.key().0 <= max_key) {
            let (index, entry) = first.remove();
            self.sources[index].buffered_count -= 1;
            if !self.builder.push_entry(self.sources[index].member.id.into(), entry) {
                return true;
            }
        }
        false
    }

    fn send_requests(&mut self, round: &mut Round, context: &mut Context) {
        // Each reply has left the socket's buffer, which makes space for another.
        let call_count = round.get_paced_call_count(context) + round.iter_replies().count();
        for &index in self.target_indices.iter().take(call_count).skip(round.calls.len()) {
            let member = self.sources[index].member;
            round.send_request(context, member, self.builder.build_request(member.id.into()));
        }
    }
}

impl<B: PageBuilder> Operation for Scan<B> {
    fn poll(&mut self, round: &mut Round, context: &mut Context, _view: &View) -> Option<Outcome> {
        let request_id = self.request_id;
        if context.now_us >= self.started_us + TIMEOUT_US {
            let response = ApiResponse::Error(UnavailableReason::Timeout.into());
            return Some(Outcome::Response { request_id, response });
        }
        self.send_requests(round, context);
        if round.calls.len() < self.target_indices.len() || !round.is_settled(context, REPLY_TIMEOUT_US) {
            return None;
        }
        self.buffer_replies(round);
        let is_full = self.merge_entries();
        let has_more = is_full || self.sources.iter().any(|source| source.has_more);
        if is_full || !has_more || context.now_us >= self.started_us + FILL_DURATION_US {
            let response = self.builder.build_response(has_more, self.is_exhaustive);
            return Some(Outcome::Response { request_id, response });
        }
        let needs_batch = |source: &Source| source.has_more && 2 * source.buffered_count <= source.last_batch_count;
        self.target_indices = (0..self.sources.len()).filter(|index| needs_batch(&self.sources[*index])).collect();
        round.restart(context.now_us);
        self.send_requests(round, context);
        None
    }
}
