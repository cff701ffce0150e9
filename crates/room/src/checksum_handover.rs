//! Keeps what a leader knows of the checksums, and the log lacks, through a change of the leader and through restarts.
//!
//! Only a connected game repeats its checksums to a new leader. So the leader sends the other replicas the reports that
//! still await a comparison or a decision, and the differences of the frames that accept no more reports. Each
//! replica stores both in its WAL.

use arrayvec::ArrayVec;
use framelog_protocol::{Checksum, ChecksumBatch, DecodeError, Reader, SeatSet, Writer};
use framelog_replication::Replica;

use crate::Host;
use crate::local_state::LocalRoomState;

/// How many of the newest frames accept reports without an outage. It is a power of two.
pub(crate) const FRAME_CAPACITY: u32 = 256;
/// The sides of all ties that a [`DifferenceSummary`] holds.
pub(crate) const MAX_SIDE_COUNT: usize = 16;

/// The differences that a leader has found. A tie can stay undecided until the match ends, so each replica stores this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DifferenceSummary {
    pub first_frame: u32,
    pub differing_seats: SeatSet,
    /// The index of a tie, and one of its sides. Unused elements have no seats.
    pub tie_sides: [(u8, SeatSet); MAX_SIDE_COUNT],
}

impl DifferenceSummary {
    pub const VALUE_COUNT: usize = 2 + MAX_SIDE_COUNT;

    /// Returns the values that are stored and sent. The first is never 0.
    pub fn to_values(self) -> [u32; Self::VALUE_COUNT] {
        let mut values = [0; Self::VALUE_COUNT];
        let [frame_count, differing_bits, sides @ ..] = &mut values;
        (*frame_count, *differing_bits) = (self.first_frame + 1, self.differing_seats.0.into());
        *sides = self.tie_sides.map(|(tie_index, seats)| u32::from(tie_index) << 16 | u32::from(seats.0));
        values
    }

    pub fn from_values([frame_count, differing_bits, sides @ ..]: [u32; Self::VALUE_COUNT]) -> Option<Self> {
        Some(Self {
            first_frame: frame_count.checked_sub(1)?,
            differing_seats: SeatSet(differing_bits as u16),
            tie_sides: sides.map(|value| ((value >> 16) as u8, SeatSet(value as u16))),
        })
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        self.to_values().into_iter().for_each(|value| writer.write_varint(value));
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut values = [0; _];
        for value in &mut values {
            *value = reader.read_varint()?;
        }
        Self::from_values(values).ok_or(DecodeError::Invalid("first differing frame"))
    }

    pub fn store(self, replica: &mut Replica, host: &mut impl Host) {
        LocalRoomState::update(replica, host, |state| state.differences = Some(self));
    }
}

/// One token's checksums within one aligned block of [`ChecksumBatch::MAX_FRAME_COUNT`] frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct OpenReports<'a> {
    pub seats: SeatSet,
    pub generation: u8,
    pub batch: ChecksumBatch<'a>,
}

impl<'a> OpenReports<'a> {
    pub fn encode(&self, writer: &mut impl Writer) {
        writer.write_varint(self.batch.first_frame);
        writer.write_u64(self.batch.skipped_mask);
        writer.write_prefixed(self.batch.checksums.as_flattened());
        writer.write_u16(self.seats.0);
        writer.write_u8(self.generation);
        self.batch.high_halves.inspect(|halves| writer.write_prefixed(halves.as_flattened()));
    }

    #[inline]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let mut batch = ChecksumBatch {
            first_frame: reader.read_varint()?,
            skipped_mask: reader.read_u64()?,
            checksums: reader.read_prefixed()?.as_chunks().0,
            ..ChecksumBatch::default()
        };
        let (seats, generation) = (SeatSet(reader.read_u16()?), reader.read_u8()?);
        if !reader.is_empty() {
            batch.high_halves = Some(reader.read_prefixed()?.as_chunks().0);
        }
        Ok(Self { batch, seats, generation })
    }

    /// An attachment starts with a varint that is no longer used.
    #[inline]
    fn decode_attachment(attachment: &'a [u8]) -> Option<Self> {
        let mut reader = Reader::new(attachment);
        reader.read_varint::<u64>().ok()?;
        Self::decode(&mut reader).ok()
    }

    /// Writes the reports that `replica` lacks to its WAL, and passes them to `handle_new_reports` if there are any.
    pub fn store_new_reports<H: Host>(
        self,
        replica: &mut Replica,
        host: &mut H,
        handle_new_reports: impl FnOnce(OpenReports, &Replica, &mut H),
    ) {
        let get_key = |reports: &OpenReports| (reports.seats, reports.generation, reports.batch.first_frame);
        let first_frame = self.batch.first_frame;
        let may_have_key = |attachment: &&[u8]| {
            let mut reader = Reader::new(attachment);
            reader.read_varint::<u64>().is_ok() && reader.read_varint() == Ok(first_frame)
        };
        let missing_mask = (replica.iter_attachments().filter(may_have_key).filter_map(OpenReports::decode_attachment))
            .filter(|stored| get_key(stored) == get_key(&self))
            .fold(u64::MAX, |mask, stored| mask & stored.batch.skipped_mask);
        if missing_mask & !self.batch.skipped_mask == 0 {
            return;
        }
        let new_reports = self.batch.iter().filter(|(frame, _)| missing_mask >> (frame - first_frame) & 1 == 1);
        let block = ChecksumBlock::new(first_frame, new_reports);
        if let Some(batch) = block.get_batch() {
            let (reports, mut attachment) = (OpenReports { batch, ..self }, vec![0]);
            reports.encode(&mut attachment);
            replica.add_attachment(&attachment, host);
            handle_new_reports(reports, replica, host);
        }
    }
}

