//! What the game tells a session about its local inputs: their values, their press bits and their delay.

use super::Session;
use crate::config::{MAX_INPUT_DELAY_FRAMES, MAX_PREDICTION_WINDOW_FRAMES, check_range};
use crate::{ConfigError, InputError};

impl Session {
    /// Sets the input of a local seat for all following ticks, until the next call. Each set bit of the
    /// [press mask](Self::set_press_mask) is one press instead.
    pub fn add_local_input(&mut self, seat: usize, input: &[u8]) -> Result<(), InputError> {
        self.presses.add_input(&mut self.local_inputs, seat, input)
    }

    /// Marks the set bits of `mask`, which has `input_bytes` bytes, as presses for all seats.
    ///
    /// Set such a bit in one `add_local_input` call, when its button goes down. It is then in exactly one confirmed
    /// frame, or in none if no frame can take it for a second. Predictions do not repeat a roommate's press.
    pub fn set_press_mask(&mut self, mask: &[u8]) -> Result<(), InputError> {
        self.presses.set_mask(mask, self.settings.input_bytes)
    }

    /// Returns the current input delay in frames.
    pub fn get_input_delay(&self) -> u32 {
        self.input_delay.get_frames()
    }

    /// Moves the input delay to `delay_frames`, by one frame in 8 ticks, and ends the automatic delay.
    pub fn set_input_delay(&mut self, delay_frames: u32) -> Result<(), ConfigError> {
        check_range("delay_frames", delay_frames, 0, MAX_INPUT_DELAY_FRAMES)?;
        self.input_delay.set_fixed(delay_frames);
        self.apply_input_delay();
        Ok(())
    }

    /// Lets the session choose the least input delay, up to `max_delay_frames`, at which about 99% of confirmations
    /// roll back at most `rollback_budget_frames`. Each tick after the first of one `advance` uses a frame of that
    /// budget. A budget above the prediction window counts as the window.
    pub fn set_automatic_input_delay(
        &mut self,
        rollback_budget_frames: u32,
        max_delay_frames: u32,
    ) -> Result<(), ConfigError> {
        check_range("rollback_budget_frames", rollback_budget_frames, 0, MAX_PREDICTION_WINDOW_FRAMES)?;
        check_range("max_delay_frames", max_delay_frames, 0, MAX_INPUT_DELAY_FRAMES)?;
        let budget_frames = rollback_budget_frames.min(self.config.prediction_window_frames);
        self.input_delay.set_automatic(budget_frames, max_delay_frames);
        self.apply_input_delay();
        Ok(())
    }

    pub(super) fn apply_input_delay(&mut self) {
        if self.rollback.get_frame() == 0 {
            self.input_delay.skip_transition();
        }
        self.clock.set_latency_limit(self.input_delay.get_latency_limit_frames(self.config.prediction_window_frames));
    }
}
