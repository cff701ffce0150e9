//! Moves the remaining records out of a pack that has an expired one, so that the pack is removed. Downloads mix all
//! ages in a pack. The moved records are sorted by their expiry, so each normally moves once.

mod schedule;

use std::collections::BTreeMap;
use std::io;

use framelog_file_queue::{FileQueue, FileTask, Priority};
use framelog_protocol::RoomId;
pub(crate) use schedule::CompactionSchedule;
use schedule::{ExpiryClass, get_expiry_class};

use crate::files::{Batch, PackWriter, Record};
use crate::store::Store;

/// The records of one expiry class that are being moved, and their new pack.
struct Move {
    class: ExpiryClass,
    batch: Batch,
    writer: PackWriter,
}

/// The result of an append, or `None` if the disk lacks the space to complete the compaction.
type AppendResult = Option<io::Result<Vec<Record>>>;

/// It compacts one pack at a time, so that little is on the disk twice.
#[derive(Default)]
pub(crate) struct Compactor {
    source_pack_id: u64,
    /// The rooms that were taken from the schedule, and the store's revision at that time.
    room_ids: Vec<RoomId>,
    revision: u64,
    /// Those of them whose move has not begun.
    pending_room_ids: BTreeMap<ExpiryClass, Vec<RoomId>>,
    unmoved_byte_count: u64,
    task: Option<FileTask<(Move, AppendResult)>>,
    /// Kept while packs are due, so that consecutive compactions fill the same packs.
    writers: BTreeMap<ExpiryClass, PackWriter>,
}

impl Compactor {
    /// Starts at most one file job.
    pub fn advance(&mut self, file_queue: &mut FileQueue, store: &mut Store) {
        let mut current = None;
        if let Some(task) = &mut self.task {
            let Some((finished, result)) = task.take_result() else { return };
            self.task = None;
            current = self.finish_chunk(store, finished, result);
        }
        if let Some(current) = current.or_else(|| self.start_move(store)) {
            self.write_chunk(file_queue, store, current);
        }
    }

    /// Returns `current` if it has a further chunk.
    fn finish_chunk(&mut self, store: &mut Store, mut current: Move, result: AppendResult) -> Option<Move> {
        current.batch.take_failed_room_ids().into_iter().for_each(|room_id| store.mark_damaged(room_id, self.revision));
        let Some(byte_count) = result.and_then(|result| store.finish_move(self.source_pack_id, result)) else {
            self.pending_room_ids.clear();
            store.release_pack(current.writer.get_pack_id());
            return None;
        };
        self.unmoved_byte_count -= byte_count;
        if current.batch.is_empty() {
            self.writers.insert(current.class, current.writer);
            return None;
        }
        Some(current)
    }

    fn find_unmoved_record<'a>(&self, store: &'a Store, room_id: RoomId) -> Option<&'a Record> {
        store.get_record(room_id).filter(|record| record.pack_id == self.source_pack_id)
    }

    /// Returns the rooms that are still in the source pack to the schedule, and takes those that are due.
    fn select_rooms(&mut self, store: &mut Store) {
        let (clock_ms, mut unmoved_ids) = (store.get_clock_ms(), std::mem::take(&mut self.room_ids));
        unmoved_ids.retain(|room_id| self.find_unmoved_record(store, *room_id).is_some());
        store.compaction_schedule.retry_rooms(clock_ms, self.source_pack_id, unmoved_ids);
        let Some((pack_id, room_ids)) = store.compaction_schedule.take_due_rooms(clock_ms) else {
            return std::mem::take(&mut self.writers)
                .values()
                .for_each(|writer| store.release_pack(writer.get_pack_id()));
        };
        (self.source_pack_id, self.room_ids) = (pack_id, room_ids);
        (self.revision, self.unmoved_byte_count) = (store.get_revision(), 0);
        // A room is listed twice if it was written to the pack twice.
        self.room_ids.sort_unstable();
        self.room_ids.dedup();
        for &room_id in self.room_ids.iter().filter(|room_id| !store.get_damaged_room_ids().contains(room_id)) {
            if let Some(Record { header, .. }) = self.find_unmoved_record(store, room_id) {
                self.unmoved_byte_count += header.replay_bytes;
                self.pending_room_ids.entry(get_expiry_class(header)).or_default().push(room_id);
            }
        }
    }

    fn start_move(&mut self, store: &mut Store) -> Option<Move> {
        if self.pending_room_ids.is_empty() {
            self.select_rooms(store);
        }
        let (class, room_ids) = self.pending_room_ids.pop_first()?;
        let mut batch = Batch::default();
        for record in room_ids.into_iter().filter_map(|room_id| self.find_unmoved_record(store, room_id)) {
            batch.push_record(record.header.clone(), record.open_stream(store.get_directory()));
        }
        let mut writer = self.writers.remove(&class);
        // After a restart, the record in the pack with the higher id counts.
        let is_closed =
            |pack_id| pack_id <= self.source_pack_id || store.compaction_schedule.has_expired_record(pack_id);
        if let Some(closed) = writer.take_if(|writer| !writer.is_reusable() || is_closed(writer.get_pack_id())) {
            store.release_pack(closed.get_pack_id());
        }
        Some(Move { class, batch, writer: writer.unwrap_or_else(|| store.create_writer()) })
    }

    fn write_chunk(&mut self, file_queue: &mut FileQueue, store: &Store, mut current: Move) {
        let cost = current.writer.get_append_cost(current.batch.get_next_chunk_bytes());
        // A compaction that stops halfway has used space and freed none.
        let (directory, required_bytes) = (store.get_directory().clone(), 2 * self.unmoved_byte_count);
        self.task = Some(file_queue.submit(Priority::Background, cost, move |file_system| {
            let space = file_system.get_disk_space(&directory);
            let has_space =
                space.is_ok_and(|space| space.available_bytes >= space.get_reserved_bytes() + required_bytes);
            let result =
                has_space.then(|| current.writer.append_fragments(file_system, &current.batch.read_chunk(file_system)));
            (current, result)
        }));
    }
}
