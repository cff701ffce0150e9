//! Reading flushed entries back for the clients and followers that catch up.

use std::collections::VecDeque;
use std::io;

use framelog_file_queue::{Cost, FileTask, Priority};
use framelog_protocol::RoomId;
use framelog_replication::{BLOCK_ENTRY_COUNT, EntryRun};

use super::files::FileId;
use super::{Environment, PrefixUpdate};

/// About 30 ms of one client's catch-up at its highest rate.
const RUN_BYTES: usize = 64 << 10;
/// 16 MiB for all rooms of a node.
const MAX_CACHED_RUN_COUNT: usize = 256;
const RUN_LIFETIME_US: u64 = 1_000_000;
/// Further requests are dropped, and the rooms repeat them.
const MAX_READ_COUNT: usize = 16;

struct Read {
    id: FileId,
    start: u32,
    task: FileTask<io::Result<EntryRun>>,
}

struct CachedRun {
    room_id: RoomId,
    start: u32,
    expiry_us: u64,
}

#[derive(Default)]
pub(super) struct Cache {
    reads: Vec<Read>,
    /// The runs that the rooms' logs hold, oldest first.
    runs: VecDeque<CachedRun>,
}

impl Cache {
    #[inline]
    pub fn advance(&mut self, entry_requests: &mut Vec<(RoomId, u32)>, environment: &mut Environment) {
        while let Some(result) = self.reads.first_mut().and_then(|read| read.task.take_result()) {
            let Read { id, start, .. } = self.reads.remove(0);
            match result {
                Ok(_) if environment.find_log(id).is_none() => {}
                Ok(run) => {
                    environment.counters.loaded_byte_total += run.get_stream().len() as u64;
                    let expiry_us = environment.now_us + RUN_LIFETIME_US;
                    self.runs.push_back(CachedRun { room_id: id.room_id, start, expiry_us });
                    environment.host.update_prefix(id.room_id, PrefixUpdate::Loaded(run));
                }
                Err(error) => environment.report_damage(id, &error),
            }
        }
        while let Some(run) = self.runs.front()
            && (run.expiry_us <= environment.now_us || self.runs.len() > MAX_CACHED_RUN_COUNT)
        {
            environment.host.update_prefix(run.room_id, PrefixUpdate::Evicted { start: run.start });
            self.runs.pop_front();
        }
        while let Some((room_id, index)) = entry_requests.pop() {
            self.start_read(room_id, index, environment);
        }
    }

    fn start_read(&mut self, room_id: RoomId, index: u32, environment: &mut Environment) {
        let Some(log) = environment.find_replica(room_id).map(|replica| replica.get_log()) else { return };
        let Some(id) = FileId::from_log(room_id, log) else { return };
        let (start, end) = (index - index % BLOCK_ENTRY_COUNT, log.get_tail_start());
        if start < log.get_verified_start().0
            || log.is_loaded(index)
            || self.reads.len() == MAX_READ_COUNT
            || self.reads.iter().any(|read| (read.id, read.start) == (id, start))
        {
            return;
        }
        let (files, cost) = (environment.get_files(id), Cost { byte_count: RUN_BYTES, sync_count: 0 });
        let task = environment.host.get_file_queue().submit(Priority::Read, cost, move |file_system| {
            files.read_first_blocks(file_system, start..end, RUN_BYTES)
        });
        self.reads.push(Read { id, start, task });
    }
}
