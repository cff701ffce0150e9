use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use framelog_net::{BatchedUdpSocket, DatagramSocket};
use framelog_protocol::DatagramQueue;

const TIMEOUT: Duration = Duration::from_secs(10);

#[test]
fn a_wildcard_socket_replies_from_each_address_that_was_asked() {
    for wildcard_address in ["0.0.0.0:0", "[::]:0"] {
        let mut server = BatchedUdpSocket::bind(wildcard_address.parse().unwrap()).unwrap();
        server.enable_reply_sources().unwrap();
        let client = UdpSocket::bind("127.0.0.1:0").unwrap();
        client.set_read_timeout(Some(TIMEOUT)).unwrap();
        let port = server.get_local_address().port();
        let get_address = |host: u8| SocketAddr::from(([127, 0, 0, host], port));
        for hosts in [[2, 3, 2], [4, 2, 3]] {
            hosts.iter().for_each(|&host| assert_eq!(client.send_to(&[host], get_address(host)).unwrap(), 1));
            let (mut replies, start) = (DatagramQueue::default(), Instant::now());
            while replies.len() < hosts.len() {
                server.receive(&mut |source, payload| replies.push(source, payload)).unwrap();
                assert!(start.elapsed() < TIMEOUT);
            }
            // A datagram that answers nothing leaves from the kernel's choice.
            let mut requests = DatagramQueue::default();
            requests.push(client.local_addr().unwrap(), &[1]);
            assert_eq!(server.send(&replies) + server.send(&requests), 0);
            for _ in 0..=hosts.len() {
                let mut payload = [0];
                let (_, source) = client.recv_from(&mut payload).unwrap();
                assert_eq!(source, get_address(payload[0]), "{wildcard_address}");
            }
        }
    }
}
