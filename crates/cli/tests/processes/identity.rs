//! Which servers and datagrams a cluster accepts: secrets, reused addresses, duplicate ids and replays.

use std::net::UdpSocket;
use std::thread::sleep;
use std::time::{Duration, Instant};

use framelog_runner::{ApiCallError, ChildProcess};

use crate::directory::build_room_request;
use crate::hosts::{Hosts, PEER_PORT};
use crate::support::wait_until;

/// Servers contact absent seeds and failed members every 2 s.
const CONTACT_DURATION: Duration = Duration::from_secs(3);

#[test]
fn a_server_does_not_start_with_a_comment_among_its_secrets() {
    let hosts = Hosts::new();
    let path = hosts.directory.path().join("secrets");
    std::fs::write(&path, "## production API keys\n5f2b8c1d9e7a40368b1c2d3e4f5a6b7c\n").unwrap();
    for variable in ["FRAMELOG_API_KEY", "FRAMELOG_CLUSTER_SECRET"] {
        let mut command = hosts.build_command(1, 1, &[]);
        command.env_remove(variable).env(format!("{variable}_FILE"), &path);
        let mut server = ChildProcess::spawn(command, &[]).unwrap();
        wait_until("the server fails", || server.poll_exit().is_some_and(|status| !status.success()));
        assert!(hosts.read_log(1).contains("comment at line 1"), "{}", hosts.read_log(1));
    }
}

#[test]
fn two_clusters_stay_apart_when_one_reuses_the_address_of_a_dead_seed() {
    let (hosts, old_seeds) = (Hosts::new(), [1, 2, 4]);
    let mut old_servers = Vec::from([1, 2, 3, 4].map(|host| hosts.start_server(host, host, &old_seeds)));
    hosts.wait_for_cluster(&[1, 2, 3, 4]);
    old_servers.pop();
    hosts.wipe_disk(4);
    // A seed with an empty disk would join the cluster that greets it, so the new cluster is founded at host 7.
    let [seed, _second, _third] = [7, 5, 6].map(|host| hosts.start_server(host, host, &[7]));
    hosts.wait_for_cluster(&[7, 5, 6]);
    drop(seed);
    std::fs::rename(hosts.directory.path().join("7"), hosts.directory.path().join("4")).unwrap();
    let _moved_seed = hosts.start_server(4, 7, &[4]);
    wait_until("host 4 has been greeted", || hosts.read_log(4).contains("ignoring a server of another cluster"));
    hosts.wait_for_cluster(&[1, 2, 3]);
    // A server without a disk knows only its seeds, one of which now belongs to the other cluster.
    old_servers.pop();
    hosts.wipe_disk(3);
    old_servers.push(hosts.start_server(3, 3, &old_seeds));
    sleep(CONTACT_DURATION);
    hosts.wait_for_cluster(&[1, 2, 3]);
    hosts.wait_for_cluster(&[4, 5, 6]);
}

#[test]
fn new_servers_whose_only_seed_has_the_address_of_a_dead_seed_found_no_second_cluster() {
    let hosts = Hosts::new();
    let mut old_servers = Vec::from([1, 2, 3, 4].map(|host| hosts.start_server(host, host, &[1, 2, 4])));
    hosts.wait_for_cluster(&[1, 2, 3, 4]);
    old_servers.pop();
    hosts.wipe_disk(4);
    let _new_servers = [4, 5, 6].map(|host| hosts.start_server(host, host + 10, &[4]));
    hosts.wait_for_cluster(&[1, 2, 3, 4, 5, 6]);
}

#[test]
fn servers_that_never_bootstrap_join_a_cluster_but_found_none() {
    let hosts = Hosts::new();
    let start_server = |host| {
        let mut command = hosts.build_command(host, host, &[1]);
        command.args(["--bootstrap", "never"]);
        ChildProcess::spawn(command, &[]).unwrap()
    };
    let [seed, _second, _third] = [1, 2, 3].map(start_server);
    wait_until("the seed answers", || hosts.get_client(1).fetch_status().is_ok());
    sleep(CONTACT_DURATION);
    assert_eq!([1, 2, 3].map(|host| hosts.read_metric(host, "framelog_registry_joined")), [0.0; 3]);
    drop(seed);
    let _seed = hosts.start_server(1, 1, &[1]);
    hosts.wait_for_cluster(&[1, 2, 3]);
}

