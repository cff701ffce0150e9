//! Fuzz targets for everything that parses untrusted bytes, and the in-memory cluster that they attack.
//!
//! `cargo test` runs each target on seeded mutations of its corpus. `fuzz/` runs the same targets under libFuzzer.

mod mutation;
mod raw_client;
mod targets;
mod test_cluster;

pub use mutation::mutate_bytes;
pub use raw_client::{RawClient, encode_upstream};
pub use targets::{TARGETS, Target, find_target};
pub use test_cluster::{Datagram, HOSTILE_SEAT, INPUT_BYTES, Player, TestCluster, get_client_address};
