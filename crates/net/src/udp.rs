//! A kernel UDP socket with one system call per batch: `recvmmsg` and `sendmmsg`.
#![allow(unsafe_code)]

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::{Duration, Instant};
use std::{io, mem, ptr};

use framelog_protocol::{DatagramQueue, MAX_DATAGRAM_BYTES};
use socket2::Socket;

use crate::bind::set_receive_buffer;
use crate::polling::{IDLE_POLL_INTERVAL, enable_busy_polling, find_interrupt_delay};
use crate::reply_source::ReplySources;
use crate::{DatagramSocket, RECEIVE_BATCH_SIZE, bind_udp_socket};

const SEND_BATCH_SIZE: usize = 64;

/// A socket address in the kernel's layout.
#[derive(Clone, Copy)]
#[repr(C)]
union RawAddress {
    ipv4: libc::sockaddr_in,
    ipv6: libc::sockaddr_in6,
}

impl RawAddress {
    /// Returns the address and its length. An IPv6 socket reaches IPv4 hosts through mapped addresses.
    #[inline]
    fn encode(address: SocketAddr, is_ipv6_socket: bool) -> (Self, libc::socklen_t) {
        let address = match address {
            SocketAddr::V4(address) if !is_ipv6_socket => {
                let ipv4 = libc::sockaddr_in {
                    sin_family: libc::AF_INET as _,
                    sin_port: address.port().to_be(),
                    sin_addr: libc::in_addr { s_addr: address.ip().to_bits().to_be() },
                    sin_zero: [0; 8],
                };
                return (Self { ipv4 }, size_of::<libc::sockaddr_in>() as _);
            }
            SocketAddr::V4(address) => SocketAddrV6::new(address.ip().to_ipv6_mapped(), address.port(), 0, 0),
            SocketAddr::V6(address) => address,
        };
        let ipv6 = libc::sockaddr_in6 {
            sin6_family: libc::AF_INET6 as _,
            sin6_port: address.port().to_be(),
            sin6_flowinfo: 0,
            sin6_addr: libc::in6_addr { s6_addr: address.ip().octets() },
            sin6_scope_id: address.scope_id(),
        };
        (Self { ipv6 }, size_of::<libc::sockaddr_in6>() as _)
    }

    /// # Safety
    /// All bytes of `self` must be initialized.
    #[inline]
    unsafe fn decode(&self) -> SocketAddr {
        // SAFETY: both variants consist of integers only, and the caller guarantees that they are initialized.
        let (ipv4, ipv6) = unsafe { (&self.ipv4, &self.ipv6) };
        let port = u16::from_be(ipv4.sin_port);
        if i32::from(ipv4.sin_family) == libc::AF_INET {
            return (Ipv4Addr::from_bits(u32::from_be(ipv4.sin_addr.s_addr)), port).into();
        }
        let ip = Ipv6Addr::from(ipv6.sin6_addr.s6_addr);
        match ip.to_ipv4_mapped() {
            Some(ip) => (ip, port).into(),
            None => SocketAddrV6::new(ip, port, 0, ipv6.sin6_scope_id).into(),
        }
    }
}

/// The argument arrays of one system call. Header `i` points at address `i` and vector `i`, so it lives in a `Box`.
struct MessageArray<const N: usize> {
    headers: [libc::mmsghdr; N],
    vectors: [libc::iovec; N],
    addresses: [RawAddress; N],
}

// SAFETY: the pointers refer to memory of the owning socket, or are dereferenced only during the call that sets them.
unsafe impl<const N: usize> Send for MessageArray<N> {}

impl<const N: usize> MessageArray<N> {
    fn allocate() -> Box<Self> {
        // SAFETY: all fields are C structures for which zero is a valid value.
        let mut array: Box<Self> = Box::new(unsafe { mem::zeroed() });
        for index in 0..N {
            let header = &mut array.headers[index].msg_hdr;
            header.msg_name = (&raw mut array.addresses[index]).cast();
            header.msg_namelen = size_of::<RawAddress>() as _;
            header.msg_iov = &raw mut array.vectors[index];
            header.msg_iovlen = 1;
        }
        array
    }
}

/// The default back end.
pub struct BatchedUdpSocket {
    socket: Socket,
    local_address: SocketAddr,
    receive_messages: Box<MessageArray<RECEIVE_BATCH_SIZE>>,
    receive_buffers: Vec<[u8; MAX_DATAGRAM_BYTES]>,
    send_messages: Box<MessageArray<SEND_BATCH_SIZE>>,
    reply_sources: Option<ReplySources>,
    is_polling: bool,
}

