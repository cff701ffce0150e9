//! Readiness after restarts with old or empty disks.

mod common;

use std::process::Command;

use common::{TestServer, build_options, play_frames, play_until, start_cluster, wait_until};

#[test]
fn servers_become_ready_beside_a_lost_room() {
    let directory = tempfile::tempdir().unwrap();
    let [data_path, backup_path] = ["data", "backup"].map(|name| directory.path().join(name));
    let options = build_options(3, &data_path);
    let servers = start_cluster(&options);
    let (_, mut players) = servers[0].create_match();
    play_frames(&mut players, 30);
    drop(servers);
    assert!(Command::new("cp").arg("-a").args([&data_path, &backup_path]).status().unwrap().success());
    let servers = Vec::from_iter(options.iter().map(TestServer::start));
    play_frames(&mut players, 120);
    drop(servers);

    std::fs::remove_dir_all(&data_path).unwrap();
    std::fs::rename(&backup_path, &data_path).unwrap();
    let servers = Vec::from_iter(options.iter().map(TestServer::start));
    let is_ready =
        |server: &TestServer| server.try_call("GET", "/readyz", &[], "").is_some_and(|reply| reply.status == 200);
    play_until("all servers are ready", &mut players, |_| servers.iter().all(is_ready));
    let has_lost_room = |server: &TestServer| {
        let text = String::from_utf8(server.call("GET", "/metrics", "").bytes).unwrap();
        text.contains("framelog_lost_rooms_total{thread=\"0\"} 1")
    };
    assert!(servers.iter().any(has_lost_room));
}

#[test]
fn an_empty_disk_is_not_ready_while_only_two_servers_run() {
    let directory = tempfile::tempdir().unwrap();
    let options = build_options(3, directory.path());
    let mut servers = start_cluster(&options);
    let path = servers[0].create_match().0;
    wait_until("the room ends", || servers[0].call("POST", &format!("{path}/end"), "{}").status == 200);
    while servers.len() > 1 {
        let server = servers.pop().unwrap();
        server.request_drain();
        let error = server.wait_for_exit();
        let has_only_vote = |error: String| {
            error.contains("only one server stays, and the registry needs two. Not handed over: its vote")
        };
        assert_eq!(error.clone().map(has_only_vote), (servers.len() == 1).then_some(true), "{error:?}");
    }
    std::fs::remove_dir_all(options[1].data_directory.as_ref().unwrap()).unwrap();
    let server = TestServer::start(&options[1]);
    wait_until("the server waits for a third", || {
        server.try_call("GET", "/readyz", &[], "").is_some_and(|response| {
            assert_ne!(response.status, 200, "the next step of the deploy would leave one copy");
            String::from_utf8(response.bytes).unwrap().contains("voters such as server 2 are silent")
        })
    });
    servers[0].wait_for_success("/readyz");
    let _third_server = TestServer::start(&options[2]);
    server.wait_for_success("/readyz");
}

#[test]
fn a_blocked_drain_reports_its_cause_and_keeps_serving_until_all_servers_drain() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path());
    options.iter_mut().for_each(|options| options.drain_timeout_s = Some(1));
    let mut servers = start_cluster(&options);
    let (_, mut players) = servers[0].create_match();
    common::play_frames(&mut players, 10);
    servers[2].request_drain();
    common::play_until("the first drain ends", &mut players, |_| servers[2].has_exited());
    assert_eq!(servers.remove(2).wait_for_exit(), None);

    servers[1].request_drain();
    common::play_until("the second drain is blocked", &mut players, |_| {
        assert!(!servers[1].has_exited(), "the match has lost its majority");
        common::get_thread_metrics(&servers[1], "framelog_drain_blocked") == [1.0]
    });
    common::play_frames(&mut players, 360);
    let message = servers[1].call("GET", "/readyz", "").json["error"]["message"].to_string();
    assert!(message.contains("--drain-timeout-s") && message.contains("live rooms"), "{message}");

    servers[0].request_drain();
    for server in servers {
        assert!(server.wait_for_exit().unwrap().contains("all other servers are draining"));
    }
}
