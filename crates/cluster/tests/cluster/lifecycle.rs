//! Who is in the cluster, and why a node has left, through restarts, lost messages and old disks.

mod random_drains;
mod votes;

use framelog_cluster::{ApiRequest, ApiResponse, Cluster, Host};
use framelog_protocol::RoomId;

use crate::handover::{NOT_FOUND, count_unavailable_answers, create_keyed_rooms};
use crate::harness::{Network, build_create_request};

const UNKNOWN_ROOM: ApiRequest = ApiRequest::InspectRoom { room_id: RoomId(7) };

/// Does the replica manager's part of a drain, and returns whether the node may exit.
pub fn poll_drain(network: &mut Network, index: usize) -> bool {
    network.call_node(index, |cluster, _, _| {
        let is_handed_over = cluster.is_archive_handed_over() && cluster.is_directory_handed_over();
        let is_drained = is_handed_over && !cluster.is_needed_by_registry();
        cluster.set_drained(is_drained || is_handed_over && cluster.is_vote_immovable());
        is_drained && cluster.may_exit()
    })
}

/// Returns whether a draining node exits although its drain is incomplete, so that its disk must be kept.
fn must_exit_with_disk(network: &mut Network, index: usize) -> bool {
    network.call_node(index, |cluster, _, _| cluster.is_whole_cluster_leaving() || cluster.must_exit_with_vote())
}

/// Drains the nodes one after another. The last two must keep their disks.
pub fn stop_gradually(network: &mut Network, indices: std::ops::Range<usize>) {
    (indices.start..indices.end - 2).for_each(|index| drain_nodes(network, &[index]));
    (indices.end - 2..indices.end).for_each(|index| drain_node_with_vote(network, index));
}

fn drain_node_with_vote(network: &mut Network, index: usize) {
    network.call_node(index, |cluster, _, _| cluster.begin_drain());
    for _ in 0..60 {
        network.run_for_ms(500);
        assert!(!poll_drain(network, index), "node {index} has completed its drain with a needed vote");
        if must_exit_with_disk(network, index) {
            return exit_nodes(network, &[index]);
        }
    }
    panic!("the drain of node {index} does not end");
}

pub fn drain_nodes(network: &mut Network, indices: &[usize]) {
    indices.iter().for_each(|index| network.call_node(*index, |cluster, _, _| cluster.begin_drain()));
    for _ in 0..60 {
        network.run_for_ms(500);
        if indices.iter().filter(|index| !poll_drain(network, **index)).count() == 0 {
            return exit_nodes(network, indices);
        }
    }
    panic!("the drain of nodes {indices:?} does not end");
}

/// The nodes hand over only if they can.
pub fn exit_nodes(network: &mut Network, indices: &[usize]) {
    for &index in indices {
        network.call_node(index, |cluster, now_us, host| cluster.leave(now_us, host, true));
        network.stop_node(index);
    }
    network.run_for_ms(500);
}

/// Returns whether node `index` binds a new key, denies an unknown room and lists all rooms.
pub fn is_api_complete(network: &mut Network, index: usize) -> bool {
    let key = format!("new key {}", network.now_us);
    let listing = network.call_api(index, ApiRequest::ListRooms { previous_room_id: None, phase: None, limit: 100 });
    matches!(listing, ApiResponse::Rooms(page) if page.is_complete)
        && network.call_api(index, UNKNOWN_ROOM) == NOT_FOUND
        && network.create_room(index, Some(&key)).is_ok()
}

#[track_caller]
fn assert_api_complete(network: &mut Network, indices: impl IntoIterator<Item = usize>) {
    for index in indices {
        assert!(is_api_complete(network, index), "node {index} refuses requests");
    }
}

fn create_ended_rooms(network: &mut Network, room_count: usize) -> Vec<RoomId> {
    let room_ids = create_keyed_rooms(network, room_count);
    room_ids.iter().for_each(|&room_id| _ = network.call_api(0, ApiRequest::EndRoom { room_id }));
    network.run_for_ms(2000);
    room_ids
}

