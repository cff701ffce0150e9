//! Rooms that two wiped disks have lost: what the API says of them, and drains beside them.

use framelog_cluster::{ApiError, ApiRequest, ApiResponse, Namespace};
use framelog_protocol::RoomId;
use framelog_testkit::{Restart, SETTINGS, World};

fn wipe_two_logs(world: &mut World) {
    (0..2).for_each(|index| world.disks[index].clear());
    world.start_nodes(0..2, Restart::Reboot);
}

#[test]
fn a_lost_room_that_nobody_has_joined_gives_410_after_a_restart_of_its_last_log() {
    let mut world = World::with_room(SETTINGS, Vec::new());
    let room_id = world.get_room().room_id;
    wipe_two_logs(&mut world);
    world.start_nodes([2], Restart::Process);
    world.run_for_ms(10_000);
    assert_eq!(world.call_api(ApiRequest::InspectRoom { room_id }), ApiResponse::Error(ApiError::RoomLost { room_id }));
    let ApiResponse::Results(page) = world.call_api(ApiRequest::ReadResults { cursor: None, limit: 10 }) else {
        panic!()
    };
    assert_eq!((page.lost_room_ids, page.has_gap), (vec![room_id], true));
}

#[test]
fn a_fourth_longer_log_of_a_lost_room_blocks_no_drain() {
    let mut world = World::start_match();
    let (room_id, mut disks) = (world.get_room().room_id, Vec::new());
    for _ in 0..4 {
        world.run_for_ms(500);
        disks.push(world.disks[2].clone());
    }
    world.players.iter_mut().for_each(|player| player.set_link_up(false));
    wipe_two_logs(&mut world);
    let mut kept_lengths = Vec::new();
    for disk in disks {
        world.disks[2] = disk;
        world.start_nodes([2], Restart::Reboot);
        world.run_for_ms(12_000);
        kept_lengths.extend(world.get_node(0).get_cluster().find_kept_length(room_id));
    }
    assert!(kept_lengths[..3].is_sorted_by(|left, right| left < right), "{kept_lengths:?}");
    let now_us = world.now_us;
    world.get_node(2).begin_drain(now_us);
    world.run_for_ms(10_000);
    assert_eq!(world.get_node(2).get_drain_interruption().map(|error| error.to_string()), None);
}

fn build_keyed_request() -> ApiRequest {
    let (players, metadata, seat_groups) = Default::default();
    let (settings, idempotency_key) = (SETTINGS.with_join_timeout_ms(600_000), Some("key".to_owned()));
    ApiRequest::CreateRoom { players, metadata, settings, seat_groups, idempotency_key, leader_preference: None }
}

fn create_keyed_room(world: &mut World) -> RoomId {
    match world.call_api(build_keyed_request()) {
        ApiResponse::Created(room) => room.room_id,
        response => panic!("the room was not created: {response:?}"),
    }
}

#[test]
fn a_lost_room_keeps_its_key_and_stays_unlisted_through_a_rebuild_of_the_registry() {
    for has_last_log in [false, true] {
        let mut world = World::with_room(SETTINGS, Vec::new());
        let room_id = create_keyed_room(&mut world);
        world.run_for_ms(100);
        wipe_two_logs(&mut world);
        world.run_for_ms(10_000);
        let expected_response = ApiResponse::Error(ApiError::RoomLost { room_id });
        assert_eq!(world.call_api(ApiRequest::InspectRoom { room_id }), expected_response);
        if !has_last_log {
            world.wipe_node(2);
            world.run_for_ms(5000);
        }
        let response = world.call_api(ApiRequest::RecoverRegistry { lost_server_ids: Vec::new(), discards_logs: true });
        assert!(matches!(response, ApiResponse::Forgotten { .. }), "{response:?}");
        assert_eq!(world.call_api(build_keyed_request()), expected_response, "has_last_log is {has_last_log}");
        let request = ApiRequest::ListRooms { previous_room_id: None, phase: None, limit: 10 };
        let ApiResponse::Rooms(page) = world.call_api(request) else { panic!() };
        assert!(page.rooms.iter().all(|room| room.0 != room_id), "has_last_log is {has_last_log}: {page:?}");
        let ApiResponse::Results(page) = world.call_api(ApiRequest::ReadResults { cursor: None, limit: 10 }) else {
            panic!()
        };
        assert!(page.lost_room_ids.contains(&room_id), "has_last_log is {has_last_log}: {page:?}");
    }
}

