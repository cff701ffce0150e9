//! Outcomes, departures and timeouts around the end of a match.

use framelog_client::{EndReason, Event, Feature, FeatureSet, RoomSettings, SeatSet, SessionConfig};
use framelog_cluster::{ApiRequest, ApiResponse, RoomInfo, RoomState, SeatStatus};
use framelog_testkit::{Execution, SETTINGS, World};

const SHORT_TIMEOUT_CONFIG: SessionConfig = SessionConfig {
    prediction_window_frames: 30,
    input_delay_frames: 0,
    catch_up_frames_per_advance: 120,
    pause_timeout_ms: 1000,
};

fn start_match(settings: RoomSettings, features: impl Into<FeatureSet>) -> World {
    let mut world = World::with_players(settings.with_features(features.into()), SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.set_rtt_ms(80));
    world.run_for_ms(1500);
    world
}

fn inspect_room(world: &mut World) -> Box<RoomInfo> {
    match world.call_api(ApiRequest::InspectRoom { room_id: world.get_room().room_id }) {
        ApiResponse::Room(info) => info,
        response => panic!("{response:?}"),
    }
}

fn submit_outcome_and_leave(world: &mut World, index: usize) {
    world.players[index].session.submit_outcome(0, "draw").unwrap();
    world.players[index].session.leave();
}

#[test]
fn outcome_survives_a_leave_directly_after_another_action() {
    let mut world = start_match(SETTINGS, [Feature::Outcomes, Feature::Commands]);
    world.players[0].session.send_command(0, b"emote").unwrap();
    world.run_for_ms(30);
    submit_outcome_and_leave(&mut world, 0);
    world.run_for_ms(1000);
    assert!(world.players[0].session.is_closed());
    assert_eq!(inspect_room(&mut world).outcomes.map(|tally| tally.agreeing_seats), Some(SeatSet(1)));
}

#[test]
fn outcome_survives_a_leave_after_the_last_frame() {
    let mut world = start_match(SETTINGS.with_seat_count(3), [Feature::Outcomes]);
    (0..2).for_each(|index| world.players[index].session.submit_outcome(0, "draw").unwrap());
    world.players[2].uplink.is_blocked = [true; 3];
    world.run_for_ms(700);
    assert!(world.players[2].session.get_history().unwrap().get_stop_reason().is_some());
    world.players[2].set_link_up(true);
    submit_outcome_and_leave(&mut world, 2);
    world.run_for_ms(2000);
    assert!(world.players[2].session.is_closed());
    assert_eq!(inspect_room(&mut world).outcomes.unwrap().agreeing_seats, SeatSet::from_count(3));
}

#[test]
fn periodic_checksum_of_the_last_frame_does_not_arrive_without_the_outcome() {
    // The MTU drops exactly the datagrams that contain the outcome.
    for (mtu_bytes, is_delivery_expected) in [(None, true), (Some(256), false)] {
        let mut world = start_match(SETTINGS.with_tick_hz(1).with_frame_limit(100), [Feature::Outcomes]);
        world.run_for_ms(2000);
        world.players[0].uplink.mtu_bytes = [mtu_bytes; 3];
        world.players[0].session.submit_outcome(0, &"x".repeat(256)).unwrap();
        let frame_count = world.players[0].get_confirmed_frame_count() + 1;
        for _ in 0..200 {
            if world.players[0].get_confirmed_frame_count() < frame_count {
                world.run_for_ms(10);
            }
        }
        world.run_for_ms(500);
        world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id });
        world.run_for_ms(2000);
        let info = inspect_room(&mut world);
        assert_eq!(info.frame_count, frame_count);
        let has_checksum = !info.get_checksum_verdict().unwrap().silent_seats.contains(0);
        assert_eq!([has_checksum, info.outcomes.is_some()], [is_delivery_expected; 2]);
    }
}

#[test]
fn match_is_completed_if_every_player_leaves_with_an_outcome() {
    for seat_count in [1, 2, 4] {
        let mut world = start_match(SETTINGS.with_seat_count(seat_count), [Feature::Outcomes]);
        (0..seat_count).for_each(|index| submit_outcome_and_leave(&mut world, index));
        world.run_for_ms(1000);
        assert!(world.players.iter().all(|player| player.session.is_closed()));
        let info = inspect_room(&mut world);
        assert!(matches!(info.state, RoomState::Ended(result) if result.reason == EndReason::Completed), "{info:?}");
        assert_eq!(info.outcomes.unwrap().agreeing_seats, SeatSet::from_count(seat_count));
    }
}

