//! The registry's own WAL. It cannot share that of the rooms, whose writers must rewrite their state on request.

use std::io;
use std::path::Path;
use std::sync::Arc;

use framelog_fs::FileSystem;
use framelog_marker::Marker;
use framelog_metadata::{Batch, LOG_ID, RestoreError, StoredState};
use framelog_wal::{OpenError, Quarantine, Wal};

const SEGMENT_BYTES: usize = 1 << 20;

pub struct RegistryWal {
    wal: Wal,
    release_sequence: u64,
}

impl RegistryWal {
    /// A damaged log opens as an outdated one, which the group repairs.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
    ) -> Result<(Self, StoredState), OpenError<RestoreError>> {
        let quarantine = Quarantine::new(file_system.clone(), directory);
        let mut stored = StoredState::default();
        let (wal, report) =
            Wal::open(file_system, directory, SEGMENT_BYTES, |sequence, bytes| stored.restore_batch(sequence, bytes))?;
        if report.is_quarantined {
            tracing::warn!("discarded the registry's WAL from a corrupt record on; the other servers restore it");
            stored.record_corruption();
        } else {
            // What an earlier start has found damaged has been there for an operator to inspect.
            quarantine.remove_segments()?;
        }
        Ok((Self { wal, release_sequence: 0 }, stored))
    }

    /// Writes those of `batches` that are not written yet.
    pub fn write_batches(&mut self, batches: &[Batch]) -> io::Result<()> {
        let next_sequence = self.wal.get_next_sequence();
        let mut unwritten = batches.iter().filter(|batch| batch.sequence >= next_sequence);
        unwritten.try_for_each(|batch| self.wal.append(batch.sequence, &batch.bytes))
    }

    /// Makes `batches` durable and clears them. On a full disk they stay, and the call may be repeated. The next steps
    /// are [`Self::update_marker`], [`RegistryDriver::handle_synced`](super::RegistryDriver::handle_synced) with the
    /// returned sequence, and [`Self::release_segments`], in that order.
    pub fn sync_batches(&mut self, batches: &mut Vec<Batch>) -> io::Result<u64> {
        self.write_batches(batches)?;
        self.wal.sync()?;
        let release_sequences = batches.drain(..).filter_map(|batch| batch.release_sequence);
        self.release_sequence = release_sequences.fold(self.release_sequence, u64::max);
        Ok(self.wal.get_next_sequence() - 1)
    }

    pub fn update_marker(&self, marker: &mut Marker) {
        marker.record_sync(LOG_ID, self.wal.get_next_sequence() - 1, self.release_sequence);
    }

    pub fn release_segments(&mut self) -> io::Result<()> {
        self.wal.release(self.release_sequence)
    }
}
