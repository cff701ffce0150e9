//! The leader's part: it turns claims, inputs and the passage of time into log entries.
//!
//! A [`Sequencer`] works on the history at the end of the log, committed or not, and lives for one term. This file has
//! the course of a match: claims, the start, expiries and the end. `frames` closes the frames between them.

mod actions;
mod checksum_vote;
mod checksums;
mod deadline;
mod frames;
mod input_buffer;
mod inputs;
mod log_clock;
mod report_writer;
mod resumption;
mod schedule;
mod supervision;
mod tail;
#[cfg(test)]
mod tests;
mod wait_meter;

use framelog_protocol::{
    ChecksumBatch, End, EndReason, Entry, FINAL_CHECKSUM_TIMEOUT_US, Feature, History, Outcome, Phase, SeatSet,
    SeatState, SeatStatus, SlotKinds, Upstream,
};
use framelog_replication::Replica;

use self::checksums::ChecksumComparer;
use self::frames::FrameCloser;
pub(crate) use self::inputs::{Inputs, get_presence_timeout_us};
pub(crate) use self::report_writer::MIN_PAUSE_US;
use self::report_writer::ReportWriter;
pub(crate) use self::schedule::Schedule;
pub use self::schedule::TICK_PHASE_COUNT;
use self::tail::Tail;
use crate::Host;
use crate::clock_drift::AbsenceDrift;
use crate::message::Sender;
use crate::presence::{ClockReading, Presence};

/// The sequencer stops when this much of the match is uncommitted, because a majority is then missing.
const MAX_UNCOMMITTED_US: u64 = 300_000;
/// A new leader waits at least this long for claims, because none could commit while the room had no leader.
const TAKEOVER_JOIN_GRACE_US: u64 = 2_000_000;

/// The parts of a room that the sequencer works on.
pub(crate) struct SequencerContext<'a> {
    pub now_us: u64,
    pub replica: &'a mut Replica,
    pub inputs: &'a mut Inputs,
    pub presence: &'a mut Presence,
    pub schedule: &'a mut Option<Schedule>,
    pub committed_frame_count: u32,
    /// When the newest frame was committed here.
    pub frame_commit_us: u64,
    /// See [`crate::delivery::Delivery::get_group_duration_us`].
    pub group_duration_us: u64,
}

/// A pending look at the absent seats.
#[derive(Clone, Copy, Debug)]
struct ExpiryCheck {
    due_us: u64,
    /// When the newest frame closed.
    frame_us: u64,
}

impl ExpiryCheck {
    /// Returns a check for the rest of the current tick, which is long in a slow room, unless the next frame is overdue.
    fn at_takeover(context: &SequencerContext, tail: &History) -> Option<Self> {
        let (schedule, frame_count) = (context.schedule.filter(|_| !tail.is_paused())?, tail.get_frame_count());
        let get_due_us = |frame| schedule.get_due_us(tail.get_settings(), frame);
        let frame_us = get_due_us(frame_count.checked_sub(1)?);
        (frame_us..get_due_us(frame_count))
            .contains(&context.now_us)
            .then_some(Self { due_us: context.now_us, frame_us })
    }
}

#[derive(Debug)]
pub(crate) struct Sequencer {
    tail: Tail,
    frames: FrameCloser,
    pub report_writer: ReportWriter,
    expiry_check: Option<ExpiryCheck>,
    checksums: Option<ChecksumComparer>,
    /// See [`Self::set_oldest_awaited_frame`].
    oldest_awaited_frame: u32,
    /// The value of [`Self::get_agreed_frame_count`] under earlier leaders.
    inherited_agreed_frame_count: u32,
    /// The outcomes that the replica refused, as it does during a transfer, at most one for each token. The final
    /// checksums of the same messages are kept, and can end the match before a client repeats its outcome.
    deferred_outcomes: Vec<(SeatSet, Outcome)>,
    join_deadline_us: u64,
    /// The log's length when this leader found it stopped. Players cannot report the last frame before that is committed.
    stopped_log_length: Option<u32>,
    checksum_deadline_us: Option<u64>,
    has_restarted_checksum_timeout: bool,
    /// When a pause or the wait for a verdict next logs its duration.
    supervision_due_us: Option<u64>,
    /// The takeover, or the end of the latest stall. After a clock jump the players follow the schedule, so the frames
    /// from then on can advance room time faster than real time.
    resumed_at: ClockReading,
    /// Present once a seat has been absent.
    clock_drift: Option<Box<AbsenceDrift>>,
}

