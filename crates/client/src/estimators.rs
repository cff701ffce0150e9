//! Constant-space statistics for the tick clock. All values are microseconds.

/// A percentile estimate moves by its own value divided by a divisor that grows with the sample count, between these.
const MIN_STEP_DIVISOR: i64 = 4;
const MAX_STEP_DIVISOR: i64 = 64;
/// Keeps an estimate near zero moving.
const STEP_FLOOR_US: i64 = 4000;
const INITIAL_JITTER_US: i64 = 1000;
const MAXIMUM_PERIOD_US: i64 = 1_000_000;
const MIN_SAMPLES_PER_PERIOD: u32 = 3;
/// A game is paced by rendering if its calls miss the ticks by more than the first value on average. It stops being
/// so once they have met the ticks within the second value for `RENDER_PACE_EXPIRY_US`.
const RENDER_OFFSET_THRESHOLD_US: i64 = 2000;
const DEADLINE_OFFSET_THRESHOLD_US: i64 = 1000;
const RENDER_PACE_EXPIRY_US: i64 = 5_000_000;
/// The average offset covers about this many ticks, each of at most `OFFSET_TICK_US`.
const OFFSET_TICK_COUNT: i64 = 24;
pub(crate) const OFFSET_TICK_US: i64 = 16_666;
/// Each run of missed inputs adds this much margin, which then falls by the elapsed time over the divisor.
const MARGIN_PER_MISSED_RUN_US: i64 = 6000;
const MISSED_RUN_DECAY_DIVISOR: i64 = 2000;
const MAX_MISSED_RUN_MARGIN_US: i64 = 75_000;

/// Tracks a percentile of a stream by small steps toward each sample.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PercentileEstimate {
    value_us: i64,
    sample_count: i64,
}

impl Default for PercentileEstimate {
    fn default() -> Self {
        Self { value_us: INITIAL_JITTER_US, sample_count: 0 }
    }
}

impl PercentileEstimate {
    pub fn get(&self) -> i64 {
        self.value_us
    }

    pub fn update(&mut self, sample_us: i64, percentile: i64) {
        self.sample_count += 1;
        let step_us =
            (self.value_us + STEP_FLOOR_US) / (self.sample_count / 8).clamp(MIN_STEP_DIVISOR, MAX_STEP_DIVISOR);
        let weight = if sample_us > self.value_us { percentile } else { percentile - 100 };
        self.value_us = (self.value_us + step_us * weight / 100).max(0);
    }
}

/// The margin that a link needs if its inputs are missed often. The jitter estimate is too low for such a link, because
/// the server reports only the newest, least delayed datagram of a burst. See
/// `journal/netcode/margin-from-missed-inputs.md`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MissedRunMargin {
    value_us: i64,
}

impl Default for MissedRunMargin {
    /// The minimum is one step below zero, so that a single outage adds no margin.
    fn default() -> Self {
        Self { value_us: -MARGIN_PER_MISSED_RUN_US }
    }
}

impl MissedRunMargin {
    pub fn get(&self) -> i64 {
        self.value_us.max(0)
    }

    pub fn add_runs(&mut self, run_count: u32) {
        self.value_us = (self.value_us + i64::from(run_count) * MARGIN_PER_MISSED_RUN_US).min(MAX_MISSED_RUN_MARGIN_US);
    }

    pub fn apply_decay(&mut self, elapsed_us: i64) {
        self.value_us = (self.value_us - elapsed_us / MISSED_RUN_DECAY_DIVISOR).max(Self::default().value_us);
    }
}

/// The highest sample of the current and the previous period.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WindowedMaximum {
    current: i64,
    previous: i64,
    period_end_us: i64,
    sample_count: u32,
}

impl WindowedMaximum {
    pub fn new(now_us: i64, sample: i64) -> Self {
        Self { current: sample, previous: sample, period_end_us: now_us + MAXIMUM_PERIOD_US, sample_count: 1 }
    }

    pub fn get(&self) -> i64 {
        self.current.max(self.previous)
    }

    pub fn update(&mut self, now_us: i64, sample: i64) {
        if now_us >= self.period_end_us && self.sample_count >= MIN_SAMPLES_PER_PERIOD {
            *self = Self { previous: self.current, ..Self::new(now_us, sample) };
        } else {
            self.current = self.current.max(sample);
            self.sample_count = self.sample_count.saturating_add(1);
        }
    }
}

/// Detects a game that advances on its own rendered frames, not at the session's deadlines. Such a game sends an input
/// up to one rendered frame after its tick, so the clock must lead by that much more.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RenderPace {
    previous_call_us: Option<i64>,
    mean_interval_us: i64,
    /// The mean distance between a tick and the call that ran it.
    mean_offset_us: i64,
    /// When the game stops counting as paced by rendering, if it does now.
    expiry_us: Option<i64>,
}

impl RenderPace {
    pub fn get_lead_us(&self) -> i64 {
        self.expiry_us.map_or(0, |_| self.mean_interval_us)
    }

    /// Raises the mean interval, which takes a second to grow from zero, to `interval_us`.
    pub fn initialize_interval(&mut self, interval_us: i64) {
        self.mean_interval_us = self.mean_interval_us.max(interval_us);
    }

    /// Notes an `advance` call.
    pub fn handle_call(&mut self, now_us: i64) {
        let interval_us = now_us - self.previous_call_us.replace(now_us).unwrap_or(now_us);
        // One hitch must not count as a slow frame rate.
        let bounded_interval_us = interval_us.min(2 * self.mean_interval_us + RENDER_OFFSET_THRESHOLD_US);
        self.mean_interval_us += (bounded_interval_us - self.mean_interval_us) / 8;
    }

    /// Notes that a call came `lateness_us` after a deadline, and stands for the deadlines of `duration_us`.
    pub fn handle_deadline(&mut self, now_us: i64, lateness_us: i64, duration_us: i64) {
        let offset_us = lateness_us.abs().min(2 * RENDER_OFFSET_THRESHOLD_US);
        let weight = (duration_us / OFFSET_TICK_US).min(OFFSET_TICK_COUNT / 4);
        self.mean_offset_us += (offset_us - self.mean_offset_us) * weight / OFFSET_TICK_COUNT;
        let threshold_us =
            if self.expiry_us.is_some() { DEADLINE_OFFSET_THRESHOLD_US } else { RENDER_OFFSET_THRESHOLD_US };
        if self.mean_offset_us > threshold_us {
            self.expiry_us = Some(now_us + RENDER_PACE_EXPIRY_US);
        }
        self.expiry_us.take_if(|expiry_us| now_us >= *expiry_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_frequent_missed_runs_add_margin_and_it_decays() {
        for (interval_us, expected_us) in [(15_000_000, 0), (1_000_000, MAX_MISSED_RUN_MARGIN_US)] {
            let mut margin = MissedRunMargin::default();
            for _ in 0..30 {
                margin.apply_decay(interval_us);
                margin.add_runs(1);
            }
            assert_eq!(margin.get(), expected_us);
            margin.apply_decay(150_000_000);
            assert_eq!(margin.get(), 0);
        }
    }
}
