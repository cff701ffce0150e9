//! The part of the interface through which a node decides where the replicas of its running rooms go.

use framelog_metadata::MemberState;
use framelog_protocol::{BootId, LeaderPreference, Member, NodeId, ServerId};

use super::Cluster;
use crate::view::{ViewEntry, is_same_server};
use crate::{DepartedNodes, MoveRequest, NodeLoad, NodeReport, NodeState, PlacementHost};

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

    /// Returns whether a peer has reported that further rooms would saturate its event loop.
    pub fn is_cpu_reserved(&self, member: &Member) -> bool {
        self.state.copysets.peers.get(&member.id).is_some_and(|peer| peer.load.is_cpu_reserved)
    }

    /// Returns whether a peer has reported that its load has overloaded its event loop.
    pub fn lacks_cpu_time(&self, member: &Member) -> bool {
        self.state.copysets.peers.get(&member.id).is_some_and(|peer| peer.load.lacks_cpu_time)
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

    /// Returns whether a node will never run again with its data: it has completed a drain and not started since, or an
    /// operator has forgotten its disk.
    pub fn has_node_departed(&self, node_id: NodeId) -> bool {
        let (view, registry) = (self.state.membership.get_view(), &self.outbox.registry);
        let is_unlisted = || match registry.get_member(node_id.server_id) {
            Some(server) => server.state == MemberState::Left || view.is_thread_removed(node_id),
            // The table drops old rows of servers that have left. A server is ready only once it has the whole table.
            None => registry.get_status().is_some_and(|status| status.is_ready),
        };
        view.is_settled && view.get_entry(node_id).map_or_else(is_unlisted, |entry| entry.has_handed_over)
            || self.is_server_forgotten(node_id.server_id)
    }

    /// Returns whether an operator has declared the server's disk destroyed, and no server with its id is running. It
    /// needs no leader of the registry.
    pub fn is_server_forgotten(&self, server_id: ServerId) -> bool {
        let entries = self.state.membership.get_view().get_server_entries(server_id);
        self.outbox.registry.get_member(server_id).is_some_and(|server| server.state == MemberState::Forgotten)
            && entries.iter().all(|entry| entry.state == NodeState::Down)
    }

    /// It needs no leader of the registry, and visits the whole member table.
    pub fn list_departed_nodes(&self) -> DepartedNodes {
        let server_ids = self.outbox.registry.iter_members().map(|server| server.server_id);
        let counts = server_ids.filter_map(|server_id| match self.has_server_departed(server_id) {
            true => Some((server_id, 0)),
            false => Some((server_id, self.find_running_thread_count(server_id)?)),
        });
        let thread_counts = Vec::from_iter(counts);
        let departed_ids = thread_counts.iter().filter(|(_, count)| *count == 0).map(|(server_id, _)| *server_id);
        let forgotten_server_ids = departed_ids.filter(|server_id| self.is_server_forgotten(*server_id)).collect();
        DepartedNodes { thread_counts, forgotten_server_ids }
    }

    /// Beside fewer than three servers, a drained one is probably restarting with a log that can still save a room.
    pub(crate) fn has_server_departed(&self, server_id: ServerId) -> bool {
        let entries = self.state.membership.get_view().get_server_entries(server_id);
        let has_drained = || {
            self.outbox.registry.get_member(server_id).is_some_and(|server| server.state == MemberState::Left)
                && entries.iter().all(|entry| entry.has_handed_over)
                && self.count_staying_servers() >= 3
        };
        self.is_server_forgotten(server_id) || has_drained()
    }

    /// Returns `None` if no thread of the server runs. While gossip lists two of its boots, the greater count holds.
    fn find_running_thread_count(&self, server_id: ServerId) -> Option<u16> {
        let entries = self.state.membership.get_view().get_server_entries(server_id).iter();
        entries.filter(|entry| entry.state != NodeState::Down).map(|entry| entry.thread_count).max()
    }

    /// Returns whether the servers of which some run is known outnumber the others that the disk named at the start.
    pub fn has_discovered_most_servers(&self) -> bool {
        let (membership, registry) = (&self.state.membership, &self.outbox.registry);
        let view = membership.get_view();
        let is_in_contact = |entry: &ViewEntry| entry.member.id.boot_id != BootId::UNKNOWN && !entry.has_handed_over;
        let lacks_contact = |server_id: &&ServerId| {
            view.get_server_entries(**server_id).iter().all(|entry| !is_in_contact(entry) && !entry.has_handed_over)
                && registry
                    .get_member(**server_id)
                    .is_none_or(|server| !matches!(server.state, MemberState::Left | MemberState::Forgotten))
        };
        let contact_count =
            view.get_entries().chunk_by(is_same_server).filter(|server| server.iter().any(is_in_contact)).count();
        registry.get_status().is_some()
            && membership.get_expected_servers().iter().filter(lacks_contact).count() < contact_count.max(1)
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