fn get_join_deadline_us(now_us: u64, age_us: u64, history: &History) -> u64 {
    let join_timeout_us = u64::from(history.get_settings().join_timeout_ms) * 1000;
    now_us + join_timeout_us.saturating_sub(age_us).max(join_timeout_us.min(TAKEOVER_JOIN_GRACE_US))
}

impl Sequencer {
    /// Takes over a log that ends in `tail`, in a room that was created `age_us` ago.
    pub fn new(context: &mut SequencerContext, tail: History, age_us: u64) -> Self {
        let join_deadline_us = get_join_deadline_us(context.now_us, age_us, &tail);
        let tail = Tail::new(tail);
        Self {
            report_writer: ReportWriter::new(context, &tail, age_us),
            frames: FrameCloser::new(context, &tail),
            expiry_check: ExpiryCheck::at_takeover(context, &tail),
            resumed_at: ClockReading::at_takeover(context.now_us, *context.schedule, &tail),
            tail,
            clock_drift: None,
            checksums: None,
            oldest_awaited_frame: u32::MAX,
            inherited_agreed_frame_count: 0,
            deferred_outcomes: Vec::new(),
            join_deadline_us,
            stopped_log_length: None,
            checksum_deadline_us: None,
            has_restarted_checksum_timeout: false,
            supervision_due_us: None,
        }
    }

    /// Returns the state after the whole log, except for replication's own entries appended since the takeover.
    #[inline]
    pub fn get_tail(&self) -> &History {
        &self.tail
    }

    pub fn prefetch_checksums(&self) {
        self.checksums.iter().for_each(|comparer| comparer.prefetch_reports(self.tail.get_frame_count()));
    }

    /// Takes in that the room is `age_us` old, which is more than this replica knew.
    pub fn limit_join_deadline(&mut self, now_us: u64, age_us: u64) {
        self.join_deadline_us = self.join_deadline_us.min(get_join_deadline_us(now_us, age_us, &self.tail));
    }

    pub fn inherit_agreed_frame_count(&mut self, frame_count: u32) {
        self.inherited_agreed_frame_count = frame_count.min(self.tail.get_frame_count());
    }

    /// Returns the number of frames up to and including the last one for which two games reported equal checksums.
    pub fn get_agreed_frame_count(&self) -> u32 {
        let last_agreed_frame = self.checksums.as_ref().and_then(ChecksumComparer::get_last_agreed_frame);
        last_agreed_frame.map_or(0, |frame| frame + 1).max(self.inherited_agreed_frame_count)
    }

    /// Postpones the timeouts for claims and checksums by `stall_us`, in which this node could not hear players.
    pub fn discount_stall(&mut self, now_us: u64, stall_us: u64) {
        self.resumed_at = ClockReading::before_next_frame(now_us, &self.tail);
        self.join_deadline_us += stall_us;
        self.checksum_deadline_us.iter_mut().for_each(|deadline_us| *deadline_us += stall_us);
    }

