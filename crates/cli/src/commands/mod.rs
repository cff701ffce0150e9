//! The subcommands. Each module has an `Arguments` type and an `execute_command` function.

mod check;
mod cluster;
mod demo;
mod internal;
mod load;
mod merge;
mod play;
mod region;
mod replay;
mod run;
mod serve;
mod simulate;
mod status;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one server of a cluster.
    Serve(Box<serve::Arguments>),
    /// Show a cluster's servers and their load.
    Status(status::Arguments),
    /// Play matches on three local servers, kill a leader, and check that nothing is lost.
    Demo(demo::Arguments),
    /// Run a local cluster for your own game until Ctrl-C.
    Cluster(cluster::Arguments),
    /// Serve the playable demo page on a local cluster; web/play builds the page first.
    Play(play::Arguments),
    /// Run a scenario on real server processes and check every frame.
    Run(run::Arguments),
    /// Run a scenario, or random clusters and faults, deterministically on virtual time.
    Simulate(simulate::Arguments),
    /// Check a record that a run saved, or export it for other checkers.
    Check(check::Arguments),
    /// Inspect or verify the replay file of an ended room.
    Replay(replay::Arguments),
    /// Run one load generator shard of a scenario that spans many machines.
    Load(load::Arguments),
    /// Check the shards of a run against its fault timeline, and merge them into one report.
    Merge(merge::Arguments),
    /// Run a scenario on many machines, each with one server and the players of its rooms.
    #[command(subcommand)]
    Region(region::Command),
    #[command(flatten)]
    Internal(internal::Command),
}

pub fn execute_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Serve(arguments) => serve::execute_command(*arguments),
        Command::Status(arguments) => status::execute_command(arguments),
        Command::Demo(arguments) => demo::execute_command(arguments),
        Command::Cluster(arguments) => cluster::execute_command(arguments),
        Command::Play(arguments) => play::execute_command(arguments),
        Command::Load(arguments) => load::execute_command(arguments),
        Command::Merge(arguments) => merge::execute_command(arguments),
        Command::Region(command) => region::execute_command(command),
        Command::Internal(command) => internal::execute_command(command),
        Command::Run(arguments) => run::execute_command(arguments),
        Command::Simulate(arguments) => simulate::execute_command(arguments),
        Command::Check(arguments) => check::execute_command(arguments),
        Command::Replay(arguments) => replay::execute_command(arguments),
    }
}
