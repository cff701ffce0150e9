use std::collections::BTreeMap;

use framelog_cluster::{ApiError, ApiRequest, ApiResponse, CreatedRoom};
use framelog_protocol::{RoomId, SeatSet};
use rand::RngExt;

use crate::harness::{Network, SETTINGS, build_create_request, get_node_index, unwrap_creation};

#[test]
fn concurrent_requests_on_all_servers_make_one_room() {
    let mut network = Network::new(20).with_servers(12);
    let request_ids: Vec<_> =
        (0..12).map(|index| network.send_request(index, build_create_request(Some("key")))).collect();
    let responses: Vec<_> = request_ids.into_iter().map(|id| unwrap_creation(network.wait_for_response(id))).collect();
    assert!(responses.iter().all(|response| response.is_ok() && *response == responses[0]));
    network.run_for_ms(100);
    let live_rooms = network.world.rooms.iter().filter(|(_, room)| !room.history.has_ended());
    assert_eq!(Vec::from_iter(live_rooms.map(|(room_id, _)| *room_id)), [responses[0].as_ref().unwrap().room_id]);
    assert_ne!(network.create_room(0, Some("other key")), responses[0]);
}

#[test]
fn a_key_with_other_settings_or_groups_conflicts() {
    let mut network = Network::new(21).with_servers(3);
    let room = network.create_room(0, Some("key"));
    let mut create_room = |settings, seat_groups| {
        let idempotency_key = Some("key".to_owned());
        unwrap_creation(network.call_api(
            1,
            ApiRequest::CreateRoom {
                players: Vec::new(),
                metadata: String::new(),
                settings,
                seat_groups,
                idempotency_key,
                leader_preference: None,
            },
        ))
    };
    assert_eq!(create_room(SETTINGS.with_tick_hz(30), vec![]), Err(ApiError::IdempotencyConflict));
    assert_eq!(create_room(SETTINGS, vec![SeatSet(0b11)]), Err(ApiError::IdempotencyConflict));
    assert_eq!(create_room(SETTINGS, vec![SeatSet(0b100)]), room, "a group of one seat is the default");
}

#[test]
fn a_key_lasts_as_long_as_its_room_and_outlives_restarts() {
    let mut network = Network::new(22).with_servers(12);
    let room = network.create_room(0, Some("key")).unwrap();
    network.run_for_ms(700_000);
    assert_eq!(network.create_room(1, Some("key")).as_ref(), Ok(&room));
    let leader = network.world.rooms[&room.room_id].members[0];
    let mut network = network.with_servers(24);
    for index in 0..36 {
        if network.nodes[index].member != leader {
            network.start_node(index);
        }
    }
    network.wait_until_converged(5000);
    network.run_for_ms(1500);
    assert_eq!(network.create_room(2, Some("key")), Ok(room));
}

#[test]
fn retries_agree_while_a_cluster_starts_and_while_it_triples() {
    for seed in 0..30 {
        let mut network = Network::new(seed);
        let mut requests = Vec::new();
        for (server_count, duration_ms) in [(7, 12_000), (14, 0)] {
            (0..server_count).for_each(|index| network.add_server(index % 3, 1));
            for request_index in 0..400 {
                let key = format!("key {server_count} {}", request_index / 4);
                let index = network.rng.random_range(0..network.nodes.len());
                requests.push((network.send_request(index, build_create_request(Some(&key))), key));
                network.run_for_ms(2);
            }
            network.run_for_ms(duration_ms);
        }
        let mut rooms = BTreeMap::<String, CreatedRoom>::new();
        for (request_id, key) in requests {
            if let Ok(room) = unwrap_creation(network.wait_for_response(request_id)) {
                assert_eq!(*rooms.entry(key).or_insert(room.clone()), room, "seed {seed}");
            }
        }
        assert!(rooms.len() >= 170, "seed {seed}: {} of 200 keys have a room", rooms.len());
    }
}

#[test]
fn a_retry_right_after_all_other_nodes_restart_finds_the_room_on_its_last_replica() {
    for seed in 0..20 {
        let mut network = Network::new(seed).with_servers(9);
        network.run_for_ms(10_000);
        let room = network.create_room(0, Some("key")).unwrap();
        let survivor = get_node_index(&network.world.rooms[&room.room_id].members[1]);
        (0..9).filter(|index| *index != survivor).for_each(|index| network.start_node(index));
        assert_eq!(network.create_room(seed as usize % 9, Some("key")), Ok(room), "seed {seed}");
    }
}

