//! The local results in the order in which this run got them: one node's part of the result feed.
//!
//! The log is in memory. A result stores its position on the node where it ended, its *origin*, which restarts and copies
//! preserve. A reader that has been given the result at its origin skips it.

use std::collections::VecDeque;

use framelog_archive::Archive;
use framelog_protocol::RoomId;
use serde::{Deserialize, Serialize};

use crate::archived_result::{decode_log_position, decode_result};
use crate::feed_cursor::{LogPosition, ReadPositions, RetentionReport, RunId};
use crate::state::State;
use crate::view::View;
use crate::{MAX_MESSAGE_BYTES, RoomInfo};

/// The rest of a message is for the call id and the other fields of the reply.
const MAX_BATCH_BYTES: usize = MAX_MESSAGE_BYTES - 120;
/// The entries that one read may skip, which bounds its time on the event loop.
const MAX_SCANNED_ENTRY_COUNT: usize = 1024;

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
    pub report: Option<RetentionReport>,
    /// The results of `has_gap` expired at least this long ago.
    pub gap_age_ms: u64,
}

struct LoggedRoom {
    room_id: RoomId,
    /// The time, rounded up, at which the room ended on this run, if it did. No reader can have read this *original*
    /// entry elsewhere.
    end_s: Option<u32>,
}

pub(crate) struct ResultLog {
    run_id: RunId,
    rooms: VecDeque<LoggedRoom>,
    /// The sequence number of `rooms[0]`.
    first_sequence: u64,
    /// That of the last original entry that has expired and left `rooms`, or 0.
    expired_sequence: u64,
    /// The highest `end_s` of the entries that were found expired.
    expired_end_s: u32,
    /// The fingerprint of the view, and since when it has had that.
    view_change: (u64, u64),
}

impl ResultLog {
    pub fn new(run_id: RunId, now_us: u64) -> Self {
        Self {
            run_id,
            rooms: VecDeque::new(),
            first_sequence: 1,
            expired_sequence: 0,
            expired_end_s: 0,
            view_change: (0, now_us),
        }
    }

    pub fn handle_view(&mut self, now_us: u64, view: &View) {
        if self.view_change.0 != view.fingerprint ^ view.running_fingerprint {
            self.view_change = (view.fingerprint ^ view.running_fingerprint, now_us);
        }
    }

    /// Appends a local replica that has ended. Returns the origin to store with its result.
    pub fn append_original(&mut self, now_us: u64, archive: &Archive, room_id: RoomId) -> LogPosition {
        self.append_room(archive, LoggedRoom { room_id, end_s: Some(now_us.div_ceil(1_000_000) as u32) })
    }

    /// Appends a result from another node, or from an earlier run.
    pub fn append_copy(&mut self, archive: &Archive, room_id: RoomId) {
        self.append_room(archive, LoggedRoom { room_id, end_s: None });
    }

    fn append_room(&mut self, archive: &Archive, room: LoggedRoom) -> LogPosition {
        self.remove_expired_rooms(archive);
        self.rooms.push_back(room);
        LogPosition { run_id: self.run_id, sequence: self.first_sequence + self.rooms.len() as u64 - 1 }
    }

    fn remove_expired_rooms(&mut self, archive: &Archive) {
        while let Some(room) = self.rooms.front().filter(|room| !archive.contains_room(room.room_id)) {
            if let Some(end_s) = room.end_s {
                (self.expired_sequence, self.expired_end_s) = (self.first_sequence, self.expired_end_s.max(end_s));
            }
            self.first_sequence += 1;
            self.rooms.pop_front();
        }
    }

    /// Returns the entries after this run's position in `positions` that fit one message. Expired entries are passed
    /// only at the start of a batch, where the reader learns of them.
    fn read_batch(&mut self, archive: &Archive, positions: &ReadPositions, report: RetentionReport) -> ResultBatch {
        self.remove_expired_rooms(archive);
        let read_sequence = positions.get_range(self.run_id).sequence;
        let end_sequence = self.first_sequence + self.rooms.len() as u64;
        let mut previous_sequence = read_sequence.clamp(self.first_sequence - 1, end_sequence - 1);
        let mut has_gap = read_sequence < self.expired_sequence;
        let (mut entries, mut byte_count) = (Vec::<ResultEntry>::new(), 0);
        for sequence in (previous_sequence + 1..end_sequence).take(MAX_SCANNED_ENTRY_COUNT) {
            let LoggedRoom { room_id, end_s } = self.rooms[(sequence - self.first_sequence) as usize];
            let Some(result) = archive.get_result(room_id) else {
                if !entries.is_empty() {
                    break;
                }
                (previous_sequence, has_gap) = (sequence, has_gap || end_s.is_some());
                self.expired_end_s = self.expired_end_s.max(end_s.unwrap_or(0));
                continue;
            };
            let origin = decode_log_position(result);
            let is_read =
                origin.is_some_and(|origin| positions.get_range(origin.run_id).contains_origin(origin.sequence));
            let room = if is_read { None } else { decode_result(result).map(Box::new) };
            let lifetime_ms = archive.get_lifetime_us(room_id).unwrap_or(0) / 1000;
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
        let has_more = entries.last().map_or(previous_sequence, |entry| entry.sequence) + 1 < end_sequence;
        let expiry_ms = u64::from(self.expired_end_s) * 1000 + report.retention_ms;
        let gap_age_ms = report.clock_ms.unsigned_abs().saturating_sub(expiry_ms);
        ResultBatch { previous_sequence, has_gap, entries, has_more, report: Some(report), gap_age_ms }
    }
}

impl State {
    pub fn read_results(&mut self, positions: &ReadPositions) -> ResultBatch {
        let view = self.membership.get_view();
        self.archive.set_time(self.now_us);
        // Two servers can run a room and archive it.
        let mut absent_ids =
            self.completeness.get_unconfirmed_nodes().iter_absent_nodes(view).map(|(id, _)| id.server_id);
        let has_two_absent_servers = absent_ids.next().is_some_and(|first_id| absent_ids.any(|id| id != first_id));
        let report = RetentionReport {
            clock_ms: (self.now_us / 1000) as i64,
            feed_clock_ms: self.archive.read_feed_clock_ms(self.now_us),
            retention_ms: self.config.get_retention_us() / 1000,
            min_expired_age_ms: self.archive.get_min_expired_age_ms(self.now_us),
            max_age_ms: self.archive.get_max_age_us() / 1000,
            stable_duration_ms: (self.now_us - self.result_log.view_change.1) / 1000,
            has_quorum: view.is_settled && view.has_majority && !view.has_mass_failure && !has_two_absent_servers,
        };
        self.result_log.read_batch(&self.archive, positions, report)
    }
}
