//! Founding, the member table and the group's links, through the changes that a fleet makes without an operator.

use framelog_cluster::ApiRequest;
use framelog_marker::HostMemory;
use framelog_metadata::{Seeds, Status};

use crate::harness::Network;
use crate::lifecycle::{drain_nodes, is_api_complete};

fn get_status(network: &Network, index: usize) -> Status {
    network.nodes[index].registry.as_ref().unwrap().driver.get_status()
}

pub fn find_leader(network: &Network, index: usize) -> usize {
    get_status(network, index).leader_id.unwrap().0 as usize
}

fn list_running(network: &Network) -> Vec<usize> {
    (0..network.nodes.len()).filter(|index| network.nodes[*index].cluster.is_some()).collect()
}

/// Starts a stopped server whose host has lost the disk marker.
fn reboot_server(network: &mut Network, index: usize) {
    network.nodes[index].host_memory = HostMemory::default();
    network.start_node(index);
}

#[track_caller]
pub fn wait_until_ready(network: &mut Network, timeout_ms: u64) {
    let deadline_us = network.now_us + timeout_ms * 1000;
    while let Some(index) =
        list_running(network).into_iter().find(|index| !network.call_node(*index, |cluster, _, _| cluster.is_ready()))
    {
        assert!(network.now_us < deadline_us, "server {index} is not ready: {:?}", get_status(network, index));
        network.run_for_ms(50);
    }
}

/// Asserts that each running server creates a keyed room within `max_duration_ms`, lists all rooms and denies an unknown one.
#[track_caller]
fn assert_creations(network: &mut Network, max_duration_ms: u64) {
    for index in list_running(network) {
        let start_us = network.now_us;
        network.create_room(index, Some(&format!("key at {start_us}"))).unwrap();
        assert!(
            network.now_us - start_us <= max_duration_ms * 1000,
            "server {index} took {} us",
            network.now_us - start_us
        );
        assert!(is_api_complete(network, index), "server {index} refuses requests");
    }
}

#[test]
fn creation_needs_no_operator_after_the_loss_of_any_zone() {
    for (server_count, zone_index) in [3, 6, 12].into_iter().flat_map(|count| (0..3).map(move |zone| (count, zone))) {
        let mut network = Network::new(zone_index as u64).with_servers(server_count);
        (zone_index..server_count).step_by(3).for_each(|index| network.stop_node(index));
        network.run_for_ms(5000);
        assert_creations(&mut network, 1000);
    }
}

#[test]
fn creation_needs_no_operator_during_a_rolling_deploy_with_empty_disks_and_new_ids() {
    for server_count in [3, 4, 12] {
        let mut network = Network::new(1).with_servers(server_count);
        for index in 0..server_count {
            drain_nodes(&mut network, &[index]);
            assert_creations(&mut network, 1000);
            network.config.seed_addresses =
                list_running(&network).iter().map(|index| network.nodes[*index].member.peer_address).collect();
            network.add_server(index % 3, 1);
            wait_until_ready(&mut network, 5000);
        }
        assert_creations(&mut network, 1000);
        let drained_id = network.nodes[0].member.id.node_id;
        assert!(network.call_node(2 * server_count - 1, |cluster, _, _| cluster.has_node_departed(drained_id)));
    }
}

#[test]
fn creation_needs_no_operator_after_a_restart_of_all_servers_even_without_the_seeds() {
    for (server_count, has_rebooted) in [(6, false), (6, true), (15, false), (15, true)] {
        let mut network = Network::new(2).with_servers(server_count);
        (0..3).for_each(|index| drain_nodes(&mut network, &[index]));
        (3..server_count).for_each(|index| network.stop_node(index));
        for index in 3..server_count {
            if has_rebooted { reboot_server(&mut network, index) } else { network.start_node(index) }
        }
        wait_until_ready(&mut network, 10_000);
        assert_creations(&mut network, 1000);
    }
}

#[test]
fn creation_needs_no_operator_while_stopped_machines_of_twelve_return_beside_a_dead_one() {
    for seed in 0..4 {
        let mut network = Network::new(seed).with_servers(12);
        let dead_index = find_leader(&network, 0);
        network.stop_node(dead_index);
        for pair in list_running(&network).chunks(2) {
            pair.iter().for_each(|index| network.stop_node(*index));
            network.run_for_ms(5000);
            assert_creations(&mut network, 1000);
            pair.iter().for_each(|index| reboot_server(&mut network, *index));
            wait_until_ready(&mut network, 10_000);
            assert_creations(&mut network, 1000);
        }
    }
}

