//! Moving leadership and replicas off dead, unhealthy and draining nodes, a few rooms at a time.
//!
//! The leader of each room decides. Overload moves rooms only while ill health is the exception among a node's peers:
//! in a cluster that is overloaded everywhere, each move would add work and pass the overload on. See
//! journal/overload-everywhere.md.

use std::collections::BTreeSet;

use framelog_protocol::{Member, MemberId};
use framelog_replication::Replica;

use super::{Node, monitor_contacts};
use crate::failure_detector::{FailureDetector, Peer};
use crate::room_table::SlotIndex;

/// A silent voter is replaced after this long. A restarted one rejoins at once, and needs little of its log.
const ABSENCE_TIMEOUT_US: u64 = 3_000_000;
/// Many silent peers suggest a partition, which may heal. Replacing them all is costly and leaves rooms in two zones.
const MASS_ABSENCE_TIMEOUT_US: u64 = 12_000_000;
const MASS_ABSENCE_SERVER_COUNT: usize = 3;
const UNHEALTHY_TIMEOUT_US: u64 = 10_000_000;
const LEARNER_TIMEOUT_US: u64 = 500_000;
/// The rooms that one node re-replicates at a time. They share its catch-up budget.
const MAX_REPLACEMENT_COUNT: usize = 48;
/// Spreading rooms over zones is less urgent than replacing a lost replica, and leaves it most of that budget.
const MAX_SPREADING_REPLACEMENT_COUNT: usize = 16;
/// The transfers in one maintenance step. 500 rooms take 0.6 s, and an unhealthy node sheds half as fast.
const DRAIN_TRANSFERS_PER_STEP: usize = 16;
const UNHEALTHY_TRANSFERS_PER_STEP: usize = 8;
/// A draining node from which nothing has moved for this long has nowhere to move the rest. It exceeds the handover,
/// for which a new leader keeps its predecessor.
const DRAIN_SETTLE_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct Repair {
    /// The slot at which the next step starts, so that rooms that cannot be repaired do not starve the others.
    next_index: SlotIndex,
    /// When the drain began, or leadership or a replica last moved away. A match that ends is no such progress.
    pub last_move_us: u64,
    is_drained: bool,
}

fn needs_replacement(now_us: u64, detector: &FailureDetector, peer: &Peer) -> bool {
    let is_absent_for =
        |timeout_us: u64| peer.suspected_since_us.is_some_and(|since_us| now_us > since_us + timeout_us);
    let is_mass_absence = || {
        let suspected = detector.get_peers().filter(|peer| peer.suspected_since_us.is_some());
        BTreeSet::from_iter(suspected.map(|peer| peer.member.id.node_id.server_id)).len() >= MASS_ABSENCE_SERVER_COUNT
    };
    peer.condition.is_draining
        || is_absent_for(MASS_ABSENCE_TIMEOUT_US)
        || is_absent_for(ABSENCE_TIMEOUT_US) && !is_mass_absence()
        || peer.unfit_since_us.is_some_and(|since_us| now_us > since_us + UNHEALTHY_TIMEOUT_US)
            && detector.is_ill_health_rare(now_us, false)
}

/// Returns the voter to replace: a suspected one before a live one, which still counts toward the majority.
fn find_leaving_member(now_us: u64, detector: &FailureDetector, replica: &Replica) -> Option<Member> {
    let peers = replica.get_members().filter_map(|member| Some((member, detector.get_peer(member.id)?)));
    let leaving = peers.filter(|(_, peer)| needs_replacement(now_us, detector, peer));
    leaving.max_by_key(|(_, peer)| peer.suspected_since_us.is_some()).map(|(member, _)| *member)
}

fn find_transfer_target(detector: &FailureDetector, replica: &Replica) -> Option<MemberId> {
    let candidates = replica.get_members().filter_map(|member| detector.get_peer(member.id));
    candidates.filter(|peer| peer.is_available()).min_by_key(|peer| peer.utilization).map(|peer| peer.member.id)
}

