//! The order of the driver's calls, on one node whose sockets are scripted.

use std::io;
use std::net::SocketAddr;

use framelog_protocol::{BootId, KeyRing, Member, MemberId, NodeId, ServerId, Zone};

use super::*;
use crate::{HistoryConfig, NodeConfig};

const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 7000);

#[derive(Debug, PartialEq)]
enum Call {
    ReceivePeer,
    ReceiveClient,
    Advance,
    SendPeer,
    SubmitBatch,
    SendClient { datagram_count: usize },
}

#[derive(Default)]
struct ScriptedIo {
    now_us: u64,
    /// Each read of the client socket yields `client_batch_count` copies of it.
    client_datagram: Vec<u8>,
    client_batch_count: usize,
    /// Unless it is 0, the peer socket is never empty, and each read takes this long.
    peer_read_us: u64,
    calls: Vec<Call>,
}

impl Io for ScriptedIo {
    fn get_time_us(&mut self) -> u64 {
        self.now_us
    }

    fn receive_peer_datagrams(&mut self, _: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<bool> {
        self.calls.push(Call::ReceivePeer);
        self.now_us += self.peer_read_us;
        Ok(self.peer_read_us > 0)
    }

    fn receive_client_datagrams(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &[u8])) -> io::Result<bool> {
        self.calls.push(Call::ReceiveClient);
        (0..self.client_batch_count).for_each(|_| handle_datagram(ADDRESS, &self.client_datagram));
        Ok(false)
    }

    fn handle_command(&mut self, _: u64, _: &mut Node, _: &mut Driver) -> bool {
        false
    }

    fn exchange_wal_progress(&mut self, _: u64, _: &mut Node) {
        self.calls.push(Call::Advance);
    }

    fn send_peer_datagrams(&mut self, datagrams: &mut DatagramQueue) {
        self.calls.push(Call::SendPeer);
        datagrams.clear();
    }

    fn send_client_datagrams(&mut self, datagrams: &mut DatagramQueue) {
        self.calls.push(Call::SendClient { datagram_count: datagrams.len() });
        datagrams.clear();
    }

    fn submit_wal_batch(&mut self, _: u64, _: u64, _: &mut Node) {
        self.calls.push(Call::SubmitBatch);
    }

    fn poll_registry_event(&mut self) -> Option<framelog_cluster::RegistryEvent> {
        None
    }

    fn send_registry_commands(&mut self, _: &mut Node) {}

    fn start_file_job(&mut self, _: &mut Node) {}

    fn send_api_responses(&mut self, _: &mut Node) {}
}

fn create_node() -> (Driver, Node, ScriptedIo) {
    let id = MemberId { node_id: NodeId { server_id: ServerId(0), thread_index: 0 }, boot_id: BootId(1) };
    let config = NodeConfig {
        local: Member { id, zone: Zone::new(), peer_address: ADDRESS, client_address: ADDRESS.into() },
        key_ring: KeyRing::new(["the secret of the test cluster"]).unwrap(),
        random_seed: [0; 32],
        cluster: Default::default(),
        history: HistoryConfig::new("/history"),
    };
    (Driver::default(), Node::new(config, 0), ScriptedIo::default())
}

fn queue_client_datagrams(node: &mut Node, datagram_count: usize) {
    (0..datagram_count).for_each(|_| node.get_client_datagrams().push(ADDRESS, &[0]));
}

#[test]
fn a_start_answers_all_waiting_clients_before_the_first_turn() {
    use Call::*;
    let (mut driver, mut node, mut io) = create_node();
    queue_client_datagrams(&mut node, 500);
    driver.run_turn(&mut node, &mut io).unwrap();
    let turn = [ReceivePeer, ReceiveClient, Advance, SendPeer, SubmitBatch, SendClient { datagram_count: 0 }];
    assert_eq!(io.calls[..2], [ReceiveClient, SendClient { datagram_count: 500 }]);
    assert_eq!(io.calls[2..], turn);
}

