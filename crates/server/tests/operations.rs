//! Starting, draining and restarting servers while a match runs.

mod common;

use std::process::Command;
use std::sync::Arc;

use common::{
    CLUSTER_SECRET, TestServer, build_options, get_thread_metrics, move_to_new_host, play_frames, play_until,
    start_cluster, start_cluster_with_ended_rooms, wait_until,
};
use framelog_fs::{FileSystem, MemoryFileSystem};
use framelog_server::{IoFactory, ServeOptions};

#[test]
fn a_match_survives_the_rotation_of_the_cluster_secret_with_empty_disks() {
    const NEW_SECRET: &str = "the-next-cluster-secret";
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path());
    let mut servers = start_cluster(&options);
    let (path, mut players) = servers[0].create_match();
    play_frames(&mut players, 10);
    for secrets in [[CLUSTER_SECRET, NEW_SECRET], [NEW_SECRET, CLUSTER_SECRET]] {
        for options in &mut options {
            let server = servers.remove(0);
            server.request_drain();
            play_until("the drain ends", &mut players, |_| server.has_exited());
            assert_eq!(server.wait_for_exit(), None);
            std::fs::remove_dir_all(options.data_directory.as_ref().unwrap()).unwrap();
            options.cluster_secret = Some(secrets.join(",").into());
            servers.push(TestServer::start(options));
            let is_ready =
                || servers[2].try_call("GET", "/readyz", &[], "").is_some_and(|response| response.status == 200);
            play_until("the server is ready", &mut players, |_| is_ready());
            play_frames(&mut players, 10);
        }
    }
    assert_eq!(servers[0].call("GET", &path, "").json["state"], "running");
}

#[test]
fn a_match_resumes_from_the_wals_which_also_guard_the_thread_count() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path());
    options.iter_mut().for_each(|options| options.threads = Some(2));
    let servers = start_cluster(&options);
    let mut matches: Vec<_> = (0..8).map(|_| servers[0].create_match()).collect();
    play_frames(&mut matches[0].1, 30);
    let find_second_thread = |(path, _): &(String, _)| {
        let room = servers[0].call("GET", path, "").json;
        room["replicas"].as_array()?.iter().find(|node| node["thread_index"] == 1)?["server_id"].as_u64()
    };
    let server_index = matches.iter().find_map(find_second_thread).unwrap() as usize;
    drop(servers);

    let error =
        TestServer::start(&ServeOptions { threads: Some(1), ..options[server_index].clone() }).wait_for_exit().unwrap();
    assert!(error.starts_with("--threads is 1, but") && error.contains("live rooms of thread 1"), "{error}");
    let _servers = start_cluster(&options);
    play_frames(&mut matches[0].1, 30);
}

#[test]
fn the_rooms_of_a_removed_thread_are_archived_by_one_start_only() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path());
    let (servers, paths) = start_cluster_with_ended_rooms(&mut options);
    let first_thread_count = get_thread_metrics(&servers[0], "framelog_archived_rooms")[0];
    assert!(first_thread_count < paths.len() as f64, "threads 1 and 2 have no room");
    drop(servers);

    options[0].threads = Some(1);
    let count_records_after_start = || {
        // This leaves the archive as the end of the retention does. No peer runs that could restore a record.
        std::fs::remove_dir_all(options[0].data_directory.as_ref().unwrap().join("replays")).unwrap();
        let server = TestServer::start(&options[0]);
        let has_synced = || get_thread_metrics(&server, "framelog_wal_written_bytes_total").iter().sum::<f64>() > 0.0;
        wait_until("the WAL is synchronized", has_synced);
        get_thread_metrics(&server, "framelog_archived_rooms")[0]
    };
    assert!(count_records_after_start() > 0.0);
    let record_count = count_records_after_start();
    assert!(record_count <= first_thread_count, "{record_count} records, but thread 0 had {first_thread_count} rooms");
}

