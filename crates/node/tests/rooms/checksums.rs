//! What a match's result says about the players' checksums.

use std::cell::Cell;

use framelog_client::{DatagramQueue, Event, Feature, Request, RequestSource, SeatSet, SessionConfig};
use framelog_cluster::ChecksumAgreement::{self, Agreed, Disagreed, Unreported};
use framelog_cluster::{ApiRequest, ApiResponse, RoomInfo, SeatStatus};
use framelog_protocol::{History, Reader, Upstream};
use framelog_testkit::{Execution, Player, SETTINGS, World};

const FRAME_LIMIT: u32 = 200;
const LAST_FRAME: u32 = FRAME_LIMIT - 1;

/// Returns a match of four players, the last of them distant.
fn create_match() -> World {
    let settings = SETTINGS.with_seat_count(4).with_frame_limit(FRAME_LIMIT);
    let mut world = World::with_players(settings, SessionConfig::default());
    world.players[3].set_rtt_ms(150);
    world
}

fn run_until_frame_count(world: &mut World, frame_count: u32) {
    while world.players[0].get_confirmed_frame_count() < frame_count {
        assert!(!world.players[0].session.is_closed());
        world.run_for_ms(1);
    }
}

/// Ends the match unless it has ended, and asserts its agreement, differing seats and silent seats.
#[track_caller]
fn assert_verdict(world: &mut World, expected: (ChecksumAgreement, &[usize], &[usize])) -> RoomInfo {
    let response = world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id });
    let ApiResponse::Room(room) = response else { panic!("the room did not end: {response:?}") };
    let verdict = room.get_checksum_verdict().unwrap();
    let [differing_seats, silent_seats] =
        [verdict.differing_seats, verdict.silent_seats].map(|seats| Vec::from_iter(seats.iter()));
    assert_eq!((verdict.agreement, differing_seats.as_slice(), silent_seats.as_slice()), expected);
    *room
}

#[test]
fn equal_games_agree_on_the_last_frame_within_a_round_trip() {
    let mut world = create_match();
    run_until_frame_count(&mut world, FRAME_LIMIT);
    world.run_for_ms(220);
    assert_eq!(world.players[0].events.last(), Some(&Event::Ended { frame_count: FRAME_LIMIT }));
    let room = assert_verdict(&mut world, (Agreed, &[], &[]));
    assert_eq!(room.get_checksum_verdict().unwrap().last_agreed_frame, Some(LAST_FRAME));
}

#[test]
fn difference_in_the_last_frame_is_found_through_a_failover_at_any_step_of_the_end() {
    for failure_delay_ms in (0..300).step_by(20) {
        let mut world = create_match();
        world.players[3].desync_frame = Some(LAST_FRAME);
        run_until_frame_count(&mut world, FRAME_LIMIT - 4);
        world.run_for_ms(failure_delay_ms);
        let leader = world.get_leader();
        world.is_running[leader] = false;
        world.run_for_ms(2000);
        assert_verdict(&mut world, (Disagreed, &[3], &[]));
        let desync = Event::Desync { frame: LAST_FRAME, minority_seats: SeatSet::from_seat(3) };
        assert!(world.players.iter().all(|player| player.events.contains(&desync)), "{failure_delay_ms} ms");
    }
}

#[test]
fn requested_end_compares_its_last_frame() {
    for (desync_frame, expected) in [(None, (Agreed, &[][..], &[][..])), (Some(99), (Disagreed, &[1], &[]))] {
        let mut world = create_match();
        world.players[1].desync_frame = desync_frame;
        run_until_frame_count(&mut world, 100);
        assert!(assert_verdict(&mut world, expected).frame_count < 105);
    }
}

#[test]
fn seat_without_checksums_is_silent_and_does_not_delay_the_end() {
    let mut world = create_match();
    world.players[2].has_checksum = |_| false;
    run_until_frame_count(&mut world, FRAME_LIMIT);
    world.run_for_ms(220);
    assert!(world.players[0].session.is_closed());
    assert_verdict(&mut world, (Unreported, &[], &[2]));
}

