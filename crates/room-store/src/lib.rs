//! What a node stores of its rooms. No I/O: WAL batches are polled, and file work goes through a file queue.
//!
//! | Component | Owns |
//! |---|---|
//! | [`WalBatches`] | The open batch, the boot list, and the oldest batch that each room needs |
//! | [`HistoryStore`] | The entries that have left memory: their files, their cache and their repair |

mod history;
mod migration;
mod wal_batches;
mod wal_format;
mod wal_rooms;

pub use history::{HistoryConfig, HistoryCounters, HistoryHost, HistoryStore, PrefixUpdate, StepOutcome};
pub use migration::batch_v3::count_version_3_boots;
pub use wal_batches::WalBatches;
pub use wal_format::{ShortIdProof, is_legacy_batch};
pub use wal_rooms::WalRooms;
