//! The load model, admission, and the choice of nodes for new rooms and replacement replicas.

use std::cmp::Reverse;

use framelog_protocol::{Member, RoomId, RoomSettings};
use serde::{Deserialize, Serialize};

use crate::copysets::{Copysets, is_in_other_zone, is_on_other_server};
use crate::view::{View, count_zones, hash_member_id, hash_members, mix_bits};
use crate::{Host, NodeLoad, NodeState, UnavailableReason};

/// The cost of a four-seat 60 Hz room, which is the unit of `room_capacity`.
const STANDARD_ROOM_COST: u32 = 240;
/// The leader's share of a room's work. The two followers split the rest.
const LEADER_WEIGHT: f32 = 0.8;
const FOLLOWER_WEIGHT: f32 = (1.0 - LEADER_WEIGHT) / 2.0;

/// Below this utilization a node moves no running room for balance: the imbalance is harmless, and a move is not free.
pub const MIN_BALANCED_UTILIZATION: f32 = 0.5;
/// One in this many requests for a move to an emptier node is considered, so that its reports keep up with the moves.
const MOVED_ROOM_INTERVAL: u64 = 8;

pub(crate) fn get_room_cost(settings: &RoomSettings) -> u32 {
    settings.seat_count as u32 * settings.tick_hz
}

impl NodeLoad {
    /// Returns the load as a share of the node's capacity.
    pub fn get_utilization(&self) -> f32 {
        self.get_capacity_share(self.led_cost as f32 * LEADER_WEIGHT + self.followed_cost as f32 * FOLLOWER_WEIGHT)
    }

    /// Utilization alone would let a node lead far more than others as long as it follows less, and its crash would
    /// then hit more rooms. So the load in the role counts as well.
    fn get_leader_score(&self) -> f32 {
        self.get_utilization() + self.get_capacity_share(self.led_cost as f32)
    }

    fn get_follower_score(&self) -> f32 {
        self.get_utilization() + self.get_capacity_share(self.followed_cost as f32 / 2.0)
    }

    fn get_replica_share(&self) -> f32 {
        self.get_capacity_share(self.led_cost as f32 + self.followed_cost as f32)
    }

    fn get_capacity_share(&self, weighted_cost: f32) -> f32 {
        weighted_cost / (self.room_capacity.max(1) as f32 * STANDARD_ROOM_COST as f32)
    }

    pub(crate) fn can_lead(&self, cost: u32, admission_share: f32) -> bool {
        self.is_within_limit(cost as f32 * LEADER_WEIGHT, admission_share)
    }

    /// A follower may use the reserve. Otherwise the survivors of a lost zone would block new rooms after its return.
    fn can_follow(&self, cost: u32) -> bool {
        self.is_within_limit(cost as f32 * FOLLOWER_WEIGHT, 1.0)
    }

    fn is_within_limit(&self, weighted_cost: f32, limit: f32) -> bool {
        self.is_accepting_rooms && self.get_utilization() + self.get_capacity_share(weighted_cost) <= limit
    }
}

/// A directory owner's suggestion for a new room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Placement {
    /// The leader first.
    pub members: [Member; 3],
    /// The number of members known to be running and to have capacity.
    verified_member_count: u8,
    /// The members' scores in millionths, weighted by their share of the room's work.
    utilization: u32,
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
    pub host: &'a dyn Host,
}

