//! The game's side of a session: which frames get a local input, and how far the game simulates.

use framelog_protocol::{FINAL_CHECKSUM_TIMEOUT_US, Feature, History, MAX_PAUSED_MS, RECONNECT_WINDOW_MS, SlotKind};

use super::{Lifecycle, Session};
use crate::config::MAX_INPUT_DELAY_FRAMES;
use crate::input_delay::ReceivedFrames;
use crate::rollback::StepLimits;
use crate::{AdvanceReport, Observer};

/// A longer interval between two `advance` calls means that the app was suspended.
const MAX_CALL_INTERVAL_US: u64 = 1_000_000;
/// A join fails after this long if servers report a pause that exceeds its timeout.
const NEGATIVE_ANSWER_TIMEOUT_US: u64 = 3_000_000;
/// Covers a failover and the jitter of the link.
const IDLE_MARGIN_US: u64 = 500_000;
/// A game that is further behind the received frames is catching up.
const CATCH_UP_THRESHOLD_US: u64 = 500_000;

impl Session {
    /// Runs the ticks that are due and queues their requests. It may be called at any rate.
    pub fn advance(&mut self, now_us: u64) -> AdvanceReport {
        self.advance_observed(now_us, &mut ())
    }

    pub fn advance_observed(&mut self, now_us: u64, observer: &mut impl Observer) -> AdvanceReport {
        if self.local_room.is_some() {
            return self.advance_local(now_us, observer);
        }
        self.check_timeout(now_us);
        self.presses.expire_presses(now_us, self.clock.get_tick_us());
        self.advance_snapshot_join(now_us, observer);
        let frame = self.rollback.get_frame();
        if self.lifecycle != Lifecycle::Active || !self.is_seated || self.is_awaiting_snapshot() {
            let confirmed_frame_count = self.rollback.get_confirmed_frame_count();
            return AdvanceReport { frame, confirmed_frame_count, ..AdvanceReport::default() };
        }

        let tick_count = if self.is_spectator() {
            self.playback.run_ticks(&self.settings, now_us)
        } else {
            self.clock.run_ticks(now_us)
        };
        let mut skipped_frame_count = 0;
        let received_count = self.log.get_frame_count();
        let target_frame = if self.is_spectator() {
            self.choose_spectator_target(tick_count)
        } else {
            if tick_count > 0 {
                skipped_frame_count = self.sample_inputs(observer);
                // The inputs of a group wait for its last one.
                if self.clock.get_tick_count() % self.clock.get_cadence().get_frames_per_datagram() < tick_count {
                    self.next_round_us = now_us;
                }
            }
            self.next_playback_us = now_us + self.clock.get_tick_us();
            let due_frame = self.choose_player_target(tick_count);
            if self.log.has_all_frames() { received_count } else { due_frame }
        };

        // The state at frame 0 may depend on the metadata in entry 0, so no request precedes that entry.
        if self.log.get_history().is_none() {
            return AdvanceReport { tick_count, skipped_frame_count, ..AdvanceReport::default() };
        }
        let confirmed_end = target_frame.min(frame.saturating_add(self.update_frame_limit(tick_count)));
        self.is_step_limited = confirmed_end < target_frame.min(received_count) || self.log.is_backlog_unknown();
        let has_backlog = self.is_step_limited || self.has_backlog();
        let limits = StepLimits {
            confirmed_end,
            predicted_end: if has_backlog { 0 } else { confirmed_end.min(self.get_prediction_limit()) },
            match_end: if self.log.has_all_frames() { received_count } else { self.settings.frame_limit },
            unsaved_end: if self.catch_up_budget.is_some() && self.is_catching_up() {
                confirmed_end.min(received_count)
            } else {
                0
            },
        };
        let report = self.rollback.step(&mut self.log.queue, &self.local_inputs, &mut self.presses, limits);
        self.clock.handle_missed_runs(self.rollback.take_missed_run_count());
        // No tick runs in the backend's pause.
        if self.settings.features.contains(Feature::Snapshots)
            && (tick_count > 0 || self.log.is_paused())
            && !has_backlog
            && report.frame >= target_frame.min(received_count)
        {
            self.outbox.get_or_insert_default().set_caught_up();
        }
        let has_game_finished = self.log.has_all_frames()
            && (report.confirmed_frame_count, report.frame) == (received_count, received_count);
        if has_game_finished && self.log.has_ended() {
            (self.lifecycle, self.next_round_us) = (Lifecycle::Ending, now_us);
        } else if has_game_finished && !self.rollback.has_requested_last_checksum() {
            self.rollback.request_last_checksum();
            self.next_round_us = now_us;
        }
        let is_frozen =
            tick_count > 0 && report.new_frame_count == 0 && report.frame < limits.match_end.min(target_frame);
        AdvanceReport { tick_count, skipped_frame_count, is_frozen, ..report }
    }

