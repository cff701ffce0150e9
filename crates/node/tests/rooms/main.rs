//! The server's rules for a room, on three nodes with real client sessions, on virtual time.

mod catch_up;
mod checksum_delivery;
mod checksums;
mod delayed_spectators;
mod history_files;
mod hostile_clients;
mod lost_rooms;
mod mass_failover;
mod match_end;
mod match_features;
mod overload;
mod reconnect;
mod recovery;
mod repeated_cuts;
mod reports;
mod results;
mod segments;
mod slow_rooms;
mod supervision;