impl Node {
    /// Starts to move leadership and replicas away, and takes no new rooms.
    pub fn begin_drain(&mut self, now_us: u64) {
        self.begin_call(now_us);
        if !std::mem::replace(&mut self.context.transport.condition.is_draining, true) {
            self.repair.last_move_us = now_us;
        }
        self.cluster.begin_drain();
    }

    /// Returns whether the node can exit without interrupting a match: it leads nothing, and each replica that
    /// could not move away has two other live voters, and each replay two other copies.
    pub fn is_drained(&self) -> bool {
        self.repair.is_drained
    }

    /// Announces the exit of a drained node. The driver then sends the peer datagrams.
    pub fn leave(&mut self, now_us: u64) {
        self.begin_call(now_us);
        let (cluster, mut host) = self.split_cluster();
        cluster.leave(now_us, &mut host);
        self.context.transport.flush();
    }

    pub(super) fn repair_rooms(&mut self) {
        let (now_us, condition) = (self.context.now_us, self.context.transport.condition);
        let is_troubled =
            |peer: &Peer| peer.suspected_since_us.is_some() || needs_replacement(now_us, &self.context.detector, peer);
        if condition.is_fit() && !self.context.detector.get_peers().any(is_troubled) {
            return;
        }
        let mut transfer_budget = match condition {
            _ if condition.is_draining => DRAIN_TRANSFERS_PER_STEP,
            _ if self.context.health.is_overloaded(now_us)
                && !self.context.detector.is_ill_health_rare(now_us, true) =>
            {
                0
            }
            _ if condition.is_unhealthy => UNHEALTHY_TRANSFERS_PER_STEP,
            _ => 0,
        };
        let mut replacement_budget = MAX_REPLACEMENT_COUNT.saturating_sub(self.count_replacements());
        let (first_index, index_limit) = (self.repair.next_index, self.rooms.get_index_limit());
        for index in (first_index..index_limit).chain(0..first_index) {
            let is_led = |slot: &mut crate::room_table::Slot| {
                slot.room.get_replica().is_leader() && slot.room.get_ended_us().is_none()
            };
            if !self.rooms.get_slot(index).is_some_and(is_led) {
                continue;
            }
            if transfer_budget > 0 && self.transfer_leadership(index) {
                transfer_budget -= 1;
                self.repair.last_move_us = now_us;
            } else if self.replace_member(index, replacement_budget > 0) {
                replacement_budget -= 1;
                self.repair.next_index = index + 1;
            }
        }
        if condition.is_draining {
            self.update_drain_progress();
        }
    }

    fn transfer_leadership(&mut self, index: SlotIndex) -> bool {
        let replica = self.rooms.get_slot(index).map(|slot| slot.room.get_replica());
        let target = replica.and_then(|replica| find_transfer_target(&self.context.detector, replica));
        target.is_some_and(|target| self.transfer_room(index, target))
    }

    pub(super) fn transfer_room(&mut self, index: SlotIndex, target: MemberId) -> bool {
        let is_planned =
            self.rooms.get_slot(index).is_some_and(|slot| slot.room.plan_transfer(self.context.now_us, target));
        if is_planned {
            self.context.counters.leadership_transfer_total += 1;
            self.rooms.mark_pending(index);
        }
        is_planned
    }

    /// Drops a learner that has failed. If `may_start`, it then looks for a voter to replace, and returns whether
    /// it asked placement for a replacement.
    fn replace_member(&mut self, index: SlotIndex, may_start: bool) -> bool {
        let now_us = self.context.now_us;
        let Some(slot) = self.rooms.get_slot(index) else { return false };
        let (room_id, detector, replica) = (slot.room_id, &self.context.detector, slot.room.get_replica());
        if let Some((_, learner)) = replica.get_replacement() {
            let has_failed = detector.get_peer(learner.id).is_some_and(|peer| {
                peer.condition.is_draining
                    || peer.suspected_since_us.is_some_and(|since_us| now_us > since_us + LEARNER_TIMEOUT_US)
            });
            if has_failed {
                slot.room.update_replica(now_us, &mut self.context.get_host(room_id), |replica, _| {
                    replica.abort_replacement()
                });
            }
            return false;
        }
        // A live predecessor still serves the players who have not switched, which its removal would end.
        let is_needed = |leaving: &Member| slot.room.is_taking_over(now_us) && !detector.is_suspected(leaving.id);
        let leaving = find_leaving_member(now_us, detector, replica).filter(|leaving| !is_needed(leaving));
        let Some(leaving) = leaving.filter(|_| may_start && !replica.is_changing_membership()) else { return false };
        let members: Vec<Member> = replica.get_members().copied().collect();
        let (cluster, host) = self.split_cluster();
        if let Some(replacement) = cluster.choose_replacement(&host, room_id, &members, &leaving) {
            self.start_replacement(index, &leaving, replacement);
        }
        true
    }

