//! A write-ahead log of opaque batches with consecutive sequence numbers.
//!
//! The log is a series of append-only segments, each named after its first sequence number. Opening it yields the
//! longest valid prefix, so a torn write or a corrupt record looks like an older copy of the disk, which the
//! replication layer repairs from peers. Group commit is the caller's: it collects one batch while the previous one
//! is being synchronized.

mod file_storage;
mod format;
mod log;
mod segment_file;
mod storage;

pub use file_storage::FileStorage;
pub use log::{DEFAULT_SEGMENT_BYTES, OpenError, RecoveryReport, Wal};
pub use storage::Storage;
