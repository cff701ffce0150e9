//! `framelog run`.

use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario file.
    scenario: PathBuf,
}

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    anyhow::bail!("cannot run {}: not implemented", arguments.scenario.display())
}