#[test]
fn seat_that_drops_or_leaves_after_the_last_frame_is_silent_but_not_one_that_left_earlier() {
    let mut world = create_match();
    run_until_frame_count(&mut world, 100);
    world.players[1].session.leave();
    run_until_frame_count(&mut world, FRAME_LIMIT - 2);
    world.players[2].set_link_up(false);
    world.players[3].has_checksum = |frame| frame < LAST_FRAME;
    while world.players[3].get_confirmed_frame_count() < FRAME_LIMIT {
        world.run_for_ms(1);
    }
    world.players[3].edit_upstream = Box::new(|message| (message.is_leaving, message.checksums) = (true, None));
    world.run_for_ms(200);
    world.players[3].session.leave();
    assert_verdict(&mut world, (Unreported, &[], &[2, 3]));
}

#[test]
fn a_leave_after_the_last_frame_repeats_its_checksum() {
    for (desync_frame, expected) in [(None, (Agreed, &[][..], &[][..])), (Some(LAST_FRAME), (Disagreed, &[0], &[]))] {
        let mut world = create_match();
        world.players[0].desync_frame = desync_frame;
        run_until_frame_count(&mut world, FRAME_LIMIT - 1);
        world.players[0].uplink.is_blocked = [true; 3];
        run_until_frame_count(&mut world, FRAME_LIMIT);
        world.players[0].session.leave();
        world.run_for_ms(300);
        world.players[0].set_link_up(true);
        world.run_for_ms(1000);
        assert!(world.players[0].session.is_closed());
        assert_verdict(&mut world, expected);
    }
}

fn assert_leave_crosses_the_last_frame(has_failover: bool) {
    for frame_count in FRAME_LIMIT - 8..=FRAME_LIMIT {
        let mut world = create_match();
        run_until_frame_count(&mut world, frame_count);
        world.players[3].session.leave();
        world.is_running[world.get_leader()] = !has_failover;
        world.run_for_ms(1000);
        let room = assert_verdict(&mut world, (Agreed, &[], &[]));
        assert_eq!(room.seats[3], SeatStatus::Left, "{frame_count} frames, has_failover = {has_failover}");
    }
}

#[test]
fn seat_whose_leave_crosses_the_last_frame_is_not_silent() {
    assert_leave_crosses_the_last_frame(false);
}

#[test]
#[should_panic(expected = "left == right")]
fn known_issue_leave_that_is_lost_before_the_last_frame_leaves_a_silent_seat() {
    assert_leave_crosses_the_last_frame(true);
}

/// A difference that leaves the XOR of a checksum's halves unchanged.
const BOTH_HALVES_MASK: u64 = 1 << 32 | 1;

#[test]
fn checksums_differ_in_all_64_bits_and_match_those_of_an_earlier_release() {
    for (earlier_release_seats, desync_mask, expected) in [
        (&[][..], BOTH_HALVES_MASK, (Disagreed, &[3][..], &[][..])),
        (&[0], BOTH_HALVES_MASK, (Disagreed, &[3], &[])),
        (&[0, 2], 0, (Agreed, &[], &[])),
        (&[0, 1], 1 << 40, (Disagreed, &[3], &[])),
        (&[3], 1, (Disagreed, &[3], &[])),
    ] {
        let mut world = create_match();
        (world.players[3].desync_frame, world.players[3].desync_mask) = (Some(100), desync_mask);
        for &seat in earlier_release_seats {
            world.players[seat].edit_upstream =
                Box::new(|message| message.checksums.iter_mut().for_each(|batch| batch.high_halves = None));
        }
        run_until_frame_count(&mut world, FRAME_LIMIT);
        let room = assert_verdict(&mut world, expected);
        assert_eq!(room.desync.map(|desync| desync.frame), (desync_mask != 0).then_some(100));
    }
}

#[test]
fn checksums_of_every_second_frame_show_a_desync_at_the_next_such_frame() {
    for (desync_frame, expected) in [(None, (Agreed, &[][..], &[][..])), (Some(100), (Disagreed, &[3], &[]))] {
        let mut world = create_match();
        world.players.iter_mut().for_each(|player| player.has_checksum = |frame| frame % 2 == 1);
        world.players[3].desync_frame = desync_frame;
        run_until_frame_count(&mut world, FRAME_LIMIT);
        let room = assert_verdict(&mut world, expected);
        assert_eq!(room.desync.map(|desync| desync.frame), desync_frame.map(|frame| frame + 1));
    }
}