#[test]
fn the_servers_that_exit_last_in_a_full_stop_remember_those_that_handed_nothing_over() {
    let mut network = Network::new(80).with_servers(6);
    let room_ids = create_ended_rooms(&mut network, 100);
    (0..6).for_each(|index| network.call_node(index, |cluster, _, _| cluster.begin_drain()));
    network.run_for_ms(1000);
    exit_nodes(&mut network, &[3, 4, 5]);
    exit_nodes(&mut network, &[0, 1, 2]);
    (0..3).for_each(|index| network.start_node(index));
    network.run_for_ms(1500);
    assert!(count_unavailable_answers(&mut network, 0, &room_ids) > 0);
    (3..6).for_each(|index| network.start_node(index));
    network.run_for_ms(3000);
    assert_eq!(count_unavailable_answers(&mut network, 0, &room_ids), 0);
}

#[test]
fn two_owners_that_wake_from_a_pause_do_not_answer_alone() {
    let mut network = Network::new(81).with_servers(6);
    (4..6).for_each(|index| (network.nodes[index].is_paused, network.nodes[index].side) = (true, 1));
    network.run_for_ms(20_000);
    let room_ids = create_keyed_rooms(&mut network, 60);
    (4..6).for_each(|index| network.nodes[index].is_paused = false);
    assert_eq!(count_unavailable_answers(&mut network, 4, &room_ids), 2 * room_ids.len());
}

#[test]
fn two_owners_that_are_cut_off_from_a_large_cluster_bind_no_key_after_the_others_have_gone_on() {
    let mut network = Network::new(82).with_servers(100);
    network.run_for_ms(15_000);
    (0..2).for_each(|index| network.nodes[index].side = 1);
    network.world.suspected_members.extend(network.nodes[2..].iter().map(|node| node.member.id));
    network.run_for_ms(14_000);
    let build_request = |index| build_create_request(Some(&format!("key {index}")));
    let request_ids = Vec::from_iter((0..2000).map(|index| network.send_request(0, build_request(index))));
    let responses = request_ids.into_iter().map(|request_id| network.wait_for_response(request_id));
    assert_eq!(responses.filter(|response| matches!(response, ApiResponse::Created(_))).count(), 0);
}

#[test]
fn servers_that_are_low_on_disk_space_remember_new_members() {
    let network = Network::new(83).with_servers(3);
    for node in &network.nodes {
        node.disk.set_capacity_bytes(100_000);
        framelog_fs::write_file_atomically(&node.disk, "/ballast".as_ref(), &[0; 93_000]).unwrap();
    }
    let mut network = network.with_servers(3);
    (0..6).for_each(|index| network.stop_node(index));
    (0..3).for_each(|index| network.start_node(index));
    network.run_for_ms(2000);
    assert_eq!(network.call_node(0, |cluster, _, _| cluster.iter_known_members().count()), 6);
}

#[test]
fn a_server_that_returns_with_its_disk_revives_no_drained_server() {
    for has_empty_disks in [false, true] {
        let mut network = Network::new(84).with_servers(9);
        drain_nodes(&mut network, &[3]);
        drain_nodes(&mut network, &[4]);
        network.start_node(4);
        network.run_for_ms(2000);
        drain_nodes(&mut network, &[4, 5, 6, 7, 8]);
        // Gossip stops repeating the handovers, and then drops them.
        network.run_for_ms(10_000);
        network.now_us += 25 * 3600 * 1_000_000;
        network.run_for_ms(10_000);
        for index in 0..3 {
            if has_empty_disks {
                network.start_node_with_empty_disk(index)
            } else {
                network.start_node(index)
            }
            network.run_for_ms(2000);
        }
        network.start_node(3);
        network.run_for_ms(2000);
        assert!(network.call_node(3, |cluster, _, _| cluster.is_ready()));
        assert_api_complete(&mut network, 0..4);
    }
}

#[test]
fn a_node_that_was_cut_off_during_a_drain_learns_of_the_handover() {
    let mut network = Network::new(85).with_servers(5);
    network.nodes[0].side = 1;
    drain_nodes(&mut network, &[4]);
    network.run_for_ms(8000);
    network.nodes[0].side = 0;
    network.run_for_ms(8000);
    assert_api_complete(&mut network, 0..4);
}

