//! The result feed and the room listing.

use std::collections::BTreeSet;

use framelog_cluster::{ApiError, ApiRequest, ApiResponse, FeedCursor, ResultPage, RoomPage, RoomPhase};
use framelog_fs::{MemoryFileSystem, create_directories, read_file, write_file_atomically};
use framelog_protocol::RoomId;

use crate::handover::keep_one_uncommitted_replica;
use crate::harness::{Network, build_create_request, get_node_index};

mod extra_rooms;
mod loss_evidence;
mod lost_rooms;
mod retention;

#[derive(Default)]
struct FeedReader {
    cursor: Option<FeedCursor>,
    /// With repetitions.
    room_ids: Vec<RoomId>,
    lost_room_ids: Vec<RoomId>,
    has_had_gap: bool,
}

impl FeedReader {
    #[track_caller]
    fn store_page(&mut self, response: ApiResponse) -> ResultPage {
        let ApiResponse::Results(page) = response else { panic!("unexpected response {response:?}") };
        self.room_ids.extend(page.rooms.iter().map(|room| room.room_id));
        self.lost_room_ids.extend(&page.lost_room_ids);
        self.cursor = FeedCursor::decode(&page.cursor.encode(), 0);
        self.has_had_gap |= page.has_gap;
        page
    }

    fn read_page(&mut self, network: &mut Network, index: usize, limit: usize) -> ResultPage {
        let request = ApiRequest::ReadResults { cursor: self.cursor.clone(), limit };
        self.store_page(network.call_api(index, request))
    }

    /// Reads until `has_more` is false, and returns that page.
    fn read_pages(&mut self, network: &mut Network, index: usize, limit: usize) -> ResultPage {
        loop {
            let page = self.read_page(network, index, limit);
            assert!(page.rooms.len() + page.lost_room_ids.len() <= limit);
            if !page.has_more {
                return page;
            }
        }
    }

    fn take_sorted_room_ids(&mut self) -> Vec<RoomId> {
        self.room_ids.sort_unstable();
        std::mem::take(&mut self.room_ids)
    }
}

/// Returns the ids in order.
fn create_rooms(network: &mut Network, room_count: usize, should_end: bool) -> Vec<RoomId> {
    let room_ids = BTreeSet::from_iter((0..room_count).map(|_| network.create_room(0, None).unwrap().room_id));
    for &room_id in room_ids.iter().filter(|_| should_end) {
        assert!(matches!(network.call_api(0, ApiRequest::EndRoom { room_id }), ApiResponse::Room(_)));
    }
    Vec::from_iter(room_ids)
}

#[track_caller]
fn unwrap_room_page(response: ApiResponse) -> RoomPage {
    let ApiResponse::Rooms(page) = response else { panic!("unexpected response {response:?}") };
    page
}

/// Returns all pages as one.
fn list_rooms(network: &mut Network, index: usize, phase: Option<RoomPhase>, limit: usize) -> RoomPage {
    let mut listing = RoomPage { rooms: Vec::new(), last_room_id: None, is_complete: true };
    loop {
        let request = ApiRequest::ListRooms { previous_room_id: listing.last_room_id, phase, limit };
        let page = unwrap_room_page(network.call_api(index, request));
        assert!(page.rooms.len() <= limit);
        listing.rooms.extend(page.rooms);
        listing.is_complete &= page.is_complete;
        listing.last_room_id = page.last_room_id;
        if page.last_room_id.is_none() {
            return listing;
        }
    }
}

#[test]
fn restarts_and_copies_neither_omit_nor_repeat_a_result() {
    let (mut network, mut reader) = (Network::new(80).with_servers(6), FeedReader::default());
    assert!(reader.read_pages(&mut network, 0, 7).is_complete);
    for index in 0..12 {
        let room_ids = create_rooms(&mut network, 10, true);
        network.run_for_ms(1500);
        // The second deploy loses the disks.
        let restart_node = if index < 6 { Network::start_node } else { Network::start_node_with_empty_disk };
        assert!(reader.read_pages(&mut network, index % 5, 100).is_complete);
        assert_eq!(reader.take_sorted_room_ids(), room_ids);
        restart_node(&mut network, index % 6);
        network.run_for_ms(3000);
        assert_eq!(reader.read_pages(&mut network, 0, 100).rooms, []);
    }
}

