//! Keys for which an interrupted attempt has started a second room, through a power loss of all servers.

use framelog_cluster::ApiRequest;
use framelog_protocol::RoomId;

use crate::harness::{Network, build_create_request, get_node_index, unwrap_creation};

fn retry_after_power_loss(network: &mut Network) -> RoomId {
    (0..network.nodes.len()).for_each(|index| network.restore_node(index));
    network.run_for_ms(20_000);
    network.create_room(0, Some("key")).expect("the key is refused").room_id
}

#[test]
fn a_key_finds_the_winner_if_its_second_room_commits_just_before_a_power_loss() {
    for delay_ms in [1, 1000] {
        let mut network = Network::new(7).with_servers(3);
        let room_id = network.create_room(0, Some("key")).unwrap().room_id;
        let creation = network.world.rooms[&room_id].history.get_creation().clone();
        let members = [0, 1, 2].map(|index| network.nodes[index].member);
        network.call_node(0, |_, _, host| host.create_room(RoomId(room_id.0 ^ 1), members, &creation));
        network.run_for_ms(delay_ms);
        assert_eq!(network.create_room(1, Some("key")).unwrap().room_id, room_id);
        assert_eq!(retry_after_power_loss(&mut network), room_id);
    }
}

#[test]
fn a_key_finds_the_winner_if_a_crashed_leader_brings_its_first_room_back() {
    for seed in 0..30 {
        let mut network = Network::new(seed).with_servers(4 + seed as usize % 3);
        network.is_commit_suspended = true;
        let request_id = network.send_request(0, build_create_request(Some("key")));
        while network.world.rooms.is_empty() {
            network.run_for_ms(1);
        }
        let leader = get_node_index(&network.world.rooms.values().next().unwrap().members[0]);
        network.stop_node(leader);
        network.is_commit_suspended = false;
        let result = match leader {
            0 => network.create_room(1, Some("key")),
            _ => unwrap_creation(network.wait_for_response(request_id)),
        };
        network.run_for_ms(5);
        assert_eq!(retry_after_power_loss(&mut network), result.unwrap().room_id, "seed {seed}");
    }
}

#[test]
fn a_key_gets_a_room_after_a_power_loss_between_its_second_room_and_its_tokens() {
    let mut network = Network::new(7).with_servers(3);
    network.is_commit_suspended = true;
    network.send_request(0, build_create_request(Some("key")));
    network.run_for_ms(1000);
    assert!(network.world.rooms.len() >= 2);
    network.is_commit_suspended = false;
    network.run_for_ms(1);
    retry_after_power_loss(&mut network);
}

#[test]
fn each_of_2000_contested_keys_finds_its_winner() {
    let mut network = Network::new(8);
    network.config.room_capacity = 10_000;
    let mut network = network.with_servers(3);
    let mut rooms = Vec::new();
    for batch_index in 0..10 {
        // Each key gets a second first leader. The loser stays hidden until after the power loss.
        let keys = Vec::from_iter((0..200).map(|index| format!("key {batch_index} {index}")));
        network.is_commit_suspended = true;
        let request_ids =
            Vec::from_iter(keys.iter().map(|key| network.send_request(0, build_create_request(Some(key)))));
        network.run_for_ms(100);
        network.world.uncommitted_rooms.clear();
        network.is_commit_suspended = false;
        for (key, request_id) in keys.into_iter().zip(request_ids) {
            rooms.push((key, unwrap_creation(network.wait_for_response(request_id)).unwrap().room_id));
        }
    }
    network.run_for_ms(1000);
    (0..3).for_each(|index| network.restore_node(index));
    network.run_for_ms(20_000);
    for (key, room_id) in rooms {
        assert_eq!(network.create_room(0, Some(&key)).map(|room| room.room_id), Ok(room_id), "{key}");
    }
}

