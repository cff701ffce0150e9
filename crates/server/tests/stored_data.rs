//! Data that the releases 0.1.0 (commit 2fad00d), 402d2b3, c8de75d, 96f8036 and 54a09d53 stored must open whole.
//! Never regenerate these fixtures.
//!
//! `fixtures/*/data` holds the data directories of three servers that got SIGKILL together. They had three rooms of
//! two seats, each created with its name as the idempotency key: `archived` had only a tombstone and a replay, `ended`
//! had just ended, and `running` was in play. The other files are what the API and the player of seat 0 had received.
//! Since c8de75d there is also `large`, a running room with history files, whose inputs each repeat one byte 128 times.
//!
//! 96f8036 has four servers. Server 2 got SIGKILL 1 s before servers 0 and 1, and server 3 got it 0.7 s before them, so
//! `paused` and the lobby `waiting`, both on servers 1, 2 and 3, had no majority. `features` has a command, a kick and a
//! backfill. `feed.page.json` was read between the ends of `archived` and `ended`.
//!
//! 54a09d53 has the same, and the room `lost`, two of whose disks were emptied before the other rooms were created.
//! `markers` is a copy of the servers' marker directory.

mod common;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use common::{
    API_KEY, Player, TestServer, build_options_in_subnet, move_to_new_host, play_frames, play_until, wait_until,
};
use framelog_client::{Checkpoint, SessionConfig, UdpSession};
use serde_json::{Value, json};
use tempfile::TempDir;

/// The fixtures of one release.
struct Release {
    name: &'static str,
    /// Where its servers ran.
    subnet: [u8; 2],
    server_count: u8,
}

impl Release {
    fn get_fixture_path(&self, name: &str) -> PathBuf {
        Path::new("tests/fixtures").join(self.name).join(name)
    }

    fn read_fixture(&self, name: &str) -> Vec<u8> {
        fs::read(self.get_fixture_path(name)).unwrap()
    }

    fn read_json_fixture(&self, name: &str) -> Value {
        serde_json::from_slice(&self.read_fixture(name)).unwrap()
    }

    fn read_room_id(&self, room_name: &str) -> Value {
        self.read_json_fixture(&format!("{room_name}.creation.json"))["room_id"].take()
    }

    fn read_room_path(&self, room_name: &str) -> String {
        format!("/v1/rooms/{}", self.read_room_id(room_name).as_str().unwrap())
    }

    /// Returns the inputs of each frame that the player of seat 0 had confirmed.
    fn read_frames(&self, room_name: &str) -> Vec<Vec<u8>> {
        let frame_lines = String::from_utf8(self.read_fixture(&format!("{room_name}.frames"))).unwrap();
        frame_lines.lines().map(|line| hex::decode(line).unwrap()).collect()
    }
}

const RELEASE_0_1_0: Release = Release { name: "0.1.0", subnet: [101, 0], server_count: 3 };
const RELEASE_402D2B3: Release = Release { name: "402d2b3", subnet: [102, 0], server_count: 3 };
const RELEASE_C8DE75D: Release = Release { name: "c8de75d", subnet: [103, 0], server_count: 3 };
const RELEASE_96F8036: Release = Release { name: "96f8036", subnet: [104, 0], server_count: 4 };
const RELEASE_54A09D53: Release = Release { name: "54a09d53", subnet: [105, 0], server_count: 4 };
/// The releases that have the rooms of `ROOM_NAMES_OF_96F8036`.
const FOUR_SERVER_RELEASES: [Release; 2] = [RELEASE_96F8036, RELEASE_54A09D53];
const ROOM_NAMES_OF_96F8036: [&str; 7] = ["archived", "ended", "features", "large", "paused", "running", "waiting"];

fn list_releases() -> impl Iterator<Item = Release> {
    let releases = [RELEASE_0_1_0, RELEASE_402D2B3, RELEASE_C8DE75D, RELEASE_96F8036, RELEASE_54A09D53];
    releases.into_iter().inspect(|release| println!("release {}", release.name))
}

/// Runs `test` for all releases at once. Each waits 21 s for the sessions in the log of its running room.
fn test_releases_concurrently(test: fn(Release)) {
    std::thread::scope(|scope| list_releases().for_each(|release| _ = scope.spawn(move || test(release))));
}

/// The WALs and tokens name fixed addresses, so only one stored cluster of a release can run on a machine at a time.
fn lock_addresses([release_octet, _]: [u8; 2]) -> File {
    let file_name = format!("framelog-stored-data-test-{release_octet}.lock");
    let address_lock = File::create(std::env::temp_dir().join(file_name)).unwrap();
    address_lock.lock().unwrap();
    address_lock
}

