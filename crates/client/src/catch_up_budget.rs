//! How many frames fit the time that a game gives to one `advance`.

/// One batch of cheap frames, or a coarse clock, must not cause a long batch.
const MAX_GROWTH_FACTOR: u32 = 2;
/// The number of `advance` calls over which the render rate is averaged.
const SAMPLE_COUNT: usize = 32;
/// A slow game gains on the room by one frame in this many.
const GAIN_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct CatchUpBudget {
    budget_us: u32,
    frame_count: u32,
    /// Newest first.
    tick_counts: [u16; SAMPLE_COUNT],
}

impl CatchUpBudget {
    pub fn new(budget_us: u32) -> Self {
        Self { budget_us, frame_count: 2, tick_counts: [0; _] }
    }

    /// Takes in that a batch of requests with `frame_count` simulated frames took `duration_us`.
    pub fn record_batch(&mut self, frame_count: u32, duration_us: u32) {
        if frame_count > 0 {
            let fitting_count = u64::from(self.budget_us) * u64::from(frame_count) / u64::from(duration_us.max(1));
            self.frame_count = fitting_count.min((MAX_GROWTH_FACTOR * frame_count).max(self.frame_count).into()) as u32;
        }
    }

    /// Returns the limit for an `advance` of `tick_count` ticks. The game must gain on the room whatever the budget,
    /// but the ticks of one long stall are a backlog like any other.
    pub fn update_frame_limit(&mut self, tick_count: u32) -> u32 {
        self.tick_counts.rotate_right(1);
        self.tick_counts[0] = u16::try_from(tick_count).unwrap_or(u16::MAX);
        let counts = self.tick_counts.map(u32::from);
        let trimmed_sum = counts.iter().sum::<u32>() - counts.iter().max().unwrap_or(&0);
        let sustained_count = counts[0].min(counts[1]).max(trimmed_sum.div_ceil(SAMPLE_COUNT as u32 - 1));
        self.frame_count.max(sustained_count + sustained_count / GAIN_DIVISOR + 1)
    }
}
