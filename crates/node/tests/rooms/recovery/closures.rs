//! With one server down, a leave or a kick is reported and survives without any other player.

use framelog_client::{Refusal, SessionError, SessionState};
use framelog_cluster::{ApiRequest, ApiResponse, SeatStatus};
use framelog_testkit::{Restart, SETTINGS, World};

use super::Match;

/// Returns a running match and its nodes, the leader first.
fn start_match(seat_count: usize) -> (World, [usize; 3]) {
    let game = Match::from_world(World::with_players(SETTINGS.with_seat_count(seat_count), Default::default()));
    (game.world, [game.leader, game.lagging, game.follower])
}

/// Returns the seats in the response to `request`, which must take less than `timeout_ms`.
#[track_caller]
fn request_seats(world: &mut World, request: ApiRequest, timeout_ms: u64) -> Vec<SeatStatus> {
    let start_us = world.now_us;
    let response = world.call_api(request);
    let ApiResponse::Room(info) = response else { panic!("{response:?}") };
    assert!(world.now_us - start_us < timeout_ms * 1000, "the request took {} us", world.now_us - start_us);
    info.seats.to_vec()
}

#[track_caller]
fn inspect_seats(world: &mut World) -> Vec<SeatStatus> {
    let room_id = world.get_room().room_id;
    request_seats(world, ApiRequest::InspectRoom { room_id }, 500)
}

fn build_kick(world: &World) -> ApiRequest {
    ApiRequest::KickSeat { room_id: world.get_room().room_id, seat: 0, generation: None }
}

/// Runs `check` on a match whose leader, or one of whose followers, has been down for a second.
fn check_with_each_server_down(seat_count: usize, check: impl Fn(&mut World)) {
    for offset in 0..3 {
        let (mut world, nodes) = start_match(seat_count);
        world.is_running[nodes[offset]] = false;
        world.run_for_ms(1000);
        check(&mut world);
    }
}

#[test]
fn the_api_reports_a_leave_while_the_other_player_is_offline() {
    check_with_each_server_down(2, |world| {
        world.players[1].set_link_up(false);
        world.run_for_ms(500);
        world.players[0].session.leave();
        world.run_for_ms(300);
        assert!(world.players[0].session.is_closed());
        assert_eq!(inspect_seats(world), [SeatStatus::Left, SeatStatus::Claimed]);
    });
}

#[test]
fn the_api_reports_a_closure_that_no_player_has_received() {
    for (seat_count, is_kick) in [(1, false), (2, false), (1, true), (2, true)] {
        let (mut world, [_, dead, _]) = start_match(seat_count);
        world.is_running[dead] = false;
        world.players.iter_mut().for_each(|player| player.downlink.is_blocked = [true; 3]);
        if is_kick {
            let kick = build_kick(&world);
            assert_eq!(request_seats(&mut world, kick, 1000)[0], SeatStatus::Kicked);
        } else {
            world.players[0].session.leave();
            world.run_for_ms(20);
            world.players[0].set_link_up(false);
            world.run_for_ms(100);
        }
        assert_eq!(inspect_seats(&mut world)[0], if is_kick { SeatStatus::Kicked } else { SeatStatus::Left });
    }
}

#[test]
fn the_api_reports_the_leaves_of_all_players() {
    for interval_ms in [0, 10, 500] {
        check_with_each_server_down(2, |world| {
            for index in 0..2 {
                world.players[index].session.leave();
                world.run_for_ms(interval_ms);
            }
            world.run_for_ms(300);
            assert_eq!(inspect_seats(world), [SeatStatus::Left; 2]);
        });
    }
}

#[test]
fn the_kick_of_a_connected_player_needs_no_other_player() {
    for seat_count in [1, 2] {
        check_with_each_server_down(seat_count, |world| {
            world.players[1..].iter_mut().for_each(|player| player.set_link_up(false));
            let kick = build_kick(world);
            assert_eq!(request_seats(world, kick, 1000)[0], SeatStatus::Kicked);
            world.run_for_ms(200);
            assert_eq!(
                world.players[0].session.get_state(),
                SessionState::Failed(SessionError::Refused(Refusal::Kicked))
            );
            world.run_for_ms(200);
            assert_eq!(inspect_seats(world)[0], SeatStatus::Kicked);
        });
    }
}

