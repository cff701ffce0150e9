//! The JSON bodies of the HTTP API, for the server and for Rust callers. Their comments appear in `/openapi.json`.

mod report;
mod schemas;
mod servers;

use std::net::SocketAddr;

use framelog_cluster::{ChecksumAgreement, ClusterStatus, CreatedRoom, RoomInfo, RoomState};
pub use framelog_cluster::{ClientAddressState, NodeLoad, NodeState, RoomPhase, SeatStatus};
pub use framelog_protocol::{EndReason, Feature};
use framelog_protocol::{Member, RoomSettings, VerdictSource};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use self::report::{EventDetail, LeaderChangeReason, SeatQuality, TimelineEvent, TimelineResponse};
use self::report::{format_time, list_players, list_seat_quality};
pub use self::servers::*;

/// The body of `POST /v1/rooms`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
pub struct CreateRoomRequest {
    #[schemars(range(min = 1, max = 16))]
    pub seat_count: usize,
    #[schemars(range(min = 1, max = 120))]
    pub tick_hz: u32,
    /// The exact size of one seat's input. `seat_count * input_bytes` is at most 1024.
    #[schemars(range(min = 1, max = 128))]
    pub input_bytes: usize,
    /// When the match starts without the players who have not joined. The default is 30000.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(range(min = 1, max = 600_000))]
    pub join_timeout_ms: Option<u32>,
    /// The match ends after this many frames. The default and maximum is 4 hours at `tick_hz`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(range(min = 1, max = 1_728_000))]
    pub frame_limit: Option<u32>,
    /// The longest time after its due time for which a frame waits for a late input. The default is 200.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(range(min = 1, max = 200))]
    pub max_wait_ms: Option<u32>,
    /// With 2, frames are due in pairs, which halves the datagrams. That needs a `tick_hz` of at least 50.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(range(min = 1, max = 2))]
    pub frames_per_datagram: Option<u32>,
    /// Disjoint lists of seat indices that share one token.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seat_groups: Vec<Vec<usize>>,
    /// The zone that should hold the room's leader. It excludes `preferred_server_id`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(length(min = 1, max = 32))]
    pub preferred_zone: Option<String>,
    /// The server that should lead the room.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub preferred_server_id: Option<u32>,
    /// How long a seat is kept for a player who is not heard. The default is 20000.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(range(min = 3000, max = 600_000))]
    pub reconnect_window_ms: Option<u32>,
    /// The optional features that the room uses. A client that lacks one is refused.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schemars(with = "Vec<schemas::Feature>")]
    pub features: Vec<Feature>,
    /// Text that reaches the clients and the replay.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    #[schemars(length(max = framelog_protocol::MAX_METADATA_BYTES))]
    pub metadata: String,
    /// An opaque id for each seat, which the result repeats.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schemars(inner(length(min = 1, max = framelog_protocol::MAX_PLAYER_ID_BYTES)))]
    pub players: Vec<Box<str>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, expecting = "a JSON object")]
