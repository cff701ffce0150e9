//! The second rooms that `docs/guarantees.md` allows: those created while each server that knew the idempotency key
//! had lost its disk, except one that had been down for longer than the limit.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::RoomId;

use crate::invariants::Invariants;
use crate::node_thread::NodeThread;
use crate::server::{FaultTimeline, Server};

const OBSERVATION_INTERVAL_US: u64 = 50_000;

#[derive(Debug, Default)]
pub(super) struct LostKeys {
    classified_rooms: BTreeSet<RoomId>,
    /// Each first room with a second room that was created while its key was lost.
    allowed_pairs: BTreeSet<(RoomId, RoomId)>,
    /// For each server, the keyed rooms of which it had a log or a result when it last ran.
    stored_rooms: BTreeMap<usize, BTreeSet<RoomId>>,
    next_observation_us: u64,
}

fn has_stored_room(NodeThread { node, .. }: &mut NodeThread, room_id: RoomId) -> bool {
    node.get_room(room_id).is_some_and(|room| room.get_replica().get_log().get_length() > 0)
        || node.get_cluster().has_result(room_id)
}

impl LostKeys {
    pub fn is_second_room_allowed(&self, first_room_id: RoomId, second_room_id: RoomId) -> bool {
        self.allowed_pairs.contains(&(first_room_id, second_room_id))
    }

    fn observe_running_servers(&mut self, servers: &mut [Server], invariants: &Invariants) {
        for server in servers.iter_mut().filter(|server| !server.threads.is_empty()) {
            let keyed_rooms = invariants.rooms.iter().filter(|(_, room)| room.idempotency_hash.is_some());
            let is_stored =
                |room_id: &RoomId| server.threads.iter_mut().any(|thread| has_stored_room(thread, *room_id));
            let room_ids = keyed_rooms.map(|(room_id, _)| *room_id).filter(is_stored).collect();
            self.stored_rooms.insert(server.index, room_ids);
        }
    }

    pub fn classify_new_rooms(&mut self, now_us: u64, servers: &mut [Server], invariants: &Invariants) {
        if now_us >= self.next_observation_us {
            self.next_observation_us = now_us + OBSERVATION_INTERVAL_US;
            self.observe_running_servers(servers, invariants);
        }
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
                let has_key = |thread: &mut NodeThread| {
                    has_stored_room(thread, first_id) || thread.node.get_cluster().has_binding(first_id)
                };
                let is_known = servers.iter_mut().flat_map(|server| &mut server.threads).any(has_key);
                let has_stopped_with_room = |server: &Server| {
                    server.threads.is_empty()
                        && self.stored_rooms.get(&server.index).is_some_and(|room_ids| room_ids.contains(&first_id))
                };
                let holders = servers
                    .iter()
                    .filter(|server| first.is_durable_on(creation_hash, server.index) || has_stopped_with_room(server));
                let holders =
                    Vec::from_iter(holders.map(|server| (&server.fault_timeline, has_stopped_with_room(server))));
                if !is_known && FaultTimeline::is_key_lost(&holders, first.created_us..second.created_us) {
                    self.allowed_pairs.insert((first_id, second_id));
                }
            }
        }
    }
}
