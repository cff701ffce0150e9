//! The reconnect window through a stopped server and through a deploy.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use framelog_client::{
    DatagramQueue, MAX_DATAGRAM_BYTES, Refusal, RequestSource, Session, SessionConfig, SessionError, SessionState,
};
use framelog_runner::{ClusterOptions, LocalCluster};
use framelog_scenario::{DiskState, RestartDisk};

use super::{Client, create_room, play_until};
use crate::support::{PROGRAM, wait_until};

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
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let room = create_room(&cluster, 3600, Vec::new());
    let mut clients: Vec<_> = room.tokens.iter().map(|token| Client::connect(token)).collect();
    play_until(&mut clients, "the match runs", |client| client.confirmed_state.get_frame() >= 60);
    let leader = cluster.find_leader(&room.room_id).unwrap();
    cluster.pause_server(leader, false);
    play_until_time(&mut clients, Instant::now() + Duration::from_millis(30));

    let absence_start = Instant::now();
    play_until_time(&mut clients[2..], absence_start + Duration::from_secs(2));
    cluster.resume_server(leader);
    play_until_time(&mut clients[2..], absence_start + Duration::from_millis(19_400));
    play_until_time(&mut clients[1..], absence_start + Duration::from_secs(21));
    play_until_time(&mut clients, absence_start + Duration::from_secs(22));
    assert_eq!(clients[0].session.get_state(), SessionState::Failed(SessionError::Refused(Refusal::SeatExpired)));
    assert_eq!(clients[1].session.get_state(), SessionState::Playing);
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
#[ignore = "takes 45 s"]
fn a_player_gets_the_rest_of_an_ended_match_through_a_deploy_with_empty_disks() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let room = create_room(&cluster, 120, vec![vec![1, 2, 3]]);
    let token = room.tokens[0].clone();
    let slow_player = std::thread::spawn(move || play_with_downlink_outage(&token, Duration::from_secs(40)));
    play_until(&mut [Client::connect(&room.tokens[1])], "the match ends", |client| client.session.is_closed());
    for index in 0..3 {
        cluster.terminate_server(index);
        wait_until("the server exits", || cluster.poll_exit().is_some());
        cluster.start_server(index, RestartDisk { state: DiskState::Empty, ..RestartDisk::default() }).unwrap();
        wait_until("the server is ready", || cluster.get_api_client(index).is_ready());
    }
    assert_eq!(slow_player.join().unwrap(), SessionState::Ended);
}
