//! The stored format, snapshots, and bad bytes.

use std::path::Path;
use std::sync::Arc;

use framelog_fs::MemoryFileSystem;
use framelog_metadata::{Request, RestoreError, RoomStatus, StoredState};
use framelog_wal::Wal;
use rand::Rng;

use crate::harness::{Harness, MS, SECOND, get_address};
use crate::server::Disk;

fn start_with_small_logs(server_count: usize) -> Harness {
    let mut harness = Harness::new(server_count, 1);
    harness.servers.iter_mut().for_each(|server| server.config.min_log_bytes = 4000);
    harness.start_servers(0..server_count);
    harness.wait_until_ready(10 * SECOND);
    harness
}

#[test]
fn a_snapshot_reaches_a_lagging_and_an_empty_voter_over_a_lossy_link() {
    let mut harness = start_with_small_logs(3);
    harness.kill_servers([1]);
    let (room_ids, cursor) = (harness.create_rooms(0, 3000), harness.read_feed(0, None).cursor);
    (harness.loss_ratio, harness.duplicate_ratio, harness.latency_us) = (0.1, 0.05, MS..20 * MS);
    harness.start_servers([1]);
    harness.wait_until_ready(10 * SECOND);
    harness.restart_with_disk(2, Disk::default());
    harness.wait_until_ready(15 * SECOND);
    (harness.loss_ratio, harness.latency_us) = (0.0, 100..200);
    harness.kill_servers(0..3);
    harness.start_servers(1..3);
    harness.assert_rooms_survived(1, &room_ids, cursor);
}

#[test]
fn checkpoints_bound_the_disk_of_an_idle_group() {
    let mut harness = start_with_small_logs(4);
    harness.run_for(3000 * SECOND);
    let byte_counts = Vec::from_iter(harness.servers.iter().map(|server| server.disk.count_bytes()));
    assert!(byte_counts.iter().all(|byte_count| *byte_count < 8000), "{byte_counts:?}");
}

#[test]
fn the_batches_fit_the_write_ahead_log() {
    let mut harness = start_with_small_logs(3);
    let (room_ids, cursor) = (harness.create_rooms(0, 10), harness.read_feed(0, None).cursor);
    harness.kill_servers(0..3);
    let (file_system, directory) = (Arc::new(MemoryFileSystem::default()), Path::new("/metadata"));
    let (mut wal, _) = Wal::open(file_system.clone(), directory, 2000, |_, _| Ok::<_, RestoreError>(())).unwrap();
    harness.servers[0].disk.batches.iter().for_each(|(sequence, bytes)| wal.append(*sequence, bytes).unwrap());
    wal.sync().unwrap();
    let mut stored = StoredState::default();
    let (_, report) =
        Wal::open(file_system, directory, 2000, |sequence, bytes| stored.restore_batch(sequence, bytes)).unwrap();
    assert_eq!(report.batch_count as usize, harness.servers[0].disk.batches.len());
    harness.start_servers(0..2);
    harness.assert_rooms_survived(0, &room_ids, cursor);
}

#[test]
fn a_batch_of_a_later_format_is_refused() {
    let error = StoredState::default().restore_batch(1, &[2, 0]).unwrap_err();
    assert_eq!(error.to_string(), "the registry's batch has format version Some(2), but this build reads version 1");
    assert!(matches!(StoredState::default().restore_batch(1, &[1, 99]), Err(RestoreError::Malformed(_))));
}

#[test]
fn the_marker_makes_an_old_or_truncated_disk_a_learner() {
    for has_lost_start in [false, true] {
        let mut harness = start_with_small_logs(3);
        let follower = (harness.find_leader() + 1) % 3;
        let (backup, cursor) = (harness.servers[follower].disk.clone(), harness.read_feed(0, None).cursor);
        let room_ids = harness.create_rooms(0, 200);
        harness.kill_servers([follower]);
        let mut disk = harness.servers[follower].disk.clone();
        disk.batches = if has_lost_start { disk.batches.split_off(8) } else { backup.batches };
        harness.restart_with_disk(follower, disk);
        harness.wait_until_ready(5 * SECOND);
        harness.kill_servers([harness.find_leader()]);
        harness.assert_rooms_survived(follower, &room_ids, cursor);
        harness.kill_servers([follower]);
    }
}

#[test]
fn a_panic_of_the_library_costs_one_log_and_no_commit() {
    let mut harness = Harness::start_cluster(3, 1);
    let follower = (harness.find_leader() + 1) % 3;
    let (backup, cursor) = (harness.servers[follower].disk.clone(), harness.read_feed(0, None).cursor);
    let room_ids = harness.create_rooms(0, 5);
    // The marker verifies an old disk, so the leader's next heartbeat commits entries that the follower lacks.
    harness.restart_with_disk(follower, backup);
    harness.wait_until_ready(5 * SECOND);
    assert_eq!(harness.get_status(follower).panic_count, 1);
    let leader = harness.find_leader();
    harness.kill_servers([leader]);
    harness.assert_rooms_survived(follower, &room_ids, cursor);
}

/// The host authenticates datagrams, so only a faulty server sends these. They may corrupt the registry, and must not end a process.
#[test]
fn altered_datagrams_and_batches_end_no_process() {
    let mut harness = Harness::new(4, 1);
    (harness.captured_datagrams, harness.allows_panics) = (Vec::with_capacity(4000), true);
    harness.start_servers(0..4);
    harness.wait_until_ready(10 * SECOND);
    let room_id = harness.create_rooms(3, 100)[0];
    harness.end_room(3, room_id);
    assert!(matches!(harness.get_room(3, room_id), Ok(RoomStatus::Ended { .. })));
    harness.run_request(3, Request::ReadFeed { cursor: None, limit: 1000 }).unwrap();
    harness.cut_power(0..4);
    harness.start_servers(0..4);
    harness.wait_until_ready(10 * SECOND);

    let alter_bytes = |harness: &mut Harness, bytes: &mut Vec<u8>| {
        let index = harness.random.random_range(0..bytes.len());
        if harness.random.random_bool(0.1) { bytes.truncate(index) } else { bytes[index] = harness.random.random() }
    };
    let batches = Vec::from_iter(harness.servers[0].disk.batches.iter().map(|(_, bytes)| bytes.to_vec()));
    for altered_index in (0..batches.len()).cycle().take(1000) {
        let (mut stored, mut batches) = (StoredState::default(), batches.clone());
        alter_bytes(&mut harness, &mut batches[altered_index]);
        _ = (1..).zip(&batches).try_for_each(|(sequence, bytes)| stored.restore_batch(sequence, bytes));
        _ = framelog_metadata::Metadata::open(
            0,
            harness.servers[0].config.clone(),
            stored,
            framelog_marker::DiskProof::UNVERIFIED,
        )
        .poll(0)
        .count();
    }
    let (datagrams, mut malformed_count) = (harness.captured_datagrams.clone(), 0);
    for step in 0..40_000 {
        let (mut datagram, now_us) = (datagrams[step % datagrams.len()].clone(), harness.now_us);
        alter_bytes(&mut harness, &mut datagram);
        harness
            .call_server(step / 7 % 4, |metadata| metadata.handle_datagram(now_us, get_address(step % 4), &datagram));
        harness.run_for(100);
        malformed_count = harness.get_status(0).malformed_datagram_count;
    }
    assert!(malformed_count > 100);
}
