//! Frames that a recovery has discarded do not affect a spectator's delay.

use super::Match;
use crate::delayed_spectators::record_receipt_times;
use crate::features::add_spectator;
use crate::world::SETTINGS;

const DELAY_MS: u32 = 8000;

/// Returns the spectator's delay for the last frame. Before it, a recovery discards the frames from second 3 to 13.
fn measure_last_frame_delay_ms(frame_limit: u32) -> u64 {
    let mut game = Match::new(SETTINGS.with_seat_count(1).with_frame_limit(frame_limit));
    add_spectator(&mut game.world, DELAY_MS);
    game.world.run_for_ms(1500);
    game.world.players.iter_mut().for_each(|player| player.downlink.is_blocked = [true; 3]);
    game.stop_lagging_node();
    game.world.run_for_ms(10_000);
    game.restore_old_disk();
    game.world.restart_node(game.lagging);
    game.set_links_up(true);
    let mut times_us = Default::default();
    record_receipt_times(&mut game.world, 2500, &mut times_us);
    assert!((240..400).contains(&times_us[0].len()), "{} frames after the recovery", times_us[0].len());
    game.world.restart_node(game.follower);
    game.world.is_running = [true; 3];
    record_receipt_times(&mut game.world, 22_000, &mut times_us);
    let last_frame = frame_limit as usize - 1;
    (times_us[1][last_frame] - times_us[0][last_frame]) / 1000
}

#[test]
fn last_frame_keeps_its_delay_after_a_recovery_has_discarded_earlier_frames() {
    let delay_ms = measure_last_frame_delay_ms(900);
    assert!(delay_ms.abs_diff(DELAY_MS.into()) < 500, "the last frame's delay is {delay_ms} ms");
}

#[test]
#[should_panic(expected = "the spectator gets the last frame early")]
fn known_issue_last_frame_keeps_its_delay_after_a_recovery_has_discarded_a_last_frame() {
    let delay_ms = measure_last_frame_delay_ms(420);
    assert!(delay_ms + 500 > DELAY_MS.into(), "the spectator gets the last frame early, after {delay_ms} ms");
}
