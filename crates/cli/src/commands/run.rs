//! `framelog run`: plays a scenario against real server processes.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use framelog_runner::{ExternalCluster, PlayerNetwork, RunOptions, run_scenario, run_scenario_on_external_cluster};

use crate::options::{ReportOptions, ScenarioOptions, parse_address};
use crate::progress::ProgressDisplay;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioOptions,
    #[command(flatten)]
    report: ReportOptions,
    /// Save every event in this new or empty directory, for `framelog check`.
    #[arg(long, value_name = "DIRECTORY")]
    record: Option<PathBuf>,
    /// Keep the servers' logs and final metrics in this directory.
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "api")]
    logs: Option<PathBuf>,
    /// Start no servers, and use the cluster with these API addresses, separated by commas.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    api: Vec<SocketAddr>,
    /// The API key of the cluster at --api.
    #[arg(long, env = "FRAMELOG_API_KEY", value_name = "KEY", hide_env_values = true)]
    api_key: Option<String>,
    /// The faults that were done to the cluster at --api. The file is read when the run has ended.
    #[arg(long, value_name = "FILE", requires = "api")]
    timeline: Option<PathBuf>,
    /// Local addresses that the servers can reach. Each player gets one, and all share a few batched sockets.
    #[arg(long, value_name = "CIDR", default_value_t)]
    player_network: PlayerNetwork,
    /// More flags of `framelog serve` for each server.
    #[arg(last = true, value_name = "SERVER_FLAGS", conflicts_with = "api")]
    server_arguments: Vec<String>,
}

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (scenario, size) = arguments.scenario.load_scenario()?;
    arguments.report.check_directory()?;
    framelog_runner::install_signal_handlers()?;
    let mut display = ProgressDisplay::new(&scenario);
    let show_event = move |event| display.show_event(event);
    let options = RunOptions {
        program: std::env::current_exe()?,
        scenario,
        size,
        player_network: arguments.player_network,
        record_directory: arguments.record,
        log_directory: arguments.logs,
        server_arguments: arguments.server_arguments,
    };
    let report = if arguments.api.is_empty() {
        run_scenario(&options, show_event)?
    } else {
        let api_key = arguments.api_key.context("--api needs --api-key or FRAMELOG_API_KEY")?;
        let cluster = ExternalCluster { api_addresses: arguments.api, api_key, timeline_path: arguments.timeline };
        run_scenario_on_external_cluster(&options, &cluster, show_event)?
    };
    arguments.report.publish_report(&report)
}
