//! A write-ahead log of opaque batches with consecutive sequence numbers.
//!
//! A [`Wal`] is a series of append-only segments, each named after its first sequence number. Opening it yields the
//! longest valid prefix, so a torn write, a corrupt record or an unreadable sector looks like an older copy of the
//! disk, which the replication layer repairs from peers. Until then a damaged log is kept in a [`Quarantine`].
//!
//! A [`SharedWal`] holds the batches of all threads of a server in one such log. Its caller decides which share a sync.

mod batch_group;
mod format;
mod log;
mod quarantine;
mod recovery;
mod retention;
mod segment_directory;
mod shared;

pub use batch_group::{Batch, BatchGroup};
pub use log::{DEFAULT_SEGMENT_BYTES, FULL_DISK_RETRY_INTERVAL, Wal};
pub use quarantine::Quarantine;
pub use recovery::{OpenError, RecoveryReport};
pub use shared::SharedWal;
