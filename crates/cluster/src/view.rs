//! A snapshot of the membership, indexed for placement and rendezvous hashing.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use arrayvec::ArrayVec;
use framelog_protocol::{BootId, Member, MemberId, NodeId, RoomId, ServerId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::NodeState;
use crate::failure_order::{ConfirmationTimes, has_three_overlapping_failures};
use crate::voters::{Voter, Voters, is_weighted_majority};

/// A node that restarts this long before others are listed as down may not have its copies from them again.
const RESTART_MARGIN_US: u64 = 15_000_000;

/// The nodes that hold one directory shard, in order of preference.
pub(crate) type Owners = ArrayVec<Member, 3>;

/// A part of the directory: the top 16 bits of a room id, which equal those of its idempotency hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Shard(u16);

impl Shard {
    pub fn from_room_id(room_id: RoomId) -> Self {
        Self((room_id.0 >> 48) as u16)
    }

    pub fn from_idempotency_hash(idempotency_hash: u128) -> Self {
        Self((idempotency_hash >> 112) as u16)
    }

    pub fn get_hash_range(self) -> RangeInclusive<u128> {
        let first_hash = u128::from(self.0) << 112;
        first_hash..=first_hash | u128::MAX >> 16
    }

    pub fn mint_room_id(self, random_bits: u64) -> RoomId {
        RoomId(u64::from(self.0) << 48 | random_bits >> 16)
    }

    /// Returns an id that has the shard, 16 bits of the hash of `creator_id`, and `serial`.
    pub fn mint_tagged_room_id(self, creator_id: NodeId, serial: u32) -> RoomId {
        self.mint_room_id(hash_node_id(creator_id) << 48 | u64::from(serial) << 16)
    }
}

/// Returns whether `node_id` can have minted `room_id`.
pub(crate) fn has_node_tag(room_id: RoomId, node_id: NodeId) -> bool {
    (room_id.0 >> 32) as u16 == hash_node_id(node_id) as u16
}

/// The SplitMix64 finalizer.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

pub(crate) fn hash_node_id(node_id: NodeId) -> u64 {
    mix_bits((u64::from(node_id.server_id.0) << 16 | u64::from(node_id.thread_index)) + 1)
}

pub(crate) fn hash_member_id(member_id: MemberId) -> u64 {
    mix_bits(hash_node_id(member_id.node_id) ^ member_id.boot_id.0)
}

/// Returns a hash that does not depend on the order of `members`.
pub(crate) fn hash_members(members: &[Member]) -> u64 {
    members.iter().fold(0, |sum, member| sum.wrapping_add(hash_member_id(member.id)))
}

pub(crate) fn count_zones<'a>(members: impl IntoIterator<Item = &'a Member> + Clone) -> usize {
    let zones = || members.clone().into_iter().map(|member| &member.zone);
    zones().enumerate().filter(|(index, zone)| !zones().take(*index).any(|earlier| earlier == *zone)).count()
}

/// Returns the peer address of thread 0 of the server of `member`.
pub(crate) fn get_server_address(member: &Member) -> SocketAddr {
    let mut address = member.peer_address;
    address.set_port(address.port().wrapping_sub(member.id.node_id.thread_index));
    address
}

pub(crate) fn is_one_server(members: &[&Member]) -> bool {
    members.iter().all(|member| member.id.node_id.server_id == members[0].id.node_id.server_id)
}

/// An `Option<u64>` in half the space, because every node keeps two for each member.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OptionalTime(Option<NonZeroU64>);

impl OptionalTime {
    pub fn new(time_us: Option<u64>) -> Self {
        Self(time_us.and_then(|time_us| NonZeroU64::new(!time_us)))
    }

    pub fn get(self) -> Option<u64> {
        self.0.map(|bits| !bits.get())
    }
}

