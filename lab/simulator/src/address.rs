//! The simulated address plan. An address encodes its owner, so routing needs no table. No real socket is opened.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

const SERVER_NETWORK: u32 = 10 << 24;
const CLIENT_NETWORK: u32 = 1 << 30;
const CLIENT_HOST_BITS: u32 = 20;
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
    match address.ip().to_bits() {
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
