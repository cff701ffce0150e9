//! Evens out leadership on a well-loaded node. Placement balances new rooms, but a failover or a restart leaves the
//! rooms that it moved where they landed, for the rest of their matches.
//!
//! Leadership moves only toward a markedly lower load, only if the two nodes are then closer to each other, and slowly
//! enough for heartbeats to report the effect. It so neither cascades nor oscillates, however large one room is.
//!
//! A room with a leader preference takes part only above the admission share, and otherwise returns to its preferred
//! node, if that stays markedly below the share. See journal/placement/leader-preferences.md.
//!
//! A node that is slower than its peers hands over rooms of both kinds, at any utilization.
//!
//! A node with colocated players has more load without its rooms than with them. It is never slow, and gets its rooms
//! back without delay. See journal/scale/overload-cascade.md.

mod slowness;

use framelog_cluster::{Cluster, NodeLoad, get_room_cost};
use framelog_peer::Peer;
use framelog_protocol::MemberId;

use self::slowness::{HoldDown, LatenessWindows};
use crate::{Action, NodeView, RoomSummary};

/// The unit of utilization in heartbeats, as a share of the node's capacity.
const UTILIZATION_UNIT: f32 = 0.005;
const MIN_UTILIZATION: u8 = (framelog_cluster::MIN_BALANCED_UTILIZATION / UTILIZATION_UNIT) as u8;
/// A target is below the local utilization by at least this many percent of it.
const MIN_DIFFERENCE_PERCENT: u16 = 10;
/// A target has been live and fit for this long, so that a flapping node gets no rooms back.
const MIN_AVAILABLE_US: u64 = 2_000_000;
/// Each room is considered once in this many steps, which is once a second. Hundreds of leaders that share one empty
/// follower so cannot overfill it before its next heartbeat.
const STEPS_PER_SCAN: u32 = 50;
/// The same while rooms return to a node with colocated players, which it led before.
const STEPS_PER_URGENT_SCAN: u32 = 10;
/// A node hands over its whole capacity in no less than this.
const FULL_TRANSFER_DURATION_US: f32 = 5e6;
/// The same for a slow node, which keeps what it has left once it is no longer slow.
const SLOW_TRANSFER_DURATION_US: f32 = 20e6;
/// The utilization in the heartbeats of a node during a hold-down, which no rule accepts in a target.
const HOLD_DOWN_UTILIZATION: u8 = u8::MAX;
/// A node takes back rooms up to this part of its admission share, and a slow node's up to this part of its capacity.
const MAX_TARGET_SHARE: f32 = 0.9;

#[derive(Debug, Default)]
pub(crate) struct Balance {
    /// The index of the room that was considered last.
    index: u32,
    next_transfer_us: u64,
    utilization: u8,
    /// The utilization in the local heartbeats.
    advertised_utilization: u8,
    is_cpu_busy: bool,
    lateness: LatenessWindows,
    is_slow: bool,
    was_recently_slow: bool,
    slowness_hold_down: HoldDown,
    ill_health_hold_down: HoldDown,
}

impl Balance {
    pub fn was_recently_slow(&self) -> bool {
        self.was_recently_slow
    }

    pub fn get_advertised_utilization(&self) -> u8 {
        self.advertised_utilization
    }

    /// `lateness_us` is the event loop's greatest lateness since the previous call.
    pub fn balance_leadership(&mut self, view: NodeView, cluster: &mut Cluster, lateness_us: u64) -> Vec<Action> {
        self.measure_local_node(view, cluster, lateness_us);
        let (now_us, room_count, mut actions) = (view.now_us, view.rooms.get_room_count(), Vec::new());
        if now_us < self.next_transfer_us || room_count == 0 {
            return actions;
        }
        let admission_share = cluster.get_admission_share(&view);
        let awaits_rooms = |peer: &Peer| peer.has_colocated_players && now_us < peer.unavailable_us + MIN_AVAILABLE_US;
        let step_count =
            if view.detector.get_peers().any(awaits_rooms) { STEPS_PER_URGENT_SCAN } else { STEPS_PER_SCAN };
        let indices = view.rooms.iter_active_indices(self.index + 1).chain(view.rooms.iter_active_indices(0));
        for index in indices.take(room_count.div_ceil(step_count as usize)) {
            self.index = index;
            if let Some(summary) = view.rooms.get_summary(self.index)
                && let Some((target_id, room_share)) = self.choose_leader(view, cluster, summary, admission_share)
                && let Some(action) = summary.plan_transfer(target_id)
            {
                actions.push(action);
                if !view.detector.get_peer(target_id).is_some_and(awaits_rooms) {
                    let duration_us = if self.is_slow { SLOW_TRANSFER_DURATION_US } else { FULL_TRANSFER_DURATION_US };
                    self.next_transfer_us = now_us + (room_share * duration_us) as u64;
                    break;
                }
            }
        }
        actions
    }

