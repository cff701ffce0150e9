//! Handing over all records before an exit.

use framelog_fs::FileSystem;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::network::Network;

#[test]
fn six_of_nine_servers_drain_in_any_order_and_leave_two_copies_of_everything() {
    for seed in 0..40 {
        let mut network = Network::new(9, seed);
        let room_ids = network.end_rooms(200, 2000);
        network.run_for_ms([0, 2000][seed as usize % 2]);
        network.loss_probability = 0.05;
        let mut indices = Vec::from_iter(0..9);
        indices.shuffle(&mut network.random);
        let spread_ms = [1, 30, 1000][seed as usize % 3];
        let drains =
            Vec::from_iter(indices[..6].iter().map(|index| (*index, network.random.random_range(0..spread_ms))));
        let is_complete = |network: &Network| drains.iter().all(|(index, _)| network.nodes[*index].archive.is_none());
        for elapsed_ms in 0..10_000 {
            for &(index, start_ms) in drains.iter().filter(|(_, start_ms)| elapsed_ms >= *start_ms) {
                if elapsed_ms == start_ms {
                    network.begin_drain(index);
                } else if elapsed_ms == start_ms + 300 {
                    // Until gossip has spread, the other nodes count on this one, even if it has exited.
                    network.remove_from_view(index);
                }
                if network.nodes[index].archive.is_some() && network.is_handed_over(index) {
                    network.nodes[index].archive = None;
                }
            }
            network.run_for_ms(u64::from(!is_complete(&network)));
        }
        assert!(is_complete(&network), "seed {seed}");
        assert!(network.has_copies(&room_ids, 2), "seed {seed}");
    }
}

#[test]
fn last_copies_move_first() {
    let mut network = Network::new(9, 20);
    let room_ids = network.end_rooms(3000, 20_000);
    network.run_for_ms(2000);
    for index in 3..9 {
        network.begin_drain(index);
        network.remove_from_view(index);
    }
    let is_safe = |network: &Network, room_id| (0..3).any(|index| network.get_archive(index).contains_room(room_id));
    let safe_ms = network.wait_until(5000, |network| room_ids.iter().all(|room_id| is_safe(network, *room_id)));
    let remaining_ms = network.wait_until(5000, |network| (3..9).all(|index| network.is_handed_over(index)));
    println!("safe after {safe_ms} ms, handed over {remaining_ms} ms later");
    assert!(safe_ms < remaining_ms);
}

#[test]
fn a_drain_of_one_server_waits_for_acknowledgements_and_copies_nothing() {
    let mut network = Network::new(6, 21);
    network.end_rooms(20_000, 0);
    network.run_for_ms(2000);
    network.begin_drain(0);
    network.loss_probability = 1.0;
    network.run_for_ms(1000);
    assert!(!network.is_handed_over(0));
    network.loss_probability = 0.0;
    network.wait_until(500, |network| network.is_handed_over(0));
    assert_eq!(network.get_metrics(0).uploaded_byte_total, 0);
}

#[test]
fn a_drain_is_never_complete_without_a_working_disk_that_stays() {
    let mut network = Network::new(3, 22);
    network.end_rooms(10, 1000);
    network.run_for_ms(2000);
    network.nodes[1].has_hung_disk = true;
    let disk = &network.nodes[2].disk;
    disk.list_files().into_iter().for_each(|(path, _)| disk.remove_file(&path).unwrap());
    network.run_for_ms(3500);
    network.begin_drain(0);
    network.run_for_ms(30_000);
    assert_eq!(network.get_archive(0).count_records_to_hand_over(&network.view), 10);
    network.view.0.clear();
    assert_eq!(network.get_archive(0).count_records_to_hand_over(&network.view), 10);
}

#[test]
fn a_record_whose_replica_was_removed_before_its_write_needs_only_one_other_copy() {
    for remaining_count in [1, 0] {
        let mut network = Network::new(3, 23);
        network.end_rooms(1, 1000);
        network.nodes[0].host.entry_bytes.clear();
        network.begin_drain(0);
        network.remove_from_view(0);
        for index in 1 + remaining_count..3 {
            network.start_node_with_empty_disk(index);
            network.nodes[index].has_hung_disk = true;
        }
        network.run_for_ms(2500);
        assert_eq!(network.is_handed_over(0), remaining_count > 0);
    }
}

#[test]
fn a_peers_verification_counts_as_progress_while_it_advances() {
    let mut network = Network::new(3, 32);
    network.end_rooms(8, 4_000_000);
    network.run_for_ms(3000);
    network.begin_drain(0);
    let has_progress = |network: &mut Network| {
        let start_total = network.get_metrics(0).handover_progress_total;
        network.run_for_ms(150);
        assert!(!network.is_handed_over(0));
        network.get_metrics(0).handover_progress_total > start_total
    };
    assert!(has_progress(&mut network) && has_progress(&mut network));
    (1..3).for_each(|index| network.nodes[index].has_hung_disk = true);
    network.run_for_ms(100);
    assert!(!has_progress(&mut network));
}

#[test]
fn staggered_drains_of_nine_of_twelve_servers_all_complete() {
    for seed in 0..4 {
        let mut network = Network::new(12, seed);
        network.end_rooms(300, 100);
        network.run_for_ms(2000);
        for index in 3..12 {
            network.begin_drain(index);
            network.remove_from_view(index);
            network.run_for_ms(1500);
        }
        network.wait_until(5000, |network| (3..12).all(|index| network.is_handed_over(index)));
        network
            .wait_until(30_000, |network| (0..3).all(|index| network.get_metrics(index).under_replicated_count == 0));
    }
}
