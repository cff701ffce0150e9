//! Hands the archive's records to the server's exporter, which uploads them to an object store.

use framelog_archive::ExportCursor;
use framelog_file_queue::ChunkStream;
use framelog_protocol::{EndReason, RoomId};

use super::Cluster;
use crate::archived_result::decode_result;
use crate::lost_rooms::is_partial_replay;
use crate::{RoomInfo, RoomState};

#[derive(Debug)]
pub struct ExportBatch {
    /// Each ended room with its replay.
    pub rooms: Vec<(RoomInfo, ChunkStream)>,
    /// `None` after the last batch.
    pub next_cursor: Option<ExportCursor>,
}

fn is_discarded(room: &RoomInfo) -> bool {
    matches!(&room.state, RoomState::Ended(result) if result.reason == EndReason::Discarded)
}

impl Cluster {
    /// Returns up to `limit` rooms that await their export. A lost match has no result, and a discarded room was no
    /// match, so their records only expire.
    pub fn list_exports(&mut self, cursor: Option<ExportCursor>, limit: usize) -> ExportBatch {
        let mut rooms = Vec::new();
        let (exports, next_cursor) = self.state.archive.list_exports(cursor, limit);
        for export in exports {
            let room = decode_result(&export.result);
            if is_partial_replay(&self.state.archive, export.room_id) || room.as_ref().is_some_and(is_discarded) {
                self.mark_exported(export.room_id);
            } else {
                rooms.extend(room.map(|room| (room, export.replay)));
            }
        }
        ExportBatch { rooms, next_cursor }
    }

    pub fn mark_exported(&mut self, room_id: RoomId) {
        self.state.mark_exported(room_id);
    }
}
