//! How many datagrams a player exchanges with its leader, and what that costs.

use framelog_client::{RoomSettings, SessionConfig};
use framelog_testkit::{SETTINGS, World};

fn measure_match(prediction_window_frames: u32, change_probabilities: [f64; 2]) -> World {
    measure_room(SETTINGS, prediction_window_frames, change_probabilities)
}

/// Returns a match after 300 measured frames in which each seat's input changed with its `change_probabilities`.
fn measure_room(settings: RoomSettings, prediction_window_frames: u32, change_probabilities: [f64; 2]) -> World {
    let mut world = World::with_players(settings, SessionConfig { prediction_window_frames, ..Default::default() });
    for (player, probability) in world.players.iter_mut().zip(change_probabilities) {
        player.change_probability = probability;
    }
    world.run_for_ms(2000);
    for player in &mut world.players {
        for link in [&mut player.uplink, &mut player.downlink] {
            (link.datagram_counts, link.byte_count) = Default::default();
        }
    }
    world.measure_for_ms(5000);
    world.players.iter().for_each(|player| player.assert_plays_cleanly(300));
    world.assert_histories_agree();
    world
}

#[test]
fn only_a_player_with_slack_gets_frames_without_another_players_change_deferred() {
    for (prediction_window_frames, expected_counts) in [(30, [150, 300]), (8, [300, 300])] {
        let world = measure_match(prediction_window_frames, [1.0, 0.0]);
        for (player, expected_count) in world.players.iter().zip(expected_counts) {
            let count = player.downlink.datagram_counts[world.get_leader()];
            assert!(count.abs_diff(expected_count) <= 2, "{count} datagrams at a window of {prediction_window_frames}");
            let max_latency_us = if expected_count == 150 { 45_000 } else { 28_000 };
            assert!(player.stats.max_latency_us <= max_latency_us, "{:?}", player.stats);
        }
    }
}

#[test]
fn deferral_deepens_no_rollback_and_causes_no_hedge() {
    let [deferred, immediate] = [30, 8].map(|window_frames| measure_match(window_frames, [0.2, 0.2]));
    for (player, reference) in deferred.players.iter().zip(&immediate.players) {
        assert_eq!(player.stats.max_rollback_frames, reference.stats.max_rollback_frames);
        let counts = player.uplink.datagram_counts;
        assert!(counts.iter().sum::<u32>() - counts[deferred.get_leader()] <= 4, "{counts:?}");
    }
}

#[test]
fn deferred_frame_is_sent_although_the_next_one_waits() {
    for offset_ms in [0, 17] {
        // Player 1 gets each frame at once, because its roommate's input always changes.
        let mut world = measure_match(30, [1.0, 0.0]);
        world.run_for_ms(offset_ms);
        world.players[1].uplink.hold_until_us = world.now_us + 180_000;
        world.run_for_ms(80);
        assert_eq!(world.players[0].get_confirmed_frame_count(), world.players[1].get_confirmed_frame_count());
    }
}

#[test]
fn deferral_does_not_raise_the_automatic_input_delay() {
    let delays_frames = [30, 8].map(|window_frames| {
        let mut world = measure_match(window_frames, [0.2, 0.2]);
        world.players[0].session.set_automatic_input_delay(1, 6).unwrap();
        world.run_for_ms(3000);
        world.players[0].session.get_input_delay()
    });
    assert_eq!(delays_frames, [1, 1]);
}

#[test]
fn pairs_halve_the_datagrams_and_survive_a_failover_and_an_odd_frame_limit() {
    let mut world = measure_room(SETTINGS.with_frames_per_datagram(2).with_frame_limit(501), 30, [1.0, 1.0]);
    for player in &world.players {
        let counts = [&player.uplink, &player.downlink].map(|link| link.datagram_counts.iter().sum::<u32>());
        assert!(counts.iter().all(|count| (149..=155).contains(count)), "{counts:?}");
        player.assert_latency_below(45_000);
    }
    let leader = world.get_leader();
    world.is_running[leader] = false;
    world.measure_for_ms(4000);
    for player in &world.players {
        assert_eq!(
            (player.get_confirmed_frame_count(), player.stats.missed_count, player.stats.frozen_count),
            (501, 0, 0)
        );
        assert!(player.stats.max_receipt_gap_us < 130_000, "{:?}", player.stats);
    }
    world.assert_histories_agree();
}

/// Returns the mean size of the datagrams to player 0 in 10 s, on a downlink that loses one in `loss_period`.
fn measure_datagram_bytes(loss_period: Option<u32>) -> f64 {
    let mut world = measure_match(30, [1.0, 1.0]);
    world.players[0].set_rtt_ms(80);
    world.players[0].downlink.loss_period = loss_period;
    world.run_for_ms(20_000);
    let downlink = &mut world.players[0].downlink;
    (downlink.datagram_counts, downlink.byte_count) = Default::default();
    world.run_for_ms(10_000);
    world.assert_histories_agree();
    let downlink = &world.players[0].downlink;
    downlink.byte_count as f64 / f64::from(downlink.datagram_counts.iter().sum::<u32>())
}

#[test]
fn a_player_with_slack_gets_repeats_only_for_frequent_loss() {
    // A frame has two whole inputs.
    const FRAME_BYTES: f64 = 18.0;
    let lossless_bytes = measure_datagram_bytes(None);
    for (loss_period, expected_count) in [(400, 0.0), (20, 1.0)] {
        let extra_bytes = measure_datagram_bytes(Some(loss_period)) - lossless_bytes;
        let repeat_count = extra_bytes / FRAME_BYTES;
        assert_eq!(repeat_count.round(), expected_count, "one loss in {loss_period}: {repeat_count}");
    }
}

/// Delays the downlink of player 0 for 45 ms, five times a second.
fn run_with_short_silences(world: &mut World, duration_s: u64) {
    for _ in 0..5 * duration_s {
        world.players[0].downlink.hold_until_us = world.now_us + 45_000;
        world.run_for_ms(200);
    }
}

#[test]
fn recurring_short_silences_cause_no_answers_from_followers_and_no_slower_failover() {
    let mut world = measure_match(8, [1.0, 1.0]);
    run_with_short_silences(&mut world, 1);
    world.players[0].downlink.datagram_counts = [0; 3];
    run_with_short_silences(&mut world, 6);
    let (leader, counts) = (world.get_leader(), world.players[0].downlink.datagram_counts);
    // Each follower answers a keepalive every 3 s.
    assert!(counts.iter().sum::<u32>() - counts[leader] <= 4, "{counts:?}");
    world.is_running[leader] = false;
    world.measure_for_ms(1000);
    let [stats, reference] = [0, 1].map(|index| &world.players[index].stats);
    assert_eq!((stats.missed_count, stats.frozen_count), (0, 0));
    assert!(stats.max_receipt_gap_us <= reference.max_receipt_gap_us + 1000, "{stats:?}\n{reference:?}");
}
