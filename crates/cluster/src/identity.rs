//! The entries of the gossiped member list.

use foca::{Identity as _, State};
use framelog_protocol::{Member, NodeId};
use serde::{Deserialize, Serialize};

use crate::view::hash_node_id;

/// The number of parts in which two nodes compare their member lists.
pub(crate) const BUCKET_COUNT: usize = 32;

/// A node as gossip knows it. Of two identities of one node the higher `generation` wins. A node raises its generation
/// above any that it hears of, so a restart needs neither a clock nor a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub member: Member,
    pub generation: u32,
    pub is_draining: bool,
}

impl foca::Identity for Identity {
    type Addr = NodeId;

    fn renew(&self) -> Option<Self> {
        Some(Self { generation: self.generation.checked_add(1)?, ..*self })
    }

    fn addr(&self) -> NodeId {
        self.member.id.node_id
    }

    fn win_addr_conflict(&self, other: &Self) -> bool {
        (self.generation, self.member.id.boot_id) > (other.generation, other.member.id.boot_id)
    }
}

pub(crate) type Record = foca::Member<Identity>;

pub(crate) fn is_down(record: &Record) -> bool {
    record.state() == State::Down
}

pub(crate) fn get_bucket(identity: &Identity) -> usize {
    hash_node_id(identity.addr()) as usize % BUCKET_COUNT
}
