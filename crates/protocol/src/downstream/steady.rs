//! The short form of a leader's message to a seated client: a header byte with the term, the timing, and a live span.

use super::{Downstream, EntrySpan, IS_STEADY, ReplicaRole, Timing};
use crate::{DecodeError, Reader, Writer};

const HAS_TIMING: u8 = 1 << 1;
const TERM_SHIFT: u32 = 2;

/// Returns `false`, with nothing written, if the term or the span of `message` does not fit this form.
#[inline]
pub(super) fn encode(message: &Downstream, writer: &mut impl Writer) -> bool {
    if message.term >= 1 << (u8::BITS - TERM_SHIFT) || message.entries.is_some_and(|span| span.backlog_count > 0) {
        return false;
    }
    let flags = IS_STEADY as u8 | if message.timing.is_some() { HAS_TIMING } else { 0 };
    writer.write_u8(flags | (message.term as u8) << TERM_SHIFT);
    if let Some(timing) = message.timing {
        timing.encode(writer);
    }
    if let Some(span) = message.entries {
        writer.write_varint(span.first_index);
        if span.end_hash != 0 || !span.stream.is_empty() {
            writer.write_u32(span.end_hash);
            writer.write_bytes(span.stream);
        }
    }
    true
}

#[inline]
pub(super) fn decode(message: &[u8]) -> Result<Downstream<'_>, DecodeError> {
    let reader = &mut Reader::new(message);
    let header = reader.read_u8()?;
    Ok(Downstream {
        role: ReplicaRole::Leader,
        is_seated: true,
        term: (header >> TERM_SHIFT).into(),
        timing: reader.read_if(header & HAS_TIMING != 0, Timing::decode)?,
        entries: reader.read_if(!reader.is_empty(), |reader| {
            Ok(EntrySpan {
                first_index: reader.read_varint()?,
                backlog_count: 0,
                end_hash: reader.read_if(!reader.is_empty(), Reader::read_u32)?.unwrap_or(0),
                stream: reader.read_remaining(),
            })
        })?,
        ..Downstream::default()
    })
}