#[test]
fn servers_with_different_seeds_join_and_return_with_empty_disks_or_new_addresses() {
    let hosts = Hosts::new();
    let (first, second) = (hosts.start_server(1, 1, &[]), hosts.start_server(2, 2, &[1, 2]));
    let _third = hosts.start_server(3, 3, &[2]);
    hosts.wait_for_cluster(&[1, 2, 3]);
    sleep(CONTACT_DURATION);
    drop(first);
    hosts.wipe_disk(1);
    let _first = hosts.start_server(1, 1, &[]);
    hosts.wait_for_cluster(&[1, 2, 3]);
    drop(second);
    std::fs::rename(hosts.directory.path().join("2"), hosts.directory.path().join("12")).unwrap();
    let _second = hosts.start_server(12, 2, &[11, 12, 13]);
    hosts.wait_for_cluster(&[1, 12, 3]);
}

#[test]
fn a_second_server_with_the_same_id_takes_no_rooms_until_the_first_stops() {
    let hosts = Hosts::new();
    let mut servers = Vec::from([1, 2, 3].map(|host| hosts.start_server(host, host, &[1, 2])));
    hosts.wait_for_cluster(&[1, 2, 3]);
    let mut command = hosts.build_command(4, 3, &[1, 2]);
    command.args(["--threads", "2"]);
    let _duplicate = ChildProcess::spawn(command, &[]).unwrap();
    let start = Instant::now();
    while start.elapsed() < CONTACT_DURATION {
        hosts.get_client(1).create_room(&build_room_request(), None).unwrap();
        sleep(Duration::from_millis(100));
    }
    assert_eq!(hosts.read_metric(4, "framelog_created_rooms_total"), 0.0);
    assert!(hosts.is_cluster(&[1, 2, 3]) && !hosts.get_client(4).is_ready());
    assert!(hosts.read_log(4).contains("another running server has this --id"));
    let result = hosts.get_client(4).create_room(&build_room_request(), None);
    assert!(matches!(result, Err(ApiCallError::Refused { detail, .. }) if detail.code == "duplicate_server_id"));
    servers.pop();
    hosts.wait_for_cluster(&[1, 2, 4]);
}

#[test]
fn peer_datagrams_have_no_effect_on_a_restarted_server_or_another_server() {
    let hosts = Hosts::new();
    let others = [1, 2].map(|host| hosts.start_server(host, host, &[1]));
    // Server 3 advertises a socket of the test, which records its peer datagrams and forwards them.
    let recorder = UdpSocket::bind(hosts.get_address(3, 0)).unwrap();
    recorder.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
    let mut command = hosts.build_command(3, 3, &[1]);
    command.args(["--peer-advertise", &recorder.local_addr().unwrap().to_string()]);
    let third = ChildProcess::spawn(command, &[]).unwrap();
    let mut recording = Vec::new();
    std::thread::scope(|scope| {
        let workload = scope.spawn(|| {
            hosts.wait_for_cluster(&[1, 2, 3]);
            wait_until("server 3 has led rooms", || {
                _ = hosts.get_client(1).create_room(&build_room_request(), None);
                hosts.read_metric(3, "framelog_created_rooms_total") >= 5.0
            });
        });
        let mut buffer = [0; 2048];
        while !workload.is_finished() {
            let Ok(size) = recorder.recv(&mut buffer) else { continue };
            recorder.send_to(&buffer[..size], hosts.get_address(3, PEER_PORT)).unwrap();
            recording.push(buffer[..size].to_vec());
        }
    });
    drop((others, third));
    hosts.wipe_disk(3);
    for host in [3, 4] {
        let _server = hosts.start_server(host, host, &[1]);
        wait_until("the server answers", || hosts.get_client(host).fetch_status().is_ok());
        sleep(Duration::from_millis(200));
        for datagram in &recording {
            recorder.send_to(datagram, hosts.get_address(host, PEER_PORT)).unwrap();
            sleep(Duration::from_micros(200));
        }
        sleep(Duration::from_millis(300));
        assert_eq!(hosts.get_client(host).fetch_status().unwrap().nodes.len(), 1, "server {host}");
        assert_eq!(hosts.read_metric(host, "framelog_directory_records"), 0.0, "server {host}");
    }
}

