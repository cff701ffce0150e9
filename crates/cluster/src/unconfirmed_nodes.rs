//! The nodes that have neither confirmed their publications nor handed their rooms over. Any of them may have the last
//! copy of a room that no owner lists, so no room is denied until each has confirmed, or all its rooms have expired.
//!
//! Gossip does not tell a new node of those that are down. The table therefore travels with the confirmations, and is
//! kept in the member file.

use std::collections::BTreeMap;
use std::ops::Bound;

use framelog_protocol::{BootId, MAX_JOIN_TIMEOUT_MS, MAX_MATCH_DURATION_S, NodeId};
use serde::{Deserialize, Serialize};

use crate::NodeState;
use crate::departures::Departures;
use crate::view::{View, hash_node_id};

const SECOND_US: i64 = 1_000_000;
/// How long a room without a leader is kept before its retention would begin.
const MAX_PAUSE_DURATION_US: i64 = 900 * SECOND_US;
/// How long a room can be live. Only two servers together can keep it running behind a partition.
const MAX_LIVE_DURATION_US: i64 = (MAX_JOIN_TIMEOUT_MS / 1000 + MAX_MATCH_DURATION_S) as i64 * SECOND_US;
/// How long a minority creates rooms. Beyond that, the majority could never tell that they have all expired.
pub(crate) const MINORITY_CREATION_DURATION_S: u32 = 1800;
const MINORITY_CREATION_DURATION_US: i64 = MINORITY_CREATION_DURATION_S as i64 * SECOND_US;
/// How much later than the majority a minority may notice a partition.
const DETECTION_MARGIN_US: i64 = 300 * SECOND_US;
const MAX_PAGE_LENGTH: usize = 24;

