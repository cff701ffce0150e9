//! The stable prefix: the committed entries that no recovery discards.
//!
//! A recovery from two logs, one of them old, keeps only what one of those logs or a witness has. So an entry is stable
//! once all three nodes hold it or a witness has acknowledged it. See journal/stable-prefix.md.

use framelog_protocol::Member;

use super::{Replica, RoleState};
use crate::Host;
use crate::record::{write_entries, write_stable_length};

impl Replica {
    /// Returns the number of entries known to be stable, which is at most the commit length. A restart resets it to
    /// what the WAL records. Otherwise it decreases only outside the fault model, or after a release without a witness.
    #[inline]
    pub fn get_stable_length(&self) -> u32 {
        self.stable_length
    }

    /// Like [`Self::get_stable_length`], but a leader counts only what a peer knows to be stable too.
    pub fn get_shared_stable_length(&self) -> u32 {
        let RoleState::Leader(leader) = &self.role else { return self.stable_length };
        leader.peers.iter().map(|peer| peer.acknowledged_stable_length.min(self.stable_length)).max().unwrap_or(0)
    }

    /// Reports that a witness has acknowledged the first `length` committed entries, or that no witness can. Returns
    /// whether the stable prefix grew.
    #[inline]
    pub fn mark_stable(&mut self, length: u32) -> bool {
        let old_length = self.stable_length;
        self.stable_length = old_length.max(length.min(self.commit_length));
        self.stable_length > old_length
    }

    /// Has a leader send its commit and stable lengths at once. Otherwise they wait for an entry or a retransmission.
    pub fn announce_lengths(&mut self) {
        let RoleState::Leader(leader) = &mut self.role else { return };
        let peers = leader.peers.iter_mut().filter(|peer| peer.matched_length == self.log.get_length());
        peers.for_each(|peer| peer.request_append());
    }

    /// Has the stable length and the commit length survive a restart.
    pub fn write_stable_length(&self, host: &mut impl Host) {
        if self.commit_length > self.stable_length {
            // Only a record of entries has a commit length.
            write_entries(&self.log.get_segment(self.commit_length - 1, self.commit_length), host);
        }
        write_stable_length(self.log.get_position(self.stable_length), host);
    }

    /// Has a leader extend the stable prefix to what all three nodes hold, under any boot. During a move those are the
    /// outgoing nodes, two of which could recover the room in the previous configuration.
    #[inline]
    pub(super) fn count_stable_copies(&mut self) {
        let RoleState::Leader(leader) = &self.role else { return };
        let local_length = self.storage.get_durable_length();
        let length = if leader.needs_administration {
            let get_node_length = |voter: &Member| {
                let peers = leader.peers.iter().map(|peer| (&peer.member, peer.matched_length));
                let copies = peers.chain([(leader.get_local(), local_length)]);
                copies.filter(|(member, _)| member.id.node_id == voter.id.node_id).map(|(_, length)| length).max()
            };
            self.log.get_configuration().and_then(|voters| voters.get_halves()[0].iter().map(get_node_length).min()?)
        } else {
            leader.peers.iter().map(|peer| peer.matched_length.min(local_length)).min()
        };
        self.mark_stable(length.unwrap_or(0));
    }
}
