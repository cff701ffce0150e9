//! The markers of one simulated host.

use crate::{DiskProof, LogId, Marker, RestoredLog, start_boot};

/// Stands in for the marker files of one server id. A reboot replaces it by the default value.
#[derive(Clone, Debug, Default)]
pub struct HostMemory {
    /// The last one belongs to the latest process.
    markers: Vec<Marker>,
}

impl HostMemory {
    /// Stores the marker of a process that has restored `logs`, and returns the proof for each of them.
    pub fn start_server(&mut self, logs: &[RestoredLog]) -> Vec<DiskProof> {
        let start = start_boot(&self.markers, logs);
        if let Some(index) = start.replaced_index {
            self.markers.remove(index);
        }
        self.markers.push(start.marker);
        start.proofs
    }

    /// Calls [`Marker::record_sync`] for the running process.
    pub fn record_sync(&mut self, log_id: LogId, synced_sequence: u64, release_sequence: u64) {
        self.get_current_marker().record_sync(log_id, synced_sequence, release_sequence);
    }

    /// Returns the marker of the running process.
    pub fn get_current_marker(&mut self) -> &mut Marker {
        self.markers.last_mut().expect("a server has started")
    }
}
