//! The share of its capacity up to which each node leads new rooms. The rest is the reserve for a failure.

use std::collections::BTreeMap;

use framelog_protocol::{Member, MemberId, NodeId, ServerId, Zone};

use crate::load::STANDARD_ROOM_COST;
use crate::view::{View, ViewEntry, mix_bits};
use crate::{NodeLoad, NodeState};

const MIN_SHARE: f32 = 0.5;
const MAX_SHARE: f32 = 0.9;
/// One server is asked for its capacity in this time.
const REQUEST_INTERVAL_US: u64 = 300_000;
/// The mean of this many reports stands in well for the unknown capacities, so those are requested less often.
const REPRESENTATIVE_REPORT_COUNT: usize = 48;
const REPRESENTATIVE_INTERVAL_FACTOR: u64 = 4;
/// The view's fingerprints do not cover the nodes that are down.
const MAX_UPDATE_INTERVAL_US: u64 = 2_000_000;

/// The room capacity of each thread of a server, with the run that has reported it.
#[derive(Clone, Copy)]
struct CapacityReport {
    server_id: ServerId,
    room_capacity: u32,
    thread_index: u16,
    /// The low bits of the boot id.
    boot_bits: u16,
}

#[derive(Default)]
pub(crate) struct Admission {
    /// Ordered by server id.
    reports: Vec<CapacityReport>,
    /// The rooms that the cluster admits. A failure does not lower it, which releases the reserve, and a server that
    /// replaces a failed one does not raise it, which restores the reserve.
    admitted_capacity: f32,
    /// The capacity of the running and the failed nodes.
    listed_capacity: usize,
    /// What a server without a report counts as.
    mean_capacity: usize,
    share: f32,
    view_fingerprints: (u64, u64),
    /// That of the last view in which every alive node had a report.
    fully_known_fingerprint: u64,
    next_update_us: u64,
    next_request_us: u64,
}

impl Admission {
    pub fn get_share(&self) -> f32 {
        self.share
    }

    pub fn record_capacity(&mut self, member_id: MemberId, room_capacity: u32) {
        let NodeId { server_id, thread_index } = member_id.node_id;
        let report = CapacityReport { server_id, room_capacity, thread_index, boot_bits: member_id.boot_id.0 as u16 };
        match self.reports.binary_search_by_key(&server_id, |report| report.server_id) {
            Ok(index) if std::mem::replace(&mut self.reports[index], report).room_capacity == room_capacity => return,
            Ok(_) => {}
            Err(index) => {
                self.reports.insert(index, report);
                if room_capacity as usize == self.mean_capacity {
                    return;
                }
            }
        }
        self.next_update_us = 0;
    }

    fn find_report(&self, member: &Member) -> Option<&CapacityReport> {
        let index = self.reports.binary_search_by_key(&member.id.node_id.server_id, |report| report.server_id);
        Some(&self.reports[index.ok()?])
    }

    /// Returns a node to ask for its capacity.
    pub fn advance(&mut self, now_us: u64, view: &View) -> Option<Member> {
        let fingerprints = (view.fingerprint, view.running_fingerprint);
        if std::mem::replace(&mut self.view_fingerprints, fingerprints) != fingerprints || now_us >= self.next_update_us
        {
            self.next_update_us = now_us + MAX_UPDATE_INTERVAL_US;
            self.reports.retain(|report| !view.get_server_entries(report.server_id).is_empty());
            self.reports.shrink_to_fit();
            self.update_share(view);
        }
        if now_us < self.next_request_us {
            return None;
        }
        let factor = if self.reports.len() < REPRESENTATIVE_REPORT_COUNT { 1 } else { REPRESENTATIVE_INTERVAL_FACTOR };
        self.next_request_us = now_us + factor * REQUEST_INTERVAL_US;
        if self.fully_known_fingerprint == view.fingerprint {
            return None;
        }
        let first_index = mix_bits(now_us) as usize % view.iter_alive().len().max(1);
        let mut members = view.iter_alive().skip(first_index).chain(view.iter_alive().take(first_index));
        let unknown_member = members.find(|member| !self.is_known(view, member)).copied();
        if unknown_member.is_none() {
            self.fully_known_fingerprint = view.fingerprint;
        }
        unknown_member
    }

