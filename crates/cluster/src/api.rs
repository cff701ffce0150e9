//! The requests that any node answers on behalf of the whole cluster, and their responses.

use framelog_metadata::{RequestError, ServerList};
use framelog_protocol::{
    ControlError, EndReason, LeaderPreference, MatchReport, Member, MemberId, Phase, RoomId, RoomSettings, SeatSet,
    ServerAddress, ServerId, Supervision, Verdict,
};
use serde::{Deserialize, Serialize};

use crate::{FeedCursor, NodeLoad, OutcomeTally};

use crate::LocalRoom;
use crate::verdict::StoredChecksums;

pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;
pub const MAX_SPECTATOR_DELAY_MS: u32 = 3_600_000;
/// The most rooms or results in one page.
pub const MAX_PAGE_LIMIT: usize = 10_000;
/// The longest time that [`ApiRequest::ForgetServer`] and [`ApiRequest::RecoverRegistry`] take.
pub const OPERATOR_COMMAND_TIMEOUT_US: u64 = 50_000_000;

/// A request of the room API. Each gets exactly one [`ApiResponse`], within 4 s unless it is an operator's command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ApiRequest {
    /// Answered with [`ApiResponse::Created`] once the room is committed and registered.
    CreateRoom {
        settings: RoomSettings,
        /// Disjoint sets of seats that share one token. Every other seat gets its own token.
        seat_groups: Vec<SeatSet>,
        idempotency_key: Option<String>,
        /// A repeated request may name another one, which has no effect.
        leader_preference: Option<LeaderPreference>,
        metadata: String,
        /// An id for each seat, or none.
        players: Vec<Box<str>>,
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
    /// Answered with [`ApiResponse::SeatToken`]. A backfill gives a closed seat to a new player. `players` is empty, or has
    /// an id for each seat of the new token.
    CreateSeatToken { room_id: RoomId, seat: usize, is_backfill: bool, players: Vec<Box<str>> },
    /// Answered with [`ApiResponse::Room`] once the pause or its end is committed.
    SetPaused { room_id: RoomId, is_paused: bool },
    /// Answered with [`ApiResponse::Room`] once the room is certain to await a verdict after its last frame.
    AddReferee { room_id: RoomId },
    /// Answered with [`ApiResponse::Room`] once the verdict is committed. The match then ends.
    RecordVerdict { room_id: RoomId, verdict: Verdict },
    /// Answered with [`ApiResponse::ReplayChunk`]: the bytes of the replay file from `offset`.
    ReadReplay { room_id: RoomId, offset: u64 },
    /// Like [`Self::ReadReplay`], for the longest committed prefix of a lost room.
    ReadPartialReplay { room_id: RoomId, offset: u64 },
    /// Answered with [`ApiResponse::Segment`].
    ReadSegment { room_id: RoomId, index: u32, delay_ms: u32 },
    /// Answered with [`ApiResponse::Status`].
    GetStatus,
    /// Like [`Self::GetStatus`] without [`ClusterStatus::nodes`], for which every node would be asked.
    GetLocalStatus,
    /// Answered with [`ApiResponse::Servers`].
    ListServers,
    /// Asks a server to begin or to give up a drain. Answered with [`ApiResponse::Servers`], which lists only that server, as
    /// it was before, and has its report if it got the request.
    SetDrain { server_id: framelog_protocol::ServerId, is_draining: bool },
    /// Answered with [`ApiResponse::Rooms`]: up to `limit` rooms with an id above `previous_room_id`.
    ListRooms { previous_room_id: Option<RoomId>, phase: Option<RoomPhase>, limit: usize },
    /// Answered with [`ApiResponse::Results`]. Without a `cursor`, the feed starts at the oldest retained result.
    ReadResults { cursor: Option<FeedCursor>, limit: usize },
    /// Answered with [`ApiResponse::ResultsExpired`] once the registry has closed the rooms that ended over `min_age_s` ago.
    ExpireResults { min_age_s: u32 },
    /// Declares the server's disk destroyed. Answered with [`ApiResponse::Forgotten`].
    ForgetServer { server_id: ServerId },
    /// Forgets `lost_server_ids`. Answered with [`ApiResponse::Forgotten`] once the registry has a leader.
    RecoverRegistry { lost_server_ids: Vec<ServerId>, discards_logs: bool },
    /// Limits [`Self::CreateRoom`], [`Self::ListRooms`] or [`Self::ReadResults`] to `namespace`. It has no effect on others.
    InNamespace { namespace: crate::Namespace, request: Box<ApiRequest> },
}

