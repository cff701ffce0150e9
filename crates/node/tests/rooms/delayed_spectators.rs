//! A delayed spectator gets its frames evenly, and nothing early.

use framelog_client::{Event, Feature, RoomSettings, SeatSet, SessionConfig};
use framelog_cluster::{ApiError, ApiRequest, ApiResponse};
use framelog_testkit::{SETTINGS, World};

const MAX_GAP_US: u64 = 300_000;

/// Returns a match whose last client is a spectator that has begun to watch.
fn start_match(settings: RoomSettings, delay_ms: u32) -> World {
    let mut world = World::with_players(settings.with_features([Feature::Commands].into()), SessionConfig::default());
    world.add_spectator(delay_ms);
    world.run_for_ms(u64::from(delay_ms) + 1500);
    world.measure_for_ms(0);
    world
}

fn send_commands(world: &mut World, count: usize) {
    for seat in 0..world.players.len() - 1 {
        (0..count).for_each(|_| world.players[seat].session.send_command(seat, &[]).unwrap());
    }
}

#[track_caller]
fn assert_even_playback(world: &World) {
    let stats = &world.players.last().unwrap().stats;
    assert!(
        stats.confirmed_frame_count > 0 && stats.max_receipt_gap_us < MAX_GAP_US,
        "{} us",
        stats.max_receipt_gap_us
    );
}

#[track_caller]
fn assert_spectator_has_ended(world: &World, frame_count: u32) {
    assert_eq!(world.players.last().unwrap().events.last(), Some(&Event::Ended { frame_count }));
}

#[test]
fn delay_outlasts_the_lifetime_of_an_ended_room() {
    let mut world = start_match(SETTINGS.with_tick_hz(10).with_frame_limit(100), 75_000);
    world.run_for_ms(11_000);
    assert_spectator_has_ended(&world, 100);
}

fn run_for_s(world: &mut World, duration_s: u64) {
    (0..duration_s * 500).for_each(|_| world.run_step(2000));
}

/// Returns a match that has just ended, with a spectator that never reaches node 0.
fn end_match_with_spectator(delay_ms: u32) -> World {
    let mut world = World::with_players(SETTINGS.with_tick_hz(10).with_frame_limit(100), SessionConfig::default());
    let index = world.add_spectator(delay_ms);
    world.players[index].uplink.is_blocked[0] = true;
    run_for_s(&mut world, 12);
    world
}

fn count_replicas(world: &mut World) -> usize {
    (0..3).map(|index| world.get_node(index).get_rooms().count()).sum()
}

#[test]
fn replica_that_never_hears_the_spectator_outlasts_its_delay() {
    let mut world = end_match_with_spectator(75_000);
    run_for_s(&mut world, 76);
    assert_spectator_has_ended(&world, 100);
    run_for_s(&mut world, 62);
    assert_eq!(count_replicas(&mut world), 0);
}

#[test]
fn replica_that_hears_no_other_does_not_end_the_room() {
    let mut world = World::with_players(SETTINGS.with_tick_hz(10).with_frame_limit(100), SessionConfig::default());
    let index = world.add_spectator(90_000);
    world.players[index].uplink.is_blocked = [true; 3];
    run_for_s(&mut world, 12);
    (world.has_peer_link[0], world.players[index].uplink.is_blocked) = (false, [true, false, false]);
    run_for_s(&mut world, 70);
    (world.has_peer_link[0], world.players[index].uplink.is_blocked) = (true, [false; 3]);
    run_for_s(&mut world, 21);
    assert_spectator_has_ended(&world, 100);
}

#[test]
fn expired_room_that_a_spectator_keeps_gets_no_record_on_an_empty_disk() {
    let mut world = end_match_with_spectator(3_600_000);
    let room_id = world.get_room().room_id;
    while world.get_node(0).get_cluster().has_result(room_id) {
        world.run_step(10_000);
    }
    for restart_node in [World::wipe_node, World::restart_node] {
        restart_node(&mut world, 2);
        for _ in 0..1000 {
            world.run_step(10_000);
            assert!(!world.get_node(2).get_cluster().has_result(room_id));
        }
        assert!(world.get_node(2).get_room(room_id).unwrap().get_ended_us().is_some());
    }
    assert_eq!(count_replicas(&mut world), 3);
    assert_eq!(world.call_api(ApiRequest::InspectRoom { room_id }), ApiResponse::Error(ApiError::RoomNotFound));
}

