//! The capacity, drains through the API, the operator's commands and the example autoscaler.

use std::collections::VecDeque;
use std::process::Command;
use std::time::{Duration, Instant};

use framelog_runner::{ChildProcess, ClusterOptions, Emulation, LocalCluster};
use framelog_scenario::{Impairment, Impairments, RestartDisk};
use serde_json::{Value, json};

use crate::drains::wait_for_successful_exit;
use crate::live_match::LiveMatch;
use crate::support::{PROGRAM, call_api, read_metric_sum, wait_until};

fn start_servers(server_count: usize, spare_server_count: usize, max_rooms_per_thread: u32) -> LocalCluster {
    let server_arguments = vec![format!("--max-rooms-per-thread={max_rooms_per_thread}")];
    let options = ClusterOptions { server_arguments, spare_server_count, ..ClusterOptions::new(PROGRAM, server_count) };
    LocalCluster::start(options).unwrap()
}

/// Returns the room's id, or the error. The room counts as a standard one while it waits for its players.
fn create_room(cluster: &LocalCluster) -> Result<String, Value> {
    let body = json!({"seat_count": 4, "tick_hz": 60, "input_bytes": 8, "join_timeout_ms": 600_000});
    match call_api(cluster, 0, "/v1/rooms", Some(body)) {
        (201, room) => Ok(room["room_id"].as_str().unwrap().to_owned()),
        (_, mut response) => Err(response["error"].take()),
    }
}

fn get_capacity(cluster: &LocalCluster, field: &str) -> u64 {
    let mut capacity = Value::Null;
    wait_until("all servers answer", || {
        capacity = call_api(cluster, 0, "/v1/capacity", None).1;
        capacity["is_complete"] == true
    });
    capacity[field].as_u64().unwrap()
}

fn get_server(cluster: &LocalCluster, index: usize, server_id: usize) -> Value {
    call_api(cluster, index, &format!("/v1/servers/{server_id}"), None).1
}

/// Returns the exit status, and all output.
fn run_command(cluster: &LocalCluster, index: usize, arguments: &str) -> (i32, String) {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split(' ')).env("FRAMELOG_API_URL", cluster.get_api_address(index).to_string());
    let output = command.env("FRAMELOG_API_KEY", cluster.get_api_key()).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[track_caller]
fn assert_command_output(cluster: &LocalCluster, index: usize, arguments: &str, expected: (i32, &str)) {
    let (status, output) = run_command(cluster, index, arguments);
    assert!(status == expected.0 && output.contains(expected.1), "{arguments}: {status}, {output}");
}

#[test]
#[ignore = "takes a minute"]
fn timed_admissible_rooms_is_within_5_percent_of_what_is_then_admitted() {
    for (server_count, initial_room_count, is_server_killed) in
        [(3, 0, false), (4, 50, false), (7, 120, false), (6, 150, true)]
    {
        let mut cluster = start_servers(server_count, 0, 100);
        (0..initial_room_count).for_each(|_| wait_until("a room is created", || create_room(&cluster).is_ok()));
        if is_server_killed {
            cluster.kill_server(5);
            wait_until("the server is down", || get_server(&cluster, 0, 5)["state"] == "down");
        }
        // A server that stalls on a busy machine takes no rooms for a moment, so both figures are maxima over some time.
        let (start, mut predicted_count) = (Instant::now(), 0);
        while start.elapsed() < Duration::from_secs(5) {
            let capacity = call_api(&cluster, 0, "/v1/capacity", None).1;
            predicted_count = predicted_count.max(capacity["admissible_rooms"].as_u64().unwrap());
            std::thread::sleep(Duration::from_millis(200));
        }
        let (mut admitted_count, mut admission_time) = (0u64, Instant::now());
        while admission_time.elapsed() < Duration::from_secs(5) {
            if create_room(&cluster).is_ok() {
                (admitted_count, admission_time) = (admitted_count + 1, Instant::now());
            }
        }
        println!(
            "{server_count} servers, {initial_room_count} rooms: {predicted_count} predicted, {admitted_count} admitted"
        );
        let is_close = 20 * predicted_count.abs_diff(admitted_count) <= admitted_count && admitted_count > 0;
        assert!(is_close, "{}", run_command(&cluster, 0, "server list").1);
    }
}

