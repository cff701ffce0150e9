//! Moving leadership and replicas off dead, unhealthy and draining nodes, a few rooms at a time.
//!
//! The leader of each room decides. A slow CPU, disk or link moves rooms only while ill health is the exception among a
//! node's peers: in a cluster that is slow everywhere, each move would add work and pass the overload on. See
//! journal/scale/overload-everywhere.md.

mod replacements;
mod unreached;

use std::collections::BTreeMap;

use framelog_cluster::{Cluster, MoveRequest, ReplicaPriority, get_room_cost};
use framelog_peer::{Condition, Peer};
use framelog_protocol::{Member, MemberId, RoomId};

use self::replacements::Replacements;
use self::unreached::UnreachedRooms;
use crate::message::ReservationRequest;
use crate::redundancy::{CopyDefect, Redundancy};
use crate::{Action, NodeView, RoomSummary};

/// A voter without a link is replaced after this long. A restarted one rejoins at once, and needs little of its log.
const ABSENCE_TIMEOUT_US: u64 = 3_000_000;
/// The same for a voter that is only slow.
const UNHEALTHY_TIMEOUT_US: u64 = 10_000_000;
/// How often the led rooms are checked while nothing is known to be wrong, and a room that found no node tries again.
const IDLE_INTERVAL_US: u64 = 500_000;
/// The rooms that one node re-replicates at a time. They share its catch-up budget.
const MAX_REPLACEMENT_COUNT: usize = 48;
/// The same for voters that still answer, while the links are congested. They would look faulty on any other node too.
const MAX_CONGESTED_REPLACEMENT_COUNT: usize = 1;
/// Spreading rooms over zones is less urgent than replacing a lost replica, and leaves it most of that budget.
const MAX_SPREADING_REPLACEMENT_COUNT: usize = 16;
/// The transfers in one maintenance step. 500 rooms take 0.6 s, and an unhealthy node sheds half as fast.
const DRAIN_TRANSFERS_PER_STEP: usize = 16;
const UNHEALTHY_TRANSFERS_PER_STEP: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
struct LedRoom {
    /// Since when some voter has been due for a replacement, now or after a timeout.
    degraded_since_us: Option<u64>,
    /// Since when some follower's copy has not counted.
    defective_since_us: Option<u64>,
    next_attempt_us: u64,
}

/// A voter that is due for a replacement.
struct Departure {
    member: Member,
    /// For how long the room has been without a good copy there. A draining node cannot be waited for, and a
    /// room that can survive the wipe of a doubled zone does not wait.
    /// `None` if the voter is only slow, which is no reason to give up its zone.
    waited_us: Option<u64>,
    is_due: bool,
    /// The room is one death from a pause.
    is_urgent: bool,
}

/// What the repair reads during one call, and the actions that it has decided on.
pub(crate) struct Environment<'a> {
    pub view: NodeView<'a>,
    pub redundancy: &'a Redundancy,
    pub cluster: &'a mut Cluster,
    pub actions: Vec<Action>,
}

impl<'a> Environment<'a> {
    pub fn new(view: NodeView<'a>, cluster: &'a mut Cluster, redundancy: &'a Redundancy) -> Self {
        Self { view, redundancy, cluster, actions: Vec::new() }
    }