    /// Takes in a player's message. Returns whether it appended an entry or may have completed a frame.
    #[inline(always)]
    pub fn handle_upstream(
        &mut self,
        context: &mut SequencerContext,
        sender: Sender,
        upstream: &Upstream,
        host: &mut impl Host,
    ) -> bool {
        let (Sender { seats, session_id, .. }, tail) = (sender, &mut self.tail);
        let mut is_holder = sender.holds_open_seats(tail);
        if tail.has_ended() || (!is_holder && (sender.get_refusal(tail).is_some() || !context.inputs.has_player(seats)))
        {
            return false;
        }
        let old_length = tail.get_length();
        let is_current_generation = |state: &SeatState| state.generation == sender.generation;
        if !is_holder
            && (upstream.wants_entries || upstream.is_leaving)
            && tail.get_group_state(seats).is_some_and(is_current_generation)
        {
            is_holder = tail.propose(context.replica, Entry::Claimed { seats, session_id }, host);
        }
        if is_holder {
            // The client may have another leader's frames. An input that is taken from this leader's uncommitted ones
            // would outlive them in the buffer.
            let repeats_uncommitted_input = upstream.inputs.is_some_and(|runs| {
                runs.first_frame.saturating_sub(upstream.unchanged_frame_count.into()) > context.committed_frame_count
            });
            let unchanged_frame_count = if repeats_uncommitted_input { 0 } else { upstream.unchanged_frame_count };
            let upstream = &Upstream { unchanged_frame_count, ..*upstream };
            context.inputs.handle_upstream(context.now_us, tail, sender, upstream);
            self.frames.handle_message(context, seats, tail);
            if !upstream.actions.is_empty() {
                self.append_actions(context.replica, seats, upstream.actions, host);
            }
            // A client that has seen the last frame must not escape the comparison of its checksum.
            let is_leaving = upstream.is_leaving && (!self.tail.has_all_frames() || self.precedes_stop(upstream));
            if is_leaving {
                // The departure removes the seats' outcome from the majority.
                if self.tail.has_outcome_majority() {
                    self.stop(context.replica, EndReason::Completed, host);
                }
                self.tail.propose(context.replica, Entry::Left { seats }, host);
            }
            if let Some(batch) = upstream.checksums {
                self.compare_checksums(context, seats, batch, host);
            }
            if is_leaving {
                self.decide_checksums(context.replica, seats, host);
            }
        }
        self.tail.get_length() != old_length || self.frames.may_close(context, &self.tail)
    }

    /// Returns whether the game that sent `upstream` had not reached the end of the stopped match.
    #[cold]
    fn precedes_stop(&self, upstream: &Upstream) -> bool {
        match upstream.checksums {
            Some(batch) => !batch.is_final,
            None => self.stopped_log_length.is_some_and(|length| upstream.acknowledged_length < length),
        }
    }

    /// Appends whatever is due, and returns when it must run again, a commit or an input aside.
    #[inline]
    pub fn advance(&mut self, context: &mut SequencerContext, host: &mut impl Host) -> Option<u64> {
        loop {
            let (old_length, settings) = (self.tail.get_length(), self.tail.get_settings());
            let uncommitted_frame_count = self.tail.get_frame_count().saturating_sub(context.committed_frame_count);
            if !context.replica.can_propose() || uncommitted_frame_count > settings.count_frames(MAX_UNCOMMITTED_US) {
                self.frames.handle_stall();
                return None;
            }
            self.frames.log_clock.log_late_commit(context, &mut self.tail, host);
            self.report_writer.advance(context, &mut self.tail, self.frames.get_wait_meter(), host);
            let deadline_us = self.append_next_entry(context, host);
            if let Some(check) = self.expiry_check.take_if(|check| check.due_us <= context.now_us) {
                self.expire_seats(context, check, host);
            }
            if self.tail.get_length() == old_length {
                return deadline_us.into_iter().chain(self.expiry_check.map(|check| check.due_us)).min();
            }
        }
    }

