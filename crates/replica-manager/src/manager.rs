//! The manager's interface to its node. It connects the components, each of which owns its state.

use framelog_cluster::Cluster;
use framelog_protocol::{Member, MemberId, RoomId};
use framelog_replication::{Envelope, Replica};

use crate::balance::Balance;
use crate::drain::Drain;
use crate::leaderless_rooms::LeaderlessRooms;
use crate::readiness::Readiness;
use crate::redundancy::Redundancy;
use crate::repair::{Environment, Repair};
use crate::room_limit::RoomLimit;
use crate::{Action, DrainError, NodeView, ReadinessError, RepairMessage, RoomSummary};

/// The node applies the actions of each call before it makes the next one.
#[derive(Debug, Default)]
pub struct ReplicaManager {
    redundancy: Redundancy,
    repair: Repair,
    balance: Balance,
    room_limit: RoomLimit,
    is_at_room_limit: bool,
    drain: Drain,
    readiness: Readiness,
    leaderless_rooms: LeaderlessRooms,
}

/// Events.
impl ReplicaManager {
    pub fn handle_message(
        &mut self,
        view: NodeView,
        cluster: &mut Cluster,
        sender: &Member,
        message: RepairMessage,
    ) -> Vec<Action> {
        let now_us = view.now_us;
        match message {
            RepairMessage::Suspicion(suspect_id) => self.redundancy.add_suspicion(now_us, sender.id, suspect_id),
            RepairMessage::DrainConfirmation { room_id } => {
                self.redundancy.add_drain_confirmation(now_us, sender.id, room_id);
                return vec![Action::RequestScrubs(room_id)];
            }
            RepairMessage::DrainPostponement => self.redundancy.remove_drain_confirmations(sender.id),
            RepairMessage::PrefixFailure { room_id } => {
                self.repair.replacements.handle_prefix_failure(room_id, sender.id)
            }
            RepairMessage::PlayersInContact { room_id, seats } => {
                self.redundancy.add_players_in_contact(now_us, sender.id, room_id, seats)
            }
            RepairMessage::ReservationRequest(request) => {
                let can_lead = |cluster: &Cluster, cost| self.balance.can_lead_returning_rooms(view, cluster, cost);
                let mut environment = Environment::new(view, cluster, &self.redundancy);
                self.repair.replacements.handle_reservation_request(&mut environment, sender, request, can_lead);
                return environment.actions;
            }
            RepairMessage::ReservationReply { room_id, is_granted } => {
                let mut environment = Environment::new(view, cluster, &self.redundancy);
                self.repair.replacements.handle_reservation_reply(&mut environment, sender, room_id, is_granted);
                return environment.actions;
            }
            RepairMessage::PrefixProgress { room_id, missing_count } => {
                self.repair.replacements.handle_prefix_progress(now_us, room_id, sender.id, missing_count)
            }
            RepairMessage::UnreachedReplica { room_id } => {
                self.repair.unreached.handle_report(view, room_id, sender.id)
            }
        }
        Vec::new()
    }

    /// Takes in that a player of the room has reached `forwarder`, which has no replica of it.
    pub fn handle_forwarded_hello(
        &mut self,
        view: NodeView,
        cluster: &mut Cluster,
        room_id: RoomId,
        forwarder: &Member,
    ) -> Vec<Action> {
        let mut environment = Environment::new(view, cluster, &self.redundancy);
        self.repair.unreached.handle_forwarded_hello(
            &mut environment,
            &mut self.repair.replacements,
            room_id,
            forwarder,
        );
        environment.actions
    }

    /// Takes in a new status of the room at `index`. With `has_moved`, its local replica has been replaced.
    pub fn handle_room_change(&mut self, now_us: u64, index: u32, summary: RoomSummary, has_moved: bool) {
        self.drain.handle_room_change(now_us, index, summary, has_moved);
        if summary.is_live_and_led() {
            self.repair.add_led_room(summary.room_id);
        }
    }

    /// Takes in that a replica has been retired because another node has taken over its vote.
    pub fn handle_moved_replica(&mut self, now_us: u64) {
        self.drain.record_move(now_us);
    }

    /// Call it once. `view` and `cluster` must already show the drain.
    pub fn begin_drain(&mut self, view: NodeView, cluster: &Cluster) {
        self.drain.begin(view, cluster, &self.redundancy);
    }
}

/// Periodic work. Call each method in every maintenance step, unless it says otherwise.
impl ReplicaManager {
    /// Moves leadership and replicas off dead, unhealthy and draining nodes.
    pub fn repair_rooms(&mut self, view: NodeView, cluster: &mut Cluster) -> Vec<Action> {
        let mut environment = Environment::new(view, cluster, &self.redundancy);
        if self.repair.repair_rooms(&mut environment) {
            self.drain.record_move(view.now_us);
        }
        environment.actions
    }

