//! A real client behind a link that drops what exceeds its bandwidth.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use framelog_client::{DatagramQueue, RequestSource, Session, SessionConfig, SessionError, SessionState};
use framelog_runner::{ClusterOptions, LocalCluster};

use crate::support::PROGRAM;

/// A third of the room's stream.
const DOWNLINK_BYTES_PER_S: u64 = 4000;
const MAX_BURST_US: u64 = 300_000;

#[test]
#[ignore = "takes 15 s; the client's tests cover it on virtual time"]
fn a_player_whose_downlink_is_too_slow_fails_within_20_s() {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let request = serde_json::from_str(r#"{"seat_count": 1, "tick_hz": 60, "input_bytes": 128}"#).unwrap();
    let room = cluster.get_api_client(0).create_room(&request, None).unwrap();
    let mut session = Session::new(&room.tokens[0], SessionConfig::default(), [1; 32], 0).unwrap();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(2))).unwrap();
    let (start, mut busy_until_us, mut buffer) = (Instant::now(), 0, [0; 1500]);
    while !session.is_closed() && start.elapsed() < Duration::from_secs(20) {
        let received = socket.recv_from(&mut buffer);
        let now_us = start.elapsed().as_micros() as u64;
        if let Ok((byte_count, source)) = received
            && busy_until_us < now_us + MAX_BURST_US
        {
            busy_until_us = busy_until_us.max(now_us) + byte_count as u64 * 1_000_000 / DOWNLINK_BYTES_PER_S;
            session.handle_datagram(now_us, source, &mut buffer[..byte_count]);
        }
        session.add_local_input(0, &[(now_us / 1000) as u8; 128]).unwrap();
        session.advance(now_us);
        while session.poll_request().is_some() {}
        let mut datagrams = DatagramQueue::default();
        session.transmit(now_us, &mut datagrams);
        for (destination, bytes) in datagrams.iter() {
            socket.send_to(bytes, destination).unwrap();
        }
    }
    let state = session.get_state();
    assert!(matches!(state, SessionState::Failed(SessionError::DownlinkTooSlow { .. })), "{state:?}");
}
