//! The local results in the order in which this run got them: one node's part of the result feed.
//!
//! The log is in memory, and is built at the first read. A result that is archived afterwards stores its position, its
//! *origin*, which restarts and copies preserve. A reader whose cursor has passed the origin skips the result.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use framelog_archive::Archive;
use framelog_protocol::RoomId;
use serde::{Deserialize, Serialize};

use crate::archived_result::{decode_log_position, decode_result};
use crate::feed_cursor::{LogPosition, RunId};
use crate::local_room_index::LocalRoomIndex;
use crate::{MAX_MESSAGE_BYTES, RoomInfo};

/// The rest of a message is for the call id and the other fields of the reply.
const MAX_BATCH_BYTES: usize = MAX_MESSAGE_BYTES - 100;
/// The entries that one read may skip, which bounds its time on the event loop.
const MAX_SCANNED_ENTRY_COUNT: usize = 1024;
/// Sequence number 1 stands for the results that expired before the log was built.
const FIRST_SEQUENCE: u64 = 2;

/// The part of a cursor that a node is sent.
pub(crate) type ReadPositions = ArrayVec<LogPosition, 16>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ResultEntry {
    pub sequence: u64,
    /// The rest of the result's retention.
    pub lifetime_ms: u64,
    pub origin: Option<LogPosition>,
    /// `None` in an entry that only advances the cursor past skipped ones.
    pub room: Option<Box<RoomInfo>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ResultBatch {
    /// The reader's position, advanced past the expired entries.
    pub previous_sequence: u64,
    /// The result of a local replica has expired unread.
    pub has_gap: bool,
    pub entries: Vec<ResultEntry>,
    pub has_more: bool,
}

struct LoggedRoom {
    room_id: RoomId,
    /// The room ended on this run, so that no reader can have read this copy elsewhere.
    is_original: bool,
}

pub(crate) struct ResultLog {
    run_id: RunId,
    /// `None` until the first read.
    rooms: Option<VecDeque<LoggedRoom>>,
    /// The sequence number of `rooms[0]`.
    first_sequence: u64,
    /// That of the last original entry that has expired, or 0.
    expired_sequence: u64,
    /// When the first result that ended on this run expires.
    first_expiry_us: Option<u64>,
}

impl ResultLog {
    pub fn new(run_id: RunId) -> Self {
        Self { run_id, rooms: None, first_sequence: FIRST_SEQUENCE, expired_sequence: 0, first_expiry_us: None }
    }

    /// Appends a local replica that has ended. Returns the origin to store with its result.
    pub fn append_original(&mut self, archive: &Archive, room_id: RoomId, expiry_us: u64) -> Option<LogPosition> {
        self.first_expiry_us.get_or_insert(expiry_us);
        self.append_room(archive, LoggedRoom { room_id, is_original: true })
    }

    pub fn append_copy(&mut self, archive: &Archive, room_id: RoomId) {
        self.append_room(archive, LoggedRoom { room_id, is_original: false });
    }

    fn append_room(&mut self, archive: &Archive, room: LoggedRoom) -> Option<LogPosition> {
        self.remove_expired_rooms(archive);
        let rooms = self.rooms.as_mut()?;
        rooms.push_back(room);
        Some(LogPosition { run_id: self.run_id, sequence: self.first_sequence + rooms.len() as u64 - 1 })
    }

    fn remove_expired_rooms(&mut self, archive: &Archive) {
        let Some(rooms) = &mut self.rooms else { return };
        while let Some(room) = rooms.front().filter(|room| !archive.contains_room(room.room_id)) {
            if room.is_original {
                self.expired_sequence = self.first_sequence;
            }
            self.first_sequence += 1;
            rooms.pop_front();
        }
    }

    /// Returns the entries after this run's position in `positions` that fit one message.
    pub fn read_batch(
        &mut self,
        now_us: u64,
        archive: &Archive,
        local_rooms: &LocalRoomIndex,
        positions: &[LogPosition],
    ) -> ResultBatch {
        self.remove_expired_rooms(archive);
        let rooms = self.rooms.get_or_insert_with(|| {
            self.expired_sequence = u64::from(self.first_expiry_us.is_some_and(|expiry_us| expiry_us <= now_us));
            let room_ids = local_rooms.list_ended_rooms_by_expiry().into_iter();
            room_ids.map(|room_id| LoggedRoom { room_id, is_original: false }).collect()
        });
        let get_read_sequence =
            |run_id| positions.iter().find(|position| position.run_id == run_id).map_or(0, |found| found.sequence);
        let read_sequence = get_read_sequence(self.run_id);
        let end_sequence = self.first_sequence + rooms.len() as u64;
        let previous_sequence = read_sequence.clamp(self.first_sequence - 1, end_sequence - 1);
        let (mut entries, mut byte_count) = (Vec::<ResultEntry>::new(), 0);
        for sequence in (previous_sequence + 1..end_sequence).take(MAX_SCANNED_ENTRY_COUNT) {
            let room_id = rooms[(sequence - self.first_sequence) as usize].room_id;
            let result = archive.get_result(room_id);
            let origin = result.and_then(decode_log_position);
            let is_unread = origin.is_none_or(|origin| origin.sequence > get_read_sequence(origin.run_id));
            let room = result.filter(|_| is_unread).and_then(decode_result).map(Box::new);
            let lifetime_ms = local_rooms.get_expiry_us(room_id).unwrap_or(0).saturating_sub(now_us) / 1000;
            let entry = ResultEntry { sequence, lifetime_ms, origin: origin.filter(|_| room.is_some()), room };
            if entry.room.is_some() {
                byte_count += postcard::to_stdvec(&entry).expect("a result is serializable").len();
                if byte_count > MAX_BATCH_BYTES {
                    break;
                }
            }
            entries.pop_if(|previous| previous.room.is_none());
            entries.push(entry);
        }
        let has_more = entries.last().is_some_and(|entry| entry.sequence + 1 < end_sequence);
        ResultBatch { previous_sequence, has_gap: read_sequence < self.expired_sequence, entries, has_more }
    }
}
