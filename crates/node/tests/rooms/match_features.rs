//! Commands, seats and outcomes on virtual time. Each step is repeated with the leader's death at varying moments.

use framelog_client::{
    ActionError, EndReason, Event, Feature, FeatureSet, MAX_PENDING_COMMAND_COUNT, Refusal, RoomSettings, SeatChange,
    SeatSet, SessionConfig, SessionError, SessionState,
};
use framelog_cluster::{ApiError, ApiRequest, ApiResponse, RoomInfo, RoomState};
use framelog_protocol::{ControlError, Hello, HelloReply, Outcome, SessionId, SlotKind, Token};
use framelog_testkit::{Execution, Player, SETTINGS, World};

/// From before a player's message arrives until after its entry has been delivered.
const FAILURE_DELAYS_MS: [u64; 7] = [0, 12, 16, 20, 24, 28, 45];

fn start_match(settings: RoomSettings, features: impl Into<FeatureSet>) -> World {
    let mut world = World::with_players(settings.with_features(features.into()), SessionConfig::default());
    world.run_for_ms(1000);
    world
}

fn kill_leader_after(world: &mut World, delay_ms: u64) {
    world.run_for_ms(delay_ms);
    let leader = world.get_leader();
    world.is_running[leader] = false;
}

fn send_backend_command(world: &mut World, payload: &[u8], key: &str) -> ApiResponse {
    let (room_id, idempotency_key) = (world.get_room().room_id, Some(key.to_owned()));
    world.call_api(ApiRequest::SendCommand { room_id, payload: payload.to_vec(), idempotency_key })
}

fn kick_seat(world: &mut World, seat: usize, generation: Option<u8>) {
    let response = world.call_api(ApiRequest::KickSeat { room_id: world.get_room().room_id, seat, generation });
    assert!(matches!(response, ApiResponse::Room(_)), "{response:?}");
}

#[allow(clippy::result_large_err)]
fn request_token(world: &mut World, seat: usize, is_backfill: bool) -> Result<String, ApiResponse> {
    match world.call_api(ApiRequest::CreateSeatToken {
        room_id: world.get_room().room_id,
        seat,
        is_backfill,
        players: Vec::new(),
    }) {
        ApiResponse::SeatToken { token, .. } => Ok(token),
        response => Err(response),
    }
}

fn inspect_room(world: &mut World) -> Box<RoomInfo> {
    match world.call_api(ApiRequest::InspectRoom { room_id: world.get_room().room_id }) {
        ApiResponse::Room(info) => info,
        response => panic!("{response:?}"),
    }
}

fn build_error(error: ControlError) -> ApiResponse {
    ApiResponse::Error(ApiError::Control(error))
}

fn list_seat_changes(player: &Player, expected_seat: usize) -> Vec<SeatChange> {
    let find_change = |event: &Event| match *event {
        Event::SeatChanged { seat, change } if seat == expected_seat => Some(change),
        _ => None,
    };
    player.events.iter().filter_map(find_change).collect()
}

#[track_caller]
fn assert_refused(player: &Player, refusal: Refusal) {
    assert_eq!(player.session.get_state(), SessionState::Failed(SessionError::Refused(refusal)));
}

#[test]
fn commands_are_confirmed_once_and_in_order_whenever_the_leader_dies() {
    for delay_ms in FAILURE_DELAYS_MS {
        let mut world = start_match(SETTINGS, [Feature::Commands]);
        let payloads = [vec![1; 512], vec![], vec![3; 300]];
        payloads.iter().for_each(|payload| world.players[0].session.send_command(0, payload).unwrap());
        kill_leader_after(&mut world, delay_ms);
        let response = send_backend_command(&mut world, b"storm", "first");
        assert_eq!(send_backend_command(&mut world, b"storm", "first"), response);
        assert_eq!(send_backend_command(&mut world, b"calm", "first"), build_error(ControlError::CommandConflict));
        world.run_for_ms(500);

        let commands = &world.players[0].commands;
        assert_eq!(*commands, world.players[1].commands);
        let (from_player, from_backend): (Vec<_>, Vec<_>) = commands.iter().partition(|(_, seat, _)| seat.is_some());
        assert!(from_player.iter().map(|(.., payload)| payload).eq(&payloads), "{delay_ms} ms: {from_player:?}");
        let [(frame, None, payload)] = from_backend[..] else { panic!("{delay_ms} ms: {from_backend:?}") };
        assert_eq!((response, &payload[..]), (ApiResponse::CommandConfirmed { frame: *frame }, &b"storm"[..]));
    }
}

