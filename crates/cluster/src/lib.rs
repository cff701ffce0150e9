//! The control plane that every node embeds: membership, placement, admission, the room directory and the room API.
//! It also drives the archive. No I/O: time and randomness are passed in, and effects go through [`Host`].

mod admission;
mod api;
mod archive_link;
mod archived_result;
mod cluster;
mod cluster_identity;
mod completeness;
mod config;
mod copysets;
mod directory;
mod duplicate_id;
mod feed_cursor;
mod host;
mod identity;
mod load;
mod local_room_index;
mod member_file;
mod membership;
mod message;
mod operation;
mod outcome;
mod owner_scan;
mod placement;
mod publication;
mod publisher;
mod result_log;
mod room_listing;
mod round_trip;
mod service;
mod stability;
mod state;
mod unconfirmed_nodes;
mod verdict;
mod view;
mod zone_health;

pub use api::*;
pub use cluster::{Cluster, ClusterMetrics, HandshakeOutcome};
pub use config::ClusterConfig;
pub use feed_cursor::FeedCursor;
pub use host::{Host, LocalRoom, MAX_MESSAGE_BYTES};
pub use load::{ClientAddressState, MeasuredLoad, NodeLoad, NodeReport, ReplicaPriority, get_room_cost};
pub use outcome::OutcomeTally;
pub use placement::{MIN_BALANCED_UTILIZATION, MoveRequest, ZONE_WAIT_US};
pub use verdict::{ChecksumAgreement, ChecksumVerdict, StoredChecksums};