#[test]
fn single_player_cannot_complete_a_duel_while_the_other_seat_is_open() {
    let settings = SETTINGS.with_join_timeout_ms(1000).with_features([Feature::Outcomes].into());
    let mut world = World::with_room(settings, Vec::new());
    world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(2500);
    world.players[0].session.submit_outcome(0, "seat 0 wins").unwrap();
    world.run_for_ms(1000);
    let info = inspect_room(&mut world);
    assert_eq!((info.state, info.outcomes.unwrap().silent_seats), (RoomState::Running, SeatSet(0b10)));
    world.run_for_ms(21_000);
    assert!(matches!(inspect_room(&mut world).state, RoomState::Ended(_)), "the open seat has expired");
}

#[test]
fn leave_outlasts_an_outage_but_not_the_reconnect_window() {
    let mut world = start_match(SETTINGS.with_seat_count(3).with_reconnect_window_ms(5000), FeatureSet::EMPTY);
    for player in &mut world.players[..2] {
        player.set_link_up(false);
        player.session.leave();
    }
    world.run_for_ms(2000);
    world.players[0].set_link_up(true);
    world.run_for_ms(1000);
    assert_eq!(inspect_room(&mut world).seats[..2], [SeatStatus::Left, SeatStatus::Claimed]);
    assert_eq!([0, 1].map(|index| world.players[index].session.is_closed()), [true, false]);
    world.run_for_ms(2100);
    assert!(world.players[1].session.is_closed());
}

#[test]
fn commands_before_the_ready_signal_are_in_frame_0() {
    let features = [Feature::Commands, Feature::ReadySignal];
    let mut world = start_match(SETTINGS.with_join_timeout_ms(60_000), features);
    world.players[1].session.set_ready();
    world.run_for_ms(500);
    (0..8).for_each(|_| world.players[0].session.send_command(0, &[0; 500]).unwrap());
    // This one exceeds the burst, and must not hold back the start.
    world.players[0].session.send_command(0, &[0; 500]).unwrap();
    world.players[0].session.set_ready();
    world.run_for_ms(3000);
    let frames = Vec::from_iter(world.players[1].commands.iter().map(|(frame, ..)| *frame));
    assert!(frames.len() == 9 && frames[..8] == [0; 8], "{frames:?}");
}

#[test]
fn shortest_pause_timeout_outlasts_the_idle_times_of_a_healthy_room() {
    for (tick_hz, frame_limit, is_dropped) in [(60, 120, true), (1, 4, false)] {
        let settings = SETTINGS.with_tick_hz(tick_hz).with_frame_limit(frame_limit);
        let mut world = World::with_players(settings, SHORT_TIMEOUT_CONFIG);
        world.run_for_ms(2000);
        world.players[1].set_link_up(!is_dropped);
        world.run_for_ms(5000);
        assert_eq!(world.players[0].events.last(), Some(&Event::Ended { frame_count: frame_limit }));
    }
}

#[test]
fn pause_timeout_does_not_count_a_stall_of_the_game() {
    for keeps_datagrams in [true, false] {
        let mut world = World::with_players(SETTINGS, SHORT_TIMEOUT_CONFIG);
        world.run_for_ms(1500);
        world.players[0].execution = Execution::Stalled;
        world.players[0].set_link_up(keeps_datagrams);
        world.run_for_ms(1200);
        world.players[0].socket_buffer.retain(|_| keeps_datagrams);
        world.players[0].execution = Execution::Running;
        world.players[0].set_link_up(true);
        world.run_for_ms(1500);
        world.measure_for_ms(500);
        world.players[0].assert_plays_cleanly(30);
    }
}

#[test]
fn join_timeout_runs_from_the_creation_through_restarts() {
    // After a simultaneous restart, the recovery waits 21 s for the unclaimed seat.
    for (has_disks, interval_ms, timeout_ms) in [(true, 500, 20_000), (false, 3000, 20_000), (true, 0, 41_000)] {
        let mut world = World::with_room(SETTINGS.with_join_timeout_ms(timeout_ms), Vec::new());
        let deadline_us = world.now_us + u64::from(timeout_ms) * 1000;
        world.add_player(&world.get_token(0), SessionConfig::default());
        world.run_for_ms(8000);
        for index in 0..3 {
            if has_disks {
                world.restart_node(index)
            } else {
                world.wipe_node(index)
            }
            world.run_for_ms(interval_ms);
        }
        world.run_for_ms((deadline_us - world.now_us) / 1000 - 100);
        assert!(!world.players[0].events.contains(&Event::Started));
        world.run_for_ms(1300);
        assert!(world.players[0].events.contains(&Event::Started), "has_disks = {has_disks}, {interval_ms} ms");
    }
}

