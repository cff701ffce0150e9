//! An in-memory disk that distinguishes written bytes from durable ones.

use std::collections::BTreeMap;
use std::io;

use framelog_wal::Storage;
use rand::Rng;

/// The unit in which a torn write is applied or lost.
const SECTOR_BYTES: usize = 32;

#[derive(Clone, Debug, Default)]
struct Segment {
    bytes: Vec<u8>,
    /// How many of `bytes` survive a power loss. `None` if even the segment's name may be lost.
    durable_byte_count: Option<usize>,
}

/// The WAL directory of one node. Unsynchronized bytes survive the death of the process, as in a page cache.
#[derive(Clone, Debug, Default)]
pub(crate) struct Disk {
    segments: BTreeMap<u64, Segment>,
    /// While set, every write and sync fails with this error number.
    pub errno: Option<i32>,
}

impl Disk {
    /// Drops everything that was not synchronized.
    pub fn drop_unsynced_writes(&mut self) {
        self.segments.retain(|_, segment| {
            segment.bytes.truncate(segment.durable_byte_count.unwrap_or(0));
            segment.durable_byte_count.is_some()
        });
    }

    /// Keeps a random prefix of each segment's unsynchronized bytes, with some of its sectors zeroed or random.
    pub fn tear_unsynced_writes(&mut self, random: &mut impl Rng) {
        for segment in self.segments.values_mut() {
            let durable_byte_count = segment.durable_byte_count.unwrap_or(0);
            segment.bytes.truncate(random.random_range(durable_byte_count..=segment.bytes.len()));
            for sector in segment.bytes[durable_byte_count..].chunks_mut(SECTOR_BYTES) {
                match random.random_range(0..8) {
                    0 => sector.fill(0),
                    1 => random.fill(sector),
                    _ => {}
                }
            }
            segment.durable_byte_count = Some(segment.bytes.len());
        }
    }

    /// Flips one random bit of the stored data.
    pub fn corrupt_random_bit(&mut self, random: &mut impl Rng) {
        let mut offset = random.random_range(0..self.get_byte_count().max(1));
        for segment in self.segments.values_mut() {
            if let Some(byte) = segment.bytes.get_mut(offset) {
                *byte ^= 1 << random.random_range(0..8);
                return;
            }
            offset -= segment.bytes.len();
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.segments.values().map(|segment| segment.bytes.len()).sum()
    }

    fn check_writable(&self) -> io::Result<()> {
        self.errno.map_or(Ok(()), |errno| Err(io::Error::from_raw_os_error(errno)))
    }
}

impl Storage for Disk {
    fn list_segments(&mut self) -> io::Result<Vec<u64>> {
        Ok(self.segments.keys().rev().copied().collect())
    }

    fn read_segment(&mut self, segment_id: u64) -> io::Result<Vec<u8>> {
        self.segments.get(&segment_id).map(|segment| segment.bytes.clone()).ok_or(io::ErrorKind::NotFound.into())
    }

    fn append(&mut self, segment_id: u64, bytes: &[u8]) -> io::Result<()> {
        self.check_writable()?;
        self.segments.entry(segment_id).or_default().bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn sync(&mut self, segment_id: u64) -> io::Result<()> {
        self.check_writable()?;
        let segment = self.segments.get_mut(&segment_id).ok_or(io::ErrorKind::NotFound)?;
        segment.durable_byte_count = Some(segment.bytes.len());
        Ok(())
    }

    fn remove_segment(&mut self, segment_id: u64) -> io::Result<()> {
        self.segments.remove(&segment_id);
        Ok(())
    }
}
