//! How much of the log a spectator may see.
//!
//! A token's delay holds back that many frames. After the last frame, the time since then takes the place of new frames.
//! A spectator approaches a frame that was confirmed late at the tick rate, and reaches it a whole delay after that.

use crate::ages::Milestone;
use crate::committed::CommittedLog;

pub(crate) fn get_visible_length(now_us: u64, committed: &CommittedLog, delay_ms: u32) -> u32 {
    let length = committed.get_deliverable_length();
    let Some(history) = committed.get_history().filter(|_| delay_ms > 0) else { return length };
    let stop_age_us = committed.ages.get_age_us(Milestone::LastFrame, now_us).filter(|_| history.has_all_frames());
    let get_frame_limit = |(end_frame, lateness_us): (u32, u64)| {
        let remaining_us = (u64::from(delay_ms) * 1000 + lateness_us).saturating_sub(stop_age_us.unwrap_or(0));
        let withheld_count = history.get_settings().count_frames(remaining_us).saturating_add(1);
        let limit = history.get_frame_count().saturating_sub(withheld_count);
        (remaining_us > 0 && limit < end_frame).then_some(limit)
    };
    let limits = committed.get_late_frames().iter_lateness().chain([(u32::MAX, 0)]).filter_map(get_frame_limit);
    limits.min().map_or(length, |frame_count| committed.find_frame_length(frame_count).min(length))
}
