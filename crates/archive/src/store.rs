//! The durable records of the local node: their index in memory, their packs and their retention.
//!
//! Retention runs on a clock that adds up the monotonic time of all runs of the node. Time in which the node is stopped
//! does not count, so no wall clock or file time can shorten it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use framelog_file_queue::{Cost, FileQueue, FileTask, Priority};
use framelog_protocol::RoomId;

use crate::compaction::CompactionSchedule;
use crate::files::{ArchiveFiles, ClockFile, Header, PackWriter, Record, can_open_packs, remove_pack};

/// How often the clock is stored and unused packs are removed. That job also shows whether the disk works.
const UPKEEP_INTERVAL_MS: i64 = 1000;
/// The disk counts as failing this long after an error, and once an maintenance job has taken this long.
const FAILURE_DURATION_MS: i64 = 2 * UPKEEP_INTERVAL_MS;
/// How many times in one retention period the open packs are closed. A pack is removed when its last record expires.
pub(crate) const ROTATIONS_PER_RETENTION: i64 = 32;
const MAX_VISITED_EXPIRED_COUNT: usize = 1024;

enum Maintenance {
    Idle(ClockFile),
    Running(FileTask<(ClockFile, io::Result<()>)>),
}

struct StoredRecord {
    record: Record,
    /// The store's revision that its insertion produced.
    revision: u64,
    /// When this run wrote the record, or began the latest read that found its replay and its index entry intact.
    verified_ms: Option<i64>,
}

pub(crate) struct Store {
    directory: Arc<Path>,
    retention_ms: i64,
    clock_ms: i64,
    /// The retention clock's reading at monotonic time 0.
    clock_offset_ms: i64,
    records: BTreeMap<RoomId, StoredRecord>,
    revision: u64,
    /// The records that this run has not seen in the object store, if there is one.
    pub unexported_ids: Option<BTreeSet<RoomId>>,
    /// The records whose replay failed its latest read. Their results are still served.
    damaged_room_ids: BTreeSet<RoomId>,
    newly_damaged_room_ids: Vec<RoomId>,
    /// The records whose replay is intact and whose index entry is not. They are served, and must be written again.
    unindexed_room_ids: BTreeSet<RoomId>,
    /// The expired rooms that still have a local replica, each with its pack, if any. The pack is kept, so that the next
    /// run does not take the replica for a new end.
    expired_rooms: BTreeMap<RoomId, Option<u64>>,
    next_expired_room_id: RoomId,
    /// The records and the `expired_rooms` in each pack, plus one while it has a writer.
    reference_counts: BTreeMap<u64, usize>,
    unreferenced_pack_ids: Vec<u64>,
    pub compaction_schedule: CompactionSchedule,
    /// The packs whose index could not be read at the start, and the clock by which all their records have expired.
    unreadable_packs: (Vec<u64>, i64),
    idle_writers: Vec<PackWriter>,
    next_pack_id: u64,
    /// Packs with a lower id take no further batch.
    first_open_pack_id: u64,
    rotation_ms: i64,
    has_expired_open_pack: bool,
    /// It is `None` only inside [`Self::advance`].
    maintenance: Option<Maintenance>,
    maintenance_start_ms: i64,
    /// The latest write error other than a lack of space, and the latest lack of space.
    error_ms: Option<i64>,
    full_ms: Option<i64>,
    error_total: u64,
}

impl Store {
    pub fn new(files: ArchiveFiles, retention_us: u64, now_us: u64) -> Self {
        let mut store = Self {
            directory: files.directory,
            retention_ms: convert_to_ms(retention_us),
            clock_ms: files.clock_ms,
            clock_offset_ms: files.clock_ms - convert_to_ms(now_us),
            records: BTreeMap::new(),
            revision: 0,
            unexported_ids: None,
            damaged_room_ids: BTreeSet::new(),
            newly_damaged_room_ids: Vec::new(),
            unindexed_room_ids: BTreeSet::new(),
            expired_rooms: BTreeMap::new(),
            next_expired_room_id: RoomId(0),
            reference_counts: BTreeMap::new(),
            unreferenced_pack_ids: Vec::new(),
            compaction_schedule: CompactionSchedule::default(),
            unreadable_packs: (files.unreadable_pack_ids, files.clock_ms.saturating_add(convert_to_ms(retention_us))),
            idle_writers: Vec::new(),
            next_pack_id: files.next_pack_id,
            first_open_pack_id: files.next_pack_id,
            rotation_ms: files.clock_ms,
            has_expired_open_pack: false,
            maintenance: Some(Maintenance::Idle(files.clock_file)),
            maintenance_start_ms: files.clock_ms,
            error_ms: None,
            full_ms: None,
            error_total: 0,
        };
        files.records.into_iter().for_each(|record| store.insert_record(record, None));
        store
    }

