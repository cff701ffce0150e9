//! The one limit of the fault model. Any number of crashes, pauses and network faults may overlap, but of the servers
//! of one room only one may have lost synchronized data, until that room has three durable copies again.

use std::collections::BTreeMap;

use framelog_protocol::RoomId;

use crate::simulation::Simulation;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Repair {
    /// The room must have three copies of this many entries, which were committed when the server ran again.
    Pending {
        length: usize,
    },
    Done,
}

/// For each server whose disk was ever damaged, the state of each room's repair since the latest damage.
#[derive(Debug, Default)]
pub(super) struct DamageTracker(BTreeMap<usize, BTreeMap<RoomId, Repair>>);

impl DamageTracker {
    /// Returns whether `server` may lose its data now, and records the loss if so.
    pub fn admit_damage(&mut self, simulation: &Simulation, server: usize) -> bool {
        let rooms = &simulation.get_invariants().rooms;
        let is_allowed = self.0.iter().filter(|(other, _)| **other != server).all(|(other, repairs)| {
            let both_servers = 1 << server | 1 << other;
            let mut shared_rooms = rooms.iter().filter(|(room_id, room)| {
                // An acknowledgement in flight can still commit entry 0.
                let may_exist = !room.get_committed_hashes().is_empty()
                    || simulation.get_replicas(**room_id).any(|(_, replica)| replica.is_leader());
                room.involved_servers & both_servers == both_servers && may_exist
            });
            shared_rooms.all(|(room_id, _)| repairs.get(room_id) == Some(&Repair::Done))
        });
        if is_allowed {
            self.0.insert(server, BTreeMap::new());
        }
        is_allowed
    }

    pub fn update_repairs(&mut self, simulation: &Simulation) {
        for (_, repairs) in self.0.iter_mut().filter(|(server, _)| !simulation.servers[**server].threads.is_empty()) {
            for (room_id, room) in &simulation.get_invariants().rooms {
                let length = room.get_committed_hashes().len();
                if length > 0
                    && let repair = repairs.entry(*room_id).or_insert(Repair::Pending { length })
                    && matches!(*repair, Repair::Pending { length } if simulation.is_redundant(*room_id, length))
                {
                    *repair = Repair::Done;
                }
            }
        }
    }
}
