//! A match's players, times, link quality and timeline, through HTTP.

mod common;

use std::time::{Duration, SystemTime};

use common::{API_KEY, Player, build_options, play_frames, start_cluster, wait_until};
use serde_json::{Value, json};

#[expect(clippy::disallowed_methods, reason = "the API's times are those of the wall clock")]
fn read_wall_clock() -> SystemTime {
    SystemTime::now()
}

fn parse_time(value: &Value) -> SystemTime {
    humantime::parse_rfc3339(value.as_str().unwrap()).unwrap()
}

#[test]
fn result_and_timeline_name_the_players_the_times_and_the_seat_that_stalled() {
    let directory = tempfile::tempdir().unwrap();
    let servers = start_cluster(&build_options(3, directory.path()));
    let player_ids = ["\"ann\"\r\nX-Injected: 1", "../\u{202e}bob\0"];
    let body = json!({"seat_count": 2, "tick_hz": 60, "input_bytes": 4, "players": player_ids, "metadata": "ranked"});
    let start_time = read_wall_clock() - Duration::from_millis(50);
    let room = servers[0].call("POST", "/v1/rooms", &body.to_string()).json;
    let path = format!("/v1/rooms/{}", room["room_id"].as_str().unwrap());
    let mut players = Vec::from_iter(room["tokens"].as_array().unwrap().iter().map(Player::join));
    play_frames(&mut players, 120);
    play_frames(&mut players[..1], 90);
    play_frames(&mut players, 180);
    let room = servers[1].call("POST", &format!("{path}/end"), "").json;

    let result = servers[2].call("GET", &format!("{path}/result"), "").json;
    assert_eq!((&room["result"], &room["players"]), (&result, &json!(player_ids)));
    assert_eq!((&result["players"], &result["metadata"]), (&json!(player_ids), &json!("ranked")));
    let times = ["created_at", "started_at", "ended_at"].map(|field| parse_time(&result[field]));
    assert!([&[start_time][..], &times, &[read_wall_clock()]].concat().is_sorted(), "{result}");
    let read_counts = |field: &str| [0, 1].map(|seat| result["seat_quality"][seat][field].as_u64().unwrap());
    assert!(read_counts("missed_inputs")[1] >= read_counts("missed_inputs")[0] + 50, "{result}");
    assert!(read_counts("reconnects")[1] >= 1 && read_counts("sent_datagrams")[0] >= 100, "{result}");

    let timeline = servers[0].call("GET", &format!("{path}/timeline"), "").json;
    let events = timeline["events"].as_array().unwrap().iter();
    let events = events.filter(|event| event["seats"] != json!([0]) && event["type"] != "leader_changed");
    let types = Vec::from_iter(events.map(|event| event["type"].as_str().unwrap()).filter(|name| *name != "paused"));
    assert!(types.starts_with(&["created", "joined", "started", "disconnected", "reconnected"]), "{timeline}");
    assert_eq!(timeline["seat_quality"], result["seat_quality"]);
    let metrics = String::from_iter(
        servers.iter().map(|server| String::from_utf8(server.call("GET", "/metrics", "").bytes).unwrap()),
    );
    assert!(metrics.contains("framelog_player_reconnects_count{thread=\"0\"} 2"), "{metrics}");
}

#[test]
fn largest_creation_is_repeatable_and_reaches_the_feed_and_larger_ones_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let servers = start_cluster(&build_options(3, directory.path()));
    let headers = [("Authorization", &*format!("Bearer {API_KEY}")), ("Idempotency-Key", "largest")];
    let create_room = |server_index: usize, players: &[String], metadata: &str| {
        let body = json!({
            "seat_count": 16, "tick_hz": 120, "input_bytes": 64, "players": players, "metadata": metadata,
            "preferred_zone": "z".repeat(32), "max_wait_ms": 199, "reconnect_window_ms": 600_000,
            "join_timeout_ms": 600_000, "frames_per_datagram": 2, "features": ["backfill", "snapshots"],
        });
        servers[server_index].try_call("POST", "/v1/rooms", &headers, &body.to_string()).unwrap()
    };
    let build_ids = |byte_count: usize| Vec::from_iter((0..16).map(|seat| format!("{seat:0byte_count$}")));
    let (player_ids, metadata) = (build_ids(20), "m".repeat(256));
    let replace_first_id = |id: String| [&[id][..], &player_ids[1..]].concat();
    for players in
        [build_ids(21), player_ids[1..].to_vec(), replace_first_id(String::new()), replace_first_id("x".repeat(65))]
    {
        let response = create_room(0, &players, &metadata);
        assert_eq!((response.status, &response.json["error"]["field"]), (400, &json!("players")), "{players:?}");
    }
    let room_id = create_room(0, &player_ids, &metadata).json["room_id"].take();
    assert_eq!(create_room(1, &player_ids, &metadata).json["room_id"], room_id);
    assert_eq!(create_room(2, &replace_first_id("other".into()), &metadata).status, 409);
    let path = format!("/v1/rooms/{}", room_id.as_str().unwrap());
    let response = servers[0].call("POST", &format!("{path}/seats/0/tokens"), r#"{"players": ["a"]}"#);
    assert_eq!((response.status, &response.json["error"]["field"]), (400, &json!("players")));
    // The kicks make the result exceed one datagram.
    (1..16).for_each(|seat| assert_eq!(servers[1].call("POST", &format!("{path}/seats/{seat}/kick"), "").status, 200));
    let result = servers[2].call("POST", &format!("{path}/end"), "").json["result"].take();
    assert_eq!((&result["players"], &result["started_at"]), (&json!(player_ids), &Value::Null));
    for server in &servers {
        wait_until("the feed has the result", || {
            server.call("POST", "/v1/results/read", "").json["rooms"][0]["result"] == result
        });
    }
}
