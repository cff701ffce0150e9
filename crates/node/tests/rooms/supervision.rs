//! The backend's pauses and a referee's verdict, through failovers and restarts.

use framelog_client::{EndReason, Event, Feature, Refusal, SeatSet, SessionConfig, SessionError, SessionState};
use framelog_cluster::{ApiError, ApiRequest, ApiResponse, RoomInfo, RoomState};
use framelog_protocol::{ControlError, EventKind, Outcome, VERDICT_TIMEOUT_MS, Verdict, VerdictSource};
use framelog_testkit::{Player, Restart, SETTINGS, World};

/// From before the request reaches the leader until after its entry is committed.
const FAILURE_DELAYS_MS: [u64; 5] = [0, 2, 4, 8, 30];

#[track_caller]
fn request_room(world: &mut World, request: ApiRequest) -> Box<RoomInfo> {
    match world.call_api(request) {
        ApiResponse::Room(info) => info,
        response => panic!("{response:?}"),
    }
}

#[track_caller]
fn inspect_room(world: &mut World) -> Box<RoomInfo> {
    request_room(world, ApiRequest::InspectRoom { room_id: world.get_room().room_id })
}

#[track_caller]
fn set_paused(world: &mut World, is_paused: bool) -> Box<RoomInfo> {
    let info = request_room(world, ApiRequest::SetPaused { room_id: world.get_room().room_id, is_paused });
    assert_eq!(info.is_paused(), is_paused);
    info
}

fn build_verdict_request(world: &World, frame: u32, text: &str) -> ApiRequest {
    let verdict = Verdict { outcome: Outcome { frame, text: text.to_owned() }, source: VerdictSource::Referee };
    ApiRequest::RecordVerdict { room_id: world.get_room().room_id, verdict }
}

fn build_error(error: ControlError) -> ApiResponse {
    ApiResponse::Error(ApiError::Control(error))
}

fn restart_all_nodes(world: &mut World, restart: Restart) {
    world.is_running = [false; 3];
    world.run_for_ms(500);
    world.start_nodes(0..3, restart);
    world.run_for_ms(4000);
}

fn list_pause_events(player: &Player) -> Vec<Event> {
    player.events.iter().copied().filter(|event| matches!(event, Event::Paused | Event::Unpaused)).collect()
}

fn get_end_reason(info: &RoomInfo) -> Option<EndReason> {
    if let RoomState::Ended(result) = info.state { Some(result.reason) } else { None }
}

/// Returns a duel with a referee, whose players have each claimed the win.
fn start_disputed_match(config: SessionConfig) -> World {
    let mut world = World::with_players(SETTINGS.with_features([Feature::Outcomes].into()), config);
    let room_id = world.get_room().room_id;
    request_room(&mut world, ApiRequest::AddReferee { room_id });
    world.run_for_ms(1500);
    world.players[0].session.submit_outcome(30, "0 wins").unwrap();
    world.players[1].session.submit_outcome(30, "1 wins").unwrap();
    world.run_for_ms(300);
    world
}

#[test]
fn pause_of_any_length_misses_no_input_and_freezes_no_frame() {
    for (pause_ms, rtt_ms) in [(0, 20), (150, 20), (600, 150), (3000, 20), (3000, 150)] {
        let mut world = World::with_players(SETTINGS, SessionConfig::default());
        world.players[1].set_rtt_ms(rtt_ms);
        world.run_for_ms(3000);
        world.measure_for_ms(100);
        let frame_count = set_paused(&mut world, true).frame_count;
        world.run_for_ms(pause_ms);
        assert_eq!(set_paused(&mut world, false).frame_count, frame_count);
        world.run_for_ms(2000);
        for player in &world.players {
            let (stats, case) = (&player.stats, format!("pause_ms = {pause_ms}, rtt_ms = {rtt_ms}"));
            assert_eq!((stats.missed_count, stats.frozen_count), (0, 0), "{case}: {stats:?}");
            assert!(stats.max_step_frames <= 2 && stats.max_prediction_frames <= 16, "{case}: {stats:?}");
            assert!((100..=112).contains(&(player.get_confirmed_frame_count() - frame_count)), "{case}: {stats:?}");
        }
        world.assert_histories_agree();
        let timeline = inspect_room(&mut world).report.unwrap().timeline;
        let events = timeline.iter().skip_while(|event| event.kind != EventKind::Started).skip(1);
        let expected = [(EventKind::BackendPaused, frame_count), (EventKind::BackendResumed, frame_count)];
        assert_eq!(Vec::from_iter(events.map(|event| (event.kind, event.frame_count))), expected);
    }
}

