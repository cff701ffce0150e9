//! Loopback ports that stay reserved while the server that uses them is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::Context;
use rand::Rng;

/// The most threads that a server of a local cluster may have: each takes a client port and a peer port.
pub const MAX_THREAD_COUNT: u16 = 16;
/// The last port is the gateway's.
pub const BLOCK_SIZE: u16 = 2 * MAX_THREAD_COUNT + 1;
/// Blocks lie below Linux's ephemeral range, so no client socket takes the port of a server that is restarting.
const FIRST_PORT: u16 = 10_240;
const BLOCK_COUNT: u16 = (32_768 - FIRST_PORT) / BLOCK_SIZE;
/// The second is used only once the first has no free block.
const IP_ADDRESSES: [Ipv4Addr; 2] = [Ipv4Addr::LOCALHOST, Ipv4Addr::new(127, 0, 0, 2)];

/// The ports of one server. A TCP listener on the block's first port excludes other local clusters.
pub struct PortBlock {
    ip_address: Ipv4Addr,
    first_port: u16,
    _lock: TcpListener,
}

impl PortBlock {
    pub fn reserve() -> anyhow::Result<Self> {
        let first_index = rand::rng().random_range(0..BLOCK_COUNT);
        let ports = (0..BLOCK_COUNT).map(|offset| FIRST_PORT + (first_index + offset) % BLOCK_COUNT * BLOCK_SIZE);
        IP_ADDRESSES
            .into_iter()
            .find_map(|ip_address| ports.clone().find_map(|port| Self::try_reserve(ip_address, port)))
            .with_context(|| format!("no block of {BLOCK_SIZE} loopback ports is free in {FIRST_PORT}..32768"))
    }

    /// Reserves the block at `index` among the consecutive blocks that start at `base_port`.
    pub fn reserve_fixed(base_port: u16, index: usize) -> anyhow::Result<Self> {
        let first_port = usize::from(base_port) + index * usize::from(BLOCK_SIZE);
        let last_port = first_port + usize::from(BLOCK_SIZE) - 1;
        let requirement = format!("server {index} needs the loopback ports {first_port} to {last_port}");
        anyhow::ensure!(last_port <= usize::from(u16::MAX), "{requirement}, but the highest port is {}", u16::MAX);
        Self::try_reserve(Ipv4Addr::LOCALHOST, first_port as u16)
            .with_context(|| format!("{requirement}, but one is in use or privileged"))
    }

    fn try_reserve(ip_address: Ipv4Addr, first_port: u16) -> Option<Self> {
        let block = Self { ip_address, first_port, _lock: TcpListener::bind((ip_address, first_port)).ok()? };
        TcpListener::bind(block.get_api_address()).ok()?;
        TcpListener::bind(block.get_gateway_address()).ok()?;
        (0..BLOCK_SIZE).all(|offset| UdpSocket::bind(block.get_address(offset)).is_ok()).then_some(block)
    }

    /// Returns the UDP address for players of thread 0.
    pub fn get_client_address(&self) -> SocketAddr {
        self.get_address(0)
    }

    /// Returns the UDP address for other servers of thread 0.
    pub fn get_peer_address(&self) -> SocketAddr {
        self.get_address(MAX_THREAD_COUNT)
    }

    /// Returns the TCP address of the HTTP API.
    pub fn get_api_address(&self) -> SocketAddr {
        self.get_address(1)
    }

    /// Returns the TCP and UDP address for browsers.
    pub fn get_gateway_address(&self) -> SocketAddr {
        self.get_address(BLOCK_SIZE - 1)
    }

    fn get_address(&self, offset: u16) -> SocketAddr {
        (self.ip_address, self.first_port + offset).into()
    }
}
