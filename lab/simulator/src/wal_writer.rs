//! The counterpart of a server's WAL writer: one sync at a time, for the batches of all threads.

use std::io;
use std::sync::Arc;

use framelog_fs::is_disk_full;
use framelog_marker::{HostMemory, LogId};
use framelog_wal::{FULL_DISK_RETRY_INTERVAL, SharedWal};

use crate::disk::WAL_DIRECTORY;
use crate::node_thread::NodeThread;

pub(crate) struct WalWriter {
    wal: SharedWal,
    /// Whether the start has found the WAL corrupt.
    pub is_quarantined: bool,
    /// When the sync in progress completes.
    pub completion_us: Option<u64>,
    is_sync_requested: bool,
    /// On the server's clock.
    last_request_us: u64,
}

impl WalWriter {
    /// Restores the nodes of `threads` from the WAL, which is among the first thread's files. It panics if that cannot be
    /// opened, because no fault may have that effect.
    pub fn open(threads: &mut [NodeThread], segment_bytes: usize) -> Self {
        let (file_system, node_id) = (Arc::new(threads[0].file_system.clone()), threads[0].member.id.node_id);
        let (wal, report) = SharedWal::open(file_system, WAL_DIRECTORY.as_ref(), segment_bytes, |batch| {
            threads[usize::from(batch.thread_index)].node.restore_batch(batch.sequence, batch.bytes)
        })
        .unwrap_or_else(|error| panic!("node {node_id} cannot open its WAL: {error}"));
        tracing::info!(?report, "replayed the WAL");
        Self {
            wal,
            is_quarantined: report.is_quarantined,
            completion_us: None,
            is_sync_requested: false,
            last_request_us: 0,
        }
    }

    /// Requests a sync unless the latest request is less than `interval_us` old. Returns whether that wakes the writer.
    pub fn request_sync(&mut self, local_us: u64, interval_us: u64) -> bool {
        if local_us.saturating_sub(self.last_request_us) < interval_us {
            return false;
        }
        self.last_request_us = local_us;
        !std::mem::replace(&mut self.is_sync_requested, true) && self.completion_us.is_none()
    }

    /// If the disk is idle and a sync is requested, writes the submitted batches, whose sync then completes at `get_completion_us()`.
    pub fn start_sync(
        &mut self,
        threads: &mut [NodeThread],
        get_completion_us: impl FnOnce() -> u64,
    ) -> io::Result<()> {
        if self.completion_us.is_some()
            || !std::mem::take(&mut self.is_sync_requested)
            || threads.iter().all(|thread| thread.io.submitted_batches.is_empty())
        {
            return Ok(());
        }
        for (thread_index, thread) in (0..).zip(threads) {
            self.wal.add_batches(&mut thread.io.submitted_batches);
            self.wal.set_release_sequence(thread_index, thread.node.get_wal_release_sequence());
        }
        self.completion_us = Some(get_completion_us());
        self.wal.write_group().or_else(|error| if is_disk_full(&error) { Ok(()) } else { Err(error) })
    }

    /// Returns false if the disk is full. The batches are then written again later.
    pub fn complete_sync(&mut self, threads: &mut [NodeThread], memory: &mut HostMemory) -> io::Result<bool> {
        let now_us = self.completion_us.take().expect("a sync is pending");
        match self.wal.sync_group() {
            Err(error) if is_disk_full(&error) => {
                self.completion_us = Some(now_us + FULL_DISK_RETRY_INTERVAL.as_micros() as u64);
                return Ok(false);
            }
            result => result?,
        }
        for index in 0..threads.len() as u16 {
            let log_id = LogId(index.into());
            memory.record_sync(log_id, self.wal.get_synced_sequence(index), self.wal.get_release_sequence(index));
        }
        self.wal.release_segments()?;
        for (thread_index, thread) in (0..).zip(threads) {
            thread.handle_sync(now_us, self.wal.get_synced_sequence(thread_index));
            thread.node.request_wal_release(self.wal.find_overdue_release(thread_index).unwrap_or(0));
        }
        Ok(true)
    }

    pub fn get_segment_count(&self) -> usize {
        self.wal.get_segment_count()
    }
}
