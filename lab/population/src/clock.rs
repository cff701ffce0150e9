//! A client's monotonic clock, which may drift, run fast or stop.

/// Maps scenario time to the client's time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    anchor_us: u64,
    local_anchor_us: u64,
    rate: f64,
}

impl Clock {
    /// Returns a clock that reads `local_us` at `now_us`.
    pub fn new(now_us: u64, local_us: u64, rate: f64) -> Self {
        Self { anchor_us: now_us, local_anchor_us: local_us, rate }
    }

    #[inline]
    pub fn get_local_us(&self, now_us: u64) -> u64 {
        self.local_anchor_us + (now_us.saturating_sub(self.anchor_us) as f64 * self.rate) as u64
    }

    /// Returns a scenario time at which the clock has reached `local_us`. The rate must not be 0.
    #[inline]
    pub fn get_scenario_us(&self, local_us: u64) -> u64 {
        let elapsed_us = (local_us.saturating_sub(self.local_anchor_us) as f64 / self.rate) as u64;
        self.anchor_us.saturating_add(elapsed_us).saturating_add(if self.rate == 1.0 { 0 } else { 2 })
    }

    pub fn set_rate(&mut self, now_us: u64, rate: f64) {
        *self = Self::new(now_us, self.get_local_us(now_us), rate);
    }
}