#[test]
fn relaunch_from_a_checkpoint_between_a_command_and_its_frame_gets_the_command() {
    let mut world = start_match(SETTINGS.with_tick_hz(1).with_frame_limit(100), [Feature::Commands]);
    world.players[1].session.send_command(1, b"emote").unwrap();
    world.run_for_ms(200);
    let player = &world.players[0];
    assert!(player.commands.is_empty() && player.session.get_history().unwrap().get_command_count(SeatSet(2)) == 1);
    let checkpoint = Some((player.session.create_checkpoint(), player.confirmed_state.clone()));
    world.players[0] = Player::new(0, &world.get_token(0), SessionConfig::default(), checkpoint, world.now_us);
    world.players[0].session.send_command(0, b"again").unwrap();
    world.run_for_ms(3000);
    assert_eq!((world.players[0].commands.len(), &world.players[0].commands), (2, &world.players[1].commands));
}

#[test]
fn commands_beyond_the_rate_wait_and_those_beyond_a_limit_are_refused() {
    let mut world = start_match(SETTINGS, [Feature::Commands]);
    let session = &mut world.players[0].session;
    assert!(matches!(session.send_command(0, &[0; 513]), Err(ActionError::TooLarge { .. })));
    assert_eq!(session.send_command(1, &[]), Err(ActionError::NotLocalSeat { seat: 1 }));
    assert_eq!(session.submit_outcome(0, ""), Err(ActionError::FeatureDisabled(Feature::Outcomes)));
    (0..MAX_PENDING_COMMAND_COUNT).for_each(|index| session.send_command(0, &[index as u8]).unwrap());
    assert_eq!(session.send_command(0, &[]), Err(ActionError::QueueFull));
    world.measure_for_ms(1000);
    assert!((38..=40).contains(&world.players[1].commands.len()), "a burst of 32, and 8 a second");
    world.players.iter().for_each(|player| player.assert_plays_cleanly(60));
    world.run_for_ms(3500);
    assert!(world.players[1].commands.iter().map(|(.., payload)| payload[0]).eq(0..MAX_PENDING_COMMAND_COUNT as u8));

    let mut responses = (0..12).map(|index| send_backend_command(&mut world, &[0; 512], &index.to_string()));
    let refused_index = responses.position(|response| response == build_error(ControlError::RateLimited));
    assert!(matches!(refused_index, Some(8..=10)), "{refused_index:?}");
}

#[test]
fn commands_do_not_lengthen_a_spectators_delay() {
    let mut world = start_match(SETTINGS, [Feature::Commands]);
    let request = ApiRequest::CreateSpectatorToken { room_id: world.get_room().room_id, delay_ms: 1000 };
    let ApiResponse::SpectatorToken(token) = world.call_api(request) else { panic!("no spectator token") };
    world.add_player(&token, SessionConfig::default());
    (0..64).for_each(|index| world.players[index % 2].session.send_command(index % 2, &[]).unwrap());
    world.run_for_ms(3000);
    let [live_count, delayed_count] =
        [0, 2].map(|index| world.players[index].session.get_history().unwrap().get_frame_count());
    assert!((60..=68).contains(&(live_count - delayed_count)), "{live_count} and {delayed_count} frames");
    assert_eq!(world.players[2].commands, world.players[0].commands);
}

