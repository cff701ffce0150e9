//! What the archive needs from the node that embeds it.

use framelog_file_queue::{ChunkStream, FileQueue};
use framelog_protocol::{Member, NodeId, RoomId};

use crate::Message;

pub trait Host {
    /// Sends an authenticated message of at most 1,090 encoded bytes. It may be lost or reordered.
    fn send_message(&mut self, receiver: &Member, message: Message);

    fn get_file_queue(&mut self) -> &mut FileQueue;

    /// Returns the room of a record and its entries from 0 on, or `None` if the local replica lacks any of them.
    fn open_entry_stream(&self, record_id: RoomId) -> Option<(RoomId, ChunkStream)>;

    /// Returns whether the local node has a replica of the room, in any state.
    fn has_replica(&self, room_id: RoomId) -> bool;

    /// Returns false while the node is overloaded or low on disk space, so that it takes no fourth copy of a record.
    fn has_spare_capacity(&self) -> bool;

    /// Returns whether live rooms need the node's CPU or link, so that copying must slow down.
    fn is_busy(&self) -> bool;
}

/// The nodes that can hold copies: those that are neither down nor draining.
pub trait Membership {
    fn find_member(&self, node_id: NodeId) -> Option<&Member>;

    /// Yields nothing while the member list is still growing after the node's start.
    fn iter_members(&self) -> Box<dyn Iterator<Item = &Member> + '_>;
}
