//! Hands the archive's records to the server's exporter, which uploads them to an object store.

use framelog_archive::ExportCursor;
use framelog_file_queue::ChunkStream;
use framelog_protocol::RoomId;

use super::Cluster;
use crate::RoomInfo;
use crate::archived_result::decode_result;
use crate::lost_rooms::is_partial_replay;

#[derive(Debug)]
pub struct ExportBatch {
    /// Each ended room with its replay.
    pub rooms: Vec<(RoomInfo, ChunkStream)>,
    /// `None` after the last batch.
    pub next_cursor: Option<ExportCursor>,
}

impl Cluster {
    /// Returns up to `limit` rooms that await their export. A lost match has no result, so its partial replay only expires.
    pub fn list_exports(&mut self, cursor: Option<ExportCursor>, limit: usize) -> ExportBatch {
        let mut rooms = Vec::new();
        let (exports, next_cursor) = self.state.archive.list_exports(cursor, limit);
        for export in exports {
            if is_partial_replay(&self.state.archive, export.room_id) {
                self.mark_exported(export.room_id);
            } else {
                rooms.extend(decode_result(&export.result).map(|room| (room, export.replay)));
            }
        }
        ExportBatch { rooms, next_cursor }
    }

    pub fn mark_exported(&mut self, room_id: RoomId) {
        self.state.mark_exported(room_id);
    }
}
