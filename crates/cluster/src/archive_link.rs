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
/// A record is published for this long beyond its retention, which covers the usual delay of its deletion.
const PUBLICATION_MARGIN_US: u64 = 5_000_000;
/// The life of each further publication, as while the registry is down.
const RENEWED_PUBLICATION_LIFETIME_US: u64 = 120_000_000;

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
            false => iter_related_ids(record_id).filter(|id| self.host.has_replica(*id)).find_map(open_prefix),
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
        if self.config.requires_export {
            self.archive.require_export();
        }
        for record_id in Vec::from_iter(self.archive.iter_stored_rooms()) {
            if let Some(result) = upgrade_result(&self.archive, file_system, record_id) {
                self.archive.replace_result(record_id, result);
            }
            let lifetime_us = self.archive.get_lifetime_us(record_id).unwrap_or(0);
            self.result_checks.add_restored_record(self.now_us, record_id, lifetime_us);
            self.schedule_publication(record_id);
        }
        Ok(())
    }

    /// Has a new record published, and compared with the registry.
    pub fn index_record(&mut self, record_id: RoomId) {
        self.result_checks.add_room(self.now_us, record_id);
        self.schedule_publication(record_id);
    }

    pub fn schedule_publication(&mut self, record_id: RoomId) {
        let lifetime_us = self.archive.get_lifetime_us(record_id).filter(|lifetime_us| *lifetime_us > 0);
        let lifetime_us =
            lifetime_us.map_or(RENEWED_PUBLICATION_LIFETIME_US, |lifetime_us| lifetime_us + PUBLICATION_MARGIN_US);
        self.local_rooms.insert_ended_room(record_id, self.now_us + lifetime_us);
    }

    pub fn archive_room(&mut self, room_id: RoomId, room: LocalRoom) {
        if room.leader == Some(self.local.id)
            && let Some(report) = room.history.build_report()
        {
            crate::players::log_lagging_players(room_id, room.history.get_settings().tick_hz, &report);
        }
        let replica_ids = Vec::from_iter(room.replicas.iter().map(|member| member.id));
        if room.leader.is_none() {
            // The replica may be from an earlier run.
            self.result_checks.mark_unchecked(room_id);
        }
        self.archive.insert_room(self.now_us, room_id, encode_result(room_id, room), &replica_ids);
        self.index_record(room_id);
    }

    pub fn advance_archive(&mut self, context: &mut Context) {
        if !self.archive.needs_advance(context.now_us) {
            return;
        }
        self.archive.advance(context.now_us, context, self.membership.get_view());
        while let Some(room_id) = self.archive.poll_copied_room() {
            self.result_checks.mark_unchecked(room_id);
            self.index_record(room_id);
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
        // A record outlives the registry's row until the object store has it.
        let is_unchecked = !self.archive.awaits_export(room_id)
            && (self.result_checks.is_unchecked(room_id) || self.archive.get_lifetime_us(room_id) == Some(0));
        Some(Reply::Room { info: Box::new(info), replay_size, is_current: !is_unchecked, has_hung_disk })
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