#[test]
fn match_starts_when_every_seat_is_ready_whenever_the_leader_dies() {
    for delay_ms in FAILURE_DELAYS_MS {
        let mut world = start_match(SETTINGS.with_join_timeout_ms(60_000), [Feature::ReadySignal]);
        world.players[0].session.set_ready();
        kill_leader_after(&mut world, 2 * delay_ms);
        world.run_for_ms(700);
        assert_eq!(world.players[0].session.get_state(), SessionState::Waiting);
        assert_eq!(list_seat_changes(&world.players[1], 0), [SeatChange::Joined, SeatChange::Ready]);
        world.players[1].session.set_ready();
        world.run_for_ms(700);
        world.assert_histories_agree();
    }
}

#[test]
fn backfill_gives_a_kicked_seat_to_a_new_token_only() {
    for failure_step in 0..4 {
        let mut world = start_match(SETTINGS, [Feature::Backfill]);
        let run_step = |world: &mut World, step| {
            if step == failure_step {
                kill_leader_after(world, 0);
            }
            world.run_for_ms(if step == 0 { 0 } else { 500 });
        };
        assert_eq!(request_token(&mut world, 1, true), Err(build_error(ControlError::SeatOpen)));
        run_step(&mut world, 0);
        kick_seat(&mut world, 1, None);
        run_step(&mut world, 1);
        assert_refused(&world.players.remove(1), Refusal::Kicked);
        assert_eq!(request_token(&mut world, 1, false), Err(build_error(ControlError::SeatClosed)));
        let token = request_token(&mut world, 1, true).unwrap();
        run_step(&mut world, 2);
        world.add_player(&token, SessionConfig::default());
        world.run_for_ms(40);
        run_step(&mut world, 3);
        world.add_player(&world.get_token(1), SessionConfig::default());
        kick_seat(&mut world, 1, Some(0));
        world.run_for_ms(1500);
        world.measure_for_ms(500);

        assert_refused(&world.players[2], Refusal::Replaced);
        world.players[1].assert_plays_cleanly(30);
        let expected = [SeatChange::Joined, SeatChange::Left, SeatChange::Joined];
        assert_eq!(list_seat_changes(&world.players[0], 1), expected, "step {failure_step}");
        world.assert_histories_agree();
    }
}

#[test]
fn no_frame_has_a_command_of_a_kicked_player_beside_a_command_or_an_input_of_its_successor() {
    for (has_started, has_failover) in [(false, false), (false, true), (true, false), (true, true)] {
        let settings = SETTINGS.with_tick_hz(if has_started { 1 } else { 60 }).with_frame_limit(1000);
        let features = [Feature::Commands, Feature::ReadySignal, Feature::Backfill];
        let mut world = start_match(settings.with_join_timeout_ms(60_000), features);
        (0..=usize::from(has_started)).for_each(|index| world.players[index].session.set_ready());
        while has_started && world.players[1].get_confirmed_frame_count() < 2 {
            world.run_for_ms(1);
        }
        world.players[1].session.send_command(1, b"surrender").unwrap();
        world.run_for_ms(100);
        kick_seat(&mut world, 1, None);
        let token = request_token(&mut world, 1, true).unwrap();
        let successor = world.add_player(&token, SessionConfig::default());
        // They exceed one message, and the ready signal must not wait for them.
        (0..3).for_each(|index| world.players[successor].session.send_command(1, &[index; 500]).unwrap());
        world.players[successor].session.set_ready();
        if has_failover {
            kill_leader_after(&mut world, 0);
        }
        let mut kinds = Vec::new();
        for _ in 0..3000 {
            world.run_for_ms(1);
            let history = world.players[0].session.get_history().unwrap();
            kinds.resize(history.get_frame_count() as usize, history.get_slot_kinds().get(1));
        }

        let commands = &world.players[0].commands;
        assert_eq!(Vec::from_iter(commands.iter().map(|command| command.2[0])), [b's', 0, 1, 2]);
        let frame = commands[0].0;
        assert_eq!(kinds[frame as usize..][..2], [SlotKind::Left, SlotKind::Input], "has_started = {has_started}");
        assert!(commands[1].0 > frame, "frame {frame} has commands of both players");
        assert_eq!(&world.players[successor].commands, commands);
        world.assert_histories_agree();
    }
}

