//! The state machine of one server thread: its rooms, its links to peers, its WAL batches and its part in the
//! cluster. No I/O: the server and the simulator both drive it through `handle_*` and `poll_*`.

mod cluster_host;
mod context;
mod failure_detector;
mod fair_budget;
mod health;
mod history;
mod link_ids;
mod loss_estimator;
mod loss_padding;
mod metrics;
mod node;
mod outage_detector;
mod pacing;
mod peer_clock;
#[cfg(test)]
mod peer_link_tests;
mod peer_message;
mod peer_transport;
mod reachability;
mod readiness_error;
mod repair_message;
mod room_table;
mod scheduler;
mod suspicion_timeout;
mod tick_phases;
mod token_bucket;
mod unconfirmed_messages;
mod wal_batches;
mod wal_format;
mod wal_rooms;

pub use framelog_room::Stage;
pub use history::{HistoryConfig, HistoryCounters};
pub use metrics::{NodeCounters, NodeMetrics};
pub use node::{DrainError, Node, NodeConfig};
pub use pacing::Pacing;
pub use readiness_error::{ReadinessBlocker, ReadinessError};
pub use wal_batches::count_c8de75d_boots;
pub use wal_rooms::WalRooms;
