//! Copysets: the triples of nodes on which rooms are placed. Each node is in three to eight, and so has 6 to 16 peers at
//! any cluster size.
//!
//! Triples are negotiated, not computed from the member list, so a membership change alters only those that contain the
//! changed node. A node with too few proposes one to two random nodes, which join it unless they have too many. A
//! copyset lasts while its members keep naming it in their load reports. Nothing here affects safety.

use std::collections::BTreeMap;

use framelog_protocol::{Member, MemberId, Zone};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::admission::Admission;
use crate::message::{Context, Message};
use crate::stability::Stability;
use crate::view::{View, count_zones, hash_member_id, hash_members, mix_bits};
use crate::zone_health::ZoneHealth;
use crate::{NodeLoad, PlacementHost, ZONE_WAIT_US};

const MIN_COPYSET_COUNT: usize = 6;
/// The minimum for each of a server's several threads, which together spread its crash as widely. See
/// journal/scale/small-batches.md.
const MIN_THREAD_COPYSET_COUNT: usize = 3;
/// In a smaller cluster, so few copysets would often all contain the same other server.
const MIN_SERVER_COUNT_FOR_FEWER_COPYSETS: usize = 7;
/// A node accepts this many copysets beyond its minimum.
const EXTRA_COPYSET_COUNT: usize = 2;
/// The limit for proposals from nodes that can find no other copyset, as when thread counts differ widely.
const MAX_FORCED_COPYSET_COUNT: usize = 64;
/// After this many failed proposals in a row, a node with few copysets also tries triples that span one zone less.
const FAILURE_COUNT_FOR_FEWER_ZONES: u32 = 10;
const FAILURE_COUNT_FOR_LAST_SLOT: u32 = 3;
const FAILURE_COUNT_FOR_FORCE: u32 = 16;
const REPORT_INTERVAL_US: u64 = 250_000;
/// The interval of a node without rooms that waits for its CPU in a large cluster. These reports are most of an idle
/// node's work, so hundreds of nodes on few cores would starve the seeds and the registry. See
/// journal/scale/cold-start-on-shared-cores.md.
const SLOW_REPORT_INTERVAL_US: u64 = 4 * REPORT_INTERVAL_US;
const MIN_CONTENDED_LATENESS_US: u32 = 5000;
const REPORTED_UTILIZATION_STEP: f32 = 0.004;
const REPORT_TIMEOUT_US: u64 = 800_000;
const COPYSET_TIMEOUT_US: u64 = 4_000_000;
const PROPOSAL_TIMEOUT_US: u64 = 600_000;
const PROPOSAL_INTERVAL_US: u64 = 100_000;
const IDLE_PROPOSAL_INTERVAL_US: u64 = 2_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CopysetMessage {
    /// `failure_count` is the number of the sender's proposals that have failed in a row.
    Propose {
        members: Box<[Member; 3]>,
        failure_count: u32,
        is_isolated: bool,
    },
    Dissolve {
        copyset_id: u64,
    },
    /// `copysets` are the ids of those that the sender shares with the receiver, each with whether the sender hears
    /// both other members. A triple in which two nodes cannot reach each other is thereby usable for none of the three.
    Report {
        load: NodeLoad,
        copysets: Vec<(u64, bool)>,
        is_address_unproven: bool,
        lacks_cpu_time: bool,
        is_cpu_busy: bool,
        /// The sender reports every `SLOW_REPORT_INTERVAL_US`.
        is_slow: bool,
    },
    /// For a node that gets no reports from the sender's server.
    Capacity {
        room_capacity: u32,
        needs_reply: bool,
    },
}

struct Copyset {
    id: u64,
    zone_count: usize,
    created_us: u64,
    peers: [Member; 2],
    /// When each of `peers` last named this copyset.
    confirmed_us: [Option<u64>; 2],
    /// Whether each of `peers` then heard both other members.
    is_peer_connected: [bool; 2],
}

impl Copyset {
    fn is_usable(&self, now_us: u64) -> bool {
        self.is_connected(now_us) && self.is_peer_connected == [true; 2]
    }

    fn is_connected(&self, now_us: u64) -> bool {
        self.confirmed_us.iter().all(|time_us| time_us.is_some_and(|time_us| now_us < time_us + REPORT_TIMEOUT_US))
    }

