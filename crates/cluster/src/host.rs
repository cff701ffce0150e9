//! What the control plane needs from the node that embeds it.

use std::net::SocketAddr;

use framelog_protocol::{Grant, Member, MemberId, RoomId, RoomSettings, SeatSet};
use serde::{Deserialize, Serialize};

use crate::RoomInfo;

/// The largest message that [`Host::send_message`] is given.
pub const MAX_MESSAGE_BYTES: usize = 1100;

/// The content of a room's entry 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomSpecification {
    pub settings: RoomSettings,
    /// The hash of the idempotency key, or a random value for a request without one.
    pub idempotency_hash: u128,
    /// A partition of all seats, ordered by lowest seat index. Each group has one token.
    pub seat_groups: Vec<SeatSet>,
}

pub trait Host {
    /// Sends an encrypted, authenticated and replay-protected message. It may be lost or reordered.
    fn send_message(&mut self, peer_address: SocketAddr, message: &[u8]);

    /// Starts a new log with `members[0]`, the local node, as its first leader. `members[2]` may be down.
    fn create_room(&mut self, room_id: RoomId, members: [Member; 3], specification: &RoomSpecification);

    /// Returns the committed state of a local replica, or `None` if there is none or its entry 0 is not committed.
    fn get_room_info(&self, room_id: RoomId) -> Option<RoomInfo>;

    /// Returns entry 0 of a room for which [`Host::get_room_info`] returns a value.
    fn get_room_specification(&self, room_id: RoomId) -> Option<RoomSpecification>;

    /// Proposes the end of a room that the local node leads. It may be called repeatedly.
    fn end_room(&mut self, room_id: RoomId);

    /// Returns the replay file of an ended room. Every replica must return the same bytes.
    fn encode_replay(&self, room_id: RoomId) -> Option<Vec<u8>>;

    /// Returns the text of a token, which depends only on the arguments and the cluster secret.
    fn issue_token(&self, room_id: RoomId, grant: Grant, settings: &RoomSettings, addresses: &[SocketAddr]) -> String;

    /// Returns whether the node's failure detector monitors `member_id` and currently suspects it.
    fn is_suspected(&self, member_id: MemberId) -> bool;

    /// Returns false while the node is overloaded or unhealthy, so that it gets no new replicas.
    fn can_accept_rooms(&self) -> bool;
}
