//! The first and the last requests of a session, and joins that no follower or no server answers.

use std::sync::atomic::{AtomicU32, Ordering};

use framelog_client::{Event, Feature, SessionConfig, SessionState};
use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_protocol::Phase;
use framelog_testkit::{Execution, Player, SETTINGS, World};

#[test]
fn no_request_precedes_the_metadata() {
    let mut seated_without_metadata_count = 0;
    for outage_start_ms in (10..60).step_by(5) {
        let mut world = World::with_players(SETTINGS, SessionConfig::default());
        for time_ms in 0..1000 {
            world.players[0].downlink.is_blocked = [(outage_start_ms..outage_start_ms + 25).contains(&time_ms); 3];
            world.run_for_ms(1);
            let Player { session, stats, .. } = &world.players[0];
            if session.get_metadata().is_none() {
                seated_without_metadata_count += u32::from(session.get_state() != SessionState::Joining);
                assert_eq!((stats.save_count, stats.simulated_frame_count), (0, 0), "a request precedes the metadata");
            }
        }
        world.assert_histories_agree();
    }
    assert!(seated_without_metadata_count > 0, "no outage delayed entry 0 past the seating");
}

#[test]
fn checkpoint_after_the_last_frame_matches_the_last_confirmed_slot() {
    for prediction_window_frames in [0, 1, 30] {
        let config = SessionConfig { prediction_window_frames, ..SessionConfig::default() };
        let mut world = World::with_players(SETTINGS.with_frame_limit(45), config);
        world.players[0].set_save_interval(10);
        world.run_for_ms(3000);
        let player = &world.players[0];
        assert_eq!(player.events.last(), Some(&Event::Ended { frame_count: 45 }));
        assert_eq!(player.session.create_checkpoint().get_frame(), player.saved_confirmed_state.get_frame());
        assert_eq!(player.session.get_history().unwrap().get_desync(), None);
    }
}

#[test]
fn resume_from_a_checkpoint_with_the_end_reports_the_end() {
    let mut world = World::start_match();
    world.players[0].set_link_up(false);
    world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id });
    world.players[0].set_link_up(true);
    world.run_for_ms(1000);
    let player = &world.players[0];
    let expected = Event::Ended { frame_count: player.get_confirmed_frame_count() };
    let checkpoint = Some((player.session.create_checkpoint(), player.saved_confirmed_state.clone()));
    world.players.push(Player::new(2, &world.get_token(0), SessionConfig::default(), checkpoint, world.now_us));
    world.run_for_ms(1000);
    assert_eq!(world.players[2].events.last(), Some(&expected));
    assert!(world.players[2].session.is_closed());
}

#[test]
fn spectator_with_snapshots_is_served_by_the_leader_until_it_reaches_a_follower() {
    let mut world = World::with_players(SETTINGS.with_features([Feature::Snapshots].into()), SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.session.enable_snapshots());
    world.run_for_ms(4000);
    let leader = world.get_leader();
    let response = world.call_api(ApiRequest::CreateSpectatorToken { room_id: world.get_room().room_id, delay_ms: 0 });
    let ApiResponse::SpectatorToken(token) = response else { panic!("{response:?}") };
    let index = world.add_player(&token, SessionConfig::default());
    world.players[index].session.enable_snapshots();
    world.players[index].uplink.is_blocked = std::array::from_fn(|node_index| node_index != leader);
    world.run_for_ms(3000);
    assert_eq!(world.players[index].session.get_state(), SessionState::Playing);
    assert!(world.players[index].get_confirmed_frame_count() + 20 > world.players[0].get_confirmed_frame_count());

    world.players[index].set_link_up(true);
    world.run_for_ms(1500);
    world.players[index].downlink.datagram_counts = [0; 3];
    world.measure_for_ms(1000);
    let spectator = &world.players[index];
    assert!(spectator.downlink.datagram_counts[leader] <= 1 && spectator.stats.confirmed_frame_count >= 55);
    world.assert_histories_agree();
}

