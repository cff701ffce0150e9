//! The choice of nodes for new rooms and replacement replicas.

use std::cmp::Reverse;

use framelog_protocol::{LeaderPreference, Member, MemberId, RoomId, ServerAddress};
use serde::{Deserialize, Serialize};

use crate::copysets::{Copysets, is_in_other_zone, is_on_other_server};
pub(crate) use crate::load::get_room_cost;
use crate::load::{FOLLOWER_WEIGHT, LEADER_WEIGHT, ReplicaPriority};
use crate::view::{View, count_zones, hash_member_id, hash_members, hash_node_id, mix_bits};
use crate::{NodeLoad, NodeState, PlacementHost, UnavailableReason};

/// How long a room goes without its third copy before it puts two in one zone, if no player could undo that zone's wipe.
/// It leaves 10 s for the repair before a further death 30 s after the first. See
/// journal/placement/waiting-for-a-zone.md.
pub const ZONE_WAIT_US: u64 = 20_000_000;
/// Below this utilization a node moves no running room for balance: the imbalance is harmless, and a move is not free.
pub const MIN_BALANCED_UTILIZATION: f32 = 0.5;
/// One in this many requests for a move to an emptier node is considered, so that its reports keep up with the moves.
const MOVED_ROOM_INTERVAL: u64 = 8;
/// Exceeds any utilization. One replica that players reach keeps a room running, and lets the other two detect that
/// players do not reach them.
const UNPROVEN_ADDRESSES_PENALTY: u32 = 1_000_000_000;
/// For each slow member. Only a missing zone or an unverified member is worse.
const SLOW_MEMBER_PENALTY: u32 = 1_050_000_000;
/// Between two reports of a peer, suggestions add at most this share of its capacity to its load. A repeated request
/// gets suggestions and makes no room, so many of those would make an empty peer look full.
const MAX_SUGGESTED_SHARE: f32 = 0.1;

/// A running room that looks for a node to move a replica to.
pub struct MoveRequest<'a> {
    pub room_id: RoomId,
    pub cost: u32,
    pub members: &'a [Member],
    /// Returns whether a node has recently refused such a replica, or failed to copy one.
    pub is_excluded: &'a dyn Fn(MemberId) -> bool,
}

/// A replica that needs a node.
#[derive(Clone, Copy)]
struct Demand {
    cost: u32,
    priority: ReplicaPriority,
}

/// An adviser's suggestion for a new room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Placement {
    /// The leader first.
    pub members: [Member; 3],
    /// The number of members known to be running and to have capacity.
    verified_member_count: u8,
    /// The members' scores in millionths, weighted by their share of the room's work, and any penalty.
    utilization: u32,
    /// The adviser counts on the reserve. The leader may have no peer in the lost zone, and would refuse until gossip tells it.
    pub is_reserve_released: bool,
}

impl Placement {
    /// Returns a key that is smallest for the best placement.
    pub fn get_rank(&self) -> impl Ord + use<> {
        (Reverse(self.verified_member_count), Reverse(count_zones(&self.members)), self.utilization)
    }
}

/// How suitable a node is for a new replica, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Suitability {
    Available,
    /// Alive according to gossip, with unknown load.
    Unverified,
    /// Its copy counts, so it is better than a second replica in one zone.
    Slow,
    /// It is unstable, or players cannot reach it. It can still hold a copy, if no other node can.
    LastResort,
    Full,
    Unreachable,
}

/// The local node's knowledge of load and liveness at one instant.
pub(crate) struct Planner<'a> {
    pub now_us: u64,
    pub local: Member,
    pub local_load: NodeLoad,
    pub admission_share: f32,
    pub view: &'a View,
    pub copysets: &'a mut Copysets,
    pub host: &'a dyn PlacementHost,
}

