//! Retentions that differ between nodes, or end before a replica does.

use crate::network::{Network, RETENTION_MS};

#[test]
fn a_record_keeps_its_retention_on_nodes_with_a_shorter_or_longer_one() {
    for retention_ms in [15_000, 10 * RETENTION_MS] {
        let mut network = Network::new(3, 50);
        network.delay_us = 30_000;
        let room_ids = network.end_rooms(1000, 1000);
        network.run_for_ms(20_000);
        for index in 0..3 {
            network.drain_nodes(&[index]);
            network.nodes[index].retention_ms = retention_ms;
            network.start_node_with_empty_disk(index);
            network.wait_until(3000, |network| network.is_restored(index));
        }
        for index in 0..3 {
            network.start_node(index);
            network.assert_served(index, &room_ids);
            let get_retention_s = |room_id: &_| network.get_archive(index).get_retention_s(*room_id);
            assert!(room_ids.iter().all(|room_id| get_retention_s(room_id) == Some((RETENTION_MS / 1000) as u32)));
        }
    }
}

#[test]
fn an_expired_room_keeps_its_pack_until_its_replica_is_gone() {
    let mut network = Network::new(3, 51);
    let room_ids = network.end_rooms(1, 1000);
    network.run_for_ms(2000);
    for _ in 0..3 {
        network.nodes[0].host.replica_room_ids.clone_from(&room_ids);
        (0..3).for_each(|index| network.expire_rooms(index, &room_ids));
        network.run_for_ms(5000);
        assert!(network.get_archive(0).has_expired(room_ids[0]) && network.count_copies(room_ids[0]) == 0);
        // The next run finds the record with its age, and so does not archive the replica as a new end.
        network.start_node(0);
        assert!(network.get_archive(0).get_age_us(room_ids[0]) > Some(5_000_000));
    }
    network.expire_rooms(0, &room_ids);
    network.wait_until(2000, |network| network.nodes[0].disk.get_used_bytes() == 0);
}

#[test]
fn an_early_expiry_frees_a_pack_that_is_still_open() {
    let mut network = Network::new(3, 52);
    network.nodes[0].retention_ms = 1000 * RETENTION_MS;
    network.start_node(0);
    let room_ids = network.end_rooms(10, 1000);
    network.run_for_ms(2000);
    network.expire_rooms(0, &room_ids);
    network.wait_until(2000, |network| network.nodes[0].disk.get_used_bytes() == 0);
}