#[test]
fn an_old_cursor_gets_every_result_after_all_disks_were_replaced() {
    let (mut network, mut reader) = (Network::new(81).with_servers(4), FeedReader::default());
    create_rooms(&mut network, 30, true);
    reader.read_pages(&mut network, 0, 100);
    create_rooms(&mut network, 30, true);
    for index in 0..4 {
        network.start_node_with_empty_disk(index);
        // Another reader passes the node's result log before the copies arrive.
        FeedReader::default().read_pages(&mut network, index, 100);
        network.run_for_ms(3000);
    }
    network.loss_probability = 0.05;
    reader.read_pages(&mut network, 1, 1);
    assert!(BTreeSet::from_iter(reader.room_ids).iter().eq(network.world.rooms.keys()));
}

#[test]
fn the_feed_restarts_with_a_gap_after_all_disks_were_emptied() {
    let (mut network, mut reader) = (Network::new(88).with_servers(3), FeedReader::default());
    for has_gap in [false, true] {
        let room_ids = create_rooms(&mut network, 5, true);
        reader.read_pages(&mut network, 0, 100);
        assert_eq!((reader.take_sorted_room_ids(), reader.has_had_gap), (room_ids, has_gap));
        (0..3).for_each(|index| network.start_node_with_empty_disk(index));
        network.run_for_ms(5000);
    }
}

/// Returns the ended rooms whose holders are those of the first of `room_ids`, and the indices of those holders.
fn find_rooms_of_one_copyset(network: &Network, room_ids: &[RoomId]) -> (Vec<RoomId>, BTreeSet<usize>) {
    let get_indices =
        |room_id| BTreeSet::from(network.world.rooms[room_id].members.map(|member| get_node_index(&member)));
    let indices = get_indices(&room_ids[0]);
    (room_ids.iter().filter(|room_id| get_indices(room_id) == indices).copied().collect(), indices)
}

#[test]
fn results_behind_a_partition_are_deferred_and_delay_no_others() {
    for limit in [1, 1000] {
        let (mut network, mut reader) = (Network::new(82).with_servers(12), FeedReader::default());
        let room_ids = create_rooms(&mut network, 300, true);
        let (hidden_room_ids, indices) = find_rooms_of_one_copyset(&network, &room_ids);
        let index = (0..12).find(|index| !indices.contains(index)).unwrap();
        indices.iter().for_each(|index| network.nodes[*index].side = 1);
        for duration_ms in [5000, 90_000] {
            network.run_for_ms(duration_ms);
            assert!(!reader.read_pages(&mut network, index, limit).is_complete);
            assert_eq!(reader.room_ids.len(), room_ids.len() - hidden_room_ids.len());
            let listing = list_rooms(&mut network, index, None, 1000);
            assert!(listing.is_complete && listing.rooms.iter().map(|room| room.0).eq(room_ids.iter().copied()));
        }
        indices.iter().for_each(|index| network.nodes[*index].side = 0);
        network.run_for_ms(10_000);
        assert!(reader.read_pages(&mut network, index, limit).is_complete && !reader.has_had_gap);
        assert_eq!(reader.take_sorted_room_ids(), room_ids);
    }
}

