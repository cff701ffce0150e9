//! Disks that return to a running host as something else than what its server last wrote.
//!
//! The players are offline while the servers restart. Their receipts thus protect nothing, and only the markers do.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use framelog_client::{Refusal, SessionError, SessionState};
use framelog_runner::{ApiCallError, ClusterOptions, LocalCluster};
use framelog_scenario::{DiskState, RestartDisk};
use framelog_server::api::{ListRoomsRequest, ReadResultsRequest};

use crate::support::{PROGRAM, wait_until};
use crate::whole_matches::WholeMatches;

const ROOM_COUNT: usize = 3;
const BACKUP: RestartDisk = RestartDisk { state: DiskState::Snapshot, snapshot_id: 0 };
const NEWEST_DISK: RestartDisk = RestartDisk { state: DiskState::Snapshot, snapshot_id: 1 };
const EMPTY: RestartDisk = RestartDisk { state: DiskState::Empty, snapshot_id: 0 };
const INTACT: RestartDisk = RestartDisk { state: DiskState::Intact, snapshot_id: 0 };

/// Returns three killed servers. Only servers 0 and 1 have the players' last second of frames, and no [`BACKUP`] has
/// it. The WAL of server 0 has two segments, and that second is in the newer one.
fn kill_servers_after_backup() -> (LocalCluster, WholeMatches) {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let matches = WholeMatches::start(&cluster, ROOM_COUNT);
    cluster.start_server(0, INTACT).unwrap();
    cluster.wait_until_ready().unwrap();
    (0..3).for_each(|index| cluster.snapshot_disk(index, BACKUP.snapshot_id).unwrap());
    matches.wait_for_frames(10);
    cluster.kill_server(2);
    matches.wait_for_frames(60);
    matches.set_online(|_| false);
    (0..2).for_each(|index| cluster.kill_server(index));
    (0..3).for_each(|index| cluster.snapshot_disk(index, NEWEST_DISK.snapshot_id).unwrap());
    (cluster, matches)
}

/// Returns the sum of a metric's series on the running servers among `indices`.
fn sum_metric(cluster: &LocalCluster, indices: &[usize], name: &str) -> u64 {
    let fetch_metrics = |index: &usize| {
        wait_until("the server has replayed its WAL", || {
            cluster.get_api_client(*index).fetch_metrics().is_ok_and(|text| text.contains("framelog_ready{"))
        });
        cluster.get_api_client(*index).fetch_metrics().unwrap()
    };
    let text: String = indices.iter().map(fetch_metrics).collect();
    let series = text.lines().filter_map(|line| line.split_once(' '));
    series.filter(|(key, _)| key.split('{').next() == Some(name)).map(|(_, value)| value.parse::<u64>().unwrap()).sum()
}

fn get_error_code<T>(result: Result<T, ApiCallError>) -> Option<(u16, String)> {
    match result {
        Err(ApiCallError::Refused { status, detail, .. }) => Some((status, detail.code)),
        _ => None,
    }
}

