//! The second rooms that `docs/guarantees.md` allows: those created while each server that knew the idempotency key
//! had lost its disk or had been down for longer than the limit.

use std::collections::BTreeSet;

use framelog_protocol::RoomId;

use crate::invariants::Invariants;
use crate::node_thread::NodeThread;
use crate::server::{FaultTimeline, Server};

#[derive(Debug, Default)]
pub(super) struct LostKeys {
    classified_rooms: BTreeSet<RoomId>,
    /// Each first room with a second room that was created while its key was lost.
    allowed_pairs: BTreeSet<(RoomId, RoomId)>,
}

impl LostKeys {
    pub fn is_second_room_allowed(&self, first_room_id: RoomId, second_room_id: RoomId) -> bool {
        self.allowed_pairs.contains(&(first_room_id, second_room_id))
    }

    pub fn classify_new_rooms(&mut self, servers: &mut [Server], invariants: &Invariants) {
        if self.classified_rooms.len() == invariants.rooms.len() {
            return;
        }
        for (&second_id, second) in invariants.rooms.iter().filter(|(id, _)| self.classified_rooms.insert(**id)) {
            let earlier_rooms = invariants.rooms.iter().filter(|(_, first)| {
                first.idempotency_hash == second.idempotency_hash && first.created_us < second.created_us
            });
            for (&first_id, first) in earlier_rooms {
                let Some(&creation_hash) = first.get_committed_hashes().first() else { continue };
                // A damaged disk can keep the room, and a server without a replica can have its binding or result.
                let has_key = |NodeThread { node, .. }: &mut NodeThread| {
                    node.get_room(first_id).is_some_and(|room| room.get_replica().get_log().get_length() > 0)
                        || node.get_cluster().has_result(first_id)
                        || node.get_cluster().has_binding(first_id)
                };
                let is_known = servers.iter_mut().flat_map(|server| &mut server.threads).any(has_key);
                let holders = servers.iter().filter(|server| first.is_durable_on(creation_hash, server.index));
                let timelines = Vec::from_iter(holders.map(|server| &server.fault_timeline));
                if !is_known && FaultTimeline::is_key_lost(&timelines, first.created_us..second.created_us) {
                    self.allowed_pairs.insert((first_id, second_id));
                }
            }
        }
    }
}
