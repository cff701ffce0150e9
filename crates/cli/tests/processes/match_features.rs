//! Commands, seats and outcomes through the HTTP API, real sockets and the deaths of leaders.

use std::time::Duration;

use framelog_client::{
    Event, Refusal, ReplaySession, Request, RequestSource, SeatChange, SeatInput, SessionConfig, SessionError,
    SessionState, UdpSession,
};
use framelog_runner::{ClusterOptions, LocalCluster};
use framelog_scenario::RestartDisk;
use serde_json::{Value, json};

use crate::c_example::{collect_output, compile_example, spawn_example};
use crate::support::{PROGRAM, wait_until};

const FEATURES: [&str; 5] = ["commands", "ready_signal", "backfill", "outcomes", "seat_stats"];

/// A frame, a seat and a payload.
type ConfirmedCommand = (u32, Option<usize>, Vec<u8>);

struct Player {
    session: UdpSession,
    commands: Vec<ConfirmedCommand>,
    events: Vec<Event>,
    /// For each confirmed frame, the input of seat 1.
    second_seat_inputs: Vec<Option<u8>>,
}

fn collect_confirmations(source: &mut impl RequestSource, commands: &mut Vec<ConfirmedCommand>) -> Vec<Option<u8>> {
    let mut second_seat_inputs = Vec::new();
    while let Some(request) = source.poll_request() {
        if let Request::ConfirmFrame { frame, inputs, .. } = request {
            commands.extend(inputs.iter_commands().map(|command| (frame, command.seat, command.payload.to_vec())));
            second_seat_inputs.push(if let SeatInput::Input(&[byte]) = inputs.get_input(1) {
                Some(byte)
            } else {
                None
            });
        }
    }
    second_seat_inputs
}

struct Match {
    cluster: LocalCluster,
    room_id: String,
    tokens: Vec<String>,
    /// The input of each is its index.
    players: Vec<Player>,
}

fn call_api(cluster: &LocalCluster, path: &str, body: Option<&Value>) -> (u16, Vec<u8>) {
    let server_index = (0..3).find(|index| cluster.is_running(*index)).unwrap();
    let request = ureq::http::Request::builder()
        .method(if body.is_some() { "POST" } else { "GET" })
        .uri(format!("{}/v1/rooms{path}", cluster.get_api_client(server_index).get_base_url()))
        .header("Authorization", format!("Bearer {}", cluster.get_api_key()))
        .header("Idempotency-Key", "key")
        .body(body.map(Value::to_string).unwrap_or_default());
    let agent = ureq::Agent::from(ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build());
    let mut response = agent.run(request.unwrap()).unwrap();
    (response.status().as_u16(), response.body_mut().read_to_vec().unwrap())
}

impl Match {
    fn create(seat_count: usize, mut body: Value) -> Self {
        (body["seat_count"], body["tick_hz"], body["input_bytes"]) = (seat_count.into(), 60.into(), 1.into());
        let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
        let room = cluster.get_api_client(0).create_room(&serde_json::from_value(body).unwrap(), Some("key")).unwrap();
        Self { cluster, room_id: room.room_id, tokens: room.tokens, players: Vec::new() }
    }

    fn add_player(&mut self, token: &str) {
        let mut session = UdpSession::connect(token, SessionConfig::default()).unwrap();
        let seat = session.get_local_seats().iter().next().unwrap();
        session.add_local_input(seat, &[self.players.len() as u8]).unwrap();
        self.players.push(Player { session, commands: Vec::new(), events: Vec::new(), second_seat_inputs: Vec::new() });
    }

    /// Runs `operation` on another thread, while the players render a frame every 20 ms.
    fn play_during<T: Send>(&mut self, operation: impl FnOnce(&LocalCluster, &str) -> T + Send) -> T {
        std::thread::scope(|scope| {
            let (cluster, room_id) = (&mut self.cluster, &self.room_id);
            let thread = scope.spawn(move || operation(cluster, room_id));
            play_until(&mut self.players, "the operation has finished", |_| thread.is_finished());
            thread.join().unwrap()
        })
    }

