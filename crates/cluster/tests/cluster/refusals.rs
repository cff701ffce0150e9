//! A creation is refused for capacity only if the cluster lacks it, and any other refusal names its own cause.

use framelog_cluster::UnavailableReason;

use crate::harness::{Network, build_create_request, unwrap_creation};

#[test]
fn nearly_idle_nodes_whose_loops_are_preempted_take_rooms_last() {
    let mut network = Network::new(1).with_servers(3);
    (0..2).for_each(|index| network.call_node(index, |cluster, _, _| cluster.set_overloaded(true)));
    network.run_for_ms(500);
    assert_eq!(network.create_rooms(0, 20, 20), 20);
    assert_eq!(network.count_led_rooms(), [0, 0, 20]);
    network.call_node(2, |cluster, _, _| cluster.set_overloaded(true));
    assert_eq!(network.create_rooms(0, 20, 20), 20);
}

#[test]
fn repeated_requests_do_not_fill_an_empty_cluster() {
    let mut network = Network::new(2);
    network.config.room_capacity = 25;
    let mut network = network.with_servers(3);
    network.create_room(0, Some("existing")).unwrap();
    for _ in 0..10 {
        (0..300).for_each(|_| _ = network.send_request(0, build_create_request(Some("existing"))));
        network.create_room(0, None).unwrap();
    }
}

#[test]
fn the_last_load_of_a_silent_server_refuses_no_room() {
    let mut network = Network::new(3);
    for (zone_index, room_capacity) in [25, 25, 1].into_iter().enumerate() {
        network.config.room_capacity = room_capacity;
        network.add_server(zone_index, 1);
    }
    network.run_for_ms(5000);
    network.create_rooms(0, 5, 2);
    assert_eq!(network.create_room(0, None), Err(UnavailableReason::AtCapacity.into()), "server 2 is full");
    network.stop_node(2);
    network.run_for_ms(1000);
    assert_eq!(network.create_rooms(0, 10, 2), 10);
}

#[test]
fn an_overload_that_ends_before_the_registry_answers_refuses_no_room() {
    let mut network = Network::new(4).with_servers(3);
    (0..3).for_each(|index| network.set_overloaded(index, true));
    network.run_for_ms(500);
    let registry = network.nodes[0].registry.take();
    let request_id = network.send_request(0, build_create_request(Some("key")));
    network.run_for_ms(200);
    (0..3).for_each(|index| network.set_overloaded(index, false));
    network.run_for_ms(350);
    network.nodes[0].registry = registry;
    unwrap_creation(network.wait_for_response(request_id)).unwrap();
}

#[test]
fn servers_that_cannot_store_rooms_are_not_reported_as_full() {
    for unusable_count in [2, 3] {
        let mut network = Network::new(5).with_servers(3);
        network.world.unusable_members.extend(network.nodes[..unusable_count].iter().map(|node| node.member.id));
        network.run_for_ms(500);
        let error = network.create_room(2, None).unwrap_err();
        assert!(error.to_string().contains("low on disk space"), "{error}");
    }
}
