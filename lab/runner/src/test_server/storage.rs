//! A WAL disk that can be slow, fail, and lose its unsynchronized writes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use framelog_scenario::RandomStream;
use framelog_wal::Storage;

use super::FaultState;
use crate::disk::SYNCED_LENGTH_EXTENSION;

/// Writes reach the real storage at once, so they survive a kill, as they do in a kernel's page cache. For a power
/// loss, a file beside each segment holds its synchronized length, and the runner cuts the segment back to it.
pub struct FaultyStorage {
    storage: Box<dyn Storage + Send>,
    state: Arc<FaultState>,
    /// The WAL's directory, if synchronized lengths are tracked.
    tracking_directory: Option<PathBuf>,
    open_segment: Option<OpenSegment>,
    stream: RandomStream,
}

struct OpenSegment {
    id: u64,
    length: u64,
    synced_length_file: File,
}

impl FaultyStorage {
    pub fn new(
        storage: Box<dyn Storage + Send>,
        state: Arc<FaultState>,
        tracking_directory: Option<PathBuf>,
        stream: RandomStream,
    ) -> Self {
        Self { storage, state, tracking_directory, open_segment: None, stream }
    }

    fn get_synced_length_path(&self, segment_id: u64) -> Option<PathBuf> {
        Some(self.tracking_directory.as_ref()?.join(format!("{segment_id:020}.{SYNCED_LENGTH_EXTENSION}")))
    }

    fn stop_tracking(&self, segment_id: u64) -> io::Result<()> {
        match self.get_synced_length_path(segment_id).map(fs::remove_file) {
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    fn check_injected_error(&self) -> io::Result<()> {
        self.state.get_impairments().get_disk_errno().map_or(Ok(()), |number| Err(io::Error::from_raw_os_error(number)))
    }
}

impl Storage for FaultyStorage {
    fn list_segments(&mut self) -> io::Result<Vec<u64>> {
        self.storage.list_segments()
    }

    fn read_segment(&mut self, segment_id: u64) -> io::Result<Vec<u8>> {
        self.storage.read_segment(segment_id)
    }

    fn append(&mut self, segment_id: u64, bytes: &[u8]) -> io::Result<()> {
        self.check_injected_error()?;
        if self.open_segment.as_ref().is_none_or(|segment| segment.id != segment_id)
            && let Some(path) = self.get_synced_length_path(segment_id)
        {
            self.open_segment =
                Some(OpenSegment { id: segment_id, length: 0, synced_length_file: File::create(path)? });
        }
        if let Some(segment) = &mut self.open_segment {
            segment.length += bytes.len() as u64;
        }
        self.storage.append(segment_id, bytes)
    }

    fn sync(&mut self, segment_id: u64) -> io::Result<()> {
        self.check_injected_error()?;
        let (start, impairments) = (Instant::now(), self.state.get_impairments());
        self.storage.sync(segment_id)?;
        if let Some(fsync_ms) = impairments.get_fsync_ms().or(self.state.setup.infrastructure.fsync_ms.as_ref()) {
            let latency = Duration::from_micros(fsync_ms.sample_ms_as_us(&mut self.stream));
            std::thread::sleep(latency.saturating_sub(start.elapsed()));
        }
        match &self.open_segment {
            Some(segment) if segment.id == segment_id => {
                segment.synced_length_file.write_all_at(&segment.length.to_le_bytes(), 0)
            }
            _ => self.stop_tracking(segment_id),
        }
    }

    fn remove_segment(&mut self, segment_id: u64) -> io::Result<()> {
        self.storage.remove_segment(segment_id)?;
        self.stop_tracking(segment_id)
    }
}
