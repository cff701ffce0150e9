//! Writes a snapshot to the disk, a few chunks at a time.

use crate::context::Context;
use crate::log::{Snapshot, SnapshotHeader};
use crate::registry::Chunks;
use crate::storage::Record;

/// The bytes of one step. At one step for each tick that is 10 MB/s, which leaves the disk to the rooms.
const STEP_BYTES: usize = 256 << 10;
/// No further chunk is written or requested while this much is unsynced.
const MAX_UNSYNCED_BYTES: usize = 8 * STEP_BYTES;

pub(crate) fn has_write_capacity(context: &Context) -> bool {
    context.writer.count_unsynced_bytes() < MAX_UNSYNCED_BYTES
}

/// A checkpoint that has started. A later start abandons it.
pub(crate) struct OpenCheckpoint {
    start_sequence: u64,
    byte_count: usize,
}

impl OpenCheckpoint {
    pub fn start(context: &mut Context, header: &SnapshotHeader) -> Self {
        context.writer.write_record(&Record::CheckpointStart(header.clone()));
        Self { start_sequence: context.write_base_records(), byte_count: 0 }
    }

    pub fn write_chunk(&mut self, context: &mut Context, chunk: Vec<u8>) {
        self.byte_count += chunk.len();
        context.writer.write_record(&Record::CheckpointChunk(chunk));
    }

    pub fn finish(self, context: &mut Context, replaces_log: bool) {
        context.writer.write_record(&Record::CheckpointEnd { replaces_log });
        context.writer.release_batches(self.start_sequence, self.byte_count);
    }
}

/// A checkpoint of a snapshot that is in memory.
pub(crate) struct LocalCheckpoint {
    pub checkpoint: OpenCheckpoint,
    chunks: Chunks,
}

impl LocalCheckpoint {
    pub fn start(context: &mut Context, snapshot: &Snapshot) -> Self {
        Self {
            checkpoint: OpenCheckpoint::start(context, &snapshot.header),
            chunks: snapshot.registry.clone().into_chunks(),
        }
    }

    /// Returns whether all chunks are written.
    pub fn write_step(&mut self, context: &mut Context) -> bool {
        let step_bytes = if has_write_capacity(context) { STEP_BYTES.min(context.config.min_log_bytes) } else { 0 };
        let end_bytes = self.checkpoint.byte_count + step_bytes;
        while let Some(chunk) = self.chunks.next_if(|_| self.checkpoint.byte_count < end_bytes) {
            self.checkpoint.write_chunk(context, chunk);
        }
        self.chunks.peek().is_none()
    }
}
