//! A name server and a NAT64 translator, as small as the tests allow. Their threads end with the test's process.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4, UdpSocket};
use std::sync::{Arc, Mutex};

const NAT64_PREFIX: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0x64, 0, 0, 0, 0, 0);
const DNS_HEADER_BYTES: usize = 12;
const A_TYPE: u8 = 1;
const AAAA_TYPE: u8 = 28;

pub fn synthesize_ip(ip: Ipv4Addr) -> Ipv6Addr {
    Ipv6Addr::from_bits(NAT64_PREFIX.to_bits() | u128::from(ip.to_bits()))
}

/// Names with one address each. Without a list, the name server does not answer.
pub type Records = Option<Vec<(&'static str, IpAddr)>>;

pub struct NameServer(Arc<Mutex<Records>>);

impl NameServer {
    /// Serves the loopback interface of the calling thread's namespace.
    pub fn start() -> Self {
        let (socket, records) = (UdpSocket::bind("127.0.0.1:53").unwrap(), Arc::new(Mutex::new(Some(Vec::new()))));
        let server = Self(records.clone());
        std::thread::spawn(move || {
            let mut query = [0; 512];
            while let Ok((_, source)) = socket.recv_from(&mut query) {
                if let Some(records) = &*records.lock().unwrap() {
                    socket.send_to(&build_response(&query, records), source).unwrap();
                }
            }
        });
        server
    }

    pub fn set_records(&self, records: Records) {
        *self.0.lock().unwrap() = records;
    }
}

fn build_response(query: &[u8], records: &[(&str, IpAddr)]) -> Vec<u8> {
    let (mut labels, mut offset) = (Vec::new(), DNS_HEADER_BYTES);
    while let length @ 1.. = usize::from(query[offset]) {
        labels.push(str::from_utf8(&query[offset + 1..][..length]).unwrap());
        offset += 1 + length;
    }
    let (host, query_type, mut response) = (labels.join("."), query[offset + 2], query[..offset + 5].to_vec());
    // A recursive answer without an error, and with one question.
    response[2..DNS_HEADER_BYTES].copy_from_slice(&[0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0]);
    for (_, ip) in records.iter().filter(|(name, _)| *name == host) {
        let bytes = match (ip, query_type) {
            (IpAddr::V4(ip), A_TYPE) => ip.octets().to_vec(),
            (IpAddr::V6(ip), AAAA_TYPE) => ip.octets().to_vec(),
            _ => continue,
        };
        response[7] += 1;
        // A pointer to the question's name, the type, the class IN, a TTL of 0 and the length.
        response.extend([0xc0, DNS_HEADER_BYTES as u8, 0, query_type, 0, 1, 0, 0, 0, 0, 0, bytes.len() as u8]);
        response.extend(bytes);
    }
    response
}

/// Translates UDP between IPv6 clients and `server`, whose synthesized address must be local. Each client gets an IPv4
/// port of its own, which accepts only that server's address.
pub fn start_translator(server: SocketAddrV4) {
    let ipv6_socket = UdpSocket::bind((synthesize_ip(*server.ip()), server.port())).unwrap();
    std::thread::spawn(move || {
        let (mut mappings, mut buffer) = (BTreeMap::new(), [0; 1500]);
        while let Ok((byte_count, client)) = ipv6_socket.recv_from(&mut buffer) {
            let ipv4_socket = mappings.entry(client).or_insert_with(|| {
                let ipv4_socket = UdpSocket::bind("0.0.0.0:0").unwrap();
                ipv4_socket.connect(server).unwrap();
                let (receiver, sender) = (ipv4_socket.try_clone().unwrap(), ipv6_socket.try_clone().unwrap());
                std::thread::spawn(move || {
                    loop {
                        // An error stands for an ICMP message, from a dead server or about a client that has moved.
                        let _ = receiver.recv(&mut buffer).and_then(|size| sender.send_to(&buffer[..size], client));
                    }
                });
                ipv4_socket
            });
            let _ = ipv4_socket.send(&buffer[..byte_count]);
        }
    });
}