    pub fn set_time(&mut self, now_us: u64) {
        self.clock_ms = self.clock_offset_ms + convert_to_ms(now_us);
    }

    pub fn get_clock_ms(&self) -> i64 {
        self.clock_ms
    }

    /// Returns the retention of the records that this node creates or imports.
    pub fn get_local_retention_s(&self) -> u32 {
        (self.retention_ms / 1000) as u32
    }

    /// Returns the rest of a record's retention.
    pub fn get_lifetime_us(&self, header: &Header) -> u64 {
        let retention_ms = header.retention_s.map_or(self.retention_ms, |seconds| i64::from(seconds) * 1000);
        (header.end_ms.saturating_sub(self.clock_ms).saturating_add(retention_ms).max(0) as u64).saturating_mul(1000)
    }

    pub fn get_directory(&self) -> &Arc<Path> {
        &self.directory
    }

    pub fn get_record(&self, room_id: RoomId) -> Option<&Record> {
        self.records.get(&room_id).map(|stored| &stored.record)
    }

    pub fn get_intact_record(&self, room_id: RoomId) -> Option<&Record> {
        self.get_record(room_id).filter(|_| !self.damaged_room_ids.contains(&room_id))
    }

    /// Returns whether the record is intact, and was written or read back by this run at `min_verified_ms` or later.
    pub fn is_verified(&self, room_id: RoomId, min_verified_ms: i64) -> bool {
        self.records.get(&room_id).is_some_and(|stored| stored.verified_ms >= Some(min_verified_ms))
    }

    /// Returns the records with a room id above `previous_room_id`, in order.
    pub fn iter_records(&self, previous_room_id: Option<RoomId>) -> impl Iterator<Item = &Record> {
        let start = previous_room_id.map_or(Bound::Unbounded, Bound::Excluded);
        self.records.range((start, Bound::Unbounded)).map(|(_, stored)| &stored.record)
    }

    pub fn replace_result(&mut self, room_id: RoomId, result: Box<[u8]>) {
        self.records.entry(room_id).and_modify(|stored| stored.record.header.result = result);
    }

    pub fn get_damaged_room_ids(&self) -> &BTreeSet<RoomId> {
        &self.damaged_room_ids
    }

    pub fn get_unindexed_room_ids(&self) -> &BTreeSet<RoomId> {
        &self.unindexed_room_ids
    }

    pub fn get_error_total(&self) -> u64 {
        self.error_total
    }

    /// Returns whether the disk has just failed or hangs, so that its copies must not be acknowledged.
    pub fn is_failing(&self) -> bool {
        self.error_ms.is_some_and(|error_ms| self.clock_ms < error_ms + FAILURE_DURATION_MS) || self.is_hung()
    }

    /// Returns whether a write has just failed for lack of space, which casts no doubt on the stored copies.
    pub fn is_full(&self) -> bool {
        self.full_ms.is_some_and(|full_ms| self.clock_ms < full_ms + FAILURE_DURATION_MS)
    }

    pub fn is_hung(&self) -> bool {
        matches!(self.maintenance, Some(Maintenance::Running(_)))
            && self.clock_ms >= self.maintenance_start_ms + FAILURE_DURATION_MS
    }

    /// Returns a number that increases with each stored record.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Notes the result of a read that began at `revision`. Returns false if the record was replaced or removed since.
    fn set_verified_ms(&mut self, room_id: RoomId, revision: u64, verified_ms: Option<i64>) -> bool {
        let stored = self.records.get_mut(&room_id).filter(|stored| stored.revision <= revision);
        stored.map(|stored| stored.verified_ms = verified_ms).is_some()
    }

    /// Notes that a read that began at `revision` has failed.
    pub fn mark_damaged(&mut self, room_id: RoomId, revision: u64) {
        if !self.set_verified_ms(room_id, revision, None) {
            return;
        }
        // Each failed read repeats the request for a copy, which a holder ignores while it lists this node as down.
        self.newly_damaged_room_ids.push(room_id);
        if self.damaged_room_ids.insert(room_id) {
            tracing::warn!(room = %room_id, "a replay is corrupt or unreadable, and is replaced from another copy");
            self.error_total += 1;
            // After a restart, the record in the pack with the higher id counts.
            self.rotate_packs();
        }
    }

    pub fn poll_damaged_room(&mut self) -> Option<RoomId> {
        self.newly_damaged_room_ids.pop()
    }

