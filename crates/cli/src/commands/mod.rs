//! The subcommands. Each module has an `Arguments` type and an `execute_command` function.

#[cfg(feature = "lab")]
mod check;
#[cfg(feature = "lab")]
mod cluster;
#[cfg(feature = "lab")]
mod demo;
mod desync;
mod doctor;
#[cfg(feature = "lab")]
mod internal;
#[cfg(feature = "lab")]
mod load;
#[cfg(feature = "lab")]
mod merge;
#[cfg(feature = "lab")]
mod play;
mod probe;
mod recover;
#[cfg(feature = "lab")]
mod region;
mod replay;
mod results;
mod room;
#[cfg(feature = "lab")]
mod run;
mod serve;
mod servers;
#[cfg(feature = "lab")]
mod simulate;
mod status;
mod webhooks;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one server of a cluster.
    Serve(Box<serve::Arguments>),
    /// Show a cluster's servers and their load.
    Status(status::Arguments),
    /// Measure the round trip and the loss to regions, and list the nearest first.
    Probe(probe::Arguments),
    /// Create a room on a running cluster.
    #[command(subcommand)]
    Room(room::Command),
    /// Name each problem of a cluster, with its cause and its fix.
    Doctor(doctor::Arguments),
    /// List, drain, undrain or forget a cluster's servers.
    #[command(subcommand)]
    Server(servers::Command),
    /// Resume room creation after most of the registry's voters are gone for good.
    Recover(recover::Arguments),
    /// Manage the stored results and replays of a cluster.
    #[command(subcommand)]
    Results(results::Command),
    /// Post a signed event to your backend for each room's start and end.
    Webhooks(webhooks::Arguments),
    /// Play matches on three local servers, kill a leader, and check that nothing is lost.
    #[cfg(feature = "lab")]
    Demo(demo::Arguments),
    /// Run a local cluster for your own game until Ctrl-C.
    #[cfg(feature = "lab")]
    Cluster(cluster::Arguments),
    /// Serve the playable demo page on a local cluster; web/play builds the page first.
    #[cfg(feature = "lab")]
    Play(play::Arguments),
    /// Run a scenario on real server processes and check every frame.
    #[cfg(feature = "lab")]
    Run(run::Arguments),
    /// Run a scenario, or random clusters and faults, deterministically on virtual time.
    #[cfg(feature = "lab")]
    Simulate(simulate::Arguments),
    /// Check a record that a run saved, or export it for other checkers.
    #[cfg(feature = "lab")]
    Check(check::Arguments),
    /// Inspect or verify the replay file of an ended room.
    Replay(replay::Arguments),
    /// Compare the states that two games have dumped after a desync.
    #[command(subcommand)]
    Desync(desync::Command),
    /// Run one load generator shard of a scenario that spans many machines.
    #[cfg(feature = "lab")]
    Load(load::Arguments),
    /// Check the shards of a run against its fault timeline, and merge them into one report.
    #[cfg(feature = "lab")]
    Merge(merge::Arguments),
    /// Run a scenario on many machines, each with one server and the players of its rooms.
    #[command(subcommand)]
    #[cfg(feature = "lab")]
    Region(region::Command),
    #[command(flatten)]
    #[cfg(feature = "lab")]
    Internal(internal::Command),
}

pub fn execute_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Serve(arguments) => serve::execute_command(*arguments),
        Command::Probe(arguments) => probe::execute_command(arguments),
        Command::Room(command) => room::execute_command(command),
        Command::Results(command) => results::execute_command(command),
        Command::Webhooks(arguments) => webhooks::execute_command(arguments),
        Command::Doctor(arguments) => doctor::execute_command(arguments),
        Command::Server(command) => servers::execute_command(command),
        Command::Status(arguments) => status::execute_command(arguments),
        Command::Recover(arguments) => recover::execute_command(arguments),
        #[cfg(feature = "lab")]
        Command::Demo(arguments) => demo::execute_command(arguments),
        #[cfg(feature = "lab")]
        Command::Cluster(arguments) => cluster::execute_command(arguments),
        #[cfg(feature = "lab")]
        Command::Play(arguments) => play::execute_command(arguments),
        #[cfg(feature = "lab")]
        Command::Load(arguments) => load::execute_command(arguments),
        #[cfg(feature = "lab")]
        Command::Merge(arguments) => merge::execute_command(arguments),
        #[cfg(feature = "lab")]
        Command::Region(command) => region::execute_command(command),
        #[cfg(feature = "lab")]
        Command::Internal(command) => internal::execute_command(command),
        #[cfg(feature = "lab")]
        Command::Run(arguments) => run::execute_command(arguments),
        #[cfg(feature = "lab")]
        Command::Simulate(arguments) => simulate::execute_command(arguments),
        #[cfg(feature = "lab")]
        Command::Check(arguments) => check::execute_command(arguments),
        Command::Desync(command) => desync::execute_command(command),
        Command::Replay(arguments) => replay::execute_command(arguments),
    }
}
