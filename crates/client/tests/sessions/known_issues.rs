//! Open bugs that a session or the room API shows. Each test asserts the promise, and is expected to fail.

use framelog_client::{SessionConfig, SessionState};
use framelog_cluster::{ApiRequest, ApiResponse};

use crate::player::Execution;
use crate::world::{SETTINGS, World};

#[test]
#[should_panic(expected = "timely inputs are marked missed")]
fn known_issue_the_first_inputs_of_a_slow_room_with_a_short_wait_are_not_missed() {
    for phase_ms in (0..33).step_by(4) {
        let mut world = World::with_room(SETTINGS.with_tick_hz(10).with_max_wait_ms(20), Vec::new());
        for seat in 0..2 {
            let index = world.add_player(&world.get_token(seat), SessionConfig::default());
            world.players[index].render_interval_us = Some(33_333);
            world.players[index].set_rtt_ms(1);
            world.run_for_ms(phase_ms);
        }
        world.run_for_ms(4000);
        for player in &world.players {
            assert!(player.stats.confirmed_frame_count >= 20, "{:?}", player.stats);
            let missed_count = player.stats.missed_count;
            assert!(missed_count <= 2, "{missed_count} timely inputs are marked missed at phase_ms = {phase_ms}");
        }
    }
}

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

#[test]
#[should_panic(expected = "frame_count has decreased")]
fn known_issue_the_reported_frame_count_does_not_decrease_after_a_failover() {
    for (phase_ms, has_lagging_node) in (0..17).step_by(4).flat_map(|phase_ms| [(phase_ms, false), (phase_ms, true)]) {
        let mut world = World::start_match();
        let leader = world.get_leader();
        let request = ApiRequest::InspectRoom { room_id: world.get_room().room_id };
        // Without the third node, only the players' acknowledgements make frames stable.
        let lagging = (0..3).rfind(|index| *index != leader).unwrap();
        world.has_peer_link[lagging] = !has_lagging_node;
        world.run_for_ms(500 + phase_ms);
        let ApiResponse::Room(earlier) = world.call_api(request.clone()) else { panic!("the room is unavailable") };
        world.players.iter_mut().for_each(|player| player.set_link_up(false));
        (world.is_running[leader], world.has_peer_link[lagging]) = (false, true);
        world.run_for_ms(300);
        if let ApiResponse::Room(later) = world.call_api(request) {
            let (earlier_count, later_count) = (earlier.frame_count, later.frame_count);
            assert!(later_count >= earlier_count, "frame_count has decreased from {earlier_count} to {later_count}");
        }
    }
}
