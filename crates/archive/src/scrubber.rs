//! Reads all records slowly, after each start and then periodically, so that a damaged copy is replaced while others
//! are intact.

use framelog_file_queue::{FileQueue, Priority};
use framelog_protocol::RoomId;

use crate::store::Store;
use crate::verification::Verification;

/// One chunk in this time is 4 MB/s.
const CHUNK_INTERVAL_US: u64 = 250_000;
const PASS_INTERVAL_US: u64 = 600_000_000;
/// The interval while a record is damaged. The error may have been transient, and no other copy may exist.
const DAMAGED_PASS_INTERVAL_US: u64 = 10_000_000;
const BATCH_SIZE: usize = 256;

#[derive(Default)]
pub(crate) struct Scrubber {
    verification: Verification,
    last_room_id: Option<RoomId>,
    next_chunk_us: u64,
    /// `None` during a pass.
    pass_end_us: Option<u64>,
}

impl Scrubber {
    pub fn advance(&mut self, now_us: u64, file_queue: &mut FileQueue, store: &mut Store) {
        self.verification.poll_chunk(store);
        let interval_us =
            if store.get_damaged_room_ids().is_empty() { PASS_INTERVAL_US } else { DAMAGED_PASS_INTERVAL_US };
        self.pass_end_us.take_if(|end_us| now_us >= *end_us + interval_us);
        if self.verification.is_reading() || self.pass_end_us.is_some() || now_us < self.next_chunk_us {
            return;
        }
        if self.verification.is_complete() {
            let records = store.iter_records(self.last_room_id.take()).take(BATCH_SIZE);
            self.verification =
                Verification::new(store, records.inspect(|record| self.last_room_id = Some(record.header.room_id)));
        }
        if self.verification.is_complete() {
            self.pass_end_us = Some(now_us);
            return;
        }
        self.next_chunk_us = now_us + CHUNK_INTERVAL_US;
        self.verification.read_chunk(file_queue, store, Priority::Background);
    }
}
