//! What a node remembers about a room besides its entries. It outlives the log, in a tombstone.

use framelog_protocol::{BootId, DecodeError, MemberId, Reader, Writer};

use crate::Ballot;
use crate::ballot::Position;
use crate::configuration::CommittedNodes;

/// How far back a node's copy of a room goes.
///
/// A node that lost its disk and has copied only part of the log again must not count as a node "with a log".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Provenance {
    /// The boot in which the copy started from nothing.
    pub origin: BootId,
    /// The last boot in which the copy followed a leader before it joined.
    pub learner_boot: BootId,
    /// Whether the copy has reached an entry that made this node a voter, and so everything committed before it.
    pub has_joined: bool,
}

impl Provenance {
    /// Returns whether the copy received everything that `voter`, a boot of the same node, has acknowledged.
    pub fn covers(self, voter: MemberId) -> bool {
        self.has_joined || self.origin == voter.boot_id || self.learner_boot == voter.boot_id
    }

    pub fn encode(self, writer: &mut impl Writer) {
        writer.write_u64(self.origin.0);
        writer.write_u64(self.learner_boot.0);
        writer.write_bool(self.has_joined);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            origin: BootId(reader.read_u64()?),
            learner_boot: BootId(reader.read_u64()?),
            has_joined: reader.read_bool()?,
        })
    }
}

#[derive(Clone, Debug, Hash)]
#[repr(C)]
pub(crate) struct PersistentState {
    /// The highest ballot voted for or followed. Only a new epoch is written before it takes effect.
    pub ballot: Ballot,
    /// The position of a log that this node has discarded. The node supports no candidate with a worse log.
    pub floor: Position,
    pub provenance: Provenance,
    /// The evidence that this node was removed, if it ever was.
    pub removal: Option<CommittedNodes>,
}

impl PersistentState {
    pub fn new(origin: BootId) -> Self {
        let provenance = Provenance { origin, learner_boot: origin, has_joined: false };
        Self { ballot: Ballot::default(), floor: Position::default(), provenance, removal: None }
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        self.ballot.encode(writer);
        self.floor.encode(writer);
        self.provenance.encode(writer);
        CommittedNodes::encode_optional(self.removal.as_ref(), writer);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            ballot: Ballot::decode(reader)?,
            floor: Position::decode(reader)?,
            provenance: Provenance::decode(reader)?,
            removal: CommittedNodes::decode_optional(reader)?,
        })
    }
}
