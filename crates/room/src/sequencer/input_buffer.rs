//! Inputs that wait for their frame to close, in a ring indexed by frame.

use std::ops::Range;

use framelog_protocol::{CacheAligned, History, InputRuns, RoomSettings, SeatSet, prefetch};

/// How far ahead of the next frame an input is kept. A client repeats later ones until they fit.
const FRAME_CAPACITY: u32 = 64;
const INLINE_INPUT_BYTES: usize = 56;

/// Which seats have answered for one frame.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FrameArrivals {
    frame: u32,
    pub received: SeatSet,
    /// Seats whose client said that it has no input for this frame.
    pub skipped: SeatSet,
}

/// One cache line for each frame.
#[derive(Clone, Copy, Debug)]
struct FrameSlot {
    arrivals: FrameArrivals,
    inputs: [u8; INLINE_INPUT_BYTES],
}

const _: () = assert!(size_of::<FrameSlot>() == 64);

#[derive(Debug)]
pub(super) struct InputBuffer {
    input_bytes: usize,
    frame_bytes: usize,
    slots: Box<CacheAligned<[FrameSlot; FRAME_CAPACITY as usize]>>,
    /// The inputs of all frames if those of one exceed a slot, and otherwise empty.
    large_inputs: Box<[u8]>,
}

impl InputBuffer {
    pub fn new(settings: &RoomSettings) -> Self {
        let frame_bytes = settings.seat_count * settings.input_bytes;
        let slot = FrameSlot { arrivals: FrameArrivals::default(), inputs: [0; _] };
        let large_frame_count = if frame_bytes > INLINE_INPUT_BYTES { FRAME_CAPACITY as usize } else { 0 };
        Self {
            input_bytes: settings.input_bytes,
            frame_bytes,
            slots: Box::new(CacheAligned([slot; _])),
            large_inputs: vec![0; frame_bytes * large_frame_count].into(),
        }
    }

    /// Stores the first value that `seats` send for each frame after `history`. A malformed run ends the list.
    #[inline(always)]
    pub fn insert(&mut self, seats: SeatSet, unchanged_frame_count: u8, runs: InputRuns, history: &History) {
        let next_frame = history.get_frame_count();
        // If the input has changed since, those frames have closed, or the client has sent two values for one.
        if let Some(first_frame) = runs.first_frame.checked_sub(unchanged_frame_count.into())
            && history.has_same_inputs_since(seats, first_frame)
        {
            let get_input = |_, seat| history.get_latest_input(seat);
            self.insert_run(seats, first_frame..runs.first_frame, next_frame, Some(get_input));
        }
        if !runs.bytes.is_empty() {
            self.insert_runs(seats, runs, next_frame);
        }
    }

    #[inline(never)]
    fn insert_runs(&mut self, seats: SeatSet, runs: InputRuns, next_frame: u32) {
        let input_bytes = self.input_bytes;
        _ = runs.decode(seats.len() * input_bytes, |run| {
            let get_input =
                run.input.map(|inputs| move |ordinal: usize, _| &inputs[ordinal * input_bytes..][..input_bytes]);
            self.insert_run(seats, run.first_frame..run.first_frame + run.frame_count, next_frame, get_input);
        });
    }

    /// `get_input` takes a seat's ordinal among `seats`, and the seat. Without it, `frames` are skipped.
    #[inline(always)]
    fn insert_run<'a>(
        &mut self,
        seats: SeatSet,
        frames: Range<u32>,
        next_frame: u32,
        get_input: Option<impl Fn(usize, usize) -> &'a [u8]>,
    ) {
        for frame in frames.start.max(next_frame)..frames.end.min(next_frame + FRAME_CAPACITY) {
            let index = (frame % FRAME_CAPACITY) as usize;
            let FrameSlot { arrivals, inputs } = &mut self.slots.0[index];
            if arrivals.frame != frame {
                *arrivals = FrameArrivals { frame, ..FrameArrivals::default() };
            }
            match &get_input {
                _ if seats.is_subset(arrivals.received) => {}
                None => arrivals.skipped.0 |= seats.0,
                Some(get_input) => {
                    arrivals.received.0 |= seats.0;
                    let inputs = inputs
                        .get_mut(..self.frame_bytes)
                        .unwrap_or_else(|| &mut self.large_inputs[index * self.frame_bytes..]);
                    for (ordinal, seat) in seats.iter().enumerate() {
                        inputs[seat * self.input_bytes..][..self.input_bytes].copy_from_slice(get_input(ordinal, seat));
                    }
                }
            }
        }
    }

    #[inline]
    pub fn prefetch_frame(&self, frame: u32) {
        prefetch(&self.slots.0[(frame % FRAME_CAPACITY) as usize].arrivals.received);
        if !self.large_inputs.is_empty() {
            prefetch(self.get_inputs(frame));
        }
    }

    /// Discards everything that `seats` have sent.
    pub fn clear(&mut self, seats: SeatSet) {
        for FrameSlot { arrivals, .. } in &mut self.slots.0 {
            arrivals.received.0 &= !seats.0;
            arrivals.skipped.0 &= !seats.0;
        }
    }

    #[inline]
    pub fn get_arrivals(&self, frame: u32) -> FrameArrivals {
        Some(self.slots.0[(frame % FRAME_CAPACITY) as usize].arrivals)
            .filter(|slot| slot.frame == frame)
            .unwrap_or_default()
    }

    /// Returns the inputs of all seats. Only those of `get_arrivals(frame).received` are valid.
    #[inline]
    pub fn get_inputs(&self, frame: u32) -> &[u8] {
        let index = (frame % FRAME_CAPACITY) as usize;
        let inputs = self.slots.0[index].inputs.get(..self.frame_bytes);
        inputs.unwrap_or_else(|| &self.large_inputs[index * self.frame_bytes..][..self.frame_bytes])
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{Entry, FrameDelta};

    use super::*;
    use crate::test_support::*;

    #[test]
    fn unchanged_frames_get_only_the_input_that_was_confirmed_before_them() {
        let (mut committed, seats) = (start_match(), SeatSet::from_seat(0));
        for (changed_seats, changed_inputs) in [(seats, &[5][..]), (seats, &[7]), (SeatSet::EMPTY, &[])] {
            commit_entry(&mut committed, 0, Entry::Frame(FrameDelta { kinds: None, changed_seats, changed_inputs }));
        }
        let history = committed.get_history().unwrap();
        // This history has replaced the input before frame 1, and lacks the one before frame 4.
        for (first_frame, expected) in [(1, None), (2, Some(7)), (3, Some(7)), (4, None)] {
            let mut buffer = InputBuffer::new(&SETTINGS);
            buffer.insert(seats, 6 - first_frame, InputRuns { first_frame: 6, bytes: &[] }, history);
            let inputs = [5, 6]
                .map(|frame| buffer.get_arrivals(frame).received.contains(0).then(|| buffer.get_inputs(frame)[0]));
            assert_eq!(inputs, [expected, None], "unchanged from frame {first_frame}");
        }
    }
}
