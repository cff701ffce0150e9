//! Reads the WAL once, and passes each batch to the thread that restores its node.

use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::time::Instant;

use anyhow::{Context, Error, Result, bail, ensure};
use framelog_cluster::{RegistryDriver, RegistryWal};
use framelog_marker::{DiskProof, RestoredLog, start_boot};
use framelog_node::{Node, count_version_3_boots};
use framelog_protocol::NodeId;
use framelog_wal::{Batch, DEFAULT_SEGMENT_BYTES, OpenError, SharedWal};
use rand::{TryRngCore, rngs::OsRng};

use crate::full_disk::retry_while_disk_is_full;
use crate::marker_file::SharedMarkerFile;
use crate::startup::ServerContext;

/// The batches in one message. A message for each batch would cost a wake-up each.
const MESSAGE_BATCH_COUNT: usize = 256;
const QUEUED_MESSAGE_COUNT: usize = 4;
/// How long before its stop a thread's ended rooms may have ended.
const MAX_ENDED_ROOM_AGE_S: u32 = 60;
/// For how long the member files of `c8de75d` list a thread that was removed without a drain.
const MAX_LISTED_DURATION_S: u32 = 75;

pub(crate) enum ReplayMessage {
    /// Each with its sequence.
    Batches(Vec<(u64, Vec<u8>)>),
    End {
        has_quarantine: bool,
        restored_logs: Sender<RestoredLog>,
    },
    /// Follows once all threads have sent their restored logs.
    Proof(DiskProof),
}

pub(crate) fn create_replay_channel() -> (SyncSender<ReplayMessage>, Receiver<ReplayMessage>) {
    sync_channel(QUEUED_MESSAGE_COUNT)
}

/// Passes a thread's batches to its `node`. Returns false if the reader has failed, which reports its own error.
pub(crate) fn restore_node(node: &mut Node, messages: Receiver<ReplayMessage>) -> Result<bool> {
    for message in messages {
        match message {
            ReplayMessage::Batches(batches) => batches.iter().try_for_each(|(sequence, bytes)| {
                node.restore_batch(*sequence, bytes)
                    .with_context(|| format!("WAL batch {sequence} has a valid checksum but cannot be restored"))
            })?,
            ReplayMessage::End { has_quarantine, restored_logs } => {
                if has_quarantine {
                    node.keep_unknown_history_files();
                }
                // This fails only if the reader has ended.
                _ = restored_logs.send(node.get_restored_log());
            }
            ReplayMessage::Proof(proof) => {
                node.set_disk_proof(proof);
                return Ok(true);
            }
        }
    }
    Ok(false)
}

pub(crate) struct OpenedDisk {
    pub wal: SharedWal,
    pub registry: (RegistryDriver, RegistryWal),
    pub marker_file: Option<SharedMarkerFile>,
}

/// Opens both WALs, and sends the batches of each running thread to its element of `threads`. Returns `None` if a thread
/// has failed, which reports its own error. The marker then stays as it is for the next start.
pub(crate) fn replay_wal(
    context: &ServerContext,
    threads: Vec<SyncSender<ReplayMessage>>,
) -> Result<Option<OpenedDisk>> {
    let (directory, path) = (&context.data_directory, context.data_directory.get_registry_path());
    let open_registry = || {
        let result = RegistryWal::open(directory.get_file_system(), &path).map_err(convert_open_error);
        result.with_context(|| format!("cannot open the registry's WAL in {}", path.display()))
    };
    let (room_result, registry_result) = std::thread::scope(|scope| {
        let registry_thread = scope.spawn(|| retry_while_disk_is_full(open_registry));
        (replay_room_wal(context, &threads), registry_thread.join().expect("the registry's WAL opens without a panic"))
    });
    let ((wal, mut logs), (registry_wal, stored)) = (room_result?, registry_result?);
    if logs.len() < threads.len() {
        return Ok(None);
    }
    logs.sort_unstable_by_key(|log| log.id.0);
    let config = framelog_metadata::Config {
        has_earlier_data: logs.iter().any(|log| log.last_sequence > 0) || directory.has_archive_files(),
        ..context.cluster_config.build_registry_config(&context.build_member(0), OsRng.try_next_u64()?)
    };
    logs.push(stored.describe_log(config.boot_id));
    let (marker_file, proofs) = verify_disk(context, &logs)?;
    threads.iter().zip(&proofs).for_each(|(thread, proof)| _ = thread.send(ReplayMessage::Proof(*proof)));
    let (now_us, thread_count) = (context.clock.get_time_us(), context.config.thread_count);
    let driver = RegistryDriver::new(now_us, config, thread_count, stored, proofs[threads.len()]);
    Ok(Some(OpenedDisk { wal, registry: (driver, registry_wal), marker_file }))
}

