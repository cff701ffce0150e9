//! Appending, synchronizing and releasing.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use framelog_fs::{File, FileSystem, create_directories, is_disk_full};

use crate::format::{FORMAT_VERSION, encode_header, encode_record};
use crate::quarantine::DamagedLog;
use crate::recovery::{OpenError, RecoveryReport, ValidPrefix, recover_prefix};
use crate::segment_directory::SegmentDirectory;

/// The size at which a server starts a new segment.
pub const DEFAULT_SEGMENT_BYTES: usize = 8 << 20;
/// How long a server waits before it appends a batch again that a full disk has refused.
pub const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// An open log.
///
/// An error for which [`is_disk_full`] holds withdraws the batches since the last successful [`Wal::sync`], and the
/// caller may append them again. After any other I/O error, every later call fails too.
#[derive(Debug)]
pub struct Wal {
    directory: SegmentDirectory,
    segment_bytes: usize,
    /// The first sequence of each segment, ascending.
    segment_ids: VecDeque<u64>,
    /// The newest segment, unless it is from an earlier run or a write to it has failed.
    open_segment: Option<OpenSegment>,
    next_sequence: u64,
    /// Every batch below this sequence is durable.
    first_unsynced_sequence: u64,
    /// Present while a full disk delays its quarantine.
    damaged_log: Option<DamagedLog>,
    has_failed: bool,
    buffer: Vec<u8>,
}

#[derive(Debug)]
struct OpenSegment {
    file: Box<dyn File>,
    byte_count: usize,
    is_name_durable: bool,
}

impl Wal {
    /// Opens the log in `directory`, which is created if needed and which no other process may use.
    ///
    /// Passes each batch of the longest valid prefix to `restore_batch`. That prefix is durable. The next sequence
    /// follows the last restored one, and is 1 if there is none.
    pub fn open<E>(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        segment_bytes: usize,
        mut restore_batch: impl FnMut(u64, &[u8]) -> Result<(), E>,
    ) -> Result<(Self, RecoveryReport), OpenError<E>> {
        let directory = SegmentDirectory { file_system, path: directory.to_owned() };
        Self::open_version(directory, FORMAT_VERSION, segment_bytes, |_, sequence, batch| {
            restore_batch(sequence, batch).map_err(|error| OpenError::Restore { sequence, error })
        })
    }

    /// Like [`Self::open`], for segments of `version`. The first argument of `restore_batch` is the segment's id.
    pub(crate) fn open_version<E>(
        directory: SegmentDirectory,
        version: u32,
        segment_bytes: usize,
        restore_batch: impl FnMut(u64, u64, &[u8]) -> Result<(), OpenError<E>>,
    ) -> Result<(Self, RecoveryReport), OpenError<E>> {
        create_directories(&*directory.file_system, &directory.path)?;
        let (ValidPrefix { segment_ids, next_sequence, damaged_log }, report) =
            recover_prefix(&directory, version, restore_batch)?;
        let mut wal = Self {
            directory,
            segment_bytes,
            segment_ids: segment_ids.into(),
            open_segment: None,
            next_sequence,
            first_unsynced_sequence: next_sequence,
            damaged_log,
            has_failed: false,
            buffer: Vec::new(),
        };
        match wal.quarantine_damaged_log() {
            Err(error) if !is_disk_full(&error) => Err(error.into()),
            _ => Ok((wal, report)),
        }
    }

    /// Writes one batch. It is durable after the next successful [`Wal::sync`].
    ///
    /// # Panics
    /// If `sequence` is not [`Wal::get_next_sequence`].
    pub fn append(&mut self, sequence: u64, batch: &[u8]) -> io::Result<()> {
        assert_eq!(sequence, self.next_sequence, "WAL sequences must be consecutive");
        self.run_io(|wal| {
            wal.buffer.clear();
            if wal.open_segment.as_ref().is_none_or(|segment| segment.byte_count >= wal.segment_bytes) {
                wal.create_segment()?;
                encode_header(&mut wal.buffer, FORMAT_VERSION, sequence);
            }
            encode_record(&mut wal.buffer, sequence, batch);
            let segment = wal.open_segment.as_mut().expect("a segment has been created");
            segment.file.append(&wal.buffer)?;
            segment.byte_count += wal.buffer.len();
            wal.next_sequence += 1;
            Ok(())
        })
    }

    /// Makes every appended batch durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.run_io(|wal| {
            if let Some(segment) = wal.open_segment.as_mut().filter(|_| wal.first_unsynced_sequence < wal.next_sequence)
            {
                segment.file.sync()?;
                if !segment.is_name_durable {
                    wal.directory.sync_names()?;
                    segment.is_name_durable = true;
                }
            }
            wal.first_unsynced_sequence = wal.next_sequence;
            Ok(())
        })
    }

    /// Deletes the segments that hold only batches below `release_sequence`. The newest durable batch always stays.
    pub fn release(&mut self, release_sequence: u64) -> io::Result<()> {
        let release_sequence = release_sequence.min(self.next_sequence - 1);
        while self.damaged_log.is_none()
            && self.segment_ids.get(1).is_some_and(|&end_sequence| end_sequence <= release_sequence)
        {
            // The batches that supersede the released ones must be durable first.
            self.sync()?;
            match self.run_io(|wal| wal.directory.remove_segment(wal.segment_ids[0])) {
                // A copy-on-write file system needs space to delete. The next call tries again.
                Err(error) if is_disk_full(&error) => break,
                result => result?,
            }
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

    pub(crate) fn get_newest_segment_id(&self) -> u64 {
        self.segment_ids.back().copied().unwrap_or(self.next_sequence)
    }

    /// Deletes the log, newest segment first, so that a crash leaves a prefix of it.
    pub(crate) fn remove_segments(mut self) -> io::Result<()> {
        self.quarantine_damaged_log()?;
        self.segment_ids.iter().rev().try_for_each(|segment_id| self.directory.remove_segment(*segment_id))
    }

    fn quarantine_damaged_log(&mut self) -> io::Result<()> {
        self.damaged_log.iter_mut().try_for_each(|log| log.move_to_quarantine(&self.directory))?;
        self.damaged_log = None;
        Ok(())
    }

    fn create_segment(&mut self) -> io::Result<()> {
        self.quarantine_damaged_log()?;
        self.sync()?;
        let segment_id = self.next_sequence;
        if self.segment_ids.back() == Some(&segment_id) {
            // All batches of that segment were withdrawn.
            self.directory.remove_segment(segment_id)?;
        } else {
            self.segment_ids.push_back(segment_id);
        }
        let file = self.directory.file_system.create_log_file(&self.directory.get_segment_path(segment_id))?;
        self.open_segment = Some(OpenSegment { file, byte_count: 0, is_name_durable: false });
        Ok(())
    }

    fn run_io(&mut self, operation: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        if self.has_failed {
            return Err(io::Error::other("the WAL is unusable after an earlier I/O error"));
        }
        operation(self).inspect_err(|error| {
            // A second sync of this file could succeed without writing. A new segment overrides its unsynced records.
            self.open_segment = None;
            match is_disk_full(error) {
                true => self.next_sequence = self.first_unsynced_sequence,
                false => self.has_failed = true,
            }
        })
    }
}
