//! Only the link's bandwidth may keep a player behind its room.

use framelog_client::{RoomSettings, SessionConfig, SessionState};
use framelog_testkit::{Execution, World};

fn start_large_match(tick_hz: u32) -> World {
    let mut world = World::with_players(RoomSettings::new(8, tick_hz, 32), SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
    world.run_for_ms(2000);
    world
}

#[test]
fn longer_route_is_not_taken_for_a_queue() {
    for rtt_ms in [250, 400] {
        let mut world = start_large_match(120);
        world.players[0].set_rtt_ms(rtt_ms);
        world.run_for_ms(1000);
        world.players[0].set_link_up(false);
        world.run_for_ms(1800);
        world.players[0].set_link_up(true);
        world.run_for_ms(8000);
        let [count, expected_count] = [0, 1].map(|index| world.players[index].get_confirmed_frame_count());
        assert!(count + 70 > expected_count, "{count} of {expected_count} frames at {rtt_ms} ms");
    }
}

#[test]
fn backlog_from_the_games_own_stalls_is_not_blamed_on_the_downlink() {
    let mut world = start_large_match(60);
    // The stream takes about 160 kbit/s.
    world.players[0].downlink.kbps = Some(200);
    for _ in 0..10 {
        for (execution, duration_ms) in [(Execution::Stalled, 1500), (Execution::Running, 500)] {
            world.players[0].execution = execution;
            world.players[0].set_link_up(execution == Execution::Running);
            world.run_for_ms(duration_ms);
        }
    }
    assert_eq!(world.players[0].session.get_state(), SessionState::CatchingUp);
}

#[test]
fn round_trip_is_measured_however_many_datagrams_are_in_flight() {
    let mut world = World::with_players(RoomSettings::new(2, 120, 8), SessionConfig::default());
    world.run_for_ms(1500);
    world.players[0].uplink.delay_us = 690_000;
    world.run_for_ms(8000);
    let rtt_us = world.players[0].session.get_network_stats().rtt_us;
    assert!(rtt_us > Some(600_000), "{rtt_us:?}");
}

#[test]
fn slow_game_loop_keeps_up_with_large_inputs() {
    for (tick_hz, render_hz) in [(60, 1), (120, 2)] {
        let config = SessionConfig { catch_up_frames_per_advance: 1000, ..Default::default() };
        let mut world = World::with_players(RoomSettings::new(4, tick_hz, 128), config);
        world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
        world.run_for_ms(1000);
        world.players[0].render_interval_us = Some(1_000_000 / render_hz);
        world.players[0].set_link_up(false);
        world.run_for_ms(3000);
        world.players[0].set_link_up(true);
        world.run_for_ms(12_000);
        let [count, expected_count] = [0, 1].map(|index| world.players[index].get_confirmed_frame_count());
        assert!(count + 2 * tick_hz > expected_count, "{count} of {expected_count} frames at {tick_hz} Hz");
    }
}

/// Returns by how many frames a distant player with large frames lags 12 s after a 15 s outage.
fn measure_lag_after_outage(has_failover: bool) -> u32 {
    let mut world =
        World::with_players(RoomSettings::new(8, 120, 128).with_frame_limit(100_000), SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
    world.players[0].set_rtt_ms(300);
    world.run_for_ms(3000);
    world.players[0].set_link_up(false);
    world.run_for_ms(15_000);
    world.players[0].set_link_up(true);
    world.run_for_ms(1500);
    let leader = world.get_leader();
    world.is_running[leader] = !has_failover;
    world.run_for_ms(10_500);
    world.players[1].get_confirmed_frame_count() - world.players[0].get_confirmed_frame_count()
}

#[test]
fn a_failover_does_not_throttle_a_catch_up() {
    let lag_count = measure_lag_after_outage(false);
    assert!(lag_count < 60, "the player lags by {lag_count} frames without a fault");
    let lag_count = measure_lag_after_outage(true);
    assert!(lag_count < 60, "the player lags by {lag_count} frames after a failover");
}