pub struct SpectatorTokenRequest {
    /// How far behind the players the server keeps the spectator.
    #[schemars(range(max = framelog_cluster::MAX_SPECTATOR_DELAY_MS))]
    pub delay_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SpectatorTokenResponse {
    pub token: String,
    /// Followed by a segment's index, this path on the API's port gives that segment with the same delay, without a key.
    #[serde(default)]
    pub segment_path: String,
}

/// The body of `POST /v1/rooms/{room_id}/commands`. Exactly one field is required.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
pub struct CommandRequest {
    pub payload: Option<String>,
    pub payload_base64: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CommandResponse {
    /// The frame that carries the command.
    pub frame: u32,
}

/// The body of `POST /v1/registry/recover`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, expecting = "a JSON object")]
pub struct RecoverRequest {
    pub lost_server_ids: Vec<u32>,
    pub discard_logs: bool,
}

/// The running servers have stored that the disks are destroyed. The others learn it from the registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ForgetResponse {
    pub unconfirmed_server_count: usize,
    /// The lowest 16.
    pub unconfirmed_server_ids: Vec<u32>,
}

/// The body of `POST /v1/rooms/{room_id}/seats/{seat}/kick`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
pub struct KickRequest {
    /// Keeps a repeated request from kicking the player of a later backfill.
    pub generation: Option<u8>,
}

/// The body of `POST /v1/rooms/{room_id}/seats/{seat}/tokens`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, expecting = "a JSON object")]
pub struct SeatTokenRequest {
    pub backfill: bool,
    /// The ids of a backfill's new players, one for each seat of the token.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub players: Vec<Box<str>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SeatTokenResponse {
    pub token: String,
    pub generation: u8,
}

/// The body of `POST /v1/rooms/{room_id}/verdict`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
pub struct VerdictRequest {
    /// The confirmed frame that decided the match, or 0.
    pub frame: u32,
    #[schemars(length(max = framelog_protocol::MAX_OUTCOME_BYTES))]
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RefereeTokenResponse {
    /// Takes the place of the API key in this room's `verdict` request.
    pub token: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutcomeSource {
    #[default]
    Players,
    Referee,
    Backend,
}

/// The verdict, or else the outcome that more tokens submitted than any other. `frame` and `text` are `None` after a tie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Outcome")]
pub struct OutcomeResponse {
    pub frame: Option<u32>,
    pub text: Option<String>,
    #[serde(default)]
    pub decided_by: OutcomeSource,
    pub agreeing_seats: Vec<usize>,
    pub differing_seats: Vec<usize>,
    pub silent_seats: Vec<usize>,
}

/// One thread of one server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Node")]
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ListRoomsRequest {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    #[schemars(with = "Option<schemas::RoomPhase>")]
    pub state: Option<RoomPhase>,
    /// The default is 1000.
    #[schemars(range(min = 1, max = framelog_cluster::MAX_PAGE_LIMIT))]
    pub limit: Option<usize>,
    /// Return a page that may lack rooms, instead of status 503.
    pub allow_partial: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "RoomPage")]
pub struct ListRoomsResponse {
    pub rooms: Vec<ListedRoom>,
    /// `None` on the last page.
    pub next_cursor: Option<String>,
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ListedRoom {
    pub room_id: String,
    /// `None` if neither a leader nor a result has shown it.
    #[schemars(with = "Option<schemas::RoomPhase>")]
    pub state: Option<RoomPhase>,
}

/// The body of `POST /v1/results/read`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
pub struct ReadResultsRequest {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The default is 1000.
    #[schemars(range(min = 1, max = framelog_cluster::MAX_PAGE_LIMIT))]
    pub limit: Option<usize>,
}

/// The body of `POST /v1/results/expire`, and of its response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
pub struct ExpireResultsRequest {
    pub older_than_s: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "ResultPage")]
pub struct ReadResultsResponse {
    pub rooms: Vec<RoomResponse>,
    /// The ids of rooms that were lost with their disks.
    pub lost_rooms: Vec<String>,
    /// Store it after processing the rooms.
    pub next_cursor: String,
    /// Further results can be read at once.
    pub has_more: bool,
    /// The registry has no retained result that this cursor has not returned.
    pub is_complete: bool,
    /// A room is lost, or a result may have expired before it was read.
    pub has_gap: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Room")]
pub struct RoomResponse {
    pub room_id: String,
    pub namespace: Option<String>,
    #[schemars(with = "schemas::RoomPhase")]
    pub state: RoomPhase,
    /// The backend has paused the room.
    #[serde(default)]
    pub is_paused: bool,
    #[serde(flatten)]
    #[schemars(with = "schemas::RoomSettings")]
    pub settings: RoomSettings,
    #[schemars(with = "Vec<schemas::SeatStatus>")]
    pub seats: Vec<SeatStatus>,
    pub seat_generations: Vec<u8>,
    #[serde(default)]
    pub metadata: String,
    #[serde(default)]
    pub players: Vec<Option<String>>,
    pub created_at: Option<String>,
    pub started_at: Option<String>,
    pub frame_count: u32,
    pub leader: Option<NodeDescription>,
    pub replicas: Vec<NodeDescription>,
    pub desync: Option<Desync>,
    pub outcome: Option<OutcomeResponse>,
    pub result: Option<ResultResponse>,
}

/// The first frame at which the players' checksums differed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Desync {
    pub frame: u32,
    pub minority_seats: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Result")]
pub struct ResultResponse {
    pub last_frame: Option<u32>,
    #[schemars(with = "schemas::EndReason")]
    pub end_reason: EndReason,
    pub outcome: Option<OutcomeResponse>,
    /// 16 hexadecimal digits, because JavaScript numbers cannot hold 64 bits.
    pub history_hash: String,
    #[schemars(with = "schemas::Agreement")]
    pub checksum_agreement: ChecksumAgreement,
    pub differing_seats: Vec<usize>,
    pub silent_seats: Vec<usize>,
    /// The last frame whose checksums were compared, if they all agreed.
    pub last_agreed_frame: Option<u32>,
    pub desync: Option<Desync>,
    #[serde(default)]
    pub metadata: String,
    #[serde(default)]
    pub players: Vec<Option<String>>,
    /// The times are in RFC 3339. They and `seat_quality` are `None` for a match that began before version 0.3.
    pub created_at: Option<String>,
    pub started_at: Option<String>,
    pub ended_at: Option<String>,
    pub seat_quality: Option<Vec<SeatQuality>>,
}

impl From<RoomInfo> for RoomResponse {
    fn from(room: RoomInfo) -> Self {
        let desync = room
            .desync
            .map(|desync| Desync { frame: desync.frame, minority_seats: desync.minority_seats.iter().collect() });
        let outcome = room.outcomes.as_ref().map(|tally| OutcomeResponse {
            frame: tally.outcome.as_ref().map(|outcome| outcome.frame),
            text: tally.outcome.as_ref().map(|outcome| outcome.text.clone()),
            decided_by: match room.get_verdict().map(|verdict| verdict.source) {
                None => OutcomeSource::Players,
                Some(VerdictSource::Referee) => OutcomeSource::Referee,
                Some(VerdictSource::Backend) => OutcomeSource::Backend,
            },
            agreeing_seats: tally.agreeing_seats.iter().collect(),
            differing_seats: tally.differing_seats.iter().collect(),
            silent_seats: tally.silent_seats.iter().collect(),
        });
        let (state, result) = match room.state {
            RoomState::Waiting => (RoomPhase::Waiting, None),
            RoomState::Running => (RoomPhase::Running, None),
            RoomState::Ended(result) => (RoomPhase::Ended, Some(result)),
        };
        let (report, players) = (room.report.as_ref(), list_players(&room));
        let created_at = report.map(|report| format_time(report, 0));
        let started_at = report.and_then(|report| Some(format_time(report, report.started_ms?)));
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
            metadata: room.metadata.to_string(),
            players: players.clone(),
            created_at: created_at.clone(),
            started_at: started_at.clone(),
            ended_at: report.and_then(|report| Some(format_time(report, report.ended_ms?))),
            seat_quality: report.map(list_seat_quality),
        });
        Self {
            room_id: room.room_id.to_string(),
            is_paused: room.is_paused(),
            namespace: (!room.namespace.is_empty()).then(|| room.namespace.into()),
            state,
            settings: room.settings,
            seats: room.seats,
            seat_generations: room.generations,
            metadata: room.metadata.into(),
            players,
            created_at,
            started_at,
            frame_count: room.frame_count,
            leader: room.replicas.iter().find(|member| Some(member.id) == room.leader).map(NodeDescription::from),
            replicas: room.replicas.iter().map(NodeDescription::from).collect(),
            desync,
            outcome,
            result,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Status")]
pub struct StatusResponse {
    pub server_id: u32,
    pub version: String,
    pub is_ready: bool,
    pub nodes: Vec<NodeStatus>,
    #[serde(default)]
    pub servers: Vec<ServerResponse>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub node: NodeDescription,
    #[schemars(with = "schemas::NodeState")]
    pub state: NodeState,
    /// `None` if the node is down or did not answer in time.
    #[schemars(with = "Option<schemas::NodeLoad>")]
    pub load: Option<NodeLoad>,
}

impl From<ClusterStatus> for StatusResponse {
    fn from(status: ClusterStatus) -> Self {
        let nodes = status.nodes.iter();
        Self {
            server_id: status.local.id.node_id.server_id.0,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            is_ready: status.is_ready,
            servers: Vec::new(),
            nodes: nodes
                .map(|node| NodeStatus { node: (&node.member).into(), state: node.state, load: node.load })
                .collect(),
        }
    }
}

/// The body of every response with a 4xx or 5xx status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Error")]
pub struct ErrorResponse {
    pub error: ErrorDetail,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ErrorDetail {
    /// A constant identifier, such as `invalid_request` or `at_capacity`.
    pub code: String,
    pub message: String,
    /// The body field, header or path parameter that is invalid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
}
