//! The audit that enters lost rooms into the feed.

use std::collections::BTreeSet;

use framelog_cluster::{ApiError, ApiRequest, ApiResponse};
use framelog_protocol::RoomId;

use super::{FeedReader, create_rooms, find_rooms_of_one_copyset, list_rooms};
use crate::harness::Network;

/// Twelve servers with live and ended rooms, of which the three servers of one copyset have stopped.
struct Outage {
    network: Network,
    /// A running server.
    index: usize,
    stopped_indices: BTreeSet<usize>,
    /// The rooms that only those have, in order.
    hidden_room_ids: Vec<RoomId>,
    hidden_live_count: usize,
}

fn stop_one_copyset(seed: u64) -> Outage {
    let mut network = Network::new(seed).with_servers(12);
    let room_ids = [create_rooms(&mut network, 200, false), create_rooms(&mut network, 200, true)].concat();
    network.run_for_ms(3000);
    let (mut hidden_room_ids, stopped_indices) = find_rooms_of_one_copyset(&network, &room_ids);
    let hidden_live_count = hidden_room_ids.iter().filter(|id| !network.world.rooms[id].history.has_ended()).count();
    assert!((1..hidden_room_ids.len()).contains(&hidden_live_count));
    hidden_room_ids.sort_unstable();
    stopped_indices.iter().for_each(|index| network.stop_node(*index));
    let index = (0..12).find(|index| !stopped_indices.contains(index)).unwrap();
    Outage { network, index, stopped_indices, hidden_room_ids, hidden_live_count }
}

/// Reads the feed once a second. Returns whether the last page is complete.
fn follow_feed(network: &mut Network, reader: &mut FeedReader, index: usize, duration_s: usize) -> bool {
    let read_pages = |_| {
        network.run_for_ms(1000);
        reader.read_pages(network, index, 50).is_complete
    };
    Vec::from_iter((0..duration_s).map(read_pages))[duration_s - 1]
}

#[test]
fn rooms_are_lost_once_their_last_silent_holder_has_answered_with_an_empty_disk() {
    let Outage { mut network, index, mut stopped_indices, hidden_room_ids, hidden_live_count } = stop_one_copyset(120);
    let (mut reader, last_index) = (FeedReader::default(), stopped_indices.pop_last().unwrap());
    stopped_indices.iter().for_each(|index| network.start_node_with_empty_disk(*index));
    network.run_for_ms(5000);
    assert!(!follow_feed(&mut network, &mut reader, index, 90) && !reader.has_had_gap);
    let sum_metrics = |network: &Network| {
        let add = |sum: (u64, usize), metrics: framelog_cluster::ClusterMetrics| {
            (sum.0 + metrics.lost_room_total, sum.1 + metrics.unreachable_room_count)
        };
        network.get_metrics().into_iter().fold((0, 0), add)
    };
    assert_eq!(sum_metrics(&network), (0, hidden_live_count));

    network.start_node_with_empty_disk(last_index);
    assert!(follow_feed(&mut network, &mut reader, index, 40) && reader.has_had_gap);
    reader.lost_room_ids.sort_unstable();
    assert_eq!(reader.lost_room_ids, hidden_room_ids);
    assert_eq!(reader.room_ids.len() + hidden_room_ids.len() - hidden_live_count, 200);
    assert_eq!(sum_metrics(&network), (hidden_room_ids.len() as u64, 0));
    assert_eq!(list_rooms(&mut network, index, None, 1000).rooms.len(), 400 - hidden_room_ids.len());
    for room_id in hidden_room_ids {
        let response = network.call_api(index, ApiRequest::InspectRoom { room_id });
        assert_eq!(response, ApiResponse::Error(ApiError::RoomLost { room_id }));
    }
}

#[test]
fn a_result_that_turns_up_after_its_loss_is_delivered() {
    let Outage { mut network, index, stopped_indices, hidden_room_ids, hidden_live_count } = stop_one_copyset(121);
    let (mut reader, first_index) = (FeedReader::default(), *stopped_indices.first().unwrap());
    let disk = network.nodes[first_index].disk.clone();
    stopped_indices.iter().for_each(|index| network.start_node_with_empty_disk(*index));
    network.run_for_ms(5000);
    follow_feed(&mut network, &mut reader, index, 25);
    assert_eq!(reader.lost_room_ids.len(), hidden_room_ids.len());
    assert_eq!(reader.room_ids.len(), 200 - (hidden_room_ids.len() - hidden_live_count));
    network.nodes[first_index].disk = disk;
    network.start_node(first_index);
    assert!(follow_feed(&mut network, &mut reader, index, 10));
    assert_eq!(reader.room_ids.len(), 200);
}

#[test]
fn a_request_for_a_lost_result_starts_its_search_without_a_reader_of_the_feed() {
    let Outage { mut network, index, stopped_indices, hidden_room_ids, .. } = stop_one_copyset(122);
    let room_id = *hidden_room_ids.iter().find(|room_id| network.world.rooms[room_id].history.has_ended()).unwrap();
    stopped_indices.iter().for_each(|index| network.start_node_with_empty_disk(*index));
    network.run_for_ms(10_000);
    network.call_api(index, ApiRequest::InspectRoom { room_id });
    network.run_for_ms(1000);
    let response = network.call_api(index, ApiRequest::InspectRoom { room_id });
    assert_eq!(response, ApiResponse::Error(ApiError::RoomLost { room_id }));
}

#[test]
fn rooms_are_lost_once_an_operator_has_forgotten_their_servers() {
    let Outage { mut network, index, stopped_indices, hidden_room_ids, .. } = stop_one_copyset(123);
    let mut reader = FeedReader::default();
    network.run_for_ms(5000);
    for stopped_index in stopped_indices {
        assert!(!follow_feed(&mut network, &mut reader, index, 20) && reader.lost_room_ids.is_empty());
        let server_id = network.nodes[stopped_index].member.id.node_id.server_id;
        network.send_request(index, ApiRequest::ForgetServer { server_id });
    }
    assert!(follow_feed(&mut network, &mut reader, index, 25));
    reader.lost_room_ids.sort_unstable();
    assert_eq!(reader.lost_room_ids, hidden_room_ids);
}

#[test]
fn no_room_is_lost_while_one_thread_of_a_running_server_is_silent() {
    let mut network = Network::new(124);
    network.config.thread_count = 2;
    (0..3).for_each(|zone_index| network.add_server(zone_index, 2));
    network.run_for_ms(5000);
    let (room_ids, mut reader) = (create_rooms(&mut network, 40, true), FeedReader::default());
    network.run_for_ms(3000);
    [1, 3, 5].into_iter().for_each(|index| network.stop_node(index));
    network.run_for_ms(5000);
    assert!(!follow_feed(&mut network, &mut reader, 0, 20) && !reader.has_had_gap);
    [1, 3, 5].into_iter().for_each(|index| network.start_node(index));
    assert!(follow_feed(&mut network, &mut reader, 0, 5) && !reader.has_had_gap);
    assert_eq!(reader.take_sorted_room_ids(), room_ids);
}
