//! Tells failures that follow each other from simultaneous ones. A node that has confirmed its publications without a
//! failed node has passed every key that the two shared on to the next owner, so its own failure is a separate one.

use std::collections::BTreeMap;

use framelog_protocol::{Member, MemberId};

use crate::view::{View, ViewEntry, is_same_server};
use crate::{BatchPacer, NodeState};

/// A node that has been listed as down for this long has been silent for longer than its lease, and binds no more keys.
const LEASE_REMAINDER_US: u64 = 2_000_000;

/// For each node, the time of the latest request that it has confirmed for all shards.
pub(crate) type ConfirmationTimes = BTreeMap<MemberId, u64>;

/// Returns whether a node of `failed` was followed by two other servers before they had confirmed without it.
pub(crate) fn has_three_overlapping_failures(failed: &[&ViewEntry], confirmation_times: &ConfirmationTimes) -> bool {
    failed.iter().filter_map(|first| first.down_since_us.get()).any(|first_us| {
        let is_overlapping = |entry: &&ViewEntry| {
            entry.down_since_us.get() >= Some(first_us)
                && confirmation_times.get(&entry.member.id) < Some(&(first_us + LEASE_REMAINDER_US))
        };
        count_servers(&Vec::from_iter(failed.iter().copied().filter(is_overlapping))) >= 3
    })
}

fn count_servers(entries: &[&ViewEntry]) -> usize {
    entries.chunk_by(|left, right| is_same_server(left, right)).count()
}

/// Collects confirmations while the next failure would be the third.
#[derive(Default)]
pub(crate) struct FailureOrder {
    pub confirmation_times: ConfirmationTimes,
    pacer: BatchPacer,
}

impl FailureOrder {
    pub fn record_confirmation(&mut self, member_id: MemberId, requested_us: u64) {
        self.pacer.record_confirmation(member_id);
        let confirmed_us = self.confirmation_times.entry(member_id).or_default();
        *confirmed_us = requested_us.max(*confirmed_us);
    }

    /// Returns the nodes to ask now.
    pub fn poll_batch<'a>(
        &mut self,
        now_us: u64,
        local_id: MemberId,
        view: &'a View,
        has_suspects: impl FnOnce() -> bool,
    ) -> Vec<&'a Member> {
        let failed = Vec::from_iter(view.iter_awaited_failures());
        if failed.is_empty() {
            *self = Self::default();
        }
        let lease_ends_us = failed.iter().filter_map(|entry| Some(entry.down_since_us.get()? + LEASE_REMAINDER_US));
        let Some(required_us) = lease_ends_us.filter(|end_us| *end_us <= now_us).max() else { return Vec::new() };
        if view.has_mass_failure
            || !self.pacer.is_batch_due(now_us, view.get_entries().len())
            || has_three_overlapping_failures(&failed, &self.confirmation_times)
            || count_servers(&failed) < 2 && !has_suspects()
        {
            return Vec::new();
        }
        let running = view.get_entries().iter().filter(|entry| entry.state != NodeState::Down);
        let is_awaited = |member: &&Member| self.confirmation_times.get(&member.id) < Some(&required_us);
        let awaited = Vec::from_iter(running.map(|entry| &*entry.member).filter(is_awaited));
        self.pacer.select_batch(now_us, local_id, &awaited)
    }
}
