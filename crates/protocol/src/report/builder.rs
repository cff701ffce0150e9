//! Derives a [`MatchReport`] from a log. It sees no frame whose slot kinds are those of the frame before.

use serde::{Deserialize, Serialize};

use super::{EventKind, MatchReport, ReportAnnotation, SeatChange, SeatReport, TimelineEvent};
use crate::{Annotation, Creation, Entry, SeatSet, SlotKind, SlotKinds, Supervision};

/// The timeline keeps this many events of each token, and of the room itself, so that no player can displace another's.
/// A closure, the start, the verdict and the end are kept beyond these.
const MAX_SEAT_EVENT_COUNT: usize = 24;
const MAX_ROOM_EVENT_COUNT: usize = 64;
/// It bounds a report with 16 seats or many backfills to a few datagrams.
const MAX_EVENT_COUNT: usize = 256;
/// Closer pauses are one: a new leader commits the frames that it has inherited, and then waits for the players.
const MAX_PAUSE_DISTANCE_MS: u32 = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReportBuilder {
    report: MatchReport,
    has_creation_time: bool,
    /// A frame count and its time, from which the times of later frames follow by the tick rate.
    reference: (u32, u32),
    /// The frames that the counts of `report.seats` include. All later ones have `kinds`.
    counted_frame_count: u32,
    kinds: SlotKinds,
    held_seats: SeatSet,
    disconnected_seats: SeatSet,
    next_player_ids: Vec<Box<str>>,
    /// The seats with neither an input nor a claim since their latest disconnect. A checkpoint has them in its suffix.
    #[serde(skip)]
    returning_seats: SeatSet,
}

impl ReportBuilder {
    pub fn new(creation: &Creation) -> Self {
        let create_seat = |seat| SeatReport { player_id: creation.players.get(seat).cloned(), ..SeatReport::default() };
        let seats = (0..creation.settings.seat_count).map(create_seat).collect();
        Self { report: MatchReport { seats, ..MatchReport::default() }, ..Self::default() }
    }

    pub fn get_seat_count(&self) -> usize {
        self.report.seats.len()
    }

    pub fn get_returning_seats(&self) -> SeatSet {
        self.returning_seats
    }

    pub fn set_returning_seats(&mut self, seats: SeatSet) {
        self.returning_seats = seats;
    }

    pub fn get_created_unix_ms(&self) -> Option<u64> {
        self.has_creation_time.then_some(self.report.created_unix_ms)
    }

    /// Returns the report after `frame_count` frames, unless the log lacks the time of its creation.
    pub fn build_report(&self, frame_count: u32) -> Option<MatchReport> {
        let mut builder = self.has_creation_time.then(|| self.clone())?;
        builder.count_frames(frame_count);
        Some(builder.report)
    }

    /// Estimates the time of the entry that follows `frame_count` frames.
    pub fn get_time_ms(&self, creation: &Creation, frame_count: u32) -> u32 {
        let (reference_frame_count, reference_ms) = self.reference;
        let elapsed_us = creation.settings.get_frame_time_us(frame_count.saturating_sub(reference_frame_count));
        reference_ms.saturating_add((elapsed_us / 1000) as u32)
    }

    /// Takes in that the frame after `frame_count` others has the new `kinds`.
    #[cold]
    pub fn apply_kinds(&mut self, creation: &Creation, frame_count: u32, kinds: SlotKinds) {
        self.count_frames(frame_count);
        self.kinds = kinds;
        for &seats in &creation.seat_groups {
            if seats.iter().any(|seat| kinds.get(seat) == SlotKind::Input) {
                self.returning_seats.0 &= !seats.0;
            }
            let is_absent = seats.iter().all(|seat| kinds.get(seat) == SlotKind::Absent);
            if seats.is_subset(self.held_seats) && is_absent != seats.is_subset(self.disconnected_seats) {
                self.disconnected_seats.0 ^= seats.0;
                let change = if is_absent { SeatChange::Disconnected } else { SeatChange::Reconnected };
                self.apply_seat_change(creation, frame_count, seats, change);
            }
        }
    }

