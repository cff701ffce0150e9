//! The short form of a leader's message to a seated client: a header byte with the term, the timing, any receipt
//! tag, and a live span.

use super::{Downstream, EntrySpan, HAS_LIVE_LEADER, IS_LEADER, ReplicaRole, Timing};
use crate::{DecodeError, Reader, Writer};

/// The low bits of a header. The next bit tells whether there is a timing, and the rest are the term.
#[derive(Clone, Copy)]
struct Marker {
    bits: u8,
    bit_count: u32,
}

const PLAIN_MARKER: Marker = Marker { bits: 1, bit_count: 1 };
/// No message of the full form has both roles.
const RECEIPT_MARKER: Marker = Marker { bits: (IS_LEADER | HAS_LIVE_LEADER) as u8, bit_count: 3 };

impl Marker {
    #[inline]
    fn matches_header(self, header: u8) -> bool {
        header % (1 << self.bit_count) == self.bits
    }
}

/// Returns whether a message that starts with `byte` has this form.
#[inline]
pub(super) fn is_header(byte: u8) -> bool {
    PLAIN_MARKER.matches_header(byte) || RECEIPT_MARKER.matches_header(byte)
}

/// Returns `false`, with nothing written, if the term or the span of `message` does not fit this form.
#[inline]
pub(super) fn encode(message: &Downstream, writer: &mut impl Writer) -> bool {
    let marker = if message.receipt_tag.is_some() { RECEIPT_MARKER } else { PLAIN_MARKER };
    // The headers of term 0 are those of the compact form.
    if !(1..1 << (u8::BITS - marker.bit_count - 1)).contains(&message.term)
        || message.entries.is_some_and(|span| span.backlog_count > 0)
    {
        return false;
    }
    let fields = (message.term as u8) << 1 | u8::from(message.timing.is_some());
    writer.write_u8(fields << marker.bit_count | marker.bits);
    if let Some(timing) = message.timing {
        timing.encode(writer);
    }
    if let Some(tag) = message.receipt_tag {
        writer.write_u32(tag);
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
    let has_receipt = RECEIPT_MARKER.matches_header(header);
    let fields = header >> if has_receipt { RECEIPT_MARKER } else { PLAIN_MARKER }.bit_count;
    Ok(Downstream {
        role: ReplicaRole::Leader,
        is_seated: true,
        term: (fields >> 1).into(),
        timing: reader.read_if(fields & 1 != 0, Timing::decode)?,
        receipt_tag: reader.read_if(has_receipt, Reader::read_u32)?,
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
