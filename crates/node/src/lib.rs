//! The state machine of one server thread: its rooms, its links to peers, its WAL batches and its part in the
//! cluster. No I/O: the server, the simulator and the tests run it with a [`Driver`].

mod cluster_host;
mod context;
mod degradation;
mod driver;
mod failure;
mod fair_budget;
mod history_host;
mod metrics;
mod node;
mod outage_detector;
mod pacing;
mod player_paths;
mod prefetch_pipeline;
mod reachability;
mod room_activity;
mod room_table;
mod scheduler;
mod tick_phases;
mod token_bucket;
mod tombstones;

pub use degradation::WindowLoad;
pub use driver::{Driver, Exit, Io, NextTurn, Step};
pub use failure::NodeFailure;
pub use framelog_replica_manager::{DrainError, ReadinessBlocker, ReadinessError};
pub use framelog_room::{Histogram, PARTS_PER_RATIO, Stage};
pub use framelog_room_store::{HistoryConfig, HistoryCounters, WalRooms, count_version_3_boots};
pub use metrics::{NodeCounters, NodeMetrics};
pub use node::{Node, NodeConfig};
