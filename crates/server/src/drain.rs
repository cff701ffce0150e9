//! Draining all threads of a server. One that fails does not cut the others' drains short.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::thread_handle::{Command, ThreadHandle};

/// How long an event loop gets to report its outcome, beyond the drain's timeout or after a stop request.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Succeeds only if every thread has handed over all that it held. `stop_request` ends the drain early.
pub(crate) async fn drain_threads(
    threads: &[ThreadHandle],
    timeout: Duration,
    stop_request: impl Future,
) -> Result<()> {
    tracing::info!("draining");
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
    }
}

async fn drain_thread(thread: &ThreadHandle, timeout: Duration) -> Result<()> {
    const MESSAGE: &str = "the drain is incomplete, because the event loop does not respond";
    let (sender, failure) = oneshot::channel();
    thread.send_command(Command::Drain { timeout, failure: sender }).await;
    let wait_until_stuck = async {
        sleep(timeout + REPORT_TIMEOUT).await;
        while thread.take_snapshot().await.is_some() {
            sleep(timeout + REPORT_TIMEOUT).await;
        }
    };
    tokio::select! {
        biased;
        failure = failure => failure.context(MESSAGE)?.map_or(Ok(()), |error| Err(error.into())),
        () = wait_until_stuck => Err(anyhow!(MESSAGE)),
    }
}
