//! Sends datagrams from any source address as finished packets, for a load generator.
//!
//! It uses `AF_PACKET`, because only one process can bind AF_XDP to a queue. The kernel then neither routes a datagram
//! nor builds its headers, which is most of the cost of a send. The interface's queueing discipline still applies.
#![allow(unsafe_code, reason = "no library has `sendmmsg` to a link-layer address without allocations")]

use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::{io, mem};

use socket2::{Domain, Socket, Type};

use super::next_hop::find_link_destination;
use super::packet::{ETHERNET_BYTES, encode_packet, get_header_bytes};
use crate::udp::set_socket_option;

const BATCH_SIZE: usize = 64;
/// Packets count against it while they wait in the queueing discipline.
const SEND_BUFFER_BYTES: i32 = 8 << 20;

/// The path to one destination IP address, as it was when the sender was opened.
pub struct PacketSender {
    socket: Socket,
    next_hop: libc::sockaddr_ll,
    /// The queued Ethernet packets, and where each ends.
    bytes: Vec<u8>,
    packet_ends: Vec<usize>,
}

impl PacketSender {
    /// Returns `None` if `destination_ip` is local or has no route, or its next hop is not resolved yet. It needs
    /// `CAP_NET_RAW`.
    pub fn open(source_ip: IpAddr, destination_ip: IpAddr) -> io::Result<Option<Self>> {
        let Some((interface_index, mac)) = find_link_destination(source_ip, destination_ip)? else { return Ok(None) };
        let socket = Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), None)?;
        // It only raises a limit.
        _ = set_socket_option(&socket, libc::SOL_SOCKET, libc::SO_SNDBUFFORCE, &SEND_BUFFER_BYTES);
        let next_hop = libc::sockaddr_ll {
            sll_family: libc::AF_PACKET as u16,
            sll_protocol: (if source_ip.is_ipv4() { libc::ETH_P_IP } else { libc::ETH_P_IPV6 } as u16).to_be(),
            sll_ifindex: interface_index as i32,
            sll_hatype: 0,
            sll_pkttype: 0,
            sll_halen: mac.len() as u8,
            sll_addr: std::array::from_fn(|index| mac.get(index).copied().unwrap_or(0)),
        };
        Ok(Some(Self { socket, next_hop, bytes: Vec::new(), packet_ends: Vec::new() }))
    }

    /// Queues a datagram until [`Self::flush`].
    #[inline]
    pub fn queue_datagram(&mut self, source: SocketAddr, destination: SocketAddr, payload: &[u8]) {
        let start = self.bytes.len();
        self.bytes.resize(start + get_header_bytes(source.ip()) + payload.len(), 0);
        encode_packet(&mut self.bytes[start..], ([0; _], source), ([0; _], destination), payload);
        self.packet_ends.push(self.bytes.len());
        if self.packet_ends.len() == BATCH_SIZE {
            self.flush();
        }
    }

    /// Sends the queued datagrams in order. One that the kernel refuses is lost.
    pub fn flush(&mut self) {
        if self.packet_ends.is_empty() {
            return;
        }
        // SAFETY: both arrays consist of C structures for which zero is a valid value.
        let (mut headers, mut vectors): ([libc::mmsghdr; BATCH_SIZE], [libc::iovec; BATCH_SIZE]) =
            unsafe { mem::zeroed() };
        let mut start = 0;
        for ((header, vector), end) in headers.iter_mut().zip(&mut vectors).zip(&self.packet_ends) {
            // The kernel writes the Ethernet header.
            let packet = &self.bytes[mem::replace(&mut start, *end) + ETHERNET_BYTES..*end];
            *vector = libc::iovec { iov_base: packet.as_ptr().cast_mut().cast(), iov_len: packet.len() };
            (header.msg_hdr.msg_iov, header.msg_hdr.msg_iovlen) = (vector, 1);
            header.msg_hdr.msg_name = (&raw const self.next_hop).cast_mut().cast();
            header.msg_hdr.msg_namelen = size_of::<libc::sockaddr_ll>() as _;
        }
        let mut unsent = &mut headers[..self.packet_ends.len()];
        while !unsent.is_empty() {
            // SAFETY: these headers point at `vectors`, `self.next_hop` and `self.bytes`, which the kernel only reads.
            let result = unsafe { libc::sendmmsg(self.socket.as_raw_fd(), unsent.as_mut_ptr(), unsent.len() as _, 0) };
            // An error concerns the first message only.
            unsent = &mut unsent[result.max(1) as usize..];
        }
        self.bytes.clear();
        self.packet_ends.clear();
    }
}
