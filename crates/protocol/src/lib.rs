//! Wire types, log entries, tokens and packet encryption shared by servers and clients. No I/O.

mod chain;
mod codec;
mod datagram_queue;
mod identity;
mod settings;

pub use chain::{INITIAL_CHAIN_HASH, extend_chain_hash};
pub use codec::{DecodeError, Reader, Writer, get_varint_size};
pub use datagram_queue::{DatagramQueue, MAX_DATAGRAM_BYTES};
pub use identity::{BootId, Grant, Member, MemberId, NodeId, RoomId, SeatSet, ServerId, SessionId, Zone};
pub use settings::*;
