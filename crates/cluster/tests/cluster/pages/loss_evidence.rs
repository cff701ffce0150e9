//! Verdicts and partial replays that a result has overtaken, and lost rooms whose servers have gone.

use framelog_cluster::{ApiError, ApiRequest, ApiResponse, LossVerdict, RoomLocation};
use framelog_protocol::RoomId;

use super::{FeedReader, create_rooms};
use crate::harness::{Network, get_node_index};

fn add_verdict(network: &mut Network, room_id: RoomId, index: usize, has_longest_prefix: bool) {
    let key = (room_id, network.nodes[index].member.id.node_id);
    network.world.loss_verdicts.insert(key, LossVerdict { has_longest_prefix, may_be_obsolete: false });
    network.call_node(index, |cluster, _, _| cluster.mark_room_changed(room_id));
}

/// Returns the indices of the room's three nodes, and that of another.
fn find_nodes(network: &Network, room_id: RoomId) -> ([usize; 3], usize) {
    let indices = network.world.rooms[&room_id].members.each_ref().map(get_node_index);
    (indices, (0..).find(|index| !indices.contains(index)).unwrap())
}

/// Returns nine servers and a lost room, whose partial replay is also on servers without a replica.
fn lose_room(seed: u64) -> (Network, RoomId) {
    let mut network = Network::new(seed).with_servers(9);
    let room_id = create_rooms(&mut network, 1, false)[0];
    let (indices, other_index) = find_nodes(&network, room_id);
    indices.into_iter().for_each(|index| add_verdict(&mut network, room_id, index, index == indices[0]));
    network.call_node(indices[0], |cluster, _, _| cluster.locate_room(room_id));
    network.run_for_ms(3000);
    network.nodes[indices[2]].side = 1;
    network.run_for_ms(30_000);
    network.nodes[indices[2]].side = 0;
    network.wait_until_converged(10_000);
    let response = network.call_api(other_index, ApiRequest::InspectRoom { room_id });
    assert_eq!(response, ApiResponse::Error(ApiError::RoomLost { room_id }));
    (network, room_id)
}

#[track_caller]
fn assert_unavailable(network: &mut Network, index: usize, room_id: RoomId) {
    for request in [ApiRequest::InspectRoom { room_id }, ApiRequest::ReadPartialReplay { room_id, offset: 0 }] {
        let response = network.call_api(index, request);
        assert!(matches!(response, ApiResponse::Error(ApiError::Unavailable { .. })), "{response:?}");
    }
    network.call_node(index, |cluster, _, _| cluster.locate_room(room_id));
    network.run_for_ms(4000);
    assert_ne!(
        network.call_node(index, |cluster, _, _| cluster.poll_room_location()),
        Some((room_id, RoomLocation::Lost))
    );
}

#[test]
fn a_partial_replay_does_not_make_a_recovered_room_lost_while_its_servers_are_down() {
    for (has_ended, has_registry) in [(true, true), (true, false), (false, true)] {
        let (mut network, room_id) = lose_room(130);
        let (indices, other_index) = find_nodes(&network, room_id);
        network.world.loss_verdicts.clear();
        network.mark_room_changed(room_id);
        network.run_for_ms(3000);
        if has_ended {
            assert!(matches!(network.call_api(other_index, ApiRequest::EndRoom { room_id }), ApiResponse::Room(_)));
            network.run_for_ms(3000);
        }
        (0..9).for_each(|index| network.stop_node(index));
        for index in (0..9).filter(|index| !indices.contains(index)) {
            if !has_registry {
                network.nodes[index].host_memory = Default::default();
            }
            network.start_node(index);
        }
        network.run_for_ms(8000);
        assert_unavailable(&mut network, other_index, room_id);
    }
}

#[test]
fn the_verdict_of_a_stale_replica_does_not_lose_a_result_whose_servers_are_down() {
    let mut network = Network::new(131).with_servers(9);
    let room_id = create_rooms(&mut network, 1, true)[0];
    network.run_for_ms(3000);
    let (indices, other_index) = find_nodes(&network, room_id);
    indices.into_iter().for_each(|index| network.stop_node(index));
    network.run_for_ms(8000);
    add_verdict(&mut network, room_id, other_index, true);
    network.call_node(other_index, |cluster, _, _| cluster.locate_room(room_id));
    network.run_for_ms(5000);
    let mut reader = FeedReader::default();
    reader.read_pages(&mut network, other_index, 50);
    assert_eq!(reader.lost_room_ids, []);
    assert_unavailable(&mut network, other_index, room_id);
}

#[test]
fn a_lost_room_keeps_its_answers_after_its_servers_have_drained_or_died() {
    for is_drained in [true, false] {
        let (mut network, room_id) = lose_room(132);
        let (indices, other_index) = find_nodes(&network, room_id);
        for index in indices {
            if is_drained {
                network.call_node(index, |cluster, _, _| cluster.begin_drain());
                network.run_for_ms(5000);
                network.call_node(index, |cluster, now_us, host| cluster.leave(now_us, host, true));
            }
            network.stop_node(index);
        }
        network.run_for_ms(8000);
        let response = network.call_api(other_index, ApiRequest::InspectRoom { room_id });
        assert_eq!(response, ApiResponse::Error(ApiError::RoomLost { room_id }), "is_drained is {is_drained}");
        let response = network.call_api(other_index, ApiRequest::ReadPartialReplay { room_id, offset: 0 });
        assert!(matches!(response, ApiResponse::ReplayChunk { .. }), "is_drained is {is_drained}: {response:?}");
    }
}
