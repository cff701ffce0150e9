//! Which servers should vote. The choice affects only availability, and how often a recovery needs a sweep.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use framelog_protocol::Zone;

use crate::configuration::Peer;

const MIN_VOTER_COUNT: usize = 3;
pub(super) const MAX_VOTER_COUNT: usize = 9;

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
///
/// Only nine voters recover without one of them. So they stay nine while the failed ones may return, and when all servers stop.
pub(super) fn plan_voters(candidates: &[Candidate], get_rank: impl Fn(&Peer) -> u64) -> Vec<Peer> {
    let is_healthy = |candidate: &Candidate| candidate.fitness == Fitness::Healthy;
    let is_voter = |candidate: &Candidate| get_rank(&candidate.peer) == 0;
    let order_candidates = |predicate: &dyn Fn(&Candidate) -> bool| {
        let mut zones = BTreeMap::<Zone, Vec<(Fitness, u64, Peer)>>::new();
        for &Candidate { peer, fitness } in candidates.iter().filter(|candidate| predicate(candidate)) {
            zones.entry(peer.zone).or_default().push((fitness, get_rank(&peer), peer));
        }
        // Every zone gives its first server before any gives its second.
        let (mut ordered, has_two_zones) = (Vec::new(), zones.len() == 2);
        for peers in zones.values_mut() {
            peers.sort_unstable();
            // Only one of two zones can have the majority, and so outlast the other.
            let zone_rank = Reverse(if has_two_zones { peers.len() } else { 0 });
            let ranked = peers.iter().map(|&(fitness, rank, peer)| (fitness, zone_rank, rank, peer));
            ordered.extend(ranked.take(MAX_VOTER_COUNT).enumerate());
        }
        ordered.sort_unstable();
        let is_spread =
            |count: &usize| ordered.get(count - 1).is_some_and(|last| zones.len() < 3 || last.0 < count.div_ceil(3));
        let voter_count = [MAX_VOTER_COUNT, 5].into_iter().find(is_spread).unwrap_or(MIN_VOTER_COUNT);
        (voter_count, Vec::from_iter(ordered.into_iter().map(|(_, (.., peer))| peer)))
    };
    let is_stopping = !candidates.iter().any(is_healthy);
    let is_kept = |candidate: &Candidate| {
        is_healthy(candidate) || is_voter(candidate) && (is_stopping || candidate.fitness != Fitness::Draining)
    };
    let (voter_count, ordered) = Some(order_candidates(&is_kept))
        .filter(|(voter_count, _)| *voter_count == MAX_VOTER_COUNT)
        .unwrap_or_else(|| order_candidates(&is_healthy));

    let mut unfit = Vec::from_iter(candidates.iter().filter(|other| !is_healthy(other) && is_voter(other)));
    unfit.sort_by_key(|candidate| candidate.fitness);
    let peers = ordered.into_iter().chain(unfit.into_iter().map(|candidate| candidate.peer));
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
    fn the_larger_of_two_zones_has_the_majority() {
        assert_eq!(plan_ids("abababa", &[0, 1, 2, 3, 5]), [0, 1, 2, 3, 4]);
        assert_eq!(plan_ids("ababab", &[0, 1, 2, 3, 5]), [0, 1, 2, 3, 5]);
    }

    #[test]
    fn voters_stay_unless_the_spread_needs_others() {
        assert_eq!(plan_ids("abcabcab", &[2, 3, 4, 5, 7]), [2, 3, 4, 5, 7]);
        assert_eq!(plan_ids("abac", &[0, 1, 2]), [0, 1, 3]);
    }

    #[test]
    fn nine_voters_stay_beside_failures_and_in_a_full_stop() {
        let nine = [0, 1, 2, 3, 4, 5, 6, 7, 8];
        assert_eq!(plan_ids("ab-ab-ab-ab", &nine), nine);
        assert_eq!(plan_ids("ABCABCABCABC", &nine), nine);
        assert_eq!(plan_ids("abcabcaBC", &nine).len(), 5);
    }

    #[test]
    fn unfit_voters_stay_only_to_make_three() {
        assert_eq!(plan_ids("abCa", &[0, 1, 2]), [0, 1, 3]);
        assert_eq!(plan_ids("ab-", &[0, 1, 2]), [0, 1, 2]);
        assert_eq!(plan_ids("a--BCA", &[0, 1, 2, 3, 4]), [0, 3, 4]);
    }
}
