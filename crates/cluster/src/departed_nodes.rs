//! The nodes that cannot answer a room's recovery, and so count as answers without a log. See
//! journal/recovery/members-that-never-answer.md.

use framelog_protocol::{NodeId, ServerId};

use crate::Cluster;

/// The nodes of forgotten and drained servers, and the threads that running servers no longer have.
#[derive(Debug, Default)]
pub struct DepartedNodes {
    /// Ordered by id. The threads of a listed server have departed from that index on.
    pub(crate) thread_counts: Vec<(ServerId, u16)>,
    pub(crate) forgotten_server_ids: Vec<ServerId>,
}

impl DepartedNodes {
    pub fn contains_node(&self, node_id: NodeId) -> bool {
        let search = self.thread_counts.binary_search_by_key(&node_id.server_id, |(server_id, _)| *server_id);
        search.is_ok_and(|index| node_id.thread_index >= self.thread_counts[index].1)
    }

    /// Returns whether `node_id` has departed by itself, and so has first handed over the rooms that others could take.
    pub fn has_node_left(&self, node_id: NodeId) -> bool {
        self.contains_node(node_id) && !self.forgotten_server_ids.contains(&node_id.server_id)
    }

    /// Removes the forgotten and drained servers whose ids run again.
    pub fn remove_returned_servers(&mut self, cluster: &Cluster) {
        self.thread_counts
            .retain(|(server_id, thread_count)| *thread_count > 0 || cluster.has_server_departed(*server_id));
    }
}
