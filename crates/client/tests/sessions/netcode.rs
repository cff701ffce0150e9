//! Time sync, the adaptive deadline and traffic volume.

use framelog_client::{RoomSettings, SessionConfig, SessionError, SessionState};
use framelog_testkit::{Execution, SETTINGS, World};

#[test]
fn each_player_pays_only_for_its_own_round_trip() {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    world.players[1].set_rtt_ms(200);
    world.run_for_ms(4000);
    world.measure_for_ms(5000);
    for (player, rtt_us) in world.players.iter().zip([20_000, 200_000]) {
        player.assert_plays_cleanly(300);
        player.assert_latency_below(rtt_us + 8000);
    }
}

#[test]
fn latency_follows_a_route_change_in_both_directions() {
    let mut world = World::start_match();
    world.players[0].set_rtt_ms(140);
    world.measure_for_ms(1500);
    assert_eq!(world.players[0].stats.missed_count, 0);
    world.measure_for_ms(5000);
    world.players[1].assert_latency_below(30_000);

    world.players[0].set_rtt_ms(20);
    world.run_for_ms(10_000);
    world.measure_for_ms(1000);
    world.players[0].assert_latency_below(32_000);
}

#[test]
fn own_missed_input_is_rolled_back() {
    let mut world = World::start_match();
    world.players[1].change_probability = 0.0;
    world.run_for_ms(100);
    world.players[0].uplink.is_blocked = [true; 3];
    world.measure_for_ms(1000);
    world.players[0].uplink.is_blocked = [false; 3];
    world.run_for_ms(1000);
    let stats = &world.players[0].stats;
    assert!(stats.missed_count > 20 && stats.rollback_count > 0, "{stats:?}");
    world.assert_histories_agree();
}

#[test]
fn silent_player_does_not_freeze_another_player() {
    for prediction_window_frames in [4, 8, 30] {
        let mut world = World::with_players(SETTINGS, SessionConfig { prediction_window_frames, ..Default::default() });
        world.run_for_ms(3000);
        world.players[0].execution = Execution::Stalled;
        world.measure_for_ms(3000);
        world.players[1].assert_plays_cleanly(180);
    }
}

#[test]
fn silent_quit_stalls_another_player_once_and_for_under_100_ms() {
    for prediction_window_frames in [10, 30] {
        let mut world = World::with_players(SETTINGS, SessionConfig { prediction_window_frames, ..Default::default() });
        world.run_for_ms(3000);
        world.players[0].execution = Execution::Stalled;
        world.measure_for_ms(150);
        let gap_us = world.players[1].stats.max_receipt_gap_us;
        assert!((40_000..100_000).contains(&gap_us), "gap_us is {gap_us} at a window of {prediction_window_frames}");
        world.measure_for_ms(1000);
        world.players[1].assert_latency_below(45_000);
    }
}

/// Holds the uplink of player 0 for 180 ms once in `interval_ms`, and returns the match after measuring 15 s of that.
fn measure_spikes(interval_ms: u64) -> World {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
    world.run_for_ms(3000);
    for _ in 0..2 {
        world.measure_for_ms(0);
        for _ in 0..15_000 / interval_ms {
            world.players[0].uplink.hold_until_us = world.now_us + 180_000;
            world.run_for_ms(interval_ms);
        }
    }
    world
}

#[test]
fn lag_switch_costs_its_user_inputs_and_deepens_another_players_rollbacks_by_at_most_four_frames() {
    let world = measure_spikes(1500);
    let (missed_count, rollback_frames) =
        (world.players[0].stats.missed_count, world.players[1].stats.max_rollback_frames);
    assert!(missed_count >= 30 && rollback_frames <= 6, "{missed_count} missed, rollbacks of {rollback_frames} frames");
}

#[test]
fn occasional_spikes_cost_no_input() {
    assert_eq!(measure_spikes(7500).players[0].stats.missed_count, 0);
}

