//! Restoring three copies.

use crate::network::{Network, RETENTION_MS};

fn count_uploaded_bytes(network: &Network) -> u64 {
    (0..network.nodes.len()).map(|index| network.get_metrics(index).uploaded_byte_total).sum()
}

#[test]
fn a_deploy_with_empty_disks_that_waits_for_each_restoration_keeps_records_until_their_retention_ends() {
    for node_count in [3, 9] {
        let mut network = Network::new(node_count, 10);
        network.loss_probability = 0.05;
        let room_ids = [network.end_rooms(300, 3000), network.end_rooms(1, 2_500_000)].concat();
        network.run_for_ms(500);
        for index in 0..node_count {
            network.start_node_with_empty_disk(index);
            network.wait_until(5000, |network| network.is_restored(index));
            assert!(room_ids.iter().all(|room_id| network.count_copies(*room_id) == 3));
        }
        let local_room_ids = Vec::from_iter(network.get_archive(0).iter_stored_rooms());
        network.assert_served(0, &local_room_ids);
        network.run_for_ms(RETENTION_MS - network.now_us / 1000 - 1);
        assert!(network.has_copies(&room_ids, 3));
        network.run_for_ms(4000);
        for index in 0..node_count {
            let archive = network.get_archive(index);
            assert!(archive.iter_stored_rooms().all(|room_id| archive.get_lifetime_us(room_id) == Some(0)));
            network.expire_rooms(index, &room_ids);
        }
        network.wait_until(2000, |network| network.nodes.iter().all(|node| node.disk.get_used_bytes() == 0));
    }
}

#[test]
fn a_restart_with_the_disk_copies_nothing_and_a_lost_server_is_replaced_in_its_zone() {
    let mut network = Network::new(9, 11);
    let room_ids = network.end_rooms(300, 1000);
    network.run_for_ms(2000);
    network.stop_node(4);
    network.run_for_ms(15_000);
    network.start_node(4);
    network.wait_until(200, |network| network.is_restored(4));
    assert_eq!(count_uploaded_bytes(&network), 0);
    network.stop_node(4);
    assert!(network.get_metrics(0).under_replicated_count > 0);
    assert!(network.wait_until(21_000, |network| network.has_copies(&room_ids, 3)) >= 20_000);
    network.run_for_ms(2000);
    assert_eq!(network.get_metrics(1).record_count + network.get_metrics(7).record_count, room_ids.len());
    assert!((0..9).all(|index| index == 4 || network.get_metrics(index).under_replicated_count == 0));
}

#[test]
fn a_last_copy_is_duplicated_at_once() {
    let mut network = Network::new(6, 12);
    let room_ids = network.end_rooms(100, 1000);
    network.run_for_ms(2000);
    [1, 2, 4, 5].into_iter().for_each(|index| network.stop_node(index));
    assert!(!network.is_restored(0));
    network.wait_until(300, |network| network.has_copies(&room_ids, 2) && network.is_restored(0));
}

#[test]
fn a_holder_whose_disk_hangs_or_is_full_is_replaced() {
    for has_hung_disk in [true, false] {
        let mut network = Network::new(6, 13);
        network.nodes[0].has_hung_disk = has_hung_disk;
        network.nodes[0].disk.set_capacity_bytes(0);
        let room_ids = network.end_rooms(50, 1000);
        network.wait_until(25_000, |network| network.has_copies(&room_ids, 3));
    }
}

#[test]
fn a_replica_that_lacks_entries_gets_a_copy() {
    let mut network = Network::new(3, 14);
    let room_ids = network.end_rooms(5, 1000);
    network.nodes[0].host.entry_bytes.clear();
    network.wait_until(1500, |network| network.has_copies(&room_ids, 3));
    assert!(!network.get_archive(0).needs_entries(room_ids[0]));
}

#[test]
fn a_corrupt_copy_is_not_spread_and_is_replaced_without_a_request_for_it() {
    for is_peer_wiped in [false, true] {
        let mut network = Network::new(3, 15);
        let room_ids = network.end_rooms(3, 1_500_000);
        network.run_for_ms(2000);
        network.nodes[0].disk.flip_bit(&network.list_files(0, "pack")[0], 8 * 1_400_000);
        network.start_node(0);
        if is_peer_wiped {
            network.start_node_with_empty_disk(1);
        }
        network.run_for_ms(3000);
        assert_eq!(network.get_metrics(0).error_total, 1);
        network.loss_probability = 1.0;
        for index in 0..3 {
            network.start_node(index);
            network.assert_served(index, &room_ids);
        }
    }
}

#[test]
fn a_node_downloads_near_the_file_budget_unless_it_is_busy() {
    let cases = [(0, 0.0, false, 45..64), (15_000, 0.0, false, 25..64), (0, 0.02, false, 15..64), (0, 0.0, true, 4..9)];
    for (delay_us, loss_probability, is_busy, expected_megabytes_per_s) in cases {
        let mut network = Network::new(3, 16);
        network.end_rooms(400, 75_000);
        network.run_for_ms(2000);
        (network.delay_us, network.loss_probability) = (delay_us, loss_probability);
        network.start_node_with_empty_disk(0);
        network.nodes[0].host.is_busy = is_busy;
        let megabytes_per_s = 400 * 75 / network.wait_until(10_000, |network| network.is_restored(0));
        println!("{delay_us} µs delay, {loss_probability} loss, is_busy = {is_busy}: {megabytes_per_s} MB/s");
        assert!(expected_megabytes_per_s.contains(&megabytes_per_s));
    }
}

