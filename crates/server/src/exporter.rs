//! Uploads each thread's records to the bucket, and lets them expire once it has them. See
//! journal/results/object-store.md.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use framelog_fs::FileSystem;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use crate::bucket::Bucket;
use crate::metrics::DiskMetrics;
use crate::thread_handle::ThreadHandle;

/// The most rooms of one thread that are uploaded at the same time.
const BATCH_SIZE: usize = 32;
/// Uploads share their link with those of the other servers, and all fail if it makes each outlast the store's timeout of
/// 30 s. So batches shrink once they take longer than this, and grow while twice their size would not.
const MAX_BATCH_DURATION: Duration = Duration::from_secs(20);
const PASS_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) async fn export_records(
    bucket: Option<&Bucket>,
    threads: &[ThreadHandle],
    file_system: Arc<dyn FileSystem>,
    metrics: &DiskMetrics,
) -> Infallible {
    let Some(bucket) = bucket else { return std::future::pending().await };
    let (mut next_warning, mut batch_size) = (Instant::now(), BATCH_SIZE);
    loop {
        let mut last_error = None;
        for thread in threads {
            last_error = export_thread(bucket, thread, &file_system, &mut batch_size).await.err().or(last_error);
        }
        metrics.export_failures.set(if last_error.is_some() { metrics.export_failures.get() + 1 } else { 0 });
        if let Some(error) = last_error.filter(|_| Instant::now() >= next_warning) {
            tracing::warn!("cannot export to --archive-url, so results and replays stay on the disk: {error:#}");
            next_warning = Instant::now() + WARNING_INTERVAL;
        }
        sleep(PASS_INTERVAL).await;
    }
}

/// Returns the size of the next batch, after one has taken `duration`.
fn adjust_batch_size(batch_size: usize, duration: Duration) -> usize {
    match duration {
        _ if duration > MAX_BATCH_DURATION => batch_size.div_ceil(4),
        _ if duration < MAX_BATCH_DURATION / 2 => BATCH_SIZE.min(2 * batch_size),
        _ => batch_size,
    }
}

/// Makes one pass over the unexported records, oldest first, and returns its last error. It ends early if the store is down.
async fn export_thread(
    bucket: &Bucket,
    thread: &ThreadHandle,
    file_system: &Arc<dyn FileSystem>,
    batch_size: &mut usize,
) -> Result<()> {
    let (mut cursor, mut outcome) = (None, Ok(()));
    while let limit = *batch_size
        && let Some(batch) = thread.call_node(move |node| node.get_cluster().list_exports(cursor, limit)).await
    {
        let (start, is_empty) = (Instant::now(), batch.rooms.is_empty());
        let exports = batch.rooms.into_iter().map(|(room, replay)| async {
            let room_id = room.room_id;
            bucket.export_room(room, replay, file_system.clone()).await.map(|()| room_id)
        });
        let (mut room_ids, mut store_error_count) = (Vec::new(), 0);
        for result in join_all(exports).await {
            match result {
                Ok(room_id) => room_ids.push(room_id),
                Err(error) => {
                    store_error_count += usize::from(error.is::<object_store::Error>());
                    outcome = Err(error);
                }
            }
        }
        *batch_size = if is_empty { limit } else { adjust_batch_size(limit, start.elapsed()) };
        let is_store_down = room_ids.is_empty() && store_error_count > 0;
        thread
            .call_node(|node| room_ids.into_iter().for_each(|room_id| node.get_cluster().mark_exported(room_id)))
            .await;
        cursor = batch.next_cursor;
        if cursor.is_none() || is_store_down {
            break;
        }
    }
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_shrink_until_they_beat_the_timeout_and_grow_on_a_fast_link() {
        let timeout = Duration::from_secs(30);
        for (latency_ms, room_duration_ms, expected_size) in
            [(0, 10, 32), (4500, 10, 32), (0, 3600, 4), (4500, 1000, 8), (0, 25_000, 1)]
        {
            for mut batch_size in [1, BATCH_SIZE] {
                for _ in 0..6 {
                    let duration = Duration::from_millis(latency_ms + room_duration_ms * batch_size as u64);
                    batch_size = adjust_batch_size(batch_size, duration.min(timeout));
                }
                assert_eq!(batch_size, expected_size, "{latency_ms} ms and {room_duration_ms} ms for each room");
            }
        }
    }
}
