//! The record in a host's memory with which a restarted server proves that its disk is complete.
//!
//! A disk cannot show that it is no older copy of itself. So a server stores the extent of its logs in a [`Marker`]
//! after each sync and before any acknowledgement, and [`start_boot`] compares the restored logs with the host's markers.
//! A marker outlasts the process but not the kernel, and a backup of it proves nothing. See journal/recovery/disk-marker.md.
//!
//! This crate does no I/O. A server keeps each marker in a file on `tmpfs`, and simulations keep them in [`HostMemory`].

mod format;
mod host_memory;
mod marker;
mod verdict;

pub use host_memory::HostMemory;
pub use marker::{LogId, Marker, RestoredLog};
pub use verdict::{BootStart, DiskProof, Verdict, start_boot};
