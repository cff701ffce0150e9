//! What a node that is not ready waits for, in the words of `/readyz` and the log.

use std::fmt;

use framelog_protocol::{DecodeError, NodeId, Reader, RoomId, ServerId, Writer};

/// Why a node withholds its confirmation from a starting node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadinessBlocker {
    MemberList,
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
    MissingZone(RoomId),
    Minority,
}

impl ReadinessBlocker {
    pub(crate) fn encode_optional(blocker: Option<Self>, writer: &mut impl Writer) {
        let (kind, value) = match blocker {
            None => (0, 0),
            Some(Self::MemberList) => (1, 0),
            Some(Self::Copyset) => (2, 0),
            Some(Self::Replays { replay_count }) => (3, replay_count.into()),
            Some(Self::LiveRoom(room_id)) => (4, room_id.0),
            Some(Self::EndedRoom(room_id)) => (5, room_id.0),
            Some(Self::LeaderlessRoom(room_id)) => (6, room_id.0),
            Some(Self::SilentMember(room_id, _)) => (7, room_id.0),
            Some(Self::MissingZone(room_id)) => (8, room_id.0),
            Some(Self::Minority) => (9, 0),
        };
        writer.write_u8(kind);
        writer.write_u64(value);
        if let Some(Self::SilentMember(_, node_id)) = blocker {
            node_id.encode(writer);
        }
    }

    pub(crate) fn decode_optional(reader: &mut Reader) -> Result<Option<Self>, DecodeError> {
        Ok(Some(match (reader.read_u8()?, reader.read_u64()?) {
            (0, _) => return Ok(None),
            (1, _) => Self::MemberList,
            (2, _) => Self::Copyset,
            (3, value) => Self::Replays { replay_count: value as u32 },
            (4, value) => Self::LiveRoom(RoomId(value)),
            (5, value) => Self::EndedRoom(RoomId(value)),
            (6, value) => Self::LeaderlessRoom(RoomId(value)),
            (7, value) => Self::SilentMember(RoomId(value), NodeId::decode(reader)?),
            (8, value) => Self::MissingZone(RoomId(value)),
            (9, _) => Self::Minority,
            _ => return Err(DecodeError::Invalid("readiness blocker")),
        }))
    }
}

impl fmt::Display for ReadinessBlocker {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::MemberList => write!(formatter, "the member lists differ"),
            Self::Copyset => write!(formatter, "new rooms are not yet placed in this server's zone"),
            Self::Replays { replay_count } => write!(formatter, "{replay_count} replays lack a copy"),
            Self::LiveRoom(room_id) => write!(formatter, "room {room_id} lacks a copy"),
            Self::MissingZone(room_id) => write!(
                formatter,
                "room {room_id} has two replicas in one zone and none in this server's; if that lasts, this server \
                 is low on disk space, overloaded, unreachable for players or has kept failing"
            ),
            Self::Minority => write!(
                formatter,
                "most servers have failed or are cut off; start or reconnect them, or if they are gone for good, wait \
                 for 10 minutes"
            ),
            Self::EndedRoom(room_id) => {
                write!(formatter, "the ended room {room_id} lacks a copy, and a client or the archive needs its frames")
            }
            Self::LeaderlessRoom(room_id) => {
                write!(formatter, "room {room_id} has no leader; it is given up after 15 minutes")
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
    TooFewServers,
    /// It has not heard of most servers in its member file, such as this one.
    Isolated(ServerId),
    /// It has started with an empty disk, and only two servers run.
    NoThirdServer,
    CatchingUp,
    UnsyncedCopies,
    NoConfirmation(NodeId),
    Blocked(NodeId, ReadinessBlocker),
}

impl fmt::Display for ReadinessError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Draining => write!(formatter, "the server is draining"),
            Self::HungDisk => write!(formatter, "a sync of the server's WAL does not complete"),
            Self::TooFewServers => write!(formatter, "the server knows too few running servers"),
            Self::Isolated(ServerId(server_id)) => write!(
                formatter,
                "half or more of the servers that it knew, such as server {server_id}, have been silent since its \
                 start; start or reconnect them, or if they are gone for good, restart it after it has run for 10 minutes"
            ),
            Self::NoThirdServer => {
                write!(formatter, "the server has a new disk, and its rooms and replays need a third running server")
            }
            Self::CatchingUp => write!(formatter, "the server is catching up with the room directory"),
            Self::UnsyncedCopies => write!(formatter, "the server has not synced its copies yet"),
            Self::NoConfirmation(node_id) => write!(
                formatter,
                "node {node_id} has not confirmed that this server has its rooms and replays again; check its log and links"
            ),
            Self::Blocked(node_id, blocker) => write!(formatter, "node {node_id} reports that {blocker}"),
        }
    }
}
