//! Deletes a quarantined WAL once the cluster has shown that it needs none of the rooms in it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use framelog_cluster::{ApiRequest, ApiResponse, RoomInfo};
use framelog_node::WalRooms;
use framelog_protocol::{MemberId, RoomId};
use framelog_wal::Quarantine;
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::{JoinSet, spawn_blocking};

use crate::startup::ServerContext;
use crate::thread_handle::{Command, ThreadHandle};

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Starts a task for each of `quarantines`. Once all are deleted, `threads` may delete the history files that they named.
pub(crate) fn start_quarantine_checks(context: &ServerContext, threads: &[ThreadHandle], quarantines: Vec<Quarantine>) {
    let mut checks = JoinSet::new();
    for quarantine in quarantines {
        let (threads, gauge) = (threads.to_vec(), context.disk_metrics.quarantined_bytes.clone());
        checks.spawn(async move {
            let path = quarantine.get_path().display().to_string();
            let result = remove_after_repair(quarantine, threads, gauge).await;
            result.inspect_err(|error| tracing::warn!(path, "cannot check the quarantined WAL, so it stays: {error:#}"))
        });
    }
    let threads = threads.to_vec();
    tokio::spawn(async move {
        if checks.join_all().await.iter().all(Result::is_ok) {
            for thread in threads {
                thread.send_command(Command::ReleaseUnknownHistoryFiles).await;
            }
        }
    });
}

async fn remove_after_repair(
    quarantine: Quarantine,
    threads: Vec<ThreadHandle>,
    quarantined_bytes: Gauge,
) -> Result<()> {
    // A node joins the cluster only after its first WAL batch, which waits until the quarantine is complete.
    let mut local_ids = Vec::new();
    while let Some(thread) = threads.get(local_ids.len()) {
        match thread.call_api(ApiRequest::GetLocalStatus).await {
            ApiResponse::Status(status) if status.is_ready => local_ids.push(status.local.id),
            _ => tokio::time::sleep(MIN_CHECK_INTERVAL).await,
        }
    }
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
            let response = threads[0].call_api(ApiRequest::InspectRoom { room_id }).await;
            if !matches!(response, ApiResponse::Room(room) if is_repaired(&room, &local_ids)) {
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
    let mut thread_rooms = BTreeMap::<u16, WalRooms>::new();
    quarantine
        .visit_thread_batches(|thread_index, batch| thread_rooms.entry(thread_index).or_default().add_batch(batch))?;
    let room_ids = thread_rooms.into_values().map(WalRooms::into_room_ids).collect::<Result<Vec<_>, _>>()?;
    Ok((quarantine.count_bytes()? as i64, room_ids.concat()))
}

/// Returns whether `room` is archived, or runs without the copies that earlier boots of the server of `local_ids` had.
fn is_repaired(room: &RoomInfo, local_ids: &[MemberId]) -> bool {
    let server_id = local_ids[0].node_id.server_id;
    let has_earlier_boot =
        room.replicas.iter().any(|member| member.id.node_id.server_id == server_id && !local_ids.contains(&member.id));
    room.has_ended() && room.replicas.is_empty() || room.leader.is_some() && !has_earlier_boot
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use framelog_fs::MemoryFileSystem;

    use super::*;

    /// Every start makes this request every 250 ms, so in a cold start it must not go to all nodes.
    #[tokio::test]
    async fn the_wait_for_the_cluster_asks_only_the_local_node() {
        let (thread, mut commands) = ThreadHandle::create_channel().unwrap();
        let quarantine = Quarantine::new(Arc::new(MemoryFileSystem::default()), "/wal".as_ref());
        tokio::spawn(remove_after_repair(quarantine, vec![thread], Gauge::default()));
        assert!(matches!(commands.recv().await, Some(Command::CallApi(ApiRequest::GetLocalStatus, _))));
    }
}
