//! A kernel UDP socket through io_uring: one multishot receive into a buffer ring, and one submission per send batch.
#![allow(unsafe_code)]

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicU16, Ordering};

use framelog_protocol::DatagramQueue;
use io_uring::types::{BufRingEntry, Fixed, RecvMsgOut};
use io_uring::{IoUring, cqueue, opcode, squeue};
use socket2::{SockAddr, SockRef};

use crate::DatagramSocket;

const BUFFER_COUNT: usize = 4096;
const BUFFER_BYTES: usize = 1280;
const SEND_BATCH_SIZE: usize = 256;
const RECEIVE_TAG: u64 = 1;

#[repr(C, align(4096))]
struct BufferRing([BufRingEntry; BUFFER_COUNT]);

/// IPv4 only. It must be used on the thread that bound it.
pub struct UringSocket {
    ring: IoUring,
    socket: UdpSocket,
    buffer_ring: Box<BufferRing>,
    buffer_tail: u16,
    buffers: Vec<[u8; BUFFER_BYTES]>,
    receive_header: Box<libc::msghdr>,
    is_receiving: bool,
    destinations: Vec<SockAddr>,
}

// SAFETY: the header's pointers are null, and the kernel refuses submissions from another thread.
unsafe impl Send for UringSocket {}

impl UringSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
        crate::udp::set_socket_option(&socket, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, &libc::IP_PMTUDISC_PROBE)?;
        let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().setup_cqsize(8192).build(512)?;
        ring.submitter().register_files(&[socket.as_raw_fd()])?;
        // SAFETY: both are C structures for which zero is a valid value.
        let (buffer_ring, mut receive_header): (Box<BufferRing>, Box<libc::msghdr>) =
            unsafe { (Box::new(std::mem::zeroed()), Box::new(std::mem::zeroed())) };
        receive_header.msg_namelen = size_of::<libc::sockaddr_in>() as _;
        // SAFETY: `buffer_ring` is page-aligned and is dropped after `ring`.
        unsafe {
            ring.submitter().register_buf_ring_with_flags(buffer_ring.0.as_ptr() as u64, BUFFER_COUNT as u16, 0, 0)?
        };
        let (buffers, destinations) = (vec![[0; BUFFER_BYTES]; BUFFER_COUNT], Vec::with_capacity(SEND_BATCH_SIZE));
        let mut socket = Self {
            ring,
            socket,
            buffer_ring,
            buffer_tail: 0,
            buffers,
            receive_header,
            is_receiving: false,
            destinations,
        };
        (0..BUFFER_COUNT as u16).for_each(|buffer_id| socket.provide_buffer(buffer_id));
        Ok(socket)
    }

    fn provide_buffer(&mut self, buffer_id: u16) {
        let entry = &mut self.buffer_ring.0[usize::from(self.buffer_tail) % BUFFER_COUNT];
        entry.set_addr(self.buffers[usize::from(buffer_id)].as_mut_ptr() as u64);
        entry.set_len(BUFFER_BYTES as u32);
        entry.set_bid(buffer_id);
        self.buffer_tail = self.buffer_tail.wrapping_add(1);
        // SAFETY: the tail is an aligned `u16` inside the first entry, which the kernel reads atomically.
        let tail = unsafe { AtomicU16::from_ptr(BufRingEntry::tail(self.buffer_ring.0.as_ptr()).cast_mut()) };
        tail.store(self.buffer_tail, Ordering::Release);
    }

    fn submit_sends(&mut self) {
        self.ring.submit().expect("the submission queue accepts a batch");
        self.destinations.clear();
    }
}

impl DatagramSocket for UringSocket {
    fn receive(&mut self, handle_datagram: &mut dyn FnMut(SocketAddr, &mut [u8])) -> io::Result<bool> {
        if !std::mem::replace(&mut self.is_receiving, true) {
            let entry = opcode::RecvMsgMulti::new(Fixed(0), &*self.receive_header, 0).build().user_data(RECEIVE_TAG);
            // SAFETY: the header and the buffers outlive the ring.
            unsafe { self.ring.submission().push(&entry) }.map_err(io::Error::other)?;
        }
        let pending_count = self.ring.submission().len() as u32;
        // SAFETY: the call has no argument; flag 1 runs the deferred receive work.
        unsafe { self.ring.submitter().enter::<libc::sigset_t>(pending_count, 0, 1, None)? };
        let mut received_count = 0;
        loop {
            let Some(completion) = self.ring.completion().next() else { return Ok(received_count >= 32) };
            self.is_receiving &= completion.user_data() != RECEIVE_TAG || cqueue::more(completion.flags());
            let Some(buffer_id) = cqueue::buffer_select(completion.flags()) else { continue };
            let buffer = &mut self.buffers[usize::from(buffer_id)][..completion.result() as usize];
            if let Ok(message) = RecvMsgOut::parse(buffer, &self.receive_header)
                && let [_, _, port_high, port_low, a, b, c, d, ..] = *message.name_data()
            {
                let payload_start = buffer.len() - message.payload_data().len();
                handle_datagram(
                    ([a, b, c, d], u16::from_be_bytes([port_high, port_low])).into(),
                    &mut buffer[payload_start..],
                );
            }
            self.provide_buffer(buffer_id);
            received_count += 1;
        }
    }

    fn send(&mut self, datagrams: &DatagramQueue) -> usize {
        for (destination, payload) in datagrams.iter() {
            self.destinations.push(destination.into());
            let address = &self.destinations[self.destinations.len() - 1];
            let send = opcode::Send::new(Fixed(0), payload.as_ptr(), payload.len() as u32).flags(libc::MSG_DONTWAIT);
            let entry = send.dest_addr(address.as_ptr().cast()).dest_addr_len(address.len()).build();
            // SAFETY: a send that may not wait completes within the submission, while both pointers are valid.
            unsafe { self.ring.submission().push(&entry.flags(squeue::Flags::SKIP_SUCCESS)) }.expect("a batch fits");
            if self.destinations.len() == SEND_BATCH_SIZE {
                self.submit_sends();
            }
        }
        self.submit_sends();
        0
    }

    fn get_local_address(&self) -> SocketAddr {
        self.socket.local_addr().expect("the socket is bound")
    }

    fn get_poll_descriptors(&self) -> Vec<RawFd> {
        vec![self.ring.as_raw_fd()]
    }
}