impl Planner<'_> {
    fn get_load(&self, member: &Member) -> Option<NodeLoad> {
        match member.id == self.local.id {
            true => Some(self.local_load),
            false => self.copysets.peers.get(&member.id).map(|peer| peer.load),
        }
    }

    fn get_suitability(&self, member: &Member, cost: u32) -> Suitability {
        if self.view.is_departed(member.id) || self.host.is_suspected(member.id) {
            return Suitability::Unreachable;
        }
        let is_current = self.copysets.peers.get(&member.id).is_none_or(|peer| peer.is_reporting(self.now_us));
        match self.get_load(member).filter(|_| is_current) {
            Some(load) if load.can_follow(cost) => Suitability::Available,
            Some(_) => Suitability::Full,
            None => Suitability::Unverified,
        }
    }

    fn rate_placement(&self, members: [Member; 3], cost: u32) -> Placement {
        let [leader, left, right] = members.map(|member| self.get_load(&member).unwrap_or(self.local_load));
        let utilization = leader.get_leader_score() * LEADER_WEIGHT
            + (left.get_follower_score() + right.get_follower_score()) * FOLLOWER_WEIGHT;
        let verified = members.iter().filter(|member| self.get_suitability(member, cost) == Suitability::Available);
        Placement { members, verified_member_count: verified.count() as u8, utilization: (utilization * 1e6) as u32 }
    }

    /// Returns the least loaded choice of copyset and leader. `salt` breaks ties.
    pub fn suggest_placement(&mut self, cost: u32, salt: u64) -> Result<Placement, UnavailableReason> {
        let best = self
            .copysets
            .iter_usable(self.now_us)
            .flat_map(|&[left, right]| {
                [[self.local, left, right], [left, right, self.local], [right, self.local, left]]
            })
            .filter(|members| self.get_load(&members[0]).is_some_and(|load| load.can_lead(cost, self.admission_share)))
            .map(|members| self.rate_placement(members, cost))
            .filter(|placement| placement.verified_member_count == 3)
            .min_by_key(|placement| {
                let tie_breaker = hash_members(&placement.members) ^ hash_member_id(placement.members[0].id) >> 1;
                (placement.get_rank(), mix_bits(tie_breaker ^ salt))
            });
        let placement = match best {
            Some(mut placement) => {
                // The first follower takes over after a crash. A random order spreads a node's rooms over all its peers.
                placement.members.swap(1, 1 + (salt % 2) as usize);
                placement
            }
            None => self.place_without_copyset(cost, salt)?,
        };
        // One of the three owners' suggestions is taken. Counting it keeps a burst from landing on one node.
        self.add_expected_cost(&placement.members[0], cost.div_ceil(3), 0);
        for follower in &placement.members[1..] {
            self.add_expected_cost(follower, 0, cost.div_ceil(3));
        }
        Ok(placement)
    }

    /// Places a room on the local node and any two others, for the seconds after a start or a zone loss, and for a
    /// cluster with only two running servers. The third member may be unreachable: two of three commit.
    fn place_without_copyset(&self, cost: u32, salt: u64) -> Result<Placement, UnavailableReason> {
        if !self.local_load.can_lead(cost, self.admission_share) {
            return Err(UnavailableReason::AtCapacity);
        }
        let (second, suitability) =
            self.choose_follower(&[self.local], None, cost, salt).ok_or(UnavailableReason::TooFewServers)?;
        match suitability {
            Suitability::Full => return Err(UnavailableReason::AtCapacity),
            Suitability::Unreachable => return Err(UnavailableReason::TooFewServers),
            Suitability::Available | Suitability::Unverified => {}
        }
        let third = self.choose_follower(&[self.local, second], None, cost, salt);
        Ok(self.rate_placement([self.local, second, third.ok_or(UnavailableReason::TooFewServers)?.0], cost))
    }

    /// Returns the best node to join `members`: usable, then in another zone, then a peer, then lightly loaded.
    fn choose_follower(
        &self,
        members: &[Member],
        excluded: Option<&Member>,
        cost: u32,
        noise_seed: u64,
    ) -> Option<(Member, Suitability)> {
        // Rooms of one replica set choose among the same two nodes of unknown load, so that they add few links.
        let salt = hash_members(members) ^ (noise_seed % 2);
        let is_eligible = |candidate: &&Member| {
            is_on_other_server(candidate, members) && excluded.is_none_or(|excluded| excluded.id != candidate.id)
        };
        let rate_candidate = |candidate: &Member| {
            let suitability = self.get_suitability(candidate, cost);
            let load = self.get_load(candidate).filter(|_| suitability == Suitability::Available);
            // Many leaders choose at once from the same reports. Noise keeps them from all taking the least loaded node.
            let noise = 1.0 + (mix_bits(hash_member_id(candidate.id) ^ noise_seed) % 1000) as f32 / 1000.0;
            let utilization = load.map_or(0, |load| (load.get_follower_score() * noise * 1e6) as u32);
            let tie_breaker = mix_bits(hash_member_id(candidate.id) ^ salt);
            let shares_zone = !is_in_other_zone(candidate, members);
            ((suitability.max(Suitability::Unverified), shares_zone, suitability, utilization, tie_breaker), *candidate)
        };
        let peers = self.copysets.peers.values().map(|peer| &peer.member);
        let best_peer = peers.filter(is_eligible).map(rate_candidate).min();
        // The whole view is scanned only if no peer will do.
        let best = best_peer.filter(|(rank, _)| rank.2 == Suitability::Available && !rank.1).or_else(|| {
            let members = self.view.get_entries().iter().map(|entry| &*entry.member);
            members.filter(is_eligible).map(rate_candidate).chain(best_peer).min()
        });
        best.map(|(rank, member)| (member, rank.2))
    }

    pub fn choose_replacement(&mut self, room_id: RoomId, members: &[Member], leaving: &Member) -> Option<Member> {
        let remaining: Vec<Member> = members.iter().filter(|member| member.id != leaving.id).copied().collect();
        // A restarted node may still have most of the log in its WAL.
        let restarted = self.view.get_entry(leaving.id.node_id).filter(|entry| {
            entry.state == NodeState::Alive && entry.member.id != leaving.id && !self.host.is_suspected(entry.member.id)
        });
        if let Some(entry) = restarted.filter(|entry| is_on_other_server(&entry.member, &remaining)) {
            return Some(*entry.member);
        }
        let cost = self.get_cost(room_id);
        let (replacement, suitability) = self.choose_follower(&remaining, Some(leaving), cost, room_id.0)?;
        self.add_expected_cost(&replacement, 0, cost);
        (suitability <= Suitability::Unverified).then_some(replacement)
    }

    pub fn choose_member_in_missing_zone(&mut self, room_id: RoomId, members: &[Member]) -> Option<(Member, Member)> {
        if count_zones(members) >= self.view.alive_zone_count {
            return None;
        }
        let shares_zone =
            |member: &Member| members.iter().any(|other| other.id != member.id && other.zone == member.zone);
        let leaving = *members.iter().rev().find(|member| member.id != self.local.id && shares_zone(member))?;
        let remaining: Vec<Member> = members.iter().filter(|member| member.id != leaving.id).copied().collect();
        let cost = self.get_cost(room_id);
        let (replacement, suitability) = self.choose_follower(&remaining, Some(&leaving), cost, room_id.0)?;
        (suitability <= Suitability::Unverified && is_in_other_zone(&replacement, &remaining)).then(|| {
            self.add_expected_cost(&replacement, 0, cost);
            (leaving, replacement)
        })
    }

    /// A nearly empty node, such as a new or restarted one, needs replicas before it can take over leadership.
    pub fn choose_emptier_member(&mut self, room_id: RoomId, members: &[Member]) -> Option<(Member, Member)> {
        let is_selected = mix_bits(room_id.0 ^ self.now_us).is_multiple_of(MOVED_ROOM_INTERVAL);
        if !is_selected || self.local_load.get_utilization() < MIN_BALANCED_UTILIZATION {
            return None;
        }
        let cost = self.get_cost(room_id);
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
            .filter(|peer| is_nearly_empty(peer) && self.get_suitability(peer, cost) == Suitability::Available)
            .filter_map(find_move)
            .min_by_key(|(_, replacement)| mix_bits(hash_member_id(replacement.id) ^ room_id.0))?;
        self.add_expected_cost(&replacement, 0, cost);
        Some((leaving, replacement))
    }

    fn get_cost(&self, room_id: RoomId) -> u32 {
        self.host.get_room(room_id).map_or(STANDARD_ROOM_COST, |room| get_room_cost(room.history.get_settings()))
    }

    fn add_expected_cost(&mut self, member: &Member, led_cost: u32, followed_cost: u32) {
        if let Some(peer) = self.copysets.peers.get_mut(&member.id) {
            peer.load.led_cost = peer.load.led_cost.saturating_add(led_cost);
            peer.load.followed_cost = peer.load.followed_cost.saturating_add(followed_cost);
        }
    }
}