#[test]
fn a_result_that_expires_on_unreachable_servers_is_a_gap() {
    let (mut network, mut reader) = (start_servers_with_short_retention(82, 12), FeedReader::default());
    let room_ids = create_rooms(&mut network, 1, true);
    network.run_for_ms(100);
    let (_, indices) = find_rooms_of_one_copyset(&network, &room_ids);
    let index = (0..12).find(|index| !indices.contains(index)).unwrap();
    indices.iter().for_each(|index| network.nodes[*index].side = 1);
    for _ in 0..10 {
        network.run_for_ms(5000);
        assert!(!reader.read_pages(&mut network, index, 10).is_complete && !reader.has_had_gap);
    }
    network.run_for_ms(15_000);
    assert!(reader.read_pages(&mut network, index, 10).is_complete && reader.room_ids.is_empty());
    assert!(reader.has_had_gap, "no page has has_gap");
}

#[test]
fn the_listing_and_the_feed_are_complete_after_the_death_of_any_of_twelve_servers() {
    for dead_index in 0..12 {
        let (mut network, index) = (Network::new(103).with_servers(12), (dead_index + 1) % 12);
        let (ended_ids, live_ids) = (create_rooms(&mut network, 30, true), create_rooms(&mut network, 30, false));
        network.stop_node(dead_index);
        for duration_ms in [0, 20_000] {
            network.run_for_ms(duration_ms);
            let (listing, mut reader) = (list_rooms(&mut network, index, None, 1000), FeedReader::default());
            let expected_ids = BTreeSet::from_iter(ended_ids.iter().chain(&live_ids));
            assert!(listing.is_complete && listing.rooms.iter().map(|room| &room.0).eq(expected_ids));
            assert!(reader.read_pages(&mut network, index, 1000).is_complete);
            assert_eq!(reader.take_sorted_room_ids(), ended_ids);
        }
    }
}

#[test]
fn rooms_that_end_while_the_group_is_stopped_reach_the_feed_after_any_outage() {
    let (mut network, mut reader) = (start_servers_with_short_retention(104, 5), FeedReader::default());
    reader.read_pages(&mut network, 0, 10);
    let room_ids = create_rooms(&mut network, 250, false);
    network.nodes.iter_mut().for_each(|node| node.registry = None);
    for &room_id in &room_ids {
        assert!(matches!(network.call_api(0, ApiRequest::EndRoom { room_id }), ApiResponse::Room(_)));
    }
    // The outage exceeds the retention and the life of a publication, and the restart loses every pending report.
    network.run_for_ms(200_000);
    let request = ApiRequest::InspectRoom { room_id: room_ids[0] };
    assert!(matches!(network.call_api(0, request), ApiResponse::Room(_)));
    (0..5).for_each(|index| network.start_node(index));
    network.run_for_ms(5000);
    assert!(reader.read_pages(&mut network, 0, 1000).is_complete && !reader.has_had_gap);
    assert_eq!(reader.take_sorted_room_ids(), room_ids);
    network.run_for_ms(65_000);
    assert!(network.get_metrics().iter().all(|metrics| metrics.archived_room_count == 0));
}

#[test]
fn only_a_reader_that_missed_an_expired_result_is_told_of_a_gap() {
    let mut network = Network::new(83);
    network.config.replay_retention_s = 60;
    let mut network = network.with_servers(3);
    let [mut current, mut absent, mut new] = [(); 3].map(|()| FeedReader::default());
    absent.read_pages(&mut network, 0, 10);
    create_rooms(&mut network, 2, true);
    current.read_pages(&mut network, 0, 10);
    network.run_for_ms(61_000);
    assert!(!current.read_pages(&mut network, 0, 10).has_gap);
    assert!((0..2).all(|_| !new.read_pages(&mut network, 0, 10).has_gap));
    assert_eq!([(); 2].map(|()| absent.read_pages(&mut network, 0, 10).has_gap), [true, false]);

    // These runs have not been read when their result expires.
    (0..3).for_each(|index| network.start_node(index));
    network.run_for_ms(5000);
    create_rooms(&mut network, 1, true);
    network.run_for_ms(61_000);
    assert!(absent.read_pages(&mut network, 0, 10).has_gap);
}

fn start_servers_with_short_retention(seed: u64, server_count: usize) -> Network {
    let mut network = Network::new(seed);
    network.config.replay_retention_s = 60;
    network.with_servers(server_count)
}

