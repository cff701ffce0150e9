//! The part of the interface through which a node leaves the cluster.

use std::collections::BTreeSet;

use framelog_metadata::{MemberState, Status};
use framelog_protocol::{Member, RoomId};

use super::Cluster;
use crate::registry::DrainState;
use crate::view::ViewEntry;
use crate::{Host, NodeState, RegistryCommand};

/// The others get a change of the member table with their next report. They would wait for good for a lost server, if
/// the leader exited as soon as it had listed that one.
const TABLE_SPREAD_US: u64 = 2_500_000;

impl Cluster {
    /// Tells the cluster to put no more replicas or replays on this node, and to move its server's vote.
    pub fn begin_drain(&mut self) {
        self.state.membership.begin_drain(self.state.now_us);
        self.outbox.registry.send_command(RegistryCommand::StartDrain);
        self.state.archive.begin_drain();
        self.state.handle_view();
    }

    /// Returns the number of results and replays that the servers that stay have not acknowledged during the drain.
    pub fn count_replays_to_hand_over(&self) -> usize {
        self.state.archive.count_records_to_hand_over(self.state.membership.get_view())
    }

    /// Like [`Self::count_replays_to_hand_over`], without those of `exempt_ids`.
    pub fn count_other_replays_to_hand_over(&self, exempt_ids: &BTreeSet<RoomId>) -> usize {
        self.state.archive.count_other_records_to_hand_over(exempt_ids, self.state.membership.get_view())
    }

    /// Returns whether no results or replays are left to hand over.
    pub fn is_archive_handed_over(&self) -> bool {
        self.count_replays_to_hand_over() == 0
    }

    /// Returns the publications that a drain waits for, or `None` while the records are still being enumerated.
    pub fn count_pending_publications(&self) -> Option<usize> {
        let records = self.state.publisher.iter_pending_records(self.state.local.id.node_id.server_id);
        (!self.state.local_rooms.has_unqueued_rooms()).then(|| records.count())
    }

    /// Returns whether this node's rooms are known to the directory owners that stay, if any do.
    pub fn is_directory_handed_over(&self) -> bool {
        self.count_staying_servers() == 0 || self.has_duplicate_id() || self.state.is_directory_handed_over()
    }

    /// Iterates over the nodes that are neither down nor draining.
    pub fn iter_staying_members(&self) -> impl Iterator<Item = &Member> {
        self.state.membership.get_view().iter_alive()
    }

    /// Returns whether all other servers are draining, have left or are lost, so that none can take anything over. A
    /// server that is silent has confirmed nothing, until the registry lists it as lost.
    pub fn is_whole_cluster_leaving(&self) -> bool {
        let spread_us = self.outbox.registry.members_changed_us + TABLE_SPREAD_US;
        self.count_staying_servers() == 0
            && (self.state.now_us >= spread_us || !self.has_lost_server())
            && !self.has_silent_server()
    }

    fn has_lost_server(&self) -> bool {
        self.outbox.registry.iter_members().any(|row| row.state == MemberState::Lost)
    }

    /// Returns whether a server is down without having begun a drain, and is not listed as lost yet.
    fn has_silent_server(&self) -> bool {
        let (view, registry) = (self.state.membership.get_view(), &self.outbox.registry);
        let may_stay = |state| matches!(state, MemberState::Running | MemberState::Down);
        let has_failed = |entry: &ViewEntry| {
            entry.has_failed
                && registry.get_member(entry.member.id.node_id.server_id).is_none_or(|row| may_stay(row.state))
        };
        view.get_entries().iter().any(has_failed)
            || registry
                .iter_members()
                .any(|row| may_stay(row.state) && view.get_server_entries(row.server_id).is_empty())
    }

    /// Returns whether the registry may need the server's vote, or its report to a sweep.
    pub fn is_needed_by_registry(&self) -> bool {
        let Some(status) = self.get_registry_status() else { return false };
        if status.is_disk_forgotten || self.has_duplicate_id() {
            return false;
        }
        let is_awaited = !status.is_vote_released || status.leader_id.is_some() && self.state.sweep.is_active();
        // Without a successor the server sends no `Request::Leave`.
        self.has_thread_left_with_vote()
            || status.needs_leave_confirmation && !self.has_successors()
            || is_awaited && !self.is_whole_cluster_leaving()
    }

    /// Returns whether the server has a vote that no other can take: one server stays, and the rest have left or are lost.
    pub fn is_vote_immovable(&self) -> bool {
        let own_id = self.state.local.id.node_id.server_id;
        let others = self.outbox.registry.iter_members().filter(|row| row.server_id != own_id);
        self.get_registry_status()
            .is_some_and(|status| status.needs_leave_confirmation && status.voter_ids.contains(&own_id))
            && self.count_staying_servers() == 1
            && others.filter(|row| matches!(row.state, MemberState::Running | MemberState::Down)).count() == 1
    }

    /// Notes whether nothing needs this node any more. Once that holds for all threads, the server leaves the registry.
    /// An [immovable vote](Self::is_vote_immovable) does not count, and keeps it from leaving.
    pub fn set_drained(&mut self, is_drained: bool) {
        let state = match is_drained {
            true if self.has_successors() && !self.is_vote_immovable() => DrainState::HandedOver,
            true => DrainState::Stopping,
            false => DrainState::Needed,
        };
        self.outbox.registry.set_drain_state(state);
    }

    fn has_successors(&self) -> bool {
        self.count_staying_servers() > 0 && !self.has_duplicate_id()
    }

    /// Returns whether every thread of the server is drained or stopped, and the registry has been told if it could be.
    pub fn may_exit(&self) -> bool {
        let is_unconfirmed = |status: &Status| status.needs_leave_confirmation && !status.is_disk_forgotten;
        self.outbox.registry.may_exit
            && (self.has_duplicate_id() || !self.get_registry_status().is_some_and(is_unconfirmed))
    }

    /// Returns whether every thread of the server is drained or stopped, and its vote has nowhere to go.
    pub fn must_exit_with_vote(&self) -> bool {
        self.outbox.registry.may_exit && self.is_vote_immovable()
    }

    /// Returns whether another thread has exited with the server's vote. The server can then send no `Request::Leave`,
    /// even if others return.
    pub fn has_thread_left_with_vote(&self) -> bool {
        let get_first_boot_id = |member: &Member| member.id.boot_id.derive_thread_boot(member.id.node_id.thread_index);
        let has_left = |entry: &ViewEntry| {
            get_first_boot_id(&entry.member) == get_first_boot_id(&self.state.local)
                && entry.state == NodeState::Down
                && !entry.has_failed
        };
        let entries = self.state.membership.get_view().get_server_entries(self.state.local.id.node_id.server_id);
        self.get_registry_status().is_some_and(|status| status.needs_leave_confirmation) && entries.iter().any(has_left)
    }

    /// Announces that this node is about to exit. `is_drained` says that no room needs a replica that is still here.
    pub fn leave(&mut self, now_us: u64, host: &mut dyn Host, is_drained: bool) {
        self.begin_drain();
        self.outbox.registry.set_drain_state(DrainState::Stopping);
        // A drain that is cut short leaves too, with its live rooms.
        let load = self.state.local_rooms.load;
        let has_live_rooms = !is_drained && load.led_room_count + load.followed_room_count > 0;
        let has_handed_over = !has_live_rooms
            && self.has_successors()
            && self.is_archive_handed_over()
            && self.is_directory_handed_over();
        if !self.has_duplicate_id() {
            self.run_action(now_us, host, |state, context| state.membership.leave(context, has_handed_over));
        }
    }
}
