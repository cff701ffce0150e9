//! What a node remembers about a room besides its entries. It outlives the log, in a tombstone.

use framelog_protocol::{DecodeError, Reader, Writer};

use crate::Ballot;
use crate::ballot::Position;
use crate::configuration::CommittedNodes;
use crate::status::read_variant;

#[derive(Clone, Debug, Default, Hash)]
#[repr(C)]
pub(crate) struct PersistentState {
    /// The highest ballot voted for or followed. Only a new epoch is written before it takes effect.
    pub ballot: Ballot,
    /// The position of a log that this node has discarded. The node supports no candidate with a worse log.
    pub floor: Position,
    /// Whether the log has reached a committed entry that made this node a voter, and so everything committed before it.
    pub has_joined: bool,
    /// Whether the deletion watermark cannot replace the tombstone, because this node may have no admission time.
    pub is_undated: bool,
    /// The evidence that this node was removed, if it ever was.
    pub removal: Option<CommittedNodes>,
}

impl PersistentState {
    /// Takes in evidence that a configuration without this node is committed.
    pub fn record_removal(&mut self, removal: &CommittedNodes) {
        self.floor = self.floor.max(removal.position);
        self.ballot = self.ballot.max(removal.position.ballot);
        self.removal = Some(removal.clone());
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        self.ballot.encode(writer);
        self.floor.encode(writer);
        writer.write_u8(u8::from(self.has_joined) | u8::from(self.is_undated) << 1);
        CommittedNodes::encode_optional(self.removal.as_ref(), writer);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (ballot, floor) = (Ballot::decode(reader)?, Position::decode(reader)?);
        let flags = [(false, false), (true, false), (false, true), (true, true)];
        let (has_joined, is_undated) = read_variant(reader, &flags, "state flags")?;
        Ok(Self { ballot, floor, has_joined, is_undated, removal: CommittedNodes::decode_optional(reader)? })
    }
}
