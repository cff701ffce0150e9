//! Joins from snapshots on virtual time.

use framelog_client::{
    ActionError, Checkpoint, Event, Feature, MAX_SNAPSHOT_STATE_BYTES, RequestSource, RoomSettings, SeatChange,
    SessionConfig, SessionState,
};
use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_testkit::{Execution, Player, World};

const STATE_BYTES: usize = 64 << 10;

fn configure_player(player: &mut Player) {
    player.session.enable_snapshots();
    player.edit_snapshot = |state| state.resize(STATE_BYTES, 7);
}

fn create_match(seat_count: usize) -> World {
    let settings = RoomSettings::new(seat_count, 60, 8).with_features([Feature::Snapshots, Feature::Backfill].into());
    let mut world = World::with_players(settings, SessionConfig::default());
    world.players.iter_mut().for_each(configure_player);
    world
}

fn add_joiner(world: &mut World, token: &str) -> usize {
    let index = world.add_player(token, SessionConfig::default());
    configure_player(&mut world.players[index]);
    index
}

fn relaunch_player(world: &mut World, seat: usize) -> usize {
    world.players[seat].execution = Execution::Suspended;
    add_joiner(world, &world.get_token(seat))
}

fn add_spectator(world: &mut World, delay_ms: u32) -> usize {
    match world.call_api(ApiRequest::CreateSpectatorToken { room_id: world.get_room().room_id, delay_ms }) {
        ApiResponse::SpectatorToken(token) => add_joiner(world, &token),
        response => panic!("{response:?}"),
    }
}

fn get_first_frame(world: &World, index: usize) -> u32 {
    world.assert_histories_agree();
    assert_eq!(world.players[index].session.get_state(), SessionState::Playing);
    world.players[index].confirmed_hashes[0].0
}

fn falsify_state(state: &mut Vec<u8>) {
    state.resize(STATE_BYTES, 7);
    state[4] ^= 1;
}

#[test]
fn joiners_with_a_2_ms_step_are_live_within_1500_ms_at_any_snapshot_age_and_other_players_see_the_catch_up() {
    for age_ms in [0, 900, 1750, 1850] {
        let mut world = create_match(4);
        world.players.iter_mut().for_each(|player| player.set_rtt_ms(60));
        world.run_for_ms(2700 + age_ms);
        let joiners = [add_spectator(&mut world, 0), relaunch_player(&mut world, 3)];
        for index in joiners {
            world.players[index].set_rtt_ms(60);
            world.players[index].frame_cost_us = 2000;
            world.players[index].set_catch_up_budget(14_000);
        }
        world.measure_for_ms(1500);
        for index in joiners {
            assert!(get_first_frame(&world, index) >= 120);
            let [frame_count, expected_count] =
                [index, 0].map(|index| world.players[index].get_confirmed_frame_count());
            assert!(
                frame_count + 12 >= expected_count,
                "{frame_count} of {expected_count}: {:?}",
                world.players[index].stats.step_frames
            );
        }
        world.players[..3]
            .iter()
            .for_each(|player| assert_eq!((player.stats.frozen_count, player.stats.missed_count), (0, 0)));
        let expected =
            [SeatChange::CatchingUp, SeatChange::CaughtUp].map(|change| Event::SeatChanged { seat: 3, change });
        assert!(world.players[0].events.iter().filter(|event| expected.contains(event)).eq(&expected));
    }
}

#[test]
fn joins_survive_the_death_of_any_server_at_any_step() {
    for (step, delay_ms) in (0..260).step_by(20).enumerate() {
        let mut world = create_match(2);
        world.run_for_ms(2700);
        let leader = world.get_leader();
        let joiners = [add_spectator(&mut world, 0), relaunch_player(&mut world, 1)];
        world.run_for_ms(delay_ms);
        let spectator_counts = world.players[joiners[0]].downlink.datagram_counts;
        let follower = (0..3).filter(|index| *index != leader).max_by_key(|index| spectator_counts[*index]).unwrap();
        world.is_running[[leader, follower][step % 2]] = false;
        world.run_for_ms(1500);

        assert_eq!(joiners.map(|index| get_first_frame(&world, index)), [120; 2], "{delay_ms} ms");
    }
}

