//! How much of the log a spectator may see.
//!
//! A spectator is no witness, so it gets only the stable prefix. A token's delay holds back that many further frames.
//! After the last frame, the time since then takes the place of new frames. A frame that was confirmed late is held back
//! for the delay from its confirmation.

use crate::ages::Milestone;
use crate::committed::CommittedLog;

/// A spectator that is further beyond a late frame's limit has had a replica that lacked the report. It must not stall.
const MAX_LEAD_US: u64 = 100_000;

pub(super) fn get_visible_length(
    now_us: u64,
    committed: &CommittedLog,
    stable_length: u32,
    delay_ms: u32,
    proven_length: u32,
) -> u32 {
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
    let lead_count = history.get_settings().count_frames(MAX_LEAD_US) + 1;
    let allows_lead = !(history.has_all_frames() && committed.ages.late_frames.may_have_stale_dates(now_us));
    let frame_count =
        (committed.ages.late_frames.iter_frame_limits(now_us, u64::from(delay_ms) * 1000, history.get_settings()))
            .filter(|limit| !allows_lead || proven_length <= committed.find_frame_length(limit + lead_count))
            .fold(history.get_frame_count().saturating_sub(withheld_count), u32::min);
    committed.find_frame_length(frame_count).min(released_length)
}
