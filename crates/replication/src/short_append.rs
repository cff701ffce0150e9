//! The append of a steady room, in which a handle stands for the room and the ballot. See
//! journal/performance/append-batches.md.

use std::num::NonZeroU32;

use framelog_protocol::{DecodeError, Reader, Writer};

use crate::segment::Segment;

/// A follower's name for its boot, one room, one leader's boot and that leader's ballot. No boot issues one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Handle {
    /// Where the follower's node keeps the room.
    slot_index: u32,
    generation: NonZeroU32,
}

impl Handle {
    #[inline]
    pub fn get_slot_index(self) -> u32 {
        self.slot_index
    }

    #[inline(always)]
    pub(crate) fn encode(self, writer: &mut impl Writer) {
        writer.write_varint(self.slot_index);
        writer.write_varint(self.generation.get());
    }

    #[inline(always)]
    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let slot_index = reader.read_varint()?;
        let generation = NonZeroU32::new(reader.read_varint()?).ok_or(DecodeError::Invalid("handle generation"))?;
        Ok(Self { slot_index, generation })
    }
}

/// The source of all handles of one boot of a node.
#[derive(Clone, Debug, Default, Hash)]
pub struct HandleIssuer {
    /// The latest generation of each slot.
    generations: Vec<u32>,
}

impl HandleIssuer {
    /// Returns `None` once the slot has used all its generations. Its rooms then get full appends.
    pub(crate) fn issue_handle(&mut self, slot_index: u32) -> Option<Handle> {
        let index = slot_index as usize;
        self.generations.resize(self.generations.len().max(index + 1), 0);
        let generation = NonZeroU32::MIN.checked_add(self.generations[index])?;
        self.generations[index] = generation.get();
        Some(Handle { slot_index, generation })
    }
}

/// Entries of the handle's ballot that follow an entry of that ballot, and of which none is a control entry.
#[derive(Debug)]
pub struct ShortAppend<'a> {
    pub(crate) handle: Handle,
    pub(crate) segment: &'a Segment<'a>,
}

impl ShortAppend<'_> {
    #[inline(always)]
    pub(crate) fn encode(&self, writer: &mut impl Writer) {
        self.handle.encode(writer);
        writer.write_varint(self.segment.get_size_without_control() as u64);
        self.segment.encode(writer);
    }
}

/// A [`ShortAppend`] whose segment is not yet decoded.
#[derive(Clone, Copy, Debug)]
pub struct ReceivedAppend<'a> {
    pub handle: Handle,
    pub(crate) segment_bytes: &'a [u8],
}

impl<'a> ReceivedAppend<'a> {
    #[inline(always)]
    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self { handle: Handle::decode(reader)?, segment_bytes: reader.read_prefixed()? })
    }
}

/// What the leader's node keeps of a [`ShortAppend`] until its batch is acknowledged.
#[derive(Clone, Copy, Debug, Hash)]
pub struct SentAppend {
    /// Where the leader's node kept the room. The handle tells whether that room is still there.
    pub slot_index: u32,
    pub(crate) handle: Handle,
    pub(crate) length: u32,
    pub(crate) commit_length: u32,
    pub(crate) is_rejected: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_without_further_generations_gets_no_handle() {
        let mut issuer = HandleIssuer { generations: vec![u32::MAX - 1] };
        assert_eq!([0, 0, 0, 1].map(|index| issuer.issue_handle(index).is_some()), [true, false, false, true]);
    }
}
