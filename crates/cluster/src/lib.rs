//! The control plane that every node embeds: membership, placement, admission, the room directory, the room API and
//! the replay archive. No I/O: time and randomness are passed in, and effects go through [`Host`].

mod api;
mod archive;
mod cluster;
mod config;
mod host;

pub use api::*;
pub use archive::ArchiveRequest;
pub use cluster::{Cluster, ClusterMetrics, get_tick_phase};
pub use config::ClusterConfig;
pub use host::{Host, LocalRoom, MAX_MESSAGE_BYTES};
