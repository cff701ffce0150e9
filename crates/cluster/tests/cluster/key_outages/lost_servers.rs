//! Servers that stay lost while others drain or restart. New keys must resume, mostly without an operator.

use framelog_cluster::{ApiRequest, ApiResponse, RoomPhase};

use super::Execution;
use crate::harness::{Network, get_node_index};
use crate::lifecycle::{drain_nodes, exit_nodes, poll_drain, stop_gradually};
use crate::registry::{recover_as_suggested, recover_registry};

/// Node 0 dies and is replaced under a new id, and then node 2 dies. Node 1 may restart before the replacement.
fn check_death_after_replacement(has_restart: bool) {
    let mut network = Network::new(0).with_servers(3);
    network.run_for_ms(20_000);
    network.stop_node(0);
    network.run_for_ms(20_000);
    if has_restart {
        network.call_node(1, |cluster, _, _| cluster.begin_drain());
        for _ in 0..2 {
            network.run_for_ms(500);
            assert!(!poll_drain(&mut network, 1), "the drain is complete, although the registry needs the vote");
        }
        exit_nodes(&mut network, &[1]);
    }
    network.run_for_ms(45_000);
    has_restart.then(|| network.start_node(1));
    network.run_for_ms(20_000);
    network.add_server(0, 1);
    network.run_for_ms(20_000);
    network.stop_node(2);
    network.run_for_ms(45_000);
    let key_count = Execution::new(network, String::new()).request_keys(&[1, 3], 16).len();
    assert_eq!(key_count, 16, "new keys are refused 45 s after the second death");
}

#[test]
fn keys_resume_after_a_death_that_follows_a_replacement() {
    check_death_after_replacement(false);
}

#[test]
fn keys_resume_after_a_death_that_follows_a_restart_and_a_replacement() {
    check_death_after_replacement(true);
}

/// Five nodes lose the zone of nodes 0 and 3, and node 2 is scaled in after `delay_s`.
fn check_scale_in_after_zone_loss(delay_s: u64) {
    let execution = &mut Execution::new(Network::new(2).with_servers(5), String::new());
    execution.network.run_for_ms(20_000);
    [0, 3].into_iter().for_each(|index| execution.network.stop_node(index));
    execution.network.run_for_ms(delay_s * 1000);
    drain_nodes(&mut execution.network, &[2]);
    execution.skip_seconds(15 * 60);
    assert_eq!(execution.request_keys(&[1, 4], 16).len(), 16, "new keys are refused 15 minutes after the scale-in");
}

#[test]
fn keys_resume_after_a_scale_in_two_minutes_after_the_loss_of_a_zone() {
    check_scale_in_after_zone_loss(120);
}

#[test]
fn keys_resume_after_a_scale_in_25_s_after_the_loss_of_a_zone() {
    check_scale_in_after_zone_loss(25);
}

/// All servers drain one after another, and start on two sides.
#[test]
fn a_gradual_full_stop_makes_no_second_room_and_no_server_indispensable() {
    for server_count in [3, 5] {
        for mask in 1u32..1 << (server_count - 1) {
            let mut network = Network::new(mask.into()).with_servers(server_count);
            network.config.seed_addresses = network.nodes.iter().map(|node| node.member.peer_address).collect();
            stop_gradually(&mut network, 0..server_count);
            for index in 0..server_count {
                network.nodes[index].side = (mask >> index & 1) as usize;
                network.start_node(index);
            }
            network.run_for_ms(20_000);
            let execution = &mut Execution::new(network, format!("mask {mask:b} of {server_count} servers"));
            for side in execution.list_sides() {
                let key_count = execution.request_keys(&side, 8).len();
                assert!(key_count == 8 || side.len() < server_count - 1, "keys are refused: {}", execution.description);
            }
        }
    }
}

#[test]
fn keys_resume_after_a_death_30_s_after_an_immediate_replacement() {
    let mut network = Network::new(0).with_servers(3);
    network.stop_node(0);
    network.add_server(0, 1);
    network.run_for_ms(30_000);
    network.stop_node(1);
    network.run_for_ms(20_000);
    assert_eq!(Execution::new(network, String::new()).request_keys(&[2, 3], 16).len(), 16);
}

#[test]
fn a_deploy_without_drains_just_after_a_crash_keeps_the_majority() {
    let mut network = Network::new(0).with_servers(5);
    network.run_for_ms(20_000);
    network.stop_node(4);
    network.run_for_ms(6000);
    for index in 0..4 {
        network.start_node_with_empty_disk(index);
        let is_ready = (0..300).any(|_| {
            network.run_for_ms(100);
            network.call_node(index, |cluster, _, _| cluster.is_ready())
        });
        assert!(is_ready, "node {index} is not ready after 30 s");
    }
    network.run_for_ms(20_000);
    assert_eq!(Execution::new(network, String::new()).request_keys(&[0, 3], 16).len(), 16);
}