/// Returns a match in which player 0 has used a lag switch. A third player's input always changes, so no frame is deferred.
fn measure_lag_switch(seat_count: usize, prediction_window_frames: u32) -> World {
    let config = SessionConfig { prediction_window_frames, ..Default::default() };
    let mut world = World::with_players(SETTINGS.with_seat_count(seat_count), config);
    world.players.iter_mut().skip(2).for_each(|player| player.change_probability = 1.0);
    world.run_for_ms(3000);
    world.measure_for_ms(0);
    for _ in 0..100 {
        world.players[0].uplink.hold_until_us = world.now_us + 200_000;
        world.run_for_ms(300);
    }
    world.run_for_ms(500);
    world.players[1].assert_plays_cleanly(1830);
    world
}

#[test]
fn lag_switch_cannot_hold_another_player_in_deep_rollback() {
    for (seat_count, window_frames) in [(2, 8), (3, 30)] {
        let latency_us = measure_lag_switch(seat_count, window_frames).players[1].get_mean_latency_us();
        assert!(latency_us < 40_000, "{latency_us} us at a window of {window_frames}");
    }
    let change_latency_us = measure_lag_switch(2, 30).players[1].get_mean_change_latency_us();
    assert!(change_latency_us < 43_000, "{change_latency_us} us with deferral");
}

#[test]
fn traffic_stays_under_6_kb_per_second_each_way() {
    let mut world = World::with_players(SETTINGS.with_seat_count(4), SessionConfig::default());
    for player in &mut world.players {
        player.set_rtt_ms(50);
        player.change_probability = 10.0 / 60.0;
    }
    world.run_for_ms(30_000);
    for player in &world.players {
        let (uplink_rate, downlink_rate) = (player.uplink.byte_count / 30, player.downlink.byte_count / 30);
        assert!(uplink_rate <= 6000 && downlink_rate <= 6000, "{uplink_rate} B/s up, {downlink_rate} B/s down");
    }
}

#[test]
fn hedging_is_bounded_while_the_leader_keeps_lagging() {
    let mut world = World::start_match();
    let leader = world.get_leader();
    world.players[0].uplink.datagram_counts = [0; 3];
    for _ in 0..300 {
        world.players[0].downlink.hold_until_us = world.now_us + 80_000;
        world.run_for_ms(100);
    }
    let counts = world.players[0].uplink.datagram_counts;
    let hedge_count = counts.iter().sum::<u32>() - counts[leader];
    assert!(hedge_count > 0 && hedge_count < counts[leader] / 4, "{counts:?}");
}

#[test]
fn first_spike_of_a_link_costs_only_the_inputs_that_are_due_during_it() {
    let mut world = World::with_players(SETTINGS.with_max_wait_ms(200), SessionConfig::default());
    world.run_for_ms(2000);
    world.players[0].uplink.hold_until_us = world.now_us + 190_000;
    world.measure_for_ms(1000);
    assert!((7..=11).contains(&world.players[0].stats.missed_count), "{:?}", world.players[0].stats);
    world.players[1].assert_plays_cleanly(60);
}

#[test]
fn spike_within_max_wait_costs_no_input_on_a_link_that_has_had_one() {
    for (max_wait_ms, expected_missed_counts) in [(200, 0..=0), (50, 7..=10)] {
        let mut world = World::with_players(SETTINGS.with_max_wait_ms(max_wait_ms), SessionConfig::default());
        world.run_for_ms(1500);
        world.players[0].uplink.hold_until_us = world.now_us + 45_000;
        world.run_for_ms(500);
        world.players[0].uplink.hold_until_us = world.now_us + 190_000;
        world.measure_for_ms(1000);
        assert!(expected_missed_counts.contains(&world.players[0].stats.missed_count), "{:?}", world.players[0].stats);
        world.players[1].assert_plays_cleanly(60);
    }
}