#[test]
fn games_that_skip_the_last_checksum_do_not_agree() {
    let mut world = create_match();
    world.players.iter_mut().for_each(|player| player.has_checksum = |frame| frame % 2 == 0);
    run_until_frame_count(&mut world, FRAME_LIMIT);
    let room = assert_verdict(&mut world, (Unreported, &[], &[0, 1, 2, 3]));
    assert_eq!(room.get_checksum_verdict().unwrap().last_agreed_frame, Some(LAST_FRAME - 1));
}

#[test]
fn every_differing_seat_is_named_across_a_failover() {
    let mut world = create_match();
    (world.players[3].desync_frame, world.players[1].desync_frame) = (Some(20), Some(150));
    run_until_frame_count(&mut world, 100);
    let leader = world.get_leader();
    world.is_running[leader] = false;
    run_until_frame_count(&mut world, FRAME_LIMIT);
    let room = assert_verdict(&mut world, (Disagreed, &[1, 3], &[]));
    assert_eq!(room.desync.unwrap().frame, 20);
}

fn create_long_match(seat_count: usize) -> World {
    let settings = SETTINGS.with_seat_count(seat_count).with_features([Feature::Backfill].into());
    World::with_players(settings, SessionConfig::default())
}

#[test]
fn outage_of_a_correct_seat_does_not_tie_the_other_correct_seat() {
    for (outage_ms, is_leader_killed) in [(1000, false), (8000, false), (1000, true), (8000, true)] {
        let mut world = create_long_match(3);
        world.players[2].desync_frame = Some(120);
        run_until_frame_count(&mut world, 110);
        world.players[1].set_link_up(false);
        world.run_for_ms(outage_ms - 300);
        let leader = world.get_leader();
        world.is_running[leader] = !is_leader_killed;
        world.run_for_ms(300);
        world.players[1].set_link_up(true);
        world.run_for_ms(6000);
        assert_eq!(assert_verdict(&mut world, (Disagreed, &[2], &[])).desync.unwrap().frame, 120);
    }
}

#[test]
fn tie_is_reported_once_the_seat_that_could_decide_it_has_left() {
    let mut world = create_long_match(3);
    world.players[1].has_checksum = |_| false;
    world.players[2].desync_frame = Some(20);
    run_until_frame_count(&mut world, 400);
    assert_eq!(world.players[0].events.last(), Some(&Event::Desync { frame: 20, minority_seats: SeatSet::EMPTY }));
    world.players[1].session.leave();
    world.run_for_ms(500);
    assert!(world.players[0].events.contains(&Event::Desync { frame: 20, minority_seats: SeatSet(0b101) }));
}

#[test]
fn a_commit_stall_at_the_last_frame_makes_no_seat_silent() {
    let mut world = create_match();
    run_until_frame_count(&mut world, FRAME_LIMIT - 10);
    let leader = world.get_leader();
    world.is_disk_stalled = [0, 1, 2].map(|index| index != leader);
    world.run_for_ms(2500);
    world.is_disk_stalled = [false; 3];
    world.run_for_ms(2000);
    assert_verdict(&mut world, (Agreed, &[], &[]));
}

#[test]
fn players_who_reach_only_a_cut_off_follower_at_the_last_frame_are_not_silent() {
    for (tick_hz, remaining_frame_count) in [(60, 40), (60, 10), (60, 2), (2, 1)] {
        let frame_limit = 3 * tick_hz;
        let settings = SETTINGS.with_tick_hz(tick_hz).with_frame_limit(frame_limit);
        let mut world = World::with_players(settings, SessionConfig::default());
        run_until_frame_count(&mut world, frame_limit - remaining_frame_count);
        let (leader, follower) = (world.get_leader(), (world.get_leader() + 1) % 3);
        (world.is_peer_link_blocked[leader][follower], world.is_peer_link_blocked[follower][leader]) = (true, true);
        for player in &mut world.players {
            player.uplink.is_blocked = [0, 1, 2].map(|index| index != follower);
            player.downlink.is_blocked = player.uplink.is_blocked;
        }
        world.run_for_ms(4000);
        world.is_peer_link_blocked = Default::default();
        world.run_for_ms(1000);
        assert_verdict(&mut world, (Agreed, &[], &[]));
    }
}

