//! The state of a room after a prefix of its log. Servers, clients and replays all decode entries through it.

mod activity;
mod input_ages;
mod reporting;
mod silence;
mod snapshot;
mod supervision;

use arrayvec::ArrayVec;
use smallvec::{SmallVec, smallvec};

use self::activity::Activity;
pub use self::activity::{COMMAND_BURST_BYTES, COMMAND_BYTES_PER_S, Outcome};
use self::input_ages::InputAges;
use crate::input_difference::{apply_difference, get_difference_size, write_difference};
use crate::report::ReportBuilder;
use crate::{
    Creation, DecodeError, Desync, End, EndReason, Entry, FrameDelta, INITIAL_CHAIN_HASH, MAX_FRAME_INPUT_BYTES,
    MAX_SEAT_COUNT, Reader, Refusal, RoomSettings, SeatSet, SessionId, SlotKind, SlotKinds, Supervision,
    extend_chain_hash,
};

/// How often one token may claim its seats. Each relaunch of an app is one claim; a reconnect is none.
pub const MAX_CLAIM_COUNT: u8 = 100;
/// How often a seat may be given to a new player.
pub const MAX_SEAT_GENERATION: u8 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MissReason {
    /// The player is connected, but the input did not arrive in time.
    Late,
    /// The player is not connected, and may return.
    Absent,
    /// The player left, or the seat expired.
    Left,
}

