//! `framelog status`

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail};
use framelog_server::api::{ClientAddressState, ErrorResponse, NodeState, NodeStatus, StatusResponse};
use framelog_server::{Secret, read_secrets};
use ureq::tls::{RootCerts, TlsConfig};

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// HTTP API of any server of the cluster. HTTPS trusts the system's certificates, or those in SSL_CERT_FILE
    #[arg(long, env = "FRAMELOG_API_URL", default_value = "http://127.0.0.1:7900")]
    url: String,
    /// Bearer key of that API
    #[arg(long, env = "FRAMELOG_API_KEY", value_name = "KEY", hide_env_values = true)]
    api_key: Option<Secret>,
    /// File with the bearer key
    #[arg(long, env = "FRAMELOG_API_KEY_FILE", value_name = "FILE")]
    api_key_file: Option<PathBuf>,
    /// Print the API's JSON instead of a table
    #[arg(long)]
    json: bool,
}

/// Exits with status 1 if the server is not ready.
pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let api_keys = read_secrets("api-key", [(arguments.api_key, arguments.api_key_file)])?;
    let scheme = if arguments.url.contains("://") { "" } else { "http://" };
    let url = format!("{scheme}{}/v1/status", arguments.url.trim_end_matches('/'));
    let config = ureq::config::Config::builder().http_status_as_error(false).timeout_global(Some(TIMEOUT)).proxy(None);
    #[allow(deprecated, reason = "the gateway uses ring, and rustls cannot choose between two providers")]
    let tls_config =
        TlsConfig::builder().unversioned_rustls_crypto_provider(rustls::crypto::ring::default_provider().into());
    let config = config.tls_config(tls_config.root_certs(RootCerts::PlatformVerifier).build());
    let request =
        config.build().new_agent().get(&url).header("Authorization", format!("Bearer {}", api_keys[0].get_text()));
    let mut response = request.call().with_context(|| format!("cannot reach {url}"))?;
    let body = response.body_mut().read_to_string()?;
    if !response.status().is_success() {
        let message = serde_json::from_str::<ErrorResponse>(&body).map(|body| body.error.message);
        bail!(
            "{url} answered {}: {}",
            response.status(),
            message.unwrap_or_else(|_| "it is not a framelog API".into())
        );
    }
    let status: StatusResponse = serde_json::from_str(&body).with_context(|| format!("{url} is not a framelog API"))?;
    // A closed pipe, as with `| head`, is not an error.
    _ = writeln!(std::io::stdout(), "{}", if arguments.json { body } else { format_table(&status) });
    Ok(ExitCode::from(u8::from(!status.is_ready)))
}

fn format_row(status: &NodeStatus) -> [String; 7] {
    let address_state = status.load.unwrap_or_default().client_address_state;
    let state = match status.state {
        NodeState::Alive if address_state == ClientAddressState::Unreachable => "unreachable for players",
        NodeState::Alive if address_state == ClientAddressState::Duplicate => "duplicate address",
        NodeState::Alive if status.load.is_some_and(|load| !load.is_accepting_rooms) => "not accepting",
        NodeState::Alive if status.load.is_some_and(|load| load.is_slow) => "slow",
        NodeState::Alive => "alive",
        NodeState::Draining => "draining",
        NodeState::Down => "down",
    };
    let counts = status.load.map(|load| [load.led_room_count, load.followed_room_count, load.room_capacity]);
    let [led, followed, capacity] =
        counts.map_or(["-"; 3].map(String::from), |counts| counts.map(|count| count.to_string()));
    let node = &status.node;
    let (name, zone) = (format!("{}.{}", node.server_id, node.thread_index), node.zone.escape_debug().to_string());
    [name, zone, node.client_address.to_string(), state.into(), led, followed, capacity]
}

fn format_table(status: &StatusResponse) -> String {
    let header = ["NODE", "ZONE", "ADDRESS", "STATE", "LEADS", "FOLLOWS", "CAPACITY"].map(String::from);
    let rows: Vec<_> = [header].into_iter().chain(status.nodes.iter().map(format_row)).collect();
    let widths: [usize; 7] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let format_line = |row: &[String; 7]| {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        line.trim_end().to_owned() + "\n"
    };
    let room_count: u32 = status.nodes.iter().filter_map(|node| Some(node.load?.led_room_count)).sum();
    format!(
        "{}\n{room_count} live rooms. {} {} of {} nodes are down. Server {} (version {}) is {}.",
        rows.iter().map(format_line).collect::<String>(),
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
