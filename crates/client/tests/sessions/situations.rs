//! Situations that have broken other rollback engines.

mod input_delay;
mod pacing;
mod presses;

use framelog_client::{Event, MAX_DATAGRAM_BYTES, SeatSet, SessionConfig, SessionState};
use framelog_testkit::{Execution, Player, SETTINGS, World};

#[test]
fn misprediction_confirmed_while_the_window_is_full_rolls_back() {
    for prediction_window_frames in [1, 2, 8] {
        let mut world = World::with_players(SETTINGS, SessionConfig { prediction_window_frames, ..Default::default() });
        world.players[1].change_probability = 1.0;
        world.run_for_ms(1500);
        world.players[0].downlink.hold_until_us = world.now_us + 200_000;
        world.measure_for_ms(1000);

        let stats = &world.players[0].stats;
        assert_eq!(stats.max_prediction_frames, prediction_window_frames);
        assert!(stats.frozen_count > 0 && stats.frozen_rollback_count > 0, "{stats:?}");
        assert_eq!(stats.missed_count, 0, "a frozen game still sends its inputs");
        world.assert_histories_agree();
    }
}

#[test]
fn player_leaving_while_another_is_caught_up_causes_no_rollback() {
    let mut world = World::with_players(SETTINGS, SessionConfig { input_delay_frames: 4, ..Default::default() });
    world.run_for_ms(1500);
    world.players[1].session.leave();
    world.measure_for_ms(2000);

    assert!(world.players[1].session.is_closed());
    assert!(world.players[0].game.get_state().get_fighters()[1].has_left);
    assert_eq!((world.players[0].stats.max_prediction_frames, world.players[0].stats.rollback_count), (0, 0));
    world.players[0].assert_plays_cleanly(120);
}

#[test]
fn departed_seat_is_predicted_to_stay_empty() {
    let mut world = World::start_match();
    world.players[1].session.leave();
    world.run_for_ms(300);
    world.measure_for_ms(2000);
    assert_eq!(world.players[0].stats.rollback_count, 0);
}

#[test]
fn round_trip_of_300_ms_reports_no_false_desync() {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.set_rtt_ms(300));
    world.run_for_ms(3000);
    world.measure_for_ms(10_000);

    for player in &world.players {
        player.assert_plays_cleanly(600);
        assert!(player.stats.rollback_count > 50 && player.stats.max_prediction_frames >= 18, "{:?}", player.stats);
        assert!(!player.events.iter().any(|event| matches!(event, Event::Desync { .. })));
    }
    world.assert_histories_agree();
}

#[test]
fn long_queue_of_incompressible_inputs_fits_datagrams_and_drains() {
    let settings = SETTINGS.with_seat_count(8).with_input_bytes(128);
    for local_seat_count in [1, 7, 8] {
        let mut world = World::with_room(settings, vec![SeatSet::from_count(local_seat_count)]);
        for token_index in 0..world.get_room().tokens.len() {
            let index = world.add_player(&world.get_token(token_index), SessionConfig::default());
            world.players[index].change_probability = 1.0;
        }
        world.run_for_ms(1500);
        world.players[0].downlink.is_blocked = [true; 3];
        world.measure_for_ms(600);
        world.players[0].downlink.is_blocked = [false; 3];
        world.run_for_ms(1500);
        assert_eq!(world.players[0].stats.missed_count, 0, "the uplink was never interrupted");
        world.measure_for_ms(2000);

        let player = &world.players[0];
        assert!((1000..=MAX_DATAGRAM_BYTES).contains(&player.uplink.max_datagram_bytes));
        assert!(player.downlink.max_datagram_bytes <= MAX_DATAGRAM_BYTES);
        player.assert_plays_cleanly(120);
        player.assert_latency_below(30_000);
        world.assert_histories_agree();
    }
}

#[test]
fn client_stalled_for_hundreds_of_frames_catches_up_in_bounded_steps() {
    for execution in [Execution::Stalled, Execution::Suspended] {
        let config = SessionConfig { catch_up_frames_per_advance: 40, ..Default::default() };
        let mut world = World::with_players(SETTINGS, config);
        world.run_for_ms(1500);
        world.players[0].execution = execution;
        world.run_for_ms(12_000);
        world.players[0].execution = Execution::Running;
        world.measure_for_ms(600);

        assert_eq!(world.players[0].stats.max_step_frames, 40);
        assert!(world.players[0].get_confirmed_frame_count() + 2 >= world.players[1].get_confirmed_frame_count());
        world.measure_for_ms(2000);
        world.players[0].assert_plays_cleanly(120);
        world.players[0].assert_latency_below(30_000);
        world.assert_histories_agree();
    }
}

