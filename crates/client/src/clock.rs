//! Time sync on arrival: the session ticks so that its inputs reach the server just before their frames are due.
//!
//! Tick `f` samples the input of frame `f`, and the *origin* is the client time of tick 0. Each [`Timing`] yields the
//! origin at which one datagram would have arrived exactly on time. The latest recent origin belongs to the fastest
//! datagram, and so to the path's base delay. The clock aims earlier than that by a margin which covers most of this
//! client's own jitter. It moves earlier quickly, because a late input holds up the room, and later reluctantly,
//! because every tick's worth of slowing is a frame that the player does not get. See `journal/netcode/time-sync.md`.

use framelog_protocol::{Cadence, RoomSettings, Timing};

use crate::estimators::{MissedRunMargin, OFFSET_TICK_US, PercentileEstimate, RenderPace, WindowedMaximum};
use crate::pacing::TickPacer;

/// The share of datagrams, in percent, that the margin covers.
const MARGIN_PERCENTILE: i64 = 96;
const MIN_MARGIN_US: i64 = 1000;
/// Beyond this, the server's wait covers jitter more cheaply than a margin that every frame pays for.
const MAX_JITTER_MARGIN_US: i64 = 25_000;
/// The part of the prediction window that is kept for waits on roommates.
const SLACK_RESERVE_US: i64 = 50_000;
/// The margin takes at most this share, in percent, of the part of the prediction window that is then still free.
const MAX_MARGIN_SLACK_PERCENT: i64 = 70;
/// Even without such slack, the margin keeps this share of its size.
const MIN_MARGIN_PERCENT: i64 = 40;
/// The share of downstream delays, in percent, that the wait tolerance allows for.
const LATENCY_PERCENTILE: i64 = 90;
/// The time from closing a frame to committing it, which the wait tolerance allows for.
const COMMIT_MARGIN_US: i64 = 4000;
/// This many consecutive datagrams, each delayed by this share of the margin, are a slower route and not jitter.
const ROUTE_CHANGE_MARGIN_PERCENT: i64 = 120;
const ROUTE_CHANGE_TICK_COUNT: u32 = 10;
/// At least this many of them must have been reported.
const MIN_ROUTE_CHANGE_SAMPLE_COUNT: u32 = 7;
/// The clock does not slow down for an error below this plus a share of its lead.
const SLOWDOWN_DEADBAND_US: i64 = 1000;
const DEADBAND_LEAD_PERCENT: i64 = 50;
/// Each tick removes this fraction of an error.
const SPEEDUP_DIVISOR: i64 = 3;
const SLOWDOWN_DIVISOR: i64 = 64;
/// A tick is shortened or stretched by at most its length divided by this.
const MAX_SLEW_DIVISOR: i64 = 5;
/// A clock that is further behind than this steps instead of slewing.
const MAX_SLEW_BEHIND_US: i64 = 40_000;
/// A clock that is further ahead than this runs at half speed.
const MAX_SLEW_AHEAD_US: i64 = 300_000;
/// A delay that exceeds the whole round trip by this much means that one of the two clocks stepped.
const CLOCK_STEP_THRESHOLD_US: i64 = 10_000;
/// A leader that shrinks its groups too early fills its queues again within this time. If its overload then ends, the
/// groups do not change again, so the estimates are reset once more after this delay.
const SECOND_RESET_DELAY_US: u64 = 2_000_000;

/// A room that waits this long takes the inputs of a slow game until the ticks have shown its pace.
const MAX_RENDER_INTERVAL_MS: u32 = 100;
/// Shorter than a rendered frame that is long enough to make an input late.
const PACE_PROBE_INTERVAL_US: u64 = 10_000;

/// The part of the render lead that the game simulates. See [`TickClock::get_due_frame`].
const SIMULATED_LEAD_FRAMES: i64 = 1;

/// What is known about one schedule of the room.
#[derive(Clone, Copy, Debug)]
struct Schedule {
    id: u8,
    origin_us: i64,
    base_origin_us: WindowedMaximum,
    /// The negated client time at which a datagram sent at room time 0 arrives.
    base_receipt_us: WindowedMaximum,
    late_run: Option<LateRun>,
    /// The send time of the latest datagram that was reported.
    sampled_sent_us: i64,
}

/// Consecutive datagrams with a similar, high delay.
#[derive(Clone, Copy, Debug)]
struct LateRun {
    sample_count: u32,
    tick_count: u32,
    first_origin_us: i64,
    latest_origin_us: i64,
}

