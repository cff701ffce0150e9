//! The AF_XDP sockets of one queue of an interface, and the packet memory that they share.
//!
//! A packet buffer has one owner at a time. Receive buffers go from the fill ring through the kernel to a receive ring
//! and back. Transmit buffers go from the free list to a transmit ring, then to the completion ring and back.
#![allow(unsafe_code)]

use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, ptr};

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};
use socket2::{Domain, Socket, Type};

use super::ring::{Mapping, Ring, RingKind};
use super::{XdpError, XdpMode, check_result};
use crate::RECEIVE_BATCH_SIZE;
use crate::udp::set_socket_option;

pub(super) const BUFFER_BYTES: usize = 2048;
pub(super) const SEND_BATCH_SIZE: usize = 128;
const TRANSMIT_RING_SIZE: u32 = 1024;
/// The kernel aligns a mapping to huge pages only if its size is a multiple of theirs.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The socket option, since Linux 6.17, for the packets that one system call sends in copy mode. The default is 32.
const XDP_MAX_TX_SKB_BUDGET: i32 = 9;
/// The kernel releases the queue of a process that has ended in the background.
const BIND_TIMEOUT: Duration = Duration::from_secs(2);

struct TransmitBuffers {
    completion_ring: Ring<u64>,
    free_addresses: Vec<u64>,
}

struct PacketMemory {
    mapping: Mapping,
    fill_ring: Mutex<Ring<u64>>,
    transmit_buffers: Mutex<TransmitBuffers>,
}

impl PacketMemory {
    fn register(socket: &Socket, receiver_count: u32, sender_count: u32, ring_size: u32) -> io::Result<Self> {
        // With enough buffers for every ring, a flooded port cannot starve another one.
        let receive_buffer_count = receiver_count * (ring_size + RECEIVE_BATCH_SIZE as u32);
        let transmit_buffer_count = sender_count * TRANSMIT_RING_SIZE;
        let byte_count = (receive_buffer_count + transmit_buffer_count) as usize * BUFFER_BYTES;
        let mapping = Mapping::create(byte_count.next_multiple_of(HUGE_PAGE_BYTES), None)?;
        /// The first fields of `struct xdp_umem_reg`: address, length, chunk size and headroom.
        #[repr(C)]
        struct Registration(u64, u64, u32, u32);
        let registration = Registration(mapping.address as u64, mapping.byte_count as u64, BUFFER_BYTES as u32, 0);
        // The registration allocates and locks all pages.
        run_with_huge_pages(|| set_socket_option(socket, libc::SOL_XDP, libc::XDP_UMEM_REG, &registration))?;
        let mut fill_ring = Ring::create(socket, RingKind::Fill, receive_buffer_count.next_power_of_two())?;
        let completion_ring = Ring::create(socket, RingKind::Completion, transmit_buffer_count.next_power_of_two())?;
        let get_address = |index: u32| u64::from(index) * BUFFER_BYTES as u64;
        fill_ring.push_entries((0..receive_buffer_count).map(get_address));
        let free_addresses =
            (0..transmit_buffer_count).map(|index| get_address(receive_buffer_count + index)).collect();
        let transmit_buffers = Mutex::new(TransmitBuffers { completion_ring, free_addresses });
        Ok(Self { mapping, fill_ring: Mutex::new(fill_ring), transmit_buffers })
    }

    /// Returns the bytes at `address`. Only the current owner of their buffer may dereference the result.
    fn get_bytes(&self, address: u64, byte_count: usize) -> *mut [u8] {
        assert!(address as usize + byte_count <= self.mapping.byte_count, "a packet lies outside the packet memory");
        ptr::slice_from_raw_parts_mut(self.mapping.address.wrapping_add(address as usize), byte_count)
    }
}

/// Runs `allocate` with transparent huge pages enabled, also in a process that has disabled them for its heap.
fn run_with_huge_pages(allocate: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let were_disabled = transparent_huge_pages_are_disabled()?;
    disable_transparent_huge_pages(false)?;
    let result = allocate();
    disable_transparent_huge_pages(were_disabled)?;
    result
}

/// One port's socket on one queue.
pub(super) struct QueueSocket {
    socket: Socket,
    receive_ring: Ring<libc::xdp_desc>,
    transmit_ring: Ring<libc::xdp_desc>,
    memory: Arc<PacketMemory>,
    /// The batch in progress.
    descriptors: Vec<libc::xdp_desc>,
    /// Transmit buffers that this socket owns.
    reserved_addresses: Vec<u64>,
}