#[test]
fn frames_go_on_while_the_leader_waits_for_the_last_checksums() {
    let mut world = start_match(SETTINGS.with_frame_limit(480), 4000);
    world.run_for_ms(2400);
    world.players[1].set_link_up(false);
    world.run_for_ms(6000);
    assert_even_playback(&world);
    assert_spectator_has_ended(&world, 480);
}

#[test]
fn restarts_after_the_end_do_not_start_the_delay_again() {
    for has_disks in [true, false] {
        let mut world = start_match(SETTINGS.with_frame_limit(600), 15_000);
        for index in 0..3 {
            if has_disks {
                world.restart_node(index)
            } else {
                world.wipe_node(index)
            }
            world.run_for_ms(3000);
        }
        world.run_for_ms(1000);
        assert_spectator_has_ended(&world, 600);
    }
}

#[test]
fn restart_of_all_nodes_after_the_end_costs_at_most_a_second_of_the_delay() {
    let mut world = start_match(SETTINGS.with_frame_limit(300), 15_000);
    (0..3).for_each(|index| world.restart_node(index));
    world.run_for_ms(5500);
    assert_spectator_has_ended(&world, 300);
}

#[test]
fn cluster_of_commands_does_not_hold_back_frames() {
    let mut world = start_match(SETTINGS.with_seat_count(4).with_tick_hz(20), 3000);
    for count in [3, 1, 0].into_iter().cycle().take(24) {
        send_commands(&mut world, count);
        world.run_for_ms(450);
    }
    assert_even_playback(&world);
}

#[test]
fn nodes_that_start_from_a_checkpoint_keep_the_delay() {
    let mut world = start_match(SETTINGS.with_seat_count(4).with_input_bytes(128), 20_000);
    world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
    for step in 0..160 {
        if step >= 100 && step % 20 == 0 {
            world.wipe_node(step / 20 - 5);
        }
        send_commands(&mut world, 1);
        world.run_for_ms(250);
    }
    let [live_count, delayed_count] =
        [0, 4].map(|index| world.players[index].session.get_history().unwrap().get_frame_count());
    assert!((1200..=1212).contains(&(live_count - delayed_count)), "{live_count} and {delayed_count} frames");
    assert_even_playback(&world);
}

#[test]
fn commands_of_frame_0_are_delayed() {
    let settings = SETTINGS.with_features([Feature::Commands, Feature::ReadySignal].into());
    let mut world = World::with_players(settings.with_join_timeout_ms(2000), SessionConfig::default());
    let index = world.add_spectator(3000);
    world.run_for_ms(500);
    world.players[0].session.send_command(0, b"pick").unwrap();
    for (duration_ms, expected_count) in [(4500, 0), (1000, 1)] {
        world.run_for_ms(duration_ms);
        assert_eq!(world.players[index].session.get_history().unwrap().get_command_count(SeatSet(1)), expected_count);
    }
}

/// Runs for `duration_ms`, and notes when player 0 and the spectator receive each frame.
pub fn record_receipt_times(world: &mut World, duration_ms: u64, times_us: &mut [Vec<u64>; 2]) {
    for _ in 0..duration_ms {
        world.run_for_ms(1);
        for (times_us, index) in times_us.iter_mut().zip([0, world.players.len() - 1]) {
            times_us
                .resize(world.players[index].session.get_history().unwrap().get_frame_count() as usize, world.now_us);
        }
    }
}

