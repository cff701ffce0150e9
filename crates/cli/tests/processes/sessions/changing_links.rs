//! A real client whose link fails, or changes its round trip.

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use framelog_client::{DatagramQueue, MAX_DATAGRAM_BYTES, RequestSource, Session, SessionConfig, SessionState};
use framelog_runner::{ClusterOptions, LocalCluster};
use framelog_server::api::CreateRoomRequest;

use crate::support::{PROGRAM, wait_until};

/// A player that reports no checksums, behind a downlink with an added delay.
struct DelayedPlayer {
    session: Session,
    socket: UdpSocket,
    start: Instant,
    /// Received datagrams, with the times at which they are due.
    downlink: VecDeque<(u64, SocketAddr, Vec<u8>)>,
}

impl DelayedPlayer {
    fn connect(token: &str) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let session = Session::new(token, SessionConfig::default(), rand::random(), 0).unwrap();
        Self { session, socket, start: Instant::now(), downlink: VecDeque::new() }
    }

    /// Plays for `duration_ms`, and returns the number of confirmed frames. Without `delay_ms` the downlink is down.
    fn play_for_ms(&mut self, duration_ms: u64, delay_ms: Option<u64>) -> u32 {
        let (deadline, mut frame_count) = (Instant::now() + Duration::from_millis(duration_ms), 0);
        while Instant::now() < deadline {
            let (now_us, mut buffer) = (self.start.elapsed().as_micros() as u64, [0; MAX_DATAGRAM_BYTES]);
            while let Ok((byte_count, source)) = self.socket.recv_from(&mut buffer) {
                let due_us = delay_ms.map(|delay_ms| now_us + delay_ms * 1000);
                self.downlink.extend(due_us.map(|due_us| (due_us, source, buffer[..byte_count].to_vec())));
            }
            let due_count = self.downlink.iter().take_while(|(due_us, ..)| *due_us <= now_us).count();
            for (_, source, mut datagram) in self.downlink.drain(..due_count) {
                self.session.handle_datagram(now_us, source, &mut datagram);
            }
            self.session.add_local_input(0, &rand::random::<[u8; 128]>()).unwrap();
            frame_count = self.session.advance(now_us).confirmed_frame_count;
            while self.session.poll_request().is_some() {}
            let mut datagrams = DatagramQueue::default();
            self.session.transmit(now_us, &mut datagrams);
            datagrams.iter().for_each(|(destination, datagram)| _ = self.socket.send_to(datagram, destination));
            std::thread::sleep(Duration::from_millis(2));
        }
        frame_count
    }
}

fn start_match(tick_hz: u32, frame_limit: u32) -> (LocalCluster, String, DelayedPlayer) {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let frame_limit = Some(frame_limit);
    let request = CreateRoomRequest { seat_count: 1, tick_hz, input_bytes: 128, frame_limit, ..Default::default() };
    let room = cluster.get_api_client(0).create_room(&request, None).unwrap();
    let mut player = DelayedPlayer::connect(&room.tokens[0]);
    wait_until("two frames are confirmed", || player.play_for_ms(50, Some(0)) >= 2);
    (cluster, room.room_id, player)
}

#[test]
#[ignore = "takes 25 s"]
fn contact_after_the_last_frame_of_a_slow_room_counts_on_the_followers() {
    let (mut cluster, room_id, mut player) = start_match(1, 2);
    let leader = cluster.find_leader(&room_id).unwrap();
    player.play_for_ms(1100, Some(0));
    std::thread::sleep(Duration::from_millis(19_300));
    cluster.kill_server(leader);
    player.play_for_ms(1, None);
    player.play_for_ms(2000, Some(0));
    assert_eq!(player.session.get_state(), SessionState::Ended);
}

#[test]
#[ignore = "takes 20 s"]
fn player_catches_up_after_its_round_trip_has_grown_by_400_ms() {
    let (_cluster, _, mut player) = start_match(120, 10_000);
    for (duration_ms, delay_ms) in [(1000, Some(0)), (1000, Some(400)), (1500, None), (15_000, Some(400))] {
        player.play_for_ms(duration_ms, delay_ms);
    }
    assert_eq!(player.session.get_state(), SessionState::Playing);
}