#[test]
fn server_is_drained_undrained_and_told_from_a_lost_one() {
    let mut cluster = start_servers(5, 0, 100);
    let mut live_match = LiveMatch::start(&cluster);
    assert_eq!(get_capacity(&cluster, "removable_servers"), 2);
    wait_until("the capacity is a metric", || read_metric_sum(&cluster, 0, "removable_servers") == 2.0);
    assert_command_output(&cluster, 0, "server drain 2", (2, "last server of its zone"));
    assert_command_output(&cluster, 0, "server drain 9", (2, "no server with the id 9"));
    assert_command_output(&cluster, 0, "server drain 3 --dry-run", (0, "would hand over"));
    for (path, body, field) in [("x/drain", json!({}), "server_id"), ("3/drain", json!({"dry_run": "yes"}), "dry_run")]
    {
        let (status, response) = call_api(&cluster, 0, &format!("/v1/servers/{path}"), Some(body));
        assert_eq!((status, &response["error"]["field"]), (400, &json!(field)));
    }
    let server = get_server(&cluster, 0, 3);
    assert_eq!((&server["state"], &server["version"]), (&json!("running"), &json!(env!("CARGO_PKG_VERSION"))));

    assert_command_output(&cluster, 0, "server drain 3", (0, "Server 3 is drain"));
    live_match.play_until("the server has drained", || {
        [0, 3].iter().all(|index| get_server(&cluster, *index, 3)["state"] == "drained")
    });
    assert_eq!([call_api(&cluster, 3, "/healthz", None).0, call_api(&cluster, 3, "/readyz", None).0], [200, 503]);
    assert_command_output(&cluster, 0, "server undrain 3", (2, "its own API"));
    assert_command_output(&cluster, 3, "server undrain 3", (0, "returns to service"));
    live_match.play_until("the server is ready", || get_server(&cluster, 0, 3)["is_ready"] == true);

    live_match.play_until("the drain is accepted", || run_command(&cluster, 3, "server drain 3").0 == 0);
    live_match.play_until("the server has drained", || get_server(&cluster, 0, 3)["state"] == "drained");
    cluster.terminate_server(3);
    wait_for_successful_exit(&mut cluster);
    cluster.kill_server(4);
    live_match.play_until("the server is down", || get_server(&cluster, 0, 4)["state"] == "down");
    assert_command_output(&cluster, 0, "doctor", (1, "framelog server forget 4"));
    assert!(!run_command(&cluster, 0, "doctor").1.contains("Server 3"));
    assert_command_output(&cluster, 0, "server list", (0, "drained"));
    assert_eq!(call_api(&cluster, 1, "/v1/status", None).1["servers"][3]["state"], "drained");
    live_match.play_frames(30);
}

#[test]
fn undrain_waits_for_a_slow_disk_and_keeps_the_gateway() {
    let options =
        ClusterOptions { emulation: Some(Emulation::default()), has_gateways: true, ..ClusterOptions::new(PROGRAM, 3) };
    let mut cluster = LocalCluster::start(options).unwrap();
    let mut live_match = LiveMatch::start(&cluster);
    cluster.set_impairments(1, Impairments(vec![Impairment::SlowDisk { fsync_ms: 2500.0.into() }]));
    live_match.play_frames(10);
    assert_command_output(&cluster, 1, "server drain 1 --force", (0, "Server 1 is draining"));
    assert_command_output(&cluster, 1, "server undrain 1", (0, "returns to service"));
    cluster.set_impairments(1, Impairments::default());
    let count_lines = |text: &str| std::fs::read_to_string(cluster.get_log_path(1)).unwrap().matches(text).count();
    live_match.play_until("the server starts again", || count_lines(" started server_id") == 2);
    assert_eq!(count_lines("started the gateway"), 1);
    std::net::TcpStream::connect(cluster.get_gateway_address(1)).unwrap();
    live_match.play_until("the server runs", || get_server(&cluster, 0, 1)["state"] == "running");
}