/// Plays a match in which the last seat differs for `difference_ms` while seat 0 is offline. Then `remove_player` removes that
/// seat's player, and the leader dies. Seat 0 reports none of those frames.
fn play_difference_and_failover(seat_count: usize, difference_ms: u64, remove_player: fn(&mut World, usize)) -> World {
    let mut world = create_long_match(seat_count);
    run_until_frame_count(&mut world, 100);
    world.players[0].set_link_up(false);
    world.players[0].has_checksum = |frame| !(100..520).contains(&frame);
    world.players[seat_count - 1].desync_frame = Some(120);
    world.run_for_ms(20 * 1000 / 60 + difference_ms);
    remove_player(&mut world, seat_count - 1);
    world.run_for_ms(100);
    world.is_running[world.get_leader()] = false;
    world.run_for_ms(6000);
    world.players[0].set_link_up(true);
    world.run_for_ms(3000);
    world
}

#[test]
fn a_failover_keeps_the_difference_of_a_seat_that_has_left_or_was_kicked() {
    let kick_seat = |world: &mut World, seat| {
        world.call_api(ApiRequest::KickSeat { room_id: world.get_room().room_id, seat, generation: None });
    };
    for remove_player in [|world: &mut World, seat: usize| world.players[seat].session.leave(), kick_seat] {
        assert_verdict(&mut play_difference_and_failover(4, 600, remove_player), (Disagreed, &[3], &[]));
    }
}

#[test]
fn a_failover_keeps_the_difference_of_a_game_that_has_crashed() {
    let world = play_difference_and_failover(4, 1000, |world, seat| world.players[seat].set_link_up(false));
    assert!(world.players[1].events.iter().any(|event| matches!(event, Event::Desync { frame: 120, .. })));
}

#[test]
fn a_failover_keeps_the_seats_of_an_undecided_tie() {
    let leave: fn(&mut World, usize) = |world, seat| world.players[seat].session.leave();
    for difference_ms in [600, 6000] {
        assert_verdict(&mut play_difference_and_failover(3, difference_ms, leave), (Disagreed, &[1, 2], &[]));
    }
    let mut world = play_difference_and_failover(3, 400, |world, seat| world.players[seat].set_link_up(false));
    assert_verdict(&mut world, (Disagreed, &[1, 2], &[2]));
}

#[test]
fn a_restart_of_all_servers_keeps_the_seats_of_an_undecided_tie() {
    let mut world = create_long_match(3);
    world.players[0].has_checksum = |frame| !(100..300).contains(&frame);
    let mut world = finish_leave_during_outage(world, &[2], &[0], 7000);
    (0..3).for_each(|index| world.restart_node(index));
    world.run_for_ms(5000);
    assert_verdict(&mut world, (Disagreed, &[1, 2], &[]));
}

/// The last seat differs and leaves while seat 0 is offline, and `inject_fault` replaces the leader before seat 0 returns.
fn check_comparison_after_leave(inject_fault: fn(&mut World)) {
    for (seat_count, desync_mask, differing_seats) in
        [(2, 1, &[0, 1][..]), (2, BOTH_HALVES_MASK, &[0, 1]), (3, 1, &[2])]
    {
        let mut world = create_long_match(seat_count);
        run_until_frame_count(&mut world, 100);
        world.players[0].set_link_up(false);
        world.players[seat_count - 1].desync_frame = Some(110);
        world.players[seat_count - 1].desync_mask = desync_mask;
        world.run_for_ms(500);
        world.players[seat_count - 1].session.leave();
        world.run_for_ms(100);
        inject_fault(&mut world);
        world.run_for_ms(1000);
        world.players[0].set_link_up(true);
        world.run_for_ms(6000);
        assert_verdict(&mut world, (Disagreed, differing_seats, &[]));
    }
}

#[test]
fn a_new_leader_compares_the_checksums_of_a_seat_that_has_left() {
    check_comparison_after_leave(|world| world.is_running[world.get_leader()] = false);
}