#[test]
fn frames_that_are_confirmed_at_once_after_a_pause_keep_their_delay() {
    for (pause_ms, has_restart) in [(350, false), (2000, false), (350, true), (2000, true)] {
        let (mut world, mut times_us) = (start_match(SETTINGS, 3000), Default::default());
        world.is_running = [false; 3];
        record_receipt_times(&mut world, pause_ms, &mut times_us);
        let first_frame = times_us[0].len();
        (0..3).filter(|_| has_restart).for_each(|index| world.restart_node(index));
        world.is_running = [true; 3];
        record_receipt_times(&mut world, 1500, &mut times_us);
        world.measure_for_ms(0);
        record_receipt_times(&mut world, 4000, &mut times_us);
        assert_even_playback(&world);
        let [player_times_us, spectator_times_us] = times_us;
        let delays_ms = (first_frame..spectator_times_us.len())
            .map(|frame| (spectator_times_us[frame] - player_times_us[frame]) / 1000);
        let (min_delay_ms, last_delay_ms) = (delays_ms.clone().min().unwrap(), delays_ms.clone().next_back().unwrap());
        assert!(min_delay_ms >= 2900 && last_delay_ms < 3100, "delays are {min_delay_ms} and {last_delay_ms} ms");
    }
}

#[test]
fn late_frames_keep_their_delay_at_a_leader_that_ends_the_match_or_hands_it_over() {
    for has_transfer in [false, true] {
        let mut world = World::with_players(SETTINGS.with_tick_hz(10).with_frame_limit(130), SessionConfig::default());
        world.run_for_ms(300);
        let (index, leader, mut times_us) = (world.add_spectator(8000), world.get_leader(), Default::default());
        world.players[index].uplink.is_blocked = [0, 1, 2].map(|node_index| node_index != leader);
        world.run_for_ms(9000);
        world.is_disk_stalled = [true; 3];
        record_receipt_times(&mut world, 1500, &mut times_us);
        let first_frame = times_us[0].len();
        world.is_disk_stalled = [false; 3];
        record_receipt_times(&mut world, 1000, &mut times_us);
        // The leadership follows the players.
        world.players[..index].iter_mut().for_each(|player| player.uplink.is_blocked[leader] = has_transfer);
        record_receipt_times(&mut world, 8000, &mut times_us);
        let delay_ms = (times_us[1][first_frame] - times_us[0][first_frame]) / 1000;
        assert!(delay_ms >= 7900, "the delay is {delay_ms} ms, and has_transfer is {has_transfer}");
    }
}

#[test]
fn follower_that_misses_the_report_of_late_frames_keeps_their_delay() {
    let mut world = World::with_players(SETTINGS.with_tick_hz(10), SessionConfig::default());
    world.run_for_ms(300);
    let (index, follower, mut times_us) = (world.add_spectator(4000), (world.get_leader() + 1) % 3, Default::default());
    world.players[index].uplink.is_blocked = [0, 1, 2].map(|node_index| node_index != follower);
    world.run_for_ms(6000);
    world.is_disk_stalled = [true; 3];
    record_receipt_times(&mut world, 1000, &mut times_us);
    let first_frame = times_us[0].len();
    (world.is_disk_stalled, world.has_peer_link[follower]) = ([false; 3], false);
    record_receipt_times(&mut world, 30, &mut times_us);
    world.has_peer_link[follower] = true;
    record_receipt_times(&mut world, 300, &mut times_us);
    world.measure_for_ms(0);
    record_receipt_times(&mut world, 5000, &mut times_us);
    assert_even_playback(&world);
    assert!(times_us[1][first_frame] - times_us[0][first_frame] >= 3_900_000);
}

/// Returns a match with a delay of 8 s, in which a pause of 3 s has just ended, and the first frame after that pause.
fn pause_slow_match(frame_limit: u32, times_us: &mut [Vec<u64>; 2]) -> (World, usize) {
    let mut world = start_match(SETTINGS.with_tick_hz(10).with_frame_limit(frame_limit), 8000);
    world.is_running = [false; 3];
    record_receipt_times(&mut world, 3000, times_us);
    world.is_running = [true; 3];
    (world, times_us[0].len())
}

#[test]
fn late_frames_keep_their_delay_across_a_restart_of_all_nodes() {
    for (frame_limit, restart_ms) in [(1000, 600), (1000, 2000), (1000, 6000), (130, 2500), (130, 3900)] {
        let mut times_us = Default::default();
        let (mut world, first_frame) = pause_slow_match(frame_limit, &mut times_us);
        record_receipt_times(&mut world, restart_ms, &mut times_us);
        (0..3).for_each(|index| world.restart_node(index));
        record_receipt_times(&mut world, 1500, &mut times_us);
        world.measure_for_ms(0);
        record_receipt_times(&mut world, 9000 - restart_ms, &mut times_us);
        assert_even_playback(&world);
        let delay_ms = (times_us[1][first_frame] - times_us[0][first_frame]) / 1000;
        assert!((7900..9100).contains(&delay_ms), "the delay is {delay_ms} ms for {:?}", (frame_limit, restart_ms));
    }
}

