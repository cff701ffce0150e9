//! An input delay that changes during a match. `--nocapture` prints the measurements.

use framelog_client::SessionConfig;
use framelog_testkit::{Execution, SETTINGS, World};

use super::pacing::start_slow_device_match;

#[test]
fn changing_the_delay_misses_no_input_and_does_not_stall() {
    for prediction_window_frames in [8, 60] {
        let mut world = World::with_players(SETTINGS, SessionConfig { prediction_window_frames, ..Default::default() });
        world.players[0].set_rtt_ms(60);
        world.run_for_ms(3000);
        for delay_frames in [2, 30, 1, 5, 0] {
            world.players[0].session.set_input_delay(delay_frames).unwrap();
            world.measure_for_ms(4500);
            let stats = &world.players[0].stats;
            assert_eq!((stats.missed_count, stats.frozen_count), (0, 0));
            assert!(
                stats.step_frames.windows(8).all(|steps| (7..=9).contains(&steps.iter().sum::<u32>())),
                "{stats:?}"
            );
            assert_eq!(world.players[0].session.get_input_delay(), delay_frames);
            world.players[1].assert_plays_cleanly(270);

            world.measure_for_ms(500);
            let (stats, deferred_count) =
                (&world.players[0].stats, u32::from(prediction_window_frames + delay_frames > 13));
            assert_eq!(stats.max_prediction_frames, (4 + deferred_count).saturating_sub(delay_frames));
            assert_eq!(stats.max_rollback_frames, 4u32.saturating_sub(delay_frames));
        }
        world.assert_histories_agree();
    }
}

#[test]
fn delay_applies_at_once_before_the_match_and_is_checked() {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    let session = &mut world.players[0].session;
    session.set_input_delay(6).unwrap();
    let error = session.set_input_delay(31).unwrap_err();
    assert_eq!(error.to_string(), "delay_frames must be between 0 and 30, but is 31");
    assert_eq!(session.set_automatic_input_delay(241, 0).unwrap_err().field, "rollback_budget_frames");
    assert_eq!(session.set_automatic_input_delay(0, 31).unwrap_err().field, "max_delay_frames");
    assert_eq!(session.get_input_delay(), 6);
}

#[test]
fn automatic_delay_follows_the_round_trip_and_ignores_an_outage() {
    let mut world = World::start_match();
    world.players[0].session.set_automatic_input_delay(3, 6).unwrap();
    for (rtt_ms, duration_ms, delay_frames, max_rollback_frames) in
        [(20, 1000, 0, 2), (105, 2000, 4, 3), (190, 2000, 6, 6), (20, 20_000, 0, 2)]
    {
        world.players[0].set_rtt_ms(rtt_ms);
        world.run_for_ms(duration_ms);
        world.measure_for_ms(2000);
        let player = &world.players[0];
        assert_eq!(
            (player.session.get_input_delay(), player.stats.max_rollback_frames),
            (delay_frames, max_rollback_frames)
        );
        player.assert_plays_cleanly(120);
    }
    world.players[0].set_link_up(false);
    world.run_for_ms(3000);
    world.players[0].set_link_up(true);
    world.run_for_ms(2000);
    assert_eq!(world.players[0].session.get_input_delay(), 0);
}

#[test]
fn automatic_delay_gives_a_slow_device_its_full_frame_rate() {
    for has_vsync in [false, true] {
        let mut world = start_slow_device_match(1.0);
        world.players[0].has_vsync = has_vsync;
        world.players[0].session.set_automatic_input_delay(1, 10).unwrap();
        world.run_for_ms(15_000);
        // With vsync, the two new frames and the rollback after a hitch take two display periods, and so would the next.
        world.players[0].execution = Execution::Stalled;
        world.measure_for_ms(20);
        world.players[0].execution = Execution::Running;
        world.run_for_ms(20_000);
        let (stats, delay_frames) = (&world.players[0].stats, world.players[0].session.get_input_delay());
        let frames_per_s = stats.step_frames.len() / 20;
        println!("vsync {has_vsync}: {frames_per_s} fps at a delay of {delay_frames} frames");
        assert!(frames_per_s >= 58 && delay_frames <= 5 && stats.missed_count == 0);
    }
}

#[test]
fn automatic_delay_ignores_the_waits_for_a_seat_in_an_outage() {
    for offline_index in [0, 1] {
        let mut world = World::start_match();
        world.players[0].session.set_automatic_input_delay(5, 30).unwrap();
        for step in 0..60 {
            world.players[offline_index].uplink.is_blocked = [step % 20 >= 10 && step < 40; 3];
            world.run_for_ms(100);
            assert_eq!(world.players[0].session.get_input_delay(), 0, "player {offline_index}, step {step}");
        }
    }
}
