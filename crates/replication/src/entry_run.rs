//! Consecutive entries of a log with their sparse index: the tail in memory, or a part of a history file.

use framelog_protocol::{DecodeError, INITIAL_CHAIN_HASH, Reader, Writer, extend_chain_hash};

use crate::MAX_LOG_BYTES;

/// The index has one [`Boundary`] for each block of this many entries: 0.75 bytes an entry, and a scan of at most 15
/// entries a lookup. Entries are flushed, read and verified in whole blocks.
pub const BLOCK_ENTRY_COUNT: u32 = 16;

/// The byte offset and chain hash after some number of entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(C, packed(4))]
pub struct Boundary {
    pub hash: u64,
    pub offset: u32,
}

impl Boundary {
    pub const ENCODED_BYTES: usize = 12;
    pub const INITIAL: Self = Self { hash: INITIAL_CHAIN_HASH, offset: 0 };

    pub fn encode(self, writer: &mut impl Writer) {
        writer.write_u64(self.hash);
        writer.write_u32(self.offset);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { hash: reader.read_u64()?, offset: reader.read_u32()? })
    }
}

/// The entries `start..end`, where `start` is a multiple of [`BLOCK_ENTRY_COUNT`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct EntryRun {
    /// The length-prefixed payloads.
    pub(crate) bytes: Vec<u8>,
    end: u32,
    start: u32,
    /// The offset of the first boundary, kept here to spare the hot path a cache line.
    start_offset: u32,
    /// The boundary at each multiple of `BLOCK_ENTRY_COUNT` in `start..=end`.
    boundaries: Vec<Boundary>,
}

impl EntryRun {
    /// Returns a run without entries at `start`.
    pub(crate) fn new(start: u32, boundary: Boundary) -> Self {
        Self { bytes: Vec::new(), end: start, start, start_offset: boundary.offset, boundaries: vec![boundary] }
    }

    /// Indexes `stream`, which must hold whole blocks that follow `boundary` at `start`.
    pub fn from_stream(start: u32, boundary: Boundary, stream: Vec<u8>) -> Result<Self, DecodeError> {
        let is_in_range = start <= boundary.offset && boundary.offset as usize + stream.len() <= MAX_LOG_BYTES;
        if !is_in_range || !start.is_multiple_of(BLOCK_ENTRY_COUNT) {
            return Err(DecodeError::Invalid("start of an entry run"));
        }
        let (mut run, mut hash, mut reader) = (Self::new(start, boundary), boundary.hash, Reader::new(&stream));
        while !reader.is_empty() {
            hash = extend_chain_hash(hash, reader.read_prefixed()?);
            run.index_entry(hash, stream.len() - reader.get_remaining().len());
        }
        run.bytes = stream;
        run.end.is_multiple_of(BLOCK_ENTRY_COUNT).then_some(run).ok_or(DecodeError::Truncated)
    }

    /// Writes a run of whole blocks as the rest of a message.
    pub fn encode(&self, writer: &mut impl Writer) {
        writer.write_varint(self.start);
        self.boundaries[0].encode(writer);
        writer.write_bytes(&self.bytes);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::from_stream(reader.read_varint()?, Boundary::decode(reader)?, reader.read_remaining().to_vec())
    }

    #[inline]
    pub fn get_start(&self) -> u32 {
        self.start
    }

    #[inline]
    pub fn get_end(&self) -> u32 {
        self.end
    }

    /// Returns the length-prefixed payloads.
    pub fn get_stream(&self) -> &[u8] {
        &self.bytes
    }

    pub fn into_stream(self) -> Vec<u8> {
        self.bytes
    }

    /// Returns the boundary at the start and after each whole block.
    pub fn get_boundaries(&self) -> &[Boundary] {
        &self.boundaries
    }

    /// Returns the chain hash after the last whole block.
    pub fn get_end_hash(&self) -> u64 {
        self.boundaries[self.boundaries.len() - 1].hash
    }

