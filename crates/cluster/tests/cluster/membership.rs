use framelog_cluster::{ApiRequest, ApiResponse, NodeState};
use std::sync::Arc;

use framelog_cluster::RegistryEvent;
use rand::RngExt;

use crate::harness::{Network, build_create_request, unwrap_creation};

#[test]
fn three_servers_create_rooms_within_a_second_of_starting() {
    for seed in 0..20 {
        let mut network = Network::new(seed);
        (0..3).for_each(|zone_index| network.add_server(zone_index, 1));
        network.run_for_ms(900);
        for index in 0..3 {
            assert!(network.call_node(index, |cluster, _, _| cluster.is_ready()));
            network.create_room(index, None).unwrap();
        }
        assert!(network.now_us <= 1_000_000, "seed {seed}: {} us", network.now_us);
    }
}

#[test]
fn a_restarted_node_replaces_its_earlier_run_even_as_the_only_seed() {
    let mut network = Network::new(1);
    network.config.seed_addresses.truncate(1);
    let mut network = network.with_servers(9);
    for downtime_ms in [0, 0, 0, 1000, 1000, 10_000, 10_000] {
        for index in [0, 4] {
            network.stop_node(index);
            network.run_for_ms(downtime_ms);
            network.start_node(index);
            network.wait_until_converged(3000);
        }
    }
}

#[test]
fn a_partition_heals_although_one_side_has_no_seed() {
    for seed in 0..3 {
        let mut network = Network::new(seed).with_servers(30);
        network.loss_probability = 0.02;
        network.nodes[15..].iter_mut().for_each(|node| node.side = 1);
        network.run_for_ms(20_000);
        assert!(network.get_metrics().iter().all(|metrics| metrics.alive_node_count == 15));
        network.nodes.iter_mut().for_each(|node| node.side = 0);
        network.wait_until_converged(10_000);
        network.create_room(20, None).unwrap();
    }
}

#[test]
fn loss_and_a_two_second_silence_remove_no_node() {
    let mut network = Network::new(2).with_servers(30);
    network.loss_probability = 0.05;
    for second in 0..30 {
        network.nodes[7].side = usize::from(second % 10 < 2);
        network.run_for_ms(1000);
        assert!(network.get_metrics().iter().all(|metrics| metrics.alive_node_count == 30), "second {second}");
    }
}

#[test]
fn status_reports_each_nodes_state_and_load() {
    let mut network = Network::new(3).with_servers(60);
    assert_eq!(network.create_rooms(0, 100, 500), 100);
    network.stop_node(5);
    network.call_node(6, |cluster, _, _| cluster.begin_drain());
    network.call_node(7, |cluster, now_us, host| cluster.leave(now_us, host, false));
    network.stop_node(7);
    network.run_for_ms(8000);
    let ApiResponse::Status(status) = network.call_api(9, ApiRequest::GetStatus) else { panic!("expected a status") };
    assert_eq!(status.nodes.len(), 60);
    for (index, (node, led_count)) in status.nodes.iter().zip(network.count_led_rooms()).enumerate() {
        let expected = match index {
            5 | 7 => (NodeState::Down, None),
            6 => (NodeState::Draining, Some((led_count as u32, false))),
            _ => (NodeState::Alive, Some((led_count as u32, true))),
        };
        assert_eq!((node.state, node.load.map(|load| (load.led_room_count, load.is_accepting_rooms))), expected);
    }
}

#[test]
fn status_reports_no_accepting_node_once_the_cluster_refuses_rooms() {
    let mut network = Network::new(3).with_servers(6);
    while network.create_rooms(0, 100, 500) > 0 {
        network.run_for_ms(2000);
    }
    let ApiResponse::Status(status) = network.call_api(0, ApiRequest::GetStatus) else { panic!("expected a status") };
    assert_eq!(Vec::from_iter(status.nodes.iter().map(|node| node.load.unwrap().is_accepting_rooms)), [false; 6]);
}

