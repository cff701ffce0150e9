//! The result feed and the room listing.

use std::collections::BTreeSet;

use framelog_cluster::{ApiRequest, ApiResponse, FeedCursor, ResultPage, RoomPage, RoomPhase};
use framelog_fs::{MemoryFileSystem, create_directories, read_file, write_file_atomically};
use framelog_protocol::RoomId;

use crate::handover::keep_one_uncommitted_replica;
use crate::harness::{Network, build_create_request, get_node_index};

#[derive(Default)]
struct FeedReader {
    cursor: Option<FeedCursor>,
    /// With repetitions.
    room_ids: Vec<RoomId>,
    has_had_gap: bool,
}

impl FeedReader {
    #[track_caller]
    fn store_page(&mut self, response: ApiResponse) -> ResultPage {
        let ApiResponse::Results(page) = response else { panic!("unexpected response {response:?}") };
        self.room_ids.extend(page.rooms.iter().map(|room| room.room_id));
        self.cursor = FeedCursor::decode(&page.cursor.encode());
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
            assert!(page.rooms.len() <= limit);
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
fn a_position_in_an_earlier_run_skips_no_new_result() {
    let (mut network, mut reader) = (Network::new(88).with_servers(3), FeedReader::default());
    for _ in 0..2 {
        let room_ids = create_rooms(&mut network, 5, true);
        reader.read_pages(&mut network, 0, 100);
        assert_eq!(reader.take_sorted_room_ids(), room_ids);
        (0..3).for_each(|index| network.start_node_with_empty_disk(index));
        network.run_for_ms(3000);
    }
}

#[test]
fn no_page_is_complete_while_a_partition_hides_rooms() {
    let (mut network, mut reader) = (Network::new(82).with_servers(7), FeedReader::default());
    (0..2).for_each(|index| network.nodes[index].side = 1);
    network.run_for_ms(8000);
    let room_ids = create_rooms(&mut network, 1, true);
    for duration_ms in [0, 90_000] {
        network.run_for_ms(duration_ms);
        assert!(!reader.read_pages(&mut network, 6, 10).is_complete && reader.room_ids.is_empty());
        assert!(!list_rooms(&mut network, 6, None, 10).is_complete);
    }
    (0..2).for_each(|index| network.nodes[index].side = 0);
    network.run_for_ms(10_000);
    assert!(reader.read_pages(&mut network, 6, 10).is_complete);
    assert_eq!(reader.room_ids, room_ids);
    assert!(list_rooms(&mut network, 6, None, 10).is_complete);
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
    assert!(!reader.read_pages(&mut network, 0, 10).is_complete);
    network.nodes[2].is_paused = false;
    network.run_for_ms(1000);
    assert!(reader.read_pages(&mut network, 0, 10).is_complete);
    assert!(BTreeSet::from_iter(reader.room_ids).into_iter().eq(room_ids));
    assert!(!reader.has_had_gap);
}

#[test]
fn a_result_that_expires_behind_a_younger_one_is_a_gap() {
    assert_gap_behind_younger_results([10, 30], 0);
}

#[test]
fn a_page_that_ends_before_an_expired_result_does_not_hide_the_gap() {
    assert_gap_behind_younger_results([2, 100], 1);
}

/// After the expiry, the reader requests `short_page_count` pages of one result before it reads the rest.
fn assert_gap_behind_younger_results([old_count, young_count]: [usize; 2], short_page_count: usize) {
    let (mut network, mut reader) = (start_servers_with_short_retention(90, 3), FeedReader::default());
    // Records are copied in the order of their ids, so some older ones follow younger ones.
    let old_room_ids = create_rooms(&mut network, old_count, true);
    network.run_for_ms(30_000);
    create_rooms(&mut network, young_count, true);
    network.run_for_ms(2000);
    deploy_with_empty_disks(&mut network);
    reader.read_page(&mut network, 0, 1);
    network.run_for_ms(25_000);
    assert!((0..short_page_count).all(|_| !reader.read_page(&mut network, 0, 1).has_gap));
    reader.read_pages(&mut network, 0, 100);
    assert!(old_room_ids.iter().any(|room_id| !reader.room_ids.contains(room_id)) && reader.has_had_gap);
}

#[test]
fn a_gap_is_reported_after_every_server_that_had_the_result_has_restarted() {
    // With five servers, some run outlasts the outage, and the wall clock does not matter.
    for (server_count, wall_clock_step_ms) in [(3, 0), (5, 0), (5, -75_000), (5, 7_200_000)] {
        let mut network = start_servers_with_short_retention(91, server_count);
        let [mut polling, mut absent] = [(); 2].map(|()| FeedReader::default());
        absent.read_pages(&mut network, 0, 10);
        let room_ids = create_rooms(&mut network, 1, true);
        let holder_indices = network.world.rooms[&room_ids[0]].members.map(|member| get_node_index(&member));
        network.config.clock_origin_unix_ms += wall_clock_step_ms;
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

/// Returns `cursor` as a server of `c8de75d` writes it: with only its positions.
fn convert_to_c8de75d(cursor: &FeedCursor) -> FeedCursor {
    let fields: (u8, Vec<([u8; 8], u64)>) = postcard::from_bytes(&cursor.encode()).unwrap();
    let mut bytes = postcard::to_stdvec(&fields).unwrap();
    bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
    FeedCursor::decode(&bytes).unwrap()
}

#[test]
fn a_cursor_of_c8de75d_has_a_gap_after_a_deploy_unless_it_is_read_in_each_step() {
    for server_count in [3, 6] {
        let mut network = start_servers_with_short_retention(92, server_count);
        let [mut polling, mut absent] = [(); 2].map(|()| FeedReader::default());
        absent.read_pages(&mut network, 0, 10);
        absent.cursor = absent.cursor.as_ref().map(convert_to_c8de75d);
        let room_ids = create_rooms(&mut network, 4, true);
        for zone_index in 0..3 {
            polling.read_pages(&mut network, 0, 10);
            polling.cursor = polling.cursor.as_ref().map(convert_to_c8de75d);
            (zone_index..server_count).step_by(3).for_each(|index| network.start_node(index));
            network.run_for_ms(5000);
        }
        polling.read_pages(&mut network, 0, 10);
        assert!(!polling.has_had_gap && room_ids.iter().all(|room_id| polling.room_ids.contains(room_id)));
        network.run_for_ms(70_000);
        assert_eq!([(); 2].map(|()| absent.read_pages(&mut network, 0, 10).has_gap), [true, false]);
        assert_eq!(absent.room_ids, []);
    }
}

#[test]
fn a_cursor_of_c8de75d_has_no_gap_after_servers_join_in_every_zone() {
    let mut network = start_servers_with_short_retention(93, 3);
    let mut reader = FeedReader::default();
    reader.read_pages(&mut network, 0, 10);
    reader.cursor = reader.cursor.as_ref().map(convert_to_c8de75d);
    (0..3).for_each(|zone_index| network.add_server(zone_index, 1));
    network.run_for_ms(5000);
    reader.read_pages(&mut network, 0, 10);
    assert!(!reader.has_had_gap);
}

#[test]
fn a_gap_is_reported_after_a_full_restart_and_a_backward_clock_step() {
    for has_disks in [false, true] {
        let (mut network, mut reader) = (start_servers_with_short_retention(95, 3), FeedReader::default());
        reader.read_pages(&mut network, 0, 10);
        create_rooms(&mut network, 1, true);
        network.run_for_ms(63_000);
        network.config.clock_origin_unix_ms -= 72_000;
        if has_disks {
            (0..3).for_each(|index| network.start_node(index));
            network.run_for_ms(9000);
        } else {
            deploy_with_empty_disks(&mut network);
        }
        assert!(reader.read_pages(&mut network, 0, 10).is_complete && reader.room_ids.is_empty());
        assert!(reader.has_had_gap, "no page has has_gap");
    }
}

#[test]
fn a_jump_of_the_monotonic_clocks_before_a_power_loss_is_no_gap() {
    let (mut network, mut reader) = (start_servers_with_short_retention(97, 3), FeedReader::default());
    let room_ids = create_rooms(&mut network, 1, true);
    network.run_for_ms(2000);
    network.now_us += 25_000_000;
    network.config.clock_origin_unix_ms -= 25_000;
    reader.read_pages(&mut network, 0, 10);
    for index in 0..3 {
        network.stop_node(index);
        network.nodes[index].disk.drop_unsynced_writes();
        network.start_node(index);
    }
    network.run_for_ms(9000);
    assert!(reader.read_pages(&mut network, 0, 10).is_complete && reader.room_ids.contains(&room_ids[0]));
    assert!(!reader.has_had_gap);
}

#[test]
fn a_wall_clock_that_was_ahead_at_one_start_is_no_gap_at_a_full_restart() {
    let (mut network, mut reader) = (start_servers_with_short_retention(102, 12), FeedReader::default());
    network.config.clock_origin_unix_ms += 7_200_000;
    network.start_node(2);
    network.config.clock_origin_unix_ms -= 7_200_000;
    for elapsed_s in 0..25 {
        if elapsed_s == 15 {
            (0..12).for_each(|index| network.start_node(index));
        }
        network.run_for_ms(if elapsed_s == 15 { 5000 } else { 1000 });
        reader.read_pages(&mut network, 0, 10);
    }
    assert!(!reader.has_had_gap);
}

#[test]
fn a_gap_is_reported_if_servers_without_the_latest_feed_clock_restart_first() {
    let (mut network, mut reader) = (start_servers_with_short_retention(98, 7), FeedReader::default());
    reader.read_pages(&mut network, 0, 10);
    let room_ids = create_rooms(&mut network, 1, true);
    let holder_indices = network.world.rooms[&room_ids[0]].members.map(|member| get_node_index(&member));
    let other_indices = Vec::from_iter((0..7).filter(|index| !holder_indices.contains(index)));
    network.run_for_ms(63_000);
    network.config.clock_origin_unix_ms -= 72_000;
    (0..7).for_each(|index| network.stop_node(index));
    for indices in [&other_indices[..], &holder_indices] {
        indices.iter().for_each(|index| network.start_node(*index));
        network.run_for_ms(9000);
        reader.read_pages(&mut network, other_indices[0], 10);
    }
    assert!(reader.room_ids.is_empty());
    assert!(reader.has_had_gap, "no page has has_gap");
}

#[test]
fn a_feed_clock_reading_from_another_node_outlasts_a_full_restart() {
    let (mut network, mut reader) = (start_servers_with_short_retention(99, 3), FeedReader::default());
    reader.read_pages(&mut network, 0, 10);
    create_rooms(&mut network, 1, true);
    network.run_for_ms(63_000);
    network.config.clock_origin_unix_ms -= 72_000;
    deploy_with_empty_disks(&mut network);
    (0..3).for_each(|index| network.start_node(index));
    network.run_for_ms(9000);
    assert!(reader.read_pages(&mut network, 0, 10).is_complete && reader.room_ids.is_empty());
    assert!(reader.has_had_gap, "no page has has_gap");
}

#[test]
fn a_retention_that_was_lower_during_an_outage_is_a_gap_only_for_that_reader() {
    for has_disks in [true, false] {
        let mut network = Network::new(101).with_servers(3);
        let [mut polling, mut absent] = [(); 2].map(|()| FeedReader::default());
        absent.read_pages(&mut network, 0, 10);
        create_rooms(&mut network, 1, true);
        for (retention_s, duration_s) in [(60, 75), (3600, 5)] {
            network.config.replay_retention_s = retention_s;
            for elapsed_s in 0..9 + duration_s {
                match elapsed_s {
                    0 | 3 | 6 if has_disks => network.start_node(elapsed_s / 3),
                    0 | 3 | 6 => network.start_node_with_empty_disk(elapsed_s / 3),
                    _ => _ = polling.read_pages(&mut network, 0, 10),
                }
                network.run_for_ms(1000);
            }
        }
        assert!(!polling.has_had_gap && !polling.room_ids.is_empty());
        assert_eq!([(); 2].map(|()| absent.read_pages(&mut network, 0, 10).has_gap), [true, false]);
    }
}

#[test]
fn a_result_that_expires_on_unreachable_servers_is_a_gap() {
    let (mut network, mut reader) = (start_servers_with_short_retention(82, 7), FeedReader::default());
    (0..2).for_each(|index| network.nodes[index].side = 1);
    network.run_for_ms(8000);
    create_rooms(&mut network, 1, true);
    for _ in 0..15 {
        assert!(!reader.read_pages(&mut network, 6, 10).is_complete);
        network.run_for_ms(5000);
    }
    // A result can also expire between this gap and the return of the servers.
    assert!(std::mem::take(&mut reader.has_had_gap));
    for index in 0..2 {
        network.start_node(index);
        network.nodes[index].side = 0;
    }
    network.run_for_ms(15_000);
    assert!(reader.read_pages(&mut network, 6, 10).is_complete && reader.room_ids.is_empty());
    assert!(reader.has_had_gap, "no page has has_gap");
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
fn a_new_reader_gets_a_copy_that_has_outlived_its_origin() {
    let mut network = start_servers_with_short_retention(93, 3);
    FeedReader::default().read_pages(&mut network, 0, 10);
    let room_ids = create_rooms(&mut network, 40, true);
    network.run_for_ms(2000);
    network.start_node_with_empty_disk(2);
    network.run_for_ms(5000);
    network.stop_node(2);
    network.run_for_ms(15_000);
    network.start_node(2);
    network.run_for_ms(40_000);
    for limit in [1, 15] {
        let mut reader = FeedReader::default();
        assert!(reader.read_pages(&mut network, 0, limit).is_complete);
        assert_eq!(reader.take_sorted_room_ids(), room_ids);
    }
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
            let mut reader = FeedReader::default();
            let is_complete = reader.read_pages(&mut network, 0, 100).is_complete;
            assert!(!is_complete || BTreeSet::from_iter(reader.room_ids).len() == 10);
            let listing = list_rooms(&mut network, 0, None, 100);
            assert!(!listing.is_complete || listing.rooms.len() == 10);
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
    for _ in 0..1500 {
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
fn a_room_that_moves_to_nodes_that_have_answered_is_listed() {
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
    assert_eq!((page.rooms, page.is_complete), (vec![(room_id, None)], true));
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
#[should_panic(expected = "an expired room is listed")]
fn known_issue_a_server_that_drained_a_room_without_a_leader_does_not_list_it_after_its_expiry() {
    let (mut network, _, [leader, drained]) = end_room_after_drain_without_leader();
    network.run_for_ms(75_000);
    assert_eq!(list_rooms(&mut network, leader, None, 10).rooms, []);
    network.start_node(drained);
    network.run_for_ms(30_000);
    assert_eq!(list_rooms(&mut network, leader, None, 10).rooms, [], "an expired room is listed");
}
