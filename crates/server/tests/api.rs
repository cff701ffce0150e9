//! The HTTP API of running servers.

mod common;

use common::{API_KEY, Player, TestServer, build_options, play_frames, play_until, start_cluster, wait_until};
use framelog_protocol::Replay;
use serde_json::{Value, json};

const VALID_BODY: &str = r#"{"seat_count": 4, "tick_hz": 60, "input_bytes": 8}"#;

/// Checks that `value` has exactly the properties of a schema of the OpenAPI document.
fn check_schema(server: &TestServer, name: &str, value: &Value) {
    let document = server.call("GET", "/openapi.json", "").json;
    let list_keys =
        |object: &Value| object.as_object().unwrap().keys().cloned().collect::<std::collections::BTreeSet<_>>();
    assert_eq!(list_keys(value), list_keys(&document["components"]["schemas"][name]["properties"]));
}

#[test]
fn a_match_is_created_watched_ended_and_downloaded_through_different_servers() {
    let directory = tempfile::tempdir().unwrap();
    let servers = start_cluster(&build_options(3, directory.path()));
    let (path, mut players) = servers[0].create_match();
    play_frames(&mut players, 30);
    let room = servers[1].call("GET", &path, "").json;
    check_schema(&servers[0], "Room", &room);
    check_schema(&servers[0], "Node", &room["leader"]);
    assert_eq!((&room["state"], &room["seats"]), (&json!("running"), &json!(["claimed", "claimed"])));
    for resource in ["result", "replay"] {
        assert_eq!(servers[2].call("GET", &format!("{path}/{resource}"), "").json["error"]["code"], "room_not_ended");
    }
    players.push(Player::join(&servers[2].call("POST", &format!("{path}/spectator-tokens"), "").json["token"]));
    play_frames(&mut players, 200);

    assert_eq!(servers[2].call("POST", &format!("{path}/end"), "").json["state"], "ended");
    play_until("the sessions end", &mut players, |players| players.iter().all(|player| player.session.is_closed()));
    let result = servers[0].call("GET", &format!("{path}/result"), "").json;
    check_schema(&servers[0], "Result", &result);
    assert!(players.iter().all(|player| result["last_frame"] == player.confirmed_frames.len() - 1));
    let replays: Vec<_> =
        servers.iter().map(|server| server.call("GET", &format!("{path}/replay"), "").bytes).collect();
    assert!(Replay::decode(&replays[0]).is_ok() && replays.iter().all(|replay| *replay == replays[0]));

    let status = servers[0].call("GET", "/v1/status", "").json;
    check_schema(&servers[0], "Status", &status);
    check_schema(&servers[0], "NodeLoad", &status["nodes"][0]["load"]);
    let document = servers[0].call("GET", "/openapi.json", "").json;
    for reference in document.to_string().split(r##""$ref":"#"##).skip(1) {
        assert!(document.pointer(reference.split('"').next().unwrap()).is_some(), "{reference:.60} is undefined");
    }
    assert_eq!(status["nodes"].as_array().unwrap().len(), 3);
}

#[test]
fn retries_with_one_idempotency_key_get_one_room_until_capacity_is_reached() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path());
    options.iter_mut().for_each(|options| options.max_rooms_per_thread = Some(6));
    let servers = start_cluster(&options);
    let authorization = format!("Bearer {API_KEY}");
    let create_room = |server: &TestServer, body| {
        server
            .try_call("POST", "/v1/rooms", &[("Authorization", &authorization), ("Idempotency-Key", "match-7")], body)
            .unwrap()
    };
    let body = r#"{"seat_count": 3, "tick_hz": 60.0, "input_bytes": 8, "seat_groups": [[0, 2]]}"#;
    wait_until("a room is created", || create_room(&servers[0], body).status == 201);
    let rooms: Vec<_> = servers.iter().map(|server| create_room(server, body).json).collect();
    check_schema(&servers[0], "CreateRoomResponse", &rooms[0]);
    assert!(rooms.iter().all(|room| room["room_id"] == rooms[0]["room_id"]));
    assert!(rooms[0]["tokens"][0] == rooms[0]["tokens"][2] && rooms[0]["tokens"][0] != rooms[0]["tokens"][1]);
    assert_eq!(create_room(&servers[1], VALID_BODY).status, 409);
    assert_eq!(servers[0].call("GET", "/v1/rooms/0123456789abcdef", "").status, 404);

    let refusal = (0..40)
        .map(|_| servers[0].call("POST", "/v1/rooms", VALID_BODY))
        .find(|response| response.status != 201)
        .unwrap();
    assert_eq!((refusal.status, &refusal.json["error"]["code"]), (503, &json!("at_capacity")));
    assert!(refusal.headers.contains_key("retry-after"));
}