/// Restarts the first three servers, one at a time.
fn deploy_with_empty_disks(network: &mut Network) {
    for index in 0..3 {
        network.start_node_with_empty_disk(index);
        network.run_for_ms(3000);
    }
}

#[test]
fn results_that_end_before_the_first_read_and_expire_after_it_are_a_gap() {
    for is_deployed in [false, true] {
        let (mut network, mut reader) = (start_servers_with_short_retention(89, 3), FeedReader::default());
        create_rooms(&mut network, 5, true);
        network.run_for_ms(2000);
        if is_deployed {
            deploy_with_empty_disks(&mut network);
        }
        assert!(reader.read_page(&mut network, 0, 2).has_more);
        network.run_for_ms(61_000);
        assert_eq!([(); 2].map(|()| reader.read_pages(&mut network, 0, 10).has_gap), [true, false]);
    }
}

#[test]
fn results_that_expire_before_the_first_read_are_no_gap_if_a_server_misses_that_page() {
    let (mut network, mut reader) = (start_servers_with_short_retention(100, 3), FeedReader::default());
    create_rooms(&mut network, 5, true);
    network.run_for_ms(70_000);
    let room_ids = create_rooms(&mut network, 5, true);
    network.nodes[2].is_paused = true;
    assert!(reader.read_pages(&mut network, 0, 10).is_complete);
    network.nodes[2].is_paused = false;
    network.run_for_ms(1000);
    assert!(reader.read_pages(&mut network, 0, 10).is_complete);
    assert!(BTreeSet::from_iter(reader.room_ids).into_iter().eq(room_ids));
    assert!(!reader.has_had_gap);
}

#[test]
fn results_that_expire_before_younger_ones_are_a_gap_in_the_page_that_passes_them() {
    let (mut network, mut reader) = (start_servers_with_short_retention(90, 3), FeedReader::default());
    let old_room_ids = create_rooms(&mut network, 10, true);
    network.run_for_ms(30_000);
    create_rooms(&mut network, 30, true);
    network.run_for_ms(2000);
    deploy_with_empty_disks(&mut network);
    reader.read_page(&mut network, 0, 1);
    network.run_for_ms(25_000);
    assert!(!reader.has_had_gap && reader.read_page(&mut network, 0, 1).has_gap);
    assert!(!reader.read_pages(&mut network, 0, 100).has_gap);
    assert_eq!(old_room_ids.iter().filter(|room_id| reader.room_ids.contains(room_id)).count(), 1);
    assert_eq!(reader.room_ids.len(), 31);
}

#[test]
fn a_gap_is_reported_after_every_server_that_had_the_result_has_restarted() {
    for server_count in [3, 5] {
        let mut network = start_servers_with_short_retention(91, server_count);
        let [mut polling, mut absent] = [(); 2].map(|()| FeedReader::default());
        absent.read_pages(&mut network, 0, 10);
        let room_ids = create_rooms(&mut network, 1, true);
        let holder_indices = network.world.rooms[&room_ids[0]].members.map(|member| get_node_index(&member));
        for elapsed_s in 0..75 {
            if let Some(index) = [63, 66, 69].iter().position(|restart_s| *restart_s == elapsed_s) {
                network.start_node_with_empty_disk(holder_indices[index]);
            }
            network.run_for_ms(1000);
            polling.read_pages(&mut network, elapsed_s % server_count, 10);
        }
        assert!(!polling.has_had_gap && polling.room_ids == room_ids);
        assert_eq!([(); 2].map(|()| absent.read_pages(&mut network, 0, 10).has_gap), [true, false]);
    }
}

