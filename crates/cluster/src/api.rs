//! The requests that any node answers on behalf of the whole cluster, and their responses.

use framelog_protocol::{
    ControlError, EndReason, LeaderPreference, Member, MemberId, Phase, RoomId, RoomSettings, SeatSet, ServerAddress,
};
use serde::{Deserialize, Serialize};

use crate::{FeedCursor, NodeLoad, OutcomeTally};

use crate::LocalRoom;
use crate::verdict::StoredChecksums;

pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;
pub const MAX_SPECTATOR_DELAY_MS: u32 = 3_600_000;
/// The most rooms or results in one page.
pub const MAX_PAGE_LIMIT: usize = 10_000;

/// A request of the room API. Each gets exactly one [`ApiResponse`], within 4 s.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ApiRequest {
    /// Answered with [`ApiResponse::Created`] once entry 0 of the room is committed.
    CreateRoom {
        settings: RoomSettings,
        /// Disjoint sets of seats that share one token. Every other seat gets its own token.
        seat_groups: Vec<SeatSet>,
        idempotency_key: Option<String>,
        /// A repeated request may name another one, which has no effect.
        leader_preference: Option<LeaderPreference>,
        metadata: String,
    },
    /// Answered with [`ApiResponse::Room`].
    InspectRoom { room_id: RoomId },
    /// Answered with [`ApiResponse::Room`] once the end is committed. Ending an ended room succeeds.
    EndRoom { room_id: RoomId },
    /// Answered with [`ApiResponse::SpectatorToken`].
    CreateSpectatorToken { room_id: RoomId, delay_ms: u32 },
    /// Answered with [`ApiResponse::CommandConfirmed`]. Requests with one `idempotency_key` are one command.
    SendCommand { room_id: RoomId, payload: Vec<u8>, idempotency_key: Option<String> },
    /// Answered with [`ApiResponse::Room`] once `generation` of the seat, by default its current one, is closed.
    KickSeat { room_id: RoomId, seat: usize, generation: Option<u8> },
    /// Answered with [`ApiResponse::SeatToken`]. A backfill gives a closed seat to a new player.
    CreateSeatToken { room_id: RoomId, seat: usize, is_backfill: bool },
    /// Answered with [`ApiResponse::ReplayChunk`]: the bytes of the replay file from `offset`.
    ReadReplay { room_id: RoomId, offset: u64 },
    /// Like [`Self::ReadReplay`], for the longest committed prefix of a lost room.
    ReadPartialReplay { room_id: RoomId, offset: u64 },
    /// Answered with [`ApiResponse::Status`].
    GetStatus,
    /// Like [`Self::GetStatus`] without [`ClusterStatus::nodes`], for which every node would be asked.
    GetLocalStatus,
    /// Answered with [`ApiResponse::Rooms`]: up to `limit` rooms with an id above `previous_room_id`.
    ListRooms { previous_room_id: Option<RoomId>, phase: Option<RoomPhase>, limit: usize },
    /// Answered with [`ApiResponse::Results`]. Without a `cursor`, the feed starts at the oldest retained result.
    ReadResults { cursor: Option<FeedCursor>, limit: usize },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ApiResponse {
    Created(CreatedRoom),
    Room(Box<RoomInfo>),
    SpectatorToken(String),
    SeatToken {
        token: String,
        generation: u8,
    },
    CommandConfirmed {
        frame: u32,
    },
    /// `bytes` is empty only if the requested offset is at or past `total_bytes`.
    ReplayChunk {
        bytes: Vec<u8>,
        total_bytes: u64,
    },
    Status(Box<ClusterStatus>),
    Rooms(RoomPage),
    Results(ResultPage),
    Error(ApiError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoomPhase {
    Waiting,
    Running,
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoomPage {
    /// Ordered by room id. A room whose phase no leader or result has shown has none, and passes every filter.
    pub rooms: Vec<(RoomId, Option<RoomPhase>)>,
    /// The `previous_room_id` of the next page, or `None` on the last.
    pub last_room_id: Option<RoomId>,
    /// Every node that may hold a room has answered.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultPage {
    /// Ended rooms. One may also be in other pages.
    pub rooms: Vec<RoomInfo>,
    pub cursor: FeedCursor,
    /// A node has further entries.
    pub has_more: bool,
    /// Every result that was archived before the request, and is still retained, is in this page or an earlier one.
    pub is_complete: bool,
    /// A node's result has expired before this cursor reached it.
    pub has_gap: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApiError {
    /// HTTP 400 or 422. `message` names `field`.
    #[error("{message}")]
    InvalidRequest { field: &'static str, message: String },
    /// HTTP 404.
    #[error("the room does not exist, or its retention period has ended")]
    RoomNotFound,
    /// HTTP 409.
    #[error("the idempotency key was already used with different settings, seat groups or metadata")]
    IdempotencyConflict,
    /// HTTP 409.
    #[error("the room has not ended, so it has no replay yet")]
    RoomNotEnded,
    /// HTTP 410.
    #[error(
        "the match is lost and has no result, because too few of its servers' disks have its log; its confirmed frames \
         are at /v1/rooms/{room_id}/partial-replay"
    )]
    RoomLost { room_id: RoomId },
    /// HTTP 409.
    #[error("the room is not lost, so it has no partial replay")]
    RoomNotLost,
    /// HTTP 409 or 429.
    #[error(transparent)]
    Control(#[from] ControlError),
    /// HTTP 503 with `Retry-After`.
    #[error("{reason}")]
    Unavailable { reason: UnavailableReason, retry_after_s: u32 },
}

impl From<UnavailableReason> for ApiError {
    fn from(reason: UnavailableReason) -> Self {
        Self::Unavailable { reason, retry_after_s: if reason == UnavailableReason::AtCapacity { 2 } else { 1 } }
    }
}

/// The start of a list of servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstServerIds(pub [Option<framelog_protocol::ServerId>; 4]);

impl FirstServerIds {
    pub(crate) fn new(server_ids: &[framelog_protocol::ServerId]) -> Self {
        Self(std::array::from_fn(|index| server_ids.get(index).copied()))
    }
}

impl std::fmt::Display for FirstServerIds {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            formatter,
            "the first ids are {}",
            Vec::from_iter(self.0.iter().flatten().map(|id| id.0.to_string())).join(", ")
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum UnavailableReason {
    #[error("the cluster is at its room capacity")]
    AtCapacity,
    /// Only in a refused placement. The coordinator asks again, and reports a lasting one as `AtCapacity`.
    #[error("the servers that have capacity are not accepting rooms")]
    NotAcceptingRooms,
    #[error("too few servers are available: a room needs three known servers, two of them running")]
    TooFewServers,
    #[error("the servers responsible for the request did not answer in time")]
    Timeout,
    #[error("this server has too many API requests in progress")]
    TooManyRequests,
    #[error("another running server has the id of this one")]
    DuplicateServerId,
    #[error("no reachable server has the room, but a server that has failed or is unreachable may have it")]
    UnreachableServer,
    /// Not sent between nodes.
    #[error(
        "the key may have a room on {server_count} servers that failed together ({server_ids}); start servers with their ids, \
         or use another key or none"
    )]
    FailedServers { server_count: u16, server_ids: FirstServerIds },
    #[error(
        "most servers are missing, {server_count} of them for a long time ({server_ids}); restore the network, or start \
         servers with their ids"
    )]
    MissingMajority { server_count: u16, server_ids: FirstServerIds },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CreatedRoom {
    pub room_id: RoomId,
    pub settings: RoomSettings,
    /// One token for each seat or seat group, ordered by lowest seat index.
    pub tokens: Vec<SeatToken>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeatToken {
    pub seats: SeatSet,
    /// The text form of a `framelog_protocol::Token`.
    pub token: String,
}

/// The committed state of a room.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomInfo {
    pub room_id: RoomId,
    pub settings: RoomSettings,
    pub state: RoomState,
    /// Indexed by seat.
    pub seats: Vec<SeatStatus>,
    pub frame_count: u32,
    /// `None` during an election and once the room is archived.
    pub leader: Option<MemberId>,
    /// The voters; at most six. Empty once the room is archived.
    pub replicas: Vec<Member>,
    pub desync: Option<DesyncInfo>,
    /// The number of backfills, indexed by seat.
    pub generations: Vec<u8>,
    /// The seats of each token. Results of version 1 and 2 have none.
    pub seat_groups: Vec<SeatSet>,
    pub outcomes: Option<OutcomeTally>,
}

/// What a node tells a client that asks for a room of which it has no replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoomLocation {
    /// The client addresses of the nodes that can answer, the leader's first.
    Nodes(Vec<ServerAddress>),
    /// The room has ended, and no node has a replica any more.
    Archived,
    /// No recovery can continue the room.
    Lost,
}

impl RoomInfo {
    pub(crate) fn new(room_id: RoomId, room: LocalRoom) -> Self {
        use framelog_protocol::SeatStatus as LoggedStatus;

        let history = room.history;
        let desync =
            history.get_desync().map(|found| DesyncInfo { frame: found.frame, minority_seats: found.minority });
        let state = match history.get_phase() {
            Phase::Waiting => RoomState::Waiting,
            Phase::Running => RoomState::Running,
            Phase::Ended(end) => RoomState::Ended(RoomResult {
                last_frame: history.get_frame_count().checked_sub(1),
                reason: end.reason,
                history_hash: history.get_end_hash().unwrap_or_default(),
                checksums: StoredChecksums::Final {
                    last_agreed_frame: end.last_agreed_frame,
                    reporting_seats: end.reporting_seats,
                },
            }),
        };
        let seats = history.get_seats().iter().map(|seat| match seat.status {
            LoggedStatus::Unclaimed => SeatStatus::Unclaimed,
            LoggedStatus::Claimed => SeatStatus::Claimed,
            LoggedStatus::Left => SeatStatus::Left,
            LoggedStatus::Expired => SeatStatus::Expired,
            LoggedStatus::Kicked => SeatStatus::Kicked,
        });
        Self {
            room_id,
            settings: *history.get_settings(),
            state,
            seats: seats.collect(),
            frame_count: room.history.get_frame_count(),
            leader: room.leader,
            replicas: room.replicas,
            desync,
            generations: history.get_seats().iter().map(|seat| seat.generation).collect(),
            seat_groups: history.get_creation().seat_groups.to_vec(),
            outcomes: OutcomeTally::from_history(history),
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.state, RoomState::Ended(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoomState {
    /// Waiting for players to join.
    Waiting,
    Running,
    Ended(RoomResult),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SeatStatus {
    /// No player has joined yet.
    Unclaimed,
    Claimed,
    Left,
    Expired,
    Kicked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomResult {
    /// `None` if the room ended before its first frame.
    pub last_frame: Option<u32>,
    pub reason: EndReason,
    pub history_hash: u64,
    /// See [`RoomInfo::get_checksum_verdict`].
    pub checksums: StoredChecksums,
}

/// The first frame at which the players' checksums differed, and every seat that has been in the minority since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DesyncInfo {
    pub frame: u32,
    pub minority_seats: SeatSet,
}

/// One node's view of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterStatus {
    pub local: Member,
    /// See [`crate::Cluster::is_ready`].
    pub is_ready: bool,
    /// Every known node, the local one included, ordered by node id.
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeStatus {
    pub member: Member,
    pub state: NodeState,
    /// `None` if the node is down or did not answer in time.
    pub load: Option<NodeLoad>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Alive,
    Draining,
    Down,
}
