//! A prefix that a player has proven to be committed. No log without it gets a leader.
//!
//! Elections and recoveries ensure that by themselves, unless two disks are old or a voter was restored from a memory
//! snapshot. A receipt can thus delay or stop a room, but never start one.

use framelog_protocol::{DecodeError, Reader, Writer};

use super::Replica;
use crate::{Host, RecoveryRule};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ProvenPrefix {
    pub length: u32,
    pub chain_hash: u64,
    /// The committed epoch of the replica that sent the prefix to the player, or 0 if that is unknown.
    pub epoch: u64,
}

impl ProvenPrefix {
    pub fn encode(self, writer: &mut impl Writer) {
        writer.write_varint(self.length);
        writer.write_u64(self.chain_hash);
        writer.write_varint(self.epoch);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { length: reader.read_varint()?, chain_hash: reader.read_u64()?, epoch: reader.read_varint()? })
    }
}

impl Replica {
    /// Returns whether the log lacks `prefix`, and has not yet committed other entries up to its end. It returns false for
    /// a `prefix` from before a committed recovery by all nodes, which may be of a history that the room has already left.
    pub fn lacks_prefix(&self, prefix: ProvenPrefix) -> bool {
        prefix.length > self.commit_length
            && self.log.get_hash(prefix.length) != Some(prefix.chain_hash)
            && !self.get_recoveries().any(|recovery| {
                recovery.rule != RecoveryRule::Majority
                    && recovery.length <= self.commit_length
                    && recovery.epoch > prefix.epoch
            })
    }

    /// Takes in that `prefix` is committed. A leader that lacks it steps down. Statuses pass it on to the other replicas.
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
