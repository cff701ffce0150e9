//! The client's sessions against three production nodes, on virtual time. The server's rules are tested in `crates/node/tests`.

mod cadence;
mod features;
mod local;
mod netcode;
mod offline;
mod paths;
mod replays;
mod session_boundaries;
mod simulation_options;
mod situations;
mod snapshots;
mod throughput;