struct StoredCluster {
    servers: Vec<TestServer>,
    _directory: TempDir,
    _host_memory: TempDir,
    _address_lock: File,
}

impl StoredCluster {
    fn start(release: &Release) -> Self {
        Self::start_without_files(release, &[])
    }

    /// `missing_paths` are relative to `fixtures/*/data`.
    fn start_without_files(release: &Release, missing_paths: &[String]) -> Self {
        Self::start_servers(release, missing_paths, release.server_count.into())
    }

    /// Starts only the first `running_count` servers. All are seeds.
    fn start_servers(release: &Release, missing_paths: &[String], running_count: usize) -> Self {
        let address_lock = lock_addresses(release.subnet);
        let directory = tempfile::tempdir().unwrap();
        let copy_status =
            Command::new("cp").arg("-R").arg(release.get_fixture_path("data/.")).arg(directory.path()).status();
        assert!(copy_status.unwrap().success());
        missing_paths.iter().for_each(|path| fs::remove_file(directory.path().join(path)).unwrap());
        let mut options = build_options_in_subnet(release.subnet, release.server_count, directory.path());
        let host_memory = move_to_new_host(&mut options);
        if release.name == RELEASE_54A09D53.name {
            let copy_status = Command::new("cp")
                .arg("-R")
                .arg(release.get_fixture_path("markers/."))
                .arg(host_memory.path())
                .status();
            assert!(copy_status.unwrap().success());
        }
        let servers = Vec::from_iter(options[..running_count].iter().map(TestServer::start));
        servers.iter().for_each(|server| server.wait_for_success("/healthz"));
        Self { servers, _directory: directory, _host_memory: host_memory, _address_lock: address_lock }
    }

    fn wait_until_ready(&self) {
        self.servers.iter().for_each(|server| server.wait_for_success("/readyz"));
    }

    /// Repeats a request to server 0 until its status is not 503, and returns the body.
    fn call_until_available(&self, method: &str, path: &str, idempotency_key: Option<&str>, body: &str) -> Value {
        let authorization = format!("Bearer {API_KEY}");
        let mut headers = vec![("Authorization", authorization.as_str())];
        headers.extend(idempotency_key.map(|key| ("Idempotency-Key", key)));
        let mut json = Value::Null;
        wait_until(&format!("{method} {path} is answered"), || {
            let response = self.servers[0].try_call(method, path, &headers, body).unwrap();
            json = response.json;
            response.status != 503
        });
        json
    }
}

#[test]
fn ended_rooms_keep_their_results_and_replays() {
    for release in list_releases() {
        let cluster = StoredCluster::start(&release);
        for name in ["archived", "ended"] {
            let path = release.read_room_path(name);
            for server in &cluster.servers {
                wait_until("the room answers", || server.call("GET", &path, "").status != 503);
                let result = server.call("GET", &format!("{path}/result"), "").json;
                let mut expected_result = release.read_json_fixture(&format!("{name}.result.json"));
                if [RELEASE_0_1_0.name, RELEASE_402D2B3.name].contains(&release.name) {
                    // The stored logs hold no comparison of the last frame, so no seat was asked for one.
                    expected_result["checksum_agreement"] = "unreported".into();
                    expected_result["silent_seats"] = json!([]);
                }
                for (field, expected) in expected_result.as_object().unwrap() {
                    assert_eq!(&result[field], expected, "{field} of room {name}: {result}");
                }
                let replay = server.call("GET", &format!("{path}/replay"), "").bytes;
                assert_eq!(replay, release.read_fixture(&format!("{name}.replay")), "room {name}");
            }
        }
    }
}

#[test]
fn an_old_room_that_is_archived_from_its_log_has_no_silent_seats() {
    let release = RELEASE_402D2B3;
    let room_id = release.read_room_id("ended");
    let room_id = room_id.as_str().unwrap();
    let replay_paths = [0, 1, 2].map(|server| format!("{server}/replays/0/{room_id}.replay"));
    let cluster = StoredCluster::start_without_files(&release, &replay_paths);
    let request_result = || cluster.servers[0].call("GET", &format!("/v1/rooms/{room_id}/result"), "");
    wait_until("the room has a result", || request_result().status == 200);
    assert_eq!(request_result().json["silent_seats"], json!([]), "seats that were not asked are listed as silent");
}

