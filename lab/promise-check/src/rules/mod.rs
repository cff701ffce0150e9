//! Checks a record against the promises. Each violation carries the number of its promise.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::record::{
    Behavior, ClientRecord, FaultRecord, FeedRecord, Outcome, Record, RoomRecord, SCRIPTED_SEAT, TICK_HZ, advance_state,
};

const MAX_STALL_MS: u64 = 300;
const MAX_SEATED_ABSENCE_MS: u64 = 20_000;
const MIN_REFUSED_ABSENCE_MS: u64 = 21_000;
const MAX_CREATION_MS: u64 = 1000;
const MAX_RESPONSE_MS: u64 = 5000;
const PREDICTION_WINDOW_FRAMES: u32 = 30;
// The promises give no figures for the following limits.
/// A pause is recorded once its fault is complete, which can take this long.
const MAX_INJECTION_MS: u64 = 200;
const MAX_RESUME_MS: u64 = 3000;
const MAX_CASE_MISSED_PERCENT: usize = 1;
/// Of a player's due inputs, or of one second's if it has fewer.
const MAX_PLAYER_MISSED_PERCENT: usize = 10;

#[derive(Debug, Default)]
pub struct Totals {
    pub room_count: usize,
    pub frame_count: usize,
    pub due_input_count: usize,
    pub missed_input_count: usize,
    pub api_call_count: usize,
    pub timely_return_count: usize,
    pub late_return_count: usize,
    pub max_stall_ms: u64,
    pub max_harness_stall_ms: u64,
}

#[derive(Default)]
pub struct Report {
    pub violations: Vec<(&'static str, String)>,
    pub totals: Totals,
}

pub fn check_record(record: &Record) -> Report {
    let mut report = Report::default();
    report.violations.extend(record.faults.server_errors.iter().map(|error| ("operations", error.clone())));
    for room in &record.rooms {
        let totals = &mut report.totals;
        totals.room_count += 1;
        totals.api_call_count += room.calls.len();
        totals.max_harness_stall_ms =
            room.harness_stalls_ms.iter().map(get_duration_ms).fold(totals.max_harness_stall_ms, u64::max);
        let mut checker = RoomChecker { room, faults: &record.faults, report: &mut report };
        checker.check_agreement();
        checker.check_calls();
        checker.check_results();
        checker.check_feed(&record.feed);
        for client in &room.clients {
            checker.check_frames(client);
            checker.check_outcome(client);
            checker.check_progress(client);
        }
    }
    if record.feed.has_gap || !record.feed.lost_room_ids.is_empty() {
        report
            .violations
            .push(("feed", format!("the feed has a gap, and lost_rooms = {:?}", record.feed.lost_room_ids)));
    }
    let Totals { due_input_count, missed_input_count, .. } = report.totals;
    if missed_input_count * 100 > due_input_count * MAX_CASE_MISSED_PERCENT {
        report.violations.push(("P18", format!("all players missed {missed_input_count} of {due_input_count} inputs")));
    }
    report
}

fn get_duration_ms(time_ms: &Range<u64>) -> u64 {
    time_ms.end - time_ms.start
}

struct RoomChecker<'a> {
    room: &'a RoomRecord,
    faults: &'a FaultRecord,
    report: &'a mut Report,
}

/// Adds a violation of `$promise` unless `$condition` holds.
macro_rules! require {
    ($checker:ident, $promise:expr, $condition:expr, $($message:tt)+) => {{
        let is_met: bool = $condition;
        if !is_met {
            let RoomRecord { index, room_ids, behavior, .. } = $checker.room;
            let message = format!("room {index} {room_ids:?} ({behavior:?}): {}", format_args!($($message)+));
            $checker.report.violations.push(($promise, message));
        }
    }};
}

