//! `framelog recover`

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use framelog_server::api::{ForgetResponse, RecoverRequest};

use crate::api_client::ApiOptions;

/// It exceeds the server's own timeout.
pub const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// The servers whose disks are destroyed. Those disks can never rejoin
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    lost_servers: Vec<u32>,
    /// Rebuild the registry from the servers' rooms alone, as if every log of it were lost
    #[arg(long)]
    discard_logs: bool,
    #[command(flatten)]
    api: ApiOptions,
}

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let request = RecoverRequest { lost_server_ids: arguments.lost_servers, discard_logs: arguments.discard_logs };
    let body = serde_json::to_string(&request)?;
    arguments.api.call_api::<ForgetResponse>("/v1/registry/recover", Some(body), TIMEOUT)?;
    _ = writeln!(std::io::stdout(), "The registry has a leader. A creation names any server that it still awaits.");
    Ok(ExitCode::SUCCESS)
}