#[test]
fn idempotency_keys_still_name_their_rooms() {
    for release in list_releases() {
        let cluster = StoredCluster::start(&release);
        let requests: Vec<(&str, Value)> = if release.server_count == 4 {
            ROOM_NAMES_OF_96F8036.map(|name| (name, release.read_json_fixture(&format!("{name}.request.json")))).into()
        } else {
            let build_body =
                |frame_limit| json!({"seat_count": 2, "tick_hz": 120, "input_bytes": 4, "frame_limit": frame_limit});
            vec![("archived", build_body(Some(120))), ("ended", build_body(Some(120))), ("running", build_body(None))]
        };
        for (name, body) in requests {
            let room = cluster.call_until_available("POST", "/v1/rooms", Some(name), &body.to_string());
            assert_eq!(room["room_id"], release.read_room_id(name), "{name}: {room}");
        }
    }
}

#[test]
fn a_lost_room_keeps_its_verdict_and_its_partial_replay() {
    let release = RELEASE_54A09D53;
    let (cluster, path) = (StoredCluster::start(&release), release.read_room_path("lost"));
    for server in &cluster.servers {
        for (suffix, expected_status) in [("", 410), ("/result", 410), ("/partial-replay", 200)] {
            let mut response = None;
            wait_until("the room answers", || {
                response.insert(server.call("GET", &format!("{path}{suffix}"), "")).status != 503
            });
            let response = response.unwrap();
            assert_eq!(response.status, expected_status, "{suffix}: {}", response.json);
            assert!(expected_status != 200 || response.bytes == release.read_fixture("lost.partial-replay"));
        }
    }
    cluster.wait_until_ready();
}

fn list_room_ids(page: &Value) -> Vec<Value> {
    page["rooms"].as_array().unwrap().iter().map(|room| room["room_id"].clone()).collect()
}

/// `has_gap` is not asserted, because it depends on the wall-clock time since the fixture was written.
#[test]
fn a_feed_cursor_returns_the_results_that_followed_it() {
    FOUR_SERVER_RELEASES.into_iter().for_each(check_feed_cursor);
}

fn check_feed_cursor(release: Release) {
    let cluster = StoredCluster::start(&release);
    let mut page = release.read_json_fixture("feed.page.json");
    let mut room_ids = Vec::new();
    wait_until("the feed is complete", || {
        let body = json!({"cursor": page["next_cursor"]}).to_string();
        page = cluster.call_until_available("POST", "/v1/results/read", None, &body);
        room_ids.extend(list_room_ids(&page));
        page["is_complete"] == true && page["has_more"] == false
    });
    assert!(room_ids.contains(&release.read_room_id("ended")), "the feed returned only {room_ids:?}");
}

#[test]
fn a_list_cursor_returns_all_other_rooms() {
    FOUR_SERVER_RELEASES.into_iter().for_each(check_list_cursor);
}

fn check_list_cursor(release: Release) {
    let cluster = StoredCluster::start(&release);
    let mut page = release.read_json_fixture("list.page.json");
    let mut room_ids = list_room_ids(&page);
    while let Some(cursor) = page["next_cursor"].as_str() {
        page = cluster.call_until_available("GET", &format!("/v1/rooms?cursor={cursor}"), None, "");
        room_ids.extend(list_room_ids(&page));
    }
    let mut expected_ids = Vec::from(ROOM_NAMES_OF_96F8036.map(|name| release.read_room_id(name)));
    // The stored page has it.
    expected_ids.extend((release.name == RELEASE_54A09D53.name).then(|| release.read_room_id("lost")));
    expected_ids.sort_by_key(Value::to_string);
    assert_eq!(room_ids, expected_ids);
}

/// Resumes seat 0 of the room from its checkpoint, and joins seat 1 and a spectator with their stored tokens.
fn continue_match(release: &Release, room_name: &str) {
    let tokens = release.read_json_fixture(&format!("{room_name}.creation.json"))["tokens"].take();
    let spectator_token = release.read_json_fixture(&format!("{room_name}.spectator.json"))["token"].take();
    let stored_frames = release.read_frames(room_name);

    let checkpoint = Checkpoint::from_bytes(&release.read_fixture(&format!("{room_name}.checkpoint"))).unwrap();
    assert_eq!(checkpoint.get_frame(), 60);
    let session = UdpSession::resume(tokens[0].as_str().unwrap(), &checkpoint, SessionConfig::default()).unwrap();
    let mut players = [
        Player { session, confirmed_frames: stored_frames[..60].to_vec() },
        Player::join(&tokens[1]),
        Player::join(&spectator_token),
    ];
    play_frames(&mut players, stored_frames.len());
    assert_eq!(players[1].confirmed_frames[..stored_frames.len()], stored_frames);
    // All stored inputs end in 0xa5, a missed input is zeros, and the new inputs are random.
    let is_new_input = |input: &[u8]| ![0, 0xa5].contains(&input[3]);
    play_until("both seats play again", &mut players, |players| {
        players[2].confirmed_frames.iter().any(|frame| frame.chunks(4).all(is_new_input))
    });
}

