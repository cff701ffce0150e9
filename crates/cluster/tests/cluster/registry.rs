//! Sweeps, the operator's commands, and the rooms that a creation leaves over.

use std::collections::BTreeMap;

use framelog_cluster::{ApiError, ApiRequest, ApiResponse, UnavailableReason};
use framelog_metadata::RequestError;
use framelog_protocol::{RoomId, ServerId};

use crate::handover::{NOT_FOUND, count_unavailable_answers, create_keyed_rooms};
use crate::harness::{Network, build_create_request, get_node_index, unwrap_creation};

const UNKNOWN_ROOM: ApiRequest = ApiRequest::InspectRoom { room_id: RoomId(7) };

#[track_caller]
fn run_command(network: &mut Network, index: usize, request: ApiRequest) -> Result<(), ApiError> {
    let request_id = network.send_request(index, request);
    for _ in 0..5100 {
        match network.responses.remove(&request_id) {
            Some(ApiResponse::Forgotten { .. }) => return Ok(()),
            Some(ApiResponse::Error(error)) => return Err(error),
            response => assert_eq!(response, None),
        }
        network.run_for_ms(10);
    }
    panic!("the command has no response after 51 s");
}

#[track_caller]
pub fn recover_registry(network: &mut Network, index: usize, lost_ids: &[u32]) -> Result<(), ApiError> {
    let lost_server_ids = lost_ids.iter().copied().map(ServerId).collect();
    run_command(network, index, ApiRequest::RecoverRegistry { lost_server_ids, discards_logs: false })
}

/// Runs the command that the refusal of a creation suggests.
#[track_caller]
pub fn recover_as_suggested(network: &mut Network, index: usize) {
    let error = network.create_room(index, None).unwrap_err();
    let ApiError::Unavailable {
        reason: UnavailableReason::Registry(RequestError::NoLeader { missing_servers }), ..
    } = error
    else {
        panic!("the error names no server: {error}");
    };
    recover_registry(network, index, &Vec::from_iter(missing_servers.first_server_ids.iter().map(|id| id.0))).unwrap();
}

pub fn discard_logs(network: &mut Network) {
    run_command(network, 0, ApiRequest::RecoverRegistry { lost_server_ids: Vec::new(), discards_logs: true }).unwrap();
}

#[test]
fn a_registry_that_is_rebuilt_from_the_rooms_has_every_live_and_ended_room_and_key() {
    let mut network = Network::new(1);
    network.config.room_capacity = 2000;
    (0..4).for_each(|index| network.add_server(index % 3, 2));
    network.run_for_ms(5000);
    let room_ids = create_keyed_rooms(&mut network, 1000);
    room_ids.iter().step_by(2).for_each(|&room_id| _ = network.call_api(0, ApiRequest::EndRoom { room_id }));
    discard_logs(&mut network);
    count_unavailable_answers(&mut network, 3, &room_ids);
    network.run_for_ms(2000);
    assert_eq!(count_unavailable_answers(&mut network, 5, &room_ids), 0);
    assert_eq!(network.call_api(0, UNKNOWN_ROOM), NOT_FOUND);
    // Only the registry can now tell that these rooms exist.
    (0..8).for_each(|index| network.start_node(index));
    network.run_for_ms(2000);
    assert_eq!(count_unavailable_answers(&mut network, 2, &room_ids), 500);
}

#[test]
fn a_sweep_waits_for_every_thread_of_a_server() {
    let mut network = Network::new(2);
    (0..3).for_each(|index| network.add_server(index, 2));
    network.run_for_ms(5000);
    network.stop_node(3);
    discard_logs(&mut network);
    network.run_for_ms(2000);
    let error = network.create_room(0, Some("key")).unwrap_err().to_string();
    assert!(error.contains("waits for the rooms of servers 2;"), "{error}");
    network.restore_node(3);
    network.run_for_ms(2000);
    network.create_room(0, Some("key")).unwrap();
}