#[test]
fn a_repeated_request_gets_no_room_that_a_failed_creation_discards_around_a_rebuild() {
    // The creation fails after 3.5 s, and the command rebuilds the registry 2 s after it is given.
    for (seed, command_ms) in (0..).zip((0..5000).step_by(500)) {
        let mut network = Network::new(seed).with_servers(3);
        network.is_commit_suspended = true;
        network.send_request(1, build_create_request(Some("key")));
        network.run_for_ms(100);
        let first_room_id = *network.world.rooms.keys().next().unwrap();
        for elapsed_ms in (0..8000).step_by(10) {
            if elapsed_ms == command_ms {
                network.send_request(0, ApiRequest::RecoverRegistry { lost_server_ids: vec![], discards_logs: true });
            }
            // The later placements never get beyond the memory of their first leaders.
            network.world.rooms.retain(|room_id, _| *room_id == first_room_id);
            network.world.uncommitted_rooms.retain(|room_id| *room_id == first_room_id);
            if elapsed_ms == 3600 {
                // Entry 0 commits, and an end does not.
                network.is_commit_suspended = false;
                network.run_for_ms(1);
                network.is_commit_suspended = true;
            }
            network.run_for_ms(10);
        }
        let request_id = network.send_request(2, build_create_request(Some("key")));
        network.run_for_ms(100);
        network.is_commit_suspended = false;
        let room_id = unwrap_creation(network.wait_for_response(request_id)).unwrap().room_id;
        network.run_for_ms(7000);
        let live_rooms = network.world.rooms.iter().filter(|(_, room)| !room.history.has_ended());
        assert_eq!(Vec::from_iter(live_rooms.map(|(room_id, _)| *room_id)), [room_id], "command_ms = {command_ms}");
    }
}

#[test]
fn a_rebuild_adopts_no_room_whose_leader_has_restarted_before_its_discard_was_committed() {
    let mut network = Network::new(8).with_servers(3);
    network.is_commit_suspended = true;
    let request_id = network.send_request(1, build_create_request(Some("key")));
    network.run_for_ms(100);
    let (&extra_id, room) = network.world.rooms.iter().next().unwrap();
    let leader_index = get_node_index(&room.members[0]);
    assert!(unwrap_creation(network.wait_for_response(request_id)).is_err());
    network.world.rooms.retain(|room_id, _| *room_id == extra_id);
    network.world.uncommitted_rooms.retain(|room_id| *room_id == extra_id);
    // Entry 0 commits, and the end does not.
    network.is_commit_suspended = false;
    network.run_for_ms(1);
    network.is_commit_suspended = true;
    network.run_for_ms(500);
    assert!(network.world.uncommitted_rooms.contains(&extra_id), "the leader has not begun the discard");
    network.restore_node(leader_index);
    network.run_for_ms(2000);
    crate::registry::discard_logs(&mut network);
    network.run_for_ms(2000);
    let request_id = network.send_request(2, build_create_request(Some("key")));
    network.run_for_ms(100);
    network.is_commit_suspended = false;
    assert_ne!(unwrap_creation(network.wait_for_response(request_id)).unwrap().room_id, extra_id);
}

#[test]
fn the_room_of_a_failed_creation_is_not_exported() {
    let mut network = Network::new(7);
    network.config.requires_export = true;
    let mut network = network.with_servers(3);
    network.is_commit_suspended = true;
    let request_id = network.send_request(1, build_create_request(None));
    assert!(unwrap_creation(network.wait_for_response(request_id)).is_err());
    network.is_commit_suspended = false;
    let room_id = network.create_room(0, None).unwrap().room_id;
    network.call_api(0, ApiRequest::EndRoom { room_id });
    network.run_for_ms(20_000);
    assert!(network.get_metrics()[0].archived_room_count > 1, "no discarded room has a record");
    let batch = network.call_node(0, |cluster, _, _| cluster.list_exports(None, 100));
    assert_eq!(Vec::from_iter(batch.rooms.iter().map(|(room, _)| room.room_id)), [room_id]);
}
