//! One server's fast clock outruns no witness's lease.

use super::super::end_room;
use super::*;

fn get_stable_length(game: &mut Match) -> u32 {
    let room_id = game.world.get_room().room_id;
    game.world.get_node(game.leader).get_room(room_id).unwrap().get_replica().get_stable_length()
}

#[test]
fn a_fast_leader_releases_nothing_that_a_witness_can_discard() {
    for drift_percent in [25, 50, 100] {
        for is_ended in [true, false] {
            let mut game = Match::new(SETTINGS.with_reconnect_window_ms(60_000));
            game.set_links_up(false);
            game.stop_lagging_node();
            game.world.clock_drift_percent[game.leader] = drift_percent;
            let deadline_us = game.world.now_us + 21_000_000;
            is_ended.then(|| end_room(&mut game.world));
            game.world.run_for_ms(1000);
            let stable_length = get_stable_length(&mut game);
            while get_stable_length(&mut game) == stable_length {
                assert!(game.world.now_us < deadline_us, "no release for {:?}", (drift_percent, is_ended));
                game.world.run_for_ms(50);
            }
            game.recover_with_all_players();
            game.assert_paused();
        }
    }
}

#[test]
fn a_fast_coordinator_revives_no_lease_that_a_release_has_outlasted() {
    let mut game = Match::new(SETTINGS);
    game.set_links_up(false);
    game.stop_lagging_node();
    while end_room(&mut game.world).is_none() {}
    game.restore_old_disk();
    game.world.clock_drift_percent[game.lagging] = 100;
    game.world.run_for_ms(25_000);
    game.set_links_up(true);
    game.world.run_for_ms(5000);
    game.assert_paused();
}

#[test]
fn a_step_of_the_followers_clock_withholds_no_result() {
    let mut game = Match::new(SETTINGS);
    game.set_links_up(false);
    game.stop_lagging_node();
    assert_eq!(end_room(&mut game.world), None);
    // One hour is negative in the 32 bits of a heartbeat's clock.
    game.world.clock_drift_percent[game.follower] = 3_600_000_000 * 100 / 250;
    game.world.run_step(250);
    game.world.clock_drift_percent[game.follower] = 0;
    game.world.run_for_ms(21_000);
    assert!(end_room(&mut game.world).is_some());
}