impl Schedule {
    /// Adopts a higher base delay before the old one leaves its window. Falling delays are a queue that drains.
    fn detect_route_change(&mut self, now_us: i64, origin_us: i64, margin_us: i64, tick_count: u32) {
        if self.base_origin_us.get() - origin_us <= margin_us * ROUTE_CHANGE_MARGIN_PERCENT / 100 {
            self.late_run = None;
            return;
        }
        self.late_run.take_if(|run| origin_us > run.first_origin_us + margin_us / 2);
        let run = self.late_run.get_or_insert(LateRun {
            sample_count: 0,
            tick_count: 0,
            first_origin_us: origin_us,
            latest_origin_us: origin_us,
        });
        run.sample_count += 1;
        run.tick_count += tick_count;
        run.latest_origin_us = run.latest_origin_us.max(origin_us);
        if let Some(run) = self.late_run.take_if(|run| {
            run.tick_count >= ROUTE_CHANGE_TICK_COUNT && run.sample_count >= MIN_ROUTE_CHANGE_SAMPLE_COUNT
        }) {
            self.base_origin_us = WindowedMaximum::new(now_us, run.latest_origin_us);
        }
    }

    fn get_base_rtt_us(&self) -> i64 {
        -self.base_receipt_us.get() - self.base_origin_us.get()
    }
}

#[derive(Debug)]
pub(crate) struct TickClock {
    settings: RoomSettings,
    tick_us: i64,
    /// How old an input may be when its frame is confirmed, without a freeze.
    latency_limit_us: i64,
    schedule: Option<Schedule>,
    tick_count: u32,
    uplink_jitter_us: PercentileEstimate,
    downlink_jitter_us: PercentileEstimate,
    missed_run_margin_us: MissedRunMargin,
    /// The room time at which the jitter estimates and `missed_run_margin_us` are reset again, after groups shrank.
    second_reset_us: Option<u64>,
    render_pace: RenderPace,
    pace_probe_us: Option<u64>,
    pacer: TickPacer,
    /// The render lead in whole ticks, with hysteresis.
    lead_frames: i64,
    /// How many of the latest ticks the game does not simulate yet.
    deferred_count: u32,
}

impl TickClock {
    /// `latency_limit_frames` is the prediction window plus the input delay.
    pub fn new(settings: RoomSettings, latency_limit_frames: u32) -> Self {
        Self {
            settings,
            tick_us: settings.get_frame_time_us(1) as i64,
            latency_limit_us: settings.get_frame_time_us(latency_limit_frames) as i64,
            schedule: None,
            tick_count: 0,
            uplink_jitter_us: PercentileEstimate::default(),
            downlink_jitter_us: PercentileEstimate::default(),
            missed_run_margin_us: MissedRunMargin::default(),
            second_reset_us: None,
            render_pace: RenderPace::default(),
            pace_probe_us: None,
            pacer: TickPacer::default(),
            lead_frames: 0,
            deferred_count: 0,
        }
    }

    pub fn get_tick_us(&self) -> u64 {
        self.tick_us as u64
    }

    pub fn get_tick_count(&self) -> u32 {
        self.tick_count
    }

    /// Returns the frame that a game without input delay simulates up to. A slow game samples inputs a whole rendered
    /// frame ahead. If it also predicted those frames, each long step would deepen the next rollback, and so lengthen
    /// the next step. It always simulates the first frame that has its newest input.
    pub fn get_due_frame(&self) -> u32 {
        self.tick_count.saturating_sub(self.deferred_count)
    }

    pub fn set_latency_limit(&mut self, latency_limit_frames: u32) {
        self.latency_limit_us = self.settings.get_frame_time_us(latency_limit_frames) as i64;
    }

    /// Takes in how many frames are due together, which is more than the room's setting while its leader is overloaded.
    pub fn set_frames_per_datagram(&mut self, frame_count: u32) {
        let has_shrunk = frame_count < std::mem::replace(&mut self.settings.frames_per_datagram, frame_count);
        let now_us = self.settings.get_frame_time_us(self.tick_count);
        if has_shrunk {
            self.second_reset_us = Some(now_us + SECOND_RESET_DELAY_US);
        }
        if has_shrunk || self.second_reset_us.take_if(|reset_us| *reset_us <= now_us).is_some() {
            // They have measured the leader's queues, and would take a minute to forget them.
            (self.uplink_jitter_us, self.downlink_jitter_us, self.missed_run_margin_us) = Default::default();
        }
    }

