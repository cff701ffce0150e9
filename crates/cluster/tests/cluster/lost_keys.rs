//! Keys and rooms whose every holder is out of reach.

use framelog_cluster::{ApiError, ApiRequest};
use framelog_protocol::RoomId;

use crate::denials::skip_minutes;
use crate::handover::NOT_FOUND;
use crate::harness::{Network, build_create_request, get_node_index, unwrap_creation};

/// Creates a room and stops all servers. Returns the room, its holders, and the others, which run again.
fn restart_all_but_holders(network: &mut Network) -> (RoomId, [usize; 3], Vec<usize>) {
    let room_id = network.create_room(0, Some("key")).unwrap().room_id;
    let holders = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    let others = Vec::from_iter((0..network.nodes.len()).filter(|index| !holders.contains(index)));
    holders.iter().for_each(|index| network.stop_node(*index));
    others.iter().for_each(|index| network.restore_node(*index));
    (room_id, holders, others)
}

#[track_caller]
fn assert_key_is_kept(network: &mut Network, index: usize, room_id: RoomId, duration_ms: u64) {
    let end_us = network.now_us + duration_ms * 1000;
    while network.now_us < end_us {
        network.run_for_ms(1000);
        match network.create_room(index, Some("key")) {
            Ok(room) => assert_eq!(room.room_id, room_id, "the key made a second room"),
            Err(error) => assert!(matches!(error, ApiError::Unavailable { .. }), "{error}"),
        }
    }
}

#[test]
fn two_failed_holders_are_awaited_if_the_third_has_lost_its_disk() {
    for (seed, delay_ms) in [(0, 0), (1, 0), (2, 5000), (3, 20_000)] {
        let mut network = Network::new(seed).with_servers(7);
        network.run_for_ms(20_000);
        let (room_id, holders, others) = restart_all_but_holders(&mut network);
        network.run_for_ms(delay_ms);
        network.start_node_with_empty_disk(holders[0]);
        assert_key_is_kept(&mut network, others[0], room_id, 57_000 - delay_ms);
        assert_key_is_kept(&mut network, others[0], room_id, 30_000);
        holders[1..].iter().for_each(|index| network.restore_node(*index));
        network.run_for_ms(15_000);
        assert!(network.create_room(others[0], Some("other key")).is_ok(), "seed {seed}");
    }
}

#[test]
fn a_key_outlasts_one_empty_disk_beside_one_stopped_server() {
    let mut network = Network::new(0).with_servers(3);
    network.run_for_ms(20_000);
    network.stop_node(1);
    network.run_for_ms(20_000);
    let room_id = network.create_room(0, Some("key")).unwrap().room_id;
    network.stop_node(2);
    network.start_node_with_empty_disk(0);
    network.restore_node(1);
    assert_key_is_kept(&mut network, 1, room_id, 60_000);
}

/// Keys are bound while zone 2 is down. As it returns, zone 0 and node 1 stop, which starts after `delay_ms` with an empty disk.
fn check_empty_disk_beside_stopped_zone(server_count: usize, delay_ms: u64) {
    let mut network = Network::new(0).with_servers(server_count);
    network.run_for_ms(20_000);
    (2..server_count).step_by(3).for_each(|index| network.stop_node(index));
    network.run_for_ms(30_000);
    let keys = Vec::from_iter((0..200).map(|index| format!("key {index}")));
    let room_ids = Vec::from_iter(keys.iter().map(|key| network.create_room(0, Some(key)).unwrap().room_id));
    (0..server_count).step_by(3).chain([1]).for_each(|index| network.stop_node(index));
    (2..server_count).step_by(3).for_each(|index| network.restore_node(index));
    network.run_for_ms(delay_ms);
    network.start_node_with_empty_disk(1);
    for duration_ms in [2000, 20_000, 90_000] {
        network.run_for_ms(duration_ms);
        let request_ids =
            Vec::from_iter(keys.iter().map(|key| network.send_request(4, build_create_request(Some(key)))));
        for (request_id, room_id) in request_ids.into_iter().zip(&room_ids) {
            let result = unwrap_creation(network.wait_for_response(request_id));
            assert_eq!(result.map_or(*room_id, |room| room.room_id), *room_id, "{server_count} servers, {delay_ms} ms");
        }
    }
    (0..server_count).step_by(3).for_each(|index| network.restore_node(index));
    network.run_for_ms(20_000);
    assert_new_keys_are_bound(&mut network);
}