/// Starts one thread on a copy of the data directory `fixture_name`, and returns the number of its archived rooms.
fn count_records_after_upgrade(fixture_name: &str, retention_s: u32, were_threads_removed: bool) -> f64 {
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path()).remove(1);
    let _host_memory = move_to_new_host(std::slice::from_mut(&mut options));
    let path = options.data_directory.clone().unwrap();
    let status = Command::new("cp").args(["-R", &format!("tests/fixtures/c8de75d/{fixture_name}")]).arg(&path).status();
    assert!(status.unwrap().success());
    if !were_threads_removed {
        std::fs::copy(path.join("replays/1/members"), path.join("replays/0/members")).unwrap();
        // The newest segment is that of the run with one thread.
        let segment_paths = std::fs::read_dir(path.join("wal")).unwrap().map(|entry| entry.unwrap().path());
        std::fs::remove_file(segment_paths.max().unwrap()).unwrap();
    }
    let server = TestServer::start(&ServeOptions { threads: Some(1), retention_s: Some(retention_s), ..options });
    let has_synced = || get_thread_metrics(&server, "framelog_wal_written_bytes_total").iter().sum::<f64>() > 0.0;
    wait_until("the WAL is synchronized", has_synced);
    get_thread_metrics(&server, "framelog_archived_rooms")[0]
}

/// The fixture is the directory of server 1 after `c8de75d` had gone from three threads to one, and the results of 12
/// rooms had expired with `retention_s` 60. Its WAL still has the removed threads' logs. Never regenerate it.
#[test]
fn expired_rooms_of_a_thread_that_c8de75d_removed_are_not_archived_again() {
    let count_records = |retention_s, were_threads_removed| {
        count_records_after_upgrade("fewer-threads", retention_s, were_threads_removed)
    };
    assert_eq!(count_records(60, true), 0.0, "expired rooms have records again");
    assert!(count_records(3600, true) > 0.0, "a room within its retention may never have had a record");
    assert!(count_records(60, false) > 0.0, "the stored clock of an idle thread lags, although it still ran");
}

/// The fixture is like `fewer-threads`, but the threads were lowered after a SIGKILL, and `c8de75d` then ran for only
/// 35 s, in which all 12 results expired. Never regenerate it.
#[test]
fn expired_rooms_of_a_thread_that_c8de75d_has_just_removed_without_a_drain_are_not_archived_again() {
    let count_records = |retention_s| count_records_after_upgrade("fewer-threads-without-drain", retention_s, true);
    assert!(count_records(60) <= 4.0, "more than the 4 rooms of thread 0 have records again");
    assert_eq!(count_records(3600), 12.0, "a room within its retention may never have had a record");
}

#[test]
fn a_replica_that_has_outlived_its_result_on_c8de75d_is_not_archived_again() {
    let record_count = count_records_after_upgrade("fewer-threads-without-drain", 60, true);
    assert_eq!(record_count, 0.0, "expired rooms have records again");
}

#[test]
fn only_the_history_files_of_ended_rooms_are_deleted_with_a_thread_that_has_not_drained() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path());
    let (servers, paths) = start_cluster_with_ended_rooms(&mut options);
    drop(servers);

    // Each room has a replica on one thread. The other threads have no record of it.
    let history_directory = options[0].data_directory.as_ref().unwrap().join("history");
    let get_file_paths = |path: &String| {
        let name = format!("{}-{:016x}.entries", path.rsplit('/').next().unwrap(), 7);
        ["1", "2"].map(|thread_index| history_directory.join(thread_index).join(&name))
    };
    for file_path in paths.iter().flat_map(get_file_paths) {
        std::fs::create_dir_all(file_path.parent().unwrap()).unwrap();
        std::fs::write(file_path, b"entries").unwrap();
    }
    options[0].threads = Some(1);
    let server = TestServer::start(&options[0]);
    wait_until("the thread runs", || !get_thread_metrics(&server, "framelog_archived_rooms").is_empty());
    let count_files = |path| get_file_paths(path).iter().filter(|file_path| file_path.exists()).count();
    assert_eq!(paths.iter().map(count_files).min(), Some(1));
}