    /// Returns how much earlier than the fastest datagram needs an input is sent.
    pub fn get_margin_us(&self) -> i64 {
        let base_rtt_us = self.schedule.as_ref().map_or(0, Schedule::get_base_rtt_us);
        let slack_us = (self.latency_limit_us - base_rtt_us - self.downlink_jitter_us.get()).max(0);
        let jitter_us = self.uplink_jitter_us.get();
        let max_us = jitter_us.min(MAX_JITTER_MARGIN_US).max(self.missed_run_margin_us.get());
        let min_us = (jitter_us * MIN_MARGIN_PERCENT / 100).min(MAX_JITTER_MARGIN_US);
        MIN_MARGIN_US + ((slack_us - SLACK_RESERVE_US) * MAX_MARGIN_SLACK_PERCENT / 100).clamp(min_us, max_us)
    }

    /// Notes that `run_count` runs of local inputs were confirmed as missed.
    pub fn handle_missed_runs(&mut self, run_count: u32) {
        self.missed_run_margin_us.add_runs(run_count);
    }

    /// Returns when the next tick is due, once the room's schedule is known.
    pub fn get_next_tick_us(&self) -> Option<u64> {
        let origin_us = self.schedule.as_ref()?.origin_us;
        Some((origin_us + self.settings.get_frame_time_us(self.tick_count) as i64).max(0) as u64)
    }

    /// Returns how long after its due time a frame can close without freezing this client.
    pub fn get_wait_tolerance_us(&self) -> u64 {
        let Some(schedule) = &self.schedule else { return 0 };
        let latency_us = -schedule.base_receipt_us.get() - schedule.origin_us + self.downlink_jitter_us.get();
        let pairing_us = i64::from(self.settings.frames_per_datagram - 1) * self.tick_us;
        (self.latency_limit_us - latency_us - pairing_us - COMMIT_MARGIN_US).max(0) as u64
    }

    pub fn get_wait_tolerance_2ms(&self) -> u8 {
        u8::try_from(self.get_wait_tolerance_us() / 2000).unwrap_or(u8::MAX)
    }

    pub fn get_cadence(&self) -> Cadence {
        Cadence::new(&self.settings, self.get_wait_tolerance_2ms())
    }

    /// Takes the server's report on the datagram sent at `sent_us`. On a new schedule the ticks continue from
    /// `next_input_frame`, because those that ran during a pause sampled no inputs. A leader whose clock was frozen
    /// reports such a step under the old schedule's id. Returns whether the schedule is new.
    pub fn handle_timing(&mut self, now_us: u64, sent_us: u64, timing: &Timing, next_input_frame: u32) -> bool {
        let (now_us, sent_us) = (now_us as i64, sent_us as i64);
        let rtt_us = (now_us - sent_us - timing.hold_time_us as i64).max(0);
        let origin_us = sent_us - timing.arrival_room_time_us.clamp(-(1 << 50), 1 << 50);
        let receipt_us = -(origin_us + rtt_us);
        let margin_us = self.get_margin_us();
        let cadence = self.get_cadence();
        let max_interval_us = (cadence.get_timing_interval_us() + cadence.get_downstream_interval_us()) as i64;

        let Some(schedule) = self.schedule.as_mut().filter(|schedule| {
            schedule.id == timing.schedule_id
                && (-MAX_SLEW_AHEAD_US..=rtt_us + CLOCK_STEP_THRESHOLD_US)
                    .contains(&(schedule.base_origin_us.get() - origin_us))
        }) else {
            self.tick_count = self.tick_count.min(next_input_frame);
            let target_origin_us = origin_us - margin_us - self.render_pace.get_lead_us();
            // The game may have predicted much further into a pause than the room has caught up. It must not wait.
            let current_origin_us = now_us - self.settings.get_frame_time_us(self.tick_count) as i64;
            let is_far_ahead = self.tick_count > 0 && target_origin_us - current_origin_us > MAX_SLEW_AHEAD_US;
            self.schedule = Some(Schedule {
                id: timing.schedule_id,
                origin_us: if is_far_ahead { current_origin_us } else { target_origin_us },
                base_origin_us: WindowedMaximum::new(now_us, origin_us),
                base_receipt_us: WindowedMaximum::new(now_us, receipt_us),
                late_run: None,
                sampled_sent_us: sent_us,
            });
            return true;
        };
        let interval_us = sent_us - std::mem::replace(&mut schedule.sampled_sent_us, sent_us);
        if interval_us == 0 {
            return false;
        }
        schedule.base_origin_us.update(now_us, origin_us);
        schedule.base_receipt_us.update(now_us, receipt_us);
        let excess_us = schedule.base_origin_us.get() - origin_us;
        // A report also stands for the ticks of deferred frames, so that fewer datagrams do not slow the estimates.
        let tick_count = ((interval_us.min(max_interval_us) + self.tick_us / 2) / self.tick_us).max(1) as u32;
        schedule.detect_route_change(now_us, origin_us, margin_us, tick_count);
        for _ in 0..tick_count {
            self.uplink_jitter_us.update(excess_us, MARGIN_PERCENTILE);
            self.downlink_jitter_us.update(schedule.base_receipt_us.get() - receipt_us, LATENCY_PERCENTILE);
        }
        if self.tick_count == 0 {
            schedule.origin_us = schedule.base_origin_us.get() - margin_us - self.render_pace.get_lead_us();
        }
        false
    }

