//! The end of a match through restarts and drains.

use framelog_client::{RoomSettings, SessionState};
use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_testkit::{Restart, SETTINGS, World};

const DRAIN_TIMEOUT_US: u64 = 3_000_000;

fn end_room(world: &mut World) -> ApiResponse {
    world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id })
}

fn find_leader(world: &mut World) -> usize {
    let room_id = world.get_room().room_id;
    (0..3).find(|&index| world.get_node(index).get_room(room_id).unwrap().get_replica().is_leader()).unwrap()
}

/// Has `leader` append the end of the room, and stops it. No follower receives that entry.
fn propose_end(world: &mut World, leader: usize) {
    let (room_id, now_us) = (world.get_room().room_id, world.now_us);
    let get_length =
        |world: &mut World| world.get_node(leader).get_room(room_id).unwrap().get_replica().get_log().get_length();
    let old_length = get_length(world);
    world.get_node(leader).handle_api_request(now_us, 0, ApiRequest::EndRoom { room_id });
    while get_length(world) == old_length {
        world.run_step(100);
    }
    world.is_running = [false; 3];
    world.run_for_ms(1);
    world.is_running = [0, 1, 2].map(|index| index != leader);
}

/// Has the leader end the room, and returns its index as soon as it has committed the end.
fn commit_end(world: &mut World) -> usize {
    let (room_id, now_us) = (world.get_room().room_id, world.now_us);
    let leader = find_leader(world);
    world.get_node(leader).handle_api_request(now_us, 0, ApiRequest::EndRoom { room_id });
    while world.get_node(leader).get_room(room_id).unwrap().get_end_length().is_none() {
        world.run_for_ms(1);
    }
    leader
}

fn begin_drain(world: &mut World, index: usize) {
    let now_us = world.now_us;
    world.get_node(index).begin_drain(now_us);
}

fn describe_remainder(world: &mut World, index: usize) -> String {
    world.get_node(index).get_drain_interruption().map(|error| error.to_string()).unwrap_or_default()
}

#[test]
fn followers_learn_of_the_committed_end_within_one_hop() {
    let mut world = World::with_room(SETTINGS, Vec::new());
    let leader = commit_end(&mut world);
    world.is_running[leader] = false;
    world.run_for_ms(2);
    [1, 2].into_iter().for_each(|offset| world.restart_node((leader + offset) % 3));
    world.run_for_ms(3000);
    assert!(matches!(end_room(&mut world), ApiResponse::Room(info) if info.has_ended()));
}

#[test]
fn the_only_log_of_a_room_recovers_without_a_client_before_the_other_nodes_are_ready() {
    for has_end in [true, false] {
        let mut world = World::with_room(SETTINGS.with_join_timeout_ms(60_000), Vec::new());
        let survivor = if has_end { commit_end(&mut world) } else { 0 };
        let others = [1, 2].map(|offset| (survivor + offset) % 3);
        world.restart_node(survivor);
        world.is_running = [0, 1, 2].map(|index| index == survivor);
        world.run_for_ms(6000);
        world.is_running = [true; 3];
        // The first batch holds the boot id, so these two disks look as if the room never reached them.
        others.into_iter().for_each(|index| world.disks[index].truncate(1));
        world.start_nodes(others, Restart::Reboot);
        let is_ready = (0..5000).any(|_| {
            world.run_for_ms(1);
            others.iter().all(|&index| world.get_node(index).check_readiness().is_ok())
        });
        let room_id = world.get_room().room_id;
        let has_copy = |index| {
            world.get_node(index).get_room(room_id).is_some_and(|room| room.get_replica().get_log().get_length() > 0)
        };
        assert_eq!((is_ready, others.map(has_copy)), (true, [true; 2]));
        assert!(matches!(end_room(&mut world), ApiResponse::Room(_)));
    }
}

