//! How each node last left the cluster: with a handover, or without one.
//!
//! Gossip forgets a node that is down, and does not tell new nodes of it. This table is stored in the member file and
//! repaired by anti-entropy, so a handover refutes every older record of its node, however late that turns up. Entries are
//! ordered by gossip generation, and a node that starts again is told to raise its generation above its entry.

use std::collections::BTreeMap;

use framelog_protocol::{NodeId, RoomId};
use serde::{Deserialize, Serialize};

use crate::identity::{BUCKET_COUNT, get_bucket};
use crate::view::{View, ViewEntry, has_node_tag, hash_node_id, mix_bits};

/// A full bucket drops its oldest entry. An old record of that node then counts as a failure.
const MAX_BUCKET_LENGTH: usize = 256;
/// An entry takes up to 19 bytes.
pub(crate) const MAX_PAGE_LENGTH: usize = 56;

pub(crate) type BucketHashes = [u32; BUCKET_COUNT];

/// The greater of two departures of a node is the later one. At equal generations, that is the failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Departure {
    pub generation: u32,
    /// The node left without a handover, so it may hold rooms.
    pub has_failed: bool,
    /// A logical clock over all departures, by which all nodes drop the same entries.
    sequence: u32,
}

impl Departure {
    fn compute_hash(self, node_id: NodeId) -> u32 {
        mix_bits(hash_node_id(node_id) ^ u64::from(self.generation) << 1 ^ u64::from(self.has_failed)) as u32
    }
}

#[derive(Default)]
pub(crate) struct Departures {
    buckets: [BTreeMap<NodeId, Departure>; BUCKET_COUNT],
    bucket_hashes: BucketHashes,
    latest_sequence: u32,
}

impl Departures {
    pub fn get_departure(&self, node_id: NodeId) -> Option<Departure> {
        self.buckets[get_bucket(node_id)].get(&node_id).copied()
    }

    /// Returns whether the node has handed over after it had `generation`, and is not known to have failed since.
    pub fn has_later_handover(&self, node_id: NodeId, generation: u32) -> bool {
        self.get_departure(node_id).is_some_and(|departure| !departure.has_failed && departure.generation > generation)
    }

    /// Returns whether the node has failed at `generation` or later, and is not known to have handed over since.
    pub fn has_later_failure(&self, node_id: NodeId, generation: u32) -> bool {
        self.get_departure(node_id).is_some_and(|departure| departure.has_failed && departure.generation >= generation)
    }

    /// Returns whether the id is that of a node that has failed and not returned. With a second such server, it can create
    /// rooms behind a partition of any duration.
    pub fn may_have_minted(&self, view: &View, room_id: RoomId) -> bool {
        let is_absent = |node_id| view.get_entry(node_id).is_none_or(ViewEntry::is_missing);
        let failed_ids =
            || self.iter_entries().filter(|(_, departure)| departure.has_failed).map(|(node_id, _)| node_id);
        failed_ids().find(|node_id| has_node_tag(room_id, *node_id) && is_absent(*node_id)).is_some_and(|creator_id| {
            failed_ids().any(|node_id| node_id.server_id != creator_id.server_id && is_absent(node_id))
        })
    }

    pub fn get_bucket_hashes(&self) -> &BucketHashes {
        &self.bucket_hashes
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (NodeId, Departure)> {
        self.buckets.iter().flatten().map(|(node_id, departure)| (*node_id, *departure))
    }

    /// Returns the entries of the buckets whose hashes differ from `other_hashes`.
    pub fn list_differing_entries(&self, other_hashes: &BucketHashes) -> Vec<(NodeId, Departure)> {
        let indices = (0..BUCKET_COUNT).filter(|index| self.bucket_hashes[*index] != other_hashes[*index]);
        indices.flat_map(|index| &self.buckets[index]).map(|(node_id, departure)| (*node_id, *departure)).collect()
    }

    /// Adds a departure that the local node has observed, unless it knows that one or a later one.
    pub fn record_departure(&mut self, node_id: NodeId, generation: u32, has_failed: bool) {
        let known = self.get_departure(node_id);
        if known.is_none_or(|known| (known.generation, known.has_failed) < (generation, has_failed)) {
            let sequence = self.latest_sequence.saturating_add(1);
            self.merge_entries([(node_id, Departure { generation, has_failed, sequence })]);
        }
    }

    /// Adds what another node or an earlier run has listed. Returns whether any departure was new.
    pub fn merge_entries(&mut self, entries: impl IntoIterator<Item = (NodeId, Departure)>) -> bool {
        let earlier_hashes = self.bucket_hashes;
        for (node_id, departure) in entries {
            let index = get_bucket(node_id);
            let (bucket, hash) = (&mut self.buckets[index], &mut self.bucket_hashes[index]);
            if bucket.get(&node_id).is_some_and(|known| *known >= departure) {
                continue;
            }
            self.latest_sequence = self.latest_sequence.max(departure.sequence);
            *hash ^= departure.compute_hash(node_id);
            *hash ^= bucket.insert(node_id, departure).map_or(0, |replaced| replaced.compute_hash(node_id));
            if bucket.len() > MAX_BUCKET_LENGTH
                && let Some((&oldest_id, &oldest)) = bucket.iter().min_by_key(|(_, departure)| departure.sequence)
            {
                bucket.remove(&oldest_id);
                *hash ^= oldest.compute_hash(oldest_id);
            }
        }
        self.bucket_hashes != earlier_hashes
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::ServerId;

    use super::*;

    fn build_node_id(server_id: u32) -> NodeId {
        NodeId { server_id: ServerId(server_id), thread_index: 0 }
    }

    fn pull_entries(receiver: &mut Departures, sender: &Departures) -> bool {
        receiver.merge_entries(sender.list_differing_entries(receiver.get_bucket_hashes()))
    }

    #[test]
    fn a_handover_refutes_only_earlier_generations_until_a_later_failure() {
        let (mut departures, node_id) = (Departures::default(), build_node_id(1));
        departures.record_departure(node_id, 5, false);
        departures.record_departure(node_id, 4, true);
        assert_eq!([4, 5].map(|generation| departures.has_later_handover(node_id, generation)), [true, false]);
        departures.record_departure(node_id, 5, true);
        departures.record_departure(node_id, 5, false);
        assert!(!departures.has_later_handover(node_id, 0) && departures.has_later_failure(node_id, 5));
    }

    #[test]
    fn full_tables_converge_and_keep_the_latest_departures() {
        let (mut current, mut outdated) = (Departures::default(), Departures::default());
        for server_id in (0..20_000).rev() {
            current.record_departure(build_node_id(server_id), 2, false);
            if server_id >= 15_000 {
                outdated.record_departure(build_node_id(server_id), 2, false);
            }
        }
        assert!(!pull_entries(&mut current, &outdated));
        assert!(pull_entries(&mut outdated, &current));
        assert_eq!(outdated.list_differing_entries(current.get_bucket_hashes()), []);
        assert_eq!(outdated.iter_entries().count(), BUCKET_COUNT * MAX_BUCKET_LENGTH);
        assert!((0..5000).all(|server_id| outdated.has_later_handover(build_node_id(server_id), 0)));
    }
}