impl ApiRequest {
    pub fn is_operator_command(&self) -> bool {
        matches!(self, Self::ForgetServer { .. } | Self::RecoverRegistry { .. })
    }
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
    Segment(SegmentStatus),
    Status(Box<ClusterStatus>),
    Servers(crate::ServerList),
    Rooms(RoomPage),
    Results(ResultPage),
    /// `unconfirmed_servers` learn of it from the registry.
    Forgotten {
        unconfirmed_servers: ServerList,
    },
    ResultsExpired,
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
pub enum SegmentStatus {
    /// The length-prefixed entries.
    Ready(Vec<u8>),
    /// At the tick rate, the segment is complete and past its delay after `wait_us`.
    Pending { wait_us: u64 },
    /// The room has ended, so its segments are parts of its replay.
    Archived,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoomPage {
    /// Ordered by room id. A room whose phase no leader or result has shown has none, and passes every filter.
    pub rooms: Vec<(RoomId, Option<RoomPhase>)>,
    /// The `previous_room_id` of the next page, or `None` on the last.
    pub last_room_id: Option<RoomId>,
    /// False while the registry is rebuilt or imported.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultPage {
    /// Ended rooms. One may also be in other pages.
    pub rooms: Vec<RoomInfo>,
    /// Rooms that no server can supply. One whose disks return later gets a result all the same.
    pub lost_room_ids: Vec<RoomId>,
    pub cursor: FeedCursor,
    /// The next page can make progress at once.
    pub has_more: bool,
    /// Every retained result that the registry had at the request is in this page or an earlier one.
    pub is_complete: bool,
    /// A room is lost, a result has expired before this cursor returned it, or the registry has been rebuilt.
    pub has_gap: bool,
    /// `has_gap` has another cause than `lost_room_ids`.
    pub has_missed_results: bool,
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
    #[error("the idempotency key was already used with different settings, seat groups, metadata or players")]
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
    /// HTTP 404.
    #[error(transparent)]
    UnknownServer(RequestError),
    /// HTTP 409.
    #[error(transparent)]
    ServerRunning(RequestError),
    /// HTTP 429.
    #[error("the key's namespace has its max_live_rooms; end a room first")]
    QuotaExceeded,
    /// HTTP 409 or 429.
    #[error(transparent)]
    Control(#[from] ControlError),
    /// HTTP 503 with `Retry-After`.
    #[error("{reason}")]
    Unavailable { reason: UnavailableReason, retry_after_s: u32 },
}

impl From<UnavailableReason> for ApiError {
    fn from(reason: UnavailableReason) -> Self {
        Self::Unavailable { retry_after_s: if reason == UnavailableReason::AtCapacity { 2 } else { 1 }, reason }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum UnavailableReason {
    #[error("the cluster is at its room capacity")]
    AtCapacity,
    /// Only in a refused placement. The creation asks again, and reports a lasting one as `AtCapacity`.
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
    #[error(
        "the room exists, but no reachable server has it; start the servers that `framelog status` lists as down, or if \
         their disks are gone for good run `framelog server forget` with their ids"
    )]
    UnreachableServer,
    #[error(
        "the room has no leader, and its servers {missing_servers} are down; start them with any disk, or if they are gone \
         for good run `framelog server forget` with their ids"
    )]
    PausedRoom { missing_servers: ServerList },
    #[error(transparent)]
    Registry(RequestError),
    #[error(
        "too few servers can take a room: those that `framelog status` lists as not accepting are low on disk space, have \
         a hung disk, or cannot be reached by players"
    )]
    UnusableServers,
}

impl From<RequestError> for UnavailableReason {
    fn from(error: RequestError) -> Self {
        if error == RequestError::Timeout { Self::Timeout } else { Self::Registry(error) }
    }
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
    pub metadata: Box<str>,
    /// `None` for a match that began before version 0.3.
    pub report: Option<MatchReport>,
    /// Empty if the room has none.
    pub namespace: Box<str>,
    pub supervision: Option<Box<Supervision>>,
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
            metadata: history.get_creation().metadata.clone(),
            report: history.build_report(),
            namespace: history.get_creation().namespace.clone(),
            supervision: history.get_supervision().cloned().map(Box::new),
        }
    }

    /// Returns whether the backend has paused the match.
    pub fn is_paused(&self) -> bool {
        !self.has_ended() && self.supervision.as_ref().is_some_and(|state| state.is_paused())
    }

    pub fn get_verdict(&self) -> Option<&Verdict> {
        self.supervision.as_ref()?.verdict.as_ref()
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