impl RoomChecker<'_> {
    fn is_paused(&self, time_ms: u64) -> bool {
        let mut pauses = self.faults.pauses_us.iter().map(|pause| pause.start / 1000..pause.end / 1000);
        pauses.any(|pause| pause.start <= time_ms + MAX_INJECTION_MS && time_ms < pause.end + MAX_RESUME_MS)
    }

    /// Returns the part of `time_ms` outside pauses and stalls of the clients' thread.
    fn count_running_ms(&self, time_ms: Range<u64>) -> u64 {
        let is_stalled = |time_ms| self.room.harness_stalls_ms.iter().any(|stall| stall.contains(&time_ms));
        time_ms.filter(|&time_ms| !self.is_paused(time_ms) && !is_stalled(time_ms)).count() as u64
    }

    fn check_agreement(&mut self) {
        let (mut entries, mut frames) = (BTreeMap::new(), BTreeMap::new());
        for client in &self.room.clients {
            for (index, payload) in &client.entries {
                require!(
                    self,
                    "P1",
                    *entries.entry(index).or_insert(payload) == payload,
                    "entry {index} has two values"
                );
            }
            for confirmed in &client.frames {
                let (frame, inputs) = (confirmed.frame, &confirmed.inputs);
                require!(self, "P1", *frames.entry(frame).or_insert(inputs) == inputs, "frame {frame} has two values");
            }
        }
        for replay in &self.room.replays {
            require!(
                self,
                "P11",
                replay.iter().eq(frames.values().copied()),
                "a replay differs from the received frames"
            );
        }
    }

    fn check_frames(&mut self, client: &ClientRecord) {
        self.report.totals.frame_count += client.frames.len();
        let mut state = 0;
        for (expected_frame, confirmed) in (0..).zip(&client.frames) {
            let frame = confirmed.frame;
            require!(self, "P4", frame == expected_frame, "got frame {frame}, expected {expected_frame}");
            state = advance_state(state, &confirmed.inputs);
            require!(
                self,
                "P12",
                state == confirmed.state,
                "the state of frame {frame} differs from an offline replay"
            );
            for (seat, input) in confirmed.inputs.iter().enumerate() {
                let Ok(bytes) = input else { continue };
                let senders = self.room.clients.iter().filter(|sender| sender.seat == Some(seat));
                let sent = senders.filter_map(|sender| sender.sent_inputs.get(&frame)).find(|sent| sent.1 == *bytes);
                require!(self, "P3", sent.is_some(), "seat {seat} did not send its input of frame {frame}");
                let Some(((sent_us, _), (received_us, source))) = sent.zip(client.receipts.get(&frame)) else {
                    continue;
                };
                let is_within = |time_us: &Range<u64>| time_us.contains(sent_us) && time_us.contains(received_us);
                let is_isolated =
                    self.faults.isolations_us.iter().any(|(ip, time_us)| ip == source && is_within(time_us));
                require!(self, "P2", !is_isolated, "the isolated server {source} confirmed frame {frame}");
                require!(self, "P8", !self.faults.pauses_us.iter().any(is_within), "frame {frame} had no majority");
            }
        }
        let depth = client.max_prediction_frames;
        require!(self, "P29", depth <= PREDICTION_WINDOW_FRAMES, "a client predicted {depth} frames");
    }

    fn check_outcome(&mut self, client: &ClientRecord) {
        let ClientRecord { seat, outcome, absence_ms, .. } = client;
        let (promise, expected_outcomes): (_, &[_]) = match absence_ms {
            Some(time_ms) if get_duration_ms(time_ms) <= MAX_SEATED_ABSENCE_MS => ("P5", &[Outcome::Ended]),
            Some(time_ms) if self.count_running_ms(time_ms.clone()) >= MIN_REFUSED_ABSENCE_MS => {
                ("P7", &[Outcome::SeatExpired])
            }
            Some(_) => ("P15", &[Outcome::Ended, Outcome::SeatExpired]),
            None if client.behavior == Behavior::DuplicateSession => ("P19", &[Outcome::Superseded]),
            None => ("P15", &[Outcome::Ended]),
        };
        self.report.totals.timely_return_count += usize::from(promise == "P5");
        self.report.totals.late_return_count += usize::from(promise == "P7");
        let frame_count = client.frames.len();
        let description =
            format!("seat {seat:?} is {outcome:?} after {frame_count} frames, absence_ms = {absence_ms:?}");
        require!(self, promise, expected_outcomes.contains(outcome), "{description}");
        require!(self, "P20", client.joined_ms.is_some(), "no admission: {description}");
        require!(
            self,
            "P21",
            *outcome != Outcome::Ended || frame_count == self.room.frame_limit as usize,
            "{description}"
        );
    }

    fn check_progress(&mut self, client: &ClientRecord) {
        let seat = client.seat;
        let times_ms: Vec<u64> = client.receipts.values().map(|receipt| receipt.0 / 1000).collect();
        for gap_ms in times_ms.windows(2).map(|pair| pair[0]..pair[1]) {
            if client
                .absence_ms
                .as_ref()
                .is_none_or(|absence| gap_ms.end <= absence.start || absence.end <= gap_ms.start)
            {
                let stall_ms = self.count_running_ms(gap_ms.clone());
                self.report.totals.max_stall_ms = self.report.totals.max_stall_ms.max(stall_ms);
                let promise = if gap_ms.clone().any(|time_ms| self.is_paused(time_ms)) { "P23" } else { "P9" };
                require!(
                    self,
                    promise,
                    stall_ms <= MAX_STALL_MS,
                    "seat {seat:?} stalled for {stall_ms} ms in {gap_ms:?}"
                );
            }
        }
        if let ([first_ms, .., last_ms], None) = (&times_ms[..], &client.absence_ms) {
            let (duration_ms, nominal_ms) =
                (self.count_running_ms(*first_ms..*last_ms), times_ms.len() as u64 * 1000 / TICK_HZ);
            let is_at_full_rate = duration_ms <= nominal_ms + nominal_ms / 500 + MAX_STALL_MS;
            require!(self, "P16", is_at_full_rate, "seat {seat:?} got {nominal_ms} ms of frames in {duration_ms} ms");
        }

        let Some(seat) = seat.filter(|_| client.outcome == Outcome::Ended) else { return };
        // A player owes an input for each frame that the room confirmed over 1 s after its join or return.
        let (promise, online_ms) = match &client.absence_ms {
            Some(absence) => ("P22", absence.end),
            None => ("P18", client.joined_ms.unwrap_or(0)),
        };
        let is_due = |frame: u32| {
            let receipts = self.room.clients.iter().filter_map(|client| client.receipts.get(&frame));
            let first_receipt_ms = receipts.map(|receipt| receipt.0 / 1000).min();
            first_receipt_ms.is_some_and(|time_ms| time_ms > online_ms + 1000 && !self.is_paused(time_ms))
        };
        let due_frames: Vec<_> = client.frames.iter().filter(|confirmed| is_due(confirmed.frame)).collect();
        let (due_count, missed_count) =
            (due_frames.len(), due_frames.iter().filter(|due| due.inputs[seat].is_err()).count());
        self.report.totals.due_input_count += due_count;
        self.report.totals.missed_input_count += missed_count;
        let is_playing = missed_count * 100 <= due_count.max(TICK_HZ as usize) * MAX_PLAYER_MISSED_PERCENT;
        require!(self, promise, is_playing, "seat {seat} missed {missed_count} of {due_count} inputs");
    }

    fn check_calls(&mut self) {
        require!(self, "P20", self.room.room_ids.len() == 1, "the idempotency key must create exactly one room");
        let mut is_created = false;
        for call in &self.room.calls {
            require!(self, "P31", call.status != Some(404), "{call:?}");
            require!(self, "api", matches!(call.status, None | Some(200 | 201 | 404 | 409 | 503)), "{call:?}");
            let duration_ms = self.count_running_ms(call.time_ms.clone());
            if call.is_server_healthy {
                require!(self, "api", call.status.is_some() && duration_ms <= MAX_RESPONSE_MS, "{call:?}");
                let is_excused = |time_ms| self.is_paused(time_ms);
                if !is_created && !call.time_ms.clone().chain([call.time_ms.end]).any(is_excused) {
                    require!(self, "P35", call.status == Some(201) && duration_ms <= MAX_CREATION_MS, "{call:?}");
                }
            }
            is_created |= call.status == Some(201);
        }
        let result_calls = self.room.calls.iter().filter(|call| call.path.ends_with("/result"));
        for call in result_calls.skip_while(|call| call.status != Some(200)) {
            require!(
                self,
                "P21",
                call.status != Some(409),
                "the room is running after its result was served: {call:?}"
            );
        }
    }

    fn check_feed(&mut self, feed: &FeedRecord) {
        for room_id in &self.room.room_ids {
            let results = feed.results.get(room_id);
            require!(self, "feed", results == Some(&self.room.results), "the feed has the results {results:?}");
        }
    }

    fn check_results(&mut self) {
        let RoomRecord { results, clients, is_retained, frame_limit, .. } = self.room;
        require!(
            self,
            "P31",
            *is_retained || clients.is_empty(),
            "the result or replay is not served after the last fault"
        );
        require!(self, "P31", results.len() <= 1, "the result changed: {results:?}");
        for result in results {
            require!(self, "P21", result.last_frame == Some(frame_limit - 1), "wrong last_frame in {result:?}");
            let names_no_seat = result.differing_seats.is_empty() && result.silent_seats.is_empty();
            let is_agreed = names_no_seat && result.last_agreed_frame.is_some();
            require!(self, "P30", (result.checksum_agreement == "agreed") == is_agreed, "inconsistent {result:?}");
            let mut correct_seats = BTreeSet::new();
            for client in clients.iter().filter(|client| client.outcome == Outcome::Ended) {
                let Some(seat) = client.seat else { continue };
                let is_correct = client.last_frame_checksum == client.frames.last().map(|confirmed| confirmed.state);
                let is_differing = result.differing_seats.contains(&seat);
                let is_named = is_differing || result.silent_seats.contains(&seat);
                require!(self, "P30", is_correct || is_named, "seat {seat} is not named in {result:?}");
                correct_seats.extend((!is_named).then_some(seat));
                // With two silent seats, one correct and one wrong checksum are a tie, which names both.
                let is_tie = result.silent_seats.len() == 2 && result.differing_seats.contains(&SCRIPTED_SEAT);
                require!(
                    self,
                    "P30",
                    !is_correct || !is_differing || is_tie,
                    "seat {seat} is wrongly named in {result:?}"
                );
            }
            let is_compared =
                correct_seats.len() < 2 || result.checksum_agreement != "unreported" || !result.silent_seats.is_empty();
            require!(self, "P30", is_compared, "seats {correct_seats:?} were not compared in {result:?}");
        }
    }
}