#[derive(Debug)]
pub(crate) struct ViewEntry {
    pub member: Arc<Member>,
    pub state: NodeState,
    pub generation: u32,
    /// Down without having begun a drain, so its rooms burden the others.
    pub has_failed: bool,
    /// Left after others had acknowledged all of its rooms and keys.
    pub has_handed_over: bool,
    /// Joined or departed so recently that the records of its shards may not have been handed over.
    pub has_changed: bool,
    /// Running, or missing for a short time. Such nodes are the voters until the cluster has agreed on [`Voters`].
    pub is_voter: bool,
    /// Part of a mass failure that another run has detected.
    pub is_in_mass_failure: bool,
    /// May be part of a missing majority of two servers or one zone, which binds keys alone, or of a zone that shared
    /// keys only with a lost disk.
    pub was_majority: bool,
    /// When this run was first seen, unless the node is known to have had no earlier one.
    pub restarted_us: OptionalTime,
    /// The local list had another run of the node before this one. For the local node: the cluster is older than its run.
    pub has_earlier_run: bool,
    /// The run before this one in the local list ended without a handover.
    pub has_earlier_failure: bool,
    pub down_since_us: OptionalTime,
}

impl ViewEntry {
    /// Returns whether the node is down without a handover: it has failed, or its drain was incomplete.
    pub fn is_missing(&self) -> bool {
        self.state == NodeState::Down && !self.has_handed_over
    }

    /// Returns whether the node is awaited as part of a mass failure, although it no longer counts toward a majority.
    pub fn is_overdue(&self) -> bool {
        self.is_missing() && self.has_changed && !self.is_voter
    }

    fn has_restarted_near(&self, failure_us: u64) -> bool {
        self.has_earlier_run
            && self.restarted_us.get().is_some_and(|start_us| start_us + RESTART_MARGIN_US >= failure_us)
    }

    /// Returns whether the node may be the only one that knows of a room.
    pub fn may_have_unpublished_rooms(&self) -> bool {
        !self.has_handed_over && (self.state != NodeState::Down || self.has_changed)
    }
}

/// A node, in the compact form that rendezvous hashing scans.
struct Candidate {
    node_hash: u64,
    zone_hash: u32,
    entry_index: u32,
}

impl Candidate {
    fn new(member: &Member, entry_index: usize) -> Self {
        let (node_hash, zone_hash) = (hash_node_id(member.id.node_id), xxh3_64(member.zone.as_bytes()) as u32);
        Self { node_hash, zone_hash, entry_index: entry_index as u32 }
    }
}

#[derive(Default)]
pub(crate) struct View {
    /// Ordered by node id.
    entries: Vec<ViewEntry>,
    candidates: Vec<Candidate>,
    pub alive_zone_count: usize,
    pub alive_server_count: usize,
    pub known_server_count: usize,
    /// Changes when the set of alive members does.
    pub fingerprint: u64,
    /// Equal on two nodes that list the same node ids as alive and as draining, whatever their boot ids.
    pub running_fingerprint: u64,
    /// False at first, while the member list is still growing.
    pub is_settled: bool,
    /// Whether the running nodes are a majority of the voters.
    pub has_majority: bool,
    /// Enough servers have failed or restarted together to hold every replica of a room, which nobody then publishes.
    pub has_mass_failure: bool,
    pub voters: Voters,
    /// `voters` has changed since the other fields were derived from it.
    pub needs_refresh: bool,
    /// The peers in `voters` have been derived from these entries, and from a settled view.
    pub has_current_peers: bool,
    pub voter_count: u32,
    /// The nodes that may have unpublished rooms.
    pub recent_node_count: u32,
    has_new_nodes: bool,
}