#[test]
fn an_earlier_handover_does_not_cover_the_failure_of_a_later_run() {
    let mut network = Network::new(86).with_servers(6);
    drain_nodes(&mut network, &[5]);
    drain_nodes(&mut network, &[4]);
    network.run_for_ms(10_000);
    // No gossip record of node 5 is left, and node 4 has its handover on disk.
    (0..4).for_each(|index| network.start_node(index));
    network.run_for_ms(2000);
    network.start_node_with_empty_disk(5);
    network.run_for_ms(2000);
    network.stop_node(5);
    network.run_for_ms(80_000);
    (0..5).for_each(|index| network.start_node(index));
    network.run_for_ms(15_000);
    let node_id = network.nodes[5].member.id.node_id;
    (0..5).for_each(|index| {
        assert!(!network.call_node(index, |cluster, _, _| cluster.has_node_departed(node_id)), "node {index}")
    });
    network.start_node_with_empty_disk(5);
    network.run_for_ms(2000);
    drain_nodes(&mut network, &[5]);
    assert_api_complete(&mut network, 0..5);
}

#[test]
fn two_servers_that_restart_together_remember_the_third() {
    for is_drained in [false, true] {
        let mut network = Network::new(87).with_servers(3);
        if is_drained {
            drain_nodes(&mut network, &[2])
        } else {
            network.stop_node(2)
        }
        network.run_for_ms(70_000);
        for restart_index in 0..2 {
            (0..2).for_each(|index| network.start_node(index));
            network.run_for_ms(1000);
            assert!(network.call_node(0, |cluster, _, _| cluster.is_ready()));
            network.create_room(1, Some(&format!("key {restart_index}"))).unwrap();
            assert_eq!(network.call_api(0, UNKNOWN_ROOM), NOT_FOUND);
        }
    }
}

#[test]
fn a_server_with_fewer_threads_hands_over_for_the_removed_ones() {
    let mut network = Network::new(88);
    (0..3).for_each(|zone_index| network.add_server(zone_index, 3));
    network.run_for_ms(3000);
    (0..9).for_each(|index| network.stop_node(index));
    network.config.thread_count = 2;
    let staying_nodes = (0..9).filter(|index| index % 3 < 2);
    staying_nodes.clone().for_each(|index| network.start_node(index));
    network.run_for_ms(8000);
    assert_api_complete(&mut network, staying_nodes);
}

#[test]
fn a_minority_that_restarts_alone_does_not_become_ready_by_waiting() {
    let mut network = Network::new(89).with_servers(6);
    network.run_for_ms(1000);
    (0..6).for_each(|index| network.stop_node(index));
    (0..2).for_each(|index| network.start_node(index));
    network.run_for_ms(700_000);
    assert!(!network.call_node(0, |cluster, _, _| cluster.is_ready()));
    assert!(network.call_node(0, |cluster, _, _| !cluster.has_discovered_most_servers()));
    assert!(network.create_room(0, None).is_err());
    crate::registry::recover_registry(&mut network, 0, &[2, 3, 4, 5]).unwrap();
    network.run_for_ms(3000);
    assert!(network.call_node(0, |cluster, _, _| cluster.is_ready()));
}

#[test]
fn an_old_disk_that_names_crashed_servers_causes_no_refusal() {
    let mut network = Network::new(90).with_servers(7);
    drain_nodes(&mut network, &[3]);
    for index in 4..7 {
        network.stop_node(index);
        network.run_for_ms(80_000);
    }
    network.now_us += 25 * 3600 * 1_000_000;
    network.run_for_ms(20_000);
    assert!(is_api_complete(&mut network, 0), "the failures have not expired");
    network.start_node(3);
    network.run_for_ms(5000);
    assert!((0..3).all(|index| is_api_complete(&mut network, index)), "an old disk makes the API refuse requests");
}

