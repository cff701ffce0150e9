//! Sockets that many clients share for their traffic with the servers that can reach the [`PlayerNetwork`].
//!
//! Every address of that network is local, so one socket can send from and receive on a different IP address for each
//! client. Clients with the same IP address get different sockets, and therefore different ports.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

use framelog_population::SocketId;
use rustc_hash::FxHashMap;
use rustix::net::sockopt;

use super::message_batch::{Message, MessageBatch, enable_packet_info};

const REQUESTED_BUFFER_BYTES: usize = 128 << 20;
/// More than a second of frames, with the kernel's overhead. A socket with a smaller buffer gets fewer clients.
const BUFFER_BYTES_PER_CLIENT: usize = 64 << 10;
/// A released address is not assigned again for this long, because servers may still send to it.
const ADDRESS_REUSE_DELAY: Duration = Duration::from_secs(60);

/// A client's address: an IP address and the port of a shared socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SharedAddress {
    pub ip: Ipv4Addr,
    pub socket_index: u32,
}

struct SharedSocket {
    descriptor: OwnedFd,
    port: u16,
    /// How many more clients its receive buffer suffices for.
    free_client_count: usize,
}

struct QueuedDatagram {
    source: SharedAddress,
    destination: SocketAddrV4,
    payload_range: Range<usize>,
}

#[derive(Default)]
pub struct SharedSockets {
    sockets: Vec<SharedSocket>,
    /// `None` for the addresses in `released_addresses`.
    owners: FxHashMap<SharedAddress, Option<SocketId>>,
    released_addresses: VecDeque<(Instant, SharedAddress)>,
    queued_datagrams: Vec<QueuedDatagram>,
    queued_payloads: Vec<u8>,
}

impl SharedSockets {
    /// Assigns an unused address. If no socket has one, it calls `open_socket` with the next socket index.
    pub fn assign_address(
        &mut self,
        owner: SocketId,
        ip: Ipv4Addr,
        open_socket: impl FnOnce(u32) -> io::Result<OwnedFd>,
    ) -> io::Result<SharedAddress> {
        let mut address = SharedAddress { ip, socket_index: 0 };
        while let Some(socket) = self.sockets.get(address.socket_index as usize)
            && (socket.free_client_count == 0 || self.owners.contains_key(&address))
        {
            address.socket_index += 1;
        }
        if address.socket_index as usize == self.sockets.len() {
            self.add_socket(open_socket(address.socket_index)?)?;
        }
        self.sockets[address.socket_index as usize].free_client_count -= 1;
        self.owners.insert(address, Some(owner));
        Ok(address)
    }

    fn add_socket(&mut self, descriptor: OwnedFd) -> io::Result<()> {
        enable_packet_info(descriptor.as_fd())?;
        // The forcing option exceeds net.core.rmem_max, but needs CAP_NET_ADMIN.
        sockopt::set_socket_recv_buffer_size_force(&descriptor, REQUESTED_BUFFER_BYTES)
            .or_else(|_| sockopt::set_socket_recv_buffer_size(&descriptor, REQUESTED_BUFFER_BYTES))?;
        // A datagram counts against the send buffer while it waits for the interface.
        sockopt::set_socket_send_buffer_size_force(&descriptor, REQUESTED_BUFFER_BYTES)
            .or_else(|_| sockopt::set_socket_send_buffer_size(&descriptor, REQUESTED_BUFFER_BYTES))?;
        let free_client_count = sockopt::socket_recv_buffer_size(&descriptor)?.div_ceil(BUFFER_BYTES_PER_CLIENT);
        let port = SocketAddrV4::try_from(rustix::net::getsockname(&descriptor)?)?.port();
        self.sockets.push(SharedSocket { descriptor, port, free_client_count });
        Ok(())
    }

    pub fn release_address(&mut self, now: Instant, address: SharedAddress) {
        self.sockets[address.socket_index as usize].free_client_count += 1;
        self.owners.insert(address, None);
        self.released_addresses.push_back((now, address));
        let expired_count = self.released_addresses.partition_point(|(time, _)| *time + ADDRESS_REUSE_DELAY <= now);
        for (_, address) in self.released_addresses.drain(..expired_count) {
            self.owners.remove(&address);
        }
    }

    pub fn find_owner(&self, address: SharedAddress) -> Option<SocketId> {
        *self.owners.get(&address)?
    }

    pub fn get_socket_address(&self, address: SharedAddress) -> SocketAddrV4 {
        SocketAddrV4::new(address.ip, self.sockets[address.socket_index as usize].port)
    }

    pub fn get_socket(&self, socket_index: u32) -> BorrowedFd<'_> {
        self.sockets[socket_index as usize].descriptor.as_fd()
    }

    pub fn queue_datagram(&mut self, source: SharedAddress, destination: SocketAddrV4, payload: &[u8]) {
        let payload_range = self.queued_payloads.len()..self.queued_payloads.len() + payload.len();
        self.queued_payloads.extend_from_slice(payload);
        self.queued_datagrams.push(QueuedDatagram { source, destination, payload_range });
    }

    /// Sends the queued datagrams, each client's in order.
    pub fn flush_datagrams(&mut self, batch: &mut MessageBatch) {
        self.queued_datagrams.sort_by_key(|datagram| datagram.source.socket_index);
        for group in self.queued_datagrams.chunk_by(|left, right| left.source.socket_index == right.source.socket_index)
        {
            let messages = group.iter().map(|datagram| Message {
                local_ip: datagram.source.ip,
                remote_address: datagram.destination,
                payload: &self.queued_payloads[datagram.payload_range.clone()],
            });
            batch.send(self.get_socket(group[0].source.socket_index), messages);
        }
        self.queued_datagrams.clear();
        self.queued_payloads.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::PlayerNetwork;

    fn assign_address(sockets: &mut SharedSockets, public_ip_key: u64) -> SharedAddress {
        let open_socket = |_| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).map(OwnedFd::from);
        sockets.assign_address(SocketId(0), PlayerNetwork::default().select_ip(public_ip_key), open_socket).unwrap()
    }

    #[test]
    fn released_address_is_reused_only_after_the_delay() {
        let (mut sockets, start) = (SharedSockets::default(), Instant::now());
        let first = assign_address(&mut sockets, 7);
        sockets.release_address(start, first);
        let second = assign_address(&mut sockets, 7);
        assert_eq!(second, SharedAddress { socket_index: 1, ..first });
        sockets.release_address(start + ADDRESS_REUSE_DELAY, second);
        assert_eq!(assign_address(&mut sockets, 7), first);
    }

    #[test]
    fn receive_buffer_limits_the_clients_of_a_socket() {
        let mut sockets = SharedSockets::default();
        let client_count = (0..10_000).take_while(|key| assign_address(&mut sockets, *key).socket_index == 0).count();
        let buffer_bytes = sockopt::socket_recv_buffer_size(sockets.get_socket(0)).unwrap();
        assert_eq!(client_count, buffer_bytes.div_ceil(BUFFER_BYTES_PER_CLIENT));
    }
}
