//! When each room had a healthy majority. The random faults permit a pause only outside those times.

use std::collections::BTreeMap;
use std::ops::Range;

use framelog_protocol::RoomId;

use crate::simulation::Simulation;

/// A server counts as faulty for this long after a heal, in which the failover that its fault started completes.
const FAULT_SETTLE_US: u64 = 1_000_000;
/// These slow a server down by any amount without stopping it. Like `expect = "degraded"`, they excuse its rooms.
const DEGRADING_FAULT_KINDS: [&str; 3] = ["cpu_throttle", "delay_packets", "packet_loss"];

#[derive(Debug, Default)]
struct RoomMajority {
    /// One bit for each of the room's servers that has been faulty since the room last had three current voters.
    /// `None` until it first has them.
    faulty_servers: Option<u64>,
    /// The committed length at the previous update, which a current voter has on disk.
    committed_length: usize,
    /// The last one ends at `u64::MAX` while the room has a healthy majority.
    times_us: Vec<Range<u64>>,
}

impl RoomMajority {
    fn set_healthy(&mut self, now_us: u64, is_healthy: bool) {
        match self.times_us.last_mut().filter(|time_us| time_us.end == u64::MAX) {
            Some(time_us) if !is_healthy => time_us.end = now_us,
            None if is_healthy => self.times_us.push(now_us..u64::MAX),
            _ => {}
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct MajorityTracker(BTreeMap<RoomId, RoomMajority>);

impl MajorityTracker {
    /// Must be called at the time of each injection, and regularly between them.
    pub fn update_rooms(&mut self, simulation: &Simulation) {
        let now_us = simulation.now_us;
        let faults = simulation.plan.get_occurrences().iter();
        let active_faults =
            faults.filter(|fault| fault.heal_us.is_none_or(|heal_us| now_us < heal_us + FAULT_SETTLE_US));
        let degradations = active_faults.clone().filter(|fault| DEGRADING_FAULT_KINDS.contains(&fault.kind));
        let degraded_servers = build_server_mask(degradations.flat_map(|fault| fault.targets.iter().copied()));
        let targets = build_server_mask(active_faults.flat_map(|fault| fault.targets.iter().copied()));
        for (room_id, room) in simulation.get_invariants().rooms.iter().filter(|(_, room)| room.has_had_client) {
            let majority = self.0.entry(*room_id).or_default();
            let holders = simulation.get_replicas(*room_id).map(|(id, _)| id.node_id.server_id.0 as usize);
            let room_targets = targets & build_server_mask(room.servers.iter().copied().chain(holders));
            let length = std::mem::replace(&mut majority.committed_length, room.get_committed_hashes().len());
            let is_redundant = length > 0 && simulation.is_redundant(*room_id, length);
            let earlier_servers = if is_redundant { Some(0) } else { majority.faulty_servers };
            majority.faulty_servers = earlier_servers.map(|servers| servers | room_targets);
            let has_majority = majority.faulty_servers.is_some_and(|servers| servers.count_ones() <= 1);
            majority.set_healthy(now_us, has_majority && room_targets & degraded_servers == 0);
        }
    }

    /// Returns `Timeline::majority_times_us`, up to `end_us`.
    pub fn into_times_us(self, end_us: u64) -> BTreeMap<u64, Vec<Range<u64>>> {
        let finish_room = |(room_id, mut majority): (RoomId, RoomMajority)| {
            majority.set_healthy(end_us, false);
            (room_id.0, majority.times_us)
        };
        self.0.into_iter().map(finish_room).collect()
    }
}

fn build_server_mask(servers: impl Iterator<Item = usize>) -> u64 {
    servers.fold(0, |mask, server| mask | 1 << server)
}
