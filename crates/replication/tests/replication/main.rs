//! Tests of the replicated log through its public API, on virtual time.

mod append_batches;
mod checker;
mod checkpoints;
mod distant_zones;
mod election;
mod flushed_runs;
mod forgotten_epochs;
mod hostile_input;
mod known_issues;
mod log;
mod lone_logs;
mod lossy_links;
mod membership;
mod model;
mod node;
mod random;
mod recovery;
mod replication;
mod sessions;
mod simulation;
mod storage;
mod world;
