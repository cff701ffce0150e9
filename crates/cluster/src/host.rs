//! What the control plane needs from the node that embeds it.

use std::net::SocketAddr;
use std::ops::Range;

use framelog_file_queue::{ChunkStream, FileQueue};
use framelog_protocol::{
    BootId, Control, ControlError, Creation, EndReason, Grant, History, Member, MemberId, Phase, RoomId, RoomSettings,
    ServerAddress,
};

use crate::StuckReplica;

/// The largest message that [`Host::send_message`] is given.
pub const MAX_MESSAGE_BYTES: usize = 1100;

/// A local replica whose entry 0 is committed.
#[derive(Clone, Debug)]
pub struct LocalRoom<'a> {
    /// The state after the committed entries.
    pub history: &'a History,
    /// The voters; at most six.
    pub replicas: Vec<Member>,
    pub leader: Option<MemberId>,
    /// The replica leads and has committed an entry of its own term, so `history` lacks nothing committed before.
    pub is_current: bool,
}

impl LocalRoom<'_> {
    /// Returns whether a seat has been claimed, which shows that the room's tokens were handed out.
    pub(crate) fn has_players(&self) -> bool {
        self.history.get_seats().iter().any(|seat| seat.claim_count > 0 || seat.generation > 0)
    }

    pub(crate) fn is_discarded(&self) -> bool {
        matches!(self.history.get_phase(), Phase::Ended(end) if end.reason == EndReason::Discarded)
    }
}

/// What placement reads of the node.
pub trait PlacementHost {
    /// Returns whether the node's failure detector monitors `member_id` and currently suspects it.
    fn is_suspected(&self, member_id: MemberId) -> bool;

    /// Returns false while the node is overloaded or unhealthy, so that it gets no new replicas.
    fn can_accept_rooms(&self) -> bool;
}

pub trait Host: PlacementHost {
    /// Sends an encrypted, authenticated and replay-protected message. It may be lost or reordered. `boot_id` is
    /// that of the expected receiver, or `UNKNOWN`. If it is right, the first message on a link needs no handshake.
    fn send_message(&mut self, peer_address: SocketAddr, boot_id: BootId, message: &[u8]);

    /// Sends an encrypted and authenticated message outside any link, for [`Cluster::handle_handshake`](crate::Cluster::handle_handshake).
    fn send_handshake(&mut self, peer_address: SocketAddr, message: &[u8]);

    /// Starts a new log with `members[0]`, the local node, as its first leader. `members[2]` may be down.
    fn create_room(&mut self, room_id: RoomId, members: [Member; 3], creation: &Creation);

    /// Returns `None` if there is no local replica or its entry 0 is not committed.
    fn get_room(&self, room_id: RoomId) -> Option<LocalRoom<'_>>;

    /// Returns all local replicas.
    fn list_replicas(&self) -> Vec<RoomId>;

    /// Returns entry 0 of the local replica, committed or not, and its voters.
    fn get_first_entry(&self, room_id: RoomId) -> Option<(Creation, Vec<Member>)>;

    /// Returns whether there is a local replica, even if it does not know that its entry 0 is committed.
    fn has_replica(&self, room_id: RoomId) -> bool;

    /// Returns whether the local replica has no leader, and no end in its log, committed or not.
    fn lacks_leader_and_end(&self, room_id: RoomId) -> bool;

    /// Returns whether the local replica's log has an uncommitted end with [`EndReason::Discarded`].
    fn has_uncommitted_discard(&self, room_id: RoomId) -> bool;

    /// Returns the local replicas for which [`Self::get_room`] is `None`. It may scan all rooms.
    fn list_uncommitted_rooms(&self) -> Vec<RoomId>;

    /// Proposes the end of a room that the local node leads. It may be called repeatedly.
    fn end_room(&mut self, room_id: RoomId, reason: EndReason);

    /// Advances `control` if the local node leads the room, and returns its frame once no recovery can undo it.
    fn control_room(&mut self, room_id: RoomId, control: &Control) -> Result<Option<u32>, ControlError>;

    /// Returns the log length that a spectator with `delay_ms` may see and, if that covers `indices`, those of the first
    /// entries that are in memory. Returns `None` without a local replica.
    fn read_visible_entries(&mut self, room_id: RoomId, indices: Range<u32>, delay_ms: u32) -> Option<(u32, Vec<u8>)>;

    /// Returns the entries of an ended room from 0 to its end, or `None` if the local replica lacks any of them.
    fn open_entry_stream(&self, room_id: RoomId) -> Option<ChunkStream>;

    /// Returns the committed entries of a room from 0 on, or `None` if the local replica lacks any of them.
    fn open_committed_stream(&self, room_id: RoomId) -> Option<ChunkStream>;

    fn get_stuck_replica(&self, room_id: RoomId) -> Option<StuckReplica>;

    fn get_file_queue(&mut self) -> &mut FileQueue;

    /// Returns the text of a token, which depends only on the arguments and the cluster secret.
    fn issue_token(
        &self,
        room_id: RoomId,
        grant: Grant,
        settings: &RoomSettings,
        addresses: &[ServerAddress],
    ) -> String;
}

/// Returns the client addresses of `replicas`, the leader's first, in an order on which all replicas agree.
pub(crate) fn list_client_addresses(replicas: &[Member], leader: Option<MemberId>) -> Vec<ServerAddress> {
    let mut replicas: Vec<&Member> = replicas.iter().collect();
    replicas.sort_unstable_by_key(|replica| (Some(replica.id) != leader, replica.id));
    replicas.iter().map(|replica| replica.client_address).collect()
}

/// Returns the client address of thread 0 of the server of `member`.
fn get_first_client_address(member: &Member) -> Option<ServerAddress> {
    let port = member.client_address.get_primary().port().checked_sub(member.id.node_id.thread_index)?;
    Some(member.client_address.with_port(port))
}

/// Returns the addresses for a token: those of three replicas, and a server's first port, which stays open and redirects if
/// the servers restart with fewer threads. That is the fourth of `addresses`, or else one of a replica's server in `members`.
pub(crate) fn list_token_addresses<'a>(
    addresses: &[ServerAddress],
    members: impl IntoIterator<Item = &'a Member> + Clone,
) -> Vec<ServerAddress> {
    if let Some(fourth) = addresses.get(3)
        && members
            .clone()
            .into_iter()
            .all(|member| member.client_address != *fourth || member.id.node_id.thread_index == 0)
    {
        return addresses[..4].to_vec();
    }
    let replica_addresses = &addresses[..addresses.len().min(3)];
    let is_later_thread =
        |member: &&Member| member.id.node_id.thread_index > 0 && replica_addresses.contains(&member.client_address);
    let member = members.into_iter().filter(is_later_thread).min_by_key(|member| member.id.node_id);
    replica_addresses.iter().copied().chain(member.and_then(get_first_client_address)).collect()
}
