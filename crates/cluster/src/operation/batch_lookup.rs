//! Asks the directory for the holders of many rooms, and then the holders. The rooms of one target share a request, and a
//! room that gets no answer tries its next holder, and then its next owner.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::{NodeId, RoomId};

use super::Round;
use crate::message::{Context, Reply, Request};
use crate::publication::OWNER_HASHES_PER_TICK;
use crate::room_batches::{Batch, BatchKind, RoomEvidence};
use crate::view::{Shard, View};
use crate::{NodeState, RoomInfo, RoomPhase};

const REPLY_TIMEOUT_US: u64 = 500_000;
/// The replies of this many requests fit the peer socket.
const MAX_INFLIGHT_COUNT: usize = 128;
/// The owners of further rooms are computed this often, which takes a quarter of the event loop at most.
const ADMISSION_INTERVAL_US: u64 = 2000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LookupGoal {
    Result,
    /// All holders are asked at once, because only the leader knows it.
    Phase,
    AnyHolder,
}

pub(super) struct FoundRoom {
    pub room_id: RoomId,
    pub evidence: RoomEvidence,
    pub result: Option<RoomInfo>,
    /// The next one is last.
    unasked_owner_ids: Vec<NodeId>,
    holder_ids: Vec<NodeId>,
    asked_holder_count: usize,
    /// The queued and the sent requests for this room.
    pending_count: usize,
    is_finished: bool,
}

struct SentBatch {
    call_index: usize,
    kind: BatchKind,
    room_indices: Vec<usize>,
}

pub(super) struct BatchLookup {
    goal: LookupGoal,
    deadline_us: u64,
    rooms: Vec<FoundRoom>,
    /// The first this many rooms know their owners.
    admitted_count: usize,
    next_admission_us: u64,
    unfinished_count: usize,
    /// Indices in `rooms`.
    queues: BTreeMap<(BatchKind, NodeId), Vec<usize>>,
    sent_batches: Vec<SentBatch>,
    /// They are not asked again, in later lookups either.
    silent_node_ids: BTreeSet<NodeId>,
}

impl BatchLookup {
    /// At `deadline_us` it returns what it has.
    pub fn new(goal: LookupGoal, deadline_us: u64) -> Self {
        Self {
            goal,
            deadline_us,
            rooms: Vec::new(),
            admitted_count: 0,
            next_admission_us: 0,
            unfinished_count: 0,
            queues: BTreeMap::new(),
            sent_batches: Vec::new(),
            silent_node_ids: BTreeSet::new(),
        }
    }

    pub fn add_rooms(&mut self, room_ids: impl IntoIterator<Item = RoomId>) {
        for room_id in room_ids {
            self.unfinished_count += 1;
            self.rooms.push(FoundRoom {
                room_id,
                evidence: RoomEvidence::None,
                result: None,
                unasked_owner_ids: Vec::new(),
                holder_ids: Vec::new(),
                asked_holder_count: 0,
                pending_count: 0,
                is_finished: false,
            });
        }
    }

    /// Returns the added rooms in their order, once each has reached the goal or has nobody left to ask.
    pub fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Vec<FoundRoom>> {
        self.take_replies(round, context);
        self.admit_rooms(context, view);
        self.send_batches(round, context, view);
        if self.unfinished_count > 0 && context.now_us < self.deadline_us {
            return None;
        }
        round.restart(context.now_us);
        let silent_node_ids = std::mem::take(&mut self.silent_node_ids);
        Some(std::mem::replace(self, Self { silent_node_ids, ..Self::new(self.goal, self.deadline_us) }).rooms)
    }

    fn admit_rooms(&mut self, context: &Context, view: &View) {
        if context.now_us < self.next_admission_us {
            return;
        }
        self.next_admission_us = context.now_us + ADMISSION_INTERVAL_US;
        let room_count = OWNER_HASHES_PER_TICK.div_ceil(view.get_entries().len());
        for index in (self.admitted_count..self.rooms.len()).take(room_count) {
            let room = &mut self.rooms[index];
            let owners = view.get_recent_owners(Shard::from_room_id(room.room_id));
            room.unasked_owner_ids = owners.iter().rev().map(|owner| owner.id.node_id).collect();
            room.unasked_owner_ids.sort_by_key(|owner_id| *owner_id == context.local.id.node_id);
            self.admitted_count += 1;
            self.advance_room(index);
        }
    }