/// Opens a socket for each port on a queue, with a receive ring of `ring_size` packets. Only the ports that send on
/// this queue get transmit buffers, and in [`XdpMode::SendOnly`] none gets receive buffers.
pub(super) fn open_queue(
    interface_index: u32,
    queue_index: u32,
    is_sender_by_port: &[bool],
    ring_size: u32,
    mode: XdpMode,
) -> Result<Vec<QueueSocket>, XdpError> {
    let mut sockets: Vec<QueueSocket> = Vec::new();
    let socket_count = is_sender_by_port.len() as u32;
    let sender_count = is_sender_by_port.iter().copied().map(u32::from).sum();
    let receiver_count = if mode == XdpMode::SendOnly { 0 } else { socket_count };
    // In zero-copy mode the driver would receive all of the queue's traffic into this memory.
    let copy_flag = if mode == XdpMode::Native { 0 } else { libc::XDP_COPY };
    for _ in 0..socket_count {
        let describe_error = XdpError::describe("create an AF_XDP socket", "CAP_NET_RAW");
        let socket =
            Socket::new(Domain::from(libc::AF_XDP), Type::from(libc::SOCK_RAW), None).map_err(&describe_error)?;
        let memory = match sockets.first() {
            Some(first) => first.memory.clone(),
            None => Arc::new(
                PacketMemory::register(&socket, receiver_count, sender_count, ring_size)
                    .map_err(XdpError::describe("lock the packet memory", "CAP_IPC_LOCK or a higher RLIMIT_MEMLOCK"))?,
            ),
        };
        let receive_ring = Ring::create(&socket, RingKind::Receive, ring_size).map_err(&describe_error)?;
        let transmit_ring = Ring::create(&socket, RingKind::Transmit, TRANSMIT_RING_SIZE).map_err(&describe_error)?;
        // Both options only raise limits, and older kernels lack the second.
        _ = set_socket_option(&socket, libc::SOL_SOCKET, libc::SO_SNDBUFFORCE, &(4_i32 << 20));
        _ = set_socket_option(&socket, libc::SOL_XDP, XDP_MAX_TX_SKB_BUDGET, &TRANSMIT_RING_SIZE);
        let address = libc::sockaddr_xdp {
            sxdp_family: libc::AF_XDP as _,
            sxdp_flags: if sockets.is_empty() { copy_flag } else { libc::XDP_SHARED_UMEM },
            sxdp_ifindex: interface_index,
            sxdp_queue_id: queue_index,
            sxdp_shared_umem_fd: sockets.first().map_or(0, |first| first.socket.as_raw_fd() as u32),
        };
        bind_socket(&socket, &address).map_err(XdpError::describe("bind an AF_XDP socket", "CAP_NET_RAW"))?;
        sockets.push(QueueSocket {
            socket,
            receive_ring,
            transmit_ring,
            memory,
            descriptors: Vec::new(),
            reserved_addresses: Vec::new(),
        });
    }
    Ok(sockets)
}

fn bind_socket(socket: &Socket, address: &libc::sockaddr_xdp) -> io::Result<()> {
    let start = Instant::now();
    loop {
        // SAFETY: the pointer and the length describe `address`.
        match check_result(unsafe {
            libc::bind(socket.as_raw_fd(), ptr::from_ref(address).cast(), size_of_val(address) as _)
        }) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy && start.elapsed() < BIND_TIMEOUT => {
                std::thread::sleep(Duration::from_millis(5));
            }
            result => return result.map(drop),
        }
    }
}

impl QueueSocket {
    /// Passes one batch of Ethernet packets to `handle_packet`, and returns whether more may be waiting.
    #[inline]
    pub fn receive_packets(&mut self, mut handle_packet: impl FnMut(&mut [u8])) -> bool {
        self.receive_ring.pop_entries(RECEIVE_BATCH_SIZE, &mut self.descriptors);
        if self.descriptors.is_empty() {
            return false;
        }
        let packets =
            self.descriptors.iter().map(|descriptor| self.memory.get_bytes(descriptor.addr, descriptor.len as usize));
        // SAFETY: this socket owns the buffers from the receive ring until it pushes them to the fill ring.
        unsafe {
            // Another core wrote the packets. Touching all of them first overlaps the cache misses.
            packets
                .clone()
                .for_each(|packet| _ = std::hint::black_box(((*packet).first().copied(), (*packet).last().copied())));
            packets.for_each(|packet| handle_packet(&mut *packet));
        }
        let is_batch_full = self.descriptors.len() == RECEIVE_BATCH_SIZE;
        let addresses = self.descriptors.drain(..).map(|descriptor| descriptor.addr & !(BUFFER_BYTES as u64 - 1));
        self.memory.fill_ring.lock().expect("no thread panics with the lock").push_entries(addresses);
        is_batch_full
    }

    /// Adds the packet that `encode` writes, and whose size it returns, to the batch for [`Self::flush`].
    /// Returns `false` if the interface has not sent the earlier packets, so that no buffer is free.
    #[inline]
    pub fn push_packet(&mut self, encode: impl FnOnce(&mut [u8]) -> usize) -> bool {
        if self.reserved_addresses.is_empty() {
            self.flush();
            self.reserve_buffers();
        }
        let Some(address) = self.reserved_addresses.pop() else { return false };
        // SAFETY: this socket owns its reserved buffers.
        let byte_count = encode(unsafe { &mut *self.memory.get_bytes(address, BUFFER_BYTES) });
        self.descriptors.push(libc::xdp_desc { addr: address, len: byte_count as u32, options: 0 });
        true
    }

    /// Reserves no more buffers than the transmit ring has free entries, so that every batch fits.
    fn reserve_buffers(&mut self) {
        let mut buffers = self.memory.transmit_buffers.lock().expect("no thread panics with the lock");
        let TransmitBuffers { completion_ring, free_addresses } = &mut *buffers;
        completion_ring.pop_entries(usize::MAX, free_addresses);
        let count = SEND_BATCH_SIZE.min(self.transmit_ring.count_free_entries()).min(free_addresses.len());
        self.reserved_addresses.extend(free_addresses.drain(free_addresses.len() - count..));
    }

    pub fn flush(&mut self) {
        self.transmit_ring.push_entries(self.descriptors.drain(..));
        // In copy mode the system call sends a limited number of packets itself, so it is repeated while that helps.
        let mut waiting_count = usize::MAX;
        while let count = self.transmit_ring.count_entries()
            && (1..waiting_count).contains(&count)
        {
            waiting_count = count;
            // SAFETY: the call passes no memory. After an error the packets stay in the ring for the next flush.
            unsafe { libc::sendto(self.socket.as_raw_fd(), ptr::null(), 0, libc::MSG_DONTWAIT, ptr::null(), 0) };
        }
    }
}

impl AsFd for QueueSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
