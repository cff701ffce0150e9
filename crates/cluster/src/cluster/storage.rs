//! What the node must know of the archive before it discards a log, and the archive's work without peers.

use std::iter;

use framelog_archive::Membership;
use framelog_protocol::{Member, NodeId, RoomId};

use super::Cluster;
use crate::Host;

struct EmptyMembership;

impl Membership for EmptyMembership {
    fn find_member(&self, _: NodeId) -> Option<&Member> {
        None
    }

    fn iter_members(&self) -> Box<dyn Iterator<Item = &Member> + '_> {
        Box::new(iter::empty())
    }
}

impl Cluster {
    /// Returns whether the local archive has the room's record, and no other node has acknowledged a copy.
    pub fn has_only_record(&self, room_id: RoomId) -> bool {
        self.state.archive.is_only_copy(room_id)
    }

    /// Returns whether the retention of a local replica's record has ended.
    pub fn has_record_expired(&self, room_id: RoomId) -> bool {
        self.state.archive.has_expired(room_id)
    }

    /// Stores the records of the changed rooms and deletes expired ones, in place of [`Self::advance`]. It sends nothing.
    pub fn advance_archive_offline(&mut self, now_us: u64, host: &mut dyn Host) {
        self.run_action(now_us, host, |state, context| {
            while let Some(room_id) = state.changed_rooms.pop_first() {
                state.synchronize_room(context, room_id);
            }
            state.archive.advance(now_us, context, &EmptyMembership);
        });
    }
}
