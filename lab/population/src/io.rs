//! What a driver provides to a population.

use std::net::SocketAddr;

use framelog_cluster::ApiRequest;

/// One client-side UDP socket. Ids are small and dense, so a driver can index a `Vec` with them. An id is reused
/// after `close_socket`; each `open_socket` must yield a new source address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub u32);

/// The sockets and the room API, real or simulated.
pub trait PopulationIo {
    /// Opens a socket on a new port. Sockets with equal `public_ip_key` should have the same IP address.
    fn open_socket(&mut self, socket_id: SocketId, public_ip_key: u64);

    /// Closes a socket. Datagrams that are still addressed to it must be discarded.
    fn close_socket(&mut self, socket_id: SocketId);

    /// Returns false if the socket's network is known to drop every datagram to `destination`.
    fn has_route(&self, _socket_id: SocketId, _destination: SocketAddr) -> bool {
        true
    }

    /// Sends a datagram now: the emulated uplink has already delayed it.
    fn send_datagram(&mut self, socket_id: SocketId, destination: SocketAddr, payload: &[u8]);

    /// Sends a request to any server, and later passes the
    /// result to `Population::handle_api_response`. The driver never retries and need not time out: the population
    /// repeats an unanswered request under a new `request_id`, so consecutive requests should go to different servers.
    fn send_api_request(&mut self, request_id: u64, request: ApiRequest);
}
