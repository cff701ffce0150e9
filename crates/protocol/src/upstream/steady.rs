//! The short form of a playing client's message: a 32-bit header, a large offset if any, and then the input runs.

use super::{IS_STEADY, Upstream};
use crate::{DecodeError, InputRuns, Reader, Writer};

const UNCHANGED_COUNT_SHIFT: u32 = 1;
const OFFSET_SHIFT: u32 = 6;
const LENGTH_SHIFT: u32 = 12;
const UNCHANGED_COUNT_LIMIT: u32 = 1 << (OFFSET_SHIFT - UNCHANGED_COUNT_SHIFT);
/// The offset is the acknowledged length less the first frame, plus `OFFSET_BIAS`. Nearly all entries are frames.
const OFFSET_LIMIT: u32 = 1 << (LENGTH_SHIFT - OFFSET_SHIFT);
/// With this value in the header, the rest of the offset follows as a varint. Each command or digest adds one to it.
const EXTENDED_OFFSET: u32 = OFFSET_LIMIT - 1;
const OFFSET_BIAS: u32 = 8;
const LENGTH_LIMIT: u32 = 1 << (u32::BITS - LENGTH_SHIFT);

/// Returns `false`, with nothing written, if the positions of `message` do not fit the header.
#[inline]
pub(super) fn encode(message: &Upstream, runs: InputRuns, writer: &mut impl Writer) -> bool {
    let (length, count) = (message.acknowledged_length, u32::from(message.unchanged_frame_count));
    let offset = length.wrapping_sub(runs.first_frame).wrapping_add(count + OFFSET_BIAS);
    let fits = count < UNCHANGED_COUNT_LIMIT && offset < LENGTH_LIMIT && length < LENGTH_LIMIT;
    if fits {
        let position_bits = offset.min(EXTENDED_OFFSET) << OFFSET_SHIFT | length << LENGTH_SHIFT;
        writer.write_u32(IS_STEADY | count << UNCHANGED_COUNT_SHIFT | position_bits);
        if offset >= EXTENDED_OFFSET {
            writer.write_varint(offset - EXTENDED_OFFSET);
        }
        writer.write_bytes(runs.bytes);
    }
    fits
}

#[inline(always)]
pub(super) fn decode(message: &[u8]) -> Result<Upstream<'_>, DecodeError> {
    let mut reader = Reader::new(message);
    let header = reader.read_u32()?;
    let (count, length) = ((header >> UNCHANGED_COUNT_SHIFT) % UNCHANGED_COUNT_LIMIT, header >> LENGTH_SHIFT);
    let offset = match (header >> OFFSET_SHIFT) % OFFSET_LIMIT {
        EXTENDED_OFFSET => EXTENDED_OFFSET.saturating_add(reader.read_varint()?),
        offset => offset,
    };
    if offset >= LENGTH_LIMIT {
        return Err(DecodeError::Invalid("input frame offset"));
    }
    let first_frame = (length + count + OFFSET_BIAS).wrapping_sub(offset);
    Ok(Upstream {
        wants_entries: true,
        is_playing: true,
        omits_link_state: true,
        acknowledged_length: length,
        unchanged_frame_count: count as u8,
        inputs: Some(InputRuns { first_frame, bytes: reader.read_remaining() }),
        ..Upstream::default()
    })
}
