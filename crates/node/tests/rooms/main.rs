//! The server's rules for a room, on three nodes with real client sessions, on virtual time.

mod checksums;
mod delayed_spectators;
mod history_files;
mod hostile_clients;
mod match_end;
mod match_features;
mod reconnect;
mod recovery;
mod results;
mod slow_rooms;