    fn has_expired(&self, now_us: u64) -> bool {
        let proposal_deadline_us = self.created_us + PROPOSAL_TIMEOUT_US;
        let get_deadline_us = |time_us: Option<u64>| time_us.map_or(proposal_deadline_us, |t| t + COPYSET_TIMEOUT_US);
        self.confirmed_us.iter().any(|time_us| now_us >= get_deadline_us(*time_us))
    }
}

/// A node that reports its load to the local node.
pub(crate) struct Peer {
    pub member: Member,
    /// The last report, plus an estimate for the replicas that the local node has placed since.
    pub load: NodeLoad,
    /// The part of that estimate which stands for suggestions.
    pub suggested_cost: u32,
    reported_us: u64,
}

impl Peer {
    pub fn is_reporting(&self, now_us: u64) -> bool {
        now_us < self.reported_us + REPORT_TIMEOUT_US
    }
}

#[derive(Default)]
pub(crate) struct Copysets {
    copysets: Vec<Copyset>,
    pub peers: BTreeMap<MemberId, Peer>,
    pub stability: Stability,
    pub admission: Admission,
    zones: BTreeMap<Zone, ZoneHealth>,
    reported_load: NodeLoad,
    next_report_us: u64,
    contended_until_us: u64,
    is_reporting_slowly: bool,
    next_proposal_us: u64,
    /// The id of the local node's proposal that is not yet accepted or refused.
    open_proposal: Option<u64>,
    failure_count: u32,
    view_fingerprint: u64,
    needs_fewer_copysets: bool,
}

impl Copysets {
    pub fn get_copyset_count(&self) -> usize {
        self.copysets.len()
    }

    /// Returns whether the node has no rooms, and saves a contended CPU.
    pub fn is_reporting_slowly(&self) -> bool {
        self.is_reporting_slowly
    }

    fn get_min_count(&self) -> usize {
        if self.needs_fewer_copysets { MIN_THREAD_COPYSET_COUNT } else { MIN_COPYSET_COUNT }
    }

    /// Returns the other two members of each copyset that both have confirmed recently.
    pub fn iter_usable(&self, now_us: u64) -> impl Iterator<Item = &[Member; 2]> {
        self.copysets.iter().filter(move |copyset| copyset.is_usable(now_us)).map(|copyset| &copyset.peers)
    }

    /// Returns whether all usable copysets lack `zone` and have two members in another, and proposals may still succeed.
    pub fn is_seeking_zone(&self, now_us: u64, zone: Zone) -> bool {
        let mut usable = self.copysets.iter().filter(|copyset| copyset.is_usable(now_us)).peekable();
        self.failure_count <= FAILURE_COUNT_FOR_FEWER_ZONES
            && usable.peek().is_some()
            && usable.all(|copyset| copyset.zone_count < 3 && copyset.peers.iter().all(|peer| peer.zone != zone))
    }

    pub fn get_peer_members(&self) -> Vec<Member> {
        let mut members: Vec<Member> = self.copysets.iter().flat_map(|copyset| copyset.peers).collect();
        members.sort_unstable_by_key(|member| member.id);
        members.dedup_by_key(|member| member.id);
        members
    }

    /// Returns whether a third of the peers are suspected, or two servers of a zone in which no peer is live. One zone
    /// can have well under a third of a node's peers.
    pub fn suspects_zone_loss(&self, now_us: u64, host: &dyn PlacementHost) -> bool {
        let is_suspected = |peer: &Peer| host.is_suspected(peer.member.id);
        let suspected = Vec::from_iter(self.peers.values().filter(|peer| is_suspected(peer)).map(|peer| peer.member));
        let is_in_lost_zone = |member: &Member| {
            let mut zone_peers = self.peers.values().filter(|peer| peer.member.zone == member.zone);
            suspected.iter().any(|other| other.zone == member.zone && is_on_other_server(other, &[*member]))
                && zone_peers.all(|peer| is_suspected(peer) || !peer.is_reporting(now_us))
        };
        3 * suspected.len() >= self.peers.len().max(1) || suspected.iter().any(is_in_lost_zone)
    }

    /// Returns for how long `zone` has not been reliably able to hold replicas, or 0 if it never was.
    pub fn get_zone_outage_us(&self, now_us: u64, zone: Zone) -> u64 {
        self.zones.get(&zone).map_or(0, |health| health.get_outage_us(now_us))
    }

