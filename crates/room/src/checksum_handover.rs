//! Keeps what a leader knows of the checksums, and the log lacks, through a change of the leader.
//!
//! Only a connected game repeats its checksums to a new leader. So the leader sends the other replicas the reports that
//! still await a comparison or a decision, and the differences of the frames that accept no more reports.

use framelog_protocol::{ChecksumBatch, DecodeError, Reader, SeatSet, Writer};
use framelog_replication::{MAX_NOTE_COUNT, Replica};

use crate::Host;

/// How many of the newest frames accept reports.
pub(crate) const FRAME_CAPACITY: u32 = 256;
/// The sides of all ties that a [`DifferenceSummary`] holds.
pub(crate) const MAX_SIDE_COUNT: usize = 16;
const NOTE_COUNT: usize = 2 + MAX_SIDE_COUNT;
const FIRST_NOTE_INDEX: usize = 24;
const _: () = assert!(FIRST_NOTE_INDEX + NOTE_COUNT <= MAX_NOTE_COUNT);

/// The differences that a leader has found. A tie can stay undecided until the match ends, so each replica stores this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DifferenceSummary {
    pub first_frame: u32,
    pub differing_seats: SeatSet,
    /// The index of a tie, and one of its sides. Unused elements have no seats.
    pub tie_sides: [(u8, SeatSet); MAX_SIDE_COUNT],
}

impl DifferenceSummary {
    fn encode_notes(&self) -> impl Iterator<Item = u32> {
        let sides = self.tie_sides.map(|(tie_index, seats)| u32::from(tie_index) << 16 | u32::from(seats.0));
        [self.first_frame + 1, self.differing_seats.0.into()].into_iter().chain(sides)
    }

    fn decode_notes([frame_count, differing_bits, sides @ ..]: [u32; NOTE_COUNT]) -> Option<Self> {
        Some(Self {
            first_frame: frame_count.checked_sub(1)?,
            differing_seats: SeatSet(differing_bits as u16),
            tie_sides: sides.map(|note| ((note >> 16) as u8, SeatSet(note as u16))),
        })
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        self.encode_notes().for_each(|note| writer.write_varint(note));
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut notes = [0; NOTE_COUNT];
        for note in &mut notes {
            *note = reader.read_varint()?;
        }
        Self::decode_notes(notes).ok_or(DecodeError::Invalid("first differing frame"))
    }

    pub fn load_notes(replica: &Replica) -> Option<Self> {
        Self::decode_notes(std::array::from_fn(|index| replica.get_note(FIRST_NOTE_INDEX + index)))
    }

    pub fn store_notes(&self, replica: &mut Replica, host: &mut impl Host) {
        replica.set_notes(FIRST_NOTE_INDEX, self.encode_notes(), host);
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
    }

    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let batch = ChecksumBatch {
            first_frame: reader.read_varint()?,
            skipped_mask: reader.read_u64()?,
            checksums: reader.read_prefixed()?.as_chunks().0,
            is_final: false,
        };
        Ok(Self { batch, seats: SeatSet(reader.read_u16()?), generation: reader.read_u8()? })
    }
}

/// The [`OpenReports`] that this replica has from leaders, itself included.
#[derive(Debug, Default)]
pub(crate) struct StoredReports {
    /// A recovery may replace the frames that the reports of an earlier epoch are about.
    epoch: u64,
    /// The seats, the first frame and the encoding of each.
    blocks: Vec<(SeatSet, u32, Vec<u8>)>,
}

impl StoredReports {
    pub fn set_epoch(&mut self, epoch: u64) {
        if self.epoch != epoch {
            *self = Self { epoch, blocks: Vec::new() };
        }
    }

    pub fn get_epoch(&self) -> u64 {
        self.epoch
    }

    pub fn insert_reports(&mut self, epoch: u64, reports: OpenReports) {
        self.set_epoch(epoch);
        let (key, mut bytes) = ((reports.seats, reports.batch.first_frame), Vec::new());
        self.blocks.retain(|(seats, first_frame, _)| (*seats, *first_frame) != key);
        reports.encode(&mut bytes);
        self.blocks.push((key.0, key.1, bytes));
    }

    /// Discards the blocks that a leader with `frame_count` frames would not compare.
    pub fn discard_old_reports(&mut self, frame_count: u32) {
        let min_frame = frame_count.saturating_sub(FRAME_CAPACITY + ChecksumBatch::MAX_FRAME_COUNT);
        self.blocks.retain(|(_, first_frame, _)| *first_frame >= min_frame);
    }

    pub fn iter_reports(&self) -> impl Iterator<Item = OpenReports<'_>> {
        self.blocks.iter().filter_map(|(_, _, bytes)| OpenReports::decode(&mut Reader::new(bytes)).ok())
    }
}
