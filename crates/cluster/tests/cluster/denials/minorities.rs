//! Servers start behind a partition, where the majority takes them for gone or has never heard of them. It must not deny
//! a room that they create.

use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_protocol::RoomId;

use super::{inspect_room, skip_minutes};
use crate::handover::NOT_FOUND;
use crate::harness::{Network, get_node_index};
use crate::lifecycle::{drain_nodes, stop_gradually};

/// What one of the first servers does. The last two stay on the majority's side.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Stays,
    IsCutOff,
    /// Drains, and starts behind the partition.
    Returns,
    ReturnsWithEmptyDisk,
}

const ROLES: [Role; 4] = [Role::Stays, Role::IsCutOff, Role::Returns, Role::ReturnsWithEmptyDisk];

fn create_network(seed: u64, server_count: usize) -> Network {
    let mut network = Network::new(seed).with_servers(server_count);
    network.config.seed_addresses = network.nodes.iter().map(|node| node.member.peer_address).collect();
    network
}

/// Asks each node of side 1 for a room. Asserts that `reader` denies neither those that are created nor `earlier_room_id`.
fn check_minority_rooms(network: &mut Network, reader: usize, earlier_room_id: RoomId, description: &str) {
    let indices = Vec::from_iter((0..network.nodes.len()).filter(|index| network.nodes[*index].side == 1));
    let mut room_ids = vec![earlier_room_id];
    for delay_ms in [350, 20_000] {
        network.run_for_ms(delay_ms);
        room_ids.extend(indices.iter().filter_map(|index| Some(network.create_room(*index, None).ok()?.room_id)));
    }
    for minute_count in [1, 80] {
        skip_minutes(network, minute_count);
        for &room_id in &room_ids {
            assert_ne!(
                inspect_room(network, reader, room_id),
                NOT_FOUND,
                "after {minute_count} minutes: {description}"
            );
            let request = ApiRequest::ListRooms { previous_room_id: None, phase: None, limit: 100 };
            let omits_room = matches!(network.call_api(reader, request),
            ApiResponse::Rooms(page) if page.is_complete && page.rooms.iter().all(|room| room.0 != room_id));
            assert!(!omits_room, "a listing omits a room after {minute_count} minutes: {description}");
        }
    }
}

fn check_roles(seed: u64, roles: &[Role], has_new_server: bool) {
    let mut network = create_network(seed, roles.len() + 2);
    // The harness's drains move no room, so one that has only drained holders would be lost.
    let room_id = (0..100).find_map(|_| {
        let room_id = network.create_room(0, None).unwrap().room_id;
        network.world.rooms[&room_id]
            .members
            .iter()
            .any(|member| get_node_index(member) >= roles.len())
            .then_some(room_id)
    });
    let list_indices = |expected: Role| Vec::from_iter((0..roles.len()).filter(|index| roles[*index] == expected));
    let cut_off_indices = list_indices(Role::IsCutOff);
    cut_off_indices.iter().for_each(|index| network.nodes[*index].side = 1);
    network.run_for_ms(8000);
    let drained_indices = [list_indices(Role::Returns), list_indices(Role::ReturnsWithEmptyDisk)].concat();
    drained_indices.iter().for_each(|index| drain_nodes(&mut network, &[*index]));
    for &index in &drained_indices {
        network.nodes[index].side = 1;
        match roles[index] {
            Role::Returns => network.start_node(index),
            _ => network.start_node_with_empty_disk(index),
        }
    }
    if has_new_server {
        network.add_server(0, 1);
        network.nodes.last_mut().unwrap().side = 1;
    }
    let description = format!("{roles:?}, has_new_server = {has_new_server}");
    check_minority_rooms(&mut network, roles.len(), room_id.unwrap(), &description);
}

#[test]
fn no_server_that_starts_behind_a_partition_gets_its_rooms_denied() {
    for index in 0..ROLES.len().pow(3) {
        let roles = [0, 1, 2].map(|position| ROLES[index / ROLES.len().pow(position) % ROLES.len()]);
        // Servers that have only empty disks are outside the guarantees, and three that are cut off are the majority.
        let has_disk = roles.iter().any(|role| matches!(role, Role::IsCutOff | Role::Returns));
        if has_disk && roles != [Role::IsCutOff; 3] {
            [false, true].into_iter().for_each(|has_new_server| check_roles(index as u64, &roles, has_new_server));
        }
    }
}

/// Five servers drain in turn. The first four start behind a partition, and the last starts beside a new one.
#[test]
fn the_last_server_of_a_gradual_full_stop_denies_no_room_of_the_others() {
    let mut network = create_network(0, 5);
    let room_id = network.create_room(0, None).unwrap().room_id;
    stop_gradually(&mut network, 0..5);
    network.add_server(1, 1);
    for index in 0..6 {
        network.nodes[index].side = usize::from(index < 4);
        network.start_node(index);
    }
    check_minority_rooms(&mut network, 4, room_id, "a gradual full stop");
}
