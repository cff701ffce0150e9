//! Turns requests into batches of commands and of reads, and answers them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::ops::Range;

use framelog_protocol::{BootId, ServerId};

use crate::api::{MemberState, Request, RequestError, RequestId, RequestResult, Response};
use crate::codec::{count_encoded_bytes, pack_items};
use crate::context::Context;
use crate::members::SweepState;
use crate::message::Message;
use crate::registry::{BLOCK_ID_COUNT, BLOCK_LIFETIME_S, Command, CommandBatch, Outcome, Registry, get_room_id};
use crate::replica::{Progress, Replica};
use crate::timing::{BATCH_INTERVAL_US, REPORT_INTERVAL_US};

/// Beyond this many unanswered requests the leader drops new ones, and beyond half of it those of a sweep.
const MAX_PENDING_COUNT: usize = 1 << 16;
/// A block's ids are handed out for this long, which leaves the rest of its lifetime for their registration.
const BLOCK_USE_US: u64 = BLOCK_LIFETIME_S as u64 * 1_000_000 / 3;
/// Most audits take less than this. Until then a request that must wait for one is dropped, and so repeated, not refused.
const AUDIT_GRACE_US: u64 = 2 * REPORT_INTERVAL_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Origin {
    pub server_id: ServerId,
    pub boot_id: BootId,
    pub request_id: RequestId,
    pub has_reported_rooms: bool,
}

/// Who waits for a command. None has two commands in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Waiter {
    Client(Origin),
    /// A `Request::Leave`, which is answered after a second entry. With that the voters store that the first is committed, so
    /// a sweep, which starts from the applied state, does not await the server.
    Departure(Origin),
    Member(ServerId),
    IdBlock,
}

struct ReadBatch {
    read_id: u64,
    /// Known once a majority has confirmed the leader.
    index: Option<u64>,
    queries: Vec<(Origin, Request)>,
}

#[derive(Default)]
pub(super) struct Requests {
    waiters: BTreeSet<Waiter>,
    commands: Vec<(Waiter, Command)>,
    /// The index of each proposed entry, and the waiters of its commands.
    proposals: VecDeque<(u64, Vec<Waiter>)>,
    proposed_us: u64,
    /// The time up to which the entries have advanced the registry's clock.
    logged_clock_us: u64,
    queries: Vec<(Origin, Request)>,
    reads: VecDeque<ReadBatch>,
    /// Each waits for the next proposal, so that it shows the ends that the leader has received before it.
    feed_queries: Vec<(Origin, Request)>,
    /// Each with the index of that proposal, whose commit also confirms the leader.
    feed_reads: VecDeque<(u64, (Origin, Request))>,
    read_count: u64,
    read_us: u64,
    results: BTreeMap<(ServerId, BootId), Vec<(RequestId, RequestResult)>>,
    id_numbers: Range<u64>,
    reserved_us: u64,
    has_expired_rows: bool,
    started_us: u64,
}

impl Requests {
    pub fn new(now_us: u64) -> Self {
        Self { logged_clock_us: now_us, started_us: now_us, ..Self::default() }
    }

    pub fn has_ids(&self) -> bool {
        !self.id_numbers.is_empty()
    }

    fn has_proposal(&self) -> bool {
        !self.commands.is_empty() || !self.feed_queries.is_empty() || self.has_expired_rows
    }

    pub fn get_deadline_us(&self) -> Option<u64> {
        let proposal_us = self.has_proposal().then_some(self.proposed_us);
        let read_us = (!self.queries.is_empty()).then_some(self.read_us);
        proposal_us.into_iter().chain(read_us).min().map(|time_us| time_us + BATCH_INTERVAL_US)
    }

    fn add_command(&mut self, waiter: Waiter, command: Command) {
        if self.waiters.insert(waiter) {
            self.commands.push((waiter, command));
        }
    }

    /// Does nothing while another command is in progress for `server_id`. Its cause will show again.
    pub fn add_member_command(&mut self, server_id: ServerId, command: Command) {
        self.add_command(Waiter::Member(server_id), command);
    }

    fn add_result(&mut self, origin: Origin, result: RequestResult) {
        self.waiters.remove(&Waiter::Client(origin));
        self.results.entry((origin.server_id, origin.boot_id)).or_default().push((origin.request_id, result));
    }

    /// The client repeats a request that is dropped.
    pub fn handle_request(&mut self, now_us: u64, registry: &Registry, origin: Origin, request: Request) {
        let (Origin { server_id, boot_id, .. }, waiter) = (origin, Waiter::Client(origin));
        let (namespace, inner_request) = request.split_namespace();
        match *inner_request {
            _ if self.waiters.len() >= MAX_PENDING_COUNT || request.check_limits().is_err() => {}
            Request::AdoptRoom(_) | Request::AdoptLostRoom(_) | Request::AdoptUncommittedRoom(_)
                if self.waiters.len() >= MAX_PENDING_COUNT / 2 => {}
            Request::BeginCreation { key_hash } => match registry.find_binding(key_hash).transpose() {
                Some(result) => self.add_result(origin, result.map(Response::Bound)),
                None if registry.namespaces.is_full(namespace) => self.add_result(origin, Ok(Response::QuotaExceeded)),
                None if now_us > self.reserved_us + BLOCK_USE_US => {}
                None => {
                    let response = self.id_numbers.next().map(get_room_id).map(Response::NewRoomId);
                    response.into_iter().for_each(|response| self.add_result(origin, Ok(response)));
                }
            },
            Request::GetRoom { .. }
            | Request::GetRooms { .. }
            | Request::ListRooms { .. }
            | Request::ReadFeed { .. } => {
                if self.waiters.insert(waiter) {
                    let is_feed = matches!(inner_request, Request::ReadFeed { .. });
                    if is_feed { &mut self.feed_queries } else { &mut self.queries }.push((origin, request));
                }
            }
            Request::Leave => self.add_command(
                Waiter::Departure(origin),
                Command::SetMemberState { server_id, boot_id, state: MemberState::Left },
            ),
            _ => self.add_command(waiter, Command::Request { server_id, request }),
        }
    }