    /// Takes in a valid `entry` other than a frame, which has `payload` and follows `frame_count` frames.
    pub fn apply_event(&mut self, creation: &Creation, frame_count: u32, entry: &Entry, payload: &[u8]) {
        let (seats, change) = match *entry {
            Entry::Internal => return self.apply_annotation(creation, frame_count, payload),
            Entry::Started => {
                self.report.started_ms = Some(self.append_event(creation, frame_count, EventKind::Started));
                return;
            }
            Entry::Stopped(_) | Entry::Ended(_) if self.report.ended_ms.is_none() => {
                self.report.ended_ms = Some(self.append_event(creation, frame_count, EventKind::Ended));
                return;
            }
            Entry::Claimed { seats, .. } if !seats.is_subset(self.held_seats) => (seats, SeatChange::Joined),
            // A frame shows the return of a disconnected player. The new session's hello can cause it before the claim.
            Entry::Claimed { seats, .. }
                if seats.is_subset(SeatSet(self.disconnected_seats.0 | self.returning_seats.0)) =>
            {
                self.returning_seats.0 &= !seats.0;
                return;
            }
            Entry::Claimed { seats, .. } => (seats, SeatChange::Reconnected),
            Entry::Left { seats } => (seats, SeatChange::Left),
            Entry::Expired { seats } => (seats, SeatChange::Expired),
            Entry::Kicked { seats } => (seats, SeatChange::Kicked),
            Entry::Reopened { seats } => (seats, SeatChange::Backfilled),
            _ => return,
        };
        self.count_frames(frame_count);
        self.apply_seat_change(creation, frame_count, seats, change);
    }

    /// Takes in a `supervision` that follows `frame_count` frames. None follows one with a verdict.
    pub fn apply_supervision(
        &mut self,
        creation: &Creation,
        frame_count: u32,
        was_paused: bool,
        supervision: &Supervision,
    ) {
        let kind = match (was_paused, supervision.is_paused()) {
            _ if supervision.verdict.is_some() => EventKind::VerdictRecorded,
            (false, true) => EventKind::BackendPaused,
            (true, false) => EventKind::BackendResumed,
            _ => return,
        };
        self.append_event(creation, frame_count, kind);
    }

    fn apply_seat_change(&mut self, creation: &Creation, frame_count: u32, seats: SeatSet, change: SeatChange) {
        match change {
            SeatChange::Joined => self.held_seats.0 |= seats.0,
            SeatChange::Disconnected => self.returning_seats.0 |= seats.0,
            SeatChange::Reconnected => seats.iter().for_each(|seat| self.report.seats[seat].reconnect_count += 1),
            SeatChange::Left | SeatChange::Expired | SeatChange::Kicked => {
                self.held_seats.0 &= !seats.0;
                self.disconnected_seats.0 &= !seats.0;
                self.returning_seats.0 &= !seats.0;
            }
            SeatChange::Backfilled => {
                let mut player_ids = std::mem::take(&mut self.next_player_ids).into_iter();
                for seat in seats.iter() {
                    self.report.seats[seat] = SeatReport { player_id: player_ids.next(), ..SeatReport::default() };
                }
            }
        }
        self.append_event(creation, frame_count, EventKind::Seat { seats, change });
    }

