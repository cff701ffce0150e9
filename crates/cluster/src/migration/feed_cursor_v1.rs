//! Feed cursors of version 1 have positions in logs that no longer exist, so their readers start at the oldest result.
//! Those of `96f8036` also date their page, on a clock that started at the wall clock.

use serde::Deserialize;

pub(crate) const CURSOR_VERSION: u8 = 1;
/// The servers answered a page at different times, up to its timeout.
const PAGE_DURATION_MS: u64 = 3000;

type RunId = [u8; 8];

#[derive(Deserialize)]
struct UnreadAge {
    /// No result that the cursor had not returned was older at its page.
    age_ms: u64,
    retention_ms: u64,
    _clock_readings: Vec<(RunId, i64)>,
    is_gap_open: bool,
    feed_clock_ms: Option<i64>,
}

/// Returns false if no result that the cursor had not returned is old enough to have expired.
pub(crate) fn may_have_gap(fields: &[u8], now_unix_ms: i64) -> bool {
    match postcard::from_bytes::<(Vec<(RunId, u64)>, Vec<u64>, _)>(fields) {
        Ok((_, _, Some(UnreadAge { age_ms, retention_ms, is_gap_open: false, feed_clock_ms: Some(page_ms), .. }))) => {
            age_ms.saturating_add(now_unix_ms.abs_diff(page_ms)) >= retention_ms.saturating_sub(PAGE_DURATION_MS)
        }
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_has_a_gap_once_its_unread_results_are_a_retention_old() {
        let (page_ms, positions) = (1_800_000_000_000i64, vec![([7u8; 8], 300u64)]);
        let unread_age = Some((600_000u64, 3_600_000u64, vec![([7u8; 8], 5i64)], false, Some(page_ms), Some(0u64)));
        let fields = postcard::to_stdvec(&(&positions, vec![0u64], unread_age)).unwrap();
        let elapsed_times_ms = [0, 2_996_000, 2_997_000, -3_000_000];
        assert_eq!(elapsed_times_ms.map(|ms| may_have_gap(&fields, page_ms + ms)), [false, false, true, true]);
        // A cursor of `c8de75d` has only its positions.
        assert!(may_have_gap(&postcard::to_stdvec(&positions).unwrap(), page_ms));
    }
}
