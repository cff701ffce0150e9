//! The part of the checker that sees every event as it happens.

mod history;
mod player;
mod room;
mod sent_inputs;
mod sources;

pub(crate) use room::{RoomChecker, StreamContext};
