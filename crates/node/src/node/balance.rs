//! Evens out leadership on a well-loaded node. Placement balances new rooms, but a failover or a restart leaves the
//! rooms that it moved where they landed, for the rest of their matches.
//!
//! Leadership moves only toward a markedly lower load, one room per step, so it neither cascades nor oscillates.

use super::Node;
use crate::failure_detector::Peer;
use crate::room_table::SlotIndex;

/// The unit of utilization in heartbeats, as a share of the node's capacity.
const UTILIZATION_UNIT: f32 = 0.005;
const MIN_UTILIZATION: u8 = (framelog_cluster::MIN_BALANCED_UTILIZATION / UTILIZATION_UNIT) as u8;
/// A target is below the local utilization by at least this many percent of it.
const MIN_DIFFERENCE_PERCENT: u16 = 10;
/// A target has been live and fit for this long, so that a flapping node gets no rooms back.
const MIN_AVAILABLE_US: u64 = 2_000_000;
/// The rooms that one step considers.
const SCAN_COUNT: SlotIndex = 64;

impl Node {
    pub(super) fn balance_leadership(&mut self) {
        let now_us = self.context.now_us;
        let utilization = (self.cluster.get_utilization() / UTILIZATION_UNIT) as u8;
        self.context.transport.utilization = utilization;
        let is_target = |peer: &Peer| {
            peer.is_available()
                && now_us >= peer.unavailable_us + MIN_AVAILABLE_US
                && u16::from(peer.utilization) * 100 <= u16::from(utilization) * (100 - MIN_DIFFERENCE_PERCENT)
        };
        let index_limit = self.rooms.get_index_limit();
        if utilization < MIN_UTILIZATION || !self.context.detector.get_peers().any(is_target) {
            return;
        }
        for _ in 0..SCAN_COUNT.min(index_limit) {
            self.balance_index = (self.balance_index + 1) % index_limit;
            let Some(slot) = self.rooms.get_slot(self.balance_index) else { continue };
            let replica = slot.room.get_replica();
            if !replica.is_leader() || replica.is_changing_membership() || slot.room.get_ended_us().is_some() {
                continue;
            }
            let followers = replica.get_members().filter_map(|member| self.context.detector.get_peer(member.id));
            let target = followers.filter(|peer| is_target(peer)).min_by_key(|peer| peer.utilization);
            if target.map(|peer| peer.member.id).is_some_and(|target| self.transfer_room(self.balance_index, target)) {
                return;
            }
        }
    }
}