/// The zone of the last server is scaled in, and 30 s later two others crash. Three in one zone cannot go on, because
/// they may be cut off while the scaled-in zone returns.
#[test]
fn keys_resume_after_two_crashes_that_follow_the_scale_in_of_a_zone() {
    for crashed_indices in (0..3).flat_map(|first| (first + 1..5).map(move |second| [first, second])) {
        let mut network = Network::new(0);
        [0, 0, 0, 1, 1, 2].into_iter().for_each(|zone_index| network.add_server(zone_index, 1));
        network.run_for_ms(20_000);
        drain_nodes(&mut network, &[5]);
        network.run_for_ms(30_000);
        crashed_indices.into_iter().for_each(|index| network.stop_node(index));
        network.run_for_ms(90_000);
        let execution = &mut Execution::new(network, String::new());
        let key_count = execution.request_keys(&execution.list_sides()[0], 16).len();
        assert_eq!(key_count, 16, "keys are refused after the crash of {crashed_indices:?}");
    }
}

/// Five servers drain in turn. The first four start on one side of a partition, and the last with a new one on the other.
fn restart_gradually_stopped_cluster_in_partition() -> Network {
    let mut network = Network::new(0).with_servers(5);
    network.config.seed_addresses = network.nodes.iter().map(|node| node.member.peer_address).collect();
    stop_gradually(&mut network, 0..5);
    network.add_server(1, 1);
    for index in 0..6 {
        network.nodes[index].side = usize::from(index >= 4);
        network.start_node(index);
    }
    network.run_for_ms(20_000);
    network
}

#[test]
fn only_one_side_binds_keys_if_a_new_server_joins_the_last_of_a_gradual_full_stop() {
    let execution = &mut Execution::new(restart_gradually_stopped_cluster_in_partition(), String::new());
    let key_counts = [&[0, 1, 2, 3][..], &[4, 5]].map(|side| execution.request_keys(side, 8).len());
    assert!(matches!(key_counts, [8, 0] | [0, 8]), "{key_counts:?}");
}

#[test]
fn keys_resume_after_one_command_if_the_larger_zone_is_lost_just_after_an_outage_of_one_of_four_servers() {
    let mut network = Network::new(0).with_servers(4);
    network.run_for_ms(20_000);
    network.stop_node(1);
    network.run_for_ms(8000);
    [0, 3].into_iter().for_each(|index| network.stop_node(index));
    network.start_node(1);
    network.run_for_ms(5000);
    recover_as_suggested(&mut network, 1);
    assert_eq!(Execution::new(network, String::new()).request_keys(&[1, 2], 16).len(), 16);
}

/// Node 2 of three zones dies, and is replaced in `zone_index` before its death is detected.
fn check_death_after_replacement_in_zone(zone_index: usize, second_index: usize) {
    let mut network = Network::new(0).with_servers(3);
    network.run_for_ms(20_000);
    network.stop_node(2);
    network.add_server(zone_index, 1);
    network.run_for_ms(30_000);
    network.stop_node(second_index);
    network.run_for_ms(20_000);
    let indices = Vec::from_iter([0, 1, 3].into_iter().filter(|index| *index != second_index));
    let key_count = Execution::new(network, String::new()).request_keys(&indices, 16).len();
    assert_eq!(key_count, 16, "replacement in zone {zone_index}, second death of node {second_index}");
}

#[test]
fn keys_resume_after_a_death_30_s_after_an_immediate_replacement_in_another_zone() {
    for zone_index in [0, 1, 3] {
        [0, 1, 3].into_iter().for_each(|index| check_death_after_replacement_in_zone(zone_index, index));
    }
}

#[test]
fn keys_resume_after_one_command_if_a_zone_dies_while_another_is_redeployed_under_new_ids() {
    let mut network = Network::new(0).with_servers(6);
    network.run_for_ms(20_000);
    drain_nodes(&mut network, &[2, 5]);
    [0, 3].into_iter().for_each(|index| network.stop_node(index));
    (0..2).for_each(|_| network.add_server(2, 1));
    network.run_for_ms(5000);
    recover_registry(&mut network, 1, &[0, 2, 3, 5]).unwrap();
    let key_count = Execution::new(network, String::new()).request_keys(&[1, 6], 16).len();
    assert_eq!(key_count, 16, "four of six servers refuse keys");
}

/// The rooms are on nodes 0 and 2. After a power loss node 2 does not return, so node 0 cannot tell that they are
/// committed. Node 2 is replaced under a new id, and node 0 dies after `delay_s`.
fn check_death_of_last_holder(zone_count: usize, delay_s: u64) {
    let mut network = Network::new(0);
    (0..3).for_each(|index| network.add_server(index % zone_count, 1));
    network.run_for_ms(20_000);
    network.stop_node(1);
    network.run_for_ms(20_000);
    let execution = &mut Execution::new(network, format!("{zone_count} zones, delay of {delay_s} s"));
    assert_eq!(execution.request_keys(&[0, 2], 16).len(), 16);
    execution.network.stop_node(2);
    [0, 1].into_iter().for_each(|index| execution.network.restore_node(index));
    execution.network.add_server(2 % zone_count, 1);
    execution.network.run_for_ms(delay_s * 1000);
    execution.network.stop_node(0);
    for duration_s in [30, 700] {
        execution.skip_seconds(duration_s);
        execution.request_keys(&[1, 3], 16);
    }
    [0, 2].into_iter().for_each(|index| execution.network.restore_node(index));
    execution.network.run_for_ms(20_000);
    assert_eq!(execution.request_keys(&[1, 3], 16).len(), 16, "{}", execution.description);
}

