//! Prediction and rollback: turns confirmed frames and local inputs into ordered requests.
//!
//! The game holds the states from the last confirmed frame to the newest predicted one. Each confirmed frame is
//! compared with the inputs that were simulated for it, the local seats included, because the server can mark a local
//! input as missed. The first difference restores the state before that frame.

use framelog_protocol::{RoomSettings, SeatSet};

use crate::local_inputs::LocalInputs;
use crate::log::FrameQueue;
use crate::presses::{PressLatch, clear_press_bits};
use crate::request::{RequestKind, RequestQueue};
use crate::{AdvanceReport, FrameInputs, MissedSeats};

/// How far one step may take the game.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StepLimits {
    /// Confirmed frames below this are simulated.
    pub confirmed_end: u32,
    /// Frames below this are predicted, as far as the window allows.
    pub predicted_end: u32,
    /// The number of frames of the match, as far as it is known. Predictions beyond it are discarded.
    pub match_end: u32,
}

#[derive(Debug)]
pub(crate) struct Rollback {
    pub requests: RequestQueue,
    /// The frame that the game's state is at.
    frame: u32,
    confirmed_frame_count: u32,
    window_frames: u32,
    has_saved_initial_state: bool,
    requests_checksums: bool,
    has_requested_last_checksum: bool,
    /// Whether the latest confirmed frame lacks a local input, and how many runs of such frames were not yet taken.
    is_local_input_missed: bool,
    missed_run_count: u32,
    input_bytes: usize,
    frame_bytes: usize,
    /// The inputs simulated for the unconfirmed frames, indexed by frame modulo `window_frames`.
    predicted_bytes: Box<[u8]>,
    predicted_missed: Box<[MissedSeats]>,
}

impl Rollback {
    pub fn new(settings: &RoomSettings, first_frame: u32, window_frames: u32, requests_checksums: bool) -> Self {
        let RoomSettings { seat_count, input_bytes, .. } = *settings;
        let window = window_frames as usize;
        Self {
            requests: RequestQueue::new(seat_count, input_bytes, window + 1),
            frame: first_frame,
            confirmed_frame_count: first_frame,
            window_frames,
            has_saved_initial_state: false,
            requests_checksums,
            has_requested_last_checksum: false,
            is_local_input_missed: false,
            missed_run_count: 0,
            input_bytes,
            frame_bytes: seat_count * input_bytes,
            predicted_bytes: vec![0; window * seat_count * input_bytes].into(),
            predicted_missed: vec![MissedSeats::default(); window].into(),
        }
    }

    pub fn prefetch(&self) {
        self.requests.prefetch();
        for frame in self.confirmed_frame_count..=self.frame {
            let Some(index) = frame.checked_rem(self.window_frames) else { return };
            framelog_protocol::prefetch(&self.predicted_missed[index as usize]);
            framelog_protocol::prefetch(&self.predicted_bytes[index as usize * self.frame_bytes..][..self.frame_bytes]);
        }
    }

    pub fn get_frame(&self) -> u32 {
        self.frame
    }

    pub fn get_confirmed_frame_count(&self) -> u32 {
        self.confirmed_frame_count
    }

    /// Returns how many runs of missed local inputs have begun since the previous call.
    pub fn take_missed_run_count(&mut self) -> u32 {
        std::mem::take(&mut self.missed_run_count)
    }

    /// Queues the requests that take the game to `limits`. It queues none while earlier requests are pending.
    pub fn step(
        &mut self,
        frames: &mut FrameQueue,
        local_inputs: &LocalInputs,
        presses: &mut PressLatch,
        limits: StepLimits,
    ) -> AdvanceReport {
        let previous_frame = self.frame;
        let mut rollback_depth_frames = 0;
        if self.requests.begin_batch() {
            if !std::mem::replace(&mut self.has_saved_initial_state, true) {
                self.requests.push(RequestKind::Save, self.frame);
            }
            while self.confirmed_frame_count < limits.confirmed_end.max(previous_frame) {
                let Some(inputs) = frames.pop_frame() else { break };
                presses.handle_confirmed_frame(self.confirmed_frame_count, inputs);
                let is_missed = inputs.get_missed_seats().get_all().0 & local_inputs.get_seats().0 != 0;
                self.missed_run_count += u32::from(is_missed && !self.is_local_input_missed);
                self.is_local_input_missed = is_missed;
                rollback_depth_frames += self.confirm_frame(inputs);
            }
            if self.frame > limits.match_end {
                rollback_depth_frames += self.load_confirmed_state();
            }
            let window_end = self.confirmed_frame_count + self.window_frames;
            while self.frame < limits.predicted_end.max(previous_frame).min(window_end).min(limits.match_end) {
                self.predict_frame(frames, local_inputs, presses.get_mask());
            }
        }
        let new_frame_count = self.frame.saturating_sub(previous_frame);
        AdvanceReport {
            frame: self.frame,
            confirmed_frame_count: self.confirmed_frame_count,
            new_frame_count,
            rollback_depth_frames,
            ..AdvanceReport::default()
        }
    }