    /// Returns a zone that `members` lack, that has no live peer, and whose outage began less than [`ZONE_WAIT_US`] ago.
    pub fn find_awaited_zone(&self, now_us: u64, host: &dyn PlacementHost, members: &[Member]) -> Option<Zone> {
        let is_live = |peer: &Peer| peer.is_reporting(now_us) && !host.is_suspected(peer.member.id);
        self.zones.keys().copied().find(|&zone| {
            self.get_zone_outage_us(now_us, zone) < ZONE_WAIT_US
                && members.iter().all(|member| member.zone != zone)
                && !self.peers.values().any(|peer| peer.member.zone == zone && is_live(peer))
        })
    }

    pub fn handle_message(&mut self, context: &mut Context, sender: &Member, message: CopysetMessage, load: NodeLoad) {
        match message {
            CopysetMessage::Propose { members, failure_count, is_isolated } => {
                // The last slot is kept for nodes that have tried elsewhere, so that a new server still finds free ones.
                let max_count = self.get_min_count() + EXTRA_COPYSET_COUNT;
                let limit = match failure_count {
                    ..FAILURE_COUNT_FOR_LAST_SLOT => max_count - 1,
                    FAILURE_COUNT_FOR_FORCE.. if is_isolated => MAX_FORCED_COPYSET_COUNT,
                    _ => max_count,
                };
                self.handle_proposal(context, &members, limit, load);
            }
            CopysetMessage::Dissolve { copyset_id } => self.copysets.retain(|copyset| copyset.id != copyset_id),
            CopysetMessage::Capacity { room_capacity, needs_reply } => {
                self.admission.record_capacity(sender.id, room_capacity);
                if needs_reply {
                    let reply = CopysetMessage::Capacity { room_capacity: load.room_capacity, needs_reply: false };
                    context.send_message(sender, Message::Copyset(reply));
                }
            }
            CopysetMessage::Report {
                load: sender_load,
                copysets,
                is_address_unproven,
                lacks_cpu_time,
                is_cpu_busy,
                is_slow,
            } => {
                let sender_load = NodeLoad { is_address_unproven, lacks_cpu_time, is_cpu_busy, ..sender_load };
                self.admission.record_capacity(sender.id, sender_load.room_capacity);
                let (now_us, mut recipients) = (context.now_us, Vec::new());
                // The timeouts count from this time, so that they outlast two lost reports at either interval.
                let reported_us = now_us + u64::from(is_slow) * 3 * (SLOW_REPORT_INTERVAL_US - REPORT_INTERVAL_US);
                for copyset in &mut self.copysets {
                    if let Some((_, is_connected)) = copysets.iter().find(|(id, _)| *id == copyset.id)
                        && let Some(index) = copyset.peers.iter().position(|peer| peer.id == sender.id)
                    {
                        let was_connected = copyset.is_connected(now_us);
                        (copyset.confirmed_us[index], copyset.is_peer_connected[index]) =
                            (Some(reported_us), *is_connected);
                        let peer = Peer { member: *sender, load: sender_load, suggested_cost: 0, reported_us };
                        self.peers.insert(sender.id, peer);
                        if !was_connected && copyset.is_connected(now_us) {
                            recipients.extend(copyset.peers);
                        }
                    }
                }
                self.send_reports(context, &recipients, load);
            }
        }
    }

    fn handle_proposal(&mut self, context: &mut Context, members: &[Member; 3], limit: usize, load: NodeLoad) {
        let copyset_id = hash_members(members);
        if self.copysets.iter().any(|copyset| copyset.id == copyset_id) {
            return;
        }
        let others: Vec<Member> = members.iter().filter(|member| member.id != context.local.id).copied().collect();
        let is_stable = members.iter().all(|member| !self.stability.is_unstable(member.id.node_id));
        if is_stable && self.copysets.len() >= limit {
            let zone_count = count_zones(members);
            if let Some(index) = self.copysets.iter().position(|copyset| copyset.zone_count < zone_count) {
                self.dissolve_copyset(context, index);
            }
        }
        match <[Member; 2]>::try_from(others.as_slice()) {
            Ok(peers) if is_stable && self.copysets.len() < limit => self.join_copyset(context, peers, load),
            _ => send_to_all(context, &others, CopysetMessage::Dissolve { copyset_id }),
        }
    }

    fn join_copyset(&mut self, context: &mut Context, peers: [Member; 2], load: NodeLoad) {
        let members = [context.local, peers[0], peers[1]];
        self.copysets.push(Copyset {
            id: hash_members(&members),
            zone_count: count_zones(&members),
            created_us: context.now_us,
            peers,
            confirmed_us: [None; 2],
            is_peer_connected: [false; 2],
        });
        self.send_reports(context, &peers, load);
    }

