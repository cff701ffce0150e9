use framelog_cluster::{ApiError, ApiRequest, ApiResponse};
use framelog_fs::read_file;
use framelog_protocol::RoomId;

use crate::harness::{Network, TestNode, build_replay};
use crate::room_api::{create_ended_room, download_replay};

fn create_replays(network: &mut Network, room_count: usize) -> Vec<RoomId> {
    let room_ids = (0..room_count).map(|_| create_ended_room(network).room_id).collect();
    network.run_for_ms(3000);
    room_ids
}

/// Returns the time until no node reports a missing copy.
#[track_caller]
fn wait_until_replicated(network: &mut Network) -> u64 {
    let start_us = network.now_us;
    while network.get_metrics().iter().any(|metrics| metrics.under_replicated_replay_count > 0) {
        assert!(network.now_us < start_us + 40_000_000, "replays are under-replicated after 40 s");
        network.run_for_ms(10);
    }
    (network.now_us - start_us) / 1000
}

fn count_copies(network: &Network, room_id: RoomId) -> usize {
    let replay = build_replay(room_id);
    // Each block of 32 KiB is followed by its checksum.
    let is_copy =
        |bytes: &[u8]| bytes.chunks(32_776).zip(replay.chunks(32_768)).all(|(stored, block)| stored.starts_with(block));
    let has_copy = |node: &&TestNode| {
        let mut packs = node.list_packs().into_iter().map(|path| read_file(&node.disk, &path).unwrap());
        node.cluster.is_some() && packs.any(|pack| pack.chunks_exact(replay.len() + 3 * 8).any(is_copy))
    };
    network.nodes.iter().filter(has_copy).count()
}

#[test]
fn replays_outlast_a_rolling_restart_with_empty_disks_until_their_retention_ends() {
    for server_count in [3, 6, 12] {
        let mut network = Network::new(50);
        network.config.replay_retention_s = 100;
        let mut network = network.with_servers(server_count);
        let room_ids = create_replays(&mut network, 20);
        network.loss_probability = 0.02;
        for zone_index in 0..3 {
            (zone_index..server_count).step_by(3).for_each(|index| network.start_node_with_empty_disk(index));
            network.wait_until_converged(5000);
            wait_until_replicated(&mut network);
            assert!(room_ids.iter().all(|room_id| count_copies(&network, *room_id) >= 3), "{server_count} servers");
            crate::members::wait_until_ready(&mut network, 3000);
        }
        (0..server_count).for_each(|index| network.start_node(index));
        network.run_for_ms(100_000 - network.now_us / 1000);
        for room_id in &room_ids {
            assert_eq!(download_replay(&mut network, 0, *room_id), Ok(build_replay(*room_id)));
        }
        network.run_for_ms(15_000);
        assert_eq!(download_replay(&mut network, 0, room_ids[0]), Err(ApiError::RoomNotFound));
        assert!(network.nodes.iter().all(|node| node.list_packs().is_empty()), "{server_count} servers");
    }
}

#[test]
fn the_copies_of_a_lost_server_are_replaced_and_those_of_a_restarted_one_are_not() {
    let mut network = Network::new(51).with_servers(9);
    let room_ids = create_replays(&mut network, 30);
    network.stop_node(4);
    network.run_for_ms(10_000);
    network.start_node(4);
    network.run_for_ms(30_000);
    assert!(room_ids.iter().all(|room_id| count_copies(&network, *room_id) == 3));
    network.stop_node(4);
    network.run_for_ms(8000);
    assert!(room_ids.iter().any(|room_id| count_copies(&network, *room_id) == 2));
    wait_until_replicated(&mut network);
    assert!(room_ids.iter().all(|room_id| count_copies(&network, *room_id) == 3));
}

