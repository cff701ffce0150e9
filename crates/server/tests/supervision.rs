//! Pauses, referee tokens and verdicts, through HTTP.

mod common;

use common::{Player, Response, TestServer, build_options, play_frames, play_until, start_cluster, wait_until};
use framelog_client::History;
use serde_json::{Value, json};

/// Repeats a request while its status is 503.
fn call_until_available(call: impl Fn() -> Response) -> Response {
    let mut response = None;
    wait_until("the room is available", || response.insert(call()).status != 503);
    response.unwrap()
}

fn call_api(server: &TestServer, method: &str, path: &str) -> Value {
    call_until_available(|| server.call(method, path, "")).json
}

fn call_with_token(server: &TestServer, path: &str, token: &Value, body: &Value) -> Response {
    let authorization = format!("Bearer {}", token.as_str().unwrap());
    call_until_available(|| {
        server.try_call("POST", path, &[("Authorization", &authorization)], &body.to_string()).unwrap()
    })
}

#[test]
fn pause_and_verdict_survive_a_drain_and_a_restart_of_all_servers() {
    let directory = tempfile::tempdir().unwrap();
    let options = build_options(4, directory.path());
    let mut servers = start_cluster(&options);
    let (path, mut players) = servers[0].create_match();
    let token = call_api(&servers[1], "POST", &format!("{path}/referee-tokens"))["token"].take();
    play_frames(&mut players, 60);
    let room = call_api(&servers[2], "POST", &format!("{path}/pause"));
    assert_eq!((&room["is_paused"], &room["state"]), (&json!(true), &json!("running")));
    let is_paused = |player: &Player| player.session.get_history().is_some_and(History::is_paused);
    play_until("the players see the pause", &mut players, |players| players.iter().all(is_paused));

    let leader_id = room["leader"]["server_id"].as_u64().unwrap();
    let leader = servers.remove(options.iter().position(|options| options.id == Some(leader_id as u32)).unwrap());
    leader.request_drain();
    play_until("the leader's server has drained", &mut players, |_| leader.has_exited());
    assert_eq!(leader.wait_for_exit(), None);
    drop(servers);
    let servers = start_cluster(&options);
    let restored_room = call_api(&servers[0], "GET", &path);
    assert_eq!((&restored_room["is_paused"], &restored_room["frame_count"]), (&json!(true), &room["frame_count"]));
    assert_eq!(call_api(&servers[0], "POST", &format!("{path}/resume"))["is_paused"], false);
    play_frames(&mut players, 60);

    let response =
        call_with_token(&servers[3], &format!("{path}/verdict"), &token, &json!({"frame": 7, "text": "1 wins"}));
    let expected = json!({
        "frame": 7, "text": "1 wins", "decided_by": "referee",
        "agreeing_seats": [], "differing_seats": [], "silent_seats": [0, 1],
    });
    assert_eq!((response.status, &response.json), (200, &expected));
    drop(servers);
    let servers = start_cluster(&options);
    wait_until("the room has ended", || call_api(&servers[0], "GET", &path)["state"] == "ended");
    let result = call_api(&servers[1], "GET", &format!("{path}/result"));
    assert_eq!((&result["outcome"], &result["end_reason"]), (&expected, &json!("completed")));
    let timeline = call_api(&servers[2], "GET", &format!("{path}/timeline"));
    let types = timeline["events"].as_array().unwrap().iter().map(|event| event["type"].as_str().unwrap());
    let types = Vec::from_iter(types.filter(|name| name.starts_with("backend") || name.starts_with("verdict")));
    assert_eq!(types, ["backend_paused", "backend_resumed", "verdict_recorded"]);
}

#[test]
fn referee_token_permits_only_the_verdict_of_its_room() {
    let directory = tempfile::tempdir().unwrap();
    let servers = start_cluster(&build_options(3, directory.path()));
    let [path, other_path] = [(); 2].map(|()| servers[0].create_match().0);
    let token = call_api(&servers[0], "POST", &format!("{path}/referee-tokens"))["token"].take();
    let (verdict_path, verdict) = (format!("{path}/verdict"), json!({"frame": 0, "text": "\"forfeit\"\r\n"}));
    for path in [format!("{other_path}/verdict"), format!("{path}/end"), format!("{path}/pause")] {
        assert_eq!(call_with_token(&servers[1], &path, &token, &verdict).status, 401, "{path}");
    }
    for wrong_token in ["0".repeat(64), "token".to_owned()] {
        assert_eq!(call_with_token(&servers[1], &verdict_path, &json!(wrong_token), &verdict).status, 401);
    }
    for (body, field) in [
        (json!({"frame": 0, "text": "x".repeat(257)}), "text"),
        (json!({"frame": 4_000_000, "text": ""}), "frame"),
        (json!({"text": ""}), "frame"),
    ] {
        let response = call_with_token(&servers[1], &verdict_path, &token, &body);
        assert_eq!((response.status, &response.json["error"]["field"]), (400, &json!(field)));
    }
    let outcome = call_until_available(|| servers[2].call("POST", &verdict_path, &verdict.to_string())).json;
    assert_eq!((&outcome["decided_by"], &outcome["text"]), (&json!("backend"), &verdict["text"]));
    assert_eq!(call_with_token(&servers[1], &verdict_path, &token, &verdict).json["decided_by"], "backend");
    let response = call_with_token(&servers[1], &verdict_path, &token, &json!({"frame": 0, "text": "0 wins"}));
    assert_eq!((response.status, &response.json["error"]["code"]), (409, &json!("verdict_conflict")));
}