/// The buffer of the batch in [`OpenReports`]. Its `skipped_mask` has every frame of the block without a checksum.
pub(crate) struct ChecksumBlock {
    first_frame: u32,
    skipped_mask: u64,
    checksums: ArrayVec<[u8; 4], { ChecksumBatch::MAX_FRAME_COUNT as usize }>,
    /// Shorter than `checksums` if any of those lacks its high half.
    high_halves: ArrayVec<[u8; 4], { ChecksumBatch::MAX_FRAME_COUNT as usize }>,
}

impl ChecksumBlock {
    /// `reports` are frames of the block that starts at `first_frame`, in rising order, with their checksums.
    pub fn new(first_frame: u32, reports: impl Iterator<Item = (u32, Checksum)>) -> Self {
        let mut block =
            Self { first_frame, skipped_mask: u64::MAX, checksums: ArrayVec::new(), high_halves: ArrayVec::new() };
        for (frame, checksum) in reports {
            block.checksums.push(checksum.folded);
            block.high_halves.extend(checksum.high_half);
            block.skipped_mask &= !(1 << (frame - first_frame));
        }
        block
    }

    /// Returns `None` if the block has no checksum.
    pub fn get_batch(&self) -> Option<ChecksumBatch<'_>> {
        let Self { first_frame, skipped_mask, ref checksums, ref high_halves } = *self;
        let high_halves = (high_halves.len() == checksums.len()).then_some(&high_halves[..]);
        (!checksums.is_empty()).then_some(ChecksumBatch {
            first_frame,
            skipped_mask,
            checksums,
            high_halves,
            is_final: false,
        })
    }
}

/// Discards the stored reports that a leader would not compare, because they precede `oldest_open_frame`.
pub(crate) fn discard_old_reports(replica: &mut Replica, oldest_open_frame: u32) {
    let min_frame = oldest_open_frame.saturating_sub(ChecksumBatch::MAX_FRAME_COUNT);
    replica.retain_attachments(|attachment| {
        OpenReports::decode_attachment(attachment).is_some_and(|reports| reports.batch.first_frame >= min_frame)
    });
}

/// Iterates over the reports that `replica` has stored for the first `frame_count` frames.
pub(crate) fn iter_stored_reports(replica: &Replica, frame_count: u32) -> impl Iterator<Item = OpenReports<'_>> {
    replica.iter_attachments().filter_map(move |attachment| {
        let mut reports = OpenReports::decode_attachment(attachment)?;
        let valid_count = reports.batch.iter().take_while(|(frame, _)| *frame < frame_count).count();
        reports.batch.checksums = &reports.batch.checksums[..valid_count];
        Some(reports)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::*;

    #[test]
    fn stored_reports_count_once_and_only_for_frames_in_the_log() {
        let (mut replica, mut host) = create_leader();
        for frames in [0..3, 1..8] {
            let block = ChecksumBlock::new(0, frames.map(|frame| (frame, (u64::from(100 + frame) << 32).into())));
            let reports =
                OpenReports { seats: SeatSet::from_seat(0), generation: 0, batch: block.get_batch().unwrap() };
            reports.store_new_reports(&mut replica, &mut host, |_, _, _| {});
        }
        let reports = Vec::from_iter(iter_stored_reports(&replica, 4).flat_map(|reports| reports.batch.iter()));
        assert_eq!(reports, [(0, 100), (1, 101), (2, 102), (3, 103)].map(|(frame, half)| (frame, (half << 32).into())));
        discard_old_reports(&mut replica, FRAME_CAPACITY);
        assert_eq!(replica.iter_attachments().count(), 0);
    }

    #[test]
    fn attachment_of_an_earlier_release_has_no_high_halves() {
        let attachment = [0, 64, 0xfe, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 4, 1, 2, 3, 4, 2, 0, 5];
        let OpenReports { seats, generation, batch } = OpenReports::decode_attachment(&attachment).unwrap();
        assert_eq!((seats, generation), (SeatSet(2), 5));
        assert!(batch.iter().eq([(64, Checksum { folded: [1, 2, 3, 4], high_half: None })]));
    }
}
