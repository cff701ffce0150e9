//! The JSON bodies under `/v1/servers` and `/v1/capacity`.

pub use framelog_cluster::ServerState;
use framelog_cluster::{ServerList, ServerSummary};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Problem {
    pub cause: String,
    pub fix: String,
}

/// What a server says about itself. Servers of different versions exchange it as JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct ServerReport {
    /// `None` if the server has not answered.
    pub version: Option<String>,
    pub is_ready: bool,
    /// A signal has made the server drain, so it exits afterwards.
    pub is_stopping: bool,
    /// What a draining server has yet to hand over.
    pub drain_waits_for: Option<String>,
    pub problems: Vec<Problem>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ServerResponse {
    pub server_id: u32,
    pub zone: String,
    #[schemars(with = "super::schemas::ServerState")]
    pub state: ServerState,
    pub led_rooms: u32,
    pub followed_rooms: u32,
    #[serde(flatten)]
    pub report: ServerReport,
}

impl From<&ServerSummary> for ServerResponse {
    fn from(server: &ServerSummary) -> Self {
        Self {
            server_id: server.server_id.0,
            zone: server.zone.to_string(),
            state: server.state,
            led_rooms: server.sum_nodes(|node| node.load.led_room_count),
            followed_rooms: server.sum_nodes(|node| node.load.followed_room_count),
            report: server.report.as_deref().and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ServersResponse {
    pub servers: Vec<ServerResponse>,
    /// Those of the cluster as a whole.
    pub problems: Vec<Problem>,
}

/// The body of `POST /v1/servers/{server_id}/drain`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, expecting = "a JSON object")]
pub struct DrainRequest {
    pub dry_run: bool,
    /// Drain although the other servers lack the capacity or the zones.
    pub force: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DrainResponse {
    pub server: ServerResponse,
    /// `None` if the drain was forced, or had begun before.
    pub admissible_rooms_after: Option<u64>,
}

/// The rooms are counted in four-seat 60 Hz rooms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CapacityResponse {
    pub live_rooms: u64,
    pub admissible_rooms: u64,
    pub running_servers: usize,
    pub removable_servers: usize,
    pub removable_server_ids: Vec<u32>,
    /// False while a server is down or has not answered.
    pub is_complete: bool,
}

impl From<&ServerList> for CapacityResponse {
    fn from(servers: &ServerList) -> Self {
        let removable_server_ids = Vec::from_iter(servers.list_removable_servers().iter().map(|id| id.0));
        Self {
            live_rooms: servers.count_live_rooms(),
            admissible_rooms: servers.count_admissible_rooms(),
            running_servers: servers.iter_running().count(),
            removable_servers: removable_server_ids.len(),
            removable_server_ids,
            is_complete: servers.find_silent_server().is_none(),
        }
    }
}
