//! Disks that are corrupt, failing, full or gone, below servers that run a match.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use framelog_runner::{ClusterOptions, Emulation, LocalCluster, make_sector_unreadable};
use framelog_scenario::{Impairment, Impairments, RestartDisk};
use rustix::io::Errno;

use crate::live_match::LiveMatch;
use crate::support::{PROGRAM, wait_until};

const FIRST_SEGMENT_NAME: &str = "00000000000000000001.wal";
const QUARANTINE_WARNING: &str = "keeping a damaged WAL";

fn start_match() -> (LocalCluster, LiveMatch) {
    let emulation = Some(Emulation { tracks_unsynced_writes: true, ..Emulation::default() });
    let cluster = LocalCluster::start(ClusterOptions { emulation, ..ClusterOptions::new(PROGRAM, 3) }).unwrap();
    let live_match = LiveMatch::start(&cluster);
    (cluster, live_match)
}

fn get_segment_path(cluster: &LocalCluster, index: usize) -> PathBuf {
    cluster.get_data_directory(index).join("wal").join(FIRST_SEGMENT_NAME)
}

fn get_quarantined_path(cluster: &LocalCluster, index: usize) -> PathBuf {
    cluster.get_data_directory(index).join("wal/quarantine/1").join(FIRST_SEGMENT_NAME)
}

/// Returns the segment's new content.
fn flip_bit_in_first_batch(segment_path: &Path) -> Vec<u8> {
    let mut bytes = fs::read(segment_path).unwrap();
    bytes[35] ^= 1;
    fs::write(segment_path, &bytes).unwrap();
    bytes
}

fn has_logged(cluster: &LocalCluster, index: usize, text: &str) -> bool {
    fs::read_to_string(cluster.get_log_path(index)).unwrap().contains(text)
}

fn has_metric_line(cluster: &LocalCluster, index: usize, expected: &str) -> bool {
    cluster.get_api_client(index).fetch_metrics().is_ok_and(|metrics| metrics.lines().any(|line| line == expected))
}

fn create_disk_error(errno: Errno) -> Impairments {
    Impairments(vec![Impairment::DiskError { errno: errno.raw_os_error() }])
}

/// Checks that server 0 has a working copy of the room, by leaving it as one of only two.
fn assert_first_server_has_a_copy(cluster: &mut LocalCluster, live_match: &mut LiveMatch) {
    live_match.play_until("the room has three copies", || {
        let is_replicated = |index| has_metric_line(cluster, index, "framelog_under_replicated_rooms{thread=\"0\"} 0");
        cluster.get_api_client(0).is_ready() && (0..3).all(is_replicated)
    });
    cluster.kill_server(1);
    live_match.play_frames(30);
}

#[test]
fn a_corrupt_wal_is_kept_until_peers_have_repaired_its_room() {
    let (mut cluster, mut live_match) = start_match();
    (0..3).for_each(|index| cluster.kill_server(index));
    let damaged_bytes = flip_bit_in_first_batch(&get_segment_path(&cluster, 0));
    cluster.start_server(0, RestartDisk::default()).unwrap();
    live_match.play_until("the damage is found", || has_logged(&cluster, 0, "discarded the WAL"));
    live_match.play_for(Duration::from_secs(1));
    let quarantined_path = get_quarantined_path(&cluster, 0);
    assert!(fs::read(&quarantined_path).unwrap() == damaged_bytes);

    (1..3).for_each(|index| cluster.start_server(index, RestartDisk::default()).unwrap());
    live_match.play_until("the damaged WAL is deleted", || !quarantined_path.exists());
    assert_first_server_has_a_copy(&mut cluster, &mut live_match);
}

#[test]
fn a_match_whose_three_wals_are_corrupt_resumes_from_their_corrected_quarantines() {
    let (mut cluster, mut live_match) = start_match();
    (0..3).for_each(|index| cluster.kill_server(index));
    let byte_counts = [0, 1, 2].map(|index| flip_bit_in_first_batch(&get_segment_path(&cluster, index)).len());
    (0..3).for_each(|index| cluster.start_server(index, RestartDisk::default()).unwrap());
    cluster.wait_until_ready().unwrap();
    std::thread::sleep(Duration::from_secs(2));
    for (index, byte_count) in byte_counts.into_iter().enumerate() {
        assert!(has_metric_line(&cluster, index, &format!("framelog_wal_quarantined_bytes {byte_count}")));
    }

    (0..3).for_each(|index| cluster.kill_server(index));
    for index in 0..3 {
        fs::rename(get_quarantined_path(&cluster, index), get_segment_path(&cluster, index)).unwrap();
        flip_bit_in_first_batch(&get_segment_path(&cluster, index));
        cluster.start_server(index, RestartDisk::default()).unwrap();
    }
    live_match.play_frames(30);
}

