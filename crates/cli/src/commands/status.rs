//! `framelog status`

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use framelog_server::api::{ClientAddressState, NodeState, NodeStatus, ServerResponse, StatusResponse};

use crate::api_client::ApiOptions;
use crate::table::format_table;

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiOptions,
    /// Print the API's JSON instead of a table
    #[arg(long)]
    json: bool,
}

/// Exits with status 1 if the server is not ready.
pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (status, body): (StatusResponse, _) = arguments.api.call_api("/v1/status", None, TIMEOUT)?;
    // A closed pipe, as with `| head`, is not an error.
    _ = writeln!(std::io::stdout(), "{}", if arguments.json { body } else { format_status(&status) });
    Ok(ExitCode::from(u8::from(!status.is_ready)))
}

fn format_row(status: &NodeStatus, servers: &[ServerResponse]) -> [String; 7] {
    let address_state = status.load.unwrap_or_default().client_address_state;
    let state = match status.state {
        NodeState::Alive if address_state == ClientAddressState::Unreachable => "unreachable for players",
        NodeState::Alive if address_state == ClientAddressState::Duplicate => "duplicate address",
        NodeState::Alive if status.load.is_some_and(|load| !load.is_accepting_rooms) => "not accepting",
        NodeState::Alive if status.load.is_some_and(|load| load.is_slow) => "slow",
        NodeState::Alive => "alive",
        NodeState::Draining => "draining",
        NodeState::Down => {
            let server = servers.iter().find(|server| server.server_id == status.node.server_id);
            server.filter(|server| server.report.version.is_none()).map_or("down", super::servers::describe_state)
        }
    };
    let counts = status.load.map(|load| [load.led_room_count, load.followed_room_count, load.room_capacity]);
    let [led, followed, capacity] =
        counts.map_or(["-"; 3].map(String::from), |counts| counts.map(|count| count.to_string()));
    let node = &status.node;
    let (name, zone) = (format!("{}.{}", node.server_id, node.thread_index), node.zone.escape_debug().to_string());
    [name, zone, node.client_address.to_string(), state.into(), led, followed, capacity]
}

fn format_status(status: &StatusResponse) -> String {
    let header = ["NODE", "ZONE", "ADDRESS", "STATE", "LEADS", "FOLLOWS", "CAPACITY"];
    let room_count: u32 = status.nodes.iter().filter_map(|node| Some(node.load?.led_room_count)).sum();
    format!(
        "{}\n{room_count} live rooms. {} {} of {} nodes are down. Server {} (version {}) is {}.",
        format_table(header, status.nodes.iter().map(|node| format_row(node, &status.servers))),
        match status.nodes.iter().filter(|node| node.load.is_some_and(|load| load.is_accepting_rooms)).count() {
            0 => "No node accepts more: the cluster is full or unavailable.".to_owned(),
            node_count => format!("{node_count} nodes accept more."),
        },
        status.nodes.iter().filter(|node| node.state == NodeState::Down).count(),
        status.nodes.len(),
        status.server_id,
        status.version,
        if status.is_ready { "ready" } else { "not ready" }
    )
}