#[test]
fn neither_a_full_restart_nor_a_dead_server_is_a_gap_for_a_reader_that_keeps_up() {
    let (mut network, mut reader) = (start_servers_with_short_retention(92, 4), FeedReader::default());
    for round_index in 0..8 {
        create_rooms(&mut network, 3, true);
        reader.read_pages(&mut network, 0, 2);
        match round_index {
            2 => (0..4).for_each(|index| network.start_node(index)),
            3 => network.stop_node(3),
            _ => {}
        }
        network.run_for_ms(30_000);
    }
    assert!(!reader.has_had_gap);
    assert!(BTreeSet::from_iter(reader.room_ids).iter().eq(network.world.rooms.keys()));
}

#[test]
fn a_replica_that_ends_during_the_download_of_its_record_is_no_gap() {
    let (mut network, mut reader) = (start_servers_with_short_retention(96, 3), FeedReader::default());
    let room_ids = create_rooms(&mut network, 100, true);
    network.run_for_ms(45_000);
    reader.read_pages(&mut network, 0, 1000);
    network.start_node_with_empty_disk(2);
    // The replicas arrive before, during and after the downloads.
    for room_id in room_ids {
        let members = &mut network.world.rooms.get_mut(&room_id).unwrap().members;
        *members = members.map(|member| network.nodes[get_node_index(&member)].member);
        network.mark_room_changed(room_id);
        network.run_for_ms(10);
    }
    network.run_for_ms(20_000);
    assert!(reader.read_pages(&mut network, 0, 1000).is_complete);
    assert!(!reader.has_had_gap);
}

#[test]
fn no_page_is_complete_without_the_rooms_that_a_restored_backup_lacks() {
    let mut network = Network::new(94).with_servers(3);
    create_rooms(&mut network, 5, true);
    network.run_for_ms(2000);
    let backup = MemoryFileSystem::default();
    for (path, _) in network.nodes[0].disk.list_files() {
        create_directories(&backup, path.parent().unwrap()).unwrap();
        write_file_atomically(&backup, &path, &read_file(&network.nodes[0].disk, &path).unwrap()).unwrap();
    }
    create_rooms(&mut network, 5, true);
    network.run_for_ms(2000);
    network.nodes[0].disk = backup;
    network.start_node(0);
    for side in [1, 0] {
        network.nodes[0].side = side;
        for _ in 0..100 {
            let listing = ApiRequest::ListRooms { previous_room_id: None, phase: None, limit: 100 };
            for request in [ApiRequest::ReadResults { cursor: None, limit: 100 }, listing] {
                match network.call_api(0, request) {
                    ApiResponse::Results(page) => assert!(!page.is_complete || page.rooms.len() == 10),
                    ApiResponse::Rooms(page) => assert!(!page.is_complete || page.rooms.len() == 10),
                    response => assert!(matches!(response, ApiResponse::Error(ApiError::Unavailable { .. }))),
                }
            }
            network.run_for_ms(200);
        }
    }
    assert!(FeedReader::default().read_pages(&mut network, 0, 100).is_complete);
    assert_eq!(network.get_metrics()[0].archived_room_count, 10);
}

#[test]
fn pages_of_any_size_list_each_room_of_a_phase_once() {
    let mut network = Network::new(84).with_servers(4);
    let mut expected = Vec::new();
    for (phase, room_count) in [(RoomPhase::Ended, 150), (RoomPhase::Waiting, 20)] {
        let room_ids = create_rooms(&mut network, room_count, phase == RoomPhase::Ended);
        expected.extend(room_ids.into_iter().map(|room_id| (room_id, Some(phase))));
    }
    expected.sort_unstable();
    for limit in [1, 20, 10_000] {
        for phase in [None, Some(RoomPhase::Waiting), Some(RoomPhase::Running), Some(RoomPhase::Ended)] {
            let rooms = expected.iter().copied().filter(|room| phase.is_none() || room.1 == phase).collect();
            let listing = list_rooms(&mut network, 1, phase, limit);
            assert_eq!(listing, RoomPage { rooms, last_room_id: None, is_complete: true });
        }
    }
}

