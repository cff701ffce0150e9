//! How much of the log a spectator may see.
//!
//! A spectator is no witness, so it gets only the stable prefix. A token's delay holds back that many further frames.
//! After the last frame, the time since then takes the place of new frames. A frame that was confirmed late is held back
//! for the delay from its confirmation.

use crate::ages::Milestone;
use crate::committed::CommittedLog;

pub(super) fn get_visible_length(now_us: u64, committed: &CommittedLog, stable_length: u32, delay_ms: u32) -> u32 {
    let Some(history) = committed.get_history() else { return 0 };
    let length = committed.get_deliverable_length();
    let released_length = stable_length.min(length);
    let get_stop_age_us =
        || committed.ages.get_age_us(Milestone::LastFrame, now_us).filter(|_| history.has_all_frames());
    let delay_us =
        if delay_ms == 0 { 0 } else { (u64::from(delay_ms) * 1000).saturating_sub(get_stop_age_us().unwrap_or(0)) };
    if delay_us == 0 {
        return released_length;
    }
    let withheld_count = history.get_settings().count_frames(delay_us).saturating_add(length - released_length + 1);
    let max_frame_count = committed.ages.late_frames.get_max_visible_frame_count(
        now_us,
        u64::from(delay_ms) * 1000,
        history.get_settings(),
    );
    let frame_count = history.get_frame_count().saturating_sub(withheld_count).min(max_frame_count);
    committed.find_frame_length(frame_count).min(released_length)
}