    /// Returns the share of a tick that has passed since the latest one at the latest `advance`, from 0 to 1. A game that
    /// renders faster than it ticks can draw that far between its previous and its current state.
    pub fn get_tick_phase(&self) -> f32 {
        let next_tick_us = match &self.local_room {
            Some(room) => room.find_next_tick_us(&self.settings),
            None if self.is_spectator() => Some(self.playback.get_next_tick_us(&self.settings)),
            None => self.clock.get_next_tick_us(),
        };
        let remaining_us = next_tick_us.map_or(0, |tick_us| tick_us.saturating_sub(self.now_us));
        (1.0 - remaining_us as f32 / self.clock.get_tick_us() as f32).max(0.0)
    }

    fn check_timeout(&mut self, now_us: u64) {
        // One long interval is a suspension. In a series of them the game is running, and the timeout must still end.
        let is_suspended = now_us.saturating_sub(self.now_us) > MAX_CALL_INTERVAL_US;
        if !is_suspended || self.was_suspended {
            self.stalled_us += now_us.saturating_sub(self.stall_check_us).min(MAX_CALL_INTERVAL_US);
        }
        self.now_us = self.now_us.max(now_us);
        (self.stall_check_us, self.was_suspended) = (self.stall_check_us.max(now_us), is_suspended);
        if self.stalled_us < NEGATIVE_ANSWER_TIMEOUT_US.min(u64::from(self.config.pause_timeout_ms) * 1000)
            || self.lifecycle != Lifecycle::Active
            || self.log.has_ended()
        {
            return;
        }
        // The pause may have begun before this session, as it has for a relaunched app.
        let reported_us = u64::from(self.connections.get_reported_unavailable_s()) * 1_000_000;
        let paused_us = self.stalled_us.max(reported_us);
        let timeout_ms = self.get_pause_timeout_ms().saturating_add(self.get_remaining_backend_pause_ms());
        if paused_us >= (u64::from(timeout_ms) * 1000).max(self.get_max_idle_us()) {
            self.lifecycle = Lifecycle::Failed(self.connections.explain_timeout(timeout_ms));
        }
    }

    pub(super) fn get_pause_timeout_ms(&self) -> u32 {
        // A player cannot tell its own outage from a pause, and must not give up a seat that the room still keeps.
        let extension_ms = self.settings.reconnect_window_ms.saturating_sub(RECONNECT_WINDOW_MS);
        self.config.pause_timeout_ms.saturating_add(extension_ms)
    }

    /// Returns for how long the backend's pause at the end of the received log can still last. No seat expires meanwhile.
    fn get_remaining_backend_pause_ms(&self) -> u32 {
        let supervision = self.log.get_history().and_then(History::get_supervision).filter(|_| self.log.is_paused());
        supervision.map_or(0, |state| MAX_PAUSED_MS.saturating_sub(state.paused_ms))
    }

    /// Returns for how long a healthy room may send no entry.
    fn get_max_idle_us(&self) -> u64 {
        let idle_us = match self.log.has_all_frames() {
            true => FINAL_CHECKSUM_TIMEOUT_US,
            false => self.settings.get_round_us() + u64::from(self.settings.max_wait_ms) * 1000,
        };
        idle_us + IDLE_MARGIN_US
    }

