//! Runs the production node, WAL and client code on virtual time, with simulated disks, networks, clocks and CPUs.
//!
//! [`run_scenario`] runs a scenario file and yields the same report as a run on real processes. [`run_seed`] draws a
//! small cluster and a mix of faults from one number, checks invariants after every turn of every node, and then heals
//! the faults and checks liveness. Both replay exactly. `docs/internals/simulator.md` describes the models and their
//! limits.

mod address;
mod clock;
mod coverage;
mod cpu;
mod disk;
mod invariants;
mod load_shard;
mod network;
mod node_thread;
mod parallel;
mod pauses;
mod scenario_run;
mod seed;
mod server;
mod simulation;
#[cfg(test)]
mod simulation_tests;
mod trace;
mod usage;
mod wal_writer;

pub use coverage::Coverage;
pub use scenario_run::{RunOptions, RunOutcome, run_scenario};
pub use seed::{FIRST_VARIED_SEED, SeedOutcome, SeedSummary, draw_scenario, run_seed, run_seeds};
pub use trace::enable_trace;
pub use usage::{ServerFigures, ServerTable};
