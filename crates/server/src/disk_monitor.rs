//! Checks once a second that the data directory and the marker are still there, and how much space the disk has.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::task::spawn_blocking;

use crate::marker_file::MarkerDirectory;
use crate::startup::ServerContext;
use crate::thread_handle::{Command, ThreadHandle};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Returns only with the error that must end the server.
pub(crate) async fn monitor_disk(context: &Arc<ServerContext>, threads: &[ThreadHandle]) -> Result<Infallible> {
    let mut reported_state = (false, true);
    loop {
        let task_context = context.clone();
        let check_files = move || {
            if let Some(has_marker) = task_context.marker_directory.as_ref().and_then(MarkerDirectory::repair_marker) {
                task_context.disk_metrics.has_marker.set(has_marker.into());
            }
            task_context.data_directory.check_and_measure_space()
        };
        let space = spawn_blocking(check_files).await??;
        context.disk_metrics.available_bytes.set(space.available_bytes as i64);
        context.disk_metrics.size_bytes.set(space.total_bytes as i64);
        let (available_bytes, can_take_rooms) = (space.available_bytes, space.can_take_rooms());
        if reported_state != (space.needs_warning(), can_take_rooms) {
            reported_state = (space.needs_warning(), can_take_rooms);
            match space.needs_warning() {
                true => tracing::warn!(
                    available_bytes,
                    can_take_rooms,
                    "the disk of --data-directory is almost full: free space or inodes, enlarge it or run `framelog results expire`"
                ),
                false => tracing::info!(available_bytes, "the disk of --data-directory has enough space again"),
            }
        }
        for thread in threads {
            thread.send_command(Command::SetDiskSpace(space)).await;
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
