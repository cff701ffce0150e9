//! Keeps what a leader knows of the checksums, and the log lacks, through a change of the leader and through restarts.
//!
//! Only a connected game repeats its checksums to a new leader. So the leader sends the other replicas the reports that
//! still await a comparison or a decision, and the differences of the frames that accept no more reports. Each
//! replica stores both in its WAL.

use arrayvec::ArrayVec;
use framelog_protocol::{ChecksumBatch, DecodeError, Entry, Reader, SeatSet, Writer};
use framelog_replication::{Log, Replica};

use crate::Host;
use crate::ages::FIRST_LATE_FRAME_NOTE_INDEX;

/// How many of the newest frames accept reports.
pub(crate) const FRAME_CAPACITY: u32 = 256;
/// The sides of all ties that a [`DifferenceSummary`] holds.
pub(crate) const MAX_SIDE_COUNT: usize = 16;
const NOTE_COUNT: usize = 2 + MAX_SIDE_COUNT;
const FIRST_NOTE_INDEX: usize = 24;
const _: () = assert!(FIRST_NOTE_INDEX + NOTE_COUNT <= FIRST_LATE_FRAME_NOTE_INDEX);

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

    /// Returns the epoch in which the reports of `attachment` were stored, and those reports.
    fn decode_attachment(attachment: &'a [u8]) -> Option<(u64, Self)> {
        let mut reader = Reader::new(attachment);
        Some((reader.read_varint().ok()?, Self::decode(&mut reader).ok()?))
    }

    /// Writes the reports that `replica` lacks to its WAL, and passes them to `handle_new_reports` if there are any.
    pub fn store_new_reports<H: Host>(
        self,
        replica: &mut Replica,
        host: &mut H,
        handle_new_reports: impl FnOnce(OpenReports, &Replica, &mut H),
    ) {
        let get_key =
            |epoch, reports: &OpenReports| (epoch, reports.seats, reports.generation, reports.batch.first_frame);
        let (epoch, first_frame) = (replica.get_ballot().epoch, self.batch.first_frame);
        let missing_mask = (replica.iter_attachments().filter_map(OpenReports::decode_attachment))
            .filter(|(stored_epoch, stored)| get_key(*stored_epoch, stored) == get_key(epoch, &self))
            .fold(u64::MAX, |mask, (_, stored)| mask & stored.batch.skipped_mask);
        let new_reports = self.batch.iter().filter(|(frame, _)| missing_mask >> (frame - first_frame) & 1 == 1);
        let block = ChecksumBlock::new(first_frame, new_reports);
        if let Some(batch) = block.get_batch() {
            let (reports, mut attachment) = (OpenReports { batch, ..self }, Vec::new());
            attachment.write_varint(epoch);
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
}

impl ChecksumBlock {
    /// `reports` are frames of the block that starts at `first_frame`, in rising order, with their checksums.
    pub fn new(first_frame: u32, reports: impl Iterator<Item = (u32, u32)>) -> Self {
        let mut block = Self { first_frame, skipped_mask: u64::MAX, checksums: ArrayVec::new() };
        for (frame, checksum) in reports {
            block.checksums.push(checksum.to_le_bytes());
            block.skipped_mask &= !(1 << (frame - first_frame));
        }
        block
    }

    /// Returns `None` if the block has no checksum.
    pub fn get_batch(&self) -> Option<ChecksumBatch<'_>> {
        let Self { first_frame, skipped_mask, ref checksums } = *self;
        (!checksums.is_empty()).then_some(ChecksumBatch { first_frame, skipped_mask, checksums, is_final: false })
    }
}

/// Discards the stored reports that a leader with `frame_count` frames would not compare.
pub(crate) fn discard_old_reports(replica: &mut Replica, frame_count: u32) {
    let min_frame = frame_count.saturating_sub(FRAME_CAPACITY + ChecksumBatch::MAX_FRAME_COUNT);
    replica.retain_attachments(|attachment| {
        OpenReports::decode_attachment(attachment).is_some_and(|(_, reports)| reports.batch.first_frame >= min_frame)
    });
}

/// Iterates over the reports that `replica` has stored, except for those of frames that a recovery has since discarded or
/// replaced. Its log has `frame_count` frames.
pub(crate) fn iter_stored_reports(replica: &Replica, frame_count: u32) -> impl Iterator<Item = OpenReports<'_>> {
    replica.iter_attachments().filter_map(move |attachment| {
        let (epoch, mut reports) = OpenReports::decode_attachment(attachment)?;
        let end_frame = frame_count.checked_sub(count_frames_after_epoch(replica.get_log(), epoch)?)?;
        let valid_count = reports.batch.iter().take_while(|(frame, _)| *frame < end_frame).count();
        reports.batch.checksums = &reports.batch.checksums[..valid_count];
        Some(reports)
    })
}

/// Returns the number of frames that leaders of later epochs than `epoch` have appended to `log`. Returns `None` if no
/// earlier frame accepts reports, or if the count would need the entries before the checkpoint.
fn count_frames_after_epoch(log: &Log, epoch: u64) -> Option<u32> {
    let (mut length, mut frame_count) = (log.get_length(), 0);
    while log.get_ballot(length).epoch > epoch {
        if length <= log.get_tail_start() || frame_count == FRAME_CAPACITY {
            return None;
        }
        frame_count += u32::from(log.get_payloads(length - 1, length).any(Entry::is_frame));
        length -= 1;
    }
    Some(frame_count)
}

#[cfg(test)]
mod tests {
    use framelog_protocol::FrameDelta;

    use super::*;
    use crate::test_support::*;

    fn append_frames(replica: &mut Replica, frame_count: u32, host: &mut TestHost) {
        let mut payload = Vec::new();
        Entry::Frame(FrameDelta { kinds: None, changed_seats: SeatSet::EMPTY, changed_inputs: &[] })
            .encode(&mut payload);
        (0..frame_count).for_each(|_| _ = replica.propose(&payload, host).unwrap());
    }

    #[test]
    fn stored_reports_count_once_and_not_for_the_frames_of_a_later_epoch() {
        let (mut replica, mut host) = create_leader();
        append_frames(&mut replica, 4, &mut host);
        for frames in [0..3, 1..8] {
            let block = ChecksumBlock::new(0, frames.map(|frame| (frame, 100 + frame)));
            let reports =
                OpenReports { seats: SeatSet::from_seat(0), generation: 0, batch: block.get_batch().unwrap() };
            reports.store_new_reports(&mut replica, &mut host, |_, _, _| {});
        }
        let mut follower = None;
        exchange_messages(&mut replica, &mut follower, 0, &mut host);
        assert!(replica.exceed_epoch(10 * SECOND_US, replica.get_ballot().epoch + 1, &mut host));
        exchange_messages(&mut replica, &mut follower, 10 * SECOND_US, &mut host);
        append_frames(&mut replica, 6, &mut host);
        let reports = Vec::from_iter(iter_stored_reports(&replica, 10).flat_map(|reports| reports.batch.iter()));
        assert_eq!(reports, [(0, 100), (1, 101), (2, 102), (3, 103)]);
        discard_old_reports(&mut replica, 2 * FRAME_CAPACITY);
        assert_eq!(replica.iter_attachments().count(), 0);
    }
}
