//! Retentions that differ between nodes, or end before a replica does.

use framelog_protocol::RoomId;

use crate::network::{Network, RETENTION_MS};

const REPLAY_BYTES: usize = 40_000;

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

/// Ends five rooms every 10 s, and has node 0 download all to an empty disk. Returns the rooms of each age, oldest first.
fn download_mixed_ages(network: &mut Network) -> Vec<Vec<RoomId>> {
    let end_rooms = |_| {
        let room_ids = network.end_rooms(5, REPLAY_BYTES);
        network.run_for_ms(10_000);
        room_ids
    };
    let groups = Vec::from_iter((0..8).map(end_rooms));
    network.start_node_with_empty_disk(0);
    network.wait_until(3000, |network| network.is_restored(0));
    groups
}

fn expire_everywhere(network: &mut Network, room_ids: &[RoomId]) {
    (0..3).for_each(|index| network.expire_rooms(index, room_ids));
}

/// Returns how many replays of [`REPLAY_BYTES`] the files of node 0 have space for.
fn count_replays_on_disk(network: &Network) -> usize {
    network.nodes[0].disk.get_used_bytes() as usize / REPLAY_BYTES
}

#[test]
fn downloaded_records_leave_the_disk_as_they_expire_and_the_others_move_once() {
    let mut network = Network::new(3, 53);
    let groups = download_mixed_ages(&mut network);
    network.nodes[0].archive.as_mut().unwrap().require_export();
    groups[1].iter().for_each(|room_id| network.nodes[0].archive.as_mut().unwrap().mark_exported(*room_id));
    let mut previous_packs = Vec::new();
    for (index, room_ids) in groups.iter().enumerate() {
        expire_everywhere(&mut network, room_ids);
        network.run_for_ms(5000);
        let (remaining_ids, packs) = (groups[index + 1..].concat(), network.list_files(0, "pack"));
        assert_eq!(count_replays_on_disk(&network), remaining_ids.len(), "after group {index}");
        assert!(index == 0 || packs.iter().all(|pack| previous_packs.contains(pack)));
        previous_packs = packs;
        if index == 0 {
            assert_eq!(network.get_metrics(0).unexported_count, remaining_ids.len() - groups[1].len());
        } else {
            network.start_node(0);
        }
        assert_eq!(network.get_metrics(0).record_count, remaining_ids.len());
        network.assert_served(0, &remaining_ids);
    }
}

#[test]
fn an_early_expiry_of_a_part_of_a_pack_frees_that_part() {
    let mut network = Network::new(3, 54);
    let room_ids = network.end_rooms(60, REPLAY_BYTES);
    network.run_for_ms(2000);
    expire_everywhere(&mut network, &room_ids[..20]);
    network.wait_until(RETENTION_MS / 32 + 8000, |network| count_replays_on_disk(network) == 40);
    network.start_node(0);
    assert_eq!(network.get_metrics(0).record_count, 40);
    network.assert_served(0, &room_ids[20..]);
}

#[test]
fn records_that_expire_in_the_order_of_their_ends_are_not_moved() {
    let mut network = Network::new(3, 55);
    let end_room = |_| {
        network.run_for_ms(500);
        network.end_rooms(1, REPLAY_BYTES)[0]
    };
    let room_ids = Vec::from_iter((0..40).map(end_room));
    network.run_for_ms(2000);
    let packs = network.list_files(0, "pack");
    for room_id in room_ids {
        expire_everywhere(&mut network, &[room_id]);
        network.run_for_ms(500);
        assert!(network.list_files(0, "pack").iter().all(|pack| packs.contains(pack)));
    }
}

#[test]
fn a_power_loss_or_an_expiry_during_a_compaction_loses_no_record_and_leaves_no_expired_one() {
    for fault_delay_ms in (1900..2600).step_by(70) {
        for is_power_loss in [false, true] {
            let mut network = Network::new(3, 56);
            let groups = download_mixed_ages(&mut network);
            network.loss_probability = 1.0;
            expire_everywhere(&mut network, &groups[0]);
            network.run_for_ms(fault_delay_ms);
            if is_power_loss {
                network.nodes[0].disk.tear_unsynced_writes(&mut network.random);
                network.start_node(0);
            }
            let remaining_ids = Vec::from_iter(groups[1..].iter().flat_map(|room_ids| &room_ids[1..]).copied());
            expire_everywhere(&mut network, &groups[0]);
            groups.iter().for_each(|room_ids| expire_everywhere(&mut network, &room_ids[..1]));
            network.run_for_ms(15_000);
            assert_eq!(count_replays_on_disk(&network), remaining_ids.len());
            assert_eq!(network.get_metrics(0).error_total, 0);
            network.start_node(0);
            assert_eq!(network.get_metrics(0).record_count, remaining_ids.len());
            network.assert_served(0, &remaining_ids);
        }
    }
}

#[test]
fn a_compaction_waits_for_disk_space() {
    let mut network = Network::new(3, 57);
    let groups = download_mixed_ages(&mut network);
    network.nodes[0].disk.set_capacity_bytes(60 * REPLAY_BYTES as u64);
    expire_everywhere(&mut network, &groups[0]);
    network.run_for_ms(20_000);
    assert_eq!((count_replays_on_disk(&network), network.get_metrics(0).error_total), (40, 0));
    network.nodes[0].disk.set_capacity_bytes(1 << 40);
    network.wait_until(15_000, |network| count_replays_on_disk(network) == 35);
}

#[test]
fn a_record_that_expires_while_it_is_written_leaves_the_disk() {
    let mut network = Network::new(3, 58);
    network.nodes[0].has_hung_disk = true;
    let room_ids = network.end_rooms(1, REPLAY_BYTES);
    network.run_for_ms(500);
    expire_everywhere(&mut network, &room_ids);
    network.nodes[0].has_hung_disk = false;
    network.run_for_ms(3000);
    assert_eq!((network.get_archive(0).get_result(room_ids[0]), count_replays_on_disk(&network)), (None, 0));
}
