//! Rooms whose older entries are in history files, while those files are slow or fail.

use std::path::PathBuf;

use framelog_client::{SessionConfig, SessionError, SessionState};
use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_fs::{FileSystem, MemoryFileSystem, read_file};
use framelog_testkit::{SETTINGS, World};

const EIO: i32 = 5;

/// Returns a match that appends 60 KB a second.
fn start_large_match() -> World {
    let settings = SETTINGS.with_seat_count(4).with_tick_hz(120).with_input_bytes(128);
    let mut world = World::with_players(settings, SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
    world.run_for_ms(1500);
    world
}

fn find_entries_path(file_system: &MemoryFileSystem) -> Option<PathBuf> {
    let mut paths = file_system.list_files().into_iter().map(|(path, _)| path);
    paths.find(|path| path.extension().is_some_and(|extension| extension == "entries"))
}

#[test]
fn a_report_that_ends_in_unread_entries_does_not_block_a_recovery_by_all_nodes() {
    for is_disk_lost in [false, true] {
        let mut world = start_large_match();
        world.players[0].set_link_up(false);
        world.run_for_ms(6000);
        assert!(world.file_systems.iter().all(|file_system| find_entries_path(file_system).is_some()));
        world.is_file_worker_running = [false; 3];
        (0..3)
            .for_each(|index| if is_disk_lost && index == 0 { world.wipe_node(0) } else { world.restart_node(index) });
        world.players[0].set_link_up(true);
        world.players[1..].iter_mut().for_each(|player| player.set_rtt_ms(100));
        world.measure_for_ms(3000);
        assert!(world.players[1].stats.confirmed_frame_count > 60, "is_disk_lost = {is_disk_lost}");
    }
}

#[test]
fn a_repair_writes_again_what_the_failed_sync_of_a_flush_has_discarded() {
    let mut world = start_large_match();
    world.run_for_ms(12_000);
    let (leader, wiped) = (world.get_leader(), (world.get_leader() + 1) % 3);
    world.wipe_node(wiped);
    let file_system = world.file_systems[wiped].clone();
    let path = (0..5000).find_map(|_| {
        world.run_for_ms(1);
        find_entries_path(&file_system)
    });
    let path = path.expect("the repair writes a run");

    // The repair waits for its sources while a flush fails. Linux reports a failed writeback to one sync only.
    world.is_file_worker_running = [0, 1, 2].map(|index| index == wiped);
    file_system.set_write_errno(Some(EIO));
    file_system.open_file(&path).unwrap().sync().unwrap_err();
    world.run_for_ms(4000);
    file_system.set_write_errno(None);
    world.is_file_worker_running = [true; 3];
    let source = &world.file_systems[leader];
    let expected = read_file(source, &find_entries_path(source).unwrap()).unwrap();
    world.run_for_ms(5000);

    file_system.drop_unsynced_writes();
    assert!(read_file(&file_system, &path).unwrap().starts_with(&expected));
}

#[test]
fn the_reported_frame_count_does_not_fall_to_the_checkpoint_after_a_recovery_from_two_servers() {
    let mut world = start_large_match();
    world.run_for_ms(6000);
    let request = ApiRequest::InspectRoom { room_id: world.get_room().room_id };
    let ApiResponse::Room(earlier) = world.call_api(request.clone()) else { panic!("the room is unavailable") };
    world.players.iter_mut().for_each(|player| player.set_rtt_ms(500));
    world.is_running[2] = false;
    (0..2).for_each(|index| world.restart_node(index));
    let mut answer_count = 0;
    for _ in 0..100 {
        world.send_api_request(request.clone());
        world.run_for_ms(50);
        while let Some((_, response)) = world.get_node(0).poll_api_response() {
            let ApiResponse::Room(info) = response else { continue };
            assert!(info.frame_count >= earlier.frame_count, "{} after {}", info.frame_count, earlier.frame_count);
            answer_count += 1;
        }
    }
    assert!(answer_count > 0);
}

#[test]
fn clients_that_need_a_lost_prefix_time_out_while_the_match_goes_on() {
    let mut world = start_large_match();
    world.run_for_ms(6000);
    world.players.iter_mut().for_each(|player| player.change_probability = 0.0);
    for file_system in &world.file_systems {
        file_system.remove_file(&find_entries_path(file_system).unwrap()).unwrap();
    }
    let indices = [world.add_spectator(0), world.add_player(&world.get_token(0), SessionConfig::default())];
    (0..SessionConfig::default().pause_timeout_ms / 4 + 1000).for_each(|_| world.run_step(4000));
    for index in indices {
        let state = world.players[index].session.get_state();
        assert!(matches!(state, SessionState::Failed(SessionError::TimedOut { .. })), "client {index}: {state:?}");
    }
    assert!(!world.players[1].session.is_closed());
}

/// Flips a bit early in the entries file of node `index`, and returns the file's earlier content.
fn corrupt_entries(world: &World, index: usize) -> Vec<u8> {
    let (file_system, path) = (&world.file_systems[index], find_entries_path(&world.file_systems[index]).unwrap());
    let content = read_file(file_system, &path).unwrap();
    file_system.flip_bit(&path, 8 * 20_000);
    content
}

fn has_entries(world: &World, index: usize, expected: &[u8]) -> bool {
    let file_system = &world.file_systems[index];
    read_file(file_system, &find_entries_path(file_system).unwrap()).unwrap().starts_with(expected)
}

#[test]
fn a_drain_completes_only_after_both_other_voters_have_intact_history_files() {
    for drained_index in 0..3 {
        let mut world = start_large_match();
        world.run_for_ms(10_000);
        let other_indices = [(drained_index + 1) % 3, (drained_index + 2) % 3];
        let contents = other_indices.map(|index| corrupt_entries(&world, index));
        let now_us = world.now_us;
        world.get_node(drained_index).begin_drain(now_us);
        while !world.get_node(drained_index).is_drained() {
            assert!(world.now_us < now_us + 10_000_000, "node {drained_index} is not drained after 10 s");
            world.run_for_ms(1);
        }
        for (index, expected) in other_indices.into_iter().zip(contents) {
            assert!(has_entries(&world, index, &expected), "node {drained_index} has drained beside node {index}");
        }
    }
}

#[test]
fn corrupt_history_files_that_no_client_reads_are_repaired_within_11_minutes() {
    let mut world = start_large_match();
    world.run_for_ms(6000);
    world.players.iter_mut().for_each(|player| player.change_probability = 0.0);
    let contents = [0, 1].map(|index| corrupt_entries(&world, index));
    while !(0..2).all(|index| has_entries(&world, index, &contents[index])) {
        assert!(world.now_us < 680_000_000, "the files are still corrupt");
        (0..2500).for_each(|_| world.run_step(4000));
    }
    assert!(!world.players[0].session.is_closed());
}
