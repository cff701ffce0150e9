//! Recoveries that must not continue from a log that lacks what somebody has observed.

use std::time::{Duration, Instant};

use framelog_client::{RequestSource, SessionConfig, UdpSession};
use framelog_runner::{ApiCallError, ClusterOptions, Emulation, LocalCluster};
use framelog_scenario::{DiskState, FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet, RestartDisk};
use framelog_server::api::CreateRoomRequest;

use crate::support::{PROGRAM, wait_until};

pub fn start_cluster() -> LocalCluster {
    LocalCluster::start(ClusterOptions { emulation: Some(Emulation::default()), ..ClusterOptions::new(PROGRAM, 3) })
        .unwrap()
}

fn build_request(seat_count: usize) -> CreateRoomRequest {
    let request =
        serde_json::json!({ "seat_count": seat_count, "tick_hz": 60, "input_bytes": 1, "join_timeout_ms": 60_000 });
    serde_json::from_value(request).unwrap()
}

pub fn drop_peer_datagrams(cluster: &mut LocalCluster, index: usize, peer_indices: Vec<usize>) {
    let (remotes, effect) = (RemoteSet::Servers(peer_indices), PacketEffect::Drop { probability: 1.0 });
    let impairment = Impairment::Network { remotes, direction: FaultDirection::Both, effect };
    cluster.set_impairments(index, Impairments(vec![impairment]));
}

#[test]
fn a_deposed_leader_does_not_revive_an_ended_room_on_two_wiped_disks() {
    let mut cluster = start_cluster();
    let room_id = cluster.get_api_client(0).create_room(&build_request(2), None).unwrap().room_id;
    let leader = cluster.find_leader(&room_id).unwrap();
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    followers.iter().for_each(|&index| drop_peer_datagrams(&mut cluster, index, vec![leader]));
    cluster.pause_server(leader, true);
    wait_until("the followers have ended the room", || cluster.get_api_client(followers[0]).end_room(&room_id).is_ok());

    followers.iter().for_each(|&index| cluster.kill_server(index));
    for index in followers {
        cluster.set_impairments(index, Impairments::default());
        cluster.start_server(index, RestartDisk { state: DiskState::Empty, snapshot_id: 0 }).unwrap();
    }
    wait_until("the followers run", || {
        followers.iter().all(|&index| cluster.get_api_client(index).fetch_metrics().is_ok())
    });
    cluster.resume_server(leader);

    // A recovery without clients takes 1.5 s.
    let deadline = Instant::now() + Duration::from_millis(2500);
    while Instant::now() < deadline {
        let room = cluster.get_api_client(leader).inspect_room(&room_id);
        assert!(room.as_ref().ok().is_none_or(|room| room.result.is_some()), "the ended room runs again: {room:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Runs `session` until it has received `frame_count` frames.
fn play_until_frame(session: &mut UdpSession, frame_count: u32) {
    wait_until("the player has the frames", || {
        session.advance();
        while session.poll_request().is_some() {}
        session.get_history().is_some_and(|history| history.get_frame_count() >= frame_count)
    });
}

#[test]
fn a_result_that_only_two_replicas_have_outlasts_an_old_disk() {
    let mut cluster = start_cluster();
    let room = cluster.get_api_client(0).create_room(&build_request(1), None).unwrap();
    let mut session = UdpSession::connect(&room.tokens[0], SessionConfig::default()).unwrap();
    play_until_frame(&mut session, 10);
    // The room stops sending to a silent player after 1.75 s.
    let get_frame_count = || cluster.get_api_client(0).inspect_room(&room.room_id).map_or(0, |room| room.frame_count);
    let silent_frame = get_frame_count() + 120;
    wait_until("the player gets no more frames", || get_frame_count() > silent_frame);

    let leader = cluster.find_leader(&room.room_id).unwrap();
    let (lagging, follower) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.kill_server(lagging);
    cluster.snapshot_disk(leader, 0).unwrap();
    let result = cluster.get_api_client(leader).end_room(&room.room_id).unwrap().result.unwrap();

    cluster.kill_server(follower);
    // No marker shows that this disk is old, and the player has no receipt for the end.
    cluster.power_off_server(leader);
    cluster.start_server(leader, RestartDisk { state: DiskState::Snapshot, snapshot_id: 0 }).unwrap();
    cluster.start_server(lagging, RestartDisk::default()).unwrap();
    wait_until("the old disk is in use", || cluster.get_api_client(leader).fetch_metrics().is_ok());
    let api_client = cluster.get_api_client(leader).clone();
    let room_id = room.room_id.clone();
    let request = std::thread::spawn(move || api_client.end_room(&room_id));
    wait_until("the API answers", || {
        play_until_frame(&mut session, 0);
        request.is_finished()
    });
    let response = request.join().unwrap();
    assert!(matches!(response, Err(ApiCallError::Refused { status: 503, .. })), "{response:?}");

    cluster.start_server(follower, RestartDisk::default()).unwrap();
    for index in 0..3 {
        wait_until("the result is served again", || {
            let response = cluster.get_api_client(index).inspect_room(&room.room_id);
            response.inspect(|room| assert_eq!(room.result.as_ref(), Some(&result))).is_ok()
        });
    }
}

#[test]
fn the_only_log_of_a_room_has_three_copies_again_once_all_servers_are_ready() {
    let mut cluster = start_cluster();
    (0..3).for_each(|index| cluster.snapshot_disk(index, 0).unwrap());
    let room_id = cluster.get_api_client(0).create_room(&build_request(2), None).unwrap().room_id;
    let survivor = cluster.find_leader(&room_id).unwrap();
    (0..3).for_each(|index| cluster.kill_server(index));
    // Without its marker, the snapshot is the disk of a server that never received the room.
    cluster.power_off_server((survivor + 1) % 3);
    for (offset, state) in [DiskState::Intact, DiskState::Snapshot, DiskState::Empty].into_iter().enumerate() {
        cluster.start_server((survivor + offset) % 3, RestartDisk { state, snapshot_id: 0 }).unwrap();
    }
    wait_until("/readyz succeeds on all servers", || (0..3).all(|index| cluster.get_api_client(index).is_ready()));

    cluster.kill_server(survivor);
    wait_until("the other two servers serve the room", || {
        cluster.get_api_client((survivor + 1) % 3).inspect_room(&room_id).is_ok()
    });
}