#[test]
fn a_node_that_returns_after_the_retention_serves_no_end_that_never_committed() {
    let mut world = World::with_room(SETTINGS, Vec::new());
    let (room_id, leader) = (world.get_room().room_id, find_leader(&mut world));
    propose_end(&mut world, leader);
    world.run_for_ms(1000);
    assert!(matches!(end_room(&mut world), ApiResponse::Room(info) if info.has_ended()));
    // 65 minutes exceed the retention and the lifetime of a tombstone.
    (0..390_000).for_each(|_| world.run_step(10_000));
    world.restart_node(leader);
    world.is_running = [true; 3];
    world.run_for_ms(10_000);
    let response = world.call_api(ApiRequest::InspectRoom { room_id });
    assert!(!matches!(response, ApiResponse::Room(_)), "{response:?}");
}

#[test]
fn the_last_replica_waits_one_window_for_a_player_that_lacks_the_end() {
    for does_downlink_recover in [true, false] {
        let mut world = World::start_match();
        let leader = world.get_leader();
        world.players[0].downlink.is_blocked = [true; 3];
        end_room(&mut world);
        (0..3).for_each(|index| begin_drain(&mut world, index));
        world.run_for_ms(17_000);
        assert!(describe_remainder(&mut world, leader).contains("the last frames of 1 ended rooms"));
        assert_eq!(world.get_node(leader).find_drain_failure(DRAIN_TIMEOUT_US), None);
        world.players[0].downlink.is_blocked = [!does_downlink_recover; 3];
        world.run_for_ms(if does_downlink_recover { 2000 } else { 6000 });
        assert_eq!(world.players[0].session.get_state() == SessionState::Ended, does_downlink_recover);
        assert!(!describe_remainder(&mut world, leader).contains("last frames"));
    }
}

#[test]
fn a_drain_is_blocked_while_a_paused_match_needs_the_log_even_after_a_restart() {
    for is_restarted in [false, true] {
        let mut world = World::start_match();
        world.is_running = [true, false, false];
        if is_restarted {
            world.restart_node(0);
        }
        world.run_for_ms(4000);
        begin_drain(&mut world, 0);
        world.run_for_ms(2500);
        assert_eq!(world.get_node(0).find_drain_failure(DRAIN_TIMEOUT_US), None);
        world.run_for_ms(1000);
        let error = world.get_node(0).find_drain_failure(DRAIN_TIMEOUT_US).unwrap();
        assert!(!error.requires_exit(), "{error}");
        let message = error.to_string();
        assert!(message.contains("no progress for 3 s") && message.contains("live rooms"), "{message}");
    }
}

#[test]
fn a_log_without_leader_or_client_blocks_a_drain_only_while_a_member_is_silent() {
    for has_frames in [false, true] {
        let mut world = if has_frames { World::start_match() } else { World::with_room(SETTINGS, Vec::new()) };
        world.players.clear();
        [1, 2].into_iter().for_each(|index| world.wipe_node(index));
        world.restart_node(0);
        world.is_running[2] = !has_frames;
        world.run_for_ms(3000);
        begin_drain(&mut world, 0);
        world.run_for_ms(4000);
        assert_eq!(world.get_node(0).is_drained(), !has_frames, "{}", describe_remainder(&mut world, 0));
        world.is_running[2] = true;
        world.run_for_ms(7000);
        assert!(world.get_node(0).is_drained(), "{}", describe_remainder(&mut world, 0));
    }
}

#[test]
fn a_drain_waits_for_the_only_log_of_a_room_that_nobody_has_joined() {
    let mut world = World::with_room(SETTINGS, Vec::new());
    world.wipe_node(1);
    world.is_running[2] = false;
    world.restart_node(0);
    world.run_for_ms(3000);
    begin_drain(&mut world, 0);
    world.run_for_ms(4000);
    assert!(describe_remainder(&mut world, 0).contains("live rooms"));
}

