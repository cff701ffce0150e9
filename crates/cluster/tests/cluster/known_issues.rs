//! Open bugs of the control plane. Each test asserts the promise, and is expected to fail.

use crate::harness::{Network, get_node_index};
use crate::lifecycle::{drain_nodes, is_api_complete};

#[test]
#[should_panic(expected = "a room has only replicas that no player has reached")]
fn known_issue_no_room_is_placed_only_on_unreached_servers_while_the_others_are_full() {
    let mut network = Network::new(23);
    network.config.room_capacity = 5;
    let mut network = network.with_servers(3);
    assert!(network.create_rooms(0, 50, 200) < 50, "the first three servers are not full");
    network.config.room_capacity = 100;
    let mut network = network.with_servers(3);
    for index in 3..6 {
        network.call_node(index, |cluster, _, _| cluster.get_node_report().is_address_unproven = true);
    }
    network.run_for_ms(1000);
    network.create_rooms(0, 60, 200);
    for room in network.world.rooms.values() {
        let has_reached_replica = room.members.iter().any(|member| get_node_index(member) < 3);
        assert!(has_reached_replica, "a room has only replicas that no player has reached");
    }
}

#[test]
#[should_panic(expected = "an old disk makes the API refuse requests")]
fn known_issue_an_old_disk_that_names_crashed_servers_causes_no_refusal() {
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
