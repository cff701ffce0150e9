//! Group commit off the event loops: one thread writes and synchronizes what all of them have submitted.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use framelog_fs::is_disk_full;
use framelog_marker::LogId;
use framelog_net::Notifier;
use framelog_node::Node;
use framelog_wal::{Batch, BatchGroup, FULL_DISK_RETRY_INTERVAL, SharedWal};

use crate::marker_file::MarkerFile;
use crate::metrics::WalMetrics;

/// The server fails once the other threads have written this much behind a thread that neither runs nor releases.
const MAX_STALL_BYTES: usize = 128 << 20;

/// What one event loop shares with the writer.
struct ThreadState {
    /// The writer only tries this lock, so an event loop that stalls while holding it delays no other.
    submitted_batches: Mutex<BatchGroup>,
    release_sequence: AtomicU64,
    synced_sequence: AtomicU64,
    overdue_release_sequence: AtomicU64,
    /// Whether the event loop has read `overdue_release_sequence` since the writer cleared this flag.
    has_run: AtomicBool,
    is_notification_requested: AtomicBool,
    notifier: Arc<Notifier>,
    /// Set by the first [`WalHandle::wait_for_sync`].
    event_loop_thread: OnceLock<Thread>,
    metrics: WalMetrics,
}

/// An event loop's end.
pub(crate) struct WalHandle {
    thread_index: u16,
    state: Arc<ThreadState>,
    sync_requests: SyncSender<()>,
    /// When any event loop last requested a sync.
    last_request_us: Arc<AtomicU64>,
    buffer: Vec<u8>,
    reported_sequence: u64,
}

/// The writing thread's end.
pub(crate) struct WalWriter {
    threads: Vec<Arc<ThreadState>>,
    sync_requests: Receiver<()>,
    max_stall_bytes: usize,
}

/// Returns a handle for the event loop of each of `notifiers`.
pub(crate) fn create_wal_channel(notifiers: impl Iterator<Item = Arc<Notifier>>) -> (Vec<WalHandle>, WalWriter) {
    let ((request_sender, sync_requests), last_request_us) = (sync_channel(1), Arc::<AtomicU64>::default());
    let threads = Vec::from_iter(notifiers.map(|notifier| {
        Arc::new(ThreadState {
            submitted_batches: Mutex::default(),
            release_sequence: AtomicU64::default(),
            synced_sequence: AtomicU64::default(),
            overdue_release_sequence: AtomicU64::default(),
            has_run: AtomicBool::default(),
            is_notification_requested: AtomicBool::default(),
            notifier,
            event_loop_thread: OnceLock::new(),
            metrics: WalMetrics::default(),
        })
    }));
    let handles = (0..).zip(threads.clone()).map(|(thread_index, state)| WalHandle {
        thread_index,
        state,
        sync_requests: request_sender.clone(),
        last_request_us: last_request_us.clone(),
        buffer: Vec::new(),
        reported_sequence: 0,
    });
    (handles.collect(), WalWriter { threads, sync_requests, max_stall_bytes: MAX_STALL_BYTES })
}

impl WalHandle {
    /// Tells `node` of the batches that have become durable, and the writer of those that `node` has released.
    pub fn exchange_progress(&mut self, now_us: u64, node: &mut Node) {
        self.state.release_sequence.store(node.get_wal_release_sequence(), Ordering::Relaxed);
        node.request_wal_release(self.state.overdue_release_sequence.load(Ordering::Relaxed));
        self.state.has_run.store(true, Ordering::Relaxed);
        if self.has_unreported_sync() {
            self.reported_sequence = self.state.synced_sequence.load(Ordering::SeqCst);
            node.handle_wal_synced(now_us, self.reported_sequence);
        }
    }

    pub fn has_unreported_sync(&self) -> bool {
        self.state.synced_sequence.load(Ordering::SeqCst) != self.reported_sequence
    }

    /// Sleeps until a sync is unreported or `timeout` has passed. Every call must come from the same thread.
    pub fn wait_for_sync(&self, timeout: Duration) {
        self.state.event_loop_thread.get_or_init(std::thread::current);
        let deadline = Instant::now() + timeout;
        // A sync that completed during a turn has left a token, which ends the first attempt at once.
        while !self.has_unreported_sync()
            && let Some(remaining) = deadline.checked_duration_since(Instant::now())
        {
            std::thread::park_timeout(remaining);
        }
    }