#[test]
fn a_server_with_a_new_id_is_restored_only_with_the_copies_of_its_predecessor() {
    let mut network = Network::new(4, 17);
    network.stop_node(3);
    let room_ids = network.end_rooms(20, 1000);
    network.run_for_ms(2000);
    network.stop_node(0);
    network.start_node(3);
    network.wait_until(21_000, |network| network.is_restored(3));
    assert!(network.has_copies(&room_ids, 3));
}

#[test]
fn neither_a_full_disk_nor_a_record_without_an_intact_copy_blocks_the_restoration_of_another_node() {
    let mut network = Network::new(3, 18);
    network.nodes[2].disk.set_capacity_bytes(0);
    let room_ids = network.end_rooms(3, 1000);
    network.run_for_ms(2000);
    network.nodes[1].disk.flip_bit(&network.list_files(1, "pack")[0], 0);
    network.start_node_with_empty_disk(0);
    network.wait_until(3000, |network| network.is_restored(0));
    network.assert_served(0, &room_ids[1..]);
}

#[test]
fn replacing_servers_with_full_disks_in_turn_keeps_their_unwritten_records() {
    for index_offset in [0, 3] {
        let mut network = Network::new(6, 31);
        (3..6).for_each(|index| network.stop_node(index));
        (0..3).for_each(|index| network.nodes[index].disk.set_capacity_bytes(0));
        let room_ids = Vec::from_iter((0..600).map(framelog_protocol::RoomId));
        room_ids.iter().for_each(|room_id| network.end_room(*room_id, [0, 1, 2], 1000));
        network.run_for_ms(5000);
        assert!((0..3).all(|index| network.is_restored(index)));
        for index in 0..3 {
            network.stop_node(index);
            network.start_node_with_empty_disk(index + index_offset);
            network.wait_until(30_000, |network| network.is_restored(index + index_offset));
        }
        assert!(network.has_copies(&room_ids, 2), "index_offset={index_offset}");
        network.assert_served(index_offset, &room_ids);
    }
}

#[test]
fn servers_with_full_disks_acknowledge_their_stored_records_after_a_restart() {
    let mut network = Network::new(3, 33);
    network.end_rooms(10, 1000);
    network.run_for_ms(2000);
    for index in 0..3 {
        network.start_node(index);
        network.nodes[index].disk.set_capacity_bytes(0);
    }
    network.end_rooms(10, 1000);
    network.loss_probability = 1.0;
    network.run_for_ms(1000);
    network.loss_probability = 0.0;
    network.wait_until(10_000, |network| (0..3).all(|index| network.is_restored(index)));
}

#[test]
fn a_restart_during_distant_offers_delays_a_copy_by_one_transfer_timeout() {
    for restart_delay_ms in (100..500).step_by(10) {
        let mut network = Network::new(3, 14);
        network.delay_us = 117_000;
        let room_ids = network.end_rooms(1, 1000);
        network.run_for_ms(2000);
        network.start_node_with_empty_disk(2);
        network.run_for_ms(restart_delay_ms);
        // The offers in flight reserve the record for a transfer that its sender has ended.
        network.start_node_with_empty_disk(2);
        network.wait_until(4500, |network| network.has_copies(&room_ids, 3));
    }
}

#[test]
fn a_corrupt_fourth_copy_is_replaced() {
    // The first offers of the returning node are answered before or after it finds the corruption, or while it is down.
    for (delay_us, hung_disk_ms, is_listed) in [(0, 0, true), (30_000, 0, true), (0, 1500, true), (0, 0, false)] {
        let mut network = Network::new(4, 34);
        let room_ids = network.end_rooms(5, 1000);
        network.run_for_ms(2000);
        network.stop_node(0);
        network.run_for_ms(25_000);
        assert!(network.has_copies(&room_ids, 3));
        network.nodes[0].disk.flip_bit(&network.list_files(0, "pack")[0], 8 * 20);
        network.delay_us = delay_us;
        network.start_node(0);
        network.nodes[0].has_hung_disk = true;
        network.run_for_ms(hung_disk_ms);
        network.nodes[0].has_hung_disk = false;
        if !is_listed {
            network.remove_from_view(0);
            network.run_for_ms(3000);
            network.view.0.push(network.nodes[0].member);
        }
        network.wait_until(1000, |network| network.get_metrics(0).error_total == 1);
        network.wait_until(if is_listed { 1000 } else { 11_000 }, |network| network.has_copies(&room_ids, 4));
        network.wait_until(1000, |network| (0..4).all(|index| network.get_metrics(index).under_replicated_count == 0));
        network.start_node(0);
        network.assert_served(0, &room_ids);
    }
}
