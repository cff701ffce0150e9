//! The results and replays of ended rooms. Every replica writes its own file: a fixed-size header with the room's
//! final state, then the replay. Memory holds only an index and the files whose write has not completed.

use std::collections::{BTreeMap, VecDeque};

use framelog_protocol::RoomId;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::RoomInfo;
use crate::message::{Caller, REPLAY_PIECE_BYTES, Reply};

const ARCHIVE_VERSION: u8 = 1;
const HEADER_BYTES: usize = 256;
const CHECKSUM_BYTES: usize = 8;
const MAX_PENDING_READ_COUNT: usize = 512;
/// The limit on files held in memory because the disk is slow or failing. Other replicas have copies.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;

/// File I/O that the driver performs in order, off the event loop, on one file per room and node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ArchiveRequest {
    /// Replace the room's file atomically, dated `age_us` ago, then call [`crate::Cluster::handle_archive_written`].
    Write { room_id: RoomId, bytes: Vec<u8>, age_us: u64 },
    /// Read up to `byte_count` bytes, fewer at the end of the file, then call [`crate::Cluster::handle_archive_read`].
    Read { read_id: u64, room_id: RoomId, offset: u64, byte_count: usize },
    /// Delete the room's file if it exists.
    Delete { room_id: RoomId },
    /// Replace the node's member file atomically. On failure, call [`crate::Cluster::handle_member_file_error`].
    WriteMembers { bytes: Vec<u8> },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ArchivePart {
    Header,
    Replay { offset: u64 },
}

#[derive(Default)]
pub(crate) struct Archive {
    /// The size of each replay; `None` for a file of an earlier run.
    replay_sizes: FxHashMap<RoomId, Option<u64>>,
    unwritten_files: FxHashMap<RoomId, Vec<u8>>,
    pending_reads: BTreeMap<u64, (Caller, ArchivePart)>,
    next_read_id: u64,
    requests: VecDeque<ArchiveRequest>,
    replies: VecDeque<(Caller, Reply)>,
    pub error_total: u64,
}

impl Archive {
    pub fn insert_room(&mut self, info: RoomInfo, replay: &[u8], age_us: u64) {
        let room_id = info.room_id;
        if self.unwritten_files.values().map(Vec::len).sum::<usize>() > MAX_UNWRITTEN_BYTES {
            self.error_total += 1;
            tracing::warn!(%room_id, "the replay is not archived on this node: earlier writes have not completed");
            return;
        }
        let mut bytes = encode_header(&RoomInfo { leader: None, replicas: Vec::new(), ..info }, replay.len() as u64);
        bytes.extend_from_slice(replay);
        self.replay_sizes.insert(room_id, Some(replay.len() as u64));
        self.unwritten_files.insert(room_id, bytes.clone());
        self.requests.push_back(ArchiveRequest::Write { room_id, bytes, age_us });
    }

    pub fn restore_room(&mut self, room_id: RoomId) {
        self.replay_sizes.entry(room_id).or_insert(None);
    }

    pub fn remove_room(&mut self, room_id: RoomId) {
        self.unwritten_files.remove(&room_id);
        if self.replay_sizes.remove(&room_id).is_some() {
            self.requests.push_back(ArchiveRequest::Delete { room_id });
        }
    }

    pub fn contains_room(&self, room_id: RoomId) -> bool {
        self.replay_sizes.contains_key(&room_id)
    }

    pub fn is_written(&self, room_id: RoomId) -> bool {
        !self.unwritten_files.contains_key(&room_id)
    }

    pub fn get_room_count(&self) -> usize {
        self.replay_sizes.len()
    }

    pub fn get_replay_size(&self, room_id: RoomId) -> Option<u64> {
        *self.replay_sizes.get(&room_id)?
    }

    /// Returns the reply at once, or `None` if it follows from [`Self::poll_reply`].
    pub fn read_part(&mut self, caller: Caller, room_id: RoomId, part: ArchivePart) -> Option<Reply> {
        if !self.contains_room(room_id) {
            return Some(Reply::UnknownRoom);
        }
        let (offset, byte_count) = match part {
            ArchivePart::Header => (0, HEADER_BYTES),
            ArchivePart::Replay { offset } => (offset.saturating_add(HEADER_BYTES as u64), REPLAY_PIECE_BYTES),
        };
        if let Some(file) = self.unwritten_files.get(&room_id) {
            let tail = &file[offset.min(file.len() as u64) as usize..];
            return Some(decode_part(part, tail[..byte_count.min(tail.len())].to_vec()).unwrap_or(Reply::Unreadable));
        }
        let is_repeated = self.pending_reads.values().any(|(pending_caller, _)| *pending_caller == caller);
        if !is_repeated && self.pending_reads.len() < MAX_PENDING_READ_COUNT {
            self.next_read_id += 1;
            self.pending_reads.insert(self.next_read_id, (caller, part));
            self.requests.push_back(ArchiveRequest::Read { read_id: self.next_read_id, room_id, offset, byte_count });
        }
        None
    }

    /// After a failed write the file stays in memory until its retention ends.
    pub fn handle_written(&mut self, room_id: RoomId, is_successful: bool) {
        if is_successful {
            self.unwritten_files.remove(&room_id);
        } else {
            self.error_total += 1;
        }
    }

    pub fn handle_read(&mut self, read_id: u64, bytes: Option<Vec<u8>>) {
        if let Some((caller, part)) = self.pending_reads.remove(&read_id) {
            let reply = bytes.and_then(|bytes| decode_part(part, bytes));
            self.error_total += u64::from(reply.is_none());
            self.replies.push_back((caller, reply.unwrap_or(Reply::Unreadable)));
        }
    }

    pub fn push_request(&mut self, request: ArchiveRequest) {
        self.requests.push_back(request);
    }

    pub fn poll_request(&mut self) -> Option<ArchiveRequest> {
        self.requests.pop_front()
    }

    pub fn has_replies(&self) -> bool {
        !self.replies.is_empty()
    }

    pub fn poll_reply(&mut self) -> Option<(Caller, Reply)> {
        self.replies.pop_front()
    }
}

fn encode_header(info: &RoomInfo, replay_size: u64) -> Vec<u8> {
    let mut header = vec![0; HEADER_BYTES - CHECKSUM_BYTES];
    header[0] = ARCHIVE_VERSION;
    postcard::to_slice(&(info, replay_size), &mut header[1..]).expect("a result without replicas fits HEADER_BYTES");
    header.extend(xxh3_64(&header).to_le_bytes());
    header
}

fn decode_part(part: ArchivePart, bytes: Vec<u8>) -> Option<Reply> {
    if part != ArchivePart::Header {
        return (bytes.len() <= REPLAY_PIECE_BYTES).then_some(Reply::ReplayPiece(bytes));
    }
    let (content, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    let (&version, fields) = content.split_first().filter(|_| xxh3_64(content).to_le_bytes() == *checksum)?;
    if version != ARCHIVE_VERSION {
        tracing::error!(
            "archive format version {version} is not supported; this build reads version {ARCHIVE_VERSION}"
        );
        return None;
    }
    let (info, replay_size) = postcard::from_bytes(fields).ok()?;
    Some(Reply::Room { info, replay_size: Some(replay_size), is_current: true })
}
