//! Damaged logs, kept whole until their owner knows that nothing in them is needed.

use std::io;
use std::path::Path;
use std::sync::Arc;

use framelog_fs::{FileSystem, create_directories, ignore_not_found, write_file_atomically};

use crate::batch_group::decode_batches;
use crate::format::{SEGMENT_HEADER_BYTES, salvage_records};
use crate::segment_directory::SegmentDirectory;

/// The directory `quarantine` of a log. Each numbered subdirectory holds the segments as one recovery found them.
#[derive(Clone, Debug)]
pub struct Quarantine {
    directory: SegmentDirectory,
    /// Set if the log was that of a single thread, in format version 1.
    thread_index: Option<u16>,
}

impl Quarantine {
    pub fn new(file_system: Arc<dyn FileSystem>, wal_directory: &Path) -> Self {
        Self { directory: SegmentDirectory { file_system, path: wal_directory.join("quarantine") }, thread_index: None }
    }

    /// Returns the quarantines of the [`SharedWal`](crate::SharedWal) in `wal_directory` and of the logs that it replaced.
    pub fn list_all(file_system: Arc<dyn FileSystem>, wal_directory: &Path) -> io::Result<Vec<Self>> {
        let mut quarantines = vec![Self::new(file_system.clone(), wal_directory)];
        for (index, log) in (SegmentDirectory { file_system, path: wal_directory.to_owned() }).list_thread_logs()? {
            quarantines.push(Self { thread_index: Some(index), ..Self::new(log.file_system, &log.path) });
        }
        Ok(quarantines)
    }

    pub fn get_path(&self) -> &Path {
        &self.directory.path
    }

    /// Returns the size of all segments.
    pub fn count_bytes(&self) -> io::Result<u64> {
        self.list_segments()?.iter().map(|(log, segment_id)| log.open_segment(*segment_id)?.get_length()).sum()
    }

    /// Passes the intact batches before and after the damage to `visit_batch`, oldest first.
    /// It fails if it may have missed one.
    pub fn visit_batches(&self, mut visit_batch: impl FnMut(&[u8])) -> io::Result<()> {
        for (log, segment_id) in self.list_segments()? {
            let bytes = log.read_segment(segment_id)?.bytes;
            salvage_records(bytes.get(SEGMENT_HEADER_BYTES..).unwrap_or_default(), segment_id)
                .try_for_each(|batch| batch.map(&mut visit_batch))?;
        }
        Ok(())
    }

    /// Like [`Self::visit_batches`], for the quarantines of [`Self::list_all`]. It passes each batch's thread index too.
    pub fn visit_thread_batches(&self, mut visit_batch: impl FnMut(u16, &[u8])) -> io::Result<()> {
        let mut first_error = None;
        self.visit_batches(|payload| match self.thread_index {
            Some(thread_index) => visit_batch(thread_index, payload),
            None => decode_batches(payload).for_each(|result| match result {
                Ok(batch) => visit_batch(batch.thread_index, batch.bytes),
                Err(error) => _ = first_error.get_or_insert(error),
            }),
        })?;
        first_error.map_or(Ok(()), Err)
    }

    pub fn remove_segments(&self) -> io::Result<()> {
        self.list_segments()?.iter().try_for_each(|(log, segment_id)| log.remove_segment(*segment_id))
    }

    /// Returns whether `log`, whose newest segment has `newest_segment_id`, has had no append since its latest quarantine.
    pub(crate) fn has_same_end(&self, log: &SegmentDirectory, newest_segment_id: Option<u64>) -> io::Result<bool> {
        let Some(index) = self.list_logs()?.pop() else { return Ok(false) };
        let copy = self.directory.get_subdirectory(index.to_string());
        let copied_ids = copy.list_segments()?;
        Ok(match newest_segment_id {
            Some(id) => copied_ids.contains(&id) && copy.read_segment(id)?.bytes == log.read_segment(id)?.bytes,
            None => !copied_ids.is_empty(),
        })
    }

    fn list_logs(&self) -> io::Result<Vec<u64>> {
        let names =
            ignore_not_found(self.directory.file_system.list_directory(&self.directory.path))?.unwrap_or_default();
        let mut indices: Vec<u64> = names.iter().filter_map(|name| name.parse().ok()).collect();
        indices.sort_unstable();
        Ok(indices)
    }

    fn list_segments(&self) -> io::Result<Vec<(SegmentDirectory, u64)>> {
        let mut segments = Vec::new();
        for index in self.list_logs()? {
            let log = self.directory.get_subdirectory(index.to_string());
            segments.extend(log.list_segments()?.into_iter().map(|segment_id| (log.clone(), segment_id)));
        }
        Ok(segments)
    }
}

/// The segments of a damaged log that are not yet in its [`Quarantine`].
#[derive(Debug)]
pub(crate) struct DamagedLog {
    destination: SegmentDirectory,
    valid_ids: Vec<u64>,
    discarded_ids: Vec<u64>,
}

impl DamagedLog {
    pub fn new(source: &SegmentDirectory, valid_ids: Vec<u64>, discarded_ids: Vec<u64>) -> io::Result<Self> {
        let quarantine = Quarantine::new(source.file_system.clone(), &source.path);
        let index = quarantine.list_logs()?.last().map_or(1, |index| index + 1);
        Ok(Self { destination: quarantine.directory.get_subdirectory(index.to_string()), valid_ids, discarded_ids })
    }

    /// Copies the valid segments of `source`, and moves the discarded ones. After an error, another call continues.
    pub fn move_to_quarantine(&mut self, source: &SegmentDirectory) -> io::Result<()> {
        let (file_system, destination) = (&*source.file_system, &self.destination);
        create_directories(file_system, &destination.path)?;
        while let Some(&segment_id) = self.valid_ids.last() {
            let bytes = source.read_segment(segment_id)?.bytes;
            write_file_atomically(file_system, &destination.get_segment_path(segment_id), &bytes)?;
            self.valid_ids.pop();
        }
        // Newest first, so that a crash in between cannot turn a discarded segment into the first one.
        while let Some(&segment_id) = self.discarded_ids.last() {
            let paths = [source, destination].map(|directory| directory.get_segment_path(segment_id));
            ignore_not_found(file_system.rename_file(&paths[0], &paths[1]))?;
            destination.sync_names()?;
            source.sync_names()?;
            self.discarded_ids.pop();
        }
        Ok(())
    }
}
