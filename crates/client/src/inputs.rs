//! The inputs of all seats for one frame.

use framelog_protocol::{History, SeatSet, SlotKind, SlotKinds, split_entries};

use crate::{Command, MissedReason, SeatInput};

/// The seats without an input in one frame, by reason. The sets are disjoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MissedSeats {
    pub late: SeatSet,
    pub absent: SeatSet,
    pub left: SeatSet,
}

impl MissedSeats {
    #[inline]
    fn from_kinds(kinds: SlotKinds, seat_count: usize) -> Self {
        let mut missed = Self::default();
        if kinds != SlotKinds::default() {
            for seat in 0..seat_count {
                match kinds.get(seat) {
                    SlotKind::Input => {}
                    SlotKind::Late => missed.late.insert(seat),
                    SlotKind::Absent => missed.absent.insert(seat),
                    SlotKind::Left => missed.left.insert(seat),
                }
            }
        }
        missed
    }

    #[inline]
    pub fn get_all(self) -> SeatSet {
        SeatSet(self.late.0 | self.absent.0 | self.left.0)
    }
}

/// The inputs of all seats for one frame.
#[derive(Clone, Copy, Debug)]
pub struct FrameInputs<'a> {
    bytes: &'a [u8],
    input_bytes: usize,
    missed: MissedSeats,
    predicted_seats: SeatSet,
    /// The length-prefixed entries of the frame's commands.
    pub(crate) command_stream: &'a [u8],
}

impl<'a> FrameInputs<'a> {
    /// `bytes` holds `input_bytes` for each seat in order. The bytes of missed seats are ignored.
    pub fn new(bytes: &'a [u8], input_bytes: usize, missed: MissedSeats) -> Self {
        Self { bytes, input_bytes, missed, predicted_seats: SeatSet::EMPTY, command_stream: &[] }
    }

    #[inline]
    pub(crate) fn with_command_stream(self, command_stream: &'a [u8]) -> Self {
        Self { command_stream, ..self }
    }

    #[inline]
    pub(crate) fn with_predicted_seats(self, predicted_seats: SeatSet) -> Self {
        Self { predicted_seats, ..self }
    }

    /// Returns the seats whose input or marker is a prediction: in an unconfirmed frame, those of the roommates.
    pub fn get_predicted_seats(&self) -> SeatSet {
        self.predicted_seats
    }

    pub fn is_predicted(&self, seat: usize) -> bool {
        self.predicted_seats.contains(seat)
    }

    /// Iterates over the frame's commands in their confirmed order. A predicted frame has none.
    pub fn iter_commands(&self) -> impl Iterator<Item = Command<'a>> + use<'a> {
        split_entries(self.command_stream).flatten().filter_map(Command::from_entry)
    }

    /// Returns the newest frame of `history`.
    #[inline]
    pub(crate) fn from_history(history: &'a History) -> Self {
        let settings = history.get_settings();
        let missed = MissedSeats::from_kinds(history.get_slot_kinds(), settings.seat_count);
        Self::new(history.get_latest_inputs(), settings.input_bytes, missed)
    }

    /// Returns the inputs of all seats, concatenated. The bytes of a missed seat have no meaning.
    pub fn get_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    pub fn get_seat_count(&self) -> usize {
        self.bytes.len() / self.input_bytes
    }

    pub fn get_missed_seats(&self) -> MissedSeats {
        self.missed
    }

    /// Returns the input of `seat`, which must be below the seat count.
    #[inline]
    pub fn get_input(&self, seat: usize) -> SeatInput<'a> {
        if !self.missed.get_all().contains(seat) {
            SeatInput::Input(&self.bytes[seat * self.input_bytes..][..self.input_bytes])
        } else if self.missed.late.contains(seat) {
            SeatInput::Missed(MissedReason::Late)
        } else if self.missed.absent.contains(seat) {
            SeatInput::Missed(MissedReason::Absent)
        } else {
            SeatInput::Missed(MissedReason::Left)
        }
    }

    /// Iterates over the inputs in seat order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = SeatInput<'a>> + use<'a> {
        let inputs = *self;
        (0..self.get_seat_count()).map(move |seat| inputs.get_input(seat))
    }
}

impl PartialEq for FrameInputs<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.missed == other.missed
            && self.command_stream.iter().eq(other.command_stream)
            && (self.bytes == other.bytes || self.iter().eq(other.iter()))
    }
}
