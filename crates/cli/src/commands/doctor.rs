//! `framelog doctor`

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use framelog_server::api::{Problem, ServersResponse};

use crate::api_client::ApiOptions;

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiOptions,
}

/// Exits with status 1 if there is a problem.
pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (ServersResponse { servers, problems }, _) = arguments.api.call_api("/v1/servers", None, TIMEOUT).context(
        "cannot ask the cluster; --url must be the --api-listen address of a running server, and the key one of its own",
    )?;
    let format_problem = |subject: &str, Problem { cause, fix }: &Problem| format!("{subject}: {cause}\n  Fix: {fix}");
    let mut lines = Vec::from_iter(problems.iter().map(|problem| format_problem("Cluster", problem)));
    for server in &servers {
        let subject = format!("Server {}", server.server_id);
        lines.extend(server.report.problems.iter().map(|problem| format_problem(&subject, problem)));
    }
    // A closed pipe, as with `| head`, is not an error.
    _ = writeln!(std::io::stdout(), "{}", if lines.is_empty() { "No problem found.".into() } else { lines.join("\n") });
    Ok(ExitCode::from(u8::from(!lines.is_empty())))
}