impl View {
    pub fn new(mut entries: Vec<ViewEntry>, voters: Voters, confirmation_times: &ConfirmationTimes) -> Self {
        entries.sort_unstable_by_key(|entry| entry.member.id.node_id);
        let (mut view, mut alive_zones) = (Self { voters, ..Self::default() }, BTreeSet::new());
        for (entry_index, entry) in entries.iter().enumerate().filter(|(_, entry)| entry.state != NodeState::Down) {
            let candidate = Candidate::new(&entry.member, entry_index);
            let hash = mix_bits(candidate.node_hash ^ u64::from(candidate.zone_hash) << 1 ^ u64::from(is_alive(entry)));
            view.running_fingerprint = view.running_fingerprint.wrapping_add(hash);
            if is_alive(entry) {
                alive_zones.insert(entry.member.zone);
                view.candidates.push(candidate);
                view.fingerprint = view.fingerprint.wrapping_add(hash_member_id(entry.member.id));
            }
        }
        view.alive_zone_count = alive_zones.len();
        entries.shrink_to_fit();
        view.candidates.shrink_to_fit();
        view.has_new_nodes = entries.iter().any(|entry| is_alive(entry) && entry.has_changed);

        view.alive_server_count = entries.chunk_by(is_same_server).filter(|server| server.iter().any(is_alive)).count();
        view.known_server_count = entries.chunk_by(is_same_server).count();
        view.voter_count = entries.iter().filter(|entry| entry.is_voter).count() as u32;
        view.recent_node_count = entries.iter().filter(|entry| entry.may_have_unpublished_rooms()).count() as u32;
        view.entries = entries;
        view.has_majority = view.is_majority(|entry| entry.state != NodeState::Down);
        let server_ids = view.list_missing_compact_majorities();
        for entry in view.entries.iter_mut().filter(|entry| entry.is_missing() && entry.is_voter) {
            entry.was_majority |= server_ids.contains(&entry.member.id.node_id.server_id);
        }
        view.has_mass_failure = view.detect_mass_failure(confirmation_times);
        view
    }

    /// Iterates over the missing nodes that may have unpublished rooms.
    pub fn iter_awaited_failures(&self) -> impl Iterator<Item = &ViewEntry> + Clone {
        self.entries.iter().filter(|entry| entry.is_missing() && entry.has_changed)
    }

    pub fn is_awaiting_former_majority(&self) -> bool {
        let entries = self.iter_awaited_failures().filter(|entry| entry.was_majority);
        !is_one_server(&Vec::from_iter(entries.map(|entry| &*entry.member)))
    }

    pub fn has_restarted_near_failures(&self, member_id: MemberId) -> bool {
        let first_failure_us = self.iter_awaited_failures().filter_map(|entry| entry.down_since_us.get()).min();
        first_failure_us
            .zip(self.get_entry(member_id.node_id))
            .is_some_and(|(time_us, entry)| entry.has_restarted_near(time_us))
    }

    /// Two failed servers are enough beside one that has restarted, because that one may have lost its disk.
    fn detect_mass_failure(&self, confirmation_times: &ConfirmationTimes) -> bool {
        let failed = self.iter_awaited_failures();
        let Some(first_failure_us) = failed.clone().filter_map(|entry| entry.down_since_us.get()).min() else {
            return false;
        };
        let is_known = failed.clone().any(|entry| entry.is_in_mass_failure || entry.was_majority);
        let has_voters = failed.clone().any(|entry| entry.is_voter);
        let has_three_servers = has_three_overlapping_failures(&Vec::from_iter(failed.clone()), confirmation_times);
        let failed = Vec::from_iter(failed.map(|entry| &*entry.member));
        let server_ids = BTreeSet::from_iter(failed.iter().map(|member| member.id.node_id.server_id));
        let has_restarted = |entry: &ViewEntry| {
            entry.has_restarted_near(first_failure_us) && !server_ids.contains(&entry.member.id.node_id.server_id)
        };
        // A binding is in two zones, unless a majority has it.
        let is_lost_zone =
            !has_voters && failed.iter().all(|member| member.zone == failed[0].zone) && self.has_other_zone(failed[0]);
        (has_three_servers && !is_lost_zone || is_known || self.entries.iter().any(has_restarted))
            && !self.is_one_failure_domain(&failed)
    }

    pub fn add_to_mass_failure(&mut self, node_id: NodeId, was_majority: bool) {
        if let Some(index) = self.find_entry_index(node_id) {
            self.entries[index].is_in_mass_failure = true;
            self.entries[index].was_majority |= was_majority;
        }
    }

    /// Returns the servers of a mass failure or a missing majority that has lasted over a minute, in the order of their ids.
    pub fn list_overdue_servers(&self) -> Vec<ServerId> {
        let entries = if self.has_mass_failure { &self.entries[..] } else { &[] };
        let servers = entries.chunk_by(is_same_server).filter(|server| server.iter().any(ViewEntry::is_overdue));
        let server_ids = servers.map(|server| server[0].member.id.node_id.server_id).chain(self.iter_overdue_voters());
        Vec::from_iter(BTreeSet::from_iter(server_ids))
    }

