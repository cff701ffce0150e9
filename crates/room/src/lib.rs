//! One replica of one room, on top of the replicated log. No I/O.
//!
//! Every replica accepts connections and buffers inputs, so a successor can continue at once. Only the leader turns
//! inputs into entries, and only committed entries reach a client.
//!
//! `room` routes messages and time to these components, each of which owns its state:
//!
//! | Module | Job |
//! |---|---|
//! | `sequencer` | Buffers inputs, and on the leader turns them into entries |
//! | `committed` | Decodes the committed entries |
//! | `end_confirmation` | Withholds the end until two disks show that it is committed |
//! | `delivery` | Keeps the clients' connections, and sends them committed entries |
//! | `snapshot_index` | Decides which snapshots a joiner can trust; `snapshot_memory` bounds the cached ones |
//! | `role` | Holds what only a leader, a follower or an ended room has |
//! | `presence` | Decides the reconnect window, and who is served |
//! | `relay` | Forwards the players who cannot reach the leader |
//! | `progress` | Tells followers the schedule |
//! | `stable_prefix` | Decides who may see entries that a recovery could still discard; `release` bounds their wait |
//! | `stable_history` | Keeps the state that the room API reports during that wait |
//! | `recovery` | Collects the players' reports on logs that may be old copies |

mod ages;
mod agreed_frames;
mod checksum_handover;
mod clock_drift;
mod closure_confirmation;
mod committed;
mod delivery;
mod end_confirmation;
mod epoch_budget;
mod final_delivery;
mod frame_index;
mod host;
mod message;
mod peer_timer;
mod presence;
mod progress;
mod recovery;
mod relay;
mod release;
mod role;
mod room;
mod sequencer;
mod snapshot_index;
mod snapshot_memory;
mod stable_history;
pub mod stable_prefix;
mod stage;
#[cfg(test)]
mod test_support;
mod timers;

pub use delivery::CONNECTION_SERIAL_BITS;
pub use host::{Host, RoomCounters, TrafficClass, TrafficContent};
pub use room::Room;
pub use sequencer::TICK_PHASE_COUNT;
pub use snapshot_memory::SnapshotMemory;
pub use stage::{Stage, StageSet};