fn restrict_spectator(world: &mut World, node_index: usize) {
    let is_blocked = [0, 1, 2].map(|index| index != node_index);
    (world.players[2].uplink.is_blocked, world.players[2].downlink.is_blocked) = (is_blocked, is_blocked);
}

#[test]
fn late_frames_keep_their_delay_at_a_follower_that_restarts_after_the_end() {
    let mut times_us = Default::default();
    let (mut world, first_frame) = pause_slow_match(130, &mut times_us);
    let follower = (world.get_leader() + 1) % 3;
    record_receipt_times(&mut world, 2500, &mut times_us);
    world.is_running[follower] = false;
    record_receipt_times(&mut world, 1500, &mut times_us);
    world.restart_node(follower);
    world.is_running[follower] = true;
    restrict_spectator(&mut world, follower);
    record_receipt_times(&mut world, 6000, &mut times_us);
    let delay_ms = (times_us[1][first_frame] - times_us[0][first_frame]) / 1000;
    assert!((7900..8300).contains(&delay_ms), "the delay is {delay_ms} ms");
}

#[test]
fn late_frames_keep_their_delay_at_a_follower_that_was_down_at_the_end() {
    let mut times_us = Default::default();
    let mut world = start_match(SETTINGS.with_tick_hz(10).with_frame_limit(130), 8000);
    let (restarted, other) = ((world.get_leader() + 2) % 3, (world.get_leader() + 1) % 3);
    world.is_running = [false; 3];
    record_receipt_times(&mut world, 1640, &mut times_us);
    let first_frame = times_us[0].len();
    for (stopped_index, duration_ms) in [(None, 1050), (Some(restarted), 1440)] {
        world.is_running = [0, 1, 2].map(|index| Some(index) != stopped_index);
        record_receipt_times(&mut world, duration_ms, &mut times_us);
    }
    world.restart_node(restarted);
    world.is_running[restarted] = true;
    record_receipt_times(&mut world, 310, &mut times_us);
    world.is_running[other] = false;
    record_receipt_times(&mut world, 6000, &mut times_us);
    let delay_ms = (times_us[1][first_frame] - times_us[0][first_frame]) / 1000;
    assert!((7900..8500).contains(&delay_ms), "the delay is {delay_ms} ms");
}

#[test]
fn false_late_frame_of_a_returning_leader_does_not_replace_a_true_one() {
    let (mut world, mut times_us) = (start_match(SETTINGS, 8000), Default::default());
    let leader = world.get_leader();
    world.is_running = [false; 3];
    record_receipt_times(&mut world, 1230, &mut times_us);
    let first_frame = times_us[0].len();
    // The first leader commits late what its successor has committed in time, and then takes over again.
    for (stopped_index, duration_ms) in [(None, 850), (Some(leader), 1450), (None, 700)] {
        world.is_running = [0, 1, 2].map(|index| Some(index) != stopped_index);
        record_receipt_times(&mut world, duration_ms, &mut times_us);
    }
    world.is_running[world.get_leader()] = false;
    record_receipt_times(&mut world, 6000, &mut times_us);
    let delay_ms = (times_us[1][first_frame] - times_us[0][first_frame]) / 1000;
    assert!(delay_ms >= 7900, "the delay is {delay_ms} ms");
}

#[test]
fn forged_acknowledgements_release_no_late_frames() {
    for has_forged_receipt in [false, true] {
        let mut times_us = Default::default();
        let (mut world, first_frame) = pause_slow_match(1000, &mut times_us);
        // The frames that follow a false acknowledgement wait in the client for those that the next true one fetches.
        for step in 0..14 {
            world.players[2].edit_upstream = Box::new(move |message| {
                let lead_count = if step % 2 == 0 { 8 } else { 0 };
                (message.acknowledged_length, message.gaps) = (message.acknowledged_length + lead_count, None);
                message.prefix_report = message.prefix_report.filter(|_| has_forged_receipt);
                message.prefix_report.iter_mut().for_each(|prefix_report| prefix_report.length += lead_count);
            });
            record_receipt_times(&mut world, 300, &mut times_us);
        }
        world.players[2].edit_upstream = Box::new(|_| ());
        record_receipt_times(&mut world, 5000, &mut times_us);
        let delay_ms = (times_us[1][first_frame] - times_us[0][first_frame]) / 1000;
        assert!(delay_ms >= 7900, "the delay is {delay_ms} ms, and has_forged_receipt is {has_forged_receipt}");
    }
}

