//! Options that several subcommands share.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use framelog_record::Report;
use framelog_scenario::{Scenario, Size, SizeName};

#[derive(clap::Args)]
pub struct ScenarioOptions {
    /// The scenario file.
    #[arg(value_name = "SCENARIO")]
    scenario_path: PathBuf,
    /// Which of the scenario's sizes to run: single_machine or cluster.
    #[arg(long, default_value = "single_machine")]
    size: SizeName,
}

impl ScenarioOptions {
    pub fn load_scenario(&self) -> anyhow::Result<(Scenario, Size)> {
        let path = &self.scenario_path;
        let scenario = Scenario::load(path).with_context(|| format!("invalid scenario {}", path.display()))?;
        let size = scenario.get_size(self.size);
        Ok((scenario, size))
    }
}

#[derive(clap::Args)]
pub struct ReportOptions {
    /// Write the report as JSON to this file.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

impl ReportOptions {
    /// Prints and saves `report`, and returns the exit status that it stands for.
    pub fn publish_report(&self, report: &Report) -> anyhow::Result<ExitCode> {
        println!("{report}");
        if let Some(path) = &self.report {
            report.write_json(path)?;
        }
        Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// Fails before a long run if the report could not be saved after it.
    pub fn check_directory(&self) -> anyhow::Result<()> {
        check_output_directory("report", self.report.as_deref())
    }
}

/// Fails if `path`, the output file of the option `flag`, is in a directory that does not exist.
pub fn check_output_directory(flag: &str, path: Option<&Path>) -> anyhow::Result<()> {
    match path.and_then(Path::parent).filter(|directory| !directory.as_os_str().is_empty() && !directory.is_dir()) {
        Some(directory) => anyhow::bail!("the directory of --{flag}, {}, does not exist", directory.display()),
        None => Ok(()),
    }
}

/// Resolves `HOST:PORT` to its IPv4 address.
pub fn parse_address(text: &str) -> Result<SocketAddr, String> {
    let mut addresses = text.to_socket_addrs().map_err(|error| format!("expected HOST:PORT: {error}"))?;
    addresses.find(SocketAddr::is_ipv4).ok_or_else(|| "the host has no IPv4 address".into())
}
