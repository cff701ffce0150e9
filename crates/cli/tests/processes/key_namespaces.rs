//! Keys with a namespace.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use framelog_runner::{ClusterOptions, LocalCluster};
use framelog_scenario::RestartDisk;
use serde_json::{Value, json};

use crate::support::{PROGRAM, wait_until};

const RED_KEY: &str = "0123456789abcdef0123456789abcde0";
const BLUE_KEY: &str = "0123456789abcdef0123456789abcde1";
/// It has the maximum length.
const BLUE: &str = "blue-blue-blue-blue-blue-blue-bl";

fn send_request(
    address: SocketAddr,
    key: &str,
    path: &str,
    body: Option<Value>,
    idempotency_key: &str,
) -> (u16, Value) {
    let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let mut request = ureq::http::Request::builder()
        .method(if body.is_some() { "POST" } else { "GET" })
        .uri(format!("http://{address}{path}"))
        .header("Authorization", format!("Bearer {key}"));
    if !idempotency_key.is_empty() {
        request = request.header("Idempotency-Key", idempotency_key);
    }
    let request = request.body(body.map(|body| body.to_string()).unwrap_or_default()).unwrap();
    let mut response = agent.run(request).unwrap();
    (
        response.status().as_u16(),
        serde_json::from_slice(&response.body_mut().read_to_vec().unwrap()).unwrap_or_default(),
    )
}

/// Repeats the request while it gives 503.
fn call_as(address: SocketAddr, key: &str, path: &str, body: Option<Value>, idempotency_key: &str) -> (u16, Value) {
    let mut response = (503, Value::Null);
    wait_until(&format!("{path} is available"), || {
        response = send_request(address, key, path, body.clone(), idempotency_key);
        response.0 != 503
    });
    response
}

/// Returns the room's id, or the error's code. Its entry 0 has the maximum size.
fn create_room(address: SocketAddr, key: &str, idempotency_key: &str) -> String {
    let players = vec!["p".repeat(24); 16];
    let metadata = "m".repeat(framelog_protocol::MAX_CREATION_TEXT_BYTES - 16 * 24 - BLUE.len() - 2);
    let body = json!({"seat_count": 16, "tick_hz": 10, "input_bytes": 1, "join_timeout_ms": 600_000, "players": players,
        "metadata": metadata, "preferred_zone": "z".repeat(32)});
    let response = call_as(address, key, "/v1/rooms", Some(body), idempotency_key).1;
    response["room_id"].as_str().or(response["error"]["code"].as_str()).unwrap().to_owned()
}

/// Returns the ids in the listing and those in the feed, which are both read in pages of one.
fn read_room_ids(address: SocketAddr, key: &str) -> [BTreeSet<String>; 2] {
    [false, true].map(|is_feed| {
        let (mut room_ids, mut cursor) = (BTreeSet::new(), Value::Null);
        wait_until("the last page is read", || {
            let query = cursor.as_str().map(|cursor| format!("&cursor={cursor}")).unwrap_or_default();
            let (_, mut page) = match is_feed {
                true => call_as(address, key, "/v1/results/read", Some(json!({"limit": 1, "cursor": cursor})), ""),
                false => call_as(address, key, &format!("/v1/rooms?limit=1{query}"), None, ""),
            };
            room_ids.extend(
                page["rooms"].as_array().unwrap().iter().map(|room| room["room_id"].as_str().unwrap().to_owned()),
            );
            cursor = page["next_cursor"].take();
            if is_feed { page["is_complete"] == true } else { cursor.is_null() }
        });
        room_ids
    })
}