#[test]
fn a_restart_of_two_or_three_servers_keeps_the_checksums_of_a_seat_that_has_left() {
    check_comparison_after_leave(restart_nodes::<2>);
    check_comparison_after_leave(restart_nodes::<3>);
    check_comparison_after_leave(|world| {
        restart_nodes::<3>(world);
        world.run_for_ms(1000);
        (0..3).for_each(|index| world.restart_node(index));
    });
}

/// Restarts `COUNT` nodes, including the leader.
fn restart_nodes<const COUNT: usize>(world: &mut World) {
    let leader = world.get_leader();
    (0..COUNT).for_each(|offset| world.restart_node((leader + offset) % 3));
}

#[test]
fn a_backfill_keeps_the_checksums_of_a_seat_that_has_left() {
    fn reopen_seat(world: &mut World) {
        let (room_id, seat) = (world.get_room().room_id, world.players.len() - 1);
        world.call_api(ApiRequest::CreateSeatToken { room_id, seat, is_backfill: true, players: Vec::new() });
    }
    check_comparison_after_leave(reopen_seat);
    check_comparison_after_leave(|world| {
        reopen_seat(world);
        world.is_running[world.get_leader()] = false;
    });
}

/// Seat 1 differs and crashes while seat 0 is offline, and `inject_fault` replaces the leader `fault_delay_ms` later.
fn check_comparison_after_crash(fault_delay_ms: u64, inject_fault: fn(&mut World)) {
    for start_frame in [100, 120, 140] {
        let mut world = create_long_match(2);
        run_until_frame_count(&mut world, start_frame);
        world.players[0].set_link_up(false);
        world.players[1].desync_frame = Some(start_frame + 30);
        world.run_for_ms(1000);
        world.players[1].set_link_up(false);
        world.run_for_ms(fault_delay_ms);
        inject_fault(&mut world);
        world.run_for_ms(500);
        world.players[0].set_link_up(true);
        run_until_frame_count(&mut world, start_frame + 450);
        assert_verdict(&mut world, (Disagreed, &[0, 1], &[1]));
    }
}

#[test]
fn a_new_leader_compares_the_checksums_of_a_game_that_has_crashed() {
    for fault_delay_ms in [0, 300, 1400] {
        check_comparison_after_crash(fault_delay_ms, |world| world.is_running[world.get_leader()] = false);
    }
}

#[test]
fn a_transfer_directly_after_a_game_has_crashed_keeps_its_checksums() {
    check_comparison_after_crash(0, |world| {
        let (leader, now_us) = (world.get_leader(), world.now_us);
        world.get_node(leader).begin_drain(now_us);
    });
}

#[test]
fn a_restart_directly_after_a_game_has_crashed_keeps_its_checksums() {
    check_comparison_after_crash(0, restart_nodes::<2>);
    check_comparison_after_crash(0, restart_nodes::<3>);
}

#[test]
fn a_leave_at_any_step_of_a_failover_has_the_newest_checksums() {
    for leave_delay_ms in (0..700).step_by(50) {
        let mut world = create_long_match(3);
        world.players[2].desync_frame = Some(396);
        run_until_frame_count(&mut world, 400);
        world.is_running[world.get_leader()] = false;
        world.run_for_ms(leave_delay_ms);
        world.players[2].session.leave();
        world.run_for_ms(3000);
        assert_verdict(&mut world, (Disagreed, &[2], &[]));
    }
}

#[test]
fn a_leave_after_an_outage_has_all_its_checksums() {
    for differing_frames in [110..115, 180..185, 250..255] {
        let mut world = create_long_match(2);
        run_until_frame_count(&mut world, 100);
        world.players[1].set_link_up(false);
        world.players[0].desync_frame = Some(differing_frames.start);
        run_until_frame_count(&mut world, differing_frames.end);
        world.players[0].desync_frame = None;
        run_until_frame_count(&mut world, 270);
        world.players[1].set_link_up(true);
        while world.players[1].get_confirmed_frame_count() < 270 {
            world.run_for_ms(1);
        }
        world.players[1].session.leave();
        world.run_for_ms(1000);
        assert_verdict(&mut world, (Disagreed, &[0, 1], &[]));
    }
}