    /// Stops the ticks until the next [`Self::handle_timing`].
    pub fn clear_schedule(&mut self) {
        self.schedule = None;
    }

    /// Returns a deadline before the first tick, which only shows whether the game meets deadlines.
    pub fn get_pace_probe_us(&self) -> Option<u64> {
        self.pace_probe_us.filter(|_| self.tick_count == 0 && self.schedule.is_some())
    }

    fn probe_pace(&mut self, now_us: u64) {
        if self.tick_count == 0
            && self.settings.max_wait_ms < MAX_RENDER_INTERVAL_MS
            && self.schedule.is_some()
            && self.pace_probe_us <= Some(now_us)
            && let Some(due_us) = self.pace_probe_us.replace(now_us + PACE_PROBE_INTERVAL_US)
        {
            let interval_us = (now_us + PACE_PROBE_INTERVAL_US - due_us).min(u64::from(MAX_RENDER_INTERVAL_MS) * 1000);
            self.render_pace.initialize_interval(interval_us as i64);
            self.render_pace.handle_deadline(now_us as i64, (now_us - due_us) as i64, i64::MAX);
        }
    }

    /// Runs the ticks that are due, and returns their number.
    pub fn run_ticks(&mut self, now_us: u64) -> u32 {
        self.probe_pace(now_us);
        let now_us = now_us as i64;
        self.render_pace.handle_call(now_us);
        let lead_us = self.get_margin_us() + self.render_pace.get_lead_us();
        let Some(schedule) = &mut self.schedule else { return 0 };

        let tick_count = self.pacer.take_due_ticks(&self.settings, now_us, schedule.origin_us, self.tick_count);
        if tick_count == 0 {
            return 0;
        }
        let lateness_us = now_us - schedule.origin_us - self.settings.get_frame_time_us(self.tick_count) as i64;
        self.tick_count = self.tick_count.saturating_add(tick_count);
        self.missed_run_margin_us.apply_decay(i64::from(tick_count) * self.tick_us);
        self.render_pace.handle_deadline(now_us, lateness_us, i64::from(tick_count) * self.tick_us.max(OFFSET_TICK_US));
        let count_lead_frames = |tolerance_us| (self.render_pace.get_lead_us() + tolerance_us) / self.tick_us;
        self.lead_frames =
            self.lead_frames.clamp(count_lead_frames(self.tick_us / 8), count_lead_frames(self.tick_us / 2));
        self.deferred_count = (self.lead_frames - SIMULATED_LEAD_FRAMES).clamp(0, i64::from(tick_count) - 1) as u32;

        let error_us = schedule.base_origin_us.get() - lead_us - schedule.origin_us;
        let excess_lead_us = (error_us - SLOWDOWN_DEADBAND_US - lead_us * DEADBAND_LEAD_PERCENT / 100).max(0);
        let max_slew_us = i64::from(tick_count) * self.tick_us / MAX_SLEW_DIVISOR;
        schedule.origin_us += match error_us {
            _ if error_us < -MAX_SLEW_BEHIND_US => error_us,
            _ if error_us > MAX_SLEW_AHEAD_US => error_us.min(i64::from(tick_count) * self.tick_us),
            ..0 => (error_us / SPEEDUP_DIVISOR).max(-max_slew_us),
            _ => (excess_lead_us * i64::from(tick_count).min(SLOWDOWN_DIVISOR) / SLOWDOWN_DIVISOR).min(max_slew_us),
        };
        tick_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimates_are_reset_once_more_after_the_groups_shrink() {
        let settings = RoomSettings::new(4, 60, 8);
        let mut clock = TickClock::new(settings, 30);
        let initial_margin_us = clock.get_margin_us();
        clock.set_frames_per_datagram(2);
        clock.set_frames_per_datagram(1);

        for (tick_count, is_reset_expected) in [(119, false), (120, true), (600, false)] {
            clock.handle_missed_runs(5);
            clock.tick_count = tick_count;
            clock.set_frames_per_datagram(1);
            assert_eq!(clock.get_margin_us() == initial_margin_us, is_reset_expected, "tick_count {tick_count}");
        }
    }
}
