//! The JSON bodies of the HTTP API, for the server and for Rust callers. `openapi.json` describes the same shapes.

use std::net::SocketAddr;

use framelog_cluster::{ChecksumAgreement, ClusterStatus, CreatedRoom, RoomInfo, RoomState};
pub use framelog_cluster::{ClientAddressState, NodeLoad, NodeState, RoomPhase, SeatStatus};
pub use framelog_protocol::{EndReason, Feature};
use framelog_protocol::{Member, RoomSettings};
use serde::{Deserialize, Serialize};

/// The body of `POST /v1/rooms`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
pub struct CreateRoomRequest {
    pub seat_count: usize,
    pub tick_hz: u32,
    pub input_bytes: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub join_timeout_ms: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub frame_limit: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_wait_ms: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub frames_per_datagram: Option<u32>,
    /// Disjoint lists of seat indices that share one token.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seat_groups: Vec<Vec<usize>>,
    /// The zone that should hold the room's leader. It excludes `preferred_server_id`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub preferred_zone: Option<String>,
    /// The server that should lead the room.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub preferred_server_id: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reconnect_window_ms: Option<u32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub features: Vec<Feature>,
    /// Text that reaches the clients and the replay.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub metadata: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreateRoomResponse {
    pub room_id: String,
    /// Indexed by seat. The seats of one group have the same token.
    pub tokens: Vec<String>,
}

impl From<CreatedRoom> for CreateRoomResponse {
    fn from(room: CreatedRoom) -> Self {
        let find_token = |seat| room.tokens.iter().find(|token| token.seats.contains(seat));
        let tokens = (0..room.settings.seat_count).filter_map(find_token).map(|token| token.token.clone()).collect();
        Self { room_id: room.room_id.to_string(), tokens }
    }
}

