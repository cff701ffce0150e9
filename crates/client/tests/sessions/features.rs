//! Desync detection, spectators, couch play, replays and the end of a match.

use framelog_arena::{Arena, ArenaGame};
use framelog_client::{
    Event, InputError, JoinError, ReplaySession, RequestSource, SeatSet, Session, SessionConfig, SessionState,
};
use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_testkit::{SETTINGS, World};

#[test]
fn match_reports_its_events_in_order() {
    let mut world = World::with_players(SETTINGS.with_frame_limit(100), SessionConfig::default());
    world.run_for_ms(3000);
    for player in &mut world.players {
        player.events.retain(|event| !matches!(event, Event::LeaderChanged { .. } | Event::SeatChanged { .. }));
        assert_eq!(player.events, [Event::Joined, Event::Started, Event::Ended { frame_count: 100 }]);
        assert_eq!((player.stats.confirmed_frame_count, player.stats.missed_count), (100, 0));
        assert_eq!(player.session.get_next_deadline_us(), u64::MAX);
    }
}

#[test]
fn early_end_discards_the_predicted_frames() {
    let mut world = World::start_match();
    world.players[0].set_rtt_ms(200);
    world.run_for_ms(2000);
    world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id });
    world.run_for_ms(500);
    assert_eq!(world.players[0].session.get_state(), SessionState::Ended);
    assert_eq!(world.players[0].game.get_state(), &world.players[1].confirmed_state);
}

#[test]
fn every_tick_rate_and_lockstep_play_cleanly() {
    for (tick_hz, prediction_window_frames, input_delay_frames) in
        [(1, 30, 0), (10, 8, 0), (30, 8, 1), (120, 30, 0), (60, 0, 3)]
    {
        let config = SessionConfig { prediction_window_frames, input_delay_frames, ..Default::default() };
        let mut world = World::with_players(SETTINGS.with_tick_hz(tick_hz).with_frame_limit(10_000), config);
        world.run_for_ms(4000);
        assert_eq!(world.players[0].stats.missed_count, 0, "{tick_hz} Hz");
        world.measure_for_ms(5000);
        world.players[0].assert_plays_cleanly(5 * tick_hz);
        assert!(!world.players[0].events.contains(&Event::Interrupted), "{tick_hz} Hz");
    }
}

#[test]
fn desync_names_the_first_frame_and_the_minority() {
    let mut world = World::with_players(SETTINGS.with_seat_count(3), SessionConfig::default());
    world.players[2].desync_frame = Some(90);
    world.run_for_ms(4000);
    for player in &world.players {
        assert!(player.events.contains(&Event::Desync { frame: 90, minority_seats: SeatSet::from_seat(2) }));
    }
}

#[test]
fn desync_dump_has_the_first_differing_state_after_an_outage_and_much_later() {
    for outage_ms in [0, 3000, 19_000] {
        let config = SessionConfig { prediction_window_frames: 8, ..Default::default() };
        let mut world = World::with_players(SETTINGS, config);
        world.players[1].desync_frame = Some(90);
        while world.players[1].get_confirmed_frame_count() < 91 {
            world.run_for_ms(1);
        }
        assert_eq!(world.players[0].session.create_desync_dump(), None);
        world.players[1].set_link_up(false);
        world.run_for_ms(outage_ms);
        world.players[1].set_link_up(true);
        world.run_for_ms(15_000);
        for (seat, player) in world.players.iter().enumerate() {
            let dump = player.session.create_desync_dump().unwrap();
            let states = [dump.previous_state.unwrap(), dump.state].map(|state| (state.frame, state.bytes));
            assert_eq!(states, [(89, vec![0]), (90, vec![seat as u8])], "outage_ms={outage_ms}");
        }
    }
}

