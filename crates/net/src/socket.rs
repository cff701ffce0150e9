//! The interface between a server thread and its network back end.

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::time::Instant;

use framelog_protocol::DatagramQueue;

/// The most datagrams that one call of [`DatagramSocket::receive`] takes from each of its kernel queues.
pub const RECEIVE_BATCH_SIZE: usize = 64;

/// A bound datagram endpoint. No method blocks.
pub trait DatagramSocket: Send {
    /// Passes the source address and payload of one batch of waiting datagrams to `handle_datagram`.
    /// Returns `true` if more may be waiting. Oversized datagrams are dropped.
    fn receive(&mut self, handle_datagram: &mut dyn FnMut(SocketAddr, &mut [u8])) -> io::Result<bool>;

    /// Sends every datagram and returns how many were dropped locally, for example for lack of a route or buffer.
    fn send(&mut self, datagrams: &DatagramQueue) -> usize;

    /// Moves the packets of the driver's queue that this socket polls, if any, to their sockets. `receive` does so too.
    fn poll_receive_queue(&mut self) {}

    /// Makes the socket drop arrivals while about `datagram_count` datagrams wait. `None` restores its full buffer.
    fn limit_receive_queue(&mut self, _datagram_count: Option<usize>) {}

    fn get_local_address(&self) -> SocketAddr;

    /// Returns the descriptors that become readable when a datagram arrives.
    fn get_poll_descriptors(&self) -> Vec<BorrowedFd<'_>>;

    /// Returns the time by which `receive` must be called even if no descriptor is readable.
    fn get_next_deadline(&self) -> Option<Instant> {
        None
    }
}
