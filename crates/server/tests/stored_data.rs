//! Data that the releases 0.1.0 (commit 2fad00d), 402d2b3 and c8de75d stored must open whole. Never regenerate these fixtures.
//!
//! `fixtures/*/data` holds the data directories of three servers that got SIGKILL together. They had three rooms of
//! two seats, each created with its name as the idempotency key: `archived` had only a tombstone and a replay, `ended`
//! had just ended, and `running` was in play. The other files are what the API and the player of seat 0 had received.
//! c8de75d also has `large`, a running room with history files, whose inputs each repeat one byte 128 times.

mod common;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use common::{
    API_KEY, Player, TestServer, allow_seat_wait, build_options_in_subnet, play_frames, play_until, wait_until,
};
use framelog_client::{Checkpoint, SessionConfig, UdpSession};
use serde_json::{Value, json};
use tempfile::TempDir;

/// The fixtures of one release.
struct Release {
    name: &'static str,
    /// Where its servers ran.
    subnet: [u8; 2],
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
}

const RELEASE_C8DE75D: Release = Release { name: "c8de75d", subnet: [103, 0] };

fn list_releases() -> impl Iterator<Item = Release> {
    let releases =
        [Release { name: "0.1.0", subnet: [101, 0] }, Release { name: "402d2b3", subnet: [102, 0] }, RELEASE_C8DE75D];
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
    _address_lock: File,
}

impl StoredCluster {
    fn start(release: &Release) -> Self {
        Self::start_without_files(release, &[])
    }

    /// `missing_paths` are relative to `fixtures/*/data`.
    fn start_without_files(release: &Release, missing_paths: &[String]) -> Self {
        let address_lock = lock_addresses(release.subnet);
        let directory = tempfile::tempdir().unwrap();
        let copy_status =
            Command::new("cp").arg("-R").arg(release.get_fixture_path("data/.")).arg(directory.path()).status();
        assert!(copy_status.unwrap().success());
        missing_paths.iter().for_each(|path| fs::remove_file(directory.path().join(path)).unwrap());
        let options = build_options_in_subnet(release.subnet, 3, directory.path());
        let servers = Vec::from_iter(options.iter().map(TestServer::start));
        servers.iter().for_each(|server| server.wait_for_success("/healthz"));
        Self { servers, _directory: directory, _address_lock: address_lock }
    }

    fn wait_until_ready(&self) {
        self.servers.iter().for_each(|server| server.wait_for_success("/readyz"));
    }
}

#[test]
fn ended_rooms_keep_their_results_and_replays() {
    for release in list_releases() {
        let cluster = StoredCluster::start(&release);
        for name in ["archived", "ended"] {
            let room_id = release.read_json_fixture(&format!("{name}.creation.json"))["room_id"].take();
            let path = format!("/v1/rooms/{}", room_id.as_str().unwrap());
            for server in &cluster.servers {
                wait_until("the room answers", || server.call("GET", &path, "").status != 503);
                let result = server.call("GET", &format!("{path}/result"), "").json;
                let mut expected_result = release.read_json_fixture(&format!("{name}.result.json"));
                if release.name != RELEASE_C8DE75D.name {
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
    let release = list_releases().find(|release| release.name == "402d2b3").unwrap();
    let room_id = release.read_json_fixture("ended.creation.json")["room_id"].take();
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
        let authorization = format!("Bearer {API_KEY}");
        for (name, frame_limit) in [("archived", Some(120)), ("ended", Some(120)), ("running", None)] {
            let headers = [("Authorization", authorization.as_str()), ("Idempotency-Key", name)];
            let body =
                json!({"seat_count": 2, "tick_hz": 120, "input_bytes": 4, "frame_limit": frame_limit}).to_string();
            let mut room = Value::Null;
            wait_until("the retry is answered", || {
                let response = cluster.servers[0].try_call("POST", "/v1/rooms", &headers, &body).unwrap();
                room = response.json;
                response.status != 503
            });
            assert_eq!(
                room["room_id"],
                release.read_json_fixture(&format!("{name}.creation.json"))["room_id"],
                "{name}: {room}"
            );
        }
    }
}

#[test]
#[ignore = "takes 25 s"]
fn slow_a_running_match_continues_with_its_tokens_and_a_checkpoint() {
    test_releases_concurrently(|release| {
        allow_seat_wait();
        let cluster = StoredCluster::start(&release);
        let tokens = release.read_json_fixture("running.creation.json")["tokens"].take();
        let spectator_token = release.read_json_fixture("running.spectator.json")["token"].take();
        let frame_lines = String::from_utf8(release.read_fixture("running.frames")).unwrap();
        let stored_frames: Vec<_> = frame_lines.lines().map(|line| hex::decode(line).unwrap()).collect();

        let checkpoint = Checkpoint::from_bytes(&release.read_fixture("running.checkpoint")).unwrap();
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
        cluster.wait_until_ready();
    });
}

#[test]
#[ignore = "takes 25 s"]
fn slow_history_files_keep_their_frames() {
    allow_seat_wait();
    let cluster = StoredCluster::start(&RELEASE_C8DE75D);
    let frame_lines = String::from_utf8(RELEASE_C8DE75D.read_fixture("large.frames")).unwrap();
    let expand_frame = |line| hex::decode(line).unwrap().into_iter().flat_map(|byte| [byte; 128]).collect();
    let expected_frames: Vec<Vec<u8>> = frame_lines.lines().map(expand_frame).collect();
    let mut spectators = [Player::join(&RELEASE_C8DE75D.read_json_fixture("large.spectator.json")["token"])];
    play_frames(&mut spectators, expected_frames.len());
    assert!(spectators[0].confirmed_frames.starts_with(&expected_frames), "the frames differ from large.frames");
    cluster.wait_until_ready();
}

#[test]
#[ignore = "takes 25 s"]
fn slow_a_running_room_recovers_after_all_servers_have_changed_their_addresses() {
    test_releases_concurrently(|release| {
        allow_seat_wait();
        let cluster = StoredCluster::start(&Release { subnet: [release.subnet[0], 1], ..release });
        let room_id = release.read_json_fixture("running.creation.json")["room_id"].take();
        let path = format!("/v1/rooms/{}", room_id.as_str().unwrap());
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
