//! Time sync on arrival: the session ticks so that its inputs reach the server just before their frames are due.
//!
//! The *origin* is the client time of tick 0. Each [`Timing`] yields the origin at which one datagram would have
//! arrived exactly on time. The latest recent origin belongs to the fastest datagram, and so to the path's base delay.
//! The clock aims earlier than that by a margin which covers most of this client's own jitter, and it stretches or
//! shortens its ticks to get there. See `journal/time-sync.md`.

use framelog_protocol::{RoomSettings, Timing};

/// The base delay is the lowest of the current and the previous period.
const BASE_PERIOD_US: i64 = 300_000;
const MIN_SAMPLES_PER_PERIOD: u32 = 3;
/// The share of datagrams, in percent, that the margin covers.
const MARGIN_PERCENTILE: i64 = 90;
const MIN_MARGIN_US: i64 = 1000;
const INITIAL_MARGIN_US: i64 = 3000;
/// The share of downstream delays, in percent, that the wait tolerance allows for.
const LATENCY_PERCENTILE: i64 = 90;
/// The time from closing a frame to committing it, which the wait tolerance allows for.
const COMMIT_ALLOWANCE_US: i64 = 4000;
/// The clock does not slow down for a smaller error. Noise therefore never costs a tick.
const SLOWDOWN_DEADBAND_US: i64 = 1500;
/// A tick is shortened or stretched by at most its length divided by this.
const MAX_SLEW_DIVISOR: i64 = 10;
/// A clock that is further behind or ahead than this steps instead of slewing.
const MAX_SLEW_BEHIND_US: i64 = 40_000;
const MAX_SLEW_AHEAD_US: i64 = 300_000;
/// A delay that exceeds the whole round trip by this much means that one of the two clocks stepped.
const CLOCK_STEP_THRESHOLD_US: i64 = 10_000;

/// Tracks a percentile of a stream in constant space, by steps proportional to the estimate.
#[derive(Clone, Copy, Debug)]
struct PercentileEstimate(i64);

impl PercentileEstimate {
    fn update(&mut self, sample_us: i64, percentile: i64) {
        let step_us = (self.0 / 12).max(300);
        self.0 += if sample_us > self.0 { step_us * percentile / 100 } else { step_us * (percentile - 100) / 100 };
        self.0 = self.0.max(0);
    }
}

/// The highest sample of the last one to two periods.
#[derive(Clone, Copy, Debug)]
struct WindowedMaximum {
    current: i64,
    previous: i64,
    period_end_us: i64,
    sample_count: u32,
}

impl WindowedMaximum {
    fn new(now_us: i64, sample: i64) -> Self {
        Self { current: sample, previous: sample, period_end_us: now_us + BASE_PERIOD_US, sample_count: 1 }
    }

    fn update(&mut self, now_us: i64, sample: i64) {
        if now_us >= self.period_end_us && self.sample_count >= MIN_SAMPLES_PER_PERIOD {
            *self = Self { previous: self.current, ..Self::new(now_us, sample) };
        } else {
            self.current = self.current.max(sample);
            self.sample_count += 1;
        }
    }

    fn get(&self) -> i64 {
        self.current.max(self.previous)
    }
}

/// What is known about one schedule of the room.
#[derive(Clone, Copy, Debug)]
struct Schedule {
    id: u8,
    origin_us: i64,
    base_origin_us: WindowedMaximum,
    /// The negated client time at which a datagram sent at room time 0 arrives.
    base_receipt_us: WindowedMaximum,
}

#[derive(Debug)]
pub(crate) struct TickClock {
    settings: RoomSettings,
    tick_us: i64,
    schedule: Option<Schedule>,
    /// The number of ticks that have run. It never decreases.
    tick_count: u32,
    margin_us: PercentileEstimate,
    downlink_jitter_us: PercentileEstimate,
    smoothed_rtt_us: Option<i64>,
    previous_call_us: i64,
}

impl TickClock {
    pub fn new(settings: RoomSettings) -> Self {
        Self {
            settings,
            tick_us: settings.get_frame_time_us(1) as i64,
            schedule: None,
            tick_count: 0,
            margin_us: PercentileEstimate(INITIAL_MARGIN_US),
            downlink_jitter_us: PercentileEstimate(INITIAL_MARGIN_US),
            smoothed_rtt_us: None,
            previous_call_us: 0,
        }
    }

    pub fn get_tick_us(&self) -> u64 {
        self.tick_us as u64
    }

    pub fn get_tick_count(&self) -> u32 {
        self.tick_count
    }

    pub fn get_rtt_us(&self) -> Option<u64> {
        self.smoothed_rtt_us.map(|rtt_us| rtt_us as u64)
    }

