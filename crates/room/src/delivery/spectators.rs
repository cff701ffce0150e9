//! How much of the log a spectator may see.
//!
//! A spectator is no witness, so it gets only the stable prefix. A token's delay holds back that many further frames.

use crate::committed::CommittedLog;

pub(super) fn get_visible_length(now_us: u64, committed: &CommittedLog, stable_length: u32, delay_ms: u32) -> u32 {
    let Some(history) = committed.get_history() else { return 0 };
    let length = committed.get_deliverable_length();
    let released_length = stable_length.min(length);
    let ended_duration_us = committed.get_ended_us().map_or(0, |ended_us| now_us - ended_us);
    let delay_us = (u64::from(delay_ms) * 1000).saturating_sub(ended_duration_us);
    match committed.get_started_length() {
        Some(started_length) if delay_us > 0 => {
            let withheld_count =
                history.get_settings().count_frames(delay_us).saturating_add(length - released_length + 1);
            let frame_count = history.get_frame_count().saturating_sub(withheld_count);
            committed.find_frame_length(frame_count).unwrap_or(started_length + frame_count).min(released_length)
        }
        _ => released_length,
    }
}
