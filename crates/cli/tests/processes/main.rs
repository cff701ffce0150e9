//! Tests of the `framelog` binary with real processes, sockets and disks.
//!
//! They assert safety and progress, which hold on a machine of any speed. Limits on real time belong in scenarios.

mod action_log;
mod archive;
mod c_example;
mod cleanup;
mod commands;
mod delayed_session;
mod directory;
mod disk_faults;
mod disk_markers;
mod drains;
mod earlier_release;
mod faults;
mod fixed_ports;
mod history;
mod host_faults;
mod hostile_input;
mod hosts;
mod identity;
mod leader_preferences;
mod live_match;
mod match_features;
mod namespaces;
mod operator_actions;
mod player_networks;
mod recovery;
mod redundancy;
mod region;
mod render_loop;
mod restarts;
mod scheduling;
mod server_options;
mod sessions;
mod signals;
mod silent_dns;
mod slow_downlink;
mod slow_server;
mod snapshots;
mod stalls;
mod support;
mod whole_matches;
mod xdp;
