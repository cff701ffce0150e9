//! Who votes.

use framelog_protocol::{ServerId, Zone};
use serde::{Deserialize, Serialize};

use crate::ids::{DiskId, Position, RunId};

/// One run of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Peer {
    pub server_id: ServerId,
    pub zone: Zone,
    pub disk_id: DiskId,
    pub run_id: RunId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Configuration {
    /// Sorted.
    pub voters: Vec<Peer>,
    /// The previous voters during a joint consensus, and otherwise empty.
    pub outgoing_voters: Vec<Peer>,
    pub learners: Vec<Peer>,
}

impl Configuration {
    pub fn from_voters(mut voters: Vec<Peer>) -> Self {
        voters.sort_unstable();
        Self { voters, ..Self::default() }
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing_voters.is_empty()
    }

    /// Iterates over the sets of voters of which a decision needs a majority.
    pub fn iter_halves(&self) -> impl Iterator<Item = &[Peer]> {
        [&self.voters[..], &self.outgoing_voters].into_iter().filter(|half| !half.is_empty())
    }

    /// A voter of both halves appears twice.
    pub fn iter_voters(&self) -> impl Iterator<Item = &Peer> {
        self.voters.iter().chain(&self.outgoing_voters)
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = &Peer> {
        self.iter_voters().chain(&self.learners)
    }

    pub fn has_voter_on(&self, server_id: ServerId) -> bool {
        self.iter_voters().any(|voter| voter.server_id == server_id)
    }

    pub fn has_peer_on(&self, server_id: ServerId) -> bool {
        self.iter_peers().any(|peer| peer.server_id == server_id)
    }
}

/// A configuration, and the entry that has set it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct View {
    pub position: Position,
    pub configuration: Configuration,
}

impl View {
    pub fn is_later_than(&self, other: &Self) -> bool {
        self.position.get_commit_order() > other.position.get_commit_order()
    }
}
