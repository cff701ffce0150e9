//! Open bugs that a session or the room API shows. Each test asserts the promise, and is expected to fail.

use framelog_client::{SessionConfig, SessionState};

use crate::player::Execution;
use crate::world::World;

/// Starts two sessions on one token, `interval_ms` apart, and holds back the claim of the older one until the newer one
/// plays and `disturb` has run.
#[track_caller]
fn assert_newer_session_keeps_seat(interval_ms: u64, disturb: fn(&mut World)) {
    let mut world = World::start_match();
    let older = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(5);
    world.players[older].execution = Execution::Stalled;
    world.run_for_ms(interval_ms);
    let newer = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(3000);
    assert_eq!(world.players[newer].session.get_state(), SessionState::Playing);
    world.players[newer].set_link_up(false);
    disturb(&mut world);
    world.players[older].execution = Execution::Running;
    world.run_for_ms(3000);
    world.players[newer].set_link_up(true);
    world.run_for_ms(3000);
    assert_eq!(world.players[newer].session.get_state(), SessionState::Playing, "the newer session has lost its seat");
}

#[test]
#[should_panic(expected = "the newer session has lost its seat")]
fn known_issue_a_session_that_is_newer_by_300_ms_keeps_its_seat() {
    assert_newer_session_keeps_seat(300, |_| {});
}

#[test]
#[should_panic(expected = "the newer session has lost its seat")]
fn known_issue_a_newer_session_keeps_its_seat_after_a_rolling_restart() {
    assert_newer_session_keeps_seat(2000, |world| {
        for index in 0..3 {
            world.restart_node(index);
            world.run_for_ms(2000);
        }
    });
}
