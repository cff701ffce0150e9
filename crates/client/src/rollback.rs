//! Prediction and rollback: turns confirmed frames and local inputs into ordered requests.
//!
//! The game holds the states from the last confirmed frame to the newest predicted one. Each confirmed frame is
//! compared with the inputs that were simulated for it, the local seats included, because the server can mark a local
//! input as missed. The first difference restores the state before that frame.

use framelog_protocol::{History, RoomSettings, SeatSet};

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
    /// The step confirms this many frames, and need not save a state that is older than the last saved one among them.
    pub unsaved_end: u32,
}

/// What leads from the newest saved confirmed state to the confirmed state, when not every state is saved.
#[derive(Debug)]
struct SparseSaves {
    /// The position of the saved state in the log.
    history: Option<History>,
    /// An `AdvanceFrame` for each frame that was confirmed since.
    confirmed_frames: RequestQueue,
}

#[derive(Debug)]
pub(crate) struct Rollback {
    pub requests: RequestQueue,
    /// The frame that the game's state is at.
    frame: u32,
    confirmed_frame_count: u32,
    window_frames: u32,
    has_saved_initial_state: bool,
    has_confirmed_frame: bool,
    /// The serialized state that the game starts from, until a frame is confirmed.
    snapshot_state: Option<Box<[u8]>>,
    requests_checksums: bool,
    has_requested_last_checksum: bool,
    has_custom_prediction: bool,
    /// Predicted frames are only counted, so nothing is rolled back.
    skips_predictions: bool,
    all_seats: SeatSet,
    sparse_saves: Option<Box<SparseSaves>>,
    /// The position of each `SerializeState` of this batch. `None` if the game supplies no snapshots.
    snapshot_histories: Option<Vec<History>>,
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
        let mut requests = RequestQueue::new(seat_count, input_bytes, window + 1);
        requests.saves.period_frames = settings.get_snapshot_interval_frames();
        Self {
            requests,
            frame: first_frame,
            confirmed_frame_count: first_frame,
            window_frames,
            has_saved_initial_state: false,
            has_confirmed_frame: false,
            snapshot_state: None,
            requests_checksums,
            has_requested_last_checksum: false,
            has_custom_prediction: false,
            skips_predictions: false,
            all_seats: SeatSet::from_count(seat_count),
            sparse_saves: None,
            snapshot_histories: None,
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
        for frame in (self.confirmed_frame_count..=self.frame).take_while(|_| !self.skips_predictions) {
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

    pub fn enable_custom_prediction(&mut self) {
        self.has_custom_prediction = true;
    }

    pub fn skip_predictions(&mut self) {
        self.skips_predictions = true;
    }

    /// Returns `None` unless the request that was polled last asks for a prediction for `seat`.
    pub fn replace_prediction(&mut self, seat: usize, input: &[u8]) -> Option<()> {
        let (frame, missed) = self.requests.replace_prediction(seat, input)?;
        let index = (frame % self.window_frames) as usize;
        self.predicted_bytes[index * self.frame_bytes + seat * self.input_bytes..][..input.len()]
            .copy_from_slice(input);
        self.predicted_missed[index] = missed;
        Some(())
    }

    /// Returns false if a state is already saved, whose slot would change.
    pub fn set_save_interval(&mut self, interval_frames: u32) -> bool {
        if !self.has_saved_initial_state {
            self.requests.saves.interval_frames = interval_frames;
            let confirmed_frames = RequestQueue::new(self.all_seats.len(), self.input_bytes, 1);
            self.sparse_saves =
                (interval_frames > 1).then(|| Box::new(SparseSaves { history: None, confirmed_frames }));
        }
        !self.has_saved_initial_state
    }

    /// Returns the position of the newest saved confirmed state.
    pub fn get_saved_history<'a>(&'a self, frames: &'a FrameQueue) -> Option<&'a History> {
        let sparse_saves = self.sparse_saves.as_ref().filter(|saves| !saves.confirmed_frames.is_drained());
        sparse_saves.map_or(frames.get_history(), |saves| saves.history.as_ref())
    }

    pub fn enable_serialization(&mut self) {
        self.snapshot_histories.get_or_insert_default();
    }

    /// Returns the position of the state at `frame`, once, if this batch asks to serialize it.
    pub fn take_snapshot_history(&mut self, frame: u32) -> Option<History> {
        self.snapshot_histories.as_mut()?.extract_if(.., |history| history.get_frame_count() == frame).next()
    }

    /// Starts the game from the serialized `state` at `frame`. Call it before the first step.
    pub fn restore_snapshot(&mut self, frame: u32, state: &[u8]) {
        assert!(!self.has_saved_initial_state, "a snapshot must precede the first step");
        (self.frame, self.confirmed_frame_count) = (frame, frame);
        self.snapshot_state = Some(state.into());
        self.requests.push_snapshot(frame, state);
    }

    pub fn get_snapshot_state(&self) -> Option<&[u8]> {
        self.snapshot_state.as_deref()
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
                self.record_saved_position(frames);
            }
            self.snapshot_histories.iter_mut().for_each(Vec::clear);
            let first_saved_frame =
                if limits.unsaved_end > 0 { self.requests.saves.find_saved_frame(limits.unsaved_end) } else { 0 };
            while self.confirmed_frame_count < limits.confirmed_end.max(previous_frame) {
                let Some(inputs) = frames.pop_frame() else { break };
                presses.handle_confirmed_frame(self.confirmed_frame_count, inputs);
                let is_missed = inputs.get_missed_seats().get_all().0 & local_inputs.get_seats().0 != 0;
                self.missed_run_count += u32::from(is_missed && !self.is_local_input_missed);
                self.is_local_input_missed = is_missed;
                if is_missed {
                    presses.handle_missed_input();
                }
                let (state_frame, saves) = (self.confirmed_frame_count + 1, self.requests.saves);
                let is_serialized =
                    self.snapshot_histories.is_some() && state_frame.is_multiple_of(saves.period_frames);
                let is_mispredicted = !self.skips_predictions
                    && state_frame <= self.frame
                    && self.get_prediction(state_frame - 1) != inputs;
                if is_mispredicted {
                    rollback_depth_frames += self.load_confirmed_state();
                }
                let is_needed = state_frame >= first_saved_frame || state_frame <= self.frame || is_serialized;
                let is_saved = is_needed && saves.is_saved(state_frame);
                self.confirm_frame(inputs, is_saved);
                if is_saved {
                    self.record_saved_position(frames);
                }
                if is_serialized {
                    self.requests.push(RequestKind::Serialize, state_frame);
                    self.snapshot_histories.get_or_insert_default().extend(frames.get_history().cloned());
                }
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
        if !self.has_saved_initial_state {
            // A `RestoreSnapshot` is pending, and no slot has the state yet.
            return;
        }
        let is_first_call = !std::mem::replace(&mut self.has_requested_last_checksum, true);
        if is_first_call && self.requests_checksums && self.confirmed_frame_count > 0 {
            let last_frame = self.confirmed_frame_count - 1;
            if self.sparse_saves.as_ref().is_some_and(|saves| !saves.confirmed_frames.is_drained()) {
                // The slot of the last `ConfirmFrame` must keep its state, because checkpoints refer to it.
                self.requests.push(RequestKind::SaveToSpareSlot, self.frame);
                self.requests.push(RequestKind::ChecksumOfSpareSlot, last_frame);
                self.requests.push(RequestKind::ChecksumOfSpareSlot, last_frame);
            } else {
                // A session that starts after the last frame has not made the first request.
                let request_count = if self.has_confirmed_frame { 1 } else { 2 };
                (0..request_count).for_each(|_| self.requests.push(RequestKind::Checksum, last_frame));
            }
        }
    }

    /// Returns whether the game has polled the request of [`Self::request_last_checksum`].
    pub fn has_all_checksums(&self) -> bool {
        self.has_requested_last_checksum && self.requests_checksums && self.requests.is_drained()
    }

    pub fn has_requested_last_checksum(&self) -> bool {
        self.has_requested_last_checksum
    }

    /// Notes that the confirmed state is saved.
    #[inline]
    fn record_saved_position(&mut self, frames: &FrameQueue) {
        if let Some(saves) = &mut self.sparse_saves {
            saves.history = frames.get_history().cloned();
            saves.confirmed_frames.clear();
        }
    }

    /// Confirms a frame that is new or was predicted rightly. `is_saved` says whether a slot gets or has its result.
    fn confirm_frame(&mut self, inputs: FrameInputs<'_>, is_saved: bool) {
        let frame = self.confirmed_frame_count;
        if self.frame == frame {
            self.requests.push_with_inputs(RequestKind::Advance, frame, inputs);
            self.frame += 1;
            if is_saved {
                self.requests.push(RequestKind::Save, self.frame);
            }
        }
        if let Some(saves) = &mut self.sparse_saves {
            saves.confirmed_frames.push_with_inputs(RequestKind::Advance, frame, inputs);
        }
        self.requests.push_with_inputs(RequestKind::Confirm, frame, inputs);
        if self.requests_checksums && is_saved {
            self.requests.push(RequestKind::Checksum, frame);
        }
        self.confirmed_frame_count += 1;
        (self.has_confirmed_frame, self.snapshot_state) = (true, None);
    }

    /// Returns by how many frames the loaded state precedes the current one.
    fn load_confirmed_state(&mut self) -> u32 {
        let unsaved_frames = self.sparse_saves.as_ref().map(|saves| &saves.confirmed_frames);
        let repeated_count = unsaved_frames.map_or(0, RequestQueue::count_simulated_frames);
        self.requests.push(RequestKind::Load, self.confirmed_frame_count - repeated_count);
        unsaved_frames.into_iter().for_each(|frames| self.requests.extend_from(frames));
        std::mem::replace(&mut self.frame, self.confirmed_frame_count) - self.confirmed_frame_count + repeated_count
    }

    fn get_prediction(&self, frame: u32) -> FrameInputs<'_> {
        let index = (frame % self.window_frames) as usize;
        let bytes = &self.predicted_bytes[index * self.frame_bytes..][..self.frame_bytes];
        FrameInputs::new(bytes, self.input_bytes, self.predicted_missed[index])
    }

    /// Predicts that every remote seat repeats its last confirmed input without its presses, or stays missed for the
    /// same reason.
    fn predict_frame(&mut self, frames: &FrameQueue, local_inputs: &LocalInputs, press_mask: &[u8]) {
        if self.skips_predictions {
            self.frame += 1;
            return;
        }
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
        let remote_seats = SeatSet(self.all_seats.0 & !local_seats.0);
        let inputs = FrameInputs::new(bytes, self.input_bytes, missed).with_predicted_seats(remote_seats);
        if self.has_custom_prediction {
            self.requests.push_with_inputs(RequestKind::Predict, self.frame, inputs);
        }
        self.requests.push_with_inputs(RequestKind::Advance, self.frame, inputs);
        self.frame += 1;
        if self.requests.saves.is_saved(self.frame) {
            self.requests.push(RequestKind::Save, self.frame);
        }
    }
}
