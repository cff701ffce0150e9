//! `framelog server list`, `drain`, `undrain` and `forget`

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use framelog_server::api::{
    CapacityResponse, DrainRequest, DrainResponse, ForgetResponse, ServerResponse, ServerState, ServersResponse,
};

use crate::api_client::ApiOptions;
use crate::table::format_table;

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each server's state and version, and what the cluster can admit or do without.
    List {
        #[command(flatten)]
        api: ApiOptions,
    },
    /// Move a server's rooms and replays to the others. Its process stays, and can then be stopped.
    Drain {
        /// The server's id
        server_id: u32,
        /// Only check that the other servers can do without it
        #[arg(long)]
        dry_run: bool,
        /// Drain although the other servers lack the capacity or the zones
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        api: ApiOptions,
    },
    /// Return a draining or drained server to service. For a drained one, --url must be its own API.
    Undrain {
        /// The server's id
        server_id: u32,
        #[command(flatten)]
        api: ApiOptions,
    },
    /// Declare the disk of a stopped server destroyed. That disk can never rejoin; the id may start with an empty one.
    Forget {
        /// The server's id
        server_id: u32,
        #[command(flatten)]
        api: ApiOptions,
    },
}

pub fn execute_command(command: Command) -> anyhow::Result<ExitCode> {
    let text = match command {
        Command::List { api } => {
            let (ServersResponse { servers, .. }, _) = api.clone().call_api("/v1/servers", None, TIMEOUT)?;
            let (CapacityResponse { live_rooms, admissible_rooms, removable_servers, .. }, _) =
                api.call_api("/v1/capacity", None, TIMEOUT)?;
            let header = ["SERVER", "ZONE", "STATE", "VERSION", "LEADS", "FOLLOWS", "WAITS FOR"];
            format!(
                "{}\nThe load equals {live_rooms} four-seat 60 Hz rooms. The cluster admits {admissible_rooms} more, or can do \
                 without {removable_servers} servers.",
                format_table(header, servers.iter().map(format_row))
            )
        }
        Command::Drain { server_id, dry_run, force, api } => {
            let body = serde_json::to_string(&DrainRequest { dry_run, force })?;
            let (DrainResponse { server, admissible_rooms_after }, _) =
                api.call_api(&format!("/v1/servers/{server_id}/drain"), Some(body), TIMEOUT)?;
            let state = match server.state {
                ServerState::Running => {
                    format!("would hand over {} replicas", server.led_rooms + server.followed_rooms)
                }
                _ => format!("is {}", describe_state(&server)),
            };
            let capacity = admissible_rooms_after.map(|count| format!(" The others then admit {count} more rooms."));
            format!("Server {server_id} {state}.{}", capacity.unwrap_or_default())
        }
        Command::Undrain { server_id, api } => {
            let (server, _): (ServerResponse, _) =
                api.call_api(&format!("/v1/servers/{server_id}/undrain"), Some(String::new()), TIMEOUT)?;
            format!("Server {server_id} was {}, and returns to service.", describe_state(&server))
        }
        Command::Forget { server_id, api } => forget_server(server_id, api)?,
    };
    // A closed pipe, as with `| head`, is not an error.
    _ = writeln!(std::io::stdout(), "{text}");
    Ok(ExitCode::SUCCESS)
}

fn forget_server(server_id: u32, api: ApiOptions) -> anyhow::Result<String> {
    let path = format!("/v1/servers/{server_id}/forget");
    let (response, _): (ForgetResponse, _) = api.call_api(&path, Some(String::new()), super::recover::TIMEOUT)?;
    let mut text = format!("The disk of server {server_id} is forgotten.");
    if response.unconfirmed_server_count > 0 {
        let ids = Vec::from_iter(response.unconfirmed_server_ids.iter().map(u32::to_string)).join(", ");
        let count = response.unconfirmed_server_count;
        text += &format!(" Servers that did not answer learn that from the registry: {count}, starting with {ids}.");
    }
    Ok(text)
}

pub fn describe_state(server: &ServerResponse) -> &'static str {
    match server.state {
        ServerState::Running if server.report.is_ready => "running",
        ServerState::Running => "not ready",
        ServerState::Draining => "draining",
        ServerState::Drained => "drained",
        ServerState::Down => "down",
        ServerState::Lost => "lost",
        ServerState::Forgotten => "forgotten",
    }
}

fn format_row(server: &ServerResponse) -> [String; 7] {
    let format_text = |text: &Option<String>| text.as_deref().unwrap_or("-").escape_debug().to_string();
    [
        server.server_id.to_string(),
        server.zone.escape_debug().to_string(),
        describe_state(server).into(),
        format_text(&server.report.version),
        server.led_rooms.to_string(),
        server.followed_rooms.to_string(),
        format_text(&server.report.drain_waits_for),
    ]
}