#[test]
fn pause_outlasts_the_reconnect_window_and_the_pause_timeout() {
    let config = SessionConfig { pause_timeout_ms: 1000, ..SessionConfig::default() };
    let mut world = World::with_players(SETTINGS.with_seat_count(3).with_reconnect_window_ms(3000), config);
    world.run_for_ms(1500);
    world.players[1..].iter_mut().for_each(|player| player.set_link_up(false));
    world.run_for_ms(1000);
    set_paused(&mut world, true);
    world.run_for_ms(8000);
    world.players[1] = Player::new(1, &world.get_token(1), config, None, world.now_us);
    world.run_for_ms(2000);
    assert_eq!(world.players[1].get_confirmed_frame_count(), world.players[0].get_confirmed_frame_count());
    set_paused(&mut world, false);
    world.run_for_ms(1500);
    assert_eq!(inspect_room(&mut world).seats[2], framelog_cluster::SeatStatus::Claimed, "2.5 s of 3 s have passed");
    world.measure_for_ms(2000);
    for player in &world.players[..2] {
        player.assert_plays_cleanly(120);
        assert_eq!(list_pause_events(player), [Event::Paused, Event::Unpaused]);
    }
    world.players[2] = Player::new(2, &world.get_token(2), config, None, world.now_us);
    world.run_for_ms(500);
    assert_eq!(world.players[2].session.get_state(), SessionState::Failed(SessionError::Refused(Refusal::SeatExpired)));
}

#[test]
fn outage_in_a_pause_outlasts_the_pause_timeout() {
    let config = SessionConfig { pause_timeout_ms: 1000, ..SessionConfig::default() };
    let mut world = World::with_players(SETTINGS, config);
    world.run_for_ms(1500);
    set_paused(&mut world, true);
    world.run_for_ms(500);
    world.players[1].set_link_up(false);
    world.run_for_ms(10_000);
    world.players[1].set_link_up(true);
    world.run_for_ms(3000);
    set_paused(&mut world, false);
    world.run_for_ms(1500);
    world.measure_for_ms(1000);
    world.players.iter().for_each(|player| player.assert_plays_cleanly(60));
}

#[test]
#[should_panic(expected = "the session has given up a seat that the room keeps")]
fn known_issue_player_who_is_offline_before_a_pause_times_out() {
    let mut world = World::with_players(SETTINGS, SessionConfig { pause_timeout_ms: 3000, ..SessionConfig::default() });
    world.run_for_ms(1500);
    world.players[1].set_link_up(false);
    set_paused(&mut world, true);
    world.run_for_ms(4000);
    assert!(!world.players[1].session.is_closed(), "the session has given up a seat that the room keeps");
}

#[test]
fn paused_session_without_servers_times_out_after_the_longest_pause() {
    let config = SessionConfig { pause_timeout_ms: 1000, ..SessionConfig::default() };
    let mut world = World::with_players(SETTINGS, config);
    world.run_for_ms(1500);
    set_paused(&mut world, true);
    world.run_for_ms(500);
    let session = &mut world.players[0].session;
    let failure_s = (1..4000).find(|duration_s| {
        session.advance(world.now_us + duration_s * 1_000_000);
        matches!(session.get_state(), SessionState::Failed(SessionError::TimedOut { .. }))
    });
    assert!(matches!(failure_s, Some(3599..=3625)), "failure_s = {failure_s:?}");
}

