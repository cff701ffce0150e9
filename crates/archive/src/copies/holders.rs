//! What the local node knows of a record's other copies.

use arrayvec::ArrayVec;
use framelog_protocol::{BootId, MemberId, NodeId};

pub(super) const MAX_HOLDER_COUNT: usize = 5;

/// Why one run of a node is believed to have a copy, from the weakest reason to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Evidence {
    /// The node has had a copy, or should have one.
    None,
    /// It had a replica of the room when that ended, or another holder has named it.
    Expected,
    Acknowledged,
    /// It has acknowledged an offer made after the local drain began, so its own drain can only have begun later.
    AcknowledgedInDrain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder {
    pub member_id: MemberId,
    pub evidence: Evidence,
    /// The node has reported that its copy is damaged or missing. It is set only while `evidence` is `None`.
    pub needs_copy: bool,
}

/// Rooms share copysets, so many records have an equal value, and a change of membership is judged once for all.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Holders {
    placement_key: u64,
    /// Ordered by node id, without the local node.
    holders: ArrayVec<Holder, MAX_HOLDER_COUNT>,
}

impl Holders {
    pub fn new(placement_key: u64) -> Self {
        Self { placement_key, holders: ArrayVec::new() }
    }

    /// Returns holders that are expected to have a copy, except those whose boot id is unknown.
    pub fn from_member_ids(placement_key: u64, member_ids: impl IntoIterator<Item = MemberId>) -> Self {
        let mut holders = Self::new(placement_key);
        for member_id in member_ids {
            let evidence = if member_id.boot_id == BootId::UNKNOWN { Evidence::None } else { Evidence::Expected };
            holders.set_evidence(member_id, evidence, |_| true);
        }
        holders
    }

    pub fn get_placement_key(&self) -> u64 {
        self.placement_key
    }

    pub fn iter_member_ids(&self) -> impl Iterator<Item = MemberId> {
        self.holders.iter().map(|holder| holder.member_id)
    }

    pub fn iter_node_ids(&self) -> impl Iterator<Item = NodeId> {
        self.iter_member_ids().map(|member_id| member_id.node_id)
    }

    /// Returns `None` unless some run of the node is listed. Evidence does not carry over to another run.
    pub fn get_evidence(&self, member_id: MemberId) -> Option<Evidence> {
        let holder = self.holders.iter().find(|holder| holder.member_id.node_id == member_id.node_id)?;
        Some(if holder.member_id == member_id { holder.evidence } else { Evidence::None })
    }

    /// Lists `member_id`. If the list is full, the holder with the weakest evidence is dropped, but none that
    /// `is_running` before all others. The acknowledgements of servers that have left would otherwise fill the list for good.
    pub fn set_evidence(&mut self, mut member_id: MemberId, evidence: Evidence, is_running: impl Fn(NodeId) -> bool) {
        let needs_copy = evidence == Evidence::None && self.needs_copy(member_id.node_id);
        if evidence == Evidence::None {
            member_id.boot_id = BootId::UNKNOWN;
        }
        self.retain_nodes(|node_id| node_id != member_id.node_id);
        if self.holders.is_full() {
            self.holders.sort_by_key(|holder| (is_running(holder.member_id.node_id), holder.evidence));
            self.holders.remove(0);
        }
        self.holders.push(Holder { member_id, evidence, needs_copy });
        self.holders.sort_unstable();
    }

    /// Notes that `node_id`, which is listed with [`Evidence::None`], has asked for a copy.
    pub fn set_copy_needed(&mut self, node_id: NodeId) {
        self.holders.iter_mut().for_each(|holder| holder.needs_copy |= holder.member_id.node_id == node_id);
    }

    pub fn needs_copy(&self, node_id: NodeId) -> bool {
        self.holders.iter().any(|holder| holder.needs_copy && holder.member_id.node_id == node_id)
    }

    pub fn retain_nodes(&mut self, is_retained: impl Fn(NodeId) -> bool) {
        self.holders.retain(|holder| is_retained(holder.member_id.node_id));
    }
}
