//! Deletes a quarantined WAL once the cluster has shown that it needs none of the rooms in it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use framelog_cluster::{ApiRequest, ApiResponse, RoomInfo};
use framelog_node::WalRooms;
use framelog_protocol::{MemberId, RoomId};
use framelog_wal::Quarantine;
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::spawn_blocking;

use crate::startup::ServerContext;
use crate::thread_handle::ThreadHandle;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Starts a task for the quarantine of each thread.
pub(crate) fn start_quarantine_checks(context: &Arc<ServerContext>, threads: &[ThreadHandle]) {
    for (thread_index, thread) in (0..).zip(threads.iter().cloned()) {
        let (directory, gauge) = (&context.data_directory, context.disk_metrics.quarantined_bytes.clone());
        let quarantine = Quarantine::new(directory.get_file_system(), &directory.get_wal_path(thread_index));
        tokio::spawn(async move {
            if let Err(error) = remove_after_repair(quarantine, thread, gauge).await {
                tracing::warn!(thread_index, "cannot check the quarantined WAL, so it stays: {error:#}");
            }
        });
    }
}

async fn remove_after_repair(quarantine: Quarantine, thread: ThreadHandle, quarantined_bytes: Gauge) -> Result<()> {
    // A node joins the cluster only after its first WAL batch, which waits until the quarantine is complete.
    let local_id = loop {
        match thread.call_api(ApiRequest::GetStatus).await {
            ApiResponse::Status(status) if status.is_ready => break status.local.id,
            _ => tokio::time::sleep(MIN_CHECK_INTERVAL).await,
        }
    };
    let (path, scanned_quarantine) = (quarantine.get_path().display().to_string(), quarantine.clone());
    let (byte_count, mut room_ids) = spawn_blocking(move || scan_quarantine(&scanned_quarantine)).await??;
    if byte_count == 0 {
        return Ok(());
    }
    quarantined_bytes.inc_by(byte_count);
    tracing::warn!(path, room_count = room_ids.len(), "keeping a damaged WAL until peers have repaired its rooms");
    let mut interval = MIN_CHECK_INTERVAL;
    while !room_ids.is_empty() {
        tokio::time::sleep(interval).await;
        interval = MAX_CHECK_INTERVAL.min(2 * interval);
        for room_id in std::mem::take(&mut room_ids) {
            // "Not found" is no repair: the other copies may be damaged too.
            let response = thread.call_api(ApiRequest::InspectRoom { room_id }).await;
            if !matches!(response, ApiResponse::Room(room) if is_repaired(&room, local_id)) {
                room_ids.push(room_id);
            }
        }
    }
    spawn_blocking(move || quarantine.remove_segments()).await??;
    quarantined_bytes.dec_by(byte_count);
    tracing::info!(path, "deleted a damaged WAL, because all its rooms are repaired");
    Ok(())
}

fn scan_quarantine(quarantine: &Quarantine) -> Result<(i64, Vec<RoomId>)> {
    let mut rooms = WalRooms::default();
    quarantine.visit_batches(|batch| rooms.add_batch(batch))?;
    Ok((quarantine.count_bytes()? as i64, rooms.into_room_ids()?))
}

/// Returns whether `room` is archived, or runs without the copy that an earlier boot of the node `local_id` had.
fn is_repaired(room: &RoomInfo, local_id: MemberId) -> bool {
    let has_earlier_boot =
        room.replicas.iter().any(|member| member.id.node_id == local_id.node_id && member.id != local_id);
    room.has_ended() && room.replicas.is_empty() || room.leader.is_some() && !has_earlier_boot
}
