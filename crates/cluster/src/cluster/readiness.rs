//! The part of the interface through which a node answers surveys, and learns whether it is ready.

use framelog_metadata::{MemberState, Waits};
use framelog_protocol::{MemberId, NodeId, ServerId, Zone};

use super::Cluster;
use crate::{NodeLoad, NodeState, RegistryCommand};

impl Cluster {
    /// Returns whether this node knows enough running servers to create rooms and is not draining.
    pub fn has_enough_servers(&self) -> bool {
        self.state.is_ready()
    }

    /// Returns whether, in addition, the registry has found that no running server waits for this one.
    pub fn is_ready(&self) -> bool {
        self.has_enough_servers() && self.get_registry_status().is_some_and(|status| status.is_ready)
    }

    /// Returns whether a server is starting, and may still wait for [`Self::answer_survey`].
    pub fn is_survey_open(&self, now_us: u64) -> bool {
        self.outbox.registry.is_survey_open(now_us)
    }

    /// The lists in `waits` must be sorted.
    pub fn answer_survey(&mut self, waits: Waits) {
        self.outbox.registry.answer_survey(waits);
    }

    /// Returns the run of a node that the member table lists as running. Gossip may not know it yet.
    pub fn find_registered_run(&self, node_id: NodeId) -> Option<MemberId> {
        let server = self.outbox.registry.get_member(node_id.server_id)?;
        let boot_id = server.boot_id.derive_thread_boot(node_id.thread_index);
        (server.state == MemberState::Running).then_some(MemberId { node_id, boot_id })
    }

    /// Returns the servers about which gossip and the member table disagree. The copies on such a server are miscounted.
    pub fn survey_member_list(&self) -> Waits {
        let (view, mut waits) = (self.state.membership.get_view(), Waits::default());
        for server in self.outbox.registry.iter_members() {
            let entries = view.get_server_entries(server.server_id).iter();
            let mut running_ids = entries.filter(|entry| entry.state != NodeState::Down).map(|entry| entry.member.id);
            let is_registered = |id: MemberId| id.boot_id == server.boot_id.derive_thread_boot(id.node_id.thread_index);
            match server.state {
                MemberState::Running
                    if !(running_ids.next().is_some_and(is_registered) && running_ids.all(is_registered)) =>
                {
                    waits.server_ids.push(server.server_id)
                }
                MemberState::Down => waits.includes_all_servers |= running_ids.any(is_registered),
                _ => {}
            }
        }
        waits
    }

    /// Returns whether the recently failed servers, which may run behind a partition, outnumber the running ones.
    pub fn is_in_minority(&self) -> bool {
        self.outbox.registry.is_in_minority(self.state.now_us)
    }

    pub fn list_running_zones(&self) -> Vec<Zone> {
        let zones = self.outbox.registry.iter_running_servers().map(|server| server.zone);
        Vec::from_iter(std::collections::BTreeSet::from_iter(zones))
    }

    /// Returns a voter of the metadata group that gossip does not report as running.
    pub fn find_silent_voter(&self) -> Option<ServerId> {
        let mut voter_ids = self.get_registry_status()?.voter_ids.iter().copied();
        voter_ids.find(|&server_id| self.get_member(NodeId { server_id, thread_index: 0 }).is_none())
    }

    /// Returns the number of local replays that must be copied before a deploy may count `member_id` as restored.
    pub fn count_replays_awaiting(&self, member_id: MemberId) -> usize {
        self.state.archive.count_records_awaiting(member_id, self.state.membership.get_view())
    }

    /// Returns the running nodes for which [`Self::count_replays_awaiting`] may be higher than for the local one.
    pub fn list_unconfirmed_replay_holders(&self) -> Vec<MemberId> {
        self.state.archive.list_unconfirmed_holders(self.state.membership.get_view())
    }

    /// Returns the cost of the largest room that has capacity to move here because it lacks this zone.
    pub fn get_spare_cost(&self) -> u32 {
        NodeLoad { room_capacity: self.state.config.room_capacity, ..self.state.local_rooms.load }.get_spare_cost()
    }

    /// Notes that the rooms which lack this zone do not fit here. They hold back no server whose threads are all full.
    pub fn report_full(&mut self) {
        self.outbox.registry.send_command(RegistryCommand::ReportFull);
    }

    /// Returns whether this node would put two replicas of a new room in one zone, until it soon has a copyset in `zone`.
    pub fn is_seeking_copyset_in(&self, zone: Zone) -> bool {
        zone != self.state.local.zone && self.state.copysets.is_seeking_zone(self.state.now_us, zone)
    }
}