#[test]
fn nothing_changes_at_frame_65536() {
    let mut world = World::with_players(SETTINGS.with_tick_hz(120), SessionConfig::default());
    world.players[0].clock_drift_ppm = 200;
    world.players[1].clock_drift_ppm = -200;
    world.run_for_ms(5000);
    world.measure_for_ms(545_000);

    for player in &world.players {
        assert!(player.get_confirmed_frame_count() > 65_800);
        player.assert_plays_cleanly(545 * 120);
        player.assert_latency_below(30_000);
    }
    world.assert_histories_agree();
}

#[test]
fn no_input_is_late_at_zero_round_trip_time() {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.set_rtt_ms(0));
    world.run_for_ms(10_000);

    for player in &world.players {
        assert!(player.stats.confirmed_frame_count > 560);
        assert_eq!((player.stats.missed_count, player.stats.frozen_count), (0, 0));
        player.assert_latency_below(10_000);
    }
}

#[test]
fn any_render_rate_holds_the_tick_rate_without_growing_latency() {
    for frames_per_s in [10, 30, 58, 60, 144] {
        let interval_us = 1_000_000 / frames_per_s;
        let mut world = World::with_players(SETTINGS, SessionConfig::default());
        world.players[0].render_interval_us = Some(interval_us);
        world.run_for_ms(8000);
        world.measure_for_ms(20_000);
        let early_latency_us = world.players[0].get_mean_change_latency_us();
        world.measure_for_ms(20_000);

        world.players.iter().for_each(|player| player.assert_plays_cleanly(1200));
        let latency_us = world.players[0].get_mean_change_latency_us();
        assert!(
            latency_us < early_latency_us + interval_us / 2,
            "{frames_per_s} fps: {early_latency_us} then {latency_us}"
        );
        assert!(latency_us < 30_000 + 2 * interval_us, "{frames_per_s} fps: {latency_us}");
        assert!(world.players[1].get_mean_change_latency_us() < 30_000, "{frames_per_s} fps delays the roommate");
    }
}

#[test]
fn game_rendering_at_the_tick_rate_simulates_one_frame_per_rendered_frame() {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    // At 59.94 Hz the rendered frames sweep through every phase of the tick twice in this test.
    world.players[0].render_interval_us = Some(16_683);
    world.players[0].render_jitter_us = 1000;
    world.run_for_ms(3000);
    world.measure_for_ms(34_000);
    world.players[0].assert_plays_cleanly(34 * 60);
    assert!(world.players[0].stats.uneven_step_count <= 4, "{:?}", world.players[0].stats);
}

#[test]
fn frames_follow_a_phone_to_its_new_address_at_once() {
    let measure_delay_us = |offset_ms| {
        let mut world = World::start_match();
        world.run_for_ms(offset_ms);
        world.players[0].change_address();
        world.players[0].set_rtt_ms(60);
        let switch_us = world.now_us;
        world.measure_for_ms(3000);

        let stats = &world.players[0].stats;
        assert_eq!((stats.missed_count, stats.frozen_count), (0, 0));
        world.players[1].assert_plays_cleanly(180);
        stats.first_receipt_us.unwrap() - switch_us - 60_000
    };
    // The new address gets no more bytes than it sent. A datagram with checksums, one in 15, pays for a frame at once.
    // Otherwise the client pads its first datagram after the silence timeout.
    let delays_us: Vec<u64> = (0..270).step_by(15).map(measure_delay_us).collect();
    assert!(delays_us.iter().min() <= Some(&17_000) && delays_us.iter().max() <= Some(&46_000), "{delays_us:?}");
}

#[test]
fn app_relaunched_with_only_its_token_gets_its_seat_and_history() {
    let mut world = World::start_match();
    world.run_for_ms(20_000);
    world.players[0].execution = Execution::Stalled;
    world.run_for_ms(5000);
    world.players[0] = Player::new(0, &world.get_token(0), SessionConfig::default(), None, world.now_us);
    world.run_for_ms(500);
    world.measure_for_ms(1000);

    let player = &world.players[0];
    assert_eq!((player.session.get_state(), player.confirmed_hashes[0].0), (SessionState::Playing, 0));
    player.assert_plays_cleanly(60);
    world.assert_histories_agree();
}
