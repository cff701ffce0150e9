//! A drain completes only if the registry can go on without the server's vote.

use super::{is_api_complete, must_exit_with_disk, poll_drain};
use crate::harness::Network;

fn begin_drains(network: &mut Network, indices: &[usize]) {
    indices.iter().for_each(|index| network.call_node(*index, |cluster, _, _| cluster.begin_drain()));
}

/// Stops each node of `indices` as soon as its drain is complete. Returns the number of those that still run.
fn run_drains(network: &mut Network, indices: &[usize], duration_ms: u64) -> usize {
    for _ in 0..duration_ms / 10 {
        for &index in indices {
            if network.nodes[index].cluster.is_some() && poll_drain(network, index) {
                network.call_node(index, |cluster, now_us, host| cluster.leave(now_us, host, true));
                network.stop_node(index);
            }
        }
        network.run_for_ms(10);
    }
    indices.iter().filter(|index| network.nodes[**index].cluster.is_some()).count()
}

fn list_voters(network: &mut Network) -> Vec<usize> {
    let voter_ids = network.call_node(0, |cluster, _, _| cluster.get_registry_status().unwrap().voter_ids.clone());
    voter_ids.iter().map(|voter_id| voter_id.0 as usize).collect()
}

#[test]
fn a_scale_in_during_a_network_outage_leaves_a_majority() {
    for outage_ms in [1500, 5000] {
        let (mut network, draining_indices) = (Network::new(1).with_servers(9), [4, 5, 6, 7, 8]);
        begin_drains(&mut network, &draining_indices);
        run_drains(&mut network, &draining_indices, 700);
        (0..9).for_each(|index| network.nodes[index].side = index);
        run_drains(&mut network, &draining_indices, outage_ms);
        (0..9).for_each(|index| network.nodes[index].side = 0);
        assert_eq!(run_drains(&mut network, &draining_indices, 10_000), 0, "outage of {outage_ms} ms");
        assert!(is_api_complete(&mut network, 0), "outage of {outage_ms} ms");
    }
}

#[test]
fn voters_that_drain_while_the_other_servers_are_cut_off_wait_for_them() {
    for partition_ms in [13_000, 70_000] {
        let mut network = Network::new(2).with_servers(7);
        let voter_indices = list_voters(&mut network);
        let draining_indices = &voter_indices[..4];
        draining_indices.iter().for_each(|index| network.nodes[*index].side = 1);
        begin_drains(&mut network, draining_indices);
        run_drains(&mut network, draining_indices, partition_ms);
        draining_indices.iter().for_each(|index| network.nodes[*index].side = 0);
        assert_eq!(run_drains(&mut network, draining_indices, 30_000), 0, "partition of {partition_ms} ms");
        assert!(is_api_complete(&mut network, voter_indices[4]), "partition of {partition_ms} ms");
    }
}

#[test]
fn drains_that_were_blocked_hand_their_votes_to_added_servers() {
    let mut network = Network::new(3).with_servers(3);
    begin_drains(&mut network, &[1, 2]);
    network.run_for_ms(3000);
    (1..3).for_each(|zone_index| network.add_server(zone_index, 1));
    // Rooms can move from then on.
    while (1..3).any(|index| network.call_node(index, |cluster, _, _| cluster.count_staying_servers()) < 2) {
        network.run_for_ms(1);
    }
    assert_eq!(run_drains(&mut network, &[1, 2], 5000), 0);
    assert!(is_api_complete(&mut network, 0));
}

#[test]
fn voters_that_drain_beside_dead_voters_wait_for_their_reboot() {
    for (server_count, dead_indices, draining_indices) in [(3, &[1][..], &[2][..]), (5, &[1, 2], &[3, 4])] {
        let mut network = Network::new(4).with_servers(server_count);
        dead_indices.iter().for_each(|index| network.stop_node(*index));
        network.run_for_ms(5000);
        begin_drains(&mut network, draining_indices);
        run_drains(&mut network, draining_indices, 10_000);
        for &index in dead_indices {
            network.nodes[index].host_memory = Default::default();
            network.start_node(index);
        }
        assert_eq!(run_drains(&mut network, draining_indices, 10_000), 0, "{server_count} servers");
        network.add_server(2, 1);
        network.run_for_ms(5000);
        assert!(is_api_complete(&mut network, 0), "{server_count} servers");
    }
}

#[test]
fn a_voter_that_drains_before_the_death_of_another_is_noticed_waits_for_its_reboot() {
    for delay_ms in [50, 1000, 3000] {
        let mut network = Network::new(6).with_servers(3);
        let leader_id = network.call_node(0, |cluster, _, _| cluster.get_registry_status().unwrap().leader_id.unwrap());
        let [leader_index, dead_index, draining_index] = [0, 1, 2].map(|offset| (leader_id.0 as usize + offset) % 3);
        network.stop_node(dead_index);
        network.run_for_ms(delay_ms);
        begin_drains(&mut network, &[draining_index]);
        assert_eq!(run_drains(&mut network, &[draining_index], 10_000), 1, "delay of {delay_ms} ms");
        network.nodes[dead_index].host_memory = Default::default();
        network.start_node(dead_index);
        assert_eq!(run_drains(&mut network, &[draining_index], 10_000), 0, "delay of {delay_ms} ms");
        network.add_server(2, 1);
        network.run_for_ms(5000);
        assert!(is_api_complete(&mut network, leader_index), "delay of {delay_ms} ms");
    }
}

#[test]
fn servers_that_are_added_after_a_scale_in_to_one_server_get_the_votes() {
    let mut network = Network::new(5).with_servers(3);
    begin_drains(&mut network, &[1, 2]);
    assert_eq!(run_drains(&mut network, &[1, 2], 5000), 1);
    (1..3).for_each(|zone_index| network.add_server(zone_index, 1));
    assert_eq!(run_drains(&mut network, &[1, 2], 10_000), 0);
    assert!(is_api_complete(&mut network, 0), "two drains have completed, and the registry needs their votes");
}

#[test]
fn a_voter_that_drains_after_another_has_crashed_in_its_drain_waits_for_its_reboot() {
    for (crash_delay_ms, drain_delay_ms) in [(30, 50), (150, 500), (400, 2000)] {
        let mut network = Network::new(7).with_servers(3);
        let leader_id = network.call_node(0, |cluster, _, _| cluster.get_registry_status().unwrap().leader_id.unwrap());
        let [leader_index, dead_index, draining_index] = [0, 1, 2].map(|offset| (leader_id.0 as usize + offset) % 3);
        begin_drains(&mut network, &[dead_index]);
        network.run_for_ms(crash_delay_ms);
        network.stop_node(dead_index);
        network.run_for_ms(drain_delay_ms);
        begin_drains(&mut network, &[draining_index]);
        assert_eq!(run_drains(&mut network, &[draining_index], 10_000), 1, "delay of {drain_delay_ms} ms");
        assert!(!must_exit_with_disk(&mut network, draining_index), "delay of {drain_delay_ms} ms");
        network.nodes[dead_index].host_memory = Default::default();
        network.start_node(dead_index);
        assert_eq!(run_drains(&mut network, &[draining_index], 10_000), 0, "delay of {drain_delay_ms} ms");
        network.run_for_ms(2000);
        assert!(is_api_complete(&mut network, leader_index), "delay of {drain_delay_ms} ms");
    }
}
