//! Tests of the replicated log through its public API, on virtual time.

mod append_batches;
mod checker;
mod checkpoints;
mod deletions;
mod distant_zones;
mod election;
mod flushed_runs;
mod hostile_input;
mod late_boots;
mod log;
mod lone_logs;
mod losses;
mod lossy_links;
mod markers;
mod membership;
mod model;
mod node;
mod random;
mod recovery;
mod replication;
mod simulation;
mod storage;
mod world;
