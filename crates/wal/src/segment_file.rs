//! Appends to one segment file so that a sync has only the data to flush.
//!
//! A sync after a write that grows a file must also write its metadata, and one after a buffered write must find
//! and write back the dirty pages. So the file grows in large steps of zeros, which later writes replace directly.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// The alignment of addresses, offsets and lengths that direct I/O accepts on every device.
const BLOCK_BYTES: usize = 4096;
const GROWTH_STEP_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub(crate) struct SegmentFile {
    file: File,
    /// The length of the content.
    length: usize,
    /// The length of the file, which ends with zeros.
    allocated_length: usize,
    /// The content of the last, partial block.
    tail: Vec<u8>,
    buffer: Vec<u8>,
}

impl SegmentFile {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = OpenOptions::new().write(true).create_new(true).open(path)?;
        // A file system without direct I/O rejects the flag, and takes the same writes through the page cache.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT);
        Ok(Self { file, length: 0, allocated_length: 0, tail: Vec::new(), buffer: Vec::new() })
    }

    /// The last block is written again with the same leading bytes, so a torn write cannot damage them.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (start, new_length) = (self.length - self.tail.len(), self.length + bytes.len());
        let step_bytes = if new_length > self.allocated_length { GROWTH_STEP_BYTES } else { BLOCK_BYTES };
        let end = new_length.next_multiple_of(step_bytes);
        self.buffer.clear();
        self.buffer.reserve(end - start + BLOCK_BYTES);
        let padding_bytes = self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        self.buffer.resize(padding_bytes, 0);
        self.buffer.extend_from_slice(&self.tail);
        self.buffer.extend_from_slice(bytes);
        self.tail.clear();
        self.tail.extend_from_slice(&self.buffer[self.buffer.len() - new_length % BLOCK_BYTES..]);
        self.buffer.resize(padding_bytes + end - start, 0);
        (self.length, self.allocated_length) = (new_length, self.allocated_length.max(end));
        self.file.write_all_at(&self.buffer[padding_bytes..], start as u64)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
