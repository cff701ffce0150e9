//! Plays a replay file, or the segments of a live room, through the same requests as a live session.

use framelog_protocol::{
    DecodeError, FeatureSet, History, MAX_SNAPSHOT_STATE_BYTES, Reader, Replay, RoomId, RoomSettings, Segment,
    split_entries,
};

use crate::keyframes::Keyframes;
use crate::log::FrameQueue;
use crate::request::{RequestKind, RequestQueue};
use crate::{ActionError, AdvanceReport, Request, RequestSource};

/// The most frames that one `advance` call queues.
const MAX_STEP_FRAME_COUNT: u32 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum SeekError {
    #[error("frame must be at most frame_count = {frame_count}, but is {frame}")]
    FrameOutOfRange { frame: u32, frame_count: u32 },
    #[error(
        "no keyframe precedes frame {frame}; enable snapshots before the first advance, and supply each requested one"
    )]
    MissingKeyframe { frame: u32 },
}

/// Why a segment was refused. The session is unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum SegmentError {
    #[error(transparent)]
    Invalid(#[from] DecodeError),
    #[error("expected segment {expected_index}, but this is segment {index}")]
    WrongIndex { index: u32, expected_index: u32 },
    #[error("expected a segment of room {expected_room_id}, but this is one of room {room_id}")]
    WrongRoom { room_id: RoomId, expected_room_id: RoomId },
    #[error("the session already has all frames of its match")]
    MatchComplete,
}

/// A match whose frames are all final. It never rolls back, and uses only state slot 0.
#[derive(Debug)]
pub struct ReplaySession {
    room_id: RoomId,
    /// The state after all entries that the session has.
    history: History,
    /// `None` once no segment can follow.
    next_segment_index: Option<u32>,
    frames: FrameQueue,
    requests: RequestQueue,
    /// The frame that the game's state is at after the queued requests.
    frame: u32,
    has_saved_initial_state: bool,
    seek_frame: Option<u32>,
    keyframes: Option<Keyframes>,
}

impl ReplaySession {
    /// Verifies the digest and every entry of a replay file.
    pub fn new(file: &[u8]) -> Result<Self, DecodeError> {
        Replay::decode(file).map(Self::from_replay)
    }

    /// Like [`Self::new`], but also accepts the partial replay of a lost match, whose last frame is not the match's end.
    pub fn from_partial_file(file: &[u8]) -> Result<Self, DecodeError> {
        Replay::decode_partial(file).map(Self::from_replay)
    }

    /// Starts to watch a room from its segment 0. Pass the later ones to [`Self::append_segment`].
    pub fn from_first_segment(file: &[u8]) -> Result<Self, SegmentError> {
        let Segment { room_id, index, stream } = Segment::decode(file)?;
        if index != 0 {
            return Err(SegmentError::WrongIndex { index, expected_index: 0 });
        }
        let mut reader = Reader::new(stream);
        let history = History::from_first_entry(reader.read_prefixed()?)?;
        if !history.get_settings().features.is_subset(FeatureSet::ALL) {
            return Err(DecodeError::Invalid("segment: its room requires a feature that this build lacks").into());
        }
        let (first_entry, other_entries) = stream.split_at(stream.len() - reader.get_remaining().len());
        let mut session = Self::from_replay(Replay { room_id, stream: first_entry, history });
        session.append_entries(index, other_entries)?;
        Ok(session)
    }

    fn from_replay(Replay { room_id, stream, history }: Replay) -> Self {
        let RoomSettings { seat_count, input_bytes, .. } = *history.get_settings();
        Self {
            room_id,
            history,
            next_segment_index: None,
            frames: FrameQueue::new_seekable(stream.to_vec()),
            requests: RequestQueue::new(seat_count, input_bytes, 1),
            frame: 0,
            has_saved_initial_state: false,
            seek_frame: None,
            keyframes: None,
        }
    }

    /// Returns the index of the segment to fetch, or `None` if the session has all frames.
    pub fn get_next_segment_index(&self) -> Option<u32> {
        self.next_segment_index
    }

    /// Verifies the segment of [`Self::get_next_segment_index`], and adds its frames.
    pub fn append_segment(&mut self, file: &[u8]) -> Result<(), SegmentError> {
        let Segment { room_id, index, stream } = Segment::decode(file)?;
        match self.next_segment_index.ok_or(SegmentError::MatchComplete)? {
            _ if room_id != self.room_id => Err(SegmentError::WrongRoom { room_id, expected_room_id: self.room_id }),
            expected_index if index != expected_index => Err(SegmentError::WrongIndex { index, expected_index }),
            _ => Ok(self.append_entries(index, stream)?),
        }
    }

    /// Adds `stream`, which must complete the segment `index`.
    fn append_entries(&mut self, index: u32, stream: &[u8]) -> Result<(), DecodeError> {
        let mut history = self.history.clone();
        for payload in split_entries(stream) {
            history.apply(payload?)?;
        }
        if history.get_length() != Segment::get_entry_range(history.get_settings(), index).end && !history.has_ended() {
            return Err(DecodeError::Invalid("segment: its entry count"));
        }
        self.frames.append_stream(stream);
        (self.next_segment_index, self.history) = ((!history.has_ended()).then_some(index + 1), history);
        Ok(())
    }

    pub fn get_room_id(&self) -> RoomId {
        self.room_id
    }

    pub fn get_settings(&self) -> &RoomSettings {
        self.history.get_settings()
    }

