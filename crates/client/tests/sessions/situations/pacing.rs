//! Even steps at any render rate, and devices that simulate slowly. `--nocapture` prints the measurements.

use framelog_client::SessionConfig;
use framelog_testkit::{Player, SETTINGS, World};

/// Returns the share of steps that are uneven, in percent: those with another number of new frames than the render rate
/// implies, or, above the tick rate, after another number of rendered frames.
fn compute_uneven_percent(player: &Player, frames_per_s: u64) -> f64 {
    let steps = &player.stats.step_frames;
    let (expected_frames, expected_length) = ((60 / frames_per_s).max(1) as u32, (frames_per_s / 60).max(1) as usize);
    let runs: Vec<_> = steps.split_inclusive(|frames| *frames > 0).collect();
    let runs = &runs[1..runs.len() - 1];
    let is_uneven = |run: &&&[u32]| run.len() != expected_length || run.last() != Some(&expected_frames);
    100.0 * runs.iter().filter(is_uneven).count() as f64 / runs.len() as f64
}

#[test]
fn players_and_spectators_step_evenly_at_every_phase_of_the_tick() {
    let mut worst_percent = 0f64;
    for (frames_per_s, jitter_us) in [(10, 2000), (20, 2000), (30, 2000), (60, 2000), (60, 3500), (120, 1500)] {
        let mut world = World::with_players(SETTINGS.with_seat_count(8), SessionConfig::default());
        (0..2).for_each(|_| _ = world.add_spectator(0));
        for (index, player) in world.players.iter_mut().enumerate() {
            // The uplink's delay shifts the ticks against the rendered frames.
            player.set_rtt_ms(20 + 4 * index as u64);
            player.render_interval_us = Some((1_000_000 + frames_per_s / 2) / frames_per_s);
            player.render_jitter_us = jitter_us;
        }
        world.run_for_ms(6000);
        world.measure_for_ms(15_000);
        let [player_percent, spectator_percent] = [&world.players[..8], &world.players[8..]].map(|players| {
            players.iter().map(|player| compute_uneven_percent(player, frames_per_s)).fold(0.0, f64::max)
        });
        println!(
            "{frames_per_s} fps, {jitter_us} us: players {player_percent:.1}%, spectators {spectator_percent:.1}%"
        );
        worst_percent = worst_percent.max(player_percent).max(spectator_percent);
        world.players.iter().for_each(|player| player.assert_plays_cleanly(900));
    }
    assert!(worst_percent <= 1.0, "{worst_percent}% of steps are uneven");
}

#[test]
fn spectator_buffer_settles_at_the_size_that_its_link_needs() {
    let mut world = World::start_match();
    let index = world.add_spectator(0);
    world.players[index].render_interval_us = Some(16_667);
    for spike_index in 0..25 {
        if spike_index == 5 {
            world.measure_for_ms(0);
        }
        world.players[index].downlink.hold_until_us = world.now_us + 150_000;
        world.run_for_ms(700);
    }
    let uneven_percent = compute_uneven_percent(&world.players[index], 60);
    println!("spectator with delay spikes: {uneven_percent:.1}%");
    assert!(uneven_percent <= 0.5, "{uneven_percent}% of steps are uneven");

    world.run_for_ms(4000);
    let lag_frames = world.players[0].get_confirmed_frame_count() - world.players[index].get_confirmed_frame_count();
    assert!(lag_frames <= 7, "{lag_frames} frames behind after the spikes ended");
}

/// Returns a match at 60 ms RTT whose first player takes 7 ms per simulated frame, and renders at up to 60 Hz.
pub fn start_slow_device_match(other_player_change_probability: f64) -> World {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.set_rtt_ms(60));
    world.players[0].frame_cost_us = 7000;
    world.players[0].render_interval_us = Some(16_667);
    world.players[1].change_probability = other_player_change_probability;
    world
}

#[test]
fn rollbacks_of_a_slow_device_do_not_deepen_each_other() {
    for (change_probability, min_frames_per_s, max_rollback_frames) in [(0.15, 38, 7), (0.4, 20, 8), (1.0, 15, 6)] {
        // The split of the round trip shifts the ticks against the rendered frames.
        for shift_us in [0, 3000, 6000, 9000, 12_000, 15_000] {
            let mut world = start_slow_device_match(change_probability);
            world.players[0].uplink.delay_us += shift_us;
            world.players[0].downlink.delay_us -= shift_us;
            world.run_for_ms(5000);
            world.measure_for_ms(20_000);
            world.assert_histories_agree();
            world.players[1].assert_plays_cleanly(1200);
            let stats = &world.players[0].stats;
            let frames_per_s = stats.step_frames.len() / 20;
            println!(
                "change probability {change_probability}: {frames_per_s} fps, depth {}",
                stats.max_rollback_frames
            );
            assert!(frames_per_s >= min_frames_per_s && stats.max_rollback_frames <= max_rollback_frames);
            assert!(shift_us > 0 || stats.max_rollback_frames <= 7, "the limit on a symmetric link is 7 frames");
            assert_eq!(stats.missed_count, 0);
        }
    }
}
