//! The verdict that every member of a room has answered, and that no recovery is possible.

use framelog_protocol::{DecodeError, MemberId, Reader, Writer};

use crate::status::read_variant;

/// Why the disks that the members run on cannot recover the room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LossCause {
    /// Fewer than two members have a log. The others have empty or outdated disks.
    DamagedDisks,
    /// A receipt has proven a committed prefix that every member lacks.
    MissingPrefix,
    /// A recovery needs a member that may have deleted the room's tombstone, or has left with it. The room may have ended or moved.
    PossiblyDeleted,
}

/// See [`Replica::get_loss`](crate::Replica::get_loss).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Loss {
    pub cause: LossCause,
    /// The member with the longest committed prefix. Of several, the one with the lowest node id.
    pub holder_id: MemberId,
    /// The length of that prefix. It is 0 if no member knows the room's creation to be committed.
    pub commit_length: u32,
}

impl Loss {
    pub(crate) fn encode(self, writer: &mut impl Writer) {
        writer.write_u8(self.cause as u8);
        self.holder_id.encode(writer);
        writer.write_varint(self.commit_length);
    }

    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        use LossCause::{DamagedDisks, MissingPrefix, PossiblyDeleted};
        Ok(Self {
            cause: read_variant(reader, &[DamagedDisks, MissingPrefix, PossiblyDeleted], "loss cause")?,
            holder_id: MemberId::decode(reader)?,
            commit_length: reader.read_varint()?,
        })
    }
}