    fn dissolve_copyset(&mut self, context: &mut Context, index: usize) {
        let copyset = self.copysets.remove(index);
        send_to_all(context, &copyset.peers, CopysetMessage::Dissolve { copyset_id: copyset.id });
    }

    fn send_reports(&self, context: &mut Context, peers: &[Member], load: NodeLoad) {
        for peer in peers {
            let shared = self.copysets.iter().filter(|copyset| copyset.peers.iter().any(|other| other.id == peer.id));
            let copysets = shared.map(|copyset| (copyset.id, copyset.is_connected(context.now_us))).collect();
            let (NodeLoad { is_address_unproven, lacks_cpu_time, is_cpu_busy, .. }, is_slow) =
                (load, self.is_reporting_slowly);
            let report =
                CopysetMessage::Report { load, copysets, is_address_unproven, lacks_cpu_time, is_cpu_busy, is_slow };
            context.send_message(peer, Message::Copyset(report));
        }
    }

    /// Reports to all peers periodically, and at once after a rise in load or a change of fitness, so that they stop choosing this node.
    pub fn report_load(&mut self, context: &mut Context, load: NodeLoad) {
        let has_risen = [NodeLoad::get_utilization, NodeLoad::get_replica_share]
            .iter()
            .any(|get_share| get_share(&load) >= get_share(&self.reported_load) + REPORTED_UTILIZATION_STEP);
        let get_state = |load: &NodeLoad| (load.is_fit(), load.is_accepting_rooms);
        if has_risen || get_state(&load) != get_state(&self.reported_load) || context.now_us >= self.next_report_us {
            self.is_reporting_slowly =
                context.now_us < self.contended_until_us && load.led_room_count + load.followed_room_count == 0;
            let interval_us = if self.is_reporting_slowly { SLOW_REPORT_INTERVAL_US } else { REPORT_INTERVAL_US };
            (self.reported_load, self.next_report_us) = (load, context.now_us + interval_us);
            self.send_reports(context, &self.get_peer_members(), load);
        }
    }

    pub fn advance(&mut self, context: &mut Context, view: &View, rng: &mut impl Rng, load: NodeLoad) {
        let now_us = context.now_us;
        // After a partition, gossip briefly lists running nodes as down. Their own reports outweigh that.
        self.copysets.retain(|copyset| {
            copyset.is_usable(now_us)
                || !(copyset.has_expired(now_us) || copyset.peers.iter().any(|peer| view.is_departed(peer.id)))
        });
        // A silent peer stays listed until gossip has had time to declare it down, so that placement avoids it.
        self.peers.retain(|_, peer| now_us < peer.reported_us + 2 * COPYSET_TIMEOUT_US);
        if view.is_departed(context.local.id) {
            while !self.copysets.is_empty() {
                self.dissolve_copyset(context, 0);
            }
        }
        if view.is_large() && load.max_lateness_us >= MIN_CONTENDED_LATENESS_US {
            self.contended_until_us = now_us + COPYSET_TIMEOUT_US;
        }
        self.report_load(context, load);
        if std::mem::replace(&mut self.view_fingerprint, view.fingerprint) != view.fingerprint {
            self.next_proposal_us = self.next_proposal_us.min(now_us + PROPOSAL_INTERVAL_US);
            self.stability.record_restarts(now_us, view);
            let thread_count = view.iter_alive().filter(|member| !is_on_other_server(member, &[context.local])).count();
            self.needs_fewer_copysets =
                thread_count > 1 && view.alive_server_count >= MIN_SERVER_COUNT_FOR_FEWER_COPYSETS;
        }
        self.stability.advance(now_us, view);
        self.admission.record_capacity(context.local.id, load.room_capacity);
        if let Some(member) = self.admission.advance(now_us, view) {
            let request = CopysetMessage::Capacity { room_capacity: load.room_capacity, needs_reply: true };
            context.send_message(&member, Message::Copyset(request));
        }
        for peer in self.peers.values().filter(|peer| peer.is_reporting(now_us) && peer.load.is_fit()) {
            if !context.host.is_suspected(peer.member.id) && !self.stability.is_unstable(peer.member.id.node_id) {
                self.zones.entry(peer.member.zone).or_insert(ZoneHealth::new(now_us)).record_fit_peer(now_us);
            }
        }
        if now_us >= self.next_proposal_us && !view.is_departed(context.local.id) && self.resolve_proposal(now_us) {
            self.next_proposal_us = now_us + self.propose_copyset(context, view, rng.next_u64(), load);
        }
    }

