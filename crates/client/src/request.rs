//! The ordered requests through which every kind of session drives a game.

use crate::{FrameInputs, MissedSeats};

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
}

/// A live session, a replay or a synctest: one game loop serves all of them.
pub trait RequestSource {
    /// Returns the next request. The game must perform all of them, in order, after each `advance`.
    fn poll_request(&mut self) -> Option<Request<'_>>;

    /// Answers [`Request::ReportChecksum`].
    fn report_checksum(&mut self, frame: u32, checksum: u64);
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
}

#[derive(Clone, Copy, Debug)]
struct QueuedRequest {
    kind: RequestKind,
    frame: u32,
    missed: MissedSeats,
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
    slot_count: u32,
}

impl RequestQueue {
    pub fn new(seat_count: usize, input_bytes: usize, slot_count: usize) -> Self {
        let (frame_bytes, slot_count) = (seat_count * input_bytes, slot_count as u32);
        Self { requests: Vec::new(), next_index: 0, bytes: Vec::new(), input_bytes, frame_bytes, slot_count }
    }

    /// Empties the buffers for new requests. Returns false, and keeps them, if the game has not polled them all.
    pub fn begin_batch(&mut self) -> bool {
        let is_drained = self.is_drained();
        if is_drained {
            self.requests.clear();
            self.bytes.clear();
            self.next_index = 0;
        }
        is_drained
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
            bytes_end: 0,
            commands_end: 0,
        });
    }

    #[inline]
    pub fn push_with_inputs(&mut self, kind: RequestKind, frame: u32, inputs: FrameInputs<'_>) {
        self.bytes.extend_from_slice(inputs.get_bytes());
        let (missed, bytes_end) = (inputs.get_missed_seats(), self.bytes.len() as u32);
        self.bytes.extend_from_slice(inputs.command_stream);
        self.requests.push(QueuedRequest { kind, frame, missed, bytes_end, commands_end: self.bytes.len() as u32 });
    }

    #[inline]
    pub fn poll(&mut self) -> Option<Request<'_>> {
        let QueuedRequest { kind, frame, missed, bytes_end, commands_end } = *self.requests.get(self.next_index)?;
        self.next_index += 1;
        let get_slot = |state_frame: u32| (state_frame % self.slot_count) as usize;
        let get_inputs = || {
            let bytes_end = bytes_end as usize;
            FrameInputs::new(&self.bytes[bytes_end - self.frame_bytes..bytes_end], self.input_bytes, missed)
                .with_command_stream(&self.bytes[bytes_end..commands_end as usize])
        };
        Some(match kind {
            RequestKind::Save => Request::SaveState { frame, slot: get_slot(frame) },
            RequestKind::Load => Request::LoadState { frame, slot: get_slot(frame) },
            RequestKind::Advance => Request::AdvanceFrame { frame, inputs: get_inputs() },
            RequestKind::Confirm => Request::ConfirmFrame { frame, inputs: get_inputs(), slot: get_slot(frame + 1) },
            RequestKind::Checksum => Request::ReportChecksum { frame, slot: get_slot(frame + 1) },
        })
    }
}
