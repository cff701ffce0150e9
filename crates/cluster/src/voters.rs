//! The servers of which a majority must take part before a key is bound or a room is denied.
//!
//! The set changes only once a majority of the previous set has stored the change. So of all the sets that any node
//! knows, only one side of a partition has a majority that knows no later one. See journal/agreed-voters.md.

mod agreement;
mod file;
mod plan;

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::{MemberId, NodeId, ServerId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::agreement::{VoterAgreement, VoterMessage};
use crate::NodeState;
use crate::directory::Ballot;
use crate::view::{View, ViewEntry};

/// Drawn at random by a node that starts without a voter file.
type DiskId = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Voter {
    pub server_id: ServerId,
    zone_hash: [u8; 4],
    /// Any other disk has forgotten the server's votes. `None` for a server that has drained, which may return with any.
    disk_id: Option<DiskId>,
}

impl Voter {
    pub fn new(entry: &ViewEntry, disk_id: Option<DiskId>) -> Self {
        let zone_hash = (xxh3_64(entry.member.zone.as_bytes()) as u32).to_le_bytes();
        Self { server_id: entry.member.id.node_id.server_id, zone_hash, disk_id }
    }
}

/// Orders configurations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Version {
    ballot: Ballot,
    is_final: bool,
}

/// Both lists are ordered by server id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Configuration {
    ballot: Ballot,
    /// Empty until the cluster has agreed on its first voters.
    voters: Vec<Voter>,
    /// Empty unless a change is in progress, during which both lists need a majority.
    previous_voters: Vec<Voter>,
}

impl Configuration {
    fn get_version(&self) -> Version {
        Version { ballot: self.ballot, is_final: self.previous_voters.is_empty() }
    }

    fn iter_voters(&self) -> impl Iterator<Item = &Voter> {
        self.voters.iter().chain(&self.previous_voters)
    }

    fn find_voter(&self, server_id: ServerId) -> Option<&Voter> {
        self.iter_voters().find(|voter| voter.server_id == server_id)
    }
}

/// What a node has on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StoredVote {
    promised: Ballot,
    version: Version,
}

/// A server's answer. The node that asked knows a configuration at least as late as the server's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The time of the request, on the clock of the node that asked.
    requested_us: u64,
    disk_id: DiskId,
    /// `None` until `disk_id` is stored.
    stored_vote: Option<StoredVote>,
    /// The holders have confirmed their publications since the server's start.
    has_caught_up: bool,
}

/// Thread 0 of a running server that is a voter, or may become one.
struct Peer {
    member_id: MemberId,
    generation: u32,
    /// An earlier request may precede a partition between the two nodes.
    min_requested_us: u64,
    report: Option<Report>,
    last_request_us: u64,
    unanswered_request_count: u32,
}

impl Peer {
    fn get_current_report(&self) -> Option<&Report> {
        self.report.as_ref().filter(|report| report.requested_us >= self.min_requested_us)
    }
}

/// What the local node knows of the voters.
#[derive(Default)]
pub(crate) struct Voters {
    configuration: Configuration,
    /// The lists that were replaced so recently that a key may be only on a majority of one of them, each with its expiry.
    recent_lists: Vec<(Vec<Voter>, u64)>,
    peers: BTreeMap<ServerId, Peer>,
    /// The view has lacked a majority for over a minute.
    is_majority_overdue: bool,
}

impl Voters {
    pub fn is_agreed(&self) -> bool {
        !self.configuration.voters.is_empty()
    }

    pub fn get_version(&self) -> Version {
        self.configuration.get_version()
    }

    /// Iterates over the lists of which a majority may have bound keys that the others do not have yet.
    pub fn iter_recent_lists(&self) -> impl Iterator<Item = &Vec<Voter>> {
        let current_lists = [&self.configuration.voters, &self.configuration.previous_voters];
        self.recent_lists.iter().map(|(voters, _)| voters).chain(current_lists)
    }

    /// Returns whether the included servers are a majority, not counting those known to have lost their disks.
    pub fn is_majority(&self, is_included: impl Fn(ServerId) -> bool) -> bool {
        let Configuration { voters, previous_voters, .. } = &self.configuration;
        self.is_majority_of(voters, &is_included) && self.is_majority_of(previous_voters, &is_included)
    }

    fn is_majority_with_any_disks(&self, is_included: impl Fn(ServerId) -> bool) -> bool {
        let lists = [&self.configuration.voters, &self.configuration.previous_voters];
        lists.iter().all(|list| list.is_empty() || is_weighted_majority(list, |voter| is_included(voter.server_id)))
    }

    /// All of `voters` are a majority with any disks, because none is left that could have gone on without them.
    fn is_majority_of(&self, voters: &[Voter], is_included: impl Fn(ServerId) -> bool) -> bool {
        voters.iter().all(|voter| is_included(voter.server_id))
            || is_weighted_majority(voters, |voter| is_included(voter.server_id) && !self.has_lost_disk(voter))
    }

