//! When results expire.

use framelog_cluster::{ApiError, ApiRequest, ApiResponse};
use framelog_fs::{read_file, write_file_atomically};
use framelog_protocol::RoomId;
use xxhash_rust::xxh3::xxh3_64;

use super::{FeedReader, create_rooms, list_rooms};
use crate::harness::Network;
use crate::registry::discard_logs;

const MEMBER_FILE_PATH: &str = "/replays/members";
const ENOSPC: i32 = 28;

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

/// Makes each node's next start the first after an upgrade.
fn write_member_files(network: &Network) {
    let members = Vec::from_iter(network.nodes.iter().map(|node| node.member));
    let mut member_file = postcard::to_stdvec(&(1u8, members)).unwrap();
    member_file.extend(xxh3_64(&member_file).to_le_bytes());
    for node in &network.nodes {
        write_file_atomically(&node.disk, MEMBER_FILE_PATH.as_ref(), &member_file).unwrap();
    }
}

/// Returns three nodes that cannot reach each other, and their results, whose retention is 60 s.
fn isolate_nodes_with_results(seed: u64, room_count: usize) -> (Network, Vec<RoomId>) {
    let mut network = Network::new(seed);
    network.config.replay_retention_s = 60;
    let mut network = network.with_servers(3);
    let room_ids = create_rooms(&mut network, room_count, true);
    network.run_for_ms(3000);
    (0..3).for_each(|index| network.nodes[index].side = index);
    (network, room_ids)
}

fn reconnect_and_restart_nodes(network: &mut Network) {
    for index in 0..3 {
        network.nodes[index].side = 0;
        network.start_node(index);
    }
    network.run_for_ms(3000);
}

fn read_feed(network: &mut Network) -> Vec<RoomId> {
    let mut reader = FeedReader::default();
    assert!(reader.read_pages(network, 0, 1000).is_complete);
    reader.take_sorted_room_ids()
}

/// The servers have no registry for over the retention, before or after their first start with an earlier release's file.
#[test]
fn a_sweep_after_an_upgrade_drops_only_the_results_that_had_expired_before_it() {
    for is_outage_before_upgrade in [true, false] {
        let (mut network, room_ids) = isolate_nodes_with_results(112, 5);
        network.run_for_ms(if is_outage_before_upgrade { 70_000 } else { 0 });
        write_member_files(&network);
        (0..3).for_each(|index| network.start_node(index));
        network.run_for_ms(if is_outage_before_upgrade { 0 } else { 70_000 });
        reconnect_and_restart_nodes(&mut network);
        discard_logs(&mut network);
        network.run_for_ms(3000);
        assert_eq!(read_feed(&mut network), if is_outage_before_upgrade { Vec::new() } else { room_ids });
    }
}

#[test]
fn a_failed_write_of_the_upgrade_time_drops_no_unread_result() {
    let (mut network, room_ids) = isolate_nodes_with_results(114, 5);
    write_member_files(&network);
    for index in 0..3 {
        network.nodes[index].disk.set_write_errno(Some(ENOSPC));
        network.start_node(index);
    }
    network.run_for_ms(500);
    network.nodes.iter().for_each(|node| node.disk.set_write_errno(None));
    network.run_for_ms(70_000);
    reconnect_and_restart_nodes(&mut network);
    discard_logs(&mut network);
    network.run_for_ms(3000);
    assert_eq!(read_feed(&mut network), room_ids);
}

/// The results are too old for a key, so only the second stage reports them.
#[test]
fn a_restart_between_the_stages_of_an_import_restores_no_expired_result() {
    let (mut network, _) = isolate_nodes_with_results(115, 600);
    network.run_for_ms(310_000);
    write_member_files(&network);
    reconnect_and_restart_nodes(&mut network);
    network.send_request(0, ApiRequest::RecoverRegistry { lost_server_ids: Vec::new(), discards_logs: true });
    let mut importing_indices = vec![0, 1, 2];
    for _ in 0..15_000 {
        network.run_for_ms(1);
        importing_indices.retain(|&index| {
            let has_member_file = read_file(&network.nodes[index].disk, MEMBER_FILE_PATH.as_ref()).is_ok();
            if !has_member_file {
                network.start_node(index);
            }
            has_member_file
        });
    }
    assert_eq!((importing_indices.len(), read_feed(&mut network).len()), (0, 0));
}

#[test]
fn a_result_that_expired_while_its_server_was_absent_is_not_served_after_its_return() {
    [true, false].into_iter().for_each(check_return_after_expiry);
}

/// Node 2 is stopped, or otherwise cut off.
fn check_return_after_expiry(is_stopped: bool) {
    let mut network = Network::new(111);
    network.config.replay_retention_s = 60;
    let mut network = network.with_servers(3);
    let room_ids = create_rooms(&mut network, 250, true);
    network.run_for_ms(3000);
    if is_stopped {
        network.stop_node(2);
    }
    network.nodes[2].side = 1;
    network.run_for_ms(70_000);
    network.nodes[2].side = 0;
    if is_stopped {
        network.start_node(2);
    }
    for index in (0..3).cycle().take(600) {
        network.run_for_ms(10);
        let response = network.call_api(index, ApiRequest::InspectRoom { room_id: room_ids[0] });
        assert!(!matches!(response, ApiResponse::Room(_)), "an expired result is served, is_stopped = {is_stopped}");
    }
}

#[test]
fn a_restored_result_is_served_while_the_registry_has_no_leader() {
    let mut network = Network::new(116).with_servers(3);
    let room_id = create_rooms(&mut network, 1, true)[0];
    network.run_for_ms(3000);
    (0..3).for_each(|index| network.stop_node(index));
    network.start_node(0);
    network.run_for_ms(10_000);
    let response = network.call_api(0, ApiRequest::InspectRoom { room_id });
    assert!(matches!(response, ApiResponse::Room(_)), "{response:?}");
}

#[test]
#[should_panic(expected = "a result that is older than min_age_s stays")]
fn known_issue_an_expiry_counts_an_outage_toward_the_age_of_a_result() {
    let mut network = Network::new(113).with_servers(3);
    create_rooms(&mut network, 1, true);
    network.run_for_ms(2000);
    (0..3).for_each(|index| network.stop_node(index));
    network.run_for_ms(20_000);
    (0..3).for_each(|index| network.start_node(index));
    network.run_for_ms(3000);
    assert_eq!(network.call_api(0, ApiRequest::ExpireResults { min_age_s: 15 }), ApiResponse::ResultsExpired);
    assert!(list_rooms(&mut network, 0, None, 10).rooms.is_empty(), "a result that is older than min_age_s stays");
}