    /// Sets whether a completed batch wakes the event loop. Check [`Self::has_unreported_sync`] afterwards.
    pub fn request_notification(&self, is_requested: bool) {
        self.state.is_notification_requested.store(is_requested, Ordering::SeqCst);
    }

    /// Lets `fill_batch` supply a batch and return its sequence. The next sync that any thread
    /// requests includes it. This thread requests one if it has batches, and none was requested for `sync_interval_us`.
    pub fn submit_batch(
        &mut self,
        now_us: u64,
        sync_interval_us: u64,
        fill_batch: impl FnOnce(&mut Vec<u8>) -> Option<u64>,
    ) {
        let mut batches = self.state.submitted_batches.lock().expect("the writer does not panic with the lock");
        if !batches.is_full()
            && let Some(sequence) = fill_batch(&mut self.buffer)
        {
            batches.push(Batch { thread_index: self.thread_index, sequence, bytes: &self.buffer });
        }
        let has_batches = !batches.is_empty();
        drop(batches);
        if has_batches && now_us.saturating_sub(self.last_request_us.load(Ordering::Relaxed)) >= sync_interval_us {
            self.last_request_us.store(now_us, Ordering::Relaxed);
            // This fails only if a request is queued already, or if the writer has ended, which it reports itself.
            _ = self.sync_requests.try_send(());
        }
    }

    pub fn get_metrics(&self) -> &WalMetrics {
        &self.state.metrics
    }
}

impl WalWriter {
    /// Returns when all handles are dropped, with the first I/O error, or once a stuck event loop has let the WAL grow by
    /// `max_stall_bytes`. A batch is reported as durable only once it is, and `marker_file` names it.
    pub fn write_batches(self, mut wal: SharedWal, marker_file: Option<&Mutex<MarkerFile>>) -> Result<()> {
        framelog_net::request_short_time_slice();
        let (mut submitters, mut is_sync_requested) = (Vec::new(), false);
        let mut stall_byte_counts = vec![0; self.threads.len()];
        while std::mem::take(&mut is_sync_requested) || self.sync_requests.recv().is_ok() {
            let start = Instant::now();
            for (thread_index, thread) in (0..).zip(&self.threads) {
                wal.set_release_sequence(thread_index, thread.release_sequence.load(Ordering::Relaxed));
                if let Ok(batches) = thread.submitted_batches.try_lock().as_deref_mut()
                    && !batches.is_empty()
                {
                    submitters.push((thread_index, thread, batches.as_bytes().len()));
                    wal.add_batches(batches);
                }
            }
            is_sync_requested = self.sync_group(&mut wal).context("cannot write or synchronize the WAL")?;
            if let Some(marker_file) = marker_file {
                marker_file.lock().expect("no writer panics with the lock").update_marker(|marker| {
                    for index in 0..self.threads.len() as u16 {
                        let log_id = LogId(index.into());
                        marker.record_sync(log_id, wal.get_synced_sequence(index), wal.get_release_sequence(index));
                    }
                })?;
            }
            let group_bytes: usize = submitters.iter().map(|(.., byte_count)| byte_count).sum();
            for (thread_index, thread, byte_count) in submitters.drain(..) {
                thread.synced_sequence.store(wal.get_synced_sequence(thread_index), Ordering::SeqCst);
                if thread.is_notification_requested.load(Ordering::SeqCst) {
                    thread.notifier.notify();
                }
                thread.event_loop_thread.get().inspect(|thread| thread.unpark());
                thread.metrics.record_batch(byte_count, start.elapsed(), wal.get_segment_count());
            }
            wal.release_segments().context("cannot delete a WAL segment")?;
            for ((thread_index, thread), stall_bytes) in (0..).zip(&self.threads).zip(&mut stall_byte_counts) {
                let sequence = wal.find_overdue_release(thread_index);
                thread.overdue_release_sequence.store(sequence.unwrap_or(0), Ordering::Relaxed);
                let is_stalled = sequence.is_some() && !thread.has_run.swap(false, Ordering::Relaxed);
                *stall_bytes = if is_stalled { *stall_bytes + group_bytes } else { 0 };
                ensure!(
                    *stall_bytes <= self.max_stall_bytes,
                    "thread node-{thread_index} is stuck: it has not run while the WAL grew by {stall_bytes} bytes"
                );
            }
        }
        Ok(())
    }

