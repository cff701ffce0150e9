//! What remains of a room once it is closed: enough to judge it against a fault timeline, and no frames.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::merge::merge_fields;
use crate::series::{Interval, LatencySeries, TickSeries};
use crate::violation::Violations;
use crate::{AbsenceKind, ClientInfo, CreationReply, RefusalReason, Role, RoomInfo};

/// Shorter silences of a client's uplink are not kept.
pub(crate) const MIN_SILENCE_US: u64 = 1_000_000;
/// Of a client's shorter stalls, only the longest duration is kept.
pub(crate) const MIN_KEPT_STALL_US: u64 = 100_000;
/// The part of a tick period above this is no stall, so that rooms under 10 Hz can meet the same limit.
pub(crate) const MAX_COUNTED_PERIOD_US: u64 = 100_000;

/// The record of one load generator shard, reduced to what [`ShardRecord::evaluate`] needs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardRecord {
    pub(crate) rooms: Vec<RoomSummary>,
    pub(crate) totals: StreamTotals,
    pub(crate) profiles: Vec<(String, ProfileSamples)>,
    /// The times in which the load generator itself did not run.
    pub(crate) harness_stalls: Vec<Interval>,
    /// The delays of the ticks that ran late enough to freeze a game, by their end. Each is the longest of its 12 ms.
    pub(crate) harness_delays: Vec<Interval>,
}

/// Results that do not depend on the fault timeline.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamTotals {
    pub violations: Violations,
    pub tick_lateness_us: Histogram,
    /// Distinct frames first received in the measured time.
    pub confirmed_frame_count: u64,
    /// Frames handed to a game in the measured time.
    pub delivered_frame_count: u64,
    /// Frame receipts compared with the room's history, duplicates and warm-up included.
    pub checked_receipt_count: u64,
    pub checked_entry_count: u64,
    pub checked_state_hash_count: u64,
    pub knockout_count: u64,
}

merge_fields!(StreamTotals {
    violations,
    tick_lateness_us,
    confirmed_frame_count,
    delivered_frame_count,
    checked_receipt_count,
    checked_entry_count,
    checked_state_hash_count,
    knockout_count
});

/// Samples of one network profile's online players in the measured time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ProfileSamples {
    pub latency_us: Histogram,
    /// One sample for each rollback.
    pub rollback_depth: Histogram,
    /// The sum of the samples of `rollback_depth`.
    pub resimulated_frame_count: u64,
    pub uplink_bytes: u64,
    pub downlink_bytes: u64,
    pub changed_input_count: u64,
    pub simulated_input_count: u64,
    /// Inputs that took effect over half a tick later than the input delay allows, because the window was full.
    pub delayed_input_count: u64,
    /// The sum, over the simulated inputs, of the time from sampling to taking effect, in thousandths of a frame.
    pub input_delay_milliframes: u64,
}

