//! The entries of the gossiped member list.

use std::sync::Arc;

use foca::State;
use framelog_protocol::{Member, NodeId};
use serde::{Deserialize, Serialize};

use crate::view::hash_node_id;

/// The number of parts in which two nodes compare their member lists.
pub(crate) const BUCKET_COUNT: usize = 32;

/// A drain takes one generation and its handover another. A new run skips them, in case nobody near it has heard of them.
pub(crate) const DRAIN_GENERATION_COUNT: u32 = 2;

/// A node as gossip knows it. Of two identities of one node the higher `generation` wins. A node raises its generation
/// above any that it hears of, so a restart needs neither a clock nor a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "IdentityFields", into = "IdentityFields")]
pub(crate) struct Identity {
    /// That of `member`. `foca` scans its list by this field for every update.
    node_id: NodeId,
    /// Shared with the view, so that a node stores each member once.
    pub member: Arc<Member>,
    pub generation: u32,
    pub phase: Phase,
    /// That of its server in this run.
    pub thread_count: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Phase {
    Serving,
    Draining,
    /// Other nodes have acknowledged all of its rooms and results.
    HandedOver,
}

/// The wire form of an [`Identity`]: `member`, `generation`, `phase` and `thread_count`.
type IdentityFields = (Member, u32, Phase, u16);

impl From<IdentityFields> for Identity {
    fn from((member, generation, phase, thread_count): IdentityFields) -> Self {
        Self { node_id: member.id.node_id, member: Arc::new(member), generation, phase, thread_count }
    }
}

impl From<Identity> for IdentityFields {
    fn from(identity: Identity) -> Self {
        (*identity.member, identity.generation, identity.phase, identity.thread_count)
    }
}

impl Identity {
    /// Returns the identity with which `member` starts.
    pub fn new(member: Member, thread_count: u16) -> Self {
        Self::from((member, 0, Phase::Serving, thread_count))
    }

    pub fn with_phase(&self, phase: Phase) -> Self {
        Self { phase, ..self.clone() }
    }

    pub fn with_generation(&self, generation: u32) -> Self {
        Self { generation, ..self.clone() }
    }
}

impl foca::Identity for Identity {
    type Addr = NodeId;

    fn renew(&self) -> Option<Self> {
        Some(self.with_generation(self.generation.checked_add(1)?))
    }

    fn addr(&self) -> NodeId {
        self.node_id
    }

    fn win_addr_conflict(&self, other: &Self) -> bool {
        (self.generation, self.member.id.boot_id) > (other.generation, other.member.id.boot_id)
    }
}

pub(crate) type Record = foca::Member<Identity>;

pub(crate) fn is_down(record: &Record) -> bool {
    record.state() == State::Down
}

pub(crate) fn get_bucket(node_id: NodeId) -> usize {
    hash_node_id(node_id) as usize % BUCKET_COUNT
}
