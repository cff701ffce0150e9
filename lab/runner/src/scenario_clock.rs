//! Scenario time in processes that share nothing but a wall-clock start time.

use std::time::{Duration, Instant, SystemTime};

/// Microseconds since the start of warm-up. The wall clock is read once, so a later step does not affect it.
#[derive(Clone, Copy, Debug)]
pub struct ScenarioClock {
    start: Instant,
}

impl ScenarioClock {
    pub fn new(start_unix_us: u64) -> Self {
        // A preemption between the two readings would shift the clock, so the tightest of a few pairs is used.
        let read_clocks = |_| {
            let (before, unix_us) = (Instant::now(), get_unix_time_us());
            (before.elapsed(), before, unix_us)
        };
        let (_, now, unix_us) = (0..5).map(read_clocks).min().expect("the range is not empty");
        let offset = Duration::from_micros(start_unix_us.abs_diff(unix_us));
        Self { start: if start_unix_us >= unix_us { now + offset } else { now - offset } }
    }

    /// Returns 0 before the start.
    #[inline]
    pub fn get_time_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn sleep_until(&self, time_us: u64) {
        std::thread::sleep((self.start + Duration::from_micros(time_us)).saturating_duration_since(Instant::now()));
    }
}

pub fn get_unix_time_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64)
}
