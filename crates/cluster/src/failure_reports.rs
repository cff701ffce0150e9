//! Which failed nodes the other nodes still await. A node that has just started cannot tell an old failure from a new
//! one, or its own first start from the loss of its disk. The nodes that have been running can.

use std::collections::BTreeMap;

use framelog_protocol::{Member, MemberId, NodeId};
use serde::{Deserialize, Serialize};

use crate::view::{View, ViewEntry};
use crate::{BatchPacer, NodeState};

/// The most failed nodes that a report names.
pub(crate) const MAX_FAILED_NODE_COUNT: usize = 48;
const REQUEST_INTERVAL_US: u64 = 1_000_000;

/// Whether a node knows which failed nodes must still be awaited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FailureKnowledge {
    /// It has finished no round, or has started close to the failures.
    Incomplete,
    Complete,
}

struct Report {
    requested_us: u64,
    /// `None` if the sender's knowledge is incomplete.
    awaited_ids: Option<Vec<NodeId>>,
}

#[derive(Default)]
pub(crate) struct FailureReports {
    reports: BTreeMap<MemberId, Report>,
    next_request_us: u64,
}

fn iter_running_members(view: &View) -> impl Iterator<Item = &Member> + Clone {
    view.get_entries().iter().filter(|entry| entry.state != NodeState::Down).map(|entry| &*entry.member)
}

impl FailureReports {
    /// Takes in a confirmation. Its sender listed the same running nodes as the local node at `requested_us` or later.
    pub fn insert_report(&mut self, sender_id: MemberId, requested_us: u64, awaited_ids: Option<Vec<NodeId>>) {
        if self.reports.get(&sender_id).is_none_or(|known| known.requested_us <= requested_us) {
            self.reports.insert(sender_id, Report { requested_us, awaited_ids });
        }
    }

    /// Returns whether all running nodes have reported since `failed` went missing, and those that know await it no more.
    pub fn is_released(&self, view: &View, failed: &ViewEntry) -> bool {
        let mut reports = iter_running_members(view).map(|member| self.reports.get(&member.id));
        let omits_node =
            |ids: &Vec<NodeId>| ids.len() < MAX_FAILED_NODE_COUNT && !ids.contains(&failed.member.id.node_id);
        let agrees = |report: &Report| {
            Some(report.requested_us) >= failed.down_since_us.get()
                && report.awaited_ids.as_ref().is_none_or(omits_node)
        };
        reports.clone().all(|report| report.is_some_and(agrees))
            && reports.any(|report| report.is_some_and(|report| report.awaited_ids.is_some()))
    }

    /// Returns the nodes to ask now: those with the oldest reports.
    pub fn poll_batch(&mut self, now_us: u64, local_id: MemberId, view: &View) -> Vec<Member> {
        if now_us < self.next_request_us {
            return Vec::new();
        }
        self.next_request_us = now_us + REQUEST_INTERVAL_US;
        let mut members = Vec::from_iter(iter_running_members(view));
        let get_request_time = |member: &Member| self.reports.get(&member.id).map(|report| report.requested_us);
        members.sort_by_cached_key(|member| (get_request_time(member), member.id <= local_id));
        members.into_iter().take(BatchPacer::MAX_BATCH_SIZE).copied().collect()
    }
}
