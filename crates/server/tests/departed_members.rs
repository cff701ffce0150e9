//! Recoveries of rooms that name a node which can never answer.

mod common;

use std::time::Duration;

use common::{TestServer, build_options, move_to_new_host, play_frames, start_cluster, wait_until};

#[test]
fn matches_resume_beside_a_replacement_with_an_empty_disk_and_fewer_threads() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path());
    options.iter_mut().for_each(|options| options.threads = Some(2));
    let servers = start_cluster(&options);
    let is_on_removed_thread = |path: &str| {
        let room = servers[0].call("GET", path, "").json;
        room["replicas"]
            .as_array()
            .into_iter()
            .flatten()
            .any(|node| node["server_id"] == 2 && node["thread_index"] == 1)
    };
    let mut matches = std::iter::repeat_with(|| servers[0].create_match()).take(100);
    let (_, mut players) = matches.find(|(path, _)| is_on_removed_thread(path)).unwrap();
    play_frames(&mut players, 30);
    drop(servers);

    std::fs::remove_dir_all(options[2].data_directory.as_ref().unwrap()).unwrap();
    options[2].threads = Some(1);
    let _marker_directory = move_to_new_host(&mut options);
    let _servers = Vec::from_iter(options.iter().map(TestServer::start));
    play_frames(&mut players, 240);
}

#[test]
fn a_match_that_names_a_drained_server_resumes_after_reboots_once_three_servers_run() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(4, directory.path());
    options.iter_mut().for_each(|options| options.seeds.as_mut().unwrap().truncate(3));
    let mut servers = start_cluster(&options[..3]);
    servers[2].request_drain();
    assert_eq!(servers.remove(2).wait_for_exit(), None);
    let (path, mut players) = servers[0].create_match();
    play_frames(&mut players, 30);
    // Each server stores the member table, of which it gets the changes once a second.
    std::thread::sleep(Duration::from_secs(3));
    drop(servers);

    let _marker_directory = move_to_new_host(&mut options);
    let servers = [0, 1, 3].map(|index| TestServer::start(&options[index]));
    play_frames(&mut players, 480);
    wait_until("the new server has the third replica", || {
        let room = servers[0].call("GET", &path, "").json;
        room["replicas"].as_array().into_iter().flatten().any(|node| node["server_id"] == 3)
    });
}
