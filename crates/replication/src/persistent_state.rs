//! What a node remembers about a room besides its entries. It outlives the log, in a tombstone.

use arrayvec::ArrayVec;
use framelog_protocol::{BootId, DecodeError, MemberId, Reader, Writer};

use crate::Ballot;
use crate::ballot::Position;
use crate::configuration::CommittedNodes;

const MAX_BOOT_COUNT: usize = 8;

/// How far back a node's copy of a room goes.
///
/// A node that lost its disk and has copied only part of the log again must not count as a node "with a log".
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Provenance {
    /// The copy has reached an entry that made this node a voter, and so everything committed before it.
    Joined,
    /// The copy existed in these boots, in each of which the node may have been made a voter without hearing of it.
    Partial(ArrayVec<BootId, MAX_BOOT_COUNT>),
}

impl Provenance {
    /// Returns whether the copy received everything that `voter`, a boot of the same node, has acknowledged.
    pub fn covers(&self, voter: MemberId) -> bool {
        match self {
            Self::Joined => true,
            Self::Partial(boot_ids) => boot_ids.contains(&voter.boot_id),
        }
    }

    /// Notes that the copy exists in `boot_id`, and returns whether that is new.
    pub fn add_boot(&mut self, boot_id: BootId) -> bool {
        let Self::Partial(boot_ids) = self else { return false };
        let is_new = !boot_ids.contains(&boot_id);
        if is_new {
            if boot_ids.is_full() {
                boot_ids.remove(MAX_BOOT_COUNT / 2);
            }
            boot_ids.push(boot_id);
        }
        is_new
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        writer.write_bool(*self == Self::Joined);
        if let Self::Partial(boot_ids) = self {
            writer.write_u8(boot_ids.len() as u8);
            boot_ids.iter().for_each(|boot_id| writer.write_u64(boot_id.0));
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if reader.read_bool()? {
            return Ok(Self::Joined);
        }
        let mut boot_ids = ArrayVec::new();
        for _ in 0..reader.read_u8()? {
            boot_ids.try_push(BootId(reader.read_u64()?)).map_err(|_| DecodeError::Invalid("boot count"))?;
        }
        Ok(Self::Partial(boot_ids))
    }
}

impl Default for Provenance {
    fn default() -> Self {
        Self::Partial(ArrayVec::new())
    }
}

#[derive(Clone, Debug, Default, Hash)]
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
