//! Decides whether the node that answers at an address belongs to the local node's cluster.
//!
//! A node accepts only datagrams that name its boot id, and answers any other with an [`Introduction`]. The sender uses
//! the boot id in it only if this module agrees. So the first contact is the only check: gossip then spreads the boot
//! ids within the cluster. It guards against reused addresses, not against anybody who has the cluster secret.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use framelog_protocol::{BootId, Member};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::view::get_server_address;

/// How long a new node looks for servers with its own seed list before it joins a seed that has another.
const JOIN_DELAY_US: u64 = 500_000;
/// How long a rejection marks its sender's seed list as another cluster's. Absent seeds are contacted every 2 s.
const REJECTION_LIFETIME_US: u64 = 30_000_000;
const WARNING_INTERVAL_US: u64 = 10_000_000;
/// The limit of each set of hashes.
const MAX_HASH_COUNT: usize = 8;
/// The most seeds that an introduction names.
const MAX_NAMED_SEED_COUNT: usize = 32;

/// What the nodes of one cluster gossip and store about it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SharedIdentity {
    /// Drawn by the first nodes that know three servers. The lowest wins.
    cluster_id: Option<u64>,
    /// The seed lists of servers that name no other server. After losing its disk, such a server has to be found.
    self_seeded_hashes: BTreeSet<u64>,
}