#[test]
fn single_opponents_snapshot_is_never_used() {
    let mut world = create_match(2);
    world.run_for_ms(2700);
    (world.players[0].edit_snapshot, world.players[1].execution) = (falsify_state, Execution::Suspended);
    world.run_for_ms(2000);
    let joiners = [add_spectator(&mut world, 0), relaunch_player(&mut world, 1)];
    world.run_for_ms(1000);
    assert_eq!(joiners.map(|index| get_first_frame(&world, index)), [120; 2]);

    let room_id = world.get_room().room_id;
    world.call_api(ApiRequest::KickSeat { room_id, seat: 1, generation: None });
    let response =
        world.call_api(ApiRequest::CreateSeatToken { room_id, seat: 1, is_backfill: true, players: Vec::new() });
    let ApiResponse::SeatToken { token, .. } = response else { panic!("{response:?}") };
    let successor = add_joiner(&mut world, &token);
    world.run_for_ms(500);
    assert_eq!(get_first_frame(&world, successor), 0);
}

#[test]
fn false_snapshot_of_half_the_players_is_not_used() {
    for (liar_count, expected_frame) in [(1, 120), (2, 0)] {
        let mut world = create_match(4);
        world.players[..liar_count].iter_mut().for_each(|player| player.edit_snapshot = falsify_state);
        world.run_for_ms(2700);
        let spectator = add_spectator(&mut world, 0);
        world.run_for_ms(700);
        assert_eq!(get_first_frame(&world, spectator), expected_frame);
    }
}

#[test]
fn departure_does_not_make_the_false_snapshot_of_half_the_players_trusted() {
    for (liar_count, expected_frame) in [(0, 120), (2, 0)] {
        let mut world = create_match(4);
        world.players[..liar_count].iter_mut().for_each(|player| player.edit_snapshot = falsify_state);
        world.run_for_ms(1000);
        world.players[3].session.leave();
        world.run_for_ms(1700);
        let spectator = add_spectator(&mut world, 0);
        world.run_for_ms(700);
        assert_eq!(get_first_frame(&world, spectator), expected_frame);
    }
}

#[test]
fn delayed_spectator_gets_no_newer_snapshot_although_one_is_cached() {
    let mut world = create_match(2);
    world.run_for_ms(6700);
    let spectators = [0, 4000, 7000].map(|delay_ms| {
        let index = add_spectator(&mut world, delay_ms);
        world.run_for_ms(500);
        index
    });
    assert_eq!(spectators.map(|index| get_first_frame(&world, index)), [360, 120, 0]);
}

#[test]
fn match_is_replayed_when_no_connected_player_has_the_snapshot() {
    let mut world = create_match(2);
    world.run_for_ms(2700);
    let joiners = [0, 1].map(|seat| relaunch_player(&mut world, seat));
    world.run_for_ms(1000);
    assert_eq!(joiners.map(|index| get_first_frame(&world, index)), [0; 2]);
}

#[test]
fn supplier_with_a_256_kbit_uplink_plays_on() {
    let mut world = create_match(2);
    world.players[0].uplink.kbps = Some(256);
    world.run_for_ms(2700);
    let joiner = relaunch_player(&mut world, 1);
    world.measure_for_ms(5500);
    assert_eq!(get_first_frame(&world, joiner), 120);
    assert_eq!((world.players[0].stats.frozen_count, world.players[0].stats.missed_count), (0, 0));
}

#[test]
fn largest_state_is_transferred_and_bad_answers_are_errors() {
    let mut world = create_match(2);
    world
        .players
        .iter_mut()
        .for_each(|player| player.edit_snapshot = |state| state.resize(MAX_SNAPSHOT_STATE_BYTES, 7));
    world.run_for_ms(2700);
    let joiner = relaunch_player(&mut world, 1);
    world.run_for_ms(1500);
    assert_eq!(get_first_frame(&world, joiner), 120);
    let session = &mut world.players[0].session;
    assert_eq!(session.supply_snapshot(120, &[]), Err(ActionError::UnrequestedSnapshot { frame: 120 }));
    let error = session.supply_snapshot(120, &vec![0; MAX_SNAPSHOT_STATE_BYTES + 1]).unwrap_err();
    assert_eq!(error.to_string(), "state must have at most 524288 bytes, but has 524289");
}