    /// Repeats a request about the room while the cluster is unavailable.
    fn call_api(&mut self, path: &str, body: Option<Value>) -> (u16, Value) {
        let (status, bytes) = self.play_during(|cluster, room_id| {
            let mut responses = (0..20).map(|_| call_api(cluster, &format!("/{room_id}{path}"), body.as_ref()));
            responses.find(|(status, _)| *status != 503).expect("the cluster stays unavailable")
        });
        (status, serde_json::from_slice(&bytes).unwrap())
    }

    fn kill_leader(&mut self) -> usize {
        let leader_index = self.call_api("", None).1["leader"]["server_id"].as_u64().unwrap() as usize;
        self.cluster.kill_server(leader_index);
        leader_index
    }

    fn restart_server(&mut self, index: usize) {
        self.cluster.start_server(index, RestartDisk::default()).unwrap();
        self.play_during(|cluster, _| wait_until("the server is ready", || cluster.get_api_client(index).is_ready()));
    }
}

fn play_until(players: &mut [Player], description: &str, mut is_done: impl FnMut(&[Player]) -> bool) {
    wait_until(description, || {
        for player in &mut *players {
            player.session.advance();
            player.second_seat_inputs.extend(collect_confirmations(&mut player.session, &mut player.commands));
            player.events.extend(std::iter::from_fn(|| player.session.poll_event()));
        }
        is_done(players)
    });
}

/// Returns the first JSON value that `framelog replay ACTION` prints for `file`.
fn run_replay_command(action: &str, file: &[u8]) -> Value {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    std::fs::write(&path, file).unwrap();
    let output = std::process::Command::new(PROGRAM).args(["replay", action]).arg(&path).output().unwrap();
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().next().unwrap().unwrap()
}

fn is_refused(player: &Player, refusal: Refusal) -> bool {
    player.session.get_state() == SessionState::Failed(SessionError::Refused(refusal))
}

#[test]
fn ready_signal_commands_a_backfill_and_the_outcome_each_survive_a_failover() {
    let metadata = "é".repeat(128);
    let mut game = Match::create(2, json!({"features": FEATURES, "metadata": metadata}));
    game.tokens.clone().iter().for_each(|token| game.add_player(token));
    game.players[0].session.set_ready();
    game.players[1].session.send_command(1, b"pick").unwrap();
    let ready_event = Event::SeatChanged { seat: 0, change: SeatChange::Ready };
    play_until(&mut game.players, "seat 0 is ready", |players| players[1].events.contains(&ready_event));
    let dead_index = game.kill_leader();
    assert_eq!(game.call_api("", None).1["state"], "waiting");
    game.players[1].session.set_ready();
    play_until(&mut game.players, "the match runs", |players| !players[0].second_seat_inputs.is_empty());
    game.restart_server(dead_index);

    let dead_index = game.kill_leader();
    (0..5).for_each(|index| game.players[0].session.send_command(0, &[index; 512]).unwrap());
    let response = game.call_api("/commands", Some(json!({"payload": "storm"})));
    assert_eq!((201, response.1.clone()), game.call_api("/commands", Some(json!({"payload_base64": "c3Rvcm0="}))));
    game.restart_server(dead_index);

    let (status, room) = game.call_api("/seats/1/kick", Some(json!({})));
    assert_eq!((status, &room["seats"]), (200, &json!(["claimed", "kicked"])));
    let dead_index = game.kill_leader();
    let (status, backfill) = game.call_api("/seats/1/tokens", Some(json!({"backfill": true})));
    assert_eq!((status, &backfill["generation"]), (201, &json!(1)));
    game.add_player(backfill["token"].as_str().unwrap());
    game.add_player(&game.tokens[1].clone());
    play_until(&mut game.players, "only the new token holds the seat", |players| {
        players[1].session.is_closed()
            && is_refused(&players[3], Refusal::Replaced)
            && players[2].second_seat_inputs.last() == Some(&Some(2))
            && players[0].session.get_seat_stats(1).is_some()
    });
    game.restart_server(dead_index);

    game.players[0].session.submit_outcome(0, "draw").unwrap();
    game.kill_leader();
    game.players[2].session.submit_outcome(0, "draw").unwrap();
    play_until(&mut game.players, "the match ends", |players| players.iter().all(|player| player.session.is_closed()));
    let result = game.call_api("/result", None).1;
    let outcome = json!({"frame": 0, "text": "draw", "decided_by": "players", "agreeing_seats": [0, 1], "differing_seats": [], "silent_seats": []});
    assert_eq!((&result["end_reason"], &result["outcome"]), (&json!("completed"), &outcome));

    let Player { session, commands, second_seat_inputs, .. } = &game.players[0];
    let inputs_after_kick = &second_seat_inputs[room["frame_count"].as_u64().unwrap() as usize..];
    assert!(inputs_after_kick.iter().flatten().all(|input| *input == 2), "{inputs_after_kick:?}");
    assert_eq!((commands.len(), &commands[0]), (7, &(0, Some(1), b"pick".to_vec())));
    assert!(commands.contains(&(response.1["frame"].as_u64().unwrap() as u32, None, b"storm".to_vec())));
    let file = call_api(&game.cluster, &format!("/{}/replay", game.room_id), None).1;
    assert_eq!(run_replay_command("inspect", &file)["metadata"], metadata);
    assert_eq!(run_replay_command("frames", &file)["commands"], json!([{"seat": 1, "payload": "7069636b"}]));
    let mut replay = ReplaySession::new(&file).unwrap();
    let mut replayed_commands = Vec::new();
    replay.advance(10_000);
    collect_confirmations(&mut replay, &mut replayed_commands);
    assert_eq!([&game.players[2].commands, &replayed_commands], [commands; 2]);
    assert_eq!([session.get_metadata().unwrap(), replay.get_metadata()], [&metadata; 2]);
}