#[test]
fn checksums_of_a_distant_player_at_120_hz_count_after_an_outage() {
    let mut world = World::with_players(SETTINGS.with_seat_count(2).with_tick_hz(120), SessionConfig::default());
    world.players[1].set_rtt_ms(520);
    run_until_frame_count(&mut world, 240);
    world.players[1].set_link_up(false);
    world.run_for_ms(3000);
    world.players[1].set_link_up(true);
    world.players[1].desync_frame = Some(1440);
    run_until_frame_count(&mut world, 2000);
    assert_eq!(assert_verdict(&mut world, (Disagreed, &[0, 1], &[])).desync.unwrap().frame, 1440);
}

/// Plays a match in which `wrong_seats` differ in the same way while `offline_seats` have an outage. The first wrong seat leaves in it.
fn play_leave_during_outage(
    seat_count: usize,
    wrong_seats: &[usize],
    offline_seats: &[usize],
    outage_ms: u64,
) -> World {
    finish_leave_during_outage(create_long_match(seat_count), wrong_seats, offline_seats, outage_ms)
}

fn finish_leave_during_outage(
    mut world: World,
    wrong_seats: &[usize],
    offline_seats: &[usize],
    outage_ms: u64,
) -> World {
    run_until_frame_count(&mut world, 100);
    offline_seats.iter().for_each(|seat| world.players[*seat].set_link_up(false));
    wrong_seats.iter().for_each(|seat| world.players[*seat].desync_frame = Some(105));
    world.run_for_ms(700);
    world.players[wrong_seats[0]].session.leave();
    world.run_for_ms(outage_ms - 700);
    offline_seats.iter().for_each(|seat| world.players[*seat].set_link_up(true));
    world.run_for_ms(6000);
    world
}

#[test]
fn a_leave_names_no_seat_that_missing_reports_could_clear() {
    assert_verdict(&mut play_leave_during_outage(5, &[1, 2], &[3, 4], 950), (Disagreed, &[1, 2], &[]));
}

#[test]
fn checksums_of_a_long_outage_clear_a_correct_seat() {
    assert_verdict(&mut play_leave_during_outage(3, &[2], &[0], 15_000), (Disagreed, &[2], &[]));
}

#[test]
fn checksums_of_an_outage_of_three_seconds_count() {
    assert_verdict(&mut play_leave_during_outage(2, &[1], &[0], 3000), (Disagreed, &[0, 1], &[]));
    assert_verdict(&mut play_leave_during_outage(3, &[2], &[0], 3000), (Disagreed, &[2], &[]));
}

#[test]
fn a_difference_just_before_a_leave_is_found() {
    for desync_frame in (100..115).step_by(3) {
        let mut world = create_long_match(2);
        world.players[1].desync_frame = Some(desync_frame);
        run_until_frame_count(&mut world, desync_frame + 4);
        world.players[1].session.leave();
        world.run_for_ms(1000);
        assert_verdict(&mut world, (Disagreed, &[0, 1], &[]));
    }
}

#[test]
fn short_difference_during_an_outage_is_found() {
    let mut world = create_long_match(2);
    run_until_frame_count(&mut world, 110);
    world.players[1].set_link_up(false);
    world.players[0].desync_frame = Some(140);
    run_until_frame_count(&mut world, 160);
    world.players[0].desync_frame = None;
    run_until_frame_count(&mut world, 190);
    world.players[1].set_link_up(true);
    world.run_for_ms(2000);
    assert_verdict(&mut world, (Disagreed, &[0, 1], &[]));
}

#[test]
fn a_late_report_of_an_earlier_difference_lowers_the_first_frame() {
    let mut world = create_long_match(5);
    run_until_frame_count(&mut world, 100);
    world.players[3].set_link_up(false);
    (world.players[3].desync_frame, world.players[4].desync_frame) = (Some(120), Some(150));
    run_until_frame_count(&mut world, 220);
    world.players[3].set_link_up(true);
    world.run_for_ms(2000);
    assert!(world.players.iter().all(|player| list_desync_frames(player).last() == Some(&120)));
    let snapshot_frame = get_snapshot_desync_frame(&world.players[0]);
    assert_eq!(snapshot_frame, 150, "snapshots differ from those of a released client");
    assert_eq!(assert_verdict(&mut world, (Disagreed, &[3, 4], &[])).desync.unwrap().frame, 120);
    world.run_for_ms(500);
    assert_eq!(get_snapshot_desync_frame(&world.players[0]), 120, "a released client never learns the first frame");
}