    pub fn get_margin_us(&self) -> u64 {
        (self.margin_us.0 + MIN_MARGIN_US) as u64
    }

    /// Returns when the next tick is due, once the room's schedule is known.
    pub fn get_next_tick_us(&self) -> Option<u64> {
        let origin_us = self.schedule.as_ref()?.origin_us;
        Some((origin_us + self.settings.get_frame_time_us(self.tick_count) as i64).max(0) as u64)
    }

    /// Returns how long after its due time a frame can close before it is `budget_frames` old on receipt.
    pub fn get_wait_tolerance_us(&self, budget_frames: u32) -> u64 {
        let Some(schedule) = &self.schedule else { return 0 };
        let latency_us = -schedule.base_receipt_us.get() - schedule.origin_us + self.downlink_jitter_us.0;
        (i64::from(budget_frames) * self.tick_us - latency_us - COMMIT_ALLOWANCE_US).max(0) as u64
    }

    /// Takes the server's report on a datagram whose oldest new input was due to be sent at `scheduled_us`. Measuring
    /// from then, not from the actual send, makes a game that renders slowly run ahead by its frame time.
    pub fn handle_timing(&mut self, now_us: u64, scheduled_us: u64, timing: &Timing) {
        let now_us = now_us as i64;
        let arrival_us = timing.arrival_room_time_us.clamp(-(1 << 50), 1 << 50);
        let rtt_us = (now_us - scheduled_us as i64 - timing.hold_time_us as i64).max(0);
        let origin_us = scheduled_us as i64 - arrival_us;
        let receipt_us = -(origin_us + rtt_us);
        self.smoothed_rtt_us =
            Some(self.smoothed_rtt_us.map_or(rtt_us, |smoothed| smoothed + (rtt_us - smoothed) / 16));
        let margin_us = self.get_margin_us() as i64;

        if let Some(schedule) = &mut self.schedule
            && schedule.id == timing.schedule_id
            && schedule.base_origin_us.get() - origin_us <= rtt_us + CLOCK_STEP_THRESHOLD_US
        {
            schedule.base_origin_us.update(now_us, origin_us);
            schedule.base_receipt_us.update(now_us, receipt_us);
            self.margin_us.update(schedule.base_origin_us.get() - origin_us, MARGIN_PERCENTILE);
            self.downlink_jitter_us.update(schedule.base_receipt_us.get() - receipt_us, LATENCY_PERCENTILE);
            if self.tick_count == 0 {
                schedule.origin_us = schedule.base_origin_us.get() - margin_us;
            }
        } else {
            self.schedule = Some(Schedule {
                id: timing.schedule_id,
                origin_us: origin_us - margin_us,
                base_origin_us: WindowedMaximum::new(now_us, origin_us),
                base_receipt_us: WindowedMaximum::new(now_us, receipt_us),
            });
        }
    }

    /// Runs the ticks that are due, and returns their number.
    pub fn run_ticks(&mut self, now_us: u64) -> u32 {
        let now_us = now_us as i64;
        let call_interval_us = now_us - std::mem::replace(&mut self.previous_call_us, now_us);
        let margin_us = self.get_margin_us() as i64;
        let Some(schedule) = &mut self.schedule else { return 0 };

        // A game that renders at the tick rate would alternate between 0 and 2 ticks whenever its frames fall on the
        // tick boundary. It may run one tick slightly early instead.
        let is_rendering_at_tick_rate = (call_interval_us - self.tick_us).abs() < self.tick_us / 8;
        let early_us = if is_rendering_at_tick_rate { self.tick_us / 4 } else { 0 };
        let room_time_us = now_us - schedule.origin_us;
        if room_time_us + early_us < self.settings.get_frame_time_us(self.tick_count) as i64 {
            return 0;
        }
        let due_count = self.settings.count_frames(room_time_us.max(0) as u64).saturating_add(1);
        let tick_count = due_count.saturating_sub(self.tick_count).max(1);
        self.tick_count = self.tick_count.saturating_add(tick_count);

        let error_us = schedule.base_origin_us.get() - margin_us - schedule.origin_us;
        let max_slew_us = i64::from(tick_count) * self.tick_us / MAX_SLEW_DIVISOR;
        schedule.origin_us += match error_us {
            _ if !(-MAX_SLEW_BEHIND_US..=MAX_SLEW_AHEAD_US).contains(&error_us) => error_us,
            ..0 => (error_us / 4).max(-max_slew_us),
            _ => ((error_us - SLOWDOWN_DEADBAND_US).max(0) * i64::from(tick_count.min(16)) / 32).min(max_slew_us),
        };
        tick_count
    }
}
