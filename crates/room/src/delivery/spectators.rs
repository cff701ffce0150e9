//! How much of the log a spectator may see.
//!
//! A token's delay holds back that many committed frames.
//! After the last frame, the time since then takes the place of new frames. A frame that was confirmed late is held back
//! for the delay from its confirmation.

use std::cell::Cell;

use crate::ages::Milestone;
use crate::committed::CommittedLog;

/// A spectator that is further beyond a late frame's limit has had a replica that disagrees with this one. It must
/// neither stall nor skip ahead, so it continues at the tick rate.
const MAX_LEAD_US: u64 = 100_000;

/// The point from which a spectator continues at the tick rate.
#[derive(Clone, Copy, Debug)]
pub(super) struct PlaybackStart {
    frame_count: u32,
    time_us: u64,
}

/// Returns the number of frames in the first `length` committed entries.
fn count_frames(committed: &CommittedLog, length: u32) -> u32 {
    let (mut low, mut high) = (0, committed.get_frame_count());
    while low < high {
        let middle = low + (high - low) / 2;
        if committed.find_frame_length(middle) < length { low = middle + 1 } else { high = middle }
    }
    low
}

pub(super) fn get_visible_length(
    now_us: u64,
    committed: &CommittedLog,
    delay_ms: u32,
    proven_length: u32,
    playback_start: &Cell<Option<PlaybackStart>>,
) -> u32 {
    let Some(history) = committed.get_history() else { return 0 };
    let length = committed.get_deliverable_length();
    let get_stop_age_us =
        || committed.ages.get_age_us(Milestone::LastFrame, now_us).filter(|_| history.has_all_frames());
    let delay_us =
        if delay_ms == 0 { 0 } else { (u64::from(delay_ms) * 1000).saturating_sub(get_stop_age_us().unwrap_or(0)) };
    if delay_us == 0 {
        return length;
    }
    let withheld_count = history.get_settings().count_frames(delay_us).saturating_add(1);
    let lead_count = history.get_settings().count_frames(MAX_LEAD_US) + 1;
    let allows_lead = !(history.has_all_frames() && committed.ages.late_frames.may_have_stale_dates(now_us));
    let (mut frame_count, mut has_lead) = (history.get_frame_count().saturating_sub(withheld_count), false);
    for limit in
        committed.ages.late_frames.iter_frame_limits(now_us, u64::from(delay_ms) * 1000, history.get_settings())
    {
        if allows_lead && proven_length > committed.find_frame_length(limit + lead_count) {
            has_lead = true;
        } else {
            frame_count = frame_count.min(limit);
        }
    }
    let get_limit = |start: PlaybackStart| {
        start.frame_count + history.get_settings().count_frames(now_us.saturating_sub(start.time_us)) + 1
    };
    playback_start.set(has_lead.then(|| {
        let current = PlaybackStart { frame_count: count_frames(committed, proven_length), time_us: now_us };
        playback_start.get().filter(|start| current.frame_count <= get_limit(*start)).unwrap_or(current)
    }));
    committed.find_frame_length(playback_start.get().map(get_limit).into_iter().fold(frame_count, u32::min)).min(length)
}