#[test]
fn recovery_from_two_logs_does_not_wait_for_the_new_player_of_a_backfill() {
    for has_claim in [false, true] {
        let mut world = start_match(SETTINGS, [Feature::Backfill]);
        kick_seat(&mut world, 1, None);
        let token = request_token(&mut world, 1, true).unwrap();
        world.players[1] = Player::new(1, &token, SessionConfig::default(), None, world.now_us);
        world.players[1].set_link_up(has_claim);
        world.run_for_ms(1500);
        world.players[1].set_link_up(false);
        world.is_running[2] = false;
        (0..2).for_each(|index| world.restart_node(index));
        world.run_for_ms(3000);
        world.measure_for_ms(500);
        assert!(world.players[0].stats.confirmed_frame_count >= 25, "has_claim = {has_claim}");
    }
}

#[test]
fn recovery_from_two_logs_does_not_wait_for_a_player_whose_kick_another_player_has_received() {
    let mut world = start_match(SETTINGS.with_tick_hz(1).with_frame_limit(100), FeatureSet::EMPTY);
    let leader = world.get_leader();
    kick_seat(&mut world, 1, None);
    world.run_for_ms(150);
    assert_refused(&world.players[1], Refusal::Kicked);
    world.is_running[leader] = false;
    (1..3).for_each(|offset| world.restart_node((leader + offset) % 3));
    world.measure_for_ms(5000);
    assert!(world.players[0].stats.confirmed_frame_count > 0);
}

#[test]
fn recovery_from_two_logs_does_not_wait_for_a_player_whose_kick_no_other_player_has_received() {
    for delay_ms in [2, 4, 6, 8, 12, 20, 50, 150] {
        for dead_offset in 0..3 {
            let mut world = start_match(SETTINGS.with_tick_hz(1).with_frame_limit(100), FeatureSet::EMPTY);
            let dead_index = (world.get_leader() + dead_offset) % 3;
            world.players[0].set_link_up(false);
            world.send_api_request(ApiRequest::KickSeat {
                room_id: world.get_room().room_id,
                seat: 1,
                generation: None,
            });
            world.run_for_ms(delay_ms);
            world.is_running[dead_index] = false;
            (1..3).for_each(|offset| world.restart_node((dead_index + offset) % 3));
            world.run_for_ms(100);
            world.players[0].set_link_up(true);
            world.measure_for_ms(4000);
            assert!(world.players[0].stats.confirmed_frame_count > 0, "{delay_ms} ms, dead_offset {dead_offset}");
            if delay_ms >= 20 {
                assert_refused(&world.players[1], Refusal::Kicked);
            }
        }
    }
}

#[test]
fn seat_expires_after_the_rooms_own_reconnect_window() {
    let mut world = start_match(SETTINGS.with_reconnect_window_ms(3000), FeatureSet::EMPTY);
    for absence_ms in [2400, 4000] {
        world.players[0].set_link_up(false);
        if absence_ms > 3000 {
            kill_leader_after(&mut world, 2000);
            world.run_for_ms(absence_ms - 2000);
        } else {
            world.run_for_ms(absence_ms);
        }
        world.players[0].set_link_up(true);
        world.run_for_ms(1000);
    }
    assert_refused(&world.players[0], Refusal::SeatExpired);
    use SeatChange::*;
    assert_eq!(list_seat_changes(&world.players[1], 0), [Joined, Dropped, Returned, Dropped, Left]);
    assert_eq!(request_token(&mut world, 0, true), Err(build_error(ControlError::FeatureDisabled(Feature::Backfill))));
}

