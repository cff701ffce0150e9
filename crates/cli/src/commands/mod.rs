//! The subcommands. Each module has an `Arguments` type and an `execute_command` function.

mod check;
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
    /// Run a scenario on real server processes and check every frame.
    Run(run::Arguments),
    /// Run a scenario, or random clusters and faults, deterministically on virtual time.
    Simulate(simulate::Arguments),
    /// Check a record that a run saved, or export it for other checkers.
    Check(check::Arguments),
    /// Inspect or verify the replay file of an ended room.
    Replay(replay::Arguments),
}

pub fn execute_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Serve(arguments) => serve::execute_command(*arguments),
        Command::Status(arguments) => status::execute_command(arguments),
        Command::Run(arguments) => run::execute_command(arguments),
        Command::Simulate(arguments) => simulate::execute_command(arguments),
        Command::Check(arguments) => check::execute_command(arguments),
        Command::Replay(arguments) => replay::execute_command(arguments),
    }
}
