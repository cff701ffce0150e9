use framelog_cluster::{ApiError, ApiRequest, ApiResponse, RoomInfo, RoomLocation, RoomState};
use framelog_fs::FileSystem;
use framelog_protocol::{RoomId, SeatSet};

use crate::harness::{Network, SETTINGS, build_replay, get_node_index, unwrap_creation};

fn query_room(network: &mut Network, index: usize, request: ApiRequest) -> Result<RoomInfo, ApiError> {
    match network.call_api(index, request) {
        ApiResponse::Room(info) => Ok(*info),
        ApiResponse::Error(error) => Err(error),
        other => panic!("unexpected response {other:?}"),
    }
}

pub fn download_replay(network: &mut Network, index: usize, room_id: RoomId) -> Result<Vec<u8>, ApiError> {
    let mut replay = Vec::new();
    loop {
        match network.call_api(index, ApiRequest::ReadReplay { room_id, offset: replay.len() as u64 }) {
            ApiResponse::ReplayChunk { bytes, total_bytes } if bytes.is_empty() => {
                assert_eq!(replay.len() as u64, total_bytes);
                return Ok(replay);
            }
            ApiResponse::ReplayChunk { bytes, .. } => replay.extend(bytes),
            ApiResponse::Error(error) => return Err(error),
            other => panic!("unexpected response {other:?}"),
        }
    }
}

pub fn create_ended_room(network: &mut Network) -> RoomInfo {
    let room_id = network.create_room(0, None).unwrap().room_id;
    query_room(network, 1, ApiRequest::EndRoom { room_id }).unwrap()
}

#[track_caller]
fn locate_room(network: &mut Network, index: usize, room_id: RoomId) -> RoomLocation {
    network.call_node(index, |cluster, _, _| cluster.locate_room(room_id));
    network.run_for_ms(500);
    network.call_node(index, |cluster, _, _| cluster.poll_room_location()).expect("the search has a result").1
}

#[test]
fn an_ended_room_is_located_after_its_holders_have_restarted() {
    let mut network = Network::new(31).with_servers(6);
    let room_id = create_ended_room(&mut network).room_id;
    let indices = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    let other_index = (0..6).find(|index| !indices.contains(index)).unwrap();
    network.run_for_ms(100);
    indices.iter().for_each(|index| network.start_node(*index));
    network.run_for_ms(3000);
    assert_eq!(locate_room(&mut network, other_index, room_id), RoomLocation::Archived);

    let members = indices.map(|index| network.nodes[index].member);
    network.world.rooms.get_mut(&room_id).unwrap().members = members;
    let RoomLocation::Nodes(addresses) = locate_room(&mut network, other_index, room_id) else {
        panic!("the holders have their replicas again")
    };
    assert_eq!((addresses[0], addresses.len()), (members[0].client_address, 3));
}

#[test]
fn an_ended_room_is_archived_once_its_replicas_have_handed_over() {
    let mut network = Network::new(31).with_servers(6);
    let room_id = create_ended_room(&mut network).room_id;
    let indices = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    let other_index = (0..6).find(|index| !indices.contains(index)).unwrap();
    indices.iter().for_each(|index| network.call_node(*index, |cluster, _, _| cluster.begin_drain()));
    network.run_for_ms(2000);
    for index in indices {
        network.call_node(index, |cluster, now_us, host| cluster.leave(now_us, host, true));
        network.stop_node(index);
    }
    network.run_for_ms(3000);
    assert_eq!(locate_room(&mut network, other_index, room_id), RoomLocation::Archived);
}

#[test]
fn every_server_inspects_locates_and_ends_any_room() {
    let mut network = Network::new(30).with_servers(12);
    network.loss_probability = 0.05;
    for index in 0..12 {
        let room_id = network.create_room(11 - index, None).unwrap().room_id;
        let members = network.world.rooms[&room_id].members;
        let info = query_room(&mut network, index, ApiRequest::InspectRoom { room_id }).unwrap();
        assert_eq!((info.state, info.leader, info.replicas), (RoomState::Waiting, Some(members[0].id), members.into()));
        assert_eq!(download_replay(&mut network, index, room_id), Err(ApiError::RoomNotEnded));

        let response = network.call_api(index, ApiRequest::CreateSpectatorToken { room_id, delay_ms: 1234 });
        assert!(matches!(response, ApiResponse::SpectatorToken(token) if token.contains("delay_ms: 1234")));
        let RoomLocation::Nodes(addresses) = locate_room(&mut network, index, room_id) else { panic!("it is live") };
        assert_eq!((addresses[0], addresses.len()), (members[0].client_address, 3));

        let ended = query_room(&mut network, index, ApiRequest::EndRoom { room_id }).unwrap();
        assert!(ended.has_ended());
        assert_eq!(query_room(&mut network, 0, ApiRequest::EndRoom { room_id }).unwrap().state, ended.state);
        assert_eq!(download_replay(&mut network, index, room_id), Ok(build_replay(room_id)));
    }
    let request = ApiRequest::InspectRoom { room_id: RoomId(7) };
    assert_eq!(query_room(&mut network, 0, request), Err(ApiError::RoomNotFound));
}

