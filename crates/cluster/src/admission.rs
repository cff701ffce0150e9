//! The share of its capacity up to which each node leads new rooms. The rest is the reserve for a failure.

use std::collections::BTreeMap;

use framelog_protocol::{Member, ServerId, Zone};

const MIN_SHARE: f32 = 0.5;
const MAX_SHARE: f32 = 0.9;

/// `members` includes the failed nodes, so that the reserve is released as `alive_count` falls.
pub(crate) fn compute_admission_share<'a>(members: impl Iterator<Item = &'a Member>, alive_count: usize) -> f32 {
    let mut node_counts = BTreeMap::<Zone, BTreeMap<ServerId, usize>>::new();
    for member in members {
        *node_counts.entry(member.zone).or_default().entry(member.id.node_id.server_id).or_default() += 1;
    }
    let zones = Vec::from_iter(node_counts.values().map(|servers| ZoneSize::new(servers.values().copied())));
    (count_admissible_nodes(&zones) / alive_count.max(1) as f32).min(1.0)
}

/// Both sizes are in nodes.
struct ZoneSize {
    total: usize,
    largest_server: usize,
}

impl ZoneSize {
    fn new(server_sizes: impl Iterator<Item = usize> + Clone) -> Self {
        Self { total: server_sizes.clone().sum(), largest_server: server_sizes.max().unwrap_or(0) }
    }
}

/// Returns how many nodes' capacity may be used. One or two zones reserve their largest server, and more zones their
/// largest zone. A further zone never lowers what two of them admit by themselves, so no added server does.
fn count_admissible_nodes(zones: &[ZoneSize]) -> f32 {
    let subtract_reserve = |total: usize, reserve: usize| {
        ((total - reserve) as f32).clamp(MIN_SHARE * total as f32, MAX_SHARE * total as f32)
    };
    let totals = zones.iter().map(|zone| zone.total);
    let mut count = subtract_reserve(totals.clone().sum(), totals.max().unwrap_or(0));
    for (index, first) in zones.iter().enumerate() {
        for second in zones[..index].iter().chain([&ZoneSize { total: 0, largest_server: 0 }]) {
            let reserve = first.largest_server.max(second.largest_server);
            count = count.max(subtract_reserve(first.total + second.total, reserve));
        }
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::mix_bits;

    fn count_nodes(zones: &[Vec<usize>]) -> f32 {
        let zones = zones.iter().filter(|servers| !servers.is_empty());
        count_admissible_nodes(&Vec::from_iter(zones.map(|servers| ZoneSize::new(servers.iter().copied()))))
    }

    #[test]
    fn three_equal_zones_reserve_one() {
        assert_eq!(count_nodes(&[vec![1; 100], vec![1; 100], vec![1; 100]]), 200.0);
        assert_eq!(count_nodes(&[vec![4], vec![4], vec![4]]), 8.0);
        assert_eq!(count_nodes(&[vec![1; 100], vec![1; 100], vec![1]]), 180.0);
    }

    #[test]
    fn adding_a_server_never_reduces_admission() {
        for seed in 0..500 {
            let (mut zones, mut previous_count) = (vec![Vec::new(); 5], 0.0);
            for step in 0..60 {
                let random = mix_bits(seed << 8 | step) as usize;
                zones[random % (1 + step as usize / 12)].push(1 << ((random >> 8) % (1 + seed as usize % 5)));
                let count = count_nodes(&zones);
                assert!(count >= previous_count, "{count} nodes after {previous_count}: {zones:?}");
                previous_count = count;
            }
        }
    }
}
