//! Writes the records of the rooms that end on the local node. A waiting room holds no copy of its replay, so any
//! number of rooms can wait, and a failed write is repeated until the room is expired. It also writes a
//! stored record again if its index entry is corrupt.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use framelog_file_queue::{FileTask, Priority};
use framelog_protocol::RoomId;

use crate::Host;
use crate::files::{Batch, CHUNK_BYTES, Header, PackWriter, Record, open_replay_stream};
use crate::store::Store;

/// Rooms that end within this time of the previous batch share the next one, and its syncs.
const BATCH_INTERVAL_US: u64 = 250_000;
const RETRY_INTERVAL_US: u64 = 1_000_000;
const MAX_BATCH_ROOM_COUNT: usize = 256;

struct Write {
    /// The rooms whose entries could be opened.
    room_ids: Vec<RoomId>,
    task: FileTask<(Batch, PackWriter, io::Result<Vec<Record>>)>,
}

#[derive(Default)]
pub(crate) struct WriteQueue {
    /// Each of these rooms is in `queue`, `write` or `failed_room_ids`.
    headers: BTreeMap<RoomId, Header>,
    queue: VecDeque<RoomId>,
    write: Option<Write>,
    /// The rooms of `write` that have expired since it began.
    expired_room_ids: BTreeSet<RoomId>,
    failed_room_ids: BTreeSet<RoomId>,
    /// The rooms whose entries were available at their latest write, which the disk failed.
    unwritable_room_ids: BTreeSet<RoomId>,
    next_batch_us: u64,
    next_retry_us: u64,
}

impl WriteQueue {
    pub fn insert_room(&mut self, header: Header) {
        self.queue.push_back(header.room_id);
        self.headers.insert(header.room_id, header);
    }

    pub fn remove_room(&mut self, room_id: RoomId) {
        self.headers.remove(&room_id);
        self.failed_room_ids.remove(&room_id);
        self.unwritable_room_ids.remove(&room_id);
    }

    /// Like [`Self::remove_room`], and also expires the record that a write in progress yields.
    pub fn expire_room(&mut self, room_id: RoomId) {
        if self.write.as_ref().is_some_and(|write| write.room_ids.contains(&room_id)) {
            self.expired_room_ids.insert(room_id);
        }
        self.remove_room(room_id);
    }

    pub fn get_room_count(&self) -> usize {
        self.headers.len()
    }

    pub fn get_header(&self, room_id: RoomId) -> Option<&Header> {
        self.headers.get(&room_id)
    }

    /// Returns whether the room's record is about to be stored without a peer's help.
    pub fn is_scheduled(&self, room_id: RoomId) -> bool {
        self.headers.contains_key(&room_id) && !self.failed_room_ids.contains(&room_id)
    }

    pub fn get_failed_room_ids(&self) -> &BTreeSet<RoomId> {
        &self.failed_room_ids
    }

    pub fn get_unwritable_room_ids(&self) -> &BTreeSet<RoomId> {
        &self.unwritable_room_ids
    }

    pub fn is_writing(&self) -> bool {
        self.write.is_some()
    }

    pub fn get_next_deadline_us(&self) -> Option<u64> {
        (self.write.is_none() && !self.queue.is_empty()).then_some(self.next_batch_us)
    }

    pub fn retry_failed_rooms(&mut self, now_us: u64) {
        if now_us >= self.next_retry_us {
            self.queue.extend(std::mem::take(&mut self.failed_room_ids));
        }
    }

    pub fn advance(&mut self, now_us: u64, host: &mut dyn Host, store: &mut Store) {
        if let Some((batch, writer, result)) = self.write.as_mut().and_then(|write| write.task.take_result())
            && let Some(Write { room_ids, .. }) = self.write.take()
        {
            // A room that was archived again since its expiry waits for the next one.
            self.expired_room_ids.retain(|id| !self.headers.contains_key(id) && store.get_record(*id).is_none());
            let stored_room_ids = store.finish_append(result);
            for &room_id in stored_room_ids.iter().flatten() {
                self.remove_room(room_id);
                if self.expired_room_ids.contains(&room_id) {
                    store.expire_room(room_id);
                }
            }
            if stored_room_ids.is_some() && !batch.is_empty() {
                return self.write_chunk(host, room_ids, batch, writer);
            } else if stored_room_ids.is_none() {
                self.next_batch_us = now_us + RETRY_INTERVAL_US;
            }
            self.expired_room_ids.clear();
            store.release_writer(writer);
            for room_id in room_ids {
                self.fail_unstored_room(
                    now_us,
                    room_id,
                    stored_room_ids.is_none() && store.get_record(room_id).is_none(),
                );
            }
        }
        if self.get_next_deadline_us().is_some_and(|deadline_us| now_us >= deadline_us) {
            self.start_batch(now_us, host, store);
        }
    }

    fn fail_unstored_room(&mut self, now_us: u64, room_id: RoomId, is_unwritable: bool) {
        if self.headers.contains_key(&room_id) {
            if is_unwritable {
                self.unwritable_room_ids.insert(room_id);
            } else {
                self.unwritable_room_ids.remove(&room_id);
            }
            if self.failed_room_ids.is_empty() {
                self.next_retry_us = now_us + RETRY_INTERVAL_US;
            }
            self.failed_room_ids.insert(room_id);
        }
    }

    fn start_batch(&mut self, now_us: u64, host: &mut dyn Host, store: &mut Store) {
        let (mut batch, mut room_ids, mut byte_count) = (Batch::default(), Vec::new(), 0);
        while room_ids.len() < MAX_BATCH_ROOM_COUNT
            && byte_count < CHUNK_BYTES
            && let Some(room_id) = self.queue.pop_front()
        {
            let Some(header) = self.headers.get(&room_id) else { continue };
            let stored = store.get_intact_record(room_id).map(|record| record.open_stream(store.get_directory()));
            if let Some(replay) = stored.or_else(|| host.open_entry_stream(room_id).map(open_replay_stream)) {
                byte_count += replay.get_byte_count();
                batch.push_record(header.clone(), replay);
                room_ids.push(room_id);
            } else {
                self.fail_unstored_room(now_us, room_id, false);
            }
        }
        if self.queue.is_empty() {
            (self.queue, self.next_batch_us) = (VecDeque::new(), now_us + BATCH_INTERVAL_US);
        }
        self.write_chunk(host, room_ids, batch, store.acquire_writer());
    }

    fn write_chunk(&mut self, host: &mut dyn Host, room_ids: Vec<RoomId>, mut batch: Batch, mut writer: PackWriter) {
        let cost = writer.get_append_cost(batch.get_next_chunk_bytes());
        // The room keeps its log until the record is stored, so the flushes of live rooms go first.
        let task = host.get_file_queue().submit(Priority::Read, cost, move |file_system| {
            let result = writer.append_fragments(file_system, &batch.read_chunk(file_system));
            (batch, writer, result)
        });
        self.write = Some(Write { room_ids, task });
    }
}
