//! Memory shared with the kernel, and the single-producer single-consumer rings in it.
#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::{io, ptr};

use crate::udp::set_socket_option;

pub(super) struct Mapping {
    pub address: *mut u8,
    pub byte_count: usize,
}

// SAFETY: a mapping is plain memory. Its users coordinate access through the rings.
unsafe impl Send for Mapping {}
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Maps `source`, a descriptor and an offset, or else zeroed memory.
    pub fn create(byte_count: usize, source: Option<(RawFd, u64)>) -> io::Result<Self> {
        let flags = if source.is_some() { libc::MAP_SHARED } else { libc::MAP_PRIVATE | libc::MAP_ANONYMOUS };
        let ((descriptor, offset), protection) = (source.unwrap_or((-1, 0)), libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: the kernel chooses the address, so no existing memory is affected.
        let address = unsafe { libc::mmap(ptr::null_mut(), byte_count, protection, flags, descriptor, offset as _) };
        if address == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        if source.is_none() {
            // SAFETY: the range is the new mapping. Huge pages spare a TLB miss per packet, and are optional.
            unsafe { libc::madvise(address, byte_count, libc::MADV_HUGEPAGE) };
        }
        Ok(Self { address: address.cast(), byte_count })
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range came from `mmap`, and nothing borrows it any more.
        unsafe { libc::munmap(self.address.cast(), self.byte_count) };
    }
}

/// The four rings of AF_XDP, numbered as in `struct xdp_mmap_offsets`.
#[derive(Clone, Copy)]
pub(super) enum RingKind {
    Receive,
    Transmit,
    Fill,
    Completion,
}

/// This process's end of a ring: it either only pushes or only pops. `T` must be the kernel's entry type for the ring.
pub(super) struct Ring<T> {
    mapping: Mapping,
    offsets: libc::xdp_ring_offset,
    size: u32,
    _entry: std::marker::PhantomData<T>,
}

impl<T: Copy> Ring<T> {
    /// `size` must be a power of two.
    pub fn create(socket: &impl AsRawFd, kind: RingKind, size: u32) -> io::Result<Self> {
        let (option, page_offset) = match kind {
            RingKind::Receive => (libc::XDP_RX_RING, libc::XDP_PGOFF_RX_RING as u64),
            RingKind::Transmit => (libc::XDP_TX_RING, libc::XDP_PGOFF_TX_RING as u64),
            RingKind::Fill => (libc::XDP_UMEM_FILL_RING, libc::XDP_UMEM_PGOFF_FILL_RING),
            RingKind::Completion => (libc::XDP_UMEM_COMPLETION_RING, libc::XDP_UMEM_PGOFF_COMPLETION_RING),
        };
        set_socket_option(socket, libc::SOL_XDP, option, &size)?;
        let mut offsets = [libc::xdp_ring_offset { producer: 0, consumer: 0, desc: 0, flags: 0 }; 4];
        let (pointer, mut length) = (offsets.as_mut_ptr().cast(), size_of_val(&offsets) as libc::socklen_t);
        // SAFETY: the pointer and the length describe `offsets`.
        super::check_result(unsafe {
            libc::getsockopt(socket.as_raw_fd(), libc::SOL_XDP, libc::XDP_MMAP_OFFSETS, pointer, &mut length)
        })?;
        let offsets = offsets[kind as usize];
        let byte_count = offsets.desc as usize + size as usize * size_of::<T>();
        let mapping = Mapping::create(byte_count, Some((socket.as_raw_fd(), page_offset)))?;
        Ok(Self { mapping, offsets, size, _entry: std::marker::PhantomData })
    }

    /// Returns the counts of entries ever produced and consumed, modulo 2^32.
    fn get_counters(&self) -> [&AtomicU32; 2] {
        // SAFETY: the kernel gave these offsets of aligned counters in the mapping, and accesses them atomically.
        [self.offsets.producer, self.offsets.consumer]
            .map(|offset| unsafe { AtomicU32::from_ptr(self.mapping.address.add(offset as usize).cast()) })
    }

    fn get_entry(&self, counter: u32) -> *mut T {
        let index = (counter & (self.size - 1)) as usize;
        self.mapping.address.wrapping_add(self.offsets.desc as usize + index * size_of::<T>()).cast()
    }

    pub fn count_entries(&self) -> usize {
        let [produced, consumed] = self.get_counters().map(|counter| counter.load(Ordering::Acquire));
        produced.wrapping_sub(consumed) as usize
    }

    pub fn count_free_entries(&self) -> usize {
        self.size as usize - self.count_entries()
    }

    /// # Panics
    /// If the entries do not fit.
    pub fn push_entries(&mut self, entries: impl ExactSizeIterator<Item = T>) {
        assert!(entries.len() <= self.count_free_entries(), "{} entries do not fit an AF_XDP ring", entries.len());
        let [producer, _] = self.get_counters();
        let mut counter = producer.load(Ordering::Relaxed);
        for entry in entries {
            // SAFETY: the entry is in the mapping and free, so the kernel does not read it before the store below.
            unsafe { self.get_entry(counter).write(entry) };
            counter = counter.wrapping_add(1);
        }
        producer.store(counter, Ordering::Release);
    }

    /// Moves up to `max_count` entries to the end of `output`.
    pub fn pop_entries(&mut self, max_count: usize, output: &mut Vec<T>) {
        let (count, [_, consumer]) = (self.count_entries().min(max_count) as u32, self.get_counters());
        if count > 0 {
            let first = consumer.load(Ordering::Relaxed);
            // SAFETY: the kernel has published these entries, and does not reuse them before the store below.
            output.extend((0..count).map(|index| unsafe { self.get_entry(first.wrapping_add(index)).read() }));
            consumer.store(first.wrapping_add(count), Ordering::Release);
        }
    }
}