fn list_desync_frames(player: &Player) -> Vec<u32> {
    let get_frame = |event: &Event| if let Event::Desync { frame, .. } = event { Some(*frame) } else { None };
    player.events.iter().filter_map(get_frame).collect()
}

fn get_snapshot_desync_frame(player: &Player) -> u32 {
    let mut bytes = Vec::new();
    player.session.get_history().unwrap().encode(&mut bytes);
    History::decode(&mut Reader::new(&bytes)).unwrap().get_desync().unwrap().frame
}

/// Seat 2 differs from frame 150 on, during its outage of `outage_ms`.
fn play_difference_in_outage(outage_ms: u64, edit_upstream: Box<dyn Fn(&mut Upstream)>) -> World {
    let mut world = create_long_match(3);
    world.players[2].desync_frame = Some(150);
    run_until_frame_count(&mut world, 120);
    world.players[2].set_link_up(false);
    world.run_for_ms(outage_ms);
    world.players[2].edit_upstream = edit_upstream;
    world.players[2].set_link_up(true);
    world.run_for_ms(3000);
    world
}

#[test]
fn the_first_desync_event_has_the_first_frame_although_its_batch_was_lost() {
    let is_lost = Cell::new(false);
    let drop_first_batch = move |message: &mut Upstream| {
        message.checksums.take_if(|batch| batch.iter().any(|(frame, _)| frame == 150) && !is_lost.replace(true));
    };
    for player in &play_difference_in_outage(2500, Box::new(drop_first_batch)).players {
        assert_eq!(list_desync_frames(player), [150]);
    }
}

#[test]
fn desync_during_an_outage_of_over_256_frames_names_its_first_frame() {
    let kill_leader = |world: &mut World| world.is_running[world.get_leader()] = false;
    let faults: [fn(&mut World); 3] = [|_| {}, kill_leader, restart_nodes::<3>];
    for (tick_hz, outage_ms, is_uplink_up) in [(60, 8000, false), (120, 19_000, false), (60, 12_000, true)] {
        for (fault_index, inject_fault) in faults.into_iter().enumerate() {
            let settings = SETTINGS.with_seat_count(3).with_tick_hz(tick_hz);
            let mut world = World::with_players(settings, SessionConfig::default());
            world.players[2].desync_frame = Some(410);
            run_until_frame_count(&mut world, 400);
            world.players[2].set_link_up(false);
            world.players[2].uplink.is_blocked = [!is_uplink_up; 3];
            world.run_for_ms(outage_ms - 2000);
            inject_fault(&mut world);
            world.run_for_ms(2000);
            world.players[2].set_link_up(true);
            world.run_for_ms(4000);
            let case = format!("{tick_hz} Hz, {outage_ms} ms, fault {fault_index}");
            world.players.iter().for_each(|player| assert_eq!(list_desync_frames(player), [410], "{case}"));
            assert_verdict(&mut world, (Disagreed, &[2], &[]));
        }
    }
}

/// Each replica stores its own tally, so it must equal that of release `c8de75d`.
#[test]
fn a_seat_that_was_never_claimed_is_not_silent_in_a_result() {
    let settings = SETTINGS.with_join_timeout_ms(1000).with_features([Feature::Outcomes].into());
    let mut world = World::with_room(settings, Vec::new());
    world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(2500);
    world.players[0].session.submit_outcome(0, "seat 0 wins").unwrap();
    world.run_for_ms(1000);
    assert_eq!(assert_verdict(&mut world, (Unreported, &[], &[])).outcomes.unwrap().silent_seats, SeatSet::EMPTY);
}

