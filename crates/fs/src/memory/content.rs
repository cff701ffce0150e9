//! The bytes of one in-memory file, as the page cache and the disk hold them.

use std::io;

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
    /// The dirty ranges below `clean_length`, oldest first.
    overwritten_ranges: Vec<DiskRange>,
    /// The ranges that a failed sync has marked clean without writing them, as Linux does, oldest first.
    unwritten_ranges: Vec<DiskRange>,
}

/// What the disk holds where the page cache differs.
#[derive(Clone, Debug)]
struct DiskRange {
    offset: usize,
    bytes: Vec<u8>,
}

impl DiskRange {
    fn copy_to(self, content: &mut [u8]) {
        content.iter_mut().skip(self.offset).zip(self.bytes).for_each(|(byte, disk_byte)| *byte = disk_byte);
    }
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

    pub fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        if offset < self.clean_length {
            let bytes = self.bytes[offset..end.min(self.clean_length)].to_vec();
            self.overwritten_ranges.push(DiskRange { offset, bytes });
        }
        self.bytes.resize(self.bytes.len().max(end), 0);
        self.bytes[offset..end].copy_from_slice(bytes);
    }

    pub fn truncate(&mut self, length: usize) {
        self.bytes.truncate(length);
        self.clean_length = self.clean_length.min(length);
        self.unreadable_offset = self.unreadable_offset.filter(|&offset| offset < length);
        for range in self.overwritten_ranges.iter_mut().chain(&mut self.unwritten_ranges) {
            range.bytes.truncate(length.saturating_sub(range.offset));
        }
    }

    pub fn has_dirty_bytes(&self) -> bool {
        self.clean_length < self.bytes.len() || !self.overwritten_ranges.is_empty()
    }

    pub fn complete_sync(&mut self, is_successful: bool) {
        if !is_successful {
            let bytes = vec![0; self.bytes.len() - self.clean_length];
            self.unwritten_ranges.push(DiskRange { offset: self.clean_length, bytes });
            self.unwritten_ranges.append(&mut self.overwritten_ranges);
        }
        self.overwritten_ranges.clear();
        self.clean_length = self.bytes.len();
    }

    pub fn evict_clean_pages(&mut self) {
        self.unwritten_ranges.drain(..).rev().for_each(|range| range.copy_to(&mut self.bytes));
    }

    pub fn drop_dirty_bytes(&mut self) {
        self.overwritten_ranges.drain(..).rev().for_each(|range| range.copy_to(&mut self.bytes));
        self.truncate(self.clean_length);
    }

    /// Keeps a random suffix of each overwrite, and a random prefix of the appended bytes, with some of its sectors
    /// zeroed or random.
    pub fn tear_dirty_bytes(&mut self, random: &mut impl Rng) {
        for mut range in self.overwritten_ranges.drain(..).rev() {
            range.bytes.truncate(random.random_range(0..=range.bytes.len()));
            range.copy_to(&mut self.bytes);
        }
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
