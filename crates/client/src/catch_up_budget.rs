//! How many frames fit the time that a game gives to one `advance`.

/// One batch of cheap frames, or a coarse clock, must not cause a long batch.
const MAX_GROWTH_FACTOR: u32 = 2;

#[derive(Clone, Copy, Debug)]
pub(crate) struct CatchUpBudget {
    budget_us: u32,
    frame_count: u32,
    previous_tick_count: u32,
}

impl CatchUpBudget {
    pub fn new(budget_us: u32) -> Self {
        Self { budget_us, frame_count: 2, previous_tick_count: 0 }
    }

    /// Takes in that a batch of requests with `frame_count` simulated frames took `duration_us`.
    pub fn record_batch(&mut self, frame_count: u32, duration_us: u32) {
        if frame_count > 0 {
            let fitting_count = u64::from(self.budget_us) * u64::from(frame_count) / u64::from(duration_us.max(1));
            self.frame_count = fitting_count.min((MAX_GROWTH_FACTOR * frame_count).max(self.frame_count).into()) as u32;
        }
    }

    /// Returns the limit for an `advance` of `tick_count` ticks. The game must gain on the room whatever the budget,
    /// but the ticks of a long stall are a backlog like any other.
    pub fn update_frame_limit(&mut self, tick_count: u32, tick_hz: u32) -> u32 {
        let sustained_count = std::mem::replace(&mut self.previous_tick_count, tick_count).min(tick_count);
        self.frame_count.max(sustained_count.min(tick_hz.div_ceil(10)) + 1)
    }
}
