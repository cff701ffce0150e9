//! Inputs that wait for their frame to close, in a ring indexed by frame.

use framelog_protocol::{InputRuns, RoomSettings, SeatSet, prefetch};

/// How far ahead of the next frame an input is kept. A client repeats later ones until they fit.
const FRAME_CAPACITY: u32 = 64;

/// Which seats have answered for one frame.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FrameArrivals {
    frame: u32,
    pub received: SeatSet,
    /// Seats whose client said that it has no input for this frame.
    pub skipped: SeatSet,
}

#[derive(Debug)]
pub(super) struct InputBuffer {
    input_bytes: usize,
    frame_bytes: usize,
    arrivals: Box<[FrameArrivals; FRAME_CAPACITY as usize]>,
    inputs: Box<[u8]>,
}

impl InputBuffer {
    pub fn new(settings: &RoomSettings) -> Self {
        let frame_bytes = settings.seat_count * settings.input_bytes;
        Self {
            input_bytes: settings.input_bytes,
            frame_bytes,
            arrivals: Box::new([FrameArrivals::default(); _]),
            inputs: vec![0; frame_bytes * FRAME_CAPACITY as usize].into(),
        }
    }

    /// Stores the first value that `seats` send for each frame from `next_frame` on. A malformed run ends the list.
    #[inline]
    pub fn insert(&mut self, seats: SeatSet, runs: InputRuns, next_frame: u32) {
        _ = runs.decode(seats.len() * self.input_bytes, |run| {
            let end_frame = (run.first_frame + run.frame_count).min(next_frame + FRAME_CAPACITY);
            for frame in run.first_frame.max(next_frame)..end_frame {
                let index = (frame % FRAME_CAPACITY) as usize;
                let arrivals = &mut self.arrivals[index];
                if arrivals.frame != frame {
                    *arrivals = FrameArrivals { frame, ..FrameArrivals::default() };
                }
                match run.input {
                    _ if seats.is_subset(arrivals.received) => {}
                    None => arrivals.skipped.0 |= seats.0,
                    Some(inputs) => {
                        arrivals.received.0 |= seats.0;
                        for (ordinal, seat) in seats.iter().enumerate() {
                            let input = &inputs[ordinal * self.input_bytes..][..self.input_bytes];
                            let offset = index * self.frame_bytes + seat * self.input_bytes;
                            self.inputs[offset..][..input.len()].copy_from_slice(input);
                        }
                    }
                }
            }
        });
    }

    #[inline]
    pub fn prefetch_frame(&self, frame: u32) {
        prefetch(&self.arrivals[(frame % FRAME_CAPACITY) as usize]);
        prefetch(self.get_inputs(frame));
    }

    /// Discards everything that `seats` have sent.
    pub fn clear(&mut self, seats: SeatSet) {
        for arrivals in self.arrivals.iter_mut() {
            arrivals.received.0 &= !seats.0;
            arrivals.skipped.0 &= !seats.0;
        }
    }

    #[inline]
    pub fn get_arrivals(&self, frame: u32) -> FrameArrivals {
        Some(self.arrivals[(frame % FRAME_CAPACITY) as usize]).filter(|slot| slot.frame == frame).unwrap_or_default()
    }

    /// Returns the inputs of all seats. Only those of `get_arrivals(frame).received` are valid.
    #[inline]
    pub fn get_inputs(&self, frame: u32) -> &[u8] {
        &self.inputs[(frame % FRAME_CAPACITY) as usize * self.frame_bytes..][..self.frame_bytes]
    }
}
