//! `sendmmsg` and `recvmmsg` on IPv4 sockets, with a local IP address for each datagram (`IP_PKTINFO`).
#![allow(unsafe_code)]

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::{io, mem, ptr};

use framelog_protocol::MAX_DATAGRAM_BYTES;

/// The most datagrams in one system call.
pub const BATCH_SIZE: usize = 64;

pub struct Message<'a> {
    pub local_ip: Ipv4Addr,
    pub remote_address: SocketAddrV4,
    pub payload: &'a [u8],
}

/// One control message, laid out as `CMSG_DATA` and `CMSG_SPACE` prescribe.
#[repr(C)]
struct PacketInfo {
    header: libc::cmsghdr,
    data: libc::in_pktinfo,
}

const PACKET_INFO_LENGTH: usize = mem::offset_of!(PacketInfo, data) + size_of::<libc::in_pktinfo>();

/// The structures that one message header points at.
struct Arguments {
    address: libc::sockaddr_in,
    vector: libc::iovec,
    packet_info: PacketInfo,
}

impl Arguments {
    fn link_header(&mut self, header: &mut libc::msghdr) {
        header.msg_name = (&raw mut self.address).cast();
        header.msg_namelen = size_of::<libc::sockaddr_in>() as _;
        header.msg_iov = &raw mut self.vector;
        header.msg_iovlen = 1;
        header.msg_control = (&raw mut self.packet_info).cast();
        header.msg_controllen = size_of::<PacketInfo>() as _;
    }
}

/// The reusable buffers of one system call.
pub struct MessageBatch {
    headers: [libc::mmsghdr; BATCH_SIZE],
    arguments: [Arguments; BATCH_SIZE],
    receive_buffers: Vec<[u8; MAX_DATAGRAM_BYTES]>,
}

impl MessageBatch {
    pub fn new() -> Self {
        // SAFETY: both arrays consist of C structures for which zero is a valid value.
        let (headers, arguments) = unsafe { mem::zeroed() };
        Self { headers, arguments, receive_buffers: vec![[0; MAX_DATAGRAM_BYTES]; BATCH_SIZE] }
    }

    /// Sends `messages` in order, each as its own datagram. One that the kernel refuses is lost.
    pub fn send<'a>(&mut self, socket: BorrowedFd, mut messages: impl ExactSizeIterator<Item = Message<'a>>) {
        while messages.len() > 0 {
            let headers = &mut self.headers[..messages.len().min(BATCH_SIZE)];
            let mut message_count = 0;
            for ((header, arguments), message) in headers.iter_mut().zip(&mut self.arguments).zip(&mut messages) {
                arguments.address.sin_family = libc::AF_INET as _;
                arguments.address.sin_port = message.remote_address.port().to_be();
                arguments.address.sin_addr.s_addr = message.remote_address.ip().to_bits().to_be();
                arguments.vector.iov_base = message.payload.as_ptr().cast_mut().cast();
                arguments.vector.iov_len = message.payload.len();
                arguments.packet_info.header.cmsg_len = PACKET_INFO_LENGTH as _;
                arguments.packet_info.header.cmsg_level = libc::IPPROTO_IP;
                arguments.packet_info.header.cmsg_type = libc::IP_PKTINFO;
                arguments.packet_info.data.ipi_ifindex = 0;
                arguments.packet_info.data.ipi_spec_dst.s_addr = message.local_ip.to_bits().to_be();
                arguments.link_header(&mut header.msg_hdr);
                message_count += 1;
            }
            let mut unsent = &mut headers[..message_count];
            while !unsent.is_empty() {
                // SAFETY: these headers point at `self.arguments` and at payloads that outlive this function.
                let result = unsafe { libc::sendmmsg(socket.as_raw_fd(), unsent.as_mut_ptr(), unsent.len() as _, 0) };
                // An error concerns the first message only.
                unsent = &mut unsent[result.max(1) as usize..];
            }
        }
    }

    /// Reads up to [`BATCH_SIZE`] datagrams from a non-blocking socket.
    pub fn receive(&mut self, socket: BorrowedFd) -> impl ExactSizeIterator<Item = Message<'_>> {
        let headers = &mut self.headers;
        for ((header, arguments), buffer) in headers.iter_mut().zip(&mut self.arguments).zip(&mut self.receive_buffers)
        {
            arguments.vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
            arguments.packet_info.data.ipi_addr.s_addr = 0;
            arguments.link_header(&mut header.msg_hdr);
        }
        // SAFETY: these headers point at `self.arguments` and `self.receive_buffers`, with their true sizes.
        let result =
            unsafe { libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), headers.len() as _, 0, ptr::null_mut()) };
        let decode_ip = |address: libc::in_addr| Ipv4Addr::from_bits(u32::from_be(address.s_addr));
        let received = self.headers[..result.max(0) as usize].iter().zip(&self.arguments).zip(&self.receive_buffers);
        received.map(move |((header, Arguments { address, packet_info, .. }), buffer)| Message {
            local_ip: decode_ip(packet_info.data.ipi_addr),
            remote_address: SocketAddrV4::new(decode_ip(address.sin_addr), u16::from_be(address.sin_port)),
            payload: &buffer[..header.msg_len as usize],
        })
    }
}

/// Makes [`MessageBatch::receive`] report the local IP address of each datagram on `socket`.
pub fn enable_packet_info(socket: BorrowedFd) -> io::Result<()> {
    let value: libc::c_int = 1;
    let (pointer, length) = (ptr::from_ref(&value).cast(), size_of_val(&value) as _);
    // SAFETY: the pointer and the length describe `value`, which the kernel only reads.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_IP, libc::IP_PKTINFO, pointer, length) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
