//! Rooms that no recovery can continue, and the partial replays that are kept of them. See journal/lost-rooms.md.
//!
//! A partial replay is an archive record under an id of its own, so it is copied, handed over and expired like a result,
//! and never stands in the way of one. A request for the room also reaches the holders of those ids.

use std::collections::BTreeMap;

use framelog_archive::Archive;
use framelog_protocol::RoomId;
use serde::{Deserialize, Serialize};

use crate::message::{Context, Reply};
use crate::state::State;

/// The first byte of a partial replay's header. It is no version of a result.
const HEADER_VERSION: u8 = 0x80;
/// A disk that returns may have a longer prefix, which then gets the next id.
const RECORD_ID_COUNT: u64 = 3;
/// The ids differ from the room's in the highest bits of its serial, and so have the same directory owners.
const RECORD_ID_SHIFT: u32 = 30;

/// A local replica that has had no leader for some seconds, and sees no possible recovery.
#[derive(Clone, Copy, Debug)]
pub struct StuckReplica {
    pub commit_length: u32,
    /// Present while all members answer.
    pub verdict: Option<LossVerdict>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossVerdict {
    /// No other replica has a longer committed prefix than the local one.
    pub has_longest_prefix: bool,
    /// A client's contact would still start a recovery, so no client may be refused.
    pub needs_client: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PartialReplay {
    /// The number of entries that it has at least. It is `u32::MAX` once the retention has ended.
    pub length: u32,
    pub record_id: RoomId,
    /// `None` unless it can be read.
    pub byte_count: Option<u64>,
}

impl PartialReplay {
    pub fn has_expired(self) -> bool {
        self.length == u32::MAX
    }
}

#[derive(Serialize, Deserialize)]
struct Header {
    room_id: RoomId,
    length: u32,
}

#[derive(Default)]
pub(crate) struct LostRooms {
    /// The local replicas for which a search has found no result and no leader, each with the longest partial replay.
    kept_lengths: BTreeMap<RoomId, u32>,
    /// The rooms whose first partial replay this run has stored.
    pub lost_room_total: u64,
}

/// Yields the ids of the partial replays of the room `id`. For one of those ids, it yields the room's and the others.
pub(crate) fn iter_related_ids(id: RoomId) -> impl Iterator<Item = RoomId> {
    (1..=RECORD_ID_COUNT).map(move |index| RoomId(id.0 ^ index << RECORD_ID_SHIFT))
}

fn decode_header(archive: &Archive, record_id: RoomId) -> Option<Header> {
    postcard::from_bytes(archive.get_result(record_id)?.strip_prefix(&[HEADER_VERSION])?).ok()
}

pub(crate) fn is_partial_replay(archive: &Archive, record_id: RoomId) -> bool {
    decode_header(archive, record_id).is_some()
}

/// Returns the length and the id of the room's longest local partial replay.
fn find_longest_record(archive: &Archive, room_id: RoomId) -> Option<(u32, RoomId)> {
    let get_length = |record_id| match archive.has_expired(record_id) {
        true => Some(u32::MAX),
        false => {
            decode_header(archive, record_id).filter(|header| header.room_id == room_id).map(|header| header.length)
        }
    };
    iter_related_ids(room_id).filter_map(|record_id| Some((get_length(record_id)?, record_id))).max()
}

impl State {
    /// Returns `None` unless the room is known to be lost. Otherwise a partial replay has that many entries, or none.
    pub fn find_kept_length(&self, room_id: RoomId) -> Option<u32> {
        let local_length = find_longest_record(&self.archive, room_id).map(|(length, _)| length);
        local_length.max(self.lost_rooms.kept_lengths.get(&room_id).copied())
    }

    /// Returns `None` unless the local replica has a verdict, or a partial replay is the latest that this node knows.
    pub fn describe_lost_room(&mut self, context: &Context, room_id: RoomId) -> Option<Reply> {
        let stuck_replica = context.host.get_stuck_replica(room_id);
        if stuck_replica.is_none() && context.host.has_replica(room_id) {
            return None;
        }
        let replay = find_longest_record(&self.archive, room_id).map(|(length, record_id)| PartialReplay {
            length,
            record_id,
            byte_count: self.archive.get_replay_size(context, record_id),
        });
        let (commit_length, verdict) = stuck_replica.map_or((0, None), |stuck| (stuck.commit_length, stuck.verdict));
        let is_replay_current = replay.is_some_and(|replay| replay.length >= commit_length);
        if verdict.is_some_and(|verdict| verdict.has_longest_prefix) && !is_replay_current {
            // The caller may ask for the partial replay next, which only this node's own search creates.
            self.locate_room(room_id);
        }
        (verdict.is_some() || is_replay_current).then_some(Reply::Lost { verdict, replay })
    }

    /// Takes in that a search has found the room lost, and `replay` as its longest partial replay. If the local replica
    /// has the longest prefix and `replay` is shorter, that prefix is archived.
    pub fn record_loss(&mut self, context: &Context, room_id: RoomId, replay: Option<PartialReplay>) {
        let Some(StuckReplica { commit_length, verdict }) = context.host.get_stuck_replica(room_id) else { return };
        let kept_length = replay.map_or(0, |replay| replay.length).max(self.find_kept_length(room_id).unwrap_or(0));
        self.lost_rooms.kept_lengths.insert(room_id, kept_length);
        let used_count = replay.map_or(0, |replay| (replay.record_id.0 ^ room_id.0) >> RECORD_ID_SHIFT);
        let mut free_ids = iter_related_ids(room_id).skip(used_count as usize);
        if verdict.is_some_and(|verdict| verdict.has_longest_prefix)
            && commit_length > kept_length
            && let Some(room) = context.host.get_room(room_id)
            && context.host.open_committed_stream(room_id).is_some()
            && let Some(record_id) = free_ids.find(|record_id| !self.archive.contains_room(*record_id))
        {
            let frame_count = room.history.get_frame_count();
            tracing::error!(room = %room_id, frame_count, "a match is lost with its disks; keeping a partial replay");
            self.lost_rooms.lost_room_total += u64::from(kept_length == 0);
            let header = postcard::to_stdvec(&(HEADER_VERSION, Header { room_id, length: commit_length }));
            let replica_ids = Vec::from_iter(room.replicas.iter().map(|member| member.id));
            self.archive.insert_room(self.now_us, record_id, header.expect("a header is serializable"), &replica_ids);
            self.schedule_publication(record_id);
        }
    }

    /// Call it when the local replica has changed.
    pub fn forget_past_loss(&mut self, context: &Context, room_id: RoomId) {
        if !context.host.lacks_leader_and_end(room_id) {
            self.lost_rooms.kept_lengths.remove(&room_id);
        }
    }
}
