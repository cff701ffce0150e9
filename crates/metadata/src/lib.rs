//! The registry of a cluster's servers, keys and rooms, replicated by a small Raft group among those servers.
//!
//! No I/O: the host passes time, datagrams and completed syncs to [`Metadata`], and carries out its [`Output`]s.
//! `docs/internals/metadata.md` has the design.

mod api;
mod append_buffer;
mod checkpoint;
mod client;
mod codec;
mod configuration;
mod context;
mod datagram;
mod founding;
mod host;
mod identity;
mod ids;
mod leader;
mod log;
mod members;
mod message;
mod metadata;
mod operation;
mod recovery;
mod registry;
mod replica;
mod roles;
mod storage;
#[cfg(test)]
mod tests;
mod timing;
mod transfer;
mod voter;

pub use api::*;
pub use datagram::MAX_DATAGRAM_BYTES;
pub use host::*;
pub use ids::{ClusterId, DiskId, LineageId};
pub use members::TableVersion;
pub use metadata::Metadata;
pub use recovery::{Decision, VoterAnswer, decide_recovery, needs_audit};
pub use registry::RegistrySize;
pub use storage::{Batch, LOG_ID, RestoreError, StoredState};
pub use timing::TICK_US;