fn list_segments(data_directory: &Path) -> Vec<PathBuf> {
    let mut paths =
        Vec::from_iter(fs::read_dir(data_directory.join("wal")).unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    assert_eq!(paths.len(), 2, "{paths:?}");
    paths
}

/// Asserts that server 0, which runs, recovers no room with the lagging server 2, and that the matches finish unchanged
/// once server 1 is back.
fn assert_pause_until_all_return(mut cluster: LocalCluster, matches: WholeMatches, expected_outdated_count: u64) {
    cluster.start_server(2, INTACT).unwrap();
    assert_eq!(sum_metric(&cluster, &[0, 2], "framelog_disk_outdated"), expected_outdated_count);
    let error = get_error_code(cluster.get_api_client(2).inspect_room(&matches.room_ids[0]));
    assert_eq!(error.map(|(status, _)| status), Some(503));
    assert_eq!(sum_metric(&cluster, &[0, 2], "framelog_led_rooms"), 0);
    cluster.start_server(1, INTACT).unwrap();
    matches.set_online(|_| true);
    matches.finish(cluster.get_api_client(2));
}

#[test]
fn one_restored_disk_changes_no_frame() {
    let (mut cluster, matches) = kill_servers_after_backup();
    cluster.start_server(0, BACKUP).unwrap();
    assert_pause_until_all_return(cluster, matches, 1);
}

#[test]
fn a_wal_without_its_oldest_or_newest_segment_changes_no_frame() {
    let remove_segment = |segment_index: usize| {
        let (mut cluster, matches) = kill_servers_after_backup();
        fs::remove_file(&list_segments(&cluster.get_data_directory(0))[segment_index]).unwrap();
        cluster.start_server(0, INTACT).unwrap();
        assert_pause_until_all_return(cluster, matches, 1);
    };
    std::thread::scope(|scope| (0..2).for_each(|index| _ = scope.spawn(move || remove_segment(index))));
}

/// Moves the data directory of server 0 to another path, and leaves a link to it.
fn move_data_directory(cluster: &LocalCluster) {
    let (path, new_path) = (cluster.get_data_directory(0), cluster.get_data_directory(0).with_file_name("copy"));
    fs::rename(&path, &new_path).unwrap();
    std::os::unix::fs::symlink(new_path, path).unwrap();
}

#[test]
fn an_old_copy_of_the_directory_under_another_path_changes_no_frame() {
    let (mut cluster, matches) = kill_servers_after_backup();
    cluster.prepare_disk(0, BACKUP).unwrap();
    move_data_directory(&cluster);
    cluster.start_server(0, INTACT).unwrap();
    assert_pause_until_all_return(cluster, matches, 1);
}

#[test]
fn a_moved_directory_recovers_with_one_other_server() {
    let (mut cluster, matches) = kill_servers_after_backup();
    move_data_directory(&cluster);
    [0, 2].into_iter().for_each(|index| cluster.start_server(index, INTACT).unwrap());
    matches.set_online(|_| true);
    matches.finish(cluster.get_api_client(2));
    assert_eq!(sum_metric(&cluster, &[0], "framelog_disk_verified_restarts"), 2);
}

/// The marker cannot tell this copy from a backup that is restored after a run with another marker directory or user.
#[test]
fn a_copy_that_matches_its_marker_needs_both_others() {
    let (mut cluster, matches) = kill_servers_after_backup();
    cluster.start_server(0, NEWEST_DISK).unwrap();
    assert_pause_until_all_return(cluster, matches, 0);
}

#[test]
fn a_directory_that_is_restored_in_place_after_a_run_without_its_marker_needs_both_others() {
    let (mut cluster, matches) = kill_servers_after_backup();
    let (directory, marker_directory) = (cluster.get_data_directory(0), cluster.get_marker_directory(0));
    let (backup, hidden_markers) = (directory.with_file_name("backup"), marker_directory.with_file_name("hidden"));
    let copy_files = |source: &Path, destination: &Path| {
        assert!(Command::new("cp").arg("-a").arg(source.join(".")).arg(destination).status().unwrap().success());
    };
    copy_files(&directory, &backup);
    fs::rename(&marker_directory, &hidden_markers).unwrap();
    cluster.start_server(0, INTACT).unwrap();
    assert_eq!(sum_metric(&cluster, &[0], "framelog_disk_verified_restarts"), 0);
    cluster.kill_server(0);
    fs::remove_dir_all(&marker_directory).unwrap();
    fs::rename(&hidden_markers, &marker_directory).unwrap();
    ["wal", "registry"].into_iter().for_each(|name| fs::remove_dir_all(directory.join(name)).unwrap());
    copy_files(&backup, &directory);
    cluster.start_server(0, INTACT).unwrap();
    assert_pause_until_all_return(cluster, matches, 0);
}

#[test]
fn a_corrupt_wal_is_outdated_after_a_reboot() {
    let (mut cluster, matches) = kill_servers_after_backup();
    cluster.power_off_server(0);
    cluster.prepare_disk(0, INTACT).unwrap();
    let segment_path = &list_segments(&cluster.get_data_directory(0))[1];
    let mut bytes = fs::read(segment_path).unwrap();
    bytes[35] ^= 1;
    fs::write(segment_path, bytes).unwrap();
    cluster.start_server(0, INTACT).unwrap();
    assert_pause_until_all_return(cluster, matches, 1);
}

#[test]
fn two_outdated_disks_are_still_no_logs_after_a_reboot() {
    let (mut cluster, matches) = kill_servers_after_backup();
    lose_matches(&mut cluster, &matches, [BACKUP, BACKUP, INTACT]);
    (0..3).for_each(|index| cluster.power_off_server(index));
    (0..3).for_each(|index| cluster.start_server(index, INTACT).unwrap());
    cluster.wait_until_ready().unwrap();
    // A recovery by all would begin after 750 ms.
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(sum_metric(&cluster, &[0, 1, 2], "framelog_led_rooms"), 0);
    for room_id in &matches.room_ids {
        wait_until("the room is lost", || {
            get_error_code(cluster.get_api_client(0).inspect_room(room_id)) == Some((410, "room_lost".into()))
        });
    }
}

#[test]
fn a_marker_that_is_deleted_while_its_server_runs_is_stored_again() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    fs::remove_dir_all(cluster.get_marker_directory(0)).unwrap();
    wait_until("the server has reported it", || {
        fs::read_to_string(cluster.get_log_path(0)).unwrap().contains("so it is stored again")
    });
    cluster.start_server(0, INTACT).unwrap();
    assert_eq!(sum_metric(&cluster, &[0], "framelog_disk_verified_restarts"), 1);
}