#[test]
fn invalid_requests_are_refused_with_their_cause() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(&build_options(1, directory.path())[0]);
    server.wait_for_success("/healthz");
    for (field, value) in [
        ("seat_count", json!(0)),
        ("seat_count", json!(17)),
        ("seat_count", json!(-1)),
        ("tick_hz", json!("60")),
        ("tick_hz", json!(u32::MAX)),
        ("input_bytes", json!(129)),
        ("input_bytes", json!(null)),
        ("join_timeout_ms", json!(1.5)),
        ("frame_limit", json!(0)),
        ("frames_per_datagram", json!(0)),
        ("frames_per_datagram", json!(3)),
        ("max_wait_ms", json!(0)),
        ("max_wait_ms", json!(201)),
        ("seat_groups", json!([[0, 1], [1]])),
        ("seat_groups", json!([[99]])),
        ("seat_groups", json!([[]])),
        ("seats", json!(4)),
    ] {
        let mut body: Value = serde_json::from_str(VALID_BODY).unwrap();
        body[field] = value;
        let response = server.call("POST", "/v1/rooms", &body.to_string());
        assert_eq!((response.status, &response.json["error"]["field"]), (400, &json!(field)), "{body}");
        assert!(response.json["error"]["message"].as_str().unwrap().contains(field));
    }
    assert_eq!(server.call("POST", "/v1/rooms", "").json["error"]["field"], "seat_count");
    assert_eq!(server.call("GET", "/v1/rooms/%ff", "").json["error"]["field"], "room_id");
    for (method, path, body, code) in [
        ("POST", "/v1/rooms", "[4, 60, 8]", "invalid_request"),
        ("POST", "/v1/rooms", &" ".repeat(17_000), "body_too_large"),
        ("POST", "/v1/rooms", &format!("\u{feff}{VALID_BODY}\r\n"), "too_few_servers"),
        ("POST", "/v1/rooms/0000000000000001/end", r#"{"seat": 1}"#, "invalid_request"),
        ("POST", "/v1/rooms/0000000000000001/end", &" ".repeat(17_000), "body_too_large"),
        ("PUT", "/v1/rooms", "", "method_not_allowed"),
        ("GET", "/v2", "", "unknown_path"),
        ("GET", "/readyz", "", "not_ready"),
    ] {
        assert_eq!(server.call(method, path, body).json["error"]["code"], code);
    }
    for authorization in ["", API_KEY, "Bearer ", &format!("Bearer {API_KEY}x")] {
        assert_eq!(server.try_call("GET", "/v1/status", &[("Authorization", authorization)], "").unwrap().status, 401);
    }
}

#[test]
fn every_metric_in_the_alert_rules_exists() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(&build_options(1, directory.path())[0]);
    server.wait_for_success("/healthz");
    server.call("GET", "/v1/status", "");
    let metrics = String::from_utf8(server.call("GET", "/metrics", "").bytes).unwrap();
    let rules = std::fs::read_to_string("../../deploy/alerts.yml").unwrap();
    let words = rules.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("framelog_")).collect();
    assert!(names.len() > 5);
    for name in names {
        assert!(
            ['{', ' '].iter().any(|delimiter| metrics.contains(&format!("\n{name}{delimiter}"))),
            "{name} is not in\n{metrics}"
        );
    }
}

#[test]
fn pages_match_their_schemas_and_invalid_parameters_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let server = &start_cluster(&build_options(3, directory.path()))[0];
    let (path, _) = server.create_match();
    wait_until("the room ends", || server.call("POST", &format!("{path}/end"), "").status == 200);
    let rooms = server.call("GET", "/v1/rooms?state=ended&allow_partial=true", "").json;
    check_schema(server, "RoomPage", &rooms);
    check_schema(server, "ListedRoom", &rooms["rooms"][0]);
    // A large cluster's cursor exceeds the limit of other bodies.
    let results = server.call("POST", "/v1/results/read", &" ".repeat(20_000)).json;
    check_schema(server, "ResultPage", &results);
    check_schema(server, "Room", &results["rooms"][0]);

    let cursor = results["next_cursor"].as_str().unwrap();
    for (field, value) in [
        ("limit", json!(0)),
        ("limit", json!(10_001)),
        ("limit", json!("all")),
        ("state", json!("over")),
        ("page", json!(2)),
        ("cursor", json!(cursor[4..])),
    ] {
        let query = format!("/v1/rooms?{field}={}", value.to_string().trim_matches('"'));
        let body = json!({field: value}).to_string();
        for response in [server.call("GET", &query, ""), server.call("POST", "/v1/results/read", &body)] {
            assert_eq!((response.status, &response.json["error"]["field"]), (400, &json!(field)), "{}", response.json);
        }
    }
}

#[test]
fn a_parameter_that_would_be_ignored_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(&build_options(1, directory.path())[0]);
    server.wait_for_success("/healthz");
    let assert_refused = |response: common::Response, field: &str, path: &str| {
        assert_eq!((response.status, &response.json["error"]["field"]), (400, &json!(field)), "{path}");
    };
    let document = server.call("GET", "/openapi.json", "").json;
    for (path, methods) in document["paths"].as_object().unwrap().iter().filter(|(path, _)| path.starts_with("/v1")) {
        let path = path.replace("{room_id}", "0000000000000001").replace("{seat}", "0").replace("{server_id}", "9");
        for method in ["GET", "POST"].into_iter().filter(|method| !methods[method.to_lowercase()].is_null()) {
            assert_refused(server.call(method, &format!("{path}?generation=5"), ""), "generation", &path);
            assert_refused(server.call(method, &path, r#"{"state": "ended"}"#), "state", &path);
        }
    }
    let kick_path = "/v1/rooms/0000000000000001/seats/0/kick";
    assert_refused(server.call("POST", kick_path, r#"{"generation": 5, "generation": 0}"#), "generation", kick_path);
    let authorization = ("Authorization", &*format!("Bearer {API_KEY}"));
    for headers in [&[("Idempotency-Key", "a"), ("Idempotency-Key", "b")][..], &[("X-Idempotency-Key", "a")]] {
        let response = server.try_call("POST", "/v1/rooms", &[headers, &[authorization]].concat(), VALID_BODY);
        assert_refused(response.unwrap(), "idempotency_key", headers[0].0);
    }
    for path in ["/v1/status?", "/healthz?time=1"] {
        assert_eq!(server.call("GET", path, "").status, 200, "{path}");
    }
}
