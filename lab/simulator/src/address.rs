//! The simulated address plan. An address encodes its owner, so routing needs no table. No real socket is opened.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};

use framelog_protocol::ServerAddress;

const SERVER_NETWORK: u32 = 10 << 24;
const CLIENT_NETWORK: u32 = 1 << 30;
const CLIENT_HOST_BITS: u32 = 20;
/// The simulated network carries only IPv4 addresses. This bit of a client's address stands for its IPv6 address.
const CLIENT_IPV6_FLAG: u32 = 1 << 31;
const SERVER_IPV6_NETWORK: u128 = 0x2001_0db8 << 96;
const FIRST_CLIENT_PORT: u16 = 7000;
const FIRST_PEER_PORT: u16 = 8000;

pub(crate) const MAX_SHARD_COUNT: usize = 1 << (30 - CLIENT_HOST_BITS);
pub(crate) const MAX_THREAD_COUNT: usize = (FIRST_PEER_PORT - FIRST_CLIENT_PORT) as usize;

/// One of the two sockets of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SocketKind {
    Client,
    Peer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Owner {
    Server(usize),
    Shard(usize),
}

pub(crate) fn get_node_address(server: usize, thread: usize, kind: SocketKind) -> SocketAddrV4 {
    let first_port = if kind == SocketKind::Client { FIRST_CLIENT_PORT } else { FIRST_PEER_PORT };
    SocketAddrV4::new(Ipv4Addr::from(SERVER_NETWORK + server as u32), first_port + thread as u16)
}

pub(crate) fn get_advertised_address(server: usize, thread: usize, is_dual_stack: bool) -> ServerAddress {
    let address = get_node_address(server, thread, SocketKind::Client);
    if is_dual_stack { ServerAddress::DualStack(address, get_server_ipv6(address)) } else { ServerAddress::V4(address) }
}

fn get_server_ipv6(address: SocketAddrV4) -> Ipv6Addr {
    Ipv6Addr::from_bits(SERVER_IPV6_NETWORK | u128::from(address.ip().to_bits()))
}

fn toggle_ipv6_flag(client: SocketAddrV4) -> SocketAddrV4 {
    SocketAddrV4::new((client.ip().to_bits() ^ CLIENT_IPV6_FLAG).into(), client.port())
}

/// Returns the simulated source and destination of a datagram to a dual-stack cluster, or `None` if the network of
/// `client` lacks the family of `server`. A third of the networks have only IPv4, and a third only IPv6.
pub(crate) fn route_to_dual_stack_server(
    client: SocketAddrV4,
    server: SocketAddr,
) -> Option<(SocketAddrV4, SocketAddrV4)> {
    match (server, client.ip().to_bits() % 3) {
        (SocketAddr::V4(_), 0) | (SocketAddr::V6(_), 1) => None,
        (SocketAddr::V4(server), _) => Some((client, server)),
        (SocketAddr::V6(server), _) => {
            Some((toggle_ipv6_flag(client), SocketAddrV4::new((server.ip().to_bits() as u32).into(), server.port())))
        }
    }
}

/// Returns the source that `client` sees in a datagram from `server`, and the address of the client's socket.
pub(crate) fn route_to_client(server: SocketAddrV4, client: SocketAddrV4) -> (SocketAddr, SocketAddrV4) {
    match client.ip().to_bits() & CLIENT_IPV6_FLAG {
        0 => (server.into(), client),
        _ => ((get_server_ipv6(server), server.port()).into(), toggle_ipv6_flag(client)),
    }
}

/// Returns the thread and the socket that listen on `port`.
pub(crate) fn find_node_socket(port: u16) -> Option<(usize, SocketKind)> {
    match port.checked_sub(FIRST_PEER_PORT) {
        Some(thread) => Some((thread.into(), SocketKind::Peer)),
        None => Some((port.checked_sub(FIRST_CLIENT_PORT)?.into(), SocketKind::Client)),
    }
}

pub(crate) fn get_client_ip(shard: usize, host_hash: u64) -> Ipv4Addr {
    Ipv4Addr::from(CLIENT_NETWORK | (shard as u32) << CLIENT_HOST_BITS | (host_hash >> (64 - CLIENT_HOST_BITS)) as u32)
}

pub(crate) fn get_owner(address: SocketAddrV4) -> Owner {
    match address.ip().to_bits() & !CLIENT_IPV6_FLAG {
        bits if bits >= CLIENT_NETWORK => Owner::Shard(((bits - CLIENT_NETWORK) >> CLIENT_HOST_BITS) as usize),
        bits => Owner::Server(bits.wrapping_sub(SERVER_NETWORK) as usize),
    }
}

pub(crate) fn expect_ipv4(address: SocketAddr) -> SocketAddrV4 {
    match address {
        SocketAddr::V4(address) => address,
        SocketAddr::V6(_) => panic!("a datagram is addressed to {address}, but the simulator assigns only IPv4"),
    }
}