    /// Moves one replica of a healthy room to a nearly empty node, or to a zone that the room lacks. A room that was
    /// created or repaired while a zone was down would not survive the loss of its doubled zone.
    pub(super) fn improve_placement(&mut self, index: SlotIndex) {
        let Some(slot) = self.rooms.get_slot(index).filter(|slot| slot.room.get_ended_us().is_none()) else {
            return;
        };
        let (room_id, detector, replica) = (slot.room_id, &self.context.detector, slot.room.get_replica());
        let is_available = |member: &Member| detector.get_peer(member.id).is_none_or(Peer::is_available);
        if !replica.can_propose()
            || replica.is_changing_membership()
            || replica.get_replacement().is_some()
            || !self.context.transport.condition.is_fit()
            || !replica.get_members().all(is_available)
        {
            return;
        }
        let members: Vec<Member> = replica.get_members().copied().collect();
        let (cluster, host) = self.split_cluster();
        let Some((leaving, replacement)) = cluster.choose_better_member(&host, room_id, &members) else {
            return;
        };
        if self.count_replacements() < MAX_SPREADING_REPLACEMENT_COUNT
            && self.context.detector.get_peer(replacement.id).is_none_or(Peer::is_available)
        {
            self.start_replacement(index, &leaving, replacement);
        }
    }

    fn count_replacements(&self) -> usize {
        self.rooms.iter().filter(|slot| slot.room.get_replica().get_replacement().is_some()).count()
    }

    fn start_replacement(&mut self, index: SlotIndex, leaving: &Member, replacement: Member) {
        let now_us = self.context.now_us;
        let Some(slot) = self.rooms.get_slot(index) else { return };
        let host = &mut self.context.get_host(slot.room_id);
        let result = slot.room.update_replica(now_us, host, |replica, host| {
            replica.replace_member(now_us, leaving.id, replacement, host)
        });
        tracing::debug!(room = %slot.room_id, leaving = %leaving.id.node_id, replacement = %replacement.id.node_id, ?result, "replacing a voter");
        self.context.counters.replacement_total += u64::from(result.is_ok());
        monitor_contacts(&mut self.context, slot.room.get_replica());
        self.rooms.mark_pending(index);
    }

    fn update_drain_progress(&mut self) {
        let (now_us, detector, local_id) = (self.context.now_us, &self.context.detector, self.context.get_local().id);
        let live_rooms = || self.rooms.iter().filter(|slot| slot.room.get_ended_us().is_none());

        let is_dispensable = |replica: &Replica| {
            let mut other_voters = replica.get_members().filter(|member| member.id != local_id);
            !replica.is_voter(local_id)
                || !replica.is_leader()
                    && !replica.is_changing_membership()
                    && other_voters.all(|member| {
                        detector
                            .get_peer(member.id)
                            .is_some_and(|peer| peer.suspected_since_us.is_none() && !peer.condition.is_draining)
                    })
        };
        // A room that was placed here just before the drain began may still be on its way.
        let settle_us = if live_rooms().next().is_none() { DRAIN_SETTLE_US / 10 } else { DRAIN_SETTLE_US };
        self.repair.is_drained = now_us >= self.repair.last_move_us + settle_us
            && self.cluster.is_archive_handed_over()
            && self.cluster.is_directory_handed_over()
            && live_rooms().all(|slot| is_dispensable(slot.room.get_replica()));
    }
}
