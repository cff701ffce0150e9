//! The ordered requests through which every kind of session drives a game.

use crate::save_schedule::SaveSchedule;
use crate::{ActionError, FrameInputs, MissedSeats, SeatSet};

/// A step that the game must perform, in order.
///
/// "The state at frame f" is the state before the inputs of frame f are applied. The game holds
/// [`SessionConfig::get_slot_count`](crate::SessionConfig::get_slot_count) saved states, indexed by `slot`.
/// A game may ignore the variants that later releases add.
#[derive(Clone, Copy, Debug, PartialEq)]
#[non_exhaustive]
pub enum Request<'a> {
    /// Copy the current state, which is at `frame`, into `slot`.
    SaveState { frame: u32, slot: usize },
    /// Replace the current state with the one in `slot`, which is at `frame`.
    LoadState { frame: u32, slot: usize },
    /// Apply `inputs` to the current state, which is at `frame`. They may be predictions.
    AdvanceFrame { frame: u32, inputs: FrameInputs<'a> },
    /// `inputs` are final for `frame`, and so is the resulting state, which is in `slot`. Every frame is confirmed
    /// exactly once, in order. This is the time for effects that cannot be undone, such as announcing a knockout.
    ConfirmFrame { frame: u32, inputs: FrameInputs<'a>, slot: usize },
    /// Hash the state in `slot`, the final result of `frame`, and pass the hash to `report_checksum`.
    /// A game may skip frames, but a result is `agreed` only with every seat's checksum of the last frame. The request
    /// for that frame comes twice in a row, so that such a game can recognize it.
    ReportChecksum { frame: u32, slot: usize },
    /// Serialize the state in `slot`, which is final and at `frame`, and pass the bytes to `supply_snapshot`. Equal states
    /// must give equal bytes on every platform. Only after [`Session::enable_snapshots`](crate::Session::enable_snapshots).
    SerializeState { frame: u32, slot: usize },
    /// Replace the current state with the serialized `state`, which is at `frame`. It precedes all other requests,
    /// or begins the seek of a replay.
    RestoreSnapshot { frame: u32, state: &'a [u8] },
    /// The next `AdvanceFrame` has `inputs`, unless the game now replaces predictions with
    /// [`Session::set_predicted_input`](crate::Session::set_predicted_input). The current state is at `frame`.
    PredictInputs { frame: u32, inputs: FrameInputs<'a> },
}

/// A live session, a replay or a synctest: one game loop serves all of them.
pub trait RequestSource {
    /// Returns the next request. The game must perform all of them, in order, after each `advance`.
    fn poll_request(&mut self) -> Option<Request<'_>>;

    /// Answers [`Request::ReportChecksum`].
    fn report_checksum(&mut self, frame: u32, checksum: u64);

    /// Answers [`Request::SerializeState`].
    fn supply_snapshot(&mut self, frame: u32, _state: &[u8]) -> Result<(), ActionError> {
        Err(ActionError::UnrequestedSnapshot { frame })
    }
}

/// What one `advance` call did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AdvanceReport {
    /// The frame that the game's state is at after the requests: the number of frames simulated.
    pub frame: u32,
    /// The number of frames confirmed to the game so far.
    pub confirmed_frame_count: u32,
    /// The ticks of the session's clock that elapsed since the previous call.
    pub tick_count: u32,
    /// The frames simulated for the first time.
    pub new_frame_count: u32,
    /// The frames simulated again after a misprediction.
    pub rollback_depth_frames: u32,
    /// The frames for which no local input will be sent, because the session was too far behind the room.
    pub skipped_frame_count: u32,
    /// A new frame was due, but the prediction window is full.
    pub is_frozen: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum RequestKind {
    Save,
    Load,
    Advance,
    Confirm,
    Checksum,
    SaveToSpareSlot,
    ChecksumOfSpareSlot,
    Serialize,
    Restore,
    Predict,
}

#[derive(Clone, Copy, Debug)]
struct QueuedRequest {
    kind: RequestKind,
    frame: u32,
    missed: MissedSeats,
    predicted_seats: SeatSet,
    /// Where the request's inputs end in `RequestQueue::bytes`, and where the commands that follow them do.
    bytes_end: u32,
    commands_end: u32,
}

/// Requests and copies of their inputs, in buffers that are reused.
#[derive(Debug)]
pub(crate) struct RequestQueue {
    requests: Vec<QueuedRequest>,
    next_index: usize,
    bytes: Vec<u8>,
    input_bytes: usize,
    frame_bytes: usize,
    pub saves: SaveSchedule,
}

impl RequestQueue {
    pub fn new(seat_count: usize, input_bytes: usize, slot_count: usize) -> Self {
        let (frame_bytes, slot_count) = (seat_count * input_bytes, slot_count as u32);
        let saves = SaveSchedule { slot_count, interval_frames: 1, period_frames: 1 };
        Self { requests: Vec::new(), next_index: 0, bytes: Vec::new(), input_bytes, frame_bytes, saves }
    }

    /// Empties the buffers for new requests. Returns false, and keeps them, if the game has not polled them all.
    pub fn begin_batch(&mut self) -> bool {
        let is_drained = self.is_drained();
        if is_drained {
            self.clear();
        }
        is_drained
    }

    #[inline]
    pub fn clear(&mut self) {
        self.requests.clear();
        self.bytes.clear();
        self.next_index = 0;
    }

    pub fn prefetch(&self) {
        framelog_protocol::prefetch(self.requests.as_slice());
        framelog_protocol::prefetch(self.bytes.as_slice());
    }

    pub fn is_drained(&self) -> bool {
        self.next_index == self.requests.len()
    }

    #[inline]
    pub fn push(&mut self, kind: RequestKind, frame: u32) {
        self.requests.push(QueuedRequest {
            kind,
            frame,
            missed: MissedSeats::default(),
            predicted_seats: SeatSet::EMPTY,
            bytes_end: 0,
            commands_end: 0,
        });
    }

    #[inline]
    pub fn push_with_inputs(&mut self, kind: RequestKind, frame: u32, inputs: FrameInputs<'_>) {
        self.bytes.extend_from_slice(inputs.get_bytes());
        let (missed, bytes_end) = (inputs.get_missed_seats(), self.bytes.len() as u32);
        self.bytes.extend_from_slice(inputs.command_stream);
        let (predicted_seats, commands_end) = (inputs.get_predicted_seats(), self.bytes.len() as u32);
        self.requests.push(QueuedRequest { kind, frame, missed, predicted_seats, bytes_end, commands_end });
    }

    /// Queues a `RestoreSnapshot`. Its state is stored as the commands of other requests are.
    pub fn push_snapshot(&mut self, frame: u32, state: &[u8]) {
        let inputs = FrameInputs::new(&[], self.input_bytes, MissedSeats::default());
        self.push_with_inputs(RequestKind::Restore, frame, inputs.with_command_stream(state));
    }

    /// Queues a copy of each request of `other`.
    pub fn extend_from(&mut self, other: &Self) {
        let offset = self.bytes.len() as u32;
        self.bytes.extend_from_slice(&other.bytes);
        self.requests.extend(other.requests.iter().map(|request| QueuedRequest {
            bytes_end: request.bytes_end + offset,
            commands_end: request.commands_end + offset,
            ..*request
        }));
    }

    pub fn count_simulated_frames(&self) -> u32 {
        self.requests.iter().filter(|request| matches!(request.kind, RequestKind::Advance)).count() as u32
    }

    /// Changes the `AdvanceFrame` after a `PredictInputs` that was polled last. Returns its frame and its new markers.
    pub fn replace_prediction(&mut self, seat: usize, input: &[u8]) -> Option<(u32, MissedSeats)> {
        let [QueuedRequest { kind: RequestKind::Predict, .. }, request, ..] =
            &mut self.requests[self.next_index.checked_sub(1)?..]
        else {
            return None;
        };
        request.predicted_seats.contains(seat).then(|| {
            let start = request.bytes_end as usize - self.frame_bytes + seat * self.input_bytes;
            self.bytes[start..][..self.input_bytes].copy_from_slice(input);
            request.missed.late.0 &= !SeatSet::from_seat(seat).0;
            request.missed.absent.0 &= !SeatSet::from_seat(seat).0;
            (request.frame, request.missed)
        })
    }

    #[inline]
    pub fn poll(&mut self) -> Option<Request<'_>> {
        let QueuedRequest { kind, frame, missed, predicted_seats, bytes_end, commands_end } =
            *self.requests.get(self.next_index)?;
        self.next_index += 1;
        let get_slot = |state_frame: u32| self.saves.get_slot(state_frame);
        let get_inputs = || {
            let bytes_end = bytes_end as usize;
            FrameInputs::new(&self.bytes[bytes_end - self.frame_bytes..bytes_end], self.input_bytes, missed)
                .with_command_stream(&self.bytes[bytes_end..commands_end as usize])
                .with_predicted_seats(predicted_seats)
        };
        Some(match kind {
            RequestKind::Save => Request::SaveState { frame, slot: get_slot(frame) },
            RequestKind::Load => Request::LoadState { frame, slot: get_slot(frame) },
            RequestKind::Advance => Request::AdvanceFrame { frame, inputs: get_inputs() },
            RequestKind::Confirm => Request::ConfirmFrame { frame, inputs: get_inputs(), slot: get_slot(frame + 1) },
            RequestKind::Checksum => Request::ReportChecksum { frame, slot: get_slot(frame + 1) },
            RequestKind::SaveToSpareSlot => Request::SaveState { frame, slot: self.saves.get_spare_slot(frame) },
            RequestKind::ChecksumOfSpareSlot => {
                Request::ReportChecksum { frame, slot: self.saves.get_spare_slot(frame + 1) }
            }
            RequestKind::Serialize => Request::SerializeState { frame, slot: get_slot(frame) },
            RequestKind::Restore => {
                Request::RestoreSnapshot { frame, state: &self.bytes[bytes_end as usize..commands_end as usize] }
            }
            RequestKind::Predict => Request::PredictInputs { frame, inputs: get_inputs() },
        })
    }
}
