//! The life of one move of a replica: the leader reserves capacity on a node, and then watches it copy the log.
//!
//! Hundreds of leaders choose from the same load reports at once, so only the chosen node can keep its limit. A node
//! that refuses, does not answer or does not catch up is excluded for a while, and the leader chooses another.

use std::collections::{BTreeMap, BTreeSet};

use framelog_cluster::{Cluster, ReplicaPriority};
use framelog_peer::Peer;
use framelog_protocol::{MAX_TICK_HZ, Member, MemberId, NodeId, RoomId};
use rustc_hash::FxHashMap;

use super::Environment;
use crate::message::ReservationRequest;
use crate::{Action, RepairMessage, RoomSummary};

const REQUEST_INTERVAL_US: u64 = 40_000;
/// It covers the round trip to the chosen node, and that node's first heartbeats to the follower.
const REPLY_TIMEOUT_US: u64 = 1_000_000;
/// How long a node keeps capacity for a replica that does not arrive.
const RESERVATION_LIFETIME_US: u64 = 2 * REPLY_TIMEOUT_US;
const EXCLUSION_DURATION_US: u64 = 3_000_000;
const LEARNER_SILENCE_TIMEOUT_US: u64 = 500_000;
/// A learner that has come no closer to the commit length, or to a complete prefix, for this long is abandoned.
const LEARNER_PROGRESS_TIMEOUT_US: u64 = 5_000_000;
/// A learner that lacks no more committed entries than this, besides those of one round trip, keeps up.
const MAX_CURRENT_LEARNER_LAG: u32 = 16;

#[derive(Clone, Copy, Debug)]
struct PendingRequest {
    request: ReservationRequest,
    leaving_id: MemberId,
    candidate: Member,
    is_urgent: bool,
    next_send_us: u64,
    expiry_us: u64,
}

#[derive(Clone, Copy, Debug)]
struct LearnerProgress {
    learner_id: MemberId,
    min_lag: u32,
    /// The fewest entries of its prefix that the learner has reported as missing.
    min_missing_count: u32,
    /// When either minimum last fell, or the learner was last ready to vote.
    progress_us: u64,
    is_awaiting_prefix: bool,
}

impl LearnerProgress {
    fn new(now_us: u64, learner_id: MemberId) -> Self {
        Self {
            learner_id,
            min_lag: u32::MAX,
            min_missing_count: u32::MAX,
            progress_us: now_us,
            is_awaiting_prefix: false,
        }
    }

    /// Returns for how long the learner has made no progress. With `is_awaiting_prefix`, keeping up is no progress.
    fn record_lag(&mut self, now_us: u64, lag: u32, is_awaiting_prefix: bool) -> u64 {
        self.is_awaiting_prefix = is_awaiting_prefix && lag <= MAX_CURRENT_LEARNER_LAG;
        if lag < self.min_lag || lag <= MAX_CURRENT_LEARNER_LAG && !is_awaiting_prefix {
            (self.min_lag, self.progress_us) = (lag, now_us);
        }
        now_us - self.progress_us
    }

    fn record_missing_count(&mut self, now_us: u64, missing_count: u32) {
        if missing_count < self.min_missing_count {
            (self.min_missing_count, self.progress_us) = (missing_count, now_us);
        }
    }
}

/// The moves that a node is not asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum ExclusionScope {
    All,
    Like { follower_id: MemberId, priority: ReplicaPriority },
}

#[derive(Debug, Default)]
pub(crate) struct Replacements {
    requests: BTreeMap<RoomId, PendingRequest>,
    learners: BTreeMap<RoomId, LearnerProgress>,
    /// The voters of led rooms whose latest write of the prefix has failed.
    prefix_failures: BTreeSet<(RoomId, MemberId)>,
    /// The values are expiry times. A restart does not end an exclusion.
    exclusions: FxHashMap<(NodeId, ExclusionScope), u64>,
    /// The cost and the expiry of the replicas that this node has agreed to take.
    reservations: FxHashMap<RoomId, (u32, u64)>,
}

