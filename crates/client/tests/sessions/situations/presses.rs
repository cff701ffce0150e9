//! Each press is in exactly one confirmed frame. `--nocapture` prints the measurements.

use framelog_client::{SeatSet, SessionConfig};
use framelog_testkit::{Execution, PRESS_BIT, SETTINGS, World};

const PRESS_MASK: [u8; 8] = [PRESS_BIT, 0, 0, 0, 0, 0, 0, 0];

/// Returns a running match whose first player has seats 0 and 1, and has just begun to press.
fn start_match(frames_per_s: u64, mask: [u8; 8]) -> World {
    let mut world = World::with_room(SETTINGS.with_seat_count(3), vec![SeatSet::from_count(2)]);
    for index in 0..2 {
        world.add_player(&world.get_token(index), SessionConfig { prediction_window_frames: 16, ..Default::default() });
        world.players[index].session.set_press_mask(&mask).unwrap();
        world.players[index].press_probability = Some(0.0);
    }
    world.players[0].render_interval_us = Some(1_000_000 / frames_per_s);
    world.run_for_ms(3000);
    world.players[0].press_probability = Some(8.0 / frames_per_s as f64);
    world.measure_for_ms(0);
    world
}

/// Returns, for the first player's seats, the presses that it made and those that its roommate confirmed.
fn count_presses(world: &mut World) -> [[u32; 2]; 2] {
    world.players[0].press_probability = Some(0.0);
    world.run_for_ms(1500);
    world.assert_histories_agree();
    [world.players[0].press_counts.added, world.players[1].press_counts.confirmed].map(|counts| [counts[0], counts[1]])
}

#[track_caller]
fn assert_presses_arrive_once(world: &mut World) {
    let [added, confirmed] = count_presses(world);
    assert!(added.iter().all(|count| *count > 20), "{added:?}");
    assert_eq!(confirmed, added);
}

#[test]
fn press_arrives_once_at_any_render_rate() {
    for frames_per_s in [10, 30, 58, 144, 1000] {
        let mut world = start_match(frames_per_s, [0; 8]);
        world.run_for_ms(8000);
        let [added, confirmed] = count_presses(&mut world);
        println!("{frames_per_s} fps without a mask: {added:?} presses are in {confirmed:?} frames");
        assert_ne!(confirmed, added);

        let mut world = start_match(frames_per_s, PRESS_MASK);
        world.run_for_ms(8000);
        assert_presses_arrive_once(&mut world);
    }
}

#[test]
fn presses_wait_for_their_frames_at_the_lowest_tick_rate() {
    let mut world = World::with_players(SETTINGS.with_tick_hz(1).with_frame_limit(100), SessionConfig::default());
    world.players[0].change_probability = 0.0;
    world.players[0].session.set_press_mask(&PRESS_MASK).unwrap();
    world.run_for_ms(3000);
    (0..4).for_each(|_| world.players[0].session.add_local_input(0, &PRESS_MASK).unwrap());
    world.run_for_ms(8000);
    assert_eq!(world.players[1].press_counts.confirmed[0], 4);
}

#[test]
fn press_arrives_once_through_hitches() {
    for frames_per_s in [30, 144] {
        let mut world = start_match(frames_per_s, PRESS_MASK);
        for hitch_ms in (20..800).step_by(30) {
            world.players[0].execution = Execution::Stalled;
            world.run_for_ms(hitch_ms);
            world.players[0].execution = Execution::Running;
            world.run_for_ms(300);
        }
        assert_presses_arrive_once(&mut world);
    }
}

#[test]
fn press_arrives_once_while_the_game_is_frozen() {
    let mut world = start_match(60, PRESS_MASK);
    // The last freeze outlasts the queue of sampled inputs.
    for hold_us in [400_000, 700_000, 1_400_000] {
        world.players[0].downlink.hold_until_us = world.now_us + hold_us;
        world.run_for_ms(2500);
    }
    assert!(world.players[0].stats.frozen_count > 60);
    assert_presses_arrive_once(&mut world);
}