#[test]
fn departure_does_not_let_half_of_the_tokens_complete_a_match_against_a_remaining_player() {
    let mut world = start_match(SETTINGS.with_seat_count(4), [Feature::Outcomes]);
    world.players[3].session.leave();
    (0..2).for_each(|index| world.players[index].session.submit_outcome(0, "team 0 wins").unwrap());
    world.run_for_ms(1000);
    assert_eq!(inspect_room(&mut world).state, RoomState::Running);
    world.players[2].session.submit_outcome(50, "team 1 wins").unwrap();
    world.run_for_ms(1000);
    assert!(matches!(inspect_room(&mut world).state, RoomState::Ended(_)));
}

#[test]
fn the_reported_frame_count_does_not_decrease_after_a_failover() {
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
        let token_request = ApiRequest::CreateSeatToken {
            room_id: world.get_room().room_id,
            seat: 0,
            is_backfill: false,
            players: Vec::new(),
        };
        assert!(matches!(world.call_api(token_request), ApiResponse::SeatToken { .. }));
        if let ApiResponse::Room(later) = world.call_api(request) {
            let (earlier_count, later_count) = (earlier.frame_count, later.frame_count);
            assert!(later_count >= earlier_count, "frame_count has decreased from {earlier_count} to {later_count}");
        }
        world.players[0].set_link_up(true);
        assert!(inspect_room(&mut world).frame_count >= earlier.frame_count);
    }
}

#[test]
fn match_that_ends_before_frame_0_starts_once() {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    world.run_for_ms(150);
    world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id });
    world.run_for_ms(500);
    let events = &world.players[0].events;
    assert_eq!(events.last(), Some(&Event::Ended { frame_count: 0 }));
    assert_eq!(events.iter().filter(|event| **event == Event::Started).count(), 1);
}

#[test]
fn outcome_of_a_game_that_catches_up_after_the_end_is_refused() {
    let config = SessionConfig { catch_up_frames_per_advance: 2, ..SessionConfig::default() };
    let mut world =
        World::with_players(SETTINGS.with_frame_limit(300).with_features([Feature::Outcomes].into()), config);
    world.run_for_ms(1000);
    world.players[0].set_link_up(false);
    world.players[0].render_interval_us = Some(16_667);
    world.run_for_ms(12_000);
    world.players[0].set_link_up(true);
    world.run_for_ms(700);
    let session = &mut world.players[0].session;
    assert!(session.get_history().unwrap().has_ended() && !session.is_closed());
    assert_eq!(session.submit_outcome(0, "draw"), Err(framelog_client::ActionError::NotPlaying));
}

#[test]
fn leave_and_outcome_outlast_a_pause_that_exceeds_the_reconnect_window() {
    for (outage_ms, has_outcome) in [(100, false), (100, true), (25_000, true)] {
        let mut world = start_match(SETTINGS.with_seat_count(3), [Feature::Outcomes]);
        // The recovery waits for this player.
        world.players[2].set_link_up(false);
        world.is_running = [false; 3];
        if has_outcome {
            submit_outcome_and_leave(&mut world, 0)
        } else {
            world.players[0].session.leave()
        }
        world.run_for_ms(outage_ms);
        (0..3).for_each(|index| world.restart_node(index));
        world.is_running = [true; 3];
        world.run_for_ms(23_000);
        assert!(world.players[0].session.is_closed());
        let info = inspect_room(&mut world);
        assert_eq!(
            (info.seats[0], info.outcomes.map(|tally| tally.agreeing_seats)),
            (SeatStatus::Left, has_outcome.then_some(SeatSet(1))),
            "outage_ms is {outage_ms}"
        );
    }
}

#[test]
fn leave_gives_up_at_the_pause_timeout() {
    let config = SessionConfig { pause_timeout_ms: 25_000, ..SessionConfig::default() };
    let mut world = World::with_players(SETTINGS.with_features([Feature::Outcomes].into()), config);
    world.run_for_ms(1500);
    world.is_running = [true, false, false];
    world.players[0].set_link_up(false);
    submit_outcome_and_leave(&mut world, 0);
    world.players[1].session.leave();
    for (duration_ms, is_closed) in [(24_900, false), (200, true)] {
        world.run_for_ms(duration_ms);
        assert_eq!([0, 1].map(|index| world.players[index].session.is_closed()), [is_closed; 2]);
    }
}
