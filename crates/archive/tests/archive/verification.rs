//! A copy counts for a drain or for readiness only after its holder has read it back.

use framelog_fs::FileSystem;

use crate::network::Network;

#[test]
fn a_drain_replaces_a_staying_copy_that_was_damaged_since_the_last_scan() {
    for (extension, is_removed) in [("pack", false), ("index", false), ("pack", true), ("index", true)] {
        let mut network = Network::new(3, 30);
        let room_ids = network.end_rooms(200, 20_000);
        network.run_for_ms(5000);
        let path = network.list_files(2, extension).remove(0);
        match is_removed {
            true => network.nodes[2].disk.remove_file(&path).unwrap(),
            false => network.nodes[2].disk.flip_bit(&path, 8 * 500),
        }
        network.drain_nodes(&[0, 1]);
        network.start_node(2);
        network.assert_served(2, &room_ids);
    }
}

#[test]
fn a_node_whose_index_is_newer_than_its_pack_is_restored_only_with_intact_copies() {
    let mut network = Network::new(3, 31);
    let room_ids = network.end_rooms(200, 100_000);
    network.run_for_ms(5000);
    let mut pack = network.nodes[0].disk.open_file(&network.list_files(0, "pack")[0]).unwrap();
    pack.truncate(pack.get_length().unwrap() / 2).unwrap();
    network.start_node(0);
    network.wait_until(3000, |network| network.is_restored(0));
    [1, 2].into_iter().for_each(|index| network.stop_node(index));
    network.assert_served(0, &room_ids);
}

#[test]
fn the_scan_rewrites_the_only_copy_of_a_record_whose_index_entry_is_corrupt() {
    let mut network = Network::new(3, 32);
    network.loss_probability = 1.0;
    let room_ids = network.end_rooms(3, 1000);
    network.run_for_ms(100);
    network.start_node(0);
    network.nodes[0].disk.flip_bit(&network.list_files(0, "index")[0], 45);
    network.run_for_ms(1000);
    network.assert_served(0, &room_ids);
    network.start_node(0);
    network.assert_served(0, &room_ids);
}