#[test]
fn press_of_a_missed_frame_moves_to_a_later_frame() {
    let mut world = start_match(60, PRESS_MASK);
    for _ in 0..5 {
        world.players[0].uplink.is_blocked = [true; 3];
        world.run_for_ms(600);
        world.players[0].uplink.is_blocked = [false; 3];
        world.run_for_ms(1000);
    }
    assert!(world.players[0].stats.missed_count > 50);
    assert_presses_arrive_once(&mut world);
}

#[test]
fn press_arrives_once_through_a_failover() {
    let mut world = start_match(144, PRESS_MASK);
    world.players[0].press_probability = Some(0.3);
    world.run_for_ms(1000);
    world.is_running[world.get_leader()] = false;
    world.run_for_ms(1000);
    assert_presses_arrive_once(&mut world);
}

#[test]
fn presses_made_over_a_second_before_a_reconnect_are_dropped() {
    let mut world = start_match(60, PRESS_MASK);
    world.players[0].set_link_up(false);
    world.run_for_ms(3000);
    world.players[0].press_probability = Some(0.0);
    world.run_for_ms(1000);
    world.players[0].set_link_up(true);
    let [added, confirmed] = count_presses(&mut world);
    assert!(added[0] > 10 && confirmed == [0, 0], "{added:?} {confirmed:?}");
    world.measure_for_ms(1000);
    world.players[0].assert_plays_cleanly(60);
}

#[test]
fn prediction_does_not_repeat_the_press_of_another_player() {
    let mut world = start_match(60, PRESS_MASK);
    (world.players[0].change_probability, world.players[0].press_probability) = (0.0, None);
    world.players[0].session.add_local_input(0, &[0; 8]).unwrap();
    world.run_for_ms(500);
    world.measure_for_ms(0);
    for _ in 0..10 {
        world.players[0].session.add_local_input(0, &PRESS_MASK).unwrap();
        world.run_for_ms(300);
    }
    // A repeated press would take a second rollback to undo.
    assert_eq!((world.players[1].press_counts.confirmed[0], world.players[1].stats.rollback_count), (10, 10));
}

#[test]
fn presses_arrive_at_a_render_rate_that_misses_half_of_the_frames() {
    let mut world = start_match(2, PRESS_MASK);
    world.players[0].press_probability = Some(0.5);
    world.run_for_ms(30_000);
    assert!(world.players[0].stats.missed_count > 100, "{:?}", world.players[0].stats.missed_count);
    assert_presses_arrive_once(&mut world);
}

#[test]
fn press_of_a_missed_frame_is_retried_at_a_low_render_rate() {
    for frames_per_s in [1, 2] {
        let mut world = start_match(frames_per_s, PRESS_MASK);
        world.players[0].press_probability = Some(0.0);
        world.run_for_ms(20_000);
        world.players[0].press_probability = Some(1.0);
        world.players[0].uplink.is_blocked = [true; 3];
        world.run_for_ms(1000);
        world.players[0].press_probability = Some(0.0);
        world.players[0].uplink.is_blocked = [false; 3];
        world.run_for_ms(5000);
        assert_eq!(count_presses(&mut world), [[frames_per_s as u32; 2]; 2], "frames_per_s={frames_per_s}");
    }
}

#[test]
fn suspension_does_not_extend_the_timeout_of_a_press() {
    let mut world = start_match(60, PRESS_MASK);
    world.players[0].uplink.is_blocked = [true; 3];
    world.players[0].press_probability = Some(1.0);
    world.run_for_ms(50);
    (world.players[0].press_probability, world.players[0].execution) = (Some(0.0), Execution::Stalled);
    world.run_for_ms(3000);
    (world.players[0].uplink.is_blocked, world.players[0].execution) = ([false; 3], Execution::Running);
    let [added, confirmed] = count_presses(&mut world);
    assert!(added[0] > 0 && confirmed == [0, 0], "{added:?} {confirmed:?}");
}