impl Planner<'_> {
    fn get_load(&self, member: &Member) -> Option<NodeLoad> {
        match member.id == self.local.id {
            true => Some(self.local_load),
            false => self.copysets.peers.get(&member.id).map(|peer| peer.load),
        }
    }

    fn get_current_load(&self, member: &Member) -> Option<NodeLoad> {
        let is_current = self.copysets.peers.get(&member.id).is_none_or(|peer| peer.is_reporting(self.now_us));
        self.get_load(member).filter(|_| is_current)
    }

    fn get_suitability(&self, member: &Member, demand: Demand) -> Suitability {
        if self.view.is_departed(member.id) || self.host.is_suspected(member.id) {
            return Suitability::Unreachable;
        }
        match self.get_current_load(member) {
            // A node on trial accepts rooms, and gets one at a time.
            Some(load)
                if !load.has_usable_address() && (!load.is_accepting_rooms || load.get_replica_share() > 0.0) =>
            {
                Suitability::LastResort
            }
            Some(load) if !load.can_follow(demand.cost, demand.priority) => Suitability::Full,
            _ if self.copysets.stability.is_unstable(member.id.node_id) => Suitability::LastResort,
            _ if self.has_unreachable_sibling(member) => Suitability::LastResort,
            Some(load) if load.is_slow => Suitability::Slow,
            Some(_) => Suitability::Available,
            None => Suitability::Unverified,
        }
    }

    /// Returns whether players cannot reach another thread of the server of `member`. A thread without rooms has no such
    /// evidence of its own.
    fn has_unreachable_sibling(&self, member: &Member) -> bool {
        self.iter_current_loads().any(|(other, load)| {
            other.id.node_id.server_id == member.id.node_id.server_id
                && !(load.has_usable_address() || load.is_accepting_rooms)
        })
    }

    fn rate_placement(&self, members: [Member; 3], demand: Demand) -> Placement {
        let [leader, left, right] = members.map(|member| self.get_load(&member).unwrap_or(self.local_load));
        let utilization = leader.get_leader_score() * LEADER_WEIGHT
            + (left.get_follower_score() + right.get_follower_score()) * FOLLOWER_WEIGHT;
        let suitabilities = members.map(|member| self.get_suitability(&member, demand));
        let count_members = |expected| suitabilities.iter().filter(|actual| **actual == expected).count() as u8;
        let slow_count = count_members(Suitability::Slow);
        let is_unproven = [leader, left, right].iter().all(|load| load.is_address_unproven);
        let penalty = u32::from(is_unproven) * UNPROVEN_ADDRESSES_PENALTY + u32::from(slow_count) * SLOW_MEMBER_PENALTY;
        let utilization = ((utilization * 1e6) as u32).saturating_add(penalty);
        let verified_member_count = count_members(Suitability::Available) + slow_count;
        Placement { members, verified_member_count, utilization, is_reserve_released: self.admission_share >= 1.0 }
    }

    /// Returns the least loaded choice of copyset and leader, which is `leader_id` if that is given. `salt` breaks ties.
    fn choose_members(
        &self,
        demand: Demand,
        leader_id: Option<MemberId>,
        salt: u64,
    ) -> Result<[Member; 3], UnavailableReason> {
        let may_lead =
            |member: &Member| leader_id.is_none_or(|id| id == member.id) && self.can_lead(member, demand.cost);
        let best = self
            .copysets
            .iter_usable(self.now_us)
            .flat_map(|&[left, right]| {
                [[self.local, left, right], [left, right, self.local], [right, self.local, left]]
            })
            .filter(|members| may_lead(&members[0]))
            .map(|members| self.rate_placement(members, demand))
            .filter(|placement| placement.verified_member_count == 3 && placement.utilization < SLOW_MEMBER_PENALTY)
            .min_by_key(|placement| {
                let tie_breaker = hash_members(&placement.members) ^ hash_member_id(placement.members[0].id) >> 1;
                (placement.get_rank(), mix_bits(tie_breaker ^ salt))
            });
        let mut members = match best {
            Some(Placement { mut members, .. }) => {
                // The first follower takes over after a crash. A random order spreads a node's rooms over all its peers.
                members.swap(1, 1 + (salt % 2) as usize);
                self.place_in_more_zones(count_zones(&members), demand, &may_lead, salt).unwrap_or(members)
            }
            None => self.place_without_copyset(demand, &may_lead, salt)?,
        };
        self.await_missing_zone(&mut members, salt);
        if self.are_all_unproven(&members) { self.add_proven_member(members, demand, &may_lead) } else { Ok(members) }
    }

    /// Iterates over the local node and the peers with a current report.
    fn iter_current_loads(&self) -> impl Iterator<Item = (&Member, &NodeLoad)> {
        let peers = self.copysets.peers.values().filter(|peer| peer.is_reporting(self.now_us));
        peers.map(|peer| (&peer.member, &peer.load)).chain([(&self.local, &self.local_load)])
    }

    fn are_all_unproven(&self, members: &[Member]) -> bool {
        members.iter().all(|member| self.get_load(member).is_none_or(|load| load.is_address_unproven))
    }

    /// Exchanges one of `members`, none of which a player has reached, for a node that one has, if that costs no zone.
    /// Fails if all such nodes are full, because the room could then not move to one either.
    fn add_proven_member(
        &self,
        members: [Member; 3],
        demand: Demand,
        may_lead: &dyn Fn(&Member) -> bool,
    ) -> Result<[Member; 3], UnavailableReason> {
        let proven = Vec::from_iter(self.iter_current_loads().filter(|(_, load)| !load.is_address_unproven));
        if !proven.is_empty() && proven.iter().all(|(_, load)| !load.has_replica_capacity(demand.cost, demand.priority))
        {
            return Err(UnavailableReason::AtCapacity);
        }
        let [first, second, third] = members;
        let best = (proven.iter().map(|(member, _)| **member))
            .filter(|candidate| self.get_suitability(candidate, demand) == Suitability::Available)
            .flat_map(|candidate| [[first, second, candidate], [first, third, candidate], [second, third, candidate]])
            .filter(|option| may_lead(&option[0]) && is_on_other_server(&option[2], &option[..2]))
            .filter(|option| count_zones(option) >= count_zones(&members))
            .min_by_key(|option| self.rate_placement(*option, demand).get_rank());
        Ok(best.unwrap_or(members))
    }

    /// Returns the first port of a server without any of `members`, to which the room can move if players reach none of them.
    /// Holders with the same member list choose the same one, unless their reports on client addresses differ.
    pub fn choose_fallback_address(&self, room_id: RoomId, members: &[Member]) -> Option<ServerAddress> {
        let collect_servers = |is_included: fn(&NodeLoad) -> bool| {
            let included = self.iter_current_loads().filter(|(_, load)| is_included(load));
            Vec::from_iter(included.map(|(member, _)| member.id.node_id.server_id))
        };
        let unusable_ids = collect_servers(|load| !load.has_usable_address());
        let preferred_ids =
            if self.are_all_unproven(members) { collect_servers(|load| !load.is_address_unproven) } else { Vec::new() };
        let first_threads = self.view.iter_alive().filter(|candidate| candidate.id.node_id.thread_index == 0);
        let best = first_threads.filter(|candidate| is_on_other_server(candidate, members)).min_by_key(|candidate| {
            let node_id = candidate.id.node_id;
            (
                unusable_ids.contains(&node_id.server_id),
                !preferred_ids.contains(&node_id.server_id),
                mix_bits(hash_node_id(node_id) ^ room_id.0),
            )
        });
        best.map(|member| member.client_address)
    }

    /// Returns verified members in more than `zone_count` zones. The copysets that span those may all have a slow node.
    fn place_in_more_zones(
        &self,
        zone_count: usize,
        demand: Demand,
        may_lead: &dyn Fn(&Member) -> bool,
        salt: u64,
    ) -> Option<[Member; 3]> {
        if zone_count >= self.view.alive_zone_count.min(3) {
            return None;
        }
        self.place_without_copyset(demand, may_lead, salt).ok().filter(|members| {
            count_zones(members) > zone_count && self.rate_placement(*members, demand).verified_member_count == 3
        })
    }

    /// Returns the members of a new room that prefers the local node as its leader, unless that node is unfit or full.
    pub fn place_led_room(&mut self, cost: u32, salt: u64) -> Option<[Member; 3]> {
        let demand = Demand { cost, priority: ReplicaPriority::Creation };
        let members = self.choose_members(demand, Some(self.local.id), salt).ok();
        let members = members.filter(|_| self.get_suitability(&self.local, demand) == Suitability::Available)?;
        members[1..].iter().for_each(|follower| self.add_expected_cost(follower, 0, cost));
        Some(members)
    }

    pub fn suggest_placement(&mut self, cost: u32, salt: u64) -> Result<Placement, UnavailableReason> {
        let demand = Demand { cost, priority: ReplicaPriority::Creation };
        let placement = self.rate_placement(self.choose_members(demand, None, salt)?, demand);
        // One of the three advisers' suggestions is taken. Counting it keeps a burst from landing on one node.
        let cost = cost.div_ceil(3);
        for (member, (led_cost, followed_cost)) in placement.members.iter().zip([(cost, 0), (0, cost), (0, cost)]) {
            if let Some(peer) = self.copysets.peers.get_mut(&member.id)
                && peer.load.get_capacity_share(peer.suggested_cost as f32) < MAX_SUGGESTED_SHARE
            {
                peer.suggested_cost = peer.suggested_cost.saturating_add(cost);
                self.add_expected_cost(member, led_cost, followed_cost);
            }
        }
        Ok(placement)
    }

    /// If no node in view has a usable address, only a room on such nodes can show that players reach them again.
    fn can_lead(&self, member: &Member, cost: u32) -> bool {
        let loads = self.copysets.peers.values().map(|peer| &peer.load).chain([&self.local_load]);
        self.get_load(member).is_some_and(|load| {
            load.can_lead(cost, self.admission_share)
                && (load.has_usable_address() || !loads.clone().any(NodeLoad::has_usable_address))
        })
    }

    /// Returns why the nodes with `loads` cannot take a room.
    fn find_shortage_cause(loads: impl Iterator<Item = NodeLoad> + Clone) -> UnavailableReason {
        let is_usable = |load: &NodeLoad| load.has_usable_address() && (load.is_accepting_rooms || load.lacks_cpu_time);
        // With fewer than two usable nodes, no free capacity would help.
        if loads.clone().filter(is_usable).count() < loads.clone().count().min(2) {
            UnavailableReason::UnusableServers
        } else if loads.clone().all(|load| load.is_accepting_rooms) {
            UnavailableReason::AtCapacity
        } else {
            UnavailableReason::NotAcceptingRooms
        }
    }

    /// Places a room on any three nodes: in the seconds after a start or a zone loss, if each copyset has a full node,
    /// and in a cluster with only two running servers. The third member may be unreachable: two of three commit.
    fn place_without_copyset(
        &self,
        demand: Demand,
        may_lead: &dyn Fn(&Member) -> bool,
        salt: u64,
    ) -> Result<[Member; 3], UnavailableReason> {
        let peers = self.copysets.peers.values().map(|peer| peer.member);
        let rated = peers.chain([self.local]).map(|member| (member, self.get_suitability(&member, demand)));
        let known = rated.filter(|(_, rating)| !matches!(rating, Suitability::Unverified | Suitability::Unreachable));
        let loads = known.clone().filter_map(|(member, _)| self.get_current_load(&member));
        let shortage = Self::find_shortage_cause(loads.clone());
        // A node that knows only its own load cannot speak for the cluster. Two servers have no copyset, and so get no
        // load reports: each then speaks for itself.
        let min_load_count = if self.view.alive_server_count < 3 { 1 } else { 2 };
        let refusal = if loads.count() >= min_load_count { shortage.clone() } else { UnavailableReason::Timeout };
        let get_score = |member| self.get_load(&member).map(|load| (load.get_leader_score() * 1e6) as u32);
        let leaders = known.filter(|(member, _)| may_lead(member));
        let (leader, _) = leaders.min_by_key(|&(member, rating)| (rating, get_score(member))).ok_or(refusal)?;
        let choose_follower = |members: &[Member]| {
            self.choose_follower(members, &|_| false, demand, salt).ok_or(UnavailableReason::TooFewServers)
        };
        let second = match choose_follower(&[leader])? {
            (_, Suitability::Full) => return Err(shortage),
            (_, Suitability::Unreachable) => return Err(UnavailableReason::TooFewServers),
            (second, _) => second,
        };
        let (third, _) = choose_follower(&[leader, second])?;
        let has_capacity = |load: NodeLoad| load.has_replica_capacity(demand.cost, demand.priority);
        if ![second, third].iter().all(|follower| self.get_current_load(follower).is_none_or(has_capacity)) {
            return Err(UnavailableReason::AtCapacity);
        }
        Ok([leader, second, third])
    }

    /// Exchanges a follower that shares a zone for a failed node of a zone that may soon return.
    fn await_missing_zone(&self, members: &mut [Member; 3], salt: u64) {
        if count_zones(&*members) != 2 {
            return;
        }
        let kept = [members[0], if members[1].zone == members[0].zone { members[2] } else { members[1] }];
        // With two unreachable members, the room could not commit.
        if self.view.is_departed(kept[1].id) || self.host.is_suspected(kept[1].id) {
            return;
        }
        let Some(zone) = self.copysets.find_awaited_zone(self.now_us, self.host, &kept) else { return };
        let entries = self.view.get_entries().iter().filter(|entry| entry.member.zone == zone);
        let failed = entries.filter(|entry| entry.has_failed || entry.state == NodeState::Alive);
        if let Some(entry) = failed.min_by_key(|entry| get_tie_breaker(&entry.member, &kept, salt)) {
            *members = [kept[0], kept[1], *entry.member];
        }
    }

    /// Returns the best node to join `members`: usable, then in another zone, then a peer, then lightly loaded.
    fn choose_follower(
        &self,
        members: &[Member],
        is_excluded: &dyn Fn(&Member) -> bool,
        demand: Demand,
        noise_seed: u64,
    ) -> Option<(Member, Suitability)> {
        // A node confirms a move before it begins, but not a new room, so that prefers a node of known load.
        let usable =
            if demand.priority == ReplicaPriority::Creation { Suitability::Available } else { Suitability::Unverified };
        let is_eligible = |candidate: &&Member| is_on_other_server(candidate, members) && !is_excluded(candidate);
        let rate_candidate = |candidate: &Member| {
            let suitability = self.get_suitability(candidate, demand);
            let load = self.get_load(candidate).filter(|_| suitability == Suitability::Available);
            // Many leaders choose at once from the same reports. Noise keeps them from all taking the least loaded node.
            let noise = 1.0 + (mix_bits(hash_member_id(candidate.id) ^ noise_seed) % 1000) as f32 / 1000.0;
            let utilization = load.map_or(0, |load| (load.get_follower_score() * noise * 1e6) as u32);
            let tie_breaker = get_tie_breaker(candidate, members, noise_seed);
            let shares_zone = !is_in_other_zone(candidate, members);
            let class = if suitability == Suitability::Slow && !shares_zone { usable } else { suitability.max(usable) };
            // A failed node may return, but a recovery would wait for a drained one for ever.
            let has_left = self.view.get_entry(candidate.id.node_id).is_some_and(|entry| entry.has_handed_over);
            (((class, has_left), shares_zone, suitability, utilization, tie_breaker), *candidate)
        };
        // The peers include superseded boots. A room that named one would count a disk lost before its creation as damaged.
        let peers =
            self.copysets.peers.values().map(|peer| &peer.member).filter(|peer| !self.view.is_departed(peer.id));
        let best_peer = peers.filter(is_eligible).map(rate_candidate).min();
        // The whole view is scanned only if no peer will do.
        let best = best_peer.filter(|(rank, _)| rank.2 == Suitability::Available && !rank.1).or_else(|| {
            let members = self.view.get_entries().iter().map(|entry| &*entry.member);
            members.filter(is_eligible).map(rate_candidate).chain(best_peer).min()
        });
        best.map(|(rank, member)| (member, rank.2))
    }

    pub fn choose_replacement(
        &mut self,
        request: &MoveRequest,
        leaving: &Member,
        waited_us: Option<u64>,
    ) -> Option<Member> {
        let demand = Demand { cost: request.cost, priority: ReplicaPriority::Repair };
        // A restarted node may still have most of the log in its WAL.
        let restarted = self.view.get_entry(leaving.id.node_id).map(|entry| *entry.member).filter(|member| {
            member.id != leaving.id
                && self.get_suitability(member, demand) <= Suitability::Unverified
                && !(request.is_excluded)(member.id)
        });
        let failing_us = self.copysets.stability.get_failing_duration_us(self.now_us, leaving.id.node_id);
        let outage_us = failing_us.max(self.copysets.get_zone_outage_us(self.now_us, leaving.zone));
        let may_lose_zone = waited_us.is_some_and(|waited_us| waited_us.max(outage_us) >= ZONE_WAIT_US);
        let min_zone_count = if may_lose_zone { 0 } else { count_zones(request.members) };
        if restarted.is_some() {
            return restarted;
        }
        // Exchanging the only other zone for a third would leave the room doubled, and that zone's readiness would not wait.
        let remaining = request.members.iter().filter(|member| member.id != leaving.id);
        if count_zones(remaining) == 1 && count_zones(request.members) == 2 {
            let view = self.view;
            let is_excluded = &|id: MemberId| {
                (request.is_excluded)(id)
                    || view.get_entry(id.node_id).is_none_or(|entry| entry.member.zone != leaving.zone)
            };
            let substitute = self.choose_substitute(&MoveRequest { is_excluded, ..*request }, leaving, demand, 0);
            if substitute.is_some() || waited_us.is_none() {
                return substitute;
            }
        }
        self.choose_substitute(request, leaving, demand, min_zone_count)
    }

    pub fn choose_member_in_missing_zone(&mut self, request: &MoveRequest) -> Option<(Member, Member)> {
        let (members, zone_count) = (request.members, count_zones(request.members));
        if zone_count >= self.view.alive_zone_count {
            return None;
        }
        let shares_zone =
            |member: &Member| members.iter().any(|other| other.id != member.id && other.zone == member.zone);
        let leaving = members.iter().rev().find(|member| member.id != self.local.id && shares_zone(member))?;
        let demand = Demand { cost: request.cost, priority: ReplicaPriority::MissingZone };
        let substitute = self.choose_substitute(request, leaving, demand, zone_count + 1);
        if substitute.is_none() {
            self.copysets.stability.record_missing_zone(self.view, members);
        }
        Some((*leaving, substitute?))
    }

    /// For a room with no replica that matches `preference`: returns the member whose replica can move to a matching
    /// node without the loss of a zone, and that node. The member is the local one only if no follower will do.
    pub fn choose_preferred_member(
        &self,
        request: &MoveRequest,
        preference: &LeaderPreference,
    ) -> Option<(Member, Member)> {
        let &MoveRequest { room_id, cost, members, is_excluded } = request;
        if members.iter().any(|member| preference.matches_member(member)) {
            return None;
        }
        let demand = Demand { cost, priority: ReplicaPriority::LeaderPreference };
        let candidate = (self.view.iter_alive())
            .filter(|candidate| preference.matches_member(candidate) && !is_excluded(candidate.id))
            .filter(|candidate| is_on_other_server(candidate, members))
            .filter(|candidate| self.get_suitability(candidate, demand) <= Suitability::Unverified)
            .min_by_key(|candidate| mix_bits(hash_member_id(candidate.id) ^ room_id.0))?;
        let leaving = members.iter().max_by_key(|leaving| {
            let remaining = members.iter().filter(|member| member.id != leaving.id);
            (count_zones(remaining.chain([candidate])), leaving.id != self.local.id)
        })?;
        Some((*leaving, *candidate))
    }

    /// Returns the best usable node for the replica of `leaving`, if the room then spans `min_zone_count` zones.
    fn choose_substitute(
        &mut self,
        request: &MoveRequest,
        leaving: &Member,
        demand: Demand,
        min_zone_count: usize,
    ) -> Option<Member> {
        let remaining = Vec::from_iter(request.members.iter().filter(|member| member.id != leaving.id).copied());
        let leaving_suitability = self.get_suitability(leaving, demand);
        let is_usable = matches!(leaving_suitability, Suitability::Slow | Suitability::LastResort);
        let is_optional = is_usable || demand.priority != ReplicaPriority::Repair;
        let worst_suitability = match leaving_suitability {
            _ if !is_optional => Suitability::LastResort,
            Suitability::LastResort => Suitability::Slow,
            _ if demand.priority == ReplicaPriority::MissingZone => Suitability::Slow,
            _ => Suitability::Unverified,
        };
        // A slow node ranks by its zone, and must not hide a node that the replica may move to.
        let is_excluded = |candidate: &Member| {
            candidate.id == leaving.id
                || (request.is_excluded)(candidate.id)
                || self.get_suitability(candidate, demand) > worst_suitability
        };
        let (substitute, _) = self.choose_follower(&remaining, &is_excluded, demand, request.room_id.0)?;
        let is_needless_risk =
            is_optional && self.copysets.stability.is_in_crash_loop(self.now_us, substitute.id.node_id);
        if is_needless_risk || count_zones(remaining.iter().chain([&substitute])) < min_zone_count {
            return None;
        }
        self.add_expected_cost(&substitute, 0, demand.cost);
        Some(substitute)
    }

    /// A nearly empty node, such as a new or restarted one, needs replicas before it can take over leadership.
    pub fn choose_emptier_member(&mut self, request: &MoveRequest) -> Option<(Member, Member)> {
        let &MoveRequest { room_id, cost, members, is_excluded } = request;
        let is_selected = mix_bits(room_id.0 ^ self.now_us).is_multiple_of(MOVED_ROOM_INTERVAL);
        if !is_selected || self.local_load.get_utilization() < MIN_BALANCED_UTILIZATION {
            return None;
        }
        let demand = Demand { cost, priority: ReplicaPriority::Rebalancing };
        let max_share = self.local_load.get_replica_share() / 2.0;
        let is_nearly_empty =
            |member: &Member| self.get_load(member).is_some_and(|load| load.get_replica_share() < max_share);
        let find_move = |candidate: &Member| {
            let leaving = members.iter().find(|member| {
                member.zone == candidate.zone && member.id != self.local.id && !is_nearly_empty(member)
            })?;
            is_on_other_server(candidate, members).then_some((*leaving, *candidate))
        };
        let (leaving, replacement) = self
            .copysets
            .peers
            .values()
            .map(|peer| &peer.member)
            .filter(|peer| is_nearly_empty(peer) && self.get_suitability(peer, demand) == Suitability::Available)
            .filter(|peer| !is_excluded(peer.id))
            .filter_map(find_move)
            .min_by_key(|(_, replacement)| mix_bits(hash_member_id(replacement.id) ^ room_id.0))?;
        self.add_expected_cost(&replacement, 0, cost);
        Some((leaving, replacement))
    }

    fn add_expected_cost(&mut self, member: &Member, led_cost: u32, followed_cost: u32) {
        if let Some(peer) = self.copysets.peers.get_mut(&member.id) {
            peer.load.led_cost = peer.load.led_cost.saturating_add(led_cost);
            peer.load.followed_cost = peer.load.followed_cost.saturating_add(followed_cost);
        }
    }
}

/// Rooms of one replica set choose among the same two nodes of unknown load, so that they add few links.
fn get_tie_breaker(candidate: &Member, members: &[Member], noise_seed: u64) -> u64 {
    mix_bits(hash_member_id(candidate.id) ^ hash_members(members) ^ (noise_seed % 2))
}
