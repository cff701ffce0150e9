//! A prefix that a player has proven to be committed. No log without it is elected.
//!
//! Elections ensure that by themselves, unless a voter was restored from a memory snapshot and has forgotten entries.

use super::Replica;
use crate::Host;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ProvenPrefix {
    pub length: u32,
    pub chain_hash: u64,
    /// The committed epoch of the replica that sent the prefix to the player, or 0 if that is unknown.
    pub epoch: u64,
}

impl Replica {
    /// Returns whether the log lacks `prefix`, and has not yet committed other entries up to its end. It returns false for
    /// a `prefix` from before a committed recovery from restarts, which may be of a history that the room has already left.
    pub fn lacks_prefix(&self, prefix: ProvenPrefix) -> bool {
        prefix.length > self.commit_length
            && self.log.get_hash(prefix.length) != Some(prefix.chain_hash)
            && !self.is_obsolete_log(prefix.epoch)
    }

    /// Takes in that `prefix` is committed. A leader that lacks it steps down.
    pub fn require_prefix(&mut self, now_us: u64, prefix: ProvenPrefix, host: &mut impl Host) {
        if !self.lacks_prefix(prefix) {
            return;
        }
        if self.find_missing_prefix().is_none_or(|missing| missing.length < prefix.length) {
            self.proven_prefix = prefix;
        }
        if self.is_leader() {
            self.back_off(now_us, host);
        }
    }

    /// Returns the longest prefix from [`Self::require_prefix`], while the log lacks it.
    pub fn find_missing_prefix(&self) -> Option<ProvenPrefix> {
        Some(self.proven_prefix).filter(|prefix| self.lacks_prefix(*prefix))
    }
}
