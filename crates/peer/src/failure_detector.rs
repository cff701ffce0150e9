//! Liveness per peer, shared by all rooms. It only starts elections; no safety property depends on it.
//!
//! A peer is live while its heartbeats echo ours, so a link that works in one direction fails on both sides.
//! A node whose disk hangs can vote but commit nothing, so it and its peers treat each other as silent.
//! A restarted peer is a new member: its old boot id falls silent and stays suspected.

use framelog_protocol::{Member, MemberId};
use framelog_replication::MAX_ROUND_TRIP_US;
use rustc_hash::FxHashMap;

use crate::message::{Condition, Heartbeat};
use crate::pause_history::PauseHistory;
use crate::peer_clock::PeerClock;
use crate::queue_onset::QueueOnset;
use crate::suspicion_timeout::{FailoverCost, MAX_SILENCE_US, MAX_STEADY_TIMEOUT_US, SuspicionTimeout};
use crate::transport::{ECHO_LIFETIME_US, HEARTBEAT_INTERVAL_US, PeerTransport};

/// The time that a newly monitored peer gets to start its echoes, besides two round trips: it may first have to
/// learn that this node has restarted.
const FIRST_CONTACT_GRACE_US: u64 = 100_000;
/// A peer whose clock has jumped echoes again after the next heartbeat.
const MIN_ECHO_LOSS_US: u64 = 2 * HEARTBEAT_INTERVAL_US;
/// If any peer is more distant, the measured round trips predict nothing about a new peer's.
const MAX_NEARBY_ROUND_TRIP_US: u64 = 15_000;
/// Longer than an overloaded node looks healthy after it has shed its rooms.
const ILL_HEALTH_MEMORY_US: u64 = 15_000_000;
/// How long heartbeats continue after a room last named the peer, or the peer last asked for them.
const INTEREST_TIMEOUT_US: u64 = 3_000_000;
/// An added delay shows in full once heartbeats have had it for this many times its length.
const ROUND_TRIP_RISE_DIVISOR: u64 = 5;
/// The rise for each heartbeat of a burst.
const MIN_ROUND_TRIP_RISE_US: u64 = 200;
/// A round trip that exceeds its minimum by more than this shows a queue.
pub(crate) const MIN_QUEUE_DELAY_US: u64 = 30_000;
const MIN_LONG_QUEUE_DELAY_US: u64 = 60_000;
/// How long a link counts as unreliable after the latest sign of that.
const UNRELIABLE_DURATION_US: u64 = 500_000;
/// Rooms are told of an unreliable link this often, because an append that passes it makes a candidate a follower again.
const UNRELIABLE_NOTICE_INTERVAL_US: u64 = 50_000;

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default)]
pub struct SuspicionCounters {
    pub suspicion_total: u64,
    /// Suspicions of a peer whose heartbeats resumed shortly afterwards.
    pub false_suspicion_total: u64,
}

/// The detector's record of one peer. Other crates only read it.
#[derive(Debug)]
pub struct Peer {
    pub member: Member,
    /// When a heartbeat last showed that the link works both ways, moved forward by this node's own stalls.
    last_live_us: u64,
    timeout: SuspicionTimeout,
    clock: PeerClock,
    pauses: PauseHistory,
    pub suspected_since_us: Option<u64>,
    /// Like `last_live_us`, but stalls do not move it.
    last_echo_us: u64,
    /// When a heartbeat last arrived, with or without an echo.
    pub last_contact_time_us: u64,
    /// Until then the link's loss is that of an outage which has ended.
    outage_loss_end_us: u64,
    unreliable_until_us: u64,
    next_unreliable_notice_us: u64,
    queue_onset: QueueOnset,
    /// The link has a new queue, which the links to most other peers have not.
    has_own_queue: bool,
    pub first_seen_us: u64,
    /// The link has worked both ways at some time.
    pub has_echoed: bool,
    /// When its echoes stopped. It had then not heard this node for `ECHO_LIFETIME_US`.
    echo_lost_us: Option<u64>,
    pub condition: Condition,
    /// Since when `condition` is not fit.
    pub unfit_since_us: Option<u64>,
    /// When the peer was first seen, or last suspected or unfit.
    pub unavailable_us: u64,
    pub utilization: u8,
    /// When a heartbeat last reported the peer unhealthy.
    last_unhealthy_us: Option<u64>,
    pub round_trip_us: u64,
    /// The latest sample, which `round_trip_us` follows gradually.
    pub(crate) latest_round_trip_us: u64,
    min_round_trip_us: u64,
    pub has_good_link: bool,
    pub has_colocated_players: bool,
    monitored_until_us: u64,
    requested_until_us: u64,
}

