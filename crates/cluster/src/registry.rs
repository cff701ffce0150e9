//! The server's part in the metadata group, and its nodes' access to it.
//!
//! Each server has one [`RegistryDriver`], off the event loops. A node sends it [`RegistryCommand`]s and gets
//! [`RegistryEvent`]s back. Thread 0 carries the group's datagrams.

mod closed_rooms;
mod driver;
mod events;
mod inline;
mod link;
mod survey;
mod sweep;
mod transport;
mod wal;

pub(crate) use closed_rooms::ClosedRooms;
pub use driver::{RegistryDriver, RegistryOutput};
pub use inline::InlineRegistry;
pub use link::{DrainState, RegistryCall, RegistryCommand, RegistryEvent};
pub(crate) use link::{RegistryLink, Requester};
pub use survey::unite_waits;
pub(crate) use sweep::Sweep;
pub(crate) use transport::{RegistryMessage, RegistryTransport};
pub use wal::RegistryWal;
