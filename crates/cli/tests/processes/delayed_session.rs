//! A real socket with 60 ms of added round trip.

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use framelog_client::{AdvanceReport, DatagramQueue, MAX_DATAGRAM_BYTES, Observer, Session};

const ONE_WAY_DELAY_US: u64 = 30_000;

/// A session whose datagrams are delayed in both directions.
pub struct DelayedSession {
    pub session: Session,
    socket: UdpSocket,
    start_time: Instant,
    /// The due time, whether the datagram is outgoing, its peer and its payload.
    queue: VecDeque<(u64, bool, SocketAddr, Vec<u8>)>,
    received: Vec<(SocketAddr, Vec<u8>)>,
}

impl DelayedSession {
    pub fn new(session: Session) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        Self { session, socket, start_time: Instant::now(), queue: [].into(), received: vec![] }
    }

    pub fn get_now_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    /// Moves datagrams over the link until `end_us`, while the game is busy.
    pub fn run_link_until(&mut self, end_us: u64) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        while self.get_now_us() < end_us {
            std::thread::sleep(Duration::from_micros(500));
            let now_us = self.get_now_us();
            while let Ok((byte_count, source)) = self.socket.recv_from(&mut buffer) {
                self.queue.push_back((now_us + ONE_WAY_DELAY_US, false, source, buffer[..byte_count].to_vec()));
            }
            let due_count = self.queue.partition_point(|datagram| datagram.0 <= now_us);
            for (_, is_outgoing, address, payload) in self.queue.drain(..due_count) {
                match is_outgoing {
                    true => _ = self.socket.send_to(&payload, address).unwrap(),
                    false => self.received.push((address, payload)),
                }
            }
        }
    }

    pub fn advance(&mut self, observer: &mut impl Observer) -> AdvanceReport {
        let (now_us, mut datagrams) = (self.get_now_us(), DatagramQueue::default());
        for (source, mut payload) in self.received.drain(..) {
            self.session.handle_datagram(now_us, source, &mut payload);
        }
        let report = self.session.advance(now_us);
        self.session.transmit_observed(now_us, &mut datagrams, observer);
        let due_us = now_us + ONE_WAY_DELAY_US;
        self.queue.extend(datagrams.iter().map(|(destination, payload)| (due_us, true, destination, payload.to_vec())));
        report
    }
}