    /// Repeats the request for the checksum of the newest confirmed frame, once. Call it when that is the match's last.
    pub fn request_last_checksum(&mut self) {
        let is_first_call = !std::mem::replace(&mut self.has_requested_last_checksum, true);
        if is_first_call && self.requests_checksums && self.confirmed_frame_count > 0 {
            self.requests.push(RequestKind::Checksum, self.confirmed_frame_count - 1);
        }
    }

    /// Returns whether the game has polled the request of [`Self::request_last_checksum`].
    pub fn has_all_checksums(&self) -> bool {
        self.has_requested_last_checksum && self.requests_checksums && self.requests.is_drained()
    }

    pub fn has_requested_last_checksum(&self) -> bool {
        self.has_requested_last_checksum
    }

    /// Returns the number of predicted frames that were discarded.
    fn confirm_frame(&mut self, inputs: FrameInputs<'_>) -> u32 {
        let frame = self.confirmed_frame_count;
        let is_mispredicted = frame < self.frame && self.get_prediction(frame) != inputs;
        let discarded_count = if is_mispredicted { self.load_confirmed_state() } else { 0 };
        if self.frame == frame {
            self.requests.push_with_inputs(RequestKind::Advance, frame, inputs);
            self.frame += 1;
            self.requests.push(RequestKind::Save, self.frame);
        }
        self.requests.push_with_inputs(RequestKind::Confirm, frame, inputs);
        if self.requests_checksums {
            self.requests.push(RequestKind::Checksum, frame);
        }
        self.confirmed_frame_count += 1;
        discarded_count
    }

    fn load_confirmed_state(&mut self) -> u32 {
        self.requests.push(RequestKind::Load, self.confirmed_frame_count);
        std::mem::replace(&mut self.frame, self.confirmed_frame_count) - self.confirmed_frame_count
    }

    fn get_prediction(&self, frame: u32) -> FrameInputs<'_> {
        let index = (frame % self.window_frames) as usize;
        let bytes = &self.predicted_bytes[index * self.frame_bytes..][..self.frame_bytes];
        FrameInputs::new(bytes, self.input_bytes, self.predicted_missed[index])
    }

    /// Predicts that every remote seat repeats its last confirmed input without its presses, or stays missed for the
    /// same reason.
    fn predict_frame(&mut self, frames: &FrameQueue, local_inputs: &LocalInputs, press_mask: &[u8]) {
        let index = (self.frame % self.window_frames) as usize;
        let bytes = &mut self.predicted_bytes[index * self.frame_bytes..][..self.frame_bytes];
        let mut missed = MissedSeats::default();
        match frames.get_history().map(FrameInputs::from_history) {
            Some(latest) => {
                bytes.copy_from_slice(latest.get_bytes());
                clear_press_bits(bytes, press_mask);
                missed = latest.get_missed_seats();
            }
            None => bytes.fill(0),
        }
        let local_seats = local_inputs.get_seats();
        if let Some(local_bytes) = local_inputs.get_input(self.frame) {
            for (seat, input) in local_seats.iter().zip(local_bytes.chunks_exact(self.input_bytes)) {
                bytes[seat * self.input_bytes..][..self.input_bytes].copy_from_slice(input);
            }
            missed.late.0 &= !local_seats.0;
            missed.absent.0 &= !local_seats.0;
        } else {
            missed.late = SeatSet(missed.late.0 | local_seats.0 & !missed.get_all().0);
        }
        self.predicted_missed[index] = missed;
        let inputs = FrameInputs::new(bytes, self.input_bytes, missed);
        self.requests.push_with_inputs(RequestKind::Advance, self.frame, inputs);
        self.frame += 1;
        self.requests.push(RequestKind::Save, self.frame);
    }
}