    /// Waits while the disk is full: a restart would free no space, and a running server still deletes old replays. Returns
    /// whether it has waited, and so may have consumed a sync request.
    fn sync_group(&self, wal: &mut SharedWal) -> std::io::Result<bool> {
        let mut has_waited = false;
        while let Err(error) = wal.sync_group() {
            if !is_disk_full(&error) || self.sync_requests.try_recv() == Err(TryRecvError::Disconnected) {
                return Err(error);
            }
            if !has_waited {
                tracing::error!(%error, "this server confirms nothing until the disk has space for its WAL");
                has_waited = true;
            }
            std::thread::sleep(FULL_DISK_RETRY_INTERVAL);
        }
        if has_waited {
            tracing::info!("the disk has space for the WAL again");
        }
        Ok(has_waited)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use framelog_fs::MemoryFileSystem;

    use super::*;

    fn open_wal() -> SharedWal {
        let file_system = Arc::new(MemoryFileSystem::default());
        SharedWal::open(file_system, "/wal".as_ref(), 4096, |_| Ok::<_, Infallible>(())).unwrap().0
    }

    #[test]
    fn one_request_syncs_the_batches_of_all_threads_but_a_stalled_one() {
        let (mut handles, writer) = create_wal_channel((0..3).map(|_| Arc::new(Notifier::new().unwrap())));
        let threads = writer.threads.clone();
        for (handle, sync_interval_us) in handles.iter_mut().zip([2500, 2500, 0]) {
            handle.submit_batch(1000, sync_interval_us, |_| Some(1));
        }
        drop(handles);
        let _stalled_submission = threads[1].submitted_batches.lock().unwrap();
        writer.write_batches(open_wal(), None).unwrap();
        assert!(threads.iter().map(|thread| thread.synced_sequence.load(Ordering::SeqCst)).eq([1, 0, 1]));
    }

    #[test]
    fn only_a_completed_sync_ends_a_wait_early() {
        let (mut handles, writer) = create_wal_channel([Arc::new(Notifier::new().unwrap())].into_iter());
        let (short_timeout, long_timeout, start) = (Duration::from_millis(5), Duration::from_secs(60), Instant::now());
        std::thread::current().unpark();
        handles[0].wait_for_sync(short_timeout);
        assert!(start.elapsed() >= short_timeout);
        handles[0].submit_batch(0, 0, |_| Some(1));
        std::thread::spawn(move || {
            std::thread::sleep(short_timeout);
            writer.write_batches(open_wal(), None)
        });
        handles[0].wait_for_sync(long_timeout);
        assert!(handles[0].has_unreported_sync() && start.elapsed() < long_timeout);
    }

    /// Thread 1 writes one batch and never releases it. Thread 0 writes 200 kB, and releases all but its newest batch.
    fn write_behind_thread(is_thread_running: bool) -> Result<()> {
        let (mut handles, writer) = create_wal_channel((0..2).map(|_| Arc::new(Notifier::new().unwrap())));
        let writer =
            std::thread::spawn(|| WalWriter { max_stall_bytes: 50_000, ..writer }.write_batches(open_wal(), None));
        handles[1].submit_batch(0, 0, |_| Some(1));
        for sequence in 1..=200 {
            handles[1].state.has_run.store(is_thread_running, Ordering::Relaxed);
            handles[0].state.release_sequence.store(sequence - 1, Ordering::Relaxed);
            handles[0].submit_batch(0, 0, |batch| {
                batch.resize(1000, 0);
                Some(sequence)
            });
            while handles[0].state.synced_sequence.load(Ordering::SeqCst) < sequence && !writer.is_finished() {
                std::thread::yield_now();
            }
        }
        drop(handles);
        writer.join().unwrap()
    }

    #[test]
    fn a_stuck_thread_fails_the_server_before_the_wal_outgrows_its_limit() {
        write_behind_thread(true).unwrap();
        let message = write_behind_thread(false).unwrap_err().to_string();
        assert!(message.starts_with("thread node-1 is stuck"), "{message}");
    }
}