    /// Returns the servers whose member commands were applied.
    pub fn handle_progress(&mut self, now_us: u64, replica: &mut Replica) -> Vec<ServerId> {
        let mut server_ids = Vec::new();
        for progress in take(&mut replica.progress) {
            match progress {
                Progress::Applied { index, outcomes }
                    if self.proposals.front().is_some_and(|front| front.0 == index) =>
                {
                    let (_, waiters) = self.proposals.pop_front().expect("the guard has seen it");
                    for (waiter, outcome) in waiters.into_iter().zip(outcomes) {
                        self.waiters.remove(&waiter);
                        match (waiter, outcome) {
                            (Waiter::Client(origin), Outcome::Answer(result)) => self.add_result(origin, result),
                            (Waiter::Departure(origin), _) => self.add_command(Waiter::Client(origin), Command::NONE),
                            (Waiter::Member(server_id), _) => server_ids.push(server_id),
                            (_, Outcome::Reserved(numbers)) => (self.id_numbers, self.reserved_us) = (numbers, now_us),
                            (Waiter::IdBlock, Outcome::Answer(_)) => unreachable!("`ReserveIds` has no answer"),
                        }
                    }
                }
                Progress::Applied { .. } => {}
                Progress::ReadConfirmed { read_id, index } => {
                    let confirmed = self.reads.iter_mut().take_while(|read| read.read_id <= read_id);
                    confirmed.for_each(|read| read.index = read.index.or(Some(index)));
                }
            }
        }
        let applied_index = replica.get_applied_position().index;
        let answerable_count =
            self.reads.partition_point(|read| read.index.is_some_and(|index| index <= applied_index));
        let feed_read_count = self.feed_reads.partition_point(|(index, _)| *index <= applied_index);
        let queries = self.reads.drain(..answerable_count).flat_map(|read| read.queries);
        for (origin, query) in
            Vec::from_iter(queries.chain(self.feed_reads.drain(..feed_read_count).map(|read| read.1)))
        {
            let registry = &replica.state.registry;
            let has_reported = origin.has_reported_rooms
                && (registry.members.get_row(origin.server_id))
                    .is_some_and(|row| row.info.boot_id == origin.boot_id && row.sweep_state == SweepState::Done);
            self.add_result(origin, registry.answer_query(&query, has_reported));
        }
        server_ids
    }

    pub fn flush_batches(&mut self, context: &mut Context, replica: &mut Replica) {
        let now_us = context.now_us;
        if self.id_numbers.end - self.id_numbers.start < BLOCK_ID_COUNT / 4
            || now_us > self.reserved_us + BLOCK_USE_US / 2
        {
            self.add_command(Waiter::IdBlock, Command::ReserveIds);
        }
        self.has_expired_rows = self.proposals.is_empty() && replica.state.registry.has_expired_rows();
        if now_us >= self.proposed_us + if self.has_proposal() { BATCH_INTERVAL_US } else { REPORT_INTERVAL_US } {
            self.proposed_us = now_us;
            if replica.can_propose() {
                self.propose_commands(now_us, replica);
            }
        }
        if !self.queries.is_empty() && now_us >= self.read_us + BATCH_INTERVAL_US {
            (self.read_us, self.read_count) = (now_us, self.read_count + 1);
            self.reads.push_back(ReadBatch { read_id: self.read_count, index: None, queries: take(&mut self.queries) });
            replica.confirm_read(self.read_count);
        }
        replica.process_ready(context);
        let is_audit_recent = replica.state.registry.is_auditing() && now_us < self.started_us + AUDIT_GRACE_US;
        for ((server_id, boot_id), mut results) in take(&mut self.results) {
            results.retain(|(_, result)| !(is_audit_recent && matches!(result, Err(RequestError::Sweeping { .. }))));
            for results in pack_items(results, count_encoded_bytes) {
                context.send_message(server_id, Message::Responses { boot_id, results });
            }
        }
    }

    fn propose_commands(&mut self, now_us: u64, replica: &mut Replica) {
        let mut groups = pack_items(take(&mut self.commands), |(_, command)| count_encoded_bytes(command));
        groups.resize_with(groups.len().max(1), Vec::new);
        for group in groups {
            let elapsed_ms = (now_us - self.logged_clock_us) / 1000;
            self.logged_clock_us += elapsed_ms * 1000;
            let (waiters, commands) = group.into_iter().unzip();
            let index = replica.propose_batch(&CommandBatch { elapsed_ms: elapsed_ms as u32, commands });
            self.proposals.push_back((index, waiters));
        }
        let last_index = replica.get_last_position().index;
        self.feed_reads.extend(self.feed_queries.drain(..).map(|query| (last_index, query)));
    }
}
