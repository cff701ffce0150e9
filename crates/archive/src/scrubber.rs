//! Reads all records slowly, after each start and then periodically, so that a damaged copy is replaced while others
//! are intact.

use framelog_file_queue::{Cost, FileQueue, FileTask, Priority};
use framelog_protocol::RoomId;

use crate::files::{Batch, Fragment};
use crate::store::Store;

/// One chunk in this time is 4 MB/s.
const CHUNK_INTERVAL_US: u64 = 250_000;
const PASS_INTERVAL_US: u64 = 600_000_000;
/// The interval while a record is damaged. The error may have been transient, and no other copy may exist.
const DAMAGED_PASS_INTERVAL_US: u64 = 10_000_000;
const BATCH_SIZE: usize = 256;

#[derive(Default)]
pub(crate) struct Scrubber {
    batch: Batch,
    /// The revision of the store when the batch was made.
    revision: u64,
    /// Returns the batch, and the rooms whose last block it has verified.
    task: Option<FileTask<(Batch, Vec<RoomId>)>>,
    last_room_id: Option<RoomId>,
    next_chunk_us: u64,
    /// `None` during a pass.
    pass_end_us: Option<u64>,
}

impl Scrubber {
    pub fn advance(&mut self, now_us: u64, file_queue: &mut FileQueue, store: &mut Store) {
        if let Some((mut batch, intact_room_ids)) = self.task.as_mut().and_then(FileTask::take_result) {
            batch.take_failed_room_ids().into_iter().for_each(|room_id| store.mark_damaged(room_id, self.revision));
            intact_room_ids.into_iter().for_each(|room_id| store.mark_intact(room_id));
            (self.batch, self.task) = (batch, None);
        }
        let interval_us =
            if store.get_damaged_room_ids().is_empty() { PASS_INTERVAL_US } else { DAMAGED_PASS_INTERVAL_US };
        self.pass_end_us.take_if(|end_us| now_us >= *end_us + interval_us);
        if self.task.is_some() || self.pass_end_us.is_some() || now_us < self.next_chunk_us {
            return;
        }
        let mut batch = std::mem::take(&mut self.batch);
        if batch.is_empty() {
            self.revision = store.get_revision();
            for record in store.iter_records(self.last_room_id.take()).take(BATCH_SIZE) {
                batch.push_record(record.header.clone(), record.open_stream(store.get_directory()));
                self.last_room_id = Some(record.header.room_id);
            }
        }
        if batch.is_empty() {
            self.pass_end_us = Some(now_us);
            return;
        }
        self.next_chunk_us = now_us + CHUNK_INTERVAL_US;
        let cost = Cost { byte_count: batch.get_next_chunk_bytes(), sync_count: 0 };
        self.task = Some(file_queue.submit(Priority::Background, cost, move |file_system| {
            let last_fragments = batch.read_chunk(file_system).into_iter().filter(Fragment::is_last);
            (batch, last_fragments.map(|fragment| fragment.header.room_id).collect())
        }));
    }
}
