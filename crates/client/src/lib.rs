//! The framelog client: joins a room with a token, predicts, rolls back and follows failover.
//!
//! [`Session`] is the core. It does no I/O and reads no clock, so it also runs in WebAssembly and on virtual time.
//! `UdpSession` (feature `udp`, on by default) adds a socket and a clock. [`ReplaySession`] and [`SyncTestSession`]
//! drive a game through the same [`Request`]s offline.

mod catch_up_budget;
mod checkpoint;
mod checksums;
mod clock;
mod commands;
mod config;
mod connections;
mod desync_dump;
mod downlink_loss;
mod downlink_monitor;
mod downlink_queue;
mod estimators;
mod event;
mod held_spans;
mod input_delay;
mod input_losses;
mod input_repeats;
mod inputs;
mod keyframes;
mod link;
mod link_quality;
mod link_state_reports;
mod local_inputs;
mod local_room;
mod log;
mod nat64;
mod observer;
mod outbox;
mod pacing;
mod presses;
mod replay;
mod request;
mod rollback;
mod route;
mod save_schedule;
mod seat_events;
mod session;
mod snapshots;
mod sync_test;
#[cfg(feature = "udp")]
mod udp;

pub use checkpoint::Checkpoint;
pub use commands::Command;
pub use config::{ConfigError, SessionConfig};
pub use desync_dump::{DesyncDump, FrameState, MAX_RETAINED_STATE_BYTES};
pub use event::{Event, SessionError, SessionState, Transport, UnreachableCause};
#[cfg(feature = "tampering")]
pub use framelog_protocol::Upstream;
pub use framelog_protocol::{
    DatagramQueue, DecodeError, EndReason, Feature, FeatureSet, History, MAX_COMMAND_BYTES, MAX_DATAGRAM_BYTES,
    MAX_OUTCOME_BYTES, MAX_SNAPSHOT_STATE_BYTES, MissReason as MissedReason, Phase, Refusal, RoomId, RoomSettings,
    SeatSet, SeatStats, SettingsError, Slot as SeatInput,
};
#[cfg(feature = "udp")]
pub use getrandom::Error as RandomError;
pub use inputs::{FrameInputs, MissedSeats};
pub use local_inputs::InputError;
pub use observer::Observer;
pub use outbox::MAX_PENDING_COMMAND_COUNT;
pub use replay::{ReplaySession, SeekError, SegmentError};
pub use request::{AdvanceReport, Request, RequestSource};
pub use seat_events::SeatChange;
pub use session::{ActionError, JoinError, NetworkStats, Session};
pub use sync_test::{SyncTestError, SyncTestSession};
#[cfg(feature = "udp")]
pub use udp::{ConnectError, RegionReport, UdpSession, probe_region, probe_regions};
