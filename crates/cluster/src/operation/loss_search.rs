//! The two operations of the [audit](crate::audit): finding the live rooms that the directory cannot locate, and asking
//! every node for such rooms.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use framelog_metadata::{MemberState, Request as RegistryRequest, Response, RoomFilter, RoomStatus};
use framelog_protocol::{Member, RoomId, ServerId};

use super::batch_lookup::{BatchLookup, LookupGoal};
use super::room_page::PageDeadlines;
use super::{Operation, Outcome, Round};
use crate::NodeState;
use crate::audit::AuditOutcome;
use crate::message::{Context, Reply, Request};
use crate::room_batches::{Batch, BatchKind, REMOVAL_LIFETIME_US, RoomEvidence};
use crate::view::View;

const PAGE_ROOM_COUNT: usize = 256;
const SEARCH_TIMEOUT_US: u64 = REMOVAL_LIFETIME_US / 2;

/// Checks that the first live rooms of a range of ids have a holder.
pub(crate) struct HolderCheck {
    /// The ids that are left to check.
    range: RangeInclusive<u64>,
    deadlines: PageDeadlines,
    lookup: BatchLookup,
    has_asked_registry: bool,
    /// Set once the registry has answered.
    remainder: Option<Option<RangeInclusive<u64>>>,
}

impl HolderCheck {
    pub fn new(now_us: u64, range: RangeInclusive<u64>) -> Self {
        let deadlines = PageDeadlines::new(now_us);
        let lookup = BatchLookup::new(LookupGoal::AnyHolder, deadlines.lookup_us);
        Self { range, deadlines, lookup, has_asked_registry: false, remainder: None }
    }
}

impl Operation for HolderCheck {
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        if !std::mem::replace(&mut self.has_asked_registry, true) {
            let previous_room_id = self.range.start().checked_sub(1).map(RoomId);
            let request =
                RegistryRequest::ListRooms { previous_room_id, filter: RoomFilter::Live, limit: PAGE_ROOM_COUNT };
            round.ask_registry(context, request, self.deadlines.registry_us);
        }
        if self.remainder.is_none() {
            let Ok(Response::Rooms(page)) = self.deadlines.poll_registry(round, context)? else {
                return Some(Outcome::Audit(AuditOutcome::Checked { missing_room_ids: Vec::new(), remainder: None }));
            };
            let room_ids = page.rooms.iter().map(|(room_id, _)| *room_id);
            self.lookup.add_rooms(room_ids.filter(|room_id| self.range.contains(&room_id.0)));
            let last_room_id = page.last_room_id.filter(|room_id| room_id.0 < *self.range.end());
            self.remainder = Some(last_room_id.map(|room_id| room_id.0 + 1..=*self.range.end()));
        }
        let rooms = self.lookup.poll(round, context, view)?.into_iter();
        let missing_room_ids =
            rooms.filter(|room| room.evidence == RoomEvidence::None).map(|room| room.room_id).collect();
        Some(Outcome::Audit(AuditOutcome::Checked { missing_room_ids, remainder: self.remainder.take().flatten() }))
    }
}

/// Returns whether `is_present` holds for every server that may have a room: all but those that have drained, and those
/// whose disks an operator has declared destroyed.
pub(crate) fn covers_all_servers(context: &Context, view: &View, is_present: impl Fn(ServerId) -> bool) -> bool {
    let registry = &context.outbox.registry;
    let is_gone = |server_id| {
        registry
            .get_member(server_id)
            .is_some_and(|info| matches!(info.state, MemberState::Left | MemberState::Forgotten))
    };
    // A server can take rooms before the registry lists it.
    let entries = view.get_entries().iter().filter(|entry| !entry.has_handed_over);
    let mut server_ids = registry
        .iter_members()
        .map(|info| info.server_id)
        .chain(entries.map(|entry| entry.member.id.node_id.server_id));
    registry.iter_members().next().is_some() && server_ids.all(|server_id| is_present(server_id) || is_gone(server_id))
}

/// Finds the lost ones among some rooms. Their statuses are read first, so that the registry can refuse a verdict that an
/// end has overtaken.
pub(crate) struct LossSearch {
    deadlines: PageDeadlines,
    /// `None` once they have been sent to the registry.
    unsent_room_ids: Option<Vec<RoomId>>,
    room_ids: Vec<RoomId>,
    statuses: Vec<RoomStatus>,
    targets: Vec<Member>,
    /// That of the view from which `targets` were taken.
    running_fingerprint: u64,
}

