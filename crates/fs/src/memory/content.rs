//! The bytes of one in-memory file, as the page cache and the disk hold them.

use std::io;
use std::ops::Range;

use rand::Rng;

/// The unit in which a torn write is applied or lost. It is small, so that small records are torn too.
const SECTOR_BYTES: usize = 32;

#[derive(Clone, Debug, Default)]
pub(super) struct Content {
    /// What reads return.
    pub bytes: Vec<u8>,
    pub is_deleted: bool,
    /// A read that covers this offset fails.
    pub unreadable_offset: Option<usize>,
    /// The bytes from here on are dirty: the next sync writes them.
    clean_length: usize,
    /// Ranges that a failed sync has marked clean without writing them, as Linux does. The disk has zeros there.
    unwritten_ranges: Vec<Range<usize>>,
}

impl Content {
    pub fn from_durable_bytes(bytes: Vec<u8>) -> Self {
        Self { clean_length: bytes.len(), bytes, ..Self::default() }
    }

    pub fn read_at(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        let start = offset.min(self.bytes.len() as u64) as usize;
        let range = start..start.saturating_add(byte_count).min(self.bytes.len());
        match self.unreadable_offset {
            Some(offset) if range.contains(&offset) => Err(rustix::io::Errno::IO.into()),
            _ => Ok(self.bytes[range].to_vec()),
        }
    }

    pub fn truncate(&mut self, length: usize) {
        self.bytes.truncate(length);
        self.clean_length = self.clean_length.min(length);
        self.unreadable_offset = self.unreadable_offset.filter(|&offset| offset < length);
        self.unwritten_ranges.iter_mut().for_each(|range| *range = range.start.min(length)..range.end.min(length));
    }

    pub fn has_dirty_bytes(&self) -> bool {
        self.clean_length < self.bytes.len()
    }

    pub fn complete_sync(&mut self, is_successful: bool) {
        if !is_successful {
            self.unwritten_ranges.push(self.clean_length..self.bytes.len());
        }
        self.clean_length = self.bytes.len();
    }

    pub fn evict_clean_pages(&mut self) {
        self.unwritten_ranges.drain(..).for_each(|range| self.bytes[range].fill(0));
    }

    pub fn drop_dirty_bytes(&mut self) {
        self.truncate(self.clean_length);
    }

    /// Keeps a random prefix of the dirty bytes, with some of its sectors zeroed or random.
    pub fn tear_dirty_bytes(&mut self, random: &mut impl Rng) {
        self.truncate(random.random_range(self.clean_length..=self.bytes.len()));
        for sector in self.bytes[self.clean_length..].chunks_mut(SECTOR_BYTES) {
            match random.random_range(0..8) {
                0 => sector.fill(0),
                1 => random.fill(sector),
                _ => {}
            }
        }
        self.clean_length = self.bytes.len();
    }
}