    #[inline]
    pub(crate) fn get_start_offset(&self) -> usize {
        self.start_offset as usize
    }

    /// Counts the next entry, which has `hash` and ends after `byte_count` bytes of this run. Returns its boundary.
    #[inline(always)]
    pub(crate) fn index_entry(&mut self, hash: u64, byte_count: usize) -> Boundary {
        let boundary = Boundary { hash, offset: self.start_offset + byte_count as u32 };
        self.end += 1;
        if self.end.is_multiple_of(BLOCK_ENTRY_COUNT) {
            self.boundaries.push(boundary);
        }
        boundary
    }

    fn get_block_index(&self, length: u32) -> usize {
        ((length - self.start) / BLOCK_ENTRY_COUNT) as usize
    }

    /// Returns the boundary at `length`, in `start..=end`, with the hashes that `extend_hash` computes.
    #[inline]
    fn scan_block(&self, length: u32, extend_hash: impl Fn(u64, &[u8]) -> u64) -> Boundary {
        let Boundary { mut hash, offset } = self.boundaries[self.get_block_index(length)];
        let mut reader = Reader::new(&self.bytes[(offset - self.start_offset) as usize..]);
        for _ in 0..length % BLOCK_ENTRY_COUNT {
            hash = extend_hash(hash, reader.read_prefixed().expect("a run holds whole entries"));
        }
        Boundary { hash, offset: self.start_offset + (self.bytes.len() - reader.get_remaining().len()) as u32 }
    }

    #[inline(never)]
    pub(crate) fn compute_offset(&self, length: u32) -> usize {
        self.scan_block(length, |hash, _| hash).offset as usize
    }

    #[inline(never)]
    pub(crate) fn compute_boundary(&self, length: u32) -> Boundary {
        self.scan_block(length, extend_chain_hash)
    }

    /// Returns the bytes between two offsets of the log.
    #[inline]
    pub(crate) fn get_bytes(&self, start_offset: usize, end_offset: usize) -> &[u8] {
        &self.bytes[start_offset - self.get_start_offset()..end_offset - self.get_start_offset()]
    }

    /// Copies the blocks before the block boundary `end` that fit `max_bytes`, and at least one if there is one.
    pub(crate) fn copy_blocks_before(&self, end: u32, max_bytes: usize) -> Self {
        let boundaries = &self.boundaries[..=self.get_block_index(end)];
        let end_offset = boundaries[boundaries.len() - 1].offset as usize;
        let skipped_count = boundaries.partition_point(|boundary| end_offset - boundary.offset as usize > max_bytes);
        let boundaries = boundaries[skipped_count.min(boundaries.len().saturating_sub(2))..].to_vec();
        let (start, start_offset) = (end - (boundaries.len() as u32 - 1) * BLOCK_ENTRY_COUNT, boundaries[0].offset);
        Self { bytes: self.get_bytes(start_offset as usize, end_offset).to_vec(), end, start, start_offset, boundaries }
    }

    pub(crate) fn truncate(&mut self, length: u32) {
        self.bytes.truncate(self.compute_offset(length) - self.get_start_offset());
        self.boundaries.truncate(self.get_block_index(length) + 1);
        self.end = length;
    }

    /// Removes the entries before the block boundary `start`.
    pub(crate) fn remove_before(&mut self, start: u32) {
        /// Steady flushing reuses the buffer. Only a backlog leaves one that is this many times too large.
        const MAX_CAPACITY_FACTOR: usize = 8;
        self.boundaries.drain(..self.get_block_index(start));
        let start_offset = self.boundaries[0].offset;
        self.bytes.drain(..(start_offset - self.start_offset) as usize);
        (self.start, self.start_offset) = (start, start_offset);
        if self.bytes.capacity() > MAX_CAPACITY_FACTOR * self.bytes.len() {
            self.bytes.shrink_to_fit();
            self.boundaries.shrink_to_fit();
        }
    }
}
