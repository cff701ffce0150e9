//! Answers about many rooms at once, for the feed, the listing and the audit.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use framelog_protocol::{NodeId, Phase, RoomId};
use serde::{Deserialize, Serialize};

use crate::archived_result::decode_result;
use crate::directory::MAX_HOLDER_COUNT;
use crate::lost_rooms::{StuckReplica, is_partial_replay};
use crate::message::Context;
use crate::state::State;
use crate::{MAX_MESSAGE_BYTES, RoomInfo, RoomPhase};

/// The rest of a message is for the call id.
const MAX_BATCH_BYTES: usize = MAX_MESSAGE_BYTES - 30;
/// It exceeds the duration of a search for lost rooms.
pub(crate) const REMOVAL_LIFETIME_US: u64 = 5_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum BatchKind {
    /// To a holder.
    Results,
    /// To any node.
    Evidence,
    /// To a directory owner.
    Holders,
}

impl BatchKind {
    /// Returns about how many answers fit one message.
    pub fn get_max_room_count(self) -> usize {
        if self == Self::Results { 4 } else { framelog_metadata::MAX_ROOM_BATCH_COUNT }
    }
}

/// The answers for the first rooms of a request, and for at least one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Batch {
    Results(Vec<Option<RoomInfo>>),
    /// It covers all rooms of the request. The other fields describe the sender's server and member list.
    Evidence {
        evidence: Vec<RoomEvidence>,
        thread_count: Option<u16>,
        running_fingerprint: u64,
    },
    Holders(Vec<ArrayVec<NodeId, MAX_HOLDER_COUNT>>),
}

/// What one node knows of a room. Among several nodes' the greatest value counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RoomEvidence {
    None,
    /// A replica without a leader, or one that has just been removed.
    Replica,
    /// Every member has answered a replica, and no recovery is possible.
    LossVerdict,
    Leader,
    /// From the room's current leader, its committed end or its result.
    Phase(RoomPhase),
}

/// The live replicas that have just been removed, each with its expiry. Nodes answer at different times, so a room
/// could otherwise move from those that answer late to those that have answered, and be found on none.
#[derive(Default)]
pub(crate) struct RecentRemovals(VecDeque<(u64, RoomId)>);

impl RecentRemovals {
    pub fn insert_room(&mut self, now_us: u64, room_id: RoomId) {
        self.0.drain(..self.0.partition_point(|(expiry_us, _)| *expiry_us <= now_us));
        self.0.push_back((now_us + REMOVAL_LIFETIME_US, room_id));
    }

    fn contains_room(&self, now_us: u64, room_id: RoomId) -> bool {
        self.0.iter().any(|(expiry_us, removed_id)| *removed_id == room_id && now_us < *expiry_us)
    }
}

fn fill_message<T: Serialize>(answers: impl Iterator<Item = T>) -> Vec<T> {
    let mut byte_count = 0;
    let has_space = |answer: &T| {
        let is_first = byte_count == 0;
        byte_count += postcard::experimental::serialized_size(answer).expect("an answer is serializable");
        is_first || byte_count <= MAX_BATCH_BYTES
    };
    answers.take_while(has_space).collect()
}

impl State {
    pub fn describe_rooms(&mut self, context: &mut Context, kind: BatchKind, room_ids: &[RoomId]) -> Batch {
        for &room_id in room_ids {
            if self.changed_rooms.remove(&room_id) {
                self.synchronize_room(context, room_id);
            }
        }
        let (view, room_ids) = (self.membership.get_view(), room_ids.iter().copied());
        match kind {
            BatchKind::Results => {
                Batch::Results(fill_message(room_ids.map(|room_id| decode_result(self.archive.get_result(room_id)?))))
            }
            BatchKind::Evidence => Batch::Evidence {
                evidence: room_ids.map(|room_id| self.find_evidence(context, room_id)).collect(),
                thread_count: Some(self.config.thread_count).filter(|count| *count != u16::MAX),
                running_fingerprint: view.running_fingerprint,
            },
            BatchKind::Holders => {
                Batch::Holders(fill_message(room_ids.map(|id| self.directory.find_holders(self.now_us, id))))
            }
        }
    }

    fn find_evidence(&self, context: &Context, room_id: RoomId) -> RoomEvidence {
        let host = &*context.host;
        let room = host.get_room(room_id).map(|room| (room.history.get_phase(), room.is_current, room.leader));
        let has_verdict = |stuck: StuckReplica| stuck.verdict.is_some();
        match room {
            _ if self.archive.contains_room(room_id) && !is_partial_replay(&self.archive, room_id) => {
                RoomEvidence::Phase(RoomPhase::Ended)
            }
            Some((Phase::Ended(_), ..)) => RoomEvidence::Phase(RoomPhase::Ended),
            Some((Phase::Running, true, _)) => RoomEvidence::Phase(RoomPhase::Running),
            Some((Phase::Waiting, true, _)) => RoomEvidence::Phase(RoomPhase::Waiting),
            Some((_, _, Some(_))) => RoomEvidence::Leader,
            _ if self.find_stuck_replica(context, room_id).is_some_and(has_verdict) => RoomEvidence::LossVerdict,
            // This log cannot continue the room, which is lost unless another server has it.
            _ if host.get_stuck_replica(room_id).is_some_and(has_verdict) => RoomEvidence::None,
            _ if host.has_replica(room_id) || self.recent_removals.contains_room(self.now_us, room_id) => {
                RoomEvidence::Replica
            }
            _ => RoomEvidence::None,
        }
    }
}
