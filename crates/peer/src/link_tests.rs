//! The transport and the failure detector of one node, against the heartbeats of one peer.

use framelog_protocol::{BootId, KeyRing, Member, MemberId, NodeId, PeerHeader, ServerId};

use crate::failure_detector::FailureDetector;
use crate::message::{Condition, Echo, Heartbeat, PeerMessage};
use crate::transport::PeerTransport;

fn create_member(index: u16) -> Member {
    let (node_id, address) = (NodeId { server_id: ServerId(index.into()), thread_index: 0 }, ([127, 0, 0, 1], index));
    let id = MemberId { node_id, boot_id: BootId(index.into()) };
    Member {
        id,
        zone: "zone".parse().unwrap(),
        peer_address: address.into(),
        client_address: std::net::SocketAddr::from(address).into(),
    }
}

fn create_transport(local: Member) -> PeerTransport {
    PeerTransport::new(
        local,
        KeyRing::new(["the secret of the test cluster"]).unwrap(),
        [local.id.boot_id.0 as u8; 8],
        false,
    )
}

fn create_heartbeat() -> Heartbeat {
    Heartbeat {
        condition: Condition::default(),
        is_monitoring: true,
        reports_loss: false,
        has_good_link: true,
        has_colocated_players: false,
        utilization: 0,
        clock_us: 0,
        sequence: 1,
        received_sequence: 0,
        echo: Some(Echo { boot_id: BootId(1), clock_us: 0 }),
    }
}

#[test]
fn catch_up_waits_for_the_peers_next_heartbeat() {
    let (local, peer) = (create_member(1), create_member(2));
    let (mut transport, mut peer_transport) = (create_transport(local), create_transport(peer));
    let count_granted_kib = |transport: &mut PeerTransport| {
        (0..1000).filter(|_| transport.take_catch_up_credit(peer.peer_address, 1024, || true)).count()
    };
    transport.send_heartbeat(0, &peer, true);
    assert!(!transport.take_catch_up_credit(peer.peer_address, 1024, || false), "the node's budget applies too");
    assert_eq!(count_granted_kib(&mut transport), 64);

    peer_transport.send_heartbeat(0, &local, true);
    peer_transport.flush();
    let datagram = transport.open(0, peer_transport.get_datagrams_mut().get_mut(0).unwrap().1).unwrap().unwrap();
    (0..3).for_each(|_| transport.handle_heartbeat(0, &datagram, &create_heartbeat()));
    assert_eq!(count_granted_kib(&mut transport), 64, "credits do not add up");
}

#[test]
fn only_the_silence_of_a_monitored_peer_is_a_false_alarm() {
    let (local, peer) = (create_member(1), create_member(2));
    for is_monitored in [false, true] {
        let mut detector = FailureDetector::default();
        if is_monitored {
            detector.monitor(0, &peer);
        }
        detector.handle_heartbeat(0, &peer, &create_heartbeat());
        detector.advance(100_000, &mut create_transport(local));
        assert!(detector.is_suspected(peer.id));
        detector.handle_heartbeat(100_000, &peer, &create_heartbeat());
        assert_eq!(detector.get_counters().false_suspicion_total, u64::from(is_monitored));
    }
}

#[test]
fn a_link_to_a_seed_stays_open_for_a_late_introduction() {
    let (mut transport, seed) = (create_transport(create_member(1)), create_member(2));
    transport.send_untargeted(0, seed.peer_address, BootId::UNKNOWN, PeerMessage::Cluster(&[0]));
    transport.flush();
    let link_id = PeerHeader::decode(transport.get_datagrams_mut().get_mut(0).unwrap().1).unwrap().link_id;
    transport.remove_idle_links(3_000_000);
    assert_eq!(transport.find_link_address(link_id), Some(seed.peer_address));
}

#[test]
fn a_thread_of_the_same_server_is_no_second_clock() {
    let (local, mut sibling) = (create_member(1), create_member(3));
    sibling.id.node_id = NodeId { thread_index: 1, ..local.id.node_id };
    let mut detector = FailureDetector::default();
    for (peer, expected_us) in [(create_member(2), Some(5)), (sibling, None)] {
        let heartbeat = Heartbeat { clock_us: 5, ..create_heartbeat() };
        detector.handle_heartbeat(0, &peer, &heartbeat);
        assert_eq!(detector.get_remote_clock_us(local.id, peer.id), expected_us);
    }
}
