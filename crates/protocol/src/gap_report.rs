//! The selective acknowledgement: which entries beyond its acknowledged length a client lacks.

use std::ops::Range;

use arrayvec::ArrayVec;

use crate::{DecodeError, Reader, Writer};

const MAX_RANGES_BYTES: usize = 56;
/// Two varints of 32 bits.
const MAX_RANGE_BYTES: usize = 10;

/// Holds [`GapReport::ranges`].
pub type GapRanges = ArrayVec<u8, MAX_RANGES_BYTES>;

/// Present while a client knows of entries that were sent to it and have not arrived. Positions count from its
/// acknowledged length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GapReport<'a> {
    /// The low 16 bits of the newest downstream sequence number received on this connection. A repair that was sent
    /// with a later one is still in flight.
    pub echoed_sequence: u16,
    /// The end of the furthest span received. The client has all entries before it, except those of the gaps.
    pub reached_count: u32,
    /// The oldest gaps, each as its distance from the previous one and its length.
    pub ranges: &'a [u8],
}

impl<'a> GapReport<'a> {
    pub const MAX_ENCODED_BYTES: usize = 8 + MAX_RANGES_BYTES;

    /// Encodes as many as fit of `gaps`, which are ascending, disjoint and not below `acknowledged_length`.
    pub fn encode_ranges(acknowledged_length: u32, gaps: impl IntoIterator<Item = Range<u32>>) -> GapRanges {
        let (mut ranges, mut previous_end) = (GapRanges::new(), acknowledged_length);
        for gap in gaps {
            if ranges.remaining_capacity() < MAX_RANGE_BYTES {
                break;
            }
            ranges.write_varint(gap.start - previous_end);
            ranges.write_varint(gap.end - gap.start);
            previous_end = gap.end;
        }
        ranges
    }

    /// Iterates over the gaps as entry indices. It ends at the first malformed one.
    pub fn iter(self, acknowledged_length: u32) -> impl Iterator<Item = Range<u32>> {
        let (mut reader, mut previous_end) = (Reader::new(self.ranges), acknowledged_length);
        std::iter::from_fn(move || {
            let start = previous_end.checked_add(reader.read_varint().ok()?)?;
            previous_end = start.checked_add(reader.read_varint().ok()?)?;
            Some(start..previous_end)
        })
    }

    pub(crate) fn encode(self, writer: &mut impl Writer) {
        writer.write_u16(self.echoed_sequence);
        writer.write_varint(self.reached_count);
        writer.write_prefixed(self.ranges);
    }

    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (echoed_sequence, reached_count) = (reader.read_u16()?, reader.read_varint()?);
        let report = Self { echoed_sequence, reached_count, ranges: reader.read_prefixed()? };
        (report.ranges.len() <= MAX_RANGES_BYTES).then_some(report).ok_or(DecodeError::Invalid("gap report length"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_keeps_the_oldest_gaps_within_its_size_limit() {
        for step in [1, 200, 20_000_000] {
            let gaps = (0..100).map(|index| 9 + 2 * index * step..9 + (2 * index + 1) * step);
            let (ranges, mut bytes) = (GapReport::encode_ranges(9, gaps.clone()), Vec::new());
            GapReport { echoed_sequence: 1, reached_count: u32::MAX, ranges: &ranges }.encode(&mut bytes);
            assert!(bytes.len() <= GapReport::MAX_ENCODED_BYTES);
            let decoded: Vec<_> = GapReport::decode(&mut Reader::new(&bytes)).unwrap().iter(9).collect();
            assert!(decoded.len() >= 6 && gaps.take(decoded.len()).eq(decoded));
        }
    }
}
