//! An operator's expiry of results.

use framelog_cluster::{ApiError, ApiRequest, ApiResponse};

use super::{FeedReader, create_rooms, list_rooms};
use crate::harness::Network;

#[test]
fn an_expiry_deletes_the_older_results_on_every_server_and_on_one_that_returns() {
    let (mut network, mut absent) = (Network::new(110).with_servers(3), FeedReader::default());
    absent.read_pages(&mut network, 0, 10);
    let old_room_ids = create_rooms(&mut network, 250, true);
    network.run_for_ms(130_000);
    let (new_room_ids, live_room_ids) = (create_rooms(&mut network, 5, true), create_rooms(&mut network, 1, false));
    network.run_for_ms(3000);
    network.stop_node(2);
    assert_eq!(network.call_api(0, ApiRequest::ExpireResults { min_age_s: 60 }), ApiResponse::ResultsExpired);
    assert_eq!(list_rooms(&mut network, 1, None, 1000).rooms.len(), new_room_ids.len() + live_room_ids.len());
    assert!(absent.read_pages(&mut network, 1, 1000).is_complete && absent.has_had_gap);
    assert_eq!(absent.take_sorted_room_ids(), new_room_ids);
    network.run_for_ms(3000);
    network.start_node(2);
    network.run_for_ms(8000);
    assert!(network.get_metrics().iter().all(|metrics| metrics.archived_room_count == new_room_ids.len()));
    let response = network.call_api(2, ApiRequest::InspectRoom { room_id: old_room_ids[0] });
    assert_eq!(response, ApiResponse::Error(ApiError::RoomNotFound));
}

#[test]
#[should_panic(expected = "an expired result is served")]
fn known_issue_a_result_that_expired_while_its_server_was_down_is_not_served_after_the_start() {
    let mut network = Network::new(111);
    network.config.replay_retention_s = 60;
    let mut network = network.with_servers(3);
    let room_ids = create_rooms(&mut network, 250, true);
    network.run_for_ms(3000);
    network.stop_node(2);
    network.run_for_ms(70_000);
    network.start_node(2);
    for _ in 0..200 {
        network.run_for_ms(10);
        let response = network.call_api(0, ApiRequest::InspectRoom { room_id: room_ids[0] });
        assert!(!matches!(response, ApiResponse::Room(_)), "an expired result is served");
    }
}