impl Peer {
    /// Returns whether a local replica depends on the peer.
    pub fn is_monitored(&self, now_us: u64) -> bool {
        now_us < self.monitored_until_us
    }

    /// The estimate rises gradually and falls at once, so that only a lasting delay shows, and no stall of either node.
    fn update_round_trip(&mut self, now_us: u64, sample_us: u64) {
        let interval_us = now_us.saturating_sub(self.last_live_us).min(HEARTBEAT_INTERVAL_US);
        let max_rise_us = (interval_us / ROUND_TRIP_RISE_DIVISOR).max(MIN_ROUND_TRIP_RISE_US);
        self.round_trip_us = if self.has_echoed { sample_us.min(self.round_trip_us + max_rise_us) } else { sample_us };
        (self.latest_round_trip_us, self.min_round_trip_us) = (sample_us, self.min_round_trip_us.min(sample_us));
        self.queue_onset.record_heartbeat(now_us, self.get_latest_queue_delay_us() > MIN_LONG_QUEUE_DELAY_US);
    }

    fn get_latest_queue_delay_us(&self) -> u64 {
        self.latest_round_trip_us.saturating_sub(self.min_round_trip_us)
    }

    #[inline]
    pub fn has_link_queue(&self) -> bool {
        self.round_trip_us.saturating_sub(self.min_round_trip_us) > MIN_QUEUE_DELAY_US
    }

    /// Returns whether a queue would stall a handover to the peer, or make it time out.
    pub fn has_long_link_queue(&self) -> bool {
        self.round_trip_us.saturating_sub(self.min_round_trip_us) > MIN_LONG_QUEUE_DELAY_US
    }

    /// Returns whether the link's loss may be that of one long outage, which says nothing about its present state.
    #[inline]
    pub fn has_recent_outage(&self, now_us: u64) -> bool {
        now_us < self.outage_loss_end_us || now_us >= self.last_echo_us + MAX_SILENCE_US
    }

    /// Returns whether the peer has been paused for over a fifth of the last seconds.
    pub fn is_pausing_often(&self, now_us: u64) -> bool {
        self.pauses.is_pausing_often(now_us)
    }

    /// Returns whether the peer is live and not draining.
    pub fn is_staying(&self) -> bool {
        self.suspected_since_us.is_none() && !self.condition.is_draining
    }

    pub fn is_available(&self) -> bool {
        self.suspected_since_us.is_none() && self.condition.is_fit()
    }
}

#[derive(Debug, Default)]
pub struct FailureDetector {
    peers: FxHashMap<MemberId, Peer>,
    /// The peers whose suspicion began or ended, until the node has told their rooms.
    changed_peers: Vec<MemberId>,
    /// That of the local node.
    has_hung_disk: bool,
    is_overloaded: bool,
    /// `None` while no live peer has echoed.
    max_round_trip_us: Option<u64>,
    next_deadline_us: Option<u64>,
    /// The longest timeout of a live peer.
    max_timeout_us: u64,
    /// When the latest stall of this node ended.
    stall_end_us: u64,
    /// The size of the jump of the local clock, if that stall has turned out to be one.
    clock_jump_us: Option<u64>,
    counters: SuspicionCounters,
}

