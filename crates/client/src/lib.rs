//! The framelog client: joins a room with a token, predicts, rolls back and follows failover.

mod config;
mod event;
mod inputs;
mod observer;
mod request;
mod session;

pub use config::{ConfigError, SessionConfig};
pub use event::{Event, Refusal, SessionError, SessionState};
pub use framelog_protocol::{DatagramQueue, MAX_DATAGRAM_BYTES, RoomId, RoomSettings, SeatSet};
pub use inputs::{FrameInputs, MissedReason, MissedSeats, SeatInput};
pub use observer::Observer;
pub use request::{AdvanceReport, Request, RequestSource};
pub use session::{Checkpoint, InputError, JoinError, Session};
