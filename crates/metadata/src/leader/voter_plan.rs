//! Which servers should vote. The choice affects only availability.

use std::collections::BTreeMap;

use framelog_protocol::Zone;

use crate::configuration::Peer;

const MIN_VOTER_COUNT: usize = 3;

/// Better candidates compare lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fitness {
    Healthy,
    Draining,
    /// A voter that cannot vote now, and is not lost.
    Failed {
        silence_us: u64,
    },
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub peer: Peer,
    pub fitness: Fitness,
}

/// Returns the sorted voters. `get_rank` orders the healthy candidates, the preferred ones first, and is 0 for a server that votes.
///
/// There are 9, 5 or 3, of which no zone has over a third, rounded up, if there are three zones. If fewer than three servers are
/// healthy, other voters stay. So only a lost third voter leaves two.
pub(super) fn plan_voters(candidates: &[Candidate], get_rank: impl Fn(&Peer) -> u64) -> Vec<Peer> {
    let mut zones = BTreeMap::<Zone, Vec<(u64, Peer)>>::new();
    for candidate in candidates.iter().filter(|candidate| candidate.fitness == Fitness::Healthy) {
        zones.entry(candidate.peer.zone).or_default().push((get_rank(&candidate.peer), candidate.peer));
    }
    // Every zone gives its first server before any gives its second.
    let mut ordered = Vec::new();
    for peers in zones.values_mut() {
        peers.sort_unstable_by_key(|(rank, peer)| (*rank, peer.server_id));
        ordered.extend(peers.iter().take(9).enumerate().map(|(zone_index, (rank, peer))| (zone_index, *rank, *peer)));
    }
    ordered.sort_unstable();
    let is_spread =
        |count: &usize| ordered.get(count - 1).is_some_and(|last| zones.len() < 3 || last.0 < count.div_ceil(3));
    let voter_count = [9, 5].into_iter().find(is_spread).unwrap_or(MIN_VOTER_COUNT);

    let mut unfit = Vec::from_iter(
        candidates.iter().filter(|other| other.fitness != Fitness::Healthy && get_rank(&other.peer) == 0),
    );
    unfit.sort_by_key(|candidate| candidate.fitness);
    let peers = ordered.iter().map(|(.., peer)| *peer).chain(unfit.into_iter().map(|candidate| candidate.peer));
    let mut voters = Vec::from_iter(peers.take(voter_count));
    voters.sort_unstable();
    voters
}

#[cfg(test)]
mod tests {
    use framelog_protocol::ServerId;

    use super::*;

    /// Each letter is a server in that zone, with its index as id. A capital one drains, and `-` is a failed one in zone `c`.
    fn plan_ids(servers: &str, voter_ids: &[u32]) -> Vec<u32> {
        let build_candidate = |(id, letter): (u32, char)| {
            let (zone, fitness) = match letter {
                '-' => ('c', Fitness::Failed { silence_us: id.into() }),
                _ if letter.is_uppercase() => (letter.to_ascii_lowercase(), Fitness::Draining),
                _ => (letter, Fitness::Healthy),
            };
            let zone = Zone::from(&zone.to_string()).unwrap();
            Candidate {
                peer: Peer { server_id: ServerId(id), zone, disk_id: Default::default(), run_id: Default::default() },
                fitness,
            }
        };
        let candidates = Vec::from_iter((0..).zip(servers.chars()).map(build_candidate));
        let voters = plan_voters(&candidates, |peer| u64::from(!voter_ids.contains(&peer.server_id.0)));
        voters.iter().map(|voter| voter.server_id.0).collect()
    }

    #[test]
    fn the_count_follows_the_healthy_servers() {
        let counts = Vec::from_iter((2..=10).map(|server_count| plan_ids(&"abcabcabca"[..server_count], &[]).len()));
        assert_eq!(counts, [2, 3, 3, 5, 5, 5, 5, 9, 9]);
        assert_eq!(plan_ids("aaaaaaaaaa", &[]).len(), 9);
    }

    #[test]
    fn small_zones_lower_the_count() {
        assert_eq!(plan_ids("aaaaaaabc", &[]), [0, 7, 8]);
        assert_eq!(plan_ids("aaaabbbbc", &[]), [0, 1, 4, 5, 8]);
    }

    #[test]
    fn voters_stay_unless_the_spread_needs_others() {
        assert_eq!(plan_ids("abcabcab", &[2, 3, 4, 5, 7]), [2, 3, 4, 5, 7]);
        assert_eq!(plan_ids("abac", &[0, 1, 2]), [0, 1, 3]);
    }

    #[test]
    fn unfit_voters_stay_only_to_make_three() {
        assert_eq!(plan_ids("abCa", &[0, 1, 2]), [0, 1, 3]);
        assert_eq!(plan_ids("ab-", &[0, 1, 2]), [0, 1, 2]);
        assert_eq!(plan_ids("a--BCA", &[0, 1, 2, 3, 4]), [0, 3, 4]);
    }
}