#[test]
fn fresh_token_and_a_short_reconnect_window_survive_a_failover_and_bad_requests_name_their_cause() {
    let mut game = Match::create(2, json!({"reconnect_window_ms": 3000}));
    game.tokens.clone().iter().for_each(|token| game.add_player(token));
    play_until(&mut game.players, "the match runs", |players| !players[0].second_seat_inputs.is_empty());
    game.players.pop();
    game.kill_leader();
    let (status, response) = game.call_api("/seats/0/tokens", Some(json!({})));
    assert_eq!((status, &response["generation"]), (201, &json!(0)));
    game.add_player(response["token"].as_str().unwrap());
    // Each answer then waits about 100 ms for the next rendered frame.
    play_until(&mut game.players, "the seat expires", |players| {
        std::thread::sleep(Duration::from_millis(80));
        players[1].events.contains(&Event::SeatChanged { seat: 1, change: SeatChange::Left })
    });
    assert!(is_refused(&game.players[0], Refusal::Superseded));
    let missed_count = game.players[1].second_seat_inputs.iter().rev().take_while(|input| input.is_none()).count();
    assert!((150..600).contains(&missed_count), "{missed_count} frames");
    let rtt_us = game.players[1].session.get_network_stats().rtt_us.unwrap();
    assert!(rtt_us < 25_000, "{rtt_us} µs on loopback");

    for (path, body, expected) in [
        ("/commands", json!({"payload": ""}), (409, "without \"commands\"")),
        ("/commands", json!({"payload": "x".repeat(513)}), (400, "at most 512 bytes, but has 513")),
        ("/commands", json!({"payload_base64": "?"}), (400, "payload_base64")),
        ("/commands", json!({}), (400, "exactly one")),
        ("/seats/2/kick", json!({}), (400, "seat_count = 2")),
        ("/seats/x/kick", json!({}), (400, "seat must be")),
        ("/seats/0/kick", json!({"generation": 1}), (400, "generation")),
        ("/seats/0/tokens", json!({"backfill": true}), (409, "the seat is open")),
        ("/seats/1/tokens", json!({}), (409, "set backfill")),
        ("/seats/1/tokens", json!({"backfill": true}), (409, "without \"backfill\"")),
    ] {
        let (status, response) = game.call_api(path, Some(body));
        assert!(
            status == expected.0 && response["error"]["message"].as_str().unwrap().contains(expected.1),
            "{response}"
        );
    }
    for (field, value) in
        [("metadata", json!("x".repeat(257))), ("reconnect_window_ms", json!(2999)), ("features", json!(["voice"]))]
    {
        let body = json!({"seat_count": 2, "tick_hz": 60, "input_bytes": 1, field: value});
        let (status, bytes) = call_api(&game.cluster, "", Some(&body));
        assert!(status == 400 && String::from_utf8(bytes).unwrap().contains(field), "{field}");
    }
}