#[test]
fn a_creation_whose_id_a_sweep_has_closed_starts_again() {
    let mut network = Network::new(3).with_servers(3);
    let request_id =
        network.send_request(0, ApiRequest::RecoverRegistry { lost_server_ids: vec![], discards_logs: true });
    network.run_for_ms(1000);
    network.is_commit_suspended = true;
    let creation_id = network.send_request(1, build_create_request(Some("key")));
    network.run_for_ms(100);
    let first_room_ids = Vec::from_iter(network.world.rooms.keys().copied());
    // No sweep adopts a room that only its first leader has and hides.
    let (mut hidden_rooms, mut remaining_ms) = (BTreeMap::new(), 200);
    while remaining_ms > 0 {
        network.run_for_ms(1);
        hidden_rooms.append(&mut network.world.rooms);
        network.world.uncommitted_rooms.clear();
        remaining_ms -= u32::from(network.responses.contains_key(&request_id));
    }
    network.world.uncommitted_rooms.extend(hidden_rooms.keys());
    network.world.rooms = hidden_rooms;
    network.is_commit_suspended = false;
    let room_id = unwrap_creation(network.wait_for_response(creation_id)).unwrap().room_id;
    assert!(first_room_ids.len() == 1 && room_id != first_room_ids[0]);
    network.run_for_ms(100);
    assert!(network.world.rooms[&first_room_ids[0]].history.has_ended(), "the first room is not ended");
    assert_eq!(list_live_rooms(&network), [room_id]);
}

fn list_live_rooms(network: &Network) -> Vec<RoomId> {
    network.world.rooms.iter().filter(|(_, room)| !room.history.has_ended()).map(|(room_id, _)| *room_id).collect()
}

#[test]
fn a_key_gets_one_of_the_rooms_that_its_slow_creation_has_started_during_a_sweep() {
    for seed in 0..8 {
        let mut network = Network::new(seed).with_servers(3);
        network.send_request(0, ApiRequest::RecoverRegistry { lost_server_ids: vec![], discards_logs: true });
        network.run_for_ms(1000);
        network.is_commit_suspended = true;
        network.send_request(1, build_create_request(Some("key")));
        network.run_for_ms(2000);
        assert!(network.world.rooms.len() >= 2);
        network.is_commit_suspended = false;
        network.run_for_ms(1000);
        let room_id = network.create_room(2, Some("key")).unwrap().room_id;
        assert_eq!(list_live_rooms(&network), [room_id], "seed {seed}");
    }
}

#[test]
fn two_of_five_servers_go_on_after_one_command_and_keep_their_keys() {
    let mut network = Network::new(4).with_servers(5);
    let mut room_ids = create_keyed_rooms(&mut network, 40);
    network.run_for_ms(1000);
    (0..3).for_each(|index| network.stop_node(index));
    network.run_for_ms(10_000);
    let error = network.create_room(3, Some("new key")).unwrap_err().to_string();
    assert!(error.contains("needs servers 0,1,2") && error.contains("framelog recover --lost-servers"), "{error}");
    assert!(matches!(recover_registry(&mut network, 3, &[0, 1, 2, 4]), Err(ApiError::ServerRunning(_))));
    recover_registry(&mut network, 3, &[0, 1, 2]).unwrap();
    network.run_for_ms(2000);
    network.create_room(3, Some("new key")).unwrap();
    for (index, room_id) in room_ids.drain(..).enumerate() {
        assert_eq!(network.create_room(4, Some(&format!("key {index}"))).map(|room| room.room_id), Ok(room_id));
    }
}

#[test]
fn forgetting_a_dead_server_ends_the_wait_after_a_reboot_and_bars_its_disk() {
    let mut network = Network::new(5).with_servers(3);
    let forget_server =
        |network: &mut Network, id| run_command(network, 0, ApiRequest::ForgetServer { server_id: ServerId(id) });
    assert!(matches!(forget_server(&mut network, 2), Err(ApiError::ServerRunning(_))));
    assert!(matches!(forget_server(&mut network, 9), Err(ApiError::UnknownServer(_))));
    let room_id = network.create_room(0, Some("key")).unwrap().room_id;
    network.stop_node(2);
    network.nodes[1].host_memory = Default::default();
    network.restore_node(1);
    network.run_for_ms(10_000);
    assert!(network.create_room(0, Some("key")).is_err());
    forget_server(&mut network, 2).unwrap();
    assert_eq!(network.create_room(0, Some("key")).map(|room| room.room_id), Ok(room_id));
    network.restore_node(2);
    network.run_for_ms(3000);
    assert!(network.call_node(2, |cluster, _, _| cluster.get_registry_status().unwrap().is_disk_forgotten));
}