#[test]
fn player_whose_inputs_are_missed_often_sends_them_earlier() {
    let mut world = World::with_players(SETTINGS.with_max_wait_ms(30), SessionConfig::default());
    world.run_for_ms(1500);
    let missed_counts: [u32; 24] = std::array::from_fn(|_| {
        world.players[0].uplink.hold_until_us = world.now_us + 80_000;
        world.measure_for_ms(500);
        world.players[0].stats.missed_count
    });
    assert!(missed_counts[0] > 0 && missed_counts[16..] == [0; 8], "{missed_counts:?}");
}

#[test]
fn crash_at_any_moment_of_a_wait_costs_a_clean_link_nothing() {
    for (rtt_ms, crash_delay_ms) in
        [20, 150].into_iter().flat_map(|rtt_ms| (0..12).map(move |index| (rtt_ms, index * 39)))
    {
        let mut world = World::with_players(SETTINGS, SessionConfig::default());
        world.players[1].set_rtt_ms(rtt_ms);
        world.run_for_ms(2500);
        world.players[0].execution = Execution::Stalled;
        world.measure_for_ms(crash_delay_ms);
        world.is_running[world.get_leader()] = false;
        world.run_for_ms(1500 - crash_delay_ms);
        let player = &world.players[1];
        assert!(player.stats.max_receipt_gap_us <= 300_000, "crash after {crash_delay_ms} ms: {:?}", player.stats);
        player.assert_plays_cleanly(90);
    }
}

#[test]
fn only_a_player_with_little_slack_copies_its_inputs_to_the_successor() {
    for (prediction_window_frames, expected_copy_counts, max_stall_us) in
        [(8, 200..=220, 55_000), (30, 0..=20, 110_000)]
    {
        let mut world = World::with_players(SETTINGS, SessionConfig { prediction_window_frames, ..Default::default() });
        world.players.iter_mut().for_each(|player| player.set_rtt_ms(60));
        world.run_for_ms(2000);
        let leader = world.get_leader();
        world.players[0].uplink.datagram_counts = [0; 3];
        world.run_for_ms(10_000);
        let counts = world.players[0].uplink.datagram_counts;
        assert!(expected_copy_counts.contains(&(counts.iter().sum::<u32>() - counts[leader])), "{counts:?}");
        world.measure_for_ms(100);
        world.is_running[leader] = false;
        world.run_for_ms(900);
        assert!(world.players[0].stats.max_receipt_gap_us <= max_stall_us, "{:?}", world.players[0].stats);
        world.players[0].assert_plays_cleanly(60);
    }
}

#[test]
fn player_fails_within_20_s_only_if_its_downlink_cannot_carry_the_room() {
    // The entries alone take 124 kbit/s.
    for (kbps, is_too_slow) in [(16, true), (64, true), (120, true), (170, false)] {
        let mut world = World::with_players(RoomSettings::new(2, 60, 128), SessionConfig::default());
        world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
        world.run_for_ms(2000);
        world.players[0].downlink.kbps = Some(kbps);
        world.measure_for_ms(20_000);
        let state = world.players[0].session.get_state();
        match is_too_slow {
            true => assert!(
                matches!(state, SessionState::Failed(SessionError::DownlinkTooSlow { .. })),
                "{kbps} kbit/s: {state:?}"
            ),
            false => assert_eq!(state, SessionState::Playing),
        }
        assert_eq!(world.players[1].stats.frozen_count, 0);
    }
}

#[test]
fn player_whose_path_from_the_leader_cannot_carry_the_room_changes_to_a_follower() {
    for kbps in [64, 90, 120] {
        let mut world = World::with_players(RoomSettings::new(2, 60, 128), SessionConfig::default());
        world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
        world.run_for_ms(2000);
        world.players[0].downlink.kbps = Some(kbps);
        world.players[0].downlink.congested_node_index = Some(world.get_leader());
        world.run_for_ms(15_000);
        world.measure_for_ms(5000);
        assert_eq!(world.players[0].session.get_state(), SessionState::Playing, "{kbps} kbit/s");
        assert_eq!(world.players[0].stats.frozen_count, 0, "{kbps} kbit/s");
    }
}
