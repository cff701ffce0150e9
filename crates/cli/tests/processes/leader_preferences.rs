//! Rooms that prefer a server or a zone as their leader.

use framelog_runner::{ApiCallError, ClusterOptions, LocalCluster};
use framelog_scenario::{DiskState, RestartDisk};
use framelog_server::api::CreateRoomRequest;

use crate::live_match::LiveMatch;
use crate::support::PROGRAM;

pub fn build_request(preferred_zone: Option<&str>, preferred_server_id: Option<u32>) -> CreateRoomRequest {
    let preferred_zone = preferred_zone.map(str::to_owned);
    CreateRoomRequest {
        seat_count: 2,
        tick_hz: 60,
        input_bytes: 4,
        preferred_zone,
        preferred_server_id,
        ..Default::default()
    }
}

#[test]
fn a_new_room_gets_its_preferred_leader_within_admission() {
    let server_arguments = vec!["--max-rooms-per-thread=10".into()];
    let cluster = LocalCluster::start(ClusterOptions { server_arguments, ..ClusterOptions::new(PROGRAM, 6) }).unwrap();
    let create_room = |zone, server_id| cluster.get_api_client(0).create_room(&build_request(zone, server_id), None);
    let find_first_leader =
        |zone, server_id| cluster.find_leader(&create_room(zone, server_id).unwrap().room_id).unwrap();
    // Two thirds of the capacity are 13 rooms of two seats.
    let leaders = Vec::from_iter((0..16).map(|_| find_first_leader(None, Some(4))));
    assert!(leaders[..13] == [4; 13] && !leaders[13..].contains(&4), "{leaders:?}");
    (0..8).for_each(|_| assert_eq!(find_first_leader(Some("zone-2"), None) % 3, 2));
    create_room(Some("a removed zone"), None).unwrap();
    create_room(None, Some(99)).unwrap();

    let long_name = "z".repeat(33);
    for (zone, server_id, expected) in
        [("", None, "1 to 32 bytes"), (&long_name, None, "has 33"), ("zone-1", Some(1), "exclude each other")]
    {
        let Err(ApiCallError::Refused { status, detail, .. }) = create_room(Some(zone), server_id) else {
            panic!("{zone:?} was accepted")
        };
        assert!(status / 100 == 4 && detail.message.contains(expected), "{status} {detail:?}");
    }
    let create_keyed_room =
        |server_id| cluster.get_api_client(1).create_room(&build_request(None, server_id), Some("key")).unwrap();
    assert_eq!(create_keyed_room(Some(1)), create_keyed_room(None));
}

#[test]
fn leadership_returns_after_a_pause_and_after_the_loss_of_the_replica() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 4)).unwrap();
    let room = cluster.get_api_client(0).create_room(&build_request(None, Some(3)), None).unwrap();
    let mut live_match = LiveMatch::join(&room.tokens);
    let client = cluster.get_api_client(1).clone();
    let inspect_room = || client.inspect_room(&room.room_id).ok();
    let find_leader_id = || Some(inspect_room()?.leader?.server_id);
    assert_eq!(find_leader_id(), Some(3));

    cluster.pause_server(3, false);
    live_match.play_frames(30);
    cluster.resume_server(3);
    live_match.play_until("another server leads", || find_leader_id().is_some_and(|id| id != 3));
    live_match.play_until("the leadership has returned", || find_leader_id() == Some(3));

    cluster.kill_server(3);
    live_match.play_until("the replica has been replaced", || {
        inspect_room().is_some_and(|room| room.replicas.iter().all(|replica| replica.server_id != 3))
    });
    cluster.start_server(3, RestartDisk { state: DiskState::Empty, ..RestartDisk::default() }).unwrap();
    live_match.play_until("the replica and the leadership have returned", || find_leader_id() == Some(3));
    live_match.play_frames(10);
}