impl FailureDetector {
    /// Returns an upper bound on the round trip to `member`, which has not echoed yet.
    #[cold]
    fn estimate_round_trip_us(&self, member: &Member) -> u64 {
        let is_zone_measured = self.get_peers().any(|peer| peer.has_echoed && peer.member.zone == member.zone);
        let is_applicable = |round_trip_us: &u64| is_zone_measured && *round_trip_us <= MAX_NEARBY_ROUND_TRIP_US;
        self.max_round_trip_us.filter(is_applicable).unwrap_or(MAX_ROUND_TRIP_US)
    }

    fn get_or_insert_peer(&mut self, now_us: u64, member: &Member) -> &mut Peer {
        let round_trip_us = if self.peers.contains_key(&member.id) { 0 } else { self.estimate_round_trip_us(member) };
        self.peers.entry(member.id).or_insert_with(|| {
            self.next_deadline_us = Some(now_us);
            Peer {
                member: *member,
                last_live_us: now_us + FIRST_CONTACT_GRACE_US + 2 * round_trip_us,
                timeout: SuspicionTimeout::new(now_us),
                clock: PeerClock::default(),
                pauses: PauseHistory::default(),
                suspected_since_us: None,
                last_echo_us: now_us,
                last_contact_time_us: now_us,
                outage_loss_end_us: 0,
                unreliable_until_us: 0,
                next_unreliable_notice_us: 0,
                queue_onset: QueueOnset::default(),
                has_own_queue: false,
                first_seen_us: now_us,
                has_echoed: false,
                echo_lost_us: None,
                condition: Condition::default(),
                unfit_since_us: None,
                unavailable_us: now_us,
                utilization: 0,
                last_unhealthy_us: None,
                round_trip_us: 0,
                latest_round_trip_us: 0,
                min_round_trip_us: u64::MAX,
                has_good_link: false,
                has_colocated_players: false,
                monitored_until_us: 0,
                requested_until_us: 0,
            }
        })
    }

    /// Monitors `member` for the next few seconds.
    pub fn monitor(&mut self, now_us: u64, member: &Member) {
        self.get_or_insert_peer(now_us, member).monitored_until_us = now_us + INTEREST_TIMEOUT_US;
    }

    #[inline]
    pub fn get_peer(&self, member_id: MemberId) -> Option<&Peer> {
        self.peers.get(&member_id)
    }

    /// Returns the peers whose suspicion has begun or ended since the previous call.
    #[inline]
    pub fn take_changed_peers(&mut self) -> Vec<MemberId> {
        std::mem::take(&mut self.changed_peers)
    }

    /// Returns the size of the jump of the local clock, if the latest stall was one.
    pub fn get_clock_jump_us(&self) -> Option<u64> {
        self.clock_jump_us
    }

    /// Returns the clock in the latest heartbeat of `peer_id`, if that peer is live and not on the server of `local_id`.
    pub fn get_remote_clock_us(&self, local_id: MemberId, peer_id: MemberId) -> Option<u32> {
        let peer = self.get_peer(peer_id).filter(|peer| peer.suspected_since_us.is_none())?;
        peer.clock.get_latest_time_us().filter(|_| peer_id.node_id.server_id != local_id.node_id.server_id)
    }

    pub fn get_counters(&self) -> SuspicionCounters {
        self.counters
    }

    pub(crate) fn set_hung_disk(&mut self, has_hung_disk: bool) {
        self.has_hung_disk = has_hung_disk;
    }

