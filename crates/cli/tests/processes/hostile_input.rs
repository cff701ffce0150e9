//! Forged, replayed, truncated and oversized datagrams, sent to the sockets of servers that the test starts.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Instant;

use framelog_fuzzing::{HOSTILE_SEAT, INPUT_BYTES, Player, RawClient, encode_upstream, mutate_bytes};
use framelog_protocol::{DatagramQueue, MAX_DATAGRAM_BYTES, PacketKind, Token, Upstream};
use framelog_runner::{ClusterOptions, LocalCluster};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::json;

use crate::support::{PROGRAM, wait_until};

const ATTACK_FRAME_COUNT: u32 = 180;
const MAX_UDP_PAYLOAD_BYTES: usize = 65_507;

fn bind_socket() -> UdpSocket {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

fn receive_datagrams(socket: &UdpSocket) -> impl Iterator<Item = (SocketAddr, Vec<u8>)> {
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    std::iter::from_fn(move || socket.recv_from(&mut buffer).ok().map(|(size, source)| (source, buffer[..size].into())))
}

fn read_counter(cluster: &LocalCluster, name: &str) -> f64 {
    let texts: Vec<_> = (0..3).map(|index| cluster.get_api_client(index).fetch_metrics().unwrap()).collect();
    let lines = texts.iter().flat_map(|text| text.lines()).filter(|line| !line.starts_with('#') && line.contains(name));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

#[test]
fn a_match_goes_on_while_every_socket_gets_hostile_datagrams() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let request = json!({"seat_count": 3, "tick_hz": 60, "input_bytes": INPUT_BYTES, "join_timeout_ms": 100});
    let room = cluster.get_api_client(0).create_room(&serde_json::from_value(request).unwrap(), None).unwrap();
    let tokens: Vec<Token> = room.tokens.iter().map(|text| text.parse().unwrap()).collect();
    let nodes = cluster.get_api_client(0).fetch_status().unwrap().nodes;
    let server_addresses: Vec<_> =
        nodes.iter().flat_map(|status| [status.node.client_address, status.node.peer_address]).collect();

    let [player_socket, cheater_socket, outsider_socket] = std::array::from_fn(|_| bind_socket());
    let (start, mut player, mut queue) = (Instant::now(), Player::new(&tokens[0], 1, 0), DatagramQueue::default());
    let (mut cheater, leader_address) =
        (RawClient::new(&tokens[HOSTILE_SEAT], 1, 1), tokens[0].addresses[0].get_primary());
    let edited_hello =
        RawClient::new(&Token { grant: tokens[0].grant, ..tokens[HOSTILE_SEAT].clone() }, 2, 2).seal_hello();
    let mut random = SmallRng::seed_from_u64(1);
    // What an eavesdropper has: the player's datagrams, each a moment after the original.
    let (mut pending, mut recording) = (Vec::new(), vec![edited_hello]);
    let (mut sent_bytes, mut reflected_bytes) = (0, 0);
    wait_until("the player has its frames", || {
        let now_us = start.elapsed().as_micros() as u64;
        for (source, mut datagram) in receive_datagrams(&player_socket) {
            player.session.handle_datagram(now_us, source, &mut datagram);
            recording.append(&mut pending);
        }
        player.advance(now_us, &mut queue);
        for (destination, datagram) in queue.iter() {
            player_socket.send_to(datagram, destination).unwrap();
            pending.push(datagram.to_vec());
        }
        queue.clear();

        receive_datagrams(&cheater_socket).for_each(|(_, mut datagram)| cheater.handle_datagram(&mut datagram));
        let datagram = match cheater.is_connected() {
            // The first leader may have lost its role on a busy machine, and then serves only as a relay.
            true if cheater.history.is_none() => {
                cheater.seal_message(&encode_upstream(&Upstream { wants_relay: true, ..cheater.build_request() }))
            }
            true => cheater.seal_message(&mutate_bytes(&cheater.encode_inputs(&[9; INPUT_BYTES]), &mut random)),
            false => cheater.seal_hello(),
        };
        cheater_socket.send_to(&datagram, leader_address).unwrap();

        let originals = recording.iter().take(2).chain(recording.iter().rev().take(2));
        let mut forgeries: Vec<_> =
            originals.flat_map(|datagram| [datagram.clone(), mutate_bytes(datagram, &mut random)]).collect();
        forgeries.extend([Vec::new(), vec![PacketKind::Upstream as u8; MAX_DATAGRAM_BYTES + 1]]);
        forgeries.extend(
            (player.confirmed_frame_count % 16 == 1).then(|| vec![PacketKind::Hello as u8; MAX_UDP_PAYLOAD_BYTES]),
        );
        for (forgery, address) in
            forgeries.iter().flat_map(|forgery| server_addresses.iter().map(move |address| (forgery, address)))
        {
            sent_bytes += outsider_socket.send_to(forgery, address).unwrap().min(MAX_DATAGRAM_BYTES);
        }
        reflected_bytes += receive_datagrams(&outsider_socket).map(|(_, datagram)| datagram.len()).sum::<usize>();
        player.confirmed_frame_count >= ATTACK_FRAME_COUNT && cheater.history.is_some()
    });

    assert_eq!(player.altered_frame_count, 0);
    assert!(player.missed_frame_count < ATTACK_FRAME_COUNT, "the player never placed an input");
    assert!(reflected_bytes < sent_bytes, "{sent_bytes} bytes drew {reflected_bytes}");
    for name in ["client_rejected_datagrams", "peer_rejected_datagrams"] {
        wait_until(name, || read_counter(&cluster, name) > 100.0);
    }
    assert_eq!(cluster.poll_exit(), None);
}
