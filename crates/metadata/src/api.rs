//! The requests that any server can make of the group, and their answers.

use std::fmt;

use framelog_protocol::{BootId, RoomId, ServerAddress, ServerId, Zone};
use serde::{Deserialize, Serialize};

use crate::ids::{DiskId, LineageId};

/// The most rooms in one page. A larger `limit` counts as this, and 0 as 1.
pub const MAX_PAGE_ROOM_COUNT: usize = 1000;
/// The most rooms in one [`Request::GetRooms`].
pub const MAX_ROOM_BATCH_COUNT: usize = 100;
/// The most servers in one [`Request::ExpectServers`].
pub const MAX_EXPECTED_SERVER_COUNT: usize = 256;
/// The most bytes in [`Waits::cause`].
pub const MAX_CAUSE_BYTES: usize = 32;
/// The most addresses in a [`Binding`].
pub const MAX_TOKEN_ADDRESS_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub(crate) u64);

/// Each request is linearizable, except as stated, and may be repeated. One that fails may still take effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// The first step of a creation. Answered with [`Response::Bound`] if the key has a room, and otherwise with
    /// [`Response::NewRoomId`]. The answer may be stale, so only [`Self::RegisterRoom`] makes a room the key's.
    BeginCreation { key_hash: Option<u128> },
    /// The last step, once entry 0 of the room is committed. Answered with [`Response::Registered`], [`Response::Bound`]
    /// if another room has the key, or [`Response::RoomIdClosed`]. Only the first permits tokens for this room.
    RegisterRoom { room_id: RoomId, key: Option<Key> },
    /// Puts a room in the feed, once two servers have its result. Answered with [`Response::Done`].
    EndRoom { room_id: RoomId, retention: Retention },
    /// Puts a room in the feed as lost, unless its status is no longer `searched_status`. Every server that may hold it
    /// must have denied it or been forgotten. Answered with [`Response::Room`].
    MarkRoomLost { room_id: RoomId, searched_status: RoomStatus, retention_s: u32 },
    /// Makes a lost room live, because it has a leader again, and gives it `key` back unless another room has that.
    /// Answered with [`Response::Room`].
    ReviveRoom { room_id: RoomId, key: Option<Key> },
    /// Closes the rooms that ended or were lost over `min_age_s` ago. Answered with [`Response::Done`].
    ExpireResults { min_age_s: u32 },
    /// Answered with [`Response::Room`].
    GetRoom { room_id: RoomId },
    /// For a holder of results. Answered with [`Response::RoomStatuses`]. In a sweep an unknown room is unregistered.
    GetRooms { room_ids: Vec<RoomId> },
    /// Answered with [`Response::Rooms`].
    ListRooms { previous_room_id: Option<RoomId>, filter: RoomFilter, limit: usize },
    /// Answered with [`Response::Feed`]. Without a `cursor`, the feed starts at the oldest retained result.
    ReadFeed { cursor: Option<FeedCursor>, limit: usize },
    /// In a sweep: makes it wait for the servers that a file of an earlier release lists. Answered with [`Response::Done`].
    ExpectServers(Vec<(ServerId, Zone)>),
    /// In a sweep: reports a local room or result. Answered with [`Response::Done`].
    AdoptRoom(AdoptedRoom),
    /// Follows the answers to all requests of `stage` of the sweep `lineage_id`. Answered with [`Response::Done`].
    FinishSweep { lineage_id: LineageId, stage: SweepStage },
    /// The last request of a drain. Answered with [`Response::Done`].
    Leave,
    /// Limits a creation, a listing or a read of the feed to `namespace`, or says that a reported room belongs to it.
    /// Both steps of a creation may then be answered with [`Response::QuotaExceeded`].
    InNamespace { namespace: Namespace, request: Box<Request> },
    /// For a room whose creation is over. Answered with [`Response::RoomIdClosed`] if this registry has issued the id and
    /// has no such room, which it then never registers, and otherwise with [`Response::Room`].
    CloseRoomId { room_id: RoomId },
    /// Reports the end of a room that its creation did not register. If a sweep has adopted the room, this undoes that,
    /// unless its key may have been answered with it. It then counts as [`Self::EndRoom`]. Answered with [`Response::Done`].
    DiscardRoom { room_id: RoomId, retention: Retention },
    /// In a sweep: reports a partial replay, whose retention began with the loss. Answered with [`Response::Done`].
    AdoptLostRoom(AdoptedRoom),
    /// In a sweep: reports a replica that does not know whether its entry 0 is committed. Unless another report shows
    /// more, the room is [`RoomStatus::Uncommitted`]. Answered with [`Response::Done`].
    AdoptUncommittedRoom(AdoptedRoom),
    /// For a room that its creation has given up without tokens. Answered with [`Response::RoomIdClosed`] once no request can
    /// get the room, even if a sweep had adopted it, or with [`Response::Room`] if one may have got it.
    WithdrawRoom { room_id: RoomId },
    /// In a sweep: the servers that the sender's file of an earlier release lists as running. Answered with [`Response::Done`].
    ConfirmServers(Vec<ServerId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Namespace {
    /// A hash of its name.
    pub id: u64,
    pub max_live_room_count: Option<u32>,
}

impl Request {
    pub fn wrap_in_namespace(self, namespace: Option<Namespace>) -> Self {
        match namespace {
            Some(namespace) => Self::InNamespace { namespace, request: Box::new(self) },
            None => self,
        }
    }

    pub(crate) fn split_namespace(&self) -> (Option<Namespace>, &Self) {
        match self {
            Self::InNamespace { namespace, request } => (Some(*namespace), request.split_namespace().1),
            request => (None, request),
        }
    }

    pub(crate) fn check_limits(&self) -> Result<(), RequestError> {
        let (field, length, max_length) = match self.split_namespace().1 {
            Self::RegisterRoom { key: Some(key), .. }
            | Self::ReviveRoom { key: Some(key), .. }
            | Self::AdoptRoom(AdoptedRoom { key: Some(key), .. })
            | Self::AdoptLostRoom(AdoptedRoom { key: Some(key), .. })
            | Self::AdoptUncommittedRoom(AdoptedRoom { key: Some(key), .. }) => {
                ("token_addresses", key.token_addresses.len(), MAX_TOKEN_ADDRESS_COUNT)
            }
            Self::ExpectServers(servers) => ("ExpectServers", servers.len(), MAX_EXPECTED_SERVER_COUNT),
            Self::ConfirmServers(server_ids) => ("ConfirmServers", server_ids.len(), MAX_EXPECTED_SERVER_COUNT),
            Self::GetRooms { room_ids } => ("room_ids", room_ids.len(), MAX_ROOM_BATCH_COUNT),
            _ => return Ok(()),
        };
        if length > max_length {
            Err(RequestError::TooLong { field: field.into(), length, max_length })
        } else {
            Ok(())
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Done,
    /// No other request gets this id. It must be registered within 30 s, and before a recovery of the group.
    NewRoomId(RoomId),
    Registered,
    Bound(Binding),
    /// The id will never be registered. The creation starts again.
    RoomIdClosed,
    Room(RoomStatus),
    /// In the order of the request, each with the seconds until it closes if it has ended, and otherwise 0.
    RoomStatuses(Vec<(RoomStatus, u32)>),
    Rooms(RoomPage),
    Feed(FeedPage),
    /// This server has stored the statement. So has every member but `unconfirmed_servers`, which get it from the group.
    Forgotten {
        unconfirmed_servers: ServerList,
    },
    /// The namespace has its maximum of live rooms. The id will never be registered.
    QuotaExceeded,
}

pub type RequestResult = Result<Response, RequestError>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    #[error(
        "this server has not joined a cluster: a first start needs three servers and an answer from every seed; \
         if seeds are gone for good, run `framelog recover --lost-servers` with their ids"
    )]
    NotJoined,
    #[error(
        "the registry has no leader, and needs servers {missing_servers}; start them with any disk, \
         or if they are gone for good run `framelog recover --lost-servers` with their ids"
    )]
    NoLeader { missing_servers: ServerList },
    #[error(
        "the registry is being rebuilt, and waits for the rooms of servers {awaited_servers}; start them, \
         or if they are gone for good run `framelog recover --lost-servers` with their ids"
    )]
    Sweeping { awaited_servers: ServerList },
    #[error(
        "the registry has lost its log, and no reachable server knows the members; start the other servers, \
         or if these are all run `framelog recover`"
    )]
    MembersUnknown,
    #[error("the registry did not answer in time")]
    Timeout,
    #[error("an operator has forgotten this server's disk; start it with an empty data directory")]
    DiskForgotten,
    #[error("server {} is running, so its disk cannot be forgotten; drain it instead", .0.0)]
    ServerIsRunning(ServerId),
    #[error("server {} is not a member of this cluster", .0.0)]
    UnknownServer(ServerId),
    #[error("a recovery needs a second server, and none answers; start one, with an empty disk if need be")]
    NoSecondServer,
    #[error("{cause}; the disks of servers {forgotten_servers} stay forgotten")]
    RecoveryFailed { cause: String, forgotten_servers: ServerList },
    #[error("another `framelog recover` or `framelog server forget` is in progress on this server")]
    OperationInProgress,
    #[error("{field} has {length} items, and may have {max_length}")]
    TooLong { field: String, length: usize, max_length: usize },
    #[error("the registry was rebuilt, and the servers of this key's room have yet to recover it or give it up")]
    KeyUncommitted,
    #[error(
        "the registry was rebuilt while this key had several rooms, and no player has joined one yet; \
         use the tokens of an earlier reply, or without one a new key"
    )]
    KeyContested,
}