#[test]
fn namespaces_separate_keys_rooms_listings_feeds_and_quotas_through_a_rebuild_of_the_registry() {
    let keys_file = tempfile::NamedTempFile::new().unwrap();
    let format_key = |name, secret| {
        format!(
            "[keys.{name}]\nsecret = '{secret}'\nscopes = ['create', 'read', 'spectate', 'control']\nnamespace = '{name}'\n"
        )
    };
    let namespaces = format!("[namespaces.red]\nmax_live_rooms = 2\n[namespaces.{BLUE}]\n");
    std::fs::write(&keys_file, format_key("red", RED_KEY) + &format_key(BLUE, BLUE_KEY) + &namespaces).unwrap();
    let server_arguments = vec![format!("--named-keys-file={}", keys_file.path().display())];
    let mut cluster =
        LocalCluster::start(ClusterOptions { server_arguments, ..ClusterOptions::new(PROGRAM, 3) }).unwrap();
    let admin_key = &cluster.get_api_key().to_owned();
    let address = cluster.get_api_address(0);
    let keys = [RED_KEY, BLUE_KEY, admin_key];

    let ended_ids = keys.map(|key| create_room(address, key, "first"));
    let live_ids = keys.map(|key| create_room(address, key, "second"));
    assert_eq!(create_room(address, RED_KEY, "third"), "quota_exceeded");
    for (key, room_id) in keys.iter().zip(&ended_ids) {
        assert_eq!(call_as(address, key, &format!("/v1/rooms/{room_id}/end"), Some(json!({})), "").0, 200);
    }
    wait_until("the ends are in the feed", || read_room_ids(address, admin_key)[1].len() == 3);
    let responses = std::thread::scope(|scope| {
        let threads =
            Vec::from_iter((0..8).map(|index| scope.spawn(move || create_room(address, RED_KEY, &index.to_string()))));
        BTreeSet::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    let [third_id, error_code] = &Vec::from_iter(responses)[..] else {
        panic!("not exactly one of 8 creations succeeded")
    };
    assert_eq!(error_code, "quota_exceeded");

    let document = crate::support::call_api(&cluster, 0, "/openapi.json", None).1;
    let assert_separation = || {
        assert_eq!(keys.map(|key| create_room(address, key, "first")), ended_ids);
        assert_eq!(keys.map(|key| create_room(address, key, "second")), live_ids);
        let [listed_ids, feed_ids] = read_room_ids(address, RED_KEY);
        assert_eq!(create_room(address, RED_KEY, "fourth"), "quota_exceeded");
        let collect_ids = |ids: &[&String]| BTreeSet::from_iter(ids.iter().copied().cloned());
        // A rebuild may adopt the rooms that the quota has refused, which have ended without players.
        assert!(
            listed_ids.is_superset(&collect_ids(&[&ended_ids[0], &live_ids[0], third_id]))
                && feed_ids.contains(&ended_ids[0])
        );
        assert!(
            ended_ids[1..].iter().chain(&live_ids[1..]).all(|id| !listed_ids.contains(id) && !feed_ids.contains(id))
        );
        assert_eq!(
            read_room_ids(address, BLUE_KEY),
            [collect_ids(&[&ended_ids[1], &live_ids[1]]), collect_ids(&[&ended_ids[1]])]
        );
        assert!(
            read_room_ids(address, admin_key)[0].is_superset(&ended_ids.iter().chain(&live_ids).cloned().collect())
        );
        for (route, methods) in
            document["paths"].as_object().unwrap().iter().filter(|(route, _)| route.starts_with("/v1/rooms/{room_id}"))
        {
            for room_id in [&ended_ids[1], &live_ids[1], &live_ids[2]] {
                let path = route.replace("{room_id}", room_id).replace("{seat}", "0");
                let (status, response) = call_as(address, RED_KEY, &path, methods.get("post").map(|_| json!({})), "");
                assert_eq!((status, &response["error"]["code"]), (404, &json!("room_not_found")), "{path}");
            }
        }
        for (key, room_id) in [(BLUE_KEY, &ended_ids[1]), (admin_key, &live_ids[1])] {
            assert_eq!(call_as(address, key, &format!("/v1/rooms/{room_id}"), None, "").1["namespace"], BLUE);
        }
    };
    assert_separation();
    (0..3).for_each(|index| cluster.kill_server(index));
    (0..3).for_each(|index| cluster.start_server(index, RestartDisk::default()).unwrap());
    cluster.wait_until_ready().unwrap();
    assert_separation();
    assert_eq!(call_as(address, admin_key, "/v1/registry/recover", Some(json!({"discard_logs": true})), "").0, 200);
    assert_separation();
}