    /// Returns the `metadata` of the room's creation.
    pub fn get_metadata(&self) -> &str {
        &self.history.get_creation().metadata
    }

    /// Returns the number of frames in the match, or in its segments so far.
    pub fn get_frame_count(&self) -> u32 {
        self.history.get_frame_count()
    }

    /// Returns the frame that the game's state is at, once it has performed the requests.
    pub fn get_frame(&self) -> u32 {
        self.frame
    }

    pub fn has_ended(&self) -> bool {
        self.frame == self.get_frame_count() && self.next_segment_index.is_none() && !self.is_seeking()
    }

    /// Declares that the game performs [`Request::SerializeState`] and [`Request::RestoreSnapshot`]. The session then keeps
    /// a keyframe of every 2 s that it passes, for [`Self::seek`]. Call it before the first `advance`.
    pub fn enable_snapshots(&mut self) {
        let interval_frames = self.get_settings().get_snapshot_interval_frames();
        self.keyframes.get_or_insert_with(|| Keyframes::new(interval_frames));
    }

    /// Makes the next `advance` calls take the game to the state at `frame`, from the nearest keyframe if that is shorter.
    /// The frames on the way get no `ConfirmFrame`.
    pub fn seek(&mut self, frame: u32) -> Result<(), SeekError> {
        if frame > self.get_frame_count() {
            return Err(SeekError::FrameOutOfRange { frame, frame_count: self.get_frame_count() });
        }
        if frame < self.frame && self.keyframes.as_ref().and_then(|keyframes| keyframes.find_keyframe(frame)).is_none()
        {
            return Err(SeekError::MissingKeyframe { frame });
        }
        self.seek_frame = Some(frame);
        Ok(())
    }

    /// Returns whether the game needs another `advance` to reach the frame of [`Self::seek`].
    pub fn is_seeking(&self) -> bool {
        self.seek_frame.is_some()
    }

    /// Queues the requests for the next `frame_count` frames, at most 10,000. The caller sets the pace. During a seek
    /// it ignores `frame_count`. It queues nothing while earlier requests are pending.
    pub fn advance(&mut self, frame_count: u32) -> AdvanceReport {
        let new_frame_count = if self.requests.begin_batch() { self.queue_requests(frame_count) } else { 0 };
        AdvanceReport { frame: self.frame, confirmed_frame_count: self.frame, new_frame_count, ..Default::default() }
    }

    /// Returns the number of frames that the requests simulate.
    fn queue_requests(&mut self, frame_count: u32) -> u32 {
        self.keyframes.iter_mut().for_each(Keyframes::clear_requests);
        if !std::mem::replace(&mut self.has_saved_initial_state, true) {
            self.requests.push(RequestKind::Save, 0);
            self.request_keyframe(true);
        }
        self.restore_keyframe();
        let (start_frame, is_seeking) = (self.frame, self.is_seeking());
        let frame_count = self.seek_frame.map_or(frame_count, |seek_frame| seek_frame.saturating_sub(start_frame));
        for frame in (start_frame..).take(frame_count.min(MAX_STEP_FRAME_COUNT) as usize) {
            let Some(inputs) = self.frames.pop_frame() else { break };
            self.requests.push_with_inputs(RequestKind::Advance, frame, inputs);
            self.frame = frame + 1;
            if !is_seeking {
                self.requests.push(RequestKind::Save, self.frame);
                self.requests.push_with_inputs(RequestKind::Confirm, frame, inputs);
            }
            self.request_keyframe(!is_seeking);
        }
        if self.seek_frame.take_if(|seek_frame| *seek_frame <= self.frame).is_some() {
            self.requests.push(RequestKind::Save, self.frame);
        }
        self.frame - start_frame
    }

    /// Continues from the keyframe before `seek_frame`, unless the current frame is nearer.
    fn restore_keyframe(&mut self) {
        if let Some((seek_frame, keyframes)) = self.seek_frame.zip(self.keyframes.as_ref())
            && let Some((frame, keyframe)) = keyframes.find_keyframe(seek_frame)
            && !(frame..=seek_frame).contains(&self.frame)
        {
            self.requests.push_snapshot(frame, &keyframe.state);
            self.frames.set_position(&keyframe.position);
            self.frame = frame;
        }
    }

    /// Asks for the current state if it should be a keyframe. `is_saved` says whether slot 0 has it.
    fn request_keyframe(&mut self, is_saved: bool) {
        let Self { keyframes: Some(keyframes), frames, requests, frame, .. } = self else { return };
        if keyframes.request_state(*frame, || frames.get_position()) {
            if !is_saved {
                requests.push(RequestKind::Save, *frame);
            }
            requests.push(RequestKind::Serialize, *frame);
        }
    }
}

impl RequestSource for ReplaySession {
    fn poll_request(&mut self) -> Option<Request<'_>> {
        self.requests.poll()
    }

    fn report_checksum(&mut self, _frame: u32, _checksum: u64) {}

    fn supply_snapshot(&mut self, frame: u32, state: &[u8]) -> Result<(), ActionError> {
        if state.len() > MAX_SNAPSHOT_STATE_BYTES {
            return Err(ActionError::TooLarge {
                field: "state",
                byte_count: state.len(),
                maximum: MAX_SNAPSHOT_STATE_BYTES,
            });
        }
        let insertion = self.keyframes.as_mut().and_then(|keyframes| keyframes.insert_state(frame, state));
        insertion.ok_or(ActionError::UnrequestedSnapshot { frame })
    }
}