#[test]
fn a_listing_has_every_retained_room_while_others_expire() {
    let mut network = Network::new(84);
    network.config.replay_retention_s = 60;
    let mut network = network.with_servers(3);
    // A node removes only a few expired rooms in each tick.
    for room_id in create_rooms(&mut network, 100, false) {
        network.send_request(0, ApiRequest::EndRoom { room_id });
    }
    network.run_for_ms(20_000);
    let retained_room_ids = create_rooms(&mut network, 30, true);
    network.run_for_ms(30_000);
    let end_us = network.now_us + 20_000_000;
    while network.now_us < end_us {
        let listing = list_rooms(&mut network, 0, None, 20);
        let is_listed = |room_id: &RoomId| listing.rooms.iter().any(|room| room.0 == *room_id);
        assert!(retained_room_ids.iter().all(is_listed), "{listing:?}");
        network.run_for_ms(10);
    }
    assert_eq!(list_rooms(&mut network, 0, None, 20).rooms.len(), 30);
}

#[test]
fn a_room_without_a_leader_passes_every_filter() {
    let mut network = Network::new(85).with_servers(6);
    let room_id = create_rooms(&mut network, 1, false)[0];
    keep_one_uncommitted_replica(&mut network, room_id);
    network.run_for_ms(3000);
    for phase in [RoomPhase::Waiting, RoomPhase::Running, RoomPhase::Ended] {
        assert_eq!(list_rooms(&mut network, 0, Some(phase), 10).rooms, [(room_id, None)]);
    }
}

#[test]
fn a_room_that_moves_during_a_request_is_listed() {
    let mut network = Network::new(86).with_servers(6);
    let room_id = create_rooms(&mut network, 1, false)[0];
    network.run_for_ms(500);
    let old_indices = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    let new_indices = Vec::from_iter((0..6).filter(|index| !old_indices.contains(index)));
    network.blocked_links.extend(old_indices.map(|index| (new_indices[0], index)));
    let request = ApiRequest::ListRooms { previous_room_id: None, phase: None, limit: 10 };
    let request_id = network.send_request(new_indices[0], request);
    network.run_for_ms(10);
    network.world.rooms.get_mut(&room_id).unwrap().members =
        std::array::from_fn(|index| network.nodes[new_indices[index]].member);
    for index in 0..6 {
        network.call_node(index, |cluster, _, _| cluster.mark_room_changed(room_id));
    }
    network.blocked_links.clear();
    let page = unwrap_room_page(network.wait_for_response(request_id));
    assert_eq!((page.rooms, page.is_complete), (vec![(room_id, Some(RoomPhase::Waiting))], true));
}

/// Creates and ends 900 rooms a second. `reader` requests a page each second.
fn run_region_load(network: &mut Network, duration_s: usize, mut reader: Option<&mut FeedReader>) {
    for time_ms in 0..1000 * duration_s + 500 {
        let index = time_ms % network.nodes.len();
        if time_ms < 1000 * duration_s && time_ms % 10 != 0 {
            network.send_request(index, build_create_request(None));
        }
        if let Some(reader) = reader.as_ref().filter(|_| time_ms % 1000 == 0) {
            network.send_request(index, ApiRequest::ReadResults { cursor: reader.cursor.clone(), limit: 1000 });
        }
        network.run_for_ms(1);
        for response in std::mem::take(&mut network.responses).into_values() {
            match response {
                ApiResponse::Created(room) => {
                    _ = network.send_request(index, ApiRequest::EndRoom { room_id: room.room_id })
                }
                ApiResponse::Room(_) => {}
                response => _ = reader.as_mut().unwrap().store_page(response),
            }
        }
    }
}