#[test]
fn a_rebooted_server_needs_both_others() {
    let (mut cluster, matches) = kill_servers_after_backup();
    cluster.power_off_server(0);
    cluster.start_server(0, INTACT).unwrap();
    assert_pause_until_all_return(cluster, matches, 0);
}

#[test]
fn the_wal_of_another_cluster_changes_no_frame() {
    let (mut cluster, matches) = kill_servers_after_backup();
    let (other_cluster, _) = kill_servers_after_backup();
    let wal_path = cluster.get_data_directory(0).join("wal");
    fs::remove_dir_all(&wal_path).unwrap();
    fs::rename(other_cluster.get_data_directory(0).join("wal"), wal_path).unwrap();
    cluster.start_server(0, INTACT).unwrap();
    assert_pause_until_all_return(cluster, matches, 0);
}

#[test]
fn the_right_volume_is_verified_after_a_start_on_an_empty_one() {
    let (mut cluster, matches) = kill_servers_after_backup();
    let (path, unmounted_path) =
        (cluster.get_data_directory(0), cluster.get_data_directory(0).with_file_name("unmounted"));
    fs::rename(&path, &unmounted_path).unwrap();
    cluster.start_server(0, EMPTY).unwrap();
    cluster.start_server(2, INTACT).unwrap();
    assert!(cluster.get_api_client(2).inspect_room(&matches.room_ids[0]).is_err());
    assert_eq!(sum_metric(&cluster, &[0, 2], "framelog_led_rooms"), 0);
    cluster.prepare_disk(0, EMPTY).unwrap();
    fs::rename(unmounted_path, path).unwrap();
    cluster.start_server(0, INTACT).unwrap();
    matches.set_online(|_| true);
    matches.finish(cluster.get_api_client(2));
}

#[test]
fn the_right_disks_resume_their_matches_after_reboots_and_a_start_on_backups() {
    let (mut cluster, matches) = kill_servers_after_backup();
    (0..3).for_each(|index| cluster.power_off_server(index));
    (0..2).for_each(|index| cluster.start_server(index, BACKUP).unwrap());
    assert!(cluster.get_api_client(0).inspect_room(&matches.room_ids[0]).is_err());
    (0..3).for_each(|index| cluster.start_server(index, NEWEST_DISK).unwrap());
    matches.set_online(|_| true);
    matches.finish(cluster.get_api_client(2));
}

/// Starts the servers on `disks`, and waits until each room is reported as lost. Returns the partial replays' lengths.
fn lose_matches(cluster: &mut LocalCluster, matches: &WholeMatches, disks: [RestartDisk; 3]) -> Vec<usize> {
    (0..3).for_each(|index| cluster.start_server(index, disks[index]).unwrap());
    let api_client = cluster.get_api_client(0);
    for room_id in &matches.room_ids {
        wait_until("the room is lost", || {
            let result = api_client.inspect_room(room_id);
            assert!(result.is_err(), "the room runs on disks that lack confirmed frames: {result:?}");
            get_error_code(result) == Some((410, "room_lost".into()))
        });
        assert_eq!(get_error_code(api_client.download_replay(room_id)), Some((410, "room_lost".into())));
    }
    matches.compare_with_replays(|room_id| api_client.download_partial_replay(room_id).ok())
}