    /// Notes that a read that began at `revision` and `start_ms` has found the whole replay intact.
    pub fn mark_intact(&mut self, room_id: RoomId, revision: u64, start_ms: i64, has_index_entry: bool) {
        if !self.set_verified_ms(room_id, revision, has_index_entry.then_some(start_ms)) {
            return;
        }
        self.damaged_room_ids.remove(&room_id);
        if !has_index_entry && self.unindexed_room_ids.insert(room_id) {
            tracing::warn!(room = %room_id, "an archive index entry is corrupt or unreadable, and is written again");
            self.error_total += 1;
            self.rotate_packs();
        }
    }

    /// Lends out a pack. Return it with [`Self::release_writer`].
    pub fn acquire_writer(&mut self) -> PackWriter {
        self.idle_writers.pop().unwrap_or_else(|| self.create_writer())
    }

    /// Lends out a new pack. Return it with [`Self::release_writer`], or close it with [`Self::release_pack`].
    pub fn create_writer(&mut self) -> PackWriter {
        self.reference_counts.insert(self.next_pack_id, 1);
        self.next_pack_id += 1;
        PackWriter::new(self.directory.clone(), self.next_pack_id - 1)
    }

    pub fn release_writer(&mut self, writer: PackWriter) {
        if writer.is_reusable() && writer.get_pack_id() >= self.first_open_pack_id {
            self.idle_writers.push(writer);
        } else {
            self.release_pack(writer.get_pack_id());
        }
    }

    /// Takes the result of an append, before its writer is released. Returns the stored rooms, or `None` on failure.
    pub fn finish_append(&mut self, result: io::Result<Vec<Record>>) -> Option<Vec<RoomId>> {
        let records = result.inspect_err(|error| self.record_error(error)).ok()?;
        let room_ids = records.iter().map(|record| record.header.room_id).collect();
        records.into_iter().for_each(|record| self.insert_record(record, Some(self.clock_ms)));
        Some(room_ids)
    }

    /// Like [`Self::finish_append`], for records that were read from `source_pack_id`. Returns the size of their replays.
    pub fn finish_move(&mut self, source_pack_id: u64, result: io::Result<Vec<Record>>) -> Option<u64> {
        let records = result.inspect_err(|error| self.record_error(error)).ok()?;
        let byte_count = records.iter().map(|record| record.header.replay_bytes).sum();
        for record in records {
            let room_id = record.header.room_id;
            if self.get_record(room_id).is_none_or(|current| current.pack_id != source_pack_id) {
                // It has expired or was replaced during the write.
                self.compaction_schedule.insert_record(&record);
                self.compaction_schedule.record_expiry(self.clock_ms, &record);
                continue;
            }
            let is_exported = self.unexported_ids.as_ref().is_some_and(|ids| !ids.contains(&room_id));
            self.insert_record(record, Some(self.clock_ms));
            self.unexported_ids.iter_mut().filter(|_| is_exported).for_each(|ids| _ = ids.remove(&room_id));
        }
        Some(byte_count)
    }

    /// Removes the room's record, if any, and lists the room as expired until [`Self::retain_expired_rooms`] drops it.
    pub fn expire_room(&mut self, room_id: RoomId) {
        if let Some(StoredRecord { record, .. }) = self.records.get(&room_id) {
            // A pack with a writer is not removed.
            self.has_expired_open_pack |= record.pack_id >= self.first_open_pack_id;
            self.compaction_schedule.record_expiry(self.clock_ms, record);
        }
        let pack_id = self.remove_record(room_id);
        if let Some(earlier_pack_id) = self.expired_rooms.insert(room_id, pack_id).flatten() {
            self.release_pack(earlier_pack_id);
        }
    }

    pub fn is_listed_as_expired(&self, room_id: RoomId) -> bool {
        self.expired_rooms.contains_key(&room_id)
    }

    /// Each call continues a pass over the expired rooms, of which an early expiry can make tens of thousands.
    pub fn retain_expired_rooms(&mut self, is_retained: impl Fn(RoomId) -> bool) {
        let mut room_ids = self.expired_rooms.range(self.next_expired_room_id..).map(|(room_id, _)| *room_id);
        let dropped_ids =
            Vec::from_iter(room_ids.by_ref().take(MAX_VISITED_EXPIRED_COUNT).filter(|id| !is_retained(*id)));
        self.next_expired_room_id = room_ids.next().unwrap_or(RoomId(0));
        for room_id in dropped_ids {
            self.expired_rooms.remove(&room_id).flatten().into_iter().for_each(|pack_id| self.release_pack(pack_id));
        }
    }