#[test]
fn a_retry_makes_no_second_room_while_the_first_is_out_of_reach() {
    for seed in 0..20 {
        let mut network = Network::new(seed).with_servers(12);
        network.run_for_ms(10_000);
        let room = network.create_room(0, Some("key")).unwrap();
        let holders = network.world.rooms[&room.room_id].members.map(|member| get_node_index(&member));
        holders.into_iter().for_each(|index| network.nodes[index].side = 1);
        let others = Vec::from_iter((0..12).filter(|index| !holders.contains(index)));
        for index in &others[..8] {
            network.start_node(*index);
            network.run_for_ms(200);
        }
        let result = network.create_room(others[8], Some("key"));
        assert!(result == Ok(room) || matches!(result, Err(ApiError::Unavailable { .. })), "seed {seed}: {result:?}");
    }
}

/// One node at a time crashes, restarts or is cut off in the middle of the requests, while 10% of messages are lost.
#[test]
fn retries_agree_across_crashes_and_loss() {
    for seed in 0..150 {
        let server_count = [3, 4, 7][seed as usize % 3];
        let mut network = Network::new(seed).with_servers(server_count);
        network.loss_probability = 0.1;
        let victim = network.rng.random_range(0..server_count);
        let (fault_index, recovery_index) = (network.rng.random_range(5..30), network.rng.random_range(30..60));
        let mut requests = Vec::new();
        for request_index in 0..120 {
            match (request_index == fault_index, request_index == recovery_index, seed / 3 % 2 == 0) {
                (true, _, true) => network.stop_node(victim),
                (_, true, true) => network.start_node(victim),
                (true, _, false) => network.nodes[victim].side = 1,
                (_, true, false) => network.nodes[victim].side = 0,
                _ => {}
            }
            let key = format!("key {}", network.rng.random_range(0..=request_index / 4));
            let index = (victim + network.rng.random_range(1..server_count)) % server_count;
            requests.push((network.send_request(index, build_create_request(Some(&key))), key));
            let delay_ms = network.rng.random_range(0..40);
            network.run_for_ms(delay_ms);
        }
        let mut rooms = BTreeMap::<String, CreatedRoom>::new();
        let mut errors = Vec::new();
        for (request_id, key) in requests {
            match unwrap_creation(network.wait_for_response(request_id)) {
                Ok(room) => assert_eq!(*rooms.entry(key).or_insert(room.clone()), room, "seed {seed}"),
                Err(error) => errors.push(error),
            }
        }
        assert!(errors.len() <= 6, "seed {seed}: {errors:?}");
        network.run_for_ms(1000);
        assert!(rooms.values().all(|room| !network.world.rooms[&room.room_id].history.has_ended()), "seed {seed}");
    }
}

/// Fails if a request for `key` on any of `indices` returns another room than `room`.
#[track_caller]
fn assert_no_second_room(network: &mut Network, indices: &[usize], key: &str, room: &CreatedRoom) {
    for index in indices {
        match network.create_room(*index, Some(key)) {
            Ok(other) => assert_eq!(other.room_id, room.room_id, "node {index}"),
            Err(error) => assert!(matches!(error, ApiError::Unavailable { .. }), "node {index}: {error}"),
        }
    }
}

#[test]
fn a_zone_that_is_cut_off_binds_no_key_while_the_others_do() {
    let mut network = Network::new(23).with_servers(6);
    network.run_for_ms(10_000);
    [0, 3].into_iter().for_each(|index| network.nodes[index].side = 1);
    for round in 0..6 {
        let key = format!("key {round}");
        let room = network.create_room(1, Some(&key)).unwrap();
        assert_no_second_room(&mut network, &[0, 3], &key, &room);
        network.run_for_ms(10_000);
    }
}

