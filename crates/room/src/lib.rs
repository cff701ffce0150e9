//! One replica of one room, on top of the replicated log. No I/O.
//!
//! Every replica accepts connections and buffers inputs, so a successor can continue at once. Only the leader turns
//! inputs into entries, and only committed entries reach a client. A committed entry is final.
//!
//! `room` routes messages and time to these components, each of which owns its state:
//!
//! | Module | Job |
//! |---|---|
//! | `sequencer` | Buffers inputs, and on the leader turns them into entries |
//! | `committed` | Decodes the committed entries |
//! | `delivery` | Keeps the clients' connections, and sends them committed entries |
//! | `snapshot_index` | Decides which snapshots a joiner can trust; `snapshot_memory` bounds the cached ones |
//! | `role` | Holds what only a leader, a follower or an ended room has |
//! | `presence` | Decides the reconnect window, and who is served |
//! | `relay` | Forwards the players who cannot reach the leader |
//! | `progress` | Tells followers the schedule |
//! | `local_state` | Encodes what a replica stores beside the log |
//! | `receipts` | Verifies the players' proofs that a log lacks committed entries |

mod ages;
mod agreed_frames;
mod checksum_handover;
mod checksum_horizon;
mod clock_drift;
mod colocation;
mod committed;
mod delivery;
mod final_delivery;
mod frame_index;
mod host;
mod local_state;
mod message;
mod presence;
mod progress;
mod quality_histograms;
mod receipts;
mod relay;
mod role;
mod room;
mod sender;
mod sequencer;
mod snapshot_index;
mod snapshot_memory;
mod stage;
#[cfg(test)]
mod test_support;
mod timers;

pub use delivery::CONNECTION_SERIAL_BITS;
pub use host::{Host, RoomCounters, TrafficClass, TrafficContent};
pub use quality_histograms::{Histogram, PARTS_PER_RATIO, QualityHistograms};
pub use room::{FrameBuffer, Room};
pub use sequencer::TICK_PHASE_COUNT;
pub use snapshot_memory::SnapshotMemory;
pub use stage::{Stage, StageSet};