#[test]
fn a_node_is_not_drained_at_any_moment_at_which_a_replay_is_not_handed_over() {
    let mut world = World::start_match();
    world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id });
    begin_drain(&mut world, 0);
    world.run_for_ms(3000);
    assert!(world.get_node(0).is_drained());
    [1, 2].into_iter().for_each(|index| begin_drain(&mut world, index));
    for _ in 0..2000 {
        world.run_for_ms(1);
        let node = world.get_node(0);
        assert!(!node.is_drained() || node.get_cluster().is_archive_handed_over());
    }
    assert!(!world.get_node(0).is_drained());
}

#[test]
fn a_replica_that_outlives_its_record_and_the_other_replicas_keeps_no_node_unready() {
    let mut world = World::with_players(SETTINGS.with_reconnect_window_ms(600_000), Default::default());
    world.replay_retention_s = 60;
    world.restart_node(2);
    world.run_for_ms(5000);
    world.players[0].downlink.is_blocked = [true; 3];
    end_room(&mut world);
    world.run_for_ms(3000);
    // The player finishes at the other two nodes, which then retire their replicas.
    world.is_running[2] = false;
    world.players[0].downlink.is_blocked = [false; 3];
    world.run_for_ms(90_000);
    let room_id = world.get_room().room_id;
    assert!((0..2).all(|index| world.get_node(index).get_room(room_id).is_none()));
    world.is_running[2] = true;
    world.restart_node(0);
    world.run_for_ms(20_000);
    world.get_node(0).check_readiness().unwrap();
    assert!(world.get_node(2).get_room(room_id).is_none());
}

#[test]
fn an_ended_room_leaves_the_scans_once_its_players_have_finished_and_retires_on_time() {
    let mut world = World::with_players(SETTINGS, Default::default());
    let count_rooms = |world: &mut World| {
        let metrics = world.get_node(0).get_metrics();
        [metrics.ended_room_count, metrics.idle_room_count, metrics.tombstone_count]
    };
    world.run_for_ms(2000);
    world.players[0].downlink.is_blocked = [true; 3];
    end_room(&mut world);
    world.run_for_ms(5000);
    assert_eq!(count_rooms(&mut world), [1, 0, 0]);
    world.players[0].downlink.is_blocked = [false; 3];
    world.run_for_ms(5000);
    assert_eq!(count_rooms(&mut world), [1, 1, 0]);
    world.run_for_ms(49_000);
    assert_eq!(count_rooms(&mut world), [1, 1, 0]);
    world.run_for_ms(1100);
    assert_eq!(count_rooms(&mut world), [0, 0, 1]);
}

/// Returns a match of about 40 KB that has just ended, and whose player 0 has received nothing in its last second, and a
/// spectator's token for it.
fn end_match_beside_an_absent_player() -> (World, String) {
    let mut world = World::with_players(RoomSettings::new(2, 60, 64).with_frame_limit(100_000), Default::default());
    world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
    world.run_for_ms(6000);
    world.players[0].downlink.is_blocked = [true; 3];
    world.run_for_ms(1000);
    let request = ApiRequest::CreateSpectatorToken { room_id: world.get_room().room_id, delay_ms: 0 };
    let ApiResponse::SpectatorToken(token) = world.call_api(request) else { panic!("no spectator token was issued") };
    end_room(&mut world);
    (world, token)
}

fn list_log_sizes(world: &mut World) -> [usize; 3] {
    [0, 1, 2].map(|index| world.get_node(index).get_metrics().log_byte_count)
}

fn count_history_files(world: &World) -> usize {
    let files = world.file_systems.iter().flat_map(|file_system| file_system.list_files());
    files.filter(|(path, _)| path.starts_with("/history")).count()
}