fn list_lost_rooms(world: &mut World) -> Vec<RoomId> {
    match world.call_api(ApiRequest::ReadResults { cursor: None, limit: 100 }) {
        ApiResponse::Results(page) => page.lost_room_ids,
        response => panic!("the feed was not read: {response:?}"),
    }
}

#[test]
fn a_rebuild_makes_no_room_of_a_creation_that_has_never_committed() {
    for intact_index in 0..3 {
        let mut world = World::with_room(SETTINGS, Vec::new());
        let earlier_id = world.get_room().room_id;
        world.is_disk_stalled = [0, 1, 2].map(|index| index != intact_index);
        assert!(matches!(world.call_api(build_keyed_request()), ApiResponse::Error(ApiError::Unavailable { .. })));
        let room_ids = world.get_node(intact_index).get_rooms().map(|(room_id, _)| room_id);
        let uncommitted_ids = Vec::from_iter(room_ids.filter(|room_id| *room_id != earlier_id));
        assert!(!uncommitted_ids.is_empty());
        world.is_disk_stalled = [false; 3];
        (0..3).filter(|index| *index != intact_index).for_each(|index| world.wipe_node(index));
        world.start_nodes(0..3, Restart::Reboot);
        let retry_creation = |_| {
            world.run_for_ms(500);
            if let ApiResponse::Created(room) = world.call_api(build_keyed_request()) {
                Some(room.room_id)
            } else {
                None
            }
        };
        let room_id = (0..40).find_map(retry_creation).expect("the key is refused for 20 s");
        assert!(!uncommitted_ids.contains(&room_id), "node {intact_index}: the tokens are for a room that cannot run");
        world.run_for_ms(20_000);
        assert_eq!(list_lost_rooms(&mut world), [earlier_id], "node {intact_index}");
    }
}

#[test]
fn a_room_with_tokens_and_no_player_is_reported_lost_from_any_one_disk_after_a_rebuild() {
    for intact_index in 0..3 {
        let mut world = World::with_room(SETTINGS, Vec::new());
        let room_id = create_keyed_room(&mut world);
        world.run_for_ms(100);
        (0..3).filter(|index| *index != intact_index).for_each(|index| world.disks[index].clear());
        world.start_nodes(0..3, Restart::Reboot);
        let response = world.call_api(ApiRequest::RecoverRegistry { lost_server_ids: Vec::new(), discards_logs: true });
        assert!(matches!(response, ApiResponse::Forgotten { .. }), "{response:?}");
        world.run_for_ms(20_000);
        assert!(list_lost_rooms(&mut world).contains(&room_id), "node {intact_index}");
        let expected_response = ApiResponse::Error(ApiError::RoomLost { room_id });
        assert_eq!(world.call_api(build_keyed_request()), expected_response, "node {intact_index}");
    }
}

#[test]
fn a_lost_room_is_not_found_in_another_namespace() {
    let wrap_request = |name: &str, request| {
        let namespace = Namespace { name: name.into(), max_live_room_count: None };
        ApiRequest::InNamespace { namespace, request: Box::new(request) }
    };
    let mut world = World::with_room(SETTINGS, Vec::new());
    let ApiResponse::Created(room) = world.call_api(wrap_request("red", build_keyed_request())) else { panic!() };
    let room_id = room.room_id;
    world.run_for_ms(100);
    wipe_two_logs(&mut world);
    world.run_for_ms(10_000);
    for (name, error) in [("red", ApiError::RoomLost { room_id }), ("blue", ApiError::RoomNotFound)] {
        assert_eq!(world.call_api(wrap_request(name, ApiRequest::InspectRoom { room_id })), ApiResponse::Error(error));
    }
}
