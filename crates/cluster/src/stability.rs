//! Which nodes keep failing. Their replicas go to other nodes, if there are any, until they have been stable.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::{BootId, Member, NodeId};

use crate::NodeState;
use crate::copysets::is_in_other_zone;
use crate::view::{View, ViewEntry};

/// A node's failures are forgotten once it has had none for this long.
const STABLE_DURATION_US: u64 = 60_000_000;
/// A node without which rooms have two replicas in one zone is trusted again after this long. Its zone is not ready before.
const NEEDED_NODE_STABLE_DURATION_US: u64 = 20_000_000;
const UNSTABLE_FAILURE_COUNT: u32 = 3;
/// Failures this close together, as in a power loss, do not show which node is worse.
const COMMON_CAUSE_DURATION_US: u64 = 5_000_000;
/// A node that keeps failing gets no optional replica for this long, even if too many others fail for it to be unstable.
const CRASH_LOOP_TIMEOUT_US: u64 = 10_000_000;

/// One crash can show as both kinds, so they are counted apart.
#[derive(Default)]
struct Failures {
    restart_count: u32,
    outage_count: u32,
    first_us: u64,
    latest_us: u64,
    /// Since the latest failure, a room has found no other node in this one's zone, which it lacks.
    is_needed: bool,
}

impl Failures {
    fn are_repeated(&self) -> bool {
        self.restart_count.max(self.outage_count) >= UNSTABLE_FAILURE_COUNT
    }
}

/// The run of a node in the previous view.
struct Run {
    node_id: NodeId,
    /// The low bits of the boot id, or `None` if a restart is expected.
    boot_bits: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Stability {
    /// Ordered by node id.
    runs: Vec<Run>,
    failures: BTreeMap<NodeId, Failures>,
    unstable_nodes: BTreeSet<NodeId>,
}

impl Stability {
    pub fn is_unstable(&self, node_id: NodeId) -> bool {
        self.unstable_nodes.contains(&node_id)
    }

    pub fn is_in_crash_loop(&self, now_us: u64, node_id: NodeId) -> bool {
        let failures = self.failures.get(&node_id).filter(|failures| failures.are_repeated());
        failures.is_some_and(|failures| now_us < failures.latest_us + CRASH_LOOP_TIMEOUT_US)
    }

    /// Returns the time since the first failure of an unstable node, and 0 for any other.
    pub fn get_failing_duration_us(&self, now_us: u64, node_id: NodeId) -> u64 {
        let failures = self.failures.get(&node_id).filter(|_| self.is_unstable(node_id));
        failures.map_or(0, |failures| now_us.saturating_sub(failures.first_us))
    }

    /// Returns the share of the alive nodes that are stable.
    pub fn get_stable_share(&self, view: &View) -> f32 {
        let entries = self.unstable_nodes.iter().filter_map(|node_id| view.get_entry(*node_id));
        let unstable_count = entries.filter(|entry| entry.state == NodeState::Alive).count();
        1.0 - unstable_count as f32 / view.iter_alive().len().max(unstable_count + 1) as f32
    }

    /// Notes that a room on `members` has found no node in a further zone.
    pub fn record_missing_zone(&mut self, view: &View, members: &[Member]) {
        for (node_id, failures) in &mut self.failures {
            failures.is_needed |=
                view.get_entry(*node_id).is_some_and(|entry| is_in_other_zone(&entry.member, members));
        }
    }

    pub fn record_outage(&mut self, now_us: u64, node_id: NodeId) {
        self.record_failure(now_us, node_id).outage_count += 1;
    }

    /// Counts the nodes that have restarted without a drain since the previous call.
    pub fn record_restarts(&mut self, now_us: u64, view: &View) {
        let runs = view.get_entries().iter().map(|entry| {
            let (id, has_drained) = (entry.member.id, entry.state != NodeState::Alive && !entry.has_failed);
            let is_restart_expected = has_drained || id.boot_id == BootId::UNKNOWN;
            Run { node_id: id.node_id, boot_bits: (!is_restart_expected).then_some(id.boot_id.0 as u32) }
        });
        for run in std::mem::replace(&mut self.runs, runs.collect()) {
            if let (Some(boot_bits), Some(entry)) = (run.boot_bits, view.get_entry(run.node_id))
                && entry.member.id.boot_id.0 as u32 != boot_bits
            {
                self.record_failure(now_us, run.node_id).restart_count += 1;
            }
        }
    }

    fn record_failure(&mut self, now_us: u64, node_id: NodeId) -> &mut Failures {
        let failures = self.failures.entry(node_id).or_insert(Failures { first_us: now_us, ..Failures::default() });
        (failures.latest_us, failures.is_needed) = (now_us, false);
        failures
    }

    /// Nodes count as unstable only while they are the exception: the others must be able to carry all rooms. If too
    /// many have failed, those that have run for the longest since are trusted first.
    pub fn advance(&mut self, now_us: u64, view: &View) {
        self.failures.retain(|_, failures| now_us < failures.latest_us + STABLE_DURATION_US);
        let failing = self.failures.iter().filter(|(_, failures)| failures.are_repeated());
        let mut failure_times_us =
            BTreeMap::from_iter(failing.map(|(node_id, failures)| (*node_id, failures.latest_us)));
        while let Some(&oldest_us) = failure_times_us.values().min() {
            let alive = view.iter_alive().map(|member| member.id.node_id);
            let stable_count = count_servers(alive.filter(|node_id| !failure_times_us.contains_key(node_id)));
            if stable_count >= (2 * count_servers(failure_times_us.keys().copied())).max(3) {
                break;
            }
            failure_times_us.retain(|_, latest_us| *latest_us > oldest_us + COMMON_CAUSE_DURATION_US);
        }
        if !failure_times_us.is_empty() {
            let stable = view.iter_alive().filter(|member| !failure_times_us.contains_key(&member.id.node_id));
            let stable_zones = BTreeSet::from_iter(stable.map(|member| member.zone));
            let is_needed = |entry: &ViewEntry| {
                let is_only_choice = stable_zones.len() < 3 && !stable_zones.contains(&entry.member.zone);
                entry.state == NodeState::Alive && (is_only_choice || self.failures[&entry.member.id.node_id].is_needed)
            };
            failure_times_us.retain(|node_id, latest_us| {
                now_us < *latest_us + NEEDED_NODE_STABLE_DURATION_US || !view.get_entry(*node_id).is_some_and(is_needed)
            });
        }
        let node_ids = BTreeSet::from_iter(failure_times_us.into_keys());
        for node_id in node_ids.difference(&self.unstable_nodes) {
            tracing::warn!(%node_id, "a node keeps failing, and gets no rooms until it has been stable for 20 to 60 s");
        }
        self.unstable_nodes = node_ids;
    }
}

fn count_servers(node_ids: impl Iterator<Item = NodeId>) -> usize {
    BTreeSet::from_iter(node_ids.map(|node_id| node_id.server_id)).len()
}
