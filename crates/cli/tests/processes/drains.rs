//! Players who are absent or still downloading while all of their room's servers drain.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use framelog_client::{DatagramQueue, MAX_DATAGRAM_BYTES, RequestSource, Session, SessionConfig, SessionState};
use framelog_runner::{ClusterOptions, LocalCluster};
use framelog_scenario::{DiskState, RestartDisk};
use serde_json::json;

use crate::sessions::{Client, create_room, play_until};
use crate::support::{PROGRAM, wait_until};

const FRAME_LIMIT: u32 = 3600;
const INPUT_BYTES: usize = 128;

pub fn wait_for_successful_exit(cluster: &mut LocalCluster) {
    let mut exit = None;
    wait_until("a server exits", || {
        exit = cluster.poll_exit();
        exit.is_some()
    });
    let (index, status) = exit.unwrap();
    assert!(status.success(), "server {index}: {status}\n{}", cluster.read_log_tail(index));
}

#[test]
#[ignore = "takes 30 s"]
fn a_player_returns_after_all_replicas_that_it_knows_have_drained() {
    let options = ClusterOptions { spare_server_count: 3, ..ClusterOptions::new(PROGRAM, 3) };
    let mut cluster = LocalCluster::start(options).unwrap();
    let room = create_room(&cluster, FRAME_LIMIT, vec![vec![1, 2, 3]]);
    let mut clients = [0, 1].map(|seat| Client::connect(&room.tokens[seat]));
    play_until(&mut clients, "the match runs", |client| client.confirmed_state.get_frame() >= 60);
    (3..6).for_each(|index| cluster.start_server(index, RestartDisk::default()).unwrap());
    play_until(&mut clients, "the servers are ready", |_| (3..6).all(|index| cluster.get_api_client(index).is_ready()));

    let absence_start = Instant::now();
    (0..3).for_each(|index| cluster.terminate_server(index));
    play_until(&mut clients[1..], "the absence ends", |_| absence_start.elapsed() >= Duration::from_secs(19));
    let frame = clients[1].confirmed_state.get_frame() + 180;
    play_until(&mut clients, "both players go on", |client| client.confirmed_state.get_frame() >= frame);
    assert_eq!(clients[0].session.get_state(), SessionState::Playing);
    (0..3).for_each(|_| wait_for_successful_exit(&mut cluster));
}

/// Plays with random inputs, and drops what exceeds `downlink_bytes_per_s`. Returns the final state and frame count.
fn play_with_downlink_limit(token: &str, downlink_bytes_per_s: u64) -> (SessionState, u32) {
    let (socket, start) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
    socket.set_nonblocking(true).unwrap();
    let mut session = Session::new(token, SessionConfig::default(), rand::random(), 0).unwrap();
    let (mut frame_count, mut busy_until_us) = (0, 0);
    while !session.is_closed() && start.elapsed() < Duration::from_secs(240) {
        let now_us = start.elapsed().as_micros() as u64;
        for seat in session.get_local_seats().iter() {
            session.add_local_input(seat, &[(); INPUT_BYTES].map(|()| rand::random())).unwrap();
        }
        frame_count = session.advance(now_us).confirmed_frame_count.max(frame_count);
        while session.poll_request().is_some() {}
        let (mut datagrams, mut buffer) = (DatagramQueue::default(), [0; MAX_DATAGRAM_BYTES]);
        session.transmit(now_us, &mut datagrams);
        datagrams.iter().for_each(|(destination, datagram)| _ = socket.send_to(datagram, destination));
        while let Ok((byte_count, source)) = socket.recv_from(&mut buffer) {
            if busy_until_us < now_us + 500_000 {
                busy_until_us = busy_until_us.max(now_us) + byte_count as u64 * 1_000_000 / downlink_bytes_per_s;
                session.handle_datagram(now_us, source, &mut buffer[..byte_count]);
            }
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    (session.get_state(), frame_count)
}

#[test]
#[ignore = "takes 80 s"]
fn a_slow_download_of_a_large_ended_match_survives_a_deploy_with_empty_disks() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let request = json!({"seat_count": 8, "tick_hz": 120, "input_bytes": INPUT_BYTES, "frame_limit": FRAME_LIMIT});
    let room = cluster.get_api_client(0).create_room(&serde_json::from_value(request).unwrap(), None).unwrap();
    let mut players = Vec::from_iter(room.tokens.into_iter().enumerate().map(|(seat, token)| {
        std::thread::spawn(move || play_with_downlink_limit(&token, if seat == 7 { 60_000 } else { u64::MAX }))
    }));
    let slow_player = players.pop().unwrap();
    players.into_iter().for_each(|player| assert_eq!(player.join().unwrap(), (SessionState::Ended, FRAME_LIMIT)));
    assert!(!slow_player.is_finished());
    for index in 0..3 {
        cluster.terminate_server(index);
        wait_for_successful_exit(&mut cluster);
        cluster.start_server(index, RestartDisk { state: DiskState::Empty, ..RestartDisk::default() }).unwrap();
        wait_until("the server is ready", || cluster.get_api_client(index).is_ready());
    }
    assert_eq!(slow_player.join().unwrap(), (SessionState::Ended, FRAME_LIMIT));
}
