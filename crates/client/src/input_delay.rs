//! The input delay: how many frames the simulation stays behind the tick that samples the inputs.
//!
//! Sampling follows the room's clock whatever the delay is, so a change cannot cost an input. It shifts the game's time
//! instead, one frame at a time. See `journal/clients/input-delay.md`.

/// The least number of ticks between two steps of the delay.
const STEP_INTERVAL_TICKS: u32 = 8;
/// The number of recent confirmations from which the automatic delay is chosen.
const SAMPLE_COUNT: usize = 512;
/// The delay rises when more of them than the first count exceed the budget, and falls when at most the second would.
const RAISE_EXCESS_COUNT: usize = 8;
const LOWER_EXCESS_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ReceivedFrames {
    pub count: u32,
    /// The server waited in vain for an input of the newest one, as it does for each frame at the start of an outage.
    pub has_late_slot: bool,
}

/// Chooses the least delay that keeps nearly all rollbacks within a budget.
#[derive(Debug)]
struct DelayController {
    rollback_budget_frames: u32,
    max_delay_frames: u32,
    /// A ring of the delays that recent confirmations needed. An outage, which no delay hides, is only one sample.
    required_frames: [u8; SAMPLE_COUNT],
    next_index: usize,
    received_count: u32,
    /// The number of unconfirmed ticks after the previous `advance`: the deepest possible rollback without a delay.
    unconfirmed_count: u32,
}

impl DelayController {
    fn choose_target(
        &mut self,
        target_frames: u32,
        tick_count: u32,
        received: ReceivedFrames,
        unconfirmed_count: u32,
    ) -> u32 {
        let depth_frames = std::mem::replace(&mut self.unconfirmed_count, unconfirmed_count);
        if std::mem::replace(&mut self.received_count, received.count) == received.count || received.has_late_slot {
            return target_frames;
        }
        // A game that has missed a display period has extra ticks to simulate. With a full rollback on top of them, it
        // would miss the next period too.
        let budget_frames = self.rollback_budget_frames.saturating_sub(tick_count.saturating_sub(1));
        self.required_frames[self.next_index] =
            depth_frames.saturating_sub(budget_frames).min(self.max_delay_frames) as u8;
        self.next_index = (self.next_index + 1) % SAMPLE_COUNT;
        let count_excess =
            |frames: u32| self.required_frames.iter().filter(|required| **required > frames as u8).count();
        if count_excess(target_frames) > RAISE_EXCESS_COUNT {
            target_frames + 1
        } else if target_frames > 0 && count_excess(target_frames - 1) <= LOWER_EXCESS_COUNT {
            target_frames - 1
        } else {
            target_frames
        }
    }
}

#[derive(Debug)]
pub(crate) struct InputDelay {
    frames: u32,
    target_frames: u32,
    /// The ticks until the next step is allowed.
    remaining_tick_count: u32,
    controller: Option<Box<DelayController>>,
}

impl InputDelay {
    pub fn new(frames: u32) -> Self {
        Self { frames, target_frames: frames, remaining_tick_count: 0, controller: None }
    }

    pub fn get_frames(&self) -> u32 {
        self.frames
    }

    /// Returns the latency that the session offers to the server's waits for roommates. An automatic delay adds only to
    /// the budget: longer waits would exceed the budget, and so raise the delay again.
    pub fn get_latency_limit_frames(&self, window_frames: u32) -> u32 {
        let depth_frames =
            self.controller.as_ref().map_or(window_frames, |controller| controller.rollback_budget_frames);
        window_frames.max(depth_frames + self.frames)
    }

    pub fn set_fixed(&mut self, frames: u32) {
        (self.target_frames, self.controller) = (frames, None);
    }

    /// Keeps the samples if the parameters are unchanged, so that a game may call it on every frame.
    pub fn set_automatic(&mut self, rollback_budget_frames: u32, max_delay_frames: u32) {
        self.target_frames = self.target_frames.min(max_delay_frames);
        self.controller.take_if(|old| {
            (old.rollback_budget_frames, old.max_delay_frames) != (rollback_budget_frames, max_delay_frames)
        });
        self.controller.get_or_insert_with(|| {
            Box::new(DelayController {
                rollback_budget_frames,
                max_delay_frames,
                required_frames: [self.target_frames as u8; SAMPLE_COUNT],
                next_index: 0,
                received_count: 0,
                unconfirmed_count: 0,
            })
        });
    }

    /// Reaches the target at once, for a game that has not shown a frame yet.
    pub fn skip_transition(&mut self) {
        self.frames = self.target_frames;
    }

    /// Notes an `advance` that ran `tick_count` ticks, and that without a delay would take the game to `due_frame`.
    /// `count_deferred_frames` returns how many of the new frames the server may have deferred. No rollback reaches those.
    pub fn handle_advance(
        &mut self,
        tick_count: u32,
        due_frame: u32,
        received: ReceivedFrames,
        count_deferred_frames: impl FnOnce() -> u32,
    ) {
        if let Some(controller) = &mut self.controller {
            controller.unconfirmed_count = controller.unconfirmed_count.saturating_sub(count_deferred_frames());
            let unconfirmed_count = due_frame.saturating_sub(received.count);
            self.target_frames = controller.choose_target(self.target_frames, tick_count, received, unconfirmed_count);
        }
        self.remaining_tick_count = self.remaining_tick_count.saturating_sub(tick_count);
        if tick_count > 0 && self.remaining_tick_count == 0 && self.frames != self.target_frames {
            self.frames = self.target_frames.clamp(self.frames.saturating_sub(1), self.frames + 1);
            self.remaining_tick_count = STEP_INTERVAL_TICKS;
        }
    }
}