impl LossSearch {
    pub fn new(now_us: u64, room_ids: Vec<RoomId>) -> Self {
        let (deadlines, unsent_room_ids) = (PageDeadlines::new(now_us), Some(room_ids.clone()));
        Self { deadlines, unsent_room_ids, room_ids, statuses: Vec::new(), targets: Vec::new(), running_fingerprint: 0 }
    }

    fn find_lost_rooms(&self, round: &Round, context: &Context, view: &View) -> Vec<(RoomId, RoomStatus)> {
        let mut best_evidence = vec![RoomEvidence::None; self.room_ids.len()];
        let (mut threads, mut agreeing_count) = (BTreeMap::<ServerId, (u16, BTreeSet<u16>)>::new(), 0);
        for (member, reply) in round.iter_replies() {
            if let Reply::Batch(Batch::Evidence { evidence, thread_count, running_fingerprint }) = reply {
                best_evidence.iter_mut().zip(evidence).for_each(|(best, evidence)| *best = (*best).max(*evidence));
                // A node that lists other runs has restarted, or knows of one that this search has not asked.
                agreeing_count += usize::from(*running_fingerprint == self.running_fingerprint);
                let node_id = member.id.node_id;
                threads
                    .entry(node_id.server_id)
                    .or_insert((thread_count.unwrap_or(1), BTreeSet::new()))
                    .1
                    .insert(node_id.thread_index);
            }
        }
        let has_answered =
            |server_id| threads.get(&server_id).is_some_and(|(count, indices)| indices.len() >= usize::from(*count));
        let is_exhaustive = agreeing_count == self.targets.len()
            && context.now_us < round.started_us + REMOVAL_LIFETIME_US
            && covers_all_servers(context, view, has_answered);
        // A room that has ended went on without any replica that has a verdict, and a silent server may have its result.
        let is_lost = |status, evidence| match evidence {
            RoomEvidence::LossVerdict => is_exhaustive || !matches!(status, RoomStatus::Ended { .. }),
            _ => evidence == RoomEvidence::None && is_exhaustive,
        };
        let rooms = self.room_ids.iter().copied().zip(self.statuses.iter().copied()).zip(best_evidence);
        rooms.filter(|((_, status), evidence)| is_lost(*status, *evidence)).map(|(room, _)| room).collect()
    }
}

impl Operation for LossSearch {
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        if let Some(room_ids) = self.unsent_room_ids.take() {
            round.ask_registry(context, RegistryRequest::GetRooms { room_ids }, self.deadlines.registry_us);
        }
        if self.targets.is_empty() {
            let statuses = match self.deadlines.poll_registry(round, context)? {
                Ok(Response::RoomStatuses(statuses)) => statuses,
                _ => Vec::new(),
            };
            let rooms = self.room_ids.iter().copied().zip(statuses.into_iter().map(|(status, _)| status));
            (self.room_ids, self.statuses) = rooms
                .filter(|(_, status)| {
                    matches!(status, RoomStatus::Live | RoomStatus::Uncommitted | RoomStatus::Ended { .. })
                })
                .unzip();
            if self.room_ids.is_empty() {
                return Some(Outcome::Audit(AuditOutcome::Searched { lost_rooms: Vec::new() }));
            }
            let entries = view.get_entries().iter().filter(|entry| entry.state != NodeState::Down);
            self.targets = entries.map(|entry| *entry.member).collect();
            self.running_fingerprint = view.running_fingerprint;
            round.restart(context.now_us);
        }
        for target in self.targets.iter().take(round.get_paced_call_count(context)).skip(round.calls.len()) {
            round.send_request(context, *target, Request::DescribeRooms(BatchKind::Evidence, self.room_ids.clone()));
        }
        let is_complete = round.calls.len() == self.targets.len() && round.is_complete();
        (is_complete || context.now_us >= round.started_us + SEARCH_TIMEOUT_US)
            .then(|| Outcome::Audit(AuditOutcome::Searched { lost_rooms: self.find_lost_rooms(round, context, view) }))
    }
}