    fn apply_annotation(&mut self, creation: &Creation, frame_count: u32, payload: &[u8]) {
        if let Some(Annotation::FrameTiming(timing)) = Annotation::decode(payload) {
            self.reference =
                (frame_count, self.get_time_ms(creation, frame_count).saturating_add_signed(timing.shift_ms));
        }
        let Some(annotation) = ReportAnnotation::decode(payload) else { return };
        match annotation {
            ReportAnnotation::Created { unix_ms, leader_id } => {
                (self.report.created_unix_ms, self.has_creation_time) = (unix_ms, true);
                self.insert_event(0, TimelineEvent { time_ms: 0, frame_count, kind: EventKind::Created { leader_id } });
            }
            ReportAnnotation::Time { time_ms, samples } => {
                self.reference = (frame_count, time_ms);
                for (seats, sample) in samples {
                    let reports = self.report.seats.iter_mut().enumerate().filter(|(seat, _)| seats.contains(*seat));
                    reports.for_each(|(_, report)| report.link.add_sample(&sample));
                }
            }
            ReportAnnotation::LeaderChanged { time_ms, leader_id, reason } => {
                self.reference = (frame_count, time_ms);
                self.append_event(creation, frame_count, EventKind::LeaderChanged { leader_id, reason });
            }
            ReportAnnotation::PauseEnded { time_ms, duration_ms } => {
                self.reference = (frame_count, time_ms);
                self.insert_pause(frame_count, time_ms.saturating_sub(duration_ms), time_ms);
            }
            ReportAnnotation::NextPlayers(player_ids) => self.next_player_ids = player_ids,
        }
    }

    fn insert_pause(&mut self, frame_count: u32, start_ms: u32, end_ms: u32) {
        for event in &mut self.report.timeline {
            if let EventKind::Paused { duration_ms } = &mut event.kind
                && start_ms <= event.time_ms.saturating_add(*duration_ms).saturating_add(MAX_PAUSE_DISTANCE_MS)
            {
                *duration_ms = end_ms.saturating_sub(event.time_ms).max(*duration_ms);
                return;
            }
        }
        let time_ms = start_ms.max(self.report.started_ms.unwrap_or(0));
        let index = self.report.timeline.partition_point(|event| event.time_ms <= time_ms);
        let frame_count = self.report.timeline.get(index).map_or(frame_count, |next| next.frame_count);
        let kind = EventKind::Paused { duration_ms: end_ms.saturating_sub(time_ms) };
        self.insert_event(index, TimelineEvent { time_ms, frame_count, kind });
    }

    fn count_frames(&mut self, frame_count: u32) {
        let new_count = frame_count.saturating_sub(std::mem::replace(&mut self.counted_frame_count, frame_count));
        for (seat, report) in
            self.report.seats.iter_mut().enumerate().filter(|(seat, _)| self.held_seats.contains(*seat))
        {
            report.frame_count += new_count;
            match self.kinds.get(seat) {
                SlotKind::Late => report.late_input_count += new_count,
                SlotKind::Absent => report.absent_input_count += new_count,
                SlotKind::Input | SlotKind::Left => {}
            }
        }
    }

    /// Returns the event's time. The clock of a new leader may be behind, but no time precedes an earlier event's.
    fn append_event(&mut self, creation: &Creation, frame_count: u32, kind: EventKind) -> u32 {
        let previous_ms = self.report.timeline.last().map_or(0, |event| event.time_ms);
        let time_ms = self.get_time_ms(creation, frame_count).max(previous_ms);
        self.insert_event(self.report.timeline.len(), TimelineEvent { time_ms, frame_count, kind });
        time_ms
    }

    fn insert_event(&mut self, index: usize, event: TimelineEvent) {
        let get_seats = |kind| if let EventKind::Seat { seats, .. } = kind { Some(seats) } else { None };
        let timeline = &mut self.report.timeline;
        let similar_count = timeline.iter().filter(|other| get_seats(other.kind) == get_seats(event.kind)).count();
        let has_space = timeline.len() < MAX_EVENT_COUNT;
        let is_kept = match event.kind {
            EventKind::Started | EventKind::Ended | EventKind::VerdictRecorded => true,
            EventKind::Seat { change: SeatChange::Disconnected | SeatChange::Reconnected, .. } => {
                has_space && similar_count < MAX_SEAT_EVENT_COUNT
            }
            EventKind::Seat { .. } => has_space,
            _ => has_space && similar_count < MAX_ROOM_EVENT_COUNT,
        };
        if is_kept {
            timeline.insert(index, event);
        } else {
            self.report.omitted_event_count = self.report.omitted_event_count.saturating_add(1);
        }
    }
}