    /// Binds the current input to the frames that are due, and returns the number of frames skipped.
    fn sample_inputs(&mut self, observer: &mut impl Observer) -> u32 {
        let received_count = self.log.get_frame_count();
        let due_end = self.clock.get_tick_count();
        // The backlog counts entries of every kind, but never has a frame that is not due.
        let available_length = self.log.get_available_length();
        self.other_entry_count = self.other_entry_count.max(available_length.saturating_sub(due_end));
        let max_frame_count = received_count.saturating_add(self.log.get_backlog_count());
        let room_frame_count =
            available_length.saturating_sub(self.other_entry_count).clamp(received_count, max_frame_count);
        let unused_delay_frames = MAX_INPUT_DELAY_FRAMES - self.input_delay.get_frames();
        let queue_end = room_frame_count.saturating_add(self.local_inputs.get_capacity_frames() - unused_delay_frames);
        // The room may be paused, and its schedule rebased afterwards, so inputs must not run further ahead.
        if due_end > queue_end || self.log.has_all_frames() {
            return 0;
        }
        let was_playing = self.local_inputs.get_next_frame() > 0;
        let skipped_count = self
            .local_inputs
            .skip_to(received_count.max(due_end.saturating_sub(self.local_inputs.get_capacity_frames())));
        self.presses.sample_until(&mut self.local_inputs, due_end.min(self.settings.frame_limit), observer);
        if was_playing { skipped_count } else { 0 }
    }

    fn choose_player_target(&mut self, tick_count: u32) -> u32 {
        let received_count = self.log.get_frame_count();
        let due_frame = self.clock.get_due_frame().max(received_count);
        // The depth of a catch-up says nothing about the link's latency.
        if !self.has_backlog() {
            let (seats, max_count) =
                (self.local_inputs.get_seats(), self.clock.get_cadence().get_deferrable_frame_count());
            let count_deferred_frames = || self.log.queue.count_predictable_frames(seats, max_count);
            let is_late = |history: &History| {
                (0..self.settings.seat_count).any(|seat| history.get_slot_kinds().get(seat) == SlotKind::Late)
            };
            let received =
                ReceivedFrames { count: received_count, has_late_slot: self.log.get_history().is_some_and(is_late) };
            self.input_delay.handle_advance(tick_count, due_frame, received, count_deferred_frames);
            self.apply_input_delay();
        }
        due_frame.saturating_sub(self.input_delay.get_frames())
    }

    /// The ticks of a long pause sample no inputs, and a new schedule repeats them. A game that had predicted their
    /// frames would stand still meanwhile.
    fn get_prediction_limit(&self) -> u32 {
        let sampled_frame = self.local_inputs.get_next_frame().max(self.log.get_frame_count());
        if self.is_spectator() || sampled_frame >= self.settings.frame_limit {
            return u32::MAX;
        }
        sampled_frame.saturating_sub(self.input_delay.get_frames())
    }

    fn choose_spectator_target(&mut self, tick_count: u32) -> u32 {
        let (frame, received_count) = (self.rollback.get_frame(), self.log.get_frame_count());
        if self.is_catching_up() || self.is_step_limited {
            return received_count;
        }
        frame + self.playback.choose_frame_count(&self.settings, self.now_us, tick_count, received_count - frame)
    }

    pub(super) fn is_catching_up(&self) -> bool {
        let pending_count = self.log.get_frame_count() - self.rollback.get_confirmed_frame_count();
        let threshold_count = self.settings.count_frames(CATCH_UP_THRESHOLD_US) + 1 + self.input_delay.get_frames();
        pending_count.saturating_add(self.log.get_backlog_count()) > threshold_count
            || self.log.is_backlog_unknown()
            || self.is_awaiting_snapshot()
    }

    /// Returns when `advance` next has a tick to run or confirmed frames to hand over.
    pub(super) fn get_next_step_us(&self) -> u64 {
        if !self.is_seated || self.is_awaiting_snapshot() {
            return u64::MAX;
        }
        let has_pending_frames = self.log.get_frame_count() > self.rollback.get_confirmed_frame_count();
        let playback_us = if has_pending_frames || self.log.has_ended() { self.next_playback_us } else { u64::MAX };
        let probe_us = self.clock.get_pace_probe_us().unwrap_or(u64::MAX);
        match self.clock.get_next_tick_us().map(|tick_us| tick_us.min(probe_us)) {
            // A stretched tick is waited for, but not one that a rebased schedule has postponed.
            Some(tick_us) if !self.is_spectator() => tick_us.min(playback_us.saturating_add(self.clock.get_tick_us())),
            _ if self.is_spectator() && self.log.get_frame_count() > 0 => {
                self.playback.get_next_tick_us(&self.settings)
            }
            _ => playback_us,
        }
    }
}