#[test]
fn a_server_with_an_empty_disk_joins_no_cluster_until_one_of_its_seeds_runs() {
    let hosts = Hosts::new();
    let [seed, _second, _third, fourth] = [1, 2, 3, 4].map(|host| hosts.start_server(host, host, &[1]));
    hosts.wait_for_cluster(&[1, 2, 3, 4]);
    drop((seed, fourth));
    hosts.wipe_disk(4);
    let _fourth = hosts.start_server(4, 4, &[1]);
    hosts.wait_for_cluster(&[2, 3]);
    assert!(!hosts.get_client(4).is_ready());
    let _seed = hosts.start_server(1, 1, &[1]);
    hosts.wait_for_cluster(&[1, 2, 3, 4]);
}

/// Hosts 1 to 3 restart with empty disks and `later_seeds`, while hosts 4 and 5 keep `seeds`.
fn assert_wiped_seeds_rejoin(seeds: &[u8], later_seeds: &[u8]) {
    let (hosts, wiped_hosts, all_hosts) = (Hosts::new(), [1, 2, 3], [1, 2, 3, 4, 5]);
    let seed_servers = wiped_hosts.map(|host| hosts.start_server(host, host, seeds));
    let _other_servers = [4, 5].map(|host| hosts.start_server(host, host, seeds));
    // A founding needs every seed.
    let removed_seed = seeds.contains(&9).then(|| hosts.start_server(9, 9, seeds));
    hosts.wait_for_cluster(&Vec::from_iter(all_hosts.into_iter().chain(removed_seed.as_ref().map(|_| 9))));
    if let Some(mut server) = removed_seed {
        server.send_signal(rustix::process::Signal::TERM);
        wait_until("host 9 has drained", || server.poll_exit().is_some());
    }
    drop(seed_servers);
    wiped_hosts.into_iter().for_each(|host| hosts.wipe_disk(host));
    hosts.wait_for_cluster(&[4, 5]);
    let _seed_servers = wiped_hosts.map(|host| hosts.start_server(host, host, later_seeds));
    wait_until("the first seed is ready", || hosts.get_client(1).fetch_status().is_ok_and(|status| status.is_ready));
    let nodes = hosts.get_client(1).fetch_status().unwrap().nodes;
    assert_eq!(
        nodes.iter().filter(|node| node.node.client_address.ip() != hosts.get_address(9, 0).ip()).count(),
        all_hosts.len()
    );
    hosts.wait_for_cluster(&all_hosts);
}

#[test]
fn seeds_that_restart_together_with_empty_disks_are_ready_only_in_their_cluster() {
    assert_wiped_seeds_rejoin(&[1, 2, 3], &[1, 2, 3]);
}

#[test]
fn seeds_that_restart_with_empty_disks_and_an_edited_seed_list_are_ready_only_in_their_cluster() {
    assert_wiped_seeds_rejoin(&[1, 2, 3], &[1, 2, 3, 9]);
    assert_wiped_seeds_rejoin(&[1, 2, 9], &[1, 2, 3]);
    assert_wiped_seeds_rejoin(&[1], &[1, 2, 3]);
}

#[test]
fn new_servers_with_several_threads_do_not_join_the_cluster_that_has_the_address_of_a_dead_seed() {
    let (hosts, seeds, other_seeds) = (Hosts::new(), [1, 2], [11]);
    let mut servers = Vec::from([3, 2, 1].map(|host| hosts.start_server(host, host, &seeds)));
    hosts.wait_for_cluster(&[1, 2, 3]);
    servers.pop();
    hosts.wipe_disk(1);
    let _other_servers = [1, 11, 12].map(|host| hosts.start_server(host, host + 20, &other_seeds));
    hosts.wait_for_cluster(&[1, 11, 12]);
    wait_until("host 1 has been rejected", || hosts.read_log(1).contains("ignoring a server of another cluster"));
    // The other cluster's server is now the only seed that answers.
    servers.pop();
    let mut command = hosts.build_command(4, 4, &seeds);
    command.args(["--threads", "3"]);
    servers.push(ChildProcess::spawn(command, &[]).unwrap());
    sleep(CONTACT_DURATION);
    assert!(!hosts.get_client(4).is_ready());
    servers.push(hosts.start_server(2, 2, &seeds));
    hosts.wait_for_cluster(&[2, 3, 4]);
    hosts.wait_for_cluster(&[1, 11, 12]);
}
