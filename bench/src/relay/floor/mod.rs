//! The floor: the least that a server can do for a steady room, with real I/O.
//!
//! It opens encrypted inputs, closes frames, replicates them in batches, commits on two of three `fdatasync` calls,
//! defers unchanged frames and seals the deliveries. It has no elections, deadlines, seats, time sync or resending.

mod client;
mod server;
mod wal;
mod wire;

pub use client::FloorClient;
pub use server::run_floor_server;

/// A player's input changes ten times a second, as in scenario.toml.
pub const FRAMES_PER_INPUT: u32 = 6;
