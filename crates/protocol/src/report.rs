//! What a room's log shows about the match besides its inputs: its times, its players, the quality of their links, and
//! a timeline. Every replica and every replay derives the same report. See `journal/results/match-reports.md`.

mod annotation;
mod builder;

use serde::{Deserialize, Serialize};

pub(crate) use self::annotation::read_player_ids;
pub use self::annotation::{LinkSample, ReportAnnotation};
pub(crate) use self::builder::ReportBuilder;
use crate::{SeatSet, ServerId};

pub const MAX_PLAYER_ID_BYTES: usize = 64;
/// The limit on the player ids and the metadata together, which lets entry 0 fit one datagram. It covers 16 UUIDs.
pub const MAX_CREATION_TEXT_BYTES: usize = 576;

/// Checkpoints and stored results hold the types of this module in postcard's encoding, so the order of their fields
/// and variants is part of those formats. Times without `unix` in their name count from the creation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchReport {
    pub created_unix_ms: u64,
    pub started_ms: Option<u32>,
    /// When the last frame was closed, or the room ended without one.
    pub ended_ms: Option<u32>,
    /// Indexed by seat. A backfill resets its seats.
    pub seats: Vec<SeatReport>,
    /// Ordered by time.
    pub timeline: Vec<TimelineEvent>,
    pub omitted_event_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatReport {
    pub player_id: Option<Box<str>>,
    /// The frames from the player's join until the seat was closed.
    pub frame_count: u32,
    /// Those of them that have [`SlotKind::Late`](crate::SlotKind::Late).
    pub late_input_count: u32,
    /// Those that have [`SlotKind::Absent`](crate::SlotKind::Absent).
    pub absent_input_count: u32,
    pub reconnect_count: u32,
    pub link: LinkSample,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineEvent {
    pub time_ms: u32,
    /// The number of frames before the event.
    pub frame_count: u32,
    pub kind: EventKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    Created { leader_id: ServerId },
    Started,
    Ended,
    LeaderChanged { leader_id: ServerId, reason: LeaderChangeReason },
    Paused { duration_ms: u32 },
    Seat { seats: SeatSet, change: SeatChange },
    BackendPaused,
    BackendResumed,
    VerdictRecorded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LeaderChangeReason {
    /// The previous leader was running: it drained, or another replica was better placed.
    Handover,
    /// The previous leader had failed or was unreachable.
    Failover,
    /// The room had lost the majority of its replicas.
    Recovery,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SeatChange {
    Joined,
    Disconnected,
    /// The player was heard again after an absence, or a new session replaced a connected one.
    Reconnected,
    Left,
    Expired,
    Kicked,
    Backfilled,
}