#[test]
fn invalid_requests_name_the_field() {
    let mut network = Network::new(31).with_servers(3);
    let build_request = |settings, groups: &[u16], key: &str| ApiRequest::CreateRoom {
        players: Vec::new(),
        metadata: String::new(),
        settings,
        seat_groups: groups.iter().copied().map(SeatSet).collect(),
        idempotency_key: Some(key.to_owned()),
        leader_preference: None,
    };
    for (request, expected_field) in [
        (build_request(SETTINGS.with_seat_count(17), &[], "key"), "seat_count"),
        (build_request(SETTINGS, &[0], "key"), "seat_groups"),
        (build_request(SETTINGS, &[0b10000], "key"), "seat_groups"),
        (build_request(SETTINGS, &[0b011, 0b110], "key"), "seat_groups"),
        (build_request(SETTINGS, &[], ""), "idempotency_key"),
        (build_request(SETTINGS, &[], &"k".repeat(257)), "idempotency_key"),
        (ApiRequest::CreateSpectatorToken { room_id: RoomId(1), delay_ms: u32::MAX }, "delay_ms"),
    ] {
        let ApiResponse::Error(ApiError::InvalidRequest { field, message }) = network.call_api(0, request) else {
            panic!("expected an error for {expected_field}");
        };
        assert!(field == expected_field && message.contains(field), "{field}: {message}");
    }
    let room = unwrap_creation(network.call_api(0, build_request(SETTINGS, &[0b1010], "key"))).unwrap();
    assert_eq!(Vec::from_iter(room.tokens.iter().map(|token| token.seats.0)), [0b1, 0b1010, 0b100]);
}

#[test]
fn results_and_replays_survive_a_restart_of_all_servers_until_the_retention_ends() {
    let mut network = Network::new(32);
    network.config.replay_retention_s = 100;
    let mut network = network.with_servers(6);
    let ended = create_ended_room(&mut network);
    let room_id = ended.room_id;
    network.run_for_ms(70_000);
    (0..6).for_each(|index| network.start_node(index));
    let restored = query_room(&mut network, 5, ApiRequest::InspectRoom { room_id });
    assert_eq!(restored, Ok(RoomInfo { leader: None, replicas: Vec::new(), ..ended }));
    network.run_for_ms(25_000);
    assert_eq!(download_replay(&mut network, 4, room_id), Ok(build_replay(room_id)));
    network.run_for_ms(6000);
    assert_eq!(download_replay(&mut network, 4, room_id), Err(ApiError::RoomNotFound));
    network.run_for_ms(10_000);
    assert!(network.nodes.iter().all(|node| node.list_packs().is_empty()));
    assert!(network.get_metrics().iter().all(|metrics| metrics.directory_record_count == 0));
}

#[test]
fn a_replay_is_served_from_the_one_intact_copy() {
    for intact_index in 0..3 {
        let mut network = Network::new(33).with_servers(3);
        let room_id = create_ended_room(&mut network).room_id;
        network.run_for_ms(10);
        let [corrupt, truncated] = [1, 2].map(|offset| &network.nodes[(intact_index + offset) % 3]);
        corrupt.disk.flip_bit(&corrupt.list_packs()[0].with_extension("index"), 8 * 20);
        truncated.disk.open_file(&truncated.list_packs()[0]).unwrap().truncate(40_000).unwrap();
        (0..3).for_each(|index| network.start_node(index));
        for index in 0..3 {
            assert_eq!(download_replay(&mut network, index, room_id), Ok(build_replay(room_id)));
        }
    }
}

#[test]
fn a_replay_that_cannot_be_written_is_served_from_memory() {
    let mut network = Network::new(34).with_servers(3);
    let room_id = network.create_room(0, None).unwrap().room_id;
    network.nodes.iter().for_each(|node| node.disk.set_capacity_bytes(0));
    query_room(&mut network, 1, ApiRequest::EndRoom { room_id }).unwrap();
    assert_eq!(download_replay(&mut network, 2, room_id), Ok(build_replay(room_id)));
    assert!(network.get_metrics().iter().all(|metrics| metrics.archive_error_total == 1));
}

#[test]
fn only_the_leader_can_say_that_a_room_has_not_ended() {
    let mut network = Network::new(36).with_servers(6);
    let room_id = network.create_room(0, None).unwrap().room_id;
    let [leader, follower, _] = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    network.stop_node(leader);
    assert!(matches!(download_replay(&mut network, follower, room_id), Err(ApiError::Unavailable { .. })));
    let error = download_replay(&mut network, follower, room_id).unwrap_err().to_string();
    assert!(
        error.contains(&format!("its servers {leader} are down")) && error.contains("framelog server forget"),
        "{error}"
    );
}