#[test]
fn follower_that_has_lagged_does_not_stall_a_spectator_that_moves_to_it() {
    let mut world = start_match(SETTINGS, 4000);
    let lagging = (world.get_leader() + 1) % 3;
    world.is_running[lagging] = false;
    world.run_for_ms(900);
    world.is_running[lagging] = true;
    world.measure_for_ms(200);
    restrict_spectator(&mut world, lagging);
    world.run_for_ms(3000);
    assert_even_playback(&world);
}

/// Returns a match with a delay of 8 s, `wait_ms` after a pause of 3 s that one follower has missed. Also returns that
/// follower and the first frame after the pause.
fn start_match_with_missed_pause(wait_ms: u64, times_us: &mut [Vec<u64>; 2]) -> (World, usize, usize) {
    let mut world = start_match(SETTINGS.with_tick_hz(10), 8000);
    let lagging = (world.get_leader() + 1) % 3;
    world.has_peer_link[lagging] = false;
    record_receipt_times(&mut world, 1000, times_us);
    world.is_disk_stalled = [true; 3];
    record_receipt_times(&mut world, 3000, times_us);
    let first_frame = times_us[0].len();
    world.is_disk_stalled = [false; 3];
    record_receipt_times(&mut world, wait_ms, times_us);
    world.has_peer_link[lagging] = true;
    (world, lagging, first_frame)
}

/// Returns the delay of the first frame after a pause that one follower has missed. `restore` gets that follower.
fn measure_delay_after_missed_pause_ms(wait_ms: u64, restore: impl Fn(&mut World, usize)) -> u64 {
    let mut times_us = Default::default();
    let (mut world, lagging, first_frame) = start_match_with_missed_pause(wait_ms, &mut times_us);
    restore(&mut world, lagging);
    record_receipt_times(&mut world, 7000, &mut times_us);
    (times_us[1][first_frame] - times_us[0][first_frame]) / 1000
}

#[test]
fn follower_that_has_missed_a_pause_keeps_the_delay_of_its_burst() {
    for wait_ms in [2000, 2250, 2500, 2750] {
        let delay_ms = measure_delay_after_missed_pause_ms(wait_ms, restrict_spectator);
        assert!((7800..8500).contains(&delay_ms), "the delay is {delay_ms} ms, and wait_ms is {wait_ms}");
    }
}

#[test]
fn burst_keeps_its_delay_if_all_nodes_restart_before_a_follower_has_heard_of_it() {
    let delays_ms = [2000, 2500].map(|wait_ms| {
        measure_delay_after_missed_pause_ms(wait_ms, |world, lagging| {
            (0..3).for_each(|index| world.restart_node(index));
            restrict_spectator(world, lagging);
        })
    });
    assert!(delays_ms.iter().all(|delay_ms| *delay_ms >= 7800), "the delays are {delays_ms:?} ms");
}

#[test]
fn spectator_that_moves_before_a_burst_neither_stalls_nor_gets_it_early() {
    let mut times_us = Default::default();
    let (mut world, lagging, first_frame) = start_match_with_missed_pause(2500, &mut times_us);
    (0..3).for_each(|index| world.restart_node(index));
    restrict_spectator(&mut world, lagging);
    record_receipt_times(&mut world, 3500, &mut times_us);
    assert!(times_us[1].len() <= first_frame, "the burst was released early");
    restrict_spectator(&mut world, (lagging + 1) % 3);
    let move_us = world.now_us;
    world.measure_for_ms(3000);
    let stall_us = world.players[2].stats.first_receipt_us.unwrap() - move_us;
    assert!(stall_us < MAX_GAP_US, "the spectator stalls for {stall_us} us");
    assert_even_playback(&world);
}