    /// Finishes the room, or queues its next requests if it awaits none.
    fn advance_room(&mut self, index: usize) {
        let room = &mut self.rooms[index];
        let (kind, holder_count, min_evidence) = match self.goal {
            LookupGoal::Result => (BatchKind::Results, 1, RoomEvidence::Phase(RoomPhase::Ended)),
            LookupGoal::Phase => (BatchKind::Evidence, usize::MAX, RoomEvidence::Phase(RoomPhase::Waiting)),
            LookupGoal::AnyHolder => (BatchKind::Evidence, 1, RoomEvidence::Replica),
        };
        let is_found = room.evidence >= min_evidence;
        if !is_found && room.pending_count == 0 {
            let holder_ids = room.holder_ids[room.asked_holder_count..].iter().take(holder_count);
            let mut targets = Vec::from_iter(holder_ids.map(|holder_id| (kind, *holder_id)));
            room.asked_holder_count += targets.len();
            if targets.is_empty() {
                targets.extend(room.unasked_owner_ids.pop().map(|owner_id| (BatchKind::Holders, owner_id)));
            }
            room.pending_count = targets.len();
            targets.into_iter().for_each(|target| self.queues.entry(target).or_default().push(index));
        }
        if (is_found || room.pending_count == 0) && !std::mem::replace(&mut room.is_finished, true) {
            self.unfinished_count -= 1;
        }
    }

    fn finish_request(&mut self, index: usize) {
        self.rooms[index].pending_count -= 1;
        self.advance_room(index);
    }

    fn send_batches(&mut self, round: &mut Round, context: &mut Context, view: &View) {
        while self.sent_batches.len() < MAX_INFLIGHT_COUNT
            && let Some(((kind, node_id), mut room_indices)) = self.queues.pop_first()
        {
            let entry = view.get_entry(node_id).filter(|entry| entry.state != NodeState::Down);
            let Some(entry) = entry.filter(|_| !self.silent_node_ids.contains(&node_id)) else {
                room_indices.into_iter().for_each(|index| self.finish_request(index));
                continue;
            };
            if let Some(excess_count @ 1..) = room_indices.len().checked_sub(kind.get_max_room_count()) {
                let last_indices = room_indices.split_off(excess_count);
                self.queues.insert((kind, node_id), std::mem::replace(&mut room_indices, last_indices));
            }
            let room_ids = room_indices.iter().map(|index| self.rooms[*index].room_id).collect();
            self.sent_batches.push(SentBatch { call_index: round.calls.len(), kind, room_indices });
            round.send_request(context, *entry.member, Request::DescribeRooms(kind, room_ids));
        }
    }

    fn take_replies(&mut self, round: &mut Round, context: &Context) {
        let is_over = |sent: &mut SentBatch| round.calls[sent.call_index].is_settled(context, REPLY_TIMEOUT_US);
        for sent in Vec::from_iter(self.sent_batches.extract_if(.., is_over)) {
            let call = &mut round.calls[sent.call_index];
            let node_id = call.target.id.node_id;
            // The placeholder ends the retransmissions.
            let answered_count = match call.reply.replace(Reply::UnknownRoom) {
                Some(Reply::Batch(batch)) => self.store_answers(context, &sent.room_indices, batch),
                _ => 0,
            };
            if answered_count == 0 {
                self.silent_node_ids.insert(node_id);
            }
            let (answered_indices, other_indices) = sent.room_indices.split_at(answered_count);
            answered_indices.iter().for_each(|index| self.finish_request(*index));
            if !other_indices.is_empty() {
                self.queues.entry((sent.kind, node_id)).or_default().extend(other_indices);
            }
        }
    }

    /// Returns the number of answered rooms.
    fn store_answers(&mut self, context: &Context, room_indices: &[usize], batch: Batch) -> usize {
        match batch {
            Batch::Results(results) => self.update_rooms(room_indices, results, |room, result| {
                if result.is_some() {
                    (room.evidence, room.result) = (RoomEvidence::Phase(RoomPhase::Ended), result);
                }
            }),
            Batch::Evidence { evidence, .. } => {
                self.update_rooms(room_indices, evidence, |room, evidence| room.evidence = room.evidence.max(evidence))
            }
            Batch::Holders(lists) => self.update_rooms(room_indices, lists, |room, mut holder_ids| {
                holder_ids.retain(|holder_id| !room.holder_ids.contains(holder_id));
                holder_ids.sort_by_key(|holder_id| *holder_id != context.local.id.node_id);
                room.holder_ids.extend(holder_ids);
            }),
        }
    }

    fn update_rooms<T>(&mut self, indices: &[usize], answers: Vec<T>, update: impl Fn(&mut FoundRoom, T)) -> usize {
        let answered_count = answers.len().min(indices.len());
        indices.iter().zip(answers).for_each(|(index, answer)| update(&mut self.rooms[*index], answer));
        answered_count
    }
}
