//! Rooms with a low tick rate: their reconnect window, whose margin is below the presence timeout, and their first inputs.

use framelog_client::{RoomSettings, SessionConfig, SessionState};
use framelog_testkit::{Execution, World};

const SLOW_SETTINGS: RoomSettings = RoomSettings::new(2, 1, 8);

#[test]
fn contact_after_the_last_frame_counts_on_every_replica() {
    let mut world = World::with_players(SLOW_SETTINGS.with_frame_limit(2), SessionConfig::default());
    // The end waits for this player's last checksum.
    world.players[1].has_checksum = |_| false;
    while world.players[0].get_confirmed_frame_count() < 2 {
        world.run_for_ms(10);
    }
    let leader = world.get_leader();
    world.players[0].uplink.is_blocked = [0, 1, 2].map(|index| index != leader);
    world.players[0].downlink.is_blocked = [true; 3];
    world.run_for_ms(1200);
    world.players[0].set_link_up(false);
    world.run_for_ms(20_000);
    world.is_running[leader] = false;
    world.players[0].set_link_up(true);
    world.run_for_ms(2000);
    assert_eq!(world.players[0].session.get_state(), SessionState::Ended);
}

#[test]
fn contact_with_a_follower_counts_if_the_log_still_shows_the_player_as_present() {
    let mut world = World::with_players(SLOW_SETTINGS, SessionConfig::default());
    world.run_for_ms(4000);
    let leader = world.get_leader();
    world.players[0].set_link_up(false);
    world.run_for_ms(2200);
    let relaunched = world.add_player(&world.get_token(0), SessionConfig::default());
    world.players[relaunched].uplink.is_blocked[leader] = true;
    world.players[relaunched].downlink.is_blocked = [true; 3];
    world.run_for_ms(50);
    world.players[relaunched].set_link_up(false);
    world.run_for_ms(20_000);
    world.players[relaunched].set_link_up(true);
    world.run_for_ms(4000);
    assert_eq!(world.players[relaunched].session.get_state(), SessionState::Playing);
}

#[test]
fn the_first_inputs_of_a_slow_room_with_a_short_wait_are_not_missed() {
    for (tick_hz, render_interval_us) in [(10, 33_333), (10, 50_000), (10, 41_000), (2, 33_333), (20, 33_333)] {
        for phase_ms in (0..33).step_by(4) {
            let mut world = World::with_room(SLOW_SETTINGS.with_tick_hz(tick_hz).with_max_wait_ms(20), Vec::new());
            for seat in 0..2 {
                let index = world.add_player(&world.get_token(seat), SessionConfig::default());
                world.players[index].render_interval_us = Some(render_interval_us);
                world.players[index].set_rtt_ms(1);
                world.run_for_ms(phase_ms);
            }
            world.run_for_ms(4000);
            for player in &world.players {
                assert!(player.stats.confirmed_frame_count >= 2 * tick_hz, "{:?}", player.stats);
                let (missed_count, case) = (player.stats.missed_count, (tick_hz, render_interval_us, phase_ms));
                assert_eq!(missed_count, 0, "{missed_count} timely inputs are marked missed in {case:?}");
            }
        }
    }
}

#[test]
fn jump_of_the_servers_clocks_does_not_make_a_player_sample_inputs_far_ahead() {
    for phase_ms in (0..1000).step_by(130) {
        let mut world = World::with_players(SLOW_SETTINGS, SessionConfig::default());
        world.run_for_ms(4000 + phase_ms);
        // This player misses the jump and queues one input, so the room stays at its frame.
        world.players[1].downlink.is_blocked = [true; 3];
        world.players.iter_mut().for_each(|player| player.execution = Execution::Suspended);
        world.run_step(18_000_000);
        world.players.iter_mut().for_each(|player| player.execution = Execution::Running);
        world.run_for_ms(600);
        world.players[1].set_link_up(true);
        world.run_for_ms(1000);
        world.measure_for_ms(20_000);
        let latency_us = world.players[0].stats.max_latency_us;
        assert!(latency_us < 2_500_000, "latency_us is {latency_us} at phase_ms {phase_ms}");
    }
}