/// Every commit takes 700 ms, and 20 requests arrive each second.
#[test]
fn slow_commits_leave_no_extra_room_running_and_soon_start_none() {
    let mut network = Network::new(6).with_servers(6);
    let (mut request_ids, mut pending_commits) = (Vec::new(), std::collections::VecDeque::new());
    let mut early_room_count = 0;
    for step in 0..3200 {
        if step % 5 == 0 && step < 3000 {
            request_ids.push(network.send_request(0, build_create_request(None)));
        }
        early_room_count = if step == 1000 { network.world.rooms.len() } else { early_room_count };
        network.is_commit_suspended = true;
        network.run_for_ms(9);
        pending_commits.push_back(std::mem::take(&mut network.world.uncommitted_rooms));
        network.world.uncommitted_rooms =
            if step >= 70 { pending_commits.pop_front().unwrap() } else { Default::default() };
        network.is_commit_suspended = false;
        network.run_for_ms(1);
    }
    let results = request_ids.into_iter().map(|request_id| unwrap_creation(network.wait_for_response(request_id)));
    let mut room_ids = Vec::from_iter(results.map(|result| result.unwrap().room_id));
    room_ids.sort_unstable();
    let live_rooms = network.world.rooms.iter().filter(|(_, room)| !room.history.has_ended());
    assert_eq!(Vec::from_iter(live_rooms.map(|(room_id, _)| *room_id)), room_ids);
    println!("{} rooms for 600 requests", network.world.rooms.len());
    assert!(network.world.rooms.len() - early_room_count <= 400, "the last 400 requests have started extra rooms");
}

#[test]
fn the_replica_of_a_failed_creation_is_closed_only_after_its_id_is() {
    let mut network = Network::new(7).with_servers(6);
    let registered_id = network.create_room(0, None).unwrap().room_id;
    network.is_commit_suspended = true;
    network.create_room(0, None).unwrap_err();
    let (&room_id, room) = network.world.rooms.iter().find(|(room_id, _)| **room_id != registered_id).unwrap();
    let leader = get_node_index(&room.members[0]);
    let mut poll_closed_rooms = |delay_ms| {
        network.run_for_ms(delay_ms);
        network.call_node(leader, |cluster, _, _| [room_id, registered_id].map(|id| cluster.check_registration(id)));
        network.run_for_ms(200);
        network.call_node(leader, |cluster, _, _| Vec::from_iter(std::iter::from_fn(|| cluster.poll_closed_room())))
    };
    assert_eq!(poll_closed_rooms(0), []);
    assert_eq!(poll_closed_rooms(65_000), [room_id]);
}

#[test]
fn a_server_that_joins_without_a_voter_names_the_servers_that_a_recovery_lacks() {
    let mut network = Network::new(8).with_servers(12);
    let voter_ids = network.call_node(0, |cluster, _, _| cluster.get_registry_status().unwrap().voter_ids.clone());
    let others = Vec::from_iter((0..12).filter(|index| !voter_ids.contains(&ServerId(*index))));
    (0..12).filter(|index| *index != others[0]).for_each(|index| network.stop_node(index as usize));
    network.config.seed_addresses = vec![network.nodes[others[0] as usize].member.peer_address];
    network.add_server(0, 1);
    network.run_for_ms(10_000);
    let mut lost_ids = Vec::from_iter(voter_ids.iter().map(|id| id.0));
    let error = recover_registry(&mut network, 12, &lost_ids).unwrap_err().to_string();
    assert!(error.contains(&format!("needs servers {},{};", others[1], others[2])), "{error}");
    assert!(!error.contains("stay forgotten"), "{error}");
    lost_ids.extend(&others[1..]);
    recover_registry(&mut network, 12, &lost_ids).unwrap();
}
