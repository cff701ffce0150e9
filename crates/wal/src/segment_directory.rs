//! Segments as the files of one directory, each named after its id.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use framelog_fs::{File, FileSystem, is_media_error};

/// The unit in which a disk fails to read.
const SECTOR_BYTES: usize = 4096;

#[derive(Clone, Debug)]
pub(crate) struct SegmentDirectory {
    pub file_system: Arc<dyn FileSystem>,
    pub path: PathBuf,
}

/// The bytes of a segment, with zeros for each unreadable sector. They may end with more zeros than were appended.
pub(crate) struct SegmentContent {
    pub bytes: Vec<u8>,
    pub unreadable_bytes: u64,
}

impl SegmentDirectory {
    pub fn get_subdirectory(&self, name: impl AsRef<Path>) -> Self {
        Self { file_system: self.file_system.clone(), path: self.path.join(name) }
    }

    pub fn get_segment_path(&self, segment_id: u64) -> PathBuf {
        self.path.join(format!("{segment_id:020}.wal"))
    }

    /// Returns the ids in ascending order.
    pub fn list_segments(&self) -> io::Result<Vec<u64>> {
        let names = self.file_system.list_directory(&self.path)?;
        Ok(names.iter().filter_map(|name| name.strip_suffix(".wal")?.parse().ok()).collect())
    }

    /// Returns the subdirectories in which each thread had a log of its own, with the thread's index.
    pub fn list_thread_logs(&self) -> io::Result<Vec<(u16, Self)>> {
        let names = self.file_system.list_directory(&self.path)?;
        Ok(names.iter().filter_map(|name| Some((name.parse().ok()?, self.get_subdirectory(name)))).collect())
    }

    pub fn open_segment(&self, segment_id: u64) -> io::Result<Box<dyn File>> {
        self.file_system.open_file(&self.get_segment_path(segment_id))
    }

    pub fn read_segment(&self, segment_id: u64) -> io::Result<SegmentContent> {
        let file = self.open_segment(segment_id)?;
        let length = file.get_length()? as usize;
        match file.read_at(0, length) {
            Err(error) if is_media_error(&error) => {}
            result => return result.map(|bytes| SegmentContent { bytes, unreadable_bytes: 0 }),
        }
        let mut content = SegmentContent { bytes: vec![0; length], unreadable_bytes: 0 };
        for (offset, sector) in (0..).step_by(SECTOR_BYTES).zip(content.bytes.chunks_mut(SECTOR_BYTES)) {
            match file.read_at(offset, sector.len()) {
                Ok(bytes) => sector[..bytes.len()].copy_from_slice(&bytes),
                Err(error) if is_media_error(&error) => content.unreadable_bytes += sector.len() as u64,
                Err(error) => return Err(error),
            }
        }
        Ok(content)
    }

    /// Deletes a segment durably, if it exists.
    pub fn remove_segment(&self, segment_id: u64) -> io::Result<()> {
        framelog_fs::ignore_not_found(self.file_system.remove_file(&self.get_segment_path(segment_id)))?;
        self.sync_names()
    }

    pub fn sync_names(&self) -> io::Result<()> {
        self.file_system.sync_directory(&self.path)
    }
}