    fn measure_local_node(&mut self, view: NodeView, cluster: &mut Cluster, lateness_us: u64) {
        let now_us = view.now_us;
        self.lateness.add_lateness(now_us, lateness_us);
        let max_lateness_us = self.lateness.get_max_us();
        cluster.get_node_report().max_lateness_us = max_lateness_us;
        let (local_load, peer_loads) = (cluster.get_load(&view), cluster.iter_peer_loads(now_us));
        self.is_cpu_busy = local_load.is_cpu_busy;
        self.is_slow = !view.transport.has_colocated_players()
            && self.lateness.is_slower_than(peer_loads.clone().map(|load| load.max_lateness_us))
            || is_weaker_than_peers(&local_load, peer_loads);
        if self.is_slow && !self.was_recently_slow {
            tracing::warn!(max_lateness_us, "this node is slower than its peers, and hands over rooms");
        }
        self.was_recently_slow = self.slowness_hold_down.update(now_us, self.is_slow);
        let was_recently_unhealthy = self.ill_health_hold_down.update(now_us, view.get_condition().is_unhealthy);
        self.utilization = (cluster.get_utilization() / UTILIZATION_UNIT) as u8;
        self.advertised_utilization =
            if self.was_recently_slow || was_recently_unhealthy { HOLD_DOWN_UTILIZATION } else { self.utilization };
    }

    /// Returns whether this node can take back rooms of `cost` that prefer it as their leader.
    pub fn can_lead_returning_rooms(&self, view: NodeView, cluster: &Cluster, cost: u32) -> bool {
        let room_share = cluster.get_capacity_share(cost);
        has_spare_capacity(self.advertised_utilization, room_share, cluster.get_admission_share(&view))
    }

    /// Returns the follower that should lead the room, if any, and the room's share of this node's capacity.
    fn choose_leader(
        &self,
        view: NodeView,
        cluster: &Cluster,
        summary: RoomSummary,
        admission_share: f32,
    ) -> Option<(MemberId, f32)> {
        let (now_us, utilization, room, replica) = (view.now_us, self.utilization, summary.room, summary.get_replica());
        if !replica.is_leader() || replica.is_changing_membership() || room.get_ended_us().is_some() {
            return None;
        }
        let creation = room.get_history()?.get_creation();
        let room_share = cluster.get_capacity_share(get_room_cost(&creation.settings));
        let has_players = |peer: &Peer| {
            peer.has_colocated_players
                && creation.leader_preference.as_ref().is_some_and(|preference| preference.matches_member(&peer.member))
        };
        let iter_targets = || {
            view.iter_voter_peers(summary).filter(|peer| {
                peer.is_available()
                    && !peer.has_long_link_queue()
                    && (has_players(peer) || now_us >= peer.unavailable_us + MIN_AVAILABLE_US)
                    && replica.has_peer_prefix(peer.member.id)
                    && (has_players(peer)
                        || !(replica.has_prefix() && room.was_leader_unreached(now_us, peer.member.id)))
            })
        };
        let choose_target = |is_eligible: &dyn Fn(&Peer) -> bool| {
            // Only a leader without its prefix must go to a node that cannot carry the room.
            let can_carry = |peer: &Peer| !replica.has_prefix() || !cluster.is_cpu_reserved(&peer.member);
            let target =
                iter_targets().filter(|peer| is_eligible(peer) && can_carry(peer)).min_by_key(|peer| peer.utilization);
            target.map(|peer| (peer.member.id, room_share))
        };
        // Only the leader serves players, and it serves no entry that it has not stored and verified.
        if !replica.has_prefix() {
            return choose_target(&|_| !room.is_taking_over(now_us));
        }
        if self.is_slow {
            return choose_target(&|peer| {
                has_spare_capacity(peer.utilization, room_share, 1.0) && !room.is_taking_over(now_us)
            });
        }
        // The room may have moved here because the previous leader did not reach the relay. Players reach their own machine.
        if room.has_relayed_players(now_us) && !view.iter_voter_peers(summary).any(has_players) {
            return None;
        }
        if let Some(preference) = &creation.leader_preference {
            let may_return = !preference.matches_member(view.get_local()) && !room.is_taking_over(now_us);
            let target = choose_target(&|peer| {
                may_return
                    && preference.matches_member(&peer.member)
                    && has_spare_capacity(peer.utilization, room_share, admission_share)
                    && !cluster.is_unstable(peer.member.id.node_id)
            });
            if target.is_some() || f32::from(utilization) * UTILIZATION_UNIT <= admission_share {
                return target;
            }
        }
        choose_target(&|peer| {
            let is_closer_afterwards =
                f32::from(utilization.saturating_sub(peer.utilization)) * UTILIZATION_UNIT > room_share;
            (utilization >= MIN_UTILIZATION || self.is_cpu_busy)
                && u16::from(peer.utilization) * 100 <= u16::from(utilization) * (100 - MIN_DIFFERENCE_PERCENT)
                && is_closer_afterwards
        })
    }
}

/// Returns whether the node is overloaded by a load for which over two thirds of its peers have CPU time to spare.
fn is_weaker_than_peers<'a>(local_load: &NodeLoad, peer_loads: impl Iterator<Item = &'a NodeLoad> + Clone) -> bool {
    let min_utilization = local_load.get_utilization() * f32::from(100 - 2 * MIN_DIFFERENCE_PERCENT) / 100.0;
    let is_stronger = |load: &&NodeLoad| !load.is_cpu_busy && load.get_utilization() >= min_utilization;
    local_load.lacks_cpu_time && 3 * peer_loads.clone().filter(is_stronger).count() > 2 * peer_loads.count()
}

fn has_spare_capacity(utilization: u8, room_share: f32, capacity_share: f32) -> bool {
    f32::from(utilization) * UTILIZATION_UNIT + room_share <= MAX_TARGET_SHARE * capacity_share
}