#[test]
fn a_key_outlasts_one_empty_disk_beside_one_stopped_zone() {
    for (server_count, delay_ms) in [(9, 0), (9, 7000), (9, 13_000), (9, 40_000), (9, 100_000), (36, 0)] {
        check_empty_disk_beside_stopped_zone(server_count, delay_ms);
    }
}

#[test]
fn one_empty_disk_beside_a_stopped_zone_refuses_no_key_if_three_zones_had_them() {
    for delay_ms in [0, 3000, 7000, 13_000, 30_000] {
        let mut network = Network::new(delay_ms).with_servers(9);
        network.run_for_ms(20_000);
        [2, 5, 8].into_iter().for_each(|index| network.stop_node(index));
        network.run_for_ms(delay_ms);
        network.start_node_with_empty_disk(1);
        network.run_for_ms(20_000);
        assert_new_keys_are_bound(&mut network);
    }
}

#[test]
fn two_failures_without_a_restart_refuse_no_key_after_20_seconds() {
    let mut network = Network::new(4).with_servers(6);
    network.run_for_ms(20_000);
    (4..6).for_each(|index| network.stop_node(index));
    network.run_for_ms(20_000);
    (0..50).for_each(|index| _ = network.create_room(0, Some(&format!("key {index}"))).unwrap());
}

#[test]
fn a_power_loss_after_two_separate_crashes_refuses_no_key() {
    let mut network = Network::new(8).with_servers(7);
    for index in 5..7 {
        network.run_for_ms(20_000);
        network.stop_node(index);
    }
    network.run_for_ms(20_000);
    (0..5).for_each(|index| network.restore_node(index));
    network.run_for_ms(3000);
    (0..50).for_each(|index| _ = network.create_room(0, Some(&format!("key {index}"))).unwrap());
}

#[test]
fn three_quick_replacements_refuse_no_key() {
    for seed in 9..17 {
        let mut network = Network::new(seed).with_servers(9);
        network.run_for_ms(20_000);
        for index in 6..9 {
            network.stop_node(index);
            network.add_server(index % 3, 1);
            network.run_for_ms(4000);
        }
        network.run_for_ms(20_000);
        assert_new_keys_are_bound(&mut network);
        // No node may be left that passes the verdict of a mass failure on to later runs.
        (0..6).chain(9..12).for_each(|index| network.restore_node(index));
        network.run_for_ms(3000);
        assert_new_keys_are_bound(&mut network);
    }
}

#[test]
fn two_failures_just_after_a_scale_out_refuse_no_key() {
    let mut network = Network::new(10).with_servers(6);
    network.run_for_ms(20_000);
    let mut network = network.with_servers(3);
    (4..6).for_each(|index| network.stop_node(index));
    network.run_for_ms(90_000);
    (0..4).chain(6..9).for_each(|index| network.restore_node(index));
    network.run_for_ms(3000);
    assert_new_keys_are_bound(&mut network);
}

#[track_caller]
fn assert_new_keys_are_bound(network: &mut Network) {
    for index in 0..50 {
        network.create_room(0, Some(&format!("key {index} at {}", network.now_us))).expect("a new key is refused");
    }
}