impl Replacements {
    /// Returns the number of moves that this node leads, and that a further one must wait for. An urgent move does not
    /// wait for learners that lack only their prefix, which can take minutes.
    fn count_competing_moves(&self, is_urgent: bool) -> usize {
        let learners = self.learners.values().filter(|progress| !(is_urgent && progress.is_awaiting_prefix));
        self.requests.len() + learners.count()
    }

    pub fn contains_room(&self, room_id: RoomId) -> bool {
        self.requests.contains_key(&room_id) || self.learners.contains_key(&room_id)
    }

    pub fn is_excluded(&self, candidate_id: MemberId, members: &[Member], priority: ReplicaPriority) -> bool {
        let scopes = members.iter().map(|member| ExclusionScope::Like { follower_id: member.id, priority });
        scopes.chain([ExclusionScope::All]).any(|scope| self.exclusions.contains_key(&(candidate_id.node_id, scope)))
    }

    /// Returns whether a move to any boot of the node of `member_id` has recently failed.
    pub fn has_failed(&self, member_id: MemberId) -> bool {
        self.exclusions.contains_key(&(member_id.node_id, ExclusionScope::All))
    }

    /// Starts to watch the progress of a learner, unless that is watched already.
    pub fn watch_learner(&mut self, now_us: u64, room_id: RoomId, learner_id: MemberId) {
        self.learners.entry(room_id).or_insert(LearnerProgress::new(now_us, learner_id));
    }

    pub fn handle_prefix_failure(&mut self, room_id: RoomId, sender_id: MemberId) {
        self.prefix_failures.insert((room_id, sender_id));
    }

    pub fn has_prefix_failure(&self, room_id: RoomId, voter_id: MemberId) -> bool {
        self.prefix_failures.contains(&(room_id, voter_id))
    }

    pub fn handle_prefix_progress(&mut self, now_us: u64, room_id: RoomId, sender_id: MemberId, missing_count: u32) {
        self.prefix_failures.remove(&(room_id, sender_id));
        if let Some(progress) = self.learners.get_mut(&room_id).filter(|progress| progress.learner_id == sender_id) {
            progress.record_missing_count(now_us, missing_count);
        }
    }

    /// A learner that is unstable or has just failed may be displaced. Each of its runs rejoins by itself, and could
    /// otherwise hold that role for good. An urgent move also displaces the learner of a voter that is not failing.
    fn can_add_learner(&self, environment: &Environment, summary: RoomSummary, is_urgent: bool) -> bool {
        let (Environment { view, redundancy, cluster, .. }, replica) = (environment, summary.get_replica());
        let is_unreliable = |id: MemberId| cluster.is_unstable(id.node_id) || self.has_failed(id);
        !replica.is_changing_membership()
            || replica.get_replacement().is_some_and(|(old_id, learner)| {
                is_unreliable(learner.id) || is_urgent && !redundancy.is_voter_failing(*view, cluster, summary, old_id)
            })
    }

    pub fn can_start_move(
        &self,
        environment: &Environment,
        summary: RoomSummary,
        max_move_count: usize,
        is_urgent: bool,
    ) -> bool {
        (self.count_competing_moves(is_urgent) < max_move_count || self.contains_room(summary.room_id))
            && !self.requests.contains_key(&summary.room_id)
            && summary.get_replica().can_propose()
            && self.can_add_learner(environment, summary, is_urgent)
    }

    /// Asks `candidate` to take the replica of `leaving_id`.
    pub fn begin_replacement(
        &mut self,
        now_us: u64,
        request: ReservationRequest,
        leaving_id: MemberId,
        candidate: Member,
        is_urgent: bool,
    ) {
        let expiry_us = now_us + REPLY_TIMEOUT_US;
        let pending = PendingRequest { request, leaving_id, candidate, is_urgent, next_send_us: 0, expiry_us };
        self.requests.insert(request.room_id, pending);
    }