    /// Returns whether `members` are on one server, or in one zone that was no majority while two others are running.
    pub fn is_one_failure_domain(&self, members: &[&Member]) -> bool {
        let Some(first) = members.first() else { return true };
        let running = self.entries.iter().filter(|entry| entry.state != NodeState::Down);
        let mut other_zones = running.map(|entry| &entry.member.zone).filter(|zone| **zone != first.zone);
        is_one_server(members)
            || members.iter().all(|member| member.zone == first.zone)
                && other_zones.next().is_some_and(|second_zone| other_zones.any(|zone| zone != second_zone))
                && !self.is_awaiting_former_majority()
    }

    /// Returns whether the servers of which some run is known outnumber the voters that only a member file names.
    pub fn has_heard_of_most_servers(&self) -> bool {
        let is_known = |entry: &ViewEntry| entry.member.id.boot_id != BootId::UNKNOWN;
        let servers = self.entries.chunk_by(is_same_server).filter(|server| server.iter().any(|entry| entry.is_voter));
        2 * servers.clone().filter(|server| server.iter().any(is_known)).count() > servers.count()
    }

    /// Returns the missing servers that are or have just been a majority, if they are only two or in one zone.
    fn list_missing_compact_majorities(&self) -> Vec<ServerId> {
        let find_missing_member = |voter: &Voter| {
            let entries = self.get_server_entries(voter.server_id);
            entries.first().filter(|_| entries.iter().all(ViewEntry::is_missing)).map(|entry| &*entry.member)
        };
        let mut server_ids = Vec::new();
        for voters in self.voters.iter_recent_lists().chain(&self.list_provisional_voters()) {
            let missing = Vec::from_iter(voters.iter().filter_map(find_missing_member));
            let is_compact = missing.len() <= 2
                || missing.iter().all(|member| member.zone == missing[0].zone) && self.has_other_zone(missing[0]);
            if is_compact && is_weighted_majority(voters, |voter| find_missing_member(voter).is_some()) {
                server_ids.extend(missing.iter().map(|member| member.id.node_id.server_id));
            }
        }
        server_ids
    }

    /// Returns the voters by the local list, if none have been agreed on.
    fn list_provisional_voters(&self) -> Option<Vec<Voter>> {
        let servers = self.entries.chunk_by(is_same_server).filter(|server| server.iter().any(|entry| entry.is_voter));
        (!self.voters.is_agreed()).then(|| servers.map(|server| Voter::new(&server[0], None)).collect())
    }

    fn has_other_zone(&self, member: &Member) -> bool {
        self.iter_alive().any(|other| other.zone != member.zone)
    }

    pub fn count_voting_servers(&self) -> usize {
        self.entries.chunk_by(is_same_server).filter(|server| server.iter().any(|entry| entry.is_voter)).count()
    }

    /// Another side may be a majority too, unless [`Self::is_confirmed_majority`] holds.
    pub fn is_majority(&self, is_included: impl Fn(&ViewEntry) -> bool) -> bool {
        let is_server_included = |server_id| self.get_server_entries(server_id).iter().any(&is_included);
        match self.list_provisional_voters() {
            Some(voters) => is_weighted_majority(&voters, |voter| is_server_included(voter.server_id)),
            None => self.voters.is_majority(is_server_included),
        }
    }

    pub fn get_entries(&self) -> &[ViewEntry] {
        &self.entries
    }

    /// Returns whether the run `member_id` is its node's latest, and is not down.
    pub fn is_running(&self, member_id: MemberId) -> bool {
        let entry = self.get_entry(member_id.node_id);
        entry.is_some_and(|entry| entry.member.id == member_id && entry.state != NodeState::Down)
    }

    pub fn get_entry(&self, node_id: NodeId) -> Option<&ViewEntry> {
        Some(&self.entries[self.find_entry_index(node_id)?])
    }

    fn find_entry_index(&self, node_id: NodeId) -> Option<usize> {
        self.entries.binary_search_by_key(&node_id, |entry| entry.member.id.node_id).ok()
    }

