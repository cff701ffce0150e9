//! Retentions that differ between nodes, or end before a replica does.

use crate::network::{Network, RETENTION_MS};

#[test]
fn a_rolling_restart_that_lowers_the_retention_copies_no_expired_record() {
    let mut network = Network::new(3, 50);
    network.delay_us = 30_000;
    network.end_rooms(1000, 1000);
    network.run_for_ms(20_000);
    let room_ids = network.end_rooms(10, 1000);
    for index in 0..3 {
        network.drain_nodes(&[index]);
        network.nodes[index].retention_ms = 15_000;
        network.start_node_with_empty_disk(index);
        network.wait_until(3000, |network| network.is_restored(index));
        assert!(network.nodes[index].disk.get_used_bytes() < 20_000);
        network.assert_served(index, &room_ids);
    }
}

#[test]
fn an_expired_room_is_remembered_across_restarts_until_its_replica_is_gone() {
    let mut network = Network::new(3, 51);
    let room_ids = network.end_rooms(1, 1000);
    for duration_ms in [RETENTION_MS + 10_000, 5000, 5000] {
        network.nodes[0].host.replica_room_ids.clone_from(&room_ids);
        network.run_for_ms(duration_ms);
        assert!(network.get_archive(0).has_expired(room_ids[0]) && network.count_copies(room_ids[0]) == 0);
        network.start_node(0);
    }
    network.wait_until(2000, |network| network.nodes[0].disk.get_used_bytes() == 0);
}
