//! How much of the log a spectator may see.
//!
//! A recovery by witnesses preserves only what a player has received, so until the room ends spectators see nothing
//! more. A token's delay holds back that many further frames.

use framelog_protocol::History;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SpectatorLimit {
    /// The longest log that any player has acknowledged.
    pub player_acknowledged_length: u32,
    /// The length that includes the start entry. The delay does not apply to it.
    pub started_length: Option<u32>,
}

impl SpectatorLimit {
    /// `ended_duration_us` is the time since the end was committed, if it was.
    pub fn get_visible_length(&self, history: &History, delay_ms: u32, ended_duration_us: Option<u64>) -> u32 {
        let length = history.get_length();
        let released_length = if history.has_ended() { length } else { self.player_acknowledged_length.min(length) };
        let delay_us = (u64::from(delay_ms) * 1000).saturating_sub(ended_duration_us.unwrap_or(0));
        match self.started_length {
            Some(started_length) if delay_us > 0 => {
                // At most this many of the withheld entries are not frames.
                let other_entry_count = length - started_length - history.get_frame_count();
                let withheld_count =
                    history.get_settings().count_frames(delay_us).saturating_add(other_entry_count + 1);
                released_length.saturating_sub(withheld_count).max(started_length.min(released_length))
            }
            _ => released_length,
        }
    }
}
