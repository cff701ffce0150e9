//! An offline session that finds non-determinism by rolling back on every frame and comparing checksums.

use framelog_protocol::{DEFAULT_JOIN_TIMEOUT_MS, RoomSettings, SeatSet, SettingsError};

use crate::local_inputs::LocalInputs;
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

/// Plays all seats locally. Each `advance` simulates one new frame, after simulating the frames before it again.
#[derive(Debug)]
pub struct SyncTestSession {
    inputs: LocalInputs,
    input_bytes: usize,
    requests: RequestQueue,
    check_distance_frames: u32,
    /// The first checksum of each recent frame, indexed by frame modulo the slot count.
    checksums: Box<[Option<u64>]>,
    error: Option<SyncTestError>,
}

impl SyncTestSession {
    /// `check_distance_frames` is the depth of each rollback.
    pub fn new(seat_count: usize, input_bytes: usize, check_distance_frames: u32) -> Result<Self, SettingsError> {
        RoomSettings { seat_count, input_bytes, tick_hz: 1, join_timeout_ms: DEFAULT_JOIN_TIMEOUT_MS, frame_limit: 1 }
            .validate()?;
        if !(1..=MAX_CHECK_DISTANCE_FRAMES).contains(&check_distance_frames) {
            let (value, maximum) = (check_distance_frames.into(), MAX_CHECK_DISTANCE_FRAMES.into());
            return Err(SettingsError { field: "check_distance_frames", value, maximum });
        }
        let slot_count = check_distance_frames + 1;
        Ok(Self {
            inputs: LocalInputs::new(SeatSet::from_count(seat_count), input_bytes, slot_count),
            input_bytes,
            requests: RequestQueue::new(seat_count, input_bytes, slot_count as usize),
            check_distance_frames,
            checksums: vec![None; slot_count as usize].into(),
            error: None,
        })
    }

    /// Returns the number of states that the game must be able to hold.
    pub fn get_slot_count(&self) -> usize {
        self.checksums.len()
    }

    /// Sets the input of `seat` for all following frames, until the next call.
    pub fn add_local_input(&mut self, seat: usize, input: &[u8]) -> Result<(), InputError> {
        self.inputs.set_current(seat, input)
    }

    /// Queues the requests for one new frame, or returns the first defect that the requests so far have shown.
    pub fn advance(&mut self) -> Result<(), SyncTestError> {
        let new_frame = self.inputs.get_next_frame();
        if let Some(frame) = new_frame.checked_sub(1)
            && (!self.requests.is_drained() || self.checksums[frame as usize % self.checksums.len()].is_none())
        {
            self.error.get_or_insert(SyncTestError::MissingChecksum { frame });
        }
        if let Some(error) = self.error {
            return Err(error);
        }
        self.requests.begin_batch();
        self.inputs.sample_until(new_frame + 1, &mut ());
        self.checksums[new_frame as usize % self.checksums.len()] = None;

        let first_frame = new_frame.saturating_sub(self.check_distance_frames);
        self.requests.push(if new_frame == 0 { RequestKind::Save } else { RequestKind::Load }, first_frame);
        for frame in first_frame..=new_frame {
            let bytes = self.inputs.get_input(frame).expect("the ring holds check_distance_frames + 1 inputs");
            let inputs = FrameInputs::new(bytes, self.input_bytes, MissedSeats::default());
            self.requests.push_with_inputs(RequestKind::Advance, frame, inputs);
            self.requests.push(RequestKind::Save, frame + 1);
            self.requests.push(RequestKind::Checksum, frame);
            if frame == new_frame {
                self.requests.push_with_inputs(RequestKind::Confirm, frame, inputs);
            }
        }
        Ok(())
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
        let first_checksum = *self.checksums[frame as usize % self.checksums.len()].get_or_insert(checksum);
        if first_checksum != checksum {
            self.error.get_or_insert(SyncTestError::ChecksumMismatch {
                frame,
                first_checksum,
                second_checksum: checksum,
            });
        }
    }
}
