//! How a game changes the work that a session asks of it: predictions, saves and the pace of a catch-up.

use super::{ActionError, Session};
use crate::ConfigError;
use crate::catch_up_budget::CatchUpBudget;
use crate::config::check_range;

const MAX_SAVE_INTERVAL_FRAMES: u32 = 60;
const MAX_CATCH_UP_BUDGET_US: u32 = 100_000;

impl Session {
    /// Makes a [`Request::PredictInputs`](crate::Request::PredictInputs) precede each predicted frame.
    pub fn enable_custom_prediction(&mut self) {
        self.rollback.enable_custom_prediction();
    }

    /// For a load generator without a game: predicted frames get no requests, so no saved state is valid. The session's
    /// datagrams and its window stay the same.
    #[doc(hidden)]
    pub fn skip_predictions(&mut self) {
        self.rollback.skip_predictions();
    }

    /// Answers the `PredictInputs` request that was polled last. `input` replaces the prediction for `seat`, also if
    /// that is a late or absent marker.
    pub fn set_predicted_input(&mut self, seat: usize, input: &[u8]) -> Result<(), ActionError> {
        if input.len() != self.settings.input_bytes {
            return Err(ActionError::WrongInputSize {
                byte_count: input.len(),
                input_bytes: self.settings.input_bytes,
            });
        }
        self.rollback.replace_prediction(seat, input).ok_or(ActionError::UnrequestedPrediction { seat })
    }

    /// Saves only one state in `interval_frames`, so a rollback starts up to that many frames earlier. The `slot` of a
    /// `ConfirmFrame` then holds the newest saved state up to its result. Call it before the first `advance`.
    pub fn set_save_interval(&mut self, interval_frames: u32) -> Result<(), ActionError> {
        check_range("interval_frames", interval_frames, 1, MAX_SAVE_INTERVAL_FRAMES)?;
        self.rollback.set_save_interval(interval_frames).then_some(()).ok_or(ActionError::StateAlreadySaved)
    }

    /// Sizes each `advance` so that its requests take about `budget_us`. A catch-up then saves only the last state of
    /// each `advance`, so only the `slot` of its last `ConfirmFrame` is valid. It needs [`Self::report_request_time`].
    pub fn set_catch_up_budget(&mut self, budget_us: u32) -> Result<(), ConfigError> {
        check_range("budget_us", budget_us, 1, MAX_CATCH_UP_BUDGET_US)?;
        self.catch_up_budget = Some(CatchUpBudget::new(budget_us));
        Ok(())
    }

    /// Reports how long the game took for the requests of the latest `advance`. `UdpSession` does that by itself.
    pub fn report_request_time(&mut self, duration_us: u32) {
        if let Some(budget) = &mut self.catch_up_budget {
            budget.record_batch(self.rollback.requests.count_simulated_frames(), duration_us);
        }
    }

    #[cfg(feature = "udp")]
    pub(crate) fn has_requests(&self) -> bool {
        !self.rollback.requests.is_drained()
    }

    /// Returns the most new frames for an `advance` of `tick_count` ticks.
    #[inline]
    pub(super) fn update_frame_limit(&mut self, tick_count: u32) -> u32 {
        let limit = self.catch_up_budget.as_mut().map_or(u32::MAX, |budget| budget.update_frame_limit(tick_count));
        limit.min(self.config.catch_up_frames_per_advance)
    }
}
