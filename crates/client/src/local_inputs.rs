//! The local seats' inputs: the current one, and those bound to frames that may be unconfirmed.

use framelog_protocol::{History, InputRunsWriter, SeatSet};

use crate::Observer;

/// Why a local input was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum InputError {
    #[error("seat {seat} is not a local seat of this session")]
    NotLocalSeat { seat: usize },
    #[error("the input has {actual_bytes} bytes, but the room's input_bytes is {expected_bytes}")]
    WrongSize { actual_bytes: usize, expected_bytes: usize },
    #[error("the press mask has {actual_bytes} bytes, but the room's input_bytes is {expected_bytes}")]
    WrongMaskSize { actual_bytes: usize, expected_bytes: usize },
    #[error("more than {max_count} presses would be unconfirmed; set a press bit in only one call for each press")]
    TooManyPresses { max_count: usize },
}

#[derive(Debug)]
pub(crate) struct LocalInputs {
    seats: SeatSet,
    input_bytes: usize,
    /// The input of all local seats, concatenated, that the next frames get.
    current: Box<[u8]>,
    /// The inputs of `first_frame..next_frame`, indexed by frame modulo `capacity_frames`.
    ring: Box<[u8]>,
    capacity_frames: u32,
    first_frame: u32,
    next_frame: u32,
}

impl LocalInputs {
    pub fn new(seats: SeatSet, input_bytes: usize, capacity_frames: u32) -> Self {
        let frame_bytes = seats.len() * input_bytes;
        Self {
            seats,
            input_bytes,
            current: vec![0; frame_bytes].into(),
            ring: vec![0; frame_bytes * capacity_frames as usize].into(),
            capacity_frames,
            first_frame: 0,
            next_frame: 0,
        }
    }

    /// Prefetches the current input, and both ends of the ring's part from `first_frame` on.
    pub fn prefetch(&self, first_frame: u32) {
        let ends = [first_frame, self.next_frame.wrapping_sub(1), self.next_frame.wrapping_sub(self.capacity_frames)];
        ends.into_iter().filter_map(|frame| self.get_input(frame)).for_each(framelog_protocol::prefetch);
        framelog_protocol::prefetch(&*self.current);
    }

    pub fn get_seats(&self) -> SeatSet {
        self.seats
    }

    pub fn get_capacity_frames(&self) -> u32 {
        self.capacity_frames
    }

    /// Returns the first frame that has no input yet.
    pub fn get_next_frame(&self) -> u32 {
        self.next_frame
    }

    pub fn set_current(&mut self, seat: usize, input: &[u8]) -> Result<(), InputError> {
        let index = self.seats.iter().position(|local| local == seat).ok_or(InputError::NotLocalSeat { seat })?;
        if input.len() != self.input_bytes {
            return Err(InputError::WrongSize { actual_bytes: input.len(), expected_bytes: self.input_bytes });
        }
        self.current[index * self.input_bytes..][..self.input_bytes].copy_from_slice(input);
        Ok(())
    }

    pub fn get_current_mut(&mut self) -> &mut [u8] {
        &mut self.current
    }

    #[inline]
    pub fn get_input(&self, frame: u32) -> Option<&[u8]> {
        (self.first_frame..self.next_frame)
            .contains(&frame)
            .then(|| &self.ring[(frame % self.capacity_frames) as usize * self.current.len()..][..self.current.len()])
    }

    /// Returns whether the frame after `history` has the same local input as the latest one in `history`.
    pub fn repeats_latest_input(&self, history: &History) -> bool {
        self.get_input(history.get_frame_count()).is_some_and(|inputs| {
            inputs.chunks_exact(self.input_bytes).eq(self.seats.iter().map(|seat| history.get_latest_input(seat)))
        })
    }

    /// Binds the current input to the frames below `end_frame` that have none.
    pub fn sample_until(&mut self, end_frame: u32, observer: &mut impl Observer) {
        while self.next_frame < end_frame {
            let offset = (self.next_frame % self.capacity_frames) as usize * self.current.len();
            self.ring[offset..][..self.current.len()].copy_from_slice(&self.current);
            for (seat, input) in self.seats.iter().zip(self.current.chunks_exact(self.input_bytes)) {
                observer.on_input_sampled(self.next_frame, seat, input);
            }
            self.next_frame += 1;
        }
        self.first_frame = self.first_frame.max(self.next_frame.saturating_sub(self.capacity_frames));
    }

    /// Gives up the frames below `frame`, and returns how many of them had no input.
    pub fn skip_to(&mut self, frame: u32) -> u32 {
        let skipped_count = frame.saturating_sub(self.next_frame);
        if skipped_count > 0 {
            (self.first_frame, self.next_frame) = (frame, frame);
        }
        skipped_count
    }

    /// Returns the frame that the first message of a round starts at. It includes a few skipped frames, to tell the
    /// server not to wait for them.
    pub fn get_oldest_frame(&self, confirmed_frame_count: u32) -> u32 {
        confirmed_frame_count.max(self.first_frame.saturating_sub(self.capacity_frames))
    }

    /// Encodes the frames from `start_frame` that fit `max_bytes`, and returns the first one that does not, if any.
    pub fn encode_runs(&self, start_frame: u32, max_bytes: usize, writer: &mut InputRunsWriter) -> Option<u32> {
        writer.reset(start_frame);
        (start_frame..self.next_frame).find(|&frame| !writer.push(self.get_input(frame), max_bytes))
    }
}
