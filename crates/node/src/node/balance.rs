//! Evens out leadership on a well-loaded node. Placement balances new rooms, but a failover or a restart leaves the
//! rooms that it moved where they landed, for the rest of their matches.
//!
//! Leadership moves only toward a markedly lower load, only if the two nodes are then closer to each other, and slowly
//! enough for heartbeats to report the effect. It so neither cascades nor oscillates, however large one room is.

use framelog_cluster::get_room_cost;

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
/// Each room is considered once in this many steps, which is once a second. Hundreds of leaders that share one empty
/// follower so cannot overfill it before its next heartbeat.
const STEPS_PER_SCAN: SlotIndex = 50;
/// A node hands over its whole capacity in no less than this.
const FULL_TRANSFER_DURATION_US: f32 = 5e6;

#[derive(Debug, Default)]
pub(super) struct Balance {
    /// The slot that was considered last.
    index: SlotIndex,
    next_transfer_us: u64,
}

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
        if utilization < MIN_UTILIZATION
            || now_us < self.balance.next_transfer_us
            || !self.context.detector.get_peers().any(is_target)
        {
            return;
        }
        for _ in 0..index_limit.div_ceil(STEPS_PER_SCAN) {
            self.balance.index = (self.balance.index + 1) % index_limit;
            let Some(slot) = self.rooms.get_slot(self.balance.index) else { continue };
            let replica = slot.room.get_replica();
            if !replica.is_leader() || replica.is_changing_membership() || slot.room.get_ended_us().is_some() {
                continue;
            }
            let Some(history) = slot.room.get_history() else { continue };
            let room_share = self.cluster.get_capacity_share(get_room_cost(history.get_settings()));
            let is_closer_afterwards =
                |peer: &Peer| f32::from(utilization.saturating_sub(peer.utilization)) * UTILIZATION_UNIT > room_share;
            let followers = replica.get_members().filter_map(|member| self.context.detector.get_peer(member.id));
            let target = followers
                .filter(|peer| is_target(peer) && is_closer_afterwards(peer))
                .min_by_key(|peer| peer.utilization);
            if target.map(|peer| peer.member.id).is_some_and(|target| self.transfer_room(self.balance.index, target)) {
                self.balance.next_transfer_us = now_us + (room_share * FULL_TRANSFER_DURATION_US) as u64;
                return;
            }
        }
    }
}
