//! When the room API may answer that a room does not exist.

mod exhaustive;
mod minorities;

use framelog_cluster::{ApiError, ApiRequest, ApiResponse, UnavailableReason};
use framelog_protocol::RoomId;

use crate::handover::{NOT_FOUND, keep_one_uncommitted_replica};
use crate::harness::{Network, build_create_request, get_node_index, unwrap_creation};

const UNKNOWN_ROOM_ID: RoomId = RoomId(7);

fn inspect_room(network: &mut Network, index: usize, room_id: RoomId) -> ApiResponse {
    network.call_api(index, ApiRequest::InspectRoom { room_id })
}

#[track_caller]
fn assert_unreachable(network: &mut Network, index: usize, room_id: RoomId) {
    let expected = ApiResponse::Error(ApiError::from(UnavailableReason::UnreachableServer));
    assert_eq!(inspect_room(network, index, room_id), expected);
}

/// Advances all clocks at once, and lets the nodes run their overdue timers.
pub fn skip_minutes(network: &mut Network, minute_count: u64) {
    network.now_us += minute_count * 60_000_000 - 10_000_000;
    network.run_for_ms(10_000);
}

#[test]
fn a_room_behind_a_partition_is_never_denied_and_an_unknown_one_is() {
    let mut network = Network::new(70).with_servers(12);
    let room_id = network.create_room(0, None).unwrap().room_id;
    let holders = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    let reader = (0..12).find(|index| !holders.contains(index)).unwrap();
    holders.into_iter().for_each(|index| network.nodes[index].side = 1);
    network.run_for_ms(8000);
    for minute_count in [2, 20, 300] {
        skip_minutes(&mut network, minute_count);
        assert_unreachable(&mut network, reader, room_id);
        assert_eq!(inspect_room(&mut network, reader, UNKNOWN_ROOM_ID), NOT_FOUND);
    }
    holders.into_iter().for_each(|index| network.nodes[index].side = 0);
    network.run_for_ms(10_000);
    assert!(matches!(inspect_room(&mut network, reader, room_id), ApiResponse::Room(_)));
}

#[test]
fn the_last_holder_is_awaited_through_restarts_and_a_deploy() {
    let mut network = Network::new(71).with_servers(6);
    let room_id = network.create_room(0, None).unwrap().room_id;
    let last_holder = keep_one_uncommitted_replica(&mut network, room_id);
    let others = Vec::from_iter((0..6).filter(|index| *index != last_holder));
    network.stop_node(last_holder);
    network.run_for_ms(10_000);
    skip_minutes(&mut network, 30);
    others.iter().for_each(|index| network.start_node(*index));
    assert_unreachable(&mut network, others[0], room_id);
    for &index in &others {
        network.start_node_with_empty_disk(index);
        network.run_for_ms(3000);
    }
    skip_minutes(&mut network, 600);
    assert_unreachable(&mut network, others[0], room_id);
    assert_eq!(inspect_room(&mut network, others[0], UNKNOWN_ROOM_ID), NOT_FOUND);
}

/// Node 3 has just displaced node 0 as an owner of some shards, which therefore have four nodes to ask.
#[test]
fn a_new_room_is_not_denied_by_two_owners_that_have_no_notice_of_it() {
    let mut network = Network::new(74).with_servers(3);
    network.run_for_ms(15_000);
    let mut network = network.with_servers(1);
    for node in &mut network.nodes[2..] {
        node.side = 1;
        network.world.suspected_members.insert(node.member.id);
    }
    let request_ids = Vec::from_iter((0..100).map(|_| network.send_request(0, build_create_request(None))));
    network.run_for_ms(150);
    let rooms = request_ids.iter().filter_map(|id| unwrap_creation(network.responses.remove(id)?).ok());
    let room_ids = Vec::from_iter(rooms.map(|room| room.room_id));
    assert!(!room_ids.is_empty());
    network.world.suspected_members.clear();
    for room_id in room_ids {
        network.send_request(2, ApiRequest::InspectRoom { room_id });
    }
    network.run_for_ms(4000);
    assert!(!network.responses.values().any(|response| *response == NOT_FOUND), "a new room is denied");
}
