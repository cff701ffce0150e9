//! The load generator: rooms, players and spectators behind emulated links, without I/O.
//!
//! The process runner and the simulator drive the same [`Population`] through [`PopulationIo`]. All times are
//! microseconds of scenario time, which is 0 at the start of warm-up.

mod analog_stick;
mod app;
mod backend;
mod client;
mod clock;
mod game;
mod io;
mod network;
mod observer;
mod population;
mod presses;
mod room;
mod room_request;
mod script;
mod servers;
mod tampering;
mod timer_wheel;

pub use io::{PopulationIo, SocketId};
pub use population::{Population, PopulationConfig, Progress, RealTimePopulation};
pub use presses::PressCounts;
pub use room_request::RoomRequest;
