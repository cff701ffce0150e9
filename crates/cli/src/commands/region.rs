//! `framelog region`: a test on many machines, each with one server and the players of the rooms that it leads.

use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use framelog_runner::{MachineOptions, RegionOptions, RegionPlan, RegionReport, install_signal_handlers, run_machine};

use crate::options::{ScenarioOptions, check_output_directory, parse_address};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run this machine's server, players and faults. All options but --index and the paths are the same everywhere.
    Run(Box<RunArguments>),
    /// Merge the files of all machines into one report.
    Merge(MergeArguments),
}

#[derive(clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    scenario: ScenarioOptions,
    /// The names or IPv4 addresses of all machines, separated by commas.
    #[arg(long, value_name = "HOST", value_delimiter = ',', value_parser = parse_host, required = true)]
    hosts: Vec<Ipv4Addr>,
    /// This machine's index in --hosts, from 0.
    #[arg(long)]
    index: usize,
    /// How long to wait for all machines, and then for all their servers to be ready.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    start_timeout_s: u32,
    /// The mean number of live rooms over all machines [default: the size's rooms / servers]
    #[arg(long, value_name = "COUNT")]
    rooms_per_machine: Option<u16>,
    /// The most rooms on a fault's target, whose players all cross the network afterwards. The others make up the total.
    #[arg(long, value_name = "COUNT", default_value_t = 75)]
    fault_target_rooms: usize,
    /// The event loops of each server [default: the size's cores_per_server]
    #[arg(long, value_name = "COUNT")]
    threads: Option<u16>,
    /// The load generator processes of each machine [default: the size's load_generator_cores / servers]
    #[arg(long, value_name = "COUNT")]
    shards: Option<u8>,
    /// The first UDP port for players. Servers use the ports from 100 above it, and the API and the coordinator the one 200 above it.
    #[arg(long, value_name = "PORT", default_value_t = 7700)]
    first_port: u16,
    /// The servers' secret, of 16 or more bytes.
    #[arg(long, env = "FRAMELOG_CLUSTER_SECRET", value_name = "SECRET", hide_env_values = true)]
    cluster_secret: String,
    /// The servers' API key, of 16 or more bytes.
    #[arg(long, env = "FRAMELOG_API_KEY", value_name = "KEY", hide_env_values = true)]
    api_key: String,
    /// Gets a new directory for the server's data, log and last metrics. The data is deleted after the run.
    #[arg(long, value_name = "DIRECTORY")]
    work_directory: PathBuf,
    /// Write this machine's file for `framelog region merge` here.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct MergeArguments {
    /// Files that `framelog region run` wrote.
    #[arg(value_name = "MACHINE_FILE", required = true)]
    machine_files: Vec<PathBuf>,
    /// Write the report as JSON to this file.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Plot the machines' time series as SVG in this file.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Write those series as CSV to this file, with a row for each machine and second.
    #[arg(long, value_name = "FILE")]
    series: Option<PathBuf>,
}

fn parse_host(text: &str) -> Result<Ipv4Addr, String> {
    match parse_address(&format!("{}:0", text.trim())).map(|address| address.ip()) {
        Ok(IpAddr::V4(ip)) => Ok(ip),
        _ => Err("expected an IPv4 address, or a name that resolves to one, without a port".into()),
    }
}

pub fn execute_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Run(arguments) => execute_run(*arguments).map(|()| ExitCode::SUCCESS),
        Command::Merge(arguments) => execute_merge(arguments),
    }
}

fn execute_run(arguments: RunArguments) -> anyhow::Result<()> {
    let (scenario, size) = arguments.scenario.load_scenario()?;
    check_output_directory("output", Some(&arguments.output))?;
    let region_options = RegionOptions {
        hosts: arguments.hosts,
        first_port: arguments.first_port,
        rooms_per_machine: arguments.rooms_per_machine.map(usize::from),
        thread_count: arguments.threads,
        shards_per_machine: arguments.shards.map(usize::from),
        fault_target_room_count: arguments.fault_target_rooms,
    };
    let machine_options = MachineOptions {
        program: std::env::current_exe()?,
        machine_index: arguments.index,
        start_timeout_us: u64::from(arguments.start_timeout_s) * 1_000_000,
        cluster_secret: arguments.cluster_secret,
        api_key: arguments.api_key,
        work_directory: arguments.work_directory,
        output_path: arguments.output,
    };
    install_signal_handlers()?;
    run_machine(&RegionPlan::new(&scenario, size, region_options)?, &machine_options)
}

fn execute_merge(arguments: MergeArguments) -> anyhow::Result<ExitCode> {
    let merged = RegionReport::merge_files(&arguments.machine_files)?;
    print!("{merged}");
    if let Some(path) = &arguments.report {
        write_text(path, serde_json::to_string_pretty(&merged)? + "\n")?;
    }
    if let Some(path) = &arguments.plot {
        write_text(path, merged.draw_plot()?)?;
    }
    if let Some(path) = &arguments.series {
        write_text(path, merged.format_series())?;
    }
    Ok(if merged.report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn write_text(path: &Path, text: String) -> anyhow::Result<()> {
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
