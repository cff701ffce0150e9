//! The monotonic clock of one server process.

const PARTS_PER_BILLION: i128 = 1_000_000_000;

/// A linear function of virtual time that never runs backwards.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Clock {
    anchor_us: u64,
    local_anchor_us: u64,
    drift_ppb: i64,
}

impl Clock {
    /// Returns a clock that reads `local_us` at `now_us`.
    pub fn new(now_us: u64, local_us: u64, drift_ppm: f64) -> Self {
        Self { anchor_us: now_us, local_anchor_us: local_us, drift_ppb: (drift_ppm.clamp(-5e5, 5e5) * 1e3) as i64 }
    }

    pub fn get_local_time_us(&self, now_us: u64) -> u64 {
        let elapsed_us = now_us.saturating_sub(self.anchor_us);
        let drift_us = (elapsed_us as i64 * self.drift_ppb).div_euclid(PARTS_PER_BILLION as i64);
        (self.local_anchor_us + elapsed_us).saturating_add_signed(drift_us)
    }

    /// Returns the first virtual time at which the clock reads at least `local_us`.
    pub fn get_virtual_time_us(&self, local_us: u64) -> u64 {
        let local_elapsed_us = local_us.saturating_sub(self.local_anchor_us);
        let rate_ppb = (PARTS_PER_BILLION + i128::from(self.drift_ppb)) as u128;
        let elapsed_us = (u128::from(local_elapsed_us) * PARTS_PER_BILLION as u128).div_ceil(rate_ppb);
        self.anchor_us.saturating_add(elapsed_us.try_into().unwrap_or(u64::MAX))
    }

    /// Hides the virtual time from `start_us` to `end_us` from the process.
    pub fn skip_interval(&mut self, start_us: u64, end_us: u64) {
        self.local_anchor_us = self.get_local_time_us(start_us);
        self.anchor_us = end_us;
    }

    /// Renumbers virtual time so that `origin_us` becomes 0.
    pub fn move_origin(&mut self, origin_us: u64) {
        self.skip_interval(origin_us, 0);
    }

    pub fn jump_forward(&mut self, step_us: u64) {
        self.local_anchor_us += step_us;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadline_conversion_inverts_a_drifting_clock() {
        for drift_ppm in [-900.0, 0.0, 0.3, 20_000.0] {
            let clock = Clock::new(500, 77, drift_ppm);
            for local_us in [78, 1_000_000, 123_456_789] {
                let virtual_us = clock.get_virtual_time_us(local_us);
                assert!(clock.get_local_time_us(virtual_us) >= local_us);
                assert!(clock.get_local_time_us(virtual_us - 1) < local_us);
            }
        }
    }
}