#[test]
fn joiners_finish_a_match_that_ends_before_or_during_their_download() {
    for launch_ms in [3200, 3300, 3400, 3500, 9000] {
        let settings = RoomSettings::new(2, 60, 8).with_features([Feature::Snapshots].into()).with_frame_limit(180);
        let mut world = World::with_players(settings, SessionConfig::default());
        world.players.iter_mut().for_each(configure_player);
        world.run_for_ms(3000);
        world.players[1].execution = Execution::Suspended;
        let spectator = add_spectator(&mut world, 0);
        world.players[spectator].execution = Execution::Suspended;
        world.run_for_ms(launch_ms - 3000);
        // One replica serves an ended room without a leader.
        world.is_running = [0, 1, 2].map(|index| launch_ms < 9000 || index == (world.get_leader() + 1) % 3);
        world.players[spectator].execution = Execution::Running;
        let joiners = [spectator, relaunch_player(&mut world, 1)];
        world.run_for_ms(3000);
        assert_eq!(
            joiners.map(|index| world.players[index].session.get_state()),
            [SessionState::Ended; 2],
            "{launch_ms} ms"
        );
        world.assert_histories_agree();
    }
}

#[test]
fn player_whose_prediction_window_is_below_its_round_trip_catches_up() {
    let mut world = create_match(2);
    world.run_for_ms(2700);
    world.players[1].execution = Execution::Suspended;
    let index =
        world.add_player(&world.get_token(1), SessionConfig { prediction_window_frames: 4, ..Default::default() });
    world.players[index].set_rtt_ms(150);
    world.run_for_ms(3000);
    assert!(world.players[0].events.contains(&Event::SeatChanged { seat: 1, change: SeatChange::CaughtUp }));
}

#[test]
fn player_who_relaunches_in_a_pause_catches_up_before_the_resumption() {
    let mut world = create_match(2);
    world.run_for_ms(2700);
    world.call_api(ApiRequest::SetPaused { room_id: world.get_room().room_id, is_paused: true });
    world.run_for_ms(500);
    world.players[0].events.clear();
    let index = relaunch_player(&mut world, 1);
    world.run_for_ms(3000);
    let expected = [SeatChange::CatchingUp, SeatChange::CaughtUp].map(|change| Event::SeatChanged { seat: 1, change });
    assert_eq!(world.players[0].events, expected);
    assert_eq!(world.players[index].get_confirmed_frame_count(), world.players[0].get_confirmed_frame_count());
}

#[test]
fn checkpoint_before_the_first_confirmed_frame_of_a_snapshot_resumes_with_either_state() {
    for has_restored_state in [false, true] {
        let mut world = create_match(3);
        world.run_for_ms(3000);
        let index = relaunch_player(&mut world, 2);
        while world.players[index].get_confirmed_frame_count() == 0 {
            world.run_step(250);
        }
        let player = &world.players[index];
        assert_eq!(player.stats.confirmed_frame_count, 0);
        let checkpoint = Checkpoint::from_bytes(&player.session.create_checkpoint().to_bytes()).unwrap();
        // A game that copies the state only at a `ConfirmFrame` still has the initial one.
        let state = if has_restored_state { &player.confirmed_state } else { &player.saved_confirmed_state };
        let saved_game = Some((checkpoint, state.clone()));
        world.players[index] =
            Player::new(index, &world.get_token(2), SessionConfig::default(), saved_game, world.now_us);
        world.run_for_ms(1000);
        assert_eq!(get_first_frame(&world, index), 120);
        assert!(world.players[index].session.create_checkpoint().to_bytes().len() < STATE_BYTES);
    }
}

#[test]
fn download_finishes_although_it_outlasts_the_retention_of_its_digest() {
    for match_age_ms in [2700, 4700] {
        let mut world = create_match(4);
        world.players.iter_mut().for_each(|player| player.edit_snapshot = |state| state.resize(256 << 10, 7));
        world.run_for_ms(match_age_ms);
        let joiners = [add_spectator(&mut world, 0), relaunch_player(&mut world, 3)];
        for index in joiners {
            world.players[index].set_rtt_ms(200);
            world.players[index].downlink.kbps = Some(500);
        }
        world.run_for_ms(60_000);
        let expected_frame = match_age_ms as u32 / 2000 * 120;
        assert_eq!(joiners.map(|index| get_first_frame(&world, index)), [expected_frame; 2]);
    }
}
