//! Which packs are compacted, and when.

use std::collections::BTreeMap;

use framelog_protocol::RoomId;

use crate::files::{Header, Record};
use crate::store::ROTATIONS_PER_RETENTION;

/// How much the expiries of records that ended together may differ.
const EXPIRY_JITTER_MS: i64 = 5000;
/// The delay for a pack that spans more than one rotation. An operator's expiry may empty it meanwhile.
const MIXED_PACK_DELAY_MS: i64 = 2000;
const RETRY_INTERVAL_MS: i64 = 10_000;
/// Bounds the work of one call on the event loop.
const MAX_TAKEN_ROOM_COUNT: usize = 4096;

/// The retention and the index of the rotation in which a room ended. Records with equal values expire together.
pub(super) type ExpiryClass = (Option<u32>, i64);

fn get_retention_ms(header: &Header) -> i64 {
    i64::from(header.retention_s.expect("a stored record has a retention")) * 1000
}

fn get_rotation_interval_ms(header: &Header) -> i64 {
    (get_retention_ms(header) / ROTATIONS_PER_RETENTION).max(1000)
}

pub(super) fn get_expiry_class(header: &Header) -> ExpiryClass {
    (header.retention_s, header.end_ms.div_euclid(get_rotation_interval_ms(header)))
}

fn get_expiry_ms(header: &Header) -> i64 {
    header.end_ms.saturating_add(get_retention_ms(header))
}

struct Pack {
    /// The rooms that no compaction has taken. Their records may have left the pack since.
    room_ids: Vec<RoomId>,
    max_expiry_ms: i64,
    /// Set once one of its records has expired.
    compaction_ms: Option<i64>,
}

/// All times are on the retention clock.
#[derive(Default)]
pub(crate) struct CompactionSchedule {
    packs: BTreeMap<u64, Pack>,
}

impl CompactionSchedule {
    pub fn insert_record(&mut self, record: &Record) {
        let empty_pack = Pack { room_ids: Vec::new(), max_expiry_ms: i64::MIN, compaction_ms: None };
        let pack = self.packs.entry(record.pack_id).or_insert(empty_pack);
        pack.room_ids.push(record.header.room_id);
        pack.max_expiry_ms = pack.max_expiry_ms.max(get_expiry_ms(&record.header));
    }

    /// Schedules the record's pack. One whose records expire within a rotation is normally removed before it is due.
    pub fn record_expiry(&mut self, clock_ms: i64, record: &Record) {
        let Some(pack) = self.packs.get_mut(&record.pack_id) else { return };
        let max_delay_ms = get_rotation_interval_ms(&record.header) + EXPIRY_JITTER_MS;
        let is_mixed = pack.max_expiry_ms > get_expiry_ms(&record.header).saturating_add(max_delay_ms);
        let due_ms = clock_ms + if is_mixed { MIXED_PACK_DELAY_MS } else { max_delay_ms };
        pack.compaction_ms = Some(pack.compaction_ms.map_or(due_ms, |earlier_ms| earlier_ms.min(due_ms)));
    }

    pub fn remove_pack(&mut self, pack_id: u64) {
        self.packs.remove(&pack_id);
    }

    pub(super) fn has_expired_record(&self, pack_id: u64) -> bool {
        self.packs.get(&pack_id).is_some_and(|pack| pack.compaction_ms.is_some())
    }

    /// Returns the id of a due pack, and some or all of its rooms.
    pub(super) fn take_due_rooms(&mut self, clock_ms: i64) -> Option<(u64, Vec<RoomId>)> {
        let is_due = |pack: &Pack| pack.compaction_ms.is_some_and(|due_ms| clock_ms >= due_ms);
        let (pack_id, pack) = self.packs.iter_mut().find(|(_, pack)| is_due(pack) && !pack.room_ids.is_empty())?;
        Some((*pack_id, pack.room_ids.split_off(pack.room_ids.len().saturating_sub(MAX_TAKEN_ROOM_COUNT))))
    }

    /// Takes back rooms of [`Self::take_due_rooms`] that were not moved.
    pub(super) fn retry_rooms(&mut self, clock_ms: i64, pack_id: u64, room_ids: Vec<RoomId>) {
        if let Some(pack) = self.packs.get_mut(&pack_id).filter(|_| !room_ids.is_empty()) {
            pack.room_ids.extend(room_ids);
            pack.compaction_ms = Some(clock_ms + RETRY_INTERVAL_MS);
        }
    }
}