impl BatchedUdpSocket {
    /// Binds to `address`. The unspecified IPv6 address accepts IPv4 too.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::from(bind_udp_socket(address)?);
        // Every datagram fits the smallest MTU. One that may not be fragmented needs no IPv4 identification, which
        // the kernel would draw from a table that all cores share.
        set_socket_option(&socket, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, &libc::IP_PMTUDISC_PROBE)?;
        let local_address = socket.local_addr()?.as_socket().expect("an IP socket has an IP address");
        let mut receive_messages = MessageArray::allocate();
        let mut receive_buffers = vec![[0; MAX_DATAGRAM_BYTES]; RECEIVE_BATCH_SIZE];
        for (vector, buffer) in receive_messages.vectors.iter_mut().zip(&mut receive_buffers) {
            *vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
        }
        Ok(Self {
            socket,
            local_address,
            receive_messages,
            receive_buffers,
            send_messages: MessageArray::allocate(),
            reply_sources: None,
            is_polling: false,
        })
    }

    /// Makes a wildcard socket answer each source from the local address that it sent to. The sources are then opaque:
    /// they serve as destinations, and differ between local addresses. A socket with a specific address is unchanged.
    pub fn enable_reply_sources(&mut self) -> io::Result<()> {
        if self.local_address.ip().is_unspecified() {
            match self.local_address {
                SocketAddr::V4(_) => set_socket_option(&self.socket, libc::IPPROTO_IP, libc::IP_PKTINFO, &1)?,
                SocketAddr::V6(_) => set_socket_option(&self.socket, libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO, &1)?,
            }
            self.reply_sources = Some(ReplySources::new(&mut self.receive_messages.headers));
        }
        Ok(())
    }

    /// Makes each read poll the receive queue of the socket's first datagram, if the interface defers its interrupts.
    /// Returns for how long it does. Fails without `CAP_NET_ADMIN`.
    pub fn enable_queue_polling(&mut self) -> io::Result<Option<Duration>> {
        let Some(interrupt_delay) = find_interrupt_delay(self.local_address.ip()) else { return Ok(None) };
        enable_busy_polling(&self.socket)?;
        self.is_polling = true;
        Ok(Some(interrupt_delay))
    }

    /// Returns whether [`Self::enable_queue_polling`] has taken effect.
    pub fn is_polling(&self) -> bool {
        self.is_polling
    }

    /// Returns a polling socket on the same address that has no receive queue yet. Waiting datagrams are lost.
    pub(crate) fn reset_receive_queue(self) -> io::Result<Self> {
        let address = self.local_address;
        drop(self);
        let mut socket = Self::bind(address)?;
        socket.enable_queue_polling()?;
        Ok(socket)
    }

    /// Returns the capacity that the kernel granted, which `net.core.rmem_max` limits.
    pub fn get_receive_buffer_bytes(&self) -> io::Result<usize> {
        self.socket.recv_buffer_size()
    }

    /// Sends the first `message_count` prepared messages and returns how many were dropped.
    fn send_prepared_messages(&mut self, message_count: usize) -> usize {
        let (mut index, mut dropped_count) = (0, 0);
        while index < message_count {
            let headers = &mut self.send_messages.headers[index..message_count];
            // SAFETY: the headers point at `send_messages` and at payloads that `send` borrows during this call.
            let result =
                unsafe { libc::sendmmsg(self.socket.as_raw_fd(), headers.as_mut_ptr(), headers.len() as _, 0) };
            // An error concerns the first message only, and must not cost the other destinations their datagrams.
            dropped_count += usize::from(result <= 0);
            index += result.max(1) as usize;
        }
        dropped_count
    }
}

impl DatagramSocket for BatchedUdpSocket {
    fn receive(&mut self, handle_datagram: &mut dyn FnMut(SocketAddr, &mut [u8])) -> io::Result<bool> {
        let messages = &mut *self.receive_messages;
        let (descriptor, headers) = (self.socket.as_raw_fd(), messages.headers.as_mut_ptr());
        // SAFETY: each header points at an address and a buffer that this socket owns, with their true sizes.
        let result = unsafe { libc::recvmmsg(descriptor, headers, RECEIVE_BATCH_SIZE as _, 0, ptr::null_mut()) };
        let Ok(message_count) = usize::try_from(result) else {
            let error = io::Error::last_os_error();
            return match error.kind() {
                io::ErrorKind::WouldBlock => Ok(false),
                io::ErrorKind::Interrupted => Ok(true),
                _ => Err(error),
            };
        };
        for index in 0..message_count {
            let header = &mut messages.headers[index];
            // SAFETY: the array was zeroed, and only the kernel has written to it since.
            let mut source = unsafe { messages.addresses[index].decode() };
            if let Some(reply_sources) = &mut self.reply_sources {
                source = reply_sources.tag_source(index, &mut header.msg_hdr, source);
            }
            if header.msg_hdr.msg_flags & libc::MSG_TRUNC == 0 {
                handle_datagram(source, &mut self.receive_buffers[index][..header.msg_len as usize]);
            }
        }
        Ok(message_count == RECEIVE_BATCH_SIZE)
    }

    fn send(&mut self, datagrams: &DatagramQueue) -> usize {
        let (mut message_count, mut dropped_count) = (0, 0);
        for (mut destination, payload) in datagrams.iter() {
            let messages = &mut *self.send_messages;
            if let Some(reply_sources) = &mut self.reply_sources {
                destination = reply_sources.apply_tag(&mut messages.headers[message_count].msg_hdr, destination);
            }
            (messages.addresses[message_count], messages.headers[message_count].msg_hdr.msg_namelen) =
                RawAddress::encode(destination, self.local_address.is_ipv6());
            messages.vectors[message_count] =
                libc::iovec { iov_base: payload.as_ptr().cast_mut().cast(), iov_len: payload.len() };
            message_count += 1;
            if message_count == SEND_BATCH_SIZE {
                dropped_count += self.send_prepared_messages(mem::take(&mut message_count));
            }
        }
        dropped_count + self.send_prepared_messages(message_count)
    }

    fn poll_receive_queue(&mut self) {
        if self.is_polling {
            // The poll precedes the error of an empty socket.
            _ = self.socket.peek(&mut []);
        }
    }

    fn limit_receive_queue(&mut self, datagram_count: Option<usize>) {
        // The same call has succeeded in `bind_udp_socket`, and the kernel clamps any size.
        _ = set_receive_buffer(&self.socket, datagram_count);
    }

    fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    fn get_poll_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        vec![self.socket.as_fd()]
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        self.is_polling.then(|| Instant::now() + IDLE_POLL_INTERVAL)
    }
}

pub(crate) fn set_socket_option<T>(socket: &impl AsRawFd, level: i32, name: i32, value: &T) -> io::Result<()> {
    // SAFETY: the pointer and the length describe `value`, which the kernel only reads.
    let result =
        unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, ptr::from_ref(value).cast(), size_of::<T>() as _) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