#[test]
fn pause_and_resumption_survive_the_leaders_death_at_any_moment() {
    for (delay_ms, is_paused) in
        FAILURE_DELAYS_MS.into_iter().flat_map(|delay_ms| [(delay_ms, true), (delay_ms, false)])
    {
        let mut world = World::start_match();
        set_paused(&mut world, !is_paused);
        world.run_for_ms(1000);
        let leader = world.get_leader();
        let index = world.send_api_request(ApiRequest::SetPaused { room_id: world.get_room().room_id, is_paused });
        world.run_for_ms(delay_ms);
        world.is_running[leader] = false;
        world.run_for_ms(3100);
        let response = world.get_node(index).poll_api_response();
        if !matches!(response, Some((_, ApiResponse::Room(_)))) {
            set_paused(&mut world, is_paused);
        }
        world.run_for_ms(1500);
        world.measure_for_ms(1000);
        assert_eq!(inspect_room(&mut world).is_paused(), is_paused, "delay_ms = {delay_ms}");
        world.players.iter().for_each(|player| player.assert_plays_cleanly(if is_paused { 0 } else { 60 }));
        world.assert_histories_agree();
    }
}

#[test]
fn pause_survives_a_restart_of_all_nodes() {
    for restart in Restart::ALL {
        let mut world = World::with_players(SETTINGS.with_reconnect_window_ms(3000), SessionConfig::default());
        world.run_for_ms(1500);
        let frame_count = set_paused(&mut world, true).frame_count;
        world.players[1].set_link_up(false);
        restart_all_nodes(&mut world, restart);
        world.run_for_ms(3000);
        let info = inspect_room(&mut world);
        assert_eq!((info.is_paused(), info.frame_count), (true, frame_count), "{restart:?}");
        world.players[1].set_link_up(true);
        world.run_for_ms(2000);
        set_paused(&mut world, false);
        world.run_for_ms(1500);
        world.measure_for_ms(1000);
        world.players.iter().for_each(|player| player.assert_plays_cleanly(60));
        assert_eq!(list_pause_events(&world.players[0]), [Event::Paused, Event::Unpaused]);
        world.assert_histories_agree();
    }
}

#[test]
fn paused_lobby_withholds_frame_0_and_a_paused_room_takes_commands_and_ends() {
    let mut world = World::with_players(SETTINGS.with_features([Feature::Commands].into()), SessionConfig::default());
    let room_id = world.get_room().room_id;
    set_paused(&mut world, true);
    world.run_for_ms(2000);
    let response = world.call_api(ApiRequest::SendCommand { room_id, payload: b"go".to_vec(), idempotency_key: None });
    assert_eq!(response, ApiResponse::CommandConfirmed { frame: 0 });
    assert_eq!(set_paused(&mut world, false).frame_count, 0);
    world.run_for_ms(1000);
    assert_eq!(
        (&world.players[0].commands[..], world.players[0].stats.missed_count),
        (&[(0, None, b"go".to_vec())][..], 0)
    );

    set_paused(&mut world, true);
    world.run_for_ms(1000);
    assert!(!request_room(&mut world, ApiRequest::EndRoom { room_id }).is_paused());
    world.run_for_ms(500);
    assert!(world.players.iter().all(|player| player.session.get_state() == SessionState::Ended));
    let response = world.call_api(ApiRequest::SetPaused { room_id, is_paused: false });
    assert_eq!(response, build_error(ControlError::RoomEnded));
}

#[test]
fn command_of_a_pause_gets_its_frame_if_the_match_ends_first() {
    for (has_verdict, is_resumed) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut world =
            World::with_players(SETTINGS.with_features([Feature::Commands].into()), SessionConfig::default());
        let room_id = world.get_room().room_id;
        world.run_for_ms(1500);
        let frame = set_paused(&mut world, true).frame_count;
        world.run_for_ms(1000);
        let request = ApiRequest::SendCommand { room_id, payload: b"award".to_vec(), idempotency_key: None };
        assert_eq!(world.call_api(request), ApiResponse::CommandConfirmed { frame });
        set_paused(&mut world, !is_resumed);
        let request =
            if has_verdict { build_verdict_request(&world, 0, "forfeit") } else { ApiRequest::EndRoom { room_id } };
        request_room(&mut world, request);
        world.run_for_ms(500);
        assert_eq!(inspect_room(&mut world).frame_count, frame + 1);
        for player in &world.players {
            assert_eq!(player.commands, [(frame, None, b"award".to_vec())]);
            assert_eq!(player.session.get_state(), SessionState::Ended);
        }
        world.assert_histories_agree();
    }
}

