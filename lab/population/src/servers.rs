//! What a population knows about the servers: their addresses and the faults on their client paths.

use std::net::SocketAddr;

use framelog_scenario::{FaultDirection, IP_UDP_HEADER_BYTES, Impairments, RandomStream, Remote};
use rustc_hash::FxHashMap;

#[derive(Debug)]
pub(crate) struct Servers {
    indices: FxHashMap<SocketAddr, usize>,
    impairments: Vec<Impairments>,
    has_impairments: bool,
    stream: RandomStream,
}

impl Servers {
    pub fn new(server_addresses: &[Vec<SocketAddr>], stream: RandomStream) -> Self {
        let servers = server_addresses.iter().enumerate();
        Self {
            indices: servers
                .flat_map(|(index, addresses)| addresses.iter().map(move |address| (*address, index)))
                .collect(),
            impairments: vec![Impairments::default(); server_addresses.len()],
            has_impairments: false,
            stream,
        }
    }

    pub fn set_impairments(&mut self, server_index: usize, impairments: Impairments) {
        self.impairments[server_index] = impairments;
        self.has_impairments = self.impairments.iter().any(|impairments| !impairments.0.is_empty());
    }

    /// Returns the delay that faults add to a packet, or `None` if they drop it. `direction` is the server's view.
    #[inline]
    pub fn filter_packet(
        &mut self,
        server_address: SocketAddr,
        direction: FaultDirection,
        client_key: u64,
        payload_bytes: usize,
    ) -> Option<u64> {
        let Some(server_index) = self.has_impairments.then(|| self.indices.get(&server_address)).flatten() else {
            return Some(0);
        };
        let (remote, wire_bytes) = (Remote::Client { key: client_key }, payload_bytes + IP_UDP_HEADER_BYTES);
        self.impairments[*server_index].filter_packet(direction, remote, wire_bytes, &mut self.stream)
    }
}