#[test]
fn pause_during_a_catch_up_costs_no_inputs_afterwards() {
    (100..=450).step_by(50).for_each(assert_no_inputs_are_lost_after_a_pause);
}

/// Pauses the room `delay_ms` after the relaunch of a player.
fn assert_no_inputs_are_lost_after_a_pause(delay_ms: u64) {
    let settings = SETTINGS.with_seat_count(4).with_input_bytes(32).with_features([Feature::Commands].into());
    let mut world = World::with_players(settings, SessionConfig::default());
    for _ in 0..150 {
        (0..4).for_each(|seat| world.players[seat].session.send_command(seat, &[]).unwrap());
        world.run_for_ms(250);
    }
    world.players[3].execution = Execution::Suspended;
    let index = world.add_player(&world.get_token(3), SessionConfig::default());
    world.players[index].set_rtt_ms(100);
    world.run_for_ms(delay_ms);
    assert!(world.players[index].get_confirmed_frame_count() < 1500, "the catch-up is under way");
    world.is_running = [false; 3];
    world.run_for_ms(8000);
    world.is_running = [true; 3];
    world.run_for_ms(3000);
    world.measure_for_ms(1000);
    assert_eq!(world.players[index].stats.missed_count, 0, "{delay_ms} ms");
    world.players[index].assert_plays_cleanly(60);
}

#[test]
fn game_does_not_freeze_if_frames_precede_the_schedule_after_a_pause() {
    for (tick_hz, windows) in [(60, [120, 30]), (20, [30, 8])] {
        let mut world = start_match_with_windows(tick_hz, windows);
        world.has_peer_link = [false; 3];
        world.run_for_ms(3000);
        // Without an echo of a new message, the game learns no schedule.
        world.players[0].uplink.is_blocked = [true; 3];
        world.has_peer_link = [true; 3];
        let frame_count = world.players[0].get_confirmed_frame_count();
        while world.players[0].get_confirmed_frame_count() == frame_count {
            assert!(!world.players[0].session.is_closed());
            world.run_for_ms(1);
        }
        world.players[0].uplink.is_blocked = [false; 3];
        for step in 0..10 {
            world.measure_for_ms(300);
            assert!(world.players[0].stats.new_frame_count > 0, "{windows:?}, step {step}");
        }
    }
}

#[test]
fn game_reports_its_freeze_throughout_a_pause() {
    let mut world = start_match_with_windows(20, [30, 30]);
    world.has_peer_link = [false; 3];
    world.run_for_ms(3000);
    world.measure_for_ms(1000);
    assert!(world.players[0].stats.frozen_count >= 19, "{:?}", world.players[0].stats);
}

#[test]
fn game_with_an_input_delay_steps_evenly_up_to_the_frame_limit() {
    let config = SessionConfig { input_delay_frames: 6, ..Default::default() };
    let mut world = World::with_players(SETTINGS.with_frame_limit(240), config);
    world.players.iter_mut().for_each(|player| player.set_rtt_ms(300));
    world.run_for_ms(3500);
    world.measure_for_ms(4000);
    let player = &world.players[0];
    assert_eq!(player.get_confirmed_frame_count(), 240);
    assert!((1..=2).contains(&player.stats.max_step_frames), "{:?}", player.stats);
}

fn start_match_with_windows(tick_hz: u32, windows: [u32; 2]) -> World {
    let mut world = World::with_room(SETTINGS.with_tick_hz(tick_hz), Vec::new());
    for (seat, prediction_window_frames) in windows.into_iter().enumerate() {
        world.add_player(&world.get_token(seat), SessionConfig { prediction_window_frames, ..Default::default() });
    }
    world.run_for_ms(2000);
    world
}