    /// Returns false while the last proposal awaits its answers.
    fn resolve_proposal(&mut self, now_us: u64) -> bool {
        let Some(copyset_id) = self.open_proposal else { return true };
        match self.copysets.iter().find(|copyset| copyset.id == copyset_id) {
            Some(copyset) if !copyset.is_usable(now_us) => return false,
            Some(_) => self.failure_count = 0,
            None => self.failure_count = self.failure_count.saturating_add(1),
        }
        self.open_proposal = None;
        true
    }

    /// Proposes a copyset if the node has too few that span all available zones. Returns the delay until the next call.
    fn propose_copyset(&mut self, context: &mut Context, view: &View, salt: u64, load: NodeLoad) -> u64 {
        let max_zone_count = view.alive_zone_count.min(3);
        if self.copysets.iter().filter(|copyset| copyset.zone_count >= max_zone_count).count() >= self.get_min_count() {
            if let Some(index) = self.copysets.iter().position(|copyset| copyset.zone_count < max_zone_count) {
                self.dissolve_copyset(context, index);
            }
            return PROPOSAL_INTERVAL_US;
        }
        let has_few_copysets = self.copysets.len() < self.get_min_count().div_ceil(2);
        let is_odd_attempt = self.failure_count % 2 == 1;
        let accepts_fewer_zones =
            has_few_copysets && is_odd_attempt && self.failure_count > FAILURE_COUNT_FOR_FEWER_ZONES;
        let Some(peers) = self.choose_peers(context, view, salt, accepts_fewer_zones) else {
            return if view.alive_server_count < 3 { IDLE_PROPOSAL_INTERVAL_US } else { 2 * PROPOSAL_INTERVAL_US };
        };
        let members = [context.local, peers[0], peers[1]];
        if self.copysets.len() >= self.get_min_count() + EXTRA_COPYSET_COUNT {
            let Some(index) = self.copysets.iter().position(|copyset| copyset.zone_count < count_zones(&members))
            else {
                return IDLE_PROPOSAL_INTERVAL_US;
            };
            self.dissolve_copyset(context, index);
        }
        let (failure_count, is_isolated) = (self.failure_count, self.copysets.is_empty());
        send_to_all(
            context,
            &peers,
            CopysetMessage::Propose { members: Box::new(members), failure_count, is_isolated },
        );
        self.join_copyset(context, peers, load);
        self.open_proposal = Some(hash_members(&members));
        if self.failure_count > 2 * FAILURE_COUNT_FOR_FORCE { IDLE_PROPOSAL_INTERVAL_US } else { PROPOSAL_INTERVAL_US }
    }

    /// Chooses two random nodes on other servers, preferring other zones and then nodes that are not yet peers.
    fn choose_peers(&self, context: &Context, view: &View, salt: u64, ignores_zone: bool) -> Option<[Member; 2]> {
        let known_peers = self.get_peer_members();
        // In a small cluster the few nodes that are not yet peers may be full, so some attempts consider all nodes.
        let prefers_new_peers = self.failure_count % 4 != 2;
        let mut members = [context.local; 3];
        for index in 1..3 {
            let chosen = &members[..index];
            let best = view
                .iter_alive()
                .filter(|candidate| is_on_other_server(candidate, chosen) && !context.host.is_suspected(candidate.id))
                .filter(|candidate| !self.stability.is_unstable(candidate.id.node_id))
                .max_by_key(|candidate| {
                    let is_new_zone = (ignores_zone && index == 2) || is_in_other_zone(candidate, chosen);
                    let is_new_peer = known_peers.binary_search_by_key(&candidate.id, |peer| peer.id).is_err();
                    (is_new_zone, prefers_new_peers && is_new_peer, mix_bits(hash_member_id(candidate.id) ^ salt))
                });
            members[index] = *best?;
        }
        let copyset_id = hash_members(&members);
        self.copysets.iter().all(|copyset| copyset.id != copyset_id).then_some([members[1], members[2]])
    }
}

pub(crate) fn is_on_other_server(candidate: &Member, members: &[Member]) -> bool {
    members.iter().all(|member| member.id.node_id.server_id != candidate.id.node_id.server_id)
}

pub(crate) fn is_in_other_zone(candidate: &Member, members: &[Member]) -> bool {
    members.iter().all(|member| member.zone != candidate.zone)
}

fn send_to_all(context: &mut Context, members: &[Member], message: CopysetMessage) {
    for member in members {
        context.send_message(member, Message::Copyset(message.clone()));
    }
}
