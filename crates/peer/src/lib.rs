//! What one node knows of the other nodes, and how it talks to them. No I/O, and no knowledge of rooms.
//!
//! | Component | Owns |
//! |---|---|
//! | [`PeerTransport`] | Links, their keys and their loss, and what the local heartbeats advertise |
//! | [`FailureDetector`] | Each peer's liveness, round trip and advertised condition |
//! | [`Health`] | The local node's stalls, slow syncs and bad links |

mod failure_detector;
mod health;
mod link_ids;
#[cfg(test)]
mod link_tests;
mod loss_estimator;
mod loss_padding;
mod message;
mod pause_history;
mod peer_clock;
mod queue_onset;
mod suspicion_timeout;
mod transport;
mod unconfirmed_messages;

pub use failure_detector::{FailureDetector, Peer, SuspicionCounters};
pub use health::Health;
pub use message::{Condition, Echo, Heartbeat, PeerMessage};
pub use transport::{HEARTBEAT_INTERVAL_US, HandshakeEvent, OpenedDatagram, PeerTransport};
