//! Which rooms have a log in the batches of one node, found without restoring them, so that batches may be missing.

use std::collections::BTreeSet;

use framelog_protocol::{DecodeError, RoomId};
use framelog_replication::{Restorer, RoomState};

use crate::wal_batches::is_room_id;
use crate::wal_format::{BatchCodec, ShortId, get_short_id};

/// The rooms whose newest record is not a tombstone.
#[derive(Debug, Default)]
pub struct WalRooms {
    codec: BatchCodec,
    room_ids: BTreeSet<RoomId>,
    /// The short ids that no record has defined so far.
    undefined_ids: BTreeSet<ShortId>,
    error: Option<DecodeError>,
}

impl WalRooms {
    /// `batch` must be newer than the earlier ones.
    pub fn add_batch(&mut self, batch: &[u8]) {
        let result = self.codec.decode_batch(batch, |room_id, record| {
            self.undefined_ids.extend(room_id.err());
            let Some(room_id) = room_id.ok().filter(|room_id| is_room_id(*room_id)) else { return Ok(()) };
            self.undefined_ids.remove(&get_short_id(room_id));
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

    /// Fails if a batch could not be decoded, or if all records with the full id of some room are missing.
    pub fn into_room_ids(self) -> Result<Vec<RoomId>, DecodeError> {
        if !self.undefined_ids.is_empty() {
            return Err(DecodeError::Invalid("short room id: no intact record defines it"));
        }
        self.error.map_or(Ok(self.room_ids.into_iter().collect()), Err)
    }
}