#[test]
fn game_that_predicted_far_into_a_pause_goes_on_with_the_room() {
    for (tick_hz, windows) in [(60, [240, 240]), (60, [120, 30]), (10, [30, 8])] {
        let mut world = start_match_with_windows(tick_hz, windows);
        world.is_running = [true, false, false];
        world.run_for_ms(5000);
        (1..3).for_each(|index| world.restart_node(index));
        world.is_running = [true; 3];
        world.run_for_ms(1000);
        for step in 0..20 {
            world.measure_for_ms(400);
            let stats = &world.players[0].stats;
            assert!(stats.new_frame_count > 0 && stats.missed_count == 0, "{windows:?}, step {step}: {stats:?}");
        }
        world.measure_for_ms(1000);
        world.players.iter().for_each(|player| player.assert_plays_cleanly(tick_hz));
        assert!(world.players[0].stats.max_prediction_frames < 8);
    }
}

#[test]
fn session_that_resumes_at_the_last_frame_repeats_the_request_for_its_checksum() {
    static REQUEST_COUNT: AtomicU32 = AtomicU32::new(0);
    let mut world = World::with_players(SETTINGS.with_tick_hz(2).with_frame_limit(100), SessionConfig::default());
    while world.players[0].get_confirmed_frame_count() < 5 {
        world.run_for_ms(1);
    }
    let checkpoint = Some((world.players[0].session.create_checkpoint(), world.players[0].confirmed_state.clone()));
    world.players[0] = Player::new(0, &world.get_token(0), SessionConfig::default(), checkpoint, world.now_us);
    world.players[0].has_checksum = |frame| frame == 4 && REQUEST_COUNT.fetch_add(1, Ordering::Relaxed) == 1;
    world.run_for_ms(200);
    world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id });
    world.run_for_ms(3000);
    let phase = world.players[1].session.get_history().unwrap().get_phase();
    assert!(matches!(phase, Phase::Ended(end) if end.last_agreed_frame == Some(4)), "{phase:?}");
    assert_eq!(REQUEST_COUNT.load(Ordering::Relaxed), 2);
}

#[test]
fn suspension_neither_counts_as_a_round_trip_nor_delays_commands() {
    let mut world = World::with_players(SETTINGS.with_features([Feature::Commands].into()), SessionConfig::default());
    world.run_for_ms(1500);
    world.players[0].execution = Execution::Stalled;
    world.run_for_ms(15_000);
    world.players[0].execution = Execution::Running;
    (0..2).for_each(|_| world.players[0].session.send_command(0, &[1; 512]).unwrap());
    world.run_for_ms(1);
    let rtt_us = world.players[0].session.get_network_stats().rtt_us.unwrap();
    world.run_for_ms(1000);
    assert_eq!(world.players[1].commands.len(), 2, "rtt_us was {rtt_us}");
    assert!(rtt_us < 25_000, "rtt_us is {rtt_us}");
}

#[test]
fn game_with_a_slow_loop_is_relayed_while_it_cannot_reach_the_leader() {
    for (tick_hz, render_interval_us) in [(60, 1_000_000), (60, 333_333), (1, 1_000_000), (1, 333_333)] {
        let settings = SETTINGS.with_tick_hz(tick_hz).with_frame_limit(10_000);
        let mut world = World::with_players(settings, SessionConfig::default());
        world.run_for_ms(3000);
        let leader = world.get_leader();
        let player = &mut world.players[0];
        player.render_interval_us = Some(render_interval_us);
        (player.uplink.is_blocked[leader], player.downlink.is_blocked[leader]) = (true, true);
        world.run_for_ms(20_000);
        let [frame_count, expected_count] = [0, 1].map(|index| world.players[index].get_confirmed_frame_count());
        let case = format!("tick_hz {tick_hz}, render_interval_us {render_interval_us}");
        assert!(world.players[0].session.get_network_stats().is_relayed, "{case}");
        assert!(frame_count + 2 * tick_hz >= expected_count, "{frame_count} of {expected_count} frames, {case}");
        world.players[0].set_link_up(true);
        world.run_for_ms(8000);
        assert!(!world.players[0].session.get_network_stats().is_relayed, "{case}");
    }
}
