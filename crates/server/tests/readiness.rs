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
        assert_eq!(server.wait_for_exit(), None);
    }
    std::fs::remove_dir_all(options[1].data_directory.as_ref().unwrap()).unwrap();
    let server = TestServer::start(&options[1]);
    wait_until("the server waits for a third", || {
        server.try_call("GET", "/readyz", &[], "").is_some_and(|response| {
            assert_ne!(response.status, 200, "the next step of the deploy would leave one copy");
            String::from_utf8(response.bytes).unwrap().contains("third running server")
        })
    });
    servers[0].wait_for_success("/readyz");
    let _third_server = TestServer::start(&options[2]);
    server.wait_for_success("/readyz");
}