merge_fields!(ProfileSamples {
    latency_us,
    rollback_depth,
    resimulated_frame_count,
    uplink_bytes,
    downlink_bytes,
    changed_input_count,
    simulated_input_count,
    delayed_input_count,
    input_delay_milliframes
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RoomSummary {
    pub info: RoomInfo,
    /// From the creation request until the load generator closed the room.
    pub lifetime: Interval,
    pub creation_reply: Option<(u64, CreationReply)>,
    /// The time and the room id of a reply that named another room than the first.
    pub second_creation: Option<(u64, u64)>,
    pub end_requested_us: Option<u64>,
    /// From the first receipt of the first frame to the first receipt of the newest one.
    pub play_time: Option<Interval>,
    /// The number of frames that any client received.
    pub frame_count: u32,
    /// The frame count that the first notice of the match's end named.
    pub final_frame_count: Option<u32>,
    pub source_runs: Vec<SourceRun>,
    /// Each change of leader: the former one, and when a client first learned of its successor.
    pub leader_changes: Vec<(SocketAddr, u64)>,
    /// The leader that a client has learned of most recently.
    pub last_leader: Option<SocketAddr>,
    /// Long intervals in which a player was connected and no client received a new frame.
    pub stalls: Vec<Interval>,
    /// Like `stalls`, but two are one if no input sent after the first was confirmed before the second.
    pub pauses: Vec<Interval>,
    pub clients: Vec<ClientSummary>,
}

impl RoomSummary {
    pub fn get_period_us(&self) -> u64 {
        1_000_000u64.div_ceil(self.info.tick_hz.max(1).into())
    }

    pub fn get_room_id(&self) -> Option<u64> {
        match self.creation_reply {
            Some((_, CreationReply::Admitted { room_id })) => Some(room_id),
            _ => None,
        }
    }

    pub fn get_label(&self, role: Option<Role>) -> Label {
        Label { room_index: self.info.arrival.room_index, room_id: self.get_room_id(), role }
    }

    pub fn get_client_end_us(&self, client: &ClientSummary) -> u64 {
        client.outcome.map_or(self.lifetime.end_us, |(time_us, _)| time_us)
    }

    /// Iterates over the players whose quality of service counts.
    pub fn iter_measured_players(&self) -> impl Iterator<Item = &ClientSummary> {
        self.clients.iter().filter(|client| client.is_measured)
    }
}

/// Names a room and optionally one of its clients in a message.
#[derive(Clone, Copy)]
pub(crate) struct Label {
    room_index: u64,
    room_id: Option<u64>,
    role: Option<Role>,
}

impl fmt::Display for Label {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "room {}", self.room_index)?;
        if let Some(room_id) = self.room_id {
            write!(formatter, " ({room_id:016x})")?;
        }
        match self.role {
            Some(Role::Player { seat }) => write!(formatter, ", seat {seat}"),
            Some(Role::Backfill { seat }) => write!(formatter, ", new player of seat {seat}"),
            Some(Role::Replaced { seat }) => write!(formatter, ", replaced token of seat {seat}"),
            Some(Role::Duplicate { seat }) => write!(formatter, ", second session of seat {seat}"),
            Some(Role::Spectator) => write!(formatter, ", spectator"),
            Some(Role::Intruder) => write!(formatter, ", client without a valid token"),
            None => Ok(()),
        }
    }
}

/// Formats microseconds as seconds.
pub(crate) struct Seconds(pub u64);

impl fmt::Display for Seconds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.3} s", self.0 as f64 / 1e6)
    }
}

/// The first receipt of a frame from one source.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub frame: u32,
    pub received_us: u64,
    /// When the newest input in the frame was first sent. `None` if the frame has no input, or if that is unknown.
    pub sent_us: Option<u64>,
}

/// Frames that one source delivered at a steady rate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SourceRun {
    pub source: SocketAddr,
    pub first: Receipt,
    pub last: Receipt,
    /// The least and the greatest `received_us - sent_us` in the run.
    pub min_age_us: u64,
    pub max_age_us: u64,
    /// The longest time between two of its receipts.
    pub max_gap_us: u64,
}

impl SourceRun {
    pub fn get_time(&self) -> Interval {
        Interval::new(self.first.received_us, self.last.received_us + 1)
    }
}

/// A gap between two new frames of one client, before its emulated downlink.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stall {
    pub gap: Interval,
    pub link_outages: Vec<Interval>,
}

impl Stall {
    /// Returns the part of the gap that neither the client's link nor `excused_times` explain.
    pub fn get_duration_us(&self, excused_times: impl IntoIterator<Item = Interval>) -> u64 {
        self.gap.get_uncovered_us(self.link_outages.iter().copied().chain(excused_times))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClientStalls {
    /// The stalls of at least `MIN_KEPT_STALL_US`.
    pub long: Vec<Stall>,
    /// The duration of the longest other one.
    pub longest_short_us: u64,
    /// The long times in which the uplink lost or held packets, so that the room may have waited for this client.
    #[serde(default)]
    pub uplink_outages: Vec<Interval>,
}

/// What became of one client's packets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attempts {
    /// Long intervals in which the link delivered none.
    pub silences: Vec<Interval>,
    /// The indices of the `silences` after which no server answered before the next one.
    pub unanswered_return_indices: Vec<usize>,
    /// Long intervals in which the client sent none.
    pub idle_times: Vec<Interval>,
    /// For each server address, the intervals in which the link delivered packets without a silence.
    pub deliveries: Vec<(SocketAddr, Interval)>,
}

impl Attempts {
    /// Iterates over the parts of the silences in which the client was sending.
    pub fn iter_link_outages(&self) -> impl Iterator<Item = Interval> {
        self.silences.iter().flat_map(|silence| silence.subtract(self.idle_times.iter().copied()))
    }
}

/// How a client's match ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Completed,
    Refused(RefusalReason),
    Quit,
    Aborted,
}

