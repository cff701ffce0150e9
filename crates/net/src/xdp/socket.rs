//! One UDP port over AF_XDP.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use framelog_protocol::DatagramQueue;

use super::next_hop::NextHopCache;
use super::packet::{decode_packet, encode_packet};
use super::program::RedirectProgram;
use super::queue::QueueSocket;
use crate::{BatchedUdpSocket, DatagramSocket};

/// See [`crate::attach_xdp_sockets`].
pub struct XdpSocket {
    kernel_socket: BatchedUdpSocket,
    kernel_datagrams: DatagramQueue,
    queue_sockets: Vec<QueueSocket>,
    send_queue_index: usize,
    next_hops: NextHopCache,
    bypassed_datagram_count: u64,
    _program: Arc<RedirectProgram>,
}

impl XdpSocket {
    pub(super) fn new(
        kernel_socket: BatchedUdpSocket,
        queue_sockets: Vec<QueueSocket>,
        send_queue_index: usize,
        next_hops: NextHopCache,
        program: Arc<RedirectProgram>,
    ) -> Self {
        Self {
            kernel_socket,
            kernel_datagrams: DatagramQueue::default(),
            queue_sockets,
            send_queue_index,
            next_hops,
            bypassed_datagram_count: 0,
            _program: program,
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
        let mut has_backlog = self.kernel_socket.receive(handle_datagram)?;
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
        let (socket, mut dropped_count) = (&mut self.queue_sockets[self.send_queue_index], 0);
        for (destination, payload) in datagrams.iter() {
            match self.next_hops.get_next_hop(destination.ip()) {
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

    fn get_local_address(&self) -> SocketAddr {
        self.kernel_socket.get_local_address()
    }

    fn get_poll_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        self.queue_sockets.iter().map(AsFd::as_fd).chain(self.kernel_socket.get_poll_descriptors()).collect()
    }
}
