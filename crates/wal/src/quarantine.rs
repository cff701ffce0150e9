//! Damaged logs, kept whole until their owner knows that nothing in them is needed.

use std::io;
use std::path::Path;
use std::sync::Arc;

use framelog_fs::{FileSystem, create_directories, ignore_not_found, write_file_atomically};

use crate::format::{SEGMENT_HEADER_BYTES, salvage_records};
use crate::segment_directory::SegmentDirectory;

/// The directory `quarantine` of a log. Each numbered subdirectory holds the segments as one recovery found them.
#[derive(Clone, Debug)]
pub struct Quarantine(SegmentDirectory);

impl Quarantine {
    pub fn new(file_system: Arc<dyn FileSystem>, wal_directory: &Path) -> Self {
        Self(SegmentDirectory { file_system, path: wal_directory.join("quarantine") })
    }

    pub fn get_path(&self) -> &Path {
        &self.0.path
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

    pub fn remove_segments(&self) -> io::Result<()> {
        self.list_segments()?.iter().try_for_each(|(log, segment_id)| log.remove_segment(*segment_id))
    }

    fn list_logs(&self) -> io::Result<Vec<u64>> {
        let names = ignore_not_found(self.0.file_system.list_directory(&self.0.path))?.unwrap_or_default();
        let mut indices: Vec<u64> = names.iter().filter_map(|name| name.parse().ok()).collect();
        indices.sort_unstable();
        Ok(indices)
    }

    fn list_segments(&self) -> io::Result<Vec<(SegmentDirectory, u64)>> {
        let mut segments = Vec::new();
        for index in self.list_logs()? {
            let log = self.0.get_subdirectory(index.to_string());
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
        Ok(Self { destination: quarantine.0.get_subdirectory(index.to_string()), valid_ids, discarded_ids })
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