    /// A node whose event loop `is_overloaded` is slow to suspect peers that have paused before.
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.is_overloaded = is_overloaded;
    }

    pub fn get_peers(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.values()
    }

    /// Returns whether at most a third of the nodes in view were recently unhealthy, counting this one as stated.
    pub fn is_ill_health_rare(&self, now_us: u64, is_locally_unhealthy: bool) -> bool {
        let is_recent = |time_us: &u64| now_us < time_us + ILL_HEALTH_MEMORY_US;
        let unhealthy_count = self.get_peers().filter_map(|peer| peer.last_unhealthy_us).filter(is_recent).count();
        3 * (unhealthy_count + usize::from(is_locally_unhealthy)) <= self.peers.len() + 1
    }

    /// Estimates the time from this node's crash to a successor's first commit: the timeout, a poll, a vote and an append.
    /// The silences that have raised the timeout can delay the other steps too.
    #[inline]
    pub fn estimate_failover_us(&self) -> u64 {
        let margin_us = self.max_timeout_us.saturating_sub(MAX_STEADY_TIMEOUT_US) / 2;
        self.max_timeout_us + margin_us + 3 * self.max_round_trip_us.unwrap_or(0)
    }

    #[inline]
    pub fn is_suspected(&self, member_id: MemberId) -> bool {
        self.get_peer(member_id).is_some_and(|peer| peer.suspected_since_us.is_some())
    }

    /// A leader with a good link commits over that one, and this node may have to relay to it. Behind a new queue, its
    /// report of a good link is outdated.
    #[inline]
    pub fn is_link_unreliable(&self, now_us: u64, member_id: MemberId) -> bool {
        self.get_peer(member_id)
            .is_some_and(|peer| now_us < peer.unreliable_until_us && !peer.has_good_link || peer.has_own_queue)
    }

    /// Takes in that the link to `member_id` is lossy, before the heartbeat that shows it. The link is unreliable if it
    /// `has_heavy_loss`, or if the loss has caused a suspicion.
    #[cold]
    pub fn handle_link_loss(&mut self, now_us: u64, member_id: MemberId, has_heavy_loss: bool) {
        let Some(peer) = self.peers.get_mut(&member_id) else { return };
        if has_heavy_loss || (peer.suspected_since_us.is_some() && !peer.has_recent_outage(now_us)) {
            peer.unreliable_until_us = now_us + UNRELIABLE_DURATION_US;
        }
        if (peer.next_unreliable_notice_us..peer.unreliable_until_us).contains(&now_us) && !peer.has_good_link {
            peer.next_unreliable_notice_us = now_us + UNRELIABLE_NOTICE_INTERVAL_US;
            self.changed_peers.push(member_id);
        }
    }

    #[inline]
    pub fn handle_heartbeat(&mut self, now_us: u64, sender: &Member, heartbeat: &Heartbeat) {
        if heartbeat.is_monitoring {
            self.get_or_insert_peer(now_us, sender).requested_until_us = now_us + INTEREST_TIMEOUT_US;
        }
        let Some(peer) = self.peers.get_mut(&sender.id) else { return };
        (peer.condition, peer.has_good_link) = (heartbeat.condition, heartbeat.has_good_link);
        (peer.utilization, peer.has_colocated_players) = (heartbeat.utilization, heartbeat.has_colocated_players);
        if let Some(previous_us) = peer.clock.get_latest_time_us() {
            peer.pauses.record_gap(now_us, (heartbeat.clock_us.wrapping_sub(previous_us) as i32).max(0) as u64);
        }
        if let Some(jump_us) = peer.clock.handle_heartbeat(now_us, heartbeat.clock_us) {
            self.clock_jump_us = Some(jump_us).filter(|_| now_us < self.stall_end_us + MAX_SILENCE_US);
        }
        if !peer.is_available() {
            peer.unavailable_us = now_us;
        }
        if heartbeat.condition.is_unhealthy {
            peer.last_unhealthy_us = Some(now_us);
        }
        peer.unfit_since_us = if heartbeat.condition.is_fit() { None } else { peer.unfit_since_us.or(Some(now_us)) };
        if self.has_hung_disk || heartbeat.condition.has_hung_disk {
            return;
        }
        peer.last_contact_time_us = now_us;
        let Some(echo) = heartbeat.echo else {
            if peer.has_echoed {
                peer.echo_lost_us.get_or_insert(now_us);
            }
            return;
        };
        let round_trip_us = ((now_us as u32).wrapping_sub(echo.clock_us) as i32).clamp(0, 1_000_000) as u64;
        peer.update_round_trip(now_us, round_trip_us);
        if peer.suspected_since_us.take().is_some() {
            // A peer that no room here depends on owes no heartbeats.
            let is_monitored = now_us < peer.monitored_until_us;
            let silence_us = now_us.saturating_sub(peer.last_live_us);
            if is_monitored {
                tracing::info!(peer = %sender.id.node_id, silence_ms = silence_us / 1000, "a suspected peer is live again");
            }
            if is_monitored && silence_us < MAX_SILENCE_US {
                self.counters.false_suspicion_total += 1;
            }
            self.changed_peers.push(sender.id);
        }
        peer.timeout.handle_heartbeat(now_us);
        if now_us >= std::mem::replace(&mut peer.last_echo_us, now_us) + MAX_SILENCE_US {
            peer.outage_loss_end_us = now_us + UNRELIABLE_DURATION_US;
        }
        (peer.last_live_us, peer.has_echoed, peer.echo_lost_us) = (now_us, true, None);
        peer.has_own_queue = false;
        // A failover would add the peer's colocated players to the queue.
        if peer.queue_onset.has_new_queue() && !peer.has_colocated_players {
            self.handle_new_queue(now_us, sender.id);
        }
    }

    /// A queue to most of the other peers too is on the local link, or on all links, and no other leader would avoid it.
    #[cold]
    fn handle_new_queue(&mut self, now_us: u64, member_id: MemberId) {
        let is_shared = self.holds_for_most_peers(now_us, |peer| peer.get_latest_queue_delay_us() > MIN_QUEUE_DELAY_US);
        let Some(peer) = self.peers.get_mut(&member_id).filter(|_| !is_shared && !self.is_overloaded) else { return };
        peer.has_own_queue = true;
        if now_us >= peer.next_unreliable_notice_us {
            peer.next_unreliable_notice_us = now_us + UNRELIABLE_NOTICE_INTERVAL_US;
            self.changed_peers.push(member_id);
        }
    }

    /// Discounts a time in which this node did not run, and so could neither hear nor be echoed.
    pub fn handle_local_stall(&mut self, now_us: u64, stall_us: u64) {
        (self.stall_end_us, self.clock_jump_us) = (now_us, None);
        // A peer that was dropped and added again would get the grace of a first contact.
        for peer in self.peers.values_mut().filter(|peer| peer.is_monitored(now_us.saturating_sub(stall_us))) {
            peer.monitored_until_us = (peer.monitored_until_us + stall_us).min(now_us + INTEREST_TIMEOUT_US);
        }
        for peer in self.peers.values_mut().filter(|peer| peer.suspected_since_us.is_none()) {
            peer.last_live_us = (peer.last_live_us + stall_us).min(now_us).max(peer.last_live_us);
        }
    }

    /// A stall of the local node is a silence of all peers.
    fn find_failover_cost(&self, now_us: u64) -> FailoverCost {
        if self.is_overloaded {
            FailoverCost::Overload
        } else if self.holds_for_most_peers(now_us, |peer| peer.timeout.is_noisy(now_us)) {
            FailoverCost::Noise
        } else {
            FailoverCost::Low
        }
    }

    /// Returns whether `predicate` holds for over half of the peers that have echoed and are not in an outage.
    fn holds_for_most_peers(&self, now_us: u64, predicate: impl Fn(&Peer) -> bool) -> bool {
        let peers = self.get_peers().filter(|peer| peer.has_echoed && now_us < peer.last_echo_us + MAX_SILENCE_US);
        2 * peers.clone().filter(|peer| predicate(peer)).count() > peers.count()
    }

    /// Returns whether the links to most peers have a queue, which any copy of a replica would lengthen.
    pub fn is_congested(&self, now_us: u64) -> bool {
        self.holds_for_most_peers(now_us, Peer::has_link_queue)
    }

    /// Sends the heartbeats that are due, and suspects the peers that are overdue.
    #[inline]
    pub fn advance(&mut self, now_us: u64, transport: &mut PeerTransport) {
        if self.next_deadline_us.take_if(|deadline_us| now_us >= *deadline_us).is_none() {
            return;
        }
        self.peers.retain(|_, peer| {
            let is_needed = now_us < peer.monitored_until_us.max(peer.requested_until_us);
            if now_us >= peer.monitored_until_us {
                transport.stop_monitoring(peer.member.peer_address);
            }
            is_needed
        });
        let mut deadline_us = u64::MAX;
        (self.max_round_trip_us, self.max_timeout_us) = (None, 0);
        let local_cost = self.find_failover_cost(now_us);
        // Two boots of one node share an address, so the monitored peers go last and decide the link's flag.
        for is_monitored in [false, true] {
            for peer in self.peers.values_mut().filter(|peer| (now_us < peer.monitored_until_us) == is_monitored) {
                deadline_us = deadline_us.min(transport.send_heartbeat(now_us, &peer.member, is_monitored));
                if peer.suspected_since_us.is_some() {
                    continue;
                }
                let round_trip_us = peer.has_echoed.then_some(peer.round_trip_us.min(MAX_ROUND_TRIP_US));
                self.max_round_trip_us = self.max_round_trip_us.max(round_trip_us);
                let cost = match local_cost {
                    _ if peer.has_colocated_players => FailoverCost::ColocatedPlayers,
                    FailoverCost::Low if transport.is_lossy(peer.member.peer_address) => FailoverCost::Noise,
                    cost => cost,
                };
                let timeout_us = peer.timeout.get_timeout_us(now_us, cost);
                self.max_timeout_us = self.max_timeout_us.max(timeout_us);
                if let Some(lost_us) = peer.echo_lost_us
                    && now_us >= (lost_us + MIN_ECHO_LOSS_US).max(self.stall_end_us + MAX_SILENCE_US)
                {
                    peer.last_live_us = peer.last_live_us.min(lost_us.saturating_sub(ECHO_LIFETIME_US));
                }
                if now_us < peer.last_live_us + timeout_us {
                    deadline_us = deadline_us.min(peer.last_live_us + timeout_us);
                } else {
                    peer.suspected_since_us = Some(now_us);
                    self.changed_peers.push(peer.member.id);
                    if is_monitored {
                        tracing::warn!(peer = %peer.member.id.node_id, timeout_ms = timeout_us / 1000, "suspecting a silent peer");
                        self.counters.suspicion_total += 1;
                    }
                }
            }
        }
        self.next_deadline_us = (deadline_us != u64::MAX).then_some(deadline_us);
    }

    #[inline]
    pub fn get_next_deadline_us(&self) -> u64 {
        self.next_deadline_us.unwrap_or(u64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{BootId, NodeId, ServerId, Zone};

    use super::*;

    fn create_member(server_id: u32, zone: &str) -> Member {
        let id = MemberId { node_id: NodeId { server_id: ServerId(server_id), thread_index: 0 }, boot_id: BootId(1) };
        let address = ([127, 0, 0, 1], 1).into();
        Member { id, zone: Zone::from(zone).unwrap(), peer_address: address, client_address: address.into() }
    }

    #[test]
    fn a_new_peer_gets_a_short_grace_only_in_a_zone_that_is_known_to_be_nearby() {
        for (zone, round_trip_us, expected_us) in [("a", 1000, 102_000), ("b", 1000, 600_000), ("a", 25_000, 600_000)] {
            let mut detector = FailureDetector { max_round_trip_us: Some(round_trip_us), ..FailureDetector::default() };
            detector.get_or_insert_peer(0, &create_member(1, "a")).has_echoed = true;
            assert_eq!(detector.get_or_insert_peer(0, &create_member(2, zone)).last_live_us, expected_us);
        }
    }

    #[test]
    fn the_failover_estimate_has_a_margin_after_repeated_silences() {
        for (max_timeout_us, expected_us) in [(30_000, 30_000), (50_000, 50_000), (120_000, 155_000)] {
            let detector = FailureDetector { max_timeout_us, ..FailureDetector::default() };
            assert_eq!(detector.estimate_failover_us(), expected_us);
        }
    }

    #[test]
    fn a_peer_stays_monitored_through_a_local_stall() {
        let (mut detector, member) = (FailureDetector::default(), create_member(1, "a"));
        detector.monitor(0, &member);
        detector.handle_local_stall(30_000_000, 29_900_000);
        assert!(detector.get_peer(member.id).unwrap().is_monitored(31_000_000));
    }
}