#[test]
fn a_repeated_kick_succeeds_after_the_room_has_been_archived() {
    let (mut world, _) = start_match(1);
    for wait_ms in [0, 70_000] {
        world.run_for_ms(wait_ms);
        let kick = build_kick(&world);
        assert_eq!(request_seats(&mut world, kick, 1000), [SeatStatus::Kicked]);
    }
}

#[test]
fn the_api_reports_leaves_during_a_failover() {
    for delay_ms in [0, 30, 100] {
        let (mut world, [leader, ..]) = start_match(2);
        world.is_running[leader] = false;
        world.run_for_ms(delay_ms);
        world.players.iter_mut().for_each(|player| player.session.leave());
        world.run_for_ms(1500);
        assert_eq!(inspect_seats(&mut world), [SeatStatus::Left; 2]);
    }
}

#[test]
fn leaves_during_a_pause_are_logged_by_its_recovery() {
    let (mut world, [leader, dead, _]) = start_match(2);
    (world.is_running[leader], world.is_running[dead]) = (false, false);
    world.run_for_ms(500);
    world.players.iter_mut().for_each(|player| player.session.leave());
    world.run_for_ms(100);
    world.start_nodes([leader], Restart::Process);
    world.run_for_ms(2000);
    assert_eq!(inspect_seats(&mut world), [SeatStatus::Left; 2]);
}

#[test]
fn a_player_who_leaves_just_before_a_crash_does_not_block_two_servers() {
    for delay_us in (9000..30_000).step_by(1000) {
        let (mut world, [leader, first, second]) = start_match(2);
        world.players[1].set_link_up(false);
        world.players[0].session.leave();
        (0..delay_us / 250).for_each(|_| world.run_step(250));
        world.is_running = [false; 3];
        world.run_for_ms(100);
        [first, second].into_iter().for_each(|node| world.restart_node(node));
        world.is_running = [0, 1, 2].map(|node| node != leader);
        world.players[1].set_link_up(true);
        world.measure_for_ms(3000);
        assert!(world.players[1].stats.confirmed_frame_count > 60, "delay_us = {delay_us}");
    }
}

#[test]
fn a_crash_that_erases_the_commit_of_a_closure_does_not_block_two_servers() {
    for (is_kick, synced_count) in
        [true, false].into_iter().flat_map(|is_kick| (1..6).map(move |count| (is_kick, count)))
    {
        // At 1 Hz no frame follows the closure.
        let mut world = World::with_players(SETTINGS.with_tick_hz(1).with_frame_limit(100), Default::default());
        world.run_for_ms(1500);
        let leader = world.get_leader();
        let followers = [1, 2].map(|offset| (leader + offset) % 3);
        world.players[1].set_link_up(false);
        let max_counts = [0, 1, 2].map(|node| world.get_batch_count(node) + synced_count);
        if is_kick {
            world.send_api_request(build_kick(&world));
        } else {
            world.players[0].session.leave();
        }
        for _ in 0..600 {
            world.run_step(250);
            followers
                .into_iter()
                .for_each(|node| world.is_disk_stalled[node] = world.get_batch_count(node) >= max_counts[node]);
        }
        assert!(synced_count < 5 || world.players[0].session.is_closed(), "is_kick = {is_kick}");
        (world.is_running[leader], world.is_disk_stalled) = (false, [false; 3]);
        followers.into_iter().for_each(|node| world.restart_node(node));
        world.players[1].set_link_up(true);
        world.measure_for_ms(5000);
        let (frame_count, is_closed) =
            (world.players[1].stats.confirmed_frame_count, world.players[0].session.is_closed());
        assert!(
            frame_count > 0 && is_closed,
            "is_kick = {is_kick}, synced_count = {synced_count}: {frame_count} frames"
        );
    }
}
