//! The control plane that every node embeds: membership, placement, admission, the room directory and the room API.
//! It also drives the archive. No I/O: time and randomness are passed in, and effects go through [`Host`].

mod admission;
mod api;
mod archive_link;
mod archived_result;
mod audit;
mod cluster;
mod config;
mod copysets;
mod cpu_load;
mod creation_queue;
mod creation_request;
mod departed_nodes;
mod directory;
mod duplicate_id;
mod feed_cursor;
mod fragments;
mod handshake;
mod host;
mod identity;
mod load;
mod local_room_index;
mod lost_rooms;
mod membership;
mod message;
mod migration;
mod namespace;
mod new_rooms;
mod operation;
mod outcome;
mod owner_scan;
mod peer_file;
mod placement;
mod players;
mod publication;
mod publisher;
mod registry;
mod relay;
mod result_checks;
mod room_batches;
mod round_trip;
mod server_list;
mod service;
mod stability;
mod state;
mod state_file;
mod verdict;
mod view;
mod zone_health;

pub use api::*;
pub use cluster::{Cluster, ClusterMetrics, ExportBatch};
pub use config::ClusterConfig;
pub use cpu_load::CpuLoad;
pub use departed_nodes::DepartedNodes;
pub use feed_cursor::FeedCursor;
pub use host::{Host, LocalRoom, MAX_MESSAGE_BYTES, PlacementHost};
pub use load::{ClientAddressState, MeasuredLoad, NodeLoad, NodeReport, ReplicaPriority, get_room_cost};
pub use lost_rooms::{LossVerdict, StuckReplica};
pub use namespace::Namespace;
pub use outcome::OutcomeTally;
pub use placement::{MIN_BALANCED_UTILIZATION, MoveRequest, ZONE_WAIT_US};
pub use registry::{
    InlineRegistry, RegistryCall, RegistryCommand, RegistryDriver, RegistryEvent, RegistryOutput, RegistryWal,
    unite_waits,
};
pub use server_list::{NodeCapacity, RemovalError, ServerList, ServerState, ServerSummary};
pub use verdict::{ChecksumAgreement, ChecksumVerdict, StoredChecksums};
