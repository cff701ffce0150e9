//! The tail of a removed replica on its way to the history files. Another replica's checkpoint may lie in it.

use std::io;
use std::sync::Arc;

use framelog_file_queue::{Cost, FileTask, Priority};
use framelog_fs::is_disk_full;
use framelog_replication::{BLOCK_ENTRY_COUNT, Log};

use super::Environment;
use super::files::{FileId, SYNC_COUNT};

const RETRY_INTERVAL_US: u64 = 10_000_000;

enum Write {
    Running(FileTask<io::Result<()>>),
    Failed { retry_us: u64 },
}

pub(super) struct RemovedTail {
    pub id: FileId,
    /// Peers are served from it until the write has succeeded.
    pub log: Arc<Log>,
    write: Write,
}

impl RemovedTail {
    pub fn new(id: FileId, log: Log, environment: &mut Environment) -> Self {
        let log = Arc::new(log);
        Self { id, write: start_write(id, log.clone(), environment), log }
    }

    /// Returns whether the tail is durable in the files.
    pub fn advance(&mut self, environment: &mut Environment) -> bool {
        let now_us = environment.now_us;
        match &mut self.write {
            Write::Running(task) => match task.take_result() {
                Some(Ok(())) => return true,
                Some(Err(error)) => {
                    let room = self.id.room_id;
                    tracing::warn!(%room, %error, "cannot write the tail of a removed replica; it stays in the WAL");
                    environment.counters.error_total += 1;
                    self.write = Write::Failed { retry_us: now_us + RETRY_INTERVAL_US };
                }
                None => {}
            },
            Write::Failed { retry_us } if now_us >= *retry_us => {
                self.write = start_write(self.id, self.log.clone(), environment)
            }
            Write::Failed { .. } => {}
        }
        false
    }
}

fn start_write(id: FileId, log: Arc<Log>, environment: &mut Environment) -> Write {
    let (files, cost) =
        (environment.get_files(id), Cost { byte_count: log.get_tail_byte_count(), sync_count: SYNC_COUNT });
    let directory = environment.config.directory.clone();
    Write::Running(environment.host.get_file_queue().submit(Priority::Background, cost, move |file_system| {
        let end = log.get_length() - log.get_length() % BLOCK_ENTRY_COUNT;
        let Some(run) = log.copy_tail_blocks(end, usize::MAX) else { return Ok(()) };
        let result = files.write_run(file_system, &run, true);
        // The WAL releases nothing until this write succeeds, so it may use some of the WAL's space.
        if result.as_ref().is_err_and(is_disk_full)
            && let Some(file_system) = file_system.unlock_reserve()
            && file_system.get_disk_space(&directory)?.can_move_from_wal(log.get_tail_byte_count() as u64)
        {
            return files.write_run(file_system, &run, true);
        }
        result
    }))
}
