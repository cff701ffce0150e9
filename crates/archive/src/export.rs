//! The records that an object store has yet to get.

use std::ops::Bound;

use framelog_file_queue::ChunkStream;
use framelog_protocol::{NodeId, RoomId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Archive;
use crate::files::Header;

/// Each holder of a record waits this much longer than the previous one, and then usually finds it exported.
const HOLDER_DELAY_MS: i64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportCursor(RoomId);

#[derive(Debug)]
pub struct PendingExport {
    pub room_id: RoomId,
    pub result: Box<[u8]>,
    pub replay: ChunkStream,
}

impl Archive {
    /// Makes each record await [`Self::mark_exported`]. Call it before the first [`Self::advance`].
    pub fn require_export(&mut self) {
        self.store.unexported_ids = Some(self.iter_stored_rooms().collect());
    }

    pub fn awaits_export(&self, room_id: RoomId) -> bool {
        self.store.unexported_ids.as_ref().is_some_and(|ids| ids.contains(&room_id) || self.needs_entries(room_id))
    }

    pub fn mark_exported(&mut self, room_id: RoomId) {
        self.store.unexported_ids.iter_mut().for_each(|ids| _ = ids.remove(&room_id));
    }

    /// Returns the due exports among the `limit` unexported records after `cursor`, and the next cursor unless none follows.
    pub fn list_exports(
        &self,
        cursor: Option<ExportCursor>,
        limit: usize,
    ) -> (Vec<PendingExport>, Option<ExportCursor>) {
        let store = &self.store;
        let range = (cursor.map_or(Bound::Unbounded, |cursor| Bound::Excluded(cursor.0)), Bound::Unbounded);
        let room_ids =
            Vec::from_iter(store.unexported_ids.iter().flat_map(|ids| ids.range(range)).copied().take(limit));
        let records = room_ids.iter().filter_map(|room_id| store.get_record(*room_id));
        let due_records = records.filter(|record| get_due_ms(&record.header, self.local_id) <= store.get_clock_ms());
        let exports = due_records.map(|record| PendingExport {
            room_id: record.header.room_id,
            result: record.header.result.clone(),
            replay: record.open_stream(store.get_directory()),
        });
        (exports.collect(), room_ids.last().copied().filter(|_| room_ids.len() == limit).map(ExportCursor))
    }
}

fn get_due_ms(header: &Header, local_id: NodeId) -> i64 {
    let compute_rank = |node_id: &NodeId| xxh3_64_with_seed(&node_id.server_id.0.to_le_bytes(), header.room_id.0);
    let earlier_count = header.holder_ids.iter().filter(|id| compute_rank(id) < compute_rank(&local_id)).count();
    header.end_ms + HOLDER_DELAY_MS * earlier_count as i64
}
