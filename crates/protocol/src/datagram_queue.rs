//! Outgoing datagrams in one reusable buffer, so that a state machine can emit packets without I/O or allocation.

use std::net::SocketAddr;
use std::ops::Range;

/// The largest UDP payload that framelog sends. It fits a 1,280-byte MTU over IPv6.
pub const MAX_DATAGRAM_BYTES: usize = 1200;

/// Datagrams that wait for the driver to send them.
#[derive(Debug, Default)]
pub struct DatagramQueue {
    bytes: Vec<u8>,
    datagrams: Vec<(SocketAddr, Range<usize>)>,
}

impl DatagramQueue {
    /// Queues the bytes that `encode` appends to the buffer as one datagram, and returns its size.
    /// Nothing is queued if `encode` appends nothing.
    #[inline]
    pub fn push_with(&mut self, destination: SocketAddr, encode: impl FnOnce(&mut Vec<u8>)) -> usize {
        let start = self.bytes.len();
        encode(&mut self.bytes);
        let byte_count = self.bytes.len() - start;
        assert!(byte_count <= MAX_DATAGRAM_BYTES, "a datagram of {byte_count} bytes exceeds MAX_DATAGRAM_BYTES");
        if byte_count > 0 {
            self.datagrams.push((destination, start..self.bytes.len()));
        }
        byte_count
    }

    pub fn push(&mut self, destination: SocketAddr, payload: &[u8]) {
        self.push_with(destination, |buffer| buffer.extend_from_slice(payload));
    }

    /// Queues the latest datagram once more, for `destination`.
    pub fn repeat_last(&mut self, destination: SocketAddr) {
        if let Some((_, range)) = self.datagrams.last().cloned() {
            self.push_with(destination, |buffer| buffer.extend_from_within(range));
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (SocketAddr, &[u8])> {
        self.datagrams.iter().map(|(destination, range)| (*destination, &self.bytes[range.clone()]))
    }

    /// Returns the datagram at `index`, for a receiver that decrypts it in place.
    #[inline]
    pub fn get_mut(&mut self, index: usize) -> Option<(SocketAddr, &mut [u8])> {
        let (address, range) = self.datagrams.get(index)?;
        Some((*address, &mut self.bytes[range.clone()]))
    }

    /// Moves up to `max_count` of the oldest datagrams to `destination`, which must be empty.
    pub fn move_front(&mut self, max_count: usize, destination: &mut Self) {
        assert!(destination.is_empty(), "destination holds {} datagrams", destination.len());
        let Some((_, first_kept)) = self.datagrams.get(max_count) else {
            destination.clear();
            return std::mem::swap(self, destination);
        };
        let byte_count = first_kept.start;
        destination.bytes.extend(self.bytes.drain(..byte_count));
        destination.datagrams.extend(self.datagrams.drain(..max_count));
        self.datagrams.iter_mut().for_each(|(_, range)| *range = range.start - byte_count..range.end - byte_count);
    }

    pub fn len(&self) -> usize {
        self.datagrams.len()
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    /// Frees unused capacity beyond about `byte_count`.
    pub fn shrink_to(&mut self, byte_count: usize) {
        self.bytes.shrink_to(byte_count);
        self.datagrams.shrink_to(byte_count / MAX_DATAGRAM_BYTES);
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.datagrams.clear();
    }
}
