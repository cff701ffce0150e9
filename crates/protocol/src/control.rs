//! What the backend asks a room's leader to log. Each request is idempotent, so it is repeated until it is done.

use serde::{Deserialize, Serialize};

use crate::{
    COMMAND_BYTES_PER_S, Entry, Feature, History, MAX_PAUSED_MS, MAX_SEAT_GENERATION, Phase, SeatStatus, Supervision,
    Verdict,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    Command {
        id: u64,
        payload: Vec<u8>,
    },
    /// Closes this generation of the seat and of the other seats of its token.
    Kick {
        seat: usize,
        generation: u8,
    },
    /// Replaces this closed generation of the seat's token by the next one.
    Reopen {
        seat: usize,
        generation: u8,
        /// The ids of the new players in seat order, or none.
        players: Vec<Box<str>>,
    },
    /// Pauses or resumes the match after this many earlier changes, so that a repetition cannot undo a later one.
    TogglePause {
        pause_change_count: u32,
    },
    /// Makes the match await a verdict after its last frame.
    AddReferee,
    /// Records the verdict, which ends the match.
    Decide(Verdict),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ControlError {
    #[error("the room was created without \"{}\" in its features", .0.get_name())]
    FeatureDisabled(Feature),
    #[error("the room has had its last frame")]
    RoomEnded,
    #[error("the room has no such seat, or the seat has not reached that generation")]
    UnknownSeat,
    #[error("the seat is open; only a seat that was left, expired or kicked can be backfilled")]
    SeatOpen,
    #[error("the seat was left, expired or kicked; set backfill to give it to a new player")]
    SeatClosed,
    #[error("the seat has been backfilled {MAX_SEAT_GENERATION} times, which is the limit")]
    TooManyBackfills,
    #[error("the idempotency key was already used with a different command")]
    CommandConflict,
    #[error("the backend's commands exceed {COMMAND_BYTES_PER_S} bytes for each second of frames")]
    RateLimited,
    #[error("the room's pauses have lasted {} s in total, which is the limit", MAX_PAUSED_MS / 1000)]
    PauseLimit,
    #[error("the room already has a different verdict")]
    VerdictConflict,
    #[error("frame must be 0 or a confirmed frame, but is {frame} in a room of {frame_count} frames")]
    UnconfirmedFrame { frame: u32, frame_count: u32 },
}

/// What a history lacks of a [`Control`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ControlStep<'a> {
    Append(Entry<'a>),
    Supervise(Supervision),
    /// The command is logged, and its frame is not.
    AwaitFrame,
    /// `frame` carries the command. It is 0 for the other controls.
    Done {
        frame: u32,
    },
}

impl Control {
    pub fn find_next_step(&self, history: &History) -> Result<ControlStep<'_>, ControlError> {
        let check_room = |feature: Option<Feature>| match feature {
            Some(feature) if !history.get_settings().features.contains(feature) => {
                Err(ControlError::FeatureDisabled(feature))
            }
            _ if history.has_all_frames() => Err(ControlError::RoomEnded),
            _ => Ok(()),
        };
        let find_group = |seat, generation| {
            let group = history.find_seat_group(seat).map(|seats| (seats, history.get_seats()[seat]));
            group.filter(|(_, state)| state.generation >= generation).ok_or(ControlError::UnknownSeat)
        };
        let get_supervision = || history.get_supervision().cloned().unwrap_or_default();
        let frame_count = history.get_frame_count();
        let has_no_due_frame = history.get_phase() == Phase::Waiting || history.is_paused();
        match *self {
            Self::Command { id, ref payload } => match history.find_backend_command(id) {
                Some(record) if !record.has_payload(payload) => Err(ControlError::CommandConflict),
                Some(record) if record.frame < frame_count || has_no_due_frame => {
                    Ok(ControlStep::Done { frame: record.frame })
                }
                record => check_room(Some(Feature::Commands)).and(match record {
                    Some(_) => Ok(ControlStep::AwaitFrame),
                    None if !history.can_accept_backend_command(id, payload) => Err(ControlError::RateLimited),
                    None => Ok(ControlStep::Append(Entry::BackendCommand { id, payload })),
                }),
            },
            Self::Kick { seat, generation } => match find_group(seat, generation)? {
                (_, state) if state.generation > generation => Ok(ControlStep::Done { frame: 0 }),
                (seats, state) if state.is_closed() => {
                    let mut supervision = get_supervision();
                    supervision.late_kicked_seats.0 |= seats.0;
                    // A verdict is the last supervision, and outweighs all outcomes.
                    let is_due = history.get_counted_outcome(seats).is_some()
                        && supervision.verdict.is_none()
                        && !history.has_ended();
                    Ok(if is_due { ControlStep::Supervise(supervision) } else { ControlStep::Done { frame: 0 } })
                }
                (seats, _) => check_room(None).map(|()| ControlStep::Append(Entry::Kicked { seats })),
            },
            Self::Reopen { seat, generation, .. } => match find_group(seat, generation)? {
                (_, state) if state.generation > generation => Ok(ControlStep::Done { frame: 0 }),
                (seats, state) => check_room(Some(Feature::Backfill)).and(match state.status {
                    SeatStatus::Unclaimed | SeatStatus::Claimed => Err(ControlError::SeatOpen),
                    _ if generation >= MAX_SEAT_GENERATION => Err(ControlError::TooManyBackfills),
                    _ => Ok(ControlStep::Append(Entry::Reopened { seats })),
                }),
            },
            Self::TogglePause { pause_change_count } => match get_supervision() {
                state if state.pause_change_count > pause_change_count => Ok(ControlStep::Done { frame: 0 }),
                state if state.verdict.is_some() || history.has_all_frames() => Err(ControlError::RoomEnded),
                state if !state.is_paused() && state.paused_ms >= MAX_PAUSED_MS => Err(ControlError::PauseLimit),
                state => Ok(ControlStep::Supervise(state.toggle_pause(frame_count))),
            },
            Self::AddReferee => match get_supervision() {
                state if state.has_referee => Ok(ControlStep::Done { frame: 0 }),
                state if state.verdict.is_some() || history.has_all_frames() => Err(ControlError::RoomEnded),
                state => Ok(ControlStep::Supervise(Supervision { has_referee: true, ..state })),
            },
            Self::Decide(ref verdict) => match (history.get_verdict(), verdict.outcome.frame) {
                (Some(logged), _) if logged.outcome == verdict.outcome => Ok(ControlStep::Done { frame: 0 }),
                (Some(_), _) => Err(ControlError::VerdictConflict),
                _ if history.has_ended() => Err(ControlError::RoomEnded),
                (_, frame @ 1..) if frame >= frame_count => Err(ControlError::UnconfirmedFrame { frame, frame_count }),
                _ => Ok(ControlStep::Supervise(Supervision { verdict: Some(verdict.clone()), ..get_supervision() })),
            },
        }
    }
}
