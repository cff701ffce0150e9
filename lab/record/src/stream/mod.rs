//! The part of the checker that sees every event as it happens.

mod attempts;
mod commands;
mod history;
mod player;
mod room;
mod sent_inputs;
mod sources;
mod stalls;

pub(crate) use room::{RoomChecker, StreamContext};
pub use stalls::MAX_UNRECORDED_JITTER_US;
