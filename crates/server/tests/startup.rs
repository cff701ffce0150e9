//! What a server does between the replay of its WAL and its first turn.

mod common;

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::{Arc, Mutex};

use common::{TestServer, build_options, wait_until};
use framelog_net::{DatagramSocket, RECEIVE_BATCH_SIZE};
use framelog_protocol::{DatagramQueue, PacketKind, UPSTREAM_OVERHEAD_BYTES};
use framelog_server::{IoFactory, SocketRole};

/// The connections of a full node: three replicas of four players for each of the 100 rooms that it may lead.
const CONNECTION_COUNT: usize = 1200;

#[derive(Default)]
struct Traffic {
    received_count: usize,
    notice_count: usize,
    notice_count_at_first_turn: Option<usize>,
}

#[derive(Default)]
struct MockNetwork(Arc<Mutex<Traffic>>);

/// The client socket starts with one datagram of each connection in its buffer.
struct MockSocket {
    role: SocketRole,
    address: SocketAddr,
    traffic: Arc<Mutex<Traffic>>,
}

impl IoFactory for MockNetwork {
    fn wrap_socket(&self, _: u16, role: SocketRole, socket: Box<dyn DatagramSocket>) -> Box<dyn DatagramSocket> {
        Box::new(MockSocket { role, address: socket.get_local_address(), traffic: self.0.clone() })
    }
}

impl DatagramSocket for MockSocket {
    fn receive(&mut self, handle_datagram: &mut dyn FnMut(SocketAddr, &mut [u8])) -> io::Result<bool> {
        let traffic = &mut *self.traffic.lock().unwrap();
        if self.role == SocketRole::Peer {
            traffic.notice_count_at_first_turn.get_or_insert(traffic.notice_count);
            return Ok(false);
        }
        for _ in 0..RECEIVE_BATCH_SIZE.min(CONNECTION_COUNT - traffic.received_count) {
            traffic.received_count += 1;
            handle_datagram(self.address, &mut [PacketKind::Upstream as u8; UPSTREAM_OVERHEAD_BYTES]);
        }
        Ok(traffic.received_count < CONNECTION_COUNT)
    }

    fn send(&mut self, datagrams: &DatagramQueue) -> usize {
        let is_notice = |datagram| PacketKind::from_datagram(datagram) == Some(PacketKind::UnknownConnection);
        let notice_count = datagrams.iter().filter(|(_, datagram)| is_notice(datagram)).count();
        self.traffic.lock().unwrap().notice_count += notice_count;
        0
    }

    fn get_local_address(&self) -> SocketAddr {
        self.address
    }

    fn get_poll_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        Vec::new()
    }
}

#[test]
fn every_waiting_client_is_told_to_reconnect_before_the_first_turn() {
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(MockNetwork::default()));
    let _server = TestServer::start_with_io(&build_options(1, directory.path())[0], network.clone());
    let get_notice_count = || network.0.lock().unwrap().notice_count_at_first_turn;
    wait_until("the first turn runs", || get_notice_count().is_some());
    assert_eq!(get_notice_count(), Some(CONNECTION_COUNT));
}
