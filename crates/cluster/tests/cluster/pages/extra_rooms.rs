//! The rooms that a creation starts and does not register, through a rebuild of the registry.

use framelog_cluster::ApiRequest;
use framelog_protocol::{Entry, RoomId, SeatSet, SessionId};

use super::{FeedReader, list_rooms};
use crate::harness::{Network, build_create_request, encode_entry, get_node_index, unwrap_creation};
use crate::registry::discard_logs;

/// Ends `room_id` too, after which it must be the only room of the listing and the feed.
#[track_caller]
fn assert_only_room(network: &mut Network, room_id: RoomId) {
    network.run_for_ms(3000);
    assert_eq!(network.create_room(0, Some("key")).unwrap().room_id, room_id);
    assert_eq!(Vec::from_iter(list_rooms(network, 0, None, 100).rooms.iter().map(|room| room.0)), [room_id]);
    network.call_api(0, ApiRequest::EndRoom { room_id });
    let mut reader = FeedReader::default();
    assert!(reader.read_pages(network, 0, 100).is_complete);
    assert_eq!((reader.room_ids, reader.lost_room_ids), (vec![room_id], Vec::new()));
}

/// Returns the room that six simultaneous requests with one key get.
fn create_room_concurrently(network: &mut Network) -> RoomId {
    let request_ids =
        Vec::from_iter((0..6).map(|index| network.send_request(index, build_create_request(Some("key")))));
    let responses = Vec::from_iter(request_ids.into_iter().map(|request_id| network.wait_for_response(request_id)));
    assert_eq!(network.world.rooms.len(), 6);
    unwrap_creation(responses[0].clone()).unwrap().room_id
}

#[test]
fn a_rebuild_adopts_no_extra_room_of_concurrent_requests() {
    for seed in 0..8 {
        let mut network = Network::new(seed).with_servers(6);
        // The command first probes for 2 s, so the extra rooms' results still exist at the rebuild.
        network.send_request(0, ApiRequest::RecoverRegistry { lost_server_ids: Vec::new(), discards_logs: true });
        network.run_for_ms(1900);
        let room_id = create_room_concurrently(&mut network);
        assert_only_room(&mut network, room_id);
    }
}

#[test]
fn a_room_whose_creating_server_has_crashed_is_discarded_by_its_leader() {
    for seed in 0..8 {
        let mut network = Network::new(seed).with_servers(6);
        network.is_commit_suspended = true;
        network.send_request(5, build_create_request(Some("key")));
        network.run_for_ms(100);
        let (&extra_id, room) = network.world.rooms.iter().next().unwrap();
        if room.members.iter().any(|member| get_node_index(member) == 5) {
            continue;
        }
        network.start_node(5);
        network.is_commit_suspended = false;
        let room_id = network.create_room(0, Some("key")).unwrap().room_id;
        network.run_for_ms(7000);
        assert!(network.world.rooms[&extra_id].history.has_ended(), "seed {seed}: the extra room still runs");
        discard_logs(&mut network);
        return assert_only_room(&mut network, room_id);
    }
    panic!("each seed has placed the room on the creating server");
}

#[test]
fn a_key_with_two_adopted_rooms_is_refused_until_a_player_has_joined_one() {
    for seed in 0..8 {
        let mut network = Network::new(seed).with_servers(3);
        let room_id = network.create_room(0, Some("key")).unwrap().room_id;
        // The command first probes for 2 s. The second room is that of a request whose server has crashed.
        network.send_request(0, ApiRequest::RecoverRegistry { lost_server_ids: Vec::new(), discards_logs: true });
        let creation = network.world.rooms[&room_id].history.get_creation().clone();
        let members = [0, 1, 2].map(|index| network.nodes[index].member);
        network.call_node(0, |_, _, host| host.create_room(RoomId(room_id.0 ^ 1), members, &creation));
        network.run_for_ms(4000);
        network.create_room(0, Some("other key")).unwrap();
        let result = network.create_room(1, Some("key")).map(|room| room.room_id);
        assert!(result.as_ref().is_err_and(|error| error.to_string().contains("new key")), "seed {seed}: {result:?}");
        let claim = encode_entry(Entry::Claimed { seats: SeatSet::from_iter([0]), session_id: SessionId(1) });
        network.world.rooms.get_mut(&room_id).unwrap().history.apply(&claim).unwrap();
        network.run_for_ms(1500);
        assert_eq!(network.create_room(1, Some("key")).map(|room| room.room_id), Ok(room_id), "seed {seed}");
    }
}
