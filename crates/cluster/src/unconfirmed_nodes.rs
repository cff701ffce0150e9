//! The nodes that have neither confirmed their publications nor handed their rooms over. Any of them may have the last
//! copy of a room that no owner lists, so no room is denied until each has confirmed, or all its rooms have expired.
//!
//! Gossip does not tell a new node of those that are down. The table therefore travels with the confirmations, and is
//! kept in the member file.

use std::collections::BTreeMap;
use std::ops::Bound;

use framelog_protocol::{MAX_JOIN_TIMEOUT_MS, MAX_MATCH_DURATION_S, NodeId};
use serde::{Deserialize, Serialize};

use crate::NodeState;
use crate::view::{View, ViewEntry, hash_node_id};

const SECOND_US: i64 = 1_000_000;
/// How long a room without a leader is kept before its retention would begin.
const MAX_PAUSE_DURATION_US: i64 = 900 * SECOND_US;
/// How long a room can be live. Only two servers together can keep it running behind a partition.
const MAX_LIVE_DURATION_US: i64 = (MAX_JOIN_TIMEOUT_MS / 1000 + MAX_MATCH_DURATION_S) as i64 * SECOND_US;
const MAX_PAGE_LENGTH: usize = 24;

/// Nodes in the order of their ids, each with the seconds for which it has been unconfirmed.
pub(crate) type NodeAges = Vec<(NodeId, u32)>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PageRequest {
    /// The page is empty if the receiver lists the same nodes as the sender.
    table_hash: u64,
    pub previous_node_id: Option<NodeId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Page(NodeAges);

impl Page {
    /// Returns the last node if another page may follow.
    pub fn get_continuation(&self) -> Option<NodeId> {
        Some(self.0.get(MAX_PAGE_LENGTH - 1)?.0)
    }

    pub fn into_ages(self) -> NodeAges {
        self.0
    }
}

pub(crate) struct UnconfirmedNodes {
    retention_us: i64,
    /// When each node last failed or missed a round. A negative time precedes the start of the local clock.
    since_us: BTreeMap<NodeId, i64>,
}

fn is_running(view: &View, node_id: NodeId) -> bool {
    view.get_entry(node_id).is_some_and(|entry| entry.state != NodeState::Down)
}

impl UnconfirmedNodes {
    pub fn new(retention_us: u64) -> Self {
        Self { retention_us: retention_us as i64, since_us: BTreeMap::new() }
    }

    /// Returns whether a room whose retention has not ended may be on unconfirmed nodes only.
    pub fn may_hold_rooms(&self, now_us: u64) -> bool {
        let server_ids = || self.since_us.keys().map(|node_id| node_id.server_id);
        let oldest_us = now_us as i64 - MAX_PAUSE_DURATION_US - self.retention_us;
        server_ids().next() != server_ids().next_back() || self.since_us.values().any(|since_us| *since_us > oldest_us)
    }

    /// Returns whether the node does not run, and has handed its rooms over or outlived them.
    pub fn has_departed(&self, view: &View, node_id: NodeId) -> bool {
        view.get_entry(node_id).is_none_or(|entry| entry.has_handed_over) && !self.since_us.contains_key(&node_id)
    }

    pub fn has_running_nodes(&self, view: &View) -> bool {
        self.since_us.keys().any(|node_id| is_running(view, *node_id))
    }

    pub fn insert_node(&mut self, node_id: NodeId, since_us: i64) {
        let stored_us = self.since_us.entry(node_id).or_insert(since_us);
        *stored_us = since_us.max(*stored_us);
    }

    /// Notes a confirmation that was given after `requested_us`. Returns whether that has removed the node.
    pub fn confirm_node(&mut self, node_id: NodeId, requested_us: u64) -> bool {
        self.since_us.get(&node_id).is_some_and(|since_us| *since_us <= requested_us as i64)
            && self.since_us.remove(&node_id).is_some()
    }

    /// Adds the nodes that are down, and removes those that have handed over or whose rooms have all expired.
    pub fn handle_view(&mut self, now_us: u64, view: &View) {
        for entry in view.get_entries() {
            match entry.down_since_us {
                Some(_) if entry.has_handed_over => _ = self.since_us.remove(&entry.member.id.node_id),
                Some(down_since_us) => self.insert_node(entry.member.id.node_id, down_since_us as i64),
                None => {}
            }
        }
        let oldest_us = now_us as i64 - MAX_LIVE_DURATION_US - MAX_PAUSE_DURATION_US - self.retention_us;
        self.since_us.retain(|_, since_us| *since_us > oldest_us);
    }

    /// Adds what another node or an earlier run has listed. A running node is asked for its own confirmation.
    pub fn insert_ages(&mut self, now_us: u64, view: &View, ages: NodeAges) {
        let is_absent = |entry: &ViewEntry| entry.state == NodeState::Down && !entry.has_handed_over;
        for (node_id, age_s) in ages.into_iter().filter(|(node_id, _)| view.get_entry(*node_id).is_none_or(is_absent)) {
            self.insert_node(node_id, now_us as i64 - i64::from(age_s) * SECOND_US);
        }
    }

    /// Iterates over the nodes after `previous_node_id` that are not running, with their ages at `time_us`.
    pub fn iter_ages(
        &self,
        time_us: u64,
        view: &View,
        previous_node_id: Option<NodeId>,
    ) -> impl Iterator<Item = (NodeId, u32)> {
        let nodes = self.since_us.range((previous_node_id.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        nodes
            .filter(|(node_id, _)| !is_running(view, **node_id))
            .map(move |(node_id, since_us)| (*node_id, ((time_us as i64 - since_us).max(0) / SECOND_US) as u32))
    }

    fn compute_table_hash(&self, view: &View) -> u64 {
        self.iter_ages(0, view, None).fold(0, |sum, (node_id, _)| sum.wrapping_add(hash_node_id(node_id)))
    }

    pub fn build_first_page_request(&self, view: &View) -> PageRequest {
        PageRequest { table_hash: self.compute_table_hash(view), previous_node_id: None }
    }

    pub fn build_page(&self, now_us: u64, view: &View, request: PageRequest) -> Page {
        let length = if request.table_hash == self.compute_table_hash(view) { 0 } else { MAX_PAGE_LENGTH };
        Page(self.iter_ages(now_us, view, request.previous_node_id).take(length).collect())
    }
}
