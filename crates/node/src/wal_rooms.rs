//! Which rooms have a log in a WAL, found without restoring them, so that batches may be missing.

use std::collections::BTreeSet;

use framelog_protocol::{DecodeError, RoomId};
use framelog_replication::{Restorer, RoomState};

use crate::wal_batches::WalBatches;

/// The rooms whose newest record is not a tombstone.
#[derive(Debug, Default)]
pub struct WalRooms {
    room_ids: BTreeSet<RoomId>,
    error: Option<DecodeError>,
}

impl WalRooms {
    /// `batch` must be newer than the earlier ones.
    pub fn add_batch(&mut self, batch: &[u8]) {
        let result = WalBatches::new().restore_batch(1, batch, |room_id, record| {
            let mut restorer = Restorer::default();
            restorer.apply_record(record)?;
            match restorer.finish(0) {
                Some(RoomState::Tombstone(_)) => self.room_ids.remove(&room_id),
                _ => self.room_ids.insert(room_id),
            };
            Ok(())
        });
        self.error = self.error.take().or(result.err());
    }

    /// Fails if a batch could not be decoded.
    pub fn into_room_ids(self) -> Result<Vec<RoomId>, DecodeError> {
        self.error.map_or(Ok(self.room_ids.into_iter().collect()), Err)
    }
}