#[test]
fn player_returns_within_a_reconnect_window_that_exceeds_its_pause_timeout() {
    let config = SessionConfig { pause_timeout_ms: 21_000, ..SessionConfig::default() };
    let mut world = World::with_players(SETTINGS.with_reconnect_window_ms(30_000), config);
    for (is_link_up, duration_ms) in [(true, 1000), (false, 29_000), (true, 3000)] {
        world.players[0].set_link_up(is_link_up);
        world.run_for_ms(duration_ms);
    }
    world.measure_for_ms(500);
    world.players[0].assert_plays_cleanly(30);
}

#[test]
fn api_confirms_a_kick_and_a_command_once_without_a_follower_and_players() {
    let mut world = start_match(SETTINGS, [Feature::Commands]);
    let (room_id, follower) = (world.get_room().room_id, (world.get_leader() + 1) % 3);
    world.is_running[follower] = false;
    for is_link_up in [false, true] {
        world.players.iter_mut().for_each(|player| player.set_link_up(is_link_up));
        world.run_for_ms(500);
        let kick_response = world.call_api(ApiRequest::KickSeat { room_id, seat: 1, generation: None });
        for response in [kick_response, send_backend_command(&mut world, b"storm", "first")] {
            assert!(!matches!(response, ApiResponse::Error(_)), "{response:?}");
        }
        assert_eq!(inspect_room(&mut world).seats[1], framelog_cluster::SeatStatus::Kicked);
    }
    world.run_for_ms(500);
    assert_eq!(world.players[0].commands.len(), 1);
}

#[test]
fn majority_of_outcomes_ends_the_match_whenever_the_leader_dies() {
    for delay_ms in FAILURE_DELAYS_MS.into_iter().chain([60, 75]) {
        let mut world = start_match(SETTINGS.with_seat_count(4), [Feature::Outcomes]);
        assert_eq!(world.players[0].session.submit_outcome(999, ""), Err(ActionError::UnconfirmedFrame { frame: 999 }));
        world.players[0].session.submit_outcome(5, "seat 0 wins").unwrap();
        world.players[1].session.submit_outcome(20, "seat 1 wins").unwrap();
        world.players[3].execution = Execution::Stalled;
        world.run_for_ms(500);
        assert_eq!(inspect_room(&mut world).state, RoomState::Running);
        world.players[2].session.submit_outcome(20, "seat 1 wins").unwrap();
        kill_leader_after(&mut world, delay_ms);
        world.run_for_ms(2200);

        let info = inspect_room(&mut world);
        assert!(matches!(info.state, RoomState::Ended(result) if result.reason == EndReason::Completed), "{info:?}");
        let tally = info.outcomes.unwrap();
        assert_eq!(tally.outcome, Some(Outcome { frame: 20, text: "seat 1 wins".to_owned() }));
        assert_eq!([tally.agreeing_seats, tally.differing_seats, tally.silent_seats], [0b110, 1, 0b1000].map(SeatSet));
    }
}

#[test]
fn a_kick_voids_the_outcome_of_a_player_who_has_left_and_not_that_of_the_next_one() {
    let mut world = start_match(SETTINGS.with_seat_count(4), [Feature::Outcomes, Feature::Backfill]);
    let room_id = world.get_room().room_id;
    world.players[0].session.submit_outcome(5, "seat 0 wins").unwrap();
    world.run_for_ms(300);
    world.players[0].session.leave();
    world.run_for_ms(500);
    assert_eq!(inspect_room(&mut world).outcomes.unwrap().agreeing_seats, SeatSet(1));
    let response = world.call_api(ApiRequest::KickSeat { room_id, seat: 0, generation: None });
    assert!(matches!(&response, ApiResponse::Room(info) if info.outcomes.is_none()), "{response:?}");
    kill_leader_after(&mut world, 0);
    world.run_for_ms(500);
    assert_eq!(inspect_room(&mut world).outcomes, None);

    let request = ApiRequest::CreateSeatToken { room_id, seat: 0, is_backfill: true, players: Vec::new() };
    let ApiResponse::SeatToken { token, .. } = world.call_api(request) else { panic!("the backfill has failed") };
    let index = world.add_player(&token, SessionConfig::default());
    world.run_for_ms(2000);
    world.players[index].session.submit_outcome(6, "seat 1 wins").unwrap();
    world.run_for_ms(300);
    assert_eq!(inspect_room(&mut world).outcomes.unwrap().agreeing_seats, SeatSet(1));
}