    /// Returns whether a majority elsewhere may deny the rooms of the running servers. It awaits only servers that it
    /// knows and that have not drained, and for the duration of a match only if those are two. A voter that has drained
    /// either reports a list that says so, or has another disk.
    pub fn may_majority_deny_rooms(&self) -> bool {
        let get_disk_id = |server_id| Some(self.peers.get(&server_id)?.report?.disk_id);
        let has_listed_disk = |voter: &&Voter| voter.disk_id.is_some() && voter.disk_id == get_disk_id(voter.server_id);
        self.configuration.voters.iter().filter(has_listed_disk).count() < 2
            && !self.is_majority(|server_id| get_disk_id(server_id).is_some())
    }

    fn has_lost_disk(&self, voter: &Voter) -> bool {
        let report = self.peers.get(&voter.server_id).and_then(|peer| peer.report);
        voter.disk_id.zip(report).is_some_and(|(disk_id, report)| disk_id != report.disk_id)
    }
}

impl View {
    /// Returns the node that votes for the server, if it is running.
    fn get_voting_entry(&self, server_id: ServerId) -> Option<&ViewEntry> {
        self.get_entry(NodeId { server_id, thread_index: 0 }).filter(|entry| entry.state != NodeState::Down)
    }

    fn get_current_report(&self, server_id: ServerId) -> Option<&Report> {
        let (entry, peer) = (self.get_voting_entry(server_id)?, self.voters.peers.get(&server_id)?);
        peer.get_current_report().filter(|_| (peer.member_id, peer.generation) == (entry.member.id, entry.generation))
    }

    /// Returns whether the included nodes are a majority, counting only voters that have reported their configuration.
    pub fn is_confirmed_majority(&self, is_included: impl Fn(MemberId) -> bool) -> bool {
        if !self.voters.is_agreed() {
            return self.is_majority(|entry| is_included(entry.member.id));
        }
        self.voters.is_majority(|server_id| {
            self.get_current_report(server_id).is_some() && is_included(self.voters.peers[&server_id].member_id)
        })
    }

    /// Iterates over the voters that do not run, if the others have been no majority for over a minute.
    pub fn iter_overdue_voters(&self) -> impl Iterator<Item = ServerId> {
        let server_ids = self.voters.configuration.iter_voters().map(|voter| voter.server_id);
        server_ids.filter(|server_id| self.voters.is_majority_overdue && self.get_voting_entry(*server_id).is_none())
    }
}

fn list_zones(voters: &[Voter]) -> BTreeSet<[u8; 4]> {
    voters.iter().map(|voter| voter.zone_hash).collect()
}

/// Returns whether the included voters have more than half of the weight, or half with the lowest server id.
/// Of three or more zones none weighs half, so that the others are a majority without it. There a drained voter weighs
/// half as much as another, so that it outweighs no running one.
pub(crate) fn is_weighted_majority(voters: &[Voter], is_included: impl Fn(&Voter) -> bool) -> bool {
    const TOLERANCE: f64 = 1e-6;
    let has_three_zones = list_zones(voters).len() >= 3;
    // The weights of all and of included voters.
    let mut zones = BTreeMap::<_, (f64, f64)>::new();
    let (mut total_weight, mut min_weight) = (0.0, 1.0_f64);
    for voter in voters {
        let weight = if has_three_zones && voter.disk_id.is_none() { 0.5 } else { 1.0 };
        let zone = zones.entry(voter.zone_hash).or_default();
        *zone = (zone.0 + weight, zone.1 + weight * f64::from(is_included(voter)));
        (total_weight, min_weight) = (total_weight + weight, min_weight.min(weight));
    }
    let get_margin = |&(size, included_size): &(f64, f64)| {
        let weight = if has_three_zones { size.min(total_weight - size - min_weight / 2.0) } else { size };
        weight * (2.0 * included_size / size - 1.0)
    };
    let margin: f64 = zones.values().map(get_margin).sum();
    margin > TOLERANCE || margin > -TOLERANCE && voters.first().is_some_and(is_included)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Calls `check` with every list of up to three voters in each of three zones, and one drained voter in any zone.
    fn check_lists(check: impl Fn(&[Voter])) {
        for sizes in (0..64u8).map(|bits| [bits & 3, bits >> 2 & 3, bits >> 4]) {
            for drained_zone in 0..4 {
                let zones = (0..3).flat_map(|zone| std::iter::repeat_n(zone, sizes[usize::from(zone)].into()));
                let entries = zones.map(|zone| (zone, Some([0; 4]))).chain([(drained_zone, None)]);
                check(&Vec::from_iter(entries.zip(0..).map(|((zone, disk_id), id)| Voter {
                    server_id: ServerId(id),
                    zone_hash: [zone; 4],
                    disk_id,
                })));
            }
        }
    }

    #[test]
    fn exactly_one_side_of_every_partition_is_a_majority() {
        check_lists(|voters| {
            let is_majority = |mask: u32| is_weighted_majority(voters, |voter| mask >> voter.server_id.0 & 1 == 1);
            (0..1 << voters.len()).for_each(|mask| assert_ne!(is_majority(mask), is_majority(!mask), "{voters:?}"));
        });
    }

    #[test]
    fn no_zone_of_three_or_more_is_a_majority() {
        check_lists(|voters| {
            let zones = list_zones(voters);
            let is_majority = |zone: &[u8; 4]| is_weighted_majority(voters, |voter| voter.zone_hash == *zone);
            assert!(zones.len() < 3 || !zones.iter().any(is_majority), "{voters:?}");
        });
    }
}