/// A [`SharedIdentity`] with the age of its cluster.
pub(crate) type IdentityGossip = (SharedIdentity, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Introduction {
    pub member: Member,
    identity: IdentityGossip,
    former_cluster_ids: Vec<u64>,
    seed_list_hashes: Vec<u64>,
    /// The seed lists of other clusters that still name this node's address.
    foreign_hashes: Vec<u64>,
    clock_us: u64,
    /// A hash of each seed, while the node is in no cluster.
    seed_hashes: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rejection {
    sender_address: SocketAddr,
    seed_list_hash: Option<u64>,
    /// The boot id and the clock in the introduction, so that a replay changes nothing.
    receiver: (BootId, u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Handshake {
    Introduction(Box<Introduction>),
    Rejection(Rejection),
}

pub(crate) struct ClusterIdentity {
    local: Member,
    started_us: u64,
    shared: SharedIdentity,
    /// The ids that a lower one has replaced in this run. A node that was out of gossip meanwhile still has one of them.
    former_cluster_ids: Vec<u64>,
    /// The age of the cluster at a local time.
    age_at_us: (u64, u64),
    seed_addresses: BTreeSet<SocketAddr>,
    /// The hashes of the seed list as given and with the local server added. None while no seed has been resolved.
    seed_list_hashes: Vec<u64>,
    /// The hash of the only resolved seed and the names of the others. That one address can be another cluster's whole list.
    partial_list_hash: Option<u64>,
    /// The seeds that have been unresolved in this run. A server reports its host names so before their lookups return.
    seed_names: BTreeSet<String>,
    /// Whether a server of another cluster has answered with `seed_addresses` as its seed list.
    is_address_list_foreign: bool,
    /// The seeds through which the node may enter another cluster: all of them until it is in one. A node that helped
    /// to form its cluster keeps those that have never been members, because they may have formed another half of it.
    joinable_seeds: BTreeSet<SocketAddr>,
    /// Each with the time of the latest rejection.
    foreign_hashes: BTreeMap<u64, u64>,
    next_warning_us: u64,
}

fn hash_seed_list(addresses: impl IntoIterator<Item = SocketAddr>) -> u64 {
    xxh3_64(&postcard::to_stdvec(&BTreeSet::from_iter(addresses)).expect("addresses are serializable"))
}

fn hash_partial_list<'a>(address: SocketAddr, unresolved_seeds: impl Iterator<Item = &'a String>) -> u64 {
    xxh3_64(&postcard::to_stdvec(&(address, Vec::from_iter(unresolved_seeds))).expect("seeds are serializable"))
}

impl ClusterIdentity {
    pub fn new(local: Member, now_us: u64) -> Self {
        Self {
            local,
            started_us: now_us,
            shared: SharedIdentity::default(),
            former_cluster_ids: Vec::new(),
            age_at_us: (0, now_us),
            seed_addresses: BTreeSet::new(),
            seed_list_hashes: Vec::new(),
            partial_list_hash: None,
            seed_names: BTreeSet::new(),
            is_address_list_foreign: false,
            joinable_seeds: BTreeSet::new(),
            foreign_hashes: BTreeMap::new(),
            next_warning_us: 0,
        }
    }

    pub fn get_shared(&self) -> &SharedIdentity {
        &self.shared
    }

    pub fn has_cluster_id(&self) -> bool {
        self.shared.cluster_id.is_some()
    }

    pub fn is_cluster_older_than_run(&self) -> bool {
        let (age_us, time_us) = self.age_at_us;
        age_us > time_us - self.started_us
    }

    pub fn get_seed_addresses(&self) -> &BTreeSet<SocketAddr> {
        &self.seed_addresses
    }

    pub fn set_seed_addresses(&mut self, seed_addresses: Vec<SocketAddr>, unresolved_seeds: &BTreeSet<String>) {
        let seed_addresses = BTreeSet::from_iter(seed_addresses);
        self.is_address_list_foreign &= seed_addresses == self.seed_addresses;
        self.seed_addresses = seed_addresses;
        self.seed_names.extend(unresolved_seeds.iter().cloned());
        let is_partial = self.seed_addresses.len() == 1 && !unresolved_seeds.is_empty();
        let only_address = self.seed_addresses.first().filter(|_| is_partial);
        self.partial_list_hash = only_address.map(|address| hash_partial_list(*address, unresolved_seeds.iter()));
        let seeds = || self.seed_addresses.iter().copied();
        self.seed_list_hashes = match self.seed_addresses.is_empty() {
            true => Vec::new(),
            false => vec![hash_seed_list(seeds()), hash_seed_list(seeds().chain([get_server_address(&self.local)]))],
        };
        if self.shared.cluster_id.is_none() {
            self.joinable_seeds.clone_from(&self.seed_addresses);
        }
    }

    /// Iterates over the hashes that identify the local seeds.
    fn iter_seed_list_hashes(&self) -> impl Iterator<Item = u64> {
        let has_address_hashes = self.partial_list_hash.is_none();
        self.seed_list_hashes.iter().copied().filter(move |_| has_address_hashes).chain(self.partial_list_hash)
    }

    pub fn get_gossip(&self, now_us: u64) -> IdentityGossip {
        let (age_us, time_us) = self.age_at_us;
        (self.shared.clone(), age_us.saturating_add(now_us - time_us))
    }

    pub fn handle_gossip(&mut self, now_us: u64, (other, age_us): IdentityGossip) {
        let Some(other_id) = other.cluster_id else { return };
        if self.shared.cluster_id.is_none() {
            self.age_at_us = (age_us, now_us);
            if self.is_cluster_older_than_run() {
                self.joinable_seeds.clear();
            }
        }
        if self.former_cluster_ids.len() < MAX_HASH_COUNT {
            self.former_cluster_ids.extend(self.shared.cluster_id.filter(|own_id| *own_id > other_id));
        }
        self.shared.cluster_id = Some(self.shared.cluster_id.map_or(other_id, |own_id| own_id.min(other_id)));
        self.add_self_seeded_hashes(other.self_seeded_hashes);
    }

    fn add_self_seeded_hashes(&mut self, hashes: impl IntoIterator<Item = u64>) {
        self.shared.self_seeded_hashes.extend(hashes);
        while self.shared.self_seeded_hashes.len() > MAX_HASH_COUNT {
            self.shared.self_seeded_hashes.pop_last();
        }
    }

    /// Call it while the member list is settled. `random_id` names the cluster if no member has done so.
    pub fn handle_settled_view(&mut self, now_us: u64, random_id: u64, is_member: impl Fn(SocketAddr) -> bool) {
        if self.shared.cluster_id.is_none() {
            (self.shared.cluster_id, self.age_at_us) = (Some(random_id), (0, now_us));
        }
        self.joinable_seeds.retain(|seed| !is_member(*seed));
        if self.seed_addresses.iter().eq([&get_server_address(&self.local)]) {
            self.add_self_seeded_hashes(
                self.seed_list_hashes.first().copied().into_iter().chain(self.partial_list_hash),
            );
        }
    }

    pub fn build_introduction(&self, now_us: u64) -> Introduction {
        let recent = self.foreign_hashes.iter().filter(|(_, time_us)| now_us < **time_us + REJECTION_LIFETIME_US);
        Introduction {
            member: self.local,
            identity: self.get_gossip(now_us),
            former_cluster_ids: self.former_cluster_ids.clone(),
            seed_list_hashes: self.iter_seed_list_hashes().collect(),
            foreign_hashes: recent.map(|(hash, _)| *hash).collect(),
            clock_us: now_us,
            seed_hashes: self
                .iter_seed_hashes()
                .filter(|_| !self.has_cluster_id())
                .take(MAX_NAMED_SEED_COUNT)
                .collect(),
        }
    }

    fn iter_seed_hashes(&self) -> impl Iterator<Item = u64> {
        self.seed_addresses.iter().map(|seed| hash_seed_list([*seed]))
    }

    /// Returns whether `other`, which is in no cluster, has an edited copy of the local seed list. One shared seed can be a
    /// reused address, so it counts only if it is the whole local list or all that `other` can resolve of the same names,
    /// and `other` has the id and address of a member.
    pub fn may_adopt(&self, other: &Introduction, has_listed_address: bool) -> bool {
        let shared_count = self.iter_seed_hashes().filter(|hash| other.seed_hashes.contains(hash)).count();
        shared_count >= 2
            || shared_count == 1
                && (self.seed_addresses.len() == 1 || self.has_same_seed_names(other))
                && has_listed_address
    }

    /// Returns whether `other` has resolved one local seed, and its unresolved names are the other local seeds.
    fn has_same_seed_names(&self, other: &Introduction) -> bool {
        // `None` stands for a seed that is a literal address.
        self.seed_names.iter().map(Some).chain([None]).any(|resolved_name| {
            let other_names = || self.seed_names.iter().filter(|name| Some(*name) != resolved_name);
            let mut hashes = self.seed_addresses.iter().map(|address| hash_partial_list(*address, other_names()));
            hashes.any(|hash| other.seed_list_hashes.contains(&hash))
        })
    }

    fn has_same_seed_addresses(&self, other: &Introduction) -> bool {
        self.seed_list_hashes.iter().any(|hash| other.seed_list_hashes.contains(hash))
    }

    pub fn is_same_cluster(&self, other: &Introduction) -> bool {
        let (address, other_hashes) = (other.member.peer_address, &other.seed_list_hashes);
        let is_local_server = get_server_address(&other.member) == get_server_address(&self.local);
        let is_own_id = |id: &u64| self.shared.cluster_id == Some(*id) || self.former_cluster_ids.contains(id);
        let has_same_id = other.identity.0.cluster_id.iter().chain(&other.former_cluster_ids).any(is_own_id);
        // A server that is in no cluster may omit the names that do not resolve, unless that is another cluster's list.
        let has_same_seeds = self.iter_seed_list_hashes().any(|hash| other_hashes.contains(&hash))
            || other.identity.0.cluster_id.is_none()
                && !self.is_address_list_foreign
                && self.has_same_seed_addresses(other);
        let is_returning_seed = self.seed_addresses.contains(&address)
            && other_hashes.iter().any(|hash| self.shared.self_seeded_hashes.contains(hash));
        is_local_server || has_same_id || has_same_seeds || is_returning_seed
    }

    /// `address` is where `other` was reached, which can be an alias of its advertised address. Only thread 0
    /// chooses, because threads of one server that joined two clusters would merge them.
    pub fn may_join(&self, now_us: u64, address: SocketAddr, other: &Introduction) -> bool {
        self.local.id.node_id.thread_index == 0
            && self.joinable_seeds.contains(&address)
            && now_us >= self.started_us + JOIN_DELAY_US
            && !self.iter_seed_list_hashes().any(|hash| other.foreign_hashes.contains(&hash))
    }

    pub fn accept_introduction(&mut self, now_us: u64, other: Introduction) {
        self.handle_gossip(now_us, other.identity);
    }

    /// Returns `None` while the local node cannot tell that the other one is foreign: it is in no cluster, or may still
    /// join the one at `address`.
    pub fn reject_introduction(&mut self, now_us: u64, address: SocketAddr, other: &Introduction) -> Option<Rejection> {
        if self.shared.cluster_id.is_none() || self.joinable_seeds.contains(&address) {
            return None;
        }
        if other.identity.0.cluster_id.is_some() {
            self.is_address_list_foreign |= self.has_same_seed_addresses(other);
            self.warn_of_other_cluster(now_us, other.member.peer_address);
        }
        Some(Rejection {
            sender_address: self.local.peer_address,
            seed_list_hash: self.iter_seed_list_hashes().next(),
            receiver: (other.member.id.boot_id, other.clock_us),
        })
    }

    pub fn handle_rejection(&mut self, now_us: u64, rejection: &Rejection) {
        let (boot_id, clock_us) = rejection.receiver;
        if boot_id != self.local.id.boot_id || now_us.wrapping_sub(clock_us) >= REJECTION_LIFETIME_US {
            return;
        }
        self.foreign_hashes.retain(|_, time_us| now_us < *time_us + REJECTION_LIFETIME_US);
        if let Some(hash) = rejection.seed_list_hash.filter(|_| self.foreign_hashes.len() < MAX_HASH_COUNT) {
            let time_us = self.foreign_hashes.entry(hash).or_default();
            *time_us = clock_us.min(now_us).max(*time_us);
        }
        // A node of the same cluster is rejected too, until it has joined through its own seeds.
        if clock_us >= self.started_us + 4 * JOIN_DELAY_US {
            self.warn_of_other_cluster(now_us, rejection.sender_address);
        }
    }

    fn warn_of_other_cluster(&mut self, now_us: u64, other_address: SocketAddr) {
        if now_us >= self.next_warning_us {
            self.next_warning_us = now_us + WARNING_INTERVAL_US;
            tracing::warn!(
                %other_address,
                "ignoring a server of another cluster that has the same cluster secret; if both belong to one \
                 cluster, give them the same --seeds"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{MemberId, NodeId, ServerId, Zone};

    use super::*;

    fn create_identity(index: u8, cluster_id: u64) -> ClusterIdentity {
        let node_id = NodeId { server_id: ServerId(index.into()), thread_index: 0 };
        let (id, address) = (MemberId { node_id, boot_id: BootId(1) }, ([127, 0, 0, index], 7800).into());
        let member = Member { id, zone: Zone::new(), peer_address: address, client_address: address.into() };
        let mut identity = ClusterIdentity::new(member, 0);
        identity.handle_settled_view(0, cluster_id, |_| true);
        identity
    }

    fn build_addresses(indices: &[u8]) -> Vec<SocketAddr> {
        Vec::from_iter(indices.iter().map(|index| SocketAddr::from(([127, 0, 0, *index], 7800))))
    }

    /// Returns server `index`, of whose seeds `seed_indices` have resolved. It is settled unless `cluster_id` is `None`.
    fn create_seeded_identity(
        index: u8,
        cluster_id: Option<u64>,
        seed_indices: &[u8],
        unresolved_seeds: &[&str],
    ) -> ClusterIdentity {
        let mut identity = ClusterIdentity::new(create_identity(index, 0).local, 0);
        let unresolved_seeds = unresolved_seeds.iter().map(|seed| seed.to_string()).collect();
        identity.set_seed_addresses(build_addresses(seed_indices), &unresolved_seeds);
        cluster_id.into_iter().for_each(|cluster_id| identity.handle_settled_view(0, cluster_id, |_| true));
        identity
    }

    /// Returns a restarted member of cluster 20 that has resolved only the address of server 1.
    fn create_restarted_member(unresolved_seeds: &[&str]) -> ClusterIdentity {
        let mut member = create_seeded_identity(2, None, &[1], unresolved_seeds);
        member.handle_gossip(0, (create_identity(2, 20).shared, u64::MAX));
        member
    }

    /// Returns a member whose `seed_names` have resolved to servers 1 and 2 since its start.
    fn create_resolved_member(seed_names: &[&str]) -> ClusterIdentity {
        let mut member = create_seeded_identity(3, Some(20), &[], seed_names);
        member.set_seed_addresses(build_addresses(&[1, 2]), &BTreeSet::new());
        member
    }

    fn list_acceptances(left: &ClusterIdentity, right: &ClusterIdentity) -> [bool; 2] {
        [left.is_same_cluster(&right.build_introduction(0)), right.is_same_cluster(&left.build_introduction(0))]
    }

    #[test]
    #[should_panic(expected = "the foreign server is accepted")]
    fn known_issue_a_seed_that_has_resolved_only_its_own_name_admits_no_later_server_at_its_address() {
        let seed = create_seeded_identity(1, Some(20), &[1], &["b", "c"]);
        let mut member = create_seeded_identity(2, Some(20), &[1, 2, 3], &[]);
        member.handle_gossip(0, seed.get_gossip(0));
        for foreign_id in [None, Some(30)] {
            let acceptances = list_acceptances(&member, &create_seeded_identity(1, foreign_id, &[1], &[]));
            assert_eq!(acceptances, [false; 2], "the foreign server is accepted");
        }
    }

    #[test]
    fn a_restarted_member_that_has_resolved_only_a_reused_address_stays_apart_from_the_cluster_there() {
        let member = create_restarted_member(&["b", "c"]);
        assert_eq!(list_acceptances(&member, &create_seeded_identity(1, Some(30), &[1], &[])), [false; 2]);
    }

    #[test]
    fn the_only_seed_that_resolves_is_found_after_it_has_lost_its_disk() {
        let wiped_seed = create_seeded_identity(1, None, &[1], &["removed"]);
        for (seed_indices, unresolved_seeds) in [(&[1][..], &["removed"][..]), (&[1], &[]), (&[1, 2], &[])] {
            let mut member = create_seeded_identity(2, Some(20), seed_indices, unresolved_seeds);
            member.handle_gossip(0, create_seeded_identity(1, Some(20), &[1], &["removed"]).get_gossip(0));
            assert!(member.is_same_cluster(&wiped_seed.build_introduction(0)), "{seed_indices:?}");
        }
    }

    #[test]
    fn the_replacement_of_the_only_seed_that_resolves_may_omit_the_other_names() {
        let member = create_restarted_member(&["removed"]);
        assert!(member.is_same_cluster(&create_seeded_identity(1, None, &[1], &[]).build_introduction(0)));
    }

    #[test]
    fn a_wiped_seed_is_adopted_by_members_that_have_the_last_address_of_a_removed_name() {
        let [wiped_seed, foreign] =
            [&["removed"][..], &[]].map(|names| create_seeded_identity(1, None, &[1], names).build_introduction(0));
        // Seed 1 is a name or a literal address.
        for member in [&["a", "removed"][..], &["removed"]].map(create_resolved_member) {
            assert!(member.may_adopt(&wiped_seed, true));
            assert!(!member.may_adopt(&wiped_seed, false) && !member.may_adopt(&foreign, true));
        }
    }

    #[test]
    #[should_panic(expected = "the replacement of the seed is rejected")]
    fn known_issue_a_wiped_seed_with_a_new_id_is_accepted_by_members_that_have_the_last_address_of_a_removed_name() {
        let member = create_resolved_member(&["a", "removed"]);
        let replacement = create_seeded_identity(1, None, &[1], &["removed"]).build_introduction(0);
        // The view has no entry for a new id, so `has_listed_address` is false.
        let is_accepted = member.is_same_cluster(&replacement) || member.may_adopt(&replacement, false);
        assert!(is_accepted, "the replacement of the seed is rejected");
    }

    #[test]
    fn a_server_with_a_members_id_and_address_is_not_adopted_if_its_unresolved_names_differ() {
        let member = create_resolved_member(&["old1", "old2"]);
        for names in [&["new2"][..], &["new2", "old2"]] {
            assert!(!member.may_adopt(&create_seeded_identity(1, None, &[1], names).build_introduction(0), true));
        }
    }

    #[test]
    fn a_member_that_has_rejected_the_cluster_at_its_only_resolved_seed_rejects_that_clusters_wiped_seed() {
        let (mut member, foreign) =
            (create_restarted_member(&["b", "c"]), create_seeded_identity(1, Some(30), &[1], &[]));
        assert!(member.reject_introduction(0, foreign.local.peer_address, &foreign.build_introduction(0)).is_some());
        for (names, expected) in [(&[][..], false), (&["b", "c"], true)] {
            let wiped_seed = create_seeded_identity(1, None, &[1], names);
            assert_eq!(member.is_same_cluster(&wiped_seed.build_introduction(0)), expected, "{names:?}");
        }
    }

    #[test]
    #[should_panic(expected = "the foreign server is accepted")]
    fn known_issue_a_member_that_has_resolved_only_a_reused_address_rejects_a_new_server_there() {
        let foreign = create_seeded_identity(1, None, &[1], &[]).build_introduction(0);
        assert!(!create_restarted_member(&["b", "c"]).is_same_cluster(&foreign), "the foreign server is accepted");
    }

    #[test]
    fn members_with_other_seeds_find_the_replacement_of_a_seed_that_omits_its_unresolved_name() {
        let mut member = create_seeded_identity(2, Some(20), &[1, 2], &[]);
        member.handle_gossip(0, create_seeded_identity(1, Some(20), &[1], &["removed"]).get_gossip(0));
        assert!(member.is_same_cluster(&create_seeded_identity(1, None, &[1], &[]).build_introduction(0)));
    }

    #[test]
    #[should_panic(expected = "the two halves reject each other")]
    fn known_issue_a_replaced_seed_with_a_cluster_id_merges_with_members_whose_unresolved_names_differ() {
        let are_merged = |member_names: &[&str], seed_names: &[&str]| {
            let mut member = create_seeded_identity(2, Some(20), &[1], member_names);
            member.handle_gossip(0, create_seeded_identity(1, Some(20), &[1], member_names).get_gossip(0));
            list_acceptances(&member, &create_seeded_identity(1, Some(30), &[1], seed_names)).contains(&true)
        };
        assert!(are_merged(&["b"], &["b"]), "equal seed lists do not merge");
        assert_eq!(
            [are_merged(&[], &["b"]), are_merged(&["b"], &["c"])],
            [true; 2],
            "the two halves reject each other"
        );
    }

    #[test]
    fn a_node_that_has_missed_a_lower_cluster_id_stays_in_its_cluster() {
        let (mut current, outdated, foreign) = (create_identity(1, 20), create_identity(2, 20), create_identity(3, 30));
        current.handle_gossip(0, create_identity(4, 10).get_gossip(0));
        for (other, expected) in [(outdated, true), (foreign, false)] {
            assert_eq!(current.is_same_cluster(&other.build_introduction(0)), expected);
            assert_eq!(other.is_same_cluster(&current.build_introduction(0)), expected);
        }
    }
}