/// Nodes in the order of their ids, each with the seconds for which it has been unconfirmed, and its generation.
pub(crate) type NodeAges = Vec<(NodeId, u32, u32)>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PageRequest {
    /// The page is empty if the receiver lists the same nodes as the sender.
    table_hash: u64,
    pub previous_node_id: Option<NodeId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Page {
    pub ages: NodeAges,
}

impl Page {
    /// Returns the last node if another page may follow.
    pub fn get_continuation(&self) -> Option<NodeId> {
        Some(self.ages.get(MAX_PAGE_LENGTH - 1)?.0)
    }
}

#[derive(Clone, Copy)]
struct Absence {
    /// When the node last failed or missed a round. A negative time precedes the start of the local clock.
    since_us: i64,
    /// Only a handover at a higher generation covers the node's rooms.
    generation: u32,
}

pub(crate) struct UnconfirmedNodes {
    retention_us: i64,
    absences: BTreeMap<NodeId, Absence>,
}

fn is_running(view: &View, node_id: NodeId) -> bool {
    view.get_entry(node_id).is_some_and(|entry| entry.state != NodeState::Down)
}

impl UnconfirmedNodes {
    pub fn new(retention_us: u64) -> Self {
        Self { retention_us: retention_us as i64, absences: BTreeMap::new() }
    }

    /// Returns whether a room whose retention has not ended may be on unconfirmed nodes only.
    pub fn may_hold_rooms(&self, now_us: u64) -> bool {
        let server_ids = || self.absences.keys().map(|node_id| node_id.server_id);
        let oldest_us = now_us as i64 - MAX_PAUSE_DURATION_US - self.retention_us;
        server_ids().next() != server_ids().next_back()
            || self.absences.values().any(|absence| absence.since_us > oldest_us)
    }

    /// Returns whether the node does not run, and has handed its rooms over or outlived them.
    pub fn has_departed(&self, view: &View, node_id: NodeId) -> bool {
        view.get_entry(node_id).is_none_or(|entry| entry.has_handed_over) && !self.absences.contains_key(&node_id)
    }

    fn get_room_lifetime_us(&self) -> i64 {
        MAX_LIVE_DURATION_US + MAX_PAUSE_DURATION_US + self.retention_us
    }

    /// Returns whether the node may hold a room from before its failure. A minority binds no key after that.
    pub fn may_hold_keys(&self, now_us: u64, node_id: NodeId) -> bool {
        let oldest_us = now_us as i64 - self.get_room_lifetime_us();
        self.absences.get(&node_id).is_some_and(|absence| absence.since_us > oldest_us)
    }

    pub fn remove_node(&mut self, node_id: NodeId) {
        self.absences.remove(&node_id);
    }

    pub fn has_running_nodes(&self, view: &View) -> bool {
        self.absences.keys().any(|node_id| is_running(view, *node_id))
    }

    /// Iterates over the nodes that are not running, each with its generation.
    pub fn iter_absent_nodes(&self, view: &View) -> impl Iterator<Item = (NodeId, u32)> {
        self.iter_ages(0, view, None).map(|(node_id, _, generation)| (node_id, generation))
    }

    pub fn insert_node(&mut self, node_id: NodeId, since_us: i64, generation: u32) {
        let absence = self.absences.entry(node_id).or_insert(Absence { since_us, generation });
        *absence = Absence { since_us: since_us.max(absence.since_us), generation: generation.max(absence.generation) };
    }

    /// Notes a confirmation that was given after `requested_us`. Returns whether that has removed the node.
    pub fn confirm_node(&mut self, node_id: NodeId, requested_us: u64) -> bool {
        self.absences.get(&node_id).is_some_and(|absence| absence.since_us <= requested_us as i64)
            && self.absences.remove(&node_id).is_some()
    }

    /// Adds the nodes that have gone missing, and removes those that have handed over or whose rooms have all expired.
    /// A missing majority creates rooms without end, so a minority lets none expire.
    pub fn handle_view(&mut self, now_us: u64, view: &View, departures: &Departures, is_established: bool) {
        for entry in view.get_entries().iter().filter(|entry| entry.is_missing()) {
            let node_id = entry.member.id.node_id;
            // Gossip spreads the members of another node's old disk.
            let is_outdated = is_established
                && entry.member.id.boot_id == BootId::UNKNOWN
                && departures.has_later_failure(node_id, entry.generation);
            match entry.down_since_us.get().filter(|_| entry.is_voter && !is_outdated) {
                Some(down_since_us) => self.insert_node(node_id, down_since_us as i64, entry.generation),
                None if self.absences.contains_key(&node_id) => self.insert_node(node_id, i64::MIN, entry.generation),
                None => {}
            }
        }
        let oldest_us =
            now_us as i64 - MINORITY_CREATION_DURATION_US - DETECTION_MARGIN_US - self.get_room_lifetime_us();
        self.absences.retain(|node_id, absence| {
            (absence.since_us > oldest_us || !view.has_majority)
                && (is_running(view, *node_id) || !departures.has_later_handover(*node_id, absence.generation))
        });
    }

    /// Adds what another node or an earlier run has listed. A running node is asked for its own confirmation.
    pub fn insert_ages(&mut self, now_us: u64, view: &View, ages: NodeAges) {
        for (node_id, age_s, generation) in ages {
            let has_handed_over =
                view.get_entry(node_id).is_some_and(|entry| entry.has_handed_over && entry.generation >= generation);
            if !has_handed_over && !is_running(view, node_id) {
                self.insert_node(node_id, now_us as i64 - i64::from(age_s) * SECOND_US, generation);
            }
        }
    }

    /// Iterates over the nodes after `previous_node_id` that are not running, with their ages at `time_us`.
    pub fn iter_ages(
        &self,
        time_us: u64,
        view: &View,
        previous_node_id: Option<NodeId>,
    ) -> impl Iterator<Item = (NodeId, u32, u32)> {
        let nodes = self.absences.range((previous_node_id.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        nodes.filter(|(node_id, _)| !is_running(view, **node_id)).map(move |(node_id, absence)| {
            (*node_id, ((time_us as i64 - absence.since_us).max(0) / SECOND_US) as u32, absence.generation)
        })
    }

    fn compute_table_hash(&self, view: &View) -> u64 {
        let hashes =
            self.iter_absent_nodes(view).map(|(node_id, generation)| hash_node_id(node_id) ^ u64::from(generation));
        hashes.fold(0, u64::wrapping_add)
    }

    pub fn build_first_page_request(&self, view: &View) -> PageRequest {
        PageRequest { table_hash: self.compute_table_hash(view), previous_node_id: None }
    }

    pub fn build_page(&self, now_us: u64, view: &View, request: PageRequest) -> Page {
        let length = if request.table_hash == self.compute_table_hash(view) { 0 } else { MAX_PAGE_LENGTH };
        let nodes = self.iter_ages(now_us, view, request.previous_node_id).take(length);
        Page { ages: nodes.collect() }
    }
}
