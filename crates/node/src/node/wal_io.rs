//! The node's side of its server's WAL: batches out, syncs in, and the release of old batches.

use framelog_marker::{DiskProof, RestoredLog};

use super::Node;

impl Node {
    /// Returns the extent of the restored batches, for the comparison with the host's markers. Call it after the last
    /// [`Node::restore_batch`], and before any method that takes the time.
    pub fn get_restored_log(&self) -> RestoredLog {
        self.context.wal.get_restored_log(self.context.get_local().id)
    }

    /// Takes the result of that comparison. Without this call the disk is unverified.
    pub fn set_disk_proof(&mut self, proof: DiskProof) {
        self.context.wal.set_proof(proof);
    }

    /// Moves the open WAL batch into `buffer` and returns its sequence. Several batches may await a sync.
    pub fn poll_wal_batch(&mut self, buffer: &mut Vec<u8>) -> Option<u64> {
        let context = &mut self.context;
        context.wal.poll_batch(buffer).inspect(|_| context.health.start_sync(context.now_us))
    }

    /// Notes that all batches up to `sequence` are durable.
    pub fn handle_wal_synced(&mut self, now_us: u64, sequence: u64) {
        self.begin_call(now_us);
        self.context.wal.handle_synced(sequence);
        self.context.health.finish_sync(now_us);
        if self.context.wal.has_unsynced_batch() {
            self.context.health.start_sync(now_us);
        }
        self.rooms.scheduler.handle_wal_synced(sequence);
    }

    /// Returns the sequence below which WAL batches may be deleted.
    pub fn get_wal_release_sequence(&self) -> u64 {
        self.context.wal.get_release_sequence()
    }

    /// Has the node write its oldest rooms again until [`Node::get_wal_release_sequence`] reaches `sequence`.
    pub fn request_wal_release(&mut self, sequence: u64) {
        self.context.wal.request_release(sequence);
    }

    /// Ends [`Node::keep_unknown_history_files`], because no quarantined WAL is left.
    pub fn release_unknown_history_files(&mut self) {
        self.history.release_unknown_files();
    }

    /// Returns a batch that replaces all restored ones, for a node that will not run.
    pub fn create_wal_snapshot(&mut self, now_us: u64) -> Vec<u8> {
        self.begin_call(now_us);
        let room_ids = self.rooms.iter().map(|slot| slot.room_id).chain(self.rooms.tombstones.keys().copied());
        for room_id in Vec::from_iter(room_ids) {
            self.rewrite_room(room_id, usize::MAX);
        }
        let mut batch = Vec::new();
        self.poll_wal_batch(&mut batch);
        batch
    }
}
