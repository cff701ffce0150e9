//! The bytes of one WAL batch of a node.
//!
//! ```text
//! batch     = version:u8 record*
//! record    = (2 * length + 1):varint room_id:u64 content | (2 * length):varint short_id:u16 content
//! version 1 = 1:u8 (room_id:u64 length:varint content)*
//! ```
//!
//! A short id is a hash of a room id, and stands for the latest full id before it that has the same hash. Only records of
//! entries use one. Each snapshot of a room starts with another record, so a reader knows all ids that it needs.

use framelog_protocol::{DecodeError, Reader, RoomId, Writer};
use rustc_hash::FxHashMap;

/// The records of version 2 have no dual-stack address, and version 3 has no attachments.
const BATCH_VERSION: u8 = 5;
/// Up to this version, a recovery by witnesses may have discarded entries that a record calls committed.
const LAST_LEGACY_BATCH_VERSION: u8 = 4;
const FULL_ID_BATCH_VERSION: u8 = 1;

/// Returns whether the records of `batch` need [`Restorer::apply_legacy_record`](framelog_replication::Restorer).
pub fn is_legacy_batch(batch: &[u8]) -> bool {
    batch.first().is_some_and(|version| *version <= LAST_LEGACY_BATCH_VERSION)
}

pub(crate) type ShortId = u16;

#[inline]
pub(crate) fn get_short_id(room_id: RoomId) -> ShortId {
    (room_id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as ShortId
}

/// The meaning of each short id, for the writer or for a reader of consecutive batches.
#[derive(Debug, Default)]
pub(crate) struct BatchCodec {
    room_ids: FxHashMap<ShortId, RoomId>,
}

impl BatchCodec {
    /// Makes the next record of each room carry the full id.
    pub fn clear(&mut self) {
        self.room_ids.clear();
    }

    /// Loads what [`Self::encode_record`] looks up. A map has no prefetch, but the misses of consecutive lookups overlap.
    #[inline]
    pub fn load_short_id(&self, room_id: RoomId) {
        std::hint::black_box(self.room_ids.contains_key(&get_short_id(room_id)));
    }

    #[inline]
    pub fn encode_record(&mut self, batch: &mut Vec<u8>, room_id: RoomId, record: &[u8], allows_short_id: bool) {
        if batch.is_empty() {
            batch.write_u8(BATCH_VERSION);
        }
        let short_id = get_short_id(room_id);
        if allows_short_id && self.room_ids.get(&short_id) == Some(&room_id) {
            batch.write_varint(2 * record.len() as u64);
            batch.write_bytes(&short_id.to_le_bytes());
        } else {
            self.room_ids.insert(short_id, room_id);
            batch.write_varint(2 * record.len() as u64 + 1);
            batch.write_u64(room_id.0);
        }
        batch.write_bytes(record);
    }

    /// Passes each record to `visit_record`, with its room, or with its short id if no decoded batch has defined that.
    pub fn decode_batch(
        &mut self,
        batch: &[u8],
        mut visit_record: impl FnMut(Result<RoomId, ShortId>, &[u8]) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        let mut reader = Reader::new(batch);
        let has_full_ids = reader.read_stored_version("WAL batch", BATCH_VERSION)? == FULL_ID_BATCH_VERSION;
        while !reader.is_empty() {
            if has_full_ids {
                visit_record(Ok(RoomId(reader.read_u64()?)), reader.read_prefixed()?)?;
                continue;
            }
            let header: usize = reader.read_varint()?;
            let room_id = if header & 1 == 1 {
                let room_id = RoomId(reader.read_u64()?);
                self.room_ids.insert(get_short_id(room_id), room_id);
                Ok(room_id)
            } else {
                let short_id = ShortId::from_le_bytes(reader.read_array()?);
                self.room_ids.get(&short_id).copied().ok_or(short_id)
            };
            visit_record(room_id, reader.read_bytes(header / 2)?)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn only_the_batches_of_earlier_releases_are_legacy() {
        let mut batch = Vec::new();
        BatchCodec::default().encode_record(&mut batch, RoomId(1), &[7], false);
        assert!(!is_legacy_batch(&batch));
        assert!((1..=4).all(|version| is_legacy_batch(&[version])));
    }

    #[test]
    fn colliding_ids_resolve_from_each_rooms_first_full_record_in_every_suffix() {
        let room_ids = Vec::from_iter((0..).map(RoomId).filter(|room_id| get_short_id(*room_id) < 2).take(5));
        let (mut random, mut writer, mut records) = (StdRng::seed_from_u64(1), BatchCodec::default(), Vec::new());
        for _ in 0..300 {
            let (mut batch, room_id) = (Vec::new(), room_ids[random.random_range(0..room_ids.len())]);
            let allows_short_id = random.random_bool(0.8);
            writer.encode_record(&mut batch, room_id, &[7], allows_short_id);
            records.push((room_id, allows_short_id, batch));
        }
        assert!(records.iter().any(|(.., batch)| batch.len() == 5));
        for start in 0..records.len() {
            let (mut reader, mut required_ids) = (BatchCodec::default(), Vec::new());
            for (expected_id, allows_short_id, batch) in &records[start..] {
                required_ids.extend((!allows_short_id).then_some(*expected_id));
                let check_record = |room_id: Result<RoomId, ShortId>, record: &[u8]| {
                    assert!(room_id.map_or(!required_ids.contains(expected_id), |room_id| room_id == *expected_id));
                    assert_eq!(record, [7]);
                    Ok(())
                };
                reader.decode_batch(batch, check_record).unwrap();
            }
        }
    }
}
