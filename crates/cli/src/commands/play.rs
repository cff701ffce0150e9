//! `framelog play`: the playable demo page on a local cluster.

use std::path::PathBuf;
use std::process::ExitCode;

use framelog_playground::{PlaygroundOptions, run_playground};

#[derive(clap::Args)]
pub struct Arguments {
    /// The page that `npm run build` in web/ produces.
    #[arg(long, default_value = "web/site", value_name = "DIRECTORY")]
    site: PathBuf,
    /// The loopback port of the page; 0 picks a free one.
    #[arg(long, default_value_t = 7500)]
    port: u16,
    /// The length of a match.
    #[arg(long, default_value_t = 180, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..=3600))]
    match_duration_s: u32,
}

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    framelog_runner::install_signal_handlers()?;
    let Arguments { site: site_directory, port, match_duration_s } = arguments;
    let options = PlaygroundOptions { program: std::env::current_exe()?, site_directory, port, match_duration_s };
    run_playground(options, |address| println!("Open http://{address}/ to play. Ctrl-C stops the servers."))?;
    Ok(ExitCode::SUCCESS)
}