    fn is_known(&self, view: &View, member: &Member) -> bool {
        self.find_report(member).is_some_and(|&CapacityReport { server_id, thread_index, boot_bits, .. }| {
            let entry = view.get_entry(NodeId { server_id, thread_index });
            entry.is_some_and(|entry| entry.state == NodeState::Alive && entry.member.id.boot_id.0 as u16 == boot_bits)
        })
    }

    fn update_share(&mut self, view: &View) {
        let known_total: usize = self.reports.iter().map(|report| report.room_capacity as usize).sum();
        let mean_capacity = known_total / self.reports.len().max(1);
        self.mean_capacity = mean_capacity;
        let get_capacity =
            |member: &Member| self.find_report(member).map_or(mean_capacity, |report| report.room_capacity as usize);
        let measure_zones = |is_included: &dyn Fn(&ViewEntry) -> bool| {
            let mut zones = BTreeMap::<Zone, BTreeMap<ServerId, usize>>::new();
            for ViewEntry { member, .. } in view.get_entries().iter().filter(|entry| is_included(entry)) {
                *zones.entry(member.zone).or_default().entry(member.id.node_id.server_id).or_default() +=
                    get_capacity(member);
            }
            Vec::from_iter(zones.values().map(|servers| ZoneSize::new(servers.values().copied())))
        };
        let alive_capacity: usize = view.iter_alive().map(get_capacity).sum();
        let running_zones = measure_zones(&|entry| entry.state != NodeState::Down);
        // Two servers need no reserve, because one alone runs no room. A drained server then counts like a failed one.
        let needs_reserve = view.alive_server_count >= 3;
        let listed_zones = measure_zones(&|entry| entry.state != NodeState::Down || entry.has_failed || !needs_reserve);
        let listed_capacity = listed_zones.iter().map(|zone| zone.total).sum();
        // A server that has drained is not expected back.
        let removed_capacity =
            std::mem::replace(&mut self.listed_capacity, listed_capacity).saturating_sub(listed_capacity);
        self.admitted_capacity = (self.admitted_capacity - removed_capacity as f32)
            .min(compute_admissible_capacity(&listed_zones))
            .max(compute_admissible_capacity(&running_zones));
        self.share = (self.admitted_capacity / alive_capacity.max(1) as f32).min(1.0);
    }
}

/// Returns whether the alive nodes together lead over `share` of their capacity, if `loads` are typical of their zones. After a
/// failover some nodes exceed `share`, and the capacity that a returned node has to spare belongs to their rooms.
pub(crate) fn is_reserve_in_use<'a>(
    view: &View,
    share: f32,
    loads: impl Iterator<Item = (&'a Member, NodeLoad)> + Clone,
) -> bool {
    let get_spare_cost =
        |load: NodeLoad| share * load.room_capacity as f32 * STANDARD_ROOM_COST as f32 - load.led_cost as f32;
    if loads.clone().all(|(_, load)| get_spare_cost(load) >= 0.0) {
        return false;
    }
    let is_alive = |member: &Member| {
        view.get_entry(member.id.node_id)
            .is_some_and(|entry| entry.state == NodeState::Alive && entry.member.id == member.id)
    };
    let mut spare_costs = BTreeMap::<Zone, Vec<f32>>::new();
    for (member, load) in loads.filter(|(member, _)| is_alive(member)) {
        spare_costs.entry(member.zone).or_default().push(get_spare_cost(load));
    }
    let estimate_zone_total = |(zone, costs): (&Zone, &Vec<f32>)| {
        let node_count = view.iter_alive().filter(|member| member.zone == *zone).count();
        node_count as f32 * costs.iter().sum::<f32>() / costs.len() as f32
    };
    spare_costs.iter().map(estimate_zone_total).sum::<f32>() < 0.0
}

/// Both sizes are in rooms.
pub(crate) struct ZoneSize {
    total: usize,
    largest_server: usize,
}

impl ZoneSize {
    pub fn new(server_sizes: impl Iterator<Item = usize> + Clone) -> Self {
        Self { total: server_sizes.clone().sum(), largest_server: server_sizes.max().unwrap_or(0) }
    }
}

/// Returns how much capacity may be used. One or two zones reserve their largest server, and more zones their
/// largest zone. A further zone never lowers what two of them admit by themselves, so no added server does.
pub(crate) fn compute_admissible_capacity(zones: &[ZoneSize]) -> f32 {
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
        compute_admissible_capacity(&Vec::from_iter(zones.map(|servers| ZoneSize::new(servers.iter().copied()))))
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