#[test]
fn creation_with_a_key_resumes_once_the_ids_of_a_lost_majority_run_again() {
    let mut network = Network::new(24).with_servers(7);
    let room = network.create_room(0, Some("earlier key")).unwrap();
    (0..5).for_each(|index| network.stop_node(index));
    network.run_for_ms(120_000);
    assert!(network.create_room(6, Some("key")).is_err());
    let holders = network.world.rooms[&room.room_id].members.map(|member| get_node_index(&member));
    network.config.founding_delay_us = framelog_cluster::ClusterConfig::FOUNDING_DELAY_US;
    // One holder keeps its replica.
    (0..5).for_each(|index| network.nodes[index].disk = Default::default());
    (0..5).for_each(|index| if index == holders[0] { network.restore_node(index) } else { network.start_node(index) });
    network.run_for_ms(5000);
    network.create_room(6, Some("key")).unwrap();
    assert_eq!(network.create_room(6, Some("earlier key")).unwrap().room_id, room.room_id);
}

#[test]
fn restarted_servers_remember_the_members_that_are_still_down() {
    for seed in 0..10 {
        let mut network = Network::new(seed).with_servers(7);
        let room = network.create_room(0, Some("key")).unwrap();
        let holders = network.world.rooms[&room.room_id].members.map(|member| get_node_index(&member));
        let others = Vec::from_iter((0..7).filter(|index| !holders.contains(index)));
        (0..7).for_each(|index| network.stop_node(index));
        others.iter().for_each(|index| network.restore_node(*index));
        network.run_for_ms(1000);
        assert_no_second_room(&mut network, &others[..2], "key", &room);
    }
}

#[test]
fn a_server_with_an_empty_disk_does_not_deny_a_room_whose_other_copy_is_unreachable() {
    for seed in 0..10 {
        let mut network = Network::new(seed).with_servers(3);
        network.run_for_ms(10_000);
        network.nodes[2].is_paused = true;
        let room = network.create_room(0, Some("key")).unwrap();
        (network.nodes[1].is_paused, network.nodes[2].is_paused) = (true, false);
        network.start_node_with_empty_disk(0);
        assert_no_second_room(&mut network, &[2, 0], "key", &room);
        network.nodes[1].is_paused = false;
        network.wait_until_converged(10_000);
        assert_eq!(network.create_room(2, Some("key")), Ok(room), "seed {seed}");
    }
}

#[test]
fn three_servers_bind_keys_throughout_a_rolling_restart_with_empty_disks() {
    let mut network = Network::new(25).with_servers(3);
    for index in 0..3 {
        network.stop_node(index);
        assert!(network.create_room((index + 1) % 3, Some(&format!("key {index}"))).is_ok(), "node {index}");
        network.start_node_with_empty_disk(index);
        network.run_for_ms(2500);
    }
}

#[test]
fn a_room_on_three_failed_servers_is_neither_missing_nor_created_again() {
    for seed in 0..10 {
        let mut network = Network::new(seed).with_servers(9);
        let room = network.create_room(0, Some("key")).unwrap();
        let holders = network.world.rooms[&room.room_id].members.map(|member| get_node_index(&member));
        let others = Vec::from_iter((0..9).filter(|index| !holders.contains(index)));
        let end_us = network.now_us + 90_000_000;
        (0..9).for_each(|index| network.stop_node(index));
        others.iter().for_each(|index| network.restore_node(*index));
        while network.now_us < end_us {
            network.run_for_ms(1000);
            assert_no_second_room(&mut network, &others[..1], "key", &room);
            let response = network.call_api(others[1], ApiRequest::InspectRoom { room_id: room.room_id });
            assert_ne!(response, ApiResponse::Error(ApiError::RoomNotFound), "seed {seed}");
        }
        holders.iter().for_each(|index| network.start_node_with_empty_disk(*index));
        network.run_for_ms(5000);
        assert!(network.create_room(others[0], Some("other key")).is_ok(), "seed {seed}");
    }
}

#[test]
fn the_first_of_several_failed_servers_to_return_does_not_stand_for_the_rest() {
    for seed in 0..10 {
        let mut network = Network::new(seed).with_servers(9);
        let room = network.create_room(0, Some("key")).unwrap();
        let members = network.world.rooms[&room.room_id].members;
        let holders = members.map(|member| get_node_index(&member));
        let others = Vec::from_iter((0..9).filter(|index| !holders.contains(index)));
        (0..9).for_each(|index| network.stop_node(index));
        others.iter().for_each(|index| network.restore_node(*index));
        network.run_for_ms(20_000);
        network.start_node_with_empty_disk(holders[0]);
        network.run_for_ms(1000);
        assert_no_second_room(&mut network, &others[..2], "key", &room);
    }
}

