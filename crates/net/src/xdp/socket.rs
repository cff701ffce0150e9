//! One UDP port over AF_XDP.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Instant;

use framelog_protocol::DatagramQueue;

use super::next_hop::NextHopCache;
use super::packet::{MacAddress, decode_packet, encode_packet};
use super::program::RedirectProgram;
use super::queue::QueueSocket;
use crate::{BatchedUdpSocket, DatagramSocket};

/// A port's entries in the map of the XDP program.
pub(super) struct Redirection {
    pub program: Arc<RedirectProgram>,
    pub port_index: usize,
    /// The queue that the kernel socket is to poll. Its packets go to that socket until the first one has tied the two
    /// together: an AF_XDP socket can poll only with some drivers.
    pub unregistered_queue_index: Option<u32>,
}

/// See [`crate::attach_xdp_sockets`].
pub struct XdpSocket {
    kernel_socket: BatchedUdpSocket,
    kernel_datagrams: DatagramQueue,
    /// The first one sends.
    queue_sockets: Vec<QueueSocket>,
    next_hops: NextHopCache,
    /// The next hop of each datagram of the batch that is being sent. It is empty between uses.
    batch_macs: Vec<Option<MacAddress>>,
    bypassed_datagram_count: u64,
    /// `None` if only the kernel socket receives.
    redirection: Option<Redirection>,
}

impl XdpSocket {
    pub(super) fn new(
        kernel_socket: BatchedUdpSocket,
        queue_sockets: Vec<QueueSocket>,
        next_hops: NextHopCache,
        redirection: Option<Redirection>,
    ) -> Self {
        Self {
            kernel_socket,
            kernel_datagrams: DatagramQueue::default(),
            queue_sockets,
            next_hops,
            batch_macs: Vec::new(),
            bypassed_datagram_count: 0,
            redirection,
        }
    }

    /// Returns how many datagrams were received or sent without the kernel's UDP layer.
    pub fn count_bypassed_datagrams(&self) -> u64 {
        self.bypassed_datagram_count
    }
}

impl DatagramSocket for XdpSocket {
    fn receive(&mut self, handle_datagram: &mut dyn FnMut(SocketAddr, &mut [u8])) -> io::Result<bool> {
        let local_ip = self.get_local_address().ip();
        let mut has_kernel_datagram = false;
        let mut has_backlog = self.kernel_socket.receive(&mut |source, payload| {
            has_kernel_datagram = true;
            handle_datagram(source, payload);
        })?;
        let Some(Redirection { program, port_index, unregistered_queue_index }) = &mut self.redirection else {
            return Ok(has_backlog);
        };
        if let Some(queue_index) = unregistered_queue_index.take_if(|_| has_kernel_datagram) {
            program.register_socket(queue_index, *port_index, &self.queue_sockets[0]).map_err(io::Error::other)?;
        }
        for socket in &mut self.queue_sockets {
            has_backlog |= socket.receive_packets(|packet| {
                if let Some((source, payload)) = decode_packet(packet, local_ip) {
                    self.bypassed_datagram_count += 1;
                    handle_datagram(source, payload);
                }
            });
        }
        Ok(has_backlog)
    }

    fn send(&mut self, datagrams: &DatagramQueue) -> usize {
        self.next_hops.update();
        let source = (self.next_hops.get_local_mac(), self.get_local_address());
        let (socket, mut dropped_count) = (&mut self.queue_sockets[0], 0);
        // In a loop of their own, the lookups' cache misses overlap.
        self.batch_macs.extend(datagrams.iter().map(|(destination, _)| self.next_hops.get_next_hop(destination.ip())));
        for ((destination, payload), mac) in datagrams.iter().zip(self.batch_macs.drain(..)) {
            match mac {
                Some(mac) => {
                    match socket.push_packet(|buffer| encode_packet(buffer, source, (mac, destination), payload)) {
                        true => self.bypassed_datagram_count += 1,
                        false => dropped_count += 1,
                    }
                }
                None => self.kernel_datagrams.push(destination, payload),
            }
        }
        socket.flush();
        dropped_count += self.kernel_socket.send(&self.kernel_datagrams);
        self.kernel_datagrams.clear();
        dropped_count
    }

    fn poll_receive_queue(&mut self) {
        self.kernel_socket.poll_receive_queue();
    }

    /// The rings keep their size, which is a fraction of the socket's.
    fn limit_receive_queue(&mut self, datagram_count: Option<usize>) {
        self.kernel_socket.limit_receive_queue(datagram_count);
    }

    fn get_local_address(&self) -> SocketAddr {
        self.kernel_socket.get_local_address()
    }

    fn get_poll_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        self.queue_sockets.iter().map(AsFd::as_fd).chain(self.kernel_socket.get_poll_descriptors()).collect()
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        self.kernel_socket.get_next_deadline()
    }
}