/// The size of a set of servers, and its lowest ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerList {
    pub server_count: usize,
    pub first_server_ids: Vec<ServerId>,
}

impl ServerList {
    pub(crate) const MAX_LENGTH: usize = 16;
}

impl FromIterator<ServerId> for ServerList {
    fn from_iter<I: IntoIterator<Item = ServerId>>(server_ids: I) -> Self {
        let server_ids = std::collections::BTreeSet::from_iter(server_ids);
        Self {
            server_count: server_ids.len(),
            first_server_ids: server_ids.into_iter().take(Self::MAX_LENGTH).collect(),
        }
    }
}

impl fmt::Display for ServerList {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.first_server_ids.iter().map(|id| id.0.to_string())).join(","))?;
        match self.server_count.saturating_sub(self.first_server_ids.len()) {
            0 => Ok(()),
            other_count => write!(formatter, " and {other_count} more"),
        }
    }
}

/// An idempotency key, and what a repeated request needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    pub key_hash: u128,
    pub request_digest: u64,
    pub token_addresses: Vec<ServerAddress>,
}

/// The room of a key, with the values of its [`Key`]. It lasts for 5 minutes of the room's retention.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    pub room_id: RoomId,
    /// The room has [`RoomStatus::Lost`].
    pub is_lost: bool,
    pub request_digest: u64,
    pub token_addresses: Vec<ServerAddress>,
}