/// One seat's part of a confirmed frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Slot<'a> {
    Input(&'a [u8]),
    Missed(MissReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    /// Players are joining.
    Waiting,
    Running,
    Ended(End),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum SeatStatus {
    #[default]
    Unclaimed,
    Claimed,
    Left,
    Expired,
    Kicked,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeatState {
    pub status: SeatStatus,
    /// The session of the latest claim.
    pub session_id: Option<SessionId>,
    pub claim_count: u8,
    /// The number of backfills. A token opens one generation of its seats.
    pub generation: u8,
    /// The session of the latest claim has signaled that its game can play.
    pub is_ready: bool,
    /// The number of consecutive frames, up to the newest, in which the seat was `Absent`.
    pub absent_frame_count: u32,
}

impl SeatState {
    /// Returns whether the seat was left, expired or kicked, which is permanent for its generation.
    #[inline]
    pub fn is_closed(&self) -> bool {
        matches!(self.status, SeatStatus::Left | SeatStatus::Expired | SeatStatus::Kicked)
    }
}

/// The state of a room after `get_length()` entries.
#[derive(Clone, Debug, PartialEq, Eq)]
#[repr(C)] // Keeps what a frame changes together.
pub struct History {
    length: u32,
    frame_count: u32,
    hash: u64,
    phase: Phase,
    /// The slot kinds of the newest frame.
    kinds: SlotKinds,
    /// Present from the `Stopped` entry until the `Ended` entry.
    stop_reason: Option<EndReason>,
    /// Whether any of `queued_frame_counts` is set.
    has_queued_frames: bool,
    /// These two repeat what `supervision` shows, because each frame reads them.
    is_paused: bool,
    has_verdict: bool,
    /// Not part of a snapshot, because clients get no entry after the end.
    finished_seats: SeatSet,
    /// A copy of the creation's.
    settings: RoomSettings,
    input_ages: InputAges,
    /// Each seat's latest input, `input_bytes` each.
    inputs: SmallVec<[u8; 32]>,
    seats: SmallVec<[SeatState; 4]>,
    cold: Box<ColdState>,
}

/// What neither a frame nor a seated player's message reads.
#[derive(Clone, Debug, PartialEq, Eq)]
struct ColdState {
    creation: Creation,
    superseded_sessions: Vec<(SeatSet, SessionId)>,
    desync: Option<Desync>,
    /// The frame of a later `Desync` entry, if it is below that of `desync`. A snapshot lacks it.
    lowered_desync_frame: Option<u32>,
    /// The chain hash up to and including the `Ended` entry.
    end_hash: Option<u64>,
    /// See [`History::has_version_1_end`]. A snapshot lacks it, and a server takes none after the end.
    has_version_1_end: bool,
    /// For each seat, the frames of its current silence that have its inputs.
    queued_frame_counts: [u32; MAX_SEAT_COUNT],
    activity: Option<Box<Activity>>,
    report: Option<Box<ReportBuilder>>,
    supervision: Option<Box<Supervision>>,
}

impl History {
    /// The size of the prefix of this type that a frame with every seat's input touches.
    #[doc(hidden)]
    pub const FRAME_STATE_BYTES: usize = std::mem::offset_of!(Self, seats);

    /// Returns the history of a log whose only entry has `payload`.
    pub fn from_first_entry(payload: &[u8]) -> Result<Self, DecodeError> {
        let Entry::Created(creation) = Entry::decode(payload)? else {
            return Err(DecodeError::Invalid("first entry"));
        };
        Ok(Self::from_creation(creation, extend_chain_hash(INITIAL_CHAIN_HASH, payload)))
    }

    fn from_creation(creation: Creation, hash: u64) -> Self {
        let settings = creation.settings;
        Self {
            length: 1,
            input_ages: InputAges::default(),
            frame_count: 0,
            hash,
            phase: Phase::Waiting,
            kinds: SlotKinds::default(),
            stop_reason: None,
            has_queued_frames: false,
            is_paused: false,
            has_verdict: false,
            finished_seats: SeatSet::EMPTY,
            settings,
            inputs: smallvec![0; settings.seat_count * settings.input_bytes],
            seats: smallvec![SeatState::default(); settings.seat_count],
            cold: Box::new(ColdState {
                creation,
                superseded_sessions: Vec::new(),
                desync: None,
                lowered_desync_frame: None,
                end_hash: None,
                has_version_1_end: false,
                queued_frame_counts: [0; MAX_SEAT_COUNT],
                activity: None,
                report: None,
                supervision: None,
            }),
        }
    }

    /// Applies the next entry and returns it. After an error the history is unchanged.
    #[inline(always)] // Spares the copy of an `Entry`, which is large.
    pub fn apply<'a>(&mut self, payload: &'a [u8]) -> Result<Entry<'a>, DecodeError> {
        let length = self.length.checked_add(1).ok_or(DecodeError::Invalid("log length"))?;
        let entry = match FrameDelta::decode(payload).transpose()? {
            Some(delta) if self.phase == Phase::Running && self.stop_reason.is_none() => {
                self.apply_frame(&delta)?;
                Entry::Frame(delta)
            }
            _ => self.apply_event(payload)?,
        };
        self.length = length;
        self.hash = extend_chain_hash(self.hash, payload);
        Ok(entry)
    }

    #[cold]
    fn apply_event<'a>(&mut self, payload: &'a [u8]) -> Result<Entry<'a>, DecodeError> {
        let entry = Entry::decode(payload)?;
        match (&entry, self.phase) {
            (Entry::Internal, _) => match Supervision::decode(payload) {
                Some(supervision) => self.apply_supervision(supervision),
                None => self.apply_annotation(payload),
            },
            (&Entry::Stopped(reason), Phase::Running) if self.stop_reason.is_none() => self.stop_reason = Some(reason),
            (Entry::Started, Phase::Waiting) => self.phase = Phase::Running,
            (&Entry::Finished { seats }, Phase::Ended(_)) => self.finished_seats.0 |= seats.0,
            (_, Phase::Ended(_))
            | (Entry::Created(_) | Entry::Frame(_) | Entry::Started | Entry::Stopped(_) | Entry::Finished { .. }, _) => {
                return Err(DecodeError::Invalid("entry order"));
            }
            (&Entry::Claimed { seats, session_id }, _) => self.apply_claim(seats, session_id)?,
            (&Entry::Left { seats }, _) => self.set_status(seats, SeatStatus::Left)?,
            (&Entry::Expired { seats }, _) => self.set_status(seats, SeatStatus::Expired)?,
            (&Entry::Kicked { seats }, _) => self.set_status(seats, SeatStatus::Kicked)?,
            (&Entry::Reopened { seats }, _) => self.reopen_seats(seats)?,
            (Entry::Action { seats, action }, _) => self.apply_action(*seats, action)?,
            (&Entry::BackendCommand { id, payload }, _) => self.apply_backend_command(id, payload)?,
            (&Entry::Desync(desync), _) => {
                let Desync { frame, minority } = self.cold.desync.get_or_insert(desync);
                minority.0 |= desync.minority.0;
                // Until the last frame, `frame` is part of the snapshots whose digests clients of all releases must share.
                if self.stop_reason.is_some() {
                    *frame = desync.frame.min(*frame);
                }
                let lowest_frame = self.cold.lowered_desync_frame.unwrap_or(u32::MAX).min(desync.frame);
                self.cold.lowered_desync_frame = (lowest_frame < *frame).then_some(lowest_frame);
            }
            (&Entry::Ended(end), _) => {
                self.cold.has_version_1_end =
                    self.frame_count > 0 && self.stop_reason.is_none() && end.reporting_seats.is_empty();
                (self.phase, self.stop_reason) = (Phase::Ended(end), None);
                self.cold.end_hash = Some(extend_chain_hash(self.hash, payload));
            }
        }
        if let Some(report) = &mut self.cold.report {
            report.apply_event(&self.cold.creation, self.frame_count, &entry, payload);
        }
        Ok(entry)
    }

    #[inline]
    fn apply_frame(&mut self, delta: &FrameDelta) -> Result<(), DecodeError> {
        if !delta.changed_seats.is_empty() || !delta.changed_inputs.is_empty() {
            self.apply_inputs(delta)?;
        }
        // With an input in every slot of this frame and the one before, all absence counts stay zero.
        if delta.kinds.is_some() || self.kinds != SlotKinds::default() {
            if let Some(kinds) = delta.kinds {
                self.kinds = kinds;
                if let Some(report) = &mut self.cold.report {
                    report.apply_kinds(&self.cold.creation, self.frame_count, kinds);
                }
            }
            for (seat, state) in self.seats.iter_mut().enumerate() {
                let is_absent = self.kinds.get(seat) == SlotKind::Absent;
                state.absent_frame_count = if is_absent { state.absent_frame_count + 1 } else { 0 };
            }
        }
        if self.has_queued_frames {
            self.end_silences();
        }
        self.input_ages.add_frame(delta.changed_seats);
        self.frame_count += 1;
        Ok(())
    }

    fn apply_inputs(&mut self, delta: &FrameDelta) -> Result<(), DecodeError> {
        let RoomSettings { seat_count, input_bytes, .. } = self.settings;
        let whole_bytes = delta.changed_seats.len() * input_bytes;
        if !delta.changed_seats.is_subset(SeatSet::from_count(seat_count)) || delta.changed_inputs.len() > whole_bytes {
            return Err(DecodeError::Invalid("frame inputs"));
        }
        if delta.changed_inputs.len() < whole_bytes {
            return self.apply_differences(delta);
        }
        for (seat, input) in delta.changed_seats.iter().zip(delta.changed_inputs.chunks_exact(input_bytes)) {
            self.inputs[seat * input_bytes..][..input_bytes].copy_from_slice(input);
        }
        Ok(())
    }

    fn apply_differences(&mut self, delta: &FrameDelta) -> Result<(), DecodeError> {
        let (input_bytes, mut reader) = (self.settings.input_bytes, Reader::new(delta.changed_inputs));
        let mut inputs = ArrayVec::<u8, MAX_FRAME_INPUT_BYTES>::new();
        inputs.try_extend_from_slice(&self.inputs).expect("valid settings limit the size of a frame");
        let mut seats = delta.changed_seats.iter();
        let is_valid =
            seats.all(|seat| apply_difference(&mut reader, &mut inputs[seat * input_bytes..][..input_bytes]).is_ok());
        if !is_valid || !reader.is_empty() {
            return Err(DecodeError::Invalid("frame inputs"));
        }
        self.inputs.copy_from_slice(&inputs);
        Ok(())
    }

    /// Replaces the next frame's inputs of `changed_seats` by their differences from the latest ones, if those are
    /// shorter. The result is that frame's [`FrameDelta::changed_inputs`].
    #[inline]
    pub fn compress_inputs(&self, changed_seats: SeatSet, changed_inputs: &mut ArrayVec<u8, MAX_FRAME_INPUT_BYTES>) {
        let iter_pairs = || {
            let previous_inputs = changed_seats.iter().map(|seat| self.get_latest_input(seat));
            previous_inputs.zip(changed_inputs.chunks_exact(self.settings.input_bytes))
        };
        if iter_pairs().map(|(previous, input)| get_difference_size(previous, input)).sum::<usize>()
            < changed_inputs.len()
        {
            let mut differences = ArrayVec::new();
            iter_pairs().for_each(|(previous, input)| write_difference(previous, input, &mut differences));
            *changed_inputs = differences;
        }
    }

    fn apply_claim(&mut self, seats: SeatSet, session_id: SessionId) -> Result<(), DecodeError> {
        self.set_status(seats, SeatStatus::Claimed)?;
        let previous_session = self.get_group_state(seats).and_then(|state| state.session_id);
        self.cold.superseded_sessions.extend(previous_session.map(|previous| (seats, previous)));
        for seat in seats.iter() {
            self.seats[seat].session_id = Some(session_id);
            self.seats[seat].claim_count = self.seats[seat].claim_count.saturating_add(1);
            self.seats[seat].is_ready = false;
        }
        self.reset_activity(seats, true);
        Ok(())
    }

    fn reopen_seats(&mut self, seats: SeatSet) -> Result<(), DecodeError> {
        let state = self.get_group_state(seats).filter(|state| {
            self.cold.creation.seat_groups.contains(&seats)
                && state.is_closed()
                && state.generation < MAX_SEAT_GENERATION
        });
        let generation = state.ok_or(DecodeError::Invalid("seat group"))?.generation + 1;
        seats.iter().for_each(|seat| self.seats[seat] = SeatState { generation, ..SeatState::default() });
        self.cold.superseded_sessions.retain(|(other_seats, _)| *other_seats != seats);
        seats.iter().for_each(|seat| self.cold.queued_frame_counts[seat] = 0);
        self.reset_activity(seats, false);
        Ok(())
    }

    fn set_status(&mut self, seats: SeatSet, status: SeatStatus) -> Result<(), DecodeError> {
        if !self.cold.creation.seat_groups.contains(&seats) || seats.iter().any(|seat| self.seats[seat].is_closed()) {
            return Err(DecodeError::Invalid("seat group"));
        }
        seats.iter().for_each(|seat| self.seats[seat].status = status);
        Ok(())
    }

    /// Returns whether the latest inputs of `seats` are known to be the same as after the first `frame_count` frames.
    #[inline]
    pub fn has_same_inputs_since(&self, seats: SeatSet, frame_count: u32) -> bool {
        self.frame_count.checked_sub(frame_count).is_some_and(|count| self.input_ages.is_unchanged(seats, count))
    }

    /// Returns the number of entries applied.
    #[inline]
    pub fn get_length(&self) -> u32 {
        self.length
    }

    /// Returns the chain hash of the entries applied.
    #[inline]
    pub fn get_hash(&self) -> u64 {
        self.hash
    }

    /// Returns the hash of an ended room's history, which is that of its replay. Unlike [`Self::get_hash`], it does not
    /// change with the replication entries that may follow the end.
    pub fn get_end_hash(&self) -> Option<u64> {
        self.cold.end_hash
    }

    /// Returns whether the end follows a frame without `Stopped`, as in wire version 1, which asked for no final checksums.
    pub fn has_version_1_end(&self) -> bool {
        self.cold.has_version_1_end
    }

    /// Returns the number of frames applied. The newest frame is one less.
    #[inline]
    pub fn get_frame_count(&self) -> u32 {
        self.frame_count
    }

    #[inline]
    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    #[inline]
    pub fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended(_))
    }

    /// Returns why the match takes no more frames, while it waits for the checksums of its last one.
    #[inline]
    pub fn get_stop_reason(&self) -> Option<EndReason> {
        self.stop_reason
    }

    /// Returns whether no frame can follow.
    #[inline]
    pub fn has_all_frames(&self) -> bool {
        self.stop_reason.is_some() || self.has_ended()
    }

    pub fn get_creation(&self) -> &Creation {
        &self.cold.creation
    }

    #[inline]
    pub fn get_settings(&self) -> &RoomSettings {
        &self.settings
    }

    #[inline]
    pub fn get_seats(&self) -> &[SeatState] {
        &self.seats
    }

    /// Returns the state that all `seats` of one token share.
    #[inline]
    pub fn get_group_state(&self, seats: SeatSet) -> Option<&SeatState> {
        // An empty set gives an index beyond any seat.
        self.seats.get(seats.0.trailing_zeros() as usize)
    }

    /// Returns whether the game of `seats` is known to have had the last frame.
    pub fn has_finished(&self, seats: SeatSet) -> bool {
        seats.is_subset(self.finished_seats)
    }

    /// Returns the number of sessions that have claimed `seats`.
    #[inline]
    pub fn get_claim_count(&self, seats: SeatSet) -> u8 {
        self.get_group_state(seats).map_or(0, |state| state.claim_count)
    }

    /// Returns the first frame whose checksums differed, and every seat that has been in the minority since.
    pub fn get_desync(&self) -> Option<Desync> {
        self.cold
            .desync
            .map(|desync| Desync { frame: self.cold.lowered_desync_frame.unwrap_or(desync.frame), ..desync })
    }

    /// Returns whether the frame of [`Self::get_desync`] was lowered before the last frame, and not logged again since.
    /// Snapshots and clients of earlier releases take a lower frame only after the last frame.
    pub fn must_repeat_desync(&self) -> bool {
        self.cold.lowered_desync_frame.is_some() && self.stop_reason.is_some()
    }

    /// Returns the slot kinds of the newest frame.
    #[inline]
    pub fn get_slot_kinds(&self) -> SlotKinds {
        self.kinds
    }

    /// Returns the latest input that `seat` placed in any frame, or zeros.
    #[inline]
    pub fn get_latest_input(&self, seat: usize) -> &[u8] {
        let input_bytes = self.settings.input_bytes;
        &self.inputs[seat * input_bytes..][..input_bytes]
    }

    /// Returns the latest inputs of all seats, concatenated in seat order.
    #[inline]
    pub fn get_latest_inputs(&self) -> &[u8] {
        &self.inputs
    }

    /// Returns the slot of `seat` in the newest frame.
    #[inline]
    pub fn get_slot(&self, seat: usize) -> Slot<'_> {
        match self.kinds.get(seat) {
            SlotKind::Input => Slot::Input(self.get_latest_input(seat)),
            SlotKind::Late => Slot::Missed(MissReason::Late),
            SlotKind::Absent => Slot::Missed(MissReason::Absent),
            SlotKind::Left => Slot::Missed(MissReason::Left),
        }
    }

    /// Iterates over the earlier sessions of the current generation of `seats`, newest first.
    pub fn iter_superseded_sessions(&self, seats: SeatSet) -> impl Iterator<Item = SessionId> {
        let sessions = self.cold.superseded_sessions.iter().rev();
        sessions.filter(move |(other_seats, _)| *other_seats == seats).map(|(_, session_id)| *session_id)
    }

    /// Returns why this history permanently bars `session_id` from `generation` of `seats`, if it does.
    #[inline]
    pub fn get_refusal(&self, seats: SeatSet, generation: u8, session_id: SessionId) -> Option<Refusal> {
        let state = self.get_group_state(seats)?;
        match state.status {
            _ if generation != state.generation => (generation < state.generation).then_some(Refusal::Replaced),
            SeatStatus::Claimed if state.session_id == Some(session_id) => None,
            _ if self.cold.superseded_sessions.contains(&(seats, session_id)) => Some(Refusal::Superseded),
            SeatStatus::Left => Some(Refusal::SeatLeft),
            SeatStatus::Expired => Some(Refusal::SeatExpired),
            SeatStatus::Kicked => Some(Refusal::Kicked),
            _ => (state.claim_count >= MAX_CLAIM_COUNT).then_some(Refusal::TooManySessions),
        }
    }
}