#[test]
fn the_unarchived_rooms_of_a_removed_thread_keep_their_results_and_replays() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path());
    let (servers, paths) = start_cluster_with_ended_rooms(&mut options);
    let replays: Vec<_> =
        paths.iter().map(|path| servers[0].call("GET", &format!("{path}/replay"), "").bytes).collect();
    drop(servers);

    for options in &mut options {
        std::fs::remove_dir_all(options.data_directory.as_ref().unwrap().join("replays")).unwrap();
        options.threads = Some(1);
    }
    let servers = start_cluster(&options);
    for (path, replay) in paths.iter().zip(replays) {
        wait_until("the replay is served", || servers[1].call("GET", &format!("{path}/replay"), "").bytes == replay);
    }
}

#[test]
fn a_data_directory_serves_one_process_and_one_server_id() {
    let directory = tempfile::tempdir().unwrap();
    let options = build_options(2, directory.path());
    let server = TestServer::start(&options[0]);
    server.wait_for_success("/healthz");
    let other_options = ServeOptions { data_directory: options[0].data_directory.clone(), ..options[1].clone() };
    assert!(TestServer::start(&other_options).wait_for_exit().unwrap().ends_with("another process is using it"));
    drop(server);
    assert!(
        TestServer::start(&other_options).wait_for_exit().unwrap().ends_with("it belongs to server 0, but --id is 1")
    );
}

#[derive(Default)]
struct FailingDisk(MemoryFileSystem);

impl IoFactory for FailingDisk {
    fn get_file_system(&self) -> Arc<dyn FileSystem> {
        Arc::new(self.0.clone())
    }
}

#[test]
fn a_failing_disk_ends_the_server_but_not_the_match() {
    let (directory, disk) = (tempfile::tempdir().unwrap(), Arc::new(FailingDisk::default()));
    let options = build_options(3, directory.path());
    // The server locks the real directory, and checks that it has not been emptied.
    let data_directory = options[0].data_directory.as_ref().unwrap();
    std::fs::create_dir(data_directory).unwrap();
    std::fs::write(data_directory.join("identity.toml"), "").unwrap();
    let failing_server = TestServer::start_with_io(&options[0], disk.clone());
    let servers = start_cluster(&options[1..]);
    let (_, mut players) = servers[0].create_match();
    play_frames(&mut players, 10);
    disk.0.set_write_errno(Some(rustix::io::Errno::IO.raw_os_error()));
    play_frames(&mut players, 30);
    assert!(failing_server.wait_for_exit().unwrap().contains("the WAL: Input/output error"));
    play_frames(&mut players, 10);
}

