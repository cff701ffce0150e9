//! One log for all threads of a server, so that one write and one sync serve them all. See
//! journal/storage/shared-wal.md.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use framelog_fs::FileSystem;

use crate::batch_group::decode_batches;
use crate::format::{FORMAT_VERSION, THREAD_LOG_FORMAT_VERSION};
use crate::retention::Retention;
use crate::segment_directory::SegmentDirectory;
use crate::{Batch, BatchGroup, OpenError, RecoveryReport, Wal};

/// A [`Wal`] whose records are [`BatchGroup`]s. A prefix of it holds a prefix of each thread's batches.
#[derive(Debug)]
pub struct SharedWal {
    wal: Wal,
    segment_bytes: usize,
    retention: Retention,
    /// The batches that the next sync makes durable.
    group: BatchGroup,
    /// The release sequence of each thread, which holds once `group` is durable.
    release_sequences: BTreeMap<u16, u64>,
    is_group_written: bool,
    /// A batch with the whole state of each thread that does not run.
    snapshots: BTreeMap<u16, Vec<u8>>,
}

impl SharedWal {
    /// Opens the log in `directory` as [`Wal::open`] does, and moves the threads' own logs of format version 1 into it.
    pub fn open<E>(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        segment_bytes: usize,
        mut restore_batch: impl FnMut(Batch) -> Result<(), E>,
    ) -> Result<(Self, RecoveryReport), OpenError<E>> {
        let directory = SegmentDirectory { file_system, path: directory.to_owned() };
        let mut retention = Retention::default();
        let mut restore_batch =
            |batch: Batch| restore_batch(batch).map_err(|error| OpenError::Restore { sequence: batch.sequence, error });
        let (wal, mut report) =
            Wal::open_version(directory.clone(), FORMAT_VERSION, segment_bytes, |segment_id, _, group| {
                decode_batches(group).try_for_each(|batch| {
                    restore_batch(batch.inspect(|batch| retention.add_batch(segment_id, *batch))?)
                })
            })?;
        let mut shared = Self {
            wal,
            segment_bytes,
            retention,
            group: BatchGroup::default(),
            release_sequences: BTreeMap::new(),
            is_group_written: false,
            snapshots: BTreeMap::new(),
        };
        for (thread_index, thread_directory) in directory.list_thread_logs()? {
            report.add(shared.migrate_thread_log(thread_index, thread_directory, &mut restore_batch)?);
        }
        Ok((shared, report))
    }

    /// Copies the batches that an interrupted call has not copied, and then deletes the thread's log.
    fn migrate_thread_log<E>(
        &mut self,
        thread_index: u16,
        directory: SegmentDirectory,
        mut restore_batch: impl FnMut(Batch) -> Result<(), OpenError<E>>,
    ) -> Result<RecoveryReport, OpenError<E>> {
        let (copied_sequence, segment_bytes) = (self.get_synced_sequence(thread_index), self.segment_bytes);
        let (thread_log, report) =
            Wal::open_version(directory, THREAD_LOG_FORMAT_VERSION, segment_bytes, |_, sequence, bytes| {
                if sequence > copied_sequence {
                    restore_batch(Batch { thread_index, sequence, bytes })?;
                    self.group.push(Batch { thread_index, sequence, bytes });
                }
                if self.group.as_bytes().len() >= segment_bytes / 8 {
                    self.sync_group()?;
                }
                Ok(())
            })?;
        self.sync_group()?;
        thread_log.remove_segments()?;
        Ok(report)
    }

    /// Moves `batches` into the next group.
    pub fn add_batches(&mut self, batches: &mut BatchGroup) {
        assert!(!self.is_group_written, "a group cannot grow between its write and its sync");
        self.group.append(batches);
    }

    /// Notes that the thread needs no batch below `sequence`, once all added batches are durable.
    pub fn set_release_sequence(&mut self, thread_index: u16, sequence: u64) {
        self.release_sequences.insert(thread_index, sequence);
    }

    /// Sets the batch that replaces all earlier ones of a thread that does not run, whenever a release is overdue.
    pub fn set_snapshot(&mut self, thread_index: u16, batch: Vec<u8>) {
        self.snapshots.insert(thread_index, batch);
    }

    /// Adds the next batch of a thread that does not run to the group. Its earlier batches are not released.
    pub fn add_offline_batch(&mut self, thread_index: u16, bytes: &[u8]) {
        assert!(!self.is_group_written, "a group cannot grow between its write and its sync");
        self.group.push(Batch { thread_index, sequence: self.get_synced_sequence(thread_index) + 1, bytes });
    }

    /// Writes the group, unless it is written or empty. [`Self::sync_group`] does that too.
    pub fn write_group(&mut self) -> io::Result<()> {
        if !self.is_group_written && !self.group.is_empty() {
            self.wal.append(self.wal.get_next_sequence(), self.group.as_bytes())?;
            self.is_group_written = true;
        }
        Ok(())
    }

    /// Makes the group durable. After an error of a full disk, another call writes the group again.
    pub fn sync_group(&mut self) -> io::Result<()> {
        self.write_group()?;
        self.is_group_written = false;
        self.wal.sync()?;
        for batch in decode_batches(self.group.as_bytes()) {
            self.retention.add_batch(self.wal.get_newest_segment_id(), batch?);
        }
        self.group.clear();
        Ok(())
    }

    /// Deletes the segments that no thread needs. It does nothing while a group awaits its sync.
    pub fn release_segments(&mut self) -> io::Result<()> {
        if !self.group.is_empty() {
            return Ok(());
        }
        for (&thread_index, &release_sequence) in &self.release_sequences {
            self.retention.release_batches(thread_index, release_sequence);
        }
        for (&thread_index, bytes) in &self.snapshots {
            if self.find_overdue_release(thread_index).is_some() {
                let sequence = self.get_synced_sequence(thread_index) + 1;
                self.group.push(Batch { thread_index, sequence, bytes });
                self.release_sequences.insert(thread_index, sequence);
            }
        }
        self.wal.release(self.retention.get_oldest_segment_id())
    }

    /// Returns the sequence of the thread's newest durable batch, or 0.
    pub fn get_synced_sequence(&self, thread_index: u16) -> u64 {
        self.retention.get_synced_sequence(thread_index)
    }

    /// Returns the sequence below which [`Self::release_segments`] may delete the thread's batches.
    pub fn get_release_sequence(&self, thread_index: u16) -> u64 {
        self.release_sequences.get(&thread_index).copied().unwrap_or(0)
    }

    /// Returns a release sequence that the thread should reach by writing its state again. An idle thread would otherwise
    /// keep everything that the others write on the disk.
    pub fn find_overdue_release(&self, thread_index: u16) -> Option<u64> {
        self.retention.find_overdue_release(thread_index, self.segment_bytes as u64)
    }

    pub fn get_segment_count(&self) -> usize {
        self.wal.get_segment_count()
    }
}