    pub fn update_drain_progress(&mut self, view: NodeView, cluster: &mut Cluster) {
        self.drain.update_progress(view, cluster, &self.redundancy);
    }

    /// Repeats reservation requests, and abandons learners that make no progress.
    pub fn advance_replacements(&mut self, view: NodeView, cluster: &mut Cluster) -> Vec<Action> {
        let mut environment = Environment::new(view, cluster, &self.redundancy);
        self.repair.replacements.advance(&mut environment);
        environment.actions
    }

    /// Tells the peers whom this node suspects, and each draining peer whether it may exit.
    pub fn exchange_reports(&mut self, view: NodeView, cluster: &mut Cluster) -> Vec<Action> {
        self.redundancy.exchange_reports(view, cluster, |room_id| self.repair.replacements.contains_room(room_id))
    }

    /// Discards the replicas that have missed the end of their room.
    pub fn check_leaderless_rooms(&mut self, view: NodeView, cluster: &mut Cluster) -> Vec<Action> {
        self.leaderless_rooms.advance(view, cluster)
    }

    pub fn advance_readiness(&mut self, view: NodeView, cluster: &mut Cluster) -> Vec<Action> {
        self.readiness.advance(view, cluster, &self.redundancy);
        Vec::new()
    }

    /// `lateness_us` is the event loop's greatest lateness since the previous call.
    pub fn balance_leadership(&mut self, view: NodeView, cluster: &mut Cluster, lateness_us: u64) -> Vec<Action> {
        let is_congested = view.health.is_congested(view.now_us) && view.detector.is_ill_health_rare(view.now_us, true);
        let room_limit = self.room_limit.update(view.now_us, is_congested || self.redundancy.is_local_link_flapping());
        self.is_at_room_limit = room_limit.is_some_and(|limit| cluster.get_load(&view).led_room_count >= limit);
        self.balance.balance_leadership(view, cluster, lateness_us)
    }

    /// Moves a replica to a zone that the room lacks, its preferred leader or a nearly empty node. Call it once a second
    /// for each room.
    pub fn move_misplaced_replica(&mut self, view: NodeView, cluster: &mut Cluster, room_id: RoomId) -> Vec<Action> {
        let mut environment = Environment::new(view, cluster, &self.redundancy);
        self.repair.move_misplaced_replica(&mut environment, room_id);
        environment.actions
    }

    /// Call it once a second.
    pub fn remove_expired_records(&mut self, now_us: u64) {
        self.drain.remove_expired_redirects(now_us);
        self.repair.unreached.remove_expired(now_us);
    }
}

/// Queries.
impl ReplicaManager {
    /// Returns whether a room that this node leads has three copies that count.
    pub fn is_fully_replicated(&self, view: NodeView, summary: RoomSummary) -> bool {
        self.redundancy.is_fully_replicated(view, summary)
    }

    pub fn check_readiness(&self, view: NodeView, cluster: &Cluster) -> Result<(), ReadinessError> {
        self.readiness.check(view, cluster)
    }

    /// Returns whether this draining node ignores the leader of a room that it does not hold. On three servers every new room
    /// names it, and each replica that it took would prolong the drain. It still answers polls, and a leader that
    /// suspects another member: the room may need it for a majority.
    pub fn is_refusing_replica(&self, now_us: u64, envelope: &Envelope) -> bool {
        if !self.drain.is_announced(now_us) || !Replica::is_from_leader(envelope) {
            return false;
        }
        // A leader also suspects the earlier boots that its ended rooms name.
        let member_ids = Replica::list_appended_members(envelope);
        let may_be_member = |suspect_id: MemberId| member_ids.as_ref().is_none_or(|ids| ids.contains(&suspect_id));
        !self.redundancy.iter_suspects(envelope.sender.id).any(may_be_member)
    }

    pub fn is_drained(&self, view: NodeView, cluster: &Cluster) -> bool {
        cluster.may_exit() && self.drain.is_complete(view, cluster, &self.redundancy)
    }

    pub fn find_drain_failure(&self, view: NodeView, cluster: &Cluster, timeout_us: u64) -> Option<DrainError> {
        self.drain.find_failure(view, cluster, timeout_us)
    }

    pub fn get_drain_interruption(&self) -> Option<DrainError> {
        self.drain.get_interruption()
    }

    /// Returns whether the node has recently been slower than its peers, or leads as many rooms as it may after a full or flapping link.
    pub fn was_recently_slow(&self) -> bool {
        self.balance.was_recently_slow() || self.is_at_room_limit
    }

    /// Returns the utilization for the local heartbeats. It is the maximum while the node is to get no rooms back.
    pub fn get_advertised_utilization(&self) -> u8 {
        if self.is_at_room_limit { u8::MAX } else { self.balance.get_advertised_utilization() }
    }
}