    pub fn get_server_entries(&self, server_id: ServerId) -> &[ViewEntry] {
        let start = self.entries.partition_point(|entry| entry.member.id.node_id.server_id < server_id);
        let later = &self.entries[start..];
        &later[..later.iter().take_while(|entry| entry.member.id.node_id.server_id == server_id).count()]
    }

    /// Returns the nodes that are neither down nor draining.
    pub fn iter_alive(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.candidates.iter().map(|candidate| &*self.get_candidate_entry(candidate).member)
    }

    /// Returns whether `member_id` is known to be down, draining or replaced by another run of its node.
    pub fn is_departed(&self, member_id: MemberId) -> bool {
        let entry = self.get_entry(member_id.node_id);
        entry.is_some_and(|entry| entry.state != NodeState::Alive || entry.member.id != member_id)
    }

    /// Returns up to three alive nodes by rendezvous hash, on different servers and in as many zones as possible.
    pub fn get_owners(&self, shard: Shard) -> Owners {
        self.choose_owners(shard, self.candidates.iter())
    }

    /// Returns the owners of `shard`, followed by those that new nodes have displaced, which may still be the only ones
    /// with its records.
    pub fn get_recent_owners(&self, shard: Shard) -> Vec<Member> {
        let owners = self.get_owners(shard);
        let former_owners = if self.has_new_nodes {
            self.choose_owners(
                shard,
                self.candidates.iter().filter(|candidate| !self.get_candidate_entry(candidate).has_changed),
            )
        } else {
            Owners::new()
        };
        owners.iter().chain(former_owners.iter().filter(|former| !owners.contains(former))).copied().collect()
    }

    /// Returns the owners that `shard` would have if `departed_members` were alive too. Each of them owns the shard in
    /// every subset of those nodes that it is in.
    pub fn get_owners_including(&self, shard: Shard, departed_members: &BTreeSet<Member>) -> Owners {
        let build_candidate = |member: &Member| Some(Candidate::new(member, self.find_entry_index(member.id.node_id)?));
        let departed = Vec::from_iter(departed_members.iter().filter_map(build_candidate));
        self.choose_owners(shard, self.candidates.iter().chain(&departed))
    }

    fn get_candidate_entry(&self, candidate: &Candidate) -> &ViewEntry {
        &self.entries[candidate.entry_index as usize]
    }

    /// Returns the indices of the entries on the server of `candidate`.
    fn find_server_entries(&self, candidate: &Candidate) -> Range<usize> {
        let (earlier, later) = self.entries.split_at(candidate.entry_index as usize);
        let is_on_server = |entry: &&ViewEntry| is_same_server(entry, &later[0]);
        earlier.len() - earlier.iter().rev().take_while(is_on_server).count()
            ..earlier.len() + later.iter().take_while(is_on_server).count()
    }

    fn choose_owners<'a>(&self, shard: Shard, candidates: impl Iterator<Item = &'a Candidate> + Clone) -> Owners {
        let shard_hash = mix_bits(u64::from(shard.0) | 1 << 63);
        let mut chosen = ArrayVec::<(&Candidate, Range<usize>), 3>::new();
        while !chosen.is_full() {
            let best = candidates
                .clone()
                .filter(|candidate| {
                    chosen.iter().all(|(_, server)| !server.contains(&(candidate.entry_index as usize)))
                })
                .max_by_key(|candidate| {
                    let is_new_zone = chosen.iter().all(|(owner, _)| owner.zone_hash != candidate.zone_hash);
                    u64::from(is_new_zone) << 63 | mix_bits(candidate.node_hash ^ shard_hash) >> 1
                });
            let Some(best) = best else { break };
            chosen.push((best, self.find_server_entries(best)));
        }
        chosen.iter().map(|(owner, _)| *self.get_candidate_entry(owner).member).collect()
    }
}

fn is_alive(entry: &ViewEntry) -> bool {
    entry.state == NodeState::Alive
}

pub(crate) fn is_same_server(left: &ViewEntry, right: &ViewEntry) -> bool {
    left.member.id.node_id.server_id == right.member.id.node_id.server_id
}
