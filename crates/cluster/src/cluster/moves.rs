//! The part of the interface through which a node decides where the replicas of its running rooms go.

use std::collections::BTreeSet;

use framelog_protocol::{LeaderPreference, Member, NodeId, Zone};

use super::Cluster;
use crate::{MoveRequest, NodeLoad, NodeReport, NodeState, PlacementHost};

impl Cluster {
    /// Chooses a member to take over the replica of `leaving`: a new run of the same node, or else a lightly loaded
    /// peer in the zone that the remaining members lack. It puts a second replica in a zone only once `waited_us`, or
    /// the outage of the zone of `leaving`, has reached [`ZONE_WAIT_US`](crate::ZONE_WAIT_US), and never
    /// without a `waited_us`.
    pub fn choose_replacement(
        &mut self,
        host: &dyn PlacementHost,
        request: &MoveRequest,
        leaving: &Member,
        waited_us: Option<u64>,
    ) -> Option<Member> {
        self.state.create_planner(host).choose_replacement(request, leaving, waited_us)
    }

    /// Returns a follower that shares a zone, and a node for its replica in a zone that the room lacks.
    pub fn choose_member_in_missing_zone(
        &mut self,
        host: &dyn PlacementHost,
        request: &MoveRequest,
    ) -> Option<(Member, Member)> {
        self.state.create_planner(host).choose_member_in_missing_zone(request)
    }

    /// Returns a follower and a nearly empty node for its replica, while the local node is well loaded. Call it once a
    /// second for a led room.
    pub fn choose_emptier_member(
        &mut self,
        host: &dyn PlacementHost,
        request: &MoveRequest,
    ) -> Option<(Member, Member)> {
        self.state.create_planner(host).choose_emptier_member(request)
    }

    /// For a room with no replica that matches `preference`: returns a member, which may be the local one, and a
    /// matching node for its replica.
    pub fn choose_preferred_member(
        &mut self,
        host: &dyn PlacementHost,
        request: &MoveRequest,
        preference: &LeaderPreference,
    ) -> Option<(Member, Member)> {
        self.state.create_planner(host).choose_preferred_member(request, preference)
    }

    /// Returns the share of its capacity up to which a node leads new rooms.
    pub fn get_admission_share(&self, host: &dyn PlacementHost) -> f32 {
        self.state.get_admission_share(host)
    }

    pub fn get_load(&self, host: &dyn PlacementHost) -> NodeLoad {
        self.state.get_load(host)
    }

    /// Returns whether the recently failed servers, which may run behind a partition, outnumber and outweigh the running
    /// ones. An equal number does not: it remains when each server has been killed and replaced under a new id.
    pub fn is_in_minority(&self) -> bool {
        let view = self.state.membership.get_view();
        let running_ids = self.iter_running_members().map(|member| member.id.node_id.server_id);
        !view.has_majority && 2 * BTreeSet::from_iter(running_ids).len() < view.count_voting_servers()
    }

    /// Returns the cost of the largest room that has capacity to move here because it lacks this zone.
    pub fn get_spare_cost(&self) -> u32 {
        NodeLoad { room_capacity: self.state.config.room_capacity, ..self.state.local_rooms.load }.get_spare_cost()
    }

    /// Returns whether this node would put two replicas of a new room in one zone, until it soon has a copyset in `zone`.
    pub fn is_seeking_copyset_in(&self, zone: Zone) -> bool {
        zone != self.state.local.zone && self.state.copysets.is_seeking_zone(self.state.now_us, zone)
    }

    pub fn get_capacity_share(&self, cost: u32) -> f32 {
        NodeLoad { room_capacity: self.state.config.room_capacity, ..NodeLoad::default() }
            .get_capacity_share(cost as f32)
    }

    /// Returns the part of the load that the node keeps up to date.
    pub fn get_node_report(&mut self) -> &mut NodeReport {
        &mut self.state.node_report
    }

    /// Returns whether a peer has reported that players cannot reach it.
    pub fn has_unusable_address(&self, member: &Member) -> bool {
        let peer = self.state.copysets.peers.get(&member.id);
        peer.is_some_and(|peer| !peer.load.has_usable_address())
    }

    /// Iterates over the current load reports of the peers on other servers.
    pub fn iter_peer_loads(&self, now_us: u64) -> impl Iterator<Item = &NodeLoad> + Clone {
        self.state.copysets.peers.values().filter(move |peer| peer.is_reporting(now_us)).map(|peer| &peer.load)
    }

    /// Notes that a node has fallen silent without a drain.
    pub fn record_outage(&mut self, now_us: u64, node_id: NodeId) {
        self.state.copysets.stability.record_outage(now_us, node_id);
    }

    /// Returns whether a node keeps failing, while enough others do not.
    pub fn is_unstable(&self, node_id: NodeId) -> bool {
        self.state.copysets.stability.is_unstable(node_id)
    }

    /// Returns whether a node has completed a drain and not started again, as far as the running nodes know.
    pub fn has_node_departed(&self, node_id: NodeId) -> bool {
        let view = self.state.membership.get_view();
        view.is_settled
            && view.has_majority
            && !self.is_catching_up()
            && self.state.completeness.get_unconfirmed_nodes().has_departed(view, node_id)
    }

    /// Iterates over the nodes that gossip reports as alive or draining, the local one included.
    pub fn iter_running_members(&self) -> impl Iterator<Item = &Member> + Clone {
        let entries = self.state.membership.get_view().get_entries().iter();
        entries.filter(|entry| entry.state != NodeState::Down).map(|entry| &*entry.member)
    }

    /// Iterates over the member list, including the nodes that are down.
    pub fn iter_known_members(&self) -> impl Iterator<Item = &Member> {
        self.state.membership.get_view().get_entries().iter().map(|entry| &*entry.member)
    }
}
