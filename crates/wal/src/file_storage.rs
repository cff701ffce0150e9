//! Segments as files in one directory.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use crate::Storage;
use crate::segment_file::SegmentFile;

/// Stores each segment in a file named after its id. The caller ensures that no other process uses the directory.
#[derive(Debug)]
pub struct FileStorage {
    directory_path: PathBuf,
    directory: File,
    open_segment: Option<OpenSegment>,
}

#[derive(Debug)]
struct OpenSegment {
    id: u64,
    file: SegmentFile,
    is_name_durable: bool,
}

impl FileStorage {
    /// Creates the directory if it does not exist.
    pub fn open(directory_path: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory_path)?;
        let directory_path = directory_path.canonicalize()?;
        // The directory's own name must survive a power loss too.
        File::open(directory_path.parent().unwrap_or(&directory_path))?.sync_all()?;
        Ok(Self { directory: File::open(&directory_path)?, directory_path, open_segment: None })
    }

    fn get_segment_path(&self, segment_id: u64) -> PathBuf {
        self.directory_path.join(format!("{segment_id:020}.wal"))
    }
}

/// Has the disk read a segment while the previous one is replayed. Direct writes leave nothing in the page cache.
#[cfg(target_os = "linux")]
fn start_readahead(path: &Path) -> io::Result<()> {
    /// The kernel shortens a request to the device's readahead size, of which this is the default.
    const REQUEST_BYTES: u64 = 128 << 10;
    let file = File::open(path)?;
    for offset in (0..file.metadata()?.len()).step_by(REQUEST_BYTES as usize) {
        rustix::fs::fadvise(&file, offset, std::num::NonZero::new(REQUEST_BYTES), rustix::fs::Advice::WillNeed)?;
    }
    Ok(())
}

impl Storage for FileStorage {
    fn list_segments(&mut self) -> io::Result<Vec<u64>> {
        let mut segment_ids = Vec::new();
        for entry in fs::read_dir(&self.directory_path)? {
            let name = entry?.file_name();
            segment_ids.extend(name.to_str().and_then(|name| name.strip_suffix(".wal")?.parse::<u64>().ok()));
        }
        Ok(segment_ids)
    }

    fn read_segment(&mut self, segment_id: u64) -> io::Result<Vec<u8>> {
        let segment = fs::read(self.get_segment_path(segment_id))?;
        #[cfg(target_os = "linux")]
        if let Some(next_id) = self.list_segments()?.into_iter().filter(|&id| id > segment_id).min() {
            // The read of that segment reports any error.
            _ = start_readahead(&self.get_segment_path(next_id));
        }
        Ok(segment)
    }

    fn append(&mut self, segment_id: u64, bytes: &[u8]) -> io::Result<()> {
        let segment = match &mut self.open_segment {
            Some(segment) if segment.id == segment_id => segment,
            _ => {
                let file = SegmentFile::create(&self.get_segment_path(segment_id))?;
                self.open_segment.insert(OpenSegment { id: segment_id, file, is_name_durable: false })
            }
        };
        segment.file.append(bytes)
    }

    fn sync(&mut self, segment_id: u64) -> io::Result<()> {
        match &mut self.open_segment {
            Some(segment) if segment.id == segment_id => {
                segment.file.sync()?;
                if std::mem::replace(&mut segment.is_name_durable, true) {
                    return Ok(());
                }
            }
            _ => File::open(self.get_segment_path(segment_id))?.sync_data()?,
        }
        self.directory.sync_all()
    }

    fn remove_segment(&mut self, segment_id: u64) -> io::Result<()> {
        fs::remove_file(self.get_segment_path(segment_id))?;
        self.directory.sync_all()
    }
}
