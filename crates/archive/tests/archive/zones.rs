//! The copies of a record span the running zones. Node `index` is in zone `index % 3`.

use std::collections::BTreeSet;

use framelog_protocol::RoomId;

use crate::network::Network;

const ROOM_ID: RoomId = RoomId(1);

fn count_zones(network: &Network, room_id: RoomId) -> usize {
    let has_copy = |index: &usize| {
        let archive = network.nodes[*index].archive.as_ref();
        archive.is_some_and(|archive| archive.iter_stored_rooms().any(|stored_id| stored_id == room_id))
    };
    BTreeSet::from_iter((0..network.nodes.len()).filter(has_copy).map(|index| index % 3)).len()
}

/// Returns nine nodes, of which only those of zone 0 run and have [`ROOM_ID`].
fn create_room_in_one_zone(seed: u64) -> Network {
    let mut network = Network::new(9, seed);
    (0..9).filter(|index| index % 3 != 0).for_each(|index| network.stop_node(index));
    network.end_room(ROOM_ID, [0, 3, 6], 1000);
    network.run_for_ms(2000);
    network
}

#[test]
fn copies_in_any_three_nodes_spread_to_three_zones() {
    let mut network = Network::new(9, 40);
    let index_masks = Vec::from_iter((0..1u64 << 9).filter(|mask| mask.count_ones() == 3));
    for &mask in &index_masks {
        let indices = Vec::from_iter((0..9).filter(|index| mask >> index & 1 == 1));
        network.end_room(RoomId(mask), indices.try_into().unwrap(), 1000);
    }
    assert!(network.get_metrics(0).under_replicated_count > 0);
    network.run_for_ms(3000);
    for mask in index_masks {
        let replica_zone_count = (0..3).filter(|zone| mask >> zone & 0b1001001 != 0).count();
        assert_eq!(count_zones(&network, RoomId(mask)), 3, "mask {mask:#b}");
        assert_eq!(network.count_copies(RoomId(mask)), 6 - replica_zone_count, "mask {mask:#b}");
    }
    assert!((0..9).all(|index| network.get_metrics(index).under_replicated_count == 0));
}

#[test]
fn no_node_is_restored_while_a_record_is_in_one_of_several_zones() {
    let mut network = create_room_in_one_zone(41);
    network.start_node(1);
    network.loss_probability = 1.0;
    network.run_for_ms(10_000);
    assert!(!network.is_restored(1));
    network.loss_probability = 0.0;
    network.wait_until(2000, |network| network.is_restored(1));
    assert_eq!(count_zones(&network, ROOM_ID), 2);
}

#[test]
fn a_drain_leaves_copies_in_two_zones() {
    let mut network = Network::new(9, 42);
    network.end_room(ROOM_ID, [0, 3, 1], 1000);
    network.drain_nodes(&[1, 4, 7]);
    assert_eq!(count_zones(&network, ROOM_ID), 2);
}

#[test]
fn a_zone_that_returns_with_its_disks_after_a_replacement_gets_no_further_copy() {
    let mut network = Network::new(9, 43);
    let room_ids = network.end_rooms(100, 1000);
    network.run_for_ms(2000);
    [0, 3, 6].into_iter().for_each(|index| network.stop_node(index));
    network.wait_until(22_000, |network| network.has_copies(&room_ids, 3));
    network.run_for_ms(1000);
    [0, 3, 6].into_iter().for_each(|index| network.start_node(index));
    network.run_for_ms(3000);
    assert!(room_ids.iter().all(|room_id| network.count_copies(*room_id) == 4));
}

#[test]
fn a_zone_whose_disks_are_full_blocks_no_drain() {
    let mut network = Network::new(9, 44);
    network.end_room(ROOM_ID, [0, 3, 1], 1000);
    for index in [2, 5, 8] {
        network.nodes[index].disk.set_capacity_bytes(0);
    }
    network.begin_drain(1);
    [1, 4, 7].into_iter().for_each(|index| network.remove_from_view(index));
    network.wait_until(15_000, |network| network.is_handed_over(1));
}

#[test]
fn a_node_that_is_low_on_disk_space_takes_no_fourth_copy() {
    let mut network = create_room_in_one_zone(45);
    network.start_node(1);
    network.nodes[1].host.is_low_on_disk_space = true;
    network.run_for_ms(30_000);
    assert_eq!(network.count_copies(ROOM_ID), 3);
    network.nodes[1].host.is_low_on_disk_space = false;
    network.wait_until(21_000, |network| count_zones(network, ROOM_ID) == 2);
}

#[test]
fn a_lost_zone_is_replaced_only_within_the_budget_but_a_last_copy_is_always_copied() {
    let mut network = Network::new(6, 46);
    network.end_room(ROOM_ID, [0, 1, 2], 100_000);
    network.run_for_ms(2000);
    let set_budgets = |network: &mut Network, byte_count| {
        let archives = network.nodes.iter_mut().filter_map(|node| node.archive.as_mut());
        archives.for_each(|archive| archive.set_optional_copy_budget(byte_count));
    };
    set_budgets(&mut network, 50_000);
    [2, 5].into_iter().for_each(|index| network.stop_node(index));
    network.run_for_ms(30_000);
    assert_eq!(network.count_copies(ROOM_ID), 2);
    network.stop_node(1);
    network.wait_until(2000, |network| network.count_copies(ROOM_ID) == 2);
    set_budgets(&mut network, 200_000);
    network.wait_until(45_000, |network| network.count_copies(ROOM_ID) == 3);
}