#[test]
fn blocked_drain_says_what_it_waits_for_and_is_cancelled_through_another_server() {
    let mut cluster = start_servers(3, 0, 100);
    let mut live_match = LiveMatch::start(&cluster);
    assert_command_output(&cluster, 0, "server drain 1", (2, "needs three servers"));
    cluster.kill_server(2);
    live_match.play_until("the server is down", || get_server(&cluster, 0, 2)["state"] == "down");
    assert_command_output(&cluster, 0, "server drain 1 --force", (0, "Server 1 is draining"));
    live_match.play_until("the drain waits", || {
        get_server(&cluster, 0, 1)["drain_waits_for"].to_string().contains("live rooms")
    });
    assert_command_output(&cluster, 0, "server undrain 1", (0, "was draining"));
    live_match.play_until("the server runs", || get_server(&cluster, 0, 1)["state"] == "running");
    live_match.play_frames(30);

    cluster.terminate_server(1);
    live_match.play_until("the server stops", || get_server(&cluster, 0, 1)["is_stopping"] == true);
    assert_command_output(&cluster, 0, "server undrain 1", (2, "has got a signal"));
}

#[test]
#[ignore = "takes three minutes, and needs curl and jq"]
fn example_autoscaler_follows_a_tenfold_swing_without_a_refusal_or_a_lost_match() {
    const LOW_ROOM_COUNT: usize = 20;
    let mut cluster = start_servers(3, 15, 40);
    let directory = tempfile::tempdir().unwrap();
    let (hook_path, request_path) = (directory.path().join("hook"), directory.path().join("requests"));
    std::fs::write(&hook_path, format!("#!/bin/sh\necho \"$@\" >> {}\n", request_path.display())).unwrap();
    std::fs::set_permissions(&hook_path, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/autoscale"));
    command.arg(&hook_path).env("FRAMELOG_API_URL", format!("http://{}", cluster.get_api_address(0)));
    command.env("FRAMELOG_API_KEY", cluster.get_api_key()).env("NO_PROXY", "127.0.0.1");
    command.envs([("INTERVAL_S", "0.5"), ("MIN_SPARE_ROOMS", "40"), ("SCALE_IN_DELAY_S", "25")]);
    let _autoscaler = ChildProcess::spawn(command, &[]).unwrap();

    let (mut handled_count, mut max_server_count) = (0, 0);
    let mut run_hooks = |cluster: &mut LocalCluster| {
        for request in std::fs::read_to_string(&request_path).unwrap_or_default().lines().skip(handled_count) {
            println!("{request}");
            handled_count += 1;
            match request.split_once(' ').unwrap() {
                ("start", zone) => {
                    let is_free = |index: &usize| format!("zone-{}", index % 3) == zone && !cluster.is_running(*index);
                    let index = (0..cluster.get_server_count()).find(is_free).expect("a spare server is left");
                    let disk = RestartDisk { state: framelog_scenario::DiskState::Empty, snapshot_id: 0 };
                    cluster.start_server(index, disk).unwrap();
                }
                (_, server_id) => cluster.kill_server(server_id.parse().unwrap()),
            }
        }
        let server_count = (0..cluster.get_server_count()).filter(|index| cluster.is_running(*index)).count();
        max_server_count = server_count.max(max_server_count);
        server_count
    };
    let (mut rooms, mut ended_rooms, mut live_matches) = (VecDeque::new(), Vec::new(), Vec::new());
    let targets = (1..=10 * LOW_ROOM_COUNT).chain((LOW_ROOM_COUNT..10 * LOW_ROOM_COUNT).rev());
    for (step, room_count) in targets.enumerate() {
        while rooms.len() < room_count {
            rooms.push_back(create_room(&cluster).unwrap_or_else(|error| panic!("at {room_count} rooms: {error}")));
        }
        if rooms.len() > room_count {
            ended_rooms.extend(rooms.pop_front());
            wait_until("a room ends", || cluster.get_api_client(0).end_room(ended_rooms.last().unwrap()).is_ok());
        }
        if step % 50 == 0 && step <= 200 {
            live_matches.push(LiveMatch::start(&cluster));
        }
        let start = Instant::now();
        while start.elapsed() < Duration::from_millis(200) {
            live_matches.iter_mut().for_each(|live_match| live_match.play_for(Duration::ZERO));
            std::thread::sleep(Duration::from_millis(10));
        }
        run_hooks(&mut cluster);
    }
    // Each drain redirects absent players for 21 s. Four servers would leave less than the autoscaler's margin.
    let deadline = Instant::now() + Duration::from_secs(180);
    while run_hooks(&mut cluster) > 5 {
        assert!(Instant::now() < deadline, "the cluster has not shrunk: {}", run_command(&cluster, 0, "server list").1);
        live_matches.iter_mut().for_each(|live_match| live_match.play_for(Duration::ZERO));
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(max_server_count >= 9, "at most {max_server_count} servers ran");
    live_matches.iter_mut().for_each(|live_match| live_match.play_frames(30));
    for (room_id, expected) in rooms.iter().map(|id| (id, "waiting")).chain(ended_rooms.iter().map(|id| (id, "ended")))
    {
        wait_until("the room answers", || {
            call_api(&cluster, 0, &format!("/v1/rooms/{room_id}"), None).1["state"] == expected
        });
    }
}

#[test]
#[ignore = "needs jq"]
fn example_autoscaler_starts_more_servers_after_one_has_left_during_a_start() {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, text: &str| {
        let temporary_path = directory.path().join("temporary");
        std::fs::write(&temporary_path, text).unwrap();
        std::fs::set_permissions(&temporary_path, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
        std::fs::rename(temporary_path, directory.path().join(name)).unwrap();
    };
    let write_servers = |server_ids: &[u32]| {
        let describe_server = |id: &u32| json!({"server_id": id, "state": "running", "zone": "a"});
        write_file("servers", &json!({"servers": Vec::from_iter(server_ids.iter().map(describe_server))}).to_string());
    };
    let count_lines =
        |name: &str| std::fs::read_to_string(directory.path().join(name)).unwrap_or_default().lines().count();
    write_servers(&[1, 2, 3]);
    write_file(
        "capacity",
        &json!({"live_rooms": 100, "admissible_rooms": 0, "running_servers": 3, "is_complete": true}).to_string(),
    );
    // Functions that bash imports replace the hook and the API, whose answer is the file named like the URL's last part.
    let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/autoscale"));
    command.arg("hook").current_dir(directory.path()).envs([
        ("BASH_FUNC_curl%%", r#"() { local url=${!#}; cat "${url##*/}"; echo >> calls; }"#),
        ("BASH_FUNC_hook%%", "() { echo >> starts; }"),
        ("FRAMELOG_API_URL", "mock"),
        ("FRAMELOG_API_KEY", "mock"),
        ("INTERVAL_S", "0.05"),
        ("START_TIMEOUT_S", "86400"),
    ]);
    let _autoscaler = ChildProcess::spawn(command, &[]).unwrap();
    wait_until("the autoscaler has polled three times", || count_lines("calls") > 6);
    assert_eq!(count_lines("starts"), 1);
    write_servers(&[2, 3, 4]);
    wait_until("the autoscaler starts a second server", || count_lines("starts") == 2);
}