#[test]
fn a_drain_that_leaves_one_server_is_a_handover() {
    for is_simultaneous in [false, true] {
        let mut network = Network::new(91).with_servers(3);
        let room_ids = create_ended_rooms(&mut network, 10);
        is_simultaneous.then(|| network.call_node(2, |cluster, _, _| cluster.begin_drain()));
        drain_nodes(&mut network, &[1]);
        drain_node_with_vote(&mut network, 2);
        let mut network = network.with_servers(2);
        // No other server could take their votes.
        crate::registry::recover_registry(&mut network, 0, &[1, 2]).unwrap();
        network.run_for_ms(2000);
        assert_api_complete(&mut network, [0, 3, 4]);
        assert_eq!(count_unavailable_answers(&mut network, 3, &room_ids), 0);
    }
}

#[test]
fn a_power_loss_right_after_a_scale_in_keeps_the_handover() {
    let mut network = Network::new(92).with_servers(5);
    (3..5).for_each(|index| network.call_node(index, |cluster, _, _| cluster.begin_drain()));
    // A drain that lowers the number of voters takes 2 s longer.
    network.run_for_ms(2500);
    for index in 3..5 {
        let start_us = network.now_us;
        while !poll_drain(&mut network, index) {
            network.run_for_ms(1);
        }
        network.call_node(index, |cluster, now_us, host| cluster.leave(now_us, host, true));
        assert!(network.now_us < start_us + 300_000, "the exit was delayed by {} us", network.now_us - start_us);
        network.stop_node(index);
    }
    (0..3).for_each(|index| network.stop_node(index));
    network.run_for_ms(10);
    (0..3).for_each(|index| network.restore_node(index));
    network.run_for_ms(20_000);
    assert!(is_api_complete(&mut network, 0), "the drained server is still awaited");
    let drained_id = network.nodes[4].member.id.node_id;
    assert!(network.call_node(0, |cluster, _, _| cluster.has_node_departed(drained_id)));
}

#[test]
fn the_api_is_complete_beside_a_lost_server_and_its_replacement_with_fewer_threads() {
    let mut network = Network::new(93).with_servers(3);
    network.add_server(0, 3);
    network.run_for_ms(5000);
    (3..6).for_each(|index| network.stop_node(index));
    network.run_for_ms(80_000);
    assert_api_complete(&mut network, 0..3);
    network.config.thread_count = 1;
    network.start_node_with_empty_disk(3);
    network.run_for_ms(10_000);
    assert_api_complete(&mut network, 0..4);
}

#[test]
fn a_node_starts_although_its_peer_file_or_the_wal_of_its_registry_is_unreadable() {
    for path in ["/replays/peers", "/registry/00000000000000000001.wal"] {
        let mut network = Network::new(93).with_servers(3);
        let room_id = network.create_room(0, Some("key")).unwrap().room_id;
        network.nodes[1].disk.set_unreadable_offset(path.as_ref(), Some(0));
        network.restore_node(1);
        network.run_for_ms(5000);
        assert_api_complete(&mut network, 0..3);
        assert_eq!(network.create_room(1, Some("key")).unwrap().room_id, room_id);
        assert!(framelog_fs::read_file(&network.nodes[1].disk, path.as_ref()).is_ok(), "{path} is not replaced");
    }
}

#[test]
fn a_replacement_with_fewer_threads_that_drains_at_once_hands_over_for_all_of_them() {
    for seed in 0..8 {
        let mut network = Network::new(seed).with_servers(3);
        network.add_server(0, 8);
        network.run_for_ms(5000);
        (3..11).for_each(|index| network.stop_node(index));
        network.run_for_ms(30_000);
        network.config.thread_count = 4;
        (3..7).for_each(|index| network.start_node_with_empty_disk(index));
        let is_ready = |cluster: &mut Cluster, _, _: &mut dyn Host| cluster.is_ready();
        let deadline_us = network.now_us + 60_000_000;
        while !(3..7).all(|index| network.call_node(index, is_ready)) {
            assert!(network.now_us < deadline_us, "the replacement is not ready after 60 s, with seed {seed}");
            network.run_for_ms(10);
        }
        (3..7).for_each(|index| network.call_node(index, |cluster, _, _| cluster.begin_drain()));
        network.run_for_ms(100);
        exit_nodes(&mut network, &[3, 4, 5, 6]);
        network.run_for_ms(15_000);
        assert_api_complete(&mut network, 0..3);
    }
}
