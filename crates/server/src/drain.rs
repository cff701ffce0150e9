//! Draining all threads of a server. One that fails does not cut the others' drains short.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::metrics::DiskMetrics;
use crate::thread_handle::{Command, ThreadHandle};

/// How long an event loop gets to report its outcome after a stop request, and how often it is asked for its state.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Succeeds only if every thread has handed over all that it held. `stop_request` ends the drain early.
pub(crate) async fn drain_threads(
    threads: &[ThreadHandle],
    timeout: Duration,
    disk: &DiskMetrics,
    stop_request: impl Future,
) -> Result<()> {
    tracing::info!("draining; only SIGKILL or a second Ctrl-C ends that early");
    let outcomes = futures_util::future::join_all(threads.iter().map(|thread| drain_thread(thread, timeout)));
    let stop_on_request = async {
        stop_request.await;
        for thread in threads {
            thread.send_command(Command::Stop).await;
        }
        sleep(REPORT_TIMEOUT).await;
    };
    tokio::select! {
        // Each thread must get the drain command before a stop command.
        biased;
        outcomes = outcomes => {
            let failures = outcomes.into_iter().enumerate().filter_map(|(index, outcome)| Some((index, outcome.err()?)));
            let messages = Vec::from_iter(failures.map(|(index, error)| format!("thread {index}: {error}")));
            if messages.is_empty() { Ok(()) } else { Err(anyhow!(messages.join("; "))) }
        }
        () = stop_on_request => Err(anyhow!("the drain is incomplete, because the server was told to stop")),
        error = monitor_drain(threads, timeout, disk) => Err(error),
    }
}

async fn drain_thread(thread: &ThreadHandle, timeout: Duration) -> Result<()> {
    let (sender, failure) = oneshot::channel();
    thread.send_command(Command::Drain { timeout, failure: sender }).await;
    let failure = failure.await.context("the drain is incomplete, because the event loop has ended")?;
    failure.map_or(Ok(()), |error| Err(error.into()))
}

/// Logs what blocks the drain, once in each `timeout`. It returns only if a full disk keeps the server from starting,
/// because such a server has had no contact with others, and serves nobody.
async fn monitor_drain(threads: &[ThreadHandle], timeout: Duration, disk: &DiskMetrics) -> anyhow::Error {
    let mut next_warnings = vec![Instant::now() + timeout; threads.len()];
    loop {
        sleep(REPORT_TIMEOUT).await;
        let mut has_started = false;
        for (thread_index, (thread, next_warning)) in threads.iter().zip(&mut next_warnings).enumerate() {
            let snapshot = thread.take_snapshot().await;
            has_started |= snapshot.as_ref().map_or(!thread.is_restoring(), |snapshot| snapshot.wal.has_synced_batch());
            let message = match snapshot {
                Some(snapshot) => snapshot.drain_blocker.map(|blocker| blocker.to_string()),
                None if thread.has_ended() => None,
                None => Some("the drain is blocked, because the event loop is replaying the WAL, or is stuck".into()),
            };
            if let Some(message) = message.filter(|_| Instant::now() >= *next_warning) {
                tracing::warn!(thread_index, "{message}");
                *next_warning = Instant::now() + timeout;
            }
        }
        if !has_started && disk.is_disk_full() {
            return anyhow!("the server was stopped while the disk of --data-directory was full; keep the directory");
        }
    }
}
