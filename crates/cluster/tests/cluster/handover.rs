//! The directory while its owners change.

use framelog_cluster::{ApiError, ApiRequest, ApiResponse};
use framelog_protocol::RoomId;

use crate::harness::{Network, build_create_request, get_node_index};

pub const NOT_FOUND: ApiResponse = ApiResponse::Error(ApiError::RoomNotFound);

pub fn create_keyed_rooms(network: &mut Network, room_count: usize) -> Vec<RoomId> {
    (0..room_count).map(|index| network.create_room(0, Some(&format!("key {index}"))).unwrap().room_id).collect()
}

/// Asks node `index` for every room and repeats its creation. Panics on a wrong answer, and returns the number of 503s.
#[track_caller]
pub fn count_unavailable_answers(network: &mut Network, index: usize, room_ids: &[RoomId]) -> usize {
    let mut requests = Vec::new();
    for (key_index, &room_id) in room_ids.iter().enumerate() {
        for request in [ApiRequest::InspectRoom { room_id }, build_create_request(Some(&format!("key {key_index}")))] {
            requests.push((network.send_request(index, request), room_id));
        }
    }
    let mut unavailable_count = 0;
    for (request_id, room_id) in requests {
        match network.wait_for_response(request_id) {
            ApiResponse::Room(info) => assert_eq!(info.room_id, room_id),
            ApiResponse::Created(room) => assert_eq!(room.room_id, room_id, "the key made a second room"),
            ApiResponse::Error(ApiError::Unavailable { .. }) => unavailable_count += 1,
            response => panic!("room {room_id} got {response:?}"),
        }
    }
    unavailable_count
}

#[test]
fn new_owners_deny_nothing_for_as_long_as_publications_are_outstanding() {
    let mut network = Network::new(50).with_servers(3);
    let room_ids = create_keyed_rooms(&mut network, 200);
    // Gossip and requests pass, and full batches of publications do not.
    network.nodes.iter_mut().for_each(|node| node.max_message_bytes = 400);
    let mut network = network.with_servers(9);
    for index in 3..8 {
        count_unavailable_answers(&mut network, index, &room_ids);
        network.run_for_ms(5000);
    }
    assert!(count_unavailable_answers(&mut network, 8, &room_ids) > 0, "the publications were not held back");
    network.nodes.iter_mut().for_each(|node| node.max_message_bytes = usize::MAX);
    network.run_for_ms(20_000);
    assert_eq!(count_unavailable_answers(&mut network, 9, &room_ids), 0);
    assert_eq!(network.call_api(10, ApiRequest::InspectRoom { room_id: RoomId(7) }), NOT_FOUND);
}

#[test]
fn a_key_outlives_its_replicas_and_owners_for_five_minutes() {
    let mut network = Network::new(51).with_servers(3);
    let room_ids = create_keyed_rooms(&mut network, 20);
    for &room_id in &room_ids {
        network.call_api(0, ApiRequest::EndRoom { room_id });
    }
    network.run_for_ms(60_000);
    for &room_id in &room_ids {
        network.mark_room_changed(room_id);
        network.world.rooms.get_mut(&room_id).unwrap().members.iter_mut().for_each(|member| member.id.boot_id.0 ^= 1);
    }
    let mut network = network.with_servers(6);
    for index in 0..9 {
        network.start_node(index);
        network.run_for_ms(25_000);
    }
    assert_eq!(count_unavailable_answers(&mut network, 4, &room_ids), 0);
}

#[test]
fn replicas_that_do_not_know_their_state_after_a_restart_do_not_deny_the_room() {
    let mut network = Network::new(52).with_servers(12);
    let room_id = create_keyed_rooms(&mut network, 1)[0];
    let holders = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    network.blocked_links.extend([(holders[0], holders[1]), (holders[1], holders[2]), (holders[2], holders[0])]);
    holders.into_iter().for_each(|index| network.restore_node(index));
    for index in 0..12 {
        assert_ne!(network.call_api(index, ApiRequest::InspectRoom { room_id }), NOT_FOUND, "node {index}");
    }
}

#[test]
fn a_room_on_three_failed_servers_is_not_missing_while_they_could_return_with_it() {
    let mut network = Network::new(53).with_servers(9);
    let room_id = create_keyed_rooms(&mut network, 1)[0];
    let holders = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    let others = Vec::from_iter((0..9).filter(|index| !holders.contains(index)));
    holders.into_iter().for_each(|index| network.stop_node(index));
    others.iter().for_each(|index| network.restore_node(*index));
    network.run_for_ms(120_000);
    assert_ne!(network.call_api(others[0], ApiRequest::InspectRoom { room_id }), NOT_FOUND);
    assert_eq!(network.create_room(others[0], Some("key 0")).map(|room| room.room_id), Ok(room_id));
}

/// Returns the index of a follower that has the only replica of the room, and does not know that it is committed.
pub fn keep_one_uncommitted_replica(network: &mut Network, room_id: RoomId) -> usize {
    let [leader, follower, absent] = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    [leader, absent].into_iter().for_each(|index| network.start_node(index));
    network.restore_node(follower);
    follower
}

