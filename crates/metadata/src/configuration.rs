//! Who votes.

use framelog_protocol::{ServerId, Zone};
use serde::{Deserialize, Serialize};

use crate::ids::{DiskId, LineageId, Position, RunId};

const MAX_SWEEP_COUNT: usize = 16;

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

    pub fn has_majority_zone(&self) -> bool {
        let count_voters = |half: &[Peer], zone| half.iter().filter(|voter| voter.zone == zone).count();
        self.iter_halves().any(|half| half.iter().any(|voter| 2 * count_voters(half, voter.zone) > half.len()))
    }

    pub fn has_voter_on(&self, server_id: ServerId) -> bool {
        self.iter_voters().any(|voter| voter.server_id == server_id)
    }

    pub fn has_peer_on(&self, server_id: ServerId) -> bool {
        self.iter_peers().any(|peer| peer.server_id == server_id)
    }
}

/// The start of a lineage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sweep {
    pub lineage_id: LineageId,
    /// The position of the view whose voters had lost their logs.
    pub base: Position,
}

/// A configuration, and the entry that has set it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct View {
    pub position: Position,
    pub configuration: Configuration,
    /// The latest sweeps that have led to it, oldest first.
    pub sweeps: Vec<Sweep>,
}

impl View {
    pub fn is_later_than(&self, other: &Self) -> bool {
        self.position.get_commit_order() > other.position.get_commit_order()
    }

    /// Returns whether this view comes from a sweep of voters that `other` has replaced. It then says nothing about the
    /// group of `other`, which may be intact. Of two views, at most one overlooks the other.
    pub fn overlooks(&self, other: &Self) -> bool {
        let find_fork = |view: &Self, other: &Self| {
            view.sweeps.iter().find(|sweep| !other.sweeps.contains(sweep)).map(|sweep| sweep.base.get_commit_order())
        };
        find_fork(self, other)
            .is_some_and(|base| base < find_fork(other, self).unwrap_or(other.position.get_commit_order()))
    }

    /// Returns `sweeps` after a sweep of this view.
    pub fn extend_sweeps(&self, lineage_id: LineageId) -> Vec<Sweep> {
        let kept_sweeps = &self.sweeps[self.sweeps.len().saturating_sub(MAX_SWEEP_COUNT - 1)..];
        [kept_sweeps, &[Sweep { lineage_id, base: self.position }]].concat()
    }
}
