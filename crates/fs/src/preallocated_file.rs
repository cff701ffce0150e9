//! Appends to a file so that a sync has only the data to flush.
//!
//! A sync after a write that grows a file must also write its metadata, and one after a buffered write must find
//! and write back the dirty pages. So the file grows in large steps of zeros, which later writes replace directly.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, io};

use crate::File;
use crate::real::RealFile;

/// The alignment of addresses, offsets and lengths that direct I/O accepts on every device.
const BLOCK_BYTES: usize = 4096;
const GROWTH_STEP_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub(crate) struct PreallocatedFile {
    file: RealFile,
    /// The same file, for writes that bypass the page cache.
    direct_file: fs::File,
    /// The length of the content.
    length: usize,
    /// The length of the file, which ends with zeros.
    allocated_length: usize,
    /// The content of the last, partial block.
    tail: Vec<u8>,
    buffer: Vec<u8>,
}

impl PreallocatedFile {
    /// `file` is the empty file at `path`.
    pub fn new(file: RealFile, path: &Path) -> io::Result<Self> {
        let direct_file = fs::File::options().write(true).open(path)?;
        // A file system without direct I/O rejects the flag, and takes the same writes through the page cache.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fcntl_setfl(&direct_file, rustix::fs::OFlags::DIRECT);
        Ok(Self { file, direct_file, length: 0, allocated_length: 0, tail: Vec::new(), buffer: Vec::new() })
    }
}

impl File for PreallocatedFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.length as u64)
    }

    fn read_at(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        self.file.read_at(offset, byte_count.min(self.length.saturating_sub(offset as usize)))
    }

    /// The last block is written again with the same leading bytes, so they survive a torn write that leaves each
    /// sector old or new. See journal/storage/rewritten-wal-block.md.
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if offset != self.length as u64 {
            return Err(io::Error::new(io::ErrorKind::Unsupported, "a log file can only be appended to"));
        }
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
        self.direct_file.write_all_at(&self.buffer[padding_bytes..], start as u64)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.file.truncate(length)?;
        self.tail = self.file.read_at(length - length % BLOCK_BYTES as u64, BLOCK_BYTES)?;
        (self.length, self.allocated_length) = (length as usize, length as usize);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }

    fn evict_cached_pages(&mut self) -> io::Result<()> {
        self.file.evict_cached_pages()
    }
}