#[test]
fn outcome_counts_from_a_session_that_claims_its_seat_after_the_last_frame() {
    let mut world = start_match(SETTINGS.with_frame_limit(120), [Feature::Outcomes]);
    let follower = (world.get_leader() + 1) % 3;
    world.is_running[follower] = false;
    world.run_for_ms(700);
    world.players[0].session.submit_outcome(0, "draw").unwrap();
    world.players[1].execution = Execution::Suspended;
    assert!((0..1500).any(|_| {
        world.run_for_ms(1);
        world.players[0].session.get_history().unwrap().has_all_frames()
    }));
    world.run_for_ms(50);
    // Nobody acknowledges the new claim, so its session gets only the entries before it.
    world.players[0].downlink.is_blocked = [true; 3];
    let config = SessionConfig { catch_up_frames_per_advance: 30, ..SessionConfig::default() };
    let index = world.add_player(&world.get_token(1), config);
    assert!((0..500).any(|_| {
        world.run_for_ms(1);
        world.players[index].session.submit_outcome(0, "draw").is_ok()
    }));
    world.run_for_ms(2000);
    // The result waits for an acknowledgement of the end.
    world.players[0].set_link_up(true);
    world.run_for_ms(500);
    assert_eq!(inspect_room(&mut world).outcomes.unwrap().agreeing_seats, SeatSet::from_count(2));
}

#[test]
fn each_seats_round_trip_and_loss_reach_its_other_players() {
    let mut world = start_match(SETTINGS, [Feature::SeatStats]);
    world.players[0].set_rtt_ms(80);
    kill_leader_after(&mut world, 0);
    for step in 0..800 {
        world.players[0].downlink.is_blocked = [step % 7 == 0; 3];
        world.run_for_ms(10);
    }
    let [slow, fast] = [0, 1].map(|seat| world.players[1 - seat].session.get_seat_stats(seat).unwrap());
    assert!((79..=82).contains(&slow.rtt_ms) && (8..=20).contains(&slow.loss_percent), "{slow:?}");
    assert!((19..=22).contains(&fast.rtt_ms) && fast.loss_percent == 0, "{fast:?}");
}

#[test]
fn client_without_a_required_feature_is_refused() {
    let mut world = World::with_room(SETTINGS.with_features([Feature::Commands].into()), Vec::new());
    world.run_for_ms(100);
    let token: Token = world.get_token(0).parse().unwrap();
    for (feature, is_refused) in [(Feature::Backfill, true), (Feature::Commands, false)] {
        let (mut hello, mut datagram) = (Hello::new(&token, SessionId(1), [feature as u8; 16]), Vec::new());
        hello.features = [feature].into();
        hello.seal(&mut datagram);
        let (now_us, node) = (world.now_us, world.get_node(0));
        node.handle_client_datagram(now_us, ([192, 0, 2, 9], 1).into(), &mut datagram);
        let mut reply = node.get_client_datagrams().iter().last().unwrap().1.to_vec();
        let reply = hello.open_reply(&mut reply).unwrap().0;
        assert_eq!(reply == HelloReply::Refused(Refusal::UnsupportedFeature), is_refused, "{reply:?}");
    }
}
