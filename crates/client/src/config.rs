//! The parameters that a game chooses for its session.

use crate::SettingsError;

pub(crate) const MAX_PREDICTION_WINDOW_FRAMES: u32 = 240;
pub(crate) const MAX_INPUT_DELAY_FRAMES: u32 = 30;
const MAX_CATCH_UP_FRAMES: u32 = 100_000;

/// The parameters of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionConfig {
    /// How many frames the game may simulate past the last confirmed frame. At 0 the game runs in lockstep.
    pub prediction_window_frames: u32,
    /// How many frames after it was sampled a local input takes effect. Each one removes a frame of rollback.
    /// [`Session::set_input_delay`](crate::Session::set_input_delay) changes it during a match.
    pub input_delay_frames: u32,
    /// The most new frames that one `advance` call simulates while the game works through a backlog.
    pub catch_up_frames_per_advance: u32,
    /// How long the session runs without progress from the room before it fails with an explicit error.
    pub pause_timeout_ms: u32,
}

impl Default for SessionConfig {
    fn default() -> Self {
        Self {
            prediction_window_frames: 30,
            input_delay_frames: 0,
            catch_up_frames_per_advance: 120,
            pause_timeout_ms: 60_000,
        }
    }
}

/// A [`SessionConfig`] field outside its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field} must be between {minimum} and {maximum}, but is {value}")]
pub struct ConfigError {
    pub field: &'static str,
    pub value: u32,
    pub minimum: u32,
    pub maximum: u32,
}

impl From<SettingsError> for ConfigError {
    fn from(SettingsError { field, value, minimum, maximum }: SettingsError) -> Self {
        let [value, minimum, maximum] = [value, minimum, maximum].map(|number| number.try_into().unwrap_or(u32::MAX));
        Self { field, value, minimum, maximum }
    }
}

pub(crate) fn check_range(field: &'static str, value: u32, minimum: u32, maximum: u32) -> Result<(), ConfigError> {
    match (minimum..=maximum).contains(&value) {
        true => Ok(()),
        false => Err(ConfigError { field, value, minimum, maximum }),
    }
}

impl SessionConfig {
    pub fn validate(&self) -> Result<(), ConfigError> {
        check_range("prediction_window_frames", self.prediction_window_frames, 0, MAX_PREDICTION_WINDOW_FRAMES)?;
        check_range("input_delay_frames", self.input_delay_frames, 0, MAX_INPUT_DELAY_FRAMES)?;
        check_range("catch_up_frames_per_advance", self.catch_up_frames_per_advance, 2, MAX_CATCH_UP_FRAMES)?;
        check_range("pause_timeout_ms", self.pause_timeout_ms, 1000, u32::MAX)
    }

    /// Returns the number of states that the game must be able to hold. Every `slot` of a request is below it.
    pub fn get_slot_count(&self) -> usize {
        // With sparse saving, the last frame's state needs a second slot even without predictions.
        self.prediction_window_frames.max(1) as usize + 1
    }
}