#[test]
fn a_room_is_not_missing_while_a_holder_that_has_lost_it_is_listed() {
    let mut network = Network::new(54).with_servers(12);
    let room_id = create_keyed_rooms(&mut network, 1)[0];
    network.run_for_ms(100);
    for member in network.world.rooms[&room_id].members {
        network.start_node_with_empty_disk(get_node_index(&member));
    }
    network.run_for_ms(3000);
    assert_ne!(network.call_api(0, ApiRequest::InspectRoom { room_id }), NOT_FOUND);
}

#[track_caller]
fn assert_key_is_bound(network: &mut Network, index: usize, room_id: RoomId) {
    let result = network.create_room(index, Some("key 0")).map(|room| room.room_id);
    let response = network.call_api(index, ApiRequest::InspectRoom { room_id });
    assert_ne!(response, NOT_FOUND);
    let loss = ApiError::RoomLost { room_id };
    assert!(result == Ok(room_id) || result == Err(loss.clone()) && response == ApiResponse::Error(loss), "{result:?}");
}

/// Leaves one uncommitted replica among six nodes, drains its node, and returns that node's index.
fn drain_last_replica(network: &mut Network, room_id: RoomId) -> usize {
    let last_holder = keep_one_uncommitted_replica(network, room_id);
    (0..6).filter(|index| *index != last_holder).for_each(|index| network.start_node(index));
    network.run_for_ms(3000);
    network.call_node(last_holder, |cluster, _, _| cluster.begin_drain());
    network.run_for_ms(500);
    network.call_node(last_holder, |cluster, now_us, host| cluster.leave(now_us, host, false));
    last_holder
}

#[test]
fn a_stalled_room_keeps_its_key_after_its_last_replica_has_drained() {
    let mut network = Network::new(55).with_servers(6);
    let room_ids = create_keyed_rooms(&mut network, 1);
    let last_holder = drain_last_replica(&mut network, room_ids[0]);
    for index in (0..6).map(|offset| (last_holder + offset) % 6) {
        network.start_node_with_empty_disk(index);
        network.run_for_ms(20_000);
        assert_key_is_bound(&mut network, 0, room_ids[0]);
    }
}

#[test]
fn a_room_is_not_missing_while_its_last_holder_is_paused() {
    let mut network = Network::new(58).with_servers(6);
    let room_ids = create_keyed_rooms(&mut network, 1);
    let last_holder = keep_one_uncommitted_replica(&mut network, room_ids[0]);
    (0..6).filter(|index| *index != last_holder).for_each(|index| network.start_node(index));
    network.run_for_ms(3000);
    network.nodes[last_holder].is_paused = true;
    network.run_for_ms(35_000);
    assert_ne!(network.call_api((last_holder + 1) % 6, ApiRequest::InspectRoom { room_id: room_ids[0] }), NOT_FOUND);
}

#[test]
fn a_stalled_room_keeps_its_key_when_all_servers_restart_after_its_last_replica_has_drained() {
    let mut network = Network::new(59).with_servers(6);
    let room_ids = create_keyed_rooms(&mut network, 1);
    let last_holder = drain_last_replica(&mut network, room_ids[0]);
    network.stop_node(last_holder);
    network.run_for_ms(1000);
    (0..6).filter(|index| *index != last_holder).for_each(|index| network.start_node(index));
    network.run_for_ms(3000);
    let server = (last_holder + 1) % 6;
    assert_key_is_bound(&mut network, server, room_ids[0]);
    network.run_for_ms(620_000);
    assert_key_is_bound(&mut network, server, room_ids[0]);
}

#[test]
fn a_room_is_not_missing_while_one_holder_is_down_and_the_others_have_lost_it() {
    let mut network = Network::new(60).with_servers(3);
    let room_id = create_keyed_rooms(&mut network, 1)[0];
    network.stop_node(2);
    (0..2).for_each(|index| network.start_node(index));
    network.run_for_ms(40_000);
    assert_ne!(network.call_api(0, ApiRequest::InspectRoom { room_id }), NOT_FOUND);
}

#[test]
fn a_majority_does_not_deny_the_rooms_of_a_minority_while_their_partition_heals() {
    for seed in 0..4 {
        let mut network = Network::new(seed).with_servers(7);
        let room_ids = Vec::from_iter((0..20).map(|_| network.create_room(0, None).unwrap().room_id));
        (0..2).for_each(|index| network.nodes[index].side = 1);
        network.run_for_ms(20_000);
        (0..2).for_each(|index| network.nodes[index].side = 0);
        for step in 0..2000 {
            network.send_request(2 + step % 5, ApiRequest::InspectRoom { room_id: room_ids[step / 5 % 20] });
            network.run_for_ms(2);
        }
        assert!(!network.responses.values().any(|response| *response == NOT_FOUND));
    }
}

#[test]
fn a_room_is_not_missing_once_its_last_holder_has_returned() {
    let mut network = Network::new(61).with_servers(6);
    let room_id = create_keyed_rooms(&mut network, 1)[0];
    let last_holder = keep_one_uncommitted_replica(&mut network, room_id);
    network.stop_node(last_holder);
    (0..6).filter(|index| *index != last_holder).for_each(|index| network.start_node(index));
    network.run_for_ms(80_000);
    network.restore_node(last_holder);
    network.wait_until_converged(3000);
    assert_ne!(network.call_api((last_holder + 1) % 6, ApiRequest::InspectRoom { room_id }), NOT_FOUND);
}