#[test]
fn one_client_plays_several_seats() {
    let couch_seats = SeatSet::from_iter([0, 2]);
    let mut world = World::with_room(SETTINGS.with_seat_count(3), vec![couch_seats]);
    (0..2).for_each(|index| _ = world.add_player(&world.get_token(index), SessionConfig::default()));
    let couch = &mut world.players[0];
    couch.change_probability = 0.0;
    assert_eq!(couch.session.get_local_seats(), couch_seats);
    couch.session.add_local_input(0, &[1; 8]).unwrap();
    couch.session.add_local_input(2, &[2; 8]).unwrap();
    assert_eq!(couch.session.add_local_input(1, &[0; 8]), Err(InputError::NotLocalSeat { seat: 1 }));
    assert_eq!(
        couch.session.add_local_input(0, &[0; 7]),
        Err(InputError::WrongSize { actual_bytes: 7, expected_bytes: 8 })
    );
    world.run_for_ms(1000);
    world.measure_for_ms(1000);

    world.players[0].assert_plays_cleanly(60);
    let fighters = world.players[1].confirmed_state.get_fighters();
    assert!(fighters[0].is_facing_left && !fighters[2].is_facing_left);
    world.assert_histories_agree();
}

#[test]
fn spectators_watch_from_frame_zero_with_their_delay_through_any_server_death() {
    for stopped_node in 0..3 {
        let mut world = World::with_players(SETTINGS.with_frame_limit(900), SessionConfig::default());
        world.run_for_ms(5000);
        let (live, delayed) = (world.add_spectator(0), world.add_spectator(2000));
        world.run_for_ms(1000);
        world.is_running[stopped_node] = false;
        world.run_for_ms(3000);
        world.measure_for_ms(2000);

        let get_lag = |index: usize| {
            world.players[0].get_confirmed_frame_count() - world.players[index].get_confirmed_frame_count()
        };
        assert!(
            get_lag(live) <= 20 && (120..=145).contains(&get_lag(delayed)),
            "{} {}",
            get_lag(live),
            get_lag(delayed)
        );
        assert_eq!((world.players[live].stats.max_step_frames, world.players[live].stats.frozen_count), (1, 0));
        world.run_for_ms(8000);
        assert!(world.players.iter().all(|player| player.confirmed_hashes.len() == 900 && player.session.is_closed()));
        world.assert_histories_agree();
    }
}

#[test]
fn replay_reproduces_the_match() {
    let mut world = World::with_players(SETTINGS.with_frame_limit(200), SessionConfig::default());
    world.run_for_ms(5000);
    let mut file = Vec::new();
    loop {
        match world.call_api(ApiRequest::ReadReplay { room_id: world.get_room().room_id, offset: file.len() as u64 }) {
            ApiResponse::ReplayChunk { bytes, .. } if bytes.is_empty() => break,
            ApiResponse::ReplayChunk { bytes, .. } => file.extend(bytes),
            response => panic!("no replay: {response:?}"),
        }
    }
    let mut replay = ReplaySession::new(&file).unwrap();
    let (mut game, mut hashes) = (ArenaGame::new(Arena::new(2), 1), Vec::new());
    while !replay.has_ended() {
        replay.advance(7);
        game.handle_requests(&mut replay, |frame, _, state| hashes.push((frame, state.compute_hash())));
    }
    assert_eq!(hashes, world.players[0].confirmed_hashes);
    assert_eq!(replay.poll_request(), None);
    assert!(ReplaySession::new(&file[..file.len() - 1]).is_err());
}

#[test]
fn invalid_token_or_config_is_an_error_that_names_the_cause() {
    let token = World::with_room(SETTINGS, Vec::new()).get_token(0);
    let join = |token: &str, config| Session::new(token, config, [0; 32], 0).map(drop);
    assert_eq!(join(&format!("\u{feff}{token}\r\n"), SessionConfig::default()), Ok(()));
    assert!(matches!(join(&token[1..], SessionConfig::default()), Err(JoinError::InvalidToken(_))));
    let error = join(&token, SessionConfig { input_delay_frames: 31, ..Default::default() }).unwrap_err();
    assert_eq!(error.to_string(), "input_delay_frames must be between 0 and 30, but is 31");
}
