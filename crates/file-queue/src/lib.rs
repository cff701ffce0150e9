//! File I/O off the event loop. A state machine submits closures to a [`FileQueue`], and later takes their results from
//! the [`FileTask`]s. Its driver polls one [`FileJob`] at a time, runs it on a worker thread or on virtual time, and
//! then advances the state machine.
//!
//! All jobs share one budget, so that the disk keeps most of its bandwidth and operations for the WAL.

mod chunk_stream;
mod queue;

pub use chunk_stream::ChunkStream;
pub use queue::{Cost, FileJob, FileQueue, FileTask, Priority};