/// The first report of an end fixes these for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// The time since the end. It shortens the retention only of a room that the registry did not know, so that an outage hides no result.
    pub age_s: u32,
    /// From the end.
    pub retention_s: u32,
}

/// Most rooms are old results, for which creations need not wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SweepStage {
    /// The expected servers, the live rooms, and the results of the last 5 minutes. Finishing it alone is optional.
    Keys,
    /// All of that, and the older results.
    Results,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdoptedRoom {
    pub room_id: RoomId,
    pub key: Option<Key>,
    /// A seat was claimed, so the room's tokens were handed out. That decides between two rooms of one key.
    pub has_players: bool,
    /// The room has a leader, so it is no leftover. Without one, a live room counts only until the sweep ends.
    pub has_leader: bool,
    /// `None` while the room is live.
    pub retention: Option<Retention>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoomStatus {
    Live,
    Ended {
        feed_sequence: u64,
    },
    /// The room stays so until a result turns up or an operator expires it. Its replicas must be kept.
    Lost,
    /// The room does not exist, but may still be registered, or be reported by the asking server. Its replicas must be kept.
    Unregistered,
    /// The room has expired or was never registered. Its result, and a replica without a leader or a player, may go.
    Closed,
    /// Only in the answer to [`Request::GetRooms`]; elsewhere the room is live. A sweep has adopted it from replicas that
    /// know of no commit, or from one without a leader whose server had been absent. A holder that knows more is to report
    /// it. If the room is lost before that, it is removed without a row in the feed.
    Uncommitted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoomFilter {
    All,
    Live,
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomPage {
    /// Ordered by id, each with whether it has ended. Lost rooms are not listed.
    pub rooms: Vec<(RoomId, bool)>,
    /// The `previous_room_id` of the next page, or `None` on the last.
    pub last_room_id: Option<RoomId>,
    /// False during a sweep.
    pub is_complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    pub lineage_id: LineageId,
    /// The audits so far. After another, the cursor goes back to the end of the feed that had survived.
    pub audit_count: u32,
    pub next_sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage {
    /// In the order in which their ends were committed. A room that was lost after its end can repeat.
    pub ended_rooms: Vec<RoomId>,
    pub lost_rooms: Vec<RoomId>,
    pub cursor: FeedCursor,
    pub has_more: bool,
    /// A room is lost, a result has expired before the cursor reached it, or the cursor is from before a sweep.
    pub has_gap: bool,
    /// `has_gap` has another cause than `lost_rooms`.
    pub has_missed_rows: bool,
    /// False during a sweep.
    pub is_complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    Running,
    /// Silent for 4 s, or expected by a sweep and never seen.
    Down,
    /// Silent for 60 s. It may return.
    Lost,
    /// Drained.
    Left,
    /// An operator has declared its disk destroyed.
    Forgotten,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberInfo {
    pub server_id: ServerId,
    pub zone: Zone,
    pub disk_id: DiskId,
    pub boot_id: BootId,
    pub state: MemberState,
}

/// The starting servers that must not become ready, because something here still lacks their copies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    pub server_ids: Vec<ServerId>,
    pub zones: Vec<Zone>,
    pub includes_all_servers: bool,
    /// The host's encoding of why. It is cut to [`MAX_CAUSE_BYTES`].
    pub cause: Vec<u8>,
}

/// Why a starting server is not ready.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadinessObstacle {
    /// The voters are not as planned.
    Voters,
    /// The server has not reported its keys.
    Sweep,
    /// That server is silent, or has not answered a survey since this boot and the latest failure.
    NoSurvey(ServerId),
    /// The [`Waits`] of `server_id` include this server.
    Waiting { server_id: ServerId, cause: Vec<u8> },
}
