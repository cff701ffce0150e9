//! Connects the archive to the membership, the directory and the room API.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use framelog_archive::{Archive, ArchiveFiles, ReadError};
use framelog_file_queue::{ChunkStream, FileQueue};
use framelog_fs::FileSystem;
use framelog_protocol::{Member, NodeId, RoomId};

use crate::archived_result::{decode_result, encode_result};
use crate::lost_rooms::{is_partial_replay, iter_related_ids};
use crate::message::{Caller, Context, Message, REPLAY_PIECE_BYTES, Reply};
use crate::migration::result_v1_to_v2::upgrade_result;
use crate::state::State;
use crate::view::View;
use crate::{LocalRoom, NodeState};

/// A caller that does not fit gets its answer by retransmitting.
const MAX_PENDING_READ_COUNT: usize = 4096;

/// The caller of each replay piece that waits for the disk, by room, offset and operation id.
pub(crate) type PendingReads = BTreeMap<(RoomId, u64, u64), Caller>;

impl framelog_archive::Membership for View {
    fn find_member(&self, node_id: NodeId) -> Option<&Member> {
        self.get_entry(node_id).filter(|entry| entry.state == NodeState::Alive).map(|entry| &*entry.member)
    }

    fn iter_members(&self) -> Box<dyn Iterator<Item = &Member> + '_> {
        Box::new(self.iter_alive().filter(|_| self.is_settled))
    }
}

impl framelog_archive::Host for Context<'_> {
    fn send_message(&mut self, receiver: &Member, message: framelog_archive::Message) {
        Context::send_message(self, receiver, Message::Archive(message));
    }

    fn get_file_queue(&mut self) -> &mut FileQueue {
        self.host.get_file_queue()
    }

    fn open_entry_stream(&self, record_id: RoomId) -> Option<(RoomId, ChunkStream)> {
        let open_prefix = |room_id| Some((room_id, self.host.open_committed_stream(room_id)?));
        match self.host.has_replica(record_id) {
            true => Some((record_id, self.host.open_entry_stream(record_id)?)),
            false => iter_related_ids(record_id).find_map(open_prefix),
        }
    }

    fn has_replica(&self, room_id: RoomId) -> bool {
        self.host.has_replica(room_id) || iter_related_ids(room_id).any(|id| self.host.has_replica(id))
    }

    fn has_spare_capacity(&self) -> bool {
        self.host.can_accept_rooms()
    }

    fn is_busy(&self) -> bool {
        self.is_busy
    }
}

impl State {
    pub fn open_archive(&mut self, file_system: &dyn FileSystem, directory: &Path) -> io::Result<()> {
        let files = ArchiveFiles::open(file_system, directory)?;
        self.archive = Archive::new(self.now_us, self.local, self.config.get_retention_us(), files);
        self.archive.start_feed_clock(self.now_us, self.config.clock_origin_unix_ms + (self.now_us / 1000) as i64);
        let mut room_ids = Vec::from_iter(self.archive.iter_stored_rooms());
        room_ids.sort_by_cached_key(|room_id| self.archive.get_lifetime_us(*room_id));
        for room_id in room_ids {
            if let Some(result) = upgrade_result(&self.archive, file_system, room_id) {
                self.archive.replace_result(room_id, result);
            }
            self.index_archived_room(room_id);
        }
        Ok(())
    }

    /// Enters a record that did not end on this run into the feed, and has it published until its retention ends.
    fn index_archived_room(&mut self, room_id: RoomId) {
        if !is_partial_replay(&self.archive, room_id) {
            self.result_log.append_copy(&self.archive, room_id);
        }
        self.schedule_publication(room_id);
    }

    pub fn schedule_publication(&mut self, room_id: RoomId) {
        let expiry_us = self.now_us + self.archive.get_lifetime_us(room_id).unwrap_or(0);
        self.local_rooms.insert_ended_room(room_id, expiry_us);
    }

    pub fn archive_room(&mut self, room_id: RoomId, room: LocalRoom) {
        // An older record expires earlier, which would be a gap if the entry were an original.
        let position = if self.archive.is_downloading(room_id) || self.archive.has_reported_age(room_id) {
            self.result_log.append_copy(&self.archive, room_id);
            None
        } else {
            Some(self.result_log.append_original(self.now_us, &self.archive, room_id))
        };
        let replica_ids = Vec::from_iter(room.replicas.iter().map(|member| member.id));
        self.archive.insert_room(self.now_us, room_id, encode_result(room_id, room, position), &replica_ids);
        self.schedule_publication(room_id);
    }

    pub fn advance_archive(&mut self, context: &mut Context) {
        if !self.archive.needs_advance(context.now_us) {
            return;
        }
        self.archive.set_cluster_older(self.membership.cluster_identity.is_cluster_older_than_run());
        self.archive.advance(context.now_us, context, self.membership.get_view());
        while let Some(room_id) = self.archive.poll_copied_room() {
            self.index_archived_room(room_id);
        }
        for ((room_id, offset, _), caller) in std::mem::take(&mut self.pending_reads) {
            if let Some(reply) = self.read_replay_piece(context, caller, room_id, offset) {
                context.send_reply(caller, reply);
            }
        }
    }

    /// Returns `None` if the archive lacks the room.
    pub fn describe_archived_room(&self, context: &Context, room_id: RoomId) -> Option<Reply> {
        let result = self.archive.get_result(room_id).filter(|_| !is_partial_replay(&self.archive, room_id))?;
        let Some(mut info) = decode_result(result) else { return Some(Reply::Unreadable) };
        // A search takes these members for a replica that has the end, and keeps the leaderless ones until that tells them.
        if let Some(room) = context.host.get_room(room_id).filter(|_| !context.host.lacks_leader_and_end(room_id)) {
            (info.leader, info.replicas) = (room.leader, room.replicas);
            info.replicas.truncate(crate::directory::MAX_HOLDER_COUNT);
        }
        let (replay_size, has_hung_disk) =
            (self.archive.get_replay_size(context, room_id), self.archive.has_hung_disk());
        Some(Reply::Room { info: Box::new(info), replay_size, is_current: true, has_hung_disk })
    }

    /// Returns the reply, unless it is sent once the disk has been read.
    pub fn read_replay_piece(
        &mut self,
        context: &mut Context,
        caller: Caller,
        room_id: RoomId,
        offset: u64,
    ) -> Option<Reply> {
        let mut piece = Vec::new();
        // A piece at an unaligned offset can span two blocks.
        while piece.len() < REPLAY_PIECE_BYTES {
            match self.archive.read_replay(context.now_us, context, room_id, offset.saturating_add(piece.len() as u64))
            {
                Ok([]) => break,
                Ok(bytes) => piece.extend_from_slice(&bytes[..bytes.len().min(REPLAY_PIECE_BYTES - piece.len())]),
                Err(ReadError::UnknownRoom) => return Some(Reply::UnknownRoom),
                Err(ReadError::Unreadable) => return Some(Reply::Unreadable),
                Err(ReadError::Pending) => {
                    if self.pending_reads.len() < MAX_PENDING_READ_COUNT {
                        self.pending_reads.insert((room_id, offset, caller.call_id.operation_id), caller);
                    }
                    return None;
                }
            }
        }
        Some(Reply::ReplayPiece(piece))
    }
}
