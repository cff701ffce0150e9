//! What the manager reads of its node.

use framelog_cluster::PlacementHost;
use framelog_peer::{Condition, FailureDetector, Health, Peer, PeerTransport};
use framelog_protocol::{Member, MemberId, RoomId};
use framelog_room_store::{HistoryStore, WalBatches};

use crate::RoomSummary;

/// The rooms that have a local replica. Each keeps its index for as long as it has one.
pub trait Rooms {
    /// Iterates in order over the *active* rooms: all but the ended ones that are archived and owe their clients nothing.
    fn iter_active_indices(&self, first_index: u32) -> Box<dyn Iterator<Item = u32> + '_>;

    /// Returns the number of active rooms.
    fn get_room_count(&self) -> usize;

    fn get_summary(&self, index: u32) -> Option<RoomSummary<'_>>;

    fn find_summary(&self, room_id: RoomId) -> Option<RoomSummary<'_>>;
}

/// A read-only view of a node at the time `now_us`.
#[derive(Clone, Copy)]
pub struct NodeView<'a> {
    pub now_us: u64,
    pub rooms: &'a dyn Rooms,
    pub transport: &'a PeerTransport,
    pub detector: &'a FailureDetector,
    pub health: &'a Health,
    pub wal: &'a WalBatches,
    pub history: &'a HistoryStore,
}

impl<'a> NodeView<'a> {
    pub(crate) fn get_local(self) -> &'a Member {
        self.transport.get_local()
    }

    /// Returns the advertised condition, without ill health that only asks the peers whether they share it.
    pub(crate) fn get_condition(self) -> Condition {
        let condition = self.transport.get_condition();
        let is_unhealthy = condition.is_unhealthy && !self.health.has_unconfirmed_congestion(self.now_us);
        Condition { is_unhealthy, ..condition }
    }

    /// Iterates over the active rooms.
    pub(crate) fn iter_rooms(self) -> impl Iterator<Item = RoomSummary<'a>> {
        self.rooms.iter_active_indices(0).filter_map(move |index| self.rooms.get_summary(index))
    }

    pub(crate) fn iter_live_rooms(self) -> impl Iterator<Item = RoomSummary<'a>> {
        self.iter_rooms().filter(|summary| summary.room.get_ended_us().is_none())
    }

    /// Returns a room that this node leads and repairs.
    pub(crate) fn find_led_room(self, room_id: RoomId) -> Option<RoomSummary<'a>> {
        self.rooms.find_summary(room_id).filter(|summary| {
            summary.is_live_and_led()
                || summary.get_replica().is_leader() && summary.needs_repair_after_end(self.now_us)
        })
    }

    /// Iterates over the room's other voters that the failure detector knows.
    pub(crate) fn iter_voter_peers(self, summary: RoomSummary<'a>) -> impl Iterator<Item = &'a Peer> {
        summary.get_replica().get_members().filter_map(move |member| self.detector.get_peer(member.id))
    }
}

impl PlacementHost for NodeView<'_> {
    fn is_suspected(&self, member_id: MemberId) -> bool {
        self.detector.is_suspected(member_id)
    }

    fn can_accept_rooms(&self) -> bool {
        self.health.can_accept_rooms()
    }
}
