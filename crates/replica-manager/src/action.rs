//! What the manager asks its node to do.

use framelog_protocol::{Member, MemberId, RoomId};

use crate::RepairMessage;

/// The node applies the actions of one call in order, before it makes another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Send {
        recipient: Member,
        message: RepairMessage,
    },
    /// Exchange heartbeats with this member for the next few seconds.
    MonitorPeer(Member),
    /// The room can plan this transfer.
    TransferLeadership {
        room_id: RoomId,
        target_id: MemberId,
    },
    /// Add `learner`, which takes the vote of `leaving_id` once it has caught up.
    StartReplacement {
        room_id: RoomId,
        leaving_id: MemberId,
        learner: Member,
    },
    ExpediteReplacement(RoomId),
    AbortReplacement(RoomId),
    /// Replace the local replica by a tombstone, because its room has gone on without it.
    DiscardReplica(RoomId),
    /// Ask the other voters to read their history files back, before this draining node exits.
    RequestScrubs(RoomId),
    /// Ask the directory for the room.
    LocateRoom(RoomId),
}
