//! `framelog results`

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use framelog_server::api::ExpireResultsRequest;

use crate::api_client::ApiOptions;

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Delete results and replays on all servers before their retention ends. This cannot be undone.
    Expire {
        /// Those of the rooms that ended longer ago than this, such as 90s, 30m, 12h or 7d
        #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
        older_than: Duration,
        #[command(flatten)]
        api: ApiOptions,
    },
}

pub fn execute_command(Command::Expire { older_than, api }: Command) -> anyhow::Result<ExitCode> {
    let older_than_s =
        older_than.as_millis().div_ceil(1000).try_into().context("--older-than must be under 136 years")?;
    let body = serde_json::to_string(&ExpireResultsRequest { older_than_s })?;
    api.call_api::<ExpireResultsRequest>("/v1/results/expire", Some(body), TIMEOUT)?;
    let message =
        format!("The results that are over {older_than_s} s old have expired. Servers delete them in the background.");
    writeln!(std::io::stdout(), "{message}")?;
    Ok(ExitCode::SUCCESS)
}