#[test]
fn new_player_of_a_differing_seat_decides_a_tie() {
    let mut world = create_long_match(3);
    let room_id = world.get_room().room_id;
    (world.players[2].desync_frame, world.players[1].desync_frame) = (Some(20), Some(400));
    run_until_frame_count(&mut world, 100);
    world.call_api(ApiRequest::KickSeat { room_id, seat: 2, generation: None });
    let response =
        world.call_api(ApiRequest::CreateSeatToken { room_id, seat: 2, is_backfill: true, players: Vec::new() });
    let ApiResponse::SeatToken { token, .. } = response else { panic!("no token: {response:?}") };
    world.add_player(&token, SessionConfig::default());
    run_until_frame_count(&mut world, 500);
    assert_verdict(&mut world, (Disagreed, &[1, 2], &[]));
}

#[test]
fn last_agreed_frame_is_the_last_that_two_games_reported() {
    let kill_leader = |world: &mut World| world.is_running[world.get_leader()] = false;
    let faults: [fn(&mut World); 3] = [|_| {}, kill_leader, restart_nodes::<3>];
    for inject_fault in faults {
        let mut world = create_long_match(2);
        run_until_frame_count(&mut world, 200);
        world.players[1].session.leave();
        run_until_frame_count(&mut world, 450);
        world.players.remove(1);
        inject_fault(&mut world);
        run_until_frame_count(&mut world, 500);
        let verdict = assert_verdict(&mut world, (Agreed, &[], &[])).get_checksum_verdict().unwrap();
        assert!(matches!(verdict.last_agreed_frame, Some(180..=200)), "{verdict:?}");
    }
}

#[test]
fn a_duel_that_only_one_player_joined_is_not_agreed() {
    let settings = SETTINGS.with_seat_count(2).with_frame_limit(FRAME_LIMIT).with_join_timeout_ms(500);
    let mut world = World::with_players(settings, SessionConfig::default());
    world.players.remove(1);
    run_until_frame_count(&mut world, FRAME_LIMIT);
    world.run_for_ms(2000);
    assert_verdict(&mut world, (Unreported, &[], &[]));
}

#[test]
fn last_checksum_is_due_as_soon_as_the_game_has_reported_it() {
    let mut world = create_match();
    run_until_frame_count(&mut world, FRAME_LIMIT - 3);
    world.players[1].execution = Execution::Stalled;
    world.run_for_ms(300);
    let player = &mut world.players[1];
    let (session, mut datagrams) = (&mut player.session, DatagramQueue::default());
    let now_us = session.get_next_deadline_us() + 300_000;
    player.socket_buffer.drain(..).for_each(|(source, mut bytes)| session.handle_datagram(now_us, source, &mut bytes));
    session.advance(now_us);
    session.transmit(now_us, &mut datagrams);
    let mut reported_frame = None;
    while let Some(request) = session.poll_request() {
        if let Request::ReportChecksum { frame, .. } = request {
            session.report_checksum(frame, 0);
            reported_frame = Some(frame);
        }
    }
    datagrams.clear();
    session.transmit(now_us, &mut datagrams);
    assert_eq!((reported_frame, datagrams.is_empty()), (Some(LAST_FRAME), false));
}

#[test]
fn stored_checksums_cause_no_endless_rewrites_of_the_wal_and_are_discarded_at_the_end() {
    let settings = SETTINGS.with_seat_count(16).with_tick_hz(4).with_frame_limit(10_000);
    let mut world = World::with_players(settings.with_reconnect_window_ms(300_000), SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.change_probability = 0.0);
    let run_for_s = |world: &mut World, duration_s| (0..duration_s * 200).for_each(|_| world.run_step(5000));
    run_for_s(&mut world, 1);
    world.players[1].set_link_up(false);
    run_for_s(&mut world, 80);
    let written_bytes: usize = world.disks[0].iter().map(|(_, batch)| batch.len()).sum();
    assert!(written_bytes < 1 << 20, "{written_bytes} bytes were written");
    assert_verdict(&mut world, (Unreported, &[], &[1]));
    run_for_s(&mut world, 2);
    let room_id = world.get_room().room_id;
    for index in 0..3 {
        assert_eq!(world.get_node(index).get_room(room_id).unwrap().get_replica().iter_attachments().count(), 0);
    }
}
