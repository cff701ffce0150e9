//! What replicas tell each other about the sessions of a token, which may reach different ones.

use framelog_protocol::{DecodeError, Reader, SeatSet, SessionId, Writer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SessionKey {
    pub seats: SeatSet,
    pub generation: u8,
    pub id: SessionId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SessionReport {
    pub key: SessionKey,
    /// A lower bound, which a delay of the report only weakens.
    pub age_ms: u32,
    pub role: SessionRole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SessionRole {
    /// The sender has just learned of the session from its hello.
    New,
    /// The session's claim waits for a comparison with `holder_id`.
    Claimant { holder_id: SessionId },
    /// The answer to a report of `claimant_id`. `is_claimant_older` is `None` until a challenge has compared the two.
    Holder { claimant_id: SessionId, is_in_contact: bool, is_claimant_older: Option<bool> },
}

impl SessionReport {
    pub(super) fn encode(&self, writer: &mut impl Writer) {
        writer.write_varint(self.age_ms);
        writer.write_u16(self.key.seats.0);
        writer.write_u8(self.key.generation);
        writer.write_u64(self.key.id.0);
        match self.role {
            SessionRole::New => writer.write_u8(0),
            SessionRole::Claimant { holder_id } => {
                writer.write_u8(1);
                writer.write_u64(holder_id.0);
            }
            SessionRole::Holder { claimant_id, is_in_contact, is_claimant_older } => {
                writer.write_u8(2);
                writer.write_u64(claimant_id.0);
                writer.write_bool(is_in_contact);
                is_claimant_older.into_iter().for_each(|is_older| writer.write_bool(is_older));
            }
        }
    }

    pub(super) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            age_ms: reader.read_varint()?,
            key: SessionKey {
                seats: SeatSet(reader.read_u16()?),
                generation: reader.read_u8()?,
                id: SessionId(reader.read_u64()?),
            },
            role: match reader.read_u8()? {
                0 => SessionRole::New,
                1 => SessionRole::Claimant { holder_id: SessionId(reader.read_u64()?) },
                2 => SessionRole::Holder {
                    claimant_id: SessionId(reader.read_u64()?),
                    is_in_contact: reader.read_bool()?,
                    is_claimant_older: reader.read_if(!reader.is_empty(), Reader::read_bool)?,
                },
                _ => return Err(DecodeError::Invalid("session role")),
            },
        })
    }
}
