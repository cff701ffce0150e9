//! Moving old entries from memory to history files, and finding the files of discarded logs.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use framelog_file_queue::{Cost, FileTask, Priority};
use framelog_protocol::{Entry, HistoryCheckpoint, RoomId};
use framelog_replication::{EntryRun, Log};

use super::files::{FileId, SYNC_COUNT, may_have_discarded_writes};
use super::retired::RetiredFiles;
use super::{Environment, PrefixUpdate};

/// Bounds the copies of tails that wait for the disk. Other rooms keep their entries until their next inspection.
const MAX_FLUSH_COUNT: usize = 16;
/// A tail grows while its flushes fail, and each attempt is copied and charged to the file queue's budget.
const MAX_FLUSH_BYTES: usize = 1 << 20;
/// An idle room flushes from the threshold divided by this. A smaller tail takes about as much memory as its replica's
/// other state, and is not worth two files.
const IDLE_THRESHOLD_DIVISOR: usize = 16;
/// After a failed flush, idle rooms keep their entries for this long, which is about the rest of their lifetime.
const IDLE_RETRY_DELAY_US: u64 = 60_000_000;

/// Returns the size of the tail's last frame and the entries after it, unless the tail has no frame.
fn count_bytes_from_last_frame(log: &Log) -> Option<usize> {
    let (start, end) = (log.get_tail_start(), log.get_length());
    let frames = (start..).zip(log.get_payloads(start, end)).filter(|(_, payload)| Entry::is_frame(payload));
    frames.last().map(|(index, _)| log.get_span(index, end, usize::MAX).1.len())
}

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
    /// No idle room is flushed before this time.
    idle_retry_us: u64,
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
        self.start_flush(room_id, retained_bytes, environment);
    }

    /// Flushes all but the end of an idle room's log, if the disk has nothing else to do.
    pub fn inspect_idle_room(&mut self, room_id: RoomId, environment: &mut Environment) {
        if !self.flushes.is_empty()
            || environment.now_us < self.idle_retry_us
            || environment.host.get_file_queue().get_queued_count() > 0
        {
            return;
        }
        let min_bytes = environment.config.flush_threshold_bytes / IDLE_THRESHOLD_DIVISOR;
        let Some(replica) = environment.find_replica(room_id).filter(|replica| replica.has_prefix()) else { return };
        let log = replica.get_log();
        // The last frame stays in the tail too, because it may be the only sign that the match has stopped.
        if log.get_tail_byte_count() >= min_bytes
            && let Some(end_bytes) = count_bytes_from_last_frame(log)
        {
            let retained_bytes = log.get_tail_byte_count().saturating_sub(MAX_FLUSH_BYTES).max(end_bytes);
            self.start_flush(room_id, retained_bytes, environment);
        }
    }

    /// Starts to write the committed blocks of the room's tail, except for the newest `retained_bytes`.
    fn start_flush(&mut self, room_id: RoomId, retained_bytes: usize, environment: &mut Environment) {
        let Some(replica) = environment.find_replica(room_id) else { return };
        let (log, Some(run)) = (replica.get_log(), replica.copy_flushable_run(retained_bytes)) else { return };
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
                    self.idle_retry_us = environment.now_us + IDLE_RETRY_DELAY_US;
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
