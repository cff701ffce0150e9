//! A client's inputs for consecutive frames. Each run of equal inputs is a header byte, and then nothing for skipped
//! frames, the input, or its difference from the message's previous input if that is shorter.

use arrayvec::ArrayVec;

use crate::input_difference::{apply_difference, get_difference_size, write_difference};
use crate::{DecodeError, MAX_FRAME_INPUT_BYTES, Reader};

const HAS_INPUT: u8 = 1;
const FRAME_COUNT_UNIT: u8 = 1 << 1;
const FRAME_COUNT_MASK: u8 = 31 * FRAME_COUNT_UNIT;
const HAS_DIFFERENCE: u8 = 1 << 6;

/// Consecutive frames with one input, or with none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputRun<'a> {
    pub first_frame: u32,
    pub frame_count: u32,
    /// The inputs of the token's seats, concatenated in seat order. `None` if the client skipped these frames, in
    /// which case the server does not wait for them.
    pub input: Option<&'a [u8]>,
}

/// Run-length coded inputs for consecutive frames. [`InputRunsWriter`] produces `bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputRuns<'a> {
    pub first_frame: u32,
    pub bytes: &'a [u8],
}

impl InputRuns<'_> {
    /// Returns the frame count of the first run and the runs after it, if it has an input and they decode without it.
    #[inline]
    pub(crate) fn split_first_run(self, input_bytes: usize) -> Option<(u8, Self)> {
        let (header, bytes) = (self.bytes.first()?, self.bytes.get(1 + input_bytes..)?);
        let frame_count = (header & FRAME_COUNT_MASK) / FRAME_COUNT_UNIT;
        (header & HAS_INPUT != 0 && bytes.first().is_none_or(|next_header| next_header & HAS_INPUT != 0))
            .then_some((frame_count, Self { first_frame: self.first_frame + u32::from(frame_count), bytes }))
    }

    /// Calls `handle_run` for each run before the first malformed one. `input_bytes` is the size of the inputs of all of
    /// the token's seats together.
    #[inline]
    pub fn decode(self, input_bytes: usize, mut handle_run: impl FnMut(InputRun)) -> Result<(), DecodeError> {
        let (mut reader, mut first_frame) = (Reader::new(self.bytes), self.first_frame);
        // The previous input is copied only when a difference follows it.
        let (mut whole_input, mut decoded_input) = (None, ArrayVec::<u8, MAX_FRAME_INPUT_BYTES>::new());
        while !reader.is_empty() {
            let header = reader.read_u8()?;
            let input = match header & !FRAME_COUNT_MASK {
                0 => None,
                HAS_INPUT => Some(*whole_input.insert(reader.read_bytes(input_bytes)?)),
                HAS_DIFFERENCE if whole_input.is_some() || !decoded_input.is_empty() => {
                    if let Some(input) = whole_input.take() {
                        decoded_input.clear();
                        decoded_input.try_extend_from_slice(input).map_err(|_| DecodeError::Invalid("input size"))?;
                    }
                    apply_difference(&mut reader, &mut decoded_input)?;
                    Some(decoded_input.as_slice())
                }
                _ => return Err(DecodeError::Invalid("input run header")),
            };
            let frame_count = u32::from((header & FRAME_COUNT_MASK) / FRAME_COUNT_UNIT);
            let end_frame = first_frame.checked_add(frame_count).ok_or(DecodeError::Invalid("input frame"))?;
            handle_run(InputRun { first_frame, frame_count, input });
            first_frame = end_frame;
        }
        Ok(())
    }
}

/// Encodes [`InputRuns`] frame by frame into a reusable buffer.
#[derive(Clone, Debug, Default)]
pub struct InputRunsWriter {
    first_frame: u32,
    bytes: Vec<u8>,
    /// The offset of the newest run's header.
    run_offset: usize,
    /// The newest input in `bytes`, or empty if there is none.
    previous_input: Vec<u8>,
}

impl InputRunsWriter {
    /// Discards all runs; the next frame pushed is `first_frame`.
    pub fn reset(&mut self, first_frame: u32) {
        self.first_frame = first_frame;
        self.bytes.clear();
        self.run_offset = 0;
        self.previous_input.clear();
    }

    /// Appends the next frame. Returns `false`, with nothing appended, if the runs would exceed `max_bytes`.
    #[inline]
    pub fn push(&mut self, input: Option<&[u8]>, max_bytes: usize) -> bool {
        if let Some(header) = self.bytes.get_mut(self.run_offset)
            && *header & FRAME_COUNT_MASK != FRAME_COUNT_MASK
            && input == (*header & !FRAME_COUNT_MASK != 0).then_some(self.previous_input.as_slice())
        {
            *header += FRAME_COUNT_UNIT;
            return true;
        }
        let difference_size = input.filter(|input| input.len() == self.previous_input.len()).and_then(|input| {
            Some(get_difference_size(&self.previous_input, input)).filter(|size| *size < input.len())
        });
        if self.bytes.len() + 1 + difference_size.unwrap_or(input.map_or(0, <[u8]>::len)) > max_bytes {
            return false;
        }
        self.run_offset = self.bytes.len();
        let Some(input) = input else {
            self.bytes.push(FRAME_COUNT_UNIT);
            return true;
        };
        if difference_size.is_some() {
            self.bytes.push(FRAME_COUNT_UNIT | HAS_DIFFERENCE);
            write_difference(&self.previous_input, input, &mut self.bytes);
        } else {
            self.bytes.push(FRAME_COUNT_UNIT | HAS_INPUT);
            self.bytes.extend_from_slice(input);
        }
        input.clone_into(&mut self.previous_input);
        true
    }

    pub fn get_runs(&self) -> Option<InputRuns<'_>> {
        (!self.bytes.is_empty()).then_some(InputRuns { first_frame: self.first_frame, bytes: &self.bytes })
    }
}
