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
use rustc_hash::{FxHashMap, FxHashSet};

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

/// What a room keeps, so that its next record needs no lookup of its short id. The default proves nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct ShortIdProof {
    /// One more than [`BatchCodec::generation`] when the short id stood for the room, and was not shared.
    next_generation: u32,
}

/// The meaning of each short id, for the writer or for a reader of consecutive batches.
#[derive(Debug, Default)]
pub(crate) struct BatchCodec {
    /// Each with whether another room has written that short id.
    room_ids: FxHashMap<ShortId, (RoomId, bool)>,
    /// The short ids that were shared at the latest [`Self::clear`]. They get no proof, so sharing them again voids none.
    formerly_shared_ids: FxHashSet<ShortId>,
    /// It grows whenever a short id that may have a proof loses its meaning. At its maximum no proof is valid.
    generation: u32,
}

impl BatchCodec {
    /// Makes the next record of each room carry the full id.
    pub fn clear(&mut self) {
        let shared_ids = self.room_ids.drain().filter_map(|(short_id, (_, is_shared))| is_shared.then_some(short_id));
        self.formerly_shared_ids = shared_ids.collect();
        self.generation = self.generation.saturating_add(1);
    }

    /// `proof` must have been used with no other room or codec.
    #[inline]
    pub fn encode_record(
        &mut self,
        batch: &mut Vec<u8>,
        (room_id, proof): (RoomId, &mut ShortIdProof),
        record: &[u8],
        allows_short_id: bool,
    ) {
        if batch.is_empty() {
            batch.write_u8(BATCH_VERSION);
        }
        let is_defined =
            self.generation.checked_add(1) == Some(proof.next_generation) || self.define_short_id(room_id, proof);
        if allows_short_id && is_defined {
            batch.write_varint(2 * record.len() as u64);
            batch.write_bytes(&get_short_id(room_id).to_le_bytes());
        } else {
            batch.write_varint(2 * record.len() as u64 + 1);
            batch.write_u64(room_id.0);
        }
        batch.write_bytes(record);
    }

    /// Makes the short id of `room_id` stand for it, renews `proof` if it can, and returns whether the id already did.
    #[inline(never)]
    fn define_short_id(&mut self, room_id: RoomId, proof: &mut ShortIdProof) -> bool {
        let (old_count, short_id) = (self.room_ids.len(), get_short_id(room_id));
        let was_shared = self.formerly_shared_ids.contains(&short_id);
        let (owner_id, is_shared) = self.room_ids.entry(short_id).or_insert((room_id, false));
        let was_owner = std::mem::replace(owner_id, room_id) == room_id;
        if !was_owner && !std::mem::replace(is_shared, true) && !was_shared {
            self.generation = self.generation.saturating_add(1);
        }
        proof.next_generation = if *is_shared || was_shared { 0 } else { self.generation.wrapping_add(1) };
        was_owner && self.room_ids.len() == old_count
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
                self.room_ids.insert(get_short_id(room_id), (room_id, false));
                Ok(room_id)
            } else {
                let short_id = ShortId::from_le_bytes(reader.read_array()?);
                self.room_ids.get(&short_id).map(|(room_id, _)| *room_id).ok_or(short_id)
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
        BatchCodec::default().encode_record(&mut batch, (RoomId(1), &mut ShortIdProof::default()), &[7], false);
        assert!(!is_legacy_batch(&batch));
        assert!((1..=4).all(|version| is_legacy_batch(&[version])));
    }

    #[test]
    fn colliding_ids_resolve_from_each_rooms_first_full_record_in_every_suffix() {
        let room_ids = Vec::from_iter((0..).map(RoomId).filter(|room_id| get_short_id(*room_id) < 2).take(5));
        let (mut random, mut writer, mut records) = (StdRng::seed_from_u64(1), BatchCodec::default(), Vec::new());
        let (mut proofs, mut reference_writer) = ([ShortIdProof::default(); 5], BatchCodec::default());
        for _ in 0..300 {
            if random.random_bool(0.1) {
                [&mut writer, &mut reference_writer].into_iter().for_each(BatchCodec::clear);
            }
            let (index, allows_short_id) = (random.random_range(0..room_ids.len()), random.random_bool(0.8));
            let (mut batch, mut expected, room_id) = (Vec::new(), Vec::new(), room_ids[index]);
            writer.encode_record(&mut batch, (room_id, &mut proofs[index]), &[7], allows_short_id);
            reference_writer.encode_record(&mut expected, (room_id, &mut Default::default()), &[7], allows_short_id);
            assert_eq!(batch, expected, "a proof has changed the record");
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