#[test]
fn corrupt_messages_cause_no_panic() {
    let mut network = Network::new(4).with_servers(6);
    for step in 0..3000 {
        network.send_request(step % 6, build_create_request(None));
        network.run_for_ms(1);
        // The harness rejects rooms with invented members, so the copies go to a node that is replaced at once.
        let mut isolated = Network::new(step as u64);
        isolated.add_server(0, 1);
        let status = Arc::new(network.nodes[0].registry.as_ref().unwrap().driver.get_status());
        isolated.call_node(0, |cluster, now_us, host| {
            cluster.handle_registry_event(now_us, host, RegistryEvent::Status(status))
        });
        for (sender, _, bytes, _) in network.world.messages.iter().take(8) {
            let mut bytes = bytes.clone();
            let index = isolated.rng.random_range(0..bytes.len());
            bytes[index] = isolated.rng.random();
            isolated.call_node(0, |cluster, now_us, host| {
                cluster.handle_message(now_us, host, sender, &bytes);
                cluster.handle_message(now_us, host, sender, &bytes[..index]);
                cluster.handle_handshake(now_us, &bytes);
                cluster.advance(now_us, host);
            });
        }
        assert!(isolated.world.rooms.is_empty());
    }
}

#[test]
fn a_restarted_node_tells_a_drained_server_from_a_dead_one() {
    let mut network = Network::new(70).with_servers(7);
    let [drained_id, dead_id] = [5, 6].map(|index| network.nodes[index].member.id.node_id);
    crate::lifecycle::drain_nodes(&mut network, &[5]);
    network.stop_node(6);
    network.run_for_ms(1000);
    network.start_node(0);
    for _ in 0..100 {
        network.run_for_ms(100);
        assert!(!network.call_node(0, |cluster, _, _| cluster.has_node_departed(dead_id)));
    }
    assert!(network.call_node(0, |cluster, _, _| cluster.has_node_departed(drained_id)));
}

#[test]
#[ignore = "takes 30 s of CPU time"]
fn slow_cold_start_of_400_servers_on_shared_cores_ends_within_30_seconds() {
    let mut network = Network::new(8);
    // About four times the traffic of the idle cluster.
    network.max_step_cost = 100;
    (0..400).for_each(|index| network.add_server(index % 3, 1));
    network.run_for_ms(30_000);
    assert!(network.get_metrics().iter().all(|metrics| metrics.alive_node_count == 400));
    (0..10).for_each(|index| _ = network.create_room(40 * index, Some(&format!("key {index}"))).unwrap());
}

/// Sends ten requests with new keys in each second, and returns how many fail.
fn count_refused_keys(network: &mut Network, duration_s: usize) -> usize {
    let send_request = |index| {
        network.run_for_ms(100);
        network.send_request(10 + index, build_create_request(Some(&format!("key {}", network.now_us))))
    };
    let request_ids = Vec::from_iter((0..10 * duration_s).map(send_request));
    request_ids.into_iter().filter(|id| unwrap_creation(network.wait_for_response(*id)).is_err()).count()
}

fn check_cold_start(server_count: usize, message_cost_us: u64) {
    let mut network = Network::new(9);
    network.message_cost_us = message_cost_us;
    (0..server_count).for_each(|index| network.add_server(index % 3, 1));
    let refused_count = count_refused_keys(&mut network, 15);
    println!("{refused_count} of 150 keys were refused in the first 15 s");
    for _ in 0..5 {
        assert_eq!(count_refused_keys(&mut network, 1), 0, "after the start");
        let min_alive_count = network.get_metrics().iter().map(|metrics| metrics.alive_node_count).min();
        assert_eq!(min_alive_count, Some(server_count), "an overloaded node is listed as down");
    }
    network.stop_node(0);
    assert_eq!(count_refused_keys(&mut network, 5), 0, "after a crash");
    network.nodes[3].is_paused = true;
    assert_eq!(count_refused_keys(&mut network, 2), 0, "during a pause");
}

#[test]
fn a_cold_start_of_200_slow_servers_binds_keys_within_15_seconds() {
    // A message to every node takes as long as in the test of 1,000 servers.
    check_cold_start(200, 540);
}

#[test]
#[ignore = "takes two minutes of CPU time"]
fn a_cold_start_of_1000_servers_binds_keys_within_15_seconds() {
    // The packet rate that single-core virtual machines reached. See journal/scale/forming-a-large-cluster.md.
    check_cold_start(1000, 108);
}
