//! The results and replays of ended rooms. Every replica writes its own file: a fixed-size header with the room's
//! final state, then the replay. Memory holds only an index and the files whose write has not completed.

use std::collections::{BTreeMap, VecDeque};

use framelog_protocol::{Replay, RoomId};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::RoomInfo;
use crate::message::{Caller, REPLAY_PIECE_BYTES, Reply};

const ARCHIVE_VERSION: u8 = 1;
const HEADER_BYTES: usize = 256;
const CHECKSUM_BYTES: usize = 8;
/// A file is verified again before a read that comes this long after the last verification, at most.
const VERIFICATION_LIFETIME_US: u64 = 2_000_000;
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
    /// Pass the whole file to [`is_archive_file_intact`], then call [`crate::Cluster::handle_archive_verified`].
    Verify { room_id: RoomId },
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
    /// The files that need no verification until `verification_expiry_us`, and those that failed their last one.
    verified_rooms: FxHashSet<RoomId>,
    verification_expiry_us: u64,
    corrupt_rooms: FxHashSet<RoomId>,
    pending_reads: BTreeMap<u64, (Caller, RoomId, ArchivePart)>,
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
        self.corrupt_rooms.remove(&room_id);
        self.unwritten_files.insert(room_id, bytes.clone());
        self.requests.push_back(ArchiveRequest::Write { room_id, bytes, age_us });
    }

    pub fn restore_room(&mut self, room_id: RoomId) {
        self.replay_sizes.entry(room_id).or_insert(None);
    }

    pub fn remove_room(&mut self, room_id: RoomId) {
        self.unwritten_files.remove(&room_id);
        self.corrupt_rooms.remove(&room_id);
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
        let is_repeated = self.pending_reads.values().any(|(pending_caller, ..)| *pending_caller == caller);
        if !is_repeated && self.pending_reads.len() < MAX_PENDING_READ_COUNT {
            self.verify_file(room_id);
            self.next_read_id += 1;
            self.pending_reads.insert(self.next_read_id, (caller, room_id, part));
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

    /// Has the file verified before the next read of it, unless it was recently.
    pub fn verify_file(&mut self, room_id: RoomId) {
        if self.contains_room(room_id) && self.is_written(room_id) && self.verified_rooms.insert(room_id) {
            self.requests.push_back(ArchiveRequest::Verify { room_id });
        }
    }

    /// Returns whether the file is newly found to be corrupt.
    pub fn handle_verified(&mut self, room_id: RoomId, is_intact: bool) -> bool {
        // A result for a file that has been replaced or deleted since is void.
        if is_intact || !self.is_written(room_id) || !self.contains_room(room_id) {
            self.corrupt_rooms.remove(&room_id);
            return false;
        }
        self.replay_sizes.insert(room_id, None);
        self.corrupt_rooms.insert(room_id)
    }

    pub fn expire_verifications(&mut self, now_us: u64) {
        if now_us >= self.verification_expiry_us {
            (self.verified_rooms, self.verification_expiry_us) =
                (FxHashSet::default(), now_us + VERIFICATION_LIFETIME_US);
        }
    }

    pub fn handle_read(&mut self, read_id: u64, bytes: Option<Vec<u8>>) {
        if let Some((caller, room_id, part)) = self.pending_reads.remove(&read_id) {
            let reply =
                bytes.filter(|_| !self.corrupt_rooms.contains(&room_id)).and_then(|bytes| decode_part(part, bytes));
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

/// Checks the header's checksum and the replay's digest.
pub fn is_archive_file_intact(file: &[u8]) -> bool {
    file.split_at_checked(HEADER_BYTES).is_some_and(|(header, replay)| {
        decode_part(ArchivePart::Header, header.to_vec()).is_some() && Replay::has_valid_digest(replay)
    })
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