#[test]
fn three_restored_disks_end_their_matches_explicitly() {
    let (mut cluster, matches) = kill_servers_after_backup();
    let frame_counts = lose_matches(&mut cluster, &matches, [BACKUP; 3]);
    assert!(frame_counts.iter().all(|frame_count| *frame_count > 0), "{frame_counts:?}");
    matches.set_online(|_| true);
    matches.wait_for_final_state(SessionState::Failed(SessionError::Refused(Refusal::RoomLost)));
    cluster.wait_until_ready().unwrap();
    let api_client = cluster.get_api_client(1);
    wait_until("the feed has the lost rooms", || {
        let page = api_client.read_results(&ReadResultsRequest::default());
        page.is_ok_and(|page| page.has_gap && matches.room_ids.iter().all(|room_id| page.lost_rooms.contains(room_id)))
    });
    wait_until("each loss is counted", || {
        sum_metric(&cluster, &[0, 1, 2], "framelog_lost_rooms_total") == ROOM_COUNT as u64
    });
    assert!(api_client.read_results(&ReadResultsRequest::default()).unwrap().rooms.is_empty());
    let listed_rooms = api_client.list_rooms(&ListRoomsRequest::default()).unwrap().rooms;
    assert_eq!(listed_rooms, []);
}

#[test]
fn two_restored_disks_change_no_frame_and_the_result_wins_once_a_newest_disk_returns() {
    let (mut cluster, matches) = kill_servers_after_backup();
    let short_counts = lose_matches(&mut cluster, &matches, [BACKUP, BACKUP, INTACT]);
    let api_client = cluster.get_api_client(2).clone();
    let count_listed_rooms = || api_client.list_rooms(&ListRoomsRequest::default()).ok().map(|page| page.rooms.len());
    wait_until("no lost room is listed", || count_listed_rooms() == Some(0));
    cluster.start_server(0, NEWEST_DISK).unwrap();
    wait_until("the rooms are listed again", || count_listed_rooms() == Some(ROOM_COUNT));
    wait_until("the rooms run", || matches.room_ids.iter().all(|room_id| api_client.inspect_room(room_id).is_ok()));
    matches.set_online(|_| true);
    matches.finish(&api_client);
    assert!(short_counts.iter().zip(matches.count_frames()).all(|(short_count, count)| *short_count < count));
    let error = get_error_code(api_client.download_partial_replay(&matches.room_ids[0]));
    assert_eq!(error, Some((409, "room_not_lost".into())));
    let results = api_client.read_results(&ReadResultsRequest::default()).unwrap().rooms;
    assert!(matches.room_ids.iter().all(|room_id| results.iter().any(|room| room.room_id == *room_id)));
}

#[test]
fn a_disk_that_returns_extends_the_partial_replay() {
    let (mut cluster, matches) = kill_servers_after_backup();
    let short_counts = lose_matches(&mut cluster, &matches, [BACKUP; 3]);
    cluster.start_server(0, NEWEST_DISK).unwrap();
    wait_until("the partial replays are longer", || {
        let api_client = cluster.get_api_client(2);
        let counts = matches.compare_with_replays(|room_id| api_client.download_partial_replay(room_id).ok());
        counts.iter().zip(&short_counts).all(|(count, short_count)| count > short_count)
    });
}

#[test]
fn connected_players_are_told_of_a_loss_and_its_partial_replay_outlasts_a_deploy_with_empty_disks() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let matches = WholeMatches::start(&cluster, ROOM_COUNT);
    (0..2).for_each(|index| cluster.kill_server(index));
    (0..2).for_each(|index| cluster.start_server(index, EMPTY).unwrap());
    matches.wait_for_final_state(SessionState::Failed(SessionError::Refused(Refusal::RoomLost)));
    for index in [2, 1, 0] {
        cluster.wait_until_ready().unwrap();
        cluster.terminate_server(index);
        wait_until("the server has drained", || {
            cluster.poll_exit().inspect(|(_, status)| assert!(status.success())).is_some()
        });
        cluster.start_server(index, EMPTY).unwrap();
    }
    cluster.wait_until_ready().unwrap();
    let api_client = cluster.get_api_client(1);
    let counts = matches.compare_with_replays(|room_id| api_client.download_partial_replay(room_id).ok());
    // The surviving server may not have heard that the last frames were committed.
    assert!(
        counts.iter().zip(matches.count_frames()).all(|(count, seen_count)| count + 10 >= seen_count),
        "{counts:?}"
    );
    assert_eq!(get_error_code(api_client.inspect_room(&matches.room_ids[0])), Some((410, "room_lost".into())));
}