    pub fn advance(&mut self, environment: &mut Environment) {
        let (view, now_us) = (environment.view, environment.view.now_us);
        let Self { requests, exclusions, reservations, .. } = self;
        exclusions.retain(|_, expiry_us| now_us < *expiry_us);
        requests.retain(|_, pending| {
            if now_us >= pending.expiry_us {
                exclusions.insert((pending.candidate.id.node_id, ExclusionScope::All), now_us + EXCLUSION_DURATION_US);
            } else if now_us >= pending.next_send_us {
                pending.next_send_us = now_us + REQUEST_INTERVAL_US;
                let message = RepairMessage::ReservationRequest(pending.request);
                environment.actions.push(Action::Send { recipient: pending.candidate, message });
            }
            now_us < pending.expiry_us
        });
        // The cluster counts a replica from the turn in which it arrives, so its reservation lasts one step longer.
        reservations.retain(|room_id, (_, expiry_us)| {
            let is_kept = now_us < *expiry_us;
            if view.rooms.find_summary(*room_id).is_some_and(|summary| summary.room.get_history().is_some()) {
                *expiry_us = now_us;
            }
            is_kept
        });
        // Only a leader with the prefix can give it to a replacement.
        self.prefix_failures.retain(|&(room_id, voter_id)| {
            let replica = view.find_led_room(room_id).map(RoomSummary::get_replica);
            replica.is_some_and(|replica| {
                replica.has_prefix() && replica.is_voter(voter_id) && !replica.has_peer_prefix(voter_id)
            })
        });
        for room_id in Vec::from_iter(self.learners.keys().copied()) {
            self.check_learner(environment, room_id);
        }
    }

    /// Gives no answer until the link to the follower is known to work or to fail. `can_lead` tells whether this node can
    /// take back rooms of a cost that prefer it as their leader.
    pub fn handle_reservation_request(
        &mut self,
        environment: &mut Environment,
        sender: &Member,
        request: ReservationRequest,
        can_lead: impl Fn(&Cluster, u32) -> bool,
    ) {
        let ReservationRequest { room_id, cost, priority, follower } = request;
        let (view, now_us) = (environment.view, environment.view.now_us);
        let others = self.reservations.iter().filter(|(other_id, _)| **other_id != room_id);
        let total_cost = others.fold(cost, |sum, (_, (cost, _))| sum.saturating_add(*cost));
        let mut is_granted = environment.cluster.get_load(&view).can_follow(total_cost, priority);
        is_granted &= priority != ReplicaPriority::LeaderPreference || can_lead(environment.cluster, total_cost);
        if is_granted {
            environment.actions.push(Action::MonitorPeer(follower));
            let is_link_tested = |peer: &&Peer| peer.has_echoed || now_us >= peer.first_seen_us + REPLY_TIMEOUT_US / 2;
            let Some(peer) = view.detector.get_peer(follower.id).filter(is_link_tested) else { return };
            is_granted = peer.has_echoed && peer.suspected_since_us.is_none();
        }
        if is_granted {
            self.reservations.insert(room_id, (cost, now_us + RESERVATION_LIFETIME_US));
        }
        let message = RepairMessage::ReservationReply { room_id, is_granted };
        environment.actions.push(Action::Send { recipient: *sender, message });
    }

    pub fn handle_reservation_reply(
        &mut self,
        environment: &mut Environment,
        sender: &Member,
        room_id: RoomId,
        is_granted: bool,
    ) {
        let view = environment.view;
        let Some(&pending) = self.requests.get(&room_id).filter(|pending| pending.candidate.id == sender.id) else {
            return;
        };
        let PendingRequest { request, leaving_id, candidate: learner, is_urgent, .. } = pending;
        self.requests.remove(&room_id);
        if !is_granted {
            let scope = ExclusionScope::Like { follower_id: request.follower.id, priority: request.priority };
            self.exclusions.insert((sender.id.node_id, scope), view.now_us + EXCLUSION_DURATION_US);
        } else if view
            .find_led_room(room_id)
            .is_some_and(|summary| self.can_add_learner(environment, summary, is_urgent))
        {
            self.watch_learner(view.now_us, room_id, learner.id);
            environment.actions.push(Action::StartReplacement { room_id, leaving_id, learner });
        }
    }