/// Joins with the token in the fixture `token_file_name`, and expects `expected_frames` first.
fn assert_first_frames(release: &Release, token_file_name: &str, expected_frames: &[Vec<u8>]) {
    let mut players = [Player::join(&release.read_json_fixture(token_file_name)["token"])];
    play_frames(&mut players, expected_frames.len());
    assert!(players[0].confirmed_frames.starts_with(expected_frames), "{token_file_name} gets other frames");
}

#[test]
#[ignore = "takes 25 s"]
fn slow_a_running_match_continues_with_its_tokens_and_a_checkpoint() {
    test_releases_concurrently(|release| {
        let cluster = StoredCluster::start(&release);
        continue_match(&release, "running");
        cluster.wait_until_ready();
    });
}

#[test]
#[ignore = "takes 25 s"]
fn slow_a_running_match_continues_while_a_dead_seed_blocks_the_import() {
    for release in FOUR_SERVER_RELEASES {
        let cluster = StoredCluster::start_servers(&release, &[], 3);
        continue_match(&release, "running");
        let body = release.read_json_fixture("running.request.json").to_string();
        assert_eq!(cluster.servers[0].call("POST", "/v1/rooms", &body).status, 503);
    }
}

#[test]
#[ignore = "takes 25 s"]
fn slow_a_paused_match_continues_with_its_tokens_and_a_checkpoint() {
    for release in FOUR_SERVER_RELEASES {
        let cluster = StoredCluster::start(&release);
        continue_match(&release, "paused");
        cluster.wait_until_ready();
    }
}

#[test]
#[ignore = "takes 25 s"]
fn slow_commands_backfills_lobbies_and_delayed_spectators_keep_their_state() {
    FOUR_SERVER_RELEASES.into_iter().for_each(check_match_features);
}

fn check_match_features(release: Release) {
    let cluster = StoredCluster::start(&release);
    let path = release.read_room_path("features");
    let (room, stored_room) =
        (cluster.call_until_available("GET", &path, None, ""), release.read_json_fixture("features.room.json"));
    for field in ["state", "features", "seats", "seat_generations"] {
        assert_eq!(room[field], stored_room[field], "{field} of {room}");
    }
    let body = json!({"payload": "sudden death"}).to_string();
    let command = cluster.call_until_available("POST", &format!("{path}/commands"), Some("command"), &body);
    assert_eq!(command, release.read_json_fixture("features.command.json"));
    assert_first_frames(&release, "features.backfill.json", &release.read_frames("features"));
    assert_first_frames(&release, "running.delayed-spectator.json", &release.read_frames("running"));

    let tokens = release.read_json_fixture("waiting.creation.json")["tokens"].take();
    let mut players = [Player::join(&tokens[0]), Player::join(&tokens[1])];
    play_frames(&mut players, 10);
    assert_eq!(players[0].session.get_metadata(), Some("lobby"));
}

#[test]
#[ignore = "takes 25 s"]
fn slow_history_files_keep_their_frames() {
    for release in [RELEASE_C8DE75D, RELEASE_96F8036, RELEASE_54A09D53] {
        let cluster = StoredCluster::start(&release);
        let expand_frame = |frame: Vec<u8>| frame.into_iter().flat_map(|byte| [byte; 128]).collect();
        let expected_frames: Vec<Vec<u8>> = release.read_frames("large").into_iter().map(expand_frame).collect();
        assert_first_frames(&release, "large.spectator.json", &expected_frames);
        cluster.wait_until_ready();
    }
}

#[test]
#[ignore = "takes 25 s"]
fn slow_a_running_room_recovers_after_all_servers_have_changed_their_addresses() {
    test_releases_concurrently(|release| {
        let cluster = StoredCluster::start(&Release { subnet: [release.subnet[0], 1], ..release });
        let path = release.read_room_path("running");
        wait_until("the room has a leader", || cluster.servers[0].call("GET", &path, "").status == 200);
        cluster.wait_until_ready();
    });
}

#[test]
fn a_server_that_starts_alone_knows_the_others_from_its_member_file() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["0/identity.toml", "0/replays/0/members"] {
        let destination = directory.path().join(name);
        fs::create_dir_all(destination.parent().unwrap()).unwrap();
        fs::copy(Path::new("tests/fixtures/402d2b3/data").join(name), destination).unwrap();
    }
    let _address_lock = lock_addresses([102, 0]);
    let server = TestServer::start(&build_options_in_subnet([102, 0], 1, directory.path())[0]);
    server.wait_for_success("/healthz");
    wait_until("the status lists three nodes", || {
        server.call("GET", "/v1/status", "").json["nodes"].as_array().is_some_and(|nodes| nodes.len() == 3)
    });
}
