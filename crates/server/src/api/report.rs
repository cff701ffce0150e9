//! The JSON form of a match's report.

use std::time::{Duration, UNIX_EPOCH};

use framelog_cluster::RoomInfo;
pub use framelog_protocol::LeaderChangeReason;
use framelog_protocol::{EventKind, MatchReport, SeatChange, SeatReport};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The end of the year 9999, after which RFC 3339 has no form.
const MAX_UNIX_MS: u64 = 253_402_300_799_999;

/// Returns the time that is `time_ms` after the creation, in RFC 3339.
pub(super) fn format_time(report: &MatchReport, time_ms: u32) -> String {
    let unix_ms = report.created_unix_ms.saturating_add(time_ms.into()).min(MAX_UNIX_MS);
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

pub(super) fn list_players(room: &RoomInfo) -> Vec<Option<String>> {
    let find_player = |seat: usize| Some(room.report.as_ref()?.seats.get(seat)?.player_id.as_deref()?.to_owned());
    (0..room.settings.seat_count).map(find_player).collect()
}

pub(super) fn list_seat_quality(report: &MatchReport) -> Vec<SeatQuality> {
    report.seats.iter().map(SeatQuality::from).collect()
}

/// What the servers have measured of one seat's current player.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SeatQuality {
    pub frames: u32,
    /// The sum of `late_inputs` and `absent_inputs`.
    pub missed_inputs: u32,
    pub late_inputs: u32,
    pub absent_inputs: u32,
    pub reconnects: u32,
    pub wait_ms: u32,
    pub round_trip_ms: Option<u32>,
    pub max_round_trip_ms: Option<u32>,
    pub sent_datagrams: u32,
    pub lost_datagrams: u32,
}

impl From<&SeatReport> for SeatQuality {
    fn from(seat: &SeatReport) -> Self {
        let round_trip_ms = seat.link.get_mean_round_trip_ms();
        Self {
            frames: seat.frame_count,
            missed_inputs: seat.late_input_count + seat.absent_input_count,
            late_inputs: seat.late_input_count,
            absent_inputs: seat.absent_input_count,
            reconnects: seat.reconnect_count,
            wait_ms: seat.link.wait_ms,
            round_trip_ms,
            max_round_trip_ms: round_trip_ms.and(Some(seat.link.max_round_trip_ms)),
            sent_datagrams: seat.link.datagram_count,
            lost_datagrams: seat.link.lost_datagram_count,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TimelineResponse {
    pub events: Vec<TimelineEvent>,
    pub omitted_events: u32,
    pub seat_quality: Option<Vec<SeatQuality>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TimelineEvent {
    pub time: String,
    /// The next frame.
    pub frame: u32,
    #[serde(flatten)]
    pub detail: EventDetail,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum EventDetail {
    Created {
        server_id: u32,
    },
    Started,
    Ended,
    LeaderChanged {
        server_id: u32,
        #[schemars(with = "super::schemas::LeaderChange")]
        reason: LeaderChangeReason,
    },
    Paused {
        duration_ms: u32,
    },
    BackendPaused,
    BackendResumed,
    VerdictRecorded,
    Joined {
        seats: Vec<usize>,
    },
    Disconnected {
        seats: Vec<usize>,
    },
    Reconnected {
        seats: Vec<usize>,
    },
    Left {
        seats: Vec<usize>,
    },
    Expired {
        seats: Vec<usize>,
    },
    Kicked {
        seats: Vec<usize>,
    },
    Backfilled {
        seats: Vec<usize>,
    },
}

impl From<EventKind> for EventDetail {
    fn from(kind: EventKind) -> Self {
        let (seats, change) = match kind {
            EventKind::Created { leader_id } => return Self::Created { server_id: leader_id.0 },
            EventKind::Started => return Self::Started,
            EventKind::Ended => return Self::Ended,
            EventKind::LeaderChanged { leader_id, reason } => {
                return Self::LeaderChanged { server_id: leader_id.0, reason };
            }
            EventKind::Paused { duration_ms } => return Self::Paused { duration_ms },
            EventKind::BackendPaused => return Self::BackendPaused,
            EventKind::BackendResumed => return Self::BackendResumed,
            EventKind::VerdictRecorded => return Self::VerdictRecorded,
            EventKind::Seat { seats, change } => (seats.iter().collect(), change),
        };
        match change {
            SeatChange::Joined => Self::Joined { seats },
            SeatChange::Disconnected => Self::Disconnected { seats },
            SeatChange::Reconnected => Self::Reconnected { seats },
            SeatChange::Left => Self::Left { seats },
            SeatChange::Expired => Self::Expired { seats },
            SeatChange::Kicked => Self::Kicked { seats },
            SeatChange::Backfilled => Self::Backfilled { seats },
        }
    }
}

impl From<&MatchReport> for TimelineResponse {
    fn from(report: &MatchReport) -> Self {
        let events = report.timeline.iter().map(|event| TimelineEvent {
            time: format_time(report, event.time_ms),
            frame: event.frame_count,
            detail: event.kind.into(),
        });
        Self {
            events: events.collect(),
            omitted_events: report.omitted_event_count,
            seat_quality: Some(list_seat_quality(report)),
        }
    }
}
