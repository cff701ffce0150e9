//! A failover while a player who has just returned is catching up.

use framelog_client::SessionConfig;
use framelog_testkit::{SETTINGS, World};

/// Returns the longest gap between the frames of player 0, who returns after 8 s from a new address. The leader dies
/// `delay_ms` after the first of those frames. The follower with `follower_offset` has not heard of the return by then.
fn measure_stall_us(frame_limit: u32, rtt_ms: u64, follower_offset: usize, delay_ms: u64) -> u64 {
    let settings = SETTINGS.with_seat_count(4).with_frame_limit(frame_limit);
    let mut world = World::with_players(settings, SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
    world.players[0].set_rtt_ms(rtt_ms);
    world.run_for_ms(1500);
    let leader = world.get_leader();
    world.players[0].set_link_up(false);
    world.run_for_ms(8000);
    world.players[0].set_link_up(true);
    world.players[0].change_address();
    world.players[0].uplink.is_blocked[(leader + follower_offset) % 3] = true;
    world.measure_for_ms(0);
    let has_frame = (0..1000).any(|_| {
        world.run_for_ms(1);
        world.players[0].stats.first_receipt_us.is_some()
    });
    assert!(has_frame);
    world.run_for_ms(delay_ms);
    world.is_running[leader] = false;
    world.players[0].set_link_up(true);
    world.run_for_ms(2000);
    let [frame_count, expected_count] = [0, 1].map(|index| world.players[index].get_confirmed_frame_count());
    assert!(frame_count + 10 >= expected_count, "{frame_count} of {expected_count} frames");
    world.assert_histories_agree();
    world.players[0].stats.max_receipt_gap_us
}

#[test]
fn failover_during_a_catch_up_stalls_for_under_250_ms_if_a_follower_has_missed_the_return() {
    // The match of 360 frames ends during the absence.
    for frame_limit in [360, 100_000] {
        for (rtt_ms, delay_ms) in [(1, 2), (20, 0), (20, 16), (50, 8), (50, 64)] {
            for follower_offset in [1, 2] {
                let stall_us = measure_stall_us(frame_limit, rtt_ms, follower_offset, delay_ms);
                assert!(stall_us < 250_000, "{stall_us} us: {frame_limit}, {rtt_ms}, {follower_offset}, {delay_ms}");
            }
        }
    }
}
