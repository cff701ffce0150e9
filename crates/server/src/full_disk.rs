//! The steps of a start that need disk space: creating the data directory, and converting an earlier release's files.

use anyhow::{Error, Result};
use framelog_fs::is_disk_full;
use framelog_wal::FULL_DISK_RETRY_INTERVAL;

#[derive(Default)]
pub(crate) struct FullDiskRetry {
    has_logged: bool,
}

impl FullDiskRetry {
    /// Returns whether a full disk has caused `error`, and logs the first such error.
    pub fn should_retry(&mut self, error: &Error) -> bool {
        let is_full = error.chain().any(|cause| cause.downcast_ref().is_some_and(is_disk_full));
        if is_full && !std::mem::replace(&mut self.has_logged, true) {
            tracing::error!("{error:#}; this server starts once the disk has space");
        }
        is_full
    }
}

/// Repeats `step` for as long as it fails on a full disk. It blocks.
pub(crate) fn retry_while_disk_is_full<T>(mut step: impl FnMut() -> Result<T>) -> Result<T> {
    let mut retry = FullDiskRetry::default();
    loop {
        match step() {
            Err(error) if retry.should_retry(&error) => std::thread::sleep(FULL_DISK_RETRY_INTERVAL),
            result => return result,
        }
    }
}
