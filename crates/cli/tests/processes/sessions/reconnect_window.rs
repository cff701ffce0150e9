//! The reconnect window through a stopped server and through a deploy.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use framelog_client::{
    DatagramQueue, MAX_DATAGRAM_BYTES, Refusal, RequestSource, Session, SessionConfig, SessionError, SessionState,
};
use framelog_runner::{ClusterOptions, LocalCluster};
use framelog_scenario::{DiskState, Impairments, RestartDisk};

use super::{Client, create_room, play_until};
use crate::recovery::{drop_peer_datagrams, start_cluster};
use crate::support::{PROGRAM, wait_until};

const ROOM_COUNT: usize = 30;
const STEP: Duration = Duration::from_millis(4);

fn play_until_time(clients: &mut [Client], deadline: Instant) {
    while Instant::now() < deadline {
        clients.iter_mut().for_each(Client::play);
        std::thread::sleep(STEP);
    }
}

#[test]
#[ignore = "takes 25 s"]
fn a_leader_stopped_for_two_seconds_does_not_extend_the_window() {
    check_window_after_leader_stop(false);
}

/// A woken server reads its peer socket first. Only if that is empty does it read the players' old datagrams as the leader.
#[test]
#[ignore = "takes 25 s"]
fn a_stopped_leader_that_has_no_notice_of_its_successor_does_not_extend_the_window() {
    check_window_after_leader_stop(true);
}

/// Two seats of each room leave 30 ms after a leader is stopped for 2 s, and return after 19.4 s and 21 s.
fn check_window_after_leader_stop(loses_peer_datagrams: bool) {
    let mut cluster = start_cluster();
    // The rooms differ in their leaders and tick phases. The clients are ordered by seat.
    let rooms = [(); ROOM_COUNT].map(|()| create_room(&cluster, 3600, vec![vec![2, 3]]));
    let connect_seat = |seat: usize| rooms.iter().map(move |room| Client::connect(&room.tokens[seat]));
    let mut clients: Vec<_> = (0..3).flat_map(connect_seat).collect();
    play_until(&mut clients, "the matches run", |client| client.confirmed_state.get_frame() >= 60);
    let leader = cluster.find_leader(&rooms[0].room_id).unwrap();
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    cluster.pause_server(leader, false);
    if loses_peer_datagrams {
        followers.iter().for_each(|&index| drop_peer_datagrams(&mut cluster, index, vec![leader]));
    }
    play_until_time(&mut clients, Instant::now() + Duration::from_millis(30));

    let absence_start = Instant::now();
    play_until_time(&mut clients[2 * ROOM_COUNT..], absence_start + Duration::from_secs(2));
    cluster.resume_server(leader);
    play_until_time(&mut clients[2 * ROOM_COUNT..], absence_start + Duration::from_millis(2100));
    followers.iter().for_each(|&index| cluster.set_impairments(index, Impairments::default()));
    play_until_time(&mut clients[2 * ROOM_COUNT..], absence_start + Duration::from_millis(19_400));
    play_until_time(&mut clients[ROOM_COUNT..], absence_start + Duration::from_secs(21));
    play_until_time(&mut clients, absence_start + Duration::from_secs(22));
    let states: Vec<_> = clients.iter().map(|client| client.session.get_state()).collect();
    assert_eq!(states[..ROOM_COUNT], [SessionState::Failed(SessionError::Refused(Refusal::SeatExpired)); ROOM_COUNT]);
    assert_eq!(states[ROOM_COUNT..], [SessionState::Playing; 2 * ROOM_COUNT]);
}

/// Runs a session whose downlink delivers nothing from its first frame until `outage_end`. Returns its final state.
fn play_with_downlink_outage(token: &str, outage_end: Duration) -> SessionState {
    let (socket, start) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
    socket.set_nonblocking(true).unwrap();
    let mut session = Session::new(token, SessionConfig::default(), rand::random(), 0).unwrap();
    while !session.is_closed() {
        let now_us = start.elapsed().as_micros() as u64;
        let is_downlink_up = session.advance(now_us).confirmed_frame_count == 0 || start.elapsed() >= outage_end;
        while session.poll_request().is_some() {}
        let (mut datagrams, mut buffer) = (DatagramQueue::default(), [0; MAX_DATAGRAM_BYTES]);
        session.transmit(now_us, &mut datagrams);
        datagrams.iter().for_each(|(destination, datagram)| _ = socket.send_to(datagram, destination));
        while let Ok((byte_count, source)) = socket.recv_from(&mut buffer) {
            if is_downlink_up {
                session.handle_datagram(now_us, source, &mut buffer[..byte_count]);
            }
        }
        std::thread::sleep(STEP);
    }
    session.get_state()
}

#[test]
#[ignore = "takes 50 s"]
fn a_player_gets_the_rest_of_an_ended_match_through_a_deploy_with_empty_disks() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let room = create_room(&cluster, 120, vec![vec![1, 2, 3]]);
    let token = room.tokens[0].clone();
    let slow_player = std::thread::spawn(move || play_with_downlink_outage(&token, Duration::from_secs(45)));
    play_until(&mut [Client::connect(&room.tokens[1])], "the match ends", |client| client.session.is_closed());
    // The deploy starts after the window that ran at the end has passed.
    std::thread::sleep(Duration::from_secs(22));
    for index in 0..3 {
        cluster.terminate_server(index);
        wait_until("the server exits", || cluster.poll_exit().is_some());
        cluster.start_server(index, RestartDisk { state: DiskState::Empty, ..RestartDisk::default() }).unwrap();
        wait_until("the server is ready", || cluster.get_api_client(index).is_ready());
    }
    assert_eq!(slow_player.join().unwrap(), SessionState::Ended);
}