/// The body of `POST /v1/rooms/{room_id}/spectator-tokens`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "a JSON object")]
pub struct SpectatorTokenRequest {
    pub delay_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpectatorTokenResponse {
    pub token: String,
}

/// The body of `POST /v1/rooms/{room_id}/commands`. Exactly one field is required.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
pub struct CommandRequest {
    pub payload: Option<String>,
    pub payload_base64: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandResponse {
    /// The frame that carries the command.
    pub frame: u32,
}

/// The body of `POST /v1/rooms/{room_id}/seats/{seat}/kick`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
pub struct KickRequest {
    /// Keeps a repeated request from kicking the player of a later backfill.
    pub generation: Option<u8>,
}

/// The body of `POST /v1/rooms/{room_id}/seats/{seat}/tokens`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "a JSON object")]
pub struct SeatTokenRequest {
    pub backfill: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatTokenResponse {
    pub token: String,
    pub generation: u8,
}

/// The outcome that more tokens submitted than any other. `frame` and `text` are `None` after a tie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeResponse {
    pub frame: Option<u32>,
    pub text: Option<String>,
    pub agreeing_seats: Vec<usize>,
    pub differing_seats: Vec<usize>,
    pub silent_seats: Vec<usize>,
}

/// One thread of one server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescription {
    pub server_id: u32,
    pub thread_index: u16,
    pub zone: String,
    pub client_address: SocketAddr,
    /// Present if the node advertises both families. `client_address` is then that of IPv4.
    pub secondary_client_address: Option<SocketAddr>,
    pub peer_address: SocketAddr,
}

impl From<&Member> for NodeDescription {
    fn from(member: &Member) -> Self {
        Self {
            server_id: member.id.node_id.server_id.0,
            thread_index: member.id.node_id.thread_index,
            zone: member.zone.to_string(),
            client_address: member.client_address.get_primary(),
            secondary_client_address: member.client_address.get_secondary(),
            peer_address: member.peer_address,
        }
    }
}

/// The query of `GET /v1/rooms`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ListRoomsRequest {
    pub cursor: Option<String>,
    pub state: Option<RoomPhase>,
    pub limit: Option<usize>,
    /// Return a page that may lack rooms, instead of status 503.
    pub allow_partial: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRoomsResponse {
    pub rooms: Vec<ListedRoom>,
    /// `None` on the last page.
    pub next_cursor: Option<String>,
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedRoom {
    pub room_id: String,
    /// `None` if neither a leader nor a result has shown it.
    pub state: Option<RoomPhase>,
}

/// The body of `POST /v1/results/read`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
pub struct ReadResultsRequest {
    pub cursor: Option<String>,
    pub limit: Option<usize>,
}

/// The flags are those of [`framelog_cluster::ResultPage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResultsResponse {
    pub rooms: Vec<RoomResponse>,
    pub next_cursor: String,
    pub has_more: bool,
    pub is_complete: bool,
    pub has_gap: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomResponse {
    pub room_id: String,
    pub state: RoomPhase,
    #[serde(flatten)]
    pub settings: RoomSettings,
    pub seats: Vec<SeatStatus>,
    pub seat_generations: Vec<u8>,
    pub frame_count: u32,
    pub leader: Option<NodeDescription>,
    pub replicas: Vec<NodeDescription>,
    pub desync: Option<Desync>,
    pub outcome: Option<OutcomeResponse>,
    pub result: Option<ResultResponse>,
}

/// The first frame at which the players' checksums differed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Desync {
    pub frame: u32,
    pub minority_seats: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultResponse {
    pub last_frame: Option<u32>,
    pub end_reason: EndReason,
    pub outcome: Option<OutcomeResponse>,
    /// 16 hexadecimal digits, because JavaScript numbers cannot hold 64 bits.
    pub history_hash: String,
    pub checksum_agreement: ChecksumAgreement,
    pub differing_seats: Vec<usize>,
    pub silent_seats: Vec<usize>,
    /// The last frame whose checksums were compared, if they all agreed.
    pub last_agreed_frame: Option<u32>,
    pub desync: Option<Desync>,
}

impl From<RoomInfo> for RoomResponse {
    fn from(room: RoomInfo) -> Self {
        let desync = room
            .desync
            .map(|desync| Desync { frame: desync.frame, minority_seats: desync.minority_seats.iter().collect() });
        let outcome = room.outcomes.as_ref().map(|tally| OutcomeResponse {
            frame: tally.outcome.as_ref().map(|outcome| outcome.frame),
            text: tally.outcome.as_ref().map(|outcome| outcome.text.clone()),
            agreeing_seats: tally.agreeing_seats.iter().collect(),
            differing_seats: tally.differing_seats.iter().collect(),
            silent_seats: tally.silent_seats.iter().collect(),
        });
        let (state, result) = match room.state {
            RoomState::Waiting => (RoomPhase::Waiting, None),
            RoomState::Running => (RoomPhase::Running, None),
            RoomState::Ended(result) => (RoomPhase::Ended, Some(result)),
        };
        let result = result.zip(room.get_checksum_verdict()).map(|(result, verdict)| ResultResponse {
            last_frame: result.last_frame,
            end_reason: result.reason,
            outcome: outcome.clone(),
            history_hash: format!("{:016x}", result.history_hash),
            checksum_agreement: verdict.agreement,
            differing_seats: verdict.differing_seats.iter().collect(),
            silent_seats: verdict.silent_seats.iter().collect(),
            last_agreed_frame: verdict.last_agreed_frame,
            desync: desync.clone(),
        });
        Self {
            room_id: room.room_id.to_string(),
            state,
            settings: room.settings,
            seats: room.seats,
            seat_generations: room.generations,
            frame_count: room.frame_count,
            leader: room.replicas.iter().find(|member| Some(member.id) == room.leader).map(NodeDescription::from),
            replicas: room.replicas.iter().map(NodeDescription::from).collect(),
            desync,
            outcome,
            result,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusResponse {
    pub server_id: u32,
    pub version: String,
    pub is_ready: bool,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub node: NodeDescription,
    pub state: NodeState,
    /// `None` if the node is down or did not answer in time.
    pub load: Option<NodeLoad>,
}

impl From<ClusterStatus> for StatusResponse {
    fn from(status: ClusterStatus) -> Self {
        let nodes = status.nodes.iter();
        Self {
            server_id: status.local.id.node_id.server_id.0,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            is_ready: status.is_ready,
            nodes: nodes
                .map(|node| NodeStatus { node: (&node.member).into(), state: node.state, load: node.load })
                .collect(),
        }
    }
}

/// The body of every response with a 4xx or 5xx status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorResponse {
    pub error: ErrorDetail,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorDetail {
    /// A constant identifier, such as `invalid_request` or `at_capacity`.
    pub code: String,
    pub message: String,
    /// The body field, header or path parameter that is invalid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
}