#[test]
fn the_death_of_a_restarted_holder_makes_no_second_room_for_its_stalled_rooms() {
    for zone_count in [1, 3] {
        [120, 30].into_iter().chain(0..20).for_each(|delay_s| check_death_of_last_holder(zone_count, delay_s));
    }
}

#[test]
fn hundreds_of_rooms_that_have_recovered_late_leave_the_listing_within_10_s_of_their_end() {
    let mut network = Network::new(0).with_servers(3);
    network.stop_node(1);
    network.run_for_ms(20_000);
    let mut execution = Execution { request_interval_ms: 5, ..Execution::new(network, String::new()) };
    assert_eq!(execution.request_keys(&[0, 2], 400).len(), 400);
    execution.network.stop_node(2);
    [0, 1].into_iter().for_each(|index| execution.network.restore_node(index));
    let mut network = execution.network.with_servers(3);
    network.run_for_ms(10_000);
    network.restore_node(2);
    network.run_for_ms(5000);
    for room in network.world.rooms.values_mut() {
        // The model ends a room only on the runs that it names.
        room.members = room.members.map(|member| network.nodes[get_node_index(&member)].member);
    }
    network.world.uncommitted_rooms.extend(execution.room_ids.values());
    network.run_for_ms(10_000);
    let request = ApiRequest::ListRooms { previous_room_id: None, phase: Some(RoomPhase::Running), limit: 1000 };
    let ApiResponse::Rooms(page) = network.call_api(0, request) else { panic!("expected a page") };
    assert_eq!((page.rooms.len(), page.is_complete), (0, true));
}

/// Two of a room's servers crash, and the one at `wiped_index` in its members restarts with an empty disk.
fn check_power_loss_with_paused_room(seed: u64, wiped_index: Option<usize>) {
    let description = format!("seed {seed}, wiped_index {wiped_index:?}");
    let execution = &mut Execution::new(Network::new(seed).with_servers(7), description);
    execution.skip_seconds(20);
    assert_eq!(execution.request_keys(&[0], 1).len(), 1);
    let holders = execution.network.world.rooms[&execution.room_ids[&0]].members.map(|member| get_node_index(&member));
    holders[..2].iter().for_each(|index| execution.network.stop_node(*index));
    wiped_index.into_iter().for_each(|index| execution.network.start_node_with_empty_disk(holders[index]));
    execution.network.run_for_ms(90_000);
    execution.network.stop_node(holders[2]);
    let [others, _] = execution.list_sides();
    others.iter().for_each(|index| execution.network.restore_node(*index));
    execution.network.run_for_ms(30_000);
    execution.request_keys(&others, 1);
    holders.into_iter().for_each(|index| execution.network.restore_node(index));
    execution.network.run_for_ms(20_000);
    assert_eq!(execution.request_keys(&others, 1).len(), 1);
}

#[test]
fn a_paused_room_keeps_its_key_if_its_last_server_does_not_return_from_a_power_loss() {
    check_power_loss_with_paused_room(0, None);
}

#[test]
fn a_paused_room_keeps_its_key_in_a_power_loss_if_one_of_its_servers_runs_with_an_empty_disk() {
    for seed in 0..3 {
        (0..2).for_each(|wiped_index| check_power_loss_with_paused_room(seed, Some(wiped_index)));
    }
}

#[test]
fn a_returning_server_does_not_list_an_expired_room_that_was_once_paused() {
    let count_running_rooms = |network: &mut Network, index| {
        let request = ApiRequest::ListRooms { previous_room_id: None, phase: Some(RoomPhase::Running), limit: 1000 };
        let ApiResponse::Rooms(page) = network.call_api(index, request) else { panic!("expected a page") };
        page.rooms.len()
    };
    let mut network = Network::new(0);
    network.config.replay_retention_s = 60;
    let network = &mut network.with_servers(6);
    let room_id = network.create_room(0, Some("key")).unwrap().room_id;
    network.run_for_ms(2000);
    let holders = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    holders[..2].iter().for_each(|index| network.stop_node(*index));
    network.run_for_ms(15_000);
    holders[..2].iter().for_each(|index| network.restore_node(*index));
    // The model ends a room only on the runs that it names.
    network.world.rooms.get_mut(&room_id).unwrap().members = holders.map(|index| network.nodes[index].member);
    network.run_for_ms(30_000);
    drain_nodes(network, &holders[2..]);
    network.world.uncommitted_rooms.insert(room_id);
    network.run_for_ms(90_000);
    assert_eq!(count_running_rooms(network, holders[0]), 0, "the room is listed before the return");
    network.start_node(holders[2]);
    network.run_for_ms(30_000);
    assert_eq!(count_running_rooms(network, holders[0]), 0, "an expired room is listed after the return");
}
