//! The `framelog` binary. Each subcommand has one file in `commands`.

// Unlike the macros of `std`, these do not panic if the output is a closed pipe.
#[macro_use(eprintln)]
#[cfg_attr(feature = "lab", macro_use(print, println))]
extern crate anstream;

mod allocator;
mod api_client;
mod command_line;
mod commands;
#[cfg(feature = "lab")]
mod options;
#[cfg(feature = "lab")]
mod progress;
mod table;

use std::process::ExitCode;

use clap::Parser;

/// Exit status of a command that returns an error. Status 1 is reserved for a check that ran and failed.
const ERROR_EXIT_STATUS: u8 = 2;

/// A room service for rollback games.
#[derive(Parser)]
#[command(name = "framelog", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn run_command_line() -> anyhow::Result<ExitCode> {
    // Parsing takes milliseconds, in which process 1 of a container would lose a SIGTERM.
    if std::env::args_os().nth(1).is_some_and(|name| name == "serve") {
        framelog_server::ServerSignals::block_until_registered()?;
    }
    commands::execute_command(command_line::parse_arguments::<CommandLine>().command)
}

fn main() -> ExitCode {
    run_command_line().unwrap_or_else(|error| {
        framelog_server::print_error_line(&format!("error: {error:#}"));
        ExitCode::from(ERROR_EXIT_STATUS)
    })
}
