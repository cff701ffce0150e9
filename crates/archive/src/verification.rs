//! Reads records back from the disk, and notes in the store which are intact.

use std::collections::VecDeque;

use framelog_file_queue::{Cost, FileQueue, FileTask, Priority};
use framelog_protocol::RoomId;

use crate::files::{Batch, Fragment, Record};
use crate::store::Store;

#[derive(Default)]
struct UnreadRecords {
    batch: Batch,
    /// The records of `batch`, in its order.
    records: VecDeque<Record>,
}

/// The rooms whose last block a job has verified, each with whether its index entry is intact.
type IntactRooms = Vec<(RoomId, bool)>;

/// The default has no records.
#[derive(Default)]
pub(crate) struct Verification {
    unread: UnreadRecords,
    task: Option<FileTask<(UnreadRecords, IntactRooms)>>,
    /// The revision and the clock of the store when the records were selected.
    revision: u64,
    start_ms: i64,
}

impl Verification {
    pub fn new<'a>(store: &Store, records: impl Iterator<Item = &'a Record>) -> Self {
        let mut unread = UnreadRecords::default();
        for record in records {
            unread.batch.push_record(record.header.clone(), record.open_stream(store.get_directory()));
            unread.records.push_back(record.clone());
        }
        Self { unread, task: None, revision: store.get_revision(), start_ms: store.get_clock_ms() }
    }

    pub fn is_reading(&self) -> bool {
        self.task.is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.task.is_none() && self.unread.batch.is_empty()
    }

    /// Takes the result of [`Self::read_chunk`], if it is available.
    pub fn poll_chunk(&mut self, store: &mut Store) {
        let Some((mut unread, intact_rooms)) = self.task.as_mut().and_then(FileTask::take_result) else { return };
        unread.batch.take_failed_room_ids().into_iter().for_each(|room_id| store.mark_damaged(room_id, self.revision));
        for (room_id, has_index_entry) in intact_rooms {
            store.mark_intact(room_id, self.revision, self.start_ms, has_index_entry);
        }
        (self.unread, self.task) = (unread, None);
    }

    /// Starts the next job. Call it only while [`Self::is_reading`] is false.
    pub fn read_chunk(&mut self, file_queue: &mut FileQueue, store: &Store, priority: Priority) {
        let (mut unread, directory) = (std::mem::take(&mut self.unread), store.get_directory().clone());
        let cost = Cost { byte_count: unread.batch.get_next_chunk_bytes(), sync_count: 0 };
        self.task = Some(file_queue.submit(priority, cost, move |file_system| {
            let last_fragments = unread.batch.read_chunk(file_system).into_iter().filter(Fragment::is_last);
            let verify_index_entry = |Fragment { header, .. }| {
                let mut records = std::iter::from_fn(|| unread.records.pop_front());
                let record = records.find(|record| record.header.room_id == header.room_id);
                (header.room_id, record.is_some_and(|record| record.verify_index_entry(file_system, &directory)))
            };
            let intact_rooms = last_fragments.map(verify_index_entry).collect();
            (unread, intact_rooms)
        }));
    }
}
