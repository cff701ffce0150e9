//! Games and servers of the releases 96f8036 and 54a09d53, built from the git history, with the servers of this build.

use std::io::Read;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use framelog_runner::{ChildProcess, ClusterOptions, LocalCluster};
use framelog_scenario::RestartDisk;
use serde_json::{Value, json};

use crate::registry_commands::run_command;
use crate::support::{PROGRAM, call_api, wait_until};

const RELEASES: [&str; 2] = ["96f8036a", "54a09d53"];

fn build_release(release: &str, program: &str) -> PathBuf {
    let output = Command::new("../../lab/build-release").args([release, program]).output().unwrap();
    assert!(
        output.status.success(),
        "cannot build {program} of {release}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}

/// A room in which three games play, and two more watch with a delay.
struct ReleaseMatch {
    room_id: String,
    games: Vec<ChildProcess>,
}

impl ReleaseMatch {
    fn start(cluster: &LocalCluster, idempotency_key: &str) -> Self {
        Self::start_with(cluster, RELEASES, || Self::create_room(cluster, idempotency_key))
    }

    /// The games alternate between `releases`.
    fn start_with(cluster: &LocalCluster, releases: [&str; 2], create_room: impl FnOnce() -> Value) -> Self {
        let game_paths = releases.map(|release| build_release(release, "minimal_game"));
        let room = create_room();
        let room_id = room["room_id"].as_str().unwrap().to_owned();
        let spectator_token = cluster.get_api_client(0).create_spectator_token(room_id.parse().unwrap(), 1000).unwrap();
        let tokens = room["tokens"].as_array().unwrap().iter().map(|token| token.as_str().unwrap());
        let start_game = |(token, game_path): (&str, &PathBuf)| {
            let mut command = Command::new(game_path);
            command.arg(token).stdout(Stdio::piped());
            ChildProcess::spawn(command, &[]).unwrap()
        };
        let games =
            tokens.chain([spectator_token.as_str(); 2]).zip(game_paths.iter().cycle()).map(start_game).collect();
        Self { games, room_id }
    }

    fn create_room(cluster: &LocalCluster, idempotency_key: &str) -> Value {
        let request = serde_json::from_value(json!({"seat_count": 3, "tick_hz": 60, "input_bytes": 4})).unwrap();
        json!(cluster.get_api_client(0).create_room(&request, Some(idempotency_key)).unwrap())
    }

    /// Returns the room as the first server that answers reports it.
    fn inspect_room(&self, cluster: &LocalCluster) -> Value {
        let mut room = None;
        wait_until("the room answers", || {
            let mut indices = (0..cluster.get_server_count()).filter(|index| cluster.is_running(*index));
            room = indices.find_map(|index| cluster.get_api_client(index).inspect_room(&self.room_id).ok());
            room.is_some()
        });
        json!(room)
    }

    fn play_for_one_second(&self, cluster: &LocalCluster) {
        let get_frame_count = || self.inspect_room(cluster)["frame_count"].as_u64().unwrap();
        let expected_count = get_frame_count() + 60;
        wait_until("the match goes on", || get_frame_count() >= expected_count);
    }

    /// Ends the match, and asserts that every game has played to its last frame and has the same state.
    fn finish(mut self, cluster: &LocalCluster) {
        let index = (0..cluster.get_server_count()).find(|index| cluster.is_running(*index)).unwrap();
        wait_until("the room ends", || cluster.get_api_client(index).end_room(&self.room_id).is_ok());
        let mut last_lines = Vec::new();
        for game in &mut self.games {
            let (mut status, mut output) = (None, String::new());
            wait_until("the game exits", || {
                status = game.poll_exit();
                status.is_some()
            });
            game.take_stdout().unwrap().read_to_string(&mut output).unwrap();
            assert!(status.unwrap().success() && output.contains("Ended {"), "{status:?}: {output}");
            last_lines.push(output.lines().last().unwrap().to_owned());
        }
        assert!(
            last_lines.iter().all(|line| *line == last_lines[0] && line.starts_with("final scores")),
            "{last_lines:?}"
        );
        let room = self.inspect_room(cluster);
        assert_eq!(room["seats"], json!(["claimed", "claimed", "claimed"]), "{room}");
        assert_eq!(room["result"]["checksum_agreement"], "agreed", "{room}");
    }
}

fn start_servers(cluster: &mut LocalCluster, indices: impl IntoIterator<Item = usize>) {
    indices.into_iter().for_each(|index| cluster.start_server(index, RestartDisk::default()).unwrap());
}

#[test]
#[ignore = "builds a game from the git history"]
fn a_game_of_the_release_plays_through_a_failover_and_both_kinds_of_recovery() {
    RELEASES.into_iter().for_each(play_through_faults);
}

fn play_through_faults(release: &str) {
    // With gateways, the tokens have a field that the earlier game must skip.
    let mut cluster =
        LocalCluster::start(ClusterOptions { has_gateways: true, ..ClusterOptions::new(PROGRAM, 3) }).unwrap();
    // So has entry 0, with players.
    let request = json!({"seat_count": 3, "tick_hz": 60, "input_bytes": 4, "players": ["ann", "bob", "cy"]});
    let request = serde_json::from_value(request).unwrap();
    let release_match = ReleaseMatch::start_with(&cluster, [release; 2], || {
        json!(cluster.get_api_client(0).create_room(&request, None).unwrap())
    });
    release_match.play_for_one_second(&cluster);

    let leader_index = cluster.find_leader(&release_match.room_id).unwrap();
    cluster.kill_server(leader_index);
    release_match.play_for_one_second(&cluster);
    start_servers(&mut cluster, [leader_index]);
    cluster.wait_until_ready().unwrap();

    // One of two killed servers returns with its marker.
    (0..2).for_each(|index| cluster.kill_server(index));
    std::thread::sleep(Duration::from_secs(2));
    start_servers(&mut cluster, [0]);
    release_match.play_for_one_second(&cluster);
    start_servers(&mut cluster, [1]);
    cluster.wait_until_ready().unwrap();

    // All return without their markers.
    (0..3).for_each(|index| cluster.power_off_server(index));
    std::thread::sleep(Duration::from_secs(2));
    start_servers(&mut cluster, 0..3);
    release_match.play_for_one_second(&cluster);
    release_match.finish(&cluster);
}

#[test]
#[ignore = "builds a game from the git history"]
fn a_game_of_the_release_plays_through_the_backends_pause_to_a_verdict() {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let release_match = ReleaseMatch::start(&cluster, "ranked");
    let post_request = |action: &str, body: Value| {
        let path = format!("/v1/rooms/{}/{action}", release_match.room_id);
        wait_until(&path, || matches!(call_api(&cluster, 0, &path, Some(body.clone())).0, 200 | 201));
    };
    post_request("referee-tokens", json!({}));
    release_match.play_for_one_second(&cluster);
    post_request("pause", json!({}));
    std::thread::sleep(Duration::from_secs(2));
    post_request("resume", json!({}));
    release_match.play_for_one_second(&cluster);
    post_request("verdict", json!({"frame": 30, "text": "draw"}));
    release_match.finish(&cluster);
}

/// Follows the steps in the changelog.
#[test]
#[ignore = "builds a server from the git history"]
fn deep_a_cluster_of_the_release_is_upgraded_while_its_matches_run() {
    RELEASES.into_iter().for_each(upgrade_with_matches);
}

fn upgrade_with_matches(release: &str) {
    let directory = tempfile::tempdir().unwrap();
    let program_path = directory.path().join("framelog");
    symlink(build_release(release, "framelog"), &program_path).unwrap();
    let mut cluster =
        LocalCluster::start(ClusterOptions { thread_count: 2, ..ClusterOptions::new(&program_path, 4) }).unwrap();
    let ended_match = ReleaseMatch::start(&cluster, "ended");
    let ended_room_id = ended_match.room_id.clone();
    ended_match.play_for_one_second(&cluster);
    ended_match.finish(&cluster);
    let replay = cluster.get_api_client(0).download_replay(&ended_room_id).unwrap();
    let matches = Vec::from_iter((0..8).map(|index| ReleaseMatch::start(&cluster, &index.to_string())));
    matches.iter().for_each(|release_match| release_match.play_for_one_second(&cluster));

    (0..4).for_each(|index| cluster.kill_server(index));
    std::fs::remove_file(&program_path).unwrap();
    symlink(PROGRAM, &program_path).unwrap();
    std::thread::sleep(Duration::from_secs(25));
    let start = Instant::now();
    start_servers(&mut cluster, 0..4);
    matches.iter().for_each(|release_match| _ = release_match.inspect_room(&cluster));
    println!("all rooms have a leader after {} ms", start.elapsed().as_millis());
    cluster.wait_until_ready().unwrap();

    assert_eq!(cluster.get_api_client(3).download_replay(&ended_room_id).unwrap(), replay);
    assert_eq!(ReleaseMatch::create_room(&cluster, "ended")["room_id"], ended_room_id);
    for (index, release_match) in matches.into_iter().enumerate() {
        assert_eq!(ReleaseMatch::create_room(&cluster, &index.to_string())["room_id"], release_match.room_id);
        release_match.play_for_one_second(&cluster);
        release_match.finish(&cluster);
    }
}

/// Server `lost_id` is gone at the upgrade. If it is a seed, the founding waits for it, and otherwise the import.
fn upgrade_without_server(release: &str, server_count: usize, lost_id: usize) {
    let directory = tempfile::tempdir().unwrap();
    let program_path = directory.path().join("framelog");
    symlink(build_release(release, "framelog"), &program_path).unwrap();
    let mut cluster = LocalCluster::start(ClusterOptions::new(&program_path, server_count)).unwrap();
    let keys = Vec::from_iter((0..20).map(|index| index.to_string()));
    let room_ids = Vec::from_iter(keys.iter().map(|key| ReleaseMatch::create_room(&cluster, key)["room_id"].take()));
    let ended_ids = Vec::from_iter(room_ids[..10].iter().map(|room_id| room_id.as_str().unwrap()));
    ended_ids.iter().for_each(|room_id| _ = cluster.get_api_client(0).end_room(room_id));
    let replays = Vec::from_iter(ended_ids.iter().map(|id| cluster.get_api_client(0).download_replay(id).unwrap()));

    (0..server_count).for_each(|index| cluster.kill_server(index));
    std::fs::remove_file(&program_path).unwrap();
    symlink(PROGRAM, &program_path).unwrap();
    let remaining_ids = || (0..server_count).filter(|index| *index != lost_id);
    // The import outlasts a restart.
    for _ in 0..2 {
        remaining_ids().for_each(|index| cluster.kill_server(index));
        start_servers(&mut cluster, remaining_ids());
        let request = serde_json::from_value(json!({"seat_count": 3, "tick_hz": 60, "input_bytes": 4})).unwrap();
        wait_until("a creation names the command", || {
            let error =
                cluster.get_api_client(0).create_room(&request, Some("0")).expect_err("the import has not waited");
            error.to_string().contains("framelog recover")
        });
    }
    run_command(&cluster, 0, &format!("recover --lost-servers {lost_id}")).unwrap();
    for (key, room_id) in keys.iter().zip(&room_ids) {
        assert_eq!(&ReleaseMatch::create_room(&cluster, key)["room_id"], room_id);
    }
    for (room_id, replay) in ended_ids.iter().zip(replays) {
        assert_eq!(cluster.get_api_client(1).download_replay(room_id).unwrap(), replay);
    }
    ReleaseMatch::create_room(&cluster, "new key");
}

#[test]
#[ignore = "builds a server from the git history"]
fn deep_an_upgrade_without_one_server_takes_one_command() {
    for release in RELEASES {
        upgrade_without_server(release, 4, 2);
        upgrade_without_server(release, 5, 4);
    }
}