#[test]
#[ignore = "takes a minute of CPU time and several GB of memory"]
fn one_reader_follows_900_ends_a_second_on_300_servers() {
    let (mut network, mut reader) = (Network::new(87).with_servers(300), FeedReader::default());
    network.run_for_ms(10_000);
    run_region_load(&mut network, 5, Some(&mut reader));
    let unread_count = 4500 - BTreeSet::from_iter(&reader.room_ids).len();
    assert!(unread_count < 100, "{unread_count} results are unread");
    let start_us = network.now_us;
    let cursor_bytes = reader.read_pages(&mut network, 0, 1000).cursor.encode().len();
    let (page_ms, read_count) = ((network.now_us - start_us) / 1000, reader.room_ids.len());
    println!("4500 results in {read_count} entries; last page {page_ms} ms; cursor {cursor_bytes} bytes");

    run_region_load(&mut network, 15, None);
    for limit in [1000, 10_000] {
        let mut reader = FeedReader { cursor: reader.cursor.clone(), ..FeedReader::default() };
        let start_us = network.now_us;
        assert!(reader.read_pages(&mut network, 0, limit).is_complete);
        let duration_ms = (network.now_us - start_us) / 1000;
        println!("limit {limit}: a backlog of 13500 results in {} entries and {duration_ms} ms", reader.room_ids.len());
        assert_eq!(BTreeSet::from_iter(reader.room_ids).len(), 13_500);
        assert!(duration_ms < 5000);
    }
    let start_us = network.now_us;
    let listing = list_rooms(&mut network, 0, None, 1000);
    println!("{} rooms listed in {} ms", listing.rooms.len(), (network.now_us - start_us) / 1000);
    assert!(listing.is_complete && listing.rooms.iter().map(|(room_id, _)| room_id).eq(network.world.rooms.keys()));
}

/// Returns a cluster with a retention of 60 s, a room that has just ended, its leader, and the stopped node on which it
/// had no leader during a drain.
fn end_room_after_drain_without_leader() -> (Network, RoomId, [usize; 2]) {
    let mut network = Network::new(91);
    network.config.replay_retention_s = 60;
    let mut network = network.with_servers(9);
    let room_id = network.create_room(0, Some("key")).unwrap().room_id;
    network.run_for_ms(100);
    let [leader, follower, drained] = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    network.blocked_links.extend([(drained, leader), (drained, follower)]);
    network.restore_node(drained);
    network.run_for_ms(1000);
    network.call_node(drained, |cluster, _, _| cluster.begin_drain());
    network.run_for_ms(1000);
    network.blocked_links.clear();
    network.run_for_ms(1000);
    network.call_node(drained, |cluster, now_us, host| cluster.leave(now_us, host, true));
    network.run_for_ms(100);
    network.stop_node(drained);
    network.run_for_ms(3000);
    assert!(matches!(network.call_api(leader, ApiRequest::EndRoom { room_id }), ApiResponse::Room(_)));
    (network, room_id, [leader, drained])
}

#[test]
fn a_room_that_had_no_leader_during_a_drain_leaves_the_listing_of_running_rooms_when_it_ends() {
    for is_drained_node_restarted in [false, true] {
        let (mut network, room_id, [leader, drained]) = end_room_after_drain_without_leader();
        if is_drained_node_restarted {
            network.start_node(drained);
        }
        network.run_for_ms(15_000);
        assert_eq!(list_rooms(&mut network, leader, Some(RoomPhase::Running), 10).rooms, []);
        assert_eq!(list_rooms(&mut network, leader, None, 10).rooms, [(room_id, Some(RoomPhase::Ended))]);
        assert_eq!(network.create_room(leader, Some("key")).unwrap().room_id, room_id);
        network.run_for_ms(60_000);
        assert_eq!(list_rooms(&mut network, leader, None, 10).rooms, []);
    }
}

#[test]
fn a_server_that_drained_a_room_without_a_leader_does_not_list_it_after_its_expiry() {
    let (mut network, _, [leader, drained]) = end_room_after_drain_without_leader();
    network.run_for_ms(75_000);
    assert_eq!(list_rooms(&mut network, leader, None, 10).rooms, []);
    network.start_node(drained);
    network.run_for_ms(30_000);
    assert_eq!(list_rooms(&mut network, leader, None, 10).rooms, [], "an expired room is listed");
}
