//! An offline session that finds non-determinism by rolling back on every frame and comparing checksums.
//!
//! Each frame is also simulated with missed markers in place of its inputs, when it is new and again at the depth of
//! the rollback. Those results are discarded like mispredictions, so the confirmed frames hold the game's own inputs.

use framelog_protocol::{RoomSettings, SeatSet, SettingsError};

use crate::local_inputs::LocalInputs;
use crate::presses::PressLatch;
use crate::request::{RequestKind, RequestQueue};
use crate::{FrameInputs, InputError, MissedSeats, Request, RequestSource};

const MAX_CHECK_DISTANCE_FRAMES: u32 = 240;

/// A defect that a synctest found in the game.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SyncTestError {
    #[error("frame {frame} had checksum {first_checksum:#x}, and {second_checksum:#x} when it was simulated again")]
    ChecksumMismatch { frame: u32, first_checksum: u64, second_checksum: u64 },
    #[error("the game did not answer Request::ReportChecksum for frame {frame}")]
    MissingChecksum { frame: u32 },
}

/// The first checksums that the game reported for one frame.
#[derive(Clone, Copy, Debug, Default)]
struct FrameChecksums {
    with_inputs: Option<u64>,
    with_markers: Option<u64>,
    /// The frame's next report is that of a simulation with markers.
    is_marker_report_due: bool,
}

/// Plays all seats locally. Each `advance` simulates one new frame, after simulating the frames before it again.
#[derive(Debug)]
pub struct SyncTestSession {
    inputs: LocalInputs,
    presses: PressLatch,
    input_bytes: usize,
    requests: RequestQueue,
    check_distance_frames: u32,
    /// Indexed by frame modulo the slot count.
    checksums: Box<[FrameChecksums]>,
    error: Option<SyncTestError>,
}

impl SyncTestSession {
    /// `check_distance_frames` is the depth of each rollback.
    pub fn new(seat_count: usize, input_bytes: usize, check_distance_frames: u32) -> Result<Self, SettingsError> {
        RoomSettings::new(seat_count, 1, input_bytes).validate()?;
        if !(1..=MAX_CHECK_DISTANCE_FRAMES).contains(&check_distance_frames) {
            let (value, maximum) = (check_distance_frames.into(), MAX_CHECK_DISTANCE_FRAMES.into());
            return Err(SettingsError { field: "check_distance_frames", value, minimum: 1, maximum });
        }
        let slot_count = check_distance_frames + 1;
        Ok(Self {
            inputs: LocalInputs::new(SeatSet::from_count(seat_count), input_bytes, slot_count),
            presses: PressLatch::default(),
            input_bytes,
            requests: RequestQueue::new(seat_count, input_bytes, slot_count as usize),
            check_distance_frames,
            checksums: vec![FrameChecksums::default(); slot_count as usize].into(),
            error: None,
        })
    }

    /// Returns the number of states that the game must be able to hold.
    pub fn get_slot_count(&self) -> usize {
        self.checksums.len()
    }

    /// Returns the number of frames that no later `advance` simulates again.
    pub fn get_confirmed_frame_count(&self) -> u32 {
        self.inputs.get_next_frame().saturating_sub(self.check_distance_frames)
    }

    /// Sets the input of `seat` for all following frames, until the next call.
    pub fn add_local_input(&mut self, seat: usize, input: &[u8]) -> Result<(), InputError> {
        self.presses.add_input(&mut self.inputs, seat, input)
    }

    /// See [`Session::set_press_mask`](crate::Session::set_press_mask).
    pub fn set_press_mask(&mut self, mask: &[u8]) -> Result<(), InputError> {
        self.presses.set_mask(mask, self.input_bytes)
    }

    /// Queues the requests for one new frame, or returns the first defect that the requests so far have shown.
    pub fn advance(&mut self) -> Result<(), SyncTestError> {
        let new_frame = self.inputs.get_next_frame();
        if let Some(frame) = new_frame.checked_sub(1)
            && (!self.requests.is_drained() || self.get_checksums(frame).with_inputs.is_none())
        {
            self.error.get_or_insert(SyncTestError::MissingChecksum { frame });
        }
        if let Some(error) = self.error {
            return Err(error);
        }
        self.requests.begin_batch();
        self.presses.sample_until(&mut self.inputs, new_frame + 1, &mut ());
        // No input is missed here, so a frame delivers its presses as soon as it has them.
        let bytes = self.inputs.get_input(new_frame).expect("the frame was just sampled");
        self.presses
            .handle_confirmed_frame(new_frame, FrameInputs::new(bytes, self.input_bytes, MissedSeats::default()));
        *self.get_checksums(new_frame) = FrameChecksums::default();

        let first_frame = new_frame.saturating_sub(self.check_distance_frames);
        self.requests.push(if new_frame == 0 { RequestKind::Save } else { RequestKind::Load }, first_frame);
        for frame in first_frame..=new_frame {
            if frame == first_frame || frame == new_frame {
                self.get_checksums(frame).is_marker_report_due = true;
                self.request_simulation(frame, self.choose_markers(frame));
                self.requests.push(RequestKind::Load, frame);
            }
            self.request_simulation(frame, MissedSeats::default());
        }
        if self.get_confirmed_frame_count() > 0 {
            self.push_request(RequestKind::Confirm, first_frame, MissedSeats::default());
        }
        Ok(())
    }

    fn get_checksums(&mut self, frame: u32) -> &mut FrameChecksums {
        &mut self.checksums[frame as usize % self.checksums.len()]
    }

    /// Returns a marker for every seat. A seat's reason changes from frame to frame.
    fn choose_markers(&self, frame: u32) -> MissedSeats {
        let [late, absent, left] = [0, 1, 2].map(|reason| {
            self.inputs.get_seats().iter().filter(|seat| (frame as usize + seat) % 3 == reason).collect()
        });
        MissedSeats { late, absent, left }
    }

    fn request_simulation(&mut self, frame: u32, missed: MissedSeats) {
        self.push_request(RequestKind::Advance, frame, missed);
        self.requests.push(RequestKind::Save, frame + 1);
        self.requests.push(RequestKind::Checksum, frame);
    }

    fn push_request(&mut self, kind: RequestKind, frame: u32, missed: MissedSeats) {
        let bytes = self.inputs.get_input(frame).expect("the ring holds check_distance_frames + 1 inputs");
        self.requests.push_with_inputs(kind, frame, FrameInputs::new(bytes, self.input_bytes, missed));
    }
}

impl RequestSource for SyncTestSession {
    fn poll_request(&mut self) -> Option<Request<'_>> {
        self.requests.poll()
    }

    fn report_checksum(&mut self, frame: u32, checksum: u64) {
        if self.inputs.get_input(frame).is_none() {
            return;
        }
        let checksums = self.get_checksums(frame);
        let has_markers = std::mem::take(&mut checksums.is_marker_report_due);
        let first_checksum = if has_markers { &mut checksums.with_markers } else { &mut checksums.with_inputs };
        let first_checksum = *first_checksum.get_or_insert(checksum);
        if first_checksum != checksum {
            self.error.get_or_insert(SyncTestError::ChecksumMismatch {
                frame,
                first_checksum,
                second_checksum: checksum,
            });
        }
    }
}
