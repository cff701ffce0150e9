//! Reassembles one chunk from its pieces, and tracks which ranges of them have been fetched.

use super::message::{PIECE_BYTES, RANGE_PIECE_COUNT};

struct Range {
    /// One bit for each piece that has not arrived.
    missing_mask: u32,
    /// When its unanswered fetch was sent.
    fetched_us: Option<u64>,
}

impl Range {
    fn needs_fetch(&self) -> bool {
        self.missing_mask != 0 && self.fetched_us.is_none()
    }
}

pub(super) struct ChunkBuffer {
    bytes: Vec<u8>,
    ranges: Vec<Range>,
}

impl ChunkBuffer {
    pub fn new(byte_count: usize) -> Self {
        let piece_count = byte_count.div_ceil(PIECE_BYTES);
        let build_range = |first_index: usize| {
            let unused_bit_count = (first_index + RANGE_PIECE_COUNT).saturating_sub(piece_count);
            Range { missing_mask: u32::MAX >> unused_bit_count, fetched_us: None }
        };
        Self {
            bytes: vec![0; byte_count],
            ranges: (0..piece_count).step_by(RANGE_PIECE_COUNT).map(build_range).collect(),
        }
    }

    /// Returns whether the piece was missing.
    pub fn insert_piece(&mut self, piece_index: usize, bytes: &[u8]) -> bool {
        let piece = self.bytes.chunks_mut(PIECE_BYTES).nth(piece_index);
        let Some(piece) = piece.filter(|piece| piece.len() == bytes.len()) else { return false };
        piece.copy_from_slice(bytes);
        let (range, bit) = (&mut self.ranges[piece_index / RANGE_PIECE_COUNT], 1 << (piece_index % RANGE_PIECE_COUNT));
        let was_missing = range.missing_mask & bit != 0;
        range.missing_mask &= !bit;
        was_missing
    }

    /// Ends the fetch of the range that holds `piece_index`, and returns when it was sent.
    pub fn finish_fetch(&mut self, piece_index: usize) -> Option<u64> {
        self.ranges.get_mut(piece_index / RANGE_PIECE_COUNT)?.fetched_us.take()
    }

    /// Ends the fetches that were sent before `time_us`, and returns whether there were any.
    pub fn expire_fetches(&mut self, time_us: u64) -> bool {
        let expire = |range: &mut Range| range.fetched_us.take_if(|fetched_us| *fetched_us < time_us);
        self.ranges.iter_mut().filter_map(expire).count() > 0
    }

    /// Returns the index and the missing pieces of the next range.
    pub fn start_fetch(&mut self, now_us: u64) -> Option<(u16, u32)> {
        let (range_index, range) = (0..).zip(&mut self.ranges).find(|(_, range)| range.needs_fetch())?;
        range.fetched_us = Some(now_us);
        Some((range_index, range.missing_mask))
    }

    pub fn needs_fetch(&self) -> bool {
        self.ranges.iter().any(Range::needs_fetch)
    }

    pub fn count_fetches(&self) -> usize {
        self.ranges.iter().filter(|range| range.fetched_us.is_some()).count()
    }

    pub fn is_complete(&self) -> bool {
        self.ranges.iter().all(|range| range.missing_mask == 0)
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}
