//! The ended rooms, in the order in which their ends were committed.

use framelog_protocol::RoomId;
use serde::{Deserialize, Serialize};

use super::paged_map::PagedMap;

/// The number of consecutive rows that share an entry in the index of expiries.
const BUCKET_ROW_COUNT: u64 = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FeedRow {
    pub(super) room_id: RoomId,
    pub(super) ended_at_s: u32,
    pub(super) expires_at_s: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FeedHeader {
    pub next_sequence: u64,
    /// An operator has expired the rooms that ended before this time.
    pub min_ended_at_s: u32,
    /// The rows from this sequence on are still to be compared with `min_ended_at_s`.
    purge_sequence: Option<u64>,
}

/// A sequence is missing only if its row has expired.
#[derive(Clone, Debug, Default)]
pub(super) struct Feed {
    pub header: FeedHeader,
    pub rows: PagedMap<u64, FeedRow>,
    /// The latest row of each room.
    pub sequences: PagedMap<RoomId, u64>,
    /// The other rows. They stay until they expire, so that no reader sees a gap.
    pub superseded_sequences: PagedMap<u64, ()>,
    /// The expiry time and the bucket of each row.
    expiries: PagedMap<(u32, u64), ()>,
}

impl Feed {
    pub fn insert_row(&mut self, sequence: u64, row: FeedRow) {
        self.rows.insert(sequence, row);
        if !self.superseded_sequences.contains_key(sequence) {
            self.sequences.insert(row.room_id, sequence);
        }
        self.expiries.insert((row.expires_at_s, sequence / BUCKET_ROW_COUNT), ());
    }

    pub fn supersede_row(&mut self, room_id: RoomId) {
        if let Some(sequence) = self.sequences.remove(room_id) {
            self.superseded_sequences.insert(sequence, ());
        }
    }

    pub fn append_row(&mut self, row: FeedRow) {
        self.supersede_row(row.room_id);
        self.header.next_sequence += 1;
        self.insert_row(self.header.next_sequence - 1, row);
    }

    pub fn find_row(&self, room_id: RoomId) -> Option<(u64, FeedRow)> {
        let sequence = *self.sequences.get(room_id)?;
        Some((sequence, *self.rows.get(sequence)?))
    }

    pub fn is_expired(&self, row: FeedRow, clock_s: u32) -> bool {
        row.expires_at_s <= clock_s || row.ended_at_s < self.header.min_ended_at_s
    }

    pub fn expire_before(&mut self, min_ended_at_s: u32) {
        self.header.min_ended_at_s = self.header.min_ended_at_s.max(min_ended_at_s);
        self.header.purge_sequence = Some(0);
    }

    pub fn has_expired_rows(&self, clock_s: u32) -> bool {
        self.header.purge_sequence.is_some() || self.expiries.get_first_key().is_some_and(|expiry| expiry.0 <= clock_s)
    }

    /// Visits about `max_row_count` rows, and returns the rooms that have no row any more.
    pub fn remove_expired_rows(&mut self, clock_s: u32, max_row_count: usize) -> Vec<RoomId> {
        let mut candidates = Vec::new();
        while candidates.len() < max_row_count
            && let Some(expiry) = self.expiries.get_first_key().filter(|expiry| expiry.0 <= clock_s)
        {
            let rows = self.rows.iter_from(expiry.1 * BUCKET_ROW_COUNT);
            candidates.extend(rows.take_while(|(sequence, _)| sequence / BUCKET_ROW_COUNT == expiry.1));
            self.expiries.remove(expiry);
        }
        if let Some(first_sequence) = self.header.purge_sequence {
            let mut rows = self.rows.iter_from(first_sequence);
            candidates.extend(rows.by_ref().take(max_row_count));
            self.header.purge_sequence = rows.next().map(|(sequence, _)| *sequence);
        }
        candidates.retain(|(_, row)| self.is_expired(*row, clock_s));
        let remove_row = |(sequence, row): (u64, FeedRow)| {
            self.remove_row(sequence);
            let is_latest = self.sequences.get(row.room_id) == Some(&sequence);
            is_latest.then(|| self.sequences.remove(row.room_id)).map(|_| row.room_id)
        };
        candidates.into_iter().filter_map(remove_row).collect()
    }

    /// Keeps `expiries` a function of `rows`, so that a replica that was loaded from a snapshot does the same work.
    fn remove_row(&mut self, sequence: u64) {
        let Some(row) = self.rows.remove(sequence) else { return };
        self.superseded_sequences.remove(sequence);
        let expiry = (row.expires_at_s, sequence / BUCKET_ROW_COUNT);
        let is_shared = (self.rows.iter_from(expiry.1 * BUCKET_ROW_COUNT))
            .take_while(|(sequence, _)| sequence / BUCKET_ROW_COUNT == expiry.1)
            .any(|(_, other)| other.expires_at_s == expiry.0);
        if !is_shared {
            self.expiries.remove(expiry);
        }
    }
}
