//! One replica of one room: the sequencer, the seats and delivery to clients, on top of the replicated log. No I/O.
//!
//! Every replica accepts connections and buffers inputs, so a successor can continue at once. Only the leader turns
//! inputs into entries, and only committed entries reach a client.

mod access;
mod checksums;
mod connection;
mod connection_table;
mod contact;
mod deadline;
mod host;
mod input_buffer;
mod message;
mod path;
mod resumption;
mod room;
mod schedule;
mod seats;
mod send_window;
mod sequencer;
mod spectator_limit;

pub use connection_table::CONNECTION_SERIAL_BITS;
pub use host::{Host, RoomCounters, TrafficClass};
pub use room::Room;
pub use schedule::TICK_PHASE_COUNT;