/// The chain of a transparent variant omits its `io::Error`.
fn convert_open_error<E>(error: OpenError<E>) -> Error
where
    OpenError<E>: std::error::Error + Send + Sync + 'static,
{
    if let OpenError::Io(error) = error { Error::new(error) } else { Error::new(error) }
}

/// Returns the log that each of `threads` has restored.
fn replay_room_wal(
    context: &ServerContext,
    threads: &[SyncSender<ReplayMessage>],
) -> Result<(SharedWal, Vec<RestoredLog>)> {
    let (directory, start) = (&context.data_directory, Instant::now());
    let (mut messages, mut removed_nodes) = (vec![Vec::new(); threads.len()], BTreeMap::new());
    let mut boot_counts = BTreeMap::new();
    // This fails only if the thread has ended, which reports its own error.
    let send_batches = |index: usize, batches| _ = threads[index].send(ReplayMessage::Batches(batches));
    let mut restore_batch = |Batch { thread_index, sequence, bytes }: Batch| -> Result<()> {
        boot_counts.extend(count_version_3_boots(bytes).map(|boot_count| (thread_index, boot_count)));
        let Some(batches) = messages.get_mut(usize::from(thread_index)) else {
            let node = match removed_nodes.entry(thread_index) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(context.create_node(thread_index)?),
            };
            return Ok(node.restore_batch(sequence, bytes)?);
        };
        batches.push((sequence, bytes.to_vec()));
        if batches.len() == MESSAGE_BATCH_COUNT {
            send_batches(thread_index.into(), std::mem::take(batches));
        }
        Ok(())
    };
    let path = directory.get_wal_path();
    let mut restored_count = 0;
    let (mut wal, report) = retry_while_disk_is_full(|| {
        // Each attempt to convert a WAL of layout version 1 reads the same batches in the same order.
        let mut read_count = 0;
        let restore_new_batch = |batch: Batch| {
            read_count += 1;
            if read_count <= restored_count {
                return Ok(());
            }
            restored_count = read_count;
            restore_batch(batch)
        };
        SharedWal::open(directory.get_file_system(), &path, DEFAULT_SEGMENT_BYTES, restore_new_batch)
            .map_err(convert_open_error)
            .with_context(|| format!("cannot open the WAL in {}", path.display()))
    })?;
    messages.into_iter().enumerate().for_each(|(index, batches)| send_batches(index, batches));
    let duration_ms = start.elapsed().as_millis() as u64;
    tracing::info!(
        batch_count = report.batch_count,
        byte_count = report.restored_bytes,
        duration_ms,
        "replayed the WAL"
    );
    if report.discarded_bytes > 0 || report.is_quarantined {
        tracing::warn!(
            byte_count = report.discarded_bytes,
            unreadable_bytes = report.unreadable_bytes,
            "discarded the WAL from a torn or corrupt record on; peers restore it"
        );
    }
    for (thread_index, node) in removed_nodes {
        retire_thread(context, thread_index, node, &boot_counts, &mut wal)?;
    }
    let quarantines = directory.list_quarantines()?;
    let has_quarantine =
        report.is_quarantined || quarantines.iter().any(|quarantine| quarantine.count_bytes().ok() != Some(0));
    let (log_sender, restored_logs) = channel();
    for (thread, restored_logs) in threads.iter().zip(std::iter::repeat_n(log_sender, threads.len())) {
        _ = thread.send(ReplayMessage::End { has_quarantine, restored_logs });
    }
    Ok((wal, restored_logs.iter().map(|log| RestoredLog { is_corrupt: report.is_quarantined, ..log }).collect()))
}

/// Compares `logs` with the host's markers, and returns the proof for each.
fn verify_disk(context: &ServerContext, logs: &[RestoredLog]) -> Result<(Option<SharedMarkerFile>, Vec<DiskProof>)> {
    let store_marker = |disk_identity| Some(context.marker_directory.as_ref()?.start_boot(logs, disk_identity));
    let (marker_file, proofs) = match context.data_directory.claim_identity(store_marker)? {
        Some((marker_file, proofs)) => {
            context
                .disk_metrics
                .has_marker
                .set(marker_file.lock().expect("no other thread has it yet").is_stored().into());
            (Some(marker_file), proofs)
        }
        None => (None, start_boot(&[], logs).proofs),
    };
    context.disk_metrics.verified_restarts.set(proofs[0].verified_boot_count as i64 - 1);
    context.disk_metrics.is_outdated.set(proofs[0].is_outdated.into());
    Ok((marker_file, proofs))
}

