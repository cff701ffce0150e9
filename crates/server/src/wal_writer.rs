//! Group commit off the event loop: one batch is written and synchronized while the node fills the next.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Context, Result};
use framelog_fs::is_disk_full;
use framelog_net::Notifier;
use framelog_wal::{FULL_DISK_RETRY_INTERVAL, Wal};
use tokio::sync::mpsc::{self, Receiver, Sender};

use crate::metrics::WalMetrics;

struct Batch {
    sequence: u64,
    release_sequence: u64,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Progress {
    synced_sequence: AtomicU64,
    is_notification_requested: AtomicBool,
}

/// The event loop's end. One buffer travels back and forth, so at most one batch is in progress.
pub(crate) struct WalHandle {
    batches: Sender<Batch>,
    returned_buffers: Receiver<Vec<u8>>,
    idle_buffer: Option<Vec<u8>>,
    progress: Arc<Progress>,
    reported_sequence: u64,
}

/// The writing thread's end.
pub(crate) struct WalWriter {
    wal: Wal,
    batches: Receiver<Batch>,
    returned_buffers: Sender<Vec<u8>>,
    progress: Arc<Progress>,
    notifier: Arc<Notifier>,
    metrics: WalMetrics,
}

pub(crate) fn create_wal_channel(wal: Wal, notifier: Arc<Notifier>, metrics: WalMetrics) -> (WalHandle, WalWriter) {
    let ((batch_sender, batches), (buffer_sender, returned_buffers)) = (mpsc::channel(1), mpsc::channel(1));
    let progress = Arc::<Progress>::default();
    let handle = WalHandle {
        batches: batch_sender,
        returned_buffers,
        idle_buffer: Some(Vec::new()),
        progress: progress.clone(),
        reported_sequence: 0,
    };
    (handle, WalWriter { wal, batches, returned_buffers: buffer_sender, progress, notifier, metrics })
}

impl WalHandle {
    /// Returns the sequence of the newest durable batch, once.
    pub fn poll_synced_sequence(&mut self) -> Option<u64> {
        self.has_unreported_sync().then(|| {
            self.reported_sequence = self.progress.synced_sequence.load(Ordering::SeqCst);
            self.reported_sequence
        })
    }

    pub fn has_unreported_sync(&self) -> bool {
        self.progress.synced_sequence.load(Ordering::SeqCst) != self.reported_sequence
    }

    /// Sets whether a completed batch wakes the event loop. Check [`Self::has_unreported_sync`] afterwards.
    pub fn request_notification(&self, is_requested: bool) {
        self.progress.is_notification_requested.store(is_requested, Ordering::SeqCst);
    }

    /// If no batch is in progress, lets `fill_batch` supply one and return its sequence and the release sequence.
    pub fn submit_batch(&mut self, fill_batch: impl FnOnce(&mut Vec<u8>) -> Option<(u64, u64)>) {
        let Some(mut bytes) = self.idle_buffer.take().or_else(|| self.returned_buffers.try_recv().ok()) else { return };
        match fill_batch(&mut bytes) {
            // This fails only if the writer has ended, and the writer reports that itself.
            Some((sequence, release_sequence)) => {
                _ = self.batches.try_send(Batch { sequence, release_sequence, bytes })
            }
            None => self.idle_buffer = Some(bytes),
        }
    }
}

impl WalWriter {
    /// Returns when the handle is dropped, or with the first I/O error. A failed batch is never reported as durable.
    pub fn write_batches(mut self) -> Result<()> {
        framelog_net::request_short_time_slice();
        while let Some(Batch { sequence, release_sequence, mut bytes }) = self.batches.blocking_recv() {
            let start = Instant::now();
            self.write_batch(sequence, &bytes).context("cannot write or synchronize the WAL")?;
            self.metrics.record_batch(bytes.len(), start.elapsed(), self.wal.get_segment_count());
            bytes.clear();
            _ = self.returned_buffers.try_send(bytes);
            self.progress.synced_sequence.store(sequence, Ordering::SeqCst);
            if self.progress.is_notification_requested.load(Ordering::SeqCst) {
                self.notifier.notify();
            }
            self.wal.release(release_sequence).context("cannot delete a WAL segment")?;
        }
        Ok(())
    }

    /// Waits while the disk is full. A restart would free no space, and a running server still deletes old replays.
    fn write_batch(&mut self, sequence: u64, bytes: &[u8]) -> std::io::Result<()> {
        let mut has_waited = false;
        while let Err(error) = self.wal.append(sequence, bytes).and_then(|()| self.wal.sync()) {
            if !is_disk_full(&error) || self.batches.is_closed() {
                return Err(error);
            }
            if !has_waited {
                tracing::error!(%error, "this thread confirms nothing until the disk has space for its WAL");
                has_waited = true;
            }
            std::thread::sleep(FULL_DISK_RETRY_INTERVAL);
        }
        if has_waited {
            tracing::info!("the disk has space for the WAL again");
        }
        Ok(())
    }
}
