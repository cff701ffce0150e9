//! A snapshot of the membership, indexed for placement and rendezvous hashing.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use arrayvec::ArrayVec;
use framelog_protocol::{BootId, Member, MemberId, NodeId, RoomId, ServerId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::NodeState;

/// With more alive nodes, the control plane sends less.
pub(crate) const LARGE_CLUSTER_NODE_COUNT: usize = 100;

/// The nodes that hold one directory shard, in order of preference.
pub(crate) type Owners = ArrayVec<Member, 3>;

/// A part of the directory: the top 16 bits of a room id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Shard(u16);

impl Shard {
    pub fn from_room_id(room_id: RoomId) -> Self {
        Self((room_id.0 >> 48) as u16)
    }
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

#[derive(Debug)]
pub(crate) struct ViewEntry {
    pub member: Arc<Member>,
    pub state: NodeState,
    /// That of its server in this run.
    pub thread_count: u16,
    /// Down without having begun a drain, so its rooms burden the others.
    pub has_failed: bool,
    /// Left after others had acknowledged all of its rooms and results.
    pub has_handed_over: bool,
    /// Joined or departed so recently that the records of its shards may not have been handed over.
    pub has_changed: bool,
}

impl ViewEntry {
    /// Returns whether the node is down without a handover: it has failed, or its drain was incomplete.
    pub fn is_missing(&self) -> bool {
        self.state == NodeState::Down && !self.has_handed_over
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
    has_new_nodes: bool,
}

impl View {
    pub fn new(mut entries: Vec<ViewEntry>) -> Self {
        entries.sort_unstable_by_key(|entry| entry.member.id.node_id);
        let (mut view, mut alive_zones) = (Self::default(), BTreeSet::new());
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
        view.entries = entries;
        for index in 0..view.entries.len() {
            if view.entries[index].is_missing() && view.is_thread_removed(view.entries[index].member.id.node_id) {
                (view.entries[index].has_failed, view.entries[index].has_handed_over) = (false, true);
            }
        }
        view
    }

    /// Returns whether the node's server runs with fewer threads. It does not start if a removed one has live rooms, and
    /// another thread takes the results.
    pub fn is_thread_removed(&self, node_id: NodeId) -> bool {
        let first_entry = self.get_entry(NodeId { thread_index: 0, ..node_id });
        first_entry.is_some_and(|entry| {
            entry.member.id.boot_id != BootId::UNKNOWN && entry.thread_count <= node_id.thread_index
        })
    }

    pub fn is_large(&self) -> bool {
        self.candidates.len() > LARGE_CLUSTER_NODE_COUNT
    }

    pub fn get_entries(&self) -> &[ViewEntry] {
        &self.entries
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