/// Returns whether the member file of `successor_index` lists other nodes, and not the thread `thread_index`.
fn has_run_without_thread(context: &ServerContext, successor_index: u16, thread_index: u16) -> Result<bool> {
    let (directory, mut successor) = (&context.data_directory, context.create_node(successor_index)?);
    let (cluster, replay_path) = (successor.get_cluster(), directory.get_replay_path(successor_index));
    cluster.open_files(context.clock.get_time_us(), &*directory.get_file_system(), &replay_path)?;
    let node_ids = Vec::from_iter(cluster.iter_known_members().map(|member| member.id.node_id));
    Ok(node_ids.len() > 1 && !node_ids.contains(&NodeId { server_id: context.config.server_id, thread_index }))
}

/// Refuses to drop a thread that may hold the only copy of a live room. Otherwise it moves the thread's replays and
/// ended rooms to the archive of a running one, and passes a batch with its tombstones to `wal`. `boot_counts` has the
/// number of each thread's runs under `c8de75d`.
fn retire_thread(
    context: &ServerContext,
    thread_index: u16,
    mut node: Node,
    boot_counts: &BTreeMap<u16, usize>,
    wal: &mut SharedWal,
) -> Result<()> {
    let (thread_count, directory) = (context.config.thread_count, &context.data_directory);
    let (now_us, successor_index) = (context.clock.get_time_us(), thread_index % thread_count);
    let has_drained = directory.has_drained(thread_index, &mut node, now_us);
    if has_drained {
        node.retire_drained_rooms();
    }
    let room_count = node.count_live_rooms(now_us);
    ensure!(
        room_count == 0,
        "--threads is {thread_count}, but {} holds {room_count} live rooms of thread {thread_index}: start with \
         the earlier thread count and stop with SIGTERM, which hands them to other servers",
        directory.get_wal_path().display()
    );
    let clock_lag_s = retry_while_disk_is_full(|| {
        directory.move_replays(thread_index, successor_index).with_context(|| {
            format!("--threads is {thread_count}, but the replays of thread {thread_index} cannot be moved")
        })
    })?;
    let delete_history_files = |node: &Node| {
        node.delete_history_files(&*directory.get_file_system(), has_drained).with_context(|| {
            format!("cannot delete the files in {}", directory.get_history_path(thread_index).display())
        })
    };
    if node.get_rooms().next().is_none() {
        wal.set_snapshot(thread_index, node.create_wal_snapshot(now_us));
        return delete_history_files(&node);
    }
    let (file_system, replay_path) = (directory.get_file_system(), directory.get_replay_path(successor_index));
    node.get_cluster().open_files(now_us, &*file_system, &replay_path)?;
    // A WAL of release `c8de75d` keeps these logs for good, and so outlasts the records that an earlier start has moved.
    let has_missed_run =
        boot_counts.get(&thread_index).is_some_and(|count| Some(count) < boot_counts.get(&successor_index));
    // The stored clock of an idle thread lags too.
    let removal_age_s = match clock_lag_s {
        Some(lag_s) if has_run_without_thread(context, successor_index, thread_index)? => Some(lag_s),
        lag_s => lag_s.filter(|_| has_missed_run).map(|lag_s| lag_s.min(MAX_LISTED_DURATION_S)),
    };
    if let Some(removal_age_s) = removal_age_s {
        for room_id in Vec::from_iter(node.get_rooms().map(|(room_id, _)| room_id)) {
            node.get_cluster().set_reported_record_age(
                now_us,
                room_id,
                removal_age_s.saturating_add(MAX_ENDED_ROOM_AGE_S),
            );
        }
    }
    if let Err(room_id) = node.archive_ended_rooms(now_us, &*file_system, std::thread::sleep) {
        bail!(
            "--threads is {thread_count}, but the ended room {room_id} of thread {thread_index} cannot be archived in \
             {}: start with the earlier thread count, and stop with SIGTERM once the server is ready",
            replay_path.display()
        );
    }
    // The first sync stores the tombstones. Otherwise a start after the retention would archive the rooms again.
    let snapshot = node.create_wal_snapshot(now_us);
    wal.add_offline_batch(thread_index, &snapshot);
    wal.set_snapshot(thread_index, snapshot);
    delete_history_files(&node)
}
