//! `framelog load`: one load generator shard of a run on many machines.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use framelog_runner::{PlayerNetwork, RunDescription, RunEvent, ShardConfig, run_shard};
use framelog_scenario::convert_s_to_us;

use crate::options::{ScenarioOptions, parse_address};
use crate::progress::ProgressDisplay;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioOptions,
    /// API addresses of the cluster, separated by commas. Requests go to them in rotation.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address, required = true)]
    api: Vec<SocketAddr>,
    /// The cluster's API key.
    #[arg(long, env = "FRAMELOG_API_KEY", value_name = "KEY", hide_env_values = true)]
    api_key: String,
    /// Local addresses that the servers can reach. Each player gets one, and all share a few batched sockets.
    #[arg(long, value_name = "CIDR", default_value_t)]
    player_network: PlayerNetwork,
    /// This shard's index, from 0.
    #[arg(long, value_name = "INDEX")]
    shard_index: usize,
    /// The number of shards on all machines. Each uses one core.
    #[arg(long, value_name = "COUNT")]
    shard_count: usize,
    /// When warm-up starts, in seconds since 1970. It must be the same for all shards.
    #[arg(long, value_name = "SECONDS")]
    start_unix_s: f64,
    /// Write the shard's file for `framelog merge` here.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (scenario, size) = arguments.scenario.load_scenario()?;
    let output_path = arguments.output;
    let output_file = std::fs::File::options().create(true).append(true).open(&output_path);
    output_file.with_context(|| format!("cannot write {}", output_path.display()))?;
    let config = ShardConfig {
        run: RunDescription::new(&scenario, size, arguments.shard_count, convert_s_to_us(arguments.start_unix_s)),
        shard_index: arguments.shard_index,
        api_addresses: arguments.api,
        api_key: arguments.api_key,
        player_network: arguments.player_network,
        record_directory: None,
        output_path,
        region: None,
    };
    crate::allocator::disable_purging();
    let mut display = ProgressDisplay::new(&scenario);
    run_shard(&config, |progress| display.show_event(RunEvent::Progress(progress)))?;
    Ok(ExitCode::SUCCESS)
}