#[test]
fn verdict_decides_a_disputed_match_through_a_failover_and_restarts() {
    for (delay_ms, restart) in FAILURE_DELAYS_MS.into_iter().zip(Restart::ALL.into_iter().cycle()) {
        let mut world = start_disputed_match(SessionConfig::default());
        restart_all_nodes(&mut world, restart);
        let info = inspect_room(&mut world);
        assert_eq!((info.has_ended(), info.outcomes.unwrap().outcome), (false, None));

        let (leader, request) = (world.find_leading_node().unwrap(), build_verdict_request(&world, 30, "0 wins"));
        let index = world.send_api_request(request.clone());
        world.run_for_ms(delay_ms);
        world.is_running[leader] = false;
        world.run_for_ms(3100);
        if !matches!(world.get_node(index).poll_api_response(), Some((_, ApiResponse::Room(_)))) {
            request_room(&mut world, request.clone());
        }
        restart_all_nodes(&mut world, restart);

        let info = request_room(&mut world, request);
        assert_eq!(get_end_reason(&info), Some(EndReason::Completed), "delay_ms = {delay_ms}");
        let tally = info.outcomes.unwrap();
        assert_eq!(tally.outcome, Some(Outcome { frame: 30, text: "0 wins".to_owned() }));
        assert_eq!((tally.agreeing_seats, tally.differing_seats), (SeatSet(1), SeatSet(2)));
        let request = build_verdict_request(&world, 30, "1 wins");
        assert_eq!(world.call_api(request), build_error(ControlError::VerdictConflict));
        assert!(world.players.iter().all(|player| player.session.get_state() == SessionState::Ended));
    }
}

#[test]
fn verdict_ends_a_lobby_a_running_match_and_a_paused_one() {
    for (has_started, is_paused) in [(false, false), (true, false), (true, true)] {
        let mut world = if has_started { World::start_match() } else { World::with_room(SETTINGS, Vec::new()) };
        set_paused(&mut world, is_paused);
        let request = build_verdict_request(&world, 1000, "forfeit");
        let response = world.call_api(request);
        assert!(
            matches!(response, ApiResponse::Error(ApiError::Control(ControlError::UnconfirmedFrame { .. }))),
            "{response:?}"
        );
        let request = build_verdict_request(&world, 0, "forfeit");
        let frame_count = request_room(&mut world, request).frame_count;
        world.run_for_ms(500);
        let info = inspect_room(&mut world);
        assert_eq!((get_end_reason(&info), info.frame_count), (Some(EndReason::Completed), frame_count));
        assert_eq!(info.outcomes.unwrap().outcome.unwrap().text, "forfeit");
    }
}

#[test]
fn match_without_a_verdict_ends_after_the_timeout_or_on_request() {
    for is_end_requested in [false, true] {
        let config = SessionConfig { pause_timeout_ms: 1000, ..SessionConfig::default() };
        let mut world = start_disputed_match(config);
        world.run_for_ms(u64::from(VERDICT_TIMEOUT_MS) - if is_end_requested { 8000 } else { 1000 });
        assert!(!inspect_room(&mut world).has_ended());
        if is_end_requested {
            let room_id = world.get_room().room_id;
            request_room(&mut world, ApiRequest::EndRoom { room_id });
        }
        world.run_for_ms(1500);
        let info = inspect_room(&mut world);
        assert_eq!((get_end_reason(&info), info.outcomes.unwrap().outcome), (Some(EndReason::Completed), None));
        assert!(world.players.iter().all(|player| player.session.get_state() == SessionState::Ended));
        let request = build_verdict_request(&world, 30, "0 wins");
        assert_eq!(world.call_api(request), build_error(ControlError::RoomEnded));
    }
}