    /// Returns whether some follower can take over the room, and if so transfers the leadership to the best one.
    fn transfer_leadership(&mut self, summary: RoomSummary) -> bool {
        let (now_us, is_draining, room) = (self.view.now_us, self.view.get_condition().is_draining, summary.room);
        // Whatever makes two nodes disagree on a room's leader, frames must close between their transfers.
        if !is_draining && room.is_taking_over(now_us) {
            return false;
        }
        let mut target_ids = list_transfer_targets(self.view, summary, is_draining);
        target_ids.retain(|target_id| is_draining || !room.was_leader_unreached(now_us, *target_id));
        // A stalling loop or a slow disk harms its rooms less than they would harm those of a node without CPU time.
        if !is_draining && self.view.health.is_slow(now_us) && !self.view.health.has_bad_links(now_us) {
            let is_full =
                |peer: &Peer| self.cluster.is_cpu_reserved(&peer.member) || self.cluster.lacks_cpu_time(&peer.member);
            target_ids.retain(|target_id| !self.view.detector.get_peer(*target_id).is_some_and(is_full));
        }
        let action = target_ids.into_iter().find_map(|target_id| summary.plan_transfer(target_id));
        self.actions.extend(action);
        action.is_some()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Repair {
    /// The rooms that this node leads and repairs, and until the next pass some that it has led.
    led_rooms: BTreeMap<RoomId, LedRoom>,
    next_pass_us: u64,
    pub replacements: Replacements,
    pub unreached: UnreachedRooms,
}

impl Repair {
    pub fn add_led_room(&mut self, room_id: RoomId) {
        self.led_rooms.entry(room_id).or_default();
    }

    /// Returns whether this node has shed some leadership because of its own condition.
    pub fn repair_rooms(&mut self, environment: &mut Environment) -> bool {
        let (view, redundancy) = (environment.view, environment.redundancy);
        let (now_us, condition) = (view.now_us, view.get_condition());
        let has_bad_links = view.health.has_bad_links(now_us);
        let needs_repair = has_bad_links || !condition.is_fit() || !view.detector.get_peers().all(Peer::is_available);
        if !needs_repair && now_us < self.next_pass_us {
            return false;
        }
        self.next_pass_us = now_us + IDLE_INTERVAL_US;
        let max_transfer_count = match condition {
            _ if condition.is_draining => DRAIN_TRANSFERS_PER_STEP,
            _ if view.health.is_slow(now_us) && !view.detector.is_ill_health_rare(now_us, true) => 0,
            // Each of its commits is late, and the followers would take all rooms at once after a crash too.
            _ if has_bad_links => usize::MAX,
            _ if condition.is_unhealthy => UNHEALTHY_TRANSFERS_PER_STEP,
            _ => 0,
        };
        let is_sync_stalling = view.health.is_sync_stalling(now_us);
        let (mut led_rooms, mut transfer_count) = (std::mem::take(&mut self.led_rooms), 0);
        led_rooms.retain(|&room_id, led_room| {
            let Some(summary) = view.find_led_room(room_id) else { return false };
            if transfer_count < max_transfer_count && environment.transfer_leadership(summary) {
                transfer_count += 1;
            } else if !(is_sync_stalling
                && redundancy.has_better_connected_follower(view, summary)
                && environment.transfer_leadership(summary))
            {
                self.repair_room(environment, summary, led_room);
            }
            true
        });
        self.led_rooms = led_rooms;
        transfer_count > 0
    }

    fn repair_room(&mut self, environment: &mut Environment, summary: RoomSummary, led_room: &mut LedRoom) {
        let (view, redundancy) = (environment.view, environment.redundancy);
        let (now_us, room_id, replica) = (view.now_us, summary.room_id, summary.get_replica());
        // The log adds a restarted voter as a learner by itself.
        if let Some((_, learner)) = replica.get_replacement() {
            self.replacements.watch_learner(now_us, room_id, learner.id);
        }
        let degraded_since_us = led_room.degraded_since_us.take().unwrap_or(now_us);
        let has_defect = replica.get_members().any(|voter| redundancy.find_defect(view, summary, voter.id).is_some());
        led_room.defective_since_us = has_defect.then(|| led_room.defective_since_us.unwrap_or(now_us));
        let has_lasting_defect =
            led_room.defective_since_us.is_some_and(|since_us| now_us > since_us + ABSENCE_TIMEOUT_US);
        let Some(departure) = self.find_departure(environment, summary, degraded_since_us, has_lasting_defect) else {
            return;
        };
        let is_urgent_move_running =
            departure.is_urgent && replica.get_replacement().is_some_and(|(old_id, _)| old_id == departure.member.id);
        (led_room.degraded_since_us, self.next_pass_us) = (Some(degraded_since_us), now_us);
        let is_staying = view.detector.get_peer(departure.member.id).is_some_and(Peer::is_staying);
        let max_count = if is_staying && view.detector.is_congested(now_us) {
            MAX_CONGESTED_REPLACEMENT_COUNT
        } else {
            MAX_REPLACEMENT_COUNT
        };
        if departure.is_due
            && now_us >= led_room.next_attempt_us
            && self.replacements.can_start_move(environment, summary, max_count, departure.is_urgent)
            && self.start_move(environment, summary, Some(departure)).is_none()
        {
            led_room.next_attempt_us = now_us + IDLE_INTERVAL_US / 2 + room_id.0 % IDLE_INTERVAL_US;
        }
        if is_urgent_move_running {
            environment.actions.push(Action::ExpediteReplacement(room_id));
        }
    }

    /// Returns the voter to replace first: one whose copy does not count before one that still helps to commit.
    fn find_departure(
        &self,
        environment: &Environment,
        summary: RoomSummary,
        degraded_since_us: u64,
        has_lasting_defect: bool,
    ) -> Option<Departure> {
        let (view, redundancy, cluster) = (environment.view, environment.redundancy, &*environment.cluster);
        let (now_us, detector) = (view.now_us, view.detector);
        let rate_voter = |member: &Member| {
            let (peer, defect) = (detector.get_peer(member.id)?, redundancy.find_defect(view, summary, member.id));
            let is_unstable = cluster.is_unstable(member.id.node_id);
            let is_unreached = self.unreached.is_reporting(now_us, summary.room_id, member.id);
            let is_fit = peer.condition.is_fit() && !self.replacements.has_prefix_failure(summary.room_id, member.id);
            let is_needed = peer.condition.is_draining && redundancy.has_dependent_player(view, summary, member.id);
            if defect.is_none() && (is_needed || is_fit && !is_unstable && !is_unreached) {
                return None;
            }
            let has_unusable_address = is_unreached || cluster.has_unusable_address(member);
            let disconnected_us = redundancy
                .find_disconnection_us(summary, member.id)
                .filter(|_| defect == Some(CopyDefect::Disconnected));
            let since_us =
                peer.suspected_since_us.or(peer.unfit_since_us).or(disconnected_us).unwrap_or(degraded_since_us);
            let is_due = match defect {
                _ if peer.condition.is_draining || is_unstable => true,
                Some(CopyDefect::Suspected | CopyDefect::Disconnected) => now_us > since_us + ABSENCE_TIMEOUT_US,
                Some(CopyDefect::Lagging) | None => {
                    now_us > since_us + UNHEALTHY_TIMEOUT_US
                        && (detector.is_ill_health_rare(now_us, false) || has_unusable_address)
                }
            };
            let is_only_slow = defect.is_none() && !is_unstable && !has_unusable_address;
            let waited_us = match peer.condition.is_draining {
                false if is_only_slow => None,
                false => Some(now_us - since_us.min(degraded_since_us)),
                true => Some(u64::MAX),
            };
            let is_urgent = is_unstable || is_due && defect.is_some() && has_lasting_defect;
            // Of two followers without a link, the one that lacks more links goes.
            let suspicion_count =
                (defect == Some(CopyDefect::Disconnected)).then(|| redundancy.count_suspicions(member.id));
            Some(((is_due, defect, suspicion_count), Departure { member: *member, waited_us, is_due, is_urgent }))
        };
        let departures = summary.get_replica().get_members().filter_map(rate_voter);
        departures.max_by_key(|(rank, _)| *rank).map(|(_, departure)| departure)
    }

    /// Moves one replica to a zone that the room lacks, or if it is healthy to its preferred leader or a nearly empty node. A room
    /// that was created or repaired while a zone was down would not survive the loss of its doubled zone.
    pub fn move_misplaced_replica(&mut self, environment: &mut Environment, room_id: RoomId) {
        let view = environment.view;
        let Some(summary) = view.find_led_room(room_id) else { return };
        let is_live = summary.is_live_and_led();
        // Readiness waits for this move, so slow disks and links must not prevent it.
        let needs_zone = summary.has_doubled_zone()
            && !view.health.is_overloaded(view.now_us)
            && !iter_conditions(view, summary).any(|condition| condition.is_draining);
        if (needs_zone || is_live && allows_optional_move(view, summary))
            && self.replacements.can_start_move(environment, summary, MAX_SPREADING_REPLACEMENT_COUNT, false)
            && environment.redundancy.is_fully_replicated(view, summary)
        {
            self.start_move(environment, summary, None);
        }
        if !is_live {
            // A download or a spectator can make an ended room need repair without a change of its status.
            self.add_led_room(room_id);
        }
    }

    /// Looks for a node for the replica of `departure`, or else for a better placement. Returns `None` if there is none.
    fn start_move(
        &mut self,
        environment: &mut Environment,
        summary: RoomSummary,
        departure: Option<Departure>,
    ) -> Option<()> {
        let (view, cluster, replacements) = (environment.view, &mut *environment.cluster, &self.replacements);
        let (RoomSummary { room_id, room, .. }, local_id) = (summary, view.get_local().id);
        let allows_optional_move = allows_optional_move(view, summary);
        // A live predecessor still serves the players who have not switched, which its removal would end.
        let is_silent = departure.as_ref().is_some_and(|departure| view.detector.is_suspected(departure.member.id));
        let is_urgent = departure.as_ref().is_some_and(|departure| departure.is_urgent);
        if !is_silent && (room.is_taking_over(view.now_us) || !is_urgent && room.has_connecting_spectators(view.now_us))
        {
            return Some(());
        }
        let members = &Vec::from_iter(room.get_replica().get_members().copied());
        let has_usable_learner =
            room.get_replica().get_replacement().is_some_and(|(_, learner)| !replacements.has_failed(learner.id));
        let cost = get_room_cost(room.get_history()?.get_settings());
        let preference = room
            .get_history()?
            .get_creation()
            .leader_preference
            .as_deref()
            .copied()
            .filter(|_| allows_optional_move && room.get_ended_us().is_none());
        let mut priority = if departure.is_some() { ReplicaPriority::Repair } else { ReplicaPriority::Rebalancing };
        // A node that has refused because it cannot reach the leaving voter may well replace it.
        let leaving_id = departure.as_ref().map(|departure| departure.member.id);
        let staying = &Vec::from_iter(members.iter().copied().filter(|member| Some(member.id) != leaving_id));
        // A restart may have corrected the address of a server that the room's players did not reach.
        let is_running = |id: &MemberId| cluster.get_member(id.node_id).is_some_and(|member| member.id == *id);
        let unreached_id = self.unreached.get_unreached_id(room_id).filter(is_running);
        // It may be the only free server when another voter dies or drains.
        let unreached_id = unreached_id.filter(|id| leaving_id.is_none_or(|leaving_id| leaving_id == *id));
        let get_exclusion = |priority| {
            move |candidate_id: MemberId| {
                unreached_id.is_some_and(|id| id.node_id.server_id == candidate_id.node_id.server_id)
                    || replacements.is_excluded(candidate_id, staying, priority)
            }
        };
        let is_excluded = &get_exclusion(priority);
        let request = MoveRequest { room_id, cost, members, is_excluded };
        let (leaving, candidate) = match departure {
            Some(Departure { member, waited_us, .. }) => {
                (member, cluster.choose_replacement(&view, &request, &member, waited_us)?)
            }
            None => {
                let is_excluded = &get_exclusion(ReplicaPriority::LeaderPreference);
                preference
                    .and_then(|preference| {
                        cluster.choose_preferred_member(&view, &MoveRequest { is_excluded, ..request }, &preference)
                    })
                    .inspect(|_| priority = ReplicaPriority::LeaderPreference)
                    .or_else(|| {
                        let is_excluded = &get_exclusion(ReplicaPriority::MissingZone);
                        cluster
                            .choose_member_in_missing_zone(&view, &MoveRequest { is_excluded, ..request })
                            .inspect(|_| priority = ReplicaPriority::MissingZone)
                    })
                    .or_else(|| allows_optional_move.then(|| cluster.choose_emptier_member(&view, &request))?)?
            }
        };
        // Either member of a doubled zone may leave, and a relayed player may reach only one of them.
        let is_relay = |member: &Member| room.iter_relay_ids(view.now_us).any(|id| id == member.id);
        let is_alternative = |member: &&Member| {
            member.zone == leaving.zone
                && !is_relay(member)
                && (member.id != local_id || !list_transfer_targets(view, summary, false).is_empty())
        };
        let leaving = match priority {
            ReplicaPriority::MissingZone if is_relay(&leaving) => {
                *members.iter().find(is_alternative).unwrap_or(&leaving)
            }
            _ => leaving,
        };
        if leaving.id == local_id {
            // A leader does not replace itself. Its successor does that.
            return environment.transfer_leadership(summary).then_some(());
        }
        if has_usable_learner && cluster.is_unstable(candidate.id.node_id) {
            return None;
        }
        let follower = *members.iter().find(|member| ![local_id, leaving.id].contains(&member.id))?;
        let request = ReservationRequest { room_id, cost, priority, follower };
        self.replacements.begin_replacement(view.now_us, request, leaving.id, candidate, is_urgent);
        Some(())
    }
}

/// Returns the followers that may take over, best first. For a node that must exit, an unhealthy one will do.
fn list_transfer_targets(view: NodeView, summary: RoomSummary, is_draining: bool) -> Vec<MemberId> {
    let followers = view.iter_voter_peers(summary);
    let mut targets = Vec::from_iter(followers.filter(|peer| peer.is_available() || is_draining && peer.is_staying()));
    targets.sort_by_key(|peer| (!peer.is_available(), peer.utilization));
    targets.iter().map(|peer| peer.member.id).collect()
}

/// Iterates over the conditions of the local node and of the other voters of the room.
fn iter_conditions<'a>(view: NodeView<'a>, summary: RoomSummary<'a>) -> impl Iterator<Item = Condition> {
    view.iter_voter_peers(summary).map(|peer| peer.condition).chain([view.get_condition()])
}

/// Returns whether a replica may move for balance or for a leader preference. A relayed player may reach no other.
fn allows_optional_move(view: NodeView, summary: RoomSummary) -> bool {
    iter_conditions(view, summary).all(Condition::is_fit)
        && !summary.room.has_relayed_players(view.now_us)
        && !view.detector.is_congested(view.now_us)
}