#[test]
fn c_clients_decide_a_match_by_commands_through_a_failover() {
    let directory = tempfile::tempdir().unwrap();
    let program = directory.path().join("ranked_match");
    compile_example(&program);
    let mut game = Match::create(3, json!({"features": FEATURES, "metadata": "dojo"}));
    let processes: Vec<_> = game.tokens.iter().map(|token| spawn_example(&program, &[token])).collect();
    wait_until("the match runs", || game.call_api("", None).1["state"] == "running");
    let frame = game.call_api("/commands", Some(json!({"payload": "storm"}))).1["frame"].clone();
    assert_eq!(game.call_api("/seats/2/kick", Some(json!({}))).0, 200);
    game.kill_leader();

    let outputs: Vec<_> = processes.into_iter().map(collect_output).collect();
    let list_commands = |index: usize| Vec::from_iter(outputs[index].lines().filter(|line| line.starts_with("frame")));
    assert_eq!(list_commands(0), list_commands(1));
    for expected in
        [&format!("frame {frame} seat 255: storm"), "ready seats 1", "left seats 4", "metadata dojo", "0 has"]
    {
        assert!(outputs[1].contains(expected), "{expected}: {}", outputs[1]);
    }
    assert!(outputs[2].contains("kicked"), "{}", outputs[2]);
    let outcome = &game.call_api("/result", None).1["outcome"];
    assert_eq!((&outcome["text"], &outcome["agreeing_seats"]), (&json!(r#"{"winner": 0}"#), &json!([0, 1])));
}

#[test]
#[ignore = "waits 2 s for a subscription to end; the client's tests cover it on virtual time"]
fn two_restarted_servers_recover_after_a_kick_that_no_other_player_has_received() {
    let mut game = Match::create(2, json!({"features": ["ready_signal"]}));
    game.tokens.clone().iter().for_each(|token| game.add_player(token));
    play_until(&mut game.players, "both players have joined", |players| {
        players.iter().all(|player| player.session.get_state() == SessionState::Waiting)
    });
    let roommate = game.players.remove(0);
    game.play_during(|_, _| std::thread::sleep(Duration::from_secs(2)));
    assert_eq!(game.call_api("/seats/1/kick", Some(json!({}))).0, 200);
    play_until(&mut game.players, "seat 1 is refused", |players| is_refused(&players[0], Refusal::Kicked));
    let dead_index = game.kill_leader();
    let other_indices = [1, 2].map(|offset| (dead_index + offset) % 3);
    other_indices.into_iter().for_each(|index| game.cluster.kill_server(index));
    other_indices.into_iter().for_each(|index| game.cluster.start_server(index, RestartDisk::default()).unwrap());
    game.players = vec![roommate];
    game.players[0].session.set_ready();
    play_until(&mut game.players, "a frame is confirmed", |players| !players[0].second_seat_inputs.is_empty());
}

#[test]
fn outcome_after_the_last_requests_is_sent_without_a_further_advance() {
    let mut game = Match::create(1, json!({"features": ["outcomes"], "frame_limit": 30}));
    let mut session = UdpSession::connect(&game.tokens[0], SessionConfig::default()).unwrap();
    wait_until("the game has confirmed the last frame", || {
        let report = session.advance();
        while let Some(request) = session.poll_request() {
            if let Request::ReportChecksum { frame, .. } = request {
                session.report_checksum(frame, 7);
            }
        }
        report.confirmed_frame_count == 30 && session.get_history().unwrap().has_all_frames()
    });
    session.submit_outcome(29, "draw").unwrap();
    wait_until("the room has a result", || game.call_api("/result", None).0 == 200);
    assert_eq!(game.call_api("/result", None).1["outcome"]["agreeing_seats"], json!([0]));
}
