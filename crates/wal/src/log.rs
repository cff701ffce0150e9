//! Recovery, appending and release of segments.

use std::collections::VecDeque;
use std::io;

use crate::Storage;
use crate::format::{FORMAT_VERSION, decode_header, decode_record, encode_header, encode_record};

/// The size at which a server starts a new segment.
pub const DEFAULT_SEGMENT_BYTES: usize = 8 << 20;

/// Why a log cannot be opened. Damaged content is not an error: see [`RecoveryReport`].
#[derive(Debug, thiserror::Error)]
pub enum OpenError<E> {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("WAL segment {segment_id} has format version {version}, but this build reads version {FORMAT_VERSION}")]
    UnsupportedVersion { segment_id: u64, version: u32 },
    #[error("WAL batch {sequence} has a valid checksum but cannot be restored: {error}")]
    Restore { sequence: u64, error: E },
}

/// What opening a log found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecoveryReport {
    pub batch_count: u64,
    pub restored_bytes: u64,
    /// Bytes after the valid prefix, without trailing zeros: a torn write, or everything from a corrupt record on.
    pub discarded_bytes: u64,
}

/// An open log. After any I/O error the durable state is unknown, so every later call fails too.
#[derive(Debug)]
pub struct Wal<S> {
    storage: S,
    segment_bytes: usize,
    /// The first sequence of each segment, ascending.
    segment_ids: VecDeque<u64>,
    /// The size of the newest segment, or `None` if it is from an earlier run and therefore closed.
    open_segment_bytes: Option<usize>,
    next_sequence: u64,
    has_unsynced_batches: bool,
    has_failed: bool,
    buffer: Vec<u8>,
}

impl<S: Storage> Wal<S> {
    /// Passes each batch of the longest valid prefix to `restore_batch`, makes that prefix durable and discards the
    /// rest. The next sequence follows the last restored one, and is 1 if there is none.
    pub fn open<E>(
        mut storage: S,
        segment_bytes: usize,
        mut restore_batch: impl FnMut(u64, &[u8]) -> Result<(), E>,
    ) -> Result<(Self, RecoveryReport), OpenError<E>> {
        let mut segment_ids = storage.list_segments()?;
        segment_ids.sort_unstable();
        let mut report = RecoveryReport::default();
        let mut next_sequence = segment_ids.first().copied().unwrap_or(1);
        let mut valid_segment_count = 0;
        for (index, &segment_id) in segment_ids.iter().enumerate() {
            let segment = storage.read_segment(segment_id)?;
            let mut remaining = segment.as_slice();
            match decode_header(&segment, segment_id) {
                Some((version, _)) if version != FORMAT_VERSION => {
                    return Err(OpenError::UnsupportedVersion { segment_id, version });
                }
                Some((_, records)) if index == valid_segment_count && segment_id == next_sequence => {
                    remaining = records;
                    // A later segment overrides the records that an earlier recovery discarded from this one.
                    let end_sequence = segment_ids.get(index + 1).copied().unwrap_or(u64::MAX);
                    while next_sequence < end_sequence
                        && let Some((payload, rest)) = decode_record(remaining, next_sequence)
                    {
                        restore_batch(next_sequence, payload)
                            .map_err(|error| OpenError::Restore { sequence: next_sequence, error })?;
                        report.batch_count += 1;
                        report.restored_bytes += payload.len() as u64;
                        next_sequence += 1;
                        remaining = rest;
                    }
                    valid_segment_count += usize::from(next_sequence > segment_id);
                    if next_sequence == end_sequence {
                        continue;
                    }
                }
                _ => {}
            }
            report.discarded_bytes += remaining.iter().rposition(|&byte| byte != 0).map_or(0, |last| last as u64 + 1);
        }
        // Newest first, so that a crash in between cannot turn a discarded segment into the first one.
        for segment_id in segment_ids.split_off(valid_segment_count).into_iter().rev() {
            storage.remove_segment(segment_id)?;
        }
        match segment_ids.last() {
            // After a process crash, restored batches may exist only in the page cache.
            Some(&segment_id) => storage.sync(segment_id)?,
            None => next_sequence = 1,
        }
        let wal = Self {
            storage,
            segment_bytes,
            segment_ids: segment_ids.into(),
            open_segment_bytes: None,
            next_sequence,
            has_unsynced_batches: false,
            has_failed: false,
            buffer: Vec::new(),
        };
        Ok((wal, report))
    }

    /// Writes one batch. It is durable after the next successful [`Wal::sync`].
    ///
    /// # Panics
    /// If `sequence` is not [`Wal::get_next_sequence`].
    pub fn append(&mut self, sequence: u64, batch: &[u8]) -> io::Result<()> {
        assert_eq!(sequence, self.next_sequence, "WAL sequences must be consecutive");
        self.buffer.clear();
        let used_bytes = self.open_segment_bytes.filter(|&used_bytes| used_bytes < self.segment_bytes);
        if used_bytes.is_none() {
            self.sync()?;
            self.segment_ids.push_back(sequence);
            encode_header(&mut self.buffer, FORMAT_VERSION, sequence);
        }
        encode_record(&mut self.buffer, sequence, batch);
        self.run_io(|wal| wal.storage.append(wal.get_newest_segment_id(), &wal.buffer))?;
        self.open_segment_bytes = Some(used_bytes.unwrap_or(0) + self.buffer.len());
        self.next_sequence += 1;
        self.has_unsynced_batches = true;
        Ok(())
    }

    /// Makes every appended batch durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.run_io(|wal| match std::mem::take(&mut wal.has_unsynced_batches) {
            true => wal.storage.sync(wal.get_newest_segment_id()),
            false => Ok(()),
        })
    }

    /// Deletes the segments that hold only batches below `release_sequence`. The newest segment always stays.
    pub fn release(&mut self, release_sequence: u64) -> io::Result<()> {
        while self.segment_ids.get(1).is_some_and(|&end_sequence| end_sequence <= release_sequence) {
            // The batches that supersede the released ones must be durable first.
            self.sync()?;
            self.run_io(|wal| wal.storage.remove_segment(wal.segment_ids[0]))?;
            self.segment_ids.pop_front();
        }
        Ok(())
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn get_segment_count(&self) -> usize {
        self.segment_ids.len()
    }

    pub fn get_storage(&mut self) -> &mut S {
        &mut self.storage
    }

    pub fn into_storage(self) -> S {
        self.storage
    }

    fn get_newest_segment_id(&self) -> u64 {
        *self.segment_ids.back().expect("a segment exists after the first append")
    }

    fn run_io(&mut self, operation: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        if self.has_failed {
            return Err(io::Error::other("the WAL is unusable after an earlier I/O error"));
        }
        operation(self).inspect_err(|_| self.has_failed = true)
    }
}
