//! The results and replays of ended rooms, until the node expires them.
//!
//! A *record* is one room's result and replay. Each replica of a room appends its record to a *pack* file, and then
//! makes sure that two other servers have acknowledged a copy. [`Archive`] performs no I/O itself: messages go through
//! [`Host`], and files and checksums are handled by jobs of its file queue. It never reads a wall clock or a file time.

mod archive;
mod compaction;
mod copies;
mod export;
mod files;
mod host;
mod migration;
mod reader;
mod scrubber;
mod store;
mod verification;
mod write_queue;

pub use archive::{Archive, ArchiveMetrics};
pub use copies::Message;
pub use export::{ExportCursor, PendingExport};
pub use files::ArchiveFiles;
pub use host::{Host, Membership};
pub use reader::ReadError;
