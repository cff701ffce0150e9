//! What a node that is not ready waits for, in the words of `/readyz` and the log.

use std::fmt;

use framelog_protocol::{NodeId, RoomId, ServerId};
use serde::{Deserialize, Serialize};

/// Why a node withholds its confirmation from a starting node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadinessBlocker {
    MemberList,
    Minority,
    Copyset,
    Replays {
        replay_count: u32,
    },
    LiveRoom(RoomId),
    EndedRoom(RoomId),
    LeaderlessRoom(RoomId),
    /// The room has no leader, and this node of it does not answer.
    SilentMember(RoomId, NodeId),
    /// The room has two replicas in one zone, and none in that of the starting node.
    MissingZone {
        room_id: RoomId,
        cost: u32,
    },
}

impl ReadinessBlocker {
    /// Returns the [`Waits::cause`](framelog_metadata::Waits::cause) of the node `reporter_id`.
    pub(crate) fn encode_cause(self, reporter_id: NodeId) -> Vec<u8> {
        postcard::to_stdvec(&(reporter_id, self)).expect("a blocker is serializable")
    }

    pub(crate) fn decode_cause(cause: &[u8]) -> Option<(NodeId, Self)> {
        postcard::from_bytes(cause).ok()
    }
}

impl fmt::Display for ReadinessBlocker {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::MemberList => write!(formatter, "the member lists differ"),
            Self::Minority => write!(
                formatter,
                "most servers have failed or are cut off; start or reconnect them, or if they are gone for good, run \
                 `framelog recover --lost-servers` with their ids or wait for 10 minutes"
            ),
            Self::Copyset => write!(formatter, "new rooms are not yet placed in this server's zone"),
            Self::Replays { replay_count } => write!(formatter, "{replay_count} replays lack a copy"),
            Self::LiveRoom(room_id) => write!(formatter, "room {room_id} lacks a copy"),
            Self::MissingZone { room_id, .. } => write!(
                formatter,
                "room {room_id} has two replicas in one zone and none in this server's; if that lasts, this server \
                 is low on disk space, overloaded, unreachable for players or has kept failing"
            ),
            Self::EndedRoom(room_id) => {
                write!(formatter, "the ended room {room_id} lacks a copy, and a client or the archive needs its frames")
            }
            Self::LeaderlessRoom(room_id) => {
                write!(formatter, "room {room_id} has no leader")
            }
            Self::SilentMember(room_id, node_id) => write!(
                formatter,
                "room {room_id} has no leader, and waits for node {node_id}; start or reconnect server {}, with an \
                 empty disk only if its own is lost",
                node_id.server_id.0
            ),
        }
    }
}

/// Why a node is not ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadinessError {
    Draining,
    HungDisk,
    /// A room waits for its copy here.
    LowDisk,
    TooFewServers,
    NotJoined,
    DiskForgotten,
    NoRegistryLeader {
        silent_voter_id: Option<ServerId>,
    },
    ChangingVoters,
    /// It has started with an empty disk, and only two servers run.
    NoThirdServer,
    CatchingUp,
    UnsyncedCopies,
    NoConfirmation(ServerId),
    Blocked(NodeId, ReadinessBlocker),
}

impl fmt::Display for ReadinessError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Draining => write!(formatter, "the server is draining"),
            Self::HungDisk => write!(formatter, "a sync of the server's WAL does not complete"),
            Self::LowDisk => write!(formatter, "the server lacks the disk space for its copies of rooms; free some"),
            Self::TooFewServers => write!(formatter, "the server knows too few running servers"),
            Self::NotJoined => write!(
                formatter,
                "the server has not joined a cluster: it needs a seed that is a member, or for a first start three \
                 servers, an answer from every seed, and --bootstrap auto"
            ),
            Self::DiskForgotten => {
                write!(formatter, "an operator has forgotten this server's disk; start it with an empty data directory")
            }
            Self::NoRegistryLeader { silent_voter_id: None } => write!(formatter, "the registry has no leader"),
            Self::NoRegistryLeader { silent_voter_id: Some(ServerId(server_id)) } => write!(
                formatter,
                "the registry has no leader, and voters such as server {server_id} are silent; start or reconnect them, \
                 or if they are gone for good run `framelog recover --lost-servers` with their ids"
            ),
            Self::ChangingVoters => write!(formatter, "the registry is changing its voters"),
            Self::NoThirdServer => {
                write!(formatter, "the server has a new disk, and its rooms and replays need a third running server")
            }
            Self::CatchingUp => write!(formatter, "the server is registering itself and its rooms"),
            Self::UnsyncedCopies => write!(formatter, "the server has not synced its copies yet"),
            Self::NoConfirmation(ServerId(server_id)) => write!(
                formatter,
                "server {server_id} has not confirmed that this server has its rooms and replays again; check its log and links"
            ),
            Self::Blocked(node_id, blocker) => write!(formatter, "node {node_id} reports that {blocker}"),
        }
    }
}