    /// Stops watching a learner that has become a voter, and abandons one that has failed.
    fn check_learner(&mut self, environment: &mut Environment, room_id: RoomId) {
        let (view, now_us) = (environment.view, environment.view.now_us);
        let Some(mut progress) = self.learners.remove(&room_id) else { return };
        let Some(summary) = view.rooms.find_summary(room_id) else { return };
        let (replica, learner_id) = (summary.get_replica(), progress.learner_id);
        let exclusion_key = (learner_id.node_id, ExclusionScope::All);
        let Some((_, learner)) = replica.get_replacement() else { return };
        if learner.id != learner_id {
            // A learner that has restarted has failed, however soon its next boot rejoins.
            if learner.id.node_id == learner_id.node_id {
                self.exclusions.insert(exclusion_key, now_us + EXCLUSION_DURATION_US);
            }
            return;
        }
        let round_trip_us = view.detector.get_peer(learner_id).map_or(0, |peer| peer.round_trip_us);
        let in_flight_count = (round_trip_us * u64::from(MAX_TICK_HZ) / 1_000_000) as u32;
        let lag = match replica.get_log().get_length() - replica.get_peer_lag(learner_id).unwrap_or(0) {
            0 => u32::MAX,
            synced_length => replica.get_commit_length().saturating_sub(synced_length + in_flight_count),
        };
        let stalled_us = progress.record_lag(now_us, lag, replica.is_awaiting_learner_prefix());
        let has_failed = view.detector.get_peer(learner_id).is_some_and(|peer| {
            peer.condition.is_draining
                || peer.suspected_since_us.is_some_and(|since_us| now_us > since_us + LEARNER_SILENCE_TIMEOUT_US)
        });
        if !has_failed && stalled_us < LEARNER_PROGRESS_TIMEOUT_US {
            self.learners.insert(room_id, progress);
            return;
        }
        tracing::debug!(room = %room_id, learner = %learner_id.node_id, has_failed, "abandoning a learner");
        self.exclusions.insert(exclusion_key, now_us + EXCLUSION_DURATION_US);
        environment.actions.push(Action::AbortReplacement(room_id));
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{BootId, ServerId};

    use super::*;

    const LEARNER_ID: MemberId =
        MemberId { node_id: NodeId { server_id: ServerId(1), thread_index: 0 }, boot_id: BootId(1) };

    #[test]
    fn a_learner_that_lacks_the_prefix_makes_progress_only_by_fetching_more_of_it() {
        let mut progress = LearnerProgress::new(0, LEARNER_ID);
        for (now_us, missing_count, expected_us) in [(0, 640, 0), (1, 320, 0), (2, 640, 1), (3, 320, 2), (4, 16, 0)] {
            progress.record_missing_count(now_us, missing_count);
            assert_eq!(progress.record_lag(now_us, 0, true), expected_us);
        }
    }

    #[test]
    fn only_a_shrinking_or_small_lag_is_progress() {
        let get_stalled_us = |lags: [u32; 4]| {
            let mut progress = LearnerProgress::new(0, LEARNER_ID);
            (0..).zip(lags).fold(0, |_, (now_us, lag)| progress.record_lag(now_us, lag, false))
        };
        assert_eq!(get_stalled_us([900, 800, 700, 699]), 0);
        assert_eq!(get_stalled_us([3, 5, 4, 9]), 0);
        assert_eq!(get_stalled_us([900, 100, 130, 110]), 2);
        assert_eq!(get_stalled_us([u32::MAX; 4]), 3);
    }
}
