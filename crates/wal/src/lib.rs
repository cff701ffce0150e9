//! A write-ahead log of opaque batches with consecutive sequence numbers.
//!
//! The log is a series of append-only segments, each named after its first sequence number. Opening it yields the
//! longest valid prefix, so a torn write, a corrupt record or an unreadable sector looks like an older copy of the
//! disk, which the replication layer repairs from peers. Until then a damaged log is kept in a [`Quarantine`].
//!
//! Group commit is the caller's: it collects batches while the previous ones are being synchronized. The log knows
//! neither who produced a batch nor how many batches share a sync.

mod format;
mod log;
mod quarantine;
mod recovery;
mod segment_directory;

pub use log::{DEFAULT_SEGMENT_BYTES, FULL_DISK_RETRY_INTERVAL, Wal};
pub use quarantine::Quarantine;
pub use recovery::{OpenError, RecoveryReport};
