//! Moving old entries from memory to history files, and finding the files of discarded logs.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use framelog_file_queue::{Cost, FileTask, Priority};
use framelog_protocol::{HistoryCheckpoint, RoomId};
use framelog_replication::EntryRun;

use super::files::{FileId, SYNC_COUNT, may_have_discarded_writes};
use super::retired::RetiredFiles;
use super::{Environment, PrefixUpdate};

/// Bounds the copies of tails that wait for the disk. Other rooms keep their entries until their next inspection.
const MAX_FLUSH_COUNT: usize = 16;
/// A tail grows while its flushes fail, and each attempt is copied and charged to the file queue's budget.
const MAX_FLUSH_BYTES: usize = 1 << 20;

struct Flush {
    id: FileId,
    /// Yields the durable run, and the room's state after it.
    task: FileTask<io::Result<(EntryRun, Arc<[u8]>)>>,
}

#[derive(Default)]
pub(super) struct Flusher {
    flushes: Vec<Flush>,
    /// The files that may exist.
    file_ids: BTreeSet<FileId>,
    /// Yields the files that earlier runs have left.
    listing: Option<FileTask<Vec<FileId>>>,
}

impl Flusher {
    pub fn inspect_room(&mut self, room_id: RoomId, environment: &mut Environment) {
        let Some(room) = environment.host.find_room(room_id) else { return };
        let (log, threshold_bytes) = (room.get_replica().get_log(), environment.config.flush_threshold_bytes);
        self.file_ids.extend(FileId::from_log(room_id, log));
        // The end stays in the tail, so that a room learns of it only by applying its entry.
        if log.get_tail_byte_count() < threshold_bytes
            || room.get_history().is_none_or(|history| history.has_all_frames())
            || self.flushes.len() == MAX_FLUSH_COUNT
            || self.flushes.iter().any(|flush| flush.id.room_id == room_id)
        {
            return;
        }
        let retained_bytes = log.get_tail_byte_count().saturating_sub(MAX_FLUSH_BYTES).max(threshold_bytes / 2);
        let Some(run) = room.get_replica().copy_flushable_run(retained_bytes) else { return };
        let (state, id) = (log.get_checkpoint_state().cloned(), FileId::from_log(room_id, log));
        let id = environment.choose_file_id(room_id, id);
        let files = environment.get_files(id);
        let cost = Cost { byte_count: run.get_stream().len(), sync_count: SYNC_COUNT };
        let task = environment.host.get_file_queue().submit(Priority::Flush, cost, move |file_system| {
            let state = HistoryCheckpoint::extend(state.as_deref(), run.get_stream()).map_err(io::Error::other)?;
            files.write_run(file_system, &run, true)?;
            Ok((run, state.into()))
        });
        self.file_ids.insert(id);
        self.flushes.push(Flush { id, task });
    }

    #[inline]
    pub fn advance(&mut self, environment: &mut Environment) {
        while let Some(result) = self.flushes.first_mut().and_then(|flush| flush.task.take_result()) {
            let FileId { room_id, generation } = self.flushes.remove(0).id;
            let counters = &mut *environment.counters;
            match result {
                Ok((run, state)) => {
                    counters.flushed_byte_total += run.get_stream().len() as u64;
                    environment.host.update_prefix(room_id, PrefixUpdate::Flushed { run: &run, state, generation });
                }
                Err(error) => {
                    counters.error_total += 1;
                    tracing::warn!(room = %room_id, %error, "cannot write a history file; the entries stay in memory");
                    // A failed sync also discards the unsynced runs of a repair, and no later sync reports that.
                    if may_have_discarded_writes(&error)
                        && environment.find_replica(room_id).is_some_and(|replica| !replica.has_prefix())
                    {
                        environment.host.update_prefix(room_id, PrefixUpdate::Damaged);
                    }
                }
            }
        }
    }

    pub fn retire_unused_files(&mut self, retired: &mut RetiredFiles, environment: &mut Environment) {
        let listing = self.listing.get_or_insert_with(|| {
            let directory = environment.config.directory.clone();
            environment.host.get_file_queue().submit(Priority::Background, Cost::default(), move |file_system| {
                let names = file_system.list_directory(&directory).unwrap_or_default();
                names.iter().filter_map(|name| FileId::from_file_name(name)).collect()
            })
        });
        self.file_ids.extend(listing.take_result().into_iter().flatten());
        self.file_ids.retain(|&id| {
            let is_used = environment.find_log(id).is_some() || self.flushes.iter().any(|flush| flush.id == id);
            if !is_used {
                retired.insert_files(id);
            }
            is_used
        });
    }
}