#[test]
fn flags_override_the_file_and_errors_do_not_quote_secrets() {
    let directory = tempfile::tempdir().unwrap();
    let (path, secret_path) = (directory.path().join("framelog.toml"), directory.path().join("secrets"));
    let secrets = ["5f2b8c1d9e7a40368b1c2d3e4f5a6b7c", "0a1b2c3d4e5f60718293a4b5c6d7e8f9"];
    std::fs::write(&secret_path, format!("\u{feff}{}\r\n", secrets.join("\r\n"))).unwrap();
    let resolve_options = |lines: &str| {
        std::fs::write(&path, format!("\u{feff}id = 3\r\ncluster_secret_file = {secret_path:?}\r\n{lines}\r\n"))
            .unwrap();
        ServeOptions { config: Some(path.clone()), id: Some(4), ..ServeOptions::default() }.resolve()
    };
    let config =
        resolve_options("api_key = 'hidden-hidden-hidden'\r\nlisten = '0.0.0.0:1'\r\nadvertise = '192.0.2.1:2'")
            .unwrap();
    assert_eq!((config.server_id.0, config.peer_advertised_address.to_string().as_str()), (4, "192.0.2.1:7800"));
    assert_eq!(
        config.credentials.get_current().cluster_secrets.iter().map(|secret| secret.get_text()).collect::<Vec<_>>(),
        secrets
    );
    assert!(!format!("{config:?}").contains("hidden"));
    for (lines, expected) in [
        ("", "--api-key, --api-key-file or FRAMELOG_API_KEY is required"),
        ("api_key = 'hidden'", "at least 16 bytes"),
        ("api_key = 'hidden-hidden-hidden", "line 3"),
        ("api_key = '5f2b8c1d9e7a40368b1c2d3e4f5a6b7c'", "must differ"),
        ("thread = 2", "unknown field `thread`"),
        (
            "api_key = 'hidden-hidden-hidden'\nlisten = '0.0.0.0:1'",
            "--advertise must be an address that others can reach",
        ),
        ("api_key = 'hidden-hidden-hidden'\nadvertise = '192.0.2.1:7700'", "needs --listen"),
        ("api_key = 'hidden-hidden-hidden'\nseeds = ['host']", "HOST:PORT"),
        ("api_key = 'hidden-hidden-hidden'\nseeds = ['http://host:7800']", "HOST:PORT"),
        ("api_key = 'hidden-hidden-hidden'\nseeds = ['first:7800 second:7800']", "HOST:PORT"),
        ("api_key_file = '/dev/null'", "--api-key-file /dev/null is empty"),
        (r##"api_key = "# the key of the matchmaker\nhidden-hidden-hidden""##, "a comment at line 1"),
    ] {
        let error = format!("{:#}", resolve_options(lines).unwrap_err());
        assert!(error.contains(expected) && !error.contains("hidden"), "{error}");
    }
}

#[test]
fn the_example_configuration_is_valid() {
    let secret_options = build_options(1, "unused".as_ref()).remove(0);
    let (cluster_secret, api_key) = (secret_options.cluster_secret, secret_options.api_key);
    let options = ServeOptions {
        config: Some("../../deploy/framelog.toml".into()),
        cluster_secret,
        api_key,
        ..ServeOptions::default()
    };
    assert_eq!(options.resolve().unwrap().peer_advertised_address.to_string(), "10.0.0.1:7800");
}

#[test]
fn the_example_unit_restarts_the_server_without_a_limit() {
    let unit = std::fs::read_to_string("../../deploy/framelog.service").unwrap();
    let (unit_section, service_section) = unit.split_once("[Service]").unwrap();
    assert!(unit_section.contains("\nStartLimitIntervalSec=0\n") && service_section.contains("\nRestart=on-failure\n"));
}

#[test]
fn one_of_three_servers_starts_with_fewer_threads_only_after_a_complete_drain() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path());
    options.iter_mut().for_each(|options| options.threads = Some(2));
    let mut servers = start_cluster(&options);
    let (mut players, reduced_options) = (Vec::new(), ServeOptions { threads: Some(1), ..options[2].clone() });
    let has_live_replicas = |server: &TestServer| {
        let text = String::from_utf8(server.call("GET", "/metrics", "").bytes).unwrap();
        text.lines().any(|line| line.starts_with("framelog_live_replicas{thread=\"1\"}") && !line.ends_with(" 0"))
    };
    // A drain of an earlier run does not count.
    servers[2].request_drain();
    assert_eq!(servers.remove(2).wait_for_exit(), None);
    servers.extend(start_cluster(&options[2..]));
    while !has_live_replicas(&servers[2]) {
        players.extend(servers[0].create_match().1);
    }
    let play_match = |players: &mut [common::Player]| play_frames(players.last_chunk_mut::<2>().unwrap(), 30);
    play_match(&mut players);
    drop(servers.remove(2));
    assert!(TestServer::start(&reduced_options).wait_for_exit().unwrap().contains("live rooms of thread 1"));

    servers.extend(start_cluster(&options[2..]));
    wait_until("thread 1 has a replica", || {
        has_live_replicas(&servers[2]) || {
            players.extend(servers[0].create_match().1);
            false
        }
    });
    servers[2].request_drain();
    play_until("the drain ends", &mut players, |_| servers[2].has_exited());
    assert_eq!(servers.remove(2).wait_for_exit(), None);
    let server = TestServer::start(&reduced_options);
    play_until("the server is ready", &mut players, |_| {
        assert!(!server.has_exited(), "the start was refused");
        server.try_call("GET", "/readyz", &[], "").is_some_and(|response| response.status == 200)
    });
    play_match(&mut players);
}