#[test]
fn a_room_whose_holders_are_down_is_unavailable_rather_than_missing() {
    let mut network = Network::new(35).with_servers(30);
    let room_id = network.create_room(0, None).unwrap().room_id;
    let holder_indices = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
    holder_indices.into_iter().for_each(|index| network.stop_node(index));
    let index = (0..30).find(|index| !holder_indices.contains(index)).unwrap();
    for _ in 0..4 {
        let result = query_room(&mut network, index, ApiRequest::InspectRoom { room_id });
        assert!(matches!(result, Err(ApiError::Unavailable { .. })), "{result:?}");
    }
}

#[test]
fn a_zone_that_is_cut_off_reports_no_live_room_as_missing() {
    let mut network = Network::new(40).with_servers(9);
    let room_ids = Vec::from_iter((0..20).map(|_| network.create_room(1, None).unwrap().room_id));
    [0, 3, 6].into_iter().for_each(|index| network.nodes[index].side = 1);
    for round in 0..12 {
        if round == 8 {
            [0, 3, 6].into_iter().for_each(|index| network.start_node(index));
        }
        let request_ids = Vec::from_iter(
            room_ids.iter().map(|&room_id| network.send_request(0, ApiRequest::InspectRoom { room_id })),
        );
        for request_id in request_ids {
            assert_ne!(
                network.wait_for_response(request_id),
                ApiResponse::Error(ApiError::RoomNotFound),
                "round {round}"
            );
        }
    }
}

#[test]
fn every_token_names_a_port_that_stays_open_with_fewer_threads() {
    let mut network = Network::new(32);
    (0..3).for_each(|zone_index| network.add_server(zone_index, 4));
    network.run_for_ms(5000);
    let first_ports = [0, 4, 8].map(|index| format!("{:?}", network.nodes[index].member.client_address));
    for _ in 0..20 {
        let room = network.create_room(0, None).unwrap();
        let request =
            ApiRequest::CreateSeatToken { room_id: room.room_id, seat: 0, is_backfill: false, players: Vec::new() };
        let ApiResponse::SeatToken { token, .. } = network.call_api(1, request) else { panic!("no seat token") };
        for token in [&room.tokens[0].token, &token] {
            assert!(first_ports.iter().any(|address| token.contains(address)), "{token}");
        }
    }
}

#[test]
fn a_holder_with_a_hung_disk_does_not_delay_a_replay() {
    for holder_index in 0..3 {
        let mut network = Network::new(39).with_servers(6);
        let room_id = create_ended_room(&mut network).room_id;
        let indices = network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
        network.run_for_ms(2000);
        network.nodes[indices[holder_index]].has_hung_disk = true;
        network.run_for_ms(4000);
        for index in 0..6 {
            let start_us = network.now_us;
            assert_eq!(download_replay(&mut network, index, room_id), Ok(build_replay(room_id)));
            let duration_ms = (network.now_us - start_us) / 1000;
            assert!(duration_ms < 500, "holder_index={holder_index} index={index} duration_ms={duration_ms}");
        }
    }
}

#[test]
fn every_server_serves_a_replay_at_250_ms_between_servers() {
    let mut network = Network::new(39);
    network.delay_us = 124_000;
    let mut network = network.with_servers(6);
    network.run_for_ms(10_000);
    let room_id = create_ended_room(&mut network).room_id;
    for index in 0..6 {
        assert_eq!(download_replay(&mut network, index, room_id), Ok(build_replay(room_id)));
    }
}

#[test]
fn servers_that_suspect_each_other_across_a_broken_link_answer_for_each_others_rooms() {
    for (delay_us, links) in [(0, &[(0, 2), (2, 0)][..]), (0, &[(0, 2)]), (10_000, &[(0, 2), (2, 0)])] {
        let mut network = Network::new(31);
        network.delay_us = delay_us;
        let mut network = network.with_servers(3);
        let room_ids = Vec::from_iter((0..12).map(|_| network.create_room(1, None).unwrap().room_id));
        network.blocked_links.extend(links);
        let [first_id, last_id] = [0, 2].map(|index| network.nodes[index].member.id);
        network.world.suspected_pairs.extend([(first_id, last_id), (last_id, first_id)]);
        for room_id in room_ids {
            // No relay is still known to work after this time.
            network.run_for_ms(5000);
            let (start_us, index) = (network.now_us, 2 - get_node_index(&network.world.rooms[&room_id].members[0]));
            query_room(&mut network, index, ApiRequest::InspectRoom { room_id }).unwrap();
            assert!(query_room(&mut network, index, ApiRequest::EndRoom { room_id }).unwrap().has_ended());
            network.create_room(index, None).unwrap();
            assert!(network.now_us - start_us < 1_000_000, "{} us with {links:?}", network.now_us - start_us);
        }
    }
}