#[test]
fn a_key_outlasts_a_long_outage_of_all_its_holders() {
    let mut network = Network::new(5).with_servers(9);
    let (room_id, _, others) = restart_all_but_holders(&mut network);
    for outage_h in [0, 6] {
        network.now_us += outage_h * 3600 * 1_000_000;
        network.run_for_ms(20_000);
        others.iter().for_each(|index| network.restore_node(*index));
        network.run_for_ms(5000);
        assert_eq!(network.create_room(others[0], Some("key")).map(|room| room.room_id), Ok(room_id));
        network.create_room(others[0], Some(&format!("key {outage_h}"))).unwrap();
    }
}

/// Nodes 5 and 6 are the minority.
fn partition_for_25_minutes() -> Network {
    let mut network = Network::new(6).with_servers(7);
    (5..7).for_each(|index| network.nodes[index].side = 1);
    network.run_for_ms(20_000);
    skip_minutes(&mut network, 25);
    network
}

fn add_servers_to_minority(network: &mut Network) {
    network.config.seed_addresses.push(network.nodes[6].member.peer_address);
    for index in network.nodes.len()..network.nodes.len() + 4 {
        network.add_server(index % 3, 1);
        network.nodes[index].side = 1;
    }
    network.run_for_ms(20_000);
}

#[test]
fn a_minority_creates_no_room_and_names_the_servers_and_the_command_that_it_needs() {
    let mut network = partition_for_25_minutes();
    let error = network.create_room(6, None).unwrap_err().to_string();
    assert!(error.contains("needs servers 0,") && error.contains("framelog recover --lost-servers"), "{error}");
}

#[test]
fn a_minority_that_outgrows_the_majority_makes_no_second_room() {
    let mut network = partition_for_25_minutes();
    add_servers_to_minority(&mut network);
    skip_minutes(&mut network, 7 * 60);
    network.run_for_ms(10_000);
    let room_id = network.create_room(0, Some("key")).unwrap().room_id;
    assert_key_is_kept(&mut network, 6, room_id, 1000);
}

/// Until the third server returns, the other two see the same whether or not it has bound a key with one of them.
#[test]
fn restarted_servers_await_a_silent_one_for_10_seconds_because_a_disk_may_be_old() {
    for has_hidden_key in [false, true] {
        let mut network = Network::new(12).with_servers(3);
        network.stop_node(1);
        let room_id = has_hidden_key.then(|| network.create_room(0, Some("key")).unwrap().room_id);
        network.stop_node(2);
        // Node 0 keeps its member file and loses the room, as with a disk from before the creation.
        (0..2).for_each(|index| network.start_node(index));
        network.run_for_ms(9000);
        network.create_room(0, None).unwrap();
        if has_hidden_key {
            network.restore_node(2);
        }
        let result = network.create_room(0, Some("key")).map(|room| room.room_id);
        match room_id {
            Some(room_id) => assert_eq!(result.unwrap_or(room_id), room_id, "the key made a second room"),
            None => assert!(result.is_ok(), "{result:?}"),
        }
    }
}

#[test]
fn servers_that_join_or_restart_in_a_minority_create_no_room() {
    let mut network = partition_for_25_minutes();
    add_servers_to_minority(&mut network);
    (5..11).for_each(|index| network.restore_node(index));
    network.run_for_ms(5000);
    skip_minutes(&mut network, 5);
    add_servers_to_minority(&mut network);
    for index in 5..15 {
        let error = network.create_room(index, None).unwrap_err().to_string();
        assert!(error.contains("the registry has no leader"), "node {index}: {error}");
    }
}

#[test]
fn servers_that_join_a_minority_deny_no_room_of_the_majority() {
    let mut network = partition_for_25_minutes();
    // The minority never hears of these.
    (0..3).for_each(|zone_index| network.add_server(zone_index, 1));
    add_servers_to_minority(&mut network);
    skip_minutes(&mut network, 7 * 60);
    network.run_for_ms(20_000);
    for _ in 0..20 {
        let room_id = network.create_room(0, None).unwrap().room_id;
        assert_ne!(network.call_api(6, ApiRequest::InspectRoom { room_id }), NOT_FOUND);
    }
}