#[test]
fn an_ended_room_frees_its_entries_once_its_players_have_finished_and_still_serves_all_of_them() {
    let (mut world, spectator_token) = end_match_beside_an_absent_player();
    world.run_for_ms(5000);
    let sizes = list_log_sizes(&mut world);
    assert!(sizes.iter().all(|size| *size > 30_000), "{sizes:?}");
    world.players[0].downlink.is_blocked = [false; 3];
    world.run_for_ms(5000);
    let sizes = list_log_sizes(&mut world);
    assert!(sizes.iter().all(|size| *size < 8000), "{sizes:?}");

    let spectator = world.add_player(&spectator_token, Default::default());
    world.run_for_ms(10_000);
    assert_eq!(world.players[spectator].get_confirmed_frame_count(), world.players[1].get_confirmed_frame_count());
    world.assert_histories_agree();
    assert_eq!(count_history_files(&world), 6);
    world.run_for_ms(100_000);
    assert_eq!(count_history_files(&world), 0);
}

#[test]
fn a_node_that_has_lost_the_history_files_of_an_ended_room_restores_them_and_becomes_ready() {
    let (mut world, _) = end_match_beside_an_absent_player();
    world.players[0].downlink.is_blocked = [false; 3];
    world.run_for_ms(8000);
    assert_eq!(count_history_files(&world), 6);
    world.restart_node(0);
    assert_eq!(count_history_files(&world), 4);
    world.run_for_ms(8000);
    assert_eq!((count_history_files(&world), world.get_node(0).get_metrics().incomplete_history_count), (6, 0));
    assert!(world.get_node(0).check_readiness().is_ok());
}

#[test]
fn two_of_three_servers_that_drain_together_exit_one_at_a_time_while_the_match_goes_on() {
    for (staying_index, skew_ms) in (0..3).flat_map(|index| [0, 300, 950].map(|skew_ms| (index, skew_ms))) {
        let mut world = World::start_match();
        let mut draining_indices = vec![(staying_index + 1) % 3, (staying_index + 2) % 3];
        begin_drain(&mut world, draining_indices[0]);
        world.run_for_ms(skew_ms);
        begin_drain(&mut world, draining_indices[1]);
        let deadline_us = world.now_us + 30_000_000;
        while !draining_indices.is_empty() {
            assert!(world.now_us < deadline_us, "nodes {draining_indices:?} still drain; skew_ms = {skew_ms}");
            world.run_for_ms(1);
            let Some(position) = draining_indices.iter().position(|index| world.get_node(*index).is_drained()) else {
                continue;
            };
            let index = draining_indices.remove(position);
            world.is_running[index] = false;
            for _ in 0..4000 {
                world.run_for_ms(1);
                assert!(
                    draining_indices.iter().all(|index| !world.get_node(*index).is_drained()),
                    "skew_ms = {skew_ms}"
                );
            }
            world.measure_for_ms(1000);
            assert!(world.players[0].stats.confirmed_frame_count > 50, "skew_ms = {skew_ms}");
            world.wipe_node(index);
            world.is_running[index] = true;
        }
        world.assert_histories_agree();
    }
}

#[test]
fn a_room_that_was_created_during_a_drain_goes_on_with_that_node_after_another_fails() {
    for failed_index in [0, 1] {
        let mut world = World::start_match();
        world.run_for_ms(3000);
        begin_drain(&mut world, 2);
        world.run_for_ms(150);
        let (players, metadata, seat_groups, idempotency_key, leader_preference) = Default::default();
        let settings = SETTINGS.with_join_timeout_ms(600_000);
        let request =
            ApiRequest::CreateRoom { players, metadata, settings, seat_groups, idempotency_key, leader_preference };
        let ApiResponse::Created(room) = world.call_api(request) else { panic!("the room was not created") };
        world.is_running[failed_index] = false;
        world.run_for_ms(3000);
        let response = world.call_api(ApiRequest::EndRoom { room_id: room.room_id });
        assert!(matches!(response, ApiResponse::Room(_)), "node {failed_index} has failed: {response:?}");
    }
}