#[test]
fn servers_that_drain_together_hand_over_their_replays() {
    let mut network = Network::new(52).with_servers(3);
    let room_ids = create_replays(&mut network, 20);
    let mut network = network.with_servers(3);
    (0..3).for_each(|index| network.call_node(index, |cluster, _, _| cluster.begin_drain()));
    network.run_for_ms(100);
    for index in 0..3 {
        while !network.call_node(index, |cluster, _, _| cluster.is_archive_handed_over()) {
            assert!(network.now_us < 20_000_000, "node {index} has not handed over its replays");
            network.run_for_ms(10);
        }
        network.call_node(index, |cluster, now_us, host| cluster.leave(now_us, host, false));
        network.stop_node(index);
    }
    assert!(room_ids.iter().all(|room_id| count_copies(&network, *room_id) >= 2));
    wait_until_replicated(&mut network);
    assert!(room_ids.iter().all(|room_id| count_copies(&network, *room_id) == 3));
}

#[test]
fn a_corrupt_replay_is_neither_served_nor_copied_and_is_replaced() {
    for (corrupt_index, is_restarted) in [(0, false), (1, false), (2, false), (0, true), (1, true), (2, true)] {
        let mut network = Network::new(54).with_servers(3);
        let room_id = create_replays(&mut network, 1)[0];
        network.run_for_ms(2000);
        network.nodes[corrupt_index].disk.flip_bit(&network.nodes[corrupt_index].list_packs()[0], 8 * 40_000);
        if is_restarted {
            network.start_node(corrupt_index);
            network.start_node_with_empty_disk((corrupt_index + 1) % 3);
            network.wait_until_converged(5000);
        }
        for index in 0..3 {
            assert_eq!(download_replay(&mut network, index, room_id), Ok(build_replay(room_id)));
        }
        wait_until_replicated(&mut network);
        assert_eq!(count_copies(&network, room_id), 3, "node {corrupt_index}, is_restarted = {is_restarted}");
    }
}

#[test]
fn a_replica_that_outlives_its_result_is_not_archived_again() {
    let mut network = Network::new(55);
    network.config.replay_retention_s = 60;
    let mut network = network.with_servers(3);
    let room_id = create_replays(&mut network, 1)[0];
    network.run_for_ms(56_900);
    // A change in each step meets every order of the archive's expiry and the directory's.
    for elapsed_ms in 0..10_000 {
        if elapsed_ms == 5000 {
            (0..3).for_each(|index| network.restore_node(index));
        }
        network.mark_room_changed(room_id);
        network.run_for_ms(1);
    }
    assert!(network.get_metrics().iter().all(|metrics| metrics.archived_room_count == 0));
    // The owners deny no room of a shard while one of its replicas has an unhandled change.
    network.run_for_ms(5000);
    assert_eq!(download_replay(&mut network, 0, room_id), Err(ApiError::RoomNotFound));
    let request = ApiRequest::ListRooms { previous_room_id: None, phase: None, limit: 10 };
    assert!(matches!(network.call_api(0, request), ApiResponse::Rooms(page) if page.rooms.is_empty()));
}

#[test]
fn a_result_keeps_its_retention_on_servers_with_another_one() {
    // Each combination of kept and empty disks.
    for (disk_mask, [old_retention_s, new_retention_s]) in
        (0..8).zip([[3600, 60]; 8]).chain([0, 7].map(|mask| (mask, [60, 3600])))
    {
        let mut network = Network::new(56);
        network.config.replay_retention_s = old_retention_s;
        let mut network = network.with_servers(3);
        let old_room_id = create_replays(&mut network, 1)[0];
        network.run_for_ms(40_000);
        let new_room_id = create_replays(&mut network, 1)[0];
        network.config.replay_retention_s = new_retention_s;
        for index in 0..3 {
            assert_eq!(download_replay(&mut network, index, old_room_id), Ok(build_replay(old_room_id)));
            match disk_mask >> index & 1 {
                0 => network.start_node(index),
                _ => network.start_node_with_empty_disk(index),
            }
            network.run_for_ms(5000);
            assert_eq!(download_replay(&mut network, index, new_room_id), Ok(build_replay(new_room_id)));
        }
        network.run_for_ms(10_000);
        let expected = if old_retention_s == 60 { Err(ApiError::RoomNotFound) } else { Ok(true) };
        for index in 0..3 {
            let replay = download_replay(&mut network, index, old_room_id);
            assert_eq!(replay.map(|replay| replay == build_replay(old_room_id)), expected, "disk_mask = {disk_mask}");
        }
    }
}
