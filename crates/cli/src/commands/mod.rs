//! The subcommands. Each module has an `Arguments` type and an `execute_command` function.

mod run;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a scenario on real server processes and check every frame.
    Run(run::Arguments),
}

pub fn execute_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Run(arguments) => run::execute_command(arguments),
    }
}
