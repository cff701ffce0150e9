//! Which servers should be the voters. Any choice is safe; this one decides which later failures leave a majority.

use std::collections::BTreeMap;

use framelog_protocol::{NodeId, ServerId};

use super::{Voter, is_weighted_majority, list_zones};
use crate::NodeState;
use crate::membership::VOTER_LIFETIME_US;
use crate::view::{View, hash_node_id};

/// Two lists of this many and a spare fit one message. It is odd, so the larger of two zones has the majority.
pub(super) const MAX_VOTER_COUNT: usize = 31;
/// How long a zone whose servers have all drained is expected back.
const DRAINED_ZONE_LIFETIME_US: u64 = 600_000_000;

/// Returns the alive servers, or in a large cluster a share of each zone, in the order of their ids.
pub(super) fn select_candidates(view: &View) -> Vec<ServerId> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for member in view.iter_alive().filter(|member| member.id.node_id.thread_index == 0) {
        let node_id = member.id.node_id;
        let is_new = view.voters.configuration.find_voter(node_id.server_id).is_none();
        zones.entry(&member.zone).or_default().push((is_new, hash_node_id(node_id), node_id.server_id));
    }
    let mut ranked_servers = Vec::new();
    for servers in zones.values_mut() {
        servers.sort_unstable();
        let get_rank = |index: usize| ((index as u64) << 32) / servers.len() as u64;
        ranked_servers.extend(servers.iter().enumerate().map(|(index, server)| (get_rank(index), *server)));
    }
    ranked_servers.sort_unstable();
    let mut server_ids = Vec::from_iter(ranked_servers.iter().take(MAX_VOTER_COUNT).map(|(_, server)| server.2));
    server_ids.sort_unstable();
    server_ids
}

/// Returns a candidate's next entry. A voter that has lost its disk keeps the old one until it has caught up.
fn plan_candidate(view: &View, server_id: ServerId) -> Option<Voter> {
    let current = view.voters.configuration.find_voter(server_id).copied();
    let has_lost_disk = current.is_some_and(|voter| view.voters.has_lost_disk(&voter));
    let report = view.voters.peers.get(&server_id).and_then(|peer| peer.report);
    match report.filter(|report| report.stored_vote.is_some() && (report.has_caught_up || !has_lost_disk)) {
        Some(report) => Some(Voter::new(view.get_voting_entry(server_id)?, Some(report.disk_id))),
        None => current,
    }
}

/// Returns the next voters, or `None` if the current ones can stay. A voter that the view does not list counts as
/// missing since `configured_us`.
pub(super) fn plan_voters(
    now_us: u64,
    view: &View,
    candidate_ids: &[ServerId],
    configured_us: u64,
) -> Option<Vec<Voter>> {
    let mut voters = Vec::from_iter(candidate_ids.iter().filter_map(|server_id| plan_candidate(view, *server_id)));
    let current_voters = &view.voters.configuration.voters;
    if current_voters.is_empty() {
        let is_complete = voters.len() >= candidate_ids.len().max(3) && !view.has_mass_failure;
        return is_complete.then_some(voters);
    }
    let get_entry = |voter: &Voter| view.get_entry(NodeId { server_id: voter.server_id, thread_index: 0 });
    let is_missing = |voter: &Voter| get_entry(voter).is_none_or(|entry| entry.is_missing());
    let is_expected_back = |voter: &Voter| {
        let since_us = get_entry(voter).map_or(configured_us, |entry| entry.down_since_us.get().unwrap_or(now_us));
        now_us < since_us + if is_missing(voter) { VOTER_LIFETIME_US } else { DRAINED_ZONE_LIFETIME_US }
    };
    let spare = current_voters
        .iter()
        .filter(|voter| get_entry(voter).is_none_or(|entry| entry.state != NodeState::Alive))
        .filter(|voter| voters.len() == 2 || is_expected_back(voter) && is_useful_third_zone(&voters, voter))
        .min_by_key(|voter| is_missing(voter));
    voters.extend(spare.map(|voter| Voter { disk_id: voter.disk_id.filter(|_| is_missing(voter)), ..*voter }));
    voters.sort_unstable_by_key(|voter| voter.server_id);
    // A missing voter causes no change at first, but is not part of one that has another cause. Three of four
    // could lose no further server, but without the last voter of a zone another zone could be the majority. A fourth
    // that has just joined may be its replacement, whose change would have dropped it had the failure been known.
    let has_new_fourth_voter = view.voters.iter_recent_lists().any(|list| list.len() == 3);
    let is_tie_avoidable = (voters.len(), current_voters.len()) == (3, 4)
        && (has_new_fourth_voter || list_zones(&voters) == list_zones(current_voters));
    let is_unchanged = !is_tie_avoidable
        && voters.iter().all(|voter| current_voters.contains(voter))
        && current_voters.iter().all(|voter| voters.contains(voter) || is_missing(voter) && is_expected_back(voter));
    (!is_unchanged && !voters.is_empty()).then_some(voters)
}

/// Returns whether the absent `spare` adds a third zone to `voters`, which can lose any one server without it.
fn is_useful_third_zone(voters: &[Voter], spare: &Voter) -> bool {
    let zones = list_zones(voters);
    let mut all_voters = [voters, &[*spare]].concat();
    all_voters.sort_unstable_by_key(|voter| voter.server_id);
    let is_dispensable = |failed: &Voter| is_weighted_majority(&all_voters, |voter| voter != spare && voter != failed);
    zones.len() == 2 && !zones.contains(&spare.zone_hash) && voters.iter().all(is_dispensable)
}
