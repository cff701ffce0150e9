//! Sessions against three production nodes, on virtual time.

mod cadence;
mod checksums;
mod delayed_spectators;
mod features;
mod history_files;
mod hostile_clients;
mod match_end;
mod match_features;
mod netcode;
mod offline;
mod player;
mod reconnect;
mod recovery;
mod results;
mod session_boundaries;
mod simulation_options;
mod situations;
mod slow_rooms;
mod snapshots;
mod throughput;
mod world;