    /// Appends the entry that the match needs next, or returns when that may be due.
    #[inline]
    fn append_next_entry(&mut self, context: &mut SequencerContext, host: &mut impl Host) -> Option<u64> {
        let (now_us, seat_states) = (context.now_us, self.tail.get_seats());
        let is_awaited = |state: &SeatState| match state.status {
            SeatStatus::Claimed => !state.is_ready && self.tail.get_settings().features.contains(Feature::ReadySignal),
            status => status == SeatStatus::Unclaimed,
        };
        match (self.tail.get_phase(), self.tail.get_stop_reason()) {
            (Phase::Ended(_), _) => {}
            (_, Some(reason)) => {
                if self.is_awaiting_checksums() {
                    let log_length = *self.stopped_log_length.get_or_insert(context.replica.get_log().get_length());
                    if context.replica.get_commit_length() < log_length {
                        return None;
                    }
                    let deadline_us = *self.checksum_deadline_us.get_or_insert(now_us + FINAL_CHECKSUM_TIMEOUT_US);
                    if now_us < deadline_us {
                        return Some(deadline_us);
                    }
                }
                if self.tail.is_awaiting_verdict() {
                    return self.advance_supervision(context, host);
                }
                self.end(context.replica, reason, host);
            }
            _ if self.tail.get_verdict().is_some() => self.stop(context.replica, EndReason::Completed, host),
            (Phase::Waiting, _) if now_us < self.join_deadline_us && seat_states.iter().any(is_awaited) => {
                return Some(self.join_deadline_us);
            }
            _ if seat_states.iter().all(SeatState::is_closed) => self.stop(context.replica, EndReason::Abandoned, host),
            (Phase::Waiting, _) => frames::start_match(context, &mut self.tail, host),
            (Phase::Running, _) if self.tail.has_outcome_majority() => {
                self.stop(context.replica, EndReason::Completed, host)
            }
            (Phase::Running, _) if self.tail.get_frame_count() >= self.tail.get_settings().frame_limit => {
                self.stop(context.replica, EndReason::FrameLimit, host);
            }
            (Phase::Running, _) if self.tail.is_paused() => return self.advance_supervision(context, host),
            (Phase::Running, _) => {
                let deadline_us = self.frames.advance(context, &mut self.tail, host);
                if deadline_us.is_none() {
                    let may_have_silence =
                        self.tail.get_slot_kinds() != SlotKinds::default() || self.tail.has_queued_frames();
                    self.expiry_check = may_have_silence.then_some(ExpiryCheck { due_us: now_us, frame_us: now_us });
                }
                return deadline_us;
            }
        }
        None
    }

    /// Expires the absent seats whose window has passed, and plans another check if one passes before the next frame.
    fn expire_seats(&mut self, context: &mut SequencerContext, check: ExpiryCheck, host: &mut impl Host) {
        // A late check judges by its due time, because room time stops at the next frame.
        let ExpiryCheck { due_us, frame_us } = check;
        let queue_delay_us = host.get_client_queue_delay_us();
        let next_frame_us = frame_us + self.tail.get_settings().get_frame_time_us(1);
        let mut next_due_us = next_frame_us;
        for seats in self.tail.get_creation().seat_groups.clone() {
            let is_open = self.tail.get_group_state(seats).is_some_and(|state| !state.is_closed());
            if self.tail.has_all_frames() || !is_open || self.tail.get_silent_frame_count(seats) == 0 {
                continue;
            }
            let drift = self.clock_drift.get_or_insert_default();
            let excess_us = drift.take_excess_us(context.now_us, &self.tail, seats, context.replica, host);
            context.presence.discount_room_time(excess_us, &self.tail, seats);
            context.presence.extend_window(self.resumed_at, &self.tail, frame_us, seats);
            match context.presence.get_time_to_expiry_us(due_us, queue_delay_us, &self.tail, frame_us, seats) {
                0 => {
                    let is_appended = self.tail.propose(context.replica, Entry::Expired { seats }, host);
                    host.get_counters().expired_seat_total += u64::from(is_appended);
                }
                remaining_us => next_due_us = next_due_us.min(due_us + remaining_us),
            }
        }
        self.expiry_check = (next_due_us < next_frame_us).then_some(ExpiryCheck { due_us: next_due_us, frame_us });
    }

