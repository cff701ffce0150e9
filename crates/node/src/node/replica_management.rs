//! Runs the replica manager and applies its actions. Readiness and drains are its part of the node's interface.

use framelog_cluster::Cluster;
use framelog_replica_manager::{Action, DrainError, NodeView, ReadinessError, ReplicaManager};

use super::Node;
use crate::history_host::HistoryHost;

impl Node {
    /// Succeeds if the node can create rooms, and a deploy may go on to the next server.
    pub fn check_readiness(&self) -> Result<(), ReadinessError> {
        self.manager.check_readiness(self.create_view(), &self.cluster)
    }

    /// Starts to move leadership, replicas and replays away, and takes no new ones.
    pub fn begin_drain(&mut self, now_us: u64) {
        self.begin_call(now_us);
        if !self.context.transport.get_condition().is_draining {
            self.context.transport.begin_drain();
            self.cluster.begin_drain();
            self.manager.begin_drain(self.context.create_view(&self.rooms, &self.history), &self.cluster);
        }
    }

    /// Returns whether the node can exit, and its disk be discarded, with no loss and no interruption of a match.
    pub fn is_drained(&self) -> bool {
        self.manager.is_drained(self.create_view(), &self.cluster)
    }

    /// Returns the error of a drain that cannot succeed, or has made no progress for `timeout_us`. Only the former
    /// [requires an exit](DrainError::requires_exit).
    pub fn find_drain_failure(&self, timeout_us: u64) -> Option<DrainError> {
        self.manager.find_drain_failure(self.create_view(), &self.cluster, timeout_us)
    }

    /// Returns the error of a drain that ends now, unless nothing is left to hand over.
    pub fn get_drain_interruption(&self) -> Option<DrainError> {
        self.manager.get_drain_interruption()
    }

    /// Announces the node's exit. The driver then sends the peer datagrams.
    pub fn leave(&mut self, now_us: u64) {
        self.begin_call(now_us);
        let is_drained = self.is_drained();
        let (cluster, mut host) = self.split_cluster();
        cluster.leave(now_us, &mut host, is_drained);
        self.context.transport.flush();
    }

    pub(super) fn create_view(&self) -> NodeView<'_> {
        self.context.create_view(&self.rooms, &self.history)
    }

    /// Applies the actions that `decide` returns.
    pub(super) fn run_manager(
        &mut self,
        decide: impl FnOnce(&mut ReplicaManager, NodeView, &mut Cluster) -> Vec<Action>,
    ) {
        let view = self.context.create_view(&self.rooms, &self.history);
        decide(&mut self.manager, view, &mut self.cluster).into_iter().for_each(|action| self.apply_action(action));
    }

    pub(super) fn apply_action(&mut self, action: Action) {
        let Self { context, rooms, .. } = self;
        let now_us = context.now_us;
        match action {
            Action::Send { recipient, message } => context.send_repair_message(&recipient, message),
            Action::MonitorPeer(member) => context.detector.monitor(now_us, &member),
            Action::TransferLeadership { room_id, target_id } => {
                let is_planned = rooms.apply_event(room_id, context, |room, _| room.plan_transfer(now_us, target_id));
                context.counters.leadership_transfer_total += u64::from(is_planned == Some(true));
            }
            Action::StartReplacement { room_id, leaving_id, learner } => {
                rooms.apply_event(room_id, context, |room, host| {
                    let result = room.update_replica(now_us, host, |replica, host| replica.replace_member(now_us, leaving_id, learner, host));
                    tracing::debug!(room = %room_id, leaving = %leaving_id.node_id, learner = %learner.id.node_id, ?result, "replacing a voter");
                    host.context.counters.replacement_total += u64::from(result.is_ok());
                    host.context.monitor_contacts(room.get_replica());
                });
            }
            Action::ExpediteReplacement(room_id) => {
                let Some(index) = rooms.find_index(room_id) else { return };
                rooms.update_room(index, context, |room, host| {
                    room.update_replica(now_us, host, |replica, _| replica.expedite_replacement())
                });
            }
            Action::AbortReplacement(room_id) => {
                let Some(slot) = rooms.find_index(room_id).and_then(|index| rooms.get_slot(index)) else { return };
                context.counters.abandoned_replacement_total += 1;
                slot.room
                    .update_replica(now_us, &mut context.get_host(room_id), |replica, _| replica.abort_replacement());
            }
            Action::DiscardReplica(room_id) => {
                let Some(index) = rooms.find_index(room_id) else { return };
                tracing::debug!(room = %room_id, "discarding a replica of a room that has gone on without it");
                self.abandon_replica(index, room_id);
            }
            Action::RequestScrubs(room_id) => self.history.request_scrubs(room_id, &mut HistoryHost { context, rooms }),
            Action::LocateRoom(room_id) => self.cluster.locate_room(room_id),
        }
    }
}
