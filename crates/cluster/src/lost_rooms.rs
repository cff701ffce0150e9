//! Rooms that no recovery can continue, and the partial replays that are kept of them. See
//! journal/recovery/lost-rooms.md.
//!
//! A partial replay is an archive record under an id of its own, so it is copied, handed over and expired like a result,
//! and never stands in the way of one. A request for the room also reaches the holders of those ids.

use std::collections::{BTreeMap, BTreeSet};

use framelog_archive::Archive;
use framelog_protocol::RoomId;
use serde::{Deserialize, Serialize};

use crate::LocalRoom;
use crate::archived_result::Origin;
use crate::message::{Context, Reply};
use crate::state::State;

/// The first byte of a partial replay's header. It is no version of a result.
const HEADER_VERSION: u8 = 0x80;
/// A disk that returns may have a longer prefix, which then gets the next id.
const RECORD_ID_COUNT: u64 = 3;
/// The ids differ from the room's below its shard's bits, and so have the same directory owners. Room ids are spread over
/// 64 bits, so with 30 million rooms a partial replay takes the id of one with a probability of 2 in 10¹².
const RECORD_ID_SHIFT: u32 = 30;

/// A local replica that has had no leader for some seconds, and sees no possible recovery.
#[derive(Clone, Copy, Debug)]
pub struct StuckReplica {
    pub commit_length: u32,
    /// Its history files are damaged, and no member has those entries.
    pub is_unreadable: bool,
    /// Present while all members answer.
    pub verdict: Option<LossVerdict>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossVerdict {
    /// No other replica has a longer committed prefix than the local one.
    pub has_longest_prefix: bool,
    /// A member may have deleted the room, which may thus have ended or moved long ago. The verdict then holds only
    /// once no server has more, and the registry lists the room as lost.
    pub may_be_obsolete: bool,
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

/// What has become of the prefixes of a lost room, in entries.
#[derive(Clone, Copy, Default)]
struct PrefixLengths {
    archived: u32,
    /// The longest that cannot be archived. No drain waits for it.
    abandoned: u32,
}

#[derive(Default)]
pub(crate) struct LostRooms {
    /// The local replicas for which a search has found no result and no leader.
    prefix_lengths: BTreeMap<RoomId, PrefixLengths>,
    /// The local replicas without a leader. One that regains a leader may have been reported as lost.
    leaderless_room_ids: BTreeSet<RoomId>,
}

/// Yields the ids of the partial replays of the room `id`. For one of those ids, it yields the room's and the others.
pub(crate) fn iter_related_ids(id: RoomId) -> impl Iterator<Item = RoomId> {
    (1..=RECORD_ID_COUNT).map(move |index| RoomId(id.0 ^ index << RECORD_ID_SHIFT))
}

fn decode_header(archive: &Archive, record_id: RoomId) -> Option<Header> {
    postcard::from_bytes(archive.get_result(record_id)?.strip_prefix(&[HEADER_VERSION])?).ok()
}

/// Returns the creation of the room of which `record_id` is a partial replay. It follows the header.
pub(crate) fn decode_lost_origin(archive: &Archive, record_id: RoomId) -> Option<Origin> {
    let fields = archive.get_result(record_id)?.strip_prefix(&[HEADER_VERSION])?;
    Some(postcard::from_bytes::<(Header, Origin)>(fields).ok()?.1)
}

pub(crate) fn is_partial_replay(archive: &Archive, record_id: RoomId) -> bool {
    decode_header(archive, record_id).is_some()
}

/// Returns the room of which `record_id` is a partial replay, if it is one.
pub(crate) fn find_lost_room_id(archive: &Archive, record_id: RoomId) -> Option<RoomId> {
    Some(decode_header(archive, record_id)?.room_id)
}

/// Returns the length and the id of the room's longest local partial replay.
pub(crate) fn find_longest_record(archive: &Archive, room_id: RoomId) -> Option<(u32, RoomId)> {
    let get_length = |record_id| match archive.has_expired(record_id) {
        true => Some(u32::MAX),
        false => {
            decode_header(archive, record_id).filter(|header| header.room_id == room_id).map(|header| header.length)
        }
    };
    iter_related_ids(room_id).filter_map(|record_id| Some((get_length(record_id)?, record_id))).max()
}

impl State {
    /// Like [`Host::get_stuck_replica`](crate::Host::get_stuck_replica), without a verdict that does not hold yet.
    pub fn find_stuck_replica(&self, context: &Context, room_id: RoomId) -> Option<StuckReplica> {
        let mut replica = context.host.get_stuck_replica(room_id)?;
        replica.verdict.take_if(|verdict| verdict.may_be_obsolete && !self.closed_rooms.is_listed_as_lost(room_id));
        // A replica from an earlier run may have missed the end, and the other members may have new disks since.
        let is_restored = |room: LocalRoom| room.replicas.iter().all(|member| member.id != self.local.id);
        if !self.closed_rooms.is_listed_without_end(room_id) && context.host.get_room(room_id).is_some_and(is_restored)
        {
            replica.verdict = None;
        }
        Some(replica)
    }

    /// Returns `None` unless the room is known to be lost. Otherwise a partial replay has that many entries, or cannot.
    pub fn find_kept_length(&self, room_id: RoomId) -> Option<u32> {
        let local_length = find_longest_record(&self.archive, room_id).map(|(length, _)| length);
        local_length
            .max(self.lost_rooms.prefix_lengths.get(&room_id).map(|lengths| lengths.archived.max(lengths.abandoned)))
    }

    /// Returns `None` unless the local replica has a verdict, or a partial replay is the latest that this node knows.
    pub fn describe_lost_room(&mut self, context: &Context, room_id: RoomId) -> Option<Reply> {
        let stuck_replica = self.find_stuck_replica(context, room_id);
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
        let abandoned_length = self.lost_rooms.prefix_lengths.get(&room_id).map_or(0, |lengths| lengths.abandoned);
        (verdict.is_some() || is_replay_current).then_some(Reply::Lost { verdict, replay, abandoned_length })
    }

    /// Takes in that a search has found the room lost, and `replay` as its longest partial replay. If the local replica
    /// has the longest prefix and `replay` is shorter, that prefix is archived.
    pub fn record_loss(
        &mut self,
        context: &Context,
        room_id: RoomId,
        replay: Option<PartialReplay>,
        abandoned_length: u32,
    ) {
        let Some(StuckReplica { commit_length, is_unreadable, verdict }) = self.find_stuck_replica(context, room_id)
        else {
            return;
        };
        let unstored_ids =
            iter_related_ids(room_id).filter(|record_id| is_unreadable && self.archive.needs_entries(*record_id));
        for record_id in Vec::from_iter(unstored_ids) {
            self.archive.cancel_write(record_id);
            self.local_rooms.remove_room(record_id);
        }
        let local_length = find_longest_record(&self.archive, room_id).map_or(0, |(length, _)| length);
        let lengths = self.lost_rooms.prefix_lengths.entry(room_id).or_default();
        lengths.archived = lengths.archived.max(local_length).max(replay.map_or(0, |replay| replay.length));
        lengths.abandoned = lengths.abandoned.max(abandoned_length);
        if commit_length <= lengths.archived || !verdict.is_some_and(|verdict| verdict.has_longest_prefix) {
            return;
        }
        let used_count = replay.map_or(0, |replay| (replay.record_id.0 ^ room_id.0) >> RECORD_ID_SHIFT);
        let free_id = iter_related_ids(room_id)
            .skip(used_count as usize)
            .find(|record_id| !self.archive.contains_room(*record_id));
        let Some(record_id) = free_id.filter(|_| !is_unreadable) else {
            if std::mem::replace(&mut lengths.abandoned, commit_length) < commit_length {
                tracing::error!(room = %room_id, is_unreadable, "the longest log of a lost match cannot become a partial replay");
            }
            return;
        };
        if let Some(room) =
            context.host.get_room(room_id).filter(|_| context.host.open_committed_stream(room_id).is_some())
        {
            let frame_count = room.history.get_frame_count();
            tracing::warn!(room = %room_id, frame_count, "keeping a partial replay of a lost match");
            let origin = Origin { creation: room.history.get_creation().clone(), has_players: room.has_players() };
            let header = postcard::to_stdvec(&(HEADER_VERSION, Header { room_id, length: commit_length }, origin));
            let replica_ids = Vec::from_iter(room.replicas.iter().map(|member| member.id));
            self.archive.insert_room(self.now_us, record_id, header.expect("a header is serializable"), &replica_ids);
            self.index_record(record_id);
        }
    }

    /// Has the audit search for the room if the local replica has the longest prefix of a lost one.
    pub fn audit_stuck_replica(&mut self, context: &Context, room_id: RoomId) {
        if self
            .find_stuck_replica(context, room_id)
            .and_then(|stuck| stuck.verdict)
            .is_some_and(|verdict| verdict.has_longest_prefix)
        {
            self.audit.add_evaluated_room(room_id);
        }
    }

    /// Call it when the local replica has changed.
    pub fn track_leaderless_room(&mut self, context: &Context, room_id: RoomId) {
        if context.host.lacks_leader_and_end(room_id) {
            self.lost_rooms.leaderless_room_ids.insert(room_id);
            return;
        }
        self.lost_rooms.prefix_lengths.remove(&room_id);
        self.closed_rooms.forget_room(room_id);
        if self.lost_rooms.leaderless_room_ids.remove(&room_id) {
            self.result_checks.add_room(self.now_us, room_id);
        }
    }
}