    pub fn advance(&mut self, file_queue: &mut FileQueue) {
        let interval_ms =
            if self.has_expired_open_pack { UPKEEP_INTERVAL_MS } else { self.retention_ms / ROTATIONS_PER_RETENTION };
        if self.clock_ms >= self.rotation_ms + interval_ms {
            self.rotate_packs();
        }
        if self.clock_ms >= self.unreadable_packs.1 {
            self.unreferenced_pack_ids.append(&mut self.unreadable_packs.0);
        }
        let has_packs = !self.reference_counts.is_empty() || !self.unreferenced_pack_ids.is_empty();
        let is_due = has_packs && self.clock_ms >= self.maintenance_start_ms + UPKEEP_INTERVAL_MS;
        self.maintenance = self.maintenance.take().map(|maintenance| match maintenance {
            Maintenance::Idle(clock_file) if is_due => self.start_maintenance(file_queue, clock_file),
            Maintenance::Idle(_) => maintenance,
            Maintenance::Running(mut task) => match task.take_result() {
                Some((clock_file, result)) => {
                    result.unwrap_or_else(|error| self.record_error(&error));
                    Maintenance::Idle(clock_file)
                }
                None => Maintenance::Running(task),
            },
        });
    }

    fn start_maintenance(&mut self, file_queue: &mut FileQueue, mut clock_file: ClockFile) -> Maintenance {
        self.maintenance_start_ms = self.clock_ms;
        let (directory, clock_ms) = (self.directory.clone(), self.clock_ms);
        let pack_ids = std::mem::take(&mut self.unreferenced_pack_ids);
        let referenced_pack_ids = Vec::from_iter(self.reference_counts.keys().copied());
        Maintenance::Running(file_queue.submit(Priority::Flush, Cost::default(), move |file_system| {
            // A pack that is not removed now is removed after the next start.
            let removal = pack_ids.into_iter().try_for_each(|pack_id| remove_pack(file_system, &directory, pack_id));
            // The write keeps failing if packs were deleted with the clock file, so that no lost copy is acknowledged.
            let may_recreate = || can_open_packs(file_system, &directory, &referenced_pack_ids);
            let result = clock_file.write_reading(file_system, clock_ms, may_recreate).and(removal);
            (clock_file, result)
        }))
    }

    fn record_error(&mut self, error: &io::Error) {
        tracing::warn!(directory = %self.directory.display(), %error, "cannot write to the archive");
        self.error_total += 1;
        let time_ms = if framelog_fs::is_disk_full(error) { &mut self.full_ms } else { &mut self.error_ms };
        *time_ms = Some(self.clock_ms);
    }

    fn rotate_packs(&mut self) {
        (self.first_open_pack_id, self.rotation_ms, self.has_expired_open_pack) =
            (self.next_pack_id, self.clock_ms, false);
        std::mem::take(&mut self.idle_writers).into_iter().for_each(|writer| self.release_writer(writer));
    }

    fn insert_record(&mut self, mut record: Record, verified_ms: Option<i64>) {
        record.header.retention_s.get_or_insert(self.get_local_retention_s());
        let room_id = record.header.room_id;
        *self.reference_counts.entry(record.pack_id).or_default() += 1;
        self.compaction_schedule.insert_record(&record);
        if let Some(pack_id) = self.remove_record(room_id) {
            self.release_pack(pack_id);
        }
        self.unexported_ids.iter_mut().for_each(|ids| _ = ids.insert(room_id));
        self.revision += 1;
        self.records.insert(room_id, StoredRecord { record, revision: self.revision, verified_ms });
    }

    /// Returns the record's pack, whose reference the caller takes over.
    fn remove_record(&mut self, room_id: RoomId) -> Option<u64> {
        let record = self.records.remove(&room_id)?.record;
        self.unexported_ids.iter_mut().for_each(|ids| _ = ids.remove(&room_id));
        self.damaged_room_ids.remove(&room_id);
        self.unindexed_room_ids.remove(&room_id);
        Some(record.pack_id)
    }

    pub fn release_pack(&mut self, pack_id: u64) {
        let reference_count = self.reference_counts.get_mut(&pack_id).expect("each reference is released once");
        *reference_count -= 1;
        if *reference_count == 0 {
            self.reference_counts.remove(&pack_id);
            self.compaction_schedule.remove_pack(pack_id);
            self.unreferenced_pack_ids.push(pack_id);
        }
    }
}

fn convert_to_ms(time_us: u64) -> i64 {
    (time_us / 1000) as i64
}