/// A scripted absence; overlapping ones are merged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Absence {
    pub kind: AbsenceKind,
    pub start_us: u64,
    pub restored_us: Option<u64>,
    /// When the catch-up after it completed.
    pub caught_up_us: Option<u64>,
    /// The room's frame count at `restored_us`, with the frames that it may have confirmed while no player was connected.
    pub restored_frame_count: u32,
}

/// A NAT rebind and the longest gap between new frames right after it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Rebind {
    pub time_us: u64,
    pub gap: Option<Interval>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClientSummary {
    pub info: ClientInfo,
    /// A well-behaved player in a room that is not hot.
    pub is_measured: bool,
    pub first_attempt_us: u64,
    pub joined_us: Option<u64>,
    pub outcome: Option<(u64, Outcome)>,
    pub delivered_frame_count: u32,
    pub attempts: Attempts,
    pub stalls: ClientStalls,
    /// When the first and the newest of this client's confirmed inputs were sent.
    pub confirmed_input_times: Option<Interval>,
    pub absences: Vec<Absence>,
    /// When the app first started again, as a new session.
    pub first_restart_us: Option<u64>,
    /// The client events that selected this client, and when.
    pub selections: Vec<(usize, u64)>,
    pub rebinds: Vec<Rebind>,
    pub online: Vec<Interval>,
    pub freezes: TickSeries,
    /// The `freezes` that followed a frame at the end of the prediction window. In the others, the game's clock ran slowly.
    pub blocked_ticks: TickSeries,
    pub misses: TickSeries,
    /// The misses whose input differed from the previous one.
    pub changed_misses: TickSeries,
    /// Gaps between new frames while online that exceed one and a half ticks. Probe players only.
    pub gaps: Vec<Interval>,
    /// Probe players only.
    pub latencies: LatencySeries,
    /// The `latencies` of the frames in which a roommate's input changed.
    pub change_latencies: LatencySeries,
}

impl ClientSummary {
    pub fn new(now_us: u64, info: ClientInfo, room: &RoomInfo) -> Self {
        Self {
            is_measured: matches!(info.role, Role::Player { .. }) && !info.is_faulty && !room.is_hot,
            info,
            first_attempt_us: now_us,
            joined_us: None,
            outcome: None,
            delivered_frame_count: 0,
            attempts: Attempts::default(),
            stalls: ClientStalls::default(),
            confirmed_input_times: None,
            absences: Vec::new(),
            first_restart_us: None,
            selections: Vec::new(),
            rebinds: Vec::new(),
            online: Vec::new(),
            freezes: TickSeries::default(),
            blocked_ticks: TickSeries::default(),
            misses: TickSeries::default(),
            changed_misses: TickSeries::default(),
            gaps: Vec::new(),
            latencies: LatencySeries::default(),
            change_latencies: LatencySeries::default(),
        }
    }

    /// Returns when the newest confirmed input was sent, or 0 if there is none.
    pub fn get_last_confirmed_input_us(&self) -> u64 {
        self.confirmed_input_times.map_or(0, |times| times.end_us)
    }

    /// Iterates over the absences of `kind`, or over all. One that never ended lasts until `end_us`.
    pub fn iter_absence_times(&self, end_us: u64, kind: Option<AbsenceKind>) -> impl Iterator<Item = Interval> {
        let absences = self.absences.iter().filter(move |absence| kind.is_none_or(|kind| absence.kind == kind));
        absences.map(move |absence| Interval::new(absence.start_us, absence.restored_us.unwrap_or(end_us)))
    }

    /// Returns when the client event at `event_index` selected this client.
    pub fn find_selection(&self, event_index: usize) -> Option<u64> {
        self.selections.iter().find(|&&(index, _)| index == event_index).map(|&(_, time_us)| time_us)
    }

    /// Returns the absence that the client event at `event_index` began or extended.
    pub fn find_event_absence(&self, event_index: usize) -> Option<&Absence> {
        let selected_us = self.find_selection(event_index)?;
        let mut absences = self.absences.iter().filter(|absence| absence.start_us <= selected_us);
        absences.find(|absence| absence.restored_us.is_none_or(|restored_us| restored_us > selected_us))
    }
}