#[test]
fn only_a_stall_inside_an_idle_turn_repeats_the_read_of_the_peer_socket() {
    for (stall_us, expected_call) in [(STALL_THRESHOLD_US, Call::Advance), (STALL_THRESHOLD_US + 1, Call::ReceivePeer)]
    {
        let (mut driver, mut node, mut io) = create_node();
        driver.begin_turn(&mut node, &mut io).unwrap();
        (io.now_us, io.calls) = (stall_us, Vec::new());
        driver.finish_turn(&mut node, &mut io).unwrap();
        assert_eq!(io.calls[0], expected_call);
    }
}

#[test]
fn a_backlog_of_peer_datagrams_delays_no_heartbeat_by_10_ms() {
    let (mut driver, mut node, mut io) = create_node();
    io.peer_read_us = 1000;
    assert_eq!(driver.run_turn(&mut node, &mut io).unwrap(), NextTurn::Now);
    assert!(io.now_us < 10_000 && io.calls.contains(&Call::SendPeer), "the turn took {} µs", io.now_us);
}

#[test]
fn a_long_client_queue_is_sent_over_consecutive_turns() {
    let (mut driver, mut node, mut io) = create_node();
    driver.run_turn(&mut node, &mut io).unwrap();
    queue_client_datagrams(&mut node, 180);
    for (datagram_count, has_backlog) in [(60, true), (48, true), (48, true), (24, false)] {
        assert_eq!(driver.run_turn(&mut node, &mut io).unwrap() == NextTurn::Now, has_backlog);
        assert_eq!(io.calls.last(), Some(&Call::SendClient { datagram_count }));
    }
}

#[test]
fn a_busy_driver_reads_the_client_socket_once_a_millisecond() {
    let (mut driver, mut node, mut io) = create_node();
    io.client_batch_count = 50;
    for now_us in (0..=200_000).step_by(1000) {
        io.now_us = now_us;
        driver.run_turn(&mut node, &mut io).unwrap();
    }
    (io.now_us, io.calls) = (200_500, Vec::new());
    assert_eq!(driver.run_turn(&mut node, &mut io).unwrap(), NextTurn::OnSync { deadline_us: 201_000 });
    assert_eq!(io.calls[..2], [Call::ReceivePeer, Call::Advance]);
    (io.now_us, io.calls) = (201_000, Vec::new());
    driver.run_turn(&mut node, &mut io).unwrap();
    assert_eq!(io.calls[..4], [Call::ReceivePeer, Call::ReceiveClient, Call::ReceivePeer, Call::Advance]);
}

#[test]
fn a_saturated_driver_does_not_wake_for_a_sync() {
    let (mut driver, mut node, mut io) = create_node();
    io.client_batch_count = 50;
    for start_us in (0..=200_000).step_by(2000) {
        io.now_us = start_us;
        driver.begin_turn(&mut node, &mut io).unwrap();
        io.now_us += 1900;
        let next_turn = driver.finish_turn(&mut node, &mut io).unwrap();
        assert!(start_us < 100_000 || matches!(next_turn, NextTurn::At(_)), "{next_turn:?} after {start_us} us");
    }
}

#[test]
fn an_empty_or_oversized_client_datagram_counts_as_rejected() {
    for byte_count in [0, MAX_DATAGRAM_BYTES + 1] {
        let (mut driver, mut node, mut io) = create_node();
        driver.run_turn(&mut node, &mut io).unwrap();
        (io.client_datagram, io.client_batch_count) = (vec![0; byte_count], 3);
        driver.run_turn(&mut node, &mut io).unwrap();
        assert_eq!(node.get_metrics().counters.rejected_client_datagram_total, 3);
    }
}

#[test]
fn a_stop_sends_all_queued_datagrams() {
    let (mut driver, mut node, mut io) = create_node();
    driver.run_turn(&mut node, &mut io).unwrap();
    queue_client_datagrams(&mut node, 500);
    driver.stop();
    assert_eq!(driver.run_turn(&mut node, &mut io).unwrap(), NextTurn::Never(Exit::Left(Ok(()))));
    assert!(node.get_client_datagrams().is_empty());
}