#[test]
fn a_server_starts_with_an_unreadable_sector_in_its_wal() {
    let (mut cluster, mut live_match) = start_match();
    cluster.kill_server(0);
    make_sector_unreadable(&get_segment_path(&cluster, 0), 100).unwrap();
    cluster.start_server(0, RestartDisk::default()).unwrap();
    live_match.play_until("the damage is found", || has_logged(&cluster, 0, "unreadable_bytes=4096"));
    assert_first_server_has_a_copy(&mut cluster, &mut live_match);
}

#[test]
fn a_power_loss_finds_no_gap_where_a_sync_had_failed() {
    let (mut cluster, mut live_match) = start_match();
    // With slow syncs, the error begins between a write and the end of its sync.
    cluster.set_impairments(0, Impairments(vec![Impairment::SlowDisk { fsync_ms: 300.0.into() }]));
    live_match.play_frames(6);
    cluster.set_impairments(0, create_disk_error(Errno::IO));
    live_match.play_until("the server exits", || cluster.poll_exit().is_some());
    cluster.set_impairments(0, Impairments::default());
    for _ in 0..2 {
        cluster.start_server(0, RestartDisk::default()).unwrap();
        live_match.play_until("the server is ready", || cluster.get_api_client(0).is_ready());
        live_match.play_frames(30);
        cluster.power_off_server(0);
    }
    assert!(!has_logged(&cluster, 0, QUARANTINE_WARNING) && !get_quarantined_path(&cluster, 0).exists());
}

#[test]
fn a_server_with_a_full_disk_warns_and_waits_for_space_also_after_a_restart() {
    let (mut cluster, mut live_match) = start_match();
    cluster.set_impairments(0, create_disk_error(Errno::NOSPC));
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.start_server(0, RestartDisk::default()).unwrap();
        }
        live_match.play_until("the metric shows it", || {
            assert_eq!(cluster.poll_exit(), None);
            has_metric_line(&cluster, 0, "framelog_disk_available_bytes 0")
        });
        live_match.play_frames(30);
    }
    assert!(has_logged(&cluster, 0, "almost full") && !cluster.get_api_client(0).is_ready());
    cluster.set_impairments(0, Impairments::default());
    assert_first_server_has_a_copy(&mut cluster, &mut live_match);
}

#[test]
fn a_server_with_a_corrupt_wal_starts_on_a_full_disk_and_waits_for_space() {
    let (mut cluster, mut live_match) = start_match();
    cluster.kill_server(0);
    let mut bytes = fs::read(get_segment_path(&cluster, 0)).unwrap();
    bytes[1000] ^= 1;
    fs::write(get_segment_path(&cluster, 0), bytes).unwrap();
    cluster.set_impairments(0, create_disk_error(Errno::NOSPC));
    cluster.start_server(0, RestartDisk::default()).unwrap();
    live_match.play_until("the server waits for space", || {
        assert_eq!(cluster.poll_exit(), None);
        has_logged(&cluster, 0, "until the disk has space")
    });
    live_match.play_frames(30);
    cluster.set_impairments(0, Impairments::default());
    live_match.play_until("the room is repaired", || has_logged(&cluster, 0, "deleted a damaged WAL"));
    assert_first_server_has_a_copy(&mut cluster, &mut live_match);
}

#[test]
fn a_server_whose_data_directory_is_deleted_exits() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 4)).unwrap();
    let mut live_match = LiveMatch::start(&cluster);
    for index in 0..4 {
        wait_until("the directory is deleted", || fs::remove_dir_all(cluster.get_data_directory(index)).is_ok());
        live_match.play_until("the server exits", || {
            cluster.poll_exit().inspect(|exit| assert_eq!((exit.0, exit.1.code()), (index, Some(2)))).is_some()
        });
        assert!(has_logged(&cluster, index, "deleted"), "{}", cluster.read_log_tail(index));
        if index == 0 {
            live_match.play_frames(30);
        }
    }
}

#[test]
fn the_status_of_a_server_whose_wal_hangs_agrees_with_readyz() {
    let (mut cluster, mut live_match) = start_match();
    cluster.set_impairments(0, create_disk_error(Errno::NOSPC));
    live_match.play_until("/readyz fails", || !cluster.get_api_client(0).is_ready());
    assert!(!cluster.get_api_client(0).fetch_status().unwrap().is_ready);
}
