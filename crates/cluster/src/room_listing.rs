//! One node's part of a listing of rooms.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Bound, RangeBounds};

use framelog_protocol::{Phase, RoomId};
use serde::{Deserialize, Serialize};

use crate::lost_rooms::is_partial_replay;
use crate::state::State;
use crate::{Host, RoomPhase};

/// An entry has up to 12 bytes.
pub(crate) const MAX_BATCH_ROOM_COUNT: usize = 80;
/// It exceeds the time in which a page is collected.
const REMOVAL_LIFETIME_US: u64 = 5_000_000;

/// What one node knows of a room's phase. Phases only advance, so the greatest value is the best evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PhaseEvidence {
    pub phase: RoomPhase,
    /// It comes from the room's leader or its result. Otherwise `phase` is only a lower bound.
    pub is_current: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RoomBatchRequest {
    pub previous_room_id: Option<RoomId>,
    pub max_count: usize,
    pub includes_ended: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RoomBatch {
    /// Ordered by room id.
    pub rooms: Vec<(RoomId, PhaseEvidence)>,
    pub has_more: bool,
}

/// The live replicas that have just been removed, each with its expiry. Nodes answer at different times, so a room
/// could otherwise move from those that answer late to those that have answered, and be listed by none.
#[derive(Default)]
pub(crate) struct RecentRemovals(VecDeque<(u64, RoomId)>);

impl RecentRemovals {
    pub fn insert_room(&mut self, now_us: u64, room_id: RoomId) {
        self.0.drain(..self.0.partition_point(|(expiry_us, _)| *expiry_us <= now_us));
        self.0.push_back((now_us + REMOVAL_LIFETIME_US, room_id));
    }

    fn iter_rooms(&self, now_us: u64) -> impl Iterator<Item = RoomId> {
        self.0.iter().filter(move |(expiry_us, _)| now_us < *expiry_us).map(|(_, room_id)| *room_id)
    }
}

impl State {
    pub fn list_local_rooms(&self, host: &dyn Host, request: RoomBatchRequest) -> RoomBatch {
        let max_count = request.max_count.min(MAX_BATCH_ROOM_COUNT);
        let range = (request.previous_room_id.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let is_requested = |room_id: &RoomId| {
            range.contains(room_id)
                && !self.archive.has_expired(*room_id)
                && !is_partial_replay(&self.archive, *room_id)
                && (request.includes_ended || !self.local_rooms.has_ended(*room_id))
        };
        let ended_count = if request.includes_ended { max_count + 1 } else { 0 };
        let room_ids = (self.local_rooms.iter_live_rooms(range).filter(is_requested).take(max_count + 1))
            .chain(self.local_rooms.iter_ended_rooms(range).filter(is_requested).take(ended_count))
            .chain(self.changed_rooms.iter().copied().filter(|room_id| host.has_replica(*room_id)))
            .chain(host.list_uncommitted_rooms())
            .chain(self.recent_removals.iter_rooms(self.now_us))
            .chain(self.directory.list_stalled_rooms().into_iter().map(|(room_id, _)| room_id));
        let room_ids = BTreeSet::from_iter(room_ids.filter(is_requested));
        let rooms = room_ids.iter().take(max_count).map(|&room_id| (room_id, self.get_phase_evidence(host, room_id)));
        RoomBatch { rooms: rooms.collect(), has_more: room_ids.len() > max_count }
    }

    fn get_phase_evidence(&self, host: &dyn Host, room_id: RoomId) -> PhaseEvidence {
        let (phase, is_current) = match host.get_room(room_id).map(|room| (room.history.get_phase(), room.is_current)) {
            _ if self.local_rooms.has_ended(room_id) => (RoomPhase::Ended, true),
            Some((Phase::Ended(_), _)) => (RoomPhase::Ended, true),
            Some((Phase::Running, is_current)) => (RoomPhase::Running, is_current),
            Some((Phase::Waiting, is_current)) => (RoomPhase::Waiting, is_current),
            None => (RoomPhase::Waiting, self.recent_creations.is_creating(room_id)),
        };
        PhaseEvidence { phase, is_current }
    }
}