#[test]
fn no_key_is_refused_in_the_80_seconds_after_a_zone_loss_that_follows_a_restart() {
    let mut network = Network::new(26);
    (0..12).for_each(|index| network.add_server(index % 3, 2));
    network.run_for_ms(15_000);
    (0..2).for_each(|index| network.start_node_with_empty_disk(index));
    network.run_for_ms(5000);
    (0..24).filter(|index| index / 2 % 3 == 1).for_each(|index| network.stop_node(index));
    let mut request_ids = Vec::new();
    for request_index in 0..1600 {
        let request = build_create_request(Some(&format!("key {request_index}")));
        request_ids.push(network.send_request(request_index % 4 * 6, request));
        network.run_for_ms(50);
    }
    let results = request_ids.into_iter().map(|id| unwrap_creation(network.wait_for_response(id))).enumerate();
    assert_eq!(Vec::from_iter(results.filter_map(|(index, result)| Some((index, result.err()?)))), []);
}

fn create_ended_room_with_key(network: &mut Network) -> CreatedRoom {
    let room = network.create_room(0, Some("key")).unwrap();
    network.call_api(0, ApiRequest::EndRoom { room_id: room.room_id });
    network.run_for_ms(3000);
    room
}

#[test]
fn an_archived_room_keeps_its_key_for_five_minutes_through_a_deploy_and_a_power_loss() {
    let mut network = Network::new(27).with_servers(6);
    let room_id = create_ended_room_with_key(&mut network).room_id;
    for index in 0..6 {
        network.start_node_with_empty_disk(index);
        network.run_for_ms(48_000);
    }
    (0..6).for_each(|index| network.start_node(index));
    assert_eq!(network.create_room(1, Some("key")).map(|room| room.room_id), Ok(room_id));
    network.run_for_ms(15_000);
    (0..6).for_each(|index| network.start_node(index));
    assert_ne!(network.create_room(1, Some("key")).unwrap().room_id, room_id, "the key has not expired");
}

#[test]
fn the_room_of_an_interrupted_attempt_does_not_take_the_key_of_an_archived_room() {
    let mut network = Network::new(28).with_servers(3);
    let room = create_ended_room_with_key(&mut network);
    (0..3).for_each(|index| network.start_node(index));
    let creation = network.world.rooms[&room.room_id].history.get_creation().clone();
    let members = [0, 1, 2].map(|index| network.nodes[index].member);
    network.call_node(0, |_, _, host| host.create_room(RoomId(room.room_id.0 ^ 1), members, &creation));
    network.run_for_ms(3000);
    assert_no_second_room(&mut network, &[0, 1, 2], "key", &room);
}

#[test]
fn a_retry_succeeds_after_the_server_of_the_first_attempt_has_died_with_two_rooms_started() {
    for seed in 0..8 {
        let mut network = Network::new(seed).with_servers(7);
        network.is_commit_suspended = true;
        network.send_request(0, build_create_request(Some("key")));
        network.run_for_ms(500);
        assert_eq!(network.world.rooms.len(), 2, "seed {seed}");
        network.stop_node(0);
        network.is_commit_suspended = false;
        network.run_for_ms(10);
        let room = network.create_room(1, Some("key")).unwrap();
        assert_eq!(network.create_room(2, Some("key")), Ok(room), "seed {seed}");
    }
}

#[test]
fn a_key_outlives_all_replicas_of_its_room() {
    for survivor in 0..9 {
        let mut network = Network::new(0).with_servers(9);
        (0..9).for_each(|index| network.start_node(index));
        let room_id = network.create_room(0, Some("key")).unwrap().room_id;
        network.run_for_ms(1000);
        (0..9).filter(|index| *index != survivor).for_each(|index| network.start_node(index));
        network.run_for_ms(5000);
        assert_eq!(network.create_room(0, Some("key")).map(|room| room.room_id), Ok(room_id), "survivor {survivor}");
    }
}