    /// Appends the entry after which no frame follows, unless the log has it.
    pub fn stop(&mut self, replica: &mut Replica, reason: EndReason, host: &mut impl Host) {
        match self.tail.get_frame_count() {
            _ if self.tail.has_all_frames() && reason == EndReason::Requested => {
                self.cancel_verdict_wait(replica, host)
            }
            _ if self.tail.has_all_frames() => {}
            0 => self.end(replica, reason, host),
            _ => {
                self.append_command_frame(replica, host);
                self.report_writer.log_samples(replica, &mut self.tail, self.frames.get_wait_meter(), host);
                if self.tail.propose(replica, Entry::Stopped(reason), host) {
                    self.report_writer.record_reconnects(&self.tail, host);
                }
            }
        }
    }

    fn end(&mut self, replica: &mut Replica, reason: EndReason, host: &mut impl Host) {
        let comparer =
            self.checksums.get_or_insert_with(|| ChecksumComparer::new(&self.tail, self.oldest_awaited_frame));
        let end = comparer.finish(reason, &self.tail);
        let end = End { last_agreed_frame: self.get_agreed_frame_count().checked_sub(1), ..end };
        self.propose_desync(replica, host);
        self.append_deferred_outcomes(replica, host);
        self.tail.propose(replica, Entry::Ended(end), host);
    }

    fn is_awaiting_checksums(&self) -> bool {
        (0..self.tail.get_seats().len()).any(|seat| self.is_awaiting_checksum(seat))
    }

    /// Returns whether `seat` has not sent its final checksums, unless it was absent for the whole timeout.
    pub fn is_awaiting_checksum(&self, seat: usize) -> bool {
        self.tail.get_seats().get(seat).is_some_and(|state| {
            state.status == SeatStatus::Claimed
                && self.tail.get_settings().get_frame_time_us(state.absent_frame_count) < FINAL_CHECKSUM_TIMEOUT_US
                && !self.checksums.as_ref().is_some_and(|comparer| comparer.has_final_batch(seat))
        })
    }

    /// Starts a running wait for the final checksums again, once in a term, so that it outlasts a transfer's delay.
    pub fn restart_checksum_timeout(&mut self, now_us: u64) {
        if let Some(deadline_us) = &mut self.checksum_deadline_us
            && !std::mem::replace(&mut self.has_restarted_checksum_timeout, true)
        {
            *deadline_us = now_us + FINAL_CHECKSUM_TIMEOUT_US;
        }
    }

    fn compare_checksums(
        &mut self,
        context: &mut SequencerContext,
        seats: SeatSet,
        batch: ChecksumBatch,
        host: &mut impl Host,
    ) {
        let comparer =
            self.checksums.get_or_insert_with(|| ChecksumComparer::new(&self.tail, self.oldest_awaited_frame));
        comparer.insert(seats, batch, &self.tail);
        match self.tail.get_stop_reason() {
            Some(reason) if !self.is_awaiting_checksums() && !self.tail.is_awaiting_verdict() => {
                self.end(context.replica, reason, host)
            }
            _ => self.propose_desync(context.replica, host),
        }
        if self.has_unsent_differences(context.replica) {
            self.send_checksum_handover(context.replica, host);
        }
        self.forward_reports(seats, batch.first_frame, context.replica, host);
    }

    /// Logs the differences in the frames that `seats` have reported, if those seats have just been closed.
    fn decide_checksums(&mut self, replica: &mut Replica, seats: SeatSet, host: &mut impl Host) {
        if !self.tail.has_ended() && self.tail.get_group_state(seats).is_some_and(SeatState::is_closed) {
            self.checksums.iter_mut().for_each(|comparer| comparer.decide_reports(seats, &self.tail));
            self.propose_desync(replica, host);
            self.send_checksum_handover(replica, host);
        }
    }

    fn propose_desync(&mut self, replica: &mut Replica, host: &mut impl Host) {
        if let Some(desync) = self.checksums.as_ref().and_then(|comparer| comparer.find_unlogged_desync(&self.tail)) {
            let is_first = self.tail.get_desync().is_none();
            let is_appended = self.tail.propose(replica, Entry::Desync(desync), host);
            host.get_counters().desync_total += u64::from(is_first && is_appended);
        }
    }
}