#[test]
fn a_server_that_reaches_all_but_the_leader_becomes_ready_and_creates_rooms() {
    for (is_sending_blocked, is_receiving_blocked) in [(true, true), (true, false), (false, true)] {
        let mut network = Network::new(3).with_servers(12);
        let leader = find_leader(&network, 0);
        network.blocked_links.extend(is_sending_blocked.then_some((12, leader)));
        network.blocked_links.extend(is_receiving_blocked.then_some((leader, 12)));
        network.add_server(0, 1);
        wait_until_ready(&mut network, 10_000);
        for _ in 0..5 {
            network.run_for_ms(3000);
            assert_creations(&mut network, 1000);
        }
        assert_eq!(find_leader(&network, 12), leader);
    }
}

#[test]
fn an_empty_seed_with_a_new_id_and_an_unresolved_name_founds_nothing_and_joins_its_members() {
    let mut network = Network::new(4);
    network.config.seed_addresses.truncate(1);
    let mut network = network.with_servers(4);
    let (cluster_id, addresses) = (get_status(&network, 1).cluster_id, network.config.seed_addresses.clone());
    network.stop_node(0);
    (1..4).for_each(|index| network.nodes[index].side = 1);
    network.nodes[0].member.id.node_id.server_id.0 = 100;
    network.start_node_with_empty_disk(0);
    (1..3).for_each(|zone_index| network.add_server(zone_index, 1));
    for index in [0, 4, 5] {
        let seeds = Seeds { addresses: addresses.clone(), has_unresolved_name: true };
        network.call_node(index, |cluster, _, _| cluster.set_seeds(seeds));
    }
    network.run_for_ms(20_000);
    assert_eq!([0, 4, 5].map(|index| get_status(&network, index).cluster_id), [None; 3]);
    (1..4).for_each(|index| network.nodes[index].side = 0);
    wait_until_ready(&mut network, 10_000);
    assert!((0..6).all(|index| get_status(&network, index).cluster_id == cluster_id));
}

/// Asserts that a crash, and a restart 8 s later, cost under 20 messages a node beyond those of 20 idle seconds, and
/// under 25 for the registry's leader. A kind that has become rarer offsets no other.
fn check_restart_cost(server_count: usize) {
    let mut network = Network::new(5).with_servers(server_count);
    wait_until_ready(&mut network, 30_000);
    network.run_for_ms(20_000);
    network.sent_message_counts.clear();
    network.run_for_ms(20_000);
    let idle_counts = std::mem::take(&mut network.sent_message_counts);
    println!("{server_count} idle nodes send {idle_counts:?}");
    let voter_ids = get_status(&network, 0).voter_ids;
    let other_index = (3..server_count).find(|index| voter_ids.iter().all(|id| id.0 as usize != *index)).unwrap();
    let totals = [other_index, find_leader(&network, 0)].map(|index| {
        network.stop_node(index);
        network.run_for_ms(8000);
        reboot_server(&mut network, index);
        network.run_for_ms(12_000);
        wait_until_ready(&mut network, 0);
        let mut counts = std::mem::take(&mut network.sent_message_counts);
        idle_counts.iter().for_each(|(kind, count)| *counts.entry(*kind).or_default() -= count);
        println!("the restart of server {index} adds {counts:?}");
        counts.into_values().map(|count| count.max(0)).sum::<i64>()
    });
    println!("without a vote and as the leader, a restart adds {totals:?} messages");
    assert!(totals[0] < 20 * server_count as i64 && totals[1] < 25 * server_count as i64, "{totals:?}");
}

#[test]
#[ignore = "takes a minute of CPU time"]
fn a_crash_and_a_restart_among_300_nodes_cost_under_25_messages_a_node() {
    check_restart_cost(300);
}

#[test]
#[ignore = "takes ten minutes of CPU time"]
fn deep_a_crash_and_a_restart_among_1000_nodes_cost_under_25_messages_a_node() {
    check_restart_cost(1000);
}

#[test]
fn a_drain_request_applies_only_to_the_run_that_it_was_sent_to() {
    let mut network = Network::new(77).with_servers(4);
    let server_id = network.nodes[3].member.id.node_id.server_id;
    let take_drain_request = |network: &mut Network| network.call_node(3, |cluster, _, _| cluster.take_drain_request());
    network.stop_node(3);
    let request_id = network.send_request(0, ApiRequest::SetDrain { server_id, is_draining: true });
    network.start_node(3);
    network.wait_for_response(request_id);
    assert_eq!(take_drain_request(&mut network), None);
    network.wait_until_converged(5000);
    network.call_api(0, ApiRequest::SetDrain { server_id, is_draining: true });
    assert_eq!(take_drain_request(&mut network), Some(true));
}
